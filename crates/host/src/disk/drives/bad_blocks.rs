//! Bytes that a drive refuses only after its deadline, as a hard disk does that tries a bad sector for 7 s. Each such read
//! ends the mount and proves nothing to storage, so the scrub would go back to it for ever.
//!
//! Once may be the whole drive failing. After twice, with a sound mount in between, they are refused without the device.

use oncekv_storage::disk::{FileId, MountId, Region};
use std::{collections::VecDeque, ops::Range};

const MOST_KEPT: usize = 1024;

#[derive(Default)]
pub struct BadBlocks(VecDeque<Failure>);

struct Failure {
    /// The id in the drive's label.
    drive: u64,
    mount: MountId,
    file: FileId,
    bytes: Range<u64>,
    is_proved: bool,
}

impl Failure {
    fn shared_with(&self, drive: u64, region: Region) -> Option<Range<u64>> {
        let end_bytes = self.bytes.end.min(region.offset_bytes + region.len_bytes);
        let shared = self.bytes.start.max(region.offset_bytes)..end_bytes;
        ((self.drive, self.file) == (drive, region.file) && !shared.is_empty()).then_some(shared)
    }
}

impl BadBlocks {
    pub fn note(&mut self, drive: u64, mount: MountId, region: Region) {
        let earlier = self.0.iter().filter(|it| it.mount != mount).find_map(|it| it.shared_with(drive, region));
        let (is_proved, whole) = (earlier.is_some(), region.offset_bytes..region.offset_bytes + region.len_bytes);
        self.0.push_back(Failure { drive, mount, file: region.file, bytes: earlier.unwrap_or(whole), is_proved });
        self.0.drain(..self.0.len().saturating_sub(MOST_KEPT));
    }

    pub fn refuses(&self, drive: u64, region: Region) -> bool {
        self.0.iter().any(|it| it.is_proved && it.shared_with(drive, region).is_some())
    }

    /// A drive replaces a bad sector when it is written.
    pub fn forget(&mut self, drive: u64, region: Region) {
        self.0.retain(|it| it.shared_with(drive, region).is_none());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_failed_in_two_mounts_are_refused_and_only_until_they_are_written() {
        let region = |offset_bytes, len_bytes| Region { file: FileId::Journal, offset_bytes, len_bytes };
        let mut bad = BadBlocks::default();
        bad.note(7, MountId(1), region(0, 20));
        bad.note(7, MountId(1), region(0, 20));
        bad.note(8, MountId(2), region(0, 20));
        assert!(!bad.refuses(7, region(0, 30)));
        bad.note(7, MountId(3), region(10, 20));
        assert_eq!([0, 10, 20].map(|at| bad.refuses(7, region(at, 10))), [false, true, false]);
        assert!(!bad.refuses(8, region(0, 30)));
        bad.forget(7, region(15, 1));
        assert!(!bad.refuses(7, region(0, 30)));
    }
}
