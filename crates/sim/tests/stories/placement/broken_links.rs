//! Two nodes can't reach each other, while all others reach both.

use crate::{fill, members, members_of, route, tell, version};
use oncekv_service::{Health, Order, Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_types::{Condition, Error, Key, Space, Write};
use oncekv_wire::{Body, Message, Op, Reply};
use std::{cell::Cell, rc::Rc};

const KEYS: usize = 64;

fn part(cluster: &mut Cluster, one: usize, other: usize) {
    cluster.set_cut(one, other, Some(Cut::Drop));
    cluster.set_cut(other, one, Some(Cut::Drop));
}

#[test]
fn every_node_goes_on_serving_every_key_and_the_status_names_the_link() {
    for nodes in [3, 5] {
        tell(Shape { nodes, founders: nodes, ..Shape::tiny() }, |cluster| {
            fill(cluster, 0, 0..KEYS, 8000);
            cluster.sleep(secs(20));
            let [one, other, _] = members_of(cluster, &Key::default());
            part(cluster, one, other);
            cluster.sleep(secs(10));
            for _ in 0..4 {
                for node in cluster.nodes() {
                    assert_eq!(cluster.scan_all(node).map(|entries| entries.len()), Ok(KEYS));
                    (0..KEYS).step_by(4).for_each(|key| _ = version(cluster.put(node, &Load::key(key), 8000)));
                }
                cluster.sleep(secs(15));
            }
            let status = cluster.status(one).unwrap();
            assert_eq!((status.health, status.ranges_unavailable), (Health::Degraded, 0));
            assert_eq!(status.nodes[one].metrics.apart_from, Some(vec![format!("n{other}")]));
        });
    }
}

fn part_in_pairs(cluster: &mut Cluster) {
    part(cluster, 0, 1);
    part(cluster, 2, 3);
    cluster.sleep(secs(10));
}

#[test]
fn every_node_serves_every_key_when_each_has_a_broken_link() {
    tell(Shape { nodes: 4, founders: 4, ..Shape::default() }, |cluster| {
        part_in_pairs(cluster);
        for node in cluster.nodes() {
            assert!(cluster.put(node, "k", 100).is_ok(), "a put is refused through n{node}");
        }
    });
}

/// The stand-in has no broken link, but can't lead.
#[test]
fn a_node_that_is_cut_off_from_its_fellows_serves_beside_a_stand_in() {
    let mut shape = Shape { nodes: 4, ..Shape::default() };
    (shape.settings.suspend_after, shape.settings.repair_after) = (secs(3), secs(3600));
    tell(shape, |cluster| {
        version(cluster.put(0, "k", 100));
        cluster.wait_until_healthy();
        let [leader, follower, parted] = members(cluster, "k");
        [leader, follower].into_iter().for_each(|fellow| part(cluster, fellow, parted));
        cluster.sleep(secs(20));
        version(cluster.put(leader, "k", 100));
        version(cluster.put(parted, "k", 100));
    });
}

#[test]
fn every_node_serves_many_ranges_when_each_has_a_broken_link() {
    tell(Shape { nodes: 4, founders: 4, ..Shape::tiny() }, |cluster| {
        fill(cluster, 0, 0..KEYS, 8000);
        cluster.sleep(secs(20));
        part_in_pairs(cluster);
        for node in cluster.nodes() {
            assert_eq!(cluster.scan_all(node).map(|entries| entries.len()), Ok(KEYS));
            for key in (0..KEYS).step_by(4).map(Load::key) {
                assert_eq!(version(cluster.put(node, &key, 8000)), version(cluster.get(node, &key)));
            }
        }
        cluster.pairs().into_iter().for_each(|(from, to)| cluster.conditions(from, to).duplicate_percent = 30);
        cluster.set_load(Some(Load { keys: 0..KEYS, batch_percent: 30, ..Load::default() }));
        cluster.sleep(secs(3));
    });
}

#[test]
fn a_write_that_is_passed_on_applies_once_though_its_answer_is_lost() {
    tell(Shape { nodes: 4, founders: 4, ..Shape::default() }, |cluster| {
        part_in_pairs(cluster);
        let [leader, ..] = members(cluster, "k");
        let apart = leader ^ 1;
        version(cluster.put(apart, "k", 100));
        cluster.script.censor = Some(Box::new(move |from, _, message| {
            from == leader && matches!(message, Message::Return { result: Ok(Reply::Client(Response::Written(_))), .. })
        }));
        let write = Write { condition: Condition::absent(), ..cluster.write("new", Some(100)) };
        let id = cluster.submit(apart, Request::Write(write));
        cluster.sleep(ms(500));
        cluster.nodes().filter(|&node| node != leader).for_each(|node| cluster.break_connection(node, leader));
        assert!(cluster.run_until(secs(5), |cluster| cluster.answer(id).is_some()));
        version(cluster.answer(id).cloned().unwrap());
    });
}

#[test]
fn a_write_goes_another_way_if_the_peer_that_passes_it_on_dies() {
    lose_the_go_between(true, Cluster::cut_power);
}

#[test]
fn a_write_that_has_gone_another_way_does_not_apply_again_when_its_first_go_between_wakes() {
    lose_the_go_between(false, |cluster, node| cluster.pause(node, secs(5), false));
}

fn lose_the_go_between(drops_write: bool, fault: fn(&mut Cluster, usize)) {
    tell(Shape { nodes: 6, founders: 6, ..Shape::default() }, |cluster| {
        let all = members(cluster, "k");
        let pairs = Vec::from_iter(all.into_iter().zip(cluster.nodes().filter(|node| !all.contains(node))));
        for &(member, outsider) in &pairs {
            part(cluster, member, outsider);
        }
        for _ in 0..5 {
            pairs.iter().for_each(|&(_, outsider)| _ = cluster.put(outsider, "k", 100));
            cluster.sleep(secs(3));
        }
        let [leader, ..] = members(cluster, "k");
        let (_, caller) = *pairs.iter().find(|(member, _)| *member == leader).unwrap();
        let go_between = Rc::new(Cell::new(None));
        let seen = go_between.clone();
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            let is_first = matches!(message, Message::PassOn { op: Op::Write { .. }, .. }) && seen.get().is_none();
            is_first && seen.replace(Some(to)).is_none() && drops_write
        }));
        let write = cluster.write("k", Some(100));
        let id = cluster.submit(caller, Request::Write(write));
        assert!(cluster.run_until(secs(1), |_| go_between.get().is_some()));
        fault(cluster, go_between.get().unwrap());
        cluster.sleep(secs(9));
        assert_eq!(version(cluster.answer(id).cloned().unwrap()), version(cluster.get(leader, "k")));
    });
}

#[test]
fn a_node_that_dies_and_returns_is_no_broken_link() {
    tell(Shape::default(), |cluster| {
        for change in [Cluster::kill, Cluster::start] {
            change(cluster, 2);
            let has_broken_link = |cluster: &Cluster| (0..2).any(|node| cluster.metrics(node).apart_from.is_some());
            assert!(!cluster.run_until(secs(10), has_broken_link));
        }
    });
}

#[test]
fn a_repair_ends_though_the_leader_cannot_reach_the_emptiest_node() {
    tell(Shape { nodes: 4, founders: 4, ..Shape::tiny() }, |cluster| {
        fill(cluster, 0, 0..KEYS, 8000);
        cluster.sleep(secs(20));
        let [hub, ..] = members_of(cluster, &Key::default());
        let [one, other, dead] = [1, 2, 3].map(|step| (hub + step) % 4);
        part(cluster, one, other);
        cluster.sleep(secs(10));
        cluster.kill(dead);
        cluster.sleep(secs(60));
        let (dead, hub) = (cluster.id(dead), cluster.id(hub));
        for route in cluster.routes(cluster.number(hub)).iter().filter(|route| route.range.member(hub).is_some()) {
            assert!(route.range.voters().filter(|&node| node != dead).count() == 3, "{route:?}");
        }
    });
}

/// Splits the users' range, has another node lead the upper half, and returns both leaders and the order to merge.
fn two_halves(cluster: &mut Cluster) -> (usize, usize, Order) {
    let of = |cluster: &mut Cluster, number| route(cluster, &Key::new(Space::User, &Load::key(number))).range;
    cluster.script.orders = Some(Vec::new());
    fill(cluster, 0, 0..8, 3000);
    let whole = of(cluster, 0);
    cluster.script.orders = Some(vec![Order::Halve { range: whole.id, generation: whole.generation }]);
    cluster.sleep(secs(5));
    let ([lower, upper, _], left, right) = (members(cluster, &Load::key(0)), of(cluster, 0), of(cluster, 7));
    cluster.script.orders = Some(vec![Order::Lead { range: right.id, to: cluster.id(upper) }]);
    cluster.sleep(secs(5));
    assert_eq!(members(cluster, &Load::key(7))[0], upper);
    (lower, upper, Order::Merge { range: left.id, generation: left.generation, right })
}

#[test]
fn a_merge_ends_though_the_lower_leader_never_hears_of_the_freeze() {
    tell(Shape::default(), |cluster| {
        let (lower, upper, merge) = two_halves(cluster);
        let Order::Merge { right, .. } = merge.clone() else { unreachable!() };
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            (from, to) == (upper, lower) && matches!(message, Message::Group(it) if it.range == right.id)
        }));
        cluster.script.orders = Some(vec![merge]);
        cluster.sleep(secs(10));
        version(cluster.get(upper, &Load::key(7)));
        assert_eq!(cluster.routes(upper).len(), 2);
        cluster.script = Default::default();
    });
}

#[test]
fn a_leader_with_no_majority_piles_up_no_entries_of_its_own() {
    let mut shape = Shape::default();
    shape.settings.receipt_life = secs(3);
    tell(shape, |cluster| {
        let (lower, _, merge) = two_halves(cluster);
        let write = Write { idempotency_key: Some("once".into()), ..cluster.write(&Load::key(0), Some(100)) };
        version(cluster.call(lower, Request::Write(write)));
        let asks_to_freeze = Rc::new(Cell::new(false));
        let seen = asks_to_freeze.clone();
        cluster.script.censor = Some(Box::new(move |_, _, message| {
            seen.set(seen.get() || matches!(message, Message::Call { op: Op::Freeze { .. }, .. }));
            false
        }));
        cluster.script.orders = Some(vec![merge]);
        assert!(cluster.run_until(secs(5), |_| asks_to_freeze.get()));
        cluster.sleep(ms(300));
        cluster.isolate(lower, Cut::Drop);
        cluster.sleep(secs(5));
        let before = cluster.metrics(lower).disk.batches_total;
        cluster.sleep(secs(40));
        assert_eq!(cluster.metrics(lower).disk.batches_total, before);
        cluster.script = Default::default();
    });
}

#[test]
fn a_range_that_stays_frozen_is_called_unavailable() {
    tell(Shape::default(), |cluster| {
        let (_, upper, merge) = two_halves(cluster);
        let (left, frozen) = (merge.range(), Cell::new(false));
        cluster.script.censor = Some(Box::new(move |_, _, message| {
            frozen.set(frozen.get() || matches!(message, Message::Call { op: Op::Freeze { .. }, .. }));
            frozen.get() && matches!(message, Message::Group(it) if it.range == left)
        }));
        cluster.script.orders = Some(vec![merge]);
        cluster.sleep(secs(15) + ms(500));
        assert_eq!(cluster.get(upper, &Load::key(7)), Err(Error::Unavailable));
        let Ok(Response::Status(status)) = cluster.call(upper, Request::Status) else { panic!("no status") };
        assert!(
            status.unavailable.iter().any(|outage| outage.end.is_none() && outage.of == oncekv_service::Affected::Keys)
        );
        cluster.script = Default::default();
    });
}

#[test]
fn a_node_whose_links_are_lossy_leads_nothing_until_they_are_mended() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..KEYS, 8000);
        cluster.sleep(secs(30));
        let [lossy, one, other] = members_of(cluster, &Key::default());
        let report = |cluster: &mut Cluster, is_lossy| {
            for (node, peer) in [(lossy, one), (lossy, other), (one, lossy), (other, lossy)] {
                cluster.report_loss(node, peer, is_lossy);
            }
        };
        let leads = |cluster: &Cluster| cluster.metrics(lossy).leaders > 0;
        report(cluster, true);
        cluster.sleep(secs(5));
        assert!(!cluster.run_until(secs(120), leads));
        let status = cluster.status(one).unwrap();
        let are_most = |node: usize| status.nodes[node].metrics.lossy_links.as_ref().unwrap().are_most;
        assert_eq!([lossy, one, other].map(are_most), [true, false, false]);
        report(cluster, false);
        assert!(cluster.run_until(secs(120), leads));
    });
}

#[test]
fn a_leader_whose_entries_vanish_while_its_pings_pass_resigns() {
    tell(Shape::default(), |cluster| {
        let [leader, other, _] = members(cluster, "k");
        let led = cluster.metrics(leader).leaders;
        cluster.script.censor = Some(Box::new(move |from, _, message| {
            from == leader && matches!(message, Message::Group(it) if matches!(it.body, Body::Append { .. }))
        }));
        let void = cluster.write("k", Some(8000));
        cluster.submit(other, Request::Write(void));
        assert!(cluster.run_until(secs(5), |cluster| cluster.metrics(leader).leaders < led));
        version(cluster.put(other, "k", 8000));
    });
}
