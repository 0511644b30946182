//! Values through each form and back.

use bytes::Bytes;
use oncekv_codec::{
    Ancestry, Comparison, Difference, Encoded, Excerpt, FRAME_BYTES, compress, decode, differ, looks_compressible,
    sketch,
};
use oncekv_types::{Base, Blob, Form, Item, Value, Version};
use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::ops::Range;

fn noise(seed: u64, size_bytes: usize) -> Vec<u8> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..size_bytes).map(|_| rng.random()).collect()
}

fn text(seed: u64, size_bytes: usize) -> Vec<u8> {
    noise(seed, size_bytes).into_iter().map(|byte| b"etaoin shrdlu,.\n"[usize::from(byte % 16)]).collect()
}

/// A key, saved as a node saves it.
struct Draft {
    item: Item,
    blobs: Vec<Value>,
}

impl Draft {
    fn new(bytes: &[u8]) -> Self {
        let value = Value::new(Bytes::copy_from_slice(bytes));
        let Encoded { blob, form } = compress(&value);
        let form = if form.is_plain() { Form::Sketched { sketch: sketch(bytes) } } else { form };
        Self::of(&value, Encoded { blob, form }, None)
    }

    fn of(value: &Value, Encoded { blob, form }: Encoded, base: Option<Value>) -> Self {
        let (version, fingerprint, attributes) = (Version::default(), value.fingerprint(), Default::default());
        let item = Item {
            version,
            fingerprint,
            modified_unix_ms: 0,
            attributes,
            form,
            tail: None,
            stamped: None,
            versioning: None,
        };
        let draft = Self { item, blobs: [blob].into_iter().chain(base).collect() };
        assert!(draft.item.blobs().map(|blob| blob.fingerprint).eq(draft.blobs.iter().map(Value::fingerprint)));
        assert_eq!(decode(fingerprint, form, &draft.blobs).as_ref(), Some(value));
        draft
    }

    fn differ(&self, value: &Value) -> Option<Difference> {
        Some(differ(value, Ancestry::of(&self.item, value.size_bytes())?, self.blobs.last()?.bytes()))
    }

    fn is_like(&self, bytes: &[u8]) -> bool {
        let comparison = Comparison::of(&self.item, bytes.len() as u64);
        comparison.is_some_and(|comparison| comparison.finds_likeness(bytes))
    }

    /// With `base` in place of the last blob. Also returns how much of that was read.
    fn part(&self, wanted: Range<usize>, base: &Bytes) -> Option<(Value, usize)> {
        let table = &base[Excerpt::table_of(&self.item)?];
        let excerpt = Excerpt::plan(&self.item, wanted, table, self.blobs.first())?;
        let frames = Vec::from_iter(excerpt.frames().into_iter().map(|frame| Value::new(base.slice(frame))));
        let read_bytes = table.len() + frames.iter().map(|frame| frame.bytes().len()).sum::<usize>();
        Some((excerpt.fill(&frames)?, read_bytes))
    }

    /// Returns the bytes that it took.
    fn save(&mut self, bytes: &[u8]) -> u64 {
        let value = Value::new(Bytes::copy_from_slice(bytes));
        *self = match self.differ(&value) {
            Some(Difference::Small(encoded)) => Self::of(&value, encoded, self.blobs.pop()),
            _ => Self::new(bytes),
        };
        self.blobs[0].size_bytes()
    }
}

#[test]
fn only_what_shrinks_is_compressed() {
    for seed in 0..2000 {
        let size_bytes = 512 + 7 * seed as usize;
        assert!(looks_compressible(&text(seed, size_bytes)) && !looks_compressible(&noise(seed, size_bytes)));
    }
    assert!(Draft::new(&text(1, 40_000)).item.stored_bytes() < 21_000);
    assert_eq!(compress(&Value::new(noise(1, 40_000).into())).form, Form::Plain);
}

#[test]
fn a_few_edits_of_a_large_value_take_few_bytes() {
    let mut bytes = text(1, 2_000_000);
    let mut draft = Draft::new(&bytes);
    for edit in 0..25 {
        bytes.splice(edit * 70_001..edit * 70_001 + 10, text(edit as u64 + 2, 30));
    }
    let stored_bytes = draft.save(&bytes);
    assert!(stored_bytes < 1200, "{stored_bytes}");
}

#[test]
fn a_draft_that_drifts_gets_a_new_base_now_and_then() {
    let (mut bytes, mut rng) = (text(1, 40_000), StdRng::seed_from_u64(1));
    let (mut draft, mut total_bytes, mut bases) = (Draft::new(&bytes), 0, 0);
    for save in 0..300 {
        let at = rng.random_range(0..bytes.len() - 50);
        bytes.splice(at..at + 50, text(save + 2, 50));
        total_bytes += draft.save(&bytes);
        bases += u32::from(draft.blobs.len() == 1);
    }
    assert!((5..15).contains(&bases) && total_bytes < 300 * 1500, "{bases} bases, {total_bytes} bytes");
}

#[test]
fn a_new_text_or_a_far_shorter_one_keeps_no_base() {
    let draft = Draft::new(&text(1, 40_000));
    assert!(matches!(draft.differ(&Value::new(text(2, 40_000).into())), Some(Difference::Unrelated)));
    assert!(draft.differ(&Value::new(text(1, 10_000).into())).is_none());
}

#[test]
fn a_sketch_knows_an_edited_file_from_a_new_one() {
    for seed in 0..200 {
        let bytes = noise(seed, 13_000 + 1000 * seed as usize);
        let (file, len) = (Draft::new(&bytes), bytes.len());
        assert!(!file.is_like(&noise(seed + 1000, len)) && !file.is_like(&noise(seed + 1000, len + len / 5)));
        for at in [0, len / 8, len / 2, len - len / 5] {
            for (removed, added) in [(0, 1), (0, len / 5), (len / 5, 0), (len / 10, len / 10 + 7)] {
                let mut edited = bytes.clone();
                edited.splice(at..at + removed, noise(seed + 1000, added));
                // A length in the header, and a directory at the end.
                edited.splice(4..8, *b"longer");
                edited.truncate(edited.len() - 100);
                assert!(file.is_like(&edited), "{added} for {removed} at {at} of {len}");
            }
        }
    }
}

#[test]
fn a_zipped_file_whose_text_is_always_rewritten_keeps_its_base() {
    let file = |save| [noise(save, 25_000 + 10 * save as usize), noise(0, 475_000)].concat();
    let mut draft = Draft::new(&file(1));
    for save in 2..60 {
        assert!(draft.is_like(&file(save)));
        assert!(draft.save(&file(save)) < 26_000, "save {save}");
    }
}

#[test]
fn a_part_takes_only_its_frames_of_a_text_or_of_a_delta() {
    let (mut bytes, mut rng) = (text(1, 12 * FRAME_BYTES + 5), StdRng::seed_from_u64(1));
    let mut draft = Draft::new(&bytes);
    for round in 0..4 {
        assert_eq!(draft.blobs.len(), 1 + round.min(1));
        let (len, base) = (bytes.len(), draft.blobs.last().unwrap().bytes());
        let edges = [0, FRAME_BYTES - 1, FRAME_BYTES, 700_000 - 2000, len - 4096];
        for start in edges.into_iter().chain((0..20).map(|_| rng.random_range(0..len - 4096))) {
            let (part, read_bytes) = draft.part(start..start + 4096, base).unwrap();
            assert!(*part.bytes() == bytes[start..start + 4096] && read_bytes < base.len() / 3, "from {start}");
        }
        assert!(*draft.part(1..len, base).unwrap().0.bytes() == bytes[1..]);
        assert!(draft.part(len - 1..len + 1, base).is_none());
        bytes.splice(700_000..700_100, text(round as u64 + 2, 300));
        bytes.rotate_left(FRAME_BYTES + 1000 * round);
        draft.save(&bytes);
    }
}

#[test]
fn a_part_has_the_patches_of_a_tail() {
    for is_delta in [false, true] {
        let mut bytes = text(1, 3 * FRAME_BYTES);
        let mut draft = Draft::new(&bytes);
        if is_delta {
            bytes.splice(5000..5010, text(2, 700));
            draft.save(&bytes);
        }
        for (at, removed, added) in [(5100, 20, "new"), (4990, 0, "words"), (6000, 400_000, ""), (5106, 1, "again")] {
            bytes.splice(at..at + removed, added.bytes());
            let patch = format!("{at} {removed} {}\n{added}", added.len()).into();
            let extension = draft.item.extension(patch, bytes.len() as u32, 0);
            draft.item = draft.item.extended(Version::default(), &extension);
            for wanted in (4980..6020).step_by(7).map(|start| start..start + 130).chain(Some(0..bytes.len())) {
                let (part, _) = draft.part(wanted.clone(), draft.blobs.last().unwrap().bytes()).unwrap();
                assert!(*part.bytes() == bytes[wanted]);
            }
        }
    }
}

#[test]
fn a_part_is_never_made_from_damaged_or_stale_bytes() {
    let bytes = vec![b'a'; 2 * FRAME_BYTES + 1];
    let (draft, other) = (Draft::new(&bytes), Draft::new(&vec![b'b'; bytes.len()]));
    let blob = draft.blobs[0].bytes();
    assert!(draft.part(0..bytes.len(), blob).is_some());
    for at in 0..blob.len() {
        let mut spoilt = blob.to_vec();
        spoilt[at] ^= 1;
        assert!(draft.part(0..bytes.len(), &spoilt.into()).is_none(), "byte {at}");
    }
    assert!(draft.part(0..10, other.blobs[0].bytes()).is_none());
}

#[test]
fn a_table_of_frames_keeps_its_meaning() {
    let frame = |size: &[u8], blocks: &[u8]| [b"\x28\xb5\x2f\xfd\xa0", size, blocks].concat();
    let frames = [frame(b"\0\0\x04\0", b"\x02\0\x10a\x03\0\x10b"), frame(b"\x02\0\0\0", b"\x11\0\0cd")];
    let mut blob = frames.concat();
    blob.extend(b"\x5c\x2a\x4d\x18\x18\0\0\0");
    for end in [17, 31] {
        blob.extend([&(end as u32).to_le_bytes()[..], &oncekv_types::checksum(&blob[..end]).to_le_bytes()].concat());
    }
    let (blob, value) = (Value::new(blob.into()), [&[b'a'; 1 << 17][..], &[b'b'; 1 << 17], b"cd"].concat());
    let form = Form::Compressed { stored: blob.fingerprint() };
    let draft = Draft::of(&Value::new(value.into()), Encoded { blob: blob.clone(), form }, None);
    assert_eq!(draft.part((1 << 18) - 1..(1 << 18) + 2, blob.bytes()).unwrap().0.bytes(), "bcd");
}

#[test]
fn a_frame_that_holds_more_than_its_item_says_is_refused() {
    let bomb = Draft::new(&vec![0; 16 << 20]);
    assert_eq!(decode(Value::new(vec![0; 1000].into()).fingerprint(), bomb.item.form, &bomb.blobs), None);
}

#[test]
fn stored_bytes_keep_their_meaning() {
    let blob = |bytes: &'static [u8]| Value::new(Bytes::from_static(bytes));
    let frame = blob(b"\x28\xb5\x2f\xfd\x20\x0b\x59\x00\x00hello world");
    let delta = blob(b"\x00\x43, !\x00\x00\x05\x02\x06\x05\x01\x00\x00");
    let stored = frame.fingerprint();
    let base = Base { blob: Blob { version: Version::default(), fingerprint: stored }, expanded_bytes: Some(11) };
    let (old, new) = (blob(b"hello world"), blob(b"hello, world!"));
    assert_eq!(decode(old.fingerprint(), Form::Compressed { stored }, std::slice::from_ref(&frame)), Some(old));
    let form = Form::Delta { stored: delta.fingerprint(), base, spent_bytes: 0, sketch: None };
    assert_eq!(decode(new.fingerprint(), form, &[delta, frame]), Some(new));
}

proptest! {
    #[test]
    fn any_edits_come_back(
        size_bytes in 0..5000usize,
        repeats in 1..40usize,
        edits in prop::collection::vec((any::<prop::sample::Index>(), 0..600usize, 0..300usize), 1..12),
    ) {
        let mut bytes = text(0, size_bytes / repeats).repeat(repeats);
        let mut draft = Draft::new(&bytes);
        for (seed, (at, removed, added)) in (1..).zip(edits) {
            let at = at.index(bytes.len() + 1);
            bytes.splice(at..bytes.len().min(at + removed), text(seed, added));
            draft.save(&bytes);
        }
    }

    #[test]
    fn a_spoilt_delta_never_gives_other_bytes(at in any::<prop::sample::Index>(), byte in any::<u8>()) {
        let mut bytes = text(1, 3000);
        let mut draft = Draft::new(&bytes);
        bytes.splice(1000..1010, *b"new");
        draft.save(&bytes);
        let mut delta = draft.blobs[0].bytes().to_vec();
        *at.get_mut(&mut delta) = byte;
        let blobs = [Value::new(delta.into()), draft.blobs[1].clone()];
        let decoded = decode(draft.item.fingerprint, draft.item.form, &blobs);
        prop_assert!(decoded.is_none_or(|value| *value.bytes() == bytes));
    }
}

#[test]
fn a_value_that_has_been_wiped_keeps_no_base() {
    let mut draft = Draft::new(&[noise(1, 400_000), vec![0; 600_000]].concat());
    draft.save(&vec![0; 1_000_000]);
    assert!(draft.item.stored_bytes() < 1000, "{:?}", draft.item);
}
