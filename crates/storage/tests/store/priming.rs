//! Zeros that go ahead of the log, so that small batches don't sync blocks that were never written.

use crate::rig::{MIB, Rig};
use oncekv_storage::Settings;

/// New keys, each in a batch of its own, at about 2.4 MB/s.
fn grow(rig: &mut Rig, next: &mut usize, ticks: usize, size_bytes: usize) {
    for _ in 0..ticks {
        for _ in 0..240_000 / size_bytes {
            *next += 1;
            assert!(rig.put([*next], size_bytes));
        }
        rig.tick();
    }
}

#[test]
fn small_batches_find_their_blocks_written() {
    let (mut rig, mut next) = (Rig::new(Settings::new(256 * MIB)), 0);
    grow(&mut rig, &mut next, 50, 8192);
    let before = rig.fresh_writes;
    grow(&mut rig, &mut next, 50, 8192);
    assert_eq!(rig.fresh_writes, before);
    rig.assert_all_readable();
}

#[test]
fn larger_batches_are_written_once() {
    let (mut rig, mut next) = (Rig::new(Settings::new(256 * MIB)), 0);
    grow(&mut rig, &mut next, 100, 40 << 10);
    let disk = rig.store.metrics();
    let marks = 100 / 5;
    assert_eq!(disk.written_bytes_total, disk.saved_bytes_total + 4096 * (disk.batches_total + marks));
}

#[test]
fn a_large_value_waits_for_no_zeros_and_none_land_on_it() {
    let (mut rig, mut next) = (Rig::new(Settings { step_bytes: 128 << 10, ..Settings::new(256 * MIB) }), 0);
    for round in 0..6 {
        grow(&mut rig, &mut next, 40 + round, 8192);
        let asked_at = rig.now;
        assert!(rig.put([1_000_000 + round], 3 << 20));
        assert_eq!(rig.now, asked_at);
    }
    rig.checkpoint();
    rig.reopen().unwrap();
    rig.assert_all_readable();
}
