//! A revocation holds in every process once it is acknowledged, though two of them run under one name.

use crate::tell;
use http::Request;
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_types::{Key, RangeId, Span};
use oncekv_wire::{Message, Op};

/// No node can probe a caller's namesake, so neither of the two is ended.
fn with_namesakes() -> Shape {
    Shape { finds_namesakes: false, ..Shape::default() }
}

/// Gives its token, once every node has a lease on it, and none has just started.
fn create_key(cluster: &mut Cluster) -> String {
    cluster.start_servers();
    cluster.sleep(secs(1));
    let (_, body) = cluster.http(2, None, Request::post("/v1/keys"), r#"{"role": "admin"}"#);
    cluster.sleep(secs(5));
    serde_json::from_str::<serde_json::Value>(&body).unwrap()["token"].as_str().unwrap().into()
}

fn revoke(cluster: &mut Cluster, token: &str) -> u16 {
    let (id, _) = token.split_once('.').unwrap();
    cluster.http(2, None, Request::delete(format!("/v1/keys/{id}")), "").0
}

/// It needs no other node for that.
fn takes_key(cluster: &mut Cluster, node: usize, token: &str) -> bool {
    cluster.http(node, Some(token), Request::get("/metrics"), "").0 == 200
}

/// A second process under n0's name gets a lease, and is cut off before placement hears of it.
fn lease_to_namesake(cluster: &mut Cluster, token: &str) -> usize {
    let second = cluster.displace(0);
    cluster.script.censor = Some(Box::new(move |from, _, message| {
        from == second && matches!(message, Message::Group(_) | Message::Call { op: Op::Report(_), .. })
    }));
    cluster.isolate(0, Cut::Drop);
    cluster.start(second);
    cluster.eventually("no lease", |cluster| takes_key(cluster, second, token).then_some(()).ok_or("".into()));
    cluster.displace(second);
    cluster.heal_network();
    cluster.isolate(second, Cut::Drop);
    cluster.sleep(ms(300));
    second
}

#[test]
fn a_revocation_waits_for_no_lease_while_every_process_answers() {
    tell(Shape::default(), |cluster| {
        let token = create_key(cluster);
        let began = cluster.now;
        assert_eq!(revoke(cluster, &token), 204);
        assert!(cluster.now - began < ms(1300), "it took {:?}", cluster.now - began);
        cluster.stop_servers();
    });
}

#[test]
fn a_revocation_outlasts_the_lease_of_a_second_process_under_a_name() {
    tell(with_namesakes(), |cluster| {
        let token = create_key(cluster);
        let second = lease_to_namesake(cluster, &token);
        assert_eq!(revoke(cluster, &token), 204);
        assert!(!takes_key(cluster, second, &token));
        cluster.stop_servers();
    });
}

#[test]
fn a_revocation_outlasts_a_namesake_s_lease_though_all_who_gave_it_have_restarted() {
    tell(with_namesakes(), |cluster| {
        let token = create_key(cluster);
        let second = lease_to_namesake(cluster, &token);
        (0..3).for_each(|node| cluster.kill(node));
        (0..3).for_each(|node| cluster.start(node));
        while !matches!(revoke(cluster, &token), 204 | 404) {}
        assert!(!takes_key(cluster, second, &token));
        cluster.stop_servers();
    });
}

/// A copy of n0's folder takes its place on another machine, while n0 runs on. Then n1 is cut off with n0.
fn revoke_beside_a_copy(cluster: &mut Cluster, shares_address: bool) {
    let token = create_key(cluster);
    let (image, copy) = (cluster.image(0), cluster.displace(0));
    if shares_address {
        cluster.machines[copy].settings.info = cluster.machines[0].settings.info.clone();
    }
    cluster.isolate(0, Cut::Drop);
    cluster.swap_disk(copy, Some(image));
    cluster.start(copy);
    cluster.wait_until_healthy();
    cluster.sleep(secs(10));

    cluster.set_cut(0, 1, None);
    cluster.set_cut(1, 0, None);
    for other in [2, copy] {
        cluster.set_cut(1, other, Some(Cut::Drop));
        cluster.set_cut(other, 1, Some(Cut::Drop));
    }
    cluster.sleep(secs(5));
    assert_eq!(revoke(cluster, &token), 204);
    assert!(!takes_key(cluster, 0, &token) && !takes_key(cluster, 1, &token));
    cluster.stop_servers();
}

#[test]
fn a_name_that_runs_on_both_sides_of_a_cut_vouches_for_only_one() {
    tell(with_namesakes(), |cluster| revoke_beside_a_copy(cluster, false));
}

#[test]
fn a_folder_that_runs_at_one_address_on_both_sides_of_a_cut_vouches_for_only_one() {
    tell(with_namesakes(), |cluster| revoke_beside_a_copy(cluster, true));
}

#[test]
fn nodes_that_have_all_rebooted_come_to_revoke_a_key_while_one_is_dead() {
    tell(Shape::default(), |cluster| {
        let token = create_key(cluster);
        (0..3).for_each(|node| cluster.cut_power(node));
        (0..3).for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        cluster.sleep(secs(10));
        cluster.kill(0);
        cluster.sleep(secs(2));
        assert_eq!(revoke(cluster, &token), 204);
        cluster.stop_servers();
    });
}

#[test]
fn a_process_that_restarts_beside_a_dead_node_still_counts_for_a_revocation() {
    tell(Shape::default(), |cluster| {
        let token = create_key(cluster);
        (0..2).for_each(|node| cluster.kill(node));
        cluster.start(1);
        cluster.sleep(secs(5));
        assert_eq!(revoke(cluster, &token), 204);
        cluster.stop_servers();
    });
}

#[test]
fn a_node_that_reboots_beside_a_long_dead_one_still_counts_for_a_revocation() {
    tell(Shape::default(), |cluster| {
        let token = create_key(cluster);
        cluster.kill(0);
        cluster.sleep(secs(60));
        cluster.cut_power(1);
        cluster.start(1);
        cluster.sleep(secs(10));
        assert_eq!(revoke(cluster, &token), 204);
        cluster.stop_servers();
    });
}

#[test]
fn a_node_that_has_long_been_silent_vouches_for_nobody_beyond_a_cut() {
    tell(with_namesakes(), |cluster| {
        let token = create_key(cluster);
        cluster.isolate(1, Cut::Drop);
        cluster.sleep(secs(70));
        let (image, copy) = (cluster.image(0), cluster.displace(0));
        [0, 1].into_iter().for_each(|node| cluster.isolate(node, Cut::Drop));
        cluster.set_cut(0, 1, None);
        cluster.set_cut(1, 0, None);
        cluster.swap_disk(copy, Some(image));
        cluster.start(copy);
        cluster.sleep(secs(15));
        assert_eq!(revoke(cluster, &token), 204);
        assert!(!takes_key(cluster, 0, &token) && !takes_key(cluster, 1, &token));
        cluster.stop_servers();
    });
}

/// Kills two of the first four nodes, and gives those.
fn stop_the_system_range(cluster: &mut Cluster) -> [usize; 2] {
    let ranges = Vec::from_iter(cluster.routes(0).into_iter().map(|route| route.range));
    let system = ranges.iter().find(|range| range.id == RangeId::SYSTEM).unwrap();
    let stops_the_system_range_but_not_all = |dead: &[usize; 2]| {
        let is_up = |node| !dead.contains(&cluster.number(node));
        !system.has_quorum(is_up) && ranges.iter().any(|range| range.has_quorum(is_up))
    };
    let mut pairs = (0..4).flat_map(|one| (0..one).map(move |other| [one, other]));
    let dead = pairs.find(stops_the_system_range_but_not_all).unwrap();
    dead.into_iter().for_each(|node| cluster.kill(node));
    dead
}

/// One of the keys, whose range has a majority without these nodes.
fn served_prefix(cluster: &mut Cluster, dead: [usize; 2]) -> String {
    let routes = cluster.routes(4);
    let is_served = |name: &String| {
        let span = Span::prefix(Key::user(name).unwrap());
        let mut ranges = routes.iter().map(|route| &route.range).filter(|range| range.span.overlaps(&span));
        ranges.all(|range| range.has_quorum(|node| !dead.contains(&cluster.number(node))))
    };
    (0..40).map(Load::key).find(is_served).expect("some range serves")
}

#[test]
fn a_backup_learns_that_no_copy_is_installing_while_the_system_range_is_down() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        (0..40).for_each(|number| _ = cluster.put(0, &Load::key(number), 30_000).unwrap());
        cluster.start_servers();
        cluster.sleep(secs(20));
        let dead = stop_the_system_range(cluster);
        cluster.sleep(secs(10));
        assert_eq!(cluster.http(4, None, Request::get("/v1/rules"), "").0, 503);
        let prefix = served_prefix(cluster, dead);
        assert_eq!(cluster.http(4, None, Request::get(format!("/v1/copy/seals?prefix={prefix}")), "").0, 200);
        cluster.stop_servers();
    });
}

#[test]
fn a_backup_learns_of_a_new_copy_through_a_node_that_alone_is_cut_off_from_the_system_range() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        (0..40).for_each(|number| _ = cluster.put(0, &Load::key(number), 30_000).unwrap());
        cluster.start_servers();
        cluster.sleep(secs(20));
        let system = cluster.routes(0).into_iter().find(|route| route.range.id == RangeId::SYSTEM).unwrap().range;
        let is_outside = |node: &usize| system.nodes().all(|member| cluster.number(member) != *node);
        let (outside, members): (Vec<_>, Vec<_>) = cluster.nodes().partition(is_outside);
        let reader = outside[0];
        for &member in &members {
            cluster.set_cut(reader, member, Some(Cut::Drop));
            cluster.set_cut(member, reader, Some(Cut::Drop));
        }
        cluster.sleep(secs(10));
        // It reaches only one other node, which takes over the ranges that it is a member of.
        let (routes, other) = (cluster.routes(outside[1]), cluster.id(outside[1]));
        let is_in_reach = |name: &String| {
            let span = Span::prefix(Key::user(name).unwrap());
            routes.iter().filter(|route| route.range.span.overlaps(&span)).all(|route| route.leader == Some(other))
        };
        let mut unused = (0..40).map(|number| Load::key(number) + "a");
        let prefix = unused.find(is_in_reach).expect("it leads some range");
        let path = format!("/v1/copy/seals?prefix={prefix}");
        let seals = |cluster: &mut Cluster| cluster.http_bytes(reader, Request::get(&path)).unwrap();
        assert_eq!(cluster.http(reader, None, Request::get("/v1/rules"), "").0, 503);
        let before = seals(cluster);
        assert_eq!(seals(cluster), before);
        let lock = Request::put(format!("/v1/copy?prefix={prefix}"));
        let lock = cluster.http(members[0], None, lock, r#"{"source": "backups"}"#);
        assert_eq!(lock.0, 204);
        assert_ne!(seals(cluster), before, "a cut amid the copy's install would count");
        cluster.stop_servers();
    });
}

/// Only the system range has the lock in a table, and the other nodes only in their saved rules.
#[test]
fn a_backup_learns_of_a_copy_though_all_nodes_have_restarted_while_the_system_range_is_down() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        (0..40).for_each(|number| _ = cluster.put(0, &Load::key(number), 30_000).unwrap());
        cluster.start_servers();
        cluster.sleep(secs(20));
        let without_copies = cluster.http_bytes(0, Request::get("/v1/copy/seals?prefix=")).unwrap();
        let lock = cluster.http(0, None, Request::put("/v1/copy?prefix="), r#"{"source": "backups"}"#);
        assert_eq!(lock.0, 204);
        cluster.sleep(secs(15));
        let dead = stop_the_system_range(cluster);
        let prefix = served_prefix(cluster, dead);
        for node in cluster.nodes().filter(|node| !dead.contains(node)) {
            cluster.kill(node);
            cluster.start(node);
        }
        cluster.sleep(secs(20));
        let seals = cluster.http_bytes(4, Request::get(format!("/v1/copy/seals?prefix={prefix}")));
        assert_ne!(seals, Some(without_copies), "a cut amid the copy's install would count");
        dead.into_iter().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        assert_eq!(cluster.http(4, None, Request::delete("/v1/copy?prefix="), "").0, 204);
        cluster.stop_servers();
    });
}

#[test]
fn a_node_that_returns_from_a_long_cut_vouches_while_the_system_range_is_down() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        (0..40).for_each(|number| _ = cluster.put(0, &Load::key(number), 30_000).unwrap());
        let token = create_key(cluster);
        cluster.sleep(secs(20));
        cluster.isolate(4, Cut::Drop);
        cluster.sleep(secs(70));
        let dead = stop_the_system_range(cluster);
        cluster.heal_network();
        cluster.sleep(secs(10));
        for node in cluster.nodes().filter(|node| !dead.contains(node)) {
            assert!(takes_key(cluster, node, &token), "n{node} has no lease");
        }
        cluster.stop_servers();
    });
}

#[test]
fn a_node_that_reboots_beside_two_long_dead_ones_of_five_still_counts_for_a_revocation() {
    tell(Shape { nodes: 5, ..Shape::default() }, |cluster| {
        let token = create_key(cluster);
        for node in [3, 4] {
            cluster.kill(node);
            cluster.sleep(secs(100));
        }
        cluster.cut_power(1);
        cluster.start(1);
        cluster.sleep(secs(15));
        assert_eq!(revoke(cluster, &token), 204);
        cluster.stop_servers();
    });
}
