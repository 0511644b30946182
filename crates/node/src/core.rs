//! Hands each event to the part of the node that it concerns, and has the parts do their work in order.

use crate::{
    Effect, Event, Now, Settings, Start, cluster,
    cx::Cx,
    env::{Env, PeerNews},
    recovery,
    replicas::{
        Notice, Replica, Replicas, contest, missing, open, outrun, presence, receive, settle,
        stalls::Stalls,
        tick::{self, Ticker},
    },
    requests::{Requests, Services},
    stop::Stop,
    task::{Shared, Task},
    upkeep::{self, Orphans},
};
use bytes::Bytes;
use oncekv_replication::Surroundings;
use oncekv_service::NodeMetrics;
use oncekv_storage::{
    Finished, Result,
    disk::{Disk, Done, JobId},
};
use oncekv_types::NodeId;
use oncekv_wire::{Lane, Message};
use rand::RngExt;
use std::sync::{Arc, mpsc::Sender};

pub struct Core {
    cx: Cx,
    services: Arc<Services>,
    requests: Arc<Requests>,
    orphans: Arc<Orphans>,
    ticker: Shared<Ticker>,
    stalls: Shared<Stalls>,
    /// See [`missing::names`]. The flag says that they have changed.
    missing: Shared<(Bytes, bool)>,
    stop: Option<Stop>,
    has_stopped: bool,
}

impl Core {
    pub fn open(
        settings: Settings,
        disk: Arc<dyn Disk>,
        start: Start,
        now: Now,
        spawned: Sender<Task>,
    ) -> Result<Self> {
        let (mut env, custody) = Env::open(settings, disk, &start, now)?;
        start.known.into_iter().for_each(|info| env.hear_of(info));
        let mut replicas = open::load(&mut env, custody)?;
        let long_from = presence::absence_long_from(&env);
        replicas.unconfirm_all();
        if let Some(genesis) = start.genesis {
            open::found(&mut replicas, &mut env, &genesis)?;
        }
        // No other node's time shows how far a sole voter's receipts have aged.
        if replicas.iter().any(|replica| replica.range().has_quorum(|node| node == env.id)) {
            env.clock.settle();
        }
        let cx = Cx::new(replicas, env, spawned);
        let services = Arc::new(Services::new(cx.clone()));
        let orphans = Arc::new(Orphans::new(cx.clone(), services.repair.clone()));
        cx.spawn(recovery::ask_about_leaderless_forever(cx.clone()));
        cx.spawn(recovery::rejoin_forever(cx.clone(), long_from));
        cx.spawn(recovery::stops::resume_stopped_forever(cx.clone()));
        cx.spawn(recovery::judges::hear_all_nodes(cx.clone()));
        cx.spawn(recovery::sole::ask_all_nodes_forever(cx.clone()));
        cx.spawn(services.reports.clone().report_forever());
        cx.spawn(cluster::look_for_forgotten_forever(cx.clone(), services.router.clone()));
        cx.spawn(upkeep::survey_forever(cx.clone()));
        cx.spawn(upkeep::compare_clocks_forever(cx.clone()));
        cx.spawn(upkeep::expire_forever(cx.clone(), services.leader.clone()));
        cx.spawn(crate::writes::rules::catch_up_forever(cx.clone(), services.router.clone()));
        cx.spawn(upkeep::expire_tombstones_forever(cx.clone()));
        cx.spawn(upkeep::moves::expire_moves_forever(cx.clone(), services.router.clone()));
        cx.spawn(upkeep::ended_batches::sweep_forever(cx.clone(), services.router.clone()));
        cx.spawn(upkeep::retained::release_forever(cx.clone(), services.router.clone()));
        cx.spawn(crate::writes::batches::resolve::sweep_forever(cx.clone(), services.router.clone()));
        cx.spawn(orphans.clone().drop_forever());
        cx.spawn(services.repair.clone().repair_forever());
        let requests = Arc::new(Requests::new(services.clone()));
        Ok(Self {
            cx,
            services,
            requests,
            orphans,
            ticker: Shared::default(),
            stalls: Shared::default(),
            missing: Shared::default(),
            stop: None,
            has_stopped: false,
        })
    }

    pub fn cx(&self) -> &Cx {
        &self.cx
    }

    pub fn metrics(&self) -> NodeMetrics {
        self.services.metrics.gather()
    }

    pub fn footing(&self) -> crate::Footing {
        let is_accepted = self.services.reports.has_been_answered();
        self.cx.with(|replicas, env| crate::Footing::of(replicas, env, is_accepted))
    }

    pub fn wake_at(&self) -> Option<oncekv_types::Moment> {
        self.cx.with(|replicas, env| {
            let stall = self.stalls.with(|stalls| stalls.wake_at(env));
            [
                env.store.wake_at(),
                env.waiters.next_timer(),
                env.peers.silences.next_look(),
                replicas.holds.next_lapse(),
                replicas.outrun.wake_at(),
                stall,
                self.services.leader.wake_at(),
            ]
            .into_iter()
            .flatten()
            .min()
        })
    }

    pub fn missing(&self) -> Bytes {
        self.missing.with(|(names, _)| names.clone())
    }

    pub fn take_new_missing(&self) -> bool {
        self.missing.with(|(_, is_new)| std::mem::take(is_new))
    }

    pub fn wants_log(&self) -> bool {
        self.services.inbox.with(|inbox| inbox.is_empty())
    }

    pub fn handle(&mut self, now: Now, event: Event) -> Result<()> {
        self.cx.with(|replicas, env| {
            recovery::notice_pause(replicas, env, now);
            env.set_now(now);
        });
        match event {
            Event::Request { id, arrival, request } => self.requests.on_request(id, arrival, request),
            Event::Left(id) => self.requests.on_left(id),
            Event::Message { from, message } => self.on_message(from, message)?,
            Event::Drained { peer, lane: Lane::Log, bytes } => {
                self.services.feeds.with(|feeds| feeds.on_drained(peer, bytes))
            }
            Event::Drained { peer, bytes, .. } => self.services.memory.on_drained(now.moment, peer, bytes),
            Event::LinkDown(node) => self.cx.with(|replicas, env| {
                env.peers.on_link_down(node);
                self.spread_peer_news(replicas, env);
            }),
            Event::LinkLoss { peer, is_lossy } => self.cx.env(|env| env.peers.set_lossy(peer, is_lossy)),
            Event::Met(info) => self.cx.env(|env| env.on_call(info)),
            Event::FrontEnds(figures) => self.services.metrics.set_front_ends(figures),
            Event::Disk { id, done } => self.cx.with(|replicas, env| self.on_disk(replicas, env, id, done))?,
            Event::Computed(id) => self.cx.env(|env| env.waiters.on_computed(id)),
            Event::FormatsStored(formats) => self.cx.env(|env| env.formats.on_stored(formats)),
            Event::FormatHeard(active) => self.cx.env(|env| env.formats.on_greeting(active, env.now.moment)),
            Event::ForgottenStored(folders) => self.cx.with(|replicas, env| {
                if env.on_forgotten_stored(&folders) {
                    receive::on_folders_barred(replicas);
                }
            }),
            Event::RoomForBases { bytes } => self.services.leader.make_room_for_bases(bytes),
            Event::MemoryIsShort => {
                self.services.hot.clear();
                self.services.memory.on_shortage(self.cx.now());
                self.cx.env(|env| self.services.parts.free_memory(env));
            }
            Event::Tick => {
                self.cx.with(|replicas, env| self.on_tick(replicas, env))?;
                let has_requests = !self.requests.is_idle();
                let is_finished =
                    |stop: &mut Stop| self.cx.with(|replicas, env| stop.is_finished(replicas, env, has_requests));
                self.has_stopped |= self.stop.take_if(is_finished).is_some();
            }
            Event::Stop => _ = self.stop.get_or_insert_with(|| self.cx.env(Stop::begin)),
        }
        Ok(())
    }

    fn on_message(&self, from: NodeId, message: Message) -> Result<()> {
        self.cx.env(|env| env.peers.silences.on_message(from));
        match message {
            Message::Ping { id, time, missed, is_empty, progress } => self.cx.env(|env| {
                env.peers.set_empty(from, is_empty == Some(true));
                if env.hear_ping_time(from, time) {
                    let judgement = progress.and_then(|progress| env.heard_progress.on_ping(from, progress));
                    env.peers.on_ping(from, id, env.clock.leapt_to(), missed.unwrap_or_default(), judgement);
                }
            }),
            Message::Pong { id, vitals, time, leapt_to, reached, absences, judgement } => {
                self.cx.with(|replicas, env| {
                    replicas.on_judgement(env, from, id.boot, judgement);
                    if !env.hear_pong_time(from, id, time, leapt_to) {
                        return;
                    }
                    env.uptime.hear(env.now.moment, &vitals);
                    env.hear_clocks(from, id, &vitals);
                    env.peers.on_pong(from, id, vitals);
                    env.peers.on_reached_by_peer(from, reached.unwrap_or_default());
                    env.peers.hear_absences(&absences.unwrap_or_default());
                    self.services.metrics.time(|watch| watch.on_pong(env.now.moment, from, id.serial));
                    self.spread_peer_news(replicas, env);
                })
            }
            Message::Group(message) if message.body.is_ordered() => {
                self.services.inbox.with(|inbox| inbox.push(from, message));
                self.services.leader.on_entries(from);
            }
            Message::Group(message) => self.cx.with(|replicas, env| receive::receive(replicas, env, from, message))?,
            Message::Call { id, op } => {
                self.cx.env(|env| env.callers.note(env.now.moment, id));
                self.requests.on_call(from, id, op);
            }
            Message::PassOn { id, to, op } => self.requests.on_call_for(to, from, id, op),
            Message::Return { id, result } => self.cx.env(|env| env.on_return(id, result)),
            Message::DiskQueue(queue) => self.services.leader.on_disk_queue(from, queue),
            Message::Route(route) => self.cx.env(|env| env.learn(&route)),
        }
        Ok(())
    }

    fn spread_peer_news(&self, replicas: &mut Replicas, env: &mut Env) {
        for (node, news) in env.peers.take_news() {
            receive::on_peer_news(replicas, env, node, news);
            if matches!(news, PeerNews::Lost { .. }) {
                env.waiters.on_down(node);
            }
            if news == (PeerNews::Lost { was_up: true }) {
                self.services.feeds.with(|feeds| feeds.on_down(node));
            }
            if matches!(news, PeerNews::Up | PeerNews::Lost { was_up: true }) {
                env.waiters.on_news();
            }
        }
    }

    /// What can't wait for a tick, once a peer has fallen silent or gone.
    fn act_on_silences(&self, replicas: &mut Replicas, env: &mut Env) {
        let is_hurried = env.look_for_silences() && env.peers.silences.is_hurried();
        if is_hurried {
            self.services.metrics.count(tick::seek_leaders(replicas, env));
        }
        let has_changed = env.peers.silences.take_change();
        if has_changed {
            env.waiters.end_hasty_calls(|node| env.peers.is_overdue(node));
            env.waiters.on_news();
        }
        if is_hurried || has_changed {
            self.name_missing(replicas, env);
        }
    }

    fn name_missing(&self, replicas: &Replicas, env: &Env) {
        let latest = missing::names(replicas, env);
        self.missing.with(|(names, is_new)| *is_new |= std::mem::replace(names, latest) != *names);
    }

    fn on_disk(&self, replicas: &mut Replicas, env: &mut Env, job: JobId, done: Done) -> Result<()> {
        let (synced, checkpointed) = (env.store.synced(), env.store.checkpointed());
        let marked = env.store.marked();
        let batch_began = env.store.waiting_since().unwrap_or(env.now.moment);
        let awaited = match env.store.on_done(env.now.moment, job, done)? {
            Some(Finished::Read(values)) => self.services.feeds.with(|feeds| feeds.on_read(job, values)),
            Some(Finished::Repaired | Finished::Worked) => Some(Vec::new()),
            Some(Finished::WrittenAhead) => {
                env.waiters.on_news();
                None
            }
            None => None,
        };
        awaited.into_iter().for_each(|values| env.waiters.on_job(job, values));
        if env.store.synced() > synced || env.store.marked() > marked {
            replicas.on_synced();
        }
        if env.store.synced() > synced {
            self.services.metrics.time(|watch| watch.on_batch(env.now.moment, batch_began));
            self.stalls.with(|stalls| stalls.on_batch(env.now.moment - batch_began, env.peers.own().backlogged));
        }
        if env.store.checkpointed() > checkpointed {
            replicas.on_checkpoint(env.store.checkpointed());
        }
        Ok(())
    }

    fn on_tick(&self, replicas: &mut Replicas, env: &mut Env) -> Result<()> {
        let (services, now) = (&*self.services, env.now.moment);
        let in_use = services.reports.has_been_answered() || replicas.iter().any(|replica| replica.standing().serves());
        env.store.tick(now, env.now.unix_ms, in_use)?;
        // On a busy loop, some entries have always just arrived.
        let entries_wait = !self.wants_log() && env.store.is_backlogged(0);
        env.peers.set_empty(env.id, replicas.iter().len() == 0);
        env.peers.on_tick(env.store.is_stalled(), env.store.spare_bytes(), entries_wait);
        let lacks_entries =
            |it: &Replica| it.range().voters().any(|node| node == env.id) && it.group().lacks_entries(&env.peers);
        env.peers
            .set_lacks_entries(services.inbox.with(|inbox| inbox.is_held_up()) || replicas.iter().any(lacks_entries));
        let late = services.metrics.time(|watch| watch.on_tick(now, env.peers.tick(), env.peers.own().backlogged));
        env.peers.silences.note_lateness(late);
        self.spread_peer_news(replicas, env);
        let needed_after = |range, bytes, env: &Env| services.snapshots.needed_after(range, bytes, &env.settings);
        services.metrics.count(self.ticker.with(|ticker| ticker.tick(replicas, env, needed_after))?);
        services.inbox.with(|inbox| inbox.on_tick(now));
        services.scans.on_tick(env);
        services.parts.on_tick(env);
        services.change_waits.on_tick(replicas, env);
        services.memory.on_tick(env);
        env.located.clear();
        self.name_missing(replicas, env);
        services.hot.on_tick(now);
        services.leader.on_tick(replicas, env);
        services.forwarder.on_tick(env);
        services.snapshots.on_tick(replicas, env);
        services.repair.on_tick(replicas, env, services.reports.is_hurried(now), services.reports.is_repair_paused());
        services.fills.on_tick(replicas);
        services.coordination.on_tick(replicas, env)?;
        self.requests.on_tick(now);
        env.read_rounds.on_tick();
        if env.turns_to_peers() {
            env.waiters.end_late_reads(now);
        }
        env.waiters.on_tick(now);
        Ok(())
    }

    /// Does all that needs no task.
    pub fn work(&self, now: Now) -> Result<()> {
        let (own_id, calls) = self.cx.with(|replicas, env| {
            recovery::notice_pause(replicas, env, now);
            env.set_now(now);
            env.waiters.on_time(now.moment);
            receive::lapse_holds(replicas, env)?;
            self.act_on_silences(replicas, env);
            let lacks_commits =
                |replicas: &Replicas| self.services.inbox.with(|inbox| inbox.has_commits_beyond(replicas));
            self.stalls.with(|stalls| stalls.hand_over_if_stalled(replicas, env, lacks_commits));
            self.move_entries(replicas, env)?;
            Result::Ok((env.id, env.take_calls_to_self()))
        })?;
        self.services.memory.serve();
        calls.into_iter().for_each(|(id, op)| self.requests.on_call(own_id, id, op));
        Ok(())
    }

    fn move_entries(&self, replicas: &mut Replicas, env: &mut Env) -> Result<()> {
        let Services { leader, inbox, feeds, .. } = &*self.services;
        // On a busy disk, whoever goes first gets the room. A node leads about a third of what it writes.
        if !self.wants_log() && env.rng.random_ratio(1, 3) {
            leader.admit(replicas, env)?;
        }
        inbox.with(|inbox| inbox.deliver(replicas, env))?;
        settle::settle_dirty(replicas, env)?;
        leader.admit(replicas, env)?;
        settle::settle_dirty(replicas, env)?;
        outrun::commit_due(replicas, env);
        replicas.take_notices().into_iter().for_each(|notice| self.on_notice(replicas, env, notice));
        feeds.with(|feeds| feeds.pump(replicas, env))
    }

    fn on_notice(&self, replicas: &Replicas, env: &Env, notice: Notice) {
        let services = &*self.services;
        match notice {
            Notice::Ship(node, message) => services.feeds.with(|feeds| feeds.push(replicas, env, node, message)),
            Notice::Behind { range, leader } => services.catch_up.begin(replicas, range, leader),
            Notice::Check(check) => services.checks.begin(check),
            Notice::AgeReceipts { range, generation, term } => {
                self.cx.spawn(upkeep::age_receipts(self.cx.clone(), range, generation, term));
            }
            Notice::Contested { range, replica } => {
                self.cx.spawn(recovery::decide_contest(self.cx.clone(), range, replica));
            }
            Notice::Changed => services.reports.report_soon(),
            Notice::Removed(range) => {
                services.reports.on_removed(range);
                services.leader.on_removed(range);
            }
            Notice::Disowned => self.orphans.suspect(),
        }
    }

    pub fn take_effects(&mut self) -> Result<Vec<Effect>> {
        let mut effects = Vec::new();
        self.cx.with(|replicas, env| {
            env.save_peers();
            effects.extend(contest::take_verdict(replicas, env)?.map(Effect::Forked));
            if env.store.wants_checkpoint() {
                env.save_clock();
                env.save_heard_progress();
                replicas.start_checkpoint(env);
            }
            effects.extend(env.store.flush(env.now.moment)?.into_iter().map(|(id, job)| Effect::Disk { id, job }));
            let others = env.drain_effects();
            effects.reserve(others.size_hint().0 + self.requests.replies());
            effects.extend(others);
            Result::Ok(())
        })?;
        self.requests.drain_replies(&mut effects);
        effects.extend(std::mem::take(&mut self.has_stopped).then_some(Effect::Stopped));
        Ok(effects)
    }
}
