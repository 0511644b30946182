//! Finds the followers that are gaining on this node, over all the ranges that it leads. Writes don't wait for those.
//!
//! All ranges' entries take one line to a follower. While that works off an outage, each range by itself moves in fits.

use super::Replica;
use crate::env::{Env, credits::Rates};
use oncekv_types::NodeId;
use std::collections::BTreeMap;

/// Each tick, so that about two seconds count.
const FADE: f64 = 0.95;
/// It must take this many entries for each that is committed. One that only just keeps pace would never be near again.
const LEAST_GAIN: f64 = 1.1;

/// The entries that each has lately taken, and those that were committed meanwhile.
#[derive(Default)]
pub struct Gains(BTreeMap<NodeId, (f64, f64)>);

impl Gains {
    /// Call each tick, for each range that it leads.
    pub fn count(&mut self, replica: &mut Replica, env: &Env) {
        for at in 0..replica.range().members.len() {
            let node = replica.range().members[at].node;
            if let Some((taken, committed)) = replica.group.take_progress(node, &env.peers) {
                let sums = self.0.entry(node).or_default();
                *sums = (sums.0 + taken as f64, sums.1 + committed as f64);
            }
        }
    }

    pub fn rates(&self, node: NodeId) -> Option<Rates> {
        let &(taken, committed) = self.0.get(&node)?;
        Some(Rates { taken: taken * (1.0 - FADE), committed: committed * (1.0 - FADE) })
    }

    /// Ends the tick, and returns those that are gaining.
    pub fn take_gaining(&mut self) -> Vec<NodeId> {
        self.0.retain(|_, (taken, committed)| {
            (*taken, *committed) = (*taken * FADE, *committed * FADE);
            *taken + *committed >= 1.0
        });
        self.0.iter().filter(|(_, (taken, committed))| *taken > LEAST_GAIN * committed).map(|(&node, _)| node).collect()
    }
}
