//! The default sizes of a node with drives. Reserves follow from the flash alone, and ranges and caches from all that it has.

use crate::{Config, disk::Drives, folder::Folder};
use minicbor::{CborLen, Decode, Encode};
use oncekv_node::Settings;
use std::time::Duration;

/// For drives that no start has seen yet. One that is slower counts from the next start on.
const FIRST_LOOK: Duration = Duration::from_secs(1);

/// The most that the node has had at any start, so that its sizes don't shrink while a drive is away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct DriveRoom {
    #[n(0)]
    drives: u64,
    #[n(1)]
    bytes: u64,
}

impl DriveRoom {
    /// `None` if the settings list no drive.
    pub fn measure(config: &Config, folder: &Folder, drives: &Drives) -> Option<Self> {
        let (earlier, listed) = (folder.drive_room().unwrap_or_default(), config.drives.len() as u64);
        let found = drives.capacities_within(if listed > earlier.drives { FIRST_LOOK } else { Duration::ZERO });
        let now = Self { drives: found.len() as u64, bytes: found.iter().sum() };
        (listed > 0).then_some(Self { drives: now.drives.max(earlier.drives), bytes: now.bytes.max(earlier.bytes) })
    }

    /// The filters of 1.3 billion keys, in 200 TB, take a GiB.
    pub fn index_cache_bytes(self) -> u64 {
        (self.bytes / 128).min(128 << 20).max(self.bytes / 180_000).min(1 << 30)
    }

    pub fn enlarge(self, settings: &mut Settings) {
        let total_bytes = settings.storage.capacity_bytes.saturating_add(self.bytes);
        // About 1,500 replicas on 200 TB.
        settings.range_max_bytes = settings.range_max_bytes.max((total_bytes / 64).min(128 << 30));
        settings.base_cache_bytes = Settings::new(settings.info.clone(), total_bytes).base_cache_bytes;
        settings.storage.cache_bytes += (self.bytes / 1024).min(self.drives * (64 << 20));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_keeps_its_bytes() {
        assert_eq!(oncekv_types::format::encode(&DriveRoom { drives: 1, bytes: 2 })[..], [0x82, 1, 2]);
    }

    #[test]
    fn ranges_and_caches_follow_the_drives_and_reserves_the_flash() {
        let (flash, room) = (Settings::new(Default::default(), 1 << 40), DriveRoom { drives: 12, bytes: 240 << 40 });
        let mut settings = flash.clone();
        room.enlarge(&mut settings);
        assert_eq!([settings.range_max_bytes, room.index_cache_bytes()], [128 << 30, 1 << 30]);
        assert_eq!(settings.storage.cache_bytes, flash.storage.cache_bytes + (768 << 20));
        assert_eq!(settings.storage.checkpoint_dead_bytes, flash.storage.checkpoint_dead_bytes);
    }
}
