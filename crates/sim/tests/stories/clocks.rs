//! Machines that start with wrong clocks, and writes that wait in one that is frozen with its clock.

use crate::{members, tell, time_to_write, version};
use oncekv_node::RequestId;
use oncekv_service::Request;
use oncekv_sim::{Cluster, Cut, Shape, ms, secs};
use oncekv_types::{Error, Version, Write};
use oncekv_wire::Message;
use std::{cell::Cell, time::Duration};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn a_node_that_starts_with_a_fast_clock_fails_no_other_node_s_writes() {
    tell(Shape::default(), |cluster| {
        cluster.kill(2);
        cluster.machines[2].wall_skew_ms = HOUR_MS;
        let back_at = |cluster: &Cluster| [0, 1].map(|node| cluster.back_at(node));
        let before = back_at(cluster);
        cluster.start(2);
        let early = Request::Write(cluster.write("k", Some(100)));
        assert_eq!(cluster.call(2, early), Err(Error::Unavailable), "it would not have expired for an hour");
        cluster.wait_until_healthy();
        assert_eq!(back_at(cluster), before);
        cluster.nodes().for_each(|node| _ = version(cluster.put(node, "k", 100)));
    });
}

#[test]
fn a_node_that_restarts_at_once_with_a_slow_clock_fails_no_other_node_s_writes() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(2, "k", 100));
        let before = cluster.back_at(0);
        cluster.kill(2);
        cluster.machines[2].wall_skew_ms = -HOUR_MS;
        cluster.start(2);
        cluster.wait_until_healthy();
        assert_eq!(cluster.back_at(0), before, "it refuses what was sent before");
        version(cluster.put(2, "k", 100));
    });
}

/// Each starts a little ahead of the others, and such leaps would add up.
#[test]
fn nodes_that_restart_in_turn_with_slow_clocks_fail_no_other_node_s_writes() {
    tell(Shape::default(), |cluster| {
        let before = cluster.back_at(0);
        for node in [1, 2] {
            version(cluster.put(node, "k", 100));
            cluster.sleep(secs(1));
            version(cluster.put(node, "k", 100));
            cluster.kill(node);
            cluster.machines[node].wall_skew_ms = -HOUR_MS;
            cluster.sleep(secs(16));
            cluster.start(node);
            cluster.wait_until_healthy();
        }
        assert_eq!(cluster.back_at(0), before, "it refuses what was sent before");
    });
}

#[test]
fn a_node_with_a_slow_clock_and_late_lossy_links_fails_no_other_node_s_writes() {
    for passes_one_in in [1, 7, 31] {
        tell(Shape::default(), |cluster| {
            cluster.kill(2);
            cluster.machines[2].wall_skew_ms = -HOUR_MS;
            cluster.sleep(secs(30));
            let before = cluster.back_at(0);
            cluster.script.censor = Some(Box::new(|from, to, _| from == 2 || to == 2));
            cluster.start(2);
            cluster.sleep(secs(20));
            version(cluster.put(0, "k", 100));
            let sent = Cell::new(0);
            let is_lost = move || sent.replace(sent.get() + 1) % passes_one_in != 0;
            cluster.script.censor = Some(Box::new(move |from, to, _| (from == 2 || to == 2) && is_lost()));
            cluster.sleep(secs(60));
            cluster.script.censor = None;
            cluster.wait_until_healthy();
            assert_eq!(cluster.back_at(0), before, "it refuses what was sent before");
        });
    }
}

/// A put that waits in a frozen node, whose client has repeated it elsewhere and then overwritten the key.
struct Frozen {
    node: usize,
    thaws_at: Duration,
    waiting: Vec<RequestId>,
    later: Version,
}

impl Frozen {
    /// The `stopped` nodes start once it is frozen. It returns a second before the thaw, when the put's receipt has gone.
    fn begin(cluster: &mut Cluster, node: usize, stopped: &[usize]) -> Self {
        let put = Request::Write(Write { idempotency_key: Some("once".into()), ..cluster.write("k", Some(100)) });
        // No ping may wait for it, to give it the time.
        cluster.script.censor = Some(Box::new(move |_, to, _| to == node));
        cluster.pause(node, secs(80), true);
        let thaws_at = cluster.now + secs(80);
        // Some are read as it thaws, and some a little later.
        let waiting = Vec::from_iter((0..8).map(|_| cluster.submit(node, put.clone())));
        stopped.iter().for_each(|&other| cluster.start(other));
        let via = stopped.first().copied().unwrap_or((node + 1) % 3);
        time_to_write(cluster, via, "other");
        version(cluster.call(via, put));
        let later = version(cluster.put(via, "k", 200));
        cluster.sleep(thaws_at - secs(1) - cluster.now);
        Self { node, thaws_at, waiting, later }
    }

    fn thaw(&self, cluster: &mut Cluster) {
        cluster.sleep(self.thaws_at - cluster.now);
        cluster.script.censor = None;
    }

    fn assert_expired(self, cluster: &mut Cluster) {
        self.waiting.into_iter().for_each(|id| _ = cluster.wait(id));
        time_to_write(cluster, self.node, "other");
        assert_eq!(version(cluster.get(self.node, "k")), self.later, "it has applied late");
    }
}

#[test]
fn a_write_that_waits_through_a_short_freeze_is_refused() {
    [11, 12, 13, 14].map(secs).into_iter().for_each(overwrite_during_a_freeze_of);
}

fn overwrite_during_a_freeze_of(time: Duration) {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 100));
        let [leader, _, node] = members(cluster, "k");
        // No ping may wait for it, to give it the time.
        cluster.script.censor = Some(Box::new(move |_, to, _| to == node));
        cluster.pause(node, time, true);
        let (thaws_at, put) = (cluster.now + time, Request::Write(cluster.write("k", Some(100))));
        let waiting = Vec::from_iter((0..8).map(|_| cluster.submit(node, put.clone())));
        cluster.sleep(time - secs(1));
        let frozen = Frozen { node, thaws_at, waiting, later: version(cluster.put(leader, "k", 200)) };
        frozen.thaw(cluster);
        frozen.assert_expired(cluster);
    });
}

fn short_receipts() -> Shape {
    let mut shape = Shape::default();
    shape.settings.receipt_life = secs(20);
    shape
}

/// To the nodes that start, the frozen one looks just as it would if their own clocks were fast. `end` ends them, and
/// `skew_ms` is then the error of the first one's clock.
fn start_in_turn_beside_a_frozen_write(end: fn(&mut Cluster, usize), skew_ms: i64) {
    tell(short_receipts(), |cluster| {
        let [leader, other, node] = members(cluster, "k");
        let frozen = Frozen::begin(cluster, node, &[]);
        [leader, other].into_iter().for_each(|node| end(cluster, node));
        frozen.thaw(cluster);
        cluster.machines[leader].wall_skew_ms = skew_ms;
        cluster.start(leader);
        cluster.sleep(if skew_ms == 0 { secs(4) } else { ms(500) });
        cluster.start(other);
        frozen.assert_expired(cluster);
    });
}

#[test]
fn a_write_that_waited_in_a_frozen_node_stays_expired_when_the_others_start_in_turn() {
    start_in_turn_beside_a_frozen_write(Cluster::kill, 0);
    start_in_turn_beside_a_frozen_write(Cluster::cut_power, 0);
}

#[test]
fn a_frozen_node_s_write_stays_expired_if_the_first_peer_starts_with_a_slow_clock() {
    start_in_turn_beside_a_frozen_write(Cluster::kill, -HOUR_MS);
    start_in_turn_beside_a_frozen_write(Cluster::cut_power, -HOUR_MS);
}

/// The others overwrite the key that long after the freeze, and then lose power. Their last checkpoints are from well before.
fn overwrite_and_start_with_slow_clocks(after: Duration) {
    let mut shape = Shape::default();
    shape.settings.storage.checkpoint_age = secs(600);
    tell(shape, |cluster| {
        cluster.sleep(secs(30));
        cluster.script.censor = Some(Box::new(|_, to, _| to == 2));
        cluster.pause(2, secs(40), true);
        let thaws_at = cluster.now + secs(40);
        let waiting = Vec::from_iter((0..8).map(|_| {
            let put = cluster.write("k", Some(100));
            cluster.submit(2, Request::Write(put))
        }));
        cluster.sleep(after);
        let frozen = Frozen { node: 2, thaws_at, waiting, later: version(cluster.put(0, "k", 200)) };
        [0, 1].into_iter().for_each(|node| cluster.cut_power(node));
        frozen.thaw(cluster);
        for node in [0, 1] {
            cluster.machines[node].wall_skew_ms = -HOUR_MS;
            cluster.start(node);
        }
        frozen.assert_expired(cluster);
    });
}

#[test]
fn a_frozen_node_s_write_stays_expired_if_only_its_peers_logs_show_that_time_has_passed() {
    overwrite_and_start_with_slow_clocks(secs(35));
}

#[test]
fn a_frozen_node_s_write_stays_expired_if_its_peers_logs_end_just_after_the_freeze() {
    overwrite_and_start_with_slow_clocks(secs(3));
}

/// The others have been down, and their clocks are set back by about as much. Their absence then seems brief.
fn freeze_ahead_of_the_others(cluster: &mut Cluster) -> Frozen {
    [0, 1].into_iter().for_each(|node| cluster.kill(node));
    cluster.sleep(secs(120));
    [0, 1].into_iter().for_each(|node| cluster.machines[node].wall_skew_ms = -110_000);
    Frozen::begin(cluster, 2, &[0, 1])
}

#[test]
fn a_frozen_node_s_write_stays_expired_if_all_others_start_with_slow_clocks() {
    tell(short_receipts(), |cluster| {
        let frozen = freeze_ahead_of_the_others(cluster);
        frozen.thaw(cluster);
        frozen.assert_expired(cluster);
    });
}

#[test]
fn even_if_they_restart_again_as_it_thaws() {
    tell(short_receipts(), |cluster| {
        let frozen = freeze_ahead_of_the_others(cluster);
        [0, 1].into_iter().for_each(|node| cluster.kill(node));
        frozen.thaw(cluster);
        [0, 1].into_iter().for_each(|node| cluster.start(node));
        frozen.assert_expired(cluster);
    });
}

/// The key's members are down for minutes, and start with slow clocks once all other machines are frozen. They restart
/// again at the thaw.
fn freeze_those_without_a_replica(nodes: usize) {
    tell(Shape { nodes, ..short_receipts() }, |cluster| {
        cluster.script.orders = Some(Vec::new());
        cluster.wait_until_healthy();
        let members = members(cluster, "k");
        let outsiders = Vec::from_iter(cluster.nodes().filter(|node| !members.contains(node)));
        members.into_iter().for_each(|node| cluster.kill(node));
        cluster.sleep(secs(120));
        members.into_iter().for_each(|node| cluster.machines[node].wall_skew_ms = -110_000);
        for &also_frozen in &outsiders[1..] {
            cluster.pause(also_frozen, secs(80), true);
            members.into_iter().for_each(|node| cluster.set_cut(node, also_frozen, Some(Cut::Drop)));
        }
        let frozen = Frozen::begin(cluster, outsiders[0], &members);
        members.into_iter().for_each(|node| cluster.kill(node));
        frozen.thaw(cluster);
        cluster.heal_network();
        members.into_iter().for_each(|node| cluster.start(node));
        frozen.assert_expired(cluster);
        cluster.script.orders = None;
    });
}

#[test]
fn a_write_expires_in_a_machine_that_froze_ahead_of_the_others_and_shares_no_range_with_them() {
    freeze_those_without_a_replica(4);
}

#[test]
fn a_write_expires_in_one_of_two_machines_that_froze_together_ahead_of_the_others() {
    freeze_those_without_a_replica(5);
}

/// It never falls behind the others, so it doesn't leap.
fn start_alone_with_a_fast_clock_and_freeze(cluster: &mut Cluster) -> Frozen {
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.machines[2].wall_skew_ms = HOUR_MS;
    cluster.start(2);
    // That settles its time.
    assert_eq!(cluster.put(2, "other", 100), Err(Error::Unavailable));
    Frozen::begin(cluster, 2, &[0, 1])
}

#[test]
fn a_write_expires_in_a_frozen_node_that_had_started_alone_with_a_fast_clock() {
    tell(short_receipts(), |cluster| {
        let frozen = start_alone_with_a_fast_clock_and_freeze(cluster);
        frozen.thaw(cluster);
        frozen.assert_expired(cluster);
    });
}

/// As its pings do that leave just before its time is settled.
#[test]
fn even_if_the_first_pings_of_that_node_give_no_time() {
    tell(short_receipts(), |cluster| {
        let frozen = start_alone_with_a_fast_clock_and_freeze(cluster);
        frozen.thaw(cluster);
        cluster.script.alter = Some(Box::new(|to, message| match message {
            Message::Ping { time, .. } if to != 2 => *time = None,
            _ => {}
        }));
        cluster.script.censor = Some(Box::new(|from, _, message| from == 2 && matches!(message, Message::Pong { .. })));
        cluster.sleep(secs(1));
        cluster.script = Default::default();
        frozen.assert_expired(cluster);
    });
}

#[test]
fn the_status_names_the_node_whose_time_of_day_is_wrong() {
    tell(Shape::default(), |cluster| {
        cluster.machines[1].wall_skew_ms = -360_000;
        cluster.sleep(secs(10));
        let errors = cluster.status(0).unwrap().nodes.into_iter().map(|node| node.metrics.clock_error_seconds);
        assert!(matches!(Vec::from_iter(errors)[..], [None, Some(-361..=-358), None]));
    });
}

#[test]
fn disks_come_to_rest_though_two_of_a_range_s_clocks_are_slow() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        cluster.script.orders = Some(Vec::new());
        crate::expiry::put_expiring(cluster, "front-a", oncekv_types::expiry_in(86_400));
        // Then n1 compares its clock only with those of n0 and n2.
        let born = cluster.epoch(3);
        let movement = crate::reshaping::movement(cluster, Some((3, born)), Some(1));
        crate::reshaping::order(cluster, movement, |cluster| cluster.metrics(1).replicas == 1);
        (cluster.machines[1].wall_skew_ms, cluster.machines[2].wall_skew_ms) = (-50_000, -450);
        [(1, 3), (3, 1)].into_iter().for_each(|(from, to)| cluster.set_cut(from, to, Some(Cut::Drop)));
        cluster.sleep(secs(70));
        let before = cluster.metrics(0).disk.checkpoints_total;
        cluster.sleep(secs(60));
        let checkpoints = cluster.metrics(0).disk.checkpoints_total - before;
        assert!(checkpoints < 10, "an idle node has made {checkpoints} checkpoints in a minute");
    });
}
