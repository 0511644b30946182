//! Small values: packing them, joining their holes, and sorting them under traffic.

use crate::rig::{MIB, Rig, key};
use oncekv_storage::Settings;
use oncekv_types::{Form, Span};
use rand::{RngExt, seq::SliceRandom};
use std::time::Duration;

#[test]
fn a_batch_of_odd_sizes_is_one_write_with_little_padding_and_each_value_one_read() {
    let mut rig = Rig::new(Settings::new(256 * MIB));
    let sizes = Vec::from_iter((0..64).map(|_| rig.rng.random_range(1100..16_000)));
    let puts = sizes.iter().enumerate().map(|(number, &size)| (key(number), rig.value(size), Form::Plain)).collect();
    rig.put_all(puts);
    let disk = rig.store.metrics();
    assert!(rig.writes == 1 && disk.written_bytes_total * 100 < disk.saved_bytes_total * 108, "{disk:?}");
    for number in 0..64 {
        assert!(rig.read([rig.record(&key(number)).locate(&key(number))])[0].is_some());
    }
    assert_eq!(rig.reads, 64);
}

#[test]
fn deleting_from_a_disk_full_of_packed_values_makes_room_though_no_block_is_all_dead() {
    let mut rig = Rig::new(Settings::new(24 * MIB));
    let batches = (0..).take_while(|batch| rig.put(batch * 32..(batch + 1) * 32, 2048)).count();
    assert!(batches * 32 * 2048 > 16 << 20, "only {batches} batches fitted");
    // A leader stops before the disk is quite full, which leaves this much to move values to.
    let deleted = (0..batches * 32).filter(|&number| number % 2 == 1 || number < 512);
    for key in deleted.map(key) {
        rig.store.delete(&key, &rig.record(&key)).unwrap();
    }
    for number in 0..50 {
        let stored = (0..600).any(|_| {
            rig.tick();
            rig.store.spare_bytes() > 100_000 && rig.put([1_000_000 + number], 100_000)
        });
        assert!(stored, "no room for value {number}: {:?}", rig.store);
    }
    rig.assert_all_readable();
}

/// For each put of 8 KiB on a disk that is three quarters full: the writes, and the bytes moved for each of its own.
fn costs(operations_per_s: Option<u32>) -> (f64, f64) {
    const KEYS: usize = 5600;
    let mut rig = Rig::new(Settings { operations_per_s, ..Settings::new(64 * MIB) });
    (0..KEYS / 50).for_each(|batch| assert!(rig.put(batch * 50..(batch + 1) * 50, 8192)));
    let mut overwrite = |ticks| {
        for _ in 0..ticks {
            let numbers = Vec::from_iter((0..50).map(|_| rig.rng.random_range(0..KEYS)));
            assert!(rig.put(numbers, 8192));
            rig.tick();
        }
        rig.assert_all_readable();
        (rig.writes as f64, rig.store.metrics().rewritten_bytes_total as f64)
    };
    let (before, after) = (overwrite(100), overwrite(100));
    ((after.0 - before.0) / 5000.0, (after.1 - before.1) / 5000.0 / 8192.0)
}

#[test]
fn bytes_are_traded_for_operations_only_on_a_disk_that_lacks_them() {
    let (ample, capped) = (costs(None), costs(Some(150)));
    assert!(ample.1 == 0.0 && capped.1 < 0.55 && capped.0 < 0.7 * ample.0, "{ample:?} {capped:?}");
}

/// A store with scattered values of 8 KiB.
fn scattered(keys: usize) -> Rig {
    let mut rig = Rig::new(Settings { cold_after: Duration::from_secs(2), ..Settings::new(64 * MIB) });
    let mut numbers = Vec::from_iter(0..keys);
    numbers.shuffle(&mut rig.rng);
    numbers.chunks(50).for_each(|batch| assert!(rig.put(batch.iter().copied(), 8192)));
    rig
}

fn reads_for_20_keys(rig: &mut Rig, first: usize) -> u64 {
    let before = rig.reads;
    rig.read(Vec::from_iter((first..first + 20).map(|number| rig.record(&key(number)).locate(&key(number)))));
    rig.reads - before
}

#[test]
fn cold_values_are_sorted_beside_traffic_and_hot_ones_are_left_alone() {
    let mut rig = scattered(2048);
    for _ in 0..150 {
        let numbers = Vec::from_iter((0..50).map(|_| rig.rng.random_range(1024..2048)));
        assert!(rig.put(numbers, 8192));
        rig.tick();
    }
    assert!((0..1000).step_by(100).all(|first| reads_for_20_keys(&mut rig, first) <= 2));
    // Beside the cold ones, a few survivors of the files that those have left.
    let moved = rig.store.metrics().rewritten_bytes_total / 8192;
    assert!(moved < 1024 + 200, "{moved} were moved: {:?}", rig.store);
    rig.assert_all_readable();
}

#[test]
fn a_backlog_of_scattered_values_adds_under_a_twentieth_to_heavy_writes_and_is_sorted_after_them() {
    let mut rig = scattered(2048);
    for _ in 0..60 {
        assert!(rig.put(5000..5004, MIB as usize));
        rig.tick();
    }
    let moved_bytes = rig.store.metrics().rewritten_bytes_total;
    assert!((1..60 * 4 * MIB / 20).contains(&moved_bytes), "{moved_bytes} bytes were moved");
    (0..100).for_each(|_| rig.tick());
    assert!(reads_for_20_keys(&mut rig, 2000) <= 2);
}

#[test]
fn sorting_breaks_no_snapshot() {
    let mut rig = scattered(4000);
    let (pin, _) = rig.store.pin(Span::all());
    (0..200).for_each(|_| rig.tick());
    assert!(rig.store.is_pinned(pin) && reads_for_20_keys(&mut rig, 3000) > 10);
    rig.store.unpin(pin);
    (0..200).for_each(|_| rig.tick());
    assert!(reads_for_20_keys(&mut rig, 3000) <= 2);
}
