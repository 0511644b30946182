//! Journals that are damaged on several nodes.

use crate::{members, tell, time_to_write, version};
use oncekv_sim::{Cluster, Damage, Shape, secs};
use oncekv_types::{Error, Response};

fn lose_journal(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    cluster.machines[node].media().damage(&mut cluster.dice, Damage::RemoveJournal);
}

#[test]
fn a_put_that_only_two_lost_journals_had_is_never_said_to_be_absent() {
    tell(Shape::default(), |cluster| {
        let [leader, one, other] = members(cluster, "k");
        cluster.kill(other);
        version(cluster.put(leader, "k", 500));
        lose_journal(cluster, leader);
        lose_journal(cluster, one);
        // The second time the nodes have to remember it.
        for _ in 0..2 {
            for node in cluster.nodes() {
                cluster.cut_power(node);
                cluster.start(node);
            }
            cluster.sleep(secs(10));
            assert_eq!(cluster.get(other, "k"), Err(Error::Unavailable));
        }
        for rescue in cluster.preview_recovery().unwrap() {
            assert_eq!(cluster.call(other, rescue.request()), Ok(Response::Done));
        }
        // The checks at the end would miss the lost put.
        time_to_write(cluster, other, "k");
    });
}

#[test]
fn journals_that_are_lost_one_at_a_time_cost_nothing() {
    tell(Shape::default(), |cluster| {
        for node in cluster.nodes() {
            version(cluster.put(node, &format!("k{node}"), 500));
            lose_journal(cluster, node);
            cluster.start(node);
            cluster.wait_until_healthy();
        }
    });
}
