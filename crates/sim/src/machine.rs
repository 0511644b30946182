//! A machine: its disk and clock, and the ways in which its process starts and ends.

use crate::{
    Cluster, Media,
    cluster::{Happening, Life},
    disk::{Bay, SimDisk},
    ms,
    process::Process,
    secs,
};
use oncekv_node::{Event, MachineTime, Node, Now, Settings, Start};
use oncekv_storage::disk::{Disk, DiskError, DriveJob, Job, MountId};
use oncekv_types::{BootId, FolderId, FolderTag, Formats, Moment, NodeId};
use std::{ops::Range, sync::Arc, time::Duration};

/// Where the wall clocks start.
pub(crate) const UNIX_MS: u64 = 1_800_000_000_000;

/// A loop takes no turn until the last has been paid for. So it answers later the more it is given, and can be full.
#[derive(Clone, Copy, Default)]
pub struct LoopCosts {
    /// For each turn. It stands for the work of other ranges' clients.
    pub turn: Duration,
    /// For each request, call and entry that the turn takes.
    pub item: Duration,
}

pub struct Machine {
    pub settings: Settings,
    /// How long a job takes.
    pub disk_time: Range<Duration>,
    /// The most that its disk writes a second, and until when earlier writes keep it busy.
    disk_bytes_per_s: Option<u64>,
    disk_busy_until: Duration,
    /// What its loop's work costs. By default, nothing.
    pub loop_costs: LoopCosts,
    /// No job ends before then.
    pub stalled_until: Duration,
    /// The same for the jobs that only read.
    pub reads_hang_until: Duration,
    /// The next write or commit fails, and part of it is lost for good.
    pub fail_next_sync: bool,
    /// A sync is to fail, or its file system has been filled, so this process may end with an error.
    pub may_fail: bool,
    /// The next start is killed after this many changes to the disk.
    pub fuse: Option<u32>,
    pub wall_skew_ms: i64,
    /// It is meant to be down, so nothing restarts it.
    pub held_down: bool,
    /// It is down for good.
    pub destroyed: bool,
    /// An operator has forgotten it, and it has not started since.
    pub forgotten: bool,
    /// An operator has at some time asked for that.
    pub(crate) may_be_dismissed: bool,
    /// All that it has started on.
    pub(crate) folders: std::collections::BTreeSet<FolderId>,
    /// Why its release was refused, when it last tried to start or ended.
    pub refusal: Option<oncekv_types::Unsupported>,
    /// Another machine has been given its name. It may be running all the same.
    pub displaced: bool,
    /// When a job last changed its disk.
    pub(crate) changed_at: Duration,
    pub(crate) id: NodeId,
    pub(crate) disk: Arc<SimDisk>,
    pub(crate) powered: bool,
    /// When its power was last cut.
    booted_at: Duration,
    pub(crate) process: Option<Process>,
}

impl Machine {
    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    /// Whether it is the machine that should run under its name.
    pub fn is_in_service(&self) -> bool {
        !self.destroyed && !self.displaced
    }

    /// Whether a change to its disk is under way.
    pub fn is_busy(&self) -> bool {
        self.process.iter().any(|process| {
            process.jobs.values().any(|job| !matches!(job, Job::Read(_) | Job::Relink))
                || process.drive_jobs.values().any(|(_, job)| !matches!(job, DriveJob::Read { .. } | DriveJob::Check))
        })
    }

    pub fn bay_being_written(&self) -> Option<usize> {
        let mut jobs = self.process.iter().flat_map(|process| process.drive_jobs.values());
        let (mount, _) = jobs.find(|(_, job)| !job.only_reads())?;
        self.bay_of(*mount)
    }

    pub fn cap_disk(&mut self, bytes_per_s: Option<u64>) {
        self.disk_bytes_per_s = bytes_per_s;
    }

    pub(crate) fn is_capped(&self) -> bool {
        self.disk_bytes_per_s.is_some()
    }

    /// How long the cap holds the job up.
    pub(crate) fn throttle(&mut self, now: Duration, job: &Job) -> Duration {
        let (Job::Write(runs), Some(bytes_per_s)) = (job, self.disk_bytes_per_s) else { return Duration::ZERO };
        let bytes: u64 = runs.iter().map(|run| run.region.len_bytes).sum();
        self.disk_busy_until = self.disk_busy_until.max(now) + secs(bytes).div_f64(bytes_per_s as f64);
        self.disk_busy_until - now
    }

    fn name_folder(&mut self) {
        let id = FolderId(self.media().id);
        self.folders.insert(id);
        self.settings.info.folder = Some(FolderTag { id, rank: Default::default() });
    }

    pub fn restore_room(&self) {
        self.media().room_bytes = self.settings.storage.capacity_bytes;
    }

    /// A fault that is over excuses no later exit.
    pub(crate) fn forget_past_faults(&mut self) {
        let is_filled = self.media().room_bytes < self.settings.storage.capacity_bytes;
        self.may_fail &= self.fail_next_sync || is_filled;
    }

    pub fn media(&self) -> std::sync::MutexGuard<'_, Media> {
        self.disk.media()
    }

    pub fn bays(&self) -> std::sync::MutexGuard<'_, Vec<Bay>> {
        self.disk.bays()
    }

    pub(crate) fn bay_of(&self, mount: MountId) -> Option<usize> {
        self.bays().iter().position(|bay| bay.mount == Ok(mount))
    }

    pub(crate) fn clocks(&self, now: Duration, since_start: Duration) -> Now {
        let unix_ms = (UNIX_MS + now.as_millis() as u64).saturating_add_signed(self.wall_skew_ms);
        Now { moment: Moment(since_start), unix_ms }
    }
}

impl Cluster {
    pub(crate) fn add_machine(&mut self) -> usize {
        let node = self.machines.len();
        let settings = self.shape.settings(node);
        let bays = self.bays().map(|_| Bay::new(self.shape.drives.capacity_bytes)).collect();
        let mut media = Media::new(settings.storage.capacity_bytes);
        (media.id, media.lineage, media.drives) = (node as u64, node as u64, self.blank_drives());
        self.machines.push(Machine {
            id: settings.info.id(),
            disk: SimDisk::new(media, bays),
            disk_time: self.shape.disk_time.clone(),
            disk_bytes_per_s: None,
            disk_busy_until: Duration::ZERO,
            loop_costs: LoopCosts::default(),
            stalled_until: Duration::ZERO,
            reads_hang_until: Duration::ZERO,
            fail_next_sync: false,
            may_fail: false,
            fuse: None,
            wall_skew_ms: 0,
            held_down: false,
            destroyed: false,
            forgotten: false,
            may_be_dismissed: false,
            folders: Default::default(),
            refusal: None,
            displaced: false,
            changed_at: Duration::ZERO,
            powered: true,
            booted_at: Duration::ZERO,
            process: None,
            settings,
        });
        self.machines[node].name_folder();
        self.network.add_node(&self.shape.conditions);
        node
    }

    pub fn epoch(&self, node: usize) -> oncekv_types::Epoch {
        self.machines[node].process.as_ref().expect("it is up").node.epoch()
    }

    pub(crate) fn draw_boot(&mut self) -> BootId {
        BootId(self.dice.within(1..u64::MAX))
    }

    /// Starts a new, empty node.
    pub fn join(&mut self) -> usize {
        let node = self.add_machine();
        self.start(node);
        node
    }

    /// The same, through a member that has not heard of `stranger`.
    pub fn join_unaware_of(&mut self, stranger: usize) -> usize {
        let (node, boot) = (self.add_machine(), self.draw_boot());
        self.launch_unaware_of(node, boot, Some(stranger));
        node
    }

    /// Does nothing if it is up.
    pub fn start(&mut self, node: usize) {
        let may_start = self.erase_if_written_off(node);
        self.machines[node].held_down = !may_start;
        if may_start && !self.machines[node].is_up() {
            if !self.machines.iter().any(Machine::is_up) {
                self.point_risks.full_stops.push(self.now);
            }
            let boot = self.draw_boot();
            self.launch(node, boot);
        }
    }

    pub(crate) fn launch(&mut self, node: usize, boot: BootId) {
        self.launch_unaware_of(node, boot, None);
    }

    fn launch_unaware_of(&mut self, node: usize, boot: BootId, stranger: Option<usize>) {
        tracing::info!("start n{node} ({}) as {boot}", self.id(node));
        let _span = tracing::error_span!("n", node).entered();
        let others = self.nodes().filter(|&other| self.id(other) != self.id(node) && !self.machines[other].displaced);
        let others = others.filter(|&other| Some(other) != stranger);
        // A member tells an empty node of all the others. Later it finds only those that run, and that it can call.
        let is_empty = self.machines[node].media().formats == Formats::default();
        let found = others.filter(|&other| match &self.machines[other] {
            machine if is_empty => machine.is_up() || !machine.forgotten,
            machine => machine.is_up() && !self.is_cut(node, other),
        });
        let known = Vec::from_iter(found.map(|other| self.machines[other].settings.info.clone()));
        let has_found_none = known.is_empty();
        let genesis = is_empty.then(|| self.genesis.clone());
        let Some(formats) = self.formats_at_start(node) else { return };
        let machine = &mut self.machines[node];
        machine.name_folder();
        machine.forget_past_faults();
        machine.bays().iter_mut().for_each(Bay::reopen);
        let fuse = machine.fuse.take();
        (machine.powered, machine.forgotten) = (true, false);
        machine.disk.set_fuse(fuse);
        let now = machine.clocks(self.now, Duration::ZERO);
        let forgotten = machine.media().forgotten.clone();
        let machine_time = Some(MachineTime {
            boot: oncekv_types::hash_bytes(node as u64, &machine.booted_at.as_nanos().to_le_bytes()),
            uptime_ms: (self.now - machine.booted_at).as_millis() as u64,
        });
        let opened = Node::open(
            machine.settings.clone(),
            machine.disk.clone(),
            Start { machine_time, machine: machine.disk.place(), boot, known, genesis, formats, forgotten },
            now,
        );
        machine.disk.set_fuse(None);
        if fuse.is_some() || opened.is_err() {
            machine.media().end_process();
        }
        match opened {
            _ if fuse.is_some() => self.restart_soon(node),
            Err(error) => self.on_fatal(node, &error),
            Ok(opened) => {
                self.epochs.push(opened.epoch());
                machine.process = Some(Process::new(opened, boot, self.now, self.dice.within(970..=1030)));
                let namesakes = self.machines.iter().filter(|other| other.id == self.machines[node].id);
                self.epochs.extend(namesakes.filter_map(|other| Some(other.process.as_ref()?.node.epoch())));
                let first_tick = self.now + self.dice.spread(ms(1)..ms(100));
                self.plan(first_tick, Happening::Tick(Life { node, boot }));
                self.wake(Life { node, boot });
                self.share_lasting_rules(node);
                if has_found_none && stranger.is_none() {
                    self.seek_member(Life { node, boot });
                }
            }
        }
    }

    /// The host goes on asking the addresses in its settings until a member answers.
    fn seek_member(&mut self, life: Life) {
        self.after(secs(1), move |cluster| {
            let node = life.node;
            let answers = |&other: &usize| {
                let machine = &cluster.machines[other];
                let is_cut = cluster.is_cut(node, other) || cluster.is_cut(other, node);
                machine.id != cluster.id(node) && machine.is_up() && !machine.displaced && !is_cut
            };
            match cluster.nodes().find(answers) {
                Some(member) => cluster.tell(life, Event::Met(cluster.machines[member].settings.info.clone())),
                None if cluster.life(node) == Some(life) => cluster.seek_member(life),
                None => {}
            }
        });
    }

    /// A host whose link keeps failing asks for the members' addresses again, at least every 30 s (`host/discovery.rs`).
    pub(crate) fn find_moved_peers(&mut self) {
        for (node, moved) in self.pairs() {
            let (Some(life), id) = (self.life(node), self.id(moved)) else { continue };
            let calls_in_vain = |old: usize| {
                let is_called = self.machines[node].process.as_ref().is_some_and(|it| it.is_linked_to(id, old));
                is_called && !self.machines[old].is_up()
            };
            let is_found = self.machines[moved].is_up() && !self.machines[moved].displaced && !self.is_cut(node, moved);
            if is_found && self.nodes().any(calls_in_vain) {
                self.tell(life, Event::Met(self.machines[moved].settings.info.clone()));
            }
        }
    }

    /// Does what the host and its supervisor would.
    pub(crate) fn on_fatal(&mut self, node: usize, error: &DiskError) {
        tracing::info!("n{node} fails: {error}");
        self.coverage.hit("node: exit on a disk error");
        let epoch = self.machines[node].process.as_ref().map(|process| process.node.epoch());
        let mut have_run_since = self.epochs.iter().skip_while(|&&other| Some(other) != epoch);
        let has_later_copy = epoch.is_some_and(|own| have_run_since.any(|&it| it != own && it.shares_folder_with(own)));
        self.end_process(node);
        let salvages = matches!(error, DiskError::IndexDamaged(_)) && self.machines[node].media().has_damaged_index();
        let has_gone_back = *error == DiskError::WentBack && (self.script.has_two_histories || has_later_copy);
        let is_provoked = salvages || has_gone_back || self.machines[node].may_fail;
        assert!(is_provoked, "unprovoked exit: n{node} ended with \"{error}\" on a sound disk");
        if salvages {
            self.coverage.hit("node: index salvaged");
            self.machines[node].media().salvage_index(&mut self.dice);
        }
        self.restart_soon(node);
    }

    /// Unless it is held down.
    pub(crate) fn restart_soon(&mut self, node: usize) {
        let delay = self.dice.spread(ms(10)..secs(1));
        self.after(delay, move |cluster| {
            if !cluster.machines[node].held_down {
                cluster.start(node);
            }
        });
    }

    pub(crate) fn end_process(&mut self, node: usize) {
        self.count_figures(node);
        self.last_cards.extend(self.life(node).map(|life| life.boot).zip(self.card(node)));
        let machine = &mut self.machines[node];
        let Some(process) = machine.process.take() else { return };
        for job in process.jobs.into_values() {
            machine.media().interrupt(&mut self.dice, job);
        }
        machine.media().end_process();
        self.abandon_drive_jobs(node, process.drive_jobs.into_values());
        process.unread.into_iter().for_each(|packet| self.drain(&packet));
        self.end_front_ends(node);
        self.abandon_calls(node);
        self.close_links(node);
    }

    /// `kill -9`. It stays down until it is started.
    pub fn kill(&mut self, node: usize) {
        tracing::info!("kill n{node}");
        self.machines[node].held_down = true;
        self.end_process(node);
    }

    /// Like [`Cluster::kill`], but its peers hear nothing, and it loses its witness and what it had not synced.
    pub fn cut_power(&mut self, node: usize) {
        tracing::info!("cut n{node}'s power");
        self.machines[node].powered = false;
        self.kill(node);
        self.machines[node].media().lose_power(&mut self.dice);
        self.machines[node].bays().iter_mut().for_each(|bay| bay.stuck.clear());
        self.machines[node].disk.drop_witness();
        self.machines[node].booted_at = self.now;
    }

    /// It is gone for good, with its disk.
    pub fn destroy(&mut self, node: usize) {
        self.cut_power(node);
        self.machines[node].destroyed = true;
    }

    /// Its peers can't tell this from [`Cluster::destroy`], but it keeps its disk and its witness.
    pub fn give_up(&mut self, node: usize) {
        self.machines[node].powered = false;
        self.kill(node);
        self.machines[node].destroyed = true;
    }

    /// Starts an empty node under a destroyed one's name.
    pub fn take_over(&mut self, node: usize) {
        self.swap_disk(node, None);
        self.resurrect(node);
    }

    /// Starts a node that was taken to be destroyed, on the disk that it had.
    pub fn resurrect(&mut self, node: usize) {
        self.machines[node].destroyed = false;
        self.start(node);
    }

    pub fn run_short_of_memory(&mut self, node: usize) {
        if let Some(life) = self.life(node) {
            self.tell(life, Event::MemoryIsShort);
        }
    }

    /// Begins a clean stop.
    pub fn stop(&mut self, node: usize) {
        tracing::info!("stop n{node}");
        self.machines[node].held_down = true;
        if let Some(life) = self.life(node) {
            self.tell(life, Event::Stop);
        }
    }

    /// The disk as a snapshot of its volume would hold it.
    pub fn image(&mut self, node: usize) -> Media {
        let mut image = self.machines[node].media().clone();
        image.end_process();
        image.lose_power(&mut self.dice);
        image
    }

    /// The disk with its witness, as in a snapshot of the whole machine. The function that it returns goes back to that.
    pub fn snapshot(&mut self, node: usize) -> impl FnOnce(&mut Self) + use<> {
        let (image, witness) = (self.image(node), self.machines[node].disk.witness());
        move |cluster| {
            cluster.swap_disk(node, Some(image));
            cluster.machines[node].disk.set_witness(witness).expect("no fuse is set");
        }
    }

    /// Kills the node, and takes its disk to another machine. The function that it returns puts the disk back to this moment,
    /// on the machine that still has its witness.
    pub fn move_away(&mut self, node: usize) -> impl FnOnce(&mut Self) + use<> {
        tracing::info!("move n{node} to another machine");
        self.kill(node);
        let (copy, disk) = (self.machines[node].media().clone(), self.machines[node].disk.clone());
        let place = disk.place();
        disk.move_to(self.dice.within(1..u64::MAX));
        move |cluster| {
            cluster.swap_disk(node, Some(copy));
            disk.move_to(place);
        }
    }

    /// Kills the node, and gives it another disk with its drives: an old image, or an empty one. The machine keeps its witnesses.
    /// Returns the disk that it had.
    pub fn swap_disk(&mut self, node: usize, image: Option<Media>) -> Media {
        tracing::info!("give n{node} an {} disk", if image.is_some() { "old" } else { "empty" });
        self.kill(node);
        let (old, mut new) = (self.image(node), image.unwrap_or_else(|| self.empty_disk()));
        new.room_bytes = old.room_bytes;
        *self.machines[node].media() = new;
        self.machines[node].bays().iter_mut().for_each(|bay| bay.stuck.clear());
        old
    }

    fn empty_disk(&mut self) -> Media {
        let mut media = Media::default();
        media.id = self.dice.within(1..u64::MAX);
        (media.lineage, media.drives) = (media.id, self.blank_drives());
        media
    }

    /// Gives the node's name to a second machine, at another address, and returns that one without starting it. It
    /// is new, or the one that had the name before. Nothing happens to the first, so both may run at once.
    pub fn displace(&mut self, node: usize) -> usize {
        let earlier = self.nodes().find(|&other| other != node && self.id(other) == self.id(node));
        let other = earlier.unwrap_or_else(|| self.add_machine());
        tracing::info!("n{other} takes n{node}'s name");
        let (id, name) = (self.id(node), self.machines[node].settings.info.name.clone());
        let machine = &mut self.machines[other];
        (machine.id, machine.displaced) = (id, false);
        (machine.settings.info.host, machine.settings.info.name) = (name.clone(), name);
        self.machines[node].displaced = true;
        other
    }
}
