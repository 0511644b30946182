//! Particular faults, each told as a story on the simulator and run from several seeds.
//!
//! Every story ends with the checks of a random run: the history, health, replicas that agree, and no leaked blocks.

mod ageing;
mod batches;
mod brief_keys;
mod catch_up;
mod changes;
mod checked_bases;
mod cleanup;
mod clocks;
mod damage;
mod dates;
mod dates_ahead;
mod deltas;
mod discoveries;
mod drives;
mod edits;
mod estimates;
mod expiry;
mod failover;
mod forced;
mod former_nodes;
mod gaps;
mod hot_values;
mod index_loss;
mod late_sources;
mod later_formats;
mod leases;
mod locks;
mod long_absences;
mod lost_disks;
mod old_witnesses;
mod overload;
mod placement;
mod purge;
mod read_rounds;
mod reboots;
mod receipts;
mod replaced_disks;
mod requests;
mod reshaping;
mod retirement;
mod rollbacks;
mod scans;
mod silent_deaths;
mod slow_nodes;
mod sole_voters;
mod spans;
mod staging;
mod stalls;
mod stand_ins;
mod tombstones;
mod torn_batches;
mod two_histories;
mod unsynced_commits;
mod upgrades;
mod versions;
mod vouching;

use oncekv_service::{Answer, Response};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_types::{Key, Outcome, Route, Space, Version};
use std::{cell::RefCell, ops::Range, rc::Rc, time::Duration};

const SEEDS: u64 = 4;

/// Tells the story on a healthy cluster. Set `STORY_SEEDS` to tell it more often.
fn tell(shape: Shape, story: impl Fn(&mut Cluster)) {
    tell_on(SEEDS, shape, story);
}

fn tell_on(seeds: u64, shape: Shape, story: impl Fn(&mut Cluster)) {
    for seed in 0..std::env::var("STORY_SEEDS").map_or(seeds, |seeds| seeds.parse().unwrap()) {
        let _log =
            tracing::subscriber::set_default(oncekv_sim::logger(tracing::Level::INFO).with_test_writer().finish());
        println!("seed {seed}");
        let mut cluster = Cluster::new(seed, shape.clone());
        cluster.wait_until_healthy();
        story(&mut cluster);
        cluster.end_faults();
        cluster.finish();
    }
}

/// As a cluster is until its upgrade is finished.
fn in_oldest_format(mut shape: Shape) -> Shape {
    shape.settings.release.newest_format = oncekv_types::Format::OLDEST;
    shape
}

/// No real cluster runs in it. A story uses it to make the data that one may have left.
fn in_format_6(mut shape: Shape) -> Shape {
    let release = &mut shape.settings.release;
    (release.oldest_format, release.newest_format) = (oncekv_types::Format::SIXTH, oncekv_types::Format::SIXTH);
    shape
}

/// For a cluster in format 6. That keeps a date which lies ahead, and the newest must deal with it.
fn put_ahead_and_upgrade(cluster: &mut Cluster, key: &str, date: std::time::SystemTime) {
    let (url, date) = (format!("/v1/kv/{key}"), humantime::format_rfc3339_millis(date).to_string());
    assert_eq!(cluster.http(0, None, http::Request::put(url).header("oncekv-modified", &date), "given").0, 200);
    cluster.nodes().for_each(|node| cluster.upgrade(node));
    cluster.finish_upgrade();
    let Ok(oncekv_service::Response::Found { item, .. }) = cluster.get(0, key) else { panic!("it has just been put") };
    assert!(item.modified_unix_ms > cluster.unix_ms() + 5000, "{date} has nearly come");
}

/// For a promise that an earlier format may keep in another way.
fn tell_in_every_format(shape: Shape, story: impl Fn(&mut Cluster)) {
    tell(in_oldest_format(shape.clone()), &story);
    tell(shape, story);
}

fn route(cluster: &mut Cluster, key: &Key) -> Route {
    cluster.eventually("no leader", |cluster| {
        let node = cluster.any_node();
        let route = cluster.routes(node).into_iter().find(|route| route.range.span.contains(key));
        let led = route.filter(|route| route.leader == Some(cluster.id(node)));
        led.ok_or("none is known".into())
    })
}

/// The voters of the key's range, the leader first. It waits while one is being moved, as there are then four.
fn members_of(cluster: &mut Cluster, key: &Key) -> [usize; 3] {
    cluster.eventually("not three voters", |cluster| {
        let route = route(cluster, key);
        let mut nodes: Vec<_> = route.range.voters().collect();
        nodes.sort_by_key(|&node| Some(node) != route.leader);
        let numbers = Vec::from_iter(nodes.into_iter().map(|node| cluster.number(node)));
        numbers.try_into().map_err(|numbers| format!("they are {numbers:?}"))
    })
}

fn members(cluster: &mut Cluster, key: &str) -> [usize; 3] {
    members_of(cluster, &Key::new(Space::User, key))
}

/// The version that a put stored, or a get found.
#[track_caller]
fn version(answer: Answer) -> Version {
    match answer {
        Ok(Response::Written(Outcome::Stored { version, .. })) => version,
        Ok(Response::Found { item, .. }) => item.version,
        other => panic!("no version in {other:?}"),
    }
}

/// Has that member replace the leader of the key's range, and of no other. Unlike an order, it works on the node that
/// runs placement too. It writes to the key, so that the third member's log is too short.
fn elect(cluster: &mut Cluster, key: &str, node: usize) {
    use oncekv_wire::{Body, GroupMessage, Message};
    let ([leader, ..], range) = (members(cluster, key), route(cluster, &Key::new(Space::User, key)).range.id);
    if leader == node {
        return;
    }
    let earlier = Rc::new(RefCell::new(cluster.script.censor.take()));
    let censor = earlier.clone();
    cluster.script.censor = Some(Box::new(move |from, to, message| {
        let is_in_the_way = |it: &GroupMessage| match it.body {
            Body::Append { .. } => it.range == range && from == leader && to != node,
            Body::Vote { .. } => it.range != range,
            _ => false,
        };
        matches!(message, Message::Group(it) if is_in_the_way(it))
            || censor.borrow_mut().as_mut().is_some_and(|censor| censor(from, to, message))
    }));
    time_to_write(cluster, leader, key);
    cluster.pause(leader, secs(2), false);
    cluster.sleep(secs(3));
    cluster.script.censor = earlier.take();
}

/// Each put must succeed at the first try.
#[track_caller]
fn fill(cluster: &mut Cluster, node: usize, keys: Range<usize>, size_bytes: usize) {
    for number in keys {
        version(cluster.put(node, &Load::key(number), size_bytes));
    }
}

/// How long it is until a put to the key succeeds, for a client that sends one every 50 ms.
fn time_to_write(cluster: &mut Cluster, node: usize, key: &str) -> Duration {
    let (began, mut sent) = (cluster.now, Vec::new());
    loop {
        assert!(cluster.now - began < secs(30), "no put succeeded");
        let write = cluster.write(key, Some(2000));
        sent.push(cluster.submit(node, oncekv_service::Request::Write(write)));
        if cluster.run_until(ms(50), |cluster| sent.iter().any(|&id| cluster.answer(id).is_some_and(Result::is_ok))) {
            return cluster.now - began;
        }
    }
}

/// Damages the key's value on these nodes.
fn spoil(cluster: &mut Cluster, via: usize, key: &str, nodes: &[usize]) {
    let Ok(Response::Found { value: Some(value), .. }) = cluster.get(via, key) else { panic!("{key} is absent") };
    for &node in nodes {
        assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, value.bytes()) > 0);
    }
}

/// Each of them then finds the damage.
fn spoil_on_all_members(cluster: &mut Cluster, key: &str) {
    let nodes = members(cluster, key);
    spoil(cluster, nodes[0], key, &nodes);
    nodes.into_iter().for_each(|node| assert_eq!(cluster.get(node, key), Err(oncekv_types::Error::Unreadable)));
}

fn elections(cluster: &Cluster) -> u64 {
    cluster.nodes().map(|node| cluster.metrics(node).elections_total).sum()
}

/// Of the nodes that are up.
fn failovers(cluster: &Cluster) -> u64 {
    let up = cluster.nodes().filter(|&node| cluster.machines[node].is_up());
    up.map(|node| cluster.metrics(node).failovers_total).sum()
}

/// The other two nodes are lost. Returns the answer for each range.
fn recover_on_n0_alone(cluster: &mut Cluster) -> Vec<Response> {
    [1, 2].into_iter().for_each(|node| cluster.destroy(node));
    cluster.script.censor = None;
    cluster.sleep(secs(15));
    let rescues = cluster.eventually("no preview", Cluster::preview_recovery);
    let answers = rescues.iter().map(|rescue| cluster.call(0, rescue.request()).unwrap()).collect();
    cluster.accept_losses_of(&rescues);
    time_to_write(cluster, 0, "other");
    answers
}
