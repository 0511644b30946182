//! Values through each form and back.

use bytes::Bytes;
use oncekv_codec::{Ancestry, Difference, Encoded, compress, decode, differ, looks_compressible};
use oncekv_types::{Base, Blob, Form, Item, Value, Version};
use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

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
        Self::of(&value, compress(&value), None)
    }

    fn of(value: &Value, Encoded { blob, form }: Encoded, base: Option<Value>) -> Self {
        let (version, fingerprint, attributes) = (Version::default(), value.fingerprint(), Default::default());
        let item = Item { version, fingerprint, modified_unix_ms: 0, attributes, form, tail: None };
        let draft = Self { item, blobs: [blob].into_iter().chain(base).collect() };
        assert!(draft.item.blobs().map(|blob| blob.fingerprint).eq(draft.blobs.iter().map(Value::fingerprint)));
        assert_eq!(decode(fingerprint, form, &draft.blobs).as_ref(), Some(value));
        draft
    }

    fn differ(&self, value: &Value) -> Option<Difference> {
        Some(differ(value, Ancestry::of(&self.item, value.size_bytes())?, self.blobs.last()?.bytes()))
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
    assert_eq!(Draft::new(&noise(1, 40_000)).item.form, Form::Plain);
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
    let form = Form::Delta { stored: delta.fingerprint(), base, spent_bytes: 0 };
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
