//! Disks that come back empty, old or torn.

use crate::{fill, members, tell, time_to_write, version};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_types::Error;

/// A and B hold a write that C lacks. B loses it while A is cut off.
fn forget_a_write(cluster: &mut Cluster, keeps_image: bool, reboots: bool) {
    let [a, b, c] = members(cluster, "k");
    version(cluster.put(a, "k", 9000));
    cluster.sleep(secs(1));
    let image = keeps_image.then(|| cluster.image(b));
    cluster.isolate(c, Cut::Drop);
    let written = version(cluster.put(a, "k", 9000));

    if reboots {
        cluster.cut_power(b);
    }
    cluster.swap_disk(b, image);
    cluster.sleep(ms(10));
    cluster.heal_network();
    cluster.isolate(a, Cut::Drop);
    cluster.start(b);
    for node in [b, c, b, c] {
        assert_eq!(cluster.get(node, "k"), Err(Error::Unavailable));
        assert!(cluster.put(node, "other", 100).is_err());
    }

    cluster.heal_network();
    cluster.wait_until_healthy();
    assert_eq!(version(cluster.get(b, "k")), written);
}

#[test]
fn an_empty_disk_and_a_stale_peer_refuse_until_the_last_copy_returns() {
    tell(Shape::default(), |cluster| forget_a_write(cluster, false, false));
}

#[test]
fn an_old_disk_and_a_stale_peer_refuse_until_the_last_copy_returns() {
    tell(Shape::default(), |cluster| forget_a_write(cluster, true, false));
    tell(Shape::default(), |cluster| forget_a_write(cluster, true, true));
}

#[test]
fn an_old_disk_heals_under_a_leader_that_remembers_more_of_it() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        fill(cluster, a, 0..20, 6000);
        let image = cluster.image(b);
        fill(cluster, a, 10..40, 6000);
        cluster.swap_disk(b, Some(image));
        cluster.start(b);
        cluster.wait_until_healthy();
        cluster.kill(c);
        time_to_write(cluster, b, "k");
    });
}

#[test]
fn any_two_of_three_serve_after_all_are_killed() {
    for absent in 0..3 {
        tell(Shape::default(), |cluster| {
            let written = version(cluster.put(0, "k", 9000));
            cluster.set_load(Some(Load { gap: ms(1)..ms(4), ..Load::default() }));
            cluster.sleep(ms(400));
            cluster.nodes().for_each(|node| cluster.kill(node));
            cluster.nodes().filter(|&node| node != absent).for_each(|node| cluster.start(node));
            cluster.set_load(None);
            assert!(time_to_write(cluster, (absent + 1) % 3, "other") < secs(4));
            assert_eq!(version(cluster.get((absent + 2) % 3, "k")), written);
        });
    }
}

#[test]
fn all_restart_unaided_after_power_cuts_that_tear_large_writes() {
    tell(Shape::default(), |cluster| {
        cluster.set_load(Some(Load { gap: ms(20)..ms(80), keys: 0..4, value_bytes: 8..2 << 20, ..Load::default() }));
        for _ in 0..3 {
            cluster.sleep(ms(200));
            assert!(
                cluster.run_until(secs(5), |cluster| cluster
                    .machines
                    .iter()
                    .filter(|machine| machine.is_busy())
                    .count()
                    > 1)
            );
            cluster.nodes().for_each(|node| cluster.cut_power(node));
            cluster.nodes().for_each(|node| cluster.start(node));
            time_to_write(cluster, 0, "k");
        }
    });
}

#[test]
fn a_node_killed_again_and_again_as_it_applies_and_opens_stays_in_step() {
    tell(Shape::tiny(), |cluster| {
        cluster.set_load(Some(Load { gap: ms(2)..ms(16), ..Load::default() }));
        for round in 0..16 {
            cluster.sleep(ms(250));
            cluster.kill(1);
            cluster.machines[1].fuse = (round % 2 == 0).then_some(round / 2);
            cluster.start(1);
        }
    });
}

#[test]
fn a_folder_that_was_copied_file_by_file_under_load_heals_from_its_peers() {
    for turn in 0..40 {
        tell(Shape::tiny(), |cluster| {
            let overwrite = |cluster: &mut Cluster, times| {
                (0..times).for_each(|number| _ = version(cluster.put(0, &format!("k{}", number % 7), 9000)));
            };
            overwrite(cluster, 20 + turn);
            let mut copy = cluster.image(1);
            overwrite(cluster, 10 + 3 * turn);
            let later = cluster.image(1);
            copy.mix_with(&mut cluster.dice, &later);
            cluster.cut_power(1);
            cluster.swap_disk(1, Some(copy));
            cluster.start(1);
            cluster.wait_until_healthy();
        });
    }
}
