//! Exact exchanges between a few reporters and a coordinator.

mod health;
mod load;

use oncekv_placement::{Coordinator, Reporter, Settings, status_from_reports};
use oncekv_service::Order;
use oncekv_service::*;
use oncekv_types::{Generation, Term, *};
use std::time::Duration;

struct Story {
    now: Moment,
    coordinator: Coordinator,
    reporters: Vec<Reporter>,
    metrics: Vec<NodeMetrics>,
}

fn info(node: usize) -> NodeInfo {
    NodeInfo { name: format!("n{node}"), host: format!("h{node}"), ..NodeInfo::default() }
}

fn id(node: usize) -> NodeId {
    info(node).id()
}

/// The first of `nodes` leads.
fn range(number: u64, span: Span, term: u64, nodes: &[usize]) -> RangeReport {
    let member = |&node: &usize| Member {
        node: id(node),
        replica: ReplicaId(node as u64),
        role: Role::Voter,
        born: Epoch(1),
        stand_in: None,
    };
    let range = Descriptor {
        id: RangeId(100 + number),
        recovered_at: None,
        span,
        generation: Generation(1),
        members: nodes.iter().map(member).collect(),
    };
    RangeReport {
        route: Route { range, term: Term(term), leader: Some(id(nodes[0])) },
        tally: Tally { keys: 1, bytes: 1 << 30, stored_bytes: 1 << 30, internal_keys: 0 },
        write_bytes_per_s: 0,
        writes_per_s: 0,
        reads_per_s: 0,
        lagging: Vec::new(),
        splittable: false,
        merging: false,
    }
}

fn settings() -> Settings {
    Settings::new(1 << 30, 1000, Duration::from_secs(10))
}

fn everything() -> RangeReport {
    range(1, Span::all(), 1, &[0, 1, 2])
}

impl Story {
    /// Node 0 leads one range, which is also on nodes 1 and 2. Nobody has reported yet.
    fn new(nodes: usize) -> Self {
        let (now, settings) = (Moment::default(), settings());
        let mut coordinator = Coordinator::new(now, Unique::default(), settings, &RouteTable::default());
        coordinator.set_roster(now, (0..nodes).map(info).collect(), Vec::new());
        let mut reporters: Vec<_> = (0..nodes).map(|node| Reporter::new(info(node), BootId(1), Epoch(7))).collect();
        reporters[0].set_range(everything());
        let disk = DiskMetrics { capacity_bytes: 1 << 40, available_bytes: 1 << 40, ..DiskMetrics::default() };
        let metrics = vec![NodeMetrics { ready: true, replicas: 2, disk, ..NodeMetrics::default() }; nodes];
        Self { now, coordinator, reporters, metrics }
    }

    fn exchange(&mut self, node: usize) -> Update {
        let report = self.reporters[node].report(self.metrics[node].clone());
        let update = self.coordinator.on_report(self.now, id(node), report);
        self.reporters[node].on_update(&update);
        update
    }

    /// A second in which `nodes` report. Returns their orders.
    fn second(&mut self, nodes: &[usize]) -> Vec<Order> {
        self.now = self.now + Duration::from_secs(1);
        self.coordinator.tick(self.now);
        nodes.iter().flat_map(|&node| self.exchange(node).orders).collect()
    }

    fn status(&self) -> ClusterStatus {
        self.coordinator.status(self.now, &[], &|_| None)
    }

    fn safe_to_stop(&self) -> Vec<bool> {
        self.status().nodes.iter().map(|node| node.safe_to_stop).collect()
    }
}

#[test]
fn a_repair_goes_to_a_node_that_the_members_can_reach() {
    for (member, apart, target) in [(0, 3, 4), (0, 4, 3), (1, 3, 4), (1, 4, 3)] {
        let mut story = Story::new(5);
        story.metrics[member].apart_from = Some(vec![info(apart).name]);
        story.reporters[0].set_range(RangeReport { lagging: vec![id(2)], ..everything() });
        let order = (0..15).find_map(|_| story.second(&[0, 1, 3, 4]).pop());
        assert!(matches!(order, Some(Order::StandIn { node, .. }) if node == id(target)), "{order:?}");
    }
}

#[test]
fn a_first_load_is_split_at_once_and_a_move_is_given_up_when_one_part_gets_it_all() {
    let (mut story, all) = (Story::new(24), Vec::from_iter(0..24));
    let part = |number: u64, write_bytes_per_s| {
        let bound = |number: u64| Key::user(&format!("{number:02}")).unwrap();
        let mut part = range(number + 1, Span { start: bound(number), end: bound(number + 1) }, 1, &[0, 1, 2]);
        part.route.range.generation = Generation(2);
        RangeReport { write_bytes_per_s, splittable: true, tally: Tally::default(), ..part }
    };
    story.reporters[0].set_range(RangeReport { tally: Tally::default(), ..everything() });
    (0..3).for_each(|_| assert_eq!(story.second(&all), []));
    let surge = RangeReport { write_bytes_per_s: 100 << 20, splittable: true, ..everything() };
    story.reporters[0].set_range(surge);
    let split = Order::Split { range: RangeId(101), generation: Generation(1), parts: Some(10) };
    assert_eq!(story.exchange(0).orders, [split]);

    (0..10).for_each(|number| story.reporters[0].set_range(part(number, 10 << 20)));
    let moves = story.second(&all).into_iter().filter_map(|order| match order {
        Order::Move { range, add: Some((learner, _)), remove, .. } => Some((range, learner, remove)),
        _ => None,
    });
    let moves = Vec::from_iter(moves);
    assert!(moves.iter().all(|&(.., remove)| remove != Some(id(0))), "its leader has nobody to hand over to yet");

    let (range, learner, replaces) = moves[0];
    let mut moving = part(range.0 - 101, 500 << 20);
    let role = Role::Learner { replaces };
    moving.route.range.members.push(Member {
        node: learner,
        replica: ReplicaId(3),
        role,
        born: Epoch(7),
        stand_in: None,
    });
    moving.route.range.generation = Generation(3);
    story.reporters[0].set_range(moving);
    let give_up = Order::Move { range, generation: Generation(3), add: None, remove: Some(learner) };
    assert!(story.exchange(0).orders.contains(&give_up));
}

#[test]
fn of_four_voters_one_that_shares_a_zone_loses_its_vote_though_a_third_lacks_values() {
    let mut story = Story::new(4);
    let zoned = |node: usize| NodeInfo { zone: format!("z{}", node % 3), ..info(node) };
    story.coordinator.set_roster(story.now, (0..4).map(zoned).collect(), Vec::new());
    story.reporters = (0..4).map(|node| Reporter::new(zoned(node), BootId(1), Epoch(7))).collect();
    story.metrics[1].disk.tiers.get_or_insert_default().unreachable_bytes = 1 << 20;
    let mut four = RangeReport { lagging: vec![id(1)], ..range(1, Span::all(), 1, &[2, 0, 1, 3]) };
    let removed = |story: &mut Story, report: &RangeReport| {
        story.reporters[2].set_range(report.clone());
        (0..10).flat_map(|_| story.second(&[0, 1, 2, 3])).find_map(|order| match order {
            Order::Move { add: None, remove, .. } => remove,
            _ => None,
        })
    };
    let twin = removed(&mut story, &four).expect("it keeps four voters");
    assert!([id(0), id(3)].contains(&twin));

    four.route.range.members.iter_mut().filter(|it| it.node == twin).for_each(|it| it.role = Role::Suspended);
    four.route.range.generation = Generation(2);
    assert_eq!(removed(&mut story, &four), None, "it has the third whole copy");
    story.metrics[1].disk.tiers = None;
    assert_eq!(removed(&mut story, &RangeReport { lagging: Vec::new(), ..four }), Some(twin));
}

#[test]
fn a_deposed_leader_does_not_win() {
    let mut story = Story::new(3);
    story.second(&[0, 1, 2]);
    let mut successor =
        RangeReport { tally: Tally { keys: 11, bytes: 0, stored_bytes: 0, internal_keys: 0 }, ..everything() };
    (successor.route.term, successor.route.leader) = (Term(2), Some(id(1)));
    story.reporters[1].set_range(successor.clone());
    story.exchange(1);

    story.reporters[0].set_range(RangeReport {
        tally: Tally { keys: 5, bytes: 0, stored_bytes: 0, internal_keys: 0 },
        ..everything()
    });
    assert_eq!(story.exchange(0).routes, [successor.route]);
    story.reporters[0].set_range(RangeReport { lagging: vec![id(1)], ..everything() });
    story.exchange(0);
    story.reporters[0].drop_range(RangeId(101));
    story.exchange(0);
    let status = story.status();
    assert_eq!((status.keys, status.nodes[1].leaders, status.health), (11, 1, Health::Healthy));
}

#[test]
fn an_overtaken_report_changes_nothing() {
    let mut story = Story::new(3);
    let early = story.reporters[0].report(story.metrics[0].clone());
    story.reporters[0].set_range(RangeReport {
        tally: Tally { keys: 11, bytes: 0, stored_bytes: 0, internal_keys: 0 },
        ..everything()
    });
    story.exchange(0);
    let update = story.coordinator.on_report(story.now, id(0), early);
    story.reporters[0].on_update(&update);
    assert_eq!(story.status().keys, 11);
    assert_eq!(story.reporters[0].report(NodeMetrics::default()).ranges, []);
}

#[test]
fn repair_waits_for_the_leader_to_miss_the_node_too_and_repeats_a_lost_order() {
    let mut story = Story::new(4);
    story.second(&[0, 1, 2, 3]);
    assert!((0..20).all(|_| story.second(&[1, 3, 0]).is_empty()));

    story.reporters[0].set_range(RangeReport { lagging: vec![id(2)], ..everything() });
    let order = || Order::StandIn { range: RangeId(101), generation: Generation(1), node: id(3), born: Epoch(7) };
    let orders: Vec<_> = (0..4).map(|_| story.second(&[1, 3, 0])).collect();
    assert_eq!(orders, [vec![order()], vec![], vec![], vec![order()]]);
}

#[test]
fn the_range_with_one_copy_is_repaired_before_the_range_with_two() {
    let mut story = Story::new(3);
    let middle = Key::new(Space::User, "m");
    story.reporters[0].set_range(range(1, Span { start: Key::default(), end: middle.clone() }, 1, &[0, 1]));
    story.reporters[0].set_range(range(2, Span::all().from(&middle), 1, &[0]));
    assert_eq!(story.second(&[0, 1, 2]), []);
    assert_eq!(story.second(&[0]).iter().map(Order::range).collect::<Vec<_>>(), [RangeId(102), RangeId(101)]);
}

#[test]
fn nodes_hear_of_a_node_that_is_forgotten() {
    let mut story = Story::new(4);
    assert_eq!(story.exchange(0).nodes.len(), 4);
    story.coordinator.set_roster(story.now, (0..3).map(info).collect(), Vec::new());
    assert_eq!((story.exchange(0).forgotten, story.status().nodes.len()), (vec![id(3)], 3));
}

#[test]
fn a_range_of_two_gets_its_third_replica_though_one_of_them_is_draining() {
    let mut story = Story::new(3);
    story.coordinator.set_roster(story.now, (0..3).map(info).collect(), vec![id(1)]);
    story.reporters[0].set_range(range(1, Span::all(), 1, &[0, 1]));
    let orders: Vec<_> = (0..5).flat_map(|_| story.second(&[0, 1, 2])).collect();
    let adds =
        |order: &Order| matches!(order, Order::Move { add: Some((node, _)), remove: None, .. } if *node == id(2));
    assert!(orders.iter().any(adds), "{orders:?}");
}

#[test]
fn leaders_hear_of_a_dead_node_that_is_drained() {
    let mut story = Story::new(4);
    story.second(&[0, 1, 2, 3]);
    story.coordinator.set_roster(story.now, (0..4).map(info).collect(), vec![id(1), id(2)]);
    (0..3).for_each(|_| drop(story.second(&[0, 1, 3])));
    assert_eq!(story.exchange(0).given_up, [id(2)]);
}

/// The last of so many ranges ends where all keys do.
fn nth_span(number: u64, count: u64) -> Span {
    let bound = |number: u64| if number == 0 { Key::default() } else { Key::from_raw(&number.to_be_bytes()) };
    Span { start: bound(number), end: if number + 1 == count { Key::END } else { bound(number + 1) } }
}

#[test]
fn nodes_that_lack_routes_share_the_ration_and_ask_again_soon() {
    for (readers, expected_ticks) in [(120, 16), (2, 6)] {
        let mut story = Story::new(120);
        for number in 0..3000 {
            story.reporters[0].set_range(range(number + 1, nth_span(number, 3000), 1, &[0]));
        }
        let first_pieces: Vec<_> = (0..readers).map(|node| story.exchange(node).routes.len()).collect();
        story.coordinator.tick(story.now);
        let (mut routes, mut ticks) = (first_pieces[1], 0);
        while story.reporters[1].is_behind() {
            (story.now, ticks) = (story.now + Duration::from_millis(100), ticks + 1);
            routes += story.exchange(1).routes.len();
        }
        assert_eq!((routes, ticks), (3000, expected_ticks));
    }
}

#[test]
fn a_new_coordinator_is_learning_until_those_that_report_have_told_it_all() {
    let mut story = Story::evenly_loaded();
    let id = Unique { serial: 1, ..Unique::default() };
    story.coordinator = Coordinator::new(story.now, id, settings(), &RouteTable::default());
    story.coordinator.set_roster(story.now, (0..4).map(info).collect(), Vec::new());
    story.second(&[0, 1, 2]);
    assert!(story.coordinator.is_learning());
    story.second(&[0, 1, 2]);
    assert!(!story.coordinator.is_learning());
    assert_eq!(story.status().nodes.iter().map(|node| node.leaders).sum::<u64>(), 6);
}

#[test]
fn a_node_that_is_behind_or_suspended_in_one_range_is_given_no_other_to_lead() {
    let bound = |number: u8| if number == 6 { Key::END } else { Key::from_raw(&[7; 6][..number.into()]) };
    let part =
        |number: u8| range(1 + u64::from(number), Span { start: bound(number), end: bound(number + 1) }, 1, &[0, 1, 2]);
    let leads_for = |story: &mut Story, node| {
        let orders = (0..15).flat_map(|_| story.second(&[0, 1, 2]));
        orders.filter(|order| matches!(order, Order::Lead { to, .. } if *to == id(node))).count()
    };
    for role in [Role::Voter, Role::Suspended] {
        let mut story = Story::new(3);
        story.metrics.iter_mut().for_each(|metrics| metrics.replicas = 6);
        let mut first = RangeReport { lagging: vec![id(2)], ..part(0) };
        first.route.range.members[2].role = role;
        story.reporters[0].set_range(first);
        (1..6).for_each(|number| story.reporters[0].set_range(part(number)));
        assert_eq!(leads_for(&mut story, 2), 0, "{role:?}");
        let mut first = part(0);
        first.route.range.generation = Generation(2);
        story.reporters[0].set_range(first);
        assert!(leads_for(&mut story, 2) > 0, "{role:?}");
    }
}
