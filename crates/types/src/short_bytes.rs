//! Bytes that are usually few, as a key's are. Those are kept in line, so copying or comparing them follows no pointer.

use bytes::Bytes;
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use std::{
    borrow::Borrow,
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    ops::Deref,
    sync::Arc,
};

/// With a tag and a length, that makes seven words.
const INLINE_BYTES: usize = 54;

#[derive(Clone)]
pub struct ShortBytes(Inner);

#[derive(Clone)]
enum Inner {
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Arc<[u8]>),
}

impl ShortBytes {
    pub const fn byte(byte: u8) -> Self {
        Self(Inner::Inline(1, [byte; INLINE_BYTES]))
    }

    pub fn concat(first: &[u8], second: &[u8]) -> Self {
        let (mut bytes, len) = ([0; INLINE_BYTES], first.len() + second.len());
        let Some(used) = bytes.get_mut(..len) else { return Self(Inner::Shared([first, second].concat().into())) };
        used[..first.len()].copy_from_slice(first);
        used[first.len()..].copy_from_slice(second);
        Self(Inner::Inline(len as u8, bytes))
    }
}

impl From<&[u8]> for ShortBytes {
    fn from(bytes: &[u8]) -> Self {
        if bytes.len() > INLINE_BYTES { Self(Inner::Shared(bytes.into())) } else { Self::concat(&[], bytes) }
    }
}

impl From<Bytes> for ShortBytes {
    fn from(bytes: Bytes) -> Self {
        bytes[..].into()
    }
}

impl From<&ShortBytes> for Bytes {
    fn from(bytes: &ShortBytes) -> Self {
        Self::copy_from_slice(bytes)
    }
}

impl Default for ShortBytes {
    fn default() -> Self {
        Self(Inner::Inline(0, [0; INLINE_BYTES]))
    }
}

impl Deref for ShortBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Inner::Inline(len, bytes) => &bytes[..usize::from(*len)],
            Inner::Shared(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for ShortBytes {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl PartialEq for ShortBytes {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for ShortBytes {}

impl PartialOrd for ShortBytes {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ShortBytes {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for ShortBytes {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl fmt::Debug for ShortBytes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "\"{}\"", self.escape_ascii())
    }
}

impl<C> Encode<C> for ShortBytes {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.bytes(self)?.ok()
    }
}

impl<C> Decode<'_, C> for ShortBytes {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        decoder.bytes().map(Self::from)
    }
}

impl<C> CborLen<C> for ShortBytes {
    fn cbor_len(&self, context: &mut C) -> usize {
        minicbor::bytes::cbor_len(&self[..], context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_its_bytes_on_both_sides_of_the_limit() {
        let all = Vec::from_iter((0..2 * INLINE_BYTES).map(|len| ShortBytes::concat(&[7], &vec![0; len])));
        assert!(all.is_sorted_by(|shorter, longer| shorter < longer) && all[0] == ShortBytes::byte(7));
        assert!(all.iter().enumerate().all(|(zeros, bytes)| bytes[0] == 7 && bytes[1..] == vec![0; zeros]));
    }
}
