//! Patches in a tail, read back and folded, against a plain model.

use oncekv_codec::{patch, rebuild};
use oncekv_types::{Edit, Form, Item, Value, Version};
use proptest::{collection::vec, prelude::*};

/// Each edit is how much it skips, how much it removes, and what it adds. One that skips past the end appends.
fn make(old: &[u8], edits: &[(usize, usize, Vec<u8>)]) -> (Vec<u8>, Vec<u8>) {
    let (mut patch, mut new, mut done) = (Vec::new(), Vec::new(), 0);
    for (skipped, removed, added) in edits {
        let start = old.len().min(done + skipped);
        let end = old.len().min(start + removed);
        let offset = (start < old.len()).then_some(start as u64);
        Edit { offset, removed_bytes: (end - start) as u64, added }.write(&mut patch);
        new.extend(old[done..start].iter().chain(added));
        done = end;
    }
    new.extend(&old[done..]);
    (patch, new)
}

fn item_of(value: &Value) -> Item {
    let (version, fingerprint) = (Version::default(), value.fingerprint());
    Item {
        version,
        fingerprint,
        modified_unix_ms: 0,
        attributes: [].into(),
        form: Form::Plain,
        tail: None,
        stamped: None,
        versioning: None,
    }
}

proptest! {
    #[test]
    fn a_tail_gives_what_its_patches_make(
        mut text in vec(any::<u8>(), 0..300),
        patches in vec(vec((0..120usize, 0..40usize, vec(b'\n'..=b'9', 0..30)), 0..5), 1..12),
    ) {
        let blobs = [Value::new(text.clone().into())];
        let mut item = item_of(&blobs[0]);
        for edits in patches {
            let (edits, new) = make(&text, &edits);
            let expected = Some(Value::new(new.clone().into()));
            prop_assert_eq!(&patch(&item, &blobs, &edits), &expected);
            item = item.extended(Version::default(), &item.extension(edits.into(), new.len() as u32, 0));
            prop_assert_eq!(&rebuild(&item, &blobs), &expected);
            text = new;
        }
    }
}

#[test]
fn a_damaged_tail_gives_nothing() {
    let blobs = [Value::new("some text".into())];
    let item = item_of(&blobs[0]);
    let item = item.extended(Version::default(), &item.extension("0 4 3\nany".into(), 8, 0));
    assert_eq!(rebuild(&item, &blobs).unwrap().bytes(), "any text");
    for at in 0..item.tail_bytes() {
        let (mut damaged, mut patches) = (item.clone(), item.patches().concat());
        patches[at] ^= 1;
        damaged.tail.as_mut().unwrap().patches = patches[..].into();
        assert_eq!((rebuild(&damaged, &blobs), patch(&damaged, &blobs, b"")), (None, None));
    }
}
