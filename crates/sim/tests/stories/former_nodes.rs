//! Forced recoveries in clusters whose nodes have changed, so that the lost ones and the survivors know of different nodes.

mod forgetting;

use crate::{fill, members, members_of, tell, time_to_write, version};
use oncekv_placement::rescue;
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Shape, secs};
use oncekv_types::{Error, Key, Span, Version, Write, forgotten_key, node_key};

fn load(cluster: &mut Cluster) {
    fill(cluster, 0, 0..48, 9000);
    cluster.sleep(secs(30));
    cluster.wait_until_healthy();
}

/// Cuts node 0 of three off, until a fourth has taken its replicas.
fn go_on_without_node_0(cluster: &mut Cluster) {
    load(cluster);
    cluster.isolate(0, Cut::Drop);
    cluster.sleep(secs(3));
    join_out_of_reach_of_node_0(cluster);
    cluster.sleep(secs(90));
}

fn join_out_of_reach_of_node_0(cluster: &mut Cluster) {
    cluster.join();
    cluster.isolate(0, Cut::Drop);
}

/// Recovers on those that are up. The rest then start on their disks while those are down, and must serve nothing.
fn recover_and_bring_back_the_lost(cluster: &mut Cluster, key: &str) {
    cluster.heal_network();
    cluster.sleep(rescue::WAIT);
    cluster.recover_and_accept();
    let (lost, survivors): (Vec<_>, Vec<_>) = cluster.nodes().partition(|&node| cluster.machines[node].destroyed);
    survivors.iter().for_each(|&node| cluster.kill(node));
    lost.iter().for_each(|&node| cluster.resurrect(node));
    cluster.sleep(secs(5));
    for node in lost {
        assert_eq!(cluster.get(node, key).map(drop), Err(Error::Unavailable), "n{node} serves");
    }
}

fn lose_all_but_node_0(cluster: &mut Cluster) {
    cluster.nodes().skip(1).for_each(|node| cluster.give_up(node));
    recover_and_bring_back_the_lost(cluster, &Load::key(0));
}

#[test]
fn an_emptied_node_waits_for_a_survivor_whose_replicas_had_been_rebuilt_before() {
    tell(Shape::tiny(), |cluster| {
        go_on_without_node_0(cluster);
        cluster.swap_disk(1, None);
        cluster.start(1);
        cluster.sleep(secs(40));
        lose_all_but_node_0(cluster);
    });
}

#[test]
fn nodes_that_joined_later_wait_for_a_survivor_whose_replicas_had_been_rebuilt_before() {
    tell(Shape::tiny(), |cluster| {
        go_on_without_node_0(cluster);
        (0..2).for_each(|_| join_out_of_reach_of_node_0(cluster));
        cluster.sleep(secs(60));
        cluster.nodes().skip(1).for_each(|node| cluster.give_up(node));
        cluster.heal_network();
        cluster.sleep(rescue::WAIT);
        cluster.recover_and_accept();
        cluster.kill(0);
        cluster.nodes().skip(1).for_each(|node| cluster.resurrect(node));
        cluster.sleep(secs(5));
        for number in (0..48).step_by(4) {
            assert_eq!(cluster.get(4, &Load::key(number)).map(drop), Err(Error::Unavailable));
        }
    });
}

/// As when the system range has been recovered from an old copy, or from none.
#[test]
fn a_node_whose_record_is_missing_has_not_been_forgotten() {
    tell(Shape::tiny(), |cluster| {
        go_on_without_node_0(cluster);
        let write = Write { key: node_key("n0"), ..cluster.write("", None) };
        // Its record goes while no placement is there to see that.
        let via = members_of(cluster, &Key::default())[0];
        cluster.submit(via, Request::Write(write));
        cluster.sleep(oncekv_sim::ms(30));
        (1..4).for_each(|node| cluster.kill(node));
        (1..4).for_each(|node| cluster.start(node));
        cluster.sleep(secs(30));
        let status = cluster.status(1).unwrap();
        assert!(status.nodes.iter().any(|node| node.name == "n0"), "it can't be forgotten any more");
        lose_all_but_node_0(cluster);
    });
}

/// A key whose range has no two members in common with the system range, and those members.
fn find_range_apart_from_placement(cluster: &mut Cluster) -> Option<(String, [usize; 3])> {
    let system = members_of(cluster, &Key::default());
    let mut ranges = (0..48).map(Load::key).map(|key| (members(cluster, &key), key));
    let (nodes, key) = ranges.find(|(nodes, _)| nodes.iter().filter(|node| system.contains(node)).count() < 2)?;
    Some((key, nodes))
}

fn seven_nodes() -> Shape {
    let mut shape = Shape { nodes: 7, ..Shape::tiny() };
    shape.settings.range_max_bytes = 32 << 10;
    shape
}

/// Leaves one of the nodes that were there from the start.
fn give_up_all_old_nodes_but_one(cluster: &mut Cluster, members: [usize; 3]) {
    let strangers = (0..7).filter(|node| !members.contains(node));
    members.into_iter().chain(strangers.skip(1)).for_each(|node| cluster.give_up(node));
}

#[test]
fn nodes_that_join_after_a_range_has_lost_every_member_do_not_count_as_its_survivors() {
    tell(seven_nodes(), |cluster| {
        load(cluster);
        let (key, lost) = find_range_apart_from_placement(cluster).unwrap();
        lost.into_iter().for_each(|node| cluster.give_up(node));
        cluster.sleep(secs(5));
        (0..2).for_each(|_| _ = cluster.join());
        cluster.sleep(secs(60));
        give_up_all_old_nodes_but_one(cluster, lost);
        recover_and_bring_back_the_lost(cluster, &key);
    });
}

#[test]
fn a_member_that_was_lost_first_asks_the_nodes_that_its_fellows_met_since() {
    lose_a_member_before_two_nodes_join(seven_nodes());
}

#[test]
fn a_member_that_was_lost_first_asks_them_though_its_folder_is_from_format_2() {
    let mut shape = seven_nodes();
    shape.settings.follows_unmarked_forgets = true;
    lose_a_member_before_two_nodes_join(shape);
}

fn lose_a_member_before_two_nodes_join(mut shape: Shape) {
    (shape.settings.repair_after, shape.settings.suspend_after) = (secs(6000), secs(6000));
    tell(shape, |cluster| {
        load(cluster);
        let (key, lost) = find_range_apart_from_placement(cluster).unwrap();
        cluster.give_up(lost[0]);
        cluster.sleep(secs(5));
        (0..2).for_each(|_| _ = cluster.join());
        cluster.sleep(secs(60));
        version(cluster.put(lost[1], &key, 9000));
        give_up_all_old_nodes_but_one(cluster, lost);
        recover_and_bring_back_the_lost(cluster, &key);
    });
}

#[test]
fn a_founder_that_died_before_it_was_registered_can_be_forgotten() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, Shape { nodes: 4, founders: 4, ..Shape::tiny() });
        cluster.destroy(2);
        cluster.eventually("not forgotten", |cluster| {
            cluster.forget_the_dead()?;
            cluster.machines[2].forgotten.then_some(()).ok_or("the status doesn't offer it".into())
        });
        cluster.sleep(secs(30));
        assert_eq!(cluster.wait_until_healthy().nodes.len(), 3);
        let written = version(cluster.put(0, "k", 9000));
        [0, 1, 3].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.sleep(rescue::WAIT);
        [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
        assert_eq!(version(cluster.get(0, "k")), written);
    }
}

/// Node 3 takes the place of node 0, which is then forgotten. Returns the version of `k`.
fn replace_a_founder(cluster: &mut Cluster) -> Version {
    let written = version(cluster.put(0, "k", 9000));
    cluster.destroy(0);
    cluster.join();
    cluster.sleep(secs(90));
    cluster.eventually("not forgotten", |cluster| {
        cluster.forget_the_dead()?;
        cluster.machines[0].forgotten.then_some(()).ok_or("the status doesn't offer it".into())
    });
    cluster.sleep(secs(10));
    written
}

#[test]
fn an_empty_node_does_not_make_the_others_wait_for_a_founder_that_was_forgotten() {
    tell(Shape::tiny(), |cluster| {
        let written = replace_a_founder(cluster);
        (1..4).for_each(|node| cluster.kill(node));
        cluster.sleep(rescue::WAIT);
        [1, 2].into_iter().for_each(|node| cluster.start(node));
        cluster.take_over(3);
        assert!(time_to_write(cluster, 1, "other") < secs(10));
        assert_eq!(version(cluster.get(2, "k")), written);
    });
}

/// Releases 0.1.0 and 0.2.0 left no mark of a `forget`, and gave every empty node the names of all founders.
#[test]
fn a_forgotten_founder_s_name_that_an_earlier_release_has_left_makes_nobody_wait() {
    let mut shape = Shape::tiny();
    shape.settings.follows_unmarked_forgets = true;
    tell(shape, |cluster| {
        let written = replace_a_founder(cluster);
        let unmark = Write { key: forgotten_key("n0"), ..cluster.write("", None) };
        cluster.call(1, Request::Write(unmark)).unwrap();
        (1..4).for_each(|node| cluster.kill(node));
        cluster.sleep(rescue::WAIT);
        [1, 2].into_iter().for_each(|node| cluster.start(node));
        cluster.machines[0].forgotten = false;
        cluster.take_over(3);
        cluster.machines[0].forgotten = true;
        assert!(time_to_write(cluster, 1, "other") < secs(10));
        assert_eq!(version(cluster.get(2, "k")), written);

        // Or it would count, and be registered again, after the next start.
        cluster.sleep(secs(20));
        for node in 1..4 {
            let routes = cluster.call(node, Request::Routes(Span::system()));
            let Ok(Response::Routes { nodes, .. }) = routes else { panic!("{routes:?}") };
            assert!(nodes.iter().all(|info| info.name != "n0"), "n{node} still knows it");
        }
    });
}
