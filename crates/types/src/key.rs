//! Keys and spans of keys.

use crate::ShortBytes;
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::fmt;

pub const MAX_KEY_BYTES: usize = 1024;
/// No stored key of any space is longer. A front end's own keys may hold a client's, and an id or two.
const MAX_RAW_BYTES: usize = 2 * MAX_KEY_BYTES;
/// A staged key ends with a mark and a slot.
const STAGED_BYTES: usize = 5;

/// In [`Space::Internal`]: the keys through which readers keep large values from being collected.
pub const KEEP_ALIVES: &str = "large-hold/";

/// The key space has three parts. Clients can name only the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    /// Small records about the cluster: nodes, access keys, buckets. All of it is in one range.
    System = 0,
    /// Bulky data that a front end keeps for itself, such as the parts of an upload.
    Internal = 1,
    User = 2,
}

/// A [`Space`]'s tag, then a name. Keys are ordered by their bytes.
///
/// A key that only bounds a span need not be valid UTF-8.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(transparent)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct Key(ShortBytes);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a key must be 1 to {MAX_KEY_BYTES} bytes long, and this one has {0}")]
pub struct BadKeyLength(pub usize);

impl Key {
    /// Above every key of a range.
    pub const END: Self = Self(ShortBytes::byte(0xff));

    /// Does not check the length, so it also makes prefixes and bounds.
    pub fn new(space: Space, name: &str) -> Self {
        Self(ShortBytes::concat(&[space as u8], name.as_bytes()))
    }

    /// A key as a client gave it.
    pub fn user(name: &str) -> Result<Self, BadKeyLength> {
        match name.len() {
            1..=MAX_KEY_BYTES => Ok(Self::new(Space::User, name)),
            length => Err(BadKeyLength(length)),
        }
    }

    /// Format 7. Where a node keeps a value that has been moved to this version, or an earlier one that has it. It is in no range.
    pub fn retained(version: crate::Version) -> Self {
        Self(ShortBytes::concat(Span::retained().start.raw(), version.to_string().as_bytes()))
    }

    pub fn from_raw(raw: &[u8]) -> Self {
        Self(raw.into())
    }

    pub fn is_in(&self, space: Space) -> bool {
        self.0.first() == Some(&(space as u8))
    }

    /// The tag and the name.
    pub fn raw(&self) -> &[u8] {
        &self.0
    }

    pub fn name(&self) -> std::borrow::Cow<'_, str> {
        String::from_utf8_lossy(self.0.get(1..).unwrap_or_default())
    }

    /// False for a bound that no value could be stored under.
    pub fn could_be_stored(&self) -> bool {
        let most_bytes = if self.is_in(Space::User) { 1 + MAX_KEY_BYTES } else { MAX_RAW_BYTES };
        self.0.len() <= most_bytes && str::from_utf8(&self.0).is_ok()
    }

    /// Whether it is the hidden key of a value that a batch has yet to put in its place. No text has the byte that marks it.
    pub fn is_staged(&self) -> bool {
        self.0.last_chunk::<STAGED_BYTES>().is_some_and(|end| end[0] == 0xff)
    }

    /// One of the staged keys for this key's next values. It follows as closely as it must to be in the span, if any can.
    pub fn staged(&self, slot: u32, within: &Span) -> Option<Self> {
        let end = [&[0xff][..], &slot.to_be_bytes()].concat();
        let after = |zeros| Self::from_raw(&[self.raw(), &vec![0; zeros], &end].concat());
        (1..=within.end.0.len()).map(after).find(|staged| within.contains(staged))
    }

    /// For a staged key, the one that its value is for, as a rule.
    pub fn staged_for(&self) -> Option<Self> {
        self.is_staged().then(|| Self::from_raw(&self.0[..self.0.len().saturating_sub(STAGED_BYTES + 1)]))
    }

    /// A bound that is hardly longer than a stored key, and has the same ones on each side as this one.
    pub fn shortened(&self) -> Self {
        Self::from_raw(&self.0[..self.0.len().min(MAX_RAW_BYTES + 1)])
    }

    /// The least key above this one.
    pub fn successor(&self) -> Self {
        Self(ShortBytes::concat(self.raw(), &[0]))
    }

    /// Whether it is the [successor](Self::successor) of a client's key. A range that ended there would have no room for that key's history.
    pub fn is_successor(&self) -> bool {
        self.is_in(Space::User) && self.0.ends_with(&[0])
    }

    /// The least key above all that begin with this one.
    pub fn prefix_end(&self) -> Self {
        let Some(last) = self.0.iter().rposition(|&byte| byte != 0xff) else { return Self::END };
        let mut end = self.0[..=last].to_vec();
        end[last] += 1;
        Self::from_raw(&end)
    }
}

impl From<Bytes> for Key {
    fn from(raw: Bytes) -> Self {
        Self::from_raw(&raw)
    }
}

impl From<Key> for Bytes {
    fn from(key: Key) -> Self {
        Self::copy_from_slice(key.raw())
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Span {
    #[n(0)]
    pub start: Key,
    #[n(1)]
    pub end: Key,
}

impl Span {
    /// That of the first range, which holds the cluster's own records and never splits.
    pub fn system() -> Self {
        Self { start: Key::default(), end: Key::new(Space::Internal, "") }
    }

    pub fn all() -> Self {
        Self { start: Key::default(), end: Key::END }
    }

    /// Of the [retained](Key::retained) values.
    pub fn retained() -> Self {
        Self { start: Key::from_raw(&[0xff, 1]), end: Key::from_raw(&[0xff, 2]) }
    }

    /// All that a node may store: the ranges' keys, and the retained values.
    pub fn stored() -> Self {
        Self { start: Key::default(), end: Self::retained().end }
    }

    pub fn only(key: &Key) -> Self {
        Self { start: key.clone(), end: key.successor() }
    }

    pub fn prefix(prefix: Key) -> Self {
        Self { end: prefix.prefix_end(), start: prefix }
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.start <= *key && *key < self.end
    }

    pub fn covers(&self, other: &Span) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(&self, other: &Span) -> bool {
        self.start < other.end && other.start < self.end
    }

    pub fn intersection(&self, other: &Span) -> Span {
        Span { start: (&self.start).max(&other.start).clone(), end: (&self.end).min(&other.end).clone() }
    }

    /// The part at or above `key`.
    pub fn from(&self, key: &Key) -> Span {
        Span { start: (&self.start).max(key).clone(), end: self.end.clone() }
    }
}
