//! Divides a node's memory. Bodies, connections and the index each have a limit, and seldom reach it together. The
//! bases of deltas get what those leave of the goal, by the kernel's count, so the allocator's own waste counts too.
//!
//! A base that is let go costs a read of the disk, and nothing else. See `journal/memory.md`.
//!
//! Over the goal, the allocator also keeps no free pages. If that and the bases are not enough, idle scans are closed.

mod free_pages;

use crate::{Config, inbox::Inbox};
use free_pages::FreePages;
use oncekv_node::{Event, TICK};
use procfs::process::Process;
use std::{convert::Infallible, future::pending, ops::RangeInclusive};
use tokio::time::{Instant, sleep};

/// The rest of 512 MiB is for what comes faster than bases go.
const GOAL_BYTES: u64 = 440 << 20;
const BASES_BYTES: RangeInclusive<u64> = 32 << 20..=128 << 20;
/// Each tick makes up this share of the difference, since freed memory takes a second to show.
const STEPS: i64 = 4;

/// The goal is for the default sizes. An operator who has set one has divided the memory by hand.
fn is_ours_to_divide(config: &Config, bases_bytes: u64) -> bool {
    let sizes = [config.compression.cache, config.storage.cache, config.limits.memory];
    sizes.iter().all(Option::is_none) && BASES_BYTES.contains(&bases_bytes)
}

/// Keeps telling the node what its bases may take, if that is ours to say.
pub async fn divide(config: &Config, mut bases_bytes: u64, inbox: &Inbox) -> Infallible {
    if !is_ours_to_divide(config, bases_bytes) {
        return pending().await;
    }
    let mut free_pages = FreePages::default();
    loop {
        sleep(TICK).await;
        // It fails while the node is out of file handles.
        let Ok(pages) = Process::myself().and_then(|process| process.statm()) else { continue };
        let resident_bytes = pages.resident * procfs::page_size();
        let (is_over, share_bytes) = (resident_bytes > GOAL_BYTES, next_share(bases_bytes, resident_bytes));
        free_pages.steer(is_over, Instant::now()).await;
        if is_over && bases_bytes == *BASES_BYTES.start() {
            inbox.post(Event::MemoryIsShort);
        }
        if std::mem::replace(&mut bases_bytes, share_bytes) != share_bytes {
            inbox.post(Event::RoomForBases { bytes: share_bytes });
        }
    }
}

fn next_share(share_bytes: u64, resident_bytes: u64) -> u64 {
    let spare_bytes = GOAL_BYTES as i64 - resident_bytes as i64;
    share_bytes.saturating_add_signed(spare_bytes / STEPS).clamp(*BASES_BYTES.start(), *BASES_BYTES.end())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bases_settle_at_what_the_rest_leaves() {
        let mut share_bytes = 56 << 20;
        for (rest_mib, share_mib) in [(100, 128), (360, 80), (600, 32), (340, 100), (100, 128)] {
            for _ in 0..20 {
                share_bytes = next_share(share_bytes, (rest_mib << 20) + share_bytes);
            }
            assert!(share_bytes.abs_diff(share_mib << 20) < 1 << 20, "{share_bytes} beside {rest_mib} MiB");
        }
    }
}
