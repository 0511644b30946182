//! Blobs that several keys own.

use crate::rig::{LOOKUPS_FAIL, MIB, ROWS_READ, Rig, key};
use bytes::Bytes;
use oncekv_storage::{
    Erasing, Settings,
    disk::{DiskError, LostSpan, Scope},
};
use oncekv_types::{Form, Key, Span};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const KEYS: usize = 60;

fn share(rig: &mut Rig, from: usize, to: usize) {
    let (lent, old) = (rig.record(&key(from)), rig.store.view().item(&key(to)).unwrap());
    rig.store.share((&key(from), &lent), &key(to), old.as_ref(), lent.item.clone(), None).unwrap();
}

fn delete(rig: &mut Rig, number: usize) {
    let old = rig.record(&key(number));
    rig.store.delete(&key(number), &old).unwrap();
}

/// Puts, copies, moves and deletes, with cleanup in between.
fn churn(rig: &mut Rig, rng: &mut StdRng, steps: usize) {
    for _ in 0..steps {
        let [from, to] = [(); 2].map(|()| rng.random_range(0..KEYS));
        let [source, old] = [from, to].map(|number| rig.store.view().item(&key(number)).unwrap());
        match (source.filter(|_| from != to), rng.random_range(0..20)) {
            (Some(_), 0..8) => share(rig, from, to),
            (Some(taken), 8..11) => {
                rig.store.rename((&key(from), &taken), &key(to), old.as_ref(), taken.item.clone(), None).unwrap()
            }
            (Some(_), 11..13) => delete(rig, from),
            (_, 13) => (0..30).for_each(|_| rig.tick()),
            _ => assert!(rig.put([to], rng.random_range(100..40_000))),
        }
    }
    rig.checkpoint();
}

#[track_caller]
fn assert_readable(rig: &mut Rig, is_meant: impl Fn(&Key) -> bool) {
    let records = rig.store.view().items(&Span::all()).map(Result::unwrap).filter(|(key, _)| is_meant(key));
    let wanted = Vec::from_iter(records.map(|(key, record)| record.locate(&key)));
    for (blob, value) in wanted.iter().zip(rig.read(wanted.clone())) {
        assert!(value.is_some(), "{blob:?} can't be read");
    }
}

#[test]
fn a_change_that_cannot_look_up_a_blobs_owners_fails_and_is_made_again_after_the_next_start() {
    for is_copy in [false, true] {
        let mut rig = Rig::new(Settings::new(24 * MIB));
        assert!(rig.put([1], 30_000));
        share(&mut rig, 1, 2);
        rig.checkpoint();
        rig.reopen().unwrap();
        let record = rig.record(&key(1));
        let change = |rig: &mut Rig| match is_copy {
            true => rig.store.share((&key(1), &record), &key(3), None, record.item.clone(), None),
            false => rig.store.delete(&key(1), &record),
        };
        LOOKUPS_FAIL.set(true);
        assert!(matches!(change(&mut rig), Err(DiskError::IndexDamaged(_))));
        LOOKUPS_FAIL.set(false);
        rig.reopen().unwrap();
        change(&mut rig).unwrap();
        assert!(rig.put(10..20, 30_000));
        rig.checkpoint();
        assert_readable(&mut rig, |_| true);
    }
}

#[test]
fn a_snapshot_of_one_owner_keeps_the_blob_after_the_last_has_gone() {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    assert!(rig.put([1], 30_000));
    share(&mut rig, 1, 2);
    let (pin, snapshot) = rig.store.pin(Span { start: key(1), end: key(2) });
    [1, 2].into_iter().for_each(|number| delete(&mut rig, number));
    for _ in 0..100 {
        assert!(rig.put(10..20, 30_000));
        rig.tick();
        rig.checkpoint();
    }
    assert!(rig.read([snapshot.item(&key(1)).unwrap().unwrap().locate(&key(1))])[0].is_some());
    rig.store.unpin(pin);
    (0..30).for_each(|_| rig.tick());
    rig.store.audit().unwrap();
}

#[test]
fn a_blob_that_was_located_before_it_was_shared_stays_shared_once_it_is_found_damaged() {
    let mut rig = Rig::new(Settings { cache_bytes: 0, ..Settings::new(24 * MIB) });
    let value = rig.value(30_000);
    assert!(rig.put_all(vec![(key(1), value.clone(), Form::Plain)]));
    let located = rig.record(&key(1)).locate(&key(1));
    share(&mut rig, 1, 2);
    rig.damage(&value);
    assert!(rig.read([located])[0].is_none() && rig.record(&key(1)).needs_repair());
    delete(&mut rig, 1);
    rig.store.audit().unwrap();
}

/// Key 1 has a blob that shares its block with a dead one, and the keys from 2 on share that blob.
fn with_many_owners(owners: usize, note_bytes: usize) -> Rig {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    rig.disk.image().index_bytes = Some(0);
    assert!(rig.put([0, 1], 1500));
    delete(&mut rig, 0);
    for number in 2..=owners {
        let lent = rig.record(&key(1));
        let mut item = lent.item.clone();
        item.attributes.insert("note".into(), "n".repeat(note_bytes));
        rig.store.share((&key(1), &lent), &key(number), None, item, None).unwrap();
    }
    rig.checkpoint();
    rig
}

#[test]
fn removing_rows_in_order_passes_over_no_removed_one_twice() {
    const OWNERS: usize = 1000;
    let mut rig = with_many_owners(OWNERS, 0);
    ROWS_READ.set(0);
    for number in 1..=OWNERS {
        assert_eq!(rig.store.view().keys(&Span::all()).next(), Some(Ok(key(number))));
        delete(&mut rig, number);
    }
    assert!(ROWS_READ.get() < 30 * OWNERS, "{} rows were read", ROWS_READ.get());
    rig.checkpoint();
}

#[test]
fn a_snapshot_costs_only_the_blocks_that_no_key_has() {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    assert!(rig.put([0], 2_000_000));
    (1..50).for_each(|number| share(&mut rig, 0, number));
    let (pin, snapshot) = rig.store.pin(Span::all());
    for owners in [1..50, 0..1] {
        owners.for_each(|number| delete(&mut rig, number));
        (0..30).for_each(|_| rig.tick());
        rig.checkpoint();
        assert!(rig.store.is_pinned(pin));
    }
    assert!(rig.read([snapshot.item(&key(7)).unwrap().unwrap().locate(&key(7))])[0].is_some());
    while rig.store.is_pinned(pin) {
        let number = rig.rng.random_range(100..100_000);
        assert!(rig.put([number], 500_000), "the dead blob keeps puts out");
        rig.tick();
    }
    rig.checkpoint();
}

#[test]
fn the_scrub_reads_a_shared_blob_once() {
    let mut rig = with_many_owners(100, 0);
    (0..100).for_each(|_| rig.tick());
    assert_eq!(rig.store.metrics().scrubbed_bytes_total, 4096);
}

#[test]
fn a_blob_moves_though_the_disk_has_no_room_for_all_its_owners_rows_twice() {
    let mut rig = with_many_owners(1500, 8000);
    rig.store.start_erasing(Scope::all());
    for _ in 0..200 {
        rig.tick();
        let used_bytes = rig.disk.image().most_index_bytes + rig.settings.journal_bytes;
        assert!(used_bytes < rig.settings.capacity_bytes, "it has taken {used_bytes} bytes");
    }
    assert_eq!(rig.store.erasing(), Erasing::Finished);
    rig.assert_all_readable();
}

#[test]
fn a_blob_that_is_half_moved_outlives_deletes_and_a_crash() {
    for (deleted, crashes) in [(0, true), (1400, false), (10, false)] {
        let mut rig = with_many_owners(1500, 8000);
        let before = [1, 1500].map(|number| rig.record(&key(number)));
        rig.store.start_erasing(Scope::all());
        while rig.record(&key(1)) == before[0] {
            rig.tick();
        }
        assert!(rig.record(&key(1500)) == before[1], "all have moved at once");
        (1..=deleted).for_each(|number| delete(&mut rig, number));
        rig.checkpoint();
        crashes.then(|| rig.reopen().unwrap());
        (0..100).for_each(|_| rig.tick());
        for _ in 0..50 {
            assert!(rig.put(2000..2010, 1500));
            rig.tick();
        }
        rig.assert_all_readable();
    }
}

#[test]
fn whichever_tables_go_back_in_time_every_other_owner_keeps_its_blob() {
    let item_row = |number| Bytes::from([b"k", key(number).raw()].concat());
    for seed in 0..140 {
        let (mut rig, mut rng) = (Rig::new(Settings::new(24 * MIB)), StdRng::seed_from_u64(seed));
        churn(&mut rig, &mut rng, 300);
        let (past, steps) = (rig.disk.image().rows.0.clone(), rng.random_range(5..200));
        churn(&mut rig, &mut rng, steps);
        rig.store.audit().unwrap();
        let first = rng.random_range(0..KEYS);
        let spans = [(item_row(first), item_row(first + 20)), ("t".into(), "u".into()), ("x".into(), "y".into())];
        let lost = spans.into_iter().enumerate().filter(|(bit, _)| (seed % 7 + 1) >> bit & 1 == 1);
        let mut rows = rig.disk.image().rows.0.clone();
        for (_, (start, end)) in lost {
            let span = start.clone()..end.clone();
            let outdated = past.clone().into_iter().filter(|(row, _)| span.contains(row) && rng.random_bool(0.8));
            rows = rows.into_iter().filter(|(row, _)| !span.contains(row)).chain(outdated).collect();
            rows.insert(LostSpan { start, end }.key(), Bytes::new());
        }
        rig.disk.image().rows.0 = rows;

        println!("seed {seed}");
        rig.only_reopen().unwrap();
        let lost_keys = Vec::from_iter((0..KEYS).map(key).filter(|key| rig.store.loss().touches_item(key)));
        rig.store.forget_loss();
        if seed % 2 == 0 {
            rig.end_salvage();
            (0..20).for_each(|_| assert!(rig.put(100..110, 30_000)));
            assert_readable(&mut rig, |key| !lost_keys.contains(key));
        }
        churn(&mut rig, &mut rng, 100);
        rig.end_salvage();
        rig.store.audit().unwrap();
    }
}
