//! An index that keeps its outdated rows until it is merged, on a disk with little room for them.

use crate::rig::{MIB, RANGE, Rig};
use oncekv_storage::{Claim, Cost, Erasing, NodeTable, Room, Settings, disk::Scope, log::NewEntry};
use oncekv_types::{LogIndex, Position, Span, Term};

const CAPACITY_BYTES: u64 = 32 * MIB;
const STEP_ROWS: u32 = 500;

fn write_step(rig: &mut Rig, step: u32) {
    for row in step * STEP_ROWS..(step + 1) * STEP_ROWS {
        rig.store.put_row(NodeTable::Receipts, format!("{row:0300}").as_bytes(), &step);
    }
    rig.tick();
    let used_bytes = rig.store.metrics().used_bytes;
    assert!(used_bytes <= CAPACITY_BYTES, "it takes {used_bytes} bytes");
}

fn await_step(rig: &mut Rig) {
    for _ in 0..20 {
        if rig.store.allows_step(STEP_ROWS as usize) {
            return;
        }
        rig.tick();
    }
    panic!("the wait has no end");
}

/// Adds rows for as long as a put would be taken. Returns how many steps of them.
fn full_of_rows() -> (Rig, u32) {
    let mut rig = Rig::new(Settings::new(CAPACITY_BYTES));
    rig.disk.image().index_bytes = Some(0);
    let steps = (0..).find(|&step| {
        write_step(&mut rig, step);
        rig.store.spare_bytes() == 0
    });
    (rig, steps.unwrap() + 1)
}

#[test]
fn every_row_can_be_written_again_and_again_within_the_capacity() {
    let (mut rig, steps) = full_of_rows();
    for step in (0..steps).cycle().take(3 * steps as usize) {
        await_step(&mut rig);
        write_step(&mut rig, step);
    }
}

const ROOM_BYTES: u64 = 8 * MIB;

/// With as many as the index takes. Also returns the last.
fn full_of_entries() -> (Rig, LogIndex) {
    let mut rig = Rig::new(Settings::new(CAPACITY_BYTES));
    rig.disk.image().index_bytes = Some(0);
    rig.disk.image().room_bytes = Some(ROOM_BYTES);
    rig.tick();
    let mut position = Position { term: Term(1), index: LogIndex(0) };
    while rig.store.room_for_rows(50_000, Claim::Owed) == Room::Now {
        rig.store.promise(RANGE, Cost { row_bytes: 50_000, ..Cost::default() });
        position.index = position.index + 1;
        let (command, keys) = (vec![0; 50_000].into(), Default::default());
        rig.store.append_entry(RANGE, NewEntry { position, commit: LogIndex(0), command, keys, value: None });
        rig.settle();
    }
    assert!(position.index > LogIndex(20));
    (rig, position.index)
}

/// Seed 9738756: two checkpoints had saved the entries, and the next had their rows.
#[test]
fn a_checkpoint_that_does_not_fit_waits_for_a_merge_though_no_entry_is_left() {
    let (mut rig, last) = full_of_entries();
    for ballot in 0..2 {
        rig.store.append_ballot(RANGE, vec![ballot].into());
        rig.settle();
        rig.checkpoint();
    }
    rig.store.drop_group(RANGE);
    (0..last.0).for_each(|row| rig.store.put_row(NodeTable::Receipts, &row.to_be_bytes(), &"n".repeat(45_000)));
    let number = rig.store.request_checkpoint();
    rig.settle();
    (0..3).for_each(|_| rig.tick());
    let most_bytes = rig.disk.image().most_index_bytes;
    assert!(rig.store.checkpointed() >= number && most_bytes <= ROOM_BYTES, "it took {most_bytes} bytes");
}

/// Each checkpoint saves them all again. Seed 830740 came to this, with batches of long keys.
#[test]
fn entries_that_wait_to_be_applied_leave_room_for_checkpoints() {
    let (mut rig, _) = full_of_entries();
    for ballot in 0..5 {
        rig.store.append_ballot(RANGE, vec![ballot].into());
        rig.settle();
        let number = rig.store.request_checkpoint();
        rig.settle();
        (0..3).for_each(|_| rig.tick());
        assert!(rig.store.checkpointed() >= number);
    }
    let most_bytes = rig.disk.image().most_index_bytes;
    assert!(most_bytes <= ROOM_BYTES, "it took {most_bytes} bytes");
}

/// Only then does a follower begin the copy that gets it to the deletes behind the entry.
#[test]
fn an_entry_that_can_never_fit_is_refused_though_it_comes_only_every_two_seconds() {
    let (mut rig, _) = full_of_rows();
    let ask = |_| {
        (0..20).for_each(|_| rig.tick());
        rig.store.room_for_rows(CAPACITY_BYTES, Claim::Growth)
    };
    assert_eq!([(); 4].map(ask), [Room::Soon, Room::Soon, Room::Soon, Room::Never]);
}

/// The entry's range has no majority, so its room stays promised.
#[test]
fn an_erasure_fails_if_the_index_never_has_room_for_the_values_that_it_has_moved() {
    let mut rig = Rig::new(Settings::new(CAPACITY_BYTES));
    assert!(rig.put(0..8, 1500) && rig.put(2..3, 1500));
    rig.store.promise(RANGE, Cost { row_bytes: CAPACITY_BYTES, ..Cost::default() });
    rig.store.start_erasing(Scope::all());
    rig.settle();
    (0..400).for_each(|_| rig.tick());
    let erasing = rig.store.erasing();
    assert!(matches!(&erasing, Erasing::Failed(why) if why.contains("index has no room")), "{erasing:?}");
}

#[test]
fn steps_go_on_where_others_have_taken_all_the_room() {
    let (mut rig, steps) = full_of_rows();
    rig.disk.image().is_full = true;
    for step in 0..steps {
        await_step(&mut rig);
        write_step(&mut rig, step);
    }
    assert!(rig.store.index_is_short());
}

#[test]
fn a_snapshot_gives_way_only_if_it_keeps_room_that_the_index_needs() {
    let mut rig = Rig::new(Settings::new(CAPACITY_BYTES));
    let (pin, _) = rig.store.pin(Span::all());
    for (is_full, replaced_bytes, stays) in [(false, 8 * MIB, true), (true, 0, true), (true, 8 * MIB, false)] {
        rig.disk.image().is_full = is_full;
        rig.disk.image().replaced_bytes = replaced_bytes;
        (0..30).for_each(|_| rig.tick());
        assert_eq!((rig.store.is_pinned(pin), rig.store.snapshots_cut_off().is_none()), (stays, stays));
    }
}

/// The index is never short. In the last case puts would be refused anyway.
#[test]
fn a_snapshot_gives_way_if_it_is_why_puts_are_refused() {
    for (index_bytes, replaced_bytes, takes_puts, stays) in
        [(12 * MIB, 8 * MIB, true, true), (20 * MIB, 8 * MIB, false, false), (22 * MIB, 2 * MIB, false, true)]
    {
        let mut rig = Rig::new(Settings::new(CAPACITY_BYTES));
        let (pin, _) = rig.store.pin(Span::all());
        rig.disk.image().index_bytes = Some(index_bytes);
        rig.disk.image().replaced_bytes = replaced_bytes;
        (0..30).for_each(|_| rig.tick());
        assert_eq!((rig.store.spare_bytes() > 0, rig.store.index_is_short()), (takes_puts, false));
        assert_eq!((rig.store.is_pinned(pin), rig.store.snapshots_cut_off().is_none()), (stays, stays));
    }
}

#[test]
fn the_index_hears_that_it_is_cramped_while_puts_still_have_room() {
    let mut rig = Rig::new(Settings::new(CAPACITY_BYTES));
    rig.disk.image().index_bytes = Some(0);
    for step in 0.. {
        write_step(&mut rig, step);
        assert!(rig.store.spare_bytes() > 4 * MIB);
        if rig.disk.image().is_index_cramped {
            break;
        }
    }
    assert!(rig.store.spare_bytes() < CAPACITY_BYTES / 4);

    for is_copied in [true, false] {
        rig.store.set_index_copied(is_copied);
        rig.tick();
        assert_eq!(rig.disk.image().is_index_cramped, !is_copied);
    }
}

/// Seed 9512185: a refill's rows and its sorted file were given the same room.
#[test]
fn a_copy_adds_no_rows_in_the_room_of_a_file_that_is_being_made() {
    let mut rig = Rig::new(Settings::new(CAPACITY_BYTES));
    rig.disk.image().index_bytes = Some(0);
    (0..).take_while(|&number| rig.store.spare_bytes() > 8 * MIB && rig.put([number], 100_000)).count();
    rig.checkpoint();
    assert_eq!(rig.store.room(rig.store.spare_bytes()), Room::Soon);
    for step in 0..200_u32 {
        rig.begin_tick();
        if rig.store.room_for_step(1, 64_000) == Room::Now {
            rig.store.put_row(NodeTable::Receipts, &step.to_be_bytes(), &"n".repeat(64_000));
        }
    }
    rig.checkpoint();
    let (used_bytes, reserve_bytes) = (rig.store.metrics().used_bytes, rig.settings.index_reserve_bytes);
    assert!(used_bytes + reserve_bytes / 4 < CAPACITY_BYTES, "it takes {used_bytes} bytes");
}
