//! The bytes of a tail. Adding a patch copies only that patch, and shares the rest with the tail before.

use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use std::{fmt, sync::Arc};

/// More runs than this are joined into one.
const MOST_RUNS: u32 = 32;

/// Oldest first, each followed by an empty line.
#[derive(Clone)]
pub struct Patches(Arc<Run>);

struct Run {
    /// Whole patches.
    bytes: Box<[u8]>,
    earlier: Option<Patches>,
    /// With the earlier ones.
    total_bytes: u32,
    total_runs: u32,
}

impl Patches {
    fn new(earlier: Option<Self>, bytes: Box<[u8]>) -> Self {
        let (earlier_bytes, earlier_runs) = earlier.as_ref().map_or((0, 0), |it| (it.0.total_bytes, it.0.total_runs));
        let total_bytes = earlier_bytes + bytes.len() as u32;
        Self(Arc::new(Run { bytes, earlier, total_bytes, total_runs: earlier_runs + 1 }))
    }

    pub(crate) fn after(earlier: Option<&Self>, patch: &[u8]) -> Self {
        match earlier {
            Some(earlier) if earlier.0.total_runs == MOST_RUNS => {
                Self::new(None, [&earlier.runs().concat(), patch, b"\n"].concat().into())
            }
            _ => Self::new(earlier.cloned(), [patch, b"\n"].concat().into()),
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.0.total_bytes as usize
    }

    /// What it doesn't share with the tail that it was made from.
    pub fn own_bytes(&self) -> usize {
        self.0.bytes.len()
    }

    /// The size that it had before its last patch.
    pub fn earlier_size_bytes(&self) -> usize {
        let (mut rest, mut last_bytes) = (&*self.0.bytes, 0);
        while !rest.is_empty() {
            last_bytes = rest.len();
            while crate::Edit::take(&mut rest).is_some() {}
            rest = rest.get(1..).unwrap_or_default();
        }
        self.size_bytes() - last_bytes
    }

    /// Its bytes, in pieces that split no patch.
    pub fn runs(&self) -> Vec<&[u8]> {
        let runs = std::iter::successors(Some(self), |patches| patches.0.earlier.as_ref());
        let mut runs = Vec::from_iter(runs.map(|patches| &*patches.0.bytes));
        runs.reverse();
        runs
    }
}

impl From<&[u8]> for Patches {
    fn from(bytes: &[u8]) -> Self {
        Self::new(None, bytes.into())
    }
}

impl PartialEq for Patches {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.runs().concat() == other.runs().concat()
    }
}

impl Eq for Patches {}

impl fmt::Debug for Patches {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        bytes::Bytes::from(self.runs().concat()).fmt(f)
    }
}

impl<C> Encode<C> for Patches {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        let writer = encoder.bytes_len(self.size_bytes() as u64)?.writer_mut();
        self.runs().into_iter().try_for_each(|run| writer.write_all(run)).map_err(encode::Error::write)
    }
}

impl<C> Decode<'_, C> for Patches {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        decoder.bytes().map(Self::from)
    }
}

impl<C> CborLen<C> for Patches {
    fn cbor_len(&self, context: &mut C) -> usize {
        self.size_bytes().cbor_len(context) + self.size_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format;

    #[test]
    fn patches_are_the_same_bytes_however_they_are_shared() {
        let (mut patches, mut plain) = (None, Vec::new());
        for number in 0..3 * MOST_RUNS {
            let patch = format!("end 0 2\n{number:02}");
            let longer = Patches::after(patches.as_ref(), patch.as_bytes());
            assert_ne!(Some(&longer), patches.as_ref());
            plain.extend([patch.as_bytes(), b"\n"].concat());
            let encoded = format::encode(&longer);
            assert_eq!(encoded, format::encode(<&minicbor::bytes::ByteSlice>::from(&plain[..])));
            assert_eq!(format::decode_whole(&encoded), Ok(longer.clone()));
            assert!(longer.runs().len() <= MOST_RUNS as usize);
            patches = Some(longer);
        }
    }
}
