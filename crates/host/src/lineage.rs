//! Keeps an old copy of a cluster's only node from harming the cluster that has since grown from it.
//!
//! Such a copy knows no peer, so behind a cut it can't be told from a single node that has rebooted, and it serves. Its
//! ranges then have the ids of the real ones, and generations that say nothing about them.
//!
//! Invariant: only a node that is alone adds a step to its lineage. It stores each new epoch before it acts in it, and a
//! random growth before it lets another node in. So of two lineages of one history, one has the other's last step.
//!
//! A folder that has no step begins at the root, as all do in a cluster that grew before format 4.

#[cfg(test)]
mod histories;

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::Epoch;

/// A copy from more reboots ago than this is taken for another history.
const KEPT_EPOCHS: usize = 32;
const ROOT: Step = Step::Growth(0);

/// Each has a random number, so no two are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
enum Step {
    #[n(0)]
    Alone(#[n(0)] Epoch, #[n(1)] u64),
    #[n(1)]
    Growth(#[n(0)] u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Lineage {
    #[cbor(n(0), decode_with = "oncekv_types::format::strict")]
    steps: Vec<Step>,
    /// Release 0.4.0 trusts a lineage only if this is set.
    #[n(1)]
    is_sealed: bool,
}

/// How a node stands to another with the same cluster id. Only those with one history may link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    OneHistory,
    /// Since the two parted, this one has only run alone, and the other's side has grown.
    Outgrown,
    /// The reverse.
    Outgrows,
    /// They have parted, and nothing shows which should go on.
    Apart,
}

impl Lineage {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// As it stands for a folder that is in a cluster.
    pub fn sealed(mut self) -> Self {
        self.is_sealed = true;
        if self.is_empty() {
            self.steps.push(ROOT);
        }
        self
    }

    /// For a folder from before format 4. `alone_in` is the epoch of a node that is alone, and so may be an old copy. With
    /// no step of its own it would begin at the root, and pass for one history with the cluster that grew from it.
    pub fn raised(mut self, alone_in: Option<Epoch>, number: u64) -> Self {
        if self.is_empty() {
            self.steps.extend(alone_in.map(|epoch| Step::Alone(epoch, number)));
        }
        self.sealed()
    }

    /// Whether its last step is one that a node took alone.
    pub fn ends_alone(&self) -> bool {
        matches!(self.steps.last(), Some(Step::Alone(..)))
    }

    /// For a sole founder: whether it has run, and has never let another node in.
    pub fn has_never_grown(&self) -> bool {
        self.ends_alone() && self.times_grown() == 0
    }

    /// From one node.
    pub fn times_grown(&self) -> usize {
        self.growths().iter().filter(|&&step| step != ROOT).count()
    }

    fn growths(&self) -> Vec<Step> {
        self.steps.iter().copied().filter(|step| matches!(step, Step::Growth(_))).collect()
    }

    /// What it must become before a node that is alone acts in this epoch, unless it may do so already.
    pub fn with_epoch(&self, epoch: Epoch, number: u64) -> Option<Self> {
        if matches!(self.steps.last(), Some(&Step::Alone(last, _)) if last == epoch) {
            return None;
        }
        let mut next = self.clone();
        if self.steps.len() - self.growths().len() >= KEPT_EPOCHS {
            next.steps.remove(self.steps.iter().position(|step| matches!(step, Step::Alone(..)))?);
        }
        next.steps.push(Step::Alone(epoch, number));
        Some(next)
    }

    /// What it must become before a node that is alone hands out its charter.
    pub fn before_a_join(&self, number: u64) -> Option<Self> {
        self.ends_alone().then(|| self.with_growth(number))
    }

    /// What it must become before its node links with another of [`Kinship::OneHistory`].
    pub fn before_a_link(&self, other: &Self, is_alone: bool, number: u64) -> Option<Self> {
        if !other.ends_alone() && !self.covers(other) {
            return Some(Self { steps: other.steps.clone(), is_sealed: self.is_sealed });
        }
        is_alone.then(|| self.with_growth(number))
    }

    fn with_growth(&self, number: u64) -> Self {
        Self { steps: [&self.steps[..], &[Step::Growth(number)]].concat(), is_sealed: self.is_sealed }
    }

    fn covers(&self, other: &Self) -> bool {
        other.steps.last().is_none_or(|last| self.steps.contains(last))
    }

    fn continues(&self, other: &Self) -> bool {
        // This side may have begun its next epoch on a copy, while the other went on in the last.
        let may_have_gone_on = |pair: &[Step]| matches!(pair, [last @ Step::Alone(..), Step::Alone(..)] if other.steps.last() == Some(last));
        self.covers(other) && !self.steps.windows(2).any(may_have_gone_on)
    }

    fn outgrows(&self, other: &Self) -> bool {
        let (own, theirs) = (self.growths(), other.growths());
        other.ends_alone() && own.len() > theirs.len() && own.starts_with(&theirs)
    }

    pub fn kinship(&self, other: &Self) -> Kinship {
        if self.continues(other) || other.continues(self) {
            Kinship::OneHistory
        } else if other.outgrows(self) {
            Kinship::Outgrown
        } else if self.outgrows(other) {
            Kinship::Outgrows
        } else {
            Kinship::Apart
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn then_alone(lineage: Lineage, epochs: impl IntoIterator<Item = u64>) -> Lineage {
        epochs.into_iter().fold(lineage, |lineage, epoch| lineage.with_epoch(Epoch(epoch), epoch).unwrap())
    }

    #[test]
    fn it_takes_each_epoch_once_and_keeps_only_the_latest_but_every_growth() {
        let founded = Lineage::default().sealed();
        let grown = then_alone(founded.clone(), [1]).before_a_join(7).unwrap();
        assert_eq!((then_alone(grown.clone(), [1]).with_epoch(Epoch(1), 2), grown.before_a_join(8)), (None, None));
        let rebooted = then_alone(grown.clone(), 2..=100);
        assert_eq!(rebooted, then_alone(founded.with_growth(7), 69..=100));
        assert_eq!(rebooted.kinship(&grown), Kinship::OneHistory);
    }
}
