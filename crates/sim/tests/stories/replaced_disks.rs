//! Disks and processes that return after another has acted in their name.
//!
//! In format 4 no folder is retired, which shows that the fence alone is enough.

use crate::{fill, members, tell_in_every_format, version};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_types::{Error, Version};

/// Once the replacement is done, C misses a write. Then A, the only other node that has it, is killed.
fn write_without(cluster: &mut Cluster, [a, c]: [usize; 2]) -> Version {
    cluster.sleep(secs(5));
    cluster.wait_until_healthy();
    cluster.kill(c);
    let written = version(
        cluster.eventually("no put", |cluster| cluster.put(a, "k", 9000).map(Ok).map_err(|error| format!("{error:?}"))),
    );
    cluster.kill(a);
    written
}

/// The predecessor and C both lack the write.
fn refuse_until_a_returns(cluster: &mut Cluster, [predecessor, c]: [usize; 2], written: Version) {
    cluster.script.keeps_written_off = true;
    cluster.start(c);
    for node in [predecessor, c, predecessor, c] {
        let answer = cluster.get(node, "k");
        let machine = &cluster.machines[node];
        let has_ended = node == predecessor && (machine.media().is_written_off || !machine.is_up());
        assert!(answer == Err(Error::Unavailable) || (has_ended && answer.is_err()), "{answer:?}");
        assert!(cluster.put(node, "other", 100).is_err());
    }
    cluster.end_faults();
    cluster.wait_until_healthy();
    assert_eq!(version(cluster.get(c, "k")), written);
}

/// Tells the story with the leader as B, the node that is replaced, and with a follower.
fn in_both_roles(story: impl Fn(&mut Cluster, [usize; 3])) {
    for turn in 0..2 {
        tell_in_every_format(Shape::default(), |cluster| {
            let mut nodes = members(cluster, "k");
            version(cluster.put(nodes[0], "k", 9000));
            cluster.sleep(secs(1));
            nodes.swap(0, turn);
            story(cluster, nodes);
        });
    }
}

#[test]
fn the_real_disk_returns_after_a_start_on_the_bare_mount_point() {
    in_both_roles(|cluster, [a, b, c]| {
        let real = cluster.swap_disk(b, None);
        cluster.start(b);
        let written = write_without(cluster, [a, c]);
        cluster.swap_disk(b, Some(real));
        cluster.start(b);
        refuse_until_a_returns(cluster, [b, c], written);
    });
}

#[test]
fn a_hung_node_wakes_after_an_empty_one_has_taken_its_name() {
    in_both_roles(|cluster, [a, b, c]| {
        let successor = cluster.displace(b);
        cluster.isolate(b, Cut::Hold);
        cluster.start(successor);
        let written = write_without(cluster, [a, c]);
        cluster.kill(successor);
        cluster.heal_network();
        refuse_until_a_returns(cluster, [b, c], written);
    });
}

#[test]
fn a_node_goes_back_to_the_machine_that_its_folder_was_copied_from() {
    in_both_roles(|cluster, [a, b, c]| {
        cluster.kill(b);
        let (copy, elsewhere) = (cluster.image(b), cluster.displace(b));
        cluster.swap_disk(elsewhere, Some(copy));
        cluster.start(elsewhere);
        let written = write_without(cluster, [a, c]);
        cluster.kill(elsewhere);
        cluster.displace(elsewhere);
        cluster.start(b);
        refuse_until_a_returns(cluster, [b, c], written);
    });
}

/// The splits were proposed with the old disk's epoch, so it creates their replicas afresh without doubting them.
#[test]
fn the_real_disk_returns_to_ranges_that_split_just_after_it_was_taken_out() {
    tell_in_every_format(Shape::tiny(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        let real = cluster.swap_disk(b, None);
        fill(cluster, a, 0..24, 9000);
        cluster.sleep(ms(1500));
        assert!(cluster.routes(a).len() > 3, "nothing has split");
        cluster.start(b);
        let written = write_without(cluster, [a, c]);
        cluster.swap_disk(b, Some(real));
        cluster.start(b);
        cluster.start(c);
        assert_eq!(cluster.get(c, &Load::key(23)), Err(Error::Unavailable));
        refuse_until_a_returns(cluster, [b, c], written);
    });
}
