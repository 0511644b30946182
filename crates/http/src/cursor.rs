//! A scan's cursor as text: URL-safe Base64 of a format byte, the cursor with its scan's span, its cohort, and a checksum.
//!
//! The checksum catches damage, not forgery. So nothing in a cursor is trusted: see `scan::confine`.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use oncekv_large::Cohort;
use oncekv_types::{Cursor, Span, checksum, format};

const FORMAT: u8 = 2;

pub fn encode(cursor: &Cursor, span: &Span, cohort: Cohort) -> String {
    seal([&[FORMAT], &format::encode(&(cursor, span))[..], &format::encode(&cohort.0)].concat())
}

pub fn seal(mut bytes: Vec<u8>) -> String {
    bytes.extend(checksum(&bytes).to_le_bytes());
    URL_SAFE_NO_PAD.encode(bytes)
}

pub fn unseal(text: &str) -> Option<Vec<u8>> {
    let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
    let (sealed, sum) = bytes.split_last_chunk()?;
    (checksum(sealed) == u64::from_le_bytes(*sum)).then(|| sealed.to_vec())
}

pub fn decode(text: &str) -> Option<(Cursor, Span, Cohort)> {
    let sealed = unseal(text)?;
    let fields = sealed.strip_prefix(&[FORMAT])?;
    let (cursor, span): (Cursor, Span) = format::decode(fields).ok()?;
    let rest = fields.get(format::encode(&(&cursor, &span)).len()..)?;
    Some((cursor, span, format::decode(rest).map_or_else(|_| Cohort::now(), Cohort)))
}

/// Whether a release with an earlier format gave it out. Its scan ended when that release stopped.
pub fn is_outdated(text: &str) -> bool {
    unseal(text).is_some_and(|sealed| sealed.first().is_some_and(|format| (1..FORMAT).contains(format)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{BootId, Key, NodeId, Unique};
    use proptest::{collection::vec, prelude::*, sample::Index, test_runner::RngSeed};

    fn cursors() -> impl Strategy<Value = Cursor> {
        (any::<[u64; 3]>(), vec(any::<u8>(), 0..1100)).prop_map(|([node, boot, serial], next)| Cursor {
            node: NodeId(node),
            scan: Unique { boot: BootId(boot), serial },
            next: Key::from_raw(&next),
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 4096, ..ProptestConfig::default() })]

        #[test]
        fn a_cursor_comes_back(cursor in cursors()) {
            let span = Span::all().from(&cursor.next);
            prop_assert_eq!(decode(&encode(&cursor, &span, Cohort(7))), Some((cursor, span, Cohort(7))));
        }

        #[test]
        fn cursors_pass_to_and_from_a_release_that_knows_no_cohort(cursor in cursors()) {
            let (new, fields) = (unseal(&encode(&cursor, &Span::all(), Cohort(7))).unwrap(), (cursor, Span::all()));
            let old = seal([&[FORMAT], &format::encode(&fields)[..]].concat());
            prop_assert_eq!(&decode(&old).map(|(cursor, span, _)| (cursor, span)).unwrap(), &fields);
            prop_assert_eq!(format::decode(&new[1..]), Ok(fields));
        }

        #[test]
        fn a_changed_or_shortened_cursor_is_refused(cursor in cursors(), at: Index, other in "[!-~]") {
            let text = encode(&cursor, &Span::all(), Cohort(7));
            let at = at.index(text.len());
            let changed = format!("{}{other}{}", &text[..at], &text[at + 1..]);
            prop_assert_eq!(decode(&changed).is_some(), changed == text);
            prop_assert_eq!(decode(&text[..at]), None);
        }

        #[test]
        fn forged_bytes_never_give_more_than_they_hold(fields in vec(any::<u8>(), 0..40)) {
            let forged = decode(&seal([&[FORMAT], &fields[..]].concat()));
            prop_assert!(forged.is_none_or(|(cursor, ..)| cursor.next.raw().len() < fields.len()));
        }
    }
}
