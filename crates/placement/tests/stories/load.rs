//! When load or lateness moves a leader.

use super::*;

const ALL_FOUR: &[usize] = &[0, 1, 2, 3];

/// Four nodes lead two ranges each, and each range is on its leader and the next two nodes.
fn even_range(number: u64, write_bytes_per_s: u64) -> RangeReport {
    let nodes = [0, 1, 2].map(|step| (number as usize + step) % 4);
    RangeReport { write_bytes_per_s, ..range(number + 1, nth_span(number, 8), 1, &nodes) }
}

impl Story {
    pub(super) fn evenly_loaded() -> Self {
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
