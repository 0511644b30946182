//! A replaced folder is retired once its successor is whole, and never sooner.

use crate::{fill, in_oldest_format, members, tell, time_to_write, version};
use oncekv_service::{Health, Reason, Request};
use oncekv_sim::{Cluster, Cut, Load, Media, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Certainty, Error, Format, Release};
use oncekv_wire::{Body, GroupMessage, Message, Op};

/// Kills the node, and starts an empty one under its name on another machine. Returns that machine.
fn start_successor(cluster: &mut Cluster, node: usize) -> usize {
    cluster.kill(node);
    let successor = cluster.displace(node);
    cluster.start(successor);
    successor
}

fn replace(cluster: &mut Cluster, node: usize) -> usize {
    let successor = start_successor(cluster, node);
    cluster.sleep(secs(1));
    cluster.wait_until_healthy();
    successor
}

/// Makes it a folder that was replaced before format 5: none has retired it, and its node has just raised it.
fn as_raised(media: &mut Media) {
    (media.id, media.is_raised) = (media.id ^ 1 << 40, true);
}

fn written_off(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes().filter(|&node| cluster.machines[node].media().is_written_off).collect()
}

fn is_answer(message: &Message) -> bool {
    matches!(message, Message::Group(GroupMessage { body: Body::InquireReply { .. }, .. }))
}

fn finish_upgrade(cluster: &mut Cluster) {
    for node in cluster.nodes() {
        cluster.machines[node].settings.release = Release::this();
        if cluster.machines[node].is_up() {
            cluster.kill(node);
            cluster.start(node);
        }
    }
    cluster.call(0, Request::RequireFormat(Format::NEWEST)).unwrap();
    cluster.sleep(secs(10));
    assert_eq!(cluster.machines[0].media().formats.active, Format::NEWEST);
}

/// The successors take a put that n0 misses, and crash. Nobody else who runs has it.
fn return_beside_crashed_successors(cluster: &mut Cluster, successors: [usize; 2]) {
    cluster.script.keeps_written_off = true;
    cluster.kill(0);
    time_to_write(cluster, successors[0], "other");
    let written = version(cluster.put(successors[0], "k", 9000));
    successors.into_iter().for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.start(node));
    cluster.sleep(secs(10));
    assert_eq!(cluster.get(0, "k"), Err(Error::Unavailable));
    successors.into_iter().for_each(|node| cluster.start(node));
    cluster.wait_until_healthy();
    assert_eq!(version(cluster.get(0, "k")), written);
}

#[test]
fn two_machines_that_were_replaced_in_turn_serve_nothing_beside_their_crashed_successors() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 9000));
        let successors = [1, 2].map(|node| replace(cluster, node));
        return_beside_crashed_successors(cluster, successors);
        assert_eq!(written_off(cluster), [1, 2]);
    });
}

#[test]
fn two_machines_that_were_replaced_in_format_4_serve_nothing_after_the_upgrade() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 9000));
        let successors = [1, 2].map(|node| replace(cluster, node));
        [1, 2].into_iter().for_each(|node| as_raised(&mut cluster.machines[node].media()));
        return_beside_crashed_successors(cluster, successors);
    });
}

#[test]
fn a_new_placement_confirms_an_old_retirement_though_the_clocks_are_tied() {
    tell(Shape { nodes: 4, founders: 4, ..Shape::default() }, |cluster| {
        let nodes = [0, 1, 2, replace(cluster, 3)];
        (0..2).for_each(|node| cluster.machines[node].wall_skew_ms = 120_000);
        cluster.sleep(secs(10));
        nodes.into_iter().for_each(|node| cluster.kill(node));
        nodes.into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(20));
        assert_eq!(Vec::from_iter(cluster.status(0).unwrap().reasons()), [Reason::DisputedClocks]);
    });
}

#[test]
fn a_member_s_disk_from_before_the_upgrade_catches_up() {
    tell(in_oldest_format(Shape::default()), |cluster| {
        let image = cluster.image(1);
        finish_upgrade(cluster);
        let written = version(cluster.put(0, "k", 9000));
        cluster.script.keeps_written_off = true;
        cluster.swap_disk(1, Some(image));
        cluster.start(1);
        cluster.sleep(secs(5));
        assert_eq!(version(cluster.get(1, "k")), written);
    });
}

fn withhold_reports(cluster: &mut Cluster) {
    cluster.script.censor = Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::Report(_), .. })));
}

fn format_after_a_while(cluster: &mut Cluster, node: usize) -> (Format, Certainty) {
    cluster.sleep(secs(5));
    let outlook = cluster.outlook(node);
    (outlook.format, outlook.certainty)
}

#[test]
fn a_node_on_a_disk_from_before_the_upgrade_claims_no_format_until_a_peer_greets_it() {
    tell(in_oldest_format(Shape::default()), |cluster| {
        let image = cluster.image(1);
        finish_upgrade(cluster);
        cluster.swap_disk(1, Some(image));
        [0, 2].into_iter().for_each(|node| cluster.kill(node));
        withhold_reports(cluster);
        cluster.start(1);
        assert_eq!(format_after_a_while(cluster, 1).1, Certainty::Unknown);

        [0, 2].into_iter().for_each(|node| cluster.start(node));
        assert_eq!(format_after_a_while(cluster, 1), (Format::NEWEST, Certainty::Confirmed));
        assert_eq!(cluster.machines[1].media().formats.required, Format::OLDEST, "only placement's word is stored");
        cluster.script.censor = None;
    });
}

#[test]
fn a_node_is_sure_of_the_old_format_only_while_placement_says_that_no_upgrade_has_begun() {
    tell(in_oldest_format(Shape::default()), |cluster| {
        (0..3).for_each(|node| cluster.upgrade(node));
        assert_eq!(format_after_a_while(cluster, 1), (Format::OLDEST, Certainty::Confirmed));
        [0, 2].into_iter().for_each(|node| cluster.kill(node));
        assert_eq!(format_after_a_while(cluster, 1), (Format::OLDEST, Certainty::Presumed));
        cluster.start(0);
        assert_eq!(format_after_a_while(cluster, 1), (Format::OLDEST, Certainty::Confirmed));
        cluster.call(0, Request::RequireFormat(Format::NEWEST)).unwrap();
        assert_eq!(format_after_a_while(cluster, 1), (Format::OLDEST, Certainty::Presumed));
    });
}

#[test]
fn a_disk_that_was_replaced_in_format_4_is_turned_away_though_the_system_range_waits_for_its_name() {
    tell(Shape::default(), |cluster| {
        let mut replaced = cluster.swap_disk(2, None);
        as_raised(&mut replaced);
        cluster.start(2);
        cluster.sleep(secs(1));
        cluster.wait_until_healthy();
        let written = version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(60));

        (0..3).for_each(|node| cluster.cut_power(node));
        let real = cluster.swap_disk(2, Some(replaced));
        cluster.script.keeps_written_off = true;
        (0..3).for_each(|node| cluster.start(node));
        assert!(cluster.run_until(secs(30), |cluster| !cluster.machines[2].is_up()), "it goes on waiting");

        cluster.swap_disk(2, Some(real));
        cluster.end_faults();
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(2, "k")), written);
    });
}

#[test]
fn three_machines_that_were_replaced_in_turn_serve_nothing_among_themselves() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 9000));
        let successors = [0, 1, 2].map(|node| replace(cluster, node));
        let written = version(cluster.put(successors[0], "k", 9000));
        successors.into_iter().for_each(|node| cluster.kill(node));
        // As if their addresses led to each other.
        successors.into_iter().for_each(|node| _ = cluster.displace(node));
        cluster.script.keeps_written_off = true;
        (0..3).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        assert_eq!(cluster.get(2, "k"), Err(Error::Unavailable));
        (0..3).for_each(|node| _ = cluster.displace(node));
        cluster.end_faults();
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(successors[2], "k")), written);
    });
}

/// The first predecessor has an old log. Were its answer to count, the second successor would take a floor below the put.
#[test]
fn an_empty_node_drops_a_retired_folder_s_answer_once_it_hears_of_the_retirement() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 9000));
        // The predecessor hears of its successor, and stays in doubt. Each of its starts then takes a new incarnation.
        cluster.script.censor = Some(Box::new(|_, _, message| is_answer(message)));
        let first = start_successor(cluster, 1);
        cluster.sleep(secs(2));
        cluster.start(1);
        cluster.sleep(secs(2));
        cluster.kill(1);
        cluster.script.censor = None;
        cluster.wait_until_healthy();
        cluster.kill(0);
        time_to_write(cluster, first, "other");
        let written = version(cluster.put(first, "k", 9000));
        cluster.kill(first);
        cluster.kill(2);

        let second = cluster.displace(2);
        cluster.displace(first);
        cluster.script.keeps_written_off = true;
        [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| cluster.set_cut(from, to, Some(Cut::Drop)));
        // It gets so far past its successor that no fence voids its answer. Its own inquiry gives the empty node its replicas.
        for _ in 0..200 {
            cluster.kill(1);
            cluster.start(1);
            cluster.sleep(ms(50));
        }
        cluster.start(second);
        let answered = std::rc::Rc::new(std::cell::Cell::new(false));
        let noted = answered.clone();
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            noted.set(noted.get() || (is_answer(message) && (from, to) == (1, second)));
            false
        }));
        cluster.sleep(secs(5));
        assert!(answered.get());
        cluster.cut_power(1);
        cluster.start(0);
        cluster.sleep(secs(10));
        assert_eq!(cluster.get(0, "k"), Err(Error::Unavailable));
        cluster.displace(1);
        cluster.end_faults();
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}

#[test]
fn the_status_is_not_healthy_until_every_node_has_stored_the_retirement() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let is_news = |message: &Message| match message {
            Message::Call { op: Op::StoreForgotten(_), .. } => true,
            // It would read the entry by itself.
            Message::Call { op: Op::Client(Request::Get { .. }), .. } => true,
            _ => false,
        };
        cluster.script.censor = Some(Box::new(move |_, _, message| is_news(message)));
        let successor = start_successor(cluster, 1);
        cluster.sleep(secs(15));
        let in_service = Vec::from_iter(cluster.nodes().filter(|&node| cluster.machines[node].is_up()));
        let told = in_service.iter().filter(|&&node| !cluster.machines[node].media().forgotten.is_empty()).count();
        assert!((1..4).contains(&told), "{told} nodes know");
        assert_eq!(cluster.status(successor).unwrap().health, Health::Degraded);
        cluster.script.censor = None;
        cluster.wait_until_healthy();
        assert!(in_service.iter().all(|&node| !cluster.machines[node].media().forgotten.is_empty()));
    });
}

#[test]
fn real_disks_are_let_back_in_after_two_starts_on_bare_mount_points() {
    tell(Shape::default(), |cluster| {
        cluster.script.keeps_written_off = true;
        let written = version(cluster.put(0, "k", 9000));
        let real = [1, 2].map(|node| (node, cluster.swap_disk(node, None)));
        [1, 2].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(20));
        for (node, disk) in real {
            cluster.swap_disk(node, Some(disk));
            cluster.start(node);
        }
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(1, "k")), written);
    });
}

/// Gives the node an empty disk, which then retires the one that this returns.
fn replace_disk(cluster: &mut Cluster, node: usize) -> Media {
    let retired = cluster.swap_disk(node, None);
    cluster.start(node);
    cluster.sleep(secs(1));
    cluster.wait_until_healthy();
    retired
}

/// Were it written off, the node that reboots would wait for its name for ever.
#[test]
fn a_retired_disk_that_is_put_back_in_its_successor_s_place_catches_up() {
    tell(Shape::default(), |cluster| {
        cluster.script.keeps_written_off = true;
        version(cluster.put(0, "k", 9000));
        let retired = replace_disk(cluster, 2);
        let written = version(cluster.put(0, "k", 9000));
        cluster.swap_disk(2, Some(retired));
        cluster.cut_power(1);
        [1, 2].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        assert_eq!(written_off(cluster), [0; 0]);
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(2, "k")), written);
    });
}

#[test]
fn two_retired_disks_in_their_successors_places_make_no_majority_with_a_node_that_lags() {
    tell(Shape::default(), |cluster| {
        cluster.script.keeps_written_off = true;
        version(cluster.put(0, "k", 9000));
        let retired = [1, 2].map(|node| (node, replace_disk(cluster, node)));
        cluster.kill(0);
        time_to_write(cluster, 1, "other");
        let written = version(cluster.put(1, "k", 9000));
        let successors = retired.map(|(node, disk)| (node, cluster.swap_disk(node, Some(disk))));
        (0..3).for_each(|node| cluster.start(node));
        cluster.sleep(secs(20));
        assert!(cluster.machines.iter().all(|machine| machine.is_up()));
        assert_eq!(cluster.get(0, "k"), Err(Error::Unavailable));

        for (node, disk) in successors {
            cluster.swap_disk(node, Some(disk));
            cluster.start(node);
        }
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}

/// A descriptor may name the folder as the one that a replica began on, though the disk was taken out before it had stored
/// that replica. With an epoch of that folder, the replica would begin empty and have no gap.
#[test]
fn a_retired_disk_that_takes_a_new_id_has_the_epochs_of_another_folder() {
    tell(Shape::default(), |cluster| {
        let before = cluster.epoch(2);
        let retired = replace_disk(cluster, 2);
        cluster.swap_disk(2, Some(retired));
        cluster.start(2);
        cluster.sleep(secs(5));
        cluster.wait_until_healthy();
        assert!(!cluster.epoch(2).shares_folder_with(before));
    });
}

/// The fork of seed 124541.
#[test]
fn two_retired_disks_that_lack_a_replica_which_began_on_them_make_no_majority() {
    tell(Shape::default(), |cluster| {
        cluster.script.keeps_written_off = true;
        let joiners = [(); 2].map(|()| cluster.join());
        cluster.sleep(secs(2));
        assert!(joiners.iter().all(|&node| cluster.metrics(node).replicas == 0));
        let early = joiners.map(|node| (node, cluster.image(node)));
        [0, 1].into_iter().for_each(|node| cluster.set_draining(node, true));
        assert!(cluster.run_until(secs(100), |cluster| (0..2).all(|node| cluster.metrics(node).replicas == 0)));
        joiners.into_iter().for_each(|node| drop(replace_disk(cluster, node)));
        cluster.kill(2);
        time_to_write(cluster, joiners[0], "other");
        let written = version(cluster.put(joiners[0], "k", 9000));
        let successors = early.map(|(node, disk)| (node, cluster.swap_disk(node, Some(disk))));
        joiners.into_iter().for_each(|node| cluster.start(node));
        // They learn that they are old while they have no replica to give a gap.
        cluster.script.censor = Some(Box::new(|_, _, message| matches!(message, Message::Group(_))));
        cluster.cut_power(2);
        cluster.start(2);
        cluster.sleep(secs(20));
        cluster.script.censor = None;
        cluster.sleep(secs(20));
        assert!(cluster.machines.iter().all(|machine| machine.is_up()));
        assert_eq!(cluster.get(2, "k"), Err(Error::Unavailable));

        for (node, disk) in successors {
            cluster.swap_disk(node, Some(disk));
            cluster.start(node);
        }
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(2, "k")), written);
    });
}

/// A split names each member's folder. Were those the empty ones, both real disks would have gaps in the new range.
#[test]
fn a_range_that_was_to_split_during_two_starts_on_bare_mount_points_serves_with_the_real_disks() {
    let mut shape = Shape::default();
    shape.settings.range_max_keys = 8;
    tell(shape, |cluster| {
        fill(cluster, 0, 0..8, 9000);
        let [leader, others @ ..] = members(cluster, &Load::key(8));
        // The walk that finds the middle ends only once the empty nodes are up. Their leader hears no replica of theirs.
        cluster.script.drag = Some(Box::new(|_, job| if matches!(job, Job::Work(_)) { secs(2) } else { secs(0) }));
        fill(cluster, leader, 8..9, 9000);
        cluster.sleep(ms(200));
        cluster.script.censor = Some(Box::new(|_, _, message| matches!(message, Message::Group(_))));
        let real = others.map(|node| (node, cluster.swap_disk(node, None)));
        others.into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(3));
        cluster.script = Default::default();
        for (node, disk) in real {
            cluster.swap_disk(node, Some(disk));
            cluster.start(node);
        }
        cluster.sleep(secs(5));
    });
}

#[test]
fn a_predecessor_that_returns_before_its_successor_is_whole_may_retire_that_in_turn() {
    tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..8, 200_000);
        cluster.script.keeps_written_off = true;
        let successor = start_successor(cluster, 1);
        [0, 2].into_iter().for_each(|node| cluster.conditions(node, successor).bytes_per_s = 100_000);
        cluster.sleep(secs(6));
        assert_eq!(cluster.status(0).unwrap().retiring, Some(vec!["n1".into()]));
        cluster.kill(successor);
        cluster.displace(successor);
        cluster.start(1);
        cluster.sleep(secs(1));
        cluster.wait_until_healthy();
        cluster.start(successor);
        cluster.sleep(secs(2));
        assert_eq!(written_off(cluster), [successor]);
        version(cluster.get(1, &Load::key(0)));
    });
}

#[test]
fn a_predecessor_that_is_not_yet_retired_ends_with_no_mark_beside_the_successor_on_record() {
    tell(Shape { finds_namesakes: true, ..Shape::default() }, |cluster| {
        fill(cluster, 0, 0..8, 200_000);
        let successor = start_successor(cluster, 1);
        [0, 2].into_iter().for_each(|node| cluster.conditions(node, successor).bytes_per_s = 100_000);
        cluster.sleep(secs(6));
        cluster.start(1);
        cluster.sleep(ms(2000));
        assert!(!cluster.machines[1].is_up() && cluster.machines[successor].is_up());
        assert!(written_off(cluster).is_empty());
    });
}
