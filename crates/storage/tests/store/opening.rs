//! What opening keeps, refuses and imports.

use crate::rig::{MIB, RANGE, Rig, key};
use bytes::Bytes;
use oncekv_storage::{
    Place, Settings,
    disk::{Disk, DiskError, FileId, Job, SegmentId, SegmentKind},
    import::Import,
};
use oncekv_types::{BlobHash, Epoch, Form, Item, Value, Version, checksum};
use std::num::NonZeroU64;

fn assert_refused_untouched(rig: &mut Rig) {
    let before = rig.disk.image().clone();
    assert!(matches!(rig.reopen(), Err(DiskError::Malformed(_))));
    assert!(*rig.disk.image() == before, "the disk was changed");
}

#[test]
fn a_header_that_passes_its_checksum_and_cannot_be_decoded_stops_the_store() {
    let mut rig = Rig::new(Settings::new(64 * MIB));
    rig.store.append_ballot(RANGE, Bytes::from_static(b"vote"));
    rig.settle();
    // A batch with one note, of a kind that a later release might add.
    let body = [0x83, 1, 0, 0x81, 0x82, 9, 5];
    let checked = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
    let header = [&checksum(&checked).to_le_bytes()[..], &checked].concat();
    rig.disk.image().files.get_mut(&FileId::Journal).unwrap()[8..][..header.len()].copy_from_slice(&header);
    assert_refused_untouched(&mut rig);
}

#[test]
fn a_row_that_opening_needs_and_cannot_decode_stops_the_store() {
    for tag in *b"cgs" {
        let mut rig = Rig::new(Settings::new(64 * MIB));
        rig.put([0], 9000);
        rig.checkpoint();
        let key = rig.disk.image().rows.0.keys().find(|key| key[0] == tag).unwrap().clone();
        rig.disk.image().rows.0.insert(key, Bytes::from_static(b"\x61?"));
        assert_refused_untouched(&mut rig);
    }
}

#[test]
fn imported_values_are_read_where_they_lie_and_the_epoch_goes_on() {
    let mut rig = Rig::new(Settings::new(64 * MIB));
    let (value, id) = (rig.value(5000), SegmentId { number: 3, kind: SegmentKind::Log });
    let mut file = vec![0; 5 * 4096];
    file[3 * 4096..4 * 4096].copy_from_slice(&value.bytes()[..4096]);
    file[4096..][..904].copy_from_slice(&value.bytes()[4096..]);
    rig.disk.image().files.insert(FileId::Segment(id), file);
    rig.disk.image().rows = Default::default();

    let (version, fingerprint) = (Version::default(), value.fingerprint());
    let item = Item {
        version,
        fingerprint,
        modified_unix_ms: 0,
        attributes: Default::default(),
        form: Form::Plain,
        tail: None,
        stamped: None,
        versioning: None,
    };
    let mut import = Import::new(Epoch(77), 10, 20);
    import.item(&key(0), item.clone(), Place::blocks([(id, 3, 1), (id, 1, 1)]), false);
    rig.disk.run(Job::Commit(import.take_changes()));
    import.item(&key(1), item, Place::default(), true);
    let (changes, witness) = import.finish();
    rig.disk.run(Job::Commit(changes));
    rig.disk.set_witness(Some(witness)).unwrap();

    rig.reopen().unwrap();
    (2..9).for_each(|number| _ = rig.put([number], 4096));
    rig.checkpoint();
    assert_eq!((rig.store.epoch(), rig.store.metrics().missing_values), (Epoch(77), 1));
    assert_eq!(rig.read([rig.record(&key(0)).locate(&key(0))]), [Some(value)]);
}

#[test]
fn a_journal_grows_only_at_a_start_that_has_room_for_it() {
    let mut rig = Rig::new(Settings::new(64 * MIB));
    rig.settings.journal_bytes = 4 * MIB;
    for (is_full, len_bytes) in [(true, 2 * MIB), (false, 4 * MIB)] {
        rig.disk.image().is_full = is_full;
        rig.reopen().unwrap();
        assert_eq!(rig.disk.image().files[&FileId::Journal].len() as u64, len_bytes);
    }
}

#[test]
fn a_torn_batch_is_dropped_though_its_blocks_hold_other_bytes_with_the_same_checksum() {
    for (is_torn, seed) in [(true, 0), (false, 0), (true, 0x5eed), (false, 0x5eed)] {
        let mut rig = Rig::new(Settings::new(64 * MIB));
        // All values of one size that end with their own checksum have the same one.
        let [mut new, dead] = [(); 2].map(|()| {
            let body = rig.value(8184);
            Value::new([body.bytes(), &checksum(body.bytes()).to_le_bytes()[..]].concat().into())
        });
        assert_eq!(new.fingerprint(), dead.fingerprint());
        new.set_hash(NonZeroU64::new(seed).map(|seed| BlobHash::of(seed, new.bytes())));
        assert!(rig.put_all(vec![(key(0), new.clone(), Form::Plain)]));
        if is_torn {
            let mut image = rig.disk.image();
            let mut places = image.files.values_mut().flat_map(|file| file.chunks_mut(8192));
            places.find(|blocks| **blocks == new.bytes()[..]).unwrap().copy_from_slice(dead.bytes());
        }
        rig.disk.image().witness = None;
        rig.reopen().unwrap();
        let entries = rig.store.groups().get(&RANGE).map_or(0, |log| log.entries.len());
        assert_eq!(entries, usize::from(!is_torn));
    }
}
