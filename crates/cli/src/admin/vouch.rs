//! `node vouch`: has ranges that wait for a node that is down go on with their other replicas.

use super::{cut_off, status::settled};
use crate::{
    connect::Cluster,
    output::{counted, warn},
};
use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use oncekv_placement::rescue::WAIT;
use oncekv_service::{ClusterStatus, NodeStatus, Request, Response};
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
                 - if a node has just moved to another machine, those that are down are stopped, and not merely cut off\n\
                 If these hold, nothing is lost, and {list} may come back at any time. If not, acknowledged writes may be lost.\n\
                 Next: start {list} if you can; otherwise run this again with --yes"
            );
            return cluster.report(json!({ "nodes": names, "vouched": false }), text);
        }

        let absent = Vec::from_iter(absent.iter().map(|node| NodeId::of(&node.name)));
        let moved = tell_all(cluster, &status, &absent, false).await;
        if !moved.is_empty() {
            warn(format_args!(
                "Waiting {} s, since the disk of {} has come from another machine. Keep the nodes that are down stopped: \
                 after that long, nothing that was left there can serve with them.",
                WAIT.as_secs(),
                moved.join(", ")
            ));
            let down = Vec::from_iter(status.nodes.iter().filter(|node| !node.up).map(|node| node.name.clone()));
            cut_off::wait_while_stopped(cluster, &down, WAIT).await?;
            let restarted = tell_all(cluster, &status, &absent, true).await;
            ensure!(restarted.is_empty(), "{} restarted meanwhile; run this again", restarted.join(", "));
        }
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

/// Returns the names of those that have moved, and must wait.
async fn tell_all<'a>(
    cluster: &Cluster,
    status: &'a ClusterStatus,
    absent: &[NodeId],
    has_waited: bool,
) -> Vec<&'a str> {
    let tell = async |node: &'a NodeStatus| {
        let request = Request::Vouch {
            node: NodeId::of(&node.name),
            absent: absent.to_vec(),
            has_waited: has_waited.then_some(true),
        };
        let answer = cluster.maintain(request).await;
        let answer = answer.inspect_err(|error| warn(format_args!("{} was not told: {error}", node.name)));
        matches!(answer, Ok(Response::HasMoved)).then_some(&*node.name)
    };
    join_all(status.nodes.iter().filter(|node| node.up).map(tell)).await.into_iter().flatten().collect()
}
