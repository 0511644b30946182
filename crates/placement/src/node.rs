//! What placement knows of one node.

use crate::{Settings, events::Logged, flaps::Flaps, pace::Pace, strain::Strain, streak::Streak};
use oncekv_service::{Backlog, NodeMetrics};
use oncekv_types::{BootId, Epoch, Moment, NodeId, NodeInfo, RangeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const SWAMPED: f64 = 3.0;
const RESTART_NOTICED_WITHIN: Duration = Duration::from_secs(1);

/// A node's place in the atlas. Each coordinator numbers nodes in its own way.
pub type Slot = usize;

/// The last report that came from a node.
#[derive(Clone, Copy)]
pub struct Contact {
    pub boot: BootId,
    pub epoch: Epoch,
    pub serial: u64,
    /// Whether we know all the ranges that it led then.
    pub synced: bool,
}

/// Some ranges, added up.
#[derive(Clone, Copy, Default)]
pub struct Sum {
    pub count: u64,
    pub bytes: u64,
    pub load: u64,
}

impl Sum {
    pub fn replace(&mut self, old: Sum, new: Sum) {
        self.count = self.count + new.count - old.count;
        self.bytes = self.bytes + new.bytes - old.bytes;
        self.load = self.load + new.load - old.load;
    }
}

#[derive(Default)]
pub struct Node {
    pub id: NodeId,
    /// Absent if only routes name the node, or it has been forgotten.
    pub info: Option<NodeInfo>,
    /// Equal for nodes with equal labels.
    pub host: usize,
    pub zone: usize,
    /// Whether the replicated roster has it.
    pub listed: bool,
    pub draining: bool,
    /// When it last reported, or else when we first heard of it.
    pub heard: Moment,
    /// How long it had been silent when we first heard of it, by its peers' word.
    pub earlier_silence: Duration,
    /// Whether its replicas may not be rebuilt, however long it is silent. See [`crate::holds`].
    pub is_held: bool,
    /// When that was last so for its zone. The last nodes of a zone that is coming back get the usual time to follow.
    pub zone_lost_at: Moment,
    /// Whether the operator is having its zone rebuilt in the others.
    pub is_zone_given_up: bool,
    /// Whether the last coordinator had begun its repair.
    pub was_dead: bool,
    /// Until then the copies that it receives go unpaced, as one of them relieves an overloaded node.
    pub hurried_until: Moment,
    pub contact: Option<Contact>,
    pub metrics: NodeMetrics,
    pub backlog: Option<Backlog>,
    /// The size above which it splits a range that it leads.
    pub range_max_bytes: Option<u64>,
    /// Since when all its reports have said that its disk is stalled.
    pub stalled_since: Option<Moment>,
    /// Likewise, that it can't reach some node which others can.
    pub apart_since: Option<Moment>,
    /// When a report last said that entries queue for its disk, or that it has handed over its ranges for a short stall.
    pub backlogged_at: Option<Moment>,
    pub backlog_lasts: Streak,
    /// Whether that came soon after the time before.
    pub keeps_stalling: bool,
    /// Whether it has looked whole since it last started or was down. Its counts trail every move and split, so the
    /// latest alone would often say no.
    pub recovered: bool,
    /// When it last had replicas and was not `recovered`.
    pub recovered_at: Moment,
    pub pace: Pace,
    pub strain: Strain,
    pub flaps: Flaps,
    /// By its flaps, unless most nodes have had as many. The fault is then not its own.
    pub is_flapping: bool,
    /// The ranges whose latest figures came from this node, and that it still claims to lead.
    pub claims: BTreeSet<RangeId>,

    /// What it will hold and lead, once the changes under way have ended.
    pub holds: Sum,
    pub leads: Sum,
    /// Copies under way, and the replicas that it is giving up for them.
    pub sending: Sum,
    pub receiving: Sum,
    pub shedding: Sum,
    /// The ranges in which it stands in, and whose values it may have to receive later.
    pub waiting: Sum,
    /// Those in which it is a learner, of either kind.
    pub learning: Sum,
    /// When a copy to it was last given up.
    pub turned_back: Option<Moment>,
    /// The ranges in which it has a vote and lags, or has lost its vote.
    pub behind: Sum,
    /// What it has to send for the ranges that it leads to have all their replicas.
    pub owed_bytes: u64,
    /// How many ranges it will share with each other node.
    pub peers: BTreeMap<Slot, u64>,

    /// What it would hold in a balanced cluster.
    pub fair_bytes: f64,
    pub fair_load: f64,
    /// Its load above its share, averaged over time.
    pub lasting_excess_load: f64,
    /// A search for a better place for its ranges found none, so the next one waits until then.
    pub stuck_until: Moment,
    /// Whether it leads a range that another node would better lead.
    pub leads_too_much: Streak,
    /// Whether its last update had at least an equal share of the ration of routes.
    pub needs_routes: bool,
    /// Whether the last look at its ranges found nothing to do.
    pub calm: bool,
    pub logged: Logged,
    pub logged_slow: bool,
}

impl Node {
    pub fn is_up(&self, now: Moment, settings: &Settings) -> bool {
        self.contact.is_some() && now - self.heard < settings.down_after
    }

    /// Whether its replicas should be rebuilt elsewhere.
    pub fn is_dead(&self, now: Moment, settings: &Settings) -> bool {
        if self.draining {
            return now - self.heard >= settings.down_after;
        }
        let wait = if self.was_dead && self.contact.is_none() { Duration::ZERO } else { settings.repair_after };
        !self.is_held && self.awaited_for(now) >= wait && now - self.heard.max(self.zone_lost_at) >= settings.down_after
    }

    /// Whether its disk has been stalled for as long as makes a silent node count as down.
    pub fn stays_stalled(&self, now: Moment, settings: &Settings) -> bool {
        self.stalled_since.is_some_and(|since| now - since >= settings.down_after)
    }

    pub fn silent_for(&self, now: Moment) -> Duration {
        now - self.heard + if self.contact.is_none() { self.earlier_silence } else { Duration::ZERO }
    }

    /// The part of its silence that counts towards its repair.
    pub fn awaited_for(&self, now: Moment) -> Duration {
        let since_zone_lost =
            if self.zone_lost_at == Moment::default() { Duration::MAX } else { now - self.zone_lost_at };
        self.silent_for(now).min(since_zone_lost)
    }

    /// Whether it is meant to hold a share of the data, though it may be down for a moment.
    pub fn has_share(&self, now: Moment, settings: &Settings) -> bool {
        self.listed && self.contact.is_some() && !self.draining && !self.is_dead(now, settings)
    }

    pub fn was_lately_backlogged(&self, now: Moment, settings: &Settings) -> bool {
        self.backlogged_at.is_some_and(|at| now - at < settings.load_window)
    }

    pub fn note_backlog(&mut self, now: Moment, settings: &Settings) {
        if self.metrics.backlogged {
            if !self.backlog_lasts.holds() {
                self.keeps_stalling = self.was_lately_backlogged(now, settings);
            }
            self.backlogged_at = Some(now);
        }
        self.backlog_lasts.note(now, self.metrics.backlogged);
    }

    pub fn is_synced(&self) -> bool {
        self.contact.is_some_and(|contact| contact.synced)
    }

    /// Whether it has been well since before then, so that what its leaders said of it was about this boot.
    pub fn was_steady(&self, then: Moment) -> bool {
        self.recovered && then - self.recovered_at >= RESTART_NOTICED_WITHIN
    }

    /// Whether it can be given more work.
    pub fn is_fit(&self, now: Moment, settings: &Settings) -> bool {
        !self.draining && !self.pace.is_resting() && self.is_working(now, settings)
    }

    pub fn is_working(&self, now: Moment, settings: &Settings) -> bool {
        self.listed && self.is_up(now, settings) && self.metrics.ready && !self.metrics.disk.stalled
    }

    /// Whether its last report counts every replica that it should have, and all whole but those being sent to it.
    pub fn looks_whole(&self) -> bool {
        self.metrics.replicas_recovering <= self.learning.count && !self.lacks_replicas()
    }

    pub fn lacks_replicas(&self) -> bool {
        self.metrics.replicas + self.learning.count < self.holds.count
    }

    /// Whether it can take `bytes` more, and keep `spare_bytes` free.
    pub fn has_room(&self, bytes: u64, spare_bytes: u64) -> bool {
        let disk = &self.metrics.disk;
        !disk.full && disk.available_bytes >= self.receiving.bytes + bytes + spare_bytes
    }

    /// How many nodes it can't reach, though others can.
    pub fn broken_links(&self) -> usize {
        let has_lossy_end = self.metrics.lossy_links.as_ref().is_some_and(|links| links.are_most);
        self.metrics.apart_from.as_ref().map_or(0, Vec::len) + usize::from(has_lossy_end)
    }

    /// Whether either says that it can't reach the other.
    pub fn is_apart_from(&self, other: &Node) -> bool {
        let misses = |a: &Node, b: &Node| a.metrics.apart_from.iter().flatten().any(|name| NodeId::of(name) == b.id);
        misses(self, other) || misses(other, self)
    }

    /// Whether it has several times its share of the load, as the first nodes of a new cluster do.
    pub fn is_swamped(&self) -> bool {
        self.fair_load > 0.0 && self.holds.load as f64 > SWAMPED * self.fair_load
    }

    pub fn excess_bytes(&self) -> f64 {
        self.holds.bytes as f64 - self.fair_bytes
    }

    pub fn excess_load(&self) -> f64 {
        self.holds.load as f64 - self.fair_load
    }
}
