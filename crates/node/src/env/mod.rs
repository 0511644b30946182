//! What every part of a node stands on. Each field guards its own state.

mod calendar;
mod callers;
mod change_waiters;
mod clock;
pub mod credits;
mod folders;
mod heard_progress;
mod index_room;
mod lasting_routes;
mod links;
pub mod past_dates;
mod peers;
mod presence;
mod progress;
mod read_rounds;
pub mod revived_rules;
mod roll;
mod routes;
mod rules;
mod silence;
mod store;
mod time_of_day;
mod trial;
mod uptime;
mod waiters;
mod waits;

use crate::{Effect, Now, Settings, Start, task::Fail};
use calendar::Calendar;
pub use calendar::SavedCalendar;
use callers::Callers;
use change_waiters::ChangeWaiters;
use clock::Clock;
pub use clock::Taken;
use folders::Folders;
use heard_progress::HeardProgress;
pub use index_room::RECEIPT_BYTES;
use lasting_routes::LastingRoutes;
use oncekv_placement::{FormatKeeper, keepers::Quarters};
use oncekv_replication::Surroundings;
use oncekv_storage::{Result, Store, disk::Disk};
use oncekv_types::{
    BootId, ClusterTime, Epoch, Formats, Key, NodeId, ReportingProcess, Route, Unique, Voucher, timeouts::LONGEST_PAUSE,
};
use oncekv_wire::{Message, Op, Refusal, Reply, Vitals};
pub use peers::{PeerNews, Peers};
use presence::Presence;
pub use progress::OutOfDoubt;
use progress::OwnProgress;
use rand::{RngExt, SeedableRng, rngs::StdRng};
pub use read_rounds::Question;
use read_rounds::ReadRounds;
use roll::Roll;
use routes::Routes;
use rules::RulesCopy;
pub use rules::SavedRules;
use std::{collections::BTreeSet, sync::Arc};
pub use store::{Custody, StoreHandle};
use time_of_day::TimeOfDay;
use uptime::Uptime;
pub use waiters::Late;
use waiters::Waiters;
use waits::Waits;

pub struct Env {
    pub id: NodeId,
    pub settings: Settings,
    pub now: Now,
    pub clock: Clock,
    pub calendar: Calendar,
    pub uptime: Uptime,
    pub rng: StdRng,
    pub store: StoreHandle,
    pub peers: Peers,
    pub callers: Callers,
    pub heard_progress: HeardProgress,
    pub routes: Routes,
    pub lasting_routes: LastingRoutes,
    pub roll: Roll,
    pub presence: Presence,
    pub folders: Folders,
    pub rules: RulesCopy,
    pub waiters: Waiters,
    pub change_waiters: ChangeWaiters,
    pub read_rounds: ReadRounds,
    /// What has been asked after since the last tick: ranges by their first keys, and keys that have no route. The flag
    /// says that the range had no leader that answered.
    pub located: BTreeSet<(Key, bool)>,
    pub waits: Waits,
    pub credits: credits::Credits,
    pub past_dates: past_dates::PastDates,
    pub formats: FormatKeeper,
    unstored_formats: Option<Formats>,
    time_of_day: TimeOfDay,
    last_unique: Unique,
    calls_to_self: Vec<(Unique, Op)>,
}

impl Env {
    /// Blocks while the store replays its journal.
    pub fn open(settings: Settings, disk: Arc<dyn Disk>, start: &Start, now: Now) -> Result<(Self, Custody)> {
        let (boot, formats) = (start.boot, FormatKeeper::new(start.formats));
        let (id, mut rng) = (settings.info.id(), StdRng::seed_from_u64(boot.0));
        let mut store = Store::open(settings.storage.clone(), disk, Epoch(boot.0), rng.random(), now.moment)?;
        let own = Vitals { boot, epoch: store.epoch(), spare_bytes: store.spare_bytes(), ..Vitals::default() };
        let mut peers = Peers::new(id, own, crate::records::load_peers(store.view())?);
        let presence = Presence::load(&mut store, start.machine, peers.iter().next().is_some())?;
        peers.progress = OwnProgress::load(&mut store)?;
        let heard_progress = HeardProgress::load(&store)?;
        let lead_ms = crate::records::load_clock_lead_ms(store.view())?;
        let clock = Clock::new(now, lead_ms, crate::records::load_time(&store)?);
        let calendar = Calendar::new(crate::records::load_calendar(&store)?, start.machine_time);
        // Clients see versions, so these must not give away the seed, from which the journal's salt comes.
        let last_unique = Unique { boot: BootId(rng.random()), serial: 0 };
        let (routes, waiters, unstored_formats, calls_to_self) = Default::default();
        let (lasting_routes, roll) = (LastingRoutes::load(store.view())?, Roll::load(store.view(), &settings)?);
        let past_dates = past_dates::PastDates::load(store.view())?;
        let folders = Folders::load(store.view(), start.forgotten.clone(), peers.iter().map(|(_, info)| info))?;
        let rules = RulesCopy::new(crate::records::load_rules(store.view())?);
        let (store, custody) = StoreHandle::new(store);
        let env = Self {
            id,
            settings,
            now,
            clock,
            calendar,
            uptime: Uptime::new(last_unique.boot.0 as u16),
            rng,
            store,
            peers,
            callers: Callers::new(now.moment),
            heard_progress,
            routes,
            lasting_routes,
            roll,
            presence,
            folders,
            rules,
            waiters,
            change_waiters: ChangeWaiters::default(),
            read_rounds: ReadRounds::default(),
            located: BTreeSet::new(),
            waits: Waits::default(),
            credits: Default::default(),
            past_dates,
            formats,
            unstored_formats,
            time_of_day: TimeOfDay::default(),
            last_unique,
            calls_to_self,
        };
        Ok((env, custody))
    }

    pub fn set_now(&mut self, now: Now) {
        self.now = now;
        self.clock.advance(now.moment);
        self.peers.silences.set_now(now.moment);
        if self.clock.has_lead_leapt(now.unix_ms) {
            self.store.request_checkpoint();
        }
        self.peers.set_time(self.clock.settled_time());
        self.peers.set_time_of_day(now.unix_ms, self.calendar.trusted(now.moment));
        self.peers.set_run(self.uptime.run(), self.uptime.length(now.moment).as_millis() as u64);
        self.peers.set_presence(self.own_presence());
        self.time_of_day.advance(now, self.peers.tick());
    }

    /// When the cluster's present run began.
    pub fn resumed(&self) -> ClusterTime {
        self.clock.before(self.uptime.length(self.now.moment))
    }

    /// See [`oncekv_service::Request::Vouch`].
    pub fn vouch(&mut self, absent: &[NodeId]) {
        self.peers.excuse(absent);
        self.uptime.on_vouch(self.now.moment, self.clock.before(self.now.moment.0), self.last_unique.boot.0 as u16);
    }

    /// Takes the times of day in the answer to the ping `id`.
    pub fn hear_clocks(&mut self, from: NodeId, id: Unique, vitals: &Vitals) {
        if self.peers.is_recent(id) {
            vitals.unix_ms.into_iter().for_each(|unix_ms| self.time_of_day.hear(self.now, from, id.serial, unix_ms));
            vitals.trusted_time.into_iter().for_each(|time| self.calendar.hear(self.now.moment, time));
        }
    }

    /// Call it each second, with the voters of this node's ranges. A node that has none may know no clock but its own.
    pub fn compare_clocks(&mut self, mut voters: BTreeSet<NodeId>, has_deadlines: bool) {
        let has_ranges = !voters.is_empty();
        voters.remove(&self.id);
        let clocks = self.time_of_day.of_most(self.now, self.clock.back_at(), &voters).filter(|_| has_ranges);
        self.calendar.compare(self.now.moment, clocks);
        if has_deadlines && self.calendar.take_need_to_save() {
            self.store.request_checkpoint();
        }
    }

    /// For dating a write.
    pub fn today_unix_ms(&self) -> u64 {
        self.time_of_day.unix_ms(self.now)
    }

    /// For each item that a copy gives a key. Later writes and rules are dated after it.
    pub fn note_copied(&mut self, item: &oncekv_types::Item) {
        past_dates::note_stored(self, item);
        if item.stamped.is_some_and(|it| !it.is_date_given) {
            self.calendar.note_date(item.modified_unix_ms);
        }
    }

    /// For a date from which an expiry counts. Clocks may be slow for too short a time for the calendar to follow them.
    pub fn late_unix_ms(&self) -> u64 {
        self.time_of_day.late_unix_ms(self.now, self.trusted_unix_ms())
    }

    /// A node that is the majority of one of these ranges by itself has no other clock to wait for.
    pub fn clocks<'a>(&self, mut ranges: impl Iterator<Item = &'a oncekv_types::Descriptor>) -> oncekv_types::Clocks {
        let clocks = self.time_of_day.clocks(self.now, self.trusted_unix_ms());
        let agreeing = oncekv_types::Clocks::agreeing_on(clocks.unix_ms);
        if clocks != agreeing && ranges.any(|range| range.has_quorum(|node| node == self.id)) {
            agreeing
        } else {
            clocks
        }
    }

    fn trusted_unix_ms(&self) -> u64 {
        self.calendar.trusted(self.now.moment).map_or(0, |time| time.unix_ms)
    }

    /// What a write to the key must keep.
    pub fn keep(&self, key: &Key) -> Option<oncekv_types::Keep> {
        self.rules.latest().keep(key).map(|keep| oncekv_types::Keep { is_of_format_6: true, ..keep })
    }

    /// How far this node's time of day is ahead of [`Env::today`].
    pub fn clock_error_seconds(&self) -> i64 {
        (self.now.unix_ms as i64 - self.today_unix_ms() as i64) / 1000
    }

    /// Call it before anything else that the ping says is acted on. Returns whether it may be.
    pub fn hear_ping_time(&mut self, from: NodeId, time: Option<ClusterTime>) -> bool {
        if self.clock.disputes(time) {
            let all = Vec::from_iter(self.peers.iter().map(|(node, _)| node));
            all.into_iter().for_each(|node| self.peers.watch(node));
            return false;
        }
        let silence = self.clock.silence_that_misses_entries();
        match time {
            Some(time) if self.peers.is_missed_for(from, silence) => self.clock.hear_from_missed(time),
            Some(time) => self.clock.hear(time),
            None => {}
        }
        self.peers.set_time(self.clock.settled_time());
        true
    }

    /// The same for the answer to the ping `id`. One from far behind doesn't count, as its sender has yet to hear the time.
    pub fn hear_pong_time(
        &mut self,
        from: NodeId,
        id: Unique,
        time: Option<ClusterTime>,
        leapt_to: Option<ClusterTime>,
    ) -> bool {
        // The others may have worked on without it, at an earlier time. No time of theirs then shows that it stood still.
        if self.peers.is_silent_for(from, LONGEST_PAUSE) && self.peers.misses_half_for(LONGEST_PAUSE) {
            self.clock.note_absence();
        }
        if !self.clock.disputes(time) {
            self.clock.hear_answer(time, leapt_to);
        } else if let Some(time) = time.filter(|_| self.peers.is_recent(id)) {
            self.clock.hear_disputed(from, time, self.peers.iter().map(|(node, _)| node));
        }
        self.hear_ping_time(from, time) && !self.clock.is_far_ahead_of(time)
    }

    /// For a checkpoint that is about to start.
    pub fn save_clock(&mut self) {
        if let Some(saved) = self.calendar.to_save(self.now.moment) {
            crate::records::save_calendar(&mut self.store.0, saved);
        }
        crate::records::save_clock_lead_ms(&mut self.store.0, self.clock.lead_ms(self.now.unix_ms));
        if let Some(time) = self.clock.settled_time() {
            crate::records::save_time(&mut self.store.0, time);
        }
    }

    /// For a checkpoint that is about to start.
    pub fn save_heard_progress(&mut self) {
        self.heard_progress.save(&mut self.store.0, |node| self.peers.knows(node));
    }

    pub fn tick_progress(&mut self, replicas: impl FnOnce() -> OutOfDoubt) {
        let tick = self.peers.tick();
        let store = &mut self.store.0;
        self.peers.progress.tick(store, self.clock.settled_time(), tick, replicas);
        self.heard_progress.tick(store, self.now.moment, self.settings.storage.checkpoint_age);
        if let Some(record) = self.heard_progress.log(store, self.now.moment) {
            self.peers.progress.pass_over(record);
        }
    }

    /// Whether this node's disk has stalled, and there is a peer to turn to.
    pub fn turns_to_peers(&self) -> bool {
        self.peers.own().stalled && self.peers.iter().any(|(node, _)| self.peers.is_able(node))
    }

    pub fn unique(&mut self) -> Unique {
        self.last_unique.serial += 1;
        self.last_unique
    }

    /// Nodes that name no zone are all in one.
    pub fn is_in_own_zone(&self, node: NodeId) -> bool {
        node == self.id || self.peers.info(node).is_some_and(|info| info.zone == self.settings.info.zone)
    }

    pub fn describe_process(&mut self) -> ReportingProcess {
        let (id, voucher) = (self.last_unique.boot, Voucher::of(self.id, self.store.0.epoch()));
        let latest_date_unix_ms = Some(self.calendar.latest_date_unix_ms());
        ReportingProcess { id, voucher, latest_date_unix_ms, callers: self.callers.within_a_lease(self.now.moment) }
    }

    pub fn learn(&mut self, route: &Route) {
        let old_leader = self.routes.find(&route.range.span.start).and_then(|old| old.leader);
        if self.routes.learn(route) {
            if let Some(deposed) = old_leader.filter(|&old| route.leader.is_some_and(|new| new != old)) {
                self.peers.silences.on_deposed(deposed);
            }
            self.lasting_routes.learn(&mut self.store.0, &route.range);
            self.waiters.on_news();
        }
    }

    /// Keeps the route for this key across restarts.
    pub fn pass_over(&mut self, start: &Key) {
        if let Some(route) = self.routes.find(start) {
            self.lasting_routes.pass_over(&mut self.store.0, &route.range);
        }
    }

    /// See [`LastingRoutes::renew`].
    pub fn renew_lasting_routes(&mut self) {
        self.lasting_routes.renew(&mut self.store.0, &self.routes);
    }

    /// It may walk all routes.
    pub fn update_roll(&mut self) {
        self.roll.update(&mut self.store.0, &self.routes, &mut self.peers, self.id);
    }

    pub fn set_quarters(&mut self, quarters: Quarters) {
        self.roll.set_quarters(&mut self.store.0, quarters);
    }

    /// The rest no longer count until they answer again. The next checkpoint makes that durable.
    pub fn give_up_all_but(&mut self, survivors: &[NodeId]) {
        let lost = self.peers.iter().map(|(node, _)| node).filter(|node| !survivors.contains(node));
        self.roll.give_up(&mut self.store.0, lost);
    }

    /// Only in the simulator, whose stories so get dates that lie ahead and moves with no record, as release 0.6.0 left them.
    pub fn makes_data_of_format_6(&self) -> bool {
        self.formats.active() < oncekv_types::Format::OLDEST
    }

    pub fn learn_formats(&mut self, formats: Formats) {
        self.unstored_formats = self.formats.learn(formats).or(self.unstored_formats);
    }

    /// Those of the disk apart.
    pub fn drain_effects(&mut self) -> impl Iterator<Item = Effect> {
        let formats = self.unstored_formats.take().map(Effect::StoreFormats);
        let forgotten = self.folders.take_effect(self.now.moment);
        self.peers.drain_effects().chain(self.waiters.drain_effects()).chain(formats).chain(forgotten)
    }

    /// A refusal that says where the key may be.
    pub fn elsewhere(&self, key: &Key) -> Fail {
        Fail::Refused(Refusal::Elsewhere(self.routes.find(key).cloned().map(Box::new)))
    }

    /// Probes the peers that owe an answer, if it is time to [look](silence). Returns whether it was.
    pub fn look_for_silences(&mut self) -> bool {
        let Some(silent) = self.peers.silences.look() else { return false };
        for node in silent {
            // It needs no task or disk. A ping would not do, since what is counted from pongs relies on their pace.
            let id = self.unique();
            self.peers.send(node, Message::Call { id, op: Op::ReadStates(Vec::new()) });
        }
        true
    }

    /// Starts a call, to this node or another. Unless someone waits for the id, only a route in the answer is heeded.
    pub fn call(&mut self, node: NodeId, op: Op) -> Unique {
        self.start_call(node, op).0
    }

    /// The same, and it returns the node that the answer will come from too.
    pub fn start_call(&mut self, to: NodeId, op: Op) -> (Unique, NodeId) {
        let (id, hop) = (self.unique(), self.first_hop(to));
        if to == self.id {
            self.calls_to_self.push((id, op));
            return (id, to);
        }
        self.peers.watch(to);
        if hop != to && op.may_be_passed_on() {
            self.peers.watch(hop);
            self.peers.send(hop, Message::PassOn { id, to, op });
            return (id, hop);
        }
        self.peers.send(to, Message::Call { id, op });
        (id, to)
    }

    /// Where clients' requests for that node go: to a peer that passes them on, if the link to it is broken.
    pub fn first_hop(&self, node: NodeId) -> NodeId {
        self.peers.go_between(node).unwrap_or(node)
    }

    pub fn take_calls_to_self(&mut self) -> Vec<(Unique, Op)> {
        std::mem::take(&mut self.calls_to_self)
    }

    pub fn answer(&mut self, caller: NodeId, id: Unique, result: std::result::Result<Reply, Refusal>) {
        match caller == self.id {
            true => self.waiters.on_return(id, result),
            false => self.peers.send(caller, Message::Return { id, result }),
        }
    }

    pub fn on_return(&mut self, id: Unique, result: std::result::Result<Reply, Refusal>) {
        if let Err(Refusal::Elsewhere(Some(route))) = &result {
            self.learn(route);
        }
        self.waiters.on_return(id, result);
    }

    /// Has what is newly known of the peers made durable.
    pub fn save_peers(&mut self) {
        for (node, known) in self.peers.take_changes() {
            crate::records::save_peer(&mut self.store.0, node, known);
            self.store.request_checkpoint();
        }
    }
}
