//! The folders in which the latest purges have erased a range's tombstones, so that points of other folders outlast those.
//!
//! It must keep no name. So a folder is known only by 16 bits of its checksum, and of each folder's above it. A folder that
//! is taken for another only ends a point too many.

use crate::{Key, Span, Stamp, checksum};
use minicbor::{CborLen, Decode, Encode};

const MOST_DEPTH: usize = 6;
const MOST_FOLDERS: usize = 4;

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

    /// Whether either may be within the other.
    fn meets(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).all(|(&one, other)| one == other || one == 0 || other == 0)
    }
}

/// Format 6.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct PurgedFolders {
    /// The range's horizon, but for those below.
    #[n(0)]
    pub(crate) horizon: Stamp,
    /// Each with the latest tombstone that was erased there.
    #[n(1)]
    folders: [(Stamp, FolderDigest); MOST_FOLDERS],
}

impl PurgedFolders {
    pub(crate) fn beyond(horizon: Stamp) -> Self {
        Self { horizon, ..Self::default() }
    }

    /// Another folder takes the place of the one with the oldest deletes, which then count for all.
    pub(crate) fn note(&mut self, folder: FolderDigest, stamp: Stamp) {
        let slot = self.folders.iter_mut().min_by_key(|(stamp, other)| (*other != folder, *stamp));
        let (latest, noted) = slot.expect("there are several");
        if std::mem::replace(noted, folder) != folder {
            self.horizon = self.horizon.max(std::mem::take(latest));
        }
        *latest = stamp.max(*latest);
    }

    pub(crate) fn horizon_in(&self, folder: FolderDigest) -> Stamp {
        self.folders.iter().filter(|(_, other)| other.meets(&folder)).map(|it| it.0).fold(self.horizon, Stamp::max)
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
            erased.push((&span.start, stamp));
            for span in &spans {
                let latest = erased.iter().rev().take(50).filter(|(key, _)| span.contains(key)).map(|it| it.1).max();
                assert!(latest <= Some(stamps.horizon_in(span)), "{span:?} at step {step}");
            }
        }
    }
}
