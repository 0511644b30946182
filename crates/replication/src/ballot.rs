//! What a replica must never forget, besides its log. It is written whole whenever any of it changes.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Epoch, Position, ReplicaId, Term};
use oncekv_wire::{Incarnation, Incarnations};

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Ballot {
    #[n(0)]
    pub replica: ReplicaId,
    #[n(1)]
    pub term: Term,
    #[n(2)]
    pub vote: u64,
    /// It supports no candidate whose log ends before this, itself included.
    #[n(3)]
    pub floor: Position,
    /// The latest entry that a peer has reported as committed. The floor is never below it.
    #[n(4)]
    pub proven: Position,
    /// It is in doubt unless its node is still in this epoch.
    #[n(5)]
    pub cleared: Epoch,
    #[n(6)]
    pub incarnations: Incarnations,
    #[n(7)]
    pub parked: Option<Parked>,
    /// Set while it has a gap because it began empty, in the place of a disk that may have acknowledged entries.
    #[n(8)]
    pub emptied: Option<bool>,
    /// Another disk has asked to act as this replica, since this one was last out of doubt. An earlier release ignores it.
    #[cbor(n(9), default, skip_if = "oncekv_types::format::is_default")]
    pub has_had_successor: bool,
}

impl Ballot {
    /// Notes that its replica begins with nothing, on a node in this `epoch`. If the member was `born` on another folder,
    /// whatever that one acknowledged is lost.
    pub fn begin_empty(&mut self, born: Epoch, epoch: Epoch) {
        if !born.shares_folder_with(epoch) {
            self.emptied = Some(true);
        }
    }
}

/// Left by a replica that stopped cleanly while a voter was down. It lets one other voter vouch for the disk, once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Parked {
    /// The voter that may vouch.
    #[n(0)]
    pub trustee: ReplicaId,
    /// Taken as the replica stopped, and never used to act.
    #[n(1)]
    pub incarnation: Incarnation,
    /// The end of the log at that time.
    #[n(2)]
    pub last: Position,
    /// Format 4. The voter that could have been the trustee too, had it been up. It stands in once the trustee has released the replica.
    #[n(3)]
    pub deputy: Option<ReplicaId>,
}
