//! The host's part in running drives, the operator's, and the checks on what a node does with them.

use crate::{
    Cluster, Dice, HardDisk, Shape, Trouble,
    cluster::{Happening, Life},
    disk::path_of,
    ms, secs,
};
use oncekv_node::Event;
use oncekv_storage::disk::{Absence, DiskError, Done, DriveJob, DriveNumber, JobId, MountId, Purpose};
use oncekv_types::{DriveMetrics, DriveProblem, DriveState, RangeId};
use std::{collections::BTreeMap, ops::Range, time::Duration};

const KIB: u64 = 1 << 10;
/// By then the node has had a tick since its drive went away.
const TICKS_TO_NOTICE: u32 = 3;

/// Each node's.
#[derive(Clone, Debug)]
pub struct Drives {
    pub count: usize,
    pub capacity_bytes: u64,
    pub job_time: Range<Duration>,
    /// The host gives a job up after this long.
    pub hung_after: Duration,
    pub probe_every: Duration,
    /// The odds that a stuck job lands, at each tick once its drive works again.
    pub late_percent: u32,
}

impl Default for Drives {
    /// None, with the host's own times.
    fn default() -> Self {
        Self {
            count: 0,
            capacity_bytes: 8 << 20,
            job_time: ms(2)..ms(20),
            hung_after: secs(5),
            probe_every: secs(10),
            late_percent: 10,
        }
    }
}

impl Shape {
    pub(crate) fn draw_drives(&mut self, dice: &mut Dice) {
        self.drives = Drives {
            count: dice.pick(&[1, 2, 2, 3]),
            capacity_bytes: dice.pick(&[512, 2048, 8192]) * KIB,
            job_time: ms(1)..dice.pick(&[ms(4), ms(60)]),
            hung_after: dice.pick(&[ms(500), secs(2), secs(5)]),
            probe_every: dice.pick(&[ms(300), secs(2)]),
            late_percent: 20,
        };
        if self.drives.hung_after < secs(1) {
            self.drives.late_percent = 2;
        }
        let cold = &mut self.settings.storage.cold;
        (cold.step_bytes, cold.max_file_bytes) = (dice.pick(&[8, 32]) * KIB, dice.pick(&[16, 128]) * KIB);
        (cold.scrub_period, cold.rest) = (secs(dice.pick(&[20, 100_000])), ms(dice.pick(&[100, 1000])));
        // Few runs store enough to fill their flash.
        match dice.within(0..8) {
            0 => {}
            1..4 => (cold.sweep_above_percent, cold.sweep_to_percent) = (0, 0),
            _ => {
                let percent = (dice.pick(&[100, 200]) * KIB * 100 / self.settings.storage.capacity_bytes).max(2);
                (cold.sweep_above_percent, cold.sweep_to_percent) = (percent, percent / 2);
            }
        }
        // Fewer still fill their drives. It takes no draw, and so shifts no others.
        if cold.max_file_bytes > cold.step_bytes * 2 {
            cold.refill_below_percent = 100;
        }
    }
}

fn away(cause: &str) -> Done {
    Done::Failed(DiskError::Away(cause.into()))
}

impl Cluster {
    pub fn bays(&self) -> Range<usize> {
        0..self.shape.drives.count
    }

    pub(crate) fn blank_drives(&mut self) -> Vec<HardDisk> {
        self.bays().map(|_| self.blank_drive()).collect()
    }

    pub fn blank_drive(&mut self) -> HardDisk {
        HardDisk::blank(self.dice.within(1..u64::MAX))
    }

    /// As the node reports them.
    pub fn drives(&self, node: usize) -> Vec<DriveMetrics> {
        self.metrics(node).disk.drives().into()
    }

    /// Whatever is wrong at the path stays so. Returns the drive that was there.
    pub fn swap_drive(&mut self, node: usize, bay: usize, drive: HardDisk) -> HardDisk {
        self.end_mount(node, bay, Absence::Unlabelled);
        std::mem::replace(&mut self.machines[node].media().drives[bay], drive)
    }

    /// The same, for one that lacks what this one had.
    pub fn lose_drive(&mut self, node: usize, bay: usize, drive: HardDisk) -> HardDisk {
        let mut media = self.machines[node].media();
        media.has_lost_a_drive = true;
        // A drive from an earlier flash is another folder's.
        media.has_met_other_drives |= drive.taken_by.is_some_and(|lineage| lineage != media.lineage);
        drop(media);
        self.swap_drive(node, bay, drive)
    }

    /// `None` ends the trouble.
    pub fn trouble_drive(&mut self, node: usize, bay: usize, trouble: Option<Trouble>) {
        tracing::info!("drive {bay} of n{node}: {trouble:?}");
        self.machines[node].bays()[bay].trouble = trouble;
    }

    fn end_mount(&mut self, node: usize, bay: usize, absence: Absence) {
        let bay = &mut self.machines[node].bays()[bay];
        (bay.mount, bay.probe_at) = (Err(absence), self.now + self.shape.drives.probe_every);
        bay.absent_since.get_or_insert(self.now);
    }

    /// Call at each of the node's ticks.
    pub(crate) fn watch_drives(&mut self, node: usize) {
        for bay in self.bays() {
            self.land_stuck_job(node, bay);
            if self.probe(node, bay) {
                // After the node's tick.
                self.after(ms(20), move |cluster| cluster.tend_drive(node, bay));
            }
            let (machine, number) = (&self.machines[node], self.mounted_number(node, bay));
            let it = &mut machine.bays()[bay];
            it.last_number = number.or(it.last_number);
            it.absent_ticks = if it.mount.is_err() && it.is_watched { it.absent_ticks + 1 } else { 0 };
            if it.absent_ticks > 0 {
                it.absent_since.get_or_insert(self.now);
            }
            // The node may then have taken it for lost. Its clock may run fast.
            if it.absent_since.is_some_and(|since| self.now - since > machine.settings.repair_after.mul_f64(0.8)) {
                machine.media().has_lost_a_drive = true;
            }
        }
    }

    /// Returns whether one was due.
    fn probe(&mut self, node: usize, bay: usize) -> bool {
        let it = &mut self.machines[node].bays()[bay];
        if !it.is_watched || self.now < it.probe_at {
            return false;
        }
        it.probe_at = self.now + self.shape.drives.probe_every;
        // A probe may be answered from a cache, though the drive hangs.
        let is_hidden = it.trouble == Some(Trouble::Hangs) && it.mount.is_ok() && self.dice.chance(70);
        it.mount = match it.absence().filter(|_| !is_hidden) {
            Some(absence) => Err(absence),
            None => Ok(it.mount.clone().unwrap_or_else(|_| MountId(self.dice.within(0..u64::MAX)))),
        };
        true
    }

    fn land_stuck_job(&mut self, node: usize, bay: usize) {
        let mut bays = self.machines[node].bays();
        let percent = if self.calm { 100 } else { self.shape.drives.late_percent };
        if bays[bay].trouble == Some(Trouble::Hangs) || bays[bay].stuck.is_empty() || !self.dice.chance(percent) {
            return;
        }
        let (id, job) = bays[bay].stuck.remove(0);
        drop(bays);
        let mut media = self.machines[node].media();
        let Some(at) = media.drives.iter().position(|drive| drive.label.id == id) else { return };
        tracing::info!("a job lands late on drive {at} of n{node}: {:.120}", format!("{job:?}"));
        self.coverage.hit("drive: a write lands late");
        let label = media.drives[at].label;
        media.drives[at].interrupt(&mut self.dice, &job);
        let is_labelled_anew = media.drives[at].label != label;
        drop(media);
        if is_labelled_anew {
            self.end_mount(node, at, Absence::Unlabelled);
        }
    }

    /// Does what the status tells an operator to.
    fn tend_drive(&mut self, node: usize, bay: usize) {
        if !self.machines[node].is_up() {
            return;
        }
        let here = Vec::from_iter(self.drives(node).into_iter().filter(|drive| drive.path == path_of(bay)));
        for drive in &here {
            self.coverage.add("drive: KiB live, at each probe", drive.live_bytes >> 10);
            self.coverage
                .add("drive: away with values", (drive.state == DriveState::Away && drive.live_bytes > 0).into());
            self.coverage
                .add("drive: lost with values", (drive.state == DriveState::Lost && drive.live_bytes > 0).into());
        }
        if here.iter().all(|drive| drive.state == DriveState::Up) {
            self.machines[node].bays()[bay].absent_since = None;
        }
        let has = |problem| here.iter().any(|drive| drive.problem.as_ref() == Some(&problem));
        let (is_foreign, is_duplicate) = (has(DriveProblem::Foreign), has(DriveProblem::Duplicate));
        let machine = &self.machines[node];
        // Otherwise the node has yet to see what is there now.
        let is_current = machine.bays()[bay].mount.is_ok() && {
            let drives = &machine.media().drives;
            let copies = drives.iter().filter(|it| it.label.id == drives[bay].label.id).count();
            drives[bay].is_taken() || (is_duplicate && copies > 1)
        };
        if (is_foreign || is_duplicate) && is_current && self.dice.chance(30) {
            let media = machine.media();
            let is_provoked = if is_foreign { !media.knows_its_files() } else { media.has_lost_a_drive };
            assert!(is_provoked, "own drive refused: n{node} says {here:?}");
            drop(media);
            tracing::info!("drive {bay} of n{node} is erased");
            self.coverage.hit(if is_foreign { "drive: another folder's erased" } else { "drive: a duplicate erased" });
            let blank = self.blank_drive();
            self.swap_drive(node, bay, blank);
        }
    }

    /// For a drive that has been taken off the list. Returns whether the node has let it go, and it is gone.
    pub fn pull_drive_if_empty(&mut self, node: usize, bay: usize) -> bool {
        let is_off_the_list = self.machines[node].is_up() && !self.machines[node].bays()[bay].is_listed;
        if !is_off_the_list || self.drives(node).iter().any(|drive| drive.is_leaving || drive.path == path_of(bay)) {
            return false;
        }
        tracing::info!("drive {bay} of n{node} is pulled");
        self.coverage.hit("drive: emptied and pulled");
        let blank = self.blank_drive();
        self.swap_drive(node, bay, blank);
        self.machines[node].bays()[bay].absent_since = None;
        true
    }

    pub(crate) fn begin_on_drive(&mut self, life: Life, id: JobId, mount: MountId, job: DriveJob) {
        let (node, bay) = (life.node, self.machines[life.node].bay_of(mount));
        bay.into_iter().for_each(|bay| self.check_drive_job(node, bay, &job));
        self.process(life).expect("it has just asked").drive_jobs.insert(id, (mount, job));
        let time = self.dice.spread(self.shape.drives.job_time.clone());
        let began = self.now;
        self.after(time, move |cluster| cluster.perform_on_drive(life, id, began));
    }

    fn perform_on_drive(&mut self, life: Life, id: JobId, began: Duration) {
        let Some(&(mount, _)) = self.process(life).and_then(|process| process.drive_jobs.get(&id)) else { return };
        let (node, bay) = (life.node, self.machines[life.node].bay_of(mount));
        let hangs = bay.is_some_and(|bay| self.machines[node].bays()[bay].trouble == Some(Trouble::Hangs));
        if hangs && self.now - began < self.shape.drives.hung_after {
            return self.after(ms(50), move |cluster| cluster.perform_on_drive(life, id, began));
        }
        let (_, job) = self.process(life).and_then(|it| it.drive_jobs.remove(&id)).expect("it was just found");
        let done = bay.map_or(away("its mount has ended"), |bay| self.run_on_drive(node, bay, job));
        self.coverage.add("drive: a job fails", matches!(done, Done::Failed(DiskError::Away(_))).into());
        self.coverage.add("drive: no room for a write", matches!(done, Done::Failed(DiskError::Full)).into());
        self.plan(self.now, Happening::Tell(life, Box::new(Event::Disk { id, done })));
    }

    fn run_on_drive(&mut self, node: usize, bay: usize, job: DriveJob) -> Done {
        let machine = &mut self.machines[node];
        let (trouble, absence, room_bytes) = {
            let it = &machine.bays()[bay];
            (it.trouble, it.absence(), it.room_bytes)
        };
        if !job.only_reads() {
            machine.changed_at = self.now;
        }
        if let Some(absence) = absence {
            if trouble != Some(Trouble::Unmounted) {
                self.abandon_on_drive(node, bay, job);
            }
            self.end_mount(node, bay, absence);
            return away("it is in trouble");
        }
        let is_for_client = matches!(job, DriveJob::Read { purpose, .. } if purpose != Purpose::Background);
        if trouble == Some(Trouble::Busy) && is_for_client && self.dice.chance(50) {
            return away("it is busy");
        }
        self.coverage.hit(match &job {
            DriveJob::Read { .. } if is_for_client => "drive: read for a client",
            DriveJob::Read { .. } => "drive: read",
            DriveJob::Append(_) => "drive: append",
            DriveJob::Refill { runs, .. } if runs.is_empty() => "drive: lengthen a file",
            DriveJob::Refill { .. } => "drive: refill",
            DriveJob::Remove(_) => "drive: remove a file",
            DriveJob::Zero(_) => "drive: zero",
            DriveJob::List => "drive: list",
            DriveJob::Check => "drive: check",
            DriveJob::SetLabel(_) => "drive: label",
        });
        let done = machine.media().drives[bay].perform(&job, room_bytes);
        if let Done::Failed(DiskError::Away(cause)) = &done {
            self.end_mount(node, bay, Absence::Failed(cause.clone()));
        }
        done
    }

    /// Nobody waits for the job any more.
    fn abandon_on_drive(&mut self, node: usize, bay: usize, job: DriveJob) {
        let machine = &self.machines[node];
        let (bay, drive) = (&mut machine.bays()[bay], &mut machine.media().drives[bay]);
        match bay.trouble {
            _ if job.only_reads() => {}
            Some(Trouble::Hangs) => bay.stuck.push((drive.label.id, job)),
            Some(Trouble::Unmounted) => {}
            _ => drive.interrupt(&mut self.dice, &job),
        }
    }

    pub(crate) fn abandon_drive_jobs(&mut self, node: usize, jobs: impl Iterator<Item = (MountId, DriveJob)>) {
        for (mount, job) in jobs {
            if let Some(bay) = self.machines[node].bay_of(mount) {
                self.coverage.add("drive: a crash in a write", matches!(job, DriveJob::Append(_)).into());
                self.abandon_on_drive(node, bay, job);
            }
        }
    }

    fn check_drive_job(&mut self, node: usize, bay: usize, job: &DriveJob) {
        if job.only_reads() {
            return;
        }
        let (machine, mut media) = (&self.machines[node], self.machines[node].media());
        let (lineage, may_forget) = (media.lineage, !media.knows_its_files());
        let taken_by = *media.drives[bay].taken_by.get_or_insert(lineage);
        let is_free = media.drives[bay].label.owner.is_none();
        assert!(taken_by == lineage || is_free, "foreign drive: n{node} changes another folder's, with {job:?}");
        media.drives[bay].taken_by = Some(lineage);
        match job {
            DriveJob::Append(run) => {
                let (file, offset_bytes) = (run.region.file, run.region.offset_bytes);
                let number = media.drives[bay].label.owner.map(|owner| owner.number);
                assert_eq!(file.segment().and_then(|it| it.drive()), number, "contract: {file} goes to another drive");
                let len_bytes = media.drives[bay].len_bytes(file);
                let is_at_end = len_bytes.is_none_or(|len_bytes| offset_bytes >= len_bytes.max(1));
                assert!(is_at_end, "cold block written: n{node} writes at {offset_bytes} of {file}, of {len_bytes:?}");
                let name = (media.drives[bay].label.id, file);
                let is_new = offset_bytes > 0 || media.cold_files_made.insert(name);
                assert!(is_new || may_forget, "number used again: n{node} makes {file} a second time");
            }
            DriveJob::Remove(_) | DriveJob::Zero(_) | DriveJob::Refill { .. } => {
                let is_salvaging = machine.process.as_ref().is_some_and(|it| it.node.may_have_unlisted_values());
                assert!(!is_salvaging, "last copy at risk: n{node} asks for {job:?}, though its index has lost rows");
            }
            _ => {}
        }
    }

    fn mounted_number(&self, node: usize, bay: usize) -> Option<DriveNumber> {
        let machine = &self.machines[node];
        let is_mounted = machine.bays()[bay].mount.is_ok();
        is_mounted.then(|| machine.media().drives[bay].label.owner)?.map(|owner| owner.number)
    }

    /// One that has been away with values for long enough to be noticed. One that is lost counts only if the range's
    /// records point to it, whatever the node makes of those.
    fn missed_drive(&self, node: usize, range: RangeId) -> Option<usize> {
        let machine = &self.machines[node];
        let (absent, present): (Vec<_>, Vec<_>) =
            self.bays().partition(|&bay| machine.bays()[bay].absent_ticks >= TICKS_TO_NOTICE);
        let is_awaited = |drive: &DriveMetrics| drive.live_bytes > 0 && drive.state != DriveState::Lost;
        let is_present = |number| {
            let last_number = |bay: usize| machine.bays()[bay].last_number;
            present.iter().any(|&bay| [last_number(bay), self.mounted_number(node, bay)].contains(&Some(number)))
        };
        let needs_another = || machine.process.iter().flat_map(|it| it.node.drives_of(range)).any(|it| !is_present(it));
        let awaited =
            absent.iter().find(|&&bay| self.drives(node).iter().any(|it| it.path == path_of(bay) && is_awaited(it)));
        awaited.or_else(|| absent.first().filter(|_| needs_another())).copied()
    }

    /// `None` unless a drive is away.
    pub(crate) fn claims(&self, node: usize) -> Option<BTreeMap<RangeId, u64>> {
        let machine = &self.machines[node];
        let is_away = machine.bays().iter().any(|bay| bay.absent_ticks >= TICKS_TO_NOTICE);
        machine.process.as_ref().filter(|_| is_away).map(|it| it.node.sound_replies())
    }

    /// Since the `earlier` claims, no replica may have said that it lacks nothing, while a drive with values is away.
    pub(crate) fn check_claims(&self, node: usize, earlier: &BTreeMap<RangeId, u64>) {
        let is_new = |(range, count): &(RangeId, u64)| count > earlier.get(range).unwrap_or(&0);
        let mut new = self.claims(node).into_iter().flatten().filter(is_new);
        if let Some(bay) = new.find_map(|(range, _)| self.missed_drive(node, range)) {
            panic!("false claim: n{node} says that it is whole, while its drive {bay} is away with values");
        }
    }

    pub(crate) fn end_drive_troubles(&mut self, node: usize) {
        for bay in self.machines[node].bays().iter_mut() {
            (bay.trouble, bay.room_bytes) = (None, bay.capacity_bytes);
        }
    }
}
