//! Leaves a line in the log when a node goes down or comes back, and when its repair or drain begins or ends.

use crate::{Settings, node::Node};
use oncekv_types::Moment;

/// What the log last said of a node.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Serving,
    Down,
    Repairing,
    Repaired,
    Draining,
    Drained,
}

pub fn note(node: &mut Node, now: Moment, settings: &Settings) {
    let Some(name) = node.info.as_ref().map(|info| &info.name) else { return };
    let (replicas, bytes) = (node.holds.count + node.shedding.count, node.holds.bytes + node.shedding.bytes);
    let phase = match (node.draining, node.is_dead(now, settings), replicas) {
        (true, _, 0) => Phase::Drained,
        (true, ..) => Phase::Draining,
        (false, true, 0) => Phase::Repaired,
        (false, true, _) => Phase::Repairing,
        _ if now - node.heard >= settings.down_after => Phase::Down,
        _ => Phase::Serving,
    };
    match (std::mem::replace(&mut node.phase, phase), phase) {
        (before, after) if before == after => {}
        (Phase::Draining | Phase::Drained, Phase::Serving) => tracing::info!(node = name, "a drain is called off"),
        (_, Phase::Serving) => tracing::info!(node = name, "a node is back"),
        (_, Phase::Down) => {
            tracing::warn!(node = name, replicas, repair_after = ?settings.repair_after, "a node is down")
        }
        (_, Phase::Repairing) => {
            tracing::warn!(node = name, replicas, bytes, "repair begins: a dead node's replicas go to hosts with room")
        }
        (_, Phase::Repaired) => tracing::info!(node = name, "repair is done: a dead node has no replicas left"),
        (_, Phase::Draining) => tracing::info!(node = name, replicas, bytes, "a drain begins"),
        (_, Phase::Drained) => tracing::info!(node = name, "a drain is done"),
    }
}
