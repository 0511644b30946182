//! The record: one [`Operation`] for each request. Gets and scans that failed say nothing, so leave them out.

use crate::Link;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Operation {
    /// Only for reports.
    pub client: u32,
    /// No later than the request left.
    pub sent_us: u64,
    /// No earlier than the answer came, or the client gave up. For a scan, its first page.
    pub answered_us: u64,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    Write(Write),
    Get {
        key: String,
        found: Option<Seen>,
    },
    Scan(Scan),
    /// Record it [with its parts](Operation::with_parts).
    Batch(Batch),
}

/// One attempt. Those that share an idempotency key must have the same parts, unless they were refused.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub parts: Vec<Part>,
    pub idempotency_key: Option<String>,
    pub outcome: BatchOutcome,
}

/// What a batch does to one key. A copy or a move has two, and must name its source's version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub key: String,
    pub effect: Effect,
    pub condition: Condition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Effect {
    /// As a [`Write`]'s body.
    Store(Body),
    Delete,
    Check,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BatchOutcome {
    /// With a version for each part that stores.
    Applied(Vec<Option<String>>),
    /// This part ended as a write that changes nothing does.
    Failed {
        part: usize,
        outcome: Outcome,
    },
    Refused,
    Unknown,
}

/// One attempt. Record each retry as well.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Write {
    pub key: String,
    /// `None` deletes. For edits to a version, the value that they make of it. For an append, what it adds.
    pub body: Option<Body>,
    pub condition: Condition,
    pub idempotency_key: Option<String>,
    pub outcome: Outcome,
}

/// Stands for a value's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Body {
    pub size_bytes: u64,
    pub checksum: u64,
}

impl Body {
    pub fn of(bytes: &[u8]) -> Self {
        Self { size_bytes: bytes.len() as u64, checksum: oncekv_types::checksum(bytes) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    Always,
    /// `If-None-Match: *`.
    Absent,
    /// `If-Match`, with a version that was seen before this request was sent.
    Version(String),
    /// Marks an append, which needs a value but no version.
    Present,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Stored {
        version: String,
    },
    Deleted,
    /// 412.
    ConditionFailed {
        current: Option<String>,
    },
    /// 404, for an append.
    NotFound,
    /// 400, for edits that reach beyond the version that they name.
    OutOfRange,
    /// 422.
    IdempotencyMismatch,
    /// Certainly not applied: 429, 503, 507, or a connection that was never made.
    Refused,
    /// 504, or no answer. It may take effect at any later time.
    Unknown,
}

/// A value, as a read gave it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen {
    pub version: String,
    pub size_bytes: u64,
    /// As in [`Body`]. `None` if the bytes were not read.
    pub checksum: Option<u64>,
    /// Those that the bytes end with. `None` if the bytes were not read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub appends: Option<Vec<Link>>,
}

impl Seen {
    pub fn with_bytes(version: String, bytes: &[u8]) -> Self {
        let Body { size_bytes, checksum } = Body::of(bytes);
        Self { version, size_bytes, checksum: Some(checksum), appends: Some(Link::all_in(bytes)) }
    }
}

/// A scan with all the pages that were read of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scan {
    pub span: Span,
    /// Folds the keys that have this after the span's prefix, or anywhere if the span is not a prefix.
    pub delimiter: Option<String>,
    pub entries: Vec<Entry>,
    /// False if it was abandoned or failed part way. It then speaks only for the keys up to its last entry.
    pub complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Span {
    Prefix(String),
    /// `end` is excluded.
    Between {
        start: String,
        end: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Entry {
    Item {
        key: String,
        seen: Seen,
    },
    /// With its closing delimiter.
    Folder(String),
}

impl Entry {
    pub fn name(&self) -> &str {
        match self {
            Self::Item { key: name, .. } | Self::Folder(name) => name,
        }
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "[client {}, {}..{} us: ", self.client, self.sent_us, self.answered_us)?;
        match &self.action {
            Action::Write(write) => write!(f, "{write:?}]"),
            Action::Batch(batch) => write!(f, "{batch:?}]"),
            Action::Get { key, found } => write!(f, "get {key:?} gave {found:?}]"),
            Action::Scan(scan) => write!(f, "scan of {:?} gave {} entries]", scan.span, scan.entries.len()),
        }
    }
}
