//! Which drives the node has, where each is, and what room they have together.
//!
//! A drive is known by its label, not by its path. A blank one at a listed path is taken into use, and one of another
//! folder is left alone.

use super::{
    Context,
    account::{Account, Removal},
};
use crate::{
    ColdSettings,
    disk::{Absence, Disk, Drive, DriveNumber, Label, MountId, SegmentId},
    model::{KnownDrive, KnownDrives},
    read::DriveReads,
    space::{ColdFiles, Segments, State},
};
use oncekv_types::{DriveMetrics, DriveProblem, DriveState, Moment};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// With less of the drives free, their dead space is needed.
pub const SHORT_PERCENT: u64 = 5;

/// What the cluster has decided.
#[derive(Clone, Copy, Debug, Default)]
pub struct DrivePolicy {
    /// False until the node has set a policy. Until then no drive is taken into use.
    pub is_allowed: bool,
    /// Whether each range has another node to repair its values from.
    pub has_peers: bool,
    /// Whether each range in which the flash may have lost something is being served by the others.
    pub is_covered: bool,
    /// A drive that has been away this long is lost, and so is one that has come and gone for this long. With `None` it is waited for.
    pub lost_after: Option<Duration>,
}

pub struct Drives {
    pub policy: DrivePolicy,
    folder: u64,
    /// Until it has had a drive, its checkpoints say nothing of any.
    has_had_one: bool,
    pub(super) accounts: Vec<Account>,
    /// As of the last look.
    paths: Vec<Drive>,
    watched: BTreeSet<String>,
}

/// Of the drives that take blobs just now.
#[derive(Clone, Copy, Default)]
pub struct DriveRoom {
    pub drives: u64,
    pub free_bytes: u64,
    vacant_bytes: u64,
    /// Whether any is refilling a file.
    has_holes: bool,
    /// What live blobs may still fill.
    pub spare_bytes: i64,
    /// One of each drive's.
    unit_bytes: u64,
}

impl DriveRoom {
    /// For blobs that they don't have yet.
    pub fn for_new_bytes(&self) -> u64 {
        if self.has_holes { self.spare_bytes.max(0) as u64 } else { self.appendable_bytes() }
    }

    /// The same, without their dead blocks. Enough stays free to copy a file of each drive.
    pub fn appendable_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.unit_bytes / 2 * 3).min(self.spare_bytes.max(0) as u64)
    }

    /// Whether hardly any space is free for those, though live blobs don't fill them.
    pub fn is_exhausted(&self) -> bool {
        self.spare_bytes > 0 && self.free_bytes < self.unit_bytes * 2
    }

    pub fn is_short(&self) -> bool {
        self.free_bytes < self.unit_bytes * 64 / 100 * SHORT_PERCENT
    }

    /// Whether less than this would be free, even once the empty files had gone.
    pub fn is_below(&self, percent: u64) -> bool {
        self.free_bytes + self.vacant_bytes < self.unit_bytes * 64 / 100 * percent
    }

    /// Whether refills won't do, since they free nothing.
    pub fn needs_copying(&self) -> bool {
        self.free_bytes + self.vacant_bytes < self.unit_bytes / 4 * 9
    }
}

impl Drives {
    /// `folder` is the disk's number. It still tells which drives are the node's once damage has taken the checkpoint.
    pub fn load(known: Option<KnownDrives>, files: &ColdFiles, folder: u64, now: Moment) -> Self {
        let has_had_one = known.is_some() || files.live_bytes() > 0;
        let (folder, mut drives) = known.map_or((folder, Vec::new()), |known| (known.folder, known.drives));
        for (number, _) in files.iter().filter(|(_, files)| files.totals().live > 0) {
            if drives.iter().all(|drive| drive.number != number) {
                drives.push(KnownDrive::new(number));
            }
        }
        let accounts = drives.into_iter().map(|known| Account::new(known, now)).collect();
        let (policy, paths, watched) = Default::default();
        Self { policy, folder, has_had_one, accounts, paths, watched }
    }

    pub fn to_save(&self) -> Option<KnownDrives> {
        let drives = self.accounts.iter().map(Account::to_save).collect();
        self.has_had_one.then_some(KnownDrives { folder: self.folder, drives })
    }

    pub fn on_checkpoint(&mut self, saved: Option<&KnownDrives>) {
        for account in &mut self.accounts {
            let is_it = |it: &&KnownDrive| (it.number, it.id) == (account.known.number, account.known.id);
            account.saved = saved.and_then(|saved| saved.drives.iter().find(is_it)).cloned();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    pub fn get(&self, number: DriveNumber) -> Option<&Account> {
        self.accounts.iter().find(|drive| drive.known.number == number)
    }

    /// For one that has a job under way.
    pub fn get_mut(&mut self, number: DriveNumber) -> &mut Account {
        self.accounts.iter_mut().find(|drive| drive.known.number == number).expect("it is kept until its jobs end")
    }

    pub fn mounts(&self) -> BTreeMap<DriveNumber, MountId> {
        self.accounts.iter().filter_map(|drive| Some((drive.known.number, drive.mount?.id))).collect()
    }

    pub fn mounts_up(&self) -> impl Iterator<Item = MountId> {
        self.accounts.iter().filter(|drive| drive.state() == DriveState::Up).filter_map(|drive| Some(drive.mount?.id))
    }

    /// Looks at what is mounted. Returns whether a drive has been lost.
    pub fn look(&mut self, disk: &dyn Disk, cx: &mut Context) -> bool {
        let wanted =
            BTreeSet::from_iter(self.accounts.iter().map(|it| it.known.path.clone()).filter(|it| !it.is_empty()));
        wanted.symmetric_difference(&self.watched).for_each(|path| disk.watch_drive(path, wanted.contains(path)));
        (self.watched, self.paths) = (wanted, disk.drives());
        (0..self.accounts.len()).for_each(|at| self.find(at, cx));
        // Until then a drive may only seem to be missing.
        if self.paths.iter().any(|path| path.mount == Err(Absence::Unseen)) {
            return false;
        }
        let lost = |drives: &Self| drives.accounts.iter().filter(|drive| drive.known.is_lost).count();
        let lost_before = lost(self);
        if self.policy.is_allowed {
            (0..self.paths.len()).for_each(|at| self.take_into_use(at, cx));
        }
        for drive in &mut self.accounts {
            let is_overdue = self.policy.lost_after.is_some_and(|after| cx.now - drive.away_since >= after);
            if (is_overdue && drive.mount.is_none()) || drive.lapses.are_too_many() {
                drive.lose(cx);
            }
        }
        let has_lost_one = lost(self) > lost_before;
        self.forget_emptied(cx);
        has_lost_one
    }

    fn find(&mut self, at: usize, cx: &mut Context) {
        let account = &self.accounts[at];
        let is_another = |label: &Label| self.accounts.iter().any(|other| other.known.id == Some(label.id));
        let is_it = |label: &Label| {
            account.known.has_label(label, self.folder) && (account.known.id.is_some() || !is_another(label))
        };
        let found = self.paths.iter().filter_map(|path| Some((path, *path.mount.as_ref().ok()?)));
        // Of a drive and its copy, the one in use stays so, unless only the other is listed.
        let found = found.filter(|(_, mount)| is_it(&mount.label)).min_by_key(|(path, mount)| {
            (!path.is_listed, account.mount.is_none_or(|last| last.id != mount.id), path.path != account.known.path)
        });
        let path = found.map(|(path, _)| path).or(self.paths.iter().find(|path| path.path == account.known.path));
        let is_unseen = self.paths.iter().any(|path| path.mount == Err(Absence::Unseen));
        let problem = match path {
            _ if found.is_some() && account.lapses.are_too_many() => DriveProblem::Failed("it keeps going away".into()),
            _ if found.is_some() || is_unseen => DriveProblem::Starting,
            Some(path) => self.problem_at(path),
            None => DriveProblem::Unlabelled,
        };
        let account = &mut self.accounts[at];
        (account.problem, account.is_leaving) = (problem, path.is_none_or(|path| !path.is_listed));
        account.set_mount(found.map(|(_, mount)| mount), self.policy.lost_after, cx.now);
        account.note_capacity(&cx.space.cold);
        if let Some((path, mount)) = found
            && (account.known.path != path.path || account.known.id.is_none())
        {
            (account.known.path, account.known.id) = (path.path.clone(), Some(mount.label.id));
            cx.checkpoints.request();
        }
    }

    /// What a drive would be told that is expected there, and is not.
    fn problem_at(&self, path: &Drive) -> DriveProblem {
        let Some(mount) = path.mount.as_ref().ok() else {
            return match &path.mount {
                Err(Absence::Unlabelled) => DriveProblem::Unlabelled,
                Err(Absence::Failed(cause)) => DriveProblem::Failed(cause.clone()),
                _ => DriveProblem::Starting,
            };
        };
        match self.accounts.iter().find(|drive| drive.known.has_label(&mount.label, self.folder)) {
            _ if mount.label.owner.is_some_and(|owner| owner.folder != self.folder) => DriveProblem::Foreign,
            Some(drive) if drive.mount.is_some_and(|own| own.id != mount.id) => DriveProblem::Duplicate,
            Some(_) => DriveProblem::Replaced,
            None if path.is_listed => DriveProblem::Starting,
            None => DriveProblem::Replaced,
        }
    }

    /// If the path has a blank drive, or one of this folder's that it has forgotten.
    fn take_into_use(&mut self, at: usize, cx: &mut Context) {
        let path = &self.paths[at];
        let Some(&mount) = path.mount.as_ref().ok().filter(|_| self.problem_at(path) == DriveProblem::Starting) else {
            return;
        };
        // Nothing says which names a forgotten drive has used under its number, so it gets the next that is free.
        let last = mount.label.owner.map(|owner| owner.number).or(self.accounts.iter().map(|it| it.known.number).max());
        let first = last.map_or(0, |last| (last.0 % DriveNumber::COUNT + 1) % DriveNumber::COUNT);
        let mut numbers = (first..DriveNumber::COUNT).chain(0..first).map(DriveNumber);
        let Some(number) = numbers.find(|&number| self.get(number).is_none()) else { return };
        tracing::info!(path = path.path, "a drive is taken into use");
        let replaced = self.accounts.iter_mut().filter(|it| it.known.path == path.path && it.mount.is_none());
        replaced.for_each(|drive| drive.lose(cx));
        let (id, path) = (Some(mount.label.id), path.path.clone());
        self.accounts.push(Account::new(KnownDrive { id, path, ..KnownDrive::new(number) }, cx.now));
        self.has_had_one = true;
        self.find(self.accounts.len() - 1, cx);
        cx.checkpoints.request();
    }

    /// Those that nothing refers to, and that are not expected back.
    fn forget_emptied(&mut self, cx: &mut Context) {
        let is_done_with = |drive: &mut Account| {
            let totals = cx.space.cold.totals(drive.known.number);
            let is_replaced = drive.state() == DriveState::Lost && drive.problem == DriveProblem::Replaced;
            totals.live + totals.busy == 0 && !drive.has_jobs() && (drive.is_leaving || is_replaced)
        };
        for drive in Vec::from_iter(self.accounts.extract_if(.., is_done_with)) {
            tracing::info!(path = drive.known.path, "a drive that has left holds nothing that the node needs");
            *cx.space.cold.on_mut(drive.known.number) = Segments::default();
            cx.checkpoints.request();
        }
    }

    pub fn tend(&mut self, removal: Removal, cx: &mut Context) {
        self.accounts.iter_mut().for_each(|drive| drive.tend(self.folder, removal, self.policy.has_peers, cx));
    }

    /// Whether any is away or lost, and not just about to be up. So is a listed one that it can't use, as after a loss of the flash.
    pub fn lack_one(&self, now: Moment) -> bool {
        self.accounts.iter().any(|drive| drive.state() != DriveState::Up && !drive.is_starting(now))
            || (self.policy.is_allowed
                && self.unused_paths().any(|path| self.problem_at(path) != DriveProblem::Starting))
    }

    pub fn are_starting(&self, now: Moment) -> bool {
        self.accounts.iter().any(|drive| drive.is_starting(now))
    }

    pub fn room(&self, files: &ColdFiles, settings: &ColdSettings) -> DriveRoom {
        let add = |room: DriveRoom, drive: &Account| DriveRoom {
            drives: room.drives + 1,
            free_bytes: room.free_bytes + drive.free_bytes(files, settings),
            has_holes: room.has_holes || drive.refill.is_some(),
            vacant_bytes: room.vacant_bytes + drive.vacant_bytes(files),
            spare_bytes: room.spare_bytes + drive.usable_bytes(settings) as i64 - drive.live_bytes(files) as i64,
            unit_bytes: room.unit_bytes + drive.unit_bytes(settings),
        };
        self.accounts.iter().filter(|drive| drive.takes_blobs()).fold(DriveRoom::default(), add)
    }

    /// Whether some are ahead of the flash, and so use none of their dead space, while live blobs have filled the others.
    pub fn are_full_but_for_those_ahead(&self, files: &ColdFiles, settings: &ColdSettings) -> bool {
        let mut others = self.accounts.iter().filter(|drive| drive.takes_blobs() && !drive.known.is_ahead).peekable();
        self.accounts.iter().any(|drive| drive.known.is_ahead)
            && others.peek().is_some()
            && others.all(|drive| drive.live_bytes(files) >= drive.usable_bytes(settings))
    }

    /// What live blobs may fill on those that stay, even if they are away.
    pub fn usable_bytes(&self, settings: &ColdSettings) -> u64 {
        let staying = self.accounts.iter().filter(|drive| !drive.is_leaving && drive.state() != DriveState::Lost);
        staying.map(|drive| drive.usable_bytes(settings)).sum()
    }

    /// With those that a drive which leaves has yet to hand over. Those of a lost drive count once they are repaired.
    pub fn live_bytes(&self, files: &ColdFiles) -> u64 {
        let not_lost = self.accounts.iter().filter(|drive| drive.state() != DriveState::Lost);
        not_lost.map(|drive| files.totals(drive.known.number)).map(|totals| (totals.live - totals.stuck) as u64).sum()
    }

    /// Live, on lost drives and in files that have gone.
    pub fn lost_bytes(&self, files: &ColdFiles) -> u64 {
        files.live_bytes() - self.live_bytes(files)
    }

    pub fn has_lost(&self, id: SegmentId, files: &ColdFiles) -> bool {
        id.drive().and_then(|number| self.get(number)).is_some_and(|drive| drive.state() == DriveState::Lost)
            || files.get(id).is_some_and(|file| file.state == State::Gone)
    }

    /// Whether its live bytes are among the [`Drives::unreachable_bytes`].
    pub fn is_unreachable(&self, id: SegmentId, files: &ColdFiles) -> bool {
        id.drive().is_some_and(|number| {
            self.get(number).is_none_or(|drive| drive.state() != DriveState::Up)
                || files.get(id).is_some_and(|file| matches!(file.state, State::Gone | State::Doubted))
        })
    }

    /// Live, on those that are away.
    pub fn away_bytes(&self, files: &ColdFiles) -> u64 {
        let away = self.accounts.iter().filter(|drive| drive.is_away());
        away.map(|drive| files.totals(drive.known.number)).map(|totals| (totals.live - totals.stuck) as u64).sum()
    }

    /// Live, and not known to be readable.
    pub fn unreachable_bytes(&self, files: &ColdFiles) -> u64 {
        let bytes = |drive: &Account| match (drive.state(), files.totals(drive.known.number)) {
            (DriveState::Up, totals) => totals.stuck + totals.doubted,
            (DriveState::Away | DriveState::Lost, totals) => totals.live,
        };
        self.accounts.iter().map(bytes).sum::<i64>() as u64
    }

    /// Those that are listed, and at which it has no drive of its own.
    fn unused_paths(&self) -> impl Iterator<Item = &Drive> {
        self.paths.iter().filter(|path| path.is_listed && self.accounts.iter().all(|it| it.known.path != path.path))
    }

    /// One of those that may have values all the same, as after a loss of the flash. Only a blank label says that it has none.
    pub(super) fn path_out_of_reach(&self) -> Option<&str> {
        let may_have_values = |path: &&Drive| !path.mount.as_ref().is_ok_and(|mount| mount.label.owner.is_none());
        self.unused_paths().find(may_have_values).map(|path| &*path.path)
    }

    /// `None` if the node has no drives, or may not speak of them yet.
    pub fn metrics(&self, files: &ColdFiles, reads: &BTreeMap<DriveNumber, DriveReads>) -> Option<Vec<DriveMetrics>> {
        let busy_ms = |path: &str| self.paths.iter().find(|it| it.path == path).map_or(0, |it| it.busy.as_millis());
        let known = self.accounts.iter().map(|drive| {
            let reads = reads.get(&drive.known.number).copied().unwrap_or_default();
            DriveMetrics {
                path: drive.known.path.clone(),
                state: drive.state(),
                problem: (drive.state() != DriveState::Up).then(|| drive.problem.clone()),
                is_leaving: drive.is_leaving,
                capacity_bytes: drive.known.capacity_bytes,
                used_bytes: drive.used_bytes(files),
                live_bytes: files.totals(drive.known.number).live as u64,
                read_bytes_total: reads.bytes,
                written_bytes_total: drive.written_bytes_total,
                busy_ms_total: busy_ms(&drive.known.path) as u64,
                errors_total: drive.errors_total + reads.errors,
            }
        });
        let unused = self.unused_paths().map(|path| DriveMetrics {
            path: path.path.clone(),
            problem: Some(self.problem_at(path)),
            ..DriveMetrics::default()
        });
        let mut all = Vec::from_iter(known.chain(unused));
        all.sort_by(|a, b| a.path.cmp(&b.path));
        (!all.is_empty() && (self.policy.is_allowed || !self.is_empty())).then_some(all)
    }
}

impl Account {
    fn lose(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.known.is_lost, true) {
            tracing::error!(path = self.known.path, "a drive is lost; its values will be repaired from peers");
            cx.checkpoints.request();
        }
    }

    pub fn is_away(&self) -> bool {
        self.state() == DriveState::Away
    }
}
