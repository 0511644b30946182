//! Keeps an old copy of a cluster's only node from harming the cluster that has since grown from it.
//!
//! Such a copy knows no peer, so behind a cut it can't be told from a single node that has rebooted, and it serves. Its
//! ranges then have the ids of the real ones, and generations that say nothing about them.
//!
//! Invariant: only a node that is alone adds a step to its lineage. It stores each new epoch before it acts in it, and a
//! random growth before it lets another node in. So of two lineages of one history, one has the other's last step.
//!
//! Releases before 0.4.0 add no steps, and drop the lineage. So it proves nothing until format 4 is active, which *seals*
//! it. By then every member has it, as links hand it on, and the format spreads only over links.
//!
//! A lineage that may have been dropped is *outweighed* by one that has grown or is sealed. The node with the latter then
//! goes by its records of members: see `peers/kinship.rs`.

#[cfg(test)]
mod histories;

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Epoch, FolderId, Format, Formats};

/// A copy from more reboots ago than this is taken for another history.
const KEPT_EPOCHS: usize = 32;
/// Begins a lineage that is sealed while it is empty.
const ROOT: Step = Step::Growth(0);

/// The bits of a step's number that are those of the folder that took it.
const FOLDER: u64 = u64::MAX << 32;

/// A number for a step of this folder.
pub fn step_number(folder: FolderId, random: u64) -> u64 {
    folder.0 & FOLDER | random & !FOLDER
}

/// Each has a [number](step_number), so no two are alike.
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
    /// They have parted, or may have, and nothing shows which should go on.
    Apart,
}

impl Lineage {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// As it stands in a cluster with these formats.
    pub fn at(mut self, formats: Formats) -> Self {
        self.is_sealed |= formats.active >= Format::FOURTH;
        if self.is_sealed && self.is_empty() {
            self.steps.push(ROOT);
        }
        self
    }

    /// Whether its last step is one that a node took alone.
    pub fn ends_alone(&self) -> bool {
        matches!(self.steps.last(), Some(Step::Alone(..)))
    }

    /// For a sole founder: whether it has run, and has never let another node in.
    pub fn has_never_grown(&self) -> bool {
        self.ends_alone() && self.growths().iter().all(|&step| step == ROOT)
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

    /// Whether a caller of [`Kinship::OneHistory`] spares a lone node that step, so that it catches up. A folder that has
    /// served alone with no step to show for it may have gone on from where the caller's side left it.
    pub fn is_spared_by(&self, caller: &Self) -> bool {
        self.ends_alone() || !caller.is_sealed
    }

    /// What it must become before a node that is alone hands out its charter. The joiner may run a release with no lineage.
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

    /// Whether it goes on from the one that any node with none gets as format 4 becomes active.
    pub fn begins_at_root(&self) -> bool {
        self.steps.first() == Some(&ROOT)
    }

    fn with_growth(&self, number: u64) -> Self {
        Self { steps: [&self.steps[..], &[Step::Growth(number)]].concat(), is_sealed: self.is_sealed }
    }

    fn covers(&self, other: &Self) -> bool {
        other.steps.last().is_none_or(|last| self.steps.contains(last))
    }

    fn continues(&self, other: &Self) -> bool {
        if other.is_empty() {
            // It may be a member that an earlier release has run on. But it may as well be of a cluster that grew under
            // such a release, before a copy began this lineage.
            return self.begins_at_root() || !(self.is_sealed || self.ends_alone());
        }
        // This side may have begun its next epoch on a copy, while the other went on in the last.
        let may_have_gone_on = |pair: &[Step]| matches!(pair, [last @ Step::Alone(..), Step::Alone(..)] if other.steps.last() == Some(last));
        self.covers(other) && !(self.is_sealed && self.steps.windows(2).any(may_have_gone_on))
    }

    fn outgrows(&self, other: &Self) -> bool {
        let (own, theirs) = (self.growths(), other.growths());
        self.is_sealed && other.ends_alone() && own.len() > theirs.len() && own.starts_with(&theirs)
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

    /// Whether the [`Kinship`] proves nothing, as an earlier release may have dropped a lineage. The other node may then
    /// be a member as well as one of another history.
    pub fn outweighs(&self, other: &Self) -> bool {
        match self.kinship(other) {
            Kinship::OneHistory => other.is_empty() && !self.is_empty() && !self.begins_at_root(),
            Kinship::Apart => self.is_sealed && !other.is_sealed,
            Kinship::Outgrown | Kinship::Outgrows => false,
        }
    }

    /// Whether that folder has run alone in neither lineage. Two histories have no other folder in common than such a one.
    pub fn shows_no_step_of(&self, other: &Self, folder: FolderId) -> bool {
        let is_its = |&(Step::Alone(_, number) | Step::Growth(number)): &Step| (number ^ folder.0) & FOLDER == 0;
        !self.steps.iter().chain(&other.steps).any(is_its)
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
        let founded = Lineage::default().at(Formats::at(Format::FOURTH));
        let grown = then_alone(founded.clone(), [1]).before_a_join(7).unwrap();
        assert_eq!((then_alone(grown.clone(), [1]).with_epoch(Epoch(1), 2), grown.before_a_join(8)), (None, None));
        let rebooted = then_alone(grown.clone(), 2..=100);
        assert_eq!(rebooted, then_alone(founded.with_growth(7), 69..=100));
        assert_eq!(rebooted.kinship(&grown), Kinship::OneHistory);
    }
}
