//! Pins the bytes of every record, and checks that garbled ones are refused without harm.

use super::rows::{self, CheckpointRow, ExtentRow, GroupRow, RecordRow, SegmentRow};
use crate::{
    Result,
    disk::{DiskError, SegmentId, SegmentKind},
    model::{Batch, Checkpoint, Entry, Extent, GroupLog, JournalPoint, Note, Place, Placed, Record, Site, Slot},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_types::{
    Base, Blob, BootId, Epoch, Fingerprint, Form, Generation, Item, Key, LogIndex, Position, RangeId, Term, Version,
    format::encode,
};
use std::fmt::Debug;

const LOG: SegmentId = SegmentId { number: 7, kind: SegmentKind::Log };
const SORTED: SegmentId = SegmentId { number: 300, kind: SegmentKind::Sorted };

fn blob(serial: u64) -> Blob {
    let fingerprint = Fingerprint { size_bytes: 5000 + serial as u32, checksum: 0xc0 + serial };
    Blob { version: Version { boot: BootId(0xb007), serial }, fingerprint }
}

fn scattered() -> Place {
    Place(Site::Extents(vec![Extent::between(LOG, 6000, 8192), Extent::between(SORTED, 0, 4096)].into()))
}

fn records() -> [Record; 3] {
    let Blob { version, fingerprint } = blob(1);
    let item = |form| Item {
        version,
        fingerprint,
        modified_unix_ms: 9,
        attributes: Default::default(),
        form,
        tail: None,
        stamped: None,
        versioning: None,
    };
    let base = Base { blob: blob(2), expanded_bytes: None };
    let delta = Form::Delta { stored: blob(3).fingerprint, base, spent_bytes: 4, sketch: None };
    [
        Record { item: item(Form::Plain), as_of: None, own: Slot::new(Place::blocks([(LOG, 2, 3)]), 5), base: None },
        Record { item: item(Form::Plain), as_of: None, own: Slot::default(), base: None },
        Record {
            item: item(delta),
            as_of: None,
            own: Slot::new(Place::inline(Bytes::from_static(b"tiny")), 6),
            base: Some(Slot { damaged: true, ..Slot::new(scattered(), 8) }),
        },
    ]
}

fn entries() -> Vec<Entry> {
    let Blob { version, fingerprint } = blob(4);
    let entry =
        |index, value| Entry { position: Position { term: Term(2), index }, command: Bytes::from_static(b"do"), value };
    vec![entry(LogIndex(10), None), entry(LogIndex(11), Some(Placed { version, fingerprint, place: scattered() }))]
}

fn checkpoint() -> Checkpoint {
    Checkpoint {
        is_sealed: false,
        borrowed_bytes: 0,
        lost_batches: false,
        kept_below: None,
        drives: None,
        annexes: Vec::new(),
        number: 1,
        epoch: Epoch(3),
        salt: 4,
        journal_bytes: 5,
        replay_from: JournalPoint { batch: 6, offset_bytes: 7 },
        missing_values: 8,
        scrub_from: Key::from_raw(b"from"),
    }
}

fn line(name: &str, bytes: &[u8]) -> String {
    format!("{name} {:02x}", bytes.iter().format(""))
}

/// Checks that the row comes back whole, and that a change of any byte gives a value or a refusal that is not damage.
fn row<T: PartialEq + Debug>(name: &str, value: &T, bytes: Bytes, decode: fn(&[u8]) -> Result<T>) -> String {
    assert_eq!(decode(&bytes).as_ref(), Ok(value));
    for (at, byte) in (0..bytes.len()).cartesian_product(0..=u8::MAX) {
        let garbled = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
        assert!(matches!(decode(&garbled), Ok(_) | Err(DiskError::Malformed(_))));
        assert!(byte > 0 || decode(&bytes[..at]).is_err(), "{name} is read from its first {at} bytes");
    }
    line(name, &bytes)
}

#[test]
fn records_keep_their_bytes() {
    let group = GroupLog { ballot: Bytes::from_static(b"vote"), commit: LogIndex(9), entries: entries().into() };
    let notes = vec![
        Note::Applied { range: RangeId(1), index: LogIndex(2) },
        Note::Ballot { range: RangeId(3), ballot: Bytes::from_static(b"vote") },
        Note::Entry { range: RangeId(4), commit: LogIndex(5), entry: entries().remove(1) },
    ];
    let batch =
        Batch { number: 7, synced: 6, notes, annex: None, blobs_hash: None, checkpoint: None, seeds: Vec::new() };
    let header = batch.encode(0x5a17);
    assert_eq!(Batch::decode(&header, 0x5a17), Ok(Some((batch, header.len() as u64))));

    let mut lines = Vec::from_iter(records().map(|it| row("record", &it, encode(&RecordRow::from(&it)), rows::record)));
    lines.extend([
        row("group", &group, encode(&GroupRow::from(&group)), rows::group),
        row("spares", &entries(), encode(&rows::spare_rows(&entries())), rows::spares),
        row("checkpoint", &checkpoint(), encode(&CheckpointRow::from(&checkpoint())), rows::checkpoint),
        line("extent key", &super::extent_key(SORTED, 6000)),
        line("extent", &encode(&ExtentRow { len_bytes: 2192, key: b"key"[..].into() })),
        line("segment", &encode(&SegmentRow::new(SORTED, 1 << 20, 9000, 100))),
        line("header", &header),
    ]);
    insta::assert_snapshot!(lines.join("\n"));
}

#[test]
fn a_record_keeps_when_its_item_was_current() {
    let [record, ..] = records();
    let record =
        Record { as_of: Some(oncekv_types::AsOf { generation: Generation(3), index: LogIndex(70_000) }), ..record };
    insta::assert_snapshot!(row("record", &record, encode(&RecordRow::from(&record)), rows::record));
}

#[test]
fn headers_and_checkpoints_name_annexes() {
    insta::assert_snapshot!(with_annex(None));
}

#[test]
fn headers_and_checkpoints_say_how_long_an_annex_was() {
    insta::assert_snapshot!(with_annex(Some(1 << 20)));
}

fn with_annex(seen_bytes: Option<u32>) -> String {
    let annex = crate::model::Annex { segment: SORTED, seen_bytes };
    let batch = Batch {
        number: 7,
        synced: 6,
        notes: Vec::new(),
        annex: Some(annex),
        blobs_hash: None,
        checkpoint: None,
        seeds: Vec::new(),
    };
    let header = batch.encode(0x5a17);
    assert_eq!(Batch::decode(&header, 0x5a17), Ok(Some((batch, header.len() as u64))));
    let checkpoint = Checkpoint { annexes: vec![annex], ..checkpoint() };
    let checkpoint = row("checkpoint", &checkpoint, encode(&CheckpointRow::from(&checkpoint)), rows::checkpoint);
    [line("header", &header), checkpoint].join("\n")
}

#[test]
fn a_header_keeps_the_hash_of_its_blobs() {
    let blobs_hash =
        Some(super::header::hash_blobs(0x5a17, &[vec![1; 3000].into(), "blob".into()].map(oncekv_types::Value::new)));
    let batch =
        Batch { number: 7, synced: 6, notes: Vec::new(), annex: None, blobs_hash, checkpoint: None, seeds: Vec::new() };
    let header = batch.encode(0x5a17);
    assert_eq!(Batch::decode(&header, 0x5a17), Ok(Some((batch, header.len() as u64))));
    insta::assert_snapshot!(line("header", &header));
}

#[test]
fn a_header_keeps_the_seeds_of_the_hashes_that_its_blobs_came_with() {
    let mut blobs = [vec![1; 3000].into(), "blob".into()].map(oncekv_types::Value::new);
    let own = oncekv_types::BlobHash::of(0x5eed.try_into().unwrap(), blobs[0].bytes());
    blobs[0].set_hash(Some(own));
    let (blobs_hash, seeds) = (Some(super::header::hash_blobs(0x5a17, &blobs)), super::header::seeds(&blobs));
    let batch = Batch { number: 7, synced: 6, blobs_hash, checkpoint: Some(3), seeds, ..Batch::default() };
    let header = batch.encode(0x5a17);
    assert_eq!(Batch::decode(&header, 0x5a17), Ok(Some((batch, header.len() as u64))));
    insta::assert_snapshot!(line("header", &header));
}

#[test]
fn a_header_names_the_checkpoint_that_it_follows() {
    let batch = Batch {
        number: 7,
        synced: 6,
        notes: Vec::new(),
        annex: None,
        blobs_hash: None,
        checkpoint: Some(3),
        seeds: Vec::new(),
    };
    let header = batch.encode(0x5a17);
    assert_eq!(Batch::decode(&header, 0x5a17), Ok(Some((batch, header.len() as u64))));
    insta::assert_snapshot!(line("header", &header));
}

#[test]
fn a_shared_blob_is_flagged_and_counted() {
    let own = Slot { is_shared: true, ..Slot::new(scattered(), 8) };
    let name = crate::owners::name_of(&own).unwrap();
    let (record, checkpoint) =
        (Record { own, ..records()[0].clone() }, Checkpoint { borrowed_bytes: 9, ..checkpoint() });
    let rows = [encode(&RecordRow::from(&record)), encode(&CheckpointRow::from(&checkpoint))];
    assert_eq!((rows::record(&rows[0]), rows::checkpoint(&rows[1])), (Ok(record), Ok(checkpoint)));
    insta::assert_snapshot!([line("name", &name), line("record", &rows[0]), line("checkpoint", &rows[1])].join("\n"));
}

#[test]
fn a_checkpoint_says_that_the_journal_is_sealed() {
    let checkpoint = Checkpoint { is_sealed: true, ..checkpoint() };
    insta::assert_snapshot!(row(
        "checkpoint",
        &checkpoint,
        encode(&CheckpointRow::from(&checkpoint)),
        rows::checkpoint
    ));
}

#[test]
fn a_checkpoint_names_its_drives_and_a_label_its_folder() {
    use crate::{
        disk::{DriveNumber, Label, Owner},
        model::{KnownDrive, KnownDrives},
    };
    let number = DriveNumber(2);
    let drive = KnownDrive {
        id: Some(3),
        path: "/hdd".into(),
        capacity_bytes: 4,
        next_file: 5,
        scrub_from: 7,
        is_ahead: true,
        ..KnownDrive::new(number)
    };
    let checkpoint = Checkpoint { drives: Some(KnownDrives { folder: 1, drives: vec![drive] }), ..checkpoint() };
    let file = SegmentRow::new(SegmentId::cold(number, 4), 8192, 4096, 0).sealed(true);
    let label = Label { id: 3, owner: Some(Owner { folder: 1, number }) };
    let own = Slot::new(Place::blocks([(SegmentId::cold(number, 4), 1, 2)]), 8);
    let record = Record { own, ..records()[0].clone() };
    let lines = [
        row("checkpoint", &checkpoint, encode(&CheckpointRow::from(&checkpoint)), rows::checkpoint),
        row("file", &file, encode(&file), |bytes| super::decode(bytes)),
        row("label", &label, encode(&label), |bytes| super::decode(bytes)),
        row("record", &record, encode(&RecordRow::from(&record)), rows::record),
    ];
    insta::assert_snapshot!(lines.join("\n"));
}

#[test]
fn a_later_format_is_refused_by_name() {
    let error = rows::checkpoint(&encode(&(3u16, "whatever it holds"))).unwrap_err();
    assert!(error.to_string().starts_with("the data is in format 3"), "{error}");
}

#[test]
fn a_note_takes_no_more_than_is_allowed_for_it() {
    let Blob { version, .. } = blob(u64::from(u32::MAX - 5000));
    let version = Version { boot: BootId(u64::MAX), serial: version.serial << 8 };
    let extent = Extent::between(SegmentId { number: u32::MAX, ..SORTED }, 1 << 29, 1 << 30);
    let fingerprint = Fingerprint { size_bytes: u32::MAX, checksum: u64::MAX };
    let value = Some(Placed { version, fingerprint, place: Place(Site::Extents(vec![extent; 100].into())) });
    let entry = Entry {
        position: Position { term: Term(u64::MAX), index: LogIndex::MAX },
        command: vec![0; 70_000].into(),
        value,
    };
    let note = Note::Entry { range: RangeId(u64::MAX), commit: LogIndex::MAX, entry };
    let batch = |notes| Batch {
        number: u64::MAX,
        synced: u64::MAX,
        notes,
        annex: None,
        blobs_hash: Some(u64::MAX),
        checkpoint: Some(u64::MAX),
        seeds: Vec::new(),
    };
    let len_bytes = |notes| batch(notes).encode(0).len() as u64;
    assert!(len_bytes(vec![note.clone(); 30]) <= super::header::len_bytes([&note; 30].into_iter(), 0));
    let allowed_bytes = super::header::most_bytes(&note) + 100 * super::header::EXTENT_BYTES;
    assert!(len_bytes(vec![note]) - len_bytes(Vec::new()) <= allowed_bytes);
}
