//! `node vouch`: has ranges that wait for a node that is down go on with their other replicas.

use super::status::settled;
use crate::{
    connect::Cluster,
    output::{counted, warn},
};
use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use oncekv_service::{ClusterStatus, NodeStatus, Request};
use oncekv_types::NodeId;
use serde_json::json;
use std::time::Duration;

/// For the inquiries and the elections, and for placement to hear of them.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("absent").required(true).multiple(true)))]
pub struct Options {
    /// The nodes that are down
    #[arg(group = "absent")]
    names: Vec<String>,
    /// Every node of this zone that is down
    #[arg(long, group = "absent")]
    zone: Option<String>,
    /// Go ahead. Without this, it only says what you would vouch for
    #[arg(long)]
    yes: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let status = cluster.status().await?;
        let absent = self.absent(&status)?;
        let names = Vec::from_iter(absent.iter().map(|node| &*node.name));
        let list = names.join(", ");
        ensure!(status.ranges_unavailable > 0, "every range serves, so none waits for {list}");
        if !self.yes {
            let text = format!(
                "Ranges that wait for {list}, and have two other replicas up, would go on from those. You vouch that:\n\
                 - no node that is up runs on an old copy of its disk, or on one that has dropped synced writes\n\
                 - `oncekv recover` has not been run on {list} while the others were away\n\
                 If both hold, nothing is lost, and {list} may come back at any time. If not, acknowledged writes may be lost.\n\
                 Next: start {list} if you can; otherwise run this again with --yes"
            );
            return cluster.report(json!({ "nodes": names, "vouched": false }), text);
        }

        let absent = Vec::from_iter(absent.iter().map(|node| NodeId::of(&node.name)));
        let tell = async |node: &NodeStatus| {
            let request = Request::Vouch { node: NodeId::of(&node.name), absent: absent.clone() };
            if let Err(error) = cluster.maintain(request).await {
                warn(format_args!("{} was not told: {error}", node.name));
            }
        };
        join_all(status.nodes.iter().filter(|node| node.up).map(tell)).await;
        let left = settled(cluster, PATIENCE, |status| status.ranges_unavailable > 0).await?.ranges_unavailable;
        let text = match left {
            0 => format!("Every range serves without {list}"),
            _ => format!("Still unavailable: {}", counted(left, "range")),
        };
        cluster.report(json!({ "nodes": names, "vouched": true, "ranges_unavailable": left }), text)?;
        ensure!(left == 0, "those lack two sound replicas, or wait for other nodes; see `oncekv status`");
        Ok(())
    }

    fn absent<'a>(&self, status: &'a ClusterStatus) -> Result<Vec<&'a NodeStatus>> {
        for name in &self.names {
            let node = status.nodes.iter().find(|node| node.name == *name);
            let node = node.with_context(|| format!("no node is called {name:?}"))?;
            ensure!(!node.up, "{name} is up, and answers for itself");
        }
        let is_in_zone = |node: &NodeStatus| !node.up && self.zone.as_ref() == Some(&node.zone);
        if let Some(zone) = &self.zone {
            ensure!(status.nodes.iter().any(is_in_zone), "no node of a zone {zone:?} is down");
        }
        Ok(status.nodes.iter().filter(|node| self.names.contains(&node.name) || is_in_zone(node)).collect())
    }
}
