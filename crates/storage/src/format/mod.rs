//! Every byte that storage writes, other than blobs: the journal's [`header`]s and the index's [`rows`].
//!
//! An index key is a table's tag, then its own bytes, with numbers in big-endian order. Values are CBOR.
//!
//! | Tag | Key | Value |
//! |---|---|---|
//! | 0 | a [`LostSpan`](crate::disk::LostSpan) | nothing: rows there may be missing or out of date |
//! | `c` | | the last checkpoint |
//! | `g` | range | its durable vote and unapplied entries |
//! | `k` | key | its item, and where its blobs are |
//! | `l` | any | the node's records of moves |
//! | `m` | key | nothing: one of its blobs waits for repair |
//! | `n` | any | the node's own state |
//! | `o` | any | the node's intents and decisions of open batches |
//! | `p` | any | the node's flags on bundles of pieces |
//! | `q` | key | the node's tombstone for it |
//! | `r` | any | the node's receipts for idempotent writes |
//! | `s` | segment | its size, and how much of it is live |
//! | `t` | segment, offset, checksum, key | the length of a shared blob, of which the key is an [owner](crate::owners) |
//! | `u` | segment, offset | a row of `x` whose item was lost, while its blocks are kept |
//! | `v` | | spares: dropped entries whose blobs may still be wanted |
//! | `x` | segment, offset | a live extent's length, and its key |
//! | `y` | segment, offset, key | only during a salvage: the length of an extent that the key's item has |
//!
//! Tables `m`, `s`, `t` and `x` can be worked out from `k`.

#[cfg(test)]
mod golden;
pub mod header;
mod place;
pub mod rows;
mod scope;

pub use scope::Scope;

use crate::{
    Result,
    disk::{DiskError, SegmentId},
};
use minicbor::{Decode, Decoder};
use oncekv_types::{Item, Stamp, Tombstone};

/// The version of the journal's and the index's contents.
pub const FORMAT: u16 = 2;

#[derive(Clone, Copy)]
pub enum Table {
    Lost = crate::disk::LostSpan::TAG as isize,
    Checkpoint = b'c' as isize,
    Logs = b'g' as isize,
    Items = b'k' as isize,
    Moves = b'l' as isize,
    Damaged = b'm' as isize,
    Node = b'n' as isize,
    /// These three follow the node's state. So while they are empty, damage that spans them costs no more for that.
    Intents = b'o' as isize,
    DirtyBundles = b'p' as isize,
    Tombstones = b'q' as isize,
    Receipts = b'r' as isize,
    Segments = b's' as isize,
    Owners = b't' as isize,
    Unlisted = b'u' as isize,
    Spares = b'v' as isize,
    EndedBatches = b'w' as isize,
    Extents = b'x' as isize,
    Claims = b'y' as isize,
}

/// The tables that storage keeps for the node. It reads only a tombstone's stamp. Their keys never begin with `0xff`.
#[derive(Clone, Copy, Debug)]
pub enum NodeTable {
    State,
    Intents,
    DirtyBundles,
    Tombstones,
    Receipts,
    Moves,
    EndedBatches,
}

impl From<NodeTable> for Table {
    fn from(table: NodeTable) -> Self {
        match table {
            NodeTable::State => Self::Node,
            NodeTable::Intents => Self::Intents,
            NodeTable::DirtyBundles => Self::DirtyBundles,
            NodeTable::Tombstones => Self::Tombstones,
            NodeTable::Receipts => Self::Receipts,
            NodeTable::Moves => Self::Moves,
            NodeTable::EndedBatches => Self::EndedBatches,
        }
    }
}

impl Table {
    pub fn key(self, rest: &[u8]) -> bytes::Bytes {
        [&[self as u8], rest].concat().into()
    }
}

/// That of an item's or a tombstone's row, and zero for any other. A row that can't be read must not be passed over, and so
/// has the greatest.
pub fn stamp_of(key: &[u8], row: &[u8]) -> Stamp {
    let mut decoder = Decoder::new(row);
    let stamp = match key.first() {
        Some(&tag) if tag == Table::Items as u8 => decoder.array().and_then(|_| Item::decode_stamp(&mut decoder)),
        Some(&tag) if tag == Table::Tombstones as u8 => decoder.decode().map(|tombstone: Tombstone| tombstone.stamp),
        _ => Ok(Stamp(0)),
    };
    stamp.unwrap_or(Stamp(u64::MAX))
}

pub fn extent_key(segment: SegmentId, offset_bytes: u32) -> [u8; 8] {
    (u64::from(segment.number) << 32 | u64::from(offset_bytes)).to_be_bytes()
}

/// The segment's number, and the offset.
pub fn split_extent_key(key: &[u8]) -> (u32, u32) {
    let both = number(key);
    ((both >> 32) as u32, both as u32)
}

/// The number that a key of up to eight bytes spells.
pub fn number(key: &[u8]) -> u64 {
    key.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

/// The bytes have passed a checksum, so a failure here is no damage.
pub fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Result<T> {
    oncekv_types::format::decode(bytes).map_err(|error| DiskError::Malformed(error.to_string()))
}
