//! Tells apart the disks and processes that have acted as one replica, and orders them.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Epoch, Few, ReplicaId};
use std::cmp::Ordering;

/// A stretch of a replica's life in which it has forgotten nothing. The default is before any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode, CborLen)]
pub struct Incarnation {
    #[n(0)]
    number: u64,
    /// The epoch of the node that took the number. `None` if two did, and then neither may keep it.
    #[n(1)]
    holder: Option<Epoch>,
    /// Format 4. Of one that was taken to park: the voter that may vouch for the disk, until it gives that up.
    #[n(2)]
    trustee: Option<ReplicaId>,
}

impl Incarnation {
    /// For a replica that has never been in doubt.
    pub fn first(epoch: Epoch) -> Self {
        Self { number: 1, holder: Some(epoch), trustee: None }
    }

    /// Later than this one, and than any first one.
    pub fn next(self, epoch: Epoch) -> Self {
        Self { number: self.number.max(1).saturating_add(1), holder: Some(epoch), trustee: None }
    }

    pub fn entrusted_to(self, trustee: Option<ReplicaId>) -> Self {
        Self { trustee, ..self }
    }

    pub fn trustee(self) -> Option<ReplicaId> {
        self.trustee
    }

    /// Later than this one, if that has a trustee, and earlier than the next.
    pub fn released(self) -> Self {
        self.entrusted_to(None)
    }

    pub fn is_held_by(self, epoch: Epoch) -> bool {
        self.holder == Some(epoch)
    }

    /// Whether another copy of the folder that is in this epoch may have taken it.
    pub fn may_be_held_by_copy_of(self, epoch: Epoch) -> bool {
        self.holder.is_none_or(|holder| holder != epoch && holder.shares_folder_with(epoch))
    }

    /// So far ahead that no number of starts takes another disk past it.
    pub fn leapt(self) -> Self {
        Self { number: self.number.saturating_add(1 << 20), ..self }
    }

    /// What someone who has heard of both knows.
    pub fn join(self, other: Self) -> Self {
        match self.number.cmp(&other.number) {
            Ordering::Less => other,
            Ordering::Equal if self.holder != other.holder => Self { holder: None, ..self.released() },
            Ordering::Equal if self != other => self.released(),
            Ordering::Equal | Ordering::Greater => self,
        }
    }
}

/// The latest known incarnation of each replica of a range, in the order of their ids.
///
/// Every message has a copy, so three are kept in line.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct Incarnations(Few<(ReplicaId, Incarnation), 3>);

impl Incarnations {
    pub fn of(&self, replica: ReplicaId) -> Incarnation {
        self.iter().find(|(id, _)| *id == replica).map(|(_, incarnation)| incarnation).unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReplicaId, Incarnation)> {
        self.0.iter().copied()
    }

    /// Takes note of an incarnation. If that is news, returns the one that was known before.
    pub fn learn(&mut self, replica: ReplicaId, incarnation: Incarnation) -> Option<Incarnation> {
        let before = self.of(replica);
        let after = Some(before.join(incarnation)).filter(|&after| after != before)?;
        self.retain(|id| id != replica);
        let at = self.0.partition_point(|(id, _)| *id < replica);
        self.0.insert(at, (replica, after));
        Some(before)
    }

    pub fn retain(&mut self, keep: impl Fn(ReplicaId) -> bool) {
        self.0.retain(|(id, _)| keep(*id));
    }
}
