//! Exact exchanges between a few reporters and a coordinator.

use oncekv_placement::{Coordinator, Reporter, Settings, status_from_reports};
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
fn health_needs_word_from_every_member() {
    let mut story = Story::new(3);
    assert_eq!(story.status().health, Health::Unavailable);
    story.second(&[0, 1]);
    assert_eq!(story.status().health, Health::Degraded);
    story.second(&[2]);
    assert_eq!(story.status().health, Health::Healthy);
    assert_eq!(story.coordinator.status(story.now, &[id(1)], &|_| None).health, Health::Degraded);
    assert_eq!(story.coordinator.status(story.now, &[id(0)], &|_| None).health, Health::Unavailable);
}

#[test]
fn a_dead_replica_is_missed_though_the_others_are_as_many_as_the_hosts() {
    let mut story = Story::new(3);
    let moved = NodeInfo { host: info(0).host, ..info(1) };
    story.coordinator.set_roster(story.now, vec![info(0), moved.clone(), info(2)], Vec::new());
    story.reporters[1] = Reporter::new(moved, BootId(1), Epoch(7));
    story.second(&[0, 1, 2]);
    assert_eq!(story.status().health, Health::Healthy);
    let status = story.coordinator.status(story.now, &[id(2)], &|_| None);
    assert_eq!((status.health, status.ranges_at_risk), (Health::Degraded, 1));
}

#[test]
fn no_other_node_may_stop_while_one_has_been_told_to() {
    let mut story = Story::new(3);
    story.metrics[1].front_ends.leaving = Some(true);
    story.second(&[0, 1, 2]);
    assert_eq!(story.safe_to_stop(), [false, true, false]);
}

#[test]
fn nor_while_one_can_take_no_new_connection() {
    let mut story = Story::new(3);
    story.metrics[1].front_ends.certificate_seconds_left = Some(-1);
    story.metrics[2].front_ends.certificate_seconds_left = Some(1000);
    story.second(&[0, 1, 2]);
    assert_eq!(story.safe_to_stop(), [false, true, false]);
}

#[test]
fn a_node_that_lags_may_not_stop_if_the_others_would_make_no_majority() {
    let mut story = Story::new(3);
    story.reporters[0].set_range(RangeReport { lagging: vec![id(2)], ..everything() });
    (0..10).for_each(|_| _ = story.second(&[0, 1, 2]));
    assert_eq!(story.safe_to_stop(), [false, false, true]);
    story.metrics[1].front_ends.leaving = Some(true);
    story.second(&[0, 1, 2]);
    assert_eq!(story.safe_to_stop(), [false; 3]);
    story.metrics[1] = NodeMetrics { apart_from: Some(vec!["n0".into()]), ..story.metrics[0].clone() };
    story.second(&[0, 1, 2]);
    assert_eq!(story.safe_to_stop(), [false; 3]);
}

#[test]
fn the_node_between_two_that_are_apart_may_not_stop() {
    let mut story = Story::new(3);
    story.metrics[1].apart_from = Some(vec!["n2".into()]);
    story.second(&[0, 1, 2]);
    assert_eq!((story.status().health, story.safe_to_stop()), (Health::Degraded, vec![false, true, true]));
}

#[test]
fn a_repair_goes_to_a_node_that_the_members_can_reach() {
    for (member, apart, target) in [(0, 3, 4), (0, 4, 3), (1, 3, 4), (1, 4, 3)] {
        let mut story = Story::new(5);
        story.metrics[member].apart_from = Some(vec![info(apart).name]);
        story.reporters[0].set_range(RangeReport { lagging: vec![id(2)], ..everything() });
        let order = (0..15).find_map(|_| story.second(&[0, 1, 3, 4]).pop());
        assert!(matches!(order, Some(Order::Move { add: Some((to, _)), .. }) if to == id(target)), "{order:?}");
    }
}

#[test]
fn a_cluster_of_three_zones_is_healthy_only_if_it_can_lose_any() {
    for (zones, health) in [("abca", Health::Healthy), ("abac", Health::Degraded), ("abab", Health::Healthy)] {
        let mut story = Story::new(4);
        let infos =
            Vec::from_iter(zones.chars().enumerate().map(|(node, it)| NodeInfo { zone: it.into(), ..info(node) }));
        story.reporters = infos.into_iter().map(|info| Reporter::new(info, BootId(1), Epoch(7))).collect();
        story.reporters[0].set_range(everything());
        story.second(&[1, 2, 3, 0]);
        assert_eq!(story.status().health, health, "{zones}");
        // The third zone is no less needed for being down.
        assert_eq!(story.coordinator.status(story.now, &[id(3)], &|_| None).health, health, "{zones}");
    }
}

#[test]
fn a_node_that_returns_empty_is_not_healthy_even_before_its_leader_notices() {
    let mut story = Story::new(4);
    story.second(&[0, 1, 2, 3]);
    assert_eq!(story.safe_to_stop(), [true; 4]);

    (story.reporters[2], story.metrics[2].replicas) = (Reporter::new(info(2), BootId(2), Epoch(8)), 0);
    story.exchange(2);
    assert_eq!((story.status().health, story.status().ranges_at_risk), (Health::Degraded, 1));
    assert_eq!(story.safe_to_stop(), [false, false, true, true]);

    for (recovering, missing, health) in [(1, 0, Health::Degraded), (0, 1, Health::Degraded), (0, 0, Health::Healthy)] {
        let metrics = &mut story.metrics[2];
        (metrics.replicas, metrics.replicas_recovering, metrics.disk.missing_values) = (1, recovering, missing);
        story.exchange(2);
        assert_eq!(story.status().health, health);
    }
}

#[test]
fn a_hand_over_is_no_outage_unless_no_new_leader_follows() {
    let mut story = Story::new(3);
    story.second(&[0, 1, 2]);
    story.reporters[0].drop_range(RangeId(101));
    for health in [Health::Degraded, Health::Degraded, Health::Unavailable] {
        story.second(&[0, 1, 2]);
        assert_eq!(story.status().health, health);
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
    let order = || Order::Move {
        range: RangeId(101),
        generation: Generation(1),
        add: Some((id(3), Epoch(7))),
        remove: Some(id(2)),
    };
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
fn without_placement_the_nodes_own_reports_give_the_verdict() {
    let mut routes = RouteTable::default();
    routes.learn(&everything().route);
    let status = |story: &Story, up: &[usize]| {
        let reports = up.iter().map(|&node| story.reporters[node].full_report(story.metrics[node].clone()));
        status_from_reports(settings(), &routes, (0..3).map(info).collect(), reports.collect())
    };
    let mut story = Story::new(3);
    let verdicts = [&[0, 1, 2][..], &[0, 1], &[0]].map(|up| status(&story, up).health);
    assert_eq!(verdicts, [Health::Degraded, Health::Degraded, Health::Unavailable]);

    // Node 1 has rebooted, and waits for node 2. The last route still names a leader that is up.
    story.reporters[0].drop_range(RangeId(101));
    story.metrics[1].replicas_recovering = 1;
    let status = status(&story, &[0, 1]);
    assert_eq!((status.health, status.complete), (Health::Unavailable, false));
    let all_keys = Outage { of: Affected::Keys, start: "".into(), end: None, waits_for: vec!["n2".into()] };
    assert_eq!(status.unavailable.last(), Some(&all_keys));
}

#[test]
fn a_reboot_beside_a_dead_node_is_an_outage_at_once() {
    for leader_has_noticed in [false, true] {
        let mut story = Story::new(3);
        story.second(&[0, 1, 2]);
        (story.reporters[1], story.metrics[1].replicas_recovering) = (Reporter::new(info(1), BootId(2), Epoch(8)), 1);
        story.reporters[0].set_range(RangeReport { lagging: vec![id(1), id(2)], ..everything() });
        if leader_has_noticed {
            story.reporters[0].drop_range(RangeId(101));
        }
        story.second(&[0, 1]);
        assert_eq!(story.coordinator.status(story.now, &[id(2)], &|_| None).health, Health::Unavailable);
    }
}

#[test]
fn a_cluster_that_refuses_puts_is_not_healthy() {
    let troubles: [fn(&mut NodeMetrics); 4] = [
        |metrics| metrics.disk.full = true,
        |metrics| metrics.disk.available_bytes = 5 << 20,
        |metrics| metrics.front_ends.requests.out_of_space = 1,
        |metrics| metrics.front_ends.certificate_seconds_left = Some(-1),
    ];
    for (trouble, refusing) in troubles.into_iter().zip([1, 1, 0, 0]) {
        let mut story = Story::new(3);
        trouble(&mut story.metrics[2]);
        story.second(&[0, 1, 2]);
        assert_eq!((story.status().health, story.status().ranges_refusing_puts), (Health::Degraded, refusing));
    }
}

#[test]
fn a_planned_move_is_healthy_at_every_step_unless_a_voter_fails() {
    let mut story = Story::new(4);
    (0..2).for_each(|_| drop(story.second(&[0, 1, 2, 3])));
    let mut report = range(1, Span::all(), 1, &[0, 1, 2, 3]);
    report.route.range.generation = Generation(2);
    report.route.range.members[3].role = Role::Learner { replaces: Some(id(0)) };
    (report.lagging, story.metrics[3].replicas_recovering) = (vec![id(3)], 1);
    story.reporters[0].set_range(report.clone());
    for _ in 0..10 {
        story.second(&[0, 1, 2, 3]);
        assert_eq!((story.status().health, story.status().ranges_moving), (Health::Healthy, 1));
    }
    assert_eq!(story.coordinator.status(story.now, &[id(2)], &|_| None).ranges_at_risk, 1);

    // The leader hands over, and its successor has yet to hear from anyone.
    story.reporters[0].drop_range(RangeId(101));
    story.exchange(0);
    assert_eq!(story.status().health, Health::Healthy);
    (report.route.term, report.route.leader, report.lagging) = (Term(2), Some(id(1)), vec![id(0), id(2), id(3)]);
    story.reporters[1].set_range(report);
    story.exchange(1);
    assert_eq!((story.status().health, story.safe_to_stop()), (Health::Healthy, vec![false; 4]));
    (0..3).for_each(|_| drop(story.second(&[0, 1, 2, 3])));
    assert_eq!((story.status().health, story.status().ranges_at_risk), (Health::Degraded, 1));
}

#[test]
fn a_split_hides_no_follower_that_was_behind() {
    for (lagging, health) in [(vec![], Health::Healthy), (vec![id(2)], Health::Degraded)] {
        let (mut story, middle) = (Story::new(3), Key::new(Space::User, "m"));
        story.reporters[0].set_range(RangeReport { lagging: lagging.clone(), ..everything() });
        (0..2).for_each(|_| drop(story.second(&[0, 1, 2])));
        let mut lower = range(1, Span { start: Key::default(), end: middle.clone() }, 1, &[0, 1, 2]);
        let mut upper = range(2, Span::all().from(&middle), 1, &[0, 1, 2]);
        (lower.route.range.generation, upper.route.range.generation) = (Generation(2), Generation(2));
        (lower.lagging, upper.lagging) = (lagging, vec![id(1), id(2)]);
        for half in [lower, upper] {
            story.reporters[0].set_range(half);
            story.exchange(0);
            assert_eq!((story.status().health, story.status().ranges), (health, 2));
        }
        // Nor one that has restarted since.
        story.reporters[1] = Reporter::new(info(1), BootId(2), Epoch(7));
        story.exchange(1);
        assert_eq!(story.status().health, Health::Degraded);
    }
}

#[test]
fn a_split_elsewhere_hides_no_half_that_never_got_a_leader() {
    let mut story = Story::new(3);
    story.second(&[0, 1, 2]);
    let mut end = Key::END;
    for (generation, at) in (2..).zip(["t", "s", "r", "q", "p", "o"]) {
        let at = Key::new(Space::User, at);
        let lower = range(1, Span { start: Key::default(), end: at.clone() }, 1, &[0, 1, 2]);
        let upper = range(generation, Span { start: at.clone(), end: std::mem::replace(&mut end, at) }, 1, &[0, 1, 2]);
        for mut half in [lower, upper].into_iter().filter(|half| half.route.range.span.end != Key::END) {
            half.route.range.generation = Generation(generation);
            story.reporters[0].set_range(half);
        }
        story.second(&[0, 1, 2]);
    }
    assert_eq!((story.status().health, story.status().ranges_unavailable), (Health::Unavailable, 1));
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

const ALL_FOUR: &[usize] = &[0, 1, 2, 3];

/// Four nodes lead two ranges each, and each range is on its leader and the next two nodes.
fn even_range(number: u64, write_bytes_per_s: u64) -> RangeReport {
    let nodes = [0, 1, 2].map(|step| (number as usize + step) % 4);
    RangeReport { write_bytes_per_s, ..range(number + 1, nth_span(number, 8), 1, &nodes) }
}

impl Story {
    fn evenly_loaded() -> Self {
        let mut story = Self::new(4);
        story.reporters[0].drop_range(everything().route.range.id);
        for number in 0..8 {
            story.reporters[number as usize % 4].set_range(even_range(number, 10 << 20));
        }
        for node in 0..4 {
            story.metrics[node].replicas = 6;
            story.set_round_trip_ms(node, 1);
        }
        assert_eq!(story.hand_overs(5), []);
        story
    }

    fn set_round_trip_ms(&mut self, node: usize, ms: u64) {
        self.metrics[node].delays = Some(Delays { round_trip_us: 1000 * ms, ..Delays::default() });
    }

    /// Those ordered in so many seconds. None is carried out.
    fn hand_overs(&mut self, seconds: usize) -> Vec<Order> {
        let orders = (0..seconds).flat_map(|_| self.second(ALL_FOUR));
        orders.filter(|order| matches!(order, Order::Lead { .. })).collect()
    }

    fn slowness_after(&mut self, seconds: usize) -> Option<Slowness> {
        self.hand_overs(seconds);
        self.status().nodes.iter().find_map(|node| node.slow)
    }
}

#[test]
fn bursts_move_no_leader_but_lasting_load_does() {
    let mut story = Story::evenly_loaded();
    for burst in 0..12 {
        let leader = burst as usize % 4;
        story.reporters[leader].set_range(even_range(burst % 8, 200 << 20));
        assert_eq!(story.hand_overs(3), []);
        story.reporters[leader].set_range(even_range(burst % 8, 10 << 20));
    }
    story.reporters[0].set_range(even_range(0, 200 << 20));
    assert_ne!(story.hand_overs(12), []);
}

#[test]
fn a_node_that_is_late_under_a_burden_is_named_only_if_that_lasts() {
    let mut story = Story::evenly_loaded();
    story.set_round_trip_ms(0, 100);
    assert_eq!(story.slowness_after(3), Some(Slowness::Late));

    let mut story = Story::evenly_loaded();
    story.reporters[0].set_range(even_range(0, 200 << 20));
    story.set_round_trip_ms(0, 100);
    assert_eq!(story.slowness_after(15), None);
    assert_eq!(story.slowness_after(10), Some(Slowness::Late));
}

#[test]
fn the_node_that_runs_placement_may_be_late_while_it_spreads_routes() {
    let mut story = Story::new(4);
    story.reporters[0].drop_range(everything().route.range.id);
    for number in 0..10_000 {
        let mut report = range(number + 2, nth_span(number, 10_000), 1, &[0]);
        if number == 0 {
            report.route.range.id = RangeId::SYSTEM;
        }
        story.reporters[0].set_range(report);
    }
    for node in 0..4 {
        story.set_round_trip_ms(node, if node == 0 { 100 } else { 1 });
    }
    assert_eq!(story.slowness_after(10), None);
    assert_eq!(story.slowness_after(15), Some(Slowness::Late));
}

#[test]
fn a_slow_node_hands_over_a_range_that_is_moving_but_not_to_its_learner() {
    let mut story = Story::evenly_loaded();
    let mut moving = even_range(0, 10 << 20);
    let range = &mut moving.route.range;
    let role = Role::Learner { replaces: Some(id(2)) };
    range.members.insert(0, Member { node: id(3), replica: ReplicaId(9), role, born: Epoch(1), stand_in: None });
    range.generation = range.generation.next();
    let expected = Order::Lead { range: range.id, to: id(1) };
    story.reporters[0].set_range(moving);
    story.set_round_trip_ms(0, 100);
    assert!(story.hand_overs(4).contains(&expected));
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

/// Node 2 dies just after a split. The lower half gets node 3 in its place, and the upper one never has a leader.
fn split_beside_a_death() -> (Story, Descriptor) {
    let (mut story, middle) = (Story::new(4), Key::new(Space::User, "m"));
    story.second(&[0, 1, 2, 3]);
    for _ in 0..12 {
        story.second(&[0, 1, 3]);
    }
    let mut lower = range(1, Span { start: Key::default(), end: middle.clone() }, 1, &[0, 1, 3]);
    lower.route.range.generation = Generation(5);
    story.reporters[0].set_range(lower);
    (story, Descriptor { generation: Generation(2), ..range(2, Span::all().from(&middle), 0, &[0, 1, 2]).route.range })
}

#[test]
fn a_half_that_never_had_a_leader_counts_on_its_members_and_names_the_dead_one() {
    let (mut story, upper) = split_beside_a_death();
    story.reporters[0].set_unled(vec![upper]);
    for health in [Health::Degraded, Health::Degraded, Health::Unavailable] {
        story.second(&[0, 1, 3]);
        assert_eq!((story.status().health, story.status().nodes[2].replicas), (health, 1));
    }
    assert_eq!(story.status().unavailable[0].waits_for, ["n2"]);
}

#[test]
fn keys_that_nobody_reports_may_need_any_node_that_is_down() {
    let (mut story, _) = split_beside_a_death();
    for health in [Health::Degraded, Health::Degraded, Health::Degraded, Health::Unavailable] {
        story.second(&[0, 1, 3]);
        assert_eq!((story.status().health, story.safe_to_stop()[2]), (health, false));
    }
    assert_eq!(story.status().unavailable[0].waits_for, ["n2"]);
}

#[test]
fn an_outage_names_the_voter_that_died_while_another_member_was_suspended() {
    let mut route = everything().route;
    route.range.members[2].role = Role::Suspended;
    let (story, mut routes) = (Story::new(3), RouteTable::default());
    routes.learn(&route);
    let reports = [0, 2].map(|node| story.reporters[node].full_report(story.metrics[node].clone()));
    let status = status_from_reports(settings(), &routes, (0..3).map(info).collect(), reports.into());
    assert_eq!((status.health, &*status.unavailable[0].waits_for), (Health::Unavailable, &["n1".to_owned()][..]));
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
