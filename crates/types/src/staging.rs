//! How a copy takes its source's [rows](Row): it *stages* them where no reader looks, and later *installs* them. Format 7.
//!
//! Invariant: neither takes effect in a range that has been fenced since its *ticket*, a point of the copy, was taken.

use crate::{
    Fingerprint, Form, Guard, Item, Key, LATEST_UNIX_MS, MAX_VALUE_BYTES, Mirrored, Order, PIECES, Point, Row, Sketch,
    Span, Stamp, Stamps, Value, format,
};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// Stages one row of a key, in place of any that is staged there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Stage {
    /// What the ticket has for the key.
    #[n(0)]
    pub ticket: Stamp,
    #[n(1)]
    pub round: u64,
    /// `None` for the current value.
    #[n(2)]
    pub order: Option<Order>,
    /// `None` stages its removal.
    #[n(3)]
    pub row: Option<Row>,
    /// With `None`, a value shares the blobs of a row that has its version.
    #[cbor(n(4), decode_with = "format::strict")]
    pub content: Option<Content>,
    /// For a large value's manifest.
    #[n(5)]
    pub guard: Option<Box<Guard>>,
}

/// A value's bytes, on their way to a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Content {
    #[n(0)]
    pub blob: Value,
    /// Of the value that the blob gives.
    #[n(1)]
    pub fingerprint: Fingerprint,
    #[n(2)]
    pub packing: Packing,
    /// What the source calls a delta's base, or else this blob. With it, the copy stores the blob as it is.
    #[n(3)]
    pub base: Option<Mirrored>,
}

/// A [`Form`], without the names that only its own cluster knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Packing {
    #[n(0)]
    Plain,
    #[n(1)]
    Compressed,
    #[n(2)]
    Delta {
        /// Zero if the source has made it only for the journey, from a value with a tail.
        #[n(0)]
        spent_bytes: u32,
        #[n(1)]
        sketch: Option<Sketch>,
    },
}

/// What an item has while it is staged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Staging {
    #[n(0)]
    pub round: u64,
    /// It is empty, and installing it removes the row in its place.
    #[n(1)]
    pub is_removal: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("no key has a row with this order, size, date or attributes")]
pub struct BadRow;

impl Content {
    /// The copy encodes it against the key's nearest row.
    pub fn whole(value: Value) -> Self {
        Self { fingerprint: value.fingerprint(), blob: value, packing: Packing::Plain, base: None }
    }

    /// For an item with no tail, and its own blob.
    pub fn stored(item: &Item, blob: Value) -> Self {
        assert!(item.tail.is_none(), "the blob of {item:?} is not all of its value");
        let packing = match item.form {
            Form::Plain | Form::Sketched { .. } | Form::Rewritten { compressed: false, .. } => Packing::Plain,
            Form::Compressed { .. } | Form::Rewritten { compressed: true, .. } => Packing::Compressed,
            Form::Delta { spent_bytes, sketch, .. } => Packing::Delta { spent_bytes, sketch },
        };
        Self { blob, fingerprint: item.fingerprint, packing, base: Some(Mirrored::with_base(item.base_version())) }
    }

    /// For a whole blob that is not what the source stores.
    pub fn unnamed(self) -> Self {
        Self { base: None, ..self }
    }

    pub fn is_delta(&self) -> bool {
        matches!(self.packing, Packing::Delta { .. })
    }

    /// Whether the source stores just this blob. Otherwise the copy finds a form of its own, from the key's other rows.
    pub fn is_as_stored(&self) -> bool {
        self.base.is_some() && !matches!(self.packing, Packing::Delta { spent_bytes: 0, .. })
    }
}

impl Stage {
    /// Whether writes could have made it. Check one from outside before any work is done on it.
    pub fn check(&self, now: crate::ClusterTime) -> Result<(), BadRow> {
        let is_marker = self.order.is_some_and(|order| order.is_marker);
        let is_sound = |row: &Row| {
            row.replaced_unix_ms.is_some() == self.order.is_some()
                && row.replaced_unix_ms.max(Some(row.modified_unix_ms)) <= Some(LATEST_UNIX_MS)
                && row.attributes.could_be_stored()
                && !row.attributes.contains_key(PIECES)
                && (!is_marker || row.size_bytes == 0)
        };
        let fits_row = |content: &Content| {
            let size_bytes = content.fingerprint.size_bytes;
            self.row.as_ref().is_some_and(|row| !is_marker && row.size_bytes == u64::from(size_bytes))
                && size_bytes.max(content.blob.fingerprint().size_bytes) as usize <= MAX_VALUE_BYTES
                && (content.base.is_some() || !content.is_delta())
        };
        let has_place = self.order.is_none_or(|order| order.stamp <= Order::greatest_at(now));
        let is_good = has_place && self.row.iter().all(is_sound) && self.content.iter().all(fits_row);
        is_good.then_some(()).ok_or(BadRow)
    }

    /// Whether it is stored best, or at all, only once that row of the same key has been staged.
    pub fn builds_on(&self, earlier: &Self) -> bool {
        let (Some(own), Some(other)) = (&self.content, &earlier.content) else {
            return self.order == earlier.order;
        };
        let is_made_from_it = !other.is_delta() || (other.is_as_stored() && !own.is_as_stored());
        self.order == earlier.order
            || own.base.is_none()
            || (own.is_delta() && own.base == other.base && is_made_from_it)
    }
}

/// One step in installing or dropping the staged rows of a span.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Install {
    /// Of clients' keys.
    #[n(0)]
    pub span: Span,
    /// Where in the index the step begins.
    #[n(1)]
    pub from: Key,
    #[n(2)]
    pub ticket: Point,
    #[n(3)]
    pub installing: Installing,
}

/// What becomes of a key's staged rows. One entry takes them all, unless they are thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Installing {
    /// Those of this round and earlier ones are installed.
    #[n(0)]
    UpTo(#[n(0)] u64),
    /// The same if the key has no row. Otherwise they are dropped.
    #[n(1)]
    IfAbsent {
        #[n(0)]
        round: u64,
        /// What a point had for the range before any of them was staged.
        #[n(1)]
        since: Stamp,
    },
    #[n(2)]
    Drop,
    /// A purge drops those outside all copies. A restore that was killed may have left them.
    #[n(3)]
    Purge,
}

/// How a step has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Installed {
    #[n(0)]
    Step {
        /// Those whose rows it has installed, or for [`Installing::Drop`], dropped.
        #[n(0)]
        keys: u64,
        #[n(1)]
        next: Key,
    },
    /// Its range has been fenced. Nothing changed.
    #[n(1)]
    Stale,
    /// For [`Installing::IfAbsent`]. A purge or a forced recovery may have taken some of its rows. Nothing changed.
    #[n(2)]
    Lost,
}

impl Install {
    pub fn new(span: Span, ticket: Point, installing: Installing) -> Self {
        Self { from: span.start.clone(), span, ticket, installing }
    }

    /// The part of the index that is left.
    pub fn rest(&self) -> Span {
        self.span.with_histories().from(&self.from)
    }

    /// The next step, unless that was the last.
    pub fn after(self, next: Key) -> Option<Self> {
        Some(Self { from: next, ..self }).filter(|install| !install.rest().is_empty())
    }
}

impl Installing {
    pub fn takes(self, staged: Staging) -> bool {
        match self {
            Self::UpTo(round) | Self::IfAbsent { round, .. } => staged.round <= round,
            Self::Drop | Self::Purge => true,
        }
    }

    pub fn only_drops(self) -> bool {
        matches!(self, Self::Drop | Self::Purge)
    }

    /// Whether the range may no longer have all the rows that it is for.
    pub fn has_lost_rows(self, stamps: &Stamps) -> bool {
        matches!(self, Self::IfAbsent { since, .. } if since < stamps.staged_horizon())
    }
}

impl Item {
    /// If it is a [staged row](Key::is_staged_row).
    pub fn staged(&self) -> Option<Staging> {
        self.versioning().staged
    }
}
