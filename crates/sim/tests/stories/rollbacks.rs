//! Every node's disk is put back to a copy, and readers keep their points.

use crate::{
    batches::{applied, batch, rename},
    fill,
    reshaping::{HIGH, LOW, carries, order, range_of, split},
    time_to_write,
};
use oncekv_replication::Command;
use oncekv_sim::{Cluster, Reader, Shape, ms, secs};
use oncekv_types::{Error, Key, Space, Span};
use oncekv_wire::{Message, Reply};
use std::{cell::Cell, rc::Rc};

fn reader(cluster: &mut Cluster) -> Reader {
    let mut reader = Reader::new(Span::prefix(Key::new(Space::User, "")));
    cluster.pass(0, &mut reader).unwrap();
    reader
}

fn restart_all(cluster: &mut Cluster, mut meanwhile: impl FnMut(&mut Cluster, usize)) {
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    cluster.nodes().for_each(|node| meanwhile(cluster, node));
    cluster.sleep(secs(1));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.wait_until_healthy();
}

/// Acknowledged writes are undone, so the run doesn't end with the usual checks.
#[test]
fn a_rollback_ends_the_points_that_saw_what_it_undid_and_no_other() {
    for (seed, writes_again) in (0..6).zip([true, false].into_iter().cycle()) {
        let cluster = &mut Cluster::new(seed, Shape::default());
        cluster.wait_until_healthy();
        fill(cluster, 0, 0..4, 100);
        let (mut earlier, mut images) = (reader(cluster), Vec::new());
        restart_all(cluster, |cluster, node| images.push(cluster.image(node)));
        fill(cluster, 0, 2..6, 100);
        let mut undone = reader(cluster);
        restart_all(cluster, |cluster, node| drop(cluster.swap_disk(node, Some(images[node].clone()))));
        if writes_again {
            time_to_write(cluster, 0, "later");
        }
        assert_eq!(cluster.pass(0, &mut undone), Err(Error::PointGone), "seed {seed}");
        assert_eq!(cluster.pass(0, &mut earlier).unwrap().len(), usize::from(writes_again), "seed {seed}");
    }
}

#[test]
fn a_rollback_ends_a_point_that_a_fast_clock_had_dated_beyond_it() {
    for (seed, (waits, stops_again)) in (0..).zip([(false, false), (true, false), (true, true)]) {
        let cluster = &mut Cluster::new(seed, Shape::default());
        cluster.wait_until_healthy();
        fill(cluster, 0, 0..4, 100);
        let (mut earlier, mut images) = (reader(cluster), Vec::new());
        restart_all(cluster, |cluster, node| {
            images.push(cluster.image(node));
            cluster.machines[node].wall_skew_ms = 100_000;
        });
        fill(cluster, 0, 2..6, 100);
        let mut undone = reader(cluster);
        restart_all(cluster, |cluster, node| {
            cluster.swap_disk(node, Some(images[node].clone()));
            cluster.machines[node].wall_skew_ms = 0;
        });
        time_to_write(cluster, 0, "later");
        if waits {
            cluster.sleep(secs(150));
            time_to_write(cluster, 0, "later");
        }
        if stops_again {
            restart_all(cluster, |_, _| {});
            time_to_write(cluster, 0, "later");
        }
        assert_eq!(cluster.pass(0, &mut undone), Err(Error::PointGone), "seed {seed}");
        assert_eq!(cluster.pass(0, &mut earlier).unwrap().len(), 1, "seed {seed}");
    }
}

#[test]
fn a_second_recovery_from_the_same_copy_ends_the_points_of_the_first() {
    let cluster = &mut Cluster::new(0, Shape::default());
    cluster.wait_until_healthy();
    fill(cluster, 0, 0..4, 100);
    cluster.sleep(secs(1));
    let image = cluster.image(0);
    [1, 2].into_iter().for_each(|node| cluster.destroy(node));
    let recover = |cluster: &mut Cluster| {
        cluster.cut_power(0);
        cluster.swap_disk(0, Some(image.clone()));
        cluster.start(0);
        cluster.sleep(secs(15));
        for rescue in cluster.eventually("no preview", Cluster::preview_recovery) {
            cluster.call(0, rescue.request()).unwrap();
        }
        time_to_write(cluster, 0, "later");
    };
    recover(cluster);
    let mut undone = reader(cluster);
    undone.point.as_mut().unwrap().may_miss_deletes = true;
    recover(cluster);
    assert_eq!(cluster.pass(0, &mut undone), Err(Error::PointGone));
}

#[test]
fn a_point_outlasts_three_stops_of_all_nodes_and_any_number_of_restarts_in_turn() {
    crate::tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..4, 100);
        restart_all(cluster, |_, _| {});
        let mut reader = reader(cluster);
        time_to_write(cluster, 0, "later");
        for _ in 0..3 {
            restart_all(cluster, |_, _| {});
            time_to_write(cluster, 0, "later");
            for node in cluster.nodes() {
                cluster.kill(node);
                cluster.start(node);
                cluster.wait_until_healthy();
            }
            time_to_write(cluster, 0, "later");
        }
        assert_eq!(cluster.pass(0, &mut reader).unwrap().len(), 1);
    });
}

#[test]
fn a_follower_takes_a_point_that_is_ahead_of_it_by_an_entry_which_changes_nothing() {
    crate::tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..4, 100);
        cluster.sleep(secs(70));
        let [leader, follower, _] = crate::members(cluster, "000/");
        cluster.machines[follower].stalled_until = cluster.now + oncekv_sim::ms(80);
        let mut reader = Reader::new(Span::prefix(Key::new(Space::User, "000/")));
        assert_eq!(
            [leader, follower].map(|node| cluster.pass(node, &mut reader).map(|keys| keys.is_empty())),
            [Ok(false), Ok(true)]
        );
    });
}

fn write_to_both_halves(cluster: &mut Cluster) {
    [LOW, HIGH].into_iter().for_each(|key| _ = time_to_write(cluster, 0, key));
}

fn merge(cluster: &mut Cluster) {
    let (lower, right) = (range_of(cluster, LOW), range_of(cluster, HIGH));
    assert_ne!(lower.id, right.id);
    let merge = oncekv_service::Order::Merge { range: lower.id, generation: lower.generation, right };
    order(cluster, merge, |cluster| range_of(cluster, HIGH).id == lower.id);
}

#[test]
fn a_merge_after_another_stop_revives_no_point_that_a_fast_clock_had_dated() {
    for seed in 0..4 {
        let cluster = &mut Cluster::new(seed, Shape::default());
        cluster.wait_until_healthy();
        split(cluster);
        let mut images = Vec::new();
        restart_all(cluster, |cluster, node| {
            images.push(cluster.image(node));
            cluster.machines[node].wall_skew_ms = 100_000;
        });
        write_to_both_halves(cluster);
        let mut undone = reader(cluster);
        restart_all(cluster, |cluster, node| {
            cluster.swap_disk(node, Some(images[node].clone()));
            cluster.machines[node].wall_skew_ms = 0;
        });
        write_to_both_halves(cluster);
        cluster.sleep(secs(150));
        write_to_both_halves(cluster);
        restart_all(cluster, |_, _| {});
        write_to_both_halves(cluster);
        let mut later = reader(cluster);
        merge(cluster);
        assert_eq!(cluster.pass(0, &mut undone), Err(Error::PointGone), "seed {seed}");
        assert_eq!(cluster.pass(0, &mut later), Ok(Vec::new()), "seed {seed}");
    }
}

#[test]
fn a_vouch_for_old_disks_ends_the_points_that_saw_what_they_lack_though_a_node_ran_throughout() {
    for seed in 0..4 {
        let cluster = &mut Cluster::new(seed, Shape { nodes: 4, ..Shape::default() });
        cluster.wait_until_healthy();
        fill(cluster, 0, 0..4, 100);
        cluster.sleep(secs(30));
        cluster.script.orders = Some(Vec::new());
        let members @ [first, second, lost] = crate::members(cluster, LOW);
        let mut readers = [(); 2].map(|()| reader(cluster));
        cluster.isolate(cluster.nodes().find(|node| !members.contains(node)).unwrap(), oncekv_sim::Cut::Drop);
        cluster.sleep(secs(5));
        let images = [first, second].map(|node| (node, cluster.image(node)));
        fill(cluster, first, 2..6, 100);
        cluster.pass(first, &mut readers[1]).unwrap();
        members.into_iter().for_each(|node| cluster.cut_power(node));
        cluster.sleep(secs(1));
        cluster.heal_network();
        for (node, image) in images {
            cluster.swap_disk(node, Some(image));
            cluster.start(node);
        }
        cluster.sleep(secs(15));
        cluster.vouch(&[lost]);
        time_to_write(cluster, first, "later");
        let passes = readers.map(|mut reader| cluster.pass(first, &mut reader).map(|keys| keys.len()));
        assert_eq!(passes, [Ok(1), Err(Error::PointGone)], "seed {seed}");
    }
}

/// The disks are copied between a batch's two steps. Its home lies outside the reader's span, whose range has yet to carry it out.
#[test]
fn a_point_that_saw_a_batch_early_ends_with_a_rollback_that_undoes_it_and_outlasts_a_plain_stop() {
    for (seed, goes_back) in (0..4).zip([true, false].into_iter().cycle()) {
        let cluster = &mut Cluster::new(seed, Shape::default());
        cluster.wait_until_healthy();
        split(cluster);
        let [home, via] = cluster.eventually("one leader", |cluster| {
            let [home, other] = [HIGH, LOW].map(|key| crate::members(cluster, key)[0]);
            if home != other {
                return Ok([home, other]);
            }
            crate::elect(cluster, LOW, (home + 1) % 3);
            Err("it leads both ranges".into())
        });
        write_to_both_halves(cluster);
        let moved = batch(vec![rename(cluster, LOW, HIGH)]);
        let is_prepared = Rc::new(Cell::new(false));
        let seen = is_prepared.clone();
        cluster.script.censor = Some(Box::new(move |_, _, message| {
            seen.set(seen.get() || matches!(message, Message::Return { result: Ok(Reply::Prepared(..)), .. }));
            carries(message, |command| matches!(command, Command::Resolve(_)))
        }));
        let sent = cluster.submit(home, moved);
        assert!(cluster.run_until(secs(1), |_| is_prepared.get()));
        let images = Vec::from_iter(cluster.nodes().map(|node| cluster.image(node)));
        assert!(cluster.run_until(secs(5), |cluster| cluster.answer(sent).is_some()));
        applied(cluster.answer(sent).unwrap().clone());
        cluster.after(ms(300), |cluster| cluster.script.censor = None);
        let mut reader = Reader::new(Span::only(&Key::new(Space::User, LOW)));
        assert_eq!(cluster.pass(via, &mut reader), Ok(Vec::new()));
        cluster.script.censor = None;

        restart_all(cluster, |cluster, node| {
            goes_back.then(|| cluster.swap_disk(node, Some(images[node].clone())));
        });
        cluster.sleep(secs(5));
        assert_eq!(matches!(cluster.get(via, LOW), Ok(oncekv_service::Response::Found { .. })), goes_back);
        assert_eq!(cluster.pass(via, &mut reader).err(), goes_back.then_some(Error::PointGone), "seed {seed}");
    }
}
