//! Keeps the index within the room that is left for it.
//!
//! Freeing any space takes a checkpoint, and so does a start, so an index with no room for one would be stuck for good.
//! Files of values therefore leave it a *reserve*, and it has these rules:
//!
//! | Left of the reserve | The index | What follows |
//! |---|---|---|
//! | Under a half | is *short* | Nothing that lasts is added to it. It is merged, which drops the rows that are outdated |
//! | Under a quarter, after more changes | *awaits a merge* | Even changes that remove rows wait, since each first takes room of its own |
//!
//! The second wait ends with the merge, even if that fails or frees nothing. So rows can always be removed in the end.
//!
//! Whatever is to change rows later first makes a [`Claim`] for them, and the room is then promised to it.
//!
//! Puts are refused well before either, so the index also gives up what it doesn't need as their room runs out: it is
//! merged as eagerly as an idle one, and the snapshots that keep its replaced tables give way.

use crate::{
    checkpoint::Checkpoints,
    disk::Job,
    garbage::{Garbage, PinId},
    jobs::{Jobs, Task},
    room::Room,
};
use oncekv_types::{MAX_VALUE_BYTES, Moment};
use std::time::Duration;

const RETRY_AFTER: Duration = Duration::from_secs(10);
/// A merge's replaced tables go within a tick or two, unless a snapshot reads them.
const SNAPSHOTS_GRACE: Duration = Duration::from_secs(2);
/// A short index still takes a few rows that expire: this much at once, and as much again in `TRICKLE_TICKS`. Over the
/// life of a receipt that makes 0.4 MB, and less with a very small reserve.
const TRICKLE_BYTES: i64 = 64 << 10;
const TRICKLE_TICKS: i64 = 1200;

/// Free blocks go back to the file system for a claim that was made this lately.
const WANTED_FOR: Duration = Duration::from_secs(1);
const WANTED_IN_VAIN_AFTER: Duration = Duration::from_secs(5);

/// How far into the reserve some rows may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// They may last, and can still be refused. They need an index that is not short, and may leave it a little so.
    Growth,
    /// They may last, and a leader has taken them on already. They may take all but a quarter.
    Owed,
    /// They only remove or replace others. Some go ahead in each tick even beyond that quarter, unless the index awaits a merge.
    Removal,
}

/// A claim that only more of the file system can meet.
#[derive(Clone, Copy)]
struct Wanted {
    bytes: u64,
    since: Moment,
    last_at: Moment,
    is_recent: bool,
}

/// The index at one moment. Its changes count with what they take in memory, which is more than in a table.
#[derive(Clone, Copy)]
pub struct Figures {
    /// What it may still grow by, once the changes in memory and the unapplied entries are in its tables.
    pub room_bytes: i64,
    /// The file system may have no room for a checkpoint of those.
    pub lacks_room_to_save: bool,
    pub reserve_bytes: i64,
    /// Of files that are being made. The room may count them already, so they only delay claims.
    pub growing_bytes: i64,
    /// To entries that have yet to be applied.
    pub promised_bytes: i64,
    pub in_memory_bytes: i64,
    /// What is left for puts. Negative by as much as they lack.
    pub put_room_bytes: i64,
    /// Of tables that have been replaced, and are still being read.
    pub replaced_bytes: u64,
    pub changed_bytes_total: u64,
    /// Even markers and copies have hardly any room left.
    pub has_outgrown: bool,
    pub has_missing_blobs: bool,
}

impl Figures {
    pub fn is_short(&self) -> bool {
        self.is_short_with(0)
    }

    /// Whether it would be, with so much more room.
    pub fn is_short_with(&self, more_bytes: i64) -> bool {
        self.room_bytes + more_bytes < self.reserve_bytes / 2
    }

    /// Whether its outdated rows may soon be what keeps puts out.
    pub fn is_cramped(&self) -> bool {
        self.put_room_bytes < self.reserve_bytes
    }

    /// Whether replaced tables take room that the index needs, or most of what puts would have without them.
    fn is_crowded(&self) -> bool {
        // They count towards the reserve too.
        let without_bytes = self.put_room_bytes + self.replaced_bytes as i64 / 4 * 5;
        let keeps_puts_out = without_bytes > 0 && self.put_room_bytes < (without_bytes / 4).min(MAX_VALUE_BYTES as i64);
        (self.is_short() || keeps_puts_out) && self.replaced_bytes as i64 > self.reserve_bytes / 8
    }

    /// What is left before even changes that remove rows wait.
    pub fn spare_bytes(&self) -> i64 {
        self.room_for(Claim::Removal) - self.promised_bytes
    }

    /// With what is promised.
    pub fn room_for(&self, claim: Claim) -> i64 {
        self.room_bytes - self.growing_bytes - self.reserve_bytes / 8 * if claim == Claim::Growth { 3 } else { 2 }
    }

    /// Past this, merges wait for snapshots to give way. Those then have to: see [`Squeeze::limit_snapshots`].
    pub fn most_replaced_bytes(&self) -> u64 {
        (self.replaced_bytes as i64 + self.spare_bytes()).max(self.reserve_bytes / 8) as u64
    }

    pub fn trickle_bytes(&self) -> i64 {
        TRICKLE_BYTES.min(self.reserve_bytes / 96)
    }

    fn has_changed_much_since(&self, changed_bytes_total: u64) -> bool {
        (self.changed_bytes_total - changed_bytes_total) as i64 > self.reserve_bytes / 8
    }
}

/// A checkpoint, and then a merge of all the tables.
struct Relief {
    /// `None` once the merge has begun.
    awaited_checkpoint: Option<u64>,
    covers_changed_bytes: u64,
    has_failed: bool,
}

/// Counts of changed bytes are values of [`Figures::changed_bytes_total`].
#[derive(Default)]
pub struct Squeeze {
    pub is_index_copied: bool,
    short_since: Option<Moment>,
    changed_bytes_when_roomy: u64,
    relief: Option<Relief>,
    merged_bytes: Option<u64>,
    retry_at: Option<Moment>,
    /// Since when snapshots have kept much of the room, and the newest pin at that time.
    crowded: Option<(Moment, Option<PinId>)>,
    snapshots_cut_off: Option<Moment>,
    /// For the steps that have been allowed in this tick.
    stepped_bytes: u64,
    wanted: Option<Wanted>,
    trickled_bytes: i64,
    overdrawn_bytes: u64,
}

impl Squeeze {
    pub fn tick(&mut self, now: Moment, index: Figures, checkpoints: &mut Checkpoints, jobs: &mut Jobs) {
        self.stepped_bytes = 0;
        // A leader sends a refused entry again only after a second or more, and that is still the same wait.
        self.wanted.take_if(|wanted| now - wanted.last_at > WANTED_IN_VAIN_AFTER);
        self.wanted.iter_mut().for_each(|wanted| wanted.is_recent = now - wanted.last_at <= WANTED_FOR);
        self.trickled_bytes = (self.trickled_bytes - index.trickle_bytes() / TRICKLE_TICKS).max(0);
        self.short_since = index.is_short().then(|| self.short_since.unwrap_or(now));
        if !index.is_short() {
            self.overdrawn_bytes = if index.spare_bytes() > 0 { 0 } else { self.overdrawn_bytes };
            self.changed_bytes_when_roomy = index.changed_bytes_total;
        }
        if !self.needs_room(index) {
            self.relief.take_if(|relief| relief.awaited_checkpoint.is_some());
            return;
        }
        let has_no_room = checkpoints.has_failed() || index.lacks_room_to_save;
        let is_due = self.is_worth_merging(index) || self.retry_at.is_some_and(|at| at <= now);
        match &mut self.relief {
            None if is_due => {
                let (awaited_checkpoint, covers_changed_bytes) =
                    (Some(checkpoints.request()), index.changed_bytes_total);
                self.relief = Some(Relief { awaited_checkpoint, covers_changed_bytes, has_failed: false });
            }
            Some(Relief { awaited_checkpoint: awaited @ Some(_), has_failed, .. })
                if Some(checkpoints.last().number) >= *awaited || has_no_room =>
            {
                (*awaited, *has_failed) = (None, has_no_room);
                jobs.start(Job::Compact, Task::Squeeze);
            }
            _ => {}
        }
    }

    /// Its outdated rows may also take the room that the last values of a full disk need, or its last markers.
    fn needs_room(&self, index: Figures) -> bool {
        index.is_short()
            || (index.has_missing_blobs && index.put_room_bytes < 0)
            || (index.has_outgrown && !self.is_index_copied)
    }

    /// Whether a merge is under way, or begins with the next tick.
    pub fn is_merging(&self, index: Figures) -> bool {
        self.relief.is_some() || (self.needs_room(index) && self.is_worth_merging(index))
    }

    /// The same, if none has ended since the index became short.
    pub fn awaits_first_merge(&self, index: Figures) -> bool {
        self.is_merging(index) && self.merged_bytes < Some(self.changed_bytes_when_roomy)
    }

    fn is_worth_merging(&self, index: Figures) -> bool {
        self.merged_bytes.is_none_or(|merged| index.has_changed_much_since(merged))
    }

    /// Whether a merge first has to drop the copies of the entries that earlier checkpoints saved.
    pub fn holds_checkpoint(&self, index: Figures) -> bool {
        index.lacks_room_to_save && self.is_merging(index)
    }

    pub fn on_merge(&mut self, now: Moment, has_finished: bool) {
        let relief = self.relief.take().expect("it was under way");
        self.merged_bytes = Some(relief.covers_changed_bytes);
        self.retry_at = (relief.has_failed || !has_finished).then(|| now + RETRY_AFTER);
    }

    pub fn short_since(&self) -> Option<Moment> {
        self.short_since
    }

    pub fn awaits_merge(&self, index: Figures) -> bool {
        let since_bytes = self.merged_bytes.unwrap_or(0).max(self.changed_bytes_when_roomy);
        index.room_bytes < index.reserve_bytes / 4 && index.has_changed_much_since(since_bytes)
    }

    /// Snapshots from before this have to give way.
    pub fn snapshots_cut_off(&self) -> Option<Moment> {
        self.snapshots_cut_off
    }

    /// Call each tick. A snapshot keeps the tables that merges replace, so with an old one they would only take room.
    pub fn limit_snapshots(&mut self, now: Moment, index: Figures, garbage: &mut Garbage) {
        self.crowded = index.is_crowded().then(|| self.crowded.unwrap_or((now, garbage.newest_pin())));
        if let Some((since, newest)) = self.crowded.take_if(|(since, _)| now - *since > SNAPSHOTS_GRACE) {
            self.snapshots_cut_off = Some(since);
            while let Some(oldest) = garbage.oldest_pin().filter(|&oldest| Some(oldest) <= newest) {
                garbage.unpin(oldest);
            }
        }
    }

    /// With [`Room::Now`], the caller must promise the room at once.
    pub fn claim(&mut self, now: Moment, index: Figures, bytes: u64, claim: Claim) -> Room {
        let may_grow = claim != Claim::Growth || !index.is_short();
        if may_grow && bytes as i64 + index.promised_bytes <= index.room_for(claim) {
            self.wanted.take_if(|wanted| wanted.bytes <= bytes);
            return Room::Now;
        }
        if claim == Claim::Removal {
            return if self.allows_step(index, bytes) { Room::Now } else { Room::Soon };
        }
        if bytes as i64 <= index.room_for(claim) + index.in_memory_bytes + index.growing_bytes {
            return Room::Soon;
        }
        let wanted = self.wanted.get_or_insert(Wanted { bytes, since: now, last_at: now, is_recent: true });
        let bytes = if wanted.is_recent { wanted.bytes.max(bytes) } else { bytes };
        *wanted = Wanted { bytes, last_at: now, is_recent: true, ..*wanted };
        if now - wanted.since > WANTED_IN_VAIN_AFTER { Room::Never } else { Room::Soon }
    }

    /// What files of values must leave the index beyond its reserve. Negative by as much as they may take of that.
    pub fn owed_bytes(&self, index: Figures) -> i64 {
        let wanted_bytes = self.wanted.filter(|wanted| wanted.is_recent).map_or(0, |wanted| wanted.bytes as i64);
        index.promised_bytes + index.in_memory_bytes + wanted_bytes - index.reserve_bytes / 2
    }

    /// For a removal that is promised nothing. It shows in the figures only later, so those of one tick must fit together.
    pub fn allows_step(&mut self, index: Figures, bytes: u64) -> bool {
        let fits = (self.stepped_bytes + bytes) as i64 <= index.spare_bytes();
        let allowed = fits || (self.stepped_bytes as i64 <= index.reserve_bytes / 16 && !self.awaits_merge(index));
        self.stepped_bytes += if allowed { bytes } else { 0 };
        allowed
    }

    pub fn allows_overdraft(&mut self, bytes: u64, most_bytes: u64) -> bool {
        let allowed = self.overdrawn_bytes + bytes <= most_bytes;
        self.overdrawn_bytes += if allowed { bytes } else { 0 };
        allowed
    }

    pub fn allows_trickle(&mut self, index: Figures, bytes: u64) -> bool {
        let allowed = self.trickled_bytes < index.trickle_bytes();
        self.trickled_bytes += if allowed { bytes as i64 } else { 0 };
        allowed
    }
}
