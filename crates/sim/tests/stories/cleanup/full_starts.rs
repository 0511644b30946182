//! Starts on a file system that has no room for the first checkpoint.

use crate::{fill, tell, version};
use oncekv_sim::{Cluster, Damage, Load, Shape, secs};
use oncekv_storage::disk::{Job, LostSpan};

/// After damage to the index, any dead block may be the last copy of a value. Seed 53953 of release 0.3.0 came to this.
#[test]
fn a_node_with_a_damaged_index_starts_on_a_disk_that_files_of_zeros_have_filled() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..60, 16_000);
        (0..60).filter(|number| number % 4 > 0).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
        cluster.sleep(secs(10));
        cluster.kill(1);
        let mut media = cluster.machines[1].media();
        (0..6).for_each(|_| media.damage(&mut cluster.dice, Damage::ReplaceSegment));
        media.ruin_index(LostSpan { start: "k".into(), end: "l".into() });
        media.salvage_index(&mut cluster.dice);
        media.room_bytes = media.used_bytes();
        drop(media);

        cluster.start(1);
        cluster.sleep(secs(10));
        assert!(cluster.machines[1].is_up());
        version(cluster.get(1, &Load::key(0)));
        cluster.machines[1].restore_room();
    });
}

fn restart_on_a_full_disk(cluster: &mut Cluster, room_bytes: fn(u64) -> u64) {
    cluster.kill(0);
    let mut media = cluster.machines[0].media();
    for file in media.files_of_values() {
        media.perform(Job::Remove(file));
    }
    media.room_bytes = room_bytes(media.used_bytes());
    drop(media);

    cluster.start(0);
    cluster.sleep(secs(10));
    assert!(cluster.machines[0].is_up());
}

/// Another program has taken all that is free. The values lie in the index, so there is no dead block to give back, and
/// some of the last puts are in the journal's far end.
fn start_on_a_full_disk(journal_bytes: u64, room_bytes: fn(u64) -> u64) {
    let mut shape = Shape { nodes: 1, founders: 1, ..Shape::tiny() };
    (shape.settings.storage.journal_bytes, shape.settings.range_max_bytes) = (journal_bytes, 1 << 30);
    tell(shape, |cluster| {
        let written = Vec::from_iter((0..40).map(|number| version(cluster.put(0, &Load::key(number), 500))));
        restart_on_a_full_disk(cluster, room_bytes);
        cluster.delete(0, &Load::key(0)).unwrap();
        cluster.cut_power(0);
        cluster.start(0);
        cluster.sleep(secs(10));
        (1..40).for_each(|number| assert_eq!(version(cluster.get(0, &Load::key(number))), written[number]));
        cluster.machines[0].restore_room();
    });
}

#[test]
fn a_node_with_no_dead_block_left_starts_with_a_shorter_journal() {
    start_on_a_full_disk(512 << 10, |used_bytes| used_bytes);
}

#[test]
fn a_node_with_no_dead_block_left_starts_though_its_journal_is_the_shortest() {
    start_on_a_full_disk(64 << 10, |used_bytes| used_bytes);
}

/// A known issue. A real host would try again until there is room.
#[test]
#[should_panic(expected = "n0 ended with \"the file system is full\"")]
fn a_node_starts_though_another_program_takes_all_that_it_frees() {
    start_on_a_full_disk(64 << 10, |_| 0);
}

/// Zeros in the journal's holes would need room, and the log would wait behind them.
#[test]
fn a_purge_fails_at_once_if_the_journal_has_no_room_of_its_own() {
    let mut shape = Shape { nodes: 1, founders: 1, ..Shape::tiny() };
    let storage = &mut shape.settings.storage;
    (storage.journal_bytes, storage.least_journal_bytes) = (2 << 20, 2 << 20);
    tell(shape, |cluster| {
        fill(cluster, 0, 0..8, 500);
        restart_on_a_full_disk(cluster, |used_bytes| used_bytes);
        cluster.delete(0, &Load::key(0)).unwrap();
        let (began, used_bytes) = (cluster.now, cluster.machines[0].media().used_bytes());
        let problems = format!("{:?}", cluster.purge(None).problems);
        assert!(problems.contains("full") && cluster.now - began < secs(10), "{problems}");
        let taken_bytes = cluster.machines[0].media().used_bytes().saturating_sub(used_bytes);
        assert!(taken_bytes < 32 << 10, "it took {taken_bytes} bytes");
        cluster.delete(0, &Load::key(1)).unwrap();
        cluster.machines[0].restore_room();
        assert!(cluster.purge(None).problems.is_empty());
    });
}
