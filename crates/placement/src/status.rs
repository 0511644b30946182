//! The cluster's status: what placement knows, turned into a verdict.
//!
//! It says `Healthy` only on fresh word from every member's node. A change that was meant, such as a move, a split or a
//! hand-over, is no fault: for a moment after it, a range that was sound needs no word from its new leader.

use crate::{
    Settings,
    atlas::Atlas,
    node::Node,
    range::{Range, SETTLING_TIME},
};
use oncekv_service::{ClusterStatus, NodeStatus, Outage};
use oncekv_types::{Descriptor, Key, Member, Moment, NodeId, NodeInfo, REPLICAS, RangeId, Role, Span, Tally};
use std::{collections::BTreeSet, time::Duration};

/// How long a range may be between two leaders' reports, with its majority up, before it counts as unavailable.
const HAND_OVER_GRACE: Duration = Duration::from_secs(2);
/// The most stretches of unavailable keys that a status lists.
const MOST_OUTAGES: usize = 1000;

pub(crate) type Hearsay<'a> = &'a dyn Fn(NodeId) -> Option<NodeInfo>;

/// One node, as the census goes through its ranges.
struct Row<'a> {
    node: &'a Node,
    status: NodeStatus,
    /// Whether one of its ranges is being changed, which its own counts trail.
    in_flux: bool,
}

/// One member of the range that is being counted.
#[derive(Clone, Copy)]
struct Replica {
    node: NodeId,
    row: usize,
    /// Its node is up, and it can vote, though it may be behind.
    present: bool,
    /// Its leader has said that it is caught up.
    confirmed: bool,
    /// That, or it was so before a planned change.
    sound: bool,
}

/// Adds up a status, one range at a time, in key order.
struct Census<'a> {
    now: Moment,
    status: ClusterStatus,
    /// In the order of their ids.
    rows: Vec<Row<'a>>,
    voters_wanted: usize,
    has_zones: bool,
    /// Whether every range so far has a leader.
    all_led: bool,
    /// The keys that can't be read, and the nodes that they wait for.
    outages: Vec<(Span, Vec<String>, bool)>,
}

/// `unanswered` are nodes that count as down, whenever they last reported.
pub(crate) fn of_atlas(
    atlas: &Atlas,
    now: Moment,
    settings: &Settings,
    unanswered: &[NodeId],
    hearsay: Hearsay,
) -> ClusterStatus {
    let row = |node| Row::new(node, now, node.is_up(now, settings) && !unanswered.contains(&node.id), hearsay);
    let mut census = Census::new(now, atlas.nodes.all.iter().filter_map(row).collect());
    let splitting = |gap: &Span| atlas.has_just_split(now, gap);
    let mut reached = &Key::default();
    for route in atlas.routes.iter() {
        census.count_gap(reached, &route.range.span.start, splitting);
        census.count(&atlas.ranges[&route.range.id]);
        reached = &route.range.span.end;
    }
    census.count_gap(reached, &Key::END, splitting);
    census.finish()
}

/// Whether the nodes that are to stay, up or down, are in enough zones for each replica to have its own.
fn has_zones<'a>(nodes: impl Iterator<Item = &'a NodeStatus>) -> bool {
    nodes.filter(|node| !node.draining).map(|node| &node.zone).collect::<BTreeSet<_>>().len() >= REPLICAS
}

/// Whether the loss of a zone that has several of its voters would stop the range.
fn needs_one_zone<Zone: PartialEq>(range: &Descriptor, zone: impl Fn(NodeId) -> Zone) -> bool {
    let shares_zone = |voter| range.voters().any(|node| node != voter && zone(node) == zone(voter));
    range.voters().any(|voter| shares_zone(voter) && !range.has_quorum(|node| zone(node) != zone(voter)))
}

impl<'a> Row<'a> {
    fn new(node: &'a Node, now: Moment, up: bool, hearsay: Hearsay) -> Option<Self> {
        let matters = node.holds.count > 0 || node.shedding.count > 0 || node.draining;
        let NodeInfo { name, host, zone, http_url, .. } =
            node.info.clone().or_else(|| hearsay(node.id).filter(|_| matters))?;
        let mut metrics = node.metrics.clone();
        metrics.disk.full = metrics.disk.refuses_puts();
        let status = NodeStatus {
            name,
            host,
            zone,
            http_url,
            up,
            silent_seconds: if up { 0 } else { node.silent_for(now).as_secs() },
            draining: node.draining,
            slow: node.pace.slowness().filter(|_| up),
            flapping: node.is_flapping.then_some(true),
            safe_to_stop: true,
            host_safe_to_stop: Some(true),
            zone_safe_to_stop: Some(true),
            used_bytes: node.metrics.disk.used_bytes,
            metrics,
            ..NodeStatus::default()
        };
        // A learner's node may report it before its leader does, and after.
        let in_flux = node.learning.count > 0 || node.turned_back.is_some_and(|at| now - at < SETTLING_TIME);
        Some(Self { node, status, in_flux })
    }

    /// Whether its own counts bear out what the leaders say of it.
    fn is_whole(&self, now: Moment) -> bool {
        let (metrics, expected) = (&self.status.metrics, self.status.replicas);
        let counts_agree =
            metrics.replicas >= expected && metrics.replicas_recovering == 0 && metrics.disk.missing_values == 0;
        // A node that is down has no say: its voters are known to be missing, and its learners don't matter.
        expected == 0 || !self.status.up || counts_agree || (self.in_flux && self.node.was_steady(now))
    }

    fn takes_puts(&self) -> bool {
        !(self.status.up && self.status.metrics.disk.full)
    }
}

impl<'a> Census<'a> {
    fn new(now: Moment, mut rows: Vec<Row<'a>>) -> Self {
        rows.sort_by_key(|row| row.node.id);
        let hosts = rows.iter().map(|row| &row.status.host).collect::<BTreeSet<_>>().len();
        let has_zones = has_zones(rows.iter().map(|row| &row.status));
        let status = ClusterStatus { complete: true, ranges_in_too_few_zones: Some(0), ..ClusterStatus::default() };
        Self { now, status, rows, voters_wanted: hosts.min(REPLICAS), has_zones, all_led: true, outages: Vec::new() }
    }

    fn replica(&self, range: &Range, id: NodeId) -> Option<Replica> {
        let row = self.rows.binary_search_by_key(&id, |row| row.node.id).ok()?;
        let Row { node, status, .. } = &self.rows[row];
        // A leader can't know that a silent follower has lost its disk, but the follower's own count shows it.
        let vouched_for = !range.lagging.contains(&id) && (node.recovered || !node.lacks_replicas());
        let present = status.up && (node.recovered || (vouched_for && range.claimant.is_some()));
        let is_able = !node.metrics.disk.stalled && !range.may_lack_values_on(node);
        let confirmed = present && vouched_for && is_able;
        let was_sound = range.unconfirmed_since(self.now).is_some_and(|since| node.was_steady(since));
        let excused = present && was_sound && is_able;
        Some(Replica { node: id, row, present, confirmed, sound: confirmed || excused })
    }

    fn count(&mut self, range: &Range) {
        let (descriptor, now) = (&range.route.range, self.now);
        let replicas: Vec<Replica> = descriptor.nodes().filter_map(|node| self.replica(range, node)).collect();
        let of = |node| replicas.iter().find(|replica| replica.node == node);
        let is_confirmed = |node| of(node).is_some_and(|replica| replica.confirmed);
        let is_sound = |node| of(node).is_some_and(|replica| replica.sound);

        let leader = range.route.leader.and_then(of).filter(|_| range.claimant.is_some());
        let led = leader.is_some_and(|leader| self.rows[leader.row].status.up);
        let awaited = range.claimant.is_none() && range.unclaimed.is_some_and(|since| now - since < HAND_OVER_GRACE);
        let in_flux = range.unconfirmed_since(now).is_some() || range.merging || !descriptor.is_settled();
        // Stand-ins can make a majority, but have to fetch the older values from another member.
        let has_values = replicas.iter().any(|it| self.rows[it.row].status.up && !descriptor.is_stand_in(it.node));
        let has_majority = descriptor.has_quorum(|node| of(node).is_some_and(|replica| replica.present));
        let serves = (led || awaited) && has_majority && has_values;

        // A range may have more replicas than there are hosts, if disks were moved together.
        let wanted = self.voters_wanted.max(descriptor.voters().chain(descriptor.suspended()).count().min(REPLICAS));
        let missing = wanted.saturating_sub(descriptor.full_voters().filter(|&node| is_sound(node)).count());
        // In a joint configuration, three sound voters may still not be enough to lose one.
        let is_vital = |voter| !descriptor.has_quorum(|node| node != voter && is_sound(node));
        let at_risk = missing > 0 || (self.voters_wanted == REPLICAS && descriptor.voters().any(is_vital));
        let row = |node| of(node).map(|replica| &self.rows[replica.row]);
        let can_sync = |node| row(node).is_some_and(|row| row.status.up && !row.node.metrics.disk.stalled);
        // Puts go on without a voter that lacks a drive, if the others make a majority.
        let lacks_drive = |row: &Row| row.status.metrics.disk.lacks_drive();
        let others_suffice = descriptor.has_quorum(|node| row(node).is_some_and(|it| it.status.up && !lacks_drive(it)));
        let mut limiting = descriptor.voters().filter_map(row).filter(|it| !(others_suffice && lacks_drive(it)));
        let takes_puts = limiting.all(Row::takes_puts) && descriptor.has_quorum(can_sync);
        if self.has_zones && needs_one_zone(descriptor, |node| row(node).map(|row| &row.status.zone)) {
            *self.status.ranges_in_too_few_zones.get_or_insert(0) += 1;
        }

        // The cluster's own records are not the users' data.
        let tally = if range.id() == RangeId::SYSTEM { Tally::default() } else { range.tally };
        let is_unfit = |node| {
            row(node).map(|row| &row.node.metrics).is_some_and(|it| {
                it.front_ends.leaving == Some(true)
                    || it.front_ends.has_expired_certificate()
                    || it.is_in_doubt_for(range.id())
            })
        };
        let staying = Vec::from_iter(descriptor.nodes().filter(|&node| is_confirmed(node) && !is_unfit(node)));
        let are_apart = |a, b| row(a).zip(row(b)).is_some_and(|(a, b)| a.node.is_apart_from(b.node));
        let copies = || staying.iter().filter(|&&node| !descriptor.is_stand_in(node));
        let does_without = |is_gone: &dyn Fn(NodeId) -> bool| {
            let follows = |leader, node| !is_gone(node) && staying.contains(&node) && !are_apart(leader, node);
            copies().any(|&leader| !is_gone(leader) && descriptor.has_quorum(|node| follows(leader, node)))
        };
        // Whether it can go alone, with its host, and with its zone.
        let spare = Vec::from_iter(replicas.iter().map(|replica| {
            let own = &self.rows[replica.row].status;
            let alone = serves && (led || !replica.confirmed) && does_without(&|node| node == replica.node);
            let is_on_host = |node| row(node).is_some_and(|it| it.status.host == own.host);
            let is_in_zone = |node| row(node).is_some_and(|it| it.status.zone == own.zone);
            // Moves go on while the zone stops. With too few zones left, a drain may take a replica to any.
            let may_move_in = |node| {
                let replaces = |it: &Member| is_in_zone(it.node) && it.role == Role::Learner { replaces: Some(node) };
                descriptor.members.iter().any(replaces)
                    || (!self.has_zones && row(node).is_some_and(|it| it.status.draining))
            };
            let with_zone = || does_without(&|node| is_in_zone(node) || may_move_in(node));
            [alone, alone && does_without(&is_on_host), alone && with_zone()]
        }));
        for (replica, [alone, with_host, with_zone]) in replicas.iter().zip(spare) {
            let Row { status, in_flux: node_in_flux, .. } = &mut self.rows[replica.row];
            *node_in_flux |= in_flux;
            status.safe_to_stop &= alone;
            status.host_safe_to_stop = status.host_safe_to_stop.map(|so_far| so_far && with_host);
            status.zone_safe_to_stop = status.zone_safe_to_stop.map(|so_far| so_far && with_zone);
            let is_learner = descriptor.member(replica.node).is_some_and(|it| matches!(it.role, Role::Learner { .. }));
            if is_learner && !status.up {
                *status.copies_cut_short.get_or_insert(0) += 1;
                continue;
            }
            status.replicas += 1;
            if descriptor.is_stand_in(replica.node) {
                *status.stand_ins.get_or_insert(0) += 1;
            } else {
                status.live_bytes += tally.bytes;
                status.stored_bytes += tally.stored_bytes;
            }
            status.leaders += u64::from(led && range.route.leader == Some(replica.node));
        }
        self.all_led &= led || in_flux;
        let status = &mut self.status;
        status.ranges += 1;
        status.ranges_at_risk += u64::from(serves && at_risk);
        status.ranges_refusing_puts += u64::from(serves && !takes_puts);
        status.ranges_moving += u64::from(!descriptor.is_settled() || descriptor.has_stand_in());
        status.keys += tally.visible_keys();
        status.live_bytes += tally.bytes;
        status.stored_bytes += tally.stored_bytes;
        status.repair_bytes += tally.stored_bytes * missing as u64;
        if !serves {
            let absent = replicas.iter().filter(|replica| !replica.present).map(|replica| &self.rows[replica.row]);
            // A node that is up, but may not vote yet, is itself waiting for those that are down.
            let down = absent.filter(|row| !row.status.up).map(|row| row.status.name.clone());
            let down = down.collect();
            let is_up = |node| of(node).is_some_and(|it| self.rows[it.row].status.up);
            let lacks_voters = !descriptor.has_quorum(is_up) && descriptor.voters().any(is_up);
            self.count_possible_replica(|node| of(node).is_some());
            self.count_outage(descriptor.span.clone(), down, lacks_voters, range.measured);
        }
    }

    /// Keys without a route are either the other half of a fresh split, or a range of which nothing is heard. Any
    /// node that is down may be one that they need.
    fn count_gap(&mut self, start: &Key, end: &Key, splitting: impl Fn(&Span) -> bool) {
        if start != end {
            self.status.ranges += 1;
            for Row { status, .. } in &mut self.rows {
                (status.safe_to_stop, status.host_safe_to_stop, status.zone_safe_to_stop) =
                    (false, Some(false), Some(false));
            }
            let gap = Span { start: start.clone(), end: end.clone() };
            let down = self.rows.iter().filter(|row| !row.status.up);
            let down: Vec<_> = down.map(|row| row.status.name.clone()).collect();
            if splitting(&gap) {
                self.all_led &= down.is_empty();
            } else {
                self.count_possible_replica(|_| false);
                self.count_outage(gap, down, false, false);
            }
        }
    }

    /// Routes don't outlive a restart, and a replica that has been away knows only the members of that time. So a range that
    /// doesn't serve may be on any node that is down.
    fn count_possible_replica(&mut self, is_member: impl Fn(NodeId) -> bool) {
        for Row { status, .. } in self.rows.iter_mut().filter(|row| !row.status.up && !is_member(row.node.id)) {
            status.replicas += 1;
            *status.possible_replicas.get_or_insert(0) += 1;
        }
    }

    fn count_outage(&mut self, span: Span, mut nodes: Vec<String>, lacks_voters: bool, is_measured: bool) {
        // The system range has no keys that count.
        if !is_measured && span != Span::system() {
            *self.status.ranges_uncounted.get_or_insert(0) += 1;
        }
        self.status.ranges_unavailable += 1;
        nodes.sort();
        match self.outages.last_mut() {
            Some((last, same, lacks)) if last.end == span.start && (&*same, *lacks) == (&nodes, lacks_voters) => {
                last.end = span.end
            }
            _ => self.outages.push((span, nodes, lacks_voters)),
        }
    }

    fn finish(self) -> ClusterStatus {
        let mut status = self.status;
        let is_confirmed = self.all_led && self.rows.iter().all(|row| row.is_whole(self.now));
        status.is_unconfirmed = (!is_confirmed).then_some(true);
        status.nodes = self.rows.into_iter().map(|row| row.status).collect();
        status.judge();
        let outages =
            self.outages.iter().flat_map(|(span, nodes, lacks_voters)| Outage::of(span, nodes, *lacks_voters));
        status.unavailable = outages.take(MOST_OUTAGES).collect();
        // By length first, so that n10 follows n9.
        status.nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        status
    }
}
