//! The folders in which the latest purges have erased a range's tombstones, so that points of other folders outlast those.
//!
//! It must keep no name. So a folder is known only by 16 bits of its checksum, and of each folder's above it. A folder that
//! is taken for another only ends a point too many.

use crate::{Key, Span, Stamp, checksum};
use minicbor::{CborLen, Decode, Encode};
use std::sync::Arc;

const MOST_DEPTH: usize = 6;
/// They take up to 30 KB in the range's record. Each goes once a later tombstone has expired.
const MOST_FOLDERS: usize = 1000;

/// From the top down, and then zeros. The default has all keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct FolderDigest(#[n(0)] [u16; MOST_DEPTH]);

impl FolderDigest {
    /// Of the deepest folder that has all of the span.
    pub fn around(span: &Span) -> Self {
        let (start, mut digests) = (span.start.raw(), [0; MOST_DEPTH]);
        let folders = (0..start.len()).filter(|&at| start[at] == b'/').map(|at| &start[..=at]);
        let folders = folders.take_while(|folder| span.end <= Key::from_raw(folder).prefix_end());
        digests.iter_mut().zip(folders).for_each(|(digest, folder)| *digest = (checksum(folder) as u16).max(1));
        Self(digests)
    }

    /// For one key by itself. Any span that has the key `ada` lies in a folder above `ada/`.
    pub fn of_key(key: &Key) -> Self {
        Self::around(&Span::prefix(Key::from_raw(&[key.raw(), b"/"].concat())))
    }

    /// Whether either may be within the other.
    fn meets(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).all(|(&one, other)| one == other || one == 0 || other == 0)
    }
}

/// Format 6.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct PurgedFolders {
    /// The range's horizon, but for those below.
    #[n(0)]
    horizon: Stamp,
    /// Each with the latest tombstone that was erased there, which is beyond that. The oldest come first.
    #[cbor(n(1), with = "shared")]
    folders: Arc<Folders>,
}

type Folders = Vec<(Stamp, FolderDigest)>;

/// A range's stamps are cloned for most requests.
mod shared {
    use super::{Arc, CborLen, Folders};
    use minicbor::{
        Decoder, Encoder,
        decode::Error as DecodeError,
        encode::{Error, Write},
    };

    pub fn encode<C, W: Write>(it: &Folders, to: &mut Encoder<W>, _: &mut C) -> Result<(), Error<W::Error>> {
        to.encode(it)?.ok()
    }

    pub fn decode<C>(decoder: &mut Decoder, _: &mut C) -> Result<Arc<Folders>, DecodeError> {
        decoder.decode().map(Arc::new)
    }

    pub fn cbor_len<C>(it: &Folders, context: &mut C) -> usize {
        it.cbor_len(context)
    }
}

impl PurgedFolders {
    /// With no folder, the tombstone counts for all. So do those of the oldest folder, if there are too many.
    pub(crate) fn note(&mut self, folder: Option<FolderDigest>, stamp: Stamp) {
        let folders = Arc::make_mut(&mut self.folders);
        match folder {
            None => self.horizon = self.horizon.max(stamp),
            Some(folder) => {
                let noted = folders.iter().rposition(|it| it.1 == folder).map(|at| folders.remove(at).0);
                let latest = stamp.max(noted.unwrap_or_default());
                folders.insert(folders.partition_point(|it| it.0 <= latest), (latest, folder));
            }
        }
        if folders.len() > MOST_FOLDERS {
            self.horizon = self.horizon.max(folders[0].0);
        }
        folders.drain(..folders.partition_point(|it| it.0 <= self.horizon));
    }

    pub(crate) fn and(mut self, other: Self) -> Self {
        self.note(None, other.horizon);
        other.folders.iter().for_each(|&(stamp, folder)| self.note(Some(folder), stamp));
        self
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.folders.is_empty()
    }

    /// That of all folders.
    pub(crate) fn horizon(&self) -> Stamp {
        self.folders.last().map_or(self.horizon, |it| it.0)
    }

    pub(crate) fn horizon_in(&self, folder: FolderDigest) -> Stamp {
        self.folders.iter().rfind(|(_, other)| other.meets(&folder)).map_or(self.horizon, |it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Space, Stamps, Tombstone};

    #[test]
    fn no_span_s_horizon_is_below_a_tombstone_that_was_erased_within_it() {
        let names = ["", "a", "a/", "a/b", "a/b/", "a/c/", "b/", "c/", "d/", "e/", "e/e/e/e/e/e/e/"];
        let spans = names.map(|name| Span::prefix(Key::new(Space::User, name)));
        let (mut stamps, mut erased) = (Stamps::default(), Vec::new());
        for step in 1..2000_u64 {
            let [at, choice, age, ..] = checksum(&step.to_le_bytes()).to_le_bytes();
            let (span, stamp) = (&spans[usize::from(at) % spans.len()], Stamp(step + u64::from(age % 8)));
            let folder = (choice > 30).then(|| FolderDigest::around(span));
            stamps.erase_in(folder, &Tombstone { stamp, ..Tombstone::default() });
            if step % 7 == 0 {
                stamps = Stamps::default().and(stamps.clone()).and(stamps);
            }
            erased.push((&span.start, stamp));
            for span in &spans {
                let latest = erased.iter().rev().take(50).filter(|(key, _)| span.contains(key)).map(|it| it.1).max();
                assert!(latest <= Some(stamps.horizon_in(span)), "{span:?} at step {step}");
            }
        }
    }
}
