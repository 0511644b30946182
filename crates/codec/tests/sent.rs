//! What clients send in place of a value, and what hostile ones might.
//!
//! For a longer fuzz run, set `PROPTEST_CASES`.

use oncekv_codec::{FRAME_BYTES, compress, compress_to_send, decode, edits_to_send, expand_sent};
use oncekv_types::{Fingerprint, MAX_VALUE_BYTES, Value, checksum};
use proptest::{prelude::*, sample::Index};
use rand::{RngExt, SeedableRng, rngs::StdRng};

fn text(seed: u64, size_bytes: usize) -> Vec<u8> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..size_bytes).map(|_| b"etaoin shrdlu,.\n"[rng.random_range(0..16)]).collect()
}

fn fingerprint(bytes: &[u8]) -> Fingerprint {
    Fingerprint { size_bytes: bytes.len() as u32, checksum: checksum(bytes) }
}

fn frame(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, 1).unwrap()
}

/// With a table whose checksums are right.
fn with_table(frames: &[Vec<u8>], magic: u32) -> Vec<u8> {
    let (mut blob, mut rows) = (Vec::new(), Vec::new());
    for frame in frames {
        blob.extend(frame);
        rows.extend([&(blob.len() as u32).to_le_bytes()[..], &checksum(&blob).to_le_bytes()].concat());
    }
    [&blob[..], &magic.to_le_bytes(), &(rows.len() as u32).to_le_bytes(), &rows].concat()
}

const SKIPPABLE: u32 = 0x184d_2a5c;

#[test]
fn a_client_s_blob_is_stored_as_it_came() {
    for size_bytes in [600, 40_000, FRAME_BYTES, FRAME_BYTES + 1, 3 * FRAME_BYTES] {
        let value = text(1, size_bytes);
        let blob = compress_to_send(&value).unwrap();
        let expanded = expand_sent(&blob, fingerprint(&value)).unwrap();
        assert!(expanded.bytes() == &value && expanded.compressed().unwrap().bytes() == &blob);
        assert_eq!(compress(&expanded).blob, compress(&Value::new(value.into())).blob);
    }
}

#[test]
fn a_blob_that_gives_the_value_is_still_refused_unless_it_has_a_node_s_layout() {
    let (short, long) = (text(1, 40_000), text(2, 2 * FRAME_BYTES));
    let parted = |at: usize| [frame(&long[..at]), frame(&long[at..])];
    assert!(expand_sent(&with_table(&parted(FRAME_BYTES), SKIPPABLE), fingerprint(&long)).is_some());
    let hidden = [&SKIPPABLE.to_le_bytes()[..], &3u32.to_le_bytes(), b"abc"].concat();
    for (value, blob) in [
        (&short, [frame(&short), hidden.clone()].concat()),
        (&short, [hidden, frame(&short)].concat()),
        (&short, [frame(&short[..9]), frame(&short[9..])].concat()),
        (&long, frame(&long)),
        (&long, with_table(&parted(FRAME_BYTES - 1), SKIPPABLE)),
        (&long, with_table(&parted(FRAME_BYTES), 7)),
    ] {
        assert!(expand_sent(&blob, fingerprint(value)).is_none());
    }
}

#[test]
fn a_blob_expands_no_further_than_its_stated_size() {
    let zeros = vec![0; 4 * MAX_VALUE_BYTES];
    for size_bytes in [0, 40_000, MAX_VALUE_BYTES, zeros.len()] {
        assert!(expand_sent(&frame(&zeros), fingerprint(&zeros[..size_bytes])).is_none());
    }
    assert!(expand_sent(&compress_to_send(&zeros).unwrap(), fingerprint(&zeros)).is_none());
}

#[test]
fn only_a_value_that_resembles_its_base_goes_as_edits() {
    let old = text(1, 40_000);
    let new = [b"a title", &old[..9000], b"some words", &old[9100..], &text(2, 5000)].concat();
    assert!(edits_to_send(&old, &new).is_some_and(|patch| patch.len() < 5100));
    assert!(edits_to_send(&old, &old).is_some_and(|patch| patch.is_empty()));
    for unlike in [text(3, 40_000), [&old[..], &text(4, 20_000)].concat(), Vec::new()] {
        assert_eq!(edits_to_send(&old, &unlike), None);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    /// Its sender knows what it expands to, and so can state a checksum that fits.
    #[test]
    fn a_garbled_blob_is_refused_or_can_be_read(
        size_bytes in prop_oneof![9 => 600..5000usize, 1 => FRAME_BYTES..FRAME_BYTES + 5000],
        changes in prop::collection::vec(any::<(bool, Index, u8)>(), 1..4),
    ) {
        let value = text(5, size_bytes);
        let mut blob = compress_to_send(&value).unwrap().to_vec();
        for (is_at_end, at, byte) in changes {
            let at = if is_at_end { blob.len() - 1 - at.index(40) } else { at.index(blob.len()) };
            blob[at] = byte;
        }
        let meant = zstd::bulk::decompress(&blob, 2 * size_bytes).unwrap_or(value);
        if let Some(taken) = expand_sent(&blob, fingerprint(&meant)) {
            let stored = compress(&taken);
            prop_assert_eq!(decode(fingerprint(&meant), stored.form, &[stored.blob]), Some(taken));
        }
    }

    #[test]
    fn edits_are_found_between_any_values_without_a_panic(old: Vec<u8>, added: Vec<u8>, at: Index, repeats in 1..60usize) {
        let old = old.repeat(repeats);
        let at = at.index(old.len() + 1);
        let new = [&old[..at], &added, &old[at..]].concat();
        prop_assert!(edits_to_send(&old, &new).is_none_or(|patch| patch.len() <= new.len() / 2));
    }
}
