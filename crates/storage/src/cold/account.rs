//! One drive: whether it is there, what it holds, and the jobs that change it.
//!
//! Each time that it is mounted its files are listed and compared with the accounts. Until then it is away.

use super::{
    Context,
    lapses::Lapses,
    purge::Purge,
    refill::{Refill, survey},
    ruins::Ruins,
    write::Write,
};
use crate::{
    ColdSettings, Result,
    disk::{BLOCK_BYTES, DiskError, Done, DriveJob, FileId, FileInfo, Job, Label, Mount, Output, Owner, SegmentId},
    drive::FILES_ON_A_DRIVE,
    jobs::{ColdTask, Task},
    model::{BLOCK, KnownDrive, padded},
    space::{ColdFiles, Holes, Segments, State},
};
use oncekv_types::{DriveProblem, DriveState, Moment};
use std::{cmp::Ordering, collections::BTreeMap, time::Duration};

/// A checkpoint sets so many files' counts aside. A start skips them, so a late write finds no file of its name.
const FILES_AHEAD: u32 = 4;

const MOST_ERRORS_IN_A_PURGE: u64 = 4;
const LONGEST_START: Duration = Duration::from_secs(10);

/// What may be removed from the drives.
///
/// A file that the accounts don't know is usually dead. But this flash may be an old copy, and the current one may point at it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Removal {
    /// The index may have lost items, whose blobs any file may hold.
    Nothing,
    /// Files that the accounts have seen become empty, unless their drive is ahead of the flash.
    Emptied,
    /// Unknown ones too, with the same exception: room is getting short, and the node lacks nothing.
    Unknown,
    /// Even there: no blob can leave a full flash, or the node lacks nothing, and is being purged or has filled its other drives.
    All,
}

/// Its jobs other than reads, and writes of blobs. One runs at a time.
pub(super) enum Errand {
    Label(Label),
    List,
    Remove(FileId),
    /// For its purge if it has one, and else for its refill.
    Survey(SegmentId, Output<Result<Holes>>),
    Zero(SegmentId),
    /// Whether the file has no intact blob.
    Check(SegmentId, Output<Result<bool>>),
}

pub struct Account {
    pub(super) known: KnownDrive,
    /// As the last checkpoint has it.
    pub(super) saved: Option<KnownDrive>,
    pub(super) mount: Option<Mount>,
    /// Its files have been compared since it was mounted.
    is_compared: bool,
    pub(super) needs_listing: bool,
    /// It rises whenever what was known of its files is put in doubt.
    pub(super) listings: u64,
    /// Those files, with their lengths.
    pub(super) doubted: BTreeMap<SegmentId, u32>,
    /// It is only read, since a copy of this folder would find the drives of the original at their old paths.
    pub(super) is_leaving: bool,
    /// While it has no mount.
    pub(super) problem: DriveProblem,
    pub(super) away_since: Moment,
    pub(super) lapses: Lapses,
    pub(super) rests_until: Moment,
    /// With `listings` as it began.
    errand: Option<(u64, Errand)>,
    pub(super) write: Option<Write>,
    pub(super) refill: Option<Refill>,
    /// The files that are being filled, by [`Origin`](super::Origin). Blobs that have outlived one file are likely to outlive the next.
    pub(super) open: [Option<SegmentId>; 2],
    /// Files that no account lists, with their lengths.
    pub(super) unknown: BTreeMap<FileId, u64>,
    unknown_bytes: u64,
    pub(super) ruins: Ruins,
    /// It has no intact blob, and is removed next.
    ruined: Option<SegmentId>,
    /// Once one may go they all do, so that the drive gets its share of the writes.
    drops_unknown: bool,
    pub(super) purge: Option<Purge>,
    pub(super) purge_steps: u64,
    pub(super) errors_before_purge: u64,
    pub(super) written_bytes_total: u64,
    pub(super) errors_total: u64,
}

impl Account {
    pub fn new(known: KnownDrive, now: Moment) -> Self {
        Self {
            known,
            saved: None,
            mount: None,
            is_compared: false,
            needs_listing: false,
            listings: 0,
            doubted: BTreeMap::new(),
            is_leaving: false,
            problem: DriveProblem::Starting,
            away_since: now,
            lapses: Lapses::default(),
            rests_until: now,
            errand: None,
            write: None,
            refill: None,
            open: [None; 2],
            unknown: BTreeMap::new(),
            unknown_bytes: 0,
            ruins: Ruins::default(),
            ruined: None,
            drops_unknown: false,
            purge: None,
            purge_steps: 0,
            errors_before_purge: 0,
            written_bytes_total: 0,
            errors_total: 0,
        }
    }

    pub fn to_save(&self) -> KnownDrive {
        KnownDrive { next_file: (self.known.next_file + FILES_AHEAD).min(FILES_ON_A_DRIVE), ..self.known.clone() }
    }

    pub fn state(&self) -> DriveState {
        match () {
            () if self.is_compared => DriveState::Up,
            () if self.known.is_lost => DriveState::Lost,
            () => DriveState::Away,
        }
    }

    /// Whether it is about to be up, for all that is known.
    pub fn is_starting(&self, now: Moment) -> bool {
        !self.is_compared && self.problem == DriveProblem::Starting && now - self.away_since < LONGEST_START
    }

    pub fn takes_blobs(&self) -> bool {
        self.is_compared && !self.is_leaving && self.known.next_file < FILES_ON_A_DRIVE
    }

    pub fn has_jobs(&self) -> bool {
        self.errand.is_some() || self.write.is_some()
    }

    pub fn set_mount(&mut self, mount: Option<Mount>, lost_after: Option<Duration>, now: Moment) {
        let has_changed = self.mount.map(|it| it.id) != mount.map(|it| it.id);
        self.lapses.note(has_changed, mount.is_some(), lost_after, now);
        if has_changed {
            if std::mem::take(&mut self.is_compared) {
                tracing::warn!(path = self.known.path, "a drive is away; its values are read from peers");
                self.away_since = now;
            }
            self.rests_until = now;
            self.list_again();
        }
        self.mount = mount;
    }

    /// Nothing is written to it until then.
    pub(super) fn list_again(&mut self) {
        (self.needs_listing, self.listings, self.open, self.refill) = (true, self.listings + 1, [None; 2], None);
        (self.ruins, self.ruined) = Default::default();
    }

    /// Nothing more is written to the file.
    pub(super) fn close(&mut self, id: SegmentId) {
        self.open.iter_mut().for_each(|open| _ = open.take_if(|open| *open == id));
        self.refill.take_if(|refill| refill.id == id);
    }

    pub fn used_bytes(&self, files: &ColdFiles) -> u64 {
        let growing_bytes = self.write.as_ref().map_or(0, |write| write.lengths.1 - write.lengths.0);
        files.totals(self.known.number).backed as u64 + self.unknown_bytes + u64::from(growing_bytes)
    }

    /// With what is on its way to it.
    pub fn live_bytes(&self, files: &ColdFiles) -> u64 {
        files.totals(self.known.number).live as u64 + self.write.as_ref().map_or(0, |write| write.blob_bytes)
    }

    /// What goes without any copying.
    pub fn vacant_bytes(&self, files: &ColdFiles) -> u64 {
        files.totals(self.known.number).vacant as u64 + self.unknown_bytes
    }

    /// Others may take space on its file system too.
    pub fn note_capacity(&mut self, files: &ColdFiles) {
        if let Some(mount) = self.mount.filter(|_| !self.has_jobs()) {
            let used_bytes = files.totals(self.known.number).backed as u64 + self.unknown_bytes;
            self.known.capacity_bytes = mount.capacity_bytes.min(used_bytes.saturating_add(mount.free_bytes));
        }
    }

    /// The most that one of its files could be. Its reserves are so many of these.
    pub fn unit_bytes(&self, settings: &ColdSettings) -> u64 {
        (self.known.capacity_bytes / 64).max(settings.step_bytes)
    }

    /// What live blobs may fill: nine tenths.
    pub fn usable_bytes(&self, settings: &ColdSettings) -> u64 {
        self.known.capacity_bytes.saturating_sub(self.unit_bytes(settings) / 5 * 32)
    }

    /// A little stays free for its label and its folder.
    pub fn free_bytes(&self, files: &ColdFiles, settings: &ColdSettings) -> u64 {
        self.known.capacity_bytes.saturating_sub(self.used_bytes(files) + self.unit_bytes(settings) / 16)
    }

    fn on_failure(&mut self, error: &DiskError, cx: &Context) {
        tracing::warn!(path = self.known.path, %error, "a job on a drive has failed");
        (self.errors_total, self.rests_until) = (self.errors_total + 1, cx.now + cx.settings.cold.rest);
    }

    /// Any part of it may have landed, or may yet.
    pub(super) fn on_failed_change(&mut self, id: SegmentId, error: &DiskError, cx: &mut Context) {
        self.on_failure(error, cx);
        let files = cx.space.cold.on_mut(self.known.number);
        if files.get(id).is_some() {
            files.seal(id);
            files.set_clean(id, false);
        }
        self.list_again();
    }

    /// Begins its next errand, if it has one.
    pub fn tend(&mut self, folder: u64, removal: Removal, has_peers: bool, cx: &mut Context) {
        let is_free = self.errand.is_none() && cx.now >= self.rests_until && !self.lapses.are_too_many();
        let Some(mount) = self.mount.filter(|_| is_free) else { return };
        if self.saved.as_ref().is_none_or(|saved| self.known.next_file + FILES_AHEAD / 2 > saved.next_file)
            && self.known.next_file + FILES_AHEAD <= FILES_ON_A_DRIVE
        {
            cx.request_checkpoint();
        }
        if removal == Removal::All {
            self.known.is_ahead = false;
        }
        self.drops_unknown |= removal >= Removal::Unknown && !self.known.is_ahead;
        self.refill.take_if(|_| removal == Removal::Nothing || self.is_leaving);
        let label = Label { owner: Some(Owner { folder, number: self.known.number }), ..mount.label };
        let errand = if label != mount.label && !self.is_leaving {
            // It follows the checkpoint, or a crash would leave a drive that looks foreign.
            self.saved.is_some().then_some((Errand::Label(label), Some(DriveJob::SetLabel(label))))
        } else if self.needs_listing {
            self.write.is_none().then_some((Errand::List, Some(DriveJob::List)))
        } else if self.is_leaving || removal == Removal::Nothing {
            None
        } else if let Some(file) = self.next_to_remove(&cx.space.cold) {
            file.segment().into_iter().for_each(|id| self.close(id));
            Some((Errand::Remove(file), Some(DriveJob::Remove(file))))
        } else if removal == Removal::All
            && has_peers
            && let Some((id, is_ruined)) = self.ruins.check_next(cx)
        {
            Some((Errand::Check(id, is_ruined), None))
        } else if let Some(id) = self.refill.as_ref().filter(|it| !it.is_surveyed()).map(|it| it.id) {
            Some((Errand::Survey(id, survey(id, cx)), None))
        } else {
            self.go_on_purging(cx)
        };
        if let Some((errand, job)) = errand {
            let task = Task::Cold(ColdTask::Errand(self.known.number));
            job.into_iter().for_each(|job| _ = cx.jobs.start(Job::OnDrive(mount.id, job), task));
            self.errand = Some((self.listings, errand));
        }
    }

    /// Whether the file's dead blocks may take blobs from now on.
    pub(super) fn can_refill(&self, id: SegmentId, files: &ColdFiles) -> bool {
        let is_sound = files.get(id).is_some_and(|file| file.state == State::Retired && !file.is_sealed);
        is_sound && self.purge.is_none() && !self.is_leaving
    }

    pub(super) fn begin_refill(&mut self, id: SegmentId) {
        self.close(id);
        self.refill = Some(Refill::new(id));
    }

    pub(super) fn is_writing_to(&self, id: SegmentId) -> bool {
        self.write.as_ref().is_some_and(|write| write.file == id)
    }

    /// Whether it has no errand, and so no view of its files that is about to change.
    pub(super) fn is_settled(&self) -> bool {
        self.errand.is_none() && !self.needs_listing
    }

    fn next_to_remove(&self, files: &ColdFiles) -> Option<FileId> {
        let emptied = files.on(self.known.number).and_then(Segments::emptied).filter(|&id| !self.is_writing_to(id));
        let unknown = self.unknown.keys().next().copied().filter(|_| self.drops_unknown);
        self.ruined.or(emptied).map(FileId::Segment).or(unknown).filter(|_| !self.known.is_ahead)
    }

    /// Returns whether blobs have become unreadable that were not. It fails only if the index can't be read.
    pub fn on_errand(&mut self, done: Done, cx: &mut Context) -> Result<bool> {
        let (listings, errand) = self.errand.take().expect("one was started");
        match (errand, done) {
            (Errand::Survey(..) | Errand::Check(..), Done::Failed(error)) => return Err(error),
            (Errand::Zero(id), Done::Failed(error)) => self.on_failed_change(id, &error, cx),
            (_, Done::Failed(error)) => self.on_failure(&error, cx),
            // The next listing shows what it has done.
            _ if listings != self.listings => {}
            (Errand::Label(label), _) => self.mount.iter_mut().for_each(|mount| mount.label = label),
            (Errand::List, Done::Listed(listed)) => return Ok(self.compare(listed, cx)),
            (Errand::List, done) => panic!("a listing ended as {done:?}"),
            (Errand::Remove(file), _) => self.on_removed(file, cx),
            (Errand::Survey(id, holes), _) => match (&mut self.purge, &mut self.refill) {
                (Some(purge), _) => purge.on_survey(holes.take()?),
                (_, Some(refill)) if refill.id == id => {
                    let file = *cx.space.cold.get(id).expect("only an errand removes it");
                    refill.on_survey(&holes.take()?, file.backed);
                    // Its dead blocks are mostly at its end.
                    if refill.free_bytes() < u64::from(file.backed.saturating_sub(file.live + file.busy)) / 2 {
                        cx.space.cold.on_mut(self.known.number).seal(id);
                        self.refill = None;
                    }
                }
                _ => {}
            },
            (Errand::Zero(_), _) => {}
            (Errand::Check(id, is_ruined), _) => self.ruined = is_ruined.take()?.then_some(id),
        }
        self.note_step();
        Ok(false)
    }

    /// A purge that has to begin again and again is getting nowhere.
    pub(super) fn note_step(&mut self) {
        self.purge_steps += u64::from(self.errors_total < self.errors_before_purge + MOST_ERRORS_IN_A_PURGE);
    }

    fn on_removed(&mut self, file: FileId, cx: &mut Context) {
        let files = cx.space.cold.on_mut(self.known.number);
        let mut bytes = self.unknown.remove(&file).unwrap_or(0);
        self.unknown_bytes -= bytes;
        if let Some(id) = file.segment().filter(|&id| files.get(id).is_some()) {
            bytes += u64::from(files[id].backed);
            if self.ruined.take_if(|ruined| *ruined == id).is_some() {
                files.set_state(id, State::Gone);
                files.set_backed(id, 0);
            } else {
                files.remove(id);
            }
            self.doubted.remove(&id);
        }
        self.mount.iter_mut().for_each(|mount| mount.free_bytes += bytes);
    }

    /// Returns whether any file has gone.
    fn compare(&mut self, listed: Vec<FileInfo>, cx: &mut Context) -> bool {
        let (number, is_new_mount) = (self.known.number, !self.is_compared);
        let cold = listed.iter().filter(|info| info.file.segment().is_some_and(SegmentId::is_cold));
        let mut lengths = BTreeMap::from_iter(cold.map(|info| (info.file, info.len_bytes)));
        for id in lengths.keys().filter_map(|file| file.segment()) {
            let is_own = id.drive() == Some(number);
            self.known.is_ahead |= !is_own || id.count() >= self.known.next_file;
            self.known.next_file = self.known.next_file.max(if is_own { id.count() + 1 } else { 0 });
        }
        if self.purge.is_some() {
            self.end_purge(&mut cx.space.cold);
            self.purge = Some(Purge::default());
        }
        self.doubted.clear();
        let (files, mut gone, mut longer) = (cx.space.cold.on_mut(number), 0, 0);
        for (id, file) in Vec::from_iter(files.iter().map(|(id, file)| (id, *file))) {
            let len_bytes = lengths.remove(&FileId::Segment(id)).unwrap_or(0).min(1 << 31) as u32;
            let whole_bytes = len_bytes / BLOCK * BLOCK;
            let state = match whole_bytes.cmp(&file.size) {
                Ordering::Equal => State::Retired,
                Ordering::Less if whole_bytes == 0 => State::Gone,
                Ordering::Less | Ordering::Greater => State::Doubted,
            };
            longer += u32::from(whole_bytes > file.size);
            if state == State::Doubted {
                self.doubted.insert(id, whole_bytes);
                files.seal(id);
            }
            gone += u64::from(state == State::Gone && file.live > 0);
            files.set_state(id, state);
            files.set_backed(id, padded(len_bytes));
            files.set_clean(id, file.is_clean && !is_new_mount && padded(len_bytes) == file.backed);
            // An item from the past may name a file that the drive no longer has.
            self.known.next_file = self.known.next_file.max(id.count() + 1);
        }
        lengths.values_mut().for_each(|bytes| *bytes = bytes.next_multiple_of(BLOCK_BYTES));
        (self.unknown_bytes, self.unknown) = (lengths.values().sum(), lengths);
        self.drops_unknown = false;
        self.known.is_ahead |= is_new_mount && longer > FILES_AHEAD;
        if is_new_mount {
            let (path, unknown) = (&self.known.path, self.unknown.len());
            tracing::info!(path, unknown, to_check = self.doubted.len(), "a drive is up");
            if gone > 0 {
                tracing::error!(path, files = gone, "a drive lacks files, whose values will be repaired from peers");
            }
        }
        (self.is_compared, self.needs_listing, self.known.is_lost) = (true, false, false);
        self.note_capacity(&cx.space.cold);
        gone > 0
    }
}
