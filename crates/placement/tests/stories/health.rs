//! The verdict, the outages that it names, and which nodes may stop.

use super::*;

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
fn no_other_node_may_stop_while_one_can_take_no_new_connection() {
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
    let all_keys =
        Outage { of: Affected::Keys, start: "".into(), end: None, waits_for: vec!["n2".into()], lacks_voters: false };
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
    assert!(status.unavailable[0].lacks_voters);
}

#[test]
fn a_dead_node_that_a_range_still_names_is_not_healthy_though_three_others_have_it() {
    let mut story = Story::new(4);
    let mut report = range(1, Span::all(), 1, &[0, 1, 2, 3]);
    (report.route.range.members[3].role, report.lagging) = (Role::Suspended, vec![id(3)]);
    story.reporters[0].set_range(report);
    story.second(&[0, 1, 2]);
    let status = story.status();
    assert_eq!((status.health, status.ranges_at_risk, status.nodes[3].replicas), (Health::Degraded, 0, 1));
}

#[test]
fn a_node_that_is_down_may_have_any_range_that_does_not_serve() {
    let story = Story::new(5);
    let lower = range(1, Span { start: Key::default(), end: Key::new(Space::User, "m") }, 1, &[0, 1, 2]).route;
    // The range may have moved since node 0 last heard of it.
    for (route, replicas) in [(lower, [1, 2, 2, 2, 0]), (everything().route, [1, 1, 1, 1, 0])] {
        let mut routes = RouteTable::default();
        routes.learn(&route);
        let reporter = Reporter::new(info(0), BootId(1), Epoch(7));
        let reports = vec![
            reporter.full_report(story.metrics[0].clone()),
            story.reporters[4].full_report(story.metrics[4].clone()),
        ];
        let status = status_from_reports(settings(), &routes, (0..5).map(info).collect(), reports);
        assert_eq!(Vec::from_iter(status.nodes.iter().map(|node| node.replicas)), replicas);
    }
}
