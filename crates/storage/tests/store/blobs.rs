//! A delta's record has two blobs, and each is kept, damaged and repaired on its own.

use crate::rig::{MIB, Rig, key};
use oncekv_storage::{Inspection, Place, Settings};
use oncekv_types::{Base, Form, Value};

/// Returns the base.
fn rig_with_base() -> (Rig, Value) {
    let mut rig = Rig::new(Settings::new(64 * MIB));
    let base = rig.value(20_000);
    rig.put_all(vec![(key(0), base.clone(), Form::Plain)]);
    (rig, base)
}

fn put_delta(rig: &mut Rig, size_bytes: usize) -> Value {
    let (delta, blob) = (rig.value(size_bytes), rig.record(&key(0)).item.blobs().last().unwrap());
    let form = Form::Delta {
        stored: delta.fingerprint(),
        base: Base { blob, expanded_bytes: None },
        spent_bytes: 0,
        sketch: None,
    };
    assert!(rig.put_all(vec![(key(0), delta.clone(), form)]));
    delta
}

fn read_both(rig: &mut Rig) -> Vec<Option<Value>> {
    rig.read(rig.record(&key(0)).locate_all(&key(0)))
}

#[test]
fn a_base_outlives_its_deltas_and_a_restart_and_dies_with_the_last() {
    let (mut rig, base) = rig_with_base();
    let deltas = [4096, 300, 4096, 8192].map(|size_bytes| put_delta(&mut rig, size_bytes));
    rig.checkpoint();
    assert_eq!(rig.store.metrics().freed_bytes_total, 2 * 4096);
    rig.reopen().unwrap();
    (1..20).for_each(|number| _ = rig.put([number], 20_000));
    assert_eq!(read_both(&mut rig), [Some(deltas[3].clone()), Some(base)]);
    rig.put([0], 10);
    rig.checkpoint();
    assert_eq!(rig.store.metrics().freed_bytes_total, 8192 + 20_480);
}

#[test]
fn a_damaged_base_is_found_stays_marked_under_new_deltas_and_is_repaired_alone() {
    let (mut rig, base) = rig_with_base();
    let base_version = rig.record(&key(0)).item.version;
    let delta = put_delta(&mut rig, 3000);
    rig.checkpoint();
    rig.damage(&base);
    let mut inspection = Inspection::default();
    inspection.run(&*rig.disk, |_| {}).unwrap();
    assert!(inspection.faults == 1 && inspection.examples[0].contains("its base"), "{inspection:?}");

    (0..3).for_each(|_| rig.tick());
    assert!(rig.store.is_missing_any(), "the scrub missed it");
    assert_eq!(read_both(&mut rig), [Some(delta), None]);
    let delta = put_delta(&mut rig, 3000);
    let missing = Vec::from_iter(rig.record(&key(0)).locate_missing(&key(0)).map(|blob| blob.version));
    assert_eq!(missing, [base_version]);

    assert!(rig.store.repair(vec![(key(0), base_version, delta.clone())]).unwrap().is_none());
    assert!(rig.store.repair(vec![(key(0), base_version, base.clone())]).unwrap().is_some());
    // A delta that comes while the base is being written must not undo the repair.
    let delta = put_delta(&mut rig, 2000);
    rig.checkpoint();
    assert_eq!((read_both(&mut rig), rig.store.is_missing_any()), (vec![Some(delta), Some(base)], false));
}

#[test]
fn a_record_that_arrives_without_its_blobs_waits_for_both() {
    let (mut source, base) = rig_with_base();
    let delta = put_delta(&mut source, 300);
    let (item, mut rig) = (source.record(&key(0)).item, Rig::new(Settings::new(64 * MIB)));
    rig.store.put(&key(0), None, item.clone(), None, Place::default()).unwrap();
    assert!(rig.has_room(MIB));
    for (blob, value) in item.blobs().zip([&delta, &base]) {
        assert!(rig.store.is_missing_any());
        rig.store.repair(vec![(key(0), blob.version, value.clone())]).unwrap();
        rig.checkpoint();
    }
    assert_eq!((read_both(&mut rig), rig.store.is_missing_any()), (vec![Some(delta), Some(base)], false));
}

#[test]
fn a_blob_that_died_after_it_was_located_is_not_taken_for_damaged() {
    let (mut rig, base) = rig_with_base();
    let stale = rig.record(&key(0)).locate(&key(0));
    rig.put([0], 20_000);
    rig.damage(&base);
    assert_eq!((rig.read([stale]), rig.store.is_missing_any()), (vec![None], false));
}

#[test]
fn a_value_that_has_yet_to_be_fetched_is_no_damage() {
    let (mut rig, _) = rig_with_base();
    let item = rig.record(&key(0)).item;
    rig.store.put(&key(1), None, item, None, Place::default()).unwrap();
    rig.checkpoint();
    let mut inspection = Inspection::default();
    inspection.run(&*rig.disk, |_| {}).unwrap();
    assert_eq!((inspection.faults, inspection.values_to_fetch), (0, 1), "{inspection:?}");
}
