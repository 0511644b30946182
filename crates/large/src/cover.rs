//! Which keys a keep-alive is for. It has no name in it, so it is small enough for a full disk, and outlasts no purge.
//!
//! A span is widened to the prefix that all its keys share, and only that prefix's length and 16 bits of its checksum are
//! stored. So a cover takes in too many keys at times, which only keeps their old values for longer.

use crate::layout;
use oncekv_types::{Attributes, Error, Item, Key, Span, Value, checksum, format};

const PREFIX: &str = "prefix";
/// No name has this byte, so a prefix that ends with it stands for one key.
const KEY_END: u8 = 0xff;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Cover {
    /// The keep-alive's value. It is everything or nothing, unless release 0.3.0 or an earlier one wrote it.
    span: Span,
    prefix: Option<Prefix>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Prefix {
    len_bytes: usize,
    digest: u16,
}

impl Prefix {
    fn new(bytes: &[u8]) -> Self {
        Self { len_bytes: bytes.len(), digest: checksum(bytes) as u16 }
    }

    pub fn of(Span { start, end }: &Span) -> Self {
        if *end == start.successor() {
            return Self::new(&[start.raw(), &[KEY_END]].concat());
        }
        let shared = start.raw().iter().zip(end.raw()).take_while(|(a, b)| a == b).count();
        let longer = start.raw().get(..=shared).filter(|longer| Key::from_raw(longer).prefix_end() >= *end);
        Self::new(longer.unwrap_or(&start.raw()[..shared]))
    }

    fn parse(text: &str) -> Option<Self> {
        let (len_bytes, digest) = text.split_once(' ')?;
        Some(Self { len_bytes: len_bytes.parse().ok()?, digest: digest.parse().ok()? })
    }
}

impl Cover {
    pub fn of(span: &Span) -> Self {
        match span.is_empty() {
            true => Self { span: Span { start: Key::END, end: Key::END }, prefix: None },
            false => Self::under(Prefix::of(span)),
        }
    }

    pub fn under(prefix: Prefix) -> Self {
        Self { prefix: Some(prefix), ..Self::everything() }
    }

    pub fn everything() -> Self {
        Self { span: Span::all(), prefix: None }
    }

    pub fn contains(&self, key: &Key) -> bool {
        let begins_with =
            |prefix: Prefix| [key.raw(), &[KEY_END]].concat().get(..prefix.len_bytes).map(Prefix::new) == Some(prefix);
        self.span.contains(key) && self.prefix.is_none_or(begins_with)
    }

    pub fn decode(item: &Item, value: &Value) -> Result<Self, Error> {
        let prefix = item.attributes.get(PREFIX).and_then(Prefix::parse);
        Ok(Self { span: layout::decode(value.bytes())?, prefix })
    }

    pub fn encode(&self, attributes: &mut Attributes) -> Value {
        attributes.extend(self.prefix.map(|it| (PREFIX.into(), format!("{} {}", it.len_bytes, it.digest))));
        Value::new(format::encode(&self.span))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::Space;

    fn key(name: &str) -> Key {
        Key::new(Space::User, name)
    }

    #[test]
    fn a_cover_has_every_key_of_its_span() {
        let names = ["", "a", "a\0", "a\0b", "a/", "a/1", "a/2", "a0", "aé", "b", "b/1"];
        let keys: Vec<Key> = [Key::default()].into_iter().chain(names.map(key)).chain([Key::END]).collect();
        for (start, end) in keys.iter().flat_map(|start| keys.iter().map(move |end| (start.clone(), end.clone()))) {
            let span = Span { start, end };
            assert!(keys.iter().all(|key| !span.contains(key) || Cover::of(&span).contains(key)), "{span:?}");
        }
    }

    #[test]
    fn a_key_or_a_folder_covers_no_neighbour() {
        let covered = |span| ["a", "a/", "a/1", "a0"].map(|name| Cover::of(&span).contains(&key(name)));
        assert_eq!(covered(Span { start: key("a"), end: key("a").successor() }), [true, false, false, false]);
        assert_eq!(covered(Span::prefix(key("a/"))), [false, true, true, false]);
    }
}
