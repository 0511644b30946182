//! Drives one node as the host does: feeds it all that waits, flushes it, and carries out its effects.

use crate::{
    Cluster,
    cluster::{Happening, Life},
    network::Packet,
    secs, us,
};
use oncekv_node::{Effect, Event, Footing, Node, Now, TICK};
use oncekv_storage::{
    disk::{DiskError, Done, DriveJob, Job, JobId, MountId},
    rows_visited,
};
use oncekv_types::{BootId, Moment, NodeId, NodeInfo};
use oncekv_wire::{Body, GroupMessage, Lane, Message};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const TURN_ROWS: u64 = 20_000;
/// A step of a prefix delete takes eight times `step_keys`, and visits about ten rows for each key.
const ROWS_FOR_A_STEP_KEY: u64 = 100;

pub(crate) struct Process {
    pub node: Node,
    pub boot: BootId,
    /// When its clock read zero, and how fast that runs.
    started: Duration,
    pace_permille: u32,
    /// How far it has leapt ahead.
    leapt: Duration,
    paused_until: Duration,
    paused_for: Duration,
    /// When its loop has done the work of the last turn.
    busy_until: Duration,
    /// The part of that in which its clock stood still.
    pub slept_for: Duration,
    inbox: Vec<Event>,
    /// Messages that have reached the machine.
    pub unread: VecDeque<Packet>,
    waking: bool,
    alarm: Moment,
    /// Those that the disk has not performed yet.
    pub jobs: BTreeMap<JobId, Job>,
    pub drive_jobs: BTreeMap<JobId, (MountId, DriveJob)>,
    /// The machine that it takes each node to be on.
    addresses: BTreeMap<NodeId, usize>,
    /// The processes that it has let in.
    pub callers: BTreeMap<BootId, NodeInfo>,
    pub footing: Footing,
}

impl Process {
    pub fn new(mut node: Node, boot: BootId, started: Duration, pace_permille: u32) -> Self {
        Self {
            footing: node.footing(),
            node,
            boot,
            started,
            pace_permille,
            leapt: Duration::ZERO,
            paused_until: Duration::ZERO,
            paused_for: Duration::ZERO,
            busy_until: Duration::ZERO,
            slept_for: Duration::ZERO,
            inbox: Vec::new(),
            unread: VecDeque::new(),
            waking: false,
            alarm: Moment::default(),
            jobs: BTreeMap::new(),
            drive_jobs: BTreeMap::new(),
            addresses: BTreeMap::new(),
            callers: BTreeMap::new(),
        }
    }

    pub fn is_linked_to(&self, node: NodeId, machine: usize) -> bool {
        self.addresses.get(&node) == Some(&machine)
    }

    /// It takes no turn before then.
    fn free_at(&self) -> Duration {
        self.paused_until.max(self.busy_until)
    }

    /// How long it has been paused for, in all.
    pub fn paused_by(&self, now: Duration) -> Duration {
        self.paused_for - self.paused_until.saturating_sub(now)
    }
}

impl Cluster {
    pub(crate) fn life(&self, node: usize) -> Option<Life> {
        self.machines[node].process.as_ref().map(|process| Life { node, boot: process.boot })
    }

    pub(crate) fn process(&mut self, life: Life) -> Option<&mut Process> {
        self.machines[life.node].process.as_mut().filter(|process| process.boot == life.boot)
    }

    /// Freezes the process, and its clock too if that is how the machine pauses.
    pub fn pause(&mut self, node: usize, time: Duration, clock_stops: bool) {
        tracing::info!("pause n{node} for {time:?}");
        let Some(process) = &mut self.machines[node].process else { return };
        let longer = (self.now + time).saturating_sub(process.paused_until.max(self.now));
        process.paused_until = process.paused_until.max(self.now + time);
        process.paused_for += longer;
        if clock_stops {
            process.started += longer;
            process.slept_for += longer;
        }
    }

    /// Has its monotonic clock leap ahead, as after a resume that counts the sleep wrongly.
    pub fn leap_clock(&mut self, node: usize, time: Duration) {
        tracing::info!("the clock of n{node} leaps {time:?}");
        self.machines[node].process.iter_mut().for_each(|process| process.leapt += time);
    }

    pub(crate) fn tell(&mut self, life: Life, mut event: Event) {
        let Some(process) = self.process(life) else { return };
        if let Event::Request { id, request, .. } = &mut event {
            // A batch then has blobs with different seeds, and with none.
            let hasher = oncekv_types::BlobHasher { seed: std::num::NonZeroU64::MIN | !id.0, least_bytes: 0 };
            request.new_values().filter(|_| id.0 % 4 > 0).for_each(|value| hasher.give_hash(value));
        }
        process.inbox.push(event);
        self.rouse(life);
    }

    pub(crate) fn rouse(&mut self, life: Life) {
        if self.process(life).is_some_and(|process| !std::mem::replace(&mut process.waking, true)) {
            let at = self.now + self.dice.spread(us(5)..self.shape.scheduling_time);
            self.plan(at, Happening::Wake(life));
        }
    }

    pub(crate) fn tick(&mut self, life: Life) {
        let now = self.now;
        let Some(process) = self.process(life) else { return };
        let next = process.free_at().max(now + TICK * 1000 / process.pace_permille);
        self.watch_drives(life.node);
        self.tell(life, Event::Tick);
        self.plan(next, Happening::Tick(life));
    }

    pub(crate) fn wake(&mut self, life: Life) {
        let Some(free_at) = self.process(life).map(|process| process.free_at()) else { return };
        if free_at > self.now {
            return self.plan(free_at, Happening::Wake(life));
        }
        let span = tracing::error_span!("n", node = life.node).entered();
        // Each message may look up a row. A link here can hold ten minutes of them, where a host gives up within seconds.
        let messages = self.process(life).map_or(0, |process| process.unread.len() as u64);
        let claims = self.claims(life.node);
        let (rows_before, effects) = (rows_visited(), self.turn(life));
        // An inquiry about a replica that is gone looks up a second.
        let is_gone =
            |it: &&Effect| matches!(it, Effect::Send { message: Message::Group(it), .. } if it.body == Body::Gone);
        let gone = effects.iter().flatten().filter(is_gone).count() as u64;
        self.check_turn(life.node, (rows_visited() - rows_before).saturating_sub(messages + gone));
        claims.iter().for_each(|earlier| self.check_claims(life.node, earlier));
        drop(span);
        match effects {
            Ok(effects) => effects.into_iter().for_each(|effect| self.carry_out(life, effect)),
            Err(error) => self.on_fatal(life.node, &error),
        }
        self.run_front_ends(life);
    }

    /// A row takes about a microsecond, and the node answers nobody meanwhile.
    fn check_turn(&mut self, node: usize, rows: u64) {
        let most_rows = TURN_ROWS + ROWS_FOR_A_STEP_KEY * self.shape.settings.step_keys as u64;
        self.coverage.add("node: a turn of over 1,000 rows", (rows > 1000).into());
        assert!(rows <= most_rows, "long turn: n{node} has visited {rows} rows in one, and may visit {most_rows}");
    }

    /// As the node's process reads them.
    pub(crate) fn clocks_of(&self, node: usize) -> Now {
        let process = self.machines[node].process.as_ref().expect("it is up");
        self.machines[node]
            .clocks(self.now, self.now.saturating_sub(process.started) * process.pace_permille / 1000 + process.leapt)
    }

    fn turn(&mut self, life: Life) -> Result<Vec<Effect>, DiskError> {
        let now = self.clocks_of(life.node);
        let process = self.process(life).expect("it was just woken");
        process.waking = false;
        let mut items = process.inbox.iter().filter(|event| matches!(event, Event::Request { .. })).count();
        for event in std::mem::take(&mut process.inbox) {
            process.node.handle(now, event)?;
        }
        let mut next = 0;
        loop {
            let process = self.process(life).expect("it was just woken");
            let Some(lane) = process.unread.get(next).map(|packet| packet.lane) else { break };
            if lane == Lane::Log && (next > 0 || !process.node.wants_log()) {
                next += 1;
                continue;
            }
            let packet = process.unread.remove(next).expect("it was just looked at");
            let (is_new, caller) = (!process.callers.contains_key(&packet.from.boot), packet.from);
            self.drain(&packet);
            let (sender, from) = (caller.node, self.id(caller.node));
            if is_new || !self.process(life).expect("it was just woken").is_linked_to(from, sender) {
                let events = self.greet(now.moment, caller, life);
                let Some(process) = self.process(life) else { return Ok(Vec::new()) };
                let Some(events) = events else { continue };
                for event in events {
                    if let Event::Met(info) = &event {
                        process.callers.insert(caller.boot, info.clone());
                    }
                    process.node.handle(now, event)?;
                }
            }
            let mut message = packet.open();
            self.dictate(life.node, &mut message);
            self.meddle(life.node, &mut message);
            tracing::trace!("from n{sender}: {message:?}");
            match &message {
                Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) => items += entries.len(),
                Message::Call { op, .. } => {
                    items += 1;
                    if let oncekv_wire::Op::Client(request) = op {
                        self.point_risks.note_request(request, self.now);
                    }
                }
                _ => {}
            }
            let node = &mut self.process(life).expect("it was just woken").node;
            node.handle(now, Event::Message { from, message })?;
        }
        let costs = self.machines[life.node].loop_costs;
        let busy_until = self.now + costs.turn + costs.item * items as u32;
        let process = self.process(life).expect("it was just woken");
        process.busy_until = busy_until;
        let effects = process.node.flush(now)?;
        let alarm = process.node.wake_at().filter(|&at| std::mem::replace(&mut process.alarm, at) != at);
        if !process.unread.is_empty() && process.node.wants_log() {
            self.rouse(life);
        }
        // A leader acts on its own shortage, which may end before any pong tells of it.
        if self.process(life).is_some_and(|process| process.node.index_is_short()) {
            self.point_risks.note_short_index(self.now);
        }
        if let Some(at) = alarm {
            // A little late, as its clock may be slow.
            self.after((at - now.moment) * 17 / 16, move |cluster| cluster.rouse(life));
        }
        Ok(effects)
    }

    fn carry_out(&mut self, life: Life, effect: Effect) {
        let Some(process) = self.process(life) else { return };
        match effect {
            Effect::Reply { id, answer } => self.on_answer(id, Some(answer)),
            // The host ends its connections, so it is met again if it calls.
            Effect::Forget(node) => _ = self.process(life).expect("it was just found").addresses.remove(&node),
            Effect::Meet(info) => {
                let at = self.machines.iter().position(|it| it.settings.info.peer_address == info.peer_address);
                let at = at.unwrap_or_else(|| panic!("contract: no machine is at {}", info.peer_address));
                self.process(life).expect("it was just found").addresses.insert(info.id(), at);
            }
            Effect::Send { to, message } => {
                // The host drops a message for which it has no address.
                let address = process.addresses.get(&to).copied();
                let (known, to) = (address.is_some(), address.unwrap_or_else(|| self.number(to)));
                assert_ne!(to, life.node, "contract: a node sent itself {message:?}");
                self.send(life, self.reached_as(life.node, to), message, known);
            }
            Effect::Disk { id, job: Job::OnDrive(mount, job) } => self.begin_on_drive(life, id, mount, job),
            Effect::Disk { id, job } => {
                let job = job.hashed();
                let commits = |job: &Job| matches!(job, Job::Commit(_));
                assert!(!(commits(&job) && process.jobs.values().any(commits)), "contract: two commits at once");
                let slowness = if commits(&job) { 4 } else { 1 };
                let drag = self.script.drag.as_ref().map_or(Duration::ZERO, |drag| drag(life.node, &job));
                let drag = drag + self.machines[life.node].throttle(self.now, &job);
                self.process(life).expect("it was just found").jobs.insert(id, job);
                let time = self.dice.spread(self.machines[life.node].disk_time.clone()) * slowness + drag;
                self.plan(self.now + time, Happening::Perform(life, id, self.now));
            }
            Effect::Footing(footing) => process.footing = footing,
            Effect::StoreForgotten(folders) => self.store_forgotten(life, folders),
            Effect::StoreFormats(formats) => self.store_formats(life, formats),
            Effect::Compute { id, work } => {
                work.run();
                let at = self.now + self.dice.spread(us(5)..4 * self.shape.scheduling_time);
                self.plan(at, Happening::Tell(life, Box::new(Event::Computed(id))));
            }
            Effect::Forked(reason) => {
                assert!(self.script.has_two_histories, "false alarm: n{} says that {reason}", life.node);
                self.give_up(life.node);
            }
            Effect::Stopped => {
                self.coverage.hit("node: clean stop finished");
                self.end_process(life.node);
                self.restart_soon(life.node);
            }
        }
    }

    pub(crate) fn perform(&mut self, life: Life, id: JobId, began: Duration) {
        let job = self.process(life).and_then(|process| process.jobs.get(&id));
        let reads = matches!(job, Some(Job::Read(_) | Job::Warm(_) | Job::Work(_)));
        let machine = &self.machines[life.node];
        let stalled_until = machine.stalled_until.max(if reads { machine.reads_hang_until } else { Duration::ZERO });
        if stalled_until > self.now {
            // The stall may be called off.
            let at = stalled_until.min(self.now + secs(1)) + self.dice.spread(self.shape.disk_time.clone());
            return self.plan(at, Happening::Perform(life, id, began));
        }
        let Some(job) = self.process(life).and_then(|process| process.jobs.remove(&id)) else { return };
        self.coverage.add_job(&job);
        let machine = &mut self.machines[life.node];
        if !matches!(job, Job::Read(_) | Job::Warm(_) | Job::Work(_) | Job::Relink) {
            machine.changed_at = self.now;
        }
        self.coverage.add("disk: write into dead blocks", machine.media().reuses_blocks(&job).into());
        let is_checkpoint = matches!(job, Job::Commit(_));
        let done = if matches!(job, Job::Write(_) | Job::Commit(_)) && std::mem::take(&mut machine.fail_next_sync) {
            machine.media().interrupt(&mut self.dice, job);
            machine.media().lose_power(&mut self.dice);
            Done::Failed(DiskError::Io("a simulated sync failed".into()))
        } else {
            let is_timed = machine.is_capped() && matches!(job, Job::Write(_));
            match machine.media().perform(job) {
                Done::Ok if is_timed => Done::Written { took: self.now - began },
                done => done,
            }
        };
        if let Done::Failed(DiskError::Full) = done {
            assert!(
                !is_checkpoint || machine.media().has_lost_room(machine.settings.storage.capacity_bytes),
                "no room: n{} has left none for its checkpoint",
                life.node
            );
            self.coverage.hit("disk: job refused for lack of space");
        }
        let at = self.now + self.dice.spread(us(5)..self.shape.scheduling_time);
        self.plan(at, Happening::Tell(life, Box::new(Event::Disk { id, done })));
    }
}
