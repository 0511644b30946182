//! The commands with which a copy [stages and installs](oncekv_types::Stage) its source's rows. Format 7.

use crate::Put;
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Blob, Fingerprint, Installing, Key, Mirrored, Row, Stamp, format};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct StageCommand {
    #[n(0)]
    pub ticket: Stamp,
    #[n(1)]
    pub round: u64,
    /// `None` stages a removal.
    #[n(2)]
    pub row: Option<Row>,
    /// Only its fingerprint and its form count.
    #[cbor(n(3), decode_with = "format::strict")]
    pub put: Option<Put>,
    /// What the source calls the put's base, or its blob.
    #[n(4)]
    pub base: Option<Mirrored>,
    /// Another row of the key, which has the base of a delta. Without a put it lends all its blobs, and without an edit its tail too.
    #[n(5)]
    pub lender: Option<Key>,
    #[n(6)]
    pub edit: Option<RowEdit>,
}

/// Gives a row's value from the [formed](oncekv_types::Item::formed) value of its lender.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct RowEdit {
    /// The lender's own.
    #[n(0)]
    pub blob: Blob,
    #[cbor(n(1), with = "format::bytes")]
    pub patch: Bytes,
    /// Of the row's value.
    #[n(2)]
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct InstallCommand {
    /// The least that its ticket has for any of the keys.
    #[n(0)]
    pub ticket: Stamp,
    #[n(1)]
    pub installing: Installing,
    /// Clients' keys.
    #[n(2)]
    pub keys: Vec<Key>,
    /// The most that it writes to an index. A follower may get it before it has applied the rows.
    #[n(3)]
    pub row_bytes: u64,
}
