//! Headers that lie beside their blobs.

use crate::rig::{MIB, RANGE, Rig, key};
use oncekv_storage::{Settings, disk::FileId};
use oncekv_types::{Form, Key, Value};

const PUTS: usize = 12;

/// A batch like one of autosaves: most of its values lie in the header, which is two blocks long.
fn autosaves(rig: &mut Rig, batch: usize) -> Vec<(Key, Value, Form)> {
    let size_bytes = |number| if number < 2 { 3000 } else { 600 };
    (0..PUTS).map(|number| (key(batch * PUTS + number), rig.value(size_bytes(number)), Form::Plain)).collect()
}

fn save(rig: &mut Rig, batch: usize) {
    let puts = autosaves(rig, batch);
    assert!(rig.put_all(puts));
}

/// With two batches in the journal, which name the annex.
fn after_ten_batches() -> Rig {
    let mut rig = Rig::new(Settings::new(256 * MIB));
    (0..10).for_each(|batch| save(&mut rig, batch));
    rig.store.audit().unwrap();
    rig
}

fn replayed_batches(rig: &mut Rig) -> usize {
    rig.reopen().unwrap();
    rig.store.groups().get(&RANGE).map_or(0, |log| log.entries.len()) / PUTS
}

fn journal(rig: &Rig) -> Vec<u8> {
    rig.disk.image().files[&FileId::Journal].clone()
}

#[test]
fn a_batch_of_small_records_is_one_write_and_is_replayed() {
    let mut rig = after_ten_batches();
    let before = (rig.writes, journal(&rig));
    save(&mut rig, 10);
    assert!((rig.writes - 1, journal(&rig)) == before);
    assert_eq!(replayed_batches(&mut rig), 11);
    assert!(!rig.store.has_lost_batches());
}

#[test]
fn batches_after_a_checkpoint_are_found_and_the_blocks_of_those_before_it_come_free() {
    let mut rig = after_ten_batches();
    rig.checkpoint();
    assert_eq!(rig.store.metrics().freed_bytes_total, 8 * 8192);
    (10..15).for_each(|batch| save(&mut rig, batch));
    assert_eq!(replayed_batches(&mut rig), 5);
    rig.assert_all_readable();
}

#[test]
fn a_batch_that_is_being_written_during_a_checkpoint_is_found() {
    let mut rig = after_ten_batches();
    let puts = autosaves(&mut rig, 10);
    rig.holds_writes = true;
    rig.log_all(puts);
    rig.store.request_checkpoint();
    rig.settle();
    rig.holds_writes = false;
    rig.settle();
    assert_eq!(replayed_batches(&mut rig), 1);
    assert!(!rig.store.has_lost_batches());
}

#[test]
fn a_last_batch_with_a_whole_header_and_a_torn_blob_is_dropped() {
    let mut rig = after_ten_batches();
    let puts = autosaves(&mut rig, 10);
    let torn = puts[0].1.clone();
    assert!(rig.put_all(puts));
    rig.damage(&torn);
    rig.disk.image().witness = None;
    assert_eq!(replayed_batches(&mut rig), 10);
    assert!(!rig.store.has_lost_batches());
}

#[test]
fn after_a_reboot_neither_a_damaged_name_nor_a_missing_annex_passes_for_a_torn_end() {
    for damaged_header in [Some(0), Some(1), None] {
        let mut rig = after_ten_batches();
        let mut image = rig.disk.image();
        image.witness = None;
        match damaged_header {
            Some(number) => image.files.get_mut(&FileId::Journal).unwrap()[number * 8192 + 100] ^= 1,
            None => image.files.retain(|&file, _| file == FileId::Journal),
        }
        drop(image);
        assert!(replayed_batches(&mut rig) < 2 && rig.store.has_lost_batches(), "{damaged_header:?}");
    }
}

fn cut_the_segments(rig: &Rig, len_bytes: usize) {
    let mut image = rig.disk.image();
    image.files.iter_mut().filter(|(file, _)| file.segment().is_some()).for_each(|(_, it)| it.truncate(len_bytes));
}

#[test]
fn after_a_reboot_an_annex_that_is_cut_short_does_not_pass_for_a_torn_end() {
    let mut rig = after_ten_batches();
    cut_the_segments(&rig, 64 << 10);
    rig.disk.image().witness = None;
    assert!(replayed_batches(&mut rig) < 10 && rig.store.has_lost_batches());
}

#[test]
fn a_file_that_was_cut_before_it_was_named_gets_no_headers_and_shows_no_loss() {
    let mut rig = Rig::new(Settings::new(256 * MIB));
    assert!(rig.has_room(4096));
    cut_the_segments(&rig, 256 << 10);
    (0..10).for_each(|batch| save(&mut rig, batch));
    rig.disk.image().witness = None;
    assert!(replayed_batches(&mut rig) == 10 && !rig.store.has_lost_batches());
}

/// The simulator's segments are too short to be read in pieces.
#[test]
fn a_header_is_found_wherever_it_lies_in_a_long_annex() {
    const BATCHES: usize = 600;
    let (segment_bytes, large) = (16 * MIB, Settings::new(64 << 30));
    // A batch takes four blocks, so one of these puts a header across each boundary.
    for blocks_before in 1..=4 {
        let settings = Settings { min_segment_bytes: segment_bytes, max_segment_bytes: segment_bytes, ..large.clone() };
        let mut rig = Rig::new(settings);
        assert!(rig.put([BATCHES * PUTS], blocks_before * 4096));
        (0..BATCHES).for_each(|batch| save(&mut rig, batch));
        let journal = journal(&rig);
        let unused = &journal[5 * 4096..journal.len() - 4096];
        assert!(unused.iter().all(|&byte| byte == 0), "later headers should lie in the annex");
        assert_eq!(replayed_batches(&mut rig), BATCHES);
        assert!(!rig.store.has_lost_batches());
    }
}
