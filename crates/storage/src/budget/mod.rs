//! The one account of the disk's bytes and operations.
//!
//! It knows what clients use, and [`limits`] knows what the disk can do. From those two:
//!
//! | Who | May use |
//! |---|---|
//! | Clients | All of it. What they may have waiting is the [`window`]. They share it by the [`virtual_queue`] |
//! | Copies from peers | What clients leave of half the disk, or of all of it while the node is behind. At least an eighth of what clients write. A third of the disk at most, while clients keep to rations |
//! | Copies for a repair | The same, or a third of what clients write, within 85% of a disk that isn't stalling |
//! | Joining holes | What clients leave of 85% of the disk, but never far from what [`thrift`] asks for |
//! | Sorting | What clients leave of 70% of the disk, and at least a third of their traffic. Nothing beside copies, or while the disk stalls |
//! | [`priming`] | Half as much again as the log's blobs take. Nothing while the disk stalls for lack of bytes |
//! | The index | While the disk is known to stall: twice its own average, and at least an eighth of the disk |
//! | The scrub | Its set pace. Beside clients, a sixteenth of their traffic, between its least pace and that |
//!
//! Beside small saves, a [`large`] blob is written in pieces, and a burst of them is spaced.
//!
//! Operations are not shared out. While the disk is short of them, the log keeps to a [`pace`], and [`thrift`] has it
//! spend fewer.

mod large;
mod limits;
mod pace;
mod priming;
mod reads;
#[cfg(test)]
mod tests;
mod thrift;
mod virtual_queue;
mod window;

use crate::{Settings, jobs::Written};
use large::Large;
use limits::Limits;
use oncekv_types::Moment;
use pace::Pace;
pub use priming::BatchSize;
use priming::Priming;
pub use reads::ReadLine;
use std::time::Duration;
pub use thrift::{Joining, Thrift};
use virtual_queue::VirtualQueue;
use window::Window;

/// No client waits for a node that leads nothing, as long as the other replicas are well.
const FOLLOWER_HASTE: f64 = 3.0;
/// A little more than the disk has been seen to do, so that a limit which is too low rises. Much more would starve the log.
const WHOLE_DISK: f64 = 1.05;
/// A repair may add this part to what clients write, while both take no more than that part of the disk.
const REPAIR_SAVES_PART: f64 = 1.0 / 3.0;
const REPAIR_DISK_PART: f64 = 0.85;
/// Now and then copies run flat out for this long, to show what the disk can do.
const TRIAL: Duration = Duration::from_millis(500);
/// A trial delays clients, so the next comes only once copies have been held back for this long.
const BETWEEN_TRIALS: Duration = Duration::from_secs(120);
/// Clients' writes queue behind a chunk, so during a trial it is no more than they write in this time.
const CHUNK_OF_TRAFFIC: Duration = Duration::from_millis(40);
/// How much of the virtual queue copies may take, while clients keep to rations.
const COPIES_RATION: Duration = Duration::from_millis(30);
/// The most that batches are spaced for that.
const RATIONED_SPACING: Duration = Duration::from_millis(20);
/// A slow disk is busy with less than the settings call idle: with one part in so many of what it is known to do.
const IDLE_SHARE: u64 = 8;
/// A saturated disk's log has a backlog at least this often.
const BACKLOG_COUNTS_FOR: Duration = Duration::from_secs(1);
const TICK_S: f64 = 0.1;

/// Those who wait their turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum User {
    Copies,
    Joining,
    Sorting,
    Priming,
    Scrub,
}

/// What the node is doing for clients.
#[derive(Clone, Copy, Debug, Default)]
pub struct Duty {
    /// It leads a range that is being written to.
    pub leads: bool,
    /// It is copying a range in which it has, or is to get back, a vote. That range is at risk meanwhile.
    pub is_behind: bool,
    /// It is copying a range in the place of a member that is lost.
    pub is_repairing: bool,
    /// Clients are held up elsewhere until the copies are done.
    pub hurry: bool,
}

/// Smoothed over about a second.
#[derive(Default)]
struct Rate {
    since_tick: u64,
    per_s: u64,
}

impl Rate {
    fn tick(&mut self, elapsed: Duration) {
        let latest = std::mem::take(&mut self.since_tick) as f64 / elapsed.as_secs_f64();
        let weight = (elapsed.as_secs_f64() * 2.0).min(1.0);
        self.per_s = (self.per_s as f64 * (1.0 - weight) + latest * weight) as u64;
    }
}

#[derive(Clone, Copy, Default)]
struct Share {
    /// `None` is no limit.
    bytes_per_s: Option<f64>,
    /// A step may begin while this is above zero, and then take it below.
    credit_bytes: f64,
}

impl Share {
    fn renew(&mut self, bytes_per_s: Option<f64>) {
        let tick_bytes = bytes_per_s.unwrap_or(0.0) * TICK_S;
        let credit_bytes = if bytes_per_s.is_some() { (self.credit_bytes + tick_bytes).min(tick_bytes) } else { 0.0 };
        *self = Self { bytes_per_s, credit_bytes };
    }

    fn allows(&self) -> bool {
        self.bytes_per_s.is_none() || self.credit_bytes > 0.0
    }
}

pub struct Budget {
    settings: Settings,
    ticked_at: Moment,
    /// What clients save; and that with their reads, and with copies.
    saves: Rate,
    traffic: Rate,
    /// The saves that are not [large](Settings::is_large).
    small_saves: Rate,
    large: Large,
    busy_at: Moment,
    limits: Limits,
    window: Window,
    virtual_queue: VirtualQueue,
    thrift: Thrift,
    pace: Pace,
    priming: Priming,
    duty: Duty,
    is_rationed: bool,
    is_backlogged: bool,
    saturated_until: Moment,
    shares: [Share; 5],
    copies_under_way: u32,
    /// The part of a hastened share that copies get. It falls while the log is backlogged, since saves that copies hold up
    /// would pass for spare speed.
    haste_part: f64,
    /// Until when sorting stands back.
    crowded_until: Moment,
    /// How long copies have run flat out, and how long they have yet to be held back before they do again.
    on_trial: Duration,
    next_trial_in: Duration,
}

impl Budget {
    pub fn new(settings: Settings, now: Moment) -> Self {
        Self {
            limits: Limits::new(settings.operations_per_s),
            settings,
            ticked_at: now,
            saves: Rate::default(),
            traffic: Rate::default(),
            small_saves: Rate::default(),
            large: Large::default(),
            busy_at: now,
            window: Window::default(),
            virtual_queue: VirtualQueue::default(),
            thrift: Thrift::default(),
            pace: Pace::default(),
            priming: Priming::default(),
            duty: Duty::default(),
            is_rationed: false,
            is_backlogged: false,
            saturated_until: now,
            shares: Default::default(),
            copies_under_way: 0,
            haste_part: 1.0,
            crowded_until: now,
            on_trial: Duration::ZERO,
            next_trial_in: Duration::ZERO,
        }
    }

    pub fn on_save(&mut self, bytes: u64) {
        self.saves.since_tick += bytes;
        self.small_saves.since_tick += if self.settings.is_large(bytes) { 0 } else { bytes };
        self.on_traffic(bytes);
    }

    /// Values from a peer are being written. However slowly they come, sorting must not take the disk from them.
    pub fn on_repair(&mut self, bytes: u64) {
        self.on_traffic(bytes);
        self.busy_at = self.ticked_at;
    }

    /// A read for a client or a peer.
    pub fn on_traffic(&mut self, bytes: u64) {
        self.traffic.since_tick += bytes;
    }

    /// `load_bytes` were on their way to the disk when the batch began, its own included.
    pub fn on_batch(&mut self, size: BatchSize, load_bytes: u64, took: Duration) {
        self.priming.on_batch(size);
        self.window.on_batch(load_bytes, took, self.settings.backlog_bytes);
    }

    /// How long the device took over a batch. It had `load_bytes` to write when that began.
    pub fn on_write(&mut self, now: Moment, load_bytes: u64, took: Duration) {
        let excess = self.limits.on_batch(took);
        self.virtual_queue.on_done(now, load_bytes, excess);
    }

    /// How long the device took over a batch or a piece of this size.
    pub fn time_write(&mut self, bytes: u64, took: Duration) {
        self.large.on_write(bytes, took.saturating_sub(self.limits.quickest_batch()), &self.settings);
    }

    pub fn piece_bytes(&self) -> u64 {
        self.large.piece_bytes(&self.settings)
    }

    /// Whether large writes should keep out of their way. On a saturated disk they wait anyway.
    pub fn spares_small_saves(&self) -> bool {
        // A piece's worth a second, or few would ever meet a large write.
        self.small_saves.per_s >= self.settings.least_piece_bytes && !self.is_saturated()
    }

    pub fn is_saturated(&self) -> bool {
        self.ticked_at < self.saturated_until || self.limits.is_at_a_limit()
    }

    /// How long after a large blob the next of its burst should begin.
    pub fn burst_spacing(&self, bytes: u64) -> Option<Duration> {
        let shown = self.limits.has_stalled_lately().then(|| self.limits.bytes_per_s() as u64);
        let lasting = self.virtual_queue.bytes_per_s().into_iter().chain(shown).max();
        self.spares_small_saves().then(|| self.large.spacing(bytes, lasting, self.small_saves.per_s))
    }

    /// Writes of `bytes_total` have been begun since the start.
    pub fn on_flush(&mut self, now: Moment, bytes_total: u64, is_backlogged: bool) {
        self.is_backlogged = is_backlogged;
        if is_backlogged {
            self.saturated_until = now + BACKLOG_COUNTS_FOR;
        }
        self.virtual_queue.fill(now, bytes_total);
    }

    /// Its [length](VirtualQueue::length), and its bytes a second.
    pub fn virtual_queue(&self, now: Moment, running_bytes: u64, more_bytes: u64) -> Option<(Duration, u64)> {
        let bytes_per_s = self.virtual_queue.bytes_per_s()?;
        Some((self.virtual_queue.length(now, running_bytes, more_bytes), bytes_per_s))
    }

    fn ration_of(&self, user: User) -> Option<f64> {
        let (length, bytes_per_s) = self.virtual_queue(self.ticked_at, 0, 0)?;
        let part = COPIES_RATION.div_duration_f64(length).clamp(1.0 / 8.0, 1.0 / 3.0);
        (self.is_rationed && user == User::Copies).then_some(bytes_per_s as f64 * part)
    }

    /// Call after jobs have been started. `operations_total` are those of all so far.
    pub fn on_start(&mut self, now: Moment, operations_total: u64) {
        self.pace.spend(now, operations_total, self.limits.safe_operations_per_s());
    }

    /// How long after the last batch, which `began` then, one that is not large may begin.
    pub fn spacing(&self, began: Moment) -> Duration {
        self.pace.spacing(began).max(self.thrift.spacing()).max(self.least_spacing(began))
    }

    /// Rations let writes through one by one, where a real queue would have gathered them into cheap batches.
    pub fn least_spacing(&self, began: Moment) -> Duration {
        let queue = self.virtual_queue.length(began, 0, 0);
        if self.is_rationed && !self.is_backlogged { RATIONED_SPACING.min(queue / 2) } else { Duration::ZERO }
    }

    /// How fast the index may write. In one burst, a checkpoint would spend a whole slice of a capped disk's bytes.
    pub fn index_bytes_per_s(&self) -> Option<u64> {
        let least = self.limits.bytes_per_s() / 8.0;
        (self.limits.has_stalled_lately() && !self.is_idle())
            .then(|| (2.0 * self.limits.index_bytes_per_s()).max(least) as u64)
    }

    pub fn set_duty(&mut self, duty: Duty) {
        self.duty = duty;
    }

    pub fn set_rationed(&mut self, is_rationed: bool) {
        self.is_rationed = is_rationed;
    }

    pub fn tick(&mut self, now: Moment, written: Written) {
        let elapsed = (now - std::mem::replace(&mut self.ticked_at, now)).max(Duration::from_millis(1));
        self.saves.tick(elapsed);
        self.traffic.tick(elapsed);
        self.small_saves.tick(elapsed);
        self.priming.tick(elapsed);
        self.limits.tick(elapsed, written);
        self.virtual_queue.tick(now, written.bytes, self.is_backlogged);
        let speed = self.virtual_queue.bytes_per_s().unwrap_or(u64::MAX);
        if self.traffic.per_s > self.settings.idle_bytes_per_s.min(speed / IDLE_SHARE) || self.limits.is_saturated() {
            self.busy_at = now;
        }
        self.thrift.tick(&self.limits, self.saves.per_s);
        // No batch ends during a long step, so its stalls alone would let the next one begin.
        if self.limits.is_saturated() || self.is_backlogged || self.copies_under_way > 0 {
            self.crowded_until = now + Duration::from_millis(300);
        }
        self.haste_part = if self.is_backlogged { self.haste_part * 0.9 } else { (self.haste_part + 0.02).min(1.0) };
        self.time_trial(elapsed);
        for user in [User::Copies, User::Joining, User::Sorting, User::Priming, User::Scrub] {
            let bytes_per_s = self.share_of(user).into_iter().chain(self.ration_of(user)).reduce(f64::min);
            self.shares[user as usize].renew(bytes_per_s);
        }
    }

    fn time_trial(&mut self, elapsed: Duration) {
        let copies = self.shares[User::Copies as usize];
        if copies.bytes_per_s.is_none() && self.copies_under_way > 0 {
            self.on_trial += elapsed;
        } else if !copies.allows() {
            self.next_trial_in = self.next_trial_in.saturating_sub(elapsed);
        }
        if self.on_trial >= TRIAL {
            (self.on_trial, self.next_trial_in) = (Duration::ZERO, BETWEEN_TRIALS);
            self.limits.end_trial();
        }
    }

    fn share_of(&self, user: User) -> Option<f64> {
        let beside = |clients: &Rate, part_of_disk: f64, least_part: f64| {
            let (used, least) = (clients.per_s as f64, self.settings.least_copy_bytes_per_s as f64);
            let spare = self.limits.bytes_per_s() * part_of_disk - used;
            (used > 0.0).then(|| spare.max(used * least_part).max(least))
        };
        let any_copy = beside(&self.saves, 0.5, 1.0 / 8.0);
        match user {
            User::Copies if self.duty.hurry || self.next_trial_in.is_zero() => None,
            // A node that leads nothing gets no more, since it may have handed over because these copies held up its log.
            User::Copies if self.duty.is_repairing && !self.duty.is_behind => {
                let spare = beside(&self.saves, REPAIR_DISK_PART, 0.0).filter(|_| !self.limits.is_saturated());
                let wanted = spare.unwrap_or(0.0).min(self.saves.per_s as f64 * REPAIR_SAVES_PART);
                Some(any_copy?.max(wanted))
            }
            User::Copies => {
                let haste = if self.duty.leads { 1.0 } else { FOLLOWER_HASTE };
                let usual = any_copy? * haste;
                // Whatever waits falls further behind, so anything less than all that is spare can take days.
                let spare = beside(&self.saves, WHOLE_DISK, 0.0).filter(|_| self.duty.is_behind);
                Some(any_copy?.max(usual.max(spare.unwrap_or(0.0)) * self.haste_part))
            }
            User::Sorting if self.ticked_at < self.crowded_until && !self.is_idle() => Some(0.0),
            User::Sorting => beside(&self.traffic, 0.7, 1.0 / 3.0),
            User::Joining => {
                let saves = self.saves.per_s as f64;
                let most = saves * self.thrift.joining().map_or(0.0, |joining| joining.moved_part);
                let share = (0.85 * self.limits.bytes_per_s() - saves).clamp(most * 0.6, most * 1.5);
                Some(share.max(self.settings.least_copy_bytes_per_s as f64))
            }
            User::Priming if self.limits.is_saturated() && self.limits.lacks_bytes() => Some(0.0),
            User::Priming => Some(self.priming.bytes_per_s().unwrap_or(0) as f64 * 1.5),
            User::Scrub => {
                let share = if self.is_idle() { u64::MAX } else { self.traffic.per_s / 16 };
                Some(share.max(self.settings.least_scrub_bytes_per_s).min(self.settings.scrub_bytes_per_s) as f64)
            }
        }
    }

    /// Whether a step may begin.
    pub fn allows(&self, user: User) -> bool {
        self.shares[user as usize].allows()
    }

    pub fn spend(&mut self, user: User, bytes: u64) {
        self.shares[user as usize].credit_bytes -= bytes as f64;
    }

    /// How large a step should be, so that clients don't queue behind it for long.
    pub fn step_bytes(&self, user: User, most_bytes: u64) -> u64 {
        // Hurried copies count themselves, so that a fast disk gets long steps beside few saves.
        let beside = if user == User::Copies && self.duty.hurry { &self.traffic } else { &self.saves };
        let bytes = match (self.shares[user as usize].bytes_per_s, self.saves.per_s) {
            (Some(bytes_per_s), _) => bytes_per_s * TICK_S / 2.0,
            (None, 0) => f64::INFINITY,
            (None, _) => (beside.per_s as f64 * CHUNK_OF_TRAFFIC.as_secs_f64()).max(most_bytes as f64 / 16.0),
        };
        (bytes as u64).clamp(1, most_bytes)
    }

    /// The user's share of this much time, or of a tick at most.
    pub fn bytes_in(&self, user: User, time: Duration) -> u64 {
        let seconds = time.as_secs_f64().min(TICK_S);
        self.shares[user as usize].bytes_per_s.map_or(u64::MAX, |bytes_per_s| (bytes_per_s * seconds) as u64)
    }

    pub fn begin_copy(&mut self, bytes: u64) -> bool {
        let allowed = self.allows(User::Copies);
        if allowed {
            self.spend(User::Copies, bytes);
            self.copies_under_way += 1;
        }
        allowed
    }

    pub fn end_copy(&mut self, unused_bytes: u64) {
        self.shares[User::Copies as usize].credit_bytes += unused_bytes as f64;
        self.copies_under_way -= 1;
    }

    pub fn window_bytes(&self) -> u64 {
        self.window.bytes(self.settings.backlog_bytes)
    }

    pub fn thrift(&self) -> Thrift {
        self.thrift
    }

    /// Whether the log's next file should be filled with zeros first.
    pub fn wants_priming(&self) -> bool {
        self.priming.bytes_per_s().is_some_and(|bytes_per_s| bytes_per_s > self.settings.idle_bytes_per_s)
    }

    pub fn traffic_bytes_per_s(&self) -> u64 {
        self.traffic.per_s
    }

    /// Whether clients write more than they do to an idle disk.
    pub fn has_saves(&self) -> bool {
        self.saves.per_s > self.settings.idle_bytes_per_s
    }

    /// As of the last tick.
    pub fn is_idle(&self) -> bool {
        self.ticked_at - self.busy_at >= self.settings.idle_after
    }
}

impl std::fmt::Debug for Budget {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:?}, {:?}, virtual queue {:?}", self.thrift, self.limits, self.virtual_queue(self.ticked_at, 0, 0))
    }
}
