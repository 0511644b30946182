//! What placement knows of one range.

use crate::node::{Node, Slot, Sum};
use oncekv_service::{Order, RangeReport};
use oncekv_types::{Moment, NodeId, REPLICAS, RangeId, Role, Route, StandIn, Tally};
use std::time::Duration;

/// What a request costs beside its bytes, in bytes: a block for a write, and a guess at a small value for a read.
const WRITE_CHARGE_BYTES: u64 = 4 << 10;
const READ_CHARGE_BYTES: u64 = 8 << 10;
/// How long after a planned change a new leader may take to report, and to hear from its followers.
pub const SETTLING_TIME: Duration = Duration::from_secs(3);

/// The one figure by which ranges' traffic is compared, in bytes a second.
pub fn load_of(report: &RangeReport) -> u64 {
    report.write_bytes_per_s + report.writes_per_s * WRITE_CHARGE_BYTES + report.reads_per_s * READ_CHARGE_BYTES
}

/// An order that has been sent, and has shown no effect yet.
pub struct Pending {
    pub order: Order,
    pub expires: Moment,
}

/// Two neighbours that are being brought onto the same nodes, to merge. Both hold the same pairing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Pairing {
    pub left: RangeId,
    pub right: RangeId,
    /// The one whose replicas move.
    pub mover: RangeId,
    /// The right one is empty, and a purge wants its bound gone. Then neither size nor load counts.
    pub is_forced: bool,
    pub expires: Moment,
}

/// What the parts of a range remember of the split that made them.
#[derive(Clone, Copy, Default)]
pub struct Lineage {
    /// The parent's part of the cluster's load.
    pub load_share: f64,
    /// How many splits in a row have left nearly all the load on one side.
    pub futile_splits: u32,
}

/// What has been done to get a range split, since its bounds last changed.
#[derive(Clone, Copy, Default)]
pub struct SplitAttempts {
    pub moves_given_up: u32,
    /// Since the last of those.
    pub is_ordered: bool,
}

/// A move, split or hand-over, or several in quick succession, of a range whose voters were all caught up.
#[derive(Clone, Copy)]
struct PlannedChange {
    began: Moment,
    last_step: Moment,
}

/// What a range adds to the nodes' sums, counting changes under way as done.
#[derive(Default)]
pub struct Footprint {
    pub size: Sum,
    pub homes: Vec<Slot>,
    pub leader: Option<Slot>,
    pub sender: Option<Slot>,
    /// Those that values are being copied to.
    pub receivers: Vec<Slot>,
    /// The other stand-ins.
    pub waiters: Vec<Slot>,
    pub learner: Option<Slot>,
    pub shedder: Option<Slot>,
    pub laggards: Vec<Slot>,
    pub measured: bool,
    /// How many caught-up voters it is short of.
    pub lacks: u64,
}

pub struct Range {
    pub route: Route,
    /// The leader that vouches for the figures below. They outlast it, as estimates.
    pub claimant: Option<Slot>,
    /// When it last lost its claimant.
    pub unclaimed: Option<Moment>,
    /// Whether there have ever been figures.
    pub measured: bool,
    pub tally: Tally,
    pub load: u64,
    pub lagging: Vec<NodeId>,
    pub splittable: bool,
    pub merging: bool,

    change: Option<PlannedChange>,
    pub pending: Option<Pending>,
    pub pairing: Option<Pairing>,
    pub lineage: Lineage,
    /// When its bounds last changed, when its leader did, and when it last had load worth the name.
    pub resized: Moment,
    pub elected: Moment,
    pub warm: Moment,
    /// Until then it is not ordered to hand over, unless the last such order has been carried out.
    pub keeps_leader_until: Moment,
    /// The last node that it was ordered off, and when.
    pub left: Option<(Slot, Moment)>,
    /// When it was last seen to be settled, or was first seen.
    pub settled: Moment,
    pub split_attempts: SplitAttempts,
    pub footprint: Footprint,
}

impl Range {
    pub fn new(now: Moment, route: Route) -> Self {
        Self {
            route,
            claimant: None,
            unclaimed: None,
            measured: false,
            tally: Tally::default(),
            load: 0,
            lagging: Vec::new(),
            splittable: false,
            merging: false,
            change: None,
            pending: None,
            pairing: None,
            lineage: Lineage::default(),
            resized: now,
            elected: now,
            warm: now,
            keeps_leader_until: now,
            left: None,
            settled: now,
            split_attempts: SplitAttempts::default(),
            footprint: Footprint::default(),
        }
    }

    pub fn id(&self) -> RangeId {
        self.route.range.id
    }

    /// Whether its leader would take an order.
    pub fn is_free(&self) -> bool {
        self.can_hand_over() && self.route.range.is_settled()
    }

    /// Whether its leader would take an order to hand over, as it does even during a move.
    pub fn can_hand_over(&self) -> bool {
        self.claimant.is_some() && self.pending.is_none() && !self.merging
    }

    pub fn pairing(&self, now: Moment) -> Option<Pairing> {
        self.pairing.filter(|pairing| now < pairing.expires)
    }

    /// When it was last known to be sound, if a planned change has left the reports no time to show that it still is.
    pub fn unconfirmed_since(&self, now: Moment) -> Option<Moment> {
        self.change.filter(|change| now - change.last_step < SETTLING_TIME).map(|change| change.began)
    }

    /// Whether its leader has had time to hear from the member, and finds it behind.
    pub fn is_known_to_lag(&self, node: NodeId, now: Moment) -> bool {
        self.lagging.contains(&node) && now - self.elected >= SETTLING_TIME
    }

    /// Whether a drive may keep any of the range's values from the member. A leader never says that it lags itself.
    pub fn may_lack_values_on(&self, node: &Node) -> bool {
        let is_whole = self.route.leader != Some(node.id) && !self.lagging.contains(&node.id);
        node.metrics.disk.has_unlisted_values() || (node.metrics.disk.has_unreachable_values() && !is_whole)
    }

    fn next_change(&self, now: Moment) -> Option<PlannedChange> {
        let mut members = self.route.range.voters().chain(self.route.range.suspended());
        let is_sound = self.measured && members.all(|node| !self.lagging.contains(&node));
        let began = if is_sound { Some(now) } else { self.unconfirmed_since(now) };
        began.map(|began| PlannedChange { began, last_step: now })
    }

    pub fn on_planned_change(&mut self, now: Moment) {
        self.change = self.next_change(now);
    }

    /// For a range that has just split off from `relative`.
    pub fn inherit(&mut self, now: Moment, relative: &Self) {
        (self.lineage, self.change) = (relative.lineage, relative.next_change(now));
    }

    /// Takes a later route of the same range.
    pub fn follow(&mut self, now: Moment, route: Route) {
        let new_leader = (route.term, route.leader) != (self.route.term, self.route.leader);
        // A leader that is moving away hands over by itself.
        if route.range.generation != self.route.range.generation || (new_leader && !route.range.is_settled()) {
            self.on_planned_change(now);
        }
        let answered = |pending: &mut Pending| match pending.order {
            // Removing a dead member comes first, and is not the end of the order.
            Order::Move { add: Some((node, _)), .. } | Order::StandIn { node, .. } => {
                route.range.member(node).is_some()
            }
            Order::Lead { .. } => false,
            _ => route.range.generation != self.route.range.generation,
        };
        self.pending.take_if(|pending| new_leader || answered(pending));
        if new_leader {
            (self.elected, self.keeps_leader_until) = (now, now);
        }
        if route.range.span != self.route.range.span {
            (self.resized, self.pairing, self.split_attempts) = (now, None, SplitAttempts::default());
        }
        if self.route.range.is_settled() {
            self.settled = now;
        }
        self.route = route;
    }

    pub fn size(&self) -> Sum {
        Sum { count: 1, bytes: self.tally.stored_bytes, load: self.load }
    }

    pub fn trace(&self, mut slot: impl FnMut(NodeId) -> Slot) -> Footprint {
        let members = &self.route.range.members;
        let (mut leader, mut added, mut removed) = (self.route.leader, None, None);
        let (mut receiver, mut waiters, mut filled) = (None, Vec::new(), None);
        match self.pending.as_ref().map(|pending| &pending.order) {
            Some(&Order::Move { add, remove, .. }) => {
                added = add.map(|(node, _)| node);
                (receiver, removed) = (added, remove);
            }
            Some(&Order::StandIn { node, .. }) => waiters.push(*added.insert(node)),
            Some(&Order::Fill { node, .. }) => filled = Some(node),
            Some(&Order::Lead { to, .. }) => leader = Some(to),
            _ => {}
        }
        let learner = self.route.range.nodes().find(|&node| self.route.range.is_learner(node)).or(added);
        for member in members {
            match member.role {
                Role::Learner { .. } if member.stand_in.is_some() => {}
                Role::Learner { replaces } => (receiver, removed) = (Some(member.node), replaces.or(removed)),
                Role::Outgoing | Role::Retired => removed = Some(member.node),
                Role::Voter | Role::Incoming | Role::Suspended => {}
            }
        }
        let mut receivers = Vec::from_iter(receiver);
        for member in self.route.range.stand_ins() {
            let is_ordered = member.stand_in == Some(StandIn::Fetching) || filled == Some(member.node);
            // One that has nobody to fetch from must not keep other repairs waiting.
            let fetches = is_ordered && member.role.votes() && self.route.range.full_voters().next().is_some();
            if fetches { &mut receivers } else { &mut waiters }.push(member.node);
        }
        let homes = self.route.range.nodes().chain(added).filter(|&node| Some(node) != removed);
        let caught_up = self.route.range.full_voters().filter(|node| !self.lagging.contains(node)).count();
        Footprint {
            size: self.size(),
            lacks: REPLICAS.saturating_sub(caught_up) as u64,
            homes: homes.map(&mut slot).collect(),
            leader: leader.map(&mut slot),
            sender: receivers.first().and(self.route.leader).map(&mut slot),
            receivers: receivers.into_iter().map(&mut slot).collect(),
            waiters: waiters.into_iter().map(&mut slot).collect(),
            learner: learner.map(&mut slot),
            shedder: removed.map(&mut slot),
            laggards: (self.route.range.voters().filter(|node| self.lagging.contains(node)))
                .chain(self.route.range.suspended())
                .map(&mut slot)
                .collect(),
            measured: self.measured,
        }
    }
}
