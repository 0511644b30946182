//! Flipped bits, lost files and failed syncs.

use crate::{fill, members, spoil, tell, time_to_write, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Damage, Load, Shape, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_types::{Error, Span};

fn uncached() -> Shape {
    let mut shape = Shape::default();
    shape.settings.storage.cache_bytes = 0;
    shape
}

#[test]
fn reads_are_served_from_whichever_replica_is_intact() {
    tell(uncached(), |cluster| {
        fill(cluster, 0, 0..3, 9000);
        cluster.sleep(secs(1));
        (0..3).for_each(|intact| spoil(cluster, 0, &Load::key(intact), &[(intact + 1) % 3, (intact + 2) % 3]));
        for node in cluster.nodes() {
            assert_eq!(cluster.scan_all(node).unwrap().len(), 3);
            (0..3).for_each(|number| _ = version(cluster.get(node, &Load::key(number))));
        }
    });
}

#[test]
fn a_value_with_no_intact_copy_is_an_error_and_can_be_overwritten() {
    tell(uncached(), |cluster| {
        version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(1));
        spoil(cluster, 0, "k", &[0, 1, 2]);
        assert_eq!(cluster.get(1, "k"), Err(Error::Unreadable));
        version(cluster.put(2, "k", 9000));
    });
}

#[test]
fn the_status_is_unavailable_while_a_value_has_no_intact_copy() {
    tell(uncached(), |cluster| {
        version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(1));
        let [leader, ..] = members(cluster, "k");
        spoil(cluster, 0, "k", &[0, 1, 2]);
        assert_eq!(cluster.get(leader, "k"), Err(Error::Unreadable));
        cluster.sleep(secs(3));
        let status = cluster.status(0).unwrap();
        assert_eq!((status.health, status.unreadable_values()), (oncekv_service::Health::Unavailable, 1));
        version(cluster.put(2, "k", 9000));
    });
}

#[test]
fn the_status_counts_a_value_with_no_intact_copy_though_the_file_systems_are_full() {
    tell(uncached(), |cluster| {
        version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(1));
        for machine in &mut cluster.machines {
            let used_bytes = machine.media().used_bytes();
            machine.media().room_bytes = used_bytes;
            machine.may_fail = true;
        }
        assert!((0..400).any(|number| cluster.put(0, &Load::key(number), 500_000).is_err()));
        crate::spoil_on_all_members(cluster, "k");
        cluster.sleep(secs(3));
        let status = cluster.status(0).unwrap();
        assert_eq!((status.health, status.unreadable_values()), (oncekv_service::Health::Unavailable, 1));
        cluster.end_faults();
        crate::time_to_write(cluster, 2, "k");
    });
}

#[test]
fn the_scrub_finds_and_repairs_damage_that_nobody_reads() {
    tell(uncached(), |cluster| {
        fill(cluster, 0, 0..30, 300_000);
        cluster.sleep(secs(1));
        spoil(cluster, 0, &Load::key(17), &[1]);
        cluster.sleep(cluster.shape.settings.storage.scrub_rest + secs(15));
        let disk = cluster.metrics(1).disk;
        assert_eq!((disk.damaged_values_total, disk.missing_values), (1, 0));
    });
}

#[test]
fn a_damaged_node_that_has_to_lead_loses_nothing() {
    for damage in Damage::ALL {
        println!("{damage:?}");
        tell(uncached(), |cluster| {
            let [a, b, c] = members(cluster, "k");
            cluster.isolate(c, Cut::Drop);
            fill(cluster, a, 0..20, 9000);
            cluster.kill(b);
            cluster.machines[b].media().damage(&mut cluster.dice, damage);
            cluster.heal_network();
            cluster.isolate(a, Cut::Drop);
            cluster.start(b);
            cluster.sleep(secs(5));
            (0..20).step_by(6).for_each(|number| assert_ne!(cluster.get(c, &Load::key(number)), Ok(Response::Absent)));
        });
    }
}

/// Small values stay in the journal and large ones go to files. Nothing dies, so no checkpoint is due.
fn fill_both_kinds(cluster: &mut Cluster) {
    fill(cluster, 0, 0..20, 800);
    fill(cluster, 0, 20..40, 9000);
}

fn restart_all_and_read(cluster: &mut Cluster) {
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.wait_until_healthy();
    (0..40).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
}

#[test]
fn no_damage_outlasts_a_verify_that_passes() {
    for damage in Damage::ALL {
        println!("{damage:?}");
        tell(Shape::default(), |cluster| {
            fill_both_kinds(cluster);
            for node in cluster.nodes() {
                cluster.machines[node].media().damage(&mut cluster.dice, damage);
                cluster.eventually("not whole", |cluster| cluster.is_whole().then_some(()).ok_or_else(String::new));
            }
            restart_all_and_read(cluster);
        });
    }
}

/// Neither a checkpoint nor the scrub comes by itself, to do what `verify` should.
fn at_rest() -> Shape {
    let mut shape = Shape::default();
    (shape.settings.storage.checkpoint_age, shape.settings.storage.scrub_rest) = (secs(600), secs(600));
    shape
}

#[test]
fn no_write_depends_on_the_journal_once_verify_has_passed() {
    tell(at_rest(), |cluster| {
        cluster.sleep(secs(30));
        fill_both_kinds(cluster);
        cluster.sleep(secs(1));
        for node in cluster.nodes() {
            (0..5).for_each(|_| cluster.machines[node].media().damage(&mut cluster.dice, Damage::FlipJournalBit));
        }
        cluster.verify().unwrap();
        restart_all_and_read(cluster);
    });
}

#[test]
fn verify_finds_the_damage_to_an_index_that_its_caches_hide() {
    tell(at_rest(), |cluster| {
        fill_both_kinds(cluster);
        cluster.sleep(secs(30));
        cluster.machines[1].media().ruin_cached_index(LostSpan { start: "k".into(), end: "l".into() });
        cluster.eventually("not whole", |cluster| cluster.is_whole().then_some(()).ok_or_else(String::new));
        cluster.kill(1);
        assert!(!cluster.machines[1].media().has_damaged_index(), "the damage has outlasted a verify");
    });
}

#[test]
fn open_files_that_are_deleted_on_every_node_at_once_are_soon_put_back() {
    tell(at_rest(), |cluster| {
        fill_both_kinds(cluster);
        cluster.sleep(secs(30));
        cluster.machines.iter().for_each(|machine| machine.media().unlink_open_files());
        cluster.sleep(secs(2));
        restart_all_and_read(cluster);
    });
}

#[test]
fn a_repair_that_verify_has_passed_outlasts_a_crash() {
    tell(uncached(), |cluster| {
        version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(1));
        let (node, mut series) = (cluster.status(0).unwrap().nodes[1].name.clone(), None);
        let node = oncekv_types::NodeId::of(&node);
        let mut count_damage = |cluster: &mut Cluster| {
            let span = Span::prefix(oncekv_types::Key::new(oncekv_types::Space::User, "k"));
            let Ok(Response::CheckStarted { check, .. }) = cluster.call(0, Request::StartCheck(span)) else { panic!() };
            let series = Some(*series.get_or_insert(check));
            cluster.eventually("the check goes on", |it| match it.call(0, Request::PollCheck { node, check, series }) {
                Ok(Response::Check(progress)) if progress.finished => Ok(progress.damaged),
                other => Err(format!("{other:?}")),
            })
        };
        // The series has had its checkup by the time of the repair.
        assert_eq!(count_damage(cluster), 0);
        let damaged = cluster.number(node);
        spoil(cluster, 0, "k", &[damaged]);
        assert_eq!(count_damage(cluster), 1);
        cluster.eventually("no repair", |it| (count_damage(it) == 0).then_some(()).ok_or_else(String::new));
        cluster.kill(damaged);
        cluster.start(damaged);
        cluster.wait_until_healthy();
        cluster.verify().unwrap();
        assert_eq!(cluster.metrics(damaged).disk.damaged_values_total, 0);
    });
}

#[test]
fn no_write_depends_on_the_journal_for_long() {
    tell(Shape::default(), |cluster| {
        cluster.sleep(secs(30));
        fill(cluster, 0, 0..40, 800);
        cluster.sleep(cluster.shape.settings.storage.checkpoint_age + secs(5));
        for node in cluster.nodes() {
            cluster.machines[node].media().damage(&mut cluster.dice, Damage::FlipJournalBit);
        }
        restart_all_and_read(cluster);
    });
}

#[test]
fn a_journal_that_is_lost_on_every_running_node_at_once_is_soon_made_good() {
    [Damage::RemoveJournal, Damage::ReplaceJournal, Damage::TruncateJournal].into_iter().for_each(lose_every_journal);
}

fn lose_every_journal(damage: Damage) {
    tell(Shape::default(), |cluster| {
        fill_both_kinds(cluster);
        cluster.sleep(secs(1));
        for node in cluster.nodes() {
            (0..12).for_each(|_| cluster.machines[node].media().damage(&mut cluster.dice, damage));
        }
        cluster.sleep(secs(2));
        restart_all_and_read(cluster);
    });
}

#[test]
fn a_node_whose_sync_fails_acknowledges_nothing_more() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        cluster.sleep(secs(10));
        cluster.isolate(c, Cut::Drop);
        let machine = &mut cluster.machines[b];
        (machine.fail_next_sync, machine.may_fail, machine.held_down) = (true, true, true);
        assert!(cluster.put(a, "k", 9000).is_err());
        assert!(!cluster.machines[b].is_up());
        cluster.end_faults();
        time_to_write(cluster, b, "k");
    });
}

#[test]
fn neither_cleanup_nor_a_copy_passes_on_damage() {
    let mut shape = Shape::tiny();
    (shape.settings.storage.cache_bytes, shape.settings.storage.scrub_bytes_per_s) = (0, 1);
    tell(shape, |cluster| {
        fill(cluster, 0, 0..48, 3000);
        (0..6).for_each(|number| spoil(cluster, 0, &Load::key(number * 8), &[number % 3]));
        for number in (0..48).filter(|number| number % 8 > 0) {
            cluster.delete(0, &Load::key(number)).unwrap();
        }
        let new = cluster.join();
        cluster.set_draining(0, true);
        cluster.sleep(secs(30));
        assert!(cluster.metrics(1).disk.rewritten_bytes_total > 0 && cluster.metrics(new).catch_up_bytes_total > 0);
        assert_eq!(cluster.scan_all(new).unwrap().len(), 6);
    });
}

/// It may get a replica at any time, and the operator counts the damage as over.
#[test]
fn verify_finds_the_damage_on_a_node_with_no_replica() {
    tell(Shape::default(), |cluster| {
        let spare = cluster.join();
        cluster.sleep(secs(10));
        assert_eq!(cluster.metrics(spare).replicas, 0);
        cluster.machines[spare].media().ruin_index(LostSpan { start: "k".into(), end: "l".into() });
        cluster.eventually("not whole", |cluster| cluster.is_whole().then_some(()).ok_or_else(String::new));
        assert!(!cluster.machines[spare].media().has_damaged_index());
    });
}
