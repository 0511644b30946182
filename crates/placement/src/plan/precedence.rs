//! Which copies go first: repair, then evacuation, then balance. Relief for a slow or overloaded node waits for none.

use oncekv_types::Moment;
use std::time::Duration;

/// How long other copying keeps out of the way, after repair or evacuation last had work. It spans a round of reports.
const RIGHT_OF_WAY: Duration = Duration::from_millis(1500);
/// How long copies go unpaced after a range is ordered off an overloaded node.
const HURRY: Duration = Duration::from_secs(10);

/// Until when each kind of work is under way.
#[derive(Default)]
pub struct Precedence {
    repair: Moment,
    evacuation: Moment,
    overload: Moment,
}

impl Precedence {
    /// A range lacks a replica, and there is a node to take it.
    pub fn on_repair(&mut self, now: Moment) {
        self.repair = now + RIGHT_OF_WAY;
    }

    /// A replica waits to leave a node that it should not be on.
    pub fn on_evacuation(&mut self, now: Moment) {
        self.evacuation = now + RIGHT_OF_WAY;
    }

    /// A range is leaving an overloaded node. Returns until when its copy is in a hurry.
    pub fn on_overload(&mut self, now: Moment) -> Moment {
        self.overload = now + HURRY;
        self.overload
    }

    /// While it is, copying that is in no haste waits.
    pub fn is_repairing(&self, now: Moment) -> bool {
        now < self.repair
    }

    pub fn has_repaired(&self) -> bool {
        self.repair != Moment::default()
    }

    /// An evacuation may even things out by itself.
    pub fn allows_balance(&self, now: Moment) -> bool {
        !self.is_repairing(now) && now >= self.evacuation
    }

    /// Whether all nodes' copies should go unpaced. A repair's never do, as they are many and would crowd clients out.
    pub fn is_hurried(&self, now: Moment) -> bool {
        !self.is_repairing(now) && now < self.overload
    }
}
