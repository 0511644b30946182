//! What the index holds. A key is a table's tag, then its own bytes; a value is `postcard`.
//!
//! | Tag | Key | Value |
//! |---|---|---|
//! | `c` | | the last checkpoint |
//! | `g` | range | its durable vote and unapplied entries |
//! | `k` | key | its item, and where its value is |
//! | `m` | key | nothing: its value waits for repair |
//! | `n` | any | the node's own state |
//! | `r` | any | the node's receipts for idempotent writes |
//! | `s` | segment | its live blocks |
//! | `v` | | spares: dropped entries whose values may still be wanted |
//! | `x` | segment, first block | a live extent's length, and its key |

use crate::{Result, disk::DiskError};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// The version of the journal's and the index's contents.
pub const FORMAT: u16 = 1;

#[derive(Clone, Copy)]
pub enum Table {
    Checkpoint = b'c' as isize,
    Logs = b'g' as isize,
    Items = b'k' as isize,
    Damaged = b'm' as isize,
    Node = b'n' as isize,
    Receipts = b'r' as isize,
    Segments = b's' as isize,
    Spares = b'v' as isize,
    Extents = b'x' as isize,
}

/// The tables that storage keeps for the node, without looking inside. Their keys never begin with `0xff`.
#[derive(Clone, Copy, Debug)]
pub enum Shelf {
    Node,
    Receipts,
}

impl From<Shelf> for Table {
    fn from(shelf: Shelf) -> Self {
        match shelf {
            Shelf::Node => Self::Node,
            Shelf::Receipts => Self::Receipts,
        }
    }
}

impl Table {
    pub fn key(self, rest: &[u8]) -> Bytes {
        [&[self as u8], rest].concat().into()
    }
}

pub fn extent_key(segment: u32, start: u32) -> [u8; 8] {
    (u64::from(segment) << 32 | u64::from(start)).to_be_bytes()
}

/// The number that a key of up to eight bytes spells.
pub fn number(key: &[u8]) -> u64 {
    key.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("our records always serialise").into()
}

/// Ignores bytes after the record, which leaves a later release room for new fields.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| DiskError::IndexDamaged(format!("a {} can't be read: {error}", std::any::type_name::<T>())))
}
