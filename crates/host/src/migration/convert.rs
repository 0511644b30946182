//! Reads format 1's index and journal through, and writes what they hold to a new index, a piece at a time.

use crate::{
    disk::INDEX,
    errors::{if_present, read_error},
    files::real,
    twin::Twin,
};
use oncekv_format1::{self as old, Row};
use oncekv_index::Index;
use oncekv_node::{Imported, SavedReplica};
use oncekv_storage::{
    Place, Result,
    disk::{BLOCK_BYTES, DiskError, FileId, SegmentId, SegmentKind, Witness},
    import::Import,
    log::{Entry, GroupLog, Placed},
};
use oncekv_types::{Key, LogIndex, NodeInfo, ReplicaId, Space, Span, Value};
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

/// The memory that changes may take before they are committed.
const PIECE_BYTES: u64 = 32 << 20;
const CACHE_BYTES: u64 = 8 << 20;
const NEWS_EVERY: Duration = Duration::from_secs(10);

pub struct Converted {
    /// `None` unless the old one proved the folder current.
    pub witness: Option<Witness>,
    pub peers: Vec<NodeInfo>,
    pub keys: u64,
}

pub fn index(folder: &Path, new_index: &Path, witness: Option<old::Witness>) -> Result<Converted> {
    let mut rows = rows(&folder.join(INDEX))?.peekable();
    let (mut checkpoint, mut logs) = (old::Checkpoint::default(), old::Logs::new());
    while let Some(row) = rows.next_if(|row| matches!(row, Err(_) | Ok(Row::Checkpoint(_) | Row::Log(..)))) {
        match row? {
            Row::Checkpoint(found) => checkpoint = found,
            Row::Log(range, log) => _ = logs.insert(range, log),
            _ => unreachable!("only those were taken"),
        }
    }
    let journal = folder.join(FileId::Journal.to_string());
    let bytes = if_present(fs::read(&journal)).map_err(|error| read_error(journal.display(), error))?;
    let replayed = checkpoint.replay(&bytes.unwrap_or_default(), witness, &mut logs, |value| secure(folder, value));
    let replayed = replayed.map_err(|error| failure(&journal, error))?;

    Index::create_if_absent(real(), new_index)?;
    let index = Index::open(real(), new_index, CACHE_BYTES)?;
    let mut import = Import::new(replayed.epoch.unwrap_or_default(), checkpoint.number, replayed.batch);
    if replayed.damaged {
        import.note_lost_batches();
    }
    for (range, old::Log { ballot, commit, entries }) in logs {
        import.group(
            range,
            &GroupLog { ballot, commit: LogIndex(commit), entries: entries.into_iter().map(entry).collect() },
        );
    }
    let (mut converted, mut told) = (Converted { witness: None, peers: Vec::new(), keys: 0 }, Instant::now());
    for row in rows {
        take(row?, &mut import, &mut converted);
        if import.pending_bytes() >= PIECE_BYTES {
            index.commit(&import.take_changes())?;
            if told.elapsed() >= NEWS_EVERY {
                tracing::info!(keys = converted.keys, "still converting the index");
                told = Instant::now();
            }
        }
    }
    let (changes, witness) = import.finish();
    index.commit(&changes)?;
    Ok(Converted { witness: replayed.epoch.map(|_| witness), ..converted })
}

fn rows(index: &Path) -> Result<impl Iterator<Item = Result<Row>> + use<>> {
    let manifest = Twin::new(real(), index, "manifest").read().map_err(|error| read_error(index.display(), error))?;
    let runs: Vec<old::Run> = manifest
        .and_then(|bytes| old::decode(&bytes).ok())
        .ok_or_else(|| DiskError::IndexDamaged(format!("{} has no whole manifest", index.display()).into()))?;
    let index = index.to_owned();
    Ok(old::rows(&index, &runs).map(move |row| row.map_err(|error| failure(&index, error))))
}

fn failure(path: &Path, error: io::Error) -> DiskError {
    match error.kind() {
        ErrorKind::InvalidData => DiskError::Unreadable(format!("{}: {error}", path.display()).into()),
        _ => read_error(path.display(), error),
    }
}

fn take(row: Row, import: &mut Import, converted: &mut Converted) {
    match row {
        Row::Checkpoint(_) | Row::Log(..) => unreachable!("their keys sort first"),
        Row::Item { key, item, place: stored, needs_repair } => {
            converted.keys += 1;
            import.item(&key, item, place(stored), needs_repair);
        }
        Row::Peer(info, epoch) => {
            converted.peers.push(info.clone());
            Imported::Peer(info, epoch).add_to(import);
        }
        Row::Replica(old::Replica { replica, state, holding, count: old::Count { keys, bytes, estimated } }) => {
            let (id, complete) = (ReplicaId(replica), matches!(holding, old::Holding::Whole));
            // Format 1 did not count internal keys apart, so a range that may have any is counted again.
            let estimated = estimated || state.range.span.overlaps(&Span::prefix(Key::new(Space::Internal, "")));
            let (stored_bytes, internal_keys) = (bytes, 0);
            Imported::Replica(SavedReplica {
                stopped_by: None,
                log_end: None,
                id,
                state,
                complete,
                keys,
                bytes,
                stored_bytes,
                internal_keys,
                estimated,
            })
            .add_to(import);
        }
        Row::Tombstone(range, least_next) => Imported::Tombstone(range, least_next).add_to(import),
        Row::Receipt(key, receipt) => Imported::Receipt(key, receipt).add_to(import),
        Row::Spares(spares) => spares.into_iter().for_each(|spare| import.spare(entry(spare))),
    }
}

fn entry(old::Entry { position, command, value }: old::Entry) -> Entry {
    let placed =
        |old::Placed { version, fingerprint, place: stored }| Placed { version, fingerprint, place: place(stored) };
    Entry { position, command, value: value.map(placed) }
}

fn place(stored: old::Place) -> Place {
    match stored {
        old::Place::Nowhere => Place::default(),
        old::Place::Inline(bytes) => Place::inline(bytes),
        old::Place::Blocks(extents) => Place::blocks(extents.iter().map(|it| (segment(it), it.start, it.blocks))),
    }
}

fn segment(extent: &old::Extent) -> SegmentId {
    SegmentId { number: extent.segment, kind: if extent.sorted { SegmentKind::Sorted } else { SegmentKind::Log } }
}

/// Whether the value is whole on the disk. If so, it is durable now.
fn secure(folder: &Path, value: &old::Placed) -> io::Result<bool> {
    let old::Place::Blocks(extents) = &value.place else { return Ok(true) };
    let mut bytes = Vec::new();
    for extent in extents {
        let path = folder.join(FileId::Segment(segment(extent)).to_string());
        let Some(file) = if_present(File::open(path))? else { return Ok(false) };
        let mut piece = vec![0; extent.blocks as usize * BLOCK_BYTES as usize];
        match file.read_exact_at(&mut piece, u64::from(extent.start) * BLOCK_BYTES) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(false),
            read => read.and_then(|()| file.sync_data())?,
        }
        bytes.extend(piece);
    }
    bytes.truncate(value.fingerprint.size_bytes as usize);
    Ok(Value::checked(bytes.into(), value.fingerprint).is_some())
}
