//! Nodes that join, leave and die, and placement itself going down.

mod broken_links;
mod late_moves;
mod lost_zones;
mod slow_disks;

use crate::{fill, members, members_of, tell, time_to_write, version};
use oncekv_service::{Health, NodeStatus, Order, Request};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_types::{Epoch, Key, Space};
use oncekv_wire::Message;

fn wait_for(cluster: &mut Cluster, node: usize, wanted: impl Fn(&NodeStatus) -> bool) {
    cluster.eventually("placement", |cluster| {
        let nodes = cluster.wait_until_healthy().nodes;
        let status = nodes.iter().find(|status| status.name == format!("n{node}"));
        status.filter(|status| wanted(status)).map(drop).ok_or(format!("{status:?}"))
    });
}

#[test]
fn a_new_node_takes_its_share_and_a_drained_one_gives_up_all() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..64, 12_000);
        cluster.set_load(Some(Load { keys: 0..64, delete_percent: 0, ..Load::default() }));
        let new = cluster.join();
        wait_for(cluster, new, |status| status.replicas > 1);
        cluster.set_draining(0, true);
        wait_for(cluster, 0, |status| status.replicas == 0 && status.metrics.replicas == 0);
        // Scans that clients have left open hold its values until then.
        cluster.sleep(cluster.shape.settings.scan_life + secs(15));
        let (used_bytes, storage) = (cluster.metrics(0).disk.used_bytes, &cluster.shape.settings.storage);
        assert!(used_bytes < storage.journal_bytes + 2 * storage.max_segment_bytes, "it still uses {used_bytes} bytes");
    });
}

#[test]
fn a_new_node_finds_placement_though_that_has_moved_to_nodes_that_joined_after_it() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..64, 12_000);
        (0..3).for_each(|founder| cluster.set_draining(founder, true));
        let early = cluster.join();
        (0..3).for_each(|_| _ = cluster.join_unaware_of(early));
        cluster.isolate(early, Cut::Drop);
        assert!(cluster.run_until(secs(90), |cluster| (0..3).all(|founder| cluster.metrics(founder).replicas == 0)));
        cluster.heal_network();
        wait_for(cluster, early, |status| status.replicas > 0);
    });
}

#[test]
fn a_dead_node_s_replicas_are_rebuilt_and_it_serves_nothing_old_when_it_returns() {
    tell(Shape { nodes: 4, ..Shape::tiny() }, |cluster| {
        fill(cluster, 0, 0..64, 12_000);
        cluster.wait_until_healthy();
        let [leader, other, _] = members(cluster, &Load::key(0));
        cluster.isolate(leader, Cut::Drop);
        cluster.sleep(secs(5));
        wait_for(cluster, leader, |status| status.replicas == 0);
        let written = version(cluster.put(other, &Load::key(0), 5000));
        cluster.heal_network();
        assert_eq!(version(cluster.get(leader, &Load::key(0))), written);
        wait_for(cluster, leader, |status| status.up && status.metrics.replicas == status.replicas);
    });
}

#[test]
fn a_member_that_was_given_up_keeps_its_place_if_its_replacement_never_comes() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..16, 12_000);
        cluster.wait_until_healthy();
        cluster.script.censor = Some(Box::new(|_, to, message| to == 3 && matches!(message, Message::Group(_))));
        cluster.kill(2);
        cluster.sleep(secs(2));
        cluster.set_draining(2, true);
        let spare = cluster.join();
        cluster.sleep(secs(15));
        cluster.kill(spare);
        cluster.set_draining(spare, true);
        cluster.sleep(secs(15));

        cluster.end_faults();
        wait_for(cluster, 2, |status| status.replicas > 0);
    });
}

#[test]
fn reads_and_writes_go_on_while_placement_has_no_majority() {
    let mut shape = Shape { nodes: 6, ..Shape::tiny() };
    shape.settings.repair_after = secs(600);
    tell(shape, |cluster| {
        fill(cluster, 0, 0..128, 12_000);
        cluster.sleep(secs(30));
        cluster.wait_until_healthy();
        let placement = members_of(cluster, &Key::new(Space::System, ""));
        let down = &placement[..2];
        let keys = (0..128).map(Load::key).map(|key| (members(cluster, &key), key));
        let served: Vec<_> =
            keys.filter(|(nodes, _)| nodes.iter().filter(|node| down.contains(node)).count() < 2).collect();
        assert!(!served.is_empty());

        down.iter().for_each(|&node| cluster.kill(node));
        cluster.sleep(secs(3));
        for (_, key) in served {
            let node = cluster.any_node();
            assert!(time_to_write(cluster, node, &key) < secs(1));
            version(cluster.get(node, &key));
        }
        assert!(cluster.status(placement[2]).is_none());
    });
}

#[test]
fn an_idle_cluster_writes_nothing_to_its_disks() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..64, 12_000);
        cluster.sleep(secs(60));
        let writes =
            |cluster: &Cluster| cluster.coverage.times("disk: write") + cluster.coverage.times("disk: checkpoint");
        let before = writes(cluster);
        cluster.sleep(secs(60));
        assert_eq!(writes(cluster), before);
    });
}

#[test]
fn a_range_moves_though_a_follower_that_stays_never_catches_up() {
    for leader_leaves in [false, true] {
        tell(Shape::default(), |cluster| {
            cluster.script.orders = Some(Vec::new());
            let [leader, slow, other] = members(cluster, "k");
            let new = cluster.join();
            cluster.sleep(secs(3));
            cluster.nodes().for_each(|from| cluster.conditions(from, slow).delay = ms(500)..ms(520));
            cluster.set_load(Some(Load { gap: ms(5)..ms(10), write_percent: 100, ..Load::default() }));
            cluster.sleep(secs(3));
            assert_eq!(cluster.status(leader).map(|status| status.ranges_at_risk), Some(0));

            let key = Key::new(Space::User, "k");
            let range = |cluster: &mut Cluster| {
                cluster.routes(leader).into_iter().map(|route| route.range).find(|it| it.span.contains(&key)).unwrap()
            };
            let (before, leaver) = (range(cluster), cluster.id(if leader_leaves { leader } else { other }));
            let (add, remove) = (Some((cluster.id(new), Epoch::default())), Some(leaver));
            cluster.script.orders =
                Some(vec![Order::Move { range: before.id, generation: before.generation, add, remove }]);
            cluster.sleep(secs(20));
            assert!(range(cluster).member(leaver).is_none(), "{:?}", range(cluster));
            cluster.set_load(None);
        });
    }
}

#[test]
fn values_that_take_no_space_split_no_range() {
    let mut shape = Shape::default();
    shape.settings.range_max_bytes = 1 << 20;
    tell(shape, |cluster| {
        let ranges = cluster.wait_until_healthy().ranges;
        for number in 0..100 {
            let write = Cluster::write_of(&Load::key(number), Some(vec![number as u8; 200_000].into()));
            version(cluster.call(0, Request::Write(write)));
        }
        cluster.sleep(secs(5));
        let status = cluster.wait_until_healthy();
        assert_eq!((status.ranges, status.live_bytes), (ranges, 20_000_000));
    });
}

#[test]
fn the_first_status_after_a_restart_counts_a_node_that_placement_did_not_ping() {
    tell(Shape { nodes: 8, ..Shape::default() }, |cluster| {
        cluster.eventually("not all have joined", |cluster| {
            (cluster.wait_until_healthy().nodes.len() == 8).then_some(()).ok_or("the status lacks some".into())
        });
        for _ in 0..3 {
            let nodes = cluster.wait_until_healthy().nodes;
            let idle: Vec<_> = cluster.nodes().filter(|&node| nodes[node].replicas == 0).collect();
            assert!(!idle.is_empty());
            cluster.sleep(secs(15));
            for node in idle {
                cluster.kill(node);
                cluster.start(node);
            }
            cluster.sleep(secs(15));
            assert!(cluster.status(0).unwrap().nodes.iter().all(|node| node.up));
        }
    });
}

#[test]
fn status_names_a_founder_that_died_before_it_was_registered() {
    for (seed, lived) in (0..1500).step_by(10).enumerate() {
        let mut cluster = Cluster::new(seed as u64, Shape::tiny());
        cluster.sleep(ms(lived));
        cluster.kill(2);
        for _ in 0..20 {
            if let Some(status) = cluster.status(0) {
                let nodes: Vec<_> = status.nodes.iter().map(|node| (&*node.name, node.up)).collect();
                assert!(nodes.contains(&("n2", false)), "after {lived} ms: {:?}, {nodes:?}", status.health);
            }
            cluster.sleep(ms(50));
        }
    }
}

#[test]
fn a_founder_that_died_before_it_was_registered_is_listed_throughout_its_drain() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, Shape::tiny());
        cluster.kill(2);
        cluster.join();
        cluster.sleep(secs(3));
        cluster.set_draining(2, true);
        cluster.eventually("not drained", |cluster| {
            let status = cluster.status(0).ok_or("placement can't be reached")?;
            let founder = status.nodes.iter().find(|node| node.name == "n2").expect("it is listed");
            (founder.draining && founder.replicas == 0).then_some(()).ok_or(format!("{founder:?}"))
        });
    }
}

#[test]
fn ranges_are_not_merged_beyond_the_limit_of_any_member() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..48, 9000);
        cluster.sleep(secs(60));
        let ids = |cluster: &mut Cluster| Vec::from_iter(cluster.routes(0).iter().map(|route| route.range.id));
        let before = ids(cluster);
        (0..2).for_each(|node| cluster.machines[node].settings.range_max_bytes = 1 << 30);
        // The node with the low limit restarts last, so that placement runs on another.
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.sleep(secs(3));
            cluster.start(node);
            cluster.sleep(secs(3));
        }
        cluster.sleep(secs(60));
        assert_eq!(ids(cluster), before);
    });
}

#[test]
fn no_other_node_may_stop_beside_a_stalled_disk_that_no_client_writes_to() {
    tell(Shape::default(), |cluster| {
        let [leader, other, stalled] = members(cluster, "draft");
        cluster.sleep(secs(40));
        cluster.machines[stalled].stalled_until = cluster.now + secs(5);
        let status = cluster.status(leader).unwrap();
        assert!(status.health == Health::Degraded && status.nodes.iter().all(|it| it.up), "{status:?}");
        assert!(!status.nodes[leader].safe_to_stop && !status.nodes[other].safe_to_stop);
    });
}
