//! Storage's sizes and paces. The defaults follow from the disk's capacity alone.

use oncekv_types::{BLOCK_BYTES, Fingerprint};
use std::time::Duration;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

#[derive(Clone, Debug)]
pub struct Settings {
    pub capacity_bytes: u64,
    /// A value up to this size would waste most of a block, so it lives in the journal and the index.
    pub inline_bytes: u64,
    pub journal_bytes: u64,
    /// What a start makes do with, if the file system has no other room for it.
    pub least_journal_bytes: u64,
    /// Files of values grow with the data, between these sizes.
    pub min_segment_bytes: u64,
    pub max_segment_bytes: u64,
    /// A batch of the log ends with the value that brings it to this size.
    pub batch_bytes: u64,
    /// Beside small saves, a blob of two pieces or more is written one piece at a time. A fast disk gets larger ones.
    pub least_piece_bytes: u64,
    /// A longer header may lie beside its blobs. A shorter one would leave a hole that is hardly worth a write.
    pub annex_above_bytes: u64,
    /// The most that waits for a fast disk. Less does for a slow one.
    pub backlog_bytes: u64,
    /// A checkpoint starts once this much is dead, or the index's changes take `memtable_bytes` of memory, or the
    /// journal is half full, or a batch in it has reached `checkpoint_age`.
    pub checkpoint_dead_bytes: u64,
    pub checkpoint_age: Duration,
    pub memtable_bytes: u64,
    /// What only open scans still keep in memory: index changes, and lists of dead extents.
    pub snapshot_bytes: u64,
    /// Recently written and read values.
    pub cache_bytes: u64,
    /// Left on the file system for the index to grow into.
    pub index_reserve_bytes: u64,
    /// Puts are refused with less than this left, so that those under way, and cleanup, still fit.
    pub log_reserve_bytes: u64,
    /// The disk is idle once clients have moved less than `idle_bytes_per_s` for `idle_after`.
    pub idle_after: Duration,
    pub idle_bytes_per_s: u64,
    /// Neighbouring keys are rewritten side by side if a scan of them would get less than this from each read.
    pub sort_below_bytes: u64,
    /// While the disk is not idle, keys are sorted only once they have been left alone for this long.
    pub cold_after: Duration,
    /// While clients write, scattered values are sorted no faster, so that this adds little to what the disk takes.
    pub sort_beside_saves_bytes_per_s: u64,
    /// The most that one step of cleanup reads and writes, unless a single value is larger.
    pub step_bytes: u64,
    /// What copies from peers and sorting get, however busy the disk is.
    pub least_copy_bytes_per_s: u64,
    /// The scrub's pace, and the least that it slows to beside clients.
    pub scrub_bytes_per_s: u64,
    pub least_scrub_bytes_per_s: u64,
    /// The pause between two rounds of the scrub.
    pub scrub_rest: Duration,
    /// The disk's cap on writes and syncs a second. With `None`, the store finds out for itself whether there is one.
    pub operations_per_s: Option<u32>,
    /// A batch that takes longer than this means that the disk has stalled.
    pub stall_after: Duration,
    pub cold: ColdSettings,
}

/// For a node with drives. Percentages are of what values may take of the flash.
#[derive(Clone, Debug)]
pub struct ColdSettings {
    /// Once the flash is this full, its oldest and largest blobs move to drives, until it is only so full.
    pub sweep_above_percent: u64,
    pub sweep_to_percent: u64,
    /// Any blobs move, as fast as the drives take them.
    pub hurry_above_percent: u64,
    /// Copies from peers slow down, and leave the room to puts.
    pub slow_copies_above_percent: u64,
    /// What one write to a drive takes at most, unless a single value is larger.
    pub step_bytes: u64,
    /// A file takes a 64th of its drive, up to this.
    pub max_file_bytes: u64,
    /// With less of the drives free, new blobs take dead ones' blocks. At 0 survivors are copied instead. That keeps files in
    /// key order and suits shingled disks, but writes each blob 2.5 times. See `journal/drives.md`.
    pub refill_below_percent: u64,
    /// The scrub reads all of a drive in this time.
    pub scrub_period: Duration,
    /// The pause before work that has failed, or found nothing to do, is tried again.
    pub rest: Duration,
}

impl Settings {
    pub fn new(capacity_bytes: u64) -> Self {
        let share = |parts: u64, least: u64, most: u64| (capacity_bytes / parts).clamp(least, most) / MIB * MIB;
        let all_in_two_weeks = capacity_bytes / (14 * 24 * 3600);
        let roomy = capacity_bytes > 1024 * GIB;
        Self {
            capacity_bytes,
            inline_bytes: KIB,
            journal_bytes: if roomy { 64 * MIB } else { share(128, 2 * MIB, 32 * MIB) },
            least_journal_bytes: 2 * MIB,
            min_segment_bytes: share(256, MIB, 4 * MIB),
            max_segment_bytes: share(64, 4 * MIB, 256 * MIB),
            batch_bytes: 4 * MIB,
            least_piece_bytes: 256 * KIB,
            annex_above_bytes: BLOCK_BYTES,
            backlog_bytes: 8 * MIB,
            checkpoint_dead_bytes: share(48, MIB, if roomy { 2 * GIB } else { 256 * MIB }),
            checkpoint_age: Duration::from_secs(30),
            memtable_bytes: 64 * MIB,
            snapshot_bytes: 256 * MIB,
            cache_bytes: if roomy { 128 * MIB } else { 40 * MIB },
            index_reserve_bytes: share(128, 4 * MIB, GIB),
            log_reserve_bytes: share(48, 2 * MIB, GIB),
            idle_after: Duration::from_secs(3),
            idle_bytes_per_s: MIB,
            sort_below_bytes: 32 * KIB,
            cold_after: Duration::from_secs(10),
            sort_beside_saves_bytes_per_s: all_in_two_weeks.max(MIB),
            step_bytes: 2 * MIB,
            least_copy_bytes_per_s: MIB / 4,
            scrub_bytes_per_s: all_in_two_weeks.max(4 * MIB),
            least_scrub_bytes_per_s: all_in_two_weeks.max(MIB),
            scrub_rest: Duration::from_secs(60),
            operations_per_s: None,
            stall_after: Duration::from_millis(1500),
            cold: ColdSettings {
                sweep_above_percent: 75,
                sweep_to_percent: 55,
                hurry_above_percent: 80,
                slow_copies_above_percent: 85,
                step_bytes: (capacity_bytes / 16).min(16 * MIB),
                max_file_bytes: GIB,
                refill_below_percent: 5,
                scrub_period: Duration::from_secs(30 * 24 * 3600),
                rest: Duration::from_secs(1),
            },
        }
    }

    pub fn is_large(&self, blob_bytes: u64) -> bool {
        blob_bytes >= 2 * self.least_piece_bytes
    }

    /// The most room that a blob needs.
    pub fn bytes_on_disk(&self, blob: Fingerprint) -> u64 {
        let size_bytes = u64::from(blob.size_bytes);
        if size_bytes <= self.inline_bytes { 0 } else { size_bytes.next_multiple_of(BLOCK_BYTES) }
    }
}
