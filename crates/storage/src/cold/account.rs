//! One drive: whether it is there, what it holds, and the jobs that change it.
//!
//! Each time that it is mounted its files are listed and compared with the accounts. Until then it is away.

use super::{Context, Origin, purge::Purge};
use crate::{
    ColdSettings, Result,
    disk::{BLOCK_BYTES, Done, DriveJob, FileId, FileInfo, Job, Label, Mount, MountId, Owner, SegmentId},
    drive::FILES_ON_A_DRIVE,
    jobs::{ColdTask, Task},
    model::{Extent, KnownDrive, Located, Place, Site, padded},
    space::{ColdFiles, Segments, State, runs},
};
use oncekv_types::{DriveProblem, DriveState, Moment, Value};
use smallvec::smallvec;
use std::{collections::BTreeMap, time::Duration};

/// A checkpoint sets so many files' counts aside. A start skips them, so a late write finds no file of its name.
const FILES_AHEAD: u32 = 4;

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
    /// Even there: no blob can leave a full flash, or the node lacks nothing and is being purged.
    All,
}

/// Its jobs other than reads and appends. One runs at a time.
pub(super) enum Errand {
    Label(Label),
    List,
    Remove(FileId),
    Purge,
}

struct Append {
    origin: Origin,
    extent: Extent,
    blobs: Vec<(Located, Extent)>,
}

pub struct Account {
    pub(super) known: KnownDrive,
    /// As the last checkpoint has it.
    pub(super) saved: Option<KnownDrive>,
    pub(super) mount: Option<Mount>,
    /// Its files have been compared since it was mounted.
    is_compared: bool,
    pub(super) needs_listing: bool,
    /// It has been purged of blobs that this flash may still point at. The scrub finds which.
    pub(super) is_doubted: bool,
    /// It is only read, since a copy of this folder would find the drives of the original at their old paths.
    pub(super) is_leaving: bool,
    /// While it has no mount.
    pub(super) problem: DriveProblem,
    pub(super) away_since: Moment,
    rests_until: Moment,
    errand: Option<(MountId, Errand)>,
    append: Option<Append>,
    /// The files that are being filled, by [`Origin`]. Blobs that have outlived one file are likely to outlive the next.
    pub(super) open: [Option<SegmentId>; 2],
    /// Files that no account lists, with their lengths.
    pub(super) unknown: BTreeMap<FileId, u64>,
    unknown_bytes: u64,
    /// Once one may go they all do, so that the drive gets its share of the writes.
    drops_unknown: bool,
    pub(super) purge: Option<Purge>,
    pub(super) erasing_steps: u64,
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
            is_doubted: false,
            is_leaving: false,
            problem: DriveProblem::Starting,
            away_since: now,
            rests_until: now,
            errand: None,
            append: None,
            open: [None; 2],
            unknown: BTreeMap::new(),
            unknown_bytes: 0,
            drops_unknown: false,
            purge: None,
            erasing_steps: 0,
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
        self.errand.is_some() || self.append.is_some()
    }

    pub fn set_mount(&mut self, mount: Option<Mount>, now: Moment) {
        if self.mount.map(|it| it.id) != mount.map(|it| it.id) {
            if std::mem::take(&mut self.is_compared) {
                tracing::warn!(path = self.known.path, "a drive is away; its values are read from peers");
                self.away_since = now;
            }
            (self.needs_listing, self.open, self.rests_until) = (true, [None; 2], now);
        }
        self.mount = mount;
    }

    pub fn used_bytes(&self, files: &ColdFiles) -> u64 {
        let appending_bytes = self.append.as_ref().map_or(0, |append| append.extent.len_bytes);
        files.totals(self.known.number).backed as u64 + self.unknown_bytes + u64::from(appending_bytes)
    }

    /// With what is on its way to it.
    pub fn live_bytes(&self, files: &ColdFiles) -> u64 {
        let appending_bytes = self.append.as_ref().map_or(0, |append| append.extent.len_bytes);
        files.totals(self.known.number).live as u64 + u64::from(appending_bytes)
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

    pub fn can_append(&self, now: Moment) -> bool {
        let has_count = self.saved.as_ref().is_some_and(|saved| self.known.next_file < saved.next_file);
        self.takes_blobs() && has_count && self.append.is_none() && !self.needs_listing && now >= self.rests_until
    }

    /// Writes the blobs side by side. [`Account::can_append`] must hold.
    pub fn append(&mut self, origin: Origin, blobs: Vec<(Located, Value)>, cx: &mut Context) {
        let (settings, number) = (&cx.settings.cold, self.known.number);
        let full_bytes = self.unit_bytes(settings).min(settings.max_file_bytes).saturating_sub(settings.step_bytes / 2);
        let open = self.open[origin as usize].and_then(|id| Some((id, cx.space.cold.get(id)?.size)));
        let (segment, start) = open.filter(|&(_, size)| u64::from(size) < full_bytes).unwrap_or_else(|| {
            self.known.next_file += 1;
            (SegmentId::cold(number, self.known.next_file - 1), 0)
        });
        self.open[origin as usize] = Some(segment);
        let mut end = start;
        let places = Vec::from_iter(blobs.iter().map(|(_, value)| {
            let extent = Extent { segment, offset_bytes: end, len_bytes: padded(value.size_bytes() as u32) };
            end = extent.end_bytes();
            smallvec![extent]
        }));
        let [run] = runs(blobs.iter().map(|(_, value)| value.bytes()).zip(&places)).try_into().expect("they adjoin");
        let job = Job::OnDrive(self.mount.expect("it is up").id, DriveJob::Append(run));
        cx.jobs.start(job, Task::Cold(ColdTask::Append(number)));
        let blobs = blobs.into_iter().zip(places).map(|((blob, _), place)| (blob, place[0])).collect();
        self.append = Some(Append { origin, extent: Extent::between(segment, start, end), blobs });
    }

    /// Returns the blobs, each with its synced copy unless the job has failed. Those are busy.
    pub fn on_append(&mut self, done: Done, cx: &mut Context) -> (Origin, Vec<(Located, Option<Place>)>) {
        let Append { origin, extent, blobs } = self.append.take().expect("one was started");
        if let Err(error) = done.into_result() {
            // Any part of it may have been written.
            (self.open, self.needs_listing) = ([None; 2], true);
            self.on_failure(&error, cx);
            return (origin, blobs.into_iter().map(|(blob, _)| (blob, None)).collect());
        }
        self.written_bytes_total += u64::from(extent.len_bytes);
        self.mount.iter_mut().for_each(|it| it.free_bytes = it.free_bytes.saturating_sub(extent.len_bytes.into()));
        let files = cx.space.cold.on_mut(self.known.number);
        files.lengthen(extent.segment, extent.end_bytes());
        let copy = |(blob, extent)| {
            files.hold(extent);
            (blob, Some(Place(Site::Extents(smallvec![extent]))))
        };
        (origin, blobs.into_iter().map(copy).collect())
    }

    fn on_failure(&mut self, error: &crate::disk::DiskError, cx: &Context) {
        tracing::warn!(path = self.known.path, %error, "a job on a drive has failed");
        (self.errors_total, self.rests_until) = (self.errors_total + 1, cx.now + cx.settings.cold.rest);
    }

    /// Begins its next errand, if it has one.
    pub fn tend(&mut self, folder: u64, removal: Removal, cx: &mut Context) {
        let Some(mount) = self.mount.filter(|_| self.errand.is_none() && cx.now >= self.rests_until) else { return };
        if self.saved.as_ref().is_none_or(|saved| self.known.next_file + FILES_AHEAD / 2 > saved.next_file)
            && self.known.next_file + FILES_AHEAD <= FILES_ON_A_DRIVE
        {
            cx.request_checkpoint();
        }
        if removal == Removal::All {
            self.known.is_ahead = false;
        }
        self.drops_unknown |= removal >= Removal::Unknown && !self.known.is_ahead;
        // A label follows the checkpoint. Or a crash would leave a drive that looks foreign, or purged by another.
        let (owner, purges) = (Owner { folder, number: self.known.number }, self.saved.as_ref().map(|it| it.purges));
        let label = Label { owner: Some(owner), purges: mount.label.purges.max(purges.unwrap_or(0)), ..mount.label };
        let set_label = self.saved.is_some().then_some((Errand::Label(label), DriveJob::SetLabel(label)));
        let errand = if label.owner != mount.label.owner && !self.is_leaving {
            set_label
        } else if self.needs_listing {
            self.append.is_none().then_some((Errand::List, DriveJob::List))
        } else if self.is_leaving || removal == Removal::Nothing {
            None
        } else if let Some(file) = self.next_to_remove(&cx.space.cold) {
            self.open.iter_mut().for_each(|open| _ = open.take_if(|id| FileId::Segment(*id) == file));
            Some((Errand::Remove(file), DriveJob::Remove(file)))
        } else if label != mount.label {
            set_label
        } else {
            self.errand = self.go_on_purging(mount, cx).then_some((mount.id, Errand::Purge));
            None
        };
        if let Some((errand, job)) = errand {
            cx.jobs.start(Job::OnDrive(mount.id, job), Task::Cold(ColdTask::Errand(self.known.number)));
            self.errand = Some((mount.id, errand));
        }
    }

    fn next_to_remove(&self, files: &ColdFiles) -> Option<FileId> {
        let is_appended_to = |id: &SegmentId| self.append.as_ref().is_some_and(|it| it.extent.segment == *id);
        let emptied = files.on(self.known.number).and_then(Segments::emptied).filter(|id| !is_appended_to(id));
        let unknown = self.unknown.keys().next().copied().filter(|_| self.drops_unknown);
        emptied.map(FileId::Segment).or(unknown).filter(|_| !self.known.is_ahead)
    }

    /// Returns whether blobs have become unreadable that were not. It fails only if the index can't be read.
    pub fn on_errand(&mut self, done: Done, cx: &mut Context) -> Result<bool> {
        let (mount_id, errand) = self.errand.take().expect("one was started");
        if let Done::Failed(error) = &done {
            self.on_failure(error, cx);
        } else if matches!(errand, Errand::Purge | Errand::Remove(_)) {
            self.erasing_steps += 1;
        }
        let mount = self.mount.as_mut().filter(|mount| mount.id == mount_id);
        match (errand, done, mount) {
            (Errand::Purge, done, _) => self.on_purge_step(done)?,
            (_, Done::Failed(_), _) | (_, _, None) => {}
            (Errand::Label(label), _, Some(mount)) => mount.label = label,
            (Errand::List, Done::Listed(listed), _) => return Ok(self.compare(listed, cx)),
            (Errand::List, done, _) => panic!("a listing ended as {done:?}"),
            (Errand::Remove(file), _, Some(mount)) => {
                let files = cx.space.cold.on_mut(self.known.number);
                let known = file.segment().and_then(|id| Some((id, files.get(id)?.backed)));
                known.into_iter().for_each(|(id, _)| files.remove(id));
                let unknown_bytes = self.unknown.remove(&file).unwrap_or(0);
                self.unknown_bytes -= unknown_bytes;
                mount.free_bytes += unknown_bytes + known.map_or(0, |(_, backed)| u64::from(backed));
            }
        }
        Ok(false)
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
        let (files, mut gone) = (cx.space.cold.on_mut(number), 0);
        for (id, file) in Vec::from_iter(files.iter().map(|(id, file)| (id, *file))) {
            let len_bytes = lengths.remove(&FileId::Segment(id)).unwrap_or(0).min(1 << 31) as u32;
            let state = if len_bytes < file.size { State::Gone } else { State::Retired };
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
        if is_new_mount {
            let (path, unknown) = (&self.known.path, self.unknown.len());
            tracing::info!(path, unknown, "a drive is up");
            if gone > 0 {
                tracing::error!(path, files = gone, "a drive lacks files, whose values will be repaired from peers");
            }
            self.is_doubted = self.mount.is_some_and(|mount| mount.label.purges > self.known.purges);
            self.known.scrub_from *= u32::from(!self.is_doubted);
            self.purge.iter_mut().for_each(|purge| *purge = Purge::default());
        }
        (self.is_compared, self.needs_listing, self.known.is_lost) = (true, false, false);
        self.note_capacity(&cx.space.cold);
        gone > 0
    }
}
