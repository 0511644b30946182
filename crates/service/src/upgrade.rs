//! Whether the cluster's format can be raised.

use crate::{ClusterStatus, NodeStatus};
use oncekv_types::{Format, Formats};

/// Why the cluster's format can't be raised now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotUpgraded {
    #[error("the nodes' releases are unknown: placement can't be reached")]
    Unknown,
    #[error("{0} is down, so its release is unknown; start it, or drain and forget it")]
    Down(String),
    #[error("{node} still runs release {release}, which lacks format {lacks}")]
    Behind { node: String, release: String, lacks: Format },
}

impl ClusterStatus {
    pub fn formats(&self) -> Formats {
        self.nodes.iter().map(|node| node.metrics.formats).fold(Formats::default(), Formats::merge)
    }

    /// The newest format of any node's release, provided that all have it.
    pub fn common_format(&self) -> Result<Format, NotUpgraded> {
        let newest = |node: &NodeStatus| node.metrics.release.newest_format;
        let target = self.nodes.iter().map(newest).max().filter(|&target| self.complete && target != Format::default());
        let target = target.ok_or(NotUpgraded::Unknown)?;
        match self.nodes.iter().find(|node| !node.up || newest(node) < target) {
            None => Ok(target),
            Some(node) if !node.up => Err(NotUpgraded::Down(node.name.clone())),
            Some(NodeStatus { name, metrics, .. }) => {
                Err(NotUpgraded::Behind { node: name.clone(), release: metrics.release.name.clone(), lacks: target })
            }
        }
    }
}
