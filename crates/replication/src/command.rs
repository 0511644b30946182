//! What a range's log holds. Applying a command depends on nothing but the log before it.

use bytes::Bytes;
use oncekv_types::{
    Attributes, Condition, Descriptor, Epoch, Fingerprint, Key, Member, NodeId, Position, RangeId, Span, Unique,
};
use serde::{Deserialize, Serialize};

/// A command with a `generation` does nothing unless the range's descriptor still has that one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// First, so that its tag can be read without decoding.
    Reconfigure {
        generation: u64,
        members: Vec<Member>,
    },
    Write(WriteCommand),
    /// Does nothing. Once it is applied, so is everything proposed before it.
    Barrier,
    /// `epochs` are the members' nodes', as the leader knew them beforehand.
    Split {
        generation: u64,
        at: Key,
        right: RangeId,
        epochs: Vec<(NodeId, Epoch)>,
    },
    /// The first step of a merge, in the lower range. It then neither splits nor changes members.
    Intend {
        generation: u64,
        right: Descriptor,
    },
    /// The second, in the upper range. It can't be undone.
    Freeze {
        generation: u64,
    },
    /// The last, in the lower range.
    Absorb {
        generation: u64,
        frozen: Position,
    },
    /// The upper range changed before it could be frozen.
    Abandon {
        generation: u64,
    },
    /// Removes the next receipts that are aged, and ages the others.
    Age {
        generation: u64,
        from: Bytes,
    },
    /// Has each replica read the span, as of this entry.
    Check(Span),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCommand {
    pub key: Key,
    /// `None` deletes.
    pub put: Option<Put>,
    pub condition: Condition,
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Put {
    pub fingerprint: Fingerprint,
    pub unix_ms: u64,
    pub attributes: Attributes,
}

/// An entry's contents. Bytes after them are ignored, which leaves a later release room for new fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub command: Command,
    /// For a put, this is its version.
    pub id: Unique,
}

impl Proposal {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("commands always serialise").into_boxed_slice().into()
    }

    /// `None` for the empty entry that a new leader appends.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        // Every entry has passed a checksum, so one that can't be read must not be skipped.
        (!bytes.is_empty()).then(|| postcard::from_bytes(bytes).expect("the entry is from a later release"))
    }

    pub(crate) fn reconfigures(bytes: &[u8]) -> bool {
        bytes.first() == Some(&0)
    }
}
