//! Keeps an old copy of a cluster's only node from harming the cluster that has since grown from it.
//!
//! Such a copy knows no peer, so behind a cut it can't be told from a single node that has rebooted, and it serves. Its
//! ranges then have the ids of the real ones, and generations that say nothing about them.
//!
//! Invariant: a founder that is alone stores each of its epochs before it acts in it, and stores that it is alone no
//! more before it hands out its charter. So all nodes of a cluster have the founder's last list, and a folder whose last
//! epoch is not in that list has a history of its own.
//!
//! Releases before 0.4.0 keep no list, so a node without one proves nothing: it may be of the cluster that has grown from
//! this folder, or one that this folder has outlived.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::Epoch;

/// A copy from more reboots ago than this is taken for another history.
const KEPT_EPOCHS: usize = 32;

/// Empty if the cluster had several founders, or grew in a release before 0.4.0. Those releases also drop it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Lineage {
    /// In which the founder ran alone, the latest last.
    #[n(0)]
    epochs: Vec<Epoch>,
    /// Another node has it too, so it can no longer change.
    #[n(1)]
    shared: bool,
    /// It was begun in a cluster that had shrunk to one node, so nodes without a lineage are part of its past.
    #[cbor(n(2), default, skip_if = "std::ops::Not::not")]
    late: bool,
}

impl Lineage {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether its folder has run, and has met no other node of its cluster since the lineage began.
    pub fn is_alone(&self) -> bool {
        !self.epochs.is_empty() && !self.shared
    }

    /// What it must become before a founder that knows no peer acts in this epoch, unless it may do so already.
    pub fn with_epoch(&self, epoch: Epoch, had_fellows: bool) -> Option<Self> {
        let kept = &self.epochs[self.epochs.len().saturating_sub(KEPT_EPOCHS - 1)..];
        let is_due = !self.shared && self.epochs.last() != Some(&epoch);
        let late = if self.is_empty() { had_fellows } else { self.late };
        is_due.then(|| Self { epochs: [kept, &[epoch]].concat(), shared: false, late })
    }

    pub fn shared(self) -> Self {
        Self { shared: !self.epochs.is_empty(), ..self }
    }

    /// Whether two nodes with one cluster id have one history. If not, or if that is in doubt, they must not link.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let is_within = |old: &Self, new: &Self| old.epochs.last().is_some_and(|last| new.epochs.contains(last));
        match (self.is_alone(), other.is_alone()) {
            (true, _) if other.is_empty() => self.late,
            (true, _) => other.shared && is_within(self, other),
            (_, true) => self.is_empty() || is_within(other, self),
            _ => self.is_empty() || other.is_empty() || self == other,
        }
    }

    /// Whether `other` proves that the cluster has grown, and that this folder has since run by itself.
    pub fn is_branch_of(&self, other: &Self) -> bool {
        // A late one may have been begun by a node that joined without one, and has outlived the founder.
        let has_same_root = !self.late || self.epochs.iter().any(|epoch| other.epochs.contains(epoch));
        self.is_alone() && other.shared && has_same_root && !self.agrees_with(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alone_in(epochs: impl IntoIterator<Item = u64>) -> Lineage {
        epochs.into_iter().fold(Lineage::default(), |lineage, epoch| lineage.with_epoch(Epoch(epoch), false).unwrap())
    }

    #[test]
    fn a_copy_agrees_with_its_cluster_until_it_has_run_by_itself() {
        let cluster = alone_in([1, 2]).shared();
        let both_ways = |copy: Lineage| [copy.agrees_with(&cluster), cluster.agrees_with(&copy)];
        assert_eq!([alone_in([1]), alone_in([1, 2]), cluster.clone(), alone_in([])].map(both_ways), [[true; 2]; 4]);
        let own_histories =
            [alone_in([1, 3]), alone_in([1, 2, 3]), alone_in([1, 2, 3]).shared(), alone_in([1]).shared()];
        assert_eq!(own_histories.map(both_ways), [[false; 2]; 4]);
        assert!(!alone_in([1]).agrees_with(&Lineage::default()));
    }

    #[test]
    fn it_grows_once_in_each_epoch_within_a_limit_and_never_once_shared() {
        assert_eq!(alone_in([1]).with_epoch(Epoch(1), false), None);
        assert_eq!(alone_in([1]).shared().with_epoch(Epoch(2), false), None);
        assert_eq!(alone_in(1..=100), alone_in(69..=100));
    }
}
