//! Moves blobs to the drives: from a flash that is filling up, from files that are partly dead, and from a drive that leaves.
//!
//! A step finds blobs, reads and checks them, and queues them for the emptiest drive that is free. Their pointers then move
//! as in any [rewrite](crate::rewrite). Several steps are under way, so that each drive has one.
//!
//! Freeing space needs no free space: survivors that can't be appended are written over another file's dead blobs.

use super::{
    Context, Drives, Origin,
    account::Account,
    drives::SHORT_PERCENT,
    lane::{Cursor, Lane},
};
use crate::{
    Result,
    cleanup::search::{Tenants, disk_bytes},
    disk::{DriveNumber, SegmentId},
    jobs::{ColdTask, Finder},
    model::{Extent, Located},
    space::{Segment, State},
};
use oncekv_types::{DriveState, Moment, Span, Value};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const SAMPLED_FILES: usize = 64;
/// A file is not copied or refilled for less than one part in so many of it.
const LEAST_DEAD_PARTS: u32 = 32;
/// A file that has been walked is left alone for so many rests. It should be empty by then.
const RESTS_AFTER_A_WALK: u32 = 10;

/// How full the flash is.
#[derive(Clone, Copy, Default)]
pub struct Flash {
    /// What values may take, and what they and pins do.
    pub usable_bytes: u64,
    pub taken_bytes: u64,
    /// A put waits for room that only a move can make.
    pub is_short: bool,
    /// Blobs from this batch or before stay, since a pin would keep their blocks.
    pub pinned_through: Option<u64>,
}

impl Flash {
    pub fn bytes_above(&self, percent: u64) -> u64 {
        self.taken_bytes.saturating_sub(self.usable_bytes / 100 * percent)
    }
}

#[derive(Default)]
struct Queue {
    read: VecDeque<(Located, Value)>,
    read_bytes: u64,
    /// With those that are being read or written.
    moving_bytes: u64,
    reads: usize,
}

#[derive(Default)]
struct Emptying {
    lane: Lane,
    is_reading: bool,
    /// How often the drive had been listed as the lane's file was chosen.
    listings: u64,
    /// Each until when.
    left_alone: BTreeMap<SegmentId, Moment>,
    /// When to look again for a file to refill.
    refills_at: Moment,
}

#[derive(Default)]
pub struct Mover {
    sweep: Lane,
    is_sweeping: bool,
    hurry: Lane,
    is_hurrying: bool,
    /// The hurry takes the flash's files in turn.
    last_file: Option<SegmentId>,
    fruitless_files: usize,
    emptying: BTreeMap<DriveNumber, Emptying>,
    /// By [`Origin`].
    queues: [Queue; 2],
    /// The first extent of each blob that is on its way, or that a search may not have seen arrive.
    taken: BTreeSet<Extent>,
    arrived: Vec<Extent>,
    /// When a write last ended well.
    pub progress_at: Option<Moment>,
    pub moved_bytes_total: u64,
    pub copied_bytes_total: u64,
}

impl Mover {
    pub fn is_hurrying(&self) -> bool {
        self.is_hurrying
    }

    /// Whether blobs are leaving the flash just now.
    pub fn is_leaving_flash(&self) -> bool {
        self.queues[Origin::Flash as usize].moving_bytes > 0
    }

    pub fn is_moving(&self) -> bool {
        self.queues.iter().any(|queue| queue.moving_bytes > queue.read_bytes)
    }

    /// `may_empty` is whether dead space on drives may be used.
    pub fn run(&mut self, drives: &mut Drives, flash: Flash, may_empty: bool, cx: &mut Context) {
        if !self.sweep.is_searching() && !self.hurry.is_searching() && !cx.is_repointing {
            self.arrived.drain(..).for_each(|extent| _ = self.taken.remove(&extent));
            self.search_flash(drives, flash, cx);
        }
        loop {
            if may_empty {
                self.search_drives(drives, cx);
            }
            let awaits_refill = may_empty && self.keep_refills(drives, cx);
            // A refill takes no free space, so it need not wait for the copies that make some.
            let refills = drives.accounts.iter().any(|drive| drive.refill.is_some());
            let origins = if refills { [Origin::Flash, Origin::Drives] } else { [Origin::Drives, Origin::Flash] };
            if !origins.into_iter().any(|origin| self.write(origin, awaits_refill, drives, cx)) {
                break;
            }
        }
    }

    fn search_flash(&mut self, drives: &Drives, flash: Flash, cx: &mut Context) {
        let (settings, moving_bytes) = (&cx.settings.cold, self.queues[Origin::Flash as usize].moving_bytes);
        let least_percent = if self.is_hurrying { settings.sweep_above_percent } else { settings.hurry_above_percent };
        self.is_hurrying = flash.is_short || flash.bytes_above(least_percent) > 0;
        let surplus_bytes = flash.bytes_above(settings.sweep_to_percent);
        self.is_sweeping =
            flash.bytes_above(settings.sweep_above_percent) > 0 || (self.is_sweeping && surplus_bytes > 0);
        if !self.is_sweeping {
            self.sweep.cursor = None;
        }
        if !self.is_sweeping && !self.is_hurrying {
            return;
        }
        let room = drives.room(&cx.space.cold, settings);
        let steps = if self.is_hurrying { room.drives + 1 } else { 2 };
        let most_bytes = (steps * settings.step_bytes).min(room.for_new_bytes());
        let most_bytes = if self.is_hurrying { most_bytes } else { most_bytes.min(surplus_bytes) };
        let limit_bytes = most_bytes.saturating_sub(moving_bytes).min(settings.step_bytes);
        // A short step costs a sync like any other.
        if limit_bytes == 0 || (moving_bytes > 0 && limit_bytes < settings.step_bytes / 4) {
            return;
        }
        let (lane, finder) = match self.is_hurrying {
            true if self.hurry.is_ready(cx.now) => {
                self.hurry.cursor = self.hurry.cursor.take().or_else(|| self.next_flash_file(cx));
                (&mut self.hurry, Finder::Hurry)
            }
            false if self.sweep.is_ready(cx.now) => {
                self.sweep.cursor.get_or_insert_with(|| sample(surplus_bytes.saturating_sub(moving_bytes), cx));
                (&mut self.sweep, Finder::Sweep)
            }
            _ => return,
        };
        lane.search(limit_bytes, ColdTask::Find(finder), cx);
    }

    fn next_flash_file(&mut self, cx: &Context) -> Option<Cursor> {
        let segments = cx.space.segments();
        let mut in_turn = segments.after(self.last_file).chain(segments.iter());
        let next = in_turn.find(|(_, file)| can_leave(file)).filter(|_| self.fruitless_files <= segments.iter().len());
        let Some((id, _)) = next else {
            (self.fruitless_files, self.hurry.rests_until) = (0, cx.now + cx.settings.cold.rest / 10);
            return None;
        };
        (self.last_file, self.fruitless_files) = (Some(id), self.fruitless_files + 1);
        Some(Cursor::File(Tenants::new(cx.index, id, true)))
    }

    /// Gives each drive a refill while blobs can't be appended, so that neither they nor the freeing of space need free space.
    /// Returns whether one is about to get that.
    fn keep_refills(&mut self, drives: &mut Drives, cx: &Context) -> bool {
        let (settings, files, mut awaits_refill) = (&cx.settings.cold, &cx.space.cold, false);
        let [from_flash, survivor] = self.queues.each_ref().map(|it| disk_bytes(it.read.front().map(|(blob, _)| blob)));
        let room = drives.room(files, settings);
        let holds_up_flash =
            (self.is_hurrying || from_flash > 0) && room.spare_bytes > 0 && room.appendable_bytes() == 0;
        let is_needed = holds_up_flash
            || drives.accounts.iter().all(|it| !it.takes_blobs() || it.free_bytes(files, settings) < survivor);
        if !is_needed || settings.refill_below_percent == 0 {
            return false;
        }
        for drive in drives.accounts.iter_mut().filter(|drive| drive.takes_blobs() && !drive.known.is_ahead) {
            let emptying = self.emptying.entry(drive.known.number).or_default();
            if drive.refill.is_some() || cx.now < emptying.refills_at {
                continue;
            }
            if !drive.is_settled() {
                awaits_refill = true;
            } else if let Some(id) = emptying.deadest(drive, |id| drive.can_refill(id, files), cx) {
                drive.begin_refill(id);
            } else {
                emptying.refills_at = cx.now + settings.rest;
            }
        }
        awaits_refill
    }

    fn search_drives(&mut self, drives: &mut Drives, cx: &mut Context) {
        let (settings, moving_bytes) = (&cx.settings.cold, self.queues[Origin::Drives as usize].moving_bytes);
        let room = drives.room(&cx.space.cold, settings);
        if room.drives == 0 || moving_bytes >= room.drives * settings.step_bytes {
            return;
        }
        self.emptying.retain(|&number, it| drives.get(number).is_some() || it.lane.is_searching() || it.is_reading);
        for drive in drives.accounts.iter_mut().filter(|drive| drive.state() == DriveState::Up) {
            let (emptying, files) = (self.emptying.entry(drive.known.number).or_default(), &cx.space.cold);
            if !emptying.lane.is_ready(cx.now) || emptying.is_reading {
                continue;
            }
            // Files that are partly dead come first, or there would be no room to copy them.
            if drive.is_leaving && room.appendable_bytes() <= moving_bytes {
                continue;
            }
            let may_refill = drive.refill.is_none() && room.is_below(settings.refill_below_percent);
            let may_copy = room.needs_copying()
                || (drive.refill.is_none() && room.is_below(SHORT_PERCENT))
                || drive.used_bytes(files) - drive.vacant_bytes(files) > drive.known.capacity_bytes;
            let is_due = drive.is_leaving || ((may_refill || may_copy) && !drive.known.is_ahead);
            if emptying.lane.cursor.is_none() && is_due && drive.is_settled() {
                let may_take = |id| may_copy || drive.is_leaving || drive.can_refill(id, files);
                match emptying.deadest(drive, may_take, cx) {
                    Some(id) if may_refill && drive.can_refill(id, files) => drive.begin_refill(id),
                    Some(id) => emptying.begin_copy(drive, id, cx),
                    None => emptying.lane.rests_until = cx.now + settings.rest,
                }
            }
            let task = ColdTask::Find(Finder::Drive(drive.known.number));
            emptying.lane.search(settings.step_bytes, task, cx);
        }
    }

    /// Returns the blobs to read. [`Mover::on_read`] must follow, unless there are none.
    pub fn on_search(&mut self, finder: Finder, flash: Flash, cx: &Context) -> Result<Vec<Located>> {
        let mut blobs = match finder {
            Finder::Sweep => self.sweep.on_search()?,
            Finder::Hurry => self.hurry.on_search()?,
            Finder::Drive(number) => self.emptying(number).lane.on_search()?,
        };
        if finder == Finder::Sweep && self.sweep.cursor.is_none() {
            (self.is_sweeping, self.sweep.rests_until) = (false, cx.now + cx.settings.cold.rest);
        }
        let frees_flash = |blob: &Located| {
            let is_kept = |it: &Extent| cx.space.segments().get(it.segment).is_none_or(|it| it.state == State::Kept);
            !blob.place().extents().iter().all(is_kept)
                && flash.pinned_through.is_none_or(|batch| blob.slot.since_batch > batch)
                && !Span::system().contains(&blob.key)
        };
        blobs.retain(|blob| (origin(finder) == Origin::Drives || frees_flash(blob)) && self.taken.insert(name(blob)));
        if !blobs.is_empty() {
            let queue = &mut self.queues[origin(finder) as usize];
            (queue.moving_bytes, queue.reads) = (queue.moving_bytes + disk_bytes(&blobs), queue.reads + 1);
            match finder {
                Finder::Drive(number) => self.emptying(number).is_reading = true,
                Finder::Sweep | Finder::Hurry => self.fruitless_files = 0,
            }
        }
        Ok(blobs)
    }

    fn emptying(&mut self, number: DriveNumber) -> &mut Emptying {
        self.emptying.get_mut(&number).expect("it has a job under way")
    }

    /// For blobs that were read to be moved, and that their file is proved not to have.
    pub fn on_absent(&mut self, finder: Finder, blobs: &[&Located], drives: &mut Drives, cx: &Context) {
        let Finder::Drive(number) = finder else { return };
        let listings = self.emptying(number).listings;
        // After another listing it may be another copy of the drive.
        if let Some(drive) = drives.accounts.iter_mut().find(|it| (it.known.number, it.listings) == (number, listings))
        {
            blobs.iter().for_each(|blob| drive.ruins.note_failure(blob, &cx.space.cold));
        }
    }

    /// Those without a value stay where they are.
    pub fn on_read(&mut self, finder: Finder, blobs: impl Iterator<Item = (Located, Option<Value>)>) {
        if let Finder::Drive(number) = finder {
            self.emptying(number).is_reading = false;
        }
        self.queues[origin(finder) as usize].reads -= 1;
        for (blob, value) in blobs {
            let Some(value) = value else {
                self.on_arrival(origin(finder), &blob);
                continue;
            };
            let queue = &mut self.queues[origin(finder) as usize];
            queue.read_bytes += disk_bytes([&blob]);
            queue.read.push_back((blob, value));
        }
    }

    /// Returns whether it has offered blobs to a drive.
    fn write(&mut self, origin: Origin, awaits_refill: bool, drives: &mut Drives, cx: &mut Context) -> bool {
        let (settings, queue) = (&cx.settings.cold, &self.queues[origin as usize]);
        let Some(first_bytes) = queue.read.front().map(|(blob, _)| disk_bytes([blob])) else { return false };
        let is_searching = match origin {
            Origin::Flash => self.sweep.is_searching() || self.hurry.is_searching(),
            Origin::Drives => self.emptying.values().any(|it| it.lane.is_searching()),
        };
        if (is_searching || queue.reads > 0) && queue.read_bytes < settings.step_bytes / 4 * 3 {
            return false;
        }
        let (files, room) = (&cx.space.cold, drives.room(&cx.space.cold, settings));
        let room_bytes = |drive: &Account| match (origin, drive.free_bytes(files, settings)) {
            (Origin::Flash, _) if drive.refill.is_some() => room.for_new_bytes(),
            // They add no live bytes.
            _ if drive.refill_for(origin, first_bytes, cx).is_some() => u64::MAX,
            (_, free_bytes) if free_bytes < first_bytes => 0,
            // Each keeps enough to copy one of its own files, in case the others go away.
            (Origin::Flash, free_bytes) => {
                free_bytes.saturating_sub(drive.unit_bytes(settings)).min(room.appendable_bytes())
            }
            (Origin::Drives, free_bytes) => free_bytes,
        };
        let mut fitting = drives.accounts.iter_mut().filter(|it| it.takes_blobs() && room_bytes(it) > 0).peekable();
        if fitting.peek().is_none() && !awaits_refill {
            self.give_up(origin, cx.now + settings.rest);
            return false;
        }
        let fullness = |drive: &&mut Account| {
            let bytes = if origin == Origin::Flash { drive.live_bytes(files) } else { drive.used_bytes(files) };
            u128::from(bytes) * 1024 / u128::from(drive.known.capacity_bytes.max(1))
        };
        let Some(drive) = fitting.filter(|it| it.can_write(origin, first_bytes, cx)).min_by_key(fullness) else {
            return false;
        };
        let most_bytes = room_bytes(drive).min(settings.step_bytes / 4 * 5).max(first_bytes);
        let (queue, mut bytes) = (&mut self.queues[origin as usize], 0);
        let next = || {
            let next = queue.read.pop_front_if(|(blob, _)| bytes + disk_bytes([&*blob]) <= most_bytes);
            next.inspect(|(blob, _)| bytes += disk_bytes([blob]))
        };
        let left = drive.write(origin, std::iter::from_fn(next).collect(), cx);
        queue.read_bytes -= bytes - disk_bytes(left.iter().map(|(blob, _)| blob));
        left.into_iter().rev().for_each(|blob| queue.read.push_front(blob));
        true
    }

    /// Drops the blobs that wait for a drive, and looks for no more for a while.
    fn give_up(&mut self, origin: Origin, until: Moment) {
        let queue = &mut self.queues[origin as usize];
        queue.read_bytes = 0;
        std::mem::take(&mut queue.read).iter().for_each(|(blob, _)| self.on_arrival(origin, blob));
        match origin {
            Origin::Flash => (self.sweep.rests_until, self.hurry.rests_until) = (until, until),
            Origin::Drives => self.emptying.values_mut().for_each(|it| it.lane.rests_until = until),
        }
    }

    /// For an erasure: a blob that has died since it was read must not be written after that.
    pub fn forget_what_was_read(&mut self, now: Moment) {
        [Origin::Flash, Origin::Drives].into_iter().for_each(|origin| self.give_up(origin, now));
    }

    /// For a blob that is on its way no longer, whether or not it has moved.
    pub fn on_arrival(&mut self, origin: Origin, blob: &Located) {
        self.queues[origin as usize].moving_bytes -= disk_bytes([blob]);
        self.arrived.push(name(blob));
    }

    pub fn on_copied(&mut self, origin: Origin, bytes: u64, now: Moment) {
        *(if origin == Origin::Flash { &mut self.moved_bytes_total } else { &mut self.copied_bytes_total }) += bytes;
        self.progress_at = Some(now);
    }
}

impl Emptying {
    fn deadest(&mut self, drive: &Account, may_take: impl Fn(SegmentId) -> bool, cx: &Context) -> Option<SegmentId> {
        self.left_alone.retain(|_, until| *until > cx.now);
        let files = cx.space.cold.on(drive.known.number).into_iter().flat_map(|files| files.iter());
        let dead_bytes = |file: &Segment| file.backed.saturating_sub(file.live + file.busy);
        let is_worth_it = |file: &Segment| drive.is_leaving || dead_bytes(file) >= file.backed / LEAST_DEAD_PARTS;
        let is_at_rest = |id| !self.left_alone.contains_key(&id) && !drive.is_writing_to(id);
        let files = files.filter(|&(id, file)| can_leave(file) && is_worth_it(file) && is_at_rest(id) && may_take(id));
        let deadest = files.max_by_key(|(_, file)| (u64::from(dead_bytes(file)) << 16) / u64::from(file.backed.max(1)));
        deadest.map(|(id, _)| id)
    }

    fn begin_copy(&mut self, drive: &mut Account, id: SegmentId, cx: &Context) {
        drive.close(id);
        self.left_alone.insert(id, cx.now + cx.settings.cold.rest * RESTS_AFTER_A_WALK);
        let may_be_ruined = !drive.is_leaving && cx.space.cold.get(id).is_some_and(|file| file.is_sealed);
        let tenants = Tenants::new(cx.index, id, false).with_those_listed_for_repair(may_be_ruined);
        self.lane.cursor = Some(Cursor::File(tenants));
        self.listings = drive.listings;
    }
}

fn can_leave(file: &Segment) -> bool {
    file.live > 0 && !matches!(file.state, State::Kept | State::Gone)
}

fn sample(surplus_bytes: u64, cx: &Context) -> Cursor {
    let (segments, totals) = (cx.space.segments(), cx.space.totals());
    let files = Vec::from_iter(segments.iter().filter(|(_, file)| can_leave(file)));
    let sampled = files.iter().step_by(files.len().div_ceil(SAMPLED_FILES).max(1));
    Cursor::Sample {
        files: sampled.map(|&(id, file)| (cx.index.segment(id), file.live)).collect(),
        share: surplus_bytes as f64 / (totals.live - totals.stuck).max(1) as f64,
        unix_ms: cx.unix_ms,
    }
}

fn origin(finder: Finder) -> Origin {
    if matches!(finder, Finder::Drive(_)) { Origin::Drives } else { Origin::Flash }
}

fn name(blob: &Located) -> Extent {
    blob.place().extents()[0]
}
