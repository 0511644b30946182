//! Faults beyond the model that give a range two histories. Both may serve while they are apart, so these stories don't
//! end with the usual checks. When the two meet, one must stop and keep its writes.

use crate::{members, time_to_write, version};
use oncekv_placement::rescue;
use oncekv_service::Response;
use oncekv_sim::{Cluster, Cut, Shape, secs};
use oncekv_types::Version;

fn tell_unchecked(story: impl Fn(&mut Cluster)) {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, Shape::default());
        cluster.wait_until_healthy();
        cluster.script.has_two_histories = true;
        story(&mut cluster);
    }
}

/// What an operator does to get at a history that has stopped: its folders run where the other can't reach them.
fn read_apart(cluster: &mut Cluster, stopped: &[usize], key: &str) -> Version {
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.sleep(rescue::WAIT);
    stopped.iter().for_each(|&node| cluster.resurrect(node));
    cluster.sleep(rescue::WAIT);
    let plan = cluster.plan_recovery(stopped[0]).unwrap();
    assert!(plan.too_few.is_none() && plan.rescues.iter().all(|it| it.kept.is_some()), "{plan:?}");
    for rescue in plan.rescues {
        assert_eq!(cluster.call(stopped[0], rescue.request()), Ok(Response::Done));
    }
    version(cluster.get(stopped[0], key))
}

/// Recovers on n0, while the others are only cut off. Returns the version of a put that those took afterwards.
fn give_up_a_working_pair(cluster: &mut Cluster) -> Version {
    cluster.isolate(0, Cut::Drop);
    cluster.sleep(rescue::WAIT);
    for rescue in cluster.preview_recovery_at(0).unwrap() {
        assert_eq!(cluster.call(0, rescue.request()), Ok(Response::Done));
    }
    version(cluster.put(1, "pair", 9000))
}

fn assert_the_pair_has_stopped_with(cluster: &mut Cluster, written: Version) {
    cluster.sleep(secs(20));
    assert_eq!(Vec::from_iter(cluster.nodes().filter(|&node| cluster.machines[node].is_up())), [0]);
    time_to_write(cluster, 0, "other");
    assert_eq!(read_apart(cluster, &[1, 2], "pair"), written);
}

#[test]
fn a_working_pair_that_was_given_up_stops_with_its_data() {
    tell_unchecked(|cluster| {
        let written = give_up_a_working_pair(cluster);
        cluster.heal_network();
        assert_the_pair_has_stopped_with(cluster, written);
    });
}

#[test]
fn a_working_pair_that_was_given_up_stops_if_only_one_of_the_two_meets_the_survivor() {
    tell_unchecked(|cluster| {
        let written = give_up_a_working_pair(cluster);
        cluster.set_cut(0, 1, None);
        cluster.set_cut(1, 0, None);
        assert_the_pair_has_stopped_with(cluster, written);
    });
}

#[test]
fn a_working_pair_that_was_given_up_keeps_its_data_though_it_restarts_before_it_meets_the_survivor() {
    tell_unchecked(|cluster| {
        give_up_a_working_pair(cluster);
        // The simulator's clocks drift apart by up to 6%.
        cluster.sleep(secs(10));
        let written = version(cluster.put(1, "pair", 9000));
        cluster.sleep(secs(40));
        [1, 2].into_iter().for_each(|node| cluster.kill(node));
        cluster.sleep(rescue::WAIT);
        cluster.heal_network();
        [1, 2].into_iter().for_each(|node| cluster.start(node));
        assert_the_pair_has_stopped_with(cluster, written);
    });
}

/// A and B commit puts. B goes back with its witness, and elects C while A is paused.
#[test]
fn a_replica_whose_commits_its_leader_lacks_stops_with_them() {
    for later_puts in [0, 40] {
        tell_unchecked(|cluster| {
            let [a, b, c] = members(cluster, "k");
            cluster.kill(c);
            cluster.sleep(secs(2));
            let go_back = cluster.snapshot(b);
            let written = (0..20).map(|_| version(cluster.put(a, "k", 9000))).last().unwrap();
            cluster.isolate(a, Cut::Drop);
            go_back(cluster);
            [b, c].into_iter().for_each(|node| cluster.start(node));
            time_to_write(cluster, b, "other");
            (0..later_puts).for_each(|_| _ = version(cluster.put(b, "other", 100)));
            cluster.heal_network();
            cluster.sleep(secs(10));
            assert!(cluster.machines[a].destroyed && cluster.machines[b].is_up() && cluster.machines[c].is_up());
            assert_eq!(read_apart(cluster, &[a], "k"), written);
        });
    }
}

/// As above, but C has heard B since the snapshot.
#[test]
fn a_machine_that_a_peer_has_heard_since_its_snapshot_starts_afresh_and_elects_nobody() {
    tell_unchecked(|cluster| {
        let [a, b, c] = members(cluster, "k");
        cluster.sleep(secs(2));
        let go_back = cluster.snapshot(b);
        version(cluster.put(a, "k", 9000));
        cluster.sleep(secs(2));
        cluster.isolate(c, Cut::Drop);
        let written = version(cluster.put(a, "k", 9000));
        go_back(cluster);
        cluster.isolate(a, Cut::Drop);
        cluster.set_cut(b, c, None);
        cluster.set_cut(c, b, None);
        cluster.start(b);
        cluster.sleep(secs(10));
        assert!(cluster.get(b, "k").is_err() && cluster.get(c, "k").is_err(), "they serve without A");
        cluster.heal_network();
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(b, "k")), written);
    });
}
