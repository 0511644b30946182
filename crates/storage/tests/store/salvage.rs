//! Opening on an index in which some rows have gone back in time.

use crate::rig::{MIB, ROWS_READ, Rig, Rows, key};
use bytes::Bytes;
use oncekv_storage::{
    Place, Settings,
    disk::{DiskError, LostSpan},
    read_remnants,
};
use oncekv_types::{Form, Key, Span};
use std::collections::HashSet;

const KEYS: usize = 400;

fn row(number: usize) -> Bytes {
    [b"k", key(number).raw()].concat().into()
}

fn remnants(rig: &Rig) -> Vec<Key> {
    let mut keys = Vec::new();
    read_remnants(&*rig.disk, |remnant| {
        keys.extend(remnant.key);
        Ok::<_, DiskError>(())
    })
    .unwrap();
    keys
}

#[test]
fn an_item_from_the_past_never_takes_the_blocks_of_a_current_one() {
    for (span, is_total) in [(LostSpan { start: row(0), end: row(KEYS / 2) }, false), (LostSpan::all(), true)] {
        let mut rig = Rig::new(Settings { memtable_bytes: 20_000, ..Settings::new(24 * MIB) });
        let mut rounds = [9000, 5000, 13_000, 7000, 11_000, 9000].into_iter().map(|size_bytes| {
            (0..KEYS).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, size_bytes)));
            rig.checkpoint();
            rig.disk.image().rows.0.clone()
        });
        let (past, mut rows) = (rounds.next().unwrap(), rounds.reduce(|_, later| later).unwrap());
        let outdated = || (0..KEYS / 2).step_by(2);
        rows.extend(outdated().map(|number| (row(number), past[&row(number)].clone())));
        rows.insert(span.key(), Bytes::new());
        rig.disk.image().rows.0 = rows;

        // It begins again at each start, until the loss is forgotten.
        for _ in 0..2 {
            rig.reopen().unwrap();
            rig.store.audit().unwrap();
            let last = Span { start: key(KEYS / 2), end: key(KEYS) };
            assert_eq!((rig.store.epoch().0 != 1, rig.store.loss().touches_items(&last)), (is_total, is_total));
        }
        assert!(rig.store.metrics().missing_values > 0, "no blocks were contested");
        let current = (0..KEYS).filter(|number| !outdated().any(|old| old == *number));
        let current = Vec::from_iter(current.map(|number| rig.record(&key(number)).locate(&key(number))));
        assert!(rig.read(current).iter().all(Option::is_some));

        rig.store.forget_loss();
        rig.checkpoint();
        rig.reopen().unwrap();
        assert!(rig.store.loss().is_empty());
    }
}

#[test]
fn it_writes_only_about_as_many_rows_as_were_lost_however_wide_the_span() {
    for (start, end) in [("k", "l"), ("x", "y"), ("a", "z")] {
        let mut rig = Rig::new(Settings::new(24 * MIB));
        (0..KEYS).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, 9000)));
        rig.checkpoint();
        let (span, rows) = (LostSpan { start: start.into(), end: end.into() }, rig.disk.image().rows.0.clone());
        let lost = rows.keys().filter(|row| b"kx".contains(&row[0]) && (&span.start..&span.end).contains(row));
        lost.step_by(100).for_each(|row| _ = rig.disk.image().rows.0.remove(row));
        rig.disk.image().rows.0.insert(span.key(), Bytes::new());
        let before = rig.disk.image().committed_rows;
        rig.reopen().unwrap();
        rig.store.audit().unwrap();
        let written = rig.disk.image().committed_rows - before;
        assert!(written < 40, "{written} rows for a loss from {start} to {end}");
    }
}

#[test]
fn a_blob_whose_item_is_lost_is_not_written_over_until_it_is_given_up() {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    (0..KEYS).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, 9000)));
    rig.checkpoint();
    let lost = Vec::from_iter((0..KEYS / 2).map(|number| rig.record(&key(number)).locate(&key(number))));
    let span = LostSpan { start: row(0), end: row(KEYS / 2) };
    (0..KEYS / 2).for_each(|number| _ = rig.disk.image().rows.0.remove(&row(number)));
    rig.disk.image().rows.0.insert(span.key(), Bytes::new());
    rig.reopen().unwrap();
    rig.store.forget_loss();
    rig.checkpoint();
    rig.reopen().unwrap();

    let mut next = KEYS;
    while rig.put(next..next + 20, 9000) {
        next += 20;
    }
    rig.store.audit().unwrap();
    assert!(rig.read(lost).iter().all(Option::is_some));
    assert_eq!(remnants(&rig).len(), KEYS / 2);

    assert!(rig.store.needs_room_of_unlisted());
    rig.store.give_up_unlisted();
    assert!(rig.put(next..next + 20, 9000));
    rig.checkpoint();
    rig.reopen().unwrap();
    assert!(!rig.store.keeps_unlisted() && remnants(&rig).is_empty());
}

#[test]
fn it_can_be_copied_out_though_the_list_of_extents_is_lost_too() {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    (0..KEYS).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, 9000)));
    rig.checkpoint();
    let values = rig.read(Vec::from_iter((0..KEYS).map(|number| rig.record(&key(number)).locate(&key(number)))));
    let lost = [LostSpan { start: row(0), end: row(KEYS / 2) }, LostSpan { start: "x".into(), end: "y".into() }];
    for span in lost {
        let rows = rig.disk.image().rows.0.clone();
        rig.disk.image().rows.0 =
            rows.into_iter().filter(|(row, _)| !(&span.start..&span.end).contains(&row)).collect();
        rig.disk.image().rows.0.insert(span.key(), Bytes::new());
    }
    rig.reopen().unwrap();

    let mut stretches = Vec::new();
    read_remnants(&*rig.disk, |remnant| {
        assert_eq!(remnant.key, None);
        stretches.extend_from_slice(&remnant.bytes);
        Ok::<_, DiskError>(())
    })
    .unwrap();
    let parts = HashSet::<_>::from_iter(stretches.windows(16));
    for (number, value) in values.into_iter().flatten().enumerate() {
        let is_saved = [0, 8984].map(|at| parts.contains(&value.bytes()[at..][..16]));
        assert_eq!(is_saved, [number < KEYS / 2; 2], "value {number}");
    }
}

#[test]
fn a_blob_whose_rows_are_lost_is_not_punched_out_by_a_start_on_a_full_disk() {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    rig.put(0..20, 9000);
    rig.checkpoint();
    let files = rig.disk.image().files.clone();
    let rows = rig.disk.image().rows.0.clone();
    rig.disk.image().rows.0 = rows.into_iter().filter(|(row, _)| row[0] == b'c').collect();
    rig.disk.image().rows.0.insert(LostSpan { start: "d".into(), ..LostSpan::all() }.key(), Bytes::new());
    rig.disk.image().is_full = true;
    for _ in 0..2 {
        rig.reopen().unwrap();
        assert!(rig.disk.image().files == files);
        rig.store.forget_loss();
        rig.checkpoint();
    }
}

const ITEMS_OR_EXTENTS: [(&str, &str); 2] = [("k", "l"), ("x", "y")];

/// Writes all keys many times, in two sizes. Of every four rows in the span, one is then lost, and one goes back in time.
fn aged_and_damaged((start, end): (&'static str, &'static str)) -> Rig {
    let mut rig = Rig::new(Settings { memtable_bytes: 100_000, ..Settings::new(64 * MIB) });
    let rounds = [9000, 9000, 5000, 9000].map(|size_bytes| {
        (0..KEYS).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, size_bytes)));
        rig.checkpoint();
        rig.disk.image().rows.0.clone()
    });
    let (span, [past, .., present]) = (LostSpan { start: start.into(), end: end.into() }, rounds);
    let (bounds, mut rows) = (span.start.clone()..span.end.clone(), present.clone());
    present.range(bounds.clone()).step_by(4).for_each(|(row, _)| _ = rows.remove(row));
    rows.extend(past.range(bounds).skip(1).step_by(4).map(|(row, value)| (row.clone(), value.clone())));
    rows.insert(span.key(), Bytes::new());
    rig.disk.image().rows.0 = rows;
    rig
}

fn assert_opens_without_reading_the_lists(lost: (&'static str, &'static str)) {
    let mut rig = aged_and_damaged(lost);
    ROWS_READ.set(0);
    rig.only_reopen().unwrap();
    assert!(ROWS_READ.get() < KEYS / 10, "it read {} rows for {lost:?}", ROWS_READ.get());
}

#[test]
fn a_store_that_has_lost_only_items_or_only_extents_opens_without_reading_them() {
    ITEMS_OR_EXTENTS.into_iter().for_each(assert_opens_without_reading_the_lists);
}

#[test]
#[should_panic(expected = "it read")]
fn a_store_that_has_lost_its_list_of_files_opens_without_reading_the_other_lists() {
    assert_opens_without_reading_the_lists(("s", "t"));
}

#[test]
fn puts_and_kills_during_a_salvage_leave_the_accounts_right_and_every_sound_blob_intact() {
    for (lost, steps) in itertools::iproduct!(ITEMS_OR_EXTENTS, [0, 3, 10, 30, 100]) {
        let mut rig = aged_and_damaged(lost);
        for first in (0..KEYS).step_by(20) {
            if first % 160 == 0 {
                rig.only_reopen().unwrap();
                rig.store.forget_loss();
            }
            rig.mending_steps = steps;
            assert!(rig.put(first..first + 10, 9000));
            rig.checkpoint();
        }
        rig.end_salvage();
        if rig.store.keeps_unlisted() {
            rig.store.give_up_unlisted();
        }
        (KEYS..2 * KEYS).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, 9000)));
        rig.checkpoint();

        let is_sound = |number: &usize| lost.0 == "x" || number % 4 > 1 || number % 20 < 10;
        let sound = Vec::from_iter((0..KEYS).filter(is_sound).map(|it| rig.record(&key(it)).locate(&key(it))));
        assert!(rig.read(sound).iter().all(Option::is_some), "{lost:?}, {steps}");
        rig.only_reopen().unwrap();
        assert!(!rig.store.is_mending());
    }
}

#[test]
fn an_item_from_the_past_keeps_its_value_if_nothing_has_been_written_over_that() {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    let [past, _] = [9000; 2].map(|size_bytes| {
        assert!(rig.put(0..20, size_bytes));
        rig.checkpoint();
        rig.disk.image().rows.0[&row(0)].clone()
    });
    let lost = LostSpan { start: row(0), end: row(1) };
    rig.disk.image().rows.0.extend([(row(0), past), (lost.key(), Bytes::new())]);
    rig.reopen().unwrap();
    rig.store.give_up_unlisted();
    (20..KEYS).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, 9000)));
    rig.assert_all_readable();
}

#[test]
fn a_blob_whose_item_is_lost_can_be_copied_out_before_the_salvage_has_ended() {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    assert!(rig.put(0..20, 9000));
    rig.checkpoint();
    rig.disk.image().rows.0.remove(&row(3));
    rig.disk.image().rows.0.insert(LostSpan { start: row(0), end: row(9) }.key(), Bytes::new());
    rig.only_reopen().unwrap();
    assert_eq!(remnants(&rig), [key(3)]);
}

/// The span's rows from the past return. Those of the present stay, unless they have the same keys.
fn reopen_with_past_rows(rig: &mut Rig, past: &Rows, (start, end): (&'static str, &'static str)) {
    let span = LostSpan { start: start.into(), end: end.into() };
    let rows = past.0.range(span.start.clone()..span.end.clone()).map(|(row, value)| (row.clone(), value.clone()));
    rig.disk.image().rows.0.extend(rows.chain([(span.key(), Bytes::new())]));
    rig.only_reopen().unwrap();
}

#[test]
fn a_replayed_put_may_lie_in_the_very_blocks_that_a_row_from_the_past_gives_its_key() {
    for lost in ITEMS_OR_EXTENTS {
        let mut rig = Rig::new(Settings::new(24 * MIB));
        let [past, _] = [8192; 2].map(|size_bytes| {
            assert!(rig.put([0], size_bytes));
            rig.checkpoint();
            rig.disk.image().rows.clone()
        });
        let value = rig.value(8192);
        let logged = rig.log_all(vec![(key(0), value, Form::Plain)]);
        reopen_with_past_rows(&mut rig, &past, lost);
        rig.apply_all(logged);
        // It is deleted once the list has been checked, and before any checkpoint.
        rig.mending_steps = 3;
        rig.tick();
        let record = rig.record(&key(0));
        rig.store.delete(&key(0), &record).unwrap();
        rig.end_salvage();
        rig.checkpoint();
    }
}

#[test]
fn an_item_from_the_past_that_lacks_its_blob_is_listed_for_repair_unless_it_is_replaced_first() {
    for is_replaced in [false, true] {
        let mut rig = Rig::new(Settings::new(24 * MIB));
        assert!(rig.put([1], 9000));
        rig.store.put(&key(0), None, rig.record(&key(1)).item, None, Place::default()).unwrap();
        rig.checkpoint();
        let past = rig.disk.image().rows.clone();
        assert!(rig.put([0], 9000));
        rig.checkpoint();
        reopen_with_past_rows(&mut rig, &past, ("k", "l"));
        rig.mending_steps = 0;
        assert!(!is_replaced || rig.put([0], 9000));
        rig.end_salvage();
        rig.checkpoint();
        assert_eq!(rig.store.metrics().missing_values, u64::from(!is_replaced));
    }
}

#[test]
fn no_new_file_takes_the_name_of_a_removed_one_that_an_item_from_the_past_has() {
    let mut rig = Rig::new(Settings::new(64 * MIB));
    (0..KEYS).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, 90_000)));
    rig.checkpoint();
    let last_file = |rig: &Rig| rig.disk.image().files.keys().max().copied();
    let past = rig.disk.image().rows.clone();
    let last = last_file(&rig);
    for number in 20..KEYS {
        let record = rig.record(&key(number));
        rig.store.delete(&key(number), &record).unwrap();
    }
    (0..600).for_each(|_| rig.tick());
    assert!(last_file(&rig) < last, "the last file is still there");

    reopen_with_past_rows(&mut rig, &past, ("k", "l"));
    rig.mending_steps = 0;
    (KEYS..KEYS + 100).step_by(20).for_each(|first| assert!(rig.put(first..first + 20, 90_000)));
    rig.end_salvage();
    rig.store.audit().unwrap();
}
