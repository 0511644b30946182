//! Reads format 1's index: a manifest of runs, whose tables `lsm-tree` 3.1 wrote.
//!
//! A table starts with its data blocks, so they are read in order and the rest is ignored. Numbers are little-endian.
//!
//! | Bytes of a block | |
//! |---|---|
//! | 4, 1 | `LSM\x03`, and its type: zero for data |
//! | 16 | XXH3-128 of the body |
//! | 4, 4 | The body's length, and its length once LZ4 has expanded it |
//! | 4 | The low bytes of the XXH3-128 of all this |
//! | The rest | The body: entries, then a byte of 255, then tables for searching it |

use crate::Row;
use bytes::Bytes;
use itertools::Itertools;
use serde::Deserialize;
use std::{
    fs::File,
    io::{self, BufReader, ErrorKind, Read},
    path::{Path, PathBuf},
};
use xxhash_rust::xxh3::xxh3_128;

/// Every so many entries, one has its key in full. The others share a prefix with that one.
const RESTART_INTERVAL: usize = 16;

/// `index/manifest.a` and `index/manifest.b` hold a `Vec` of these, newest first.
#[derive(Clone, Deserialize)]
pub struct Run {
    /// Keys below this no longer count here.
    floor: Vec<u8>,
    /// Each one's number, length, and a checksum of its end.
    tables: Vec<(u64, u64, u64)>,
}

/// A key, and its value or else a tombstone.
type Entry = (Bytes, Option<Bytes>);

/// The live rows, in key order. An error ends them.
pub fn rows(folder: &Path, runs: &[Run]) -> impl Iterator<Item = io::Result<Row>> + use<> {
    pairs(folder, runs)
        .filter_map(|pair| pair.and_then(|(key, value)| Row::parse(&key, &value).map_err(crate::invalid)).transpose())
}

fn pairs(folder: &Path, runs: &[Run]) -> impl Iterator<Item = io::Result<(Bytes, Bytes)>> + use<> {
    let run = |(age, run): (usize, &Run)| {
        let paths = run.tables.iter().map(|(number, ..)| folder.join(format!("{number:08}.table"))).collect_vec();
        let (entries, floor) = (paths.into_iter().flat_map(blocks).flatten_ok(), run.floor.clone());
        entries.filter_ok(move |(key, _)| **key >= *floor).map(move |entry| (entry, age))
    };
    (runs.iter().enumerate().map(run).collect_vec().into_iter())
        .kmerge_by(|left, right| match (left, right) {
            ((Ok((left, _)), left_age), (Ok((right, _)), right_age)) => (left, left_age) < (right, right_age),
            ((left, _), (right, _)) => left.is_err() && right.is_ok(),
        })
        .map(|(entry, _)| entry)
        .take_while_inclusive(Result::is_ok)
        .dedup_by(|left, right| matches!((left, right), (Ok((left, _)), Ok((right, _))) if left == right))
        .filter_map_ok(|(key, value)| Some((key, value?)))
}

fn blocks(path: PathBuf) -> impl Iterator<Item = io::Result<Vec<Entry>>> {
    let mut reader = None;
    std::iter::from_fn(move || {
        let mut next = || match &mut reader {
            Some(reader) => next_block(reader),
            None => next_block(reader.insert(BufReader::with_capacity(256 << 10, File::open(&path)?))),
        };
        next().map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))).transpose()
    })
}

/// `None` after the last data block.
fn next_block(reader: &mut impl Read) -> io::Result<Option<Vec<Entry>>> {
    let damaged = || io::Error::new(ErrorKind::InvalidData, "a block is damaged");
    let mut header = [0; 33];
    reader.read_exact(&mut header)?;
    if header[..4] != *b"LSM\x03" || header[29..] != xxh3_128(&header[..29]).to_le_bytes()[..4] {
        return Err(damaged());
    }
    if header[4] != 0 {
        return Ok(None);
    }
    let length = |at: usize| u32::from_le_bytes([0, 1, 2, 3].map(|byte| header[at + byte])) as usize;
    let mut body = vec![0; length(21)];
    reader.read_exact(&mut body)?;
    if header[5..21] != xxh3_128(&body).to_le_bytes() {
        return Err(damaged());
    }
    let body = lz4_flex::block::decompress(&body, length(25)).ok();
    body.and_then(|body| entries(&body)).map(Some).ok_or_else(damaged)
}

/// An entry is its type, a sequence number, the length that it shares (but for a restart), the rest of its key, and
/// (but for a tombstone) its value. Numbers are varints, and bytes follow their length, both as in `postcard`.
fn entries(mut body: &[u8]) -> Option<Vec<Entry>> {
    fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
        *bytes = rest;
        Some(value)
    }
    let (mut entries, mut restart) = (Vec::new(), &[][..]);
    loop {
        let is_value = match take::<u8>(&mut body)? {
            0 => true,
            1 => false,
            kind => return (kind == 255).then_some(entries),
        };
        take::<u64>(&mut body)?;
        let key = if entries.len().is_multiple_of(RESTART_INTERVAL) {
            restart = take(&mut body)?;
            restart.to_vec()
        } else {
            [restart.get(..take::<u16>(&mut body)?.into())?, take(&mut body)?].concat()
        };
        let value = if is_value { Some(Bytes::copy_from_slice(take(&mut body)?)) } else { None };
        entries.push((key.into(), value));
    }
}
