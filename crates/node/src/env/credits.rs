//! Leaves a follower that has fallen behind a part of its disk to catch up with, while writes saturate all the disks.
//!
//! Holding writes back for some ticks, range by range, doesn't do that: a fixed crowd fills the disks in the other ticks, and
//! through other ranges. So each write then takes one of the credits that the follower earns by taking entries.

use oncekv_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// For each entry that the follower takes. So it makes up a second in about three.
const CREDIT: f64 = 0.7;
/// A follower has fallen behind once it has trailed for so many ticks.
const TRAILS_TICKS: u32 = 15;
/// Credits begin only for one that takes this part of what is committed, and end if it falls to the next. Other rules deal with a slow one.
const LEAST_PART: f64 = 0.6;
const LEAST_LATER_PART: f64 = 0.3;

/// In each tick lately, over all the ranges that this node leads.
#[derive(Clone, Copy)]
pub struct Rates {
    /// The entries that one follower has taken.
    pub taken: f64,
    /// Those that were committed in its ranges.
    pub committed: f64,
}

struct Account {
    credits: f64,
    /// What was committed in a tick before there were any.
    committed_before: f64,
}

#[derive(Default)]
pub struct Credits {
    /// For how many ticks each voter has not kept up in some range.
    trailing: BTreeMap<NodeId, u32>,
    accounts: BTreeMap<NodeId, Account>,
}

impl Credits {
    /// `rates` gives none for a follower that writes must not wait for.
    pub fn on_tick(&mut self, trailing: BTreeSet<NodeId>, rates: impl Fn(NodeId) -> Option<Rates>, is_saturated: bool) {
        self.trailing = trailing.into_iter().map(|node| (node, self.trailing.get(&node).unwrap_or(&0) + 1)).collect();
        let mut old = std::mem::take(&mut self.accounts);
        for (&node, &ticks) in &self.trailing {
            let Some(Rates { taken, committed }) = rates(node) else { continue };
            let may_begin = is_saturated && ticks >= TRAILS_TICKS && taken >= LEAST_PART * committed;
            let new = may_begin.then_some(Account { credits: 0.0, committed_before: committed });
            let account = old.remove(&node).or(new).filter(|it| taken > LEAST_LATER_PART * it.committed_before);
            if let Some(account) = account {
                let credits = account.credits.min(CREDIT * taken) + CREDIT * taken;
                self.accounts.insert(node, Account { credits, ..account });
            }
        }
    }

    /// `follows` says whether a node follows the log of the write's range. One that copies the range takes none of its entries.
    pub fn allow_write(&self, follows: impl Fn(NodeId) -> bool) -> bool {
        self.accounts.iter().all(|(&node, account)| account.credits > 0.0 || !follows(node))
    }

    pub fn on_write(&mut self, follows: impl Fn(NodeId) -> bool) {
        let accounts = self.accounts.iter_mut().filter(|&(&node, _)| follows(node));
        accounts.for_each(|(_, account)| account.credits -= 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 writes pass in the last tick, after the follower has trailed and taken so many entries in each.
    fn passed(taken: &[f64], is_saturated: bool) -> usize {
        let (mut credits, mut passed) = (Credits::default(), 0);
        for &taken in taken {
            credits.on_tick([NodeId(1)].into(), |_| Some(Rates { taken, committed: 100.0 }), is_saturated);
            passed = 0;
            while passed < 100 && credits.allow_write(|_| true) {
                credits.on_write(|_| true);
                passed += 1;
            }
            assert!(credits.allow_write(|node| node != NodeId(1)));
        }
        passed
    }

    #[test]
    fn writes_wait_only_on_saturated_disks_for_a_follower_that_has_trailed_for_long_and_is_not_slow() {
        assert_eq!(passed(&[100.0; 20], true), 70);
        assert_eq!(passed(&[100.0; 20], false), 100);
        assert_eq!(passed(&[100.0; 10], true), 100);
        assert_eq!(passed(&[50.0; 20], true), 100);
        assert_eq!(passed(&[[100.0; 20], [20.0; 20]].concat(), true), 100);
    }
}
