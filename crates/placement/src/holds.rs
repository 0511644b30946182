//! Keeps a repair from beginning while the operator has paused it, or its node's zone is lost.
//!
//! A zone mostly comes back, and then has to fetch only what it has missed. To rebuild it elsewhere moves a third of all
//! data twice, and may not fit. So that is the operator's choice.

use crate::{Settings, node::Node};
use oncekv_types::Moment;
use std::collections::{BTreeMap, BTreeSet};

/// What the operator has said, as the system range has it.
#[derive(Clone, Debug, Default)]
pub struct RepairMarks {
    pub is_paused: bool,
    /// The zones that may be rebuilt, though they are lost.
    pub approved_zones: BTreeSet<String>,
}

#[derive(Default)]
pub(crate) struct Holds {
    pub marks: RepairMarks,
    lost_zones: BTreeSet<String>,
}

/// The hosts of one zone.
#[derive(Default)]
struct Hosts {
    all: BTreeSet<usize>,
    up: BTreeSet<usize>,
}

impl Hosts {
    /// One host's loss is an ordinary repair, even if it is a zone by itself.
    fn are_lost(&self) -> bool {
        let down = self.all.len() - self.up.len();
        down >= 2 && down > self.up.len()
    }
}

impl Holds {
    /// Call it each tick, once the cluster's format has the marks.
    pub fn apply(&mut self, nodes: &mut [Node], now: Moment, settings: &Settings) {
        self.lost_zones = lost_zones(nodes, now, settings);
        for node in nodes {
            let waits_for_zone = node.info.as_ref().is_some_and(|info| self.awaits_approval(&info.zone));
            let is_approved = node.info.as_ref().is_some_and(|info| self.marks.approved_zones.contains(&info.zone));
            node.is_held = self.marks.is_paused || waits_for_zone;
            node.is_zone_given_up = is_approved;
            if is_approved {
                node.zone_lost_at = Moment::default();
            } else if waits_for_zone {
                node.zone_lost_at = now;
            }
        }
    }

    fn awaits_approval(&self, zone: &str) -> bool {
        self.lost_zones.contains(zone) && !self.marks.approved_zones.contains(zone)
    }

    pub fn waiting_zones(&self) -> Vec<String> {
        self.lost_zones.iter().filter(|zone| self.awaits_approval(zone)).cloned().collect()
    }

    /// Approvals that have served their turn. Were they kept, the zone's next loss would not wait.
    pub fn spent_approvals(&self) -> impl Iterator<Item = &String> {
        self.marks.approved_zones.difference(&self.lost_zones)
    }
}

/// A node that is being drained, or is down and has been rebuilt, no longer counts.
fn lost_zones(nodes: &[Node], now: Moment, settings: &Settings) -> BTreeSet<String> {
    let mut zones = BTreeMap::<&String, Hosts>::new();
    for node in nodes.iter().filter(|node| !node.draining) {
        let is_up = now - node.heard < settings.down_after && !node.stays_stalled(now, settings);
        if let Some(info) = node.info.as_ref().filter(|_| is_up || node.holds.count + node.shedding.count > 0) {
            let hosts = zones.entry(&info.zone).or_default();
            hosts.all.insert(node.host);
            hosts.up.extend(is_up.then_some(node.host));
        }
    }
    let has_several = zones.len() > 1;
    zones.into_iter().filter(|(_, hosts)| has_several && hosts.are_lost()).map(|(zone, _)| zone.clone()).collect()
}
