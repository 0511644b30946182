//! An index that loses more than its parity covers.

mod absences;
mod merges;
mod receipts;
mod relays;
mod traces;

use crate::{fill, members, tell, time_to_write, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_types::{Error, Key, Space};
use std::ops::Range;

const KEYS: usize = 48;

/// The rows of these keys' items.
pub fn items(keys: Range<usize>) -> LostSpan {
    let row = |number| [b"k", Key::new(Space::User, &Load::key(number)).raw()].concat().into();
    LostSpan { start: row(keys.start), end: row(keys.end) }
}

/// Writes every key twice, so that the index has a past. A restart makes a checkpoint of each round.
fn load(cluster: &mut Cluster) {
    for _ in 0..2 {
        fill(cluster, 0, 0..KEYS, 9000);
        cluster.sleep(secs(6));
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.start(node);
        }
        cluster.wait_until_healthy();
    }
    cluster.sleep(secs(10));
}

fn ruin(cluster: &mut Cluster, node: usize, span: LostSpan) {
    cluster.kill(node);
    cluster.machines[node].media().ruin_index(span);
    cluster.start(node);
}

fn recover(cluster: &mut Cluster) {
    cluster.eventually("not recovered", |cluster| {
        for rescue in cluster.preview_recovery()? {
            assert!(rescue.merged, "nothing is kept of {:?}", rescue.range);
            cluster.call(0, rescue.request()).map_err(|error| error.to_string())?;
        }
        cluster.scan_all(0)
    });
}

/// Once the keys are in the indexes, each of the three nodes loses the rows of another third.
fn lose_a_third_each(cluster: &mut Cluster, keys: usize) {
    cluster.sleep(secs(40));
    let third = keys / 3;
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.machines[node].media().lose_rows(items(node * third..(node + 1) * third));
    }
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(secs(10));
}

fn lose_and_merge_on_n0(cluster: &mut Cluster, losses: [LostSpan; 3]) {
    lose_and_merge_on(cluster, 0, losses);
}

fn lose_and_merge_on(cluster: &mut Cluster, merger: usize, losses: [LostSpan; 3]) -> Vec<Response> {
    for (node, lost) in losses.into_iter().enumerate() {
        cluster.kill(node);
        cluster.machines[node].media().lose_rows(lost);
    }
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(secs(10));
    let mut answers = Vec::new();
    for mut rescue in cluster.preview_recovery().unwrap() {
        rescue.node = format!("n{merger}");
        answers.push(cluster.call(0, rescue.request()).unwrap());
    }
    answers
}

fn uncached() -> Shape {
    let mut shape = Shape::default();
    (shape.settings.storage.cache_bytes, shape.settings.suspend_after) = (0, secs(600));
    shape
}

#[test]
fn only_the_values_whose_rows_were_lost_are_fetched() {
    for (span, most_values) in [(items(8..12), 4), (LostSpan { start: "s".into(), ..LostSpan::all() }, 0)] {
        tell(Shape::default(), |cluster| {
            load(cluster);
            ruin(cluster, 1, span.clone());
            cluster.sleep(secs(5));
            cluster.wait_until_healthy();
            let listed_bytes = 200 * KEYS as u64;
            assert!(cluster.metrics(1).catch_up_bytes_total <= most_values * 9000 + listed_bytes);
        });
    }
}

#[test]
fn a_check_that_is_replayed_beside_lost_rows_gives_no_digest() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        let span = oncekv_types::Span::prefix(Key::new(Space::User, ""));
        let Ok(Response::CheckStarted { check, .. }) = cluster.call(0, Request::StartCheck(span)) else {
            panic!("no check")
        };
        // With these, node 1 logs that the check has committed.
        for key in ["one", "other"] {
            version(cluster.put(0, key, 100));
            cluster.sleep(ms(50));
        }
        cluster.kill(1);
        cluster.machines[1].media().lose_rows(items(0..8));
        cluster.start(1);
        cluster.sleep(secs(5));
        let poll = Request::PollCheck { node: oncekv_types::NodeId::of("n1"), check, series: None };
        assert_eq!(cluster.call(0, poll), Err(Error::ScanGone));
    });
}

#[test]
fn one_intact_replica_of_each_range_is_enough() {
    tell(Shape::tiny(), |cluster| {
        load(cluster);
        ruin(cluster, 0, items(0..2));
        ruin(cluster, 1, LostSpan::all());
        ruin(cluster, 2, items(KEYS - 2..KEYS));
        cluster.sleep(secs(5));
        assert_eq!(cluster.wait_until_healthy().keys, KEYS as u64);
    });
}

#[test]
fn a_range_with_every_replica_damaged_serves_nothing_until_its_remains_are_merged() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        (0..3).for_each(|node| ruin(cluster, node, items(node * 16..node * 16 + 16)));
        cluster.sleep(secs(10));
        (0..3).for_each(|node| assert_eq!(cluster.get(node, &Load::key(node * 16)), Err(Error::Unavailable)));
        recover(cluster);
        // The check of the history shows that each has its latest value.
        (0..KEYS).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_lone_node_serves_the_ranges_that_were_spared_and_keeps_its_last_writes() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::tiny() }, |cluster| {
        load(cluster);
        let last = version(cluster.put(0, &Load::key(1), 3000));
        // No key is in the span, but the node can't know that.
        let span = items(0..1);
        ruin(cluster, 0, LostSpan { start: [&span.start[..], b"!"].concat().into(), ..span });
        cluster.sleep(secs(5));
        assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unavailable));
        assert!(matches!(cluster.get(0, &Load::key(KEYS - 1)), Ok(Response::Found { .. })));
        recover(cluster);
        assert_eq!(version(cluster.get(0, &Load::key(1))), last);
    });
}

#[test]
fn a_lone_node_writes_over_no_value_whose_row_was_lost() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::tiny() }, |cluster| {
        load(cluster);
        let start_of = |cluster: &mut Cluster, number| match cluster.get(0, &Load::key(number)) {
            Ok(Response::Found { value: Some(value), .. }) => value.bytes().slice(..64),
            other => panic!("{other:?}"),
        };
        let values = Vec::from_iter((0..8).map(|number| start_of(cluster, number)));
        let on_disk = |cluster: &Cluster| values.iter().filter(|it| cluster.machines[0].media().holds(it)).count();
        let before = on_disk(cluster);
        assert!(before > 0);
        cluster.kill(0);
        cluster.machines[0].media().lose_rows(items(0..8));
        for _ in 0..3 {
            cluster.start(0);
            cluster.sleep(secs(10));
            fill(cluster, 0, KEYS - 4..KEYS, 9000);
            cluster.sleep(secs(10));
            cluster.kill(0);
        }
        assert_eq!(on_disk(cluster), before);
        cluster.start(0);
        cluster.sleep(secs(5));
        for rescue in cluster.preview_recovery().unwrap() {
            cluster.call(0, rescue.request()).unwrap();
        }
        cluster.wait_until_healthy();
        fill(cluster, 0, 0..8, 9000);
    });
}

#[test]
fn an_entry_that_only_an_incomplete_replica_has_is_handed_to_one_that_can_lead() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        let [leader, holder, other] = members(cluster, "k");
        cluster.isolate(other, Cut::Drop);
        cluster.machines[leader].stalled_until = cluster.now + secs(10);
        let write = cluster.write("k", Some(40_000));
        cluster.submit(leader, Request::Write(write));
        cluster.sleep(ms(100));
        cluster.cut_power(leader);
        cluster.kill(holder);
        cluster.machines[holder].media().ruin_index(items(8..12));
        cluster.machines[holder].media().salvage_index(&mut cluster.dice);
        cluster.end_faults();
        assert!(time_to_write(cluster, other, "later") < secs(10));
        version(cluster.get(other, "k"));
    });
}

/// It has forgotten its peers' addresses, and they don't know its new one.
#[test]
fn a_successor_that_loses_its_index_behind_a_cut_finds_its_peers_once_that_heals() {
    tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..8, 9000);
        let successor = cluster.displace(0);
        cluster.isolate(successor, Cut::Drop);
        cluster.start(successor);
        cluster.sleep(secs(6));
        cluster.kill(0);
        ruin(cluster, successor, LostSpan::all());
        cluster.sleep(secs(12));
        cluster.heal_network();
        cluster.wait_until_healthy();
    });
}
