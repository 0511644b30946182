//! Filling the disk, and sharing it with snapshots.

use crate::rig::{MIB, Rig, key};
use oncekv_storage::Settings;
use oncekv_types::{Form, Span};
use rand::RngExt;
use std::collections::BTreeSet;

#[test]
fn values_of_all_sizes_keep_turning_over_on_a_disk_that_is_three_quarters_full() {
    let mut rig = Rig::new(Settings::new(48 * MIB));
    for round in 0..600 {
        let puts = (0..8).map(|_| {
            let size_bytes = rig.rng.random_range(1..1 << 17) >> rig.rng.random_range(0..6);
            (key(rig.rng.random_range(0..1400)), rig.value(size_bytes), Form::Plain)
        });
        let puts = puts.collect();
        assert!(rig.put_all(puts), "{:?}", rig.store);
        match round % 200 {
            199 => {
                rig.checkpoint();
                rig.reopen().unwrap();
            }
            // Long enough for sorting to begin.
            100 => (0..60).for_each(|_| rig.tick()),
            _ => rig.tick(),
        }
    }
    rig.assert_all_readable();
}

#[test]
fn snapshots_give_way_before_a_put_is_refused_and_those_that_stay_are_whole() {
    let mut rig = Rig::new(Settings::new(32 * MIB));
    let mut pins = Vec::new();
    for round in 0..60 {
        assert!(rig.put((0..8).map(|at| (round * 8 + at) % 32), 200_000), "{:?}", rig.store);
        pins.push(rig.store.pin(Span::all()));
    }
    rig.checkpoint();
    pins.retain(|&(id, _)| rig.store.is_pinned(id));
    assert!((4..30).contains(&pins.len()), "{} are left", pins.len());
    for (_, view) in pins {
        let blobs = view.items(&Span::all()).flatten().map(|(key, record)| record.locate(&key));
        assert!(rig.read(blobs).iter().all(Option::is_some));
    }
}

#[test]
fn one_snapshot_outlasts_any_number_of_overwrites_as_it_holds_only_the_first() {
    let mut rig = Rig::new(Settings::new(32 * MIB));
    rig.put(0..20, 200_000);
    let (pin, view) = rig.store.pin(Span::all());
    (0..40).for_each(|_| assert!(rig.put(0..20, 200_000)));
    assert!(rig.store.is_pinned(pin));
    let blobs = view.items(&Span::all()).flatten().map(|(key, record)| record.locate(&key));
    assert!(rig.read(blobs).iter().all(Option::is_some));
}

#[test]
fn space_that_was_given_back_is_taken_back_before_new_files_are_made() {
    const KEYS: usize = 8000;
    let mut rig = Rig::new(Settings { sort_below_bytes: 0, ..Settings::new(256 * MIB) });
    (0..KEYS).step_by(50).for_each(|first| assert!(rig.put(first..first + 50, 16_384)));
    (0..KEYS).step_by(100).for_each(|first| assert!(rig.put((first..first + 100).step_by(2), 10)));
    rig.checkpoint();
    let before = rig.store.metrics();
    (0..200).for_each(|_| rig.tick());
    assert!(rig.store.metrics().used_bytes < before.used_bytes * 3 / 4, "nothing was given back");

    // Each round leaves new holes in the files that have been punched.
    for _ in 0..40 {
        let numbers = BTreeSet::from_iter((0..100).map(|_| rig.rng.random_range(0..KEYS / 2) * 2 + 1));
        assert!(rig.put(numbers, 16_384));
        rig.checkpoint();
    }
    assert!(rig.store.metrics().files <= before.files, "{} files became {}", before.files, rig.store.metrics().files);
}

#[test]
fn overwrites_after_a_mass_delete_make_cleanup_move_next_to_nothing() {
    const KEYS: usize = 10_000;
    let mut rig = Rig::new(Settings { sort_below_bytes: 0, ..Settings::new(208 * MIB) });
    // Each takes a quarter of a turnover, and returns the percentage that cleanup has added.
    let overwrite = |rig: &mut Rig, least_remainder| {
        let before = rig.store.metrics();
        for _ in 0..100 {
            let mut any = |_| 5 * rig.rng.random_range(0..KEYS / 5) + rig.rng.random_range(least_remainder..5);
            let numbers = BTreeSet::from_iter((0..20).map(&mut any));
            assert!(rig.put(numbers, 16_384));
            rig.tick();
        }
        let after = rig.store.metrics();
        100 * (after.rewritten_bytes_total - before.rewritten_bytes_total)
            / (after.saved_bytes_total - before.saved_bytes_total)
    };
    (0..KEYS).step_by(50).for_each(|first| assert!(rig.put(first..first + 50, 16_384)));
    (0..10).for_each(|_| _ = overwrite(&mut rig, 0));
    for gone in (0..KEYS).step_by(5).map(key) {
        let record = rig.record(&gone);
        rig.store.delete(&gone, &record).unwrap();
    }
    let used_bytes = rig.store.metrics().used_bytes;
    (0..300).for_each(|_| rig.tick());
    assert!(rig.store.metrics().used_bytes < used_bytes / 10 * 9, "nothing was given back");

    let percentages = Vec::from_iter((0..16).map(|_| overwrite(&mut rig, 1)));
    assert!(percentages.iter().all(|&moved| moved < 2), "{percentages:?}");
    assert!(rig.store.metrics().used_bytes < used_bytes / 10 * 9, "the space was taken again");
}

/// Seed 9508660: sorting ended each snapshot of `verify`.
#[test]
fn sorting_waits_for_a_snapshot_that_could_not_bear_a_step() {
    let mut rig = Rig::new(Settings::new(32 * MIB));
    let numbers = (0..).map(|number| number * 7919 % 10_007);
    let count = numbers.take_while(|&number| rig.store.spare_bytes() > MIB / 2 && rig.put([number], 20_000)).count();
    let (pin, _) = rig.store.pin(Span::all());
    (0..300).for_each(|_| rig.tick());
    assert!(count > 500 && rig.store.is_pinned(pin));
    let rewritten_bytes = rig.store.metrics().rewritten_bytes_total;
    rig.store.unpin(pin);
    (0..300).for_each(|_| rig.tick());
    assert!(rig.store.metrics().rewritten_bytes_total > rewritten_bytes);
}
