//! Blobs that several keys own.

use crate::rig::{MIB, Rig, key};
use bytes::Bytes;
use oncekv_storage::{Settings, disk::LostSpan};
use oncekv_types::{Form, Key, Span};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const KEYS: usize = 60;

fn share(rig: &mut Rig, from: usize, to: usize) {
    let (lent, old) = (rig.record(&key(from)), rig.store.view().item(&key(to)).unwrap());
    rig.store.share((&key(from), &lent), &key(to), old.as_ref(), lent.item.clone(), None);
}

fn delete(rig: &mut Rig, number: usize) {
    let old = rig.record(&key(number));
    rig.store.delete(&key(number), &old);
}

/// Puts, copies, moves and deletes, with cleanup in between.
fn churn(rig: &mut Rig, rng: &mut StdRng, steps: usize) {
    for _ in 0..steps {
        let [from, to] = [(); 2].map(|()| rng.random_range(0..KEYS));
        let [source, old] = [from, to].map(|number| rig.store.view().item(&key(number)).unwrap());
        match (source.filter(|_| from != to), rng.random_range(0..20)) {
            (Some(_), 0..8) => share(rig, from, to),
            (Some(taken), 8..11) => {
                rig.store.rename((&key(from), &taken), &key(to), old.as_ref(), taken.item.clone(), None)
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
