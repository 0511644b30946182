//! Notices a node that keeps failing. Each failure holds up the writes of the ranges that it leads, so it leads none for a while.

use crate::node::Node;
use oncekv_types::Moment;
use std::time::Duration;

/// Reports come each second, and a sound node may have one lost and the next late.
const FAILED_AFTER: Duration = Duration::from_secs(5);
const WITHIN: Duration = Duration::from_secs(300);

/// When it came back from its last two failures, the later first.
#[derive(Default)]
pub struct Flaps([Option<Moment>; 2]);

impl Flaps {
    /// For each report but its first, and the first after a clean stop.
    pub fn on_report(&mut self, now: Moment, pause: Duration, has_restarted: bool) {
        if has_restarted || pause >= FAILED_AFTER {
            self.0 = [Some(now), self.0[0]];
        }
    }

    /// Whether it has lately come back, soon after the time before.
    fn are_frequent(&self, now: Moment) -> bool {
        matches!(self.0, [Some(last), Some(before)] if last - before < WITHIN && now - last < WITHIN)
    }
}

/// Call it each tick.
pub fn judge(nodes: &mut [Node], now: Moment) {
    let frequent = nodes.iter().filter(|node| node.flaps.are_frequent(now)).count();
    let are_few = 2 * frequent < nodes.iter().filter(|node| node.contact.is_some()).count();
    nodes.iter_mut().for_each(|node| node.is_flapping = are_few && node.flaps.are_frequent(now));
}
