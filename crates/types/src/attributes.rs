//! Named texts stored with a value, such as `content-type`.
//!
//! They are kept as they are encoded, in one shared buffer. 8 KiB can hold 4,000 short names, and as a map those would take
//! 300 KB and 4,000 allocations each time that an item is read or cloned.

use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{collections::BTreeMap, fmt, ops::Index, sync::Arc};

/// The most that one item's attribute names and texts may add up to.
pub const MAX_ATTRIBUTE_BYTES: usize = 8 << 10;

/// In the order of their names. Each change writes them all anew, so collect many rather than insert them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Attributes {
    /// A CBOR map without its head. `None` if it is empty.
    pairs: Option<Arc<[u8]>>,
    len: u32,
    text_bytes: u32,
}

/// Takes a CBOR text from the front. It doesn't check that a short one is UTF-8, which is most of what a decoder costs.
fn take_text<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    if let [head @ 0x60..=0x77, after @ ..] = *rest {
        let text;
        (text, *rest) = after.split_at_checked(usize::from(head - 0x60))?;
        return Some(text);
    }
    let mut decoder = Decoder::new(rest);
    let text = decoder.str().ok().filter(|text| minicbor::len(text) == decoder.position())?;
    *rest = &rest[decoder.position()..];
    Some(text.as_bytes())
}

fn as_str(text: &[u8]) -> &str {
    str::from_utf8(text).expect("it was checked as it came")
}

impl Attributes {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Of their names and texts.
    pub fn text_bytes(&self) -> usize {
        self.text_bytes as usize
    }

    /// What they take in memory, in a row and in a message.
    pub fn size_bytes(&self) -> usize {
        self.encoded().len()
    }

    /// Whether a value may have them. An expiry's text doesn't count, as the value's leader [writes](crate::fix_expiry) that anew.
    pub fn fit(&self) -> bool {
        self.counted_bytes() <= MAX_ATTRIBUTE_BYTES
    }

    /// Whether a restore or a mirror may bring them, which holds for every value. Release 0.7.0 let tags come on top of a full set.
    pub fn could_be_stored(&self) -> bool {
        // A leader may write this one anew, too.
        let put_bytes = self.get(crate::PUT_AT).map_or(0, |text| text.len().min(crate::put_now_for(u64::MAX).len()));
        let own_bytes = self.get(crate::PIECES).map_or(0, |text| crate::PIECES.len() + text.len());
        self.counted_bytes() - put_bytes - own_bytes <= 2 * MAX_ATTRIBUTE_BYTES
    }

    fn counted_bytes(&self) -> usize {
        self.text_bytes() - self.get(crate::EXPIRES).map_or(0, |text| text.len().min(crate::expiry_in(0).len()))
    }

    fn encoded(&self) -> &[u8] {
        self.pairs.as_deref().unwrap_or_default()
    }

    fn raw_pairs(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        let mut rest = self.encoded();
        (0..self.len).map_while(move |_| Some((take_text(&mut rest)?, take_text(&mut rest)?)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> + Clone {
        self.raw_pairs().map(|(name, text)| (as_str(name), as_str(text)))
    }

    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.raw_pairs().map(|(name, _)| as_str(name))
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.raw_pairs().find(|(own, _)| *own == name.as_bytes()).map(|(_, text)| as_str(text))
    }

    pub fn contains_key(&self, name: &str) -> bool {
        self.get(name).is_some()
    }

    pub fn insert(&mut self, name: String, text: String) {
        self.extend([(name, text)]);
    }

    pub fn remove(&mut self, name: &str) -> Option<String> {
        let text = self.get(name)?.to_owned();
        self.retain(|own, _| own != name);
        Some(text)
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&str, &str) -> bool) {
        *self = Self::from_sorted(self.iter().filter(|(name, text)| keeps(name, text)));
    }

    fn from_sorted<'a>(pairs: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        let (mut bytes, mut len, mut text_bytes) = (Vec::new(), 0, 0);
        for (name, text) in pairs {
            [name, text].into_iter().for_each(|part| crate::format::encode_onto(part, &mut bytes));
            len += 1;
            text_bytes += (name.len() + text.len()) as u32;
        }
        Self { pairs: (len > 0).then(|| bytes.into()), len, text_bytes }
    }

    /// As [`Decoder::skip`], but several times quicker if there are many.
    pub(crate) fn skip(decoder: &mut Decoder) -> Result<(), decode::Error> {
        let mut head = decoder.clone();
        let (len, mut rest) = (head.map()?, &head.input()[head.position()..]);
        match len.and_then(|len| (0..len.saturating_mul(2)).try_for_each(|_| take_text(&mut rest).map(drop))) {
            Some(()) => decoder.set_position(head.input().len() - rest.len()),
            None => decoder.skip()?,
        }
        Ok(())
    }

    /// `None` unless the bytes begin with so many pairs, just as [`Self::from_sorted`] writes them.
    fn from_encoded(bytes: &[u8], len: u32) -> Option<Self> {
        let is_utf8 = |text: &&[u8]| text.is_ascii() || str::from_utf8(text).is_ok();
        let (mut rest, mut last, mut text_bytes) = (bytes, None, 0);
        for _ in 0..len {
            let name = take_text(&mut rest).filter(|name| is_utf8(name) && Some(*name) > last)?;
            text_bytes += (name.len() + take_text(&mut rest).filter(is_utf8)?.len()) as u32;
            last = Some(name);
        }
        Some(Self { pairs: (len > 0).then(|| bytes[..bytes.len() - rest.len()].into()), len, text_bytes })
    }
}

/// Of two texts for one name, the later stays.
impl Extend<(String, String)> for Attributes {
    fn extend<I: IntoIterator<Item = (String, String)>>(&mut self, added: I) {
        let added = Vec::from_iter(added);
        if !added.is_empty() {
            let added = added.iter().map(|(name, text)| (name.as_str(), text.as_str()));
            *self = Self::from_sorted(BTreeMap::from_iter(self.iter().chain(added)));
        }
    }
}

impl FromIterator<(String, String)> for Attributes {
    fn from_iter<I: IntoIterator<Item = (String, String)>>(pairs: I) -> Self {
        let mut attributes = Self::new();
        attributes.extend(pairs);
        attributes
    }
}

impl<const N: usize> From<[(String, String); N]> for Attributes {
    fn from(pairs: [(String, String); N]) -> Self {
        Self::from_iter(pairs)
    }
}

impl IntoIterator for Attributes {
    type Item = (String, String);
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        Vec::from_iter(self.iter().map(|(name, text)| (name.into(), text.into()))).into_iter()
    }
}

impl Index<&str> for Attributes {
    type Output = str;

    fn index(&self, name: &str) -> &str {
        self.get(name).unwrap_or_else(|| panic!("there is no attribute {name}"))
    }
}

impl fmt::Debug for Attributes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl<C> Encode<C> for Attributes {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.map(self.len.into())?.writer_mut().write_all(self.encoded()).map_err(encode::Error::write)
    }
}

impl<C> CborLen<C> for Attributes {
    fn cbor_len(&self, context: &mut C) -> usize {
        self.len.cbor_len(context) + self.size_bytes()
    }
}

impl<C> Decode<'_, C> for Attributes {
    fn decode(decoder: &mut Decoder, _: &mut C) -> Result<Self, decode::Error> {
        let start = decoder.position();
        let len = decoder.map()?.and_then(|len| len.try_into().ok());
        if let Some(attributes) = len.and_then(|len| Self::from_encoded(&decoder.input()[decoder.position()..], len)) {
            decoder.set_position(decoder.position() + attributes.size_bytes());
            return Ok(attributes);
        }
        // It is damaged, or comes from another encoder.
        decoder.set_position(start);
        decoder.map_iter::<String, String>()?.collect()
    }
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Format 1 needs their number first.
        serializer.collect_map(Vec::from_iter(self.iter()))
    }
}

impl<'a> Deserialize<'a> for Attributes {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::<String, String>::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format;

    #[test]
    fn attributes_have_the_bytes_of_the_map_that_earlier_releases_stored() {
        for count in [0, 1, 23, 24, 300] {
            let map = BTreeMap::from_iter((0..count).map(|number| (format!("ä{number}"), "é".repeat(number))));
            let (attributes, bytes) = (Attributes::from_iter(map.clone()), format::encode(&map));
            assert_eq!((format::encode(&attributes), minicbor::len(&attributes)), (bytes.clone(), bytes.len()));
            assert_eq!(format::decode_whole(&bytes), Ok(attributes.clone()));
            assert!(map.iter().all(|(name, text)| attributes[name] == *text) && !attributes.contains_key("ä"));
        }
    }

    #[test]
    fn pairs_in_another_order_are_sorted_and_damaged_ones_refused() {
        let sorted = Attributes::from([("a".into(), "2".into()), ("b".into(), "3".into())]);
        assert_eq!(format::decode(b"\xa3\x61b\x611\x61a\x612\x61b\x613"), Ok(sorted));
        for damaged in [&b"\xa1\x61\xff\x60"[..], b"\xa2\x61a\x60", b"\xa1\x61a\x65ab"] {
            assert!(format::decode::<Attributes>(damaged).is_err());
        }
    }
}
