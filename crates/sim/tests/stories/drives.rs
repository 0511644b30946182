//! Hard disks beside the flash, which hang, go away, are lost and return.

use crate::{changes::reader_of, fill, members, tell, version};
use oncekv_service::{Health, Request, Response};
use oncekv_sim::{Cluster, Load, Shape, Trouble, ms, secs};
use oncekv_types::{DriveState, Error, Form, Key, Limit, NodeId, Space, Write, repair_paused_key};
use oncekv_wire::{Body, Message, Op};
use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

const KEYS: usize = 24;

/// Every value goes to the one drive at once.
fn cold(nodes: usize, repair_after: Duration) -> Shape {
    let mut shape = Shape { nodes, ..Shape::default() };
    (shape.drives.count, shape.drives.capacity_bytes, shape.drives.probe_every) = (1, 256 << 20, secs(1));
    let storage = &mut shape.settings.storage;
    (storage.cache_bytes, storage.cold.sweep_above_percent, storage.cold.sweep_to_percent) = (0, 0, 0);
    shape.settings.repair_after = repair_after;
    shape
}

fn cold_behind_tiny_flash(repair_after: Duration) -> Shape {
    let mut shape = cold(3, repair_after);
    shape.settings.storage = Shape::tiny().settings.storage;
    (shape.settings.storage.cold.sweep_above_percent, shape.settings.storage.cold.sweep_to_percent) = (0, 0);
    shape
}

fn live_bytes(cluster: &Cluster, node: usize) -> u64 {
    cluster.drives(node).iter().map(|drive| drive.live_bytes).sum()
}

fn put_cold_values(cluster: &mut Cluster, keys: usize) {
    fill(cluster, 0, 0..keys, 8000);
    cluster.eventually("not moved", |cluster| {
        let bytes: u64 = cluster.nodes().map(|node| live_bytes(cluster, node)).sum();
        (bytes >= 3 * 8000 * keys as u64).then_some(()).ok_or(format!("{bytes} bytes are on drives"))
    });
    cluster.wait_until_healthy();
}

fn unmount(cluster: &mut Cluster, node: usize) {
    cluster.trouble_drive(node, 0, Some(Trouble::Unmounted));
    cluster.sleep(secs(4));
    assert_ne!(cluster.drives(node)[0].state, DriveState::Up);
}

fn get_all(cluster: &mut Cluster, node: usize) {
    (0..KEYS).for_each(|number| _ = version(cluster.get(node, &Load::key(number))));
}

#[test]
fn while_a_drive_hangs_gets_go_to_peers_and_no_put_or_start_waits() {
    tell(cold(3, secs(600)), |cluster| {
        put_cold_values(cluster, KEYS);
        let [leader, ..] = members(cluster, &Load::key(0));
        cluster.trouble_drive(leader, 0, Some(Trouble::Hangs));
        let began = cluster.now;
        get_all(cluster, leader);
        assert!(cluster.now - began < secs(6), "the gets took {:?}", cluster.now - began);

        cluster.nodes().for_each(|node| cluster.trouble_drive(node, 0, Some(Trouble::Hangs)));
        cluster.kill(leader);
        cluster.start(leader);
        cluster.sleep(secs(3));
        let checkpoints = cluster.metrics(leader).disk.checkpoints_total;
        for number in 0..80 {
            let began = cluster.now;
            version(cluster.put(leader, &format!("new/{number}"), 8000));
            assert!(cluster.now - began < ms(200), "a put took {:?}", cluster.now - began);
            cluster.sleep(ms(500));
        }
        let disk = cluster.metrics(leader).disk;
        assert!(disk.checkpoints_total > checkpoints && disk.damaged_values_total == 0, "{disk:?}");
    });
}

#[test]
fn neither_a_get_nor_a_scan_waits_long_for_a_drive_that_has_yet_to_count_as_hung() {
    for is_scan in [false, true] {
        tell(cold(3, secs(600)), |cluster| {
            put_cold_values(cluster, KEYS);
            let [leader, ..] = members(cluster, &Load::key(0));
            cluster.shape.drives.probe_every = secs(60);
            cluster.sleep(secs(2));
            cluster.trouble_drive(leader, 0, Some(Trouble::Hangs));
            let began = cluster.now;
            if is_scan {
                _ = cluster.scan_all(leader).unwrap()
            } else {
                get_all(cluster, leader)
            }
            assert!(cluster.now - began < ms(1500), "it took {:?}", cluster.now - began);
            cluster.shape.drives.probe_every = secs(1);
        });
    }
}

#[test]
fn while_a_drive_is_away_only_its_own_node_may_stop_and_its_return_copies_nothing() {
    for place in 0..2 {
        tell(cold(3, secs(600)), |cluster| {
            put_cold_values(cluster, KEYS);
            let lacking = members(cluster, &Load::key(0))[place];
            let fetched_bytes = cluster.metrics(lacking).catch_up_bytes_total;
            unmount(cluster, lacking);
            let status = cluster.status(0).unwrap();
            let may_stop = status.nodes.iter().filter(|it| it.safe_to_stop).map(|it| NodeId::of(&it.name));
            assert_eq!((status.health, Vec::from_iter(may_stop)), (Health::Degraded, vec![cluster.id(lacking)]));
            assert_eq!(status.ranges_at_risk, status.ranges);
            assert!(cluster.verify().is_err() && !cluster.purge(None).problems.is_empty());

            cluster.trouble_drive(lacking, 0, None);
            cluster.wait_until_healthy();
            assert_eq!(cluster.metrics(lacking).catch_up_bytes_total, fetched_bytes);
        });
    }
}

#[test]
fn puts_go_on_while_a_former_leaders_drive_is_away_and_its_flash_is_full() {
    tell(cold_behind_tiny_flash(secs(600)), |cluster| {
        put_cold_values(cluster, KEYS);
        let [leader, other, _] = members(cluster, &Load::key(0));
        unmount(cluster, leader);
        fill(cluster, other, KEYS..KEYS + 300, 20_000);
    });
}

#[test]
fn puts_go_on_beside_a_full_node_whose_empty_drive_is_away_and_the_status_says_so() {
    let mut shape = cold_behind_tiny_flash(secs(600));
    (shape.settings.range_max_bytes, shape.settings.placement) = (512 << 10, Shape::tiny().settings.placement);
    tell(shape, |cluster| {
        let [leader, other, _] = members(cluster, &Load::key(0));
        unmount(cluster, leader);
        for number in 0..600 {
            version(cluster.put(other, &Load::key(number * 7 % 600), 20_000));
            cluster.sleep(ms(50));
        }
        assert!(cluster.metrics(leader).disk.full);
        assert_eq!(cluster.status(other).unwrap().ranges_refusing_puts, 0);
    });
}

#[test]
fn the_status_says_that_puts_are_refused_once_two_nodes_whose_drives_are_away_are_full() {
    tell(cold_behind_tiny_flash(secs(600)), |cluster| {
        let [leader, second, third] = members(cluster, &Load::key(0));
        [second, third].into_iter().for_each(|node| unmount(cluster, node));
        let refusal = (0..300).find_map(|number| cluster.put(leader, &Load::key(number), 20_000).err());
        assert_eq!(refusal, Some(Error::NoSpace));
        cluster.sleep(secs(5));
        let status = cluster.status(leader).unwrap();
        assert_eq!(status.ranges_refusing_puts, status.ranges);
    });
}

#[test]
fn puts_go_on_though_the_loss_of_a_drive_has_left_one_node_full() {
    // In the first, the lost values fit on what is left, and later ones don't.
    for (keys, place) in [(KEYS, 0), (KEYS, 1), (700, 0)] {
        tell(cold_behind_tiny_flash(secs(5)), |cluster| {
            put_cold_values(cluster, keys);
            let lacking = members(cluster, &Load::key(0))[place];
            unmount(cluster, lacking);
            cluster.sleep(secs(20));
            for number in keys..keys + 300 {
                version(cluster.put(number % 3, &Load::key(number), 20_000));
                cluster.sleep(ms(50));
            }
            assert!(cluster.metrics(lacking).disk.full && cluster.drives(lacking)[0].state == DriveState::Lost);
            let blank = cluster.blank_drive();
            cluster.lose_drive(lacking, 0, blank);
            cluster.trouble_drive(lacking, 0, None);
            cluster.wait_until_healthy();
        });
    }
}

#[test]
fn gets_that_meet_on_the_leaders_drive_are_spread_over_the_replicas() {
    tell(cold(3, secs(600)), |cluster| {
        put_cold_values(cluster, KEYS);
        cluster.shape.drives.job_time = ms(50)..ms(60);
        let [leader, ..] = members(cluster, &Load::key(0));
        let read_bytes = |cluster: &Cluster| [0, 1, 2].map(|node| cluster.drives(node)[0].read_bytes_total);
        let before = read_bytes(cluster);
        for number in 0..KEYS {
            cluster.submit(leader, Request::Get { key: Key::new(Space::User, &Load::key(number)), value: true });
            cluster.sleep(ms(5));
        }
        cluster.sleep(secs(2));
        let reads = Vec::from_iter(read_bytes(cluster).into_iter().zip(before).map(|(now, then)| (now - then) / 8192));
        assert!(reads.iter().all(|&count| count >= 4) && reads.iter().sum::<u64>() == KEYS as u64, "{reads:?}");
    });
}

#[test]
fn a_drain_waits_for_another_members_drive_but_not_for_its_own_nodes() {
    for place in 0..2 {
        tell(cold(4, secs(600)), |cluster| {
            put_cold_values(cluster, KEYS);
            let nodes = members(cluster, &Load::key(0));
            let (lacking, drained) = (nodes[place], nodes[2]);
            unmount(cluster, lacking);
            cluster.set_draining(drained, true);
            cluster.sleep(secs(40));
            let now = members(cluster, &Load::key(0));
            assert!(now.contains(&drained) && now.contains(&lacking), "the members are {now:?}");

            cluster.set_draining(drained, false);
            cluster.set_draining(lacking, true);
            assert!(cluster.run_until(secs(60), |cluster| cluster.metrics(lacking).replicas == 0));
            cluster.set_draining(lacking, false);
        });
    }
}

#[test]
fn a_drain_waits_only_in_the_ranges_that_still_lack_values_of_another_members_lost_drive() {
    let mut shape = cold(4, secs(600));
    shape.settings.range_max_bytes = 64 << 10;
    tell(shape, |cluster| {
        put_cold_values(cluster, 40);
        cluster.sleep(secs(20));
        let (name, [_, lacking, drained]) = (Load::key(0), members(cluster, &Load::key(0)));
        let key = Key::user(&name).unwrap();
        cluster.script.censor = Some(Box::new(move |from, _, message| {
            let Message::Call { op: Op::Fetch(wanted), .. } = message else { return false };
            from == lacking && wanted.iter().any(|(other, _)| *other == key)
        }));
        let blank = cluster.blank_drive();
        cluster.lose_drive(lacking, 0, blank);
        cluster.sleep(secs(10));
        cluster.set_draining(drained, true);
        let is_nearly_drained = cluster.run_until(secs(120), |cluster| cluster.metrics(drained).replicas == 1);
        assert!(is_nearly_drained, "it still has {} replicas", cluster.metrics(drained).replicas);
        cluster.sleep(secs(20));
        assert!(members(cluster, &name).contains(&drained));
        let may_stop = |cluster: &mut Cluster, node| {
            let status = cluster.status(lacking).unwrap();
            status.nodes.iter().any(|it| NodeId::of(&it.name) == cluster.id(node) && it.safe_to_stop)
        };
        let now = members(cluster, &name);
        for node in cluster.nodes().filter(|&node| node != lacking) {
            assert_eq!(may_stop(cluster, node), !now.contains(&node), "n{node}");
        }
        cluster.script.censor = None;
        assert!(cluster.run_until(secs(60), |cluster| cluster.metrics(drained).replicas == 0));
        cluster.set_draining(drained, false);
    });
}

#[test]
fn a_lost_drive_is_repaired_in_many_ranges_at_once_and_from_both_peers() {
    let mut shape = cold(3, secs(600));
    shape.settings.range_max_bytes = 64 << 10;
    tell(shape, |cluster| {
        put_cold_values(cluster, 100);
        cluster.sleep(secs(20));
        // Its peers' drives are slow.
        cluster.shape.drives.job_time = ms(400)..ms(800);
        let asked = Rc::new(RefCell::new(BTreeSet::new()));
        let seen = asked.clone();
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            if from == 0 && matches!(message, Message::Call { op: Op::Fetch(_), .. }) {
                seen.borrow_mut().insert(to);
            }
            false
        }));
        let (blank, ranges) = (cluster.blank_drive(), cluster.routes(0).len());
        cluster.lose_drive(0, 0, blank);
        assert!(cluster.run_until(secs(20), |_| !asked.borrow().is_empty()));
        let began = cluster.now;
        assert!(cluster.run_until(secs(60), |cluster| cluster.metrics(0).disk.missing_values == 0));
        let took = cluster.now - began;
        assert!(ranges > 12 && took < ms(300) * ranges as u32, "{ranges} ranges took {took:?}");
        assert_eq!(asked.borrow().len(), 2);
        cluster.shape.drives.job_time = ms(1)..ms(4);
    });
}

#[test]
fn a_follower_repairs_the_base_of_a_delta_before_the_rest_of_a_lost_drive() {
    let mut shape = cold(3, secs(600));
    shape.settings.step_keys = 1;
    tell(shape, |cluster| {
        let [leader, lacking, other] = members(cluster, "z/draft");
        for new_bytes in [Some(60_000), None, None] {
            let write = cluster.save_draft("z/draft", new_bytes);
            version(cluster.call(leader, Request::Write(write)));
            cluster.sleep(secs(1));
        }
        put_cold_values(cluster, 200);
        cluster.shape.drives.job_time = ms(200)..ms(400);
        let blank = cluster.blank_drive();
        cluster.lose_drive(lacking, 0, blank);
        cluster.sleep(secs(4));
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            to == other && matches!(message, Message::Group(it) if matches!(it.body, Body::Append { .. }))
        }));
        let write = cluster.save_draft("z/draft", None);
        version(cluster.call(leader, Request::Write(write)));
        let Ok(Response::Found { item, .. }) = cluster.get(leader, "z/draft") else { panic!("it is absent") };
        assert!(matches!(item.form, Form::Delta { .. }), "{item:?}");
        assert!(cluster.metrics(lacking).disk.missing_values > 100);
        cluster.shape.drives.job_time = ms(1)..ms(4);
    });
}

/// Whole saves, whose later ones become deltas.
fn save_drafts(cluster: &mut Cluster, node: usize, new_bytes: Option<usize>) {
    for round in 0..3 {
        let write = cluster.save_draft("draft", new_bytes.filter(|_| round == 0));
        version(cluster.call(node, Request::Write(write)));
        cluster.sleep(secs(2));
    }
}

#[test]
fn a_save_builds_on_no_base_that_is_on_a_drive_which_is_away() {
    tell(Shape { founders: 1, ..cold(1, secs(600)) }, |cluster| {
        save_drafts(cluster, 0, Some(60_000));
        cluster.eventually("not moved", |cluster| (live_bytes(cluster, 0) > 8000).then_some(()).ok_or("no".into()));
        unmount(cluster, 0);
        save_drafts(cluster, 0, None);
        cluster.kill(0);
        cluster.start(0);
        cluster.sleep(secs(5));
        version(cluster.get(0, "draft"));
    });
}

#[test]
fn a_follower_whose_drive_is_away_fetches_a_base_before_it_acknowledges_a_delta() {
    tell(cold(3, secs(600)), |cluster| {
        let [leader, one, other] = members(cluster, "draft");
        save_drafts(cluster, leader, Some(60_000));
        put_cold_values(cluster, KEYS);
        [one, other].into_iter().for_each(|node| unmount(cluster, node));
        save_drafts(cluster, leader, None);
        cluster.kill(leader);
        cluster.sleep(secs(5));
        let Ok(Response::Found { item, .. }) = cluster.get(one, "draft") else { panic!("it can't be read") };
        assert!(matches!(item.form, Form::Delta { .. }), "{item:?}");
    });
}

#[test]
fn drives_that_were_all_taken_for_lost_bring_their_values_back() {
    tell(cold(3, secs(5)), |cluster| {
        put_cold_values(cluster, KEYS);
        cluster.nodes().for_each(|node| cluster.trouble_drive(node, 0, Some(Trouble::Unmounted)));
        cluster.sleep(secs(30));
        assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unreadable));
        assert_eq!(cluster.status(0).unwrap().health, Health::Unavailable);
        cluster.cut_power(1);
        cluster.start(1);
        cluster.trouble_drive(1, 0, None);
        cluster.eventually("value lost", |cluster| cluster.scan_all(0));
        get_all(cluster, 2);
    });
}

#[test]
fn recover_removes_no_key_whose_value_may_be_on_a_survivors_drive() {
    tell(cold(4, secs(600)), |cluster| {
        put_cold_values(cluster, KEYS);
        // Without a checkpoint, a power cut may leave the values on flash.
        cluster.eventually("not verified", Cluster::verify);
        let [kept, lender, lost] = members(cluster, &Load::key(0));
        // The copy that is kept has the later log, and none of the values. The other survivor can't vote.
        cluster.kill(lender);
        version(cluster.put(kept, "later", 100));
        cluster.destroy(lost);
        cluster.cut_power(lender);
        let blank = cluster.blank_drive();
        cluster.lose_drive(kept, 0, blank);
        cluster.start(lender);
        cluster.trouble_drive(lender, 0, Some(Trouble::Unmounted));
        cluster.cut_power(kept);
        cluster.start(kept);
        cluster.sleep(secs(70));

        let plan = cluster.eventually("no preview", |cluster| cluster.plan_recovery(kept));
        assert_eq!(plan.with_away_drives, [format!("n{lender}")]);
        assert_eq!(plan.with_lost_drives, [format!("n{kept}")]);
        // As if the drive had gone away after the preview.
        let users = plan.rescues.last().unwrap();
        assert_eq!(cluster.call(kept, users.request()), Err(Error::Unavailable));

        cluster.trouble_drive(lender, 0, None);
        cluster.sleep(secs(3));
        for rescue in &plan.rescues {
            assert_eq!(cluster.call(kept, rescue.request()), Ok(Response::Done), "no key has a setback");
        }
        cluster.accept_losses_of(&plan.rescues);
        get_all(cluster, kept);
        cluster.take_over(lost);
    });
}

#[test]
fn recover_takes_back_the_values_of_a_lost_drive_that_has_returned() {
    tell(cold(3, secs(5)), |cluster| {
        put_cold_values(cluster, KEYS);
        [1, 2].into_iter().for_each(|node| cluster.destroy(node));
        unmount(cluster, 0);
        cluster.sleep(secs(70));
        let plan = cluster.eventually("no preview", |cluster| cluster.plan_recovery(0));
        assert_eq!(plan.with_lost_drives, ["n0"]);
        cluster.trouble_drive(0, 0, None);
        assert!(cluster.run_until(secs(5), |cluster| cluster.drives(0)[0].state == DriveState::Up));
        plan.rescues.iter().rev().for_each(|rescue| _ = cluster.call(0, rescue.request()).unwrap());
        cluster.accept_losses_of(&plan.rescues);
        get_all(cluster, 0);
        [1, 2].into_iter().for_each(|node| cluster.take_over(node));
    });
}

#[test]
fn the_status_knows_at_once_of_a_drive_that_has_gone_or_hangs() {
    for trouble in [Trouble::Unmounted, Trouble::Hangs] {
        tell(cold(3, secs(600)), |cluster| {
            put_cold_values(cluster, KEYS);
            let [leader, other, lacking] = members(cluster, &Load::key(0));
            cluster.shape.drives.probe_every = secs(10);
            cluster.sleep(secs(2));
            cluster.trouble_drive(lacking, 0, Some(trouble));
            let status = cluster.status(leader).unwrap();
            assert!(status.health == Health::Degraded && status.nodes.iter().all(|it| it.up), "{status:?}");
            assert!(!status.nodes[leader].safe_to_stop && !status.nodes[other].safe_to_stop);
            cluster.shape.drives.probe_every = secs(1);
        });
    }
}

#[test]
fn no_other_node_may_stop_from_the_moment_that_a_drive_is_replaced_until_its_values_are_back() {
    let mut shape = cold(3, secs(600));
    shape.settings.range_max_bytes = 64 << 10;
    tell(shape, |cluster| {
        put_cold_values(cluster, KEYS);
        cluster.sleep(secs(20));
        cluster.script.censor = Some(Box::new(|_, _, it| matches!(it, Message::Call { op: Op::Fetch(_), .. })));
        let blank = cluster.blank_drive();
        cluster.lose_drive(2, 0, blank);
        for _ in 0..100 {
            let status = cluster.status(0).unwrap();
            assert!(status.health != Health::Healthy && !status.nodes[0].safe_to_stop, "{status:?}");
            cluster.sleep(ms(50));
        }
        cluster.script.censor = None;
    });
}

#[test]
fn a_get_that_finds_every_drive_busy_is_refused_for_that() {
    tell(cold(3, secs(600)), |cluster| {
        put_cold_values(cluster, KEYS);
        cluster.nodes().for_each(|node| cluster.trouble_drive(node, 0, Some(Trouble::Busy)));
        let get = |number| cluster.get(number % 3, &Load::key(number % KEYS)).err();
        let mut refusals = Vec::from_iter((0..200).filter_map(get));
        refusals.dedup();
        assert_eq!(refusals, [Error::Overloaded(Limit::Disk)]);
    });
}

#[test]
fn a_drive_is_waited_for_while_repair_is_paused() {
    tell(cold(3, secs(8)), |cluster| {
        put_cold_values(cluster, KEYS);
        let pause = |cluster: &mut Cluster, bytes| {
            let write = Write { key: repair_paused_key(), ..Cluster::write_of("-", bytes) };
            cluster.call(0, Request::Write(write)).unwrap();
        };
        pause(cluster, Some("".into()));
        unmount(cluster, 1);
        cluster.sleep(secs(20));
        assert_eq!(cluster.drives(1)[0].state, DriveState::Away);
        // It starts again while placement is down.
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.start(1);
        cluster.sleep(secs(20));
        [0, 2].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        assert_eq!(cluster.drives(1)[0].state, DriveState::Away);
        pause(cluster, None);
        cluster.sleep(secs(3));
        assert_eq!(cluster.drives(1)[0].state, DriveState::Lost);
    });
}

#[test]
fn a_flash_that_waits_for_its_drive_ends_neither_readers_points_nor_the_wait_for_its_node() {
    let mut shape = cold_behind_tiny_flash(secs(600));
    shape.settings.range_max_bytes = 1 << 20;
    tell(shape, |cluster| {
        cluster.kill(2);
        fill(cluster, 0, 0..600, 20_000);
        let mut reader = reader_of(cluster, "ada/");
        cluster.shape.drives.job_time = ms(1000)..ms(1100);
        cluster.start(2);
        let mut was_short = false;
        for round in 0..150 {
            for number in 0..20 {
                let write = cluster.write(&format!("notes/{}", (round * 20 + number) % 400), Some(800));
                cluster.submit(0, Request::Write(write));
            }
            let write = cluster.write("ada/draft", (round % 2 == 0).then_some(10));
            cluster.submit(0, Request::Write(write));
            was_short |= cluster.run_until(ms(200), |cluster| cluster.index_is_short(2));
            cluster.sleep(ms(100));
            cluster.pass(0, &mut reader).unwrap();
            let metrics = cluster.metrics(2);
            assert!(metrics.is_catching_up || metrics.replicas_recovering == 0, "{metrics:?}");
        }
        assert!(was_short);
        cluster.shape.drives.job_time = ms(2)..ms(20);
    });
}
