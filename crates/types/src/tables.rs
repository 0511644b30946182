//! The small tables, such as the access keys, of which every node keeps a copy.

use crate::{BootId, Epoch, NodeId, Version, checksum, format};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt};

/// The attribute that orders a table's changes. Format 1 has none, which reads as 0.
pub const SERIAL: &str = "serial";

/// The least serial of a change in that era of the system range. The lower bits have the microseconds, until the year 2112.
pub fn first_serial_of(era: u64) -> u64 {
    const TIME_BITS: u32 = 52;
    era.min(u64::MAX >> TIME_BITS) << TIME_BITS
}

/// The least serial of a change at this time. It leaves room in the first era, as one of the next would never count as undone.
pub fn serial_at(unix_time: std::time::Duration) -> u64 {
    unix_time.as_micros().min((first_serial_of(1) - (1 << 40)).into()) as u64
}

/// Stands for the name of a table, or of a record in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct NameHash(#[n(0)] u64);

impl NameHash {
    pub fn of(name: &str) -> Self {
        Self(checksum(name.as_bytes()))
    }
}

/// A table as it was after some change.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct TableCopy {
    #[n(0)]
    pub table: NameHash,
    /// Rises with each change of the table.
    #[n(1)]
    pub serial: u64,
    /// Of the value that holds the table. `None` if there is none yet.
    #[n(2)]
    pub version: Option<Version>,
    #[n(3)]
    pub records: BTreeSet<NameHash>,
    /// That value. It may hold secrets.
    #[cbor(n(4), with = "format::bytes")]
    pub bytes: Bytes,
    /// `None` from release 0.2.0, which neither writes nor reads them.
    #[n(5)]
    pub vouchers: Option<Vouchers>,
}

/// Stands for one epoch of a node, since two processes with one name, folder or address could each count for one side of a
/// cut. No two have an epoch at once: it passes only to a process that has locked the machine's witness after the last.
/// Before format 5 it stands for the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct Voucher(#[n(0)] u64);

impl Voucher {
    /// The bits that come from the name. The others tell its epochs apart.
    const NAME: u64 = u64::MAX << 32;

    pub fn of(node: NodeId, epoch: Epoch) -> Self {
        Self(node.0 & Self::NAME | epoch.0 & !Self::NAME)
    }

    /// Holds a node's place in a list, and stands for no process.
    pub fn without_epoch(self) -> Self {
        Self(self.0 & Self::NAME)
    }

    /// Whether it only holds a place. Nobody can vouch in that.
    pub fn is_vacant(self) -> bool {
        self == self.without_epoch()
    }

    pub fn named(node: NodeId) -> Self {
        Self(node.0)
    }
}

/// The nodes of which half can confirm that a copy is current.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Vouchers {
    #[n(0)]
    pub current: BTreeSet<Voucher>,
    /// The list before that, for as long as half of it may know no other.
    #[n(1)]
    pub former: Option<BTreeSet<Voucher>>,
}

impl TableCopy {
    /// Whether the record has been removed since the permit was given.
    pub fn voids(&self, permit: &Permit) -> bool {
        self.table == permit.table && self.serial > permit.serial && !self.records.contains(&permit.record)
    }
}

impl fmt::Debug for TableCopy {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "<{} records after change {}>", self.records.len(), self.serial)
    }
}

/// The record that allows a write, such as an access key, and the copy of its table that it was found in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Permit {
    #[n(0)]
    pub table: NameHash,
    #[n(1)]
    pub serial: u64,
    #[n(2)]
    pub record: NameHash,
    /// Format 7. Whose share of a busy cluster the write takes, if not the record's.
    #[n(3)]
    pub tenant: Option<NameHash>,
}

impl Permit {
    /// For a write that no record allows, so that it only names its tenant.
    pub fn irrevocable(tenant: NameHash) -> Self {
        Self { table: NameHash::of(""), serial: 0, record: tenant, tenant: Some(tenant) }
    }

    pub fn is_revocable(&self) -> bool {
        self.tenant.is_none_or(|tenant| *self != Self::irrevocable(tenant))
    }
}

/// What one node has of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct TableReport {
    #[n(0)]
    pub serial: u64,
    /// As a leader, it has writes under way whose permits its copy voids.
    #[n(1)]
    pub finishing: bool,
    /// Only if it is newer than the asker's.
    #[n(2)]
    pub copy: Option<Box<TableCopy>>,
    /// `None` from release 0.4.0.
    #[n(3)]
    pub process: Option<Box<ReportingProcess>>,
}

/// Who gave a [`TableReport`]. A process goes by the `boot` in the ids of its calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct ReportingProcess {
    #[n(0)]
    pub id: BootId,
    #[n(1)]
    pub voucher: Voucher,
    /// The processes that may still hold a lease which this one has helped to give.
    #[n(2)]
    pub callers: BTreeSet<BootId>,
    /// Of the values that it has stored, for the date of a new rule. `None` from release 0.5.0.
    #[n(3)]
    pub latest_date_unix_ms: Option<u64>,
}

#[test]
fn no_clock_takes_a_serial_into_the_next_era() {
    assert!(serial_at(std::time::Duration::from_secs(200 * 365 * 86_400)) < first_serial_of(1));
}
