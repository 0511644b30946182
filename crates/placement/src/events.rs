//! Leaves a line in the log when a node goes down, slows down or comes back, and when its repair or drain begins or ends.

use crate::{Settings, node::Node, status::Hearsay};
use oncekv_types::{Key, Moment, RouteTable};

/// What the log last said of a node.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Logged {
    #[default]
    Serving,
    Down,
    Repairing,
    Repaired,
    Draining,
    Drained,
}

pub fn note(node: &mut Node, routes: &RouteTable, now: Moment, settings: &Settings, hearsay: Hearsay) {
    let (replicas, bytes) = (node.holds.count + node.shedding.count, node.holds.bytes + node.shedding.bytes);
    // A founder may die before it is registered.
    let matters = replicas > 0 || node.logged == Logged::Repairing;
    let heard_of = if node.info.is_none() && matters { hearsay(node.id) } else { None };
    let Some(name) = node.info.as_ref().or(heard_of.as_ref()).map(|info| &info.name) else { return };
    match (std::mem::replace(&mut node.logged_slow, node.pace.is_slow()), node.pace.slowness()) {
        (false, Some(cause)) => tracing::warn!(node = name, ?cause, "a node is slow, and gives up its leaderships"),
        (true, None) => tracing::info!(node = name, "a slow node is well again"),
        _ => {}
    }
    let logged = match (node.draining, node.is_dead(now, settings), replicas) {
        (true, _, 0) => Logged::Drained,
        (true, ..) => Logged::Draining,
        (false, true, 0) => Logged::Repaired,
        (false, true, _) => Logged::Repairing,
        _ if now - node.heard >= settings.down_after => Logged::Down,
        _ => Logged::Serving,
    };
    // The node may hold keys of which nothing is known.
    if logged != node.logged && matches!(logged, Logged::Repaired | Logged::Drained) && has_gap(routes) {
        return;
    }
    match (std::mem::replace(&mut node.logged, logged), logged) {
        (before, after) if before == after => {}
        (Logged::Draining | Logged::Drained, Logged::Serving) => tracing::info!(node = name, "a drain is called off"),
        (_, Logged::Serving) => tracing::info!(node = name, "a node is back"),
        (_, Logged::Down) => {
            tracing::warn!(node = name, replicas, repair_after = ?settings.repair_after, "a node is down")
        }
        (_, Logged::Repairing) => {
            tracing::warn!(node = name, replicas, bytes, "repair begins: a dead node's replicas go to hosts with room")
        }
        (_, Logged::Repaired) => tracing::info!(node = name, "repair is done: a dead node has no replicas left"),
        (_, Logged::Draining) => tracing::info!(node = name, replicas, bytes, "a drain begins"),
        (_, Logged::Drained) => tracing::info!(node = name, "a drain is done"),
    }
}

fn has_gap(routes: &RouteTable) -> bool {
    let mut reached = &Key::default();
    for route in routes.iter() {
        if route.range.span.start != *reached {
            return true;
        }
        reached = &route.range.span.end;
    }
    *reached != Key::END
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{NodeId, NodeInfo};

    #[test]
    fn the_death_of_a_founder_that_was_never_registered_is_logged() {
        let (settings, born) = (Settings::new(1 << 20, 1000, std::time::Duration::from_secs(60)), Moment::default());
        let mut nodes = crate::atlas::Atlas::new(Default::default()).nodes;
        let slot = nodes.slot(born, NodeId(1));
        let node = &mut nodes.all[slot];
        node.holds.count = 1;
        note(node, &RouteTable::default(), born + settings.down_after, &settings, &|_| Some(NodeInfo::default()));
        assert!(node.logged == Logged::Down);
    }
}
