//! The index's rows. A key is a tag, then its own bytes, in which numbers are big-endian.

use crate::{
    Entry, Error, Log, decode,
    vocabulary::{Descriptor, Fingerprint, Item, NodeInfo, Position, Unique, via},
};
use bytes::Bytes;
use oncekv_types::{self as today, Epoch, Key, RangeId, ReplicaId};
use serde::Deserialize;

#[expect(clippy::large_enum_variant, reason = "each is converted as soon as it is read")]
pub enum Row {
    /// It comes first.
    Checkpoint(Checkpoint),
    Log(RangeId, Log),
    Item {
        key: Key,
        item: today::Item,
        place: Place,
        needs_repair: bool,
    },
    /// With its last known epoch.
    Peer(today::NodeInfo, Epoch),
    Replica(Replica),
    /// The least id that a new replica of the range may have on this node.
    Tombstone(RangeId, ReplicaId),
    Receipt(Bytes, oncekv_wire::Receipt),
    /// Dropped entries whose values may still be wanted.
    Spares(Vec<Entry>),
}

impl Row {
    /// `None` for a row that follows from the items: a damaged key's mark, a segment's account, or an extent.
    pub fn parse(key: &[u8], value: &[u8]) -> Result<Option<Self>, Error> {
        let number = |bytes: &[u8]| bytes.try_into().map(u64::from_be_bytes).map_err(|_| Error::DeserializeBadEncoding);
        Ok(Some(match key {
            [b'c'] => Self::Checkpoint(decode(value)?),
            [b'g', range @ ..] => Self::Log(RangeId(number(range)?), decode(value)?),
            [b'k', key @ ..] => {
                let (item, place, needs_repair): (Item, _, _) = decode(value)?;
                Self::Item { key: Key::from_raw(key), item: item.into(), place, needs_repair }
            }
            [b'n', b'p', ..] => {
                let (info, epoch): (NodeInfo, _) = decode(value)?;
                Self::Peer(info.into(), Epoch(epoch))
            }
            [b'n', b'r', ..] => Self::Replica(decode(value)?),
            [b'n', b't', range @ ..] => Self::Tombstone(RangeId(number(range)?), ReplicaId(decode(value)?)),
            [b'r', key @ ..] => Self::Receipt(Bytes::copy_from_slice(key), decode::<Receipt>(value)?.into()),
            [b'v'] => Self::Spares(decode(value)?),
            [b'm' | b's' | b'x', ..] => return Ok(None),
            _ => return Err(Error::DeserializeBadEncoding),
        }))
    }
}

#[derive(Default, Deserialize)]
pub struct Checkpoint {
    _format: u16,
    pub number: u64,
    pub(crate) epoch: u64,
    pub(crate) salt: u64,
    _journal_bytes: u64,
    /// The last batch that it covers.
    pub(crate) batch: u64,
}

/// Where the node keeps a value.
#[derive(Deserialize)]
pub enum Place {
    Nowhere,
    Inline(Bytes),
    Blocks(Vec<Extent>),
}

#[derive(Clone, Copy, Deserialize)]
pub struct Extent {
    pub segment: u32,
    /// Whether the file is `NNNNNNNN.sorted`, and not `NNNNNNNN.log`.
    pub sorted: bool,
    pub start: u32,
    pub blocks: u32,
}

#[derive(Debug, Deserialize)]
pub struct Replica {
    pub replica: u64,
    #[serde(deserialize_with = "via::<RangeState, _, _>")]
    pub state: oncekv_wire::RangeState,
    pub holding: Holding,
    pub count: Count,
}

#[derive(Debug, Deserialize)]
pub enum Holding {
    Nothing,
    Partial,
    Whole,
}

#[derive(Debug, Deserialize)]
pub struct Count {
    pub keys: i64,
    pub bytes: i64,
    pub estimated: bool,
}

#[derive(Deserialize)]
struct RangeState {
    range: Descriptor,
    applied: Position,
    merge: Merge,
}

#[derive(Deserialize)]
enum Merge {
    None,
    Absorbing(Descriptor),
    Frozen(Position),
}

impl From<RangeState> for oncekv_wire::RangeState {
    fn from(RangeState { range, applied, merge }: RangeState) -> Self {
        let merge = match merge {
            Merge::None => oncekv_wire::Merge::None,
            Merge::Absorbing(right) => oncekv_wire::Merge::Absorbing(right.into()),
            Merge::Frozen(at) => oncekv_wire::Merge::Frozen(at.into()),
        };
        Self { range: range.into(), applied: applied.into(), stamps: Default::default(), merge }
    }
}

#[derive(Deserialize)]
struct Receipt {
    body: Option<Fingerprint>,
    outcome: Outcome,
    aged: bool,
}

#[derive(Deserialize)]
enum Outcome {
    Stored { version: Unique, modified_unix_ms: u64 },
    Deleted,
    ConditionFailed { current: Option<Unique> },
    IdempotencyMismatch,
}

impl From<Receipt> for oncekv_wire::Receipt {
    fn from(Receipt { body, outcome, aged }: Receipt) -> Self {
        let outcome = match outcome {
            Outcome::Stored { version, modified_unix_ms } => {
                today::Outcome::Stored { version: version.into(), modified_unix_ms, is_kept: None }
            }
            Outcome::Deleted => today::Outcome::Deleted,
            Outcome::ConditionFailed { current } => {
                today::Outcome::ConditionFailed { current: current.map(Into::into) }
            }
            Outcome::IdempotencyMismatch => today::Outcome::IdempotencyMismatch,
        };
        Self { body: body.map(Into::into), aged, ..Self::new(outcome) }
    }
}
