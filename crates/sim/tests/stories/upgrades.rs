//! Upgrades from the release before this one, which is played by this one with its formats capped.

use crate::{tell, version};
use oncekv_node::RequestId;
use oncekv_service::Request;
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_types::{Format, Formats, Key, PageSize, Release, Scan, Space, Span, Unsupported};
use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

const NEW: Format = Format::NEWEST;
const OLD: Format = Format(NEW.0 - 1);

fn old() -> Release {
    Release { name: "old".into(), newest_format: OLD, ..Release::this() }
}

fn shape(nodes: usize, zones: usize) -> Shape {
    let mut shape = Shape { nodes, zones, ..Shape::tiny() };
    (shape.settings.release, shape.settings.repair_after) = (old(), secs(600));
    shape
}

/// What clients behind a balancer sent, and what went between the nodes.
#[derive(Default)]
struct Traffic {
    /// The nodes that the balancer leaves out.
    draining: BTreeSet<usize>,
    ended: bool,
    sent: Vec<(usize, RequestId)>,
}

type Shared = Rc<RefCell<Traffic>>;

fn begin_traffic(cluster: &mut Cluster) -> Shared {
    let traffic = Shared::default();
    send_request(cluster, traffic.clone());
    traffic
}

/// Nothing is ever sent twice.
fn send_request(cluster: &mut Cluster, shared: Shared) {
    let mut traffic = shared.borrow_mut();
    if traffic.ended {
        return;
    }
    let nodes: Vec<_> = cluster.nodes().filter(|node| !traffic.draining.contains(node)).collect();
    let (node, name) = (cluster.dice.pick(&nodes), Load::key(cluster.dice.within(0..200)));
    let request = match cluster.dice.within(0..10) {
        0 => Request::Write(cluster.write(&name, None)),
        1 => Request::Scan {
            scan: Scan::of(Span::prefix(Key::new(Space::User, &name[..4]))),
            page: PageSize { entries: 1000, values: false, room_bytes: 0 },
        },
        2..5 => Request::Get { key: Key::new(Space::User, &name), value: true },
        _ => Request::Write(cluster.write(&name, Some(2000))),
    };
    traffic.sent.push((node, cluster.submit(node, request)));
    drop(traffic);
    cluster.after(ms(10), move |cluster| send_request(cluster, shared));
}

fn await_answers(cluster: &mut Cluster, traffic: &Shared, from: &[usize]) {
    let open: Vec<_> = traffic.borrow().sent.iter().filter(|(node, _)| from.contains(node)).map(|it| it.1).collect();
    assert!(cluster.run_until(secs(10), |cluster| open.iter().rev().all(|&id| cluster.answer(id).is_some())));
}

fn end_traffic(cluster: &mut Cluster, traffic: &Shared) {
    traffic.borrow_mut().ended = true;
    await_answers(cluster, traffic, &cluster.nodes().collect::<Vec<_>>());
    let answers = traffic.borrow().sent.iter().map(|&(_, id)| cluster.answer(id).unwrap().clone()).collect::<Vec<_>>();
    let failures: Vec<_> = answers.iter().filter_map(|answer| answer.as_ref().err()).collect();
    assert!(failures.is_empty() && answers.len() > 500, "of {} requests these failed: {failures:?}", answers.len());
}

/// Restarts the nodes together, as the manual says to.
fn install(cluster: &mut Cluster, traffic: &Shared, nodes: &[usize], release: &Release) {
    cluster.wait_until_healthy();
    traffic.borrow_mut().draining.extend(nodes);
    await_answers(cluster, traffic, nodes);
    nodes.iter().for_each(|&node| cluster.stop(node));
    assert!(cluster.run_until(secs(10), |cluster| nodes.iter().all(|&node| !cluster.machines[node].is_up())));
    cluster.sleep(secs(1));
    for &node in nodes {
        cluster.machines[node].settings.release = release.clone();
        cluster.start(node);
    }
    assert!(cluster.run_until(secs(10), |cluster| nodes.iter().all(|&node| cluster.metrics(node).ready)));
    traffic.borrow_mut().draining.clear();
}

fn formats(cluster: &Cluster) -> Vec<Formats> {
    cluster.nodes().map(|node| cluster.machines[node].media().formats).collect()
}

fn finish_upgrade(cluster: &mut Cluster) {
    let format = cluster.wait_until_healthy().common_format().unwrap();
    cluster.call(0, Request::RequireFormat(format)).unwrap();
    await_new_format(cluster);
}

fn await_new_format(cluster: &mut Cluster) {
    assert!(cluster.run_until(secs(20), |cluster| formats(cluster).iter().all(|it| it.active == NEW)));
}

fn upgrade(shape: Shape, steps: &[&[usize]]) {
    tell(shape, |cluster| {
        // Placement spreads the ranges over the nodes that joined.
        cluster.sleep(secs(10));
        let traffic = begin_traffic(cluster);
        for (release, is_common) in [(Release::this(), true), (old(), false), (Release::this(), true)] {
            steps.iter().for_each(|nodes| install(cluster, &traffic, nodes, &release));
            cluster.sleep(secs(2));
            assert_eq!(cluster.wait_until_healthy().common_format() == Ok(NEW), is_common);
        }

        finish_upgrade(cluster);
        steps.iter().for_each(|nodes| install(cluster, &traffic, nodes, &Release::this()));
        end_traffic(cluster, &traffic);
    });
}

#[test]
fn an_upgrade_a_rollback_and_an_upgrade_node_by_node_fail_no_request() {
    upgrade(shape(4, 0), &[&[0], &[1], &[2], &[3]]);
}

#[test]
fn an_upgrade_a_rollback_and_an_upgrade_zone_by_zone_fail_no_request() {
    upgrade(shape(6, 3), &[&[0, 3], &[1, 4], &[2, 5]]);
}

#[test]
fn a_node_rolled_back_just_as_the_upgrade_finishes_holds_it_up_and_is_refused() {
    tell(shape(3, 0), |cluster| {
        let traffic = begin_traffic(cluster);
        (0..2).for_each(|node| install(cluster, &traffic, &[node], &Release::this()));
        cluster.wait_until_healthy();
        traffic.borrow_mut().draining.insert(2);
        await_answers(cluster, &traffic, &[2]);
        cluster.call(0, Request::RequireFormat(NEW)).unwrap();
        cluster.sleep(secs(10));
        assert_eq!(cluster.machines[2].refusal, Some(Unsupported::TooOld { release: old().name, required: NEW }));
        assert!(formats(cluster).iter().all(|formats| formats.active == OLD));
        traffic.borrow_mut().ended = true;

        cluster.machines[2].settings.release = Release::this();
        cluster.start(2);
        await_new_format(cluster);
    });
}

#[test]
fn no_crash_lets_a_node_write_a_format_that_another_could_be_rolled_back_from() {
    tell(shape(4, 0), |cluster| {
        let traffic = begin_traffic(cluster);
        (0..4).for_each(|node| install(cluster, &traffic, &[node], &Release::this()));
        let (mut asked, is_safe) =
            (0, |all: Vec<Formats>| all.iter().all(|a| all.iter().all(|b| a.active <= b.required)));
        while formats(cluster).iter().any(|formats| formats.active < NEW) {
            let (node, time) = (cluster.any_node(), cluster.dice.spread(ms(1)..secs(3)));
            cluster.submit(node, Request::RequireFormat(NEW));
            assert!(!cluster.run_until(time, |cluster| !is_safe(formats(cluster))));
            let victim = cluster.any_node();
            cluster.cut_power(victim);
            cluster.start(victim);
            asked += 1;
            assert!(asked < 200, "the next format never became active");
        }
        traffic.borrow_mut().ended = true;

        cluster.wait_until_healthy();
        for empty in [false, true] {
            cluster.kill(1);
            if empty {
                cluster.swap_disk(1, None);
            }
            cluster.machines[1].settings.release = old();
            cluster.start(1);
            assert!(cluster.machines[1].refusal.is_some() && !cluster.machines[1].is_up());
        }
        cluster.machines[1].settings.release = Release::this();
        cluster.start(1);
        cluster.wait_until_healthy();
        version(cluster.put(1, "k", 2000));
    });
}
