//! What the model's ranges do: obey orders, copy, elect, split and merge.

use super::{build::span, *};
use oncekv_types::Term;

impl Cluster {
    pub(super) fn obey(&mut self, leader: NodeId, order: Order) {
        let Some(Route { range, leader: actual, .. }) =
            self.ranges.get(&order.range()).map(|range| range.route.clone())
        else {
            return;
        };
        if let Order::Move { generation, add: None, remove: Some(node), .. } = order
            && (actual, generation) == (Some(leader), range.generation)
            && range.is_learner(node)
        {
            self.end_copy(range.id, node);
            return self.change(range.id, |range| range.members.retain(|member| member.node != node));
        }
        if actual != Some(leader) || !range.is_settled() {
            return;
        }
        match order {
            Order::Move { generation, add, remove, .. } if generation == range.generation => {
                self.start_move(&range, add.map(|(node, _)| node), remove);
            }
            // The keys take no time to copy.
            Order::StandIn { generation, node, .. } if generation == range.generation => {
                let shares_host = |other| self.nodes[&other].info.host == self.nodes[&node].info.host;
                assert!(range.id != RangeId::SYSTEM && !range.nodes().any(|it| self.nodes[&it].up && shares_host(it)));
                let member = Member { stand_in: Some(StandIn::Waiting), ..self.member(node, Role::Voter) };
                self.suspend_in(range.id);
                self.change(range.id, |range| range.members.push(member));
                self.node(node).replicas += 1;
                self.node(node).missing_values += self.ranges[&range.id].bytes.div_ceil(KEY_BYTES);
                self.costs.stand_ins += 1;
            }
            Order::Fill { generation, node, .. } if generation == range.generation => self.start_fill(&range, node),
            Order::Lead { to, .. } if range.is_stand_in(to) => {}
            Order::Lead { to, .. } if self.is_backlogged(to) => self.costs.refused_hand_overs += 1,
            Order::Lead { to, .. } if range.member(to).is_some() && self.nodes[&to].up && to != leader => {
                self.costs.hand_overs += 1;
                self.set_leader(range.id, Some(to));
            }
            Order::Split { generation, parts, .. } if generation == range.generation => {
                (2..=parts.unwrap_or(2)).rev().for_each(|parts| self.split(range.id, Some(parts)));
            }
            Order::Halve { generation, .. } if generation == range.generation => self.split(range.id, None),
            Order::Merge { generation, right, .. } if generation == range.generation => self.merge(&range, &right),
            _ => {}
        }
    }

    /// Takes the votes of the nodes that are down, as leaders do after a while.
    pub fn suspend(&mut self) {
        Vec::from_iter(self.ranges.keys().copied()).into_iter().for_each(|id| self.suspend_in(id));
    }

    fn suspend_in(&mut self, id: RangeId) {
        let down = self.ranges[&id].route.range.voters().find(|node| !self.nodes[node].up);
        down.into_iter().for_each(|node| self.change_member(id, node, |member| member.role = Role::Suspended));
    }

    /// Gives the nodes that are back their votes.
    pub(super) fn restore(&mut self) {
        let suspended = self.ranges.iter().flat_map(|(&id, it)| it.route.range.suspended().map(move |node| (id, node)));
        for (id, node) in Vec::from_iter(suspended.filter(|(_, node)| self.nodes[node].up)) {
            self.change_member(id, node, |member| member.role = Role::Voter);
        }
    }

    fn start_fill(&mut self, range: &Descriptor, node: NodeId) {
        assert!(range.is_stand_in(node), "{node} was ordered to fill {range:?}");
        if !self.copies.contains_key(&range.id) {
            self.change_member(range.id, node, |member| member.stand_in = Some(StandIn::Fetching));
            self.start_copy(range.id, node);
        }
    }

    fn start_copy(&mut self, id: RangeId, to: NodeId) {
        self.copies.insert(id, (to, self.ranges[&id].bytes));
        self.node(to).copies_in += 1;
        self.costs.moves += 1;
    }

    /// Does nothing unless the range is being copied to that node.
    fn end_copy(&mut self, id: RangeId, node: NodeId) {
        if self.copies.get(&id).is_some_and(|&(to, _)| to == node) {
            self.copies.remove(&id);
            self.node(node).copies_in -= 1;
            self.node(node).learners -= u64::from(self.ranges[&id].route.range.is_learner(node));
        }
    }

    fn start_move(&mut self, range: &Descriptor, add: Option<NodeId>, remove: Option<NodeId>) {
        let keeps_copies = add.is_none() && remove.is_some_and(|node| range.is_stand_in(node));
        assert!(keeps_copies || !range.has_stand_in(), "{range:?} was ordered to move");
        let Some(add) = add else {
            remove.into_iter().for_each(|node| self.end_copy(range.id, node));
            assert!(range.members.len() > REPLICAS, "{range:?} was ordered to shrink");
            return self.change(range.id, |range| range.members.retain(|member| Some(member.node) != remove));
        };
        let host = |node| &self.nodes[&node].info.host;
        assert!(range.nodes().all(|node| node != add && (Some(node) == remove || host(node) != host(add))));
        let dead = remove.filter(|node| !self.nodes[node].up);
        let learner = self.member(add, Role::Learner { replaces: remove.filter(|_| dead.is_none()) });
        self.change(range.id, |range| {
            range.members.retain(|member| Some(member.node) != dead);
            range.members.push(learner);
        });
        self.start_copy(range.id, add);
        self.node(add).learners += 1;
        self.node(add).replicas += 1;
    }

    /// Copies share their sender's and their receiver's speed. One to a node that is down is given up.
    pub(super) fn advance_copies(&mut self) {
        let mut sending = BTreeMap::<_, u64>::new();
        self.copies.keys().for_each(|id| *sending.entry(self.ranges[id].route.leader).or_default() += 1);
        for (id, (to, left)) in self.copies.clone() {
            let Route { range, leader, .. } = &self.ranges[&id].route;
            let replaces = match range.member(to).expect("it is being copied to").role {
                Role::Learner { replaces } => replaces,
                _ => None,
            };
            let Some(leader) = leader.filter(|leader| self.nodes[leader].up) else { continue };
            let send_bytes_per_s = self.layout.send_bytes_per_s as f64 / self.slowness(leader).unwrap_or(1.0);
            let sent_per_s = send_bytes_per_s as u64 / sending[&Some(leader)];
            let sent = (sent_per_s.min(self.layout.copy_bytes_per_s / self.nodes[&to].copies_in) / 10).min(left);
            self.costs.moved_bytes += sent;
            let gone = if self.nodes[&to].up { replaces } else { Some(to) };
            if sent < left && gone != Some(to) {
                self.copies.insert(id, (to, left - sent));
                continue;
            }
            self.end_copy(id, to);
            self.change_member(id, to, |member| (member.role, member.stand_in) = (Role::Voter, None));
            self.change(id, |range| range.members.retain(|member| Some(member.node) != gone));
            if gone == Some(leader) {
                self.set_leader(id, Some(to));
            }
        }
    }

    pub(super) fn elect(&mut self) {
        if self.nodes.values().all(|node| node.up) && self.ranges.values().all(|range| range.route.leader.is_some()) {
            return;
        }
        let is_up = |node| self.nodes[&node].up;
        let mut winners = Vec::new();
        for (&id, Range { route, .. }) in &self.ranges {
            let has_quorum = route.range.has_quorum(is_up);
            if !has_quorum || !route.leader.is_some_and(is_up) {
                let voters: Vec<NodeId> = route.range.voters().filter(|&node| is_up(node)).collect();
                winners.push((id, has_quorum.then(|| voters[self.rng.random_range(0..voters.len())])));
            }
        }
        winners.into_iter().for_each(|(id, winner)| self.set_leader(id, winner));
    }

    /// Cuts off the last of so many parts of the load, or else half of the keys.
    pub(super) fn split(&mut self, id: RangeId, parts: Option<u64>) {
        assert_ne!(id, RangeId::SYSTEM);
        let keys = self.ranges[&id].keys.clone();
        // A real range may split during a fill, and each half then goes on with it.
        if keys.end - keys.start < 2 || self.copies.contains_key(&id) || self.layout.refuses_splits {
            return;
        }
        let lost = 1.0 / parts.unwrap_or(2) as f64;
        let by_load = self.traffic.as_ref().filter(|_| parts.is_some());
        let median = by_load.map_or(keys.start.midpoint(keys.end), |traffic| traffic.quantile(&keys, 1.0 - lost));
        let middle = median.clamp(keys.start + 1, keys.end - 1);
        self.change(id, |range| range.span = span(&(keys.start..middle)));
        let right = RangeId(self.fresh());
        let left = self.ranges.get_mut(&id).expect("just changed");
        let moved_bytes =
            (u128::from(left.bytes) * u128::from(keys.end - middle) / u128::from(keys.end - keys.start)) as u64;
        let load = left.load * lost;
        (left.keys.end, left.bytes, left.load) = (middle, left.bytes - moved_bytes, left.load - load);
        let range = Descriptor { id: right, span: span(&(middle..keys.end)), ..left.route.range.clone() };
        let (leader, nodes) = (left.route.leader, range.nodes().collect::<Vec<_>>());
        let route = Route { range, term: Term(0), leader: None };
        self.ranges.insert(right, Range { route, bytes: moved_bytes, load, keys: middle..keys.end });
        nodes.into_iter().for_each(|node| self.node(node).replicas += 1);
        self.set_leader(right, leader);
        self.costs.splits += 1;
    }

    fn merge(&mut self, left: &Descriptor, right: &Descriptor) {
        assert!(left.id != RangeId::SYSTEM && left.span.end == right.span.start, "{left:?} and {right:?}");
        assert_eq!(left.nodes().collect::<BTreeSet<_>>(), right.nodes().collect());
        if self.ranges.get(&right.id).is_none_or(|range| range.route.range != *right) {
            return;
        }
        self.set_leader(right.id, None);
        let gone = self.ranges.remove(&right.id).expect("just seen");
        self.change(left.id, |range| {
            (range.span.end, range.generation) = (right.span.end.clone(), range.generation.max(right.generation));
        });
        let merged = self.ranges.get_mut(&left.id).expect("just changed");
        (merged.keys.end, merged.bytes) = (gone.keys.end, merged.bytes + gone.bytes);
        self.costs.merges += 1;
    }

    fn change(&mut self, id: RangeId, change: impl FnOnce(&mut Descriptor)) {
        let route = &mut self.ranges.get_mut(&id).expect("a live range").route;
        change(&mut route.range);
        route.range.generation = route.range.generation.next();
        let leader = route.leader;
        self.hasten(leader);
    }

    fn change_member(&mut self, id: RangeId, node: NodeId, change: impl Fn(&mut Member)) {
        self.change(id, |range| range.members.iter_mut().filter(|member| member.node == node).for_each(change));
    }

    pub(super) fn set_leader(&mut self, id: RangeId, leader: Option<NodeId>) {
        let route = &mut self.ranges.get_mut(&id).expect("a live range").route;
        route.term = route.term.next();
        if let Some(old) = std::mem::replace(&mut route.leader, leader) {
            self.node(old).led.remove(&id);
            self.node(old).reporter.drop_range(id);
        }
        leader.map(|new| self.node(new).led.insert(id));
        self.hasten(leader);
    }

    fn hasten(&mut self, node: Option<NodeId>) {
        if let Some(node) = node {
            let soon = self.now + STEP * self.rng.random_range(1..4);
            self.node(node).next_report = self.nodes[&node].next_report.min(soon);
        }
    }
}
