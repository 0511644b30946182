//! The cluster's status. It says `Healthy` only on fresh word from every leader and every member's node.

use crate::{Settings, atlas::Atlas, node::Node};
use oncekv_types::{
    ClusterStatus, Descriptor, Health, Key, Moment, NodeId, NodeInfo, NodeStatus, REPLICAS, RangeId, Route, RouteTable,
    Tally,
};
use std::{collections::BTreeSet, time::Duration};

/// How long a range may be between two leaders' reports, with its majority up, before it counts as unavailable.
const HAND_OVER_GRACE: Duration = Duration::from_secs(2);

/// How we know that a range has a leader.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    /// The leader has said so.
    Fresh,
    /// One said so a moment ago, and the next is expected to.
    Awaited,
    None,
}

/// Adds up a status, one range at a time.
struct Census {
    status: ClusterStatus,
    /// In the order of `status.nodes`, which is theirs.
    ids: Vec<NodeId>,
    voters_wanted: usize,
    /// Whether every member of every range so far is up and caught up.
    flawless: bool,
}

impl Census {
    fn new(complete: bool, mut nodes: Vec<(NodeId, NodeStatus)>) -> Self {
        nodes.sort_by_key(|(id, _)| *id);
        let (ids, nodes): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
        let voters_wanted = nodes.iter().map(|node| &node.host).collect::<BTreeSet<_>>().len().min(REPLICAS);
        let status = ClusterStatus {
            health: Health::Degraded,
            complete,
            ranges: 0,
            ranges_at_risk: 0,
            ranges_unavailable: 0,
            ranges_moving: 0,
            keys: 0,
            live_bytes: 0,
            repair_bytes: 0,
            repair_seconds_left: None,
            nodes,
        };
        Self { status, ids, voters_wanted, flawless: complete }
    }

    fn count(&mut self, route: &Route, word: Word, tally: Tally, lagging: &[NodeId]) {
        let (range, status) = (&route.range, &mut self.status);
        // The cluster's own records are not the users' data.
        let tally = if range.id == RangeId::SYSTEM { Tally::default() } else { tally };
        let (mut sound, mut leader_up) = (Vec::with_capacity(range.members.len()), false);
        for member in &range.members {
            let Ok(at) = self.ids.binary_search(&member.node) else { continue };
            let (node, leads) = (&mut status.nodes[at], route.leader == Some(member.node));
            node.replicas += 1;
            node.live_bytes += tally.bytes;
            node.leaders += u64::from(leads && node.up && word == Word::Fresh);
            leader_up |= leads && node.up;
            if node.up && !lagging.contains(&member.node) {
                sound.push((member.node, at));
            }
        }
        let is_sound = |node| sound.iter().any(|&(sound, _)| sound == node);
        let is_up = |node| self.ids.binary_search(&node).is_ok_and(|at| status.nodes[at].up);
        let led = word == Word::Fresh && leader_up;
        let serves = (led || word == Word::Awaited) && (sound.len() == range.members.len() || range.has_quorum(is_up));
        for &(stopped, at) in &sound {
            status.nodes[at].safe_to_stop &= led && range.has_quorum(|node| node != stopped && is_sound(node));
        }
        let missing = self.voters_wanted.saturating_sub(range.voters().filter(|&node| is_sound(node)).count());
        self.flawless &= led && sound.len() == range.members.len();
        status.ranges += 1;
        status.ranges_unavailable += u64::from(!serves);
        // While a third voter is joining two, the range still needs both of those.
        let needs_all = |voter| self.voters_wanted == REPLICAS && !range.has_quorum(|node| node != voter);
        status.ranges_at_risk += u64::from(serves && (missing > 0 || range.voters().any(needs_all)));
        status.ranges_moving += u64::from(!range.is_settled());
        status.keys += tally.keys;
        status.live_bytes += tally.bytes;
        status.repair_bytes += tally.bytes * missing as u64;
        if !serves || !range.has_quorum(is_sound) {
            self.hold(range);
        }
    }

    /// The range needs every member that it can get, caught up or not.
    fn hold(&mut self, range: &Descriptor) {
        for at in range.nodes().filter_map(|node| self.ids.binary_search(&node).ok()) {
            self.status.nodes[at].safe_to_stop = false;
        }
    }

    /// Spans without a route are either the other half of a fresh split, or ranges of which nothing is heard.
    fn count_gaps(&mut self, routes: &RouteTable, splitting: bool) {
        let (first, last) = (Key::default(), Key::END);
        let (mut reached, mut gaps) = (&first, 0);
        for route in routes.iter() {
            gaps += u64::from(*reached != route.range.span.start);
            reached = &route.range.span.end;
        }
        gaps += u64::from(*reached != last);
        self.status.ranges += gaps;
        self.status.ranges_unavailable += if splitting { 0 } else { gaps };
        if gaps > 0 {
            self.flawless = false;
            self.status.nodes.iter_mut().for_each(|node| node.safe_to_stop = false);
        }
    }

    fn finish(self) -> ClusterStatus {
        let mut status = self.status;
        let is_whole = |node: &NodeStatus| {
            let metrics = &node.metrics;
            metrics.replicas >= node.replicas && metrics.replicas_recovering == 0 && metrics.disk.missing_values == 0
        };
        let all_whole = status.nodes.iter().all(|node| node.replicas == 0 || is_whole(node));
        status.health = match (status.ranges_unavailable, status.ranges_at_risk) {
            (0, 0) if self.flawless && all_whole => Health::Healthy,
            (0, _) => Health::Degraded,
            _ => Health::Unavailable,
        };
        // By length first, so that n10 follows n9.
        status.nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        status
    }
}

fn describe(info: &NodeInfo, up: bool) -> NodeStatus {
    let NodeInfo { name, host, zone, http_url, .. } = info.clone();
    NodeStatus { name, host, zone, http_url, up, ..NodeStatus::default() }
}

pub(crate) fn of_atlas(
    atlas: &Atlas,
    now: Moment,
    settings: &Settings,
    unanswered: &[NodeId],
    copied_bytes_per_s: u64,
) -> ClusterStatus {
    let entry = |node: &Node| {
        let up = node.is_up(now, settings) && !unanswered.contains(&node.id);
        let status = NodeStatus {
            silent_seconds: if up { 0 } else { (now - node.heard).as_secs() },
            draining: node.draining,
            safe_to_stop: true,
            used_bytes: node.metrics.disk.used_bytes,
            metrics: node.metrics.clone(),
            ..describe(node.info.as_ref()?, up)
        };
        Some((node.id, status))
    };
    let mut census = Census::new(true, atlas.nodes.all.iter().filter_map(entry).collect());
    // A leader can't know that a silent follower has lost its disk, but the follower's own count shows it.
    let short: BTreeSet<NodeId> =
        atlas.nodes.all.iter().filter(|node| node.lacks_replicas()).map(|node| node.id).collect();
    for range in atlas.ranges.values() {
        let doubted = range.route.range.nodes().filter(|node| short.contains(node));
        let lagging: Vec<NodeId> = range.lagging.iter().copied().chain(doubted).collect();
        let word = match (range.claimant, range.unclaimed) {
            (Some(_), _) => Word::Fresh,
            (None, Some(since)) if now - since < HAND_OVER_GRACE => Word::Awaited,
            (None, _) => Word::None,
        };
        census.count(&range.route, word, range.tally, &lagging);
    }
    census.count_gaps(&atlas.routes, atlas.last_split.is_some_and(|split| now - split < settings.down_after));
    let mut status = census.finish();
    if status.repair_bytes > 0 && copied_bytes_per_s > 0 {
        status.repair_seconds_left = Some(status.repair_bytes.div_ceil(copied_bytes_per_s));
    }
    status
}

/// What one node can tell when placement can't be reached, given which nodes it finds up. It is never `Healthy`.
pub fn local_status(routes: &RouteTable, nodes: &[(NodeInfo, bool)]) -> ClusterStatus {
    let mut census = Census::new(false, nodes.iter().map(|(info, up)| (info.id(), describe(info, *up))).collect());
    for route in routes.iter() {
        census.count(route, Word::Fresh, Tally::default(), &[]);
    }
    census.count_gaps(routes, false);
    census.finish()
}
