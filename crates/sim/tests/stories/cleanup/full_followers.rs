//! Leaders whose followers have no room for a put.

use crate::{fill, members, tell, version};
use oncekv_service::Request;
use oncekv_sim::{Load, Shape, ms, secs};
use oncekv_types::{Error, PageSize, Scan, Span};
use oncekv_wire::{Body, Message};

/// Its first entry takes longer than a tick to commit, and its log has been stuck since before the election.
#[test]
fn a_new_leader_gets_time_to_commit_beside_full_disks() {
    let mut shape = Shape::tiny();
    shape.settings.range_max_bytes = 1 << 30;
    shape.conditions.delay = ms(60)..ms(70);
    tell(shape, |cluster| {
        fill(cluster, 0, 0..8, 16_000);
        let [leader, ..] = members(cluster, &Load::key(0));
        cluster.eventually("not full", |cluster| {
            for node in cluster.nodes() {
                let mut media = cluster.machines[node].media();
                media.room_bytes = media.used_bytes() + (100 << 10);
            }
            cluster.sleep(secs(3));
            let roomy = cluster.nodes().find(|&node| cluster.metrics(node).disk.available_bytes > 0);
            roomy.map_or(Ok(()), |node| Err(format!("n{node} has room")))
        });

        cluster.script.censor = Some(Box::new(
            |_, _, message| matches!(message, Message::Group(it) if matches!(it.body, Body::Appended { .. } | Body::Voted { .. })),
        ));
        let delete = cluster.write(&Load::key(0), None);
        cluster.submit(leader, Request::Write(delete));
        cluster.sleep(secs(6));
        cluster.script.censor = None;
        cluster.sleep(secs(5));
        cluster.delete(leader, &Load::key(1)).unwrap();
        cluster.machines.iter().for_each(|machine| machine.restore_room());
    });
}

/// The old leader has acknowledged a put, and told no follower that it is committed. The new one can commit nothing.
#[test]
fn a_leader_that_commits_nothing_serves_only_the_keys_that_it_is_sure_of() {
    let mut shape = Shape::tiny();
    shape.settings.range_max_bytes = 1 << 30;
    tell(shape, |cluster| {
        let [sure, _] = ["sure", "unsure"].map(|key| version(cluster.put(0, key, 100)));
        cluster.sleep(secs(12));
        let [leader, follower, _] = members(cluster, "unsure");
        let acknowledged = version(cluster.put(leader, "unsure", 100));
        cluster.script.censor = Some(Box::new(
            |_, _, message| matches!(message, Message::Group(it) if matches!(it.body, Body::Append { .. } | Body::Heartbeat { .. })),
        ));
        cluster.kill(leader);
        cluster.sleep(secs(5));

        let up = Vec::from_iter(cluster.nodes().filter(|&node| node != leader));
        assert!(up.iter().any(|&via| cluster.get(via, "sure").is_ok_and(|found| version(Ok(found)) == sure)));
        for via in up {
            assert_eq!(cluster.get(via, "unsure"), Err(Error::Unavailable));
            let scan = Scan::of(Span::all());
            let page = PageSize { entries: 100, values: false, room_bytes: 0 };
            assert_eq!(cluster.call(via, Request::Scan { scan, page }), Err(Error::Unavailable));
        }
        cluster.script.censor = None;
        cluster.sleep(secs(2));
        assert_eq!(version(cluster.get(follower, "unsure")), acknowledged);
    });
}

fn put_until_refused(cluster: &mut oncekv_sim::Cluster, folder: &str) -> usize {
    (0..).take_while(|number| cluster.put(1, &format!("front-{folder}/{number}"), 60_000).is_ok()).count()
}

#[test]
fn a_nearly_full_node_that_restarts_is_sent_no_more_than_it_can_hold() {
    let mut shape = Shape { sizes: vec![1, 4, 4], ..Shape::tiny() };
    (shape.settings.storage.capacity_bytes, shape.settings.range_max_bytes) = (8 << 20, 1 << 30);
    (shape.settings.suspend_after, shape.settings.repair_after) = (secs(50), secs(3600));
    tell(shape, |cluster| {
        assert!(put_until_refused(cluster, "a") > 20);
        (0..20).for_each(|number| _ = cluster.delete(1, &format!("front-a/{number}")).unwrap());
        cluster.sleep(secs(5));
        cluster.kill(0);
        crate::time_to_write(cluster, 1, "other");
        put_until_refused(cluster, "b");
        // It reports its room before it has taken what it missed.
        cluster.script.censor = Some(Box::new(|_, to, message| to == 0 && matches!(message, Message::Group(_))));
        cluster.start(0);
        for folder in ["c", "d", "e"] {
            cluster.sleep(secs(1));
            put_until_refused(cluster, folder);
        }
        cluster.script.censor = None;
        cluster.eventually("not caught up", oncekv_sim::Cluster::verify);
        // It has been sent no more than an empty disk of its size could take.
        cluster.swap_disk(0, None);
        cluster.start(0);
        cluster.sleep(secs(3));
        cluster.eventually("not refilled", oncekv_sim::Cluster::verify);
        // It may be just full, which is not healthy.
        (0..5).for_each(|number| _ = cluster.delete(1, &format!("front-b/{number}")).unwrap());
    });
}

#[test]
fn a_nearly_full_node_that_begins_to_lag_is_sent_no_more_than_it_can_hold() {
    put_beside_a_small_node_that_lags(1);
}

/// Seeds 9510573 and 9517674.
#[test]
fn a_new_leader_sends_a_nearly_full_node_that_lags_no_more_than_it_can_hold() {
    put_beside_a_small_node_that_lags(2);
}

fn put_beside_a_small_node_that_lags(later_leader: usize) {
    let mut shape = Shape { sizes: vec![1, 4, 4], ..Shape::tiny() };
    (shape.settings.storage.capacity_bytes, shape.settings.range_max_bytes) = (8 << 20, 1 << 30);
    (shape.settings.suspend_after, shape.settings.repair_after) = (secs(50), secs(3600));
    tell(shape, |cluster| {
        assert!(put_until_refused(cluster, "a") > 40);
        (0..40).for_each(|number| _ = cluster.delete(1, &format!("front-a/{number}")).unwrap());
        cluster.sleep(secs(5));
        cluster.script.orders = Some(Vec::new());
        crate::elect(cluster, "other", 1);
        let range = crate::route(cluster, &oncekv_types::Key::user("other").unwrap()).range.id;
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            let Message::Group(message) = message else { return false };
            to == 0 && message.range == range && matches!(message.body, oncekv_wire::Body::Append { .. })
        }));
        put_until_refused(cluster, "b");
        cluster.sleep(secs(3));
        if later_leader != 1 {
            crate::elect(cluster, "other", later_leader);
        }
        put_until_refused(cluster, "c");
        (cluster.script.censor, cluster.script.orders) = (None, None);
        cluster.eventually("not caught up", oncekv_sim::Cluster::verify);
        (0..5).for_each(|number| _ = cluster.delete(1, &format!("front-b/{number}")).unwrap());
    });
}
