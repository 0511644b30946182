//! Keeps this release's verdicts during an upgrade, when the asked node may be of one that overlooks more.
//!
//! An upgraded node judges by its own rules wherever placement runs, so the command turns to one. If there is none yet,
//! the command counts the zones itself. The other new rules go by figures that only upgraded nodes have.

use super::{Map, cluster_id};
use crate::connect::Cluster;
use anyhow::{Result, ensure};
use futures_util::future::select_ok;
use oncekv_client::Error;
use oncekv_placement::{has_zones, needs_one_zone};
use oncekv_types::{ClusterStatus, Format, Health, NodeId, NodeStatus, Span};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::timeout;

/// A status takes a few seconds while a node is silent.
const PATIENCE: Duration = Duration::from_secs(8);
pub const ASK_ANOTHER: &str = "give `--endpoint` the address of an upgraded node";

pub fn is_upgraded(node: &NodeStatus) -> bool {
    node.metrics.release.newest_format >= Format::FOURTH
}

/// Whether it is by old rules, though some node could do better.
pub fn is_in_doubt(status: &ClusterStatus) -> bool {
    status.is_by_old_rules() && status.nodes.iter().any(|node| node.up && is_upgraded(node))
}

/// The status, and the cluster as reached through the node that gave it. One that is in doubt allows nothing.
pub async fn status(cluster: &Cluster) -> Result<(ClusterStatus, Cluster)> {
    let mut status = cluster.client.status().await?;
    if is_in_doubt(&status) {
        if let Ok(Ok(found)) = timeout(PATIENCE, ask_upgraded(cluster, &status)).await {
            return Ok(found);
        }
        status.nodes.iter_mut().for_each(|node| node.safe_to_stop = false);
    } else if status.is_by_old_rules() && has_zones(status.nodes.iter()) {
        status.ranges_in_too_few_zones = count_in_too_few_zones(cluster, &status).await?;
    }
    if status.health == Health::Healthy && (is_in_doubt(&status) || status.depends_on_one_zone()) {
        status.health = Health::Degraded;
    }
    Ok((status, cluster.clone()))
}

async fn ask_upgraded(cluster: &Cluster, old: &ClusterStatus) -> Result<(ClusterStatus, Cluster)> {
    let id = cluster_id(cluster).await?;
    let ask = async |url: &String| {
        let there = cluster.at(url, cluster.timeout())?;
        // Release 0.2.0 gives no id.
        ensure!(id.is_none() || cluster_id(&there).await? == id, "{url} is another cluster's");
        let status = there.client.status().await?;
        let has_same_nodes = status.nodes.iter().map(|node| &node.name).eq(old.nodes.iter().map(|node| &node.name));
        ensure!(!status.is_by_old_rules() && (id.is_some() || has_same_nodes), "{url} is no upgraded node");
        Ok((status, there))
    };
    // A balancer may give a new connection to another node.
    let nodes = old.nodes.iter().filter(|node| node.up && is_upgraded(node)).map(|node| &node.http_url);
    let urls = nodes.take(3).chain(cluster.endpoints());
    Ok(select_ok(urls.map(|url| Box::pin(ask(url)))).await?.0)
}

/// `None` if the access key may not see all routes.
async fn count_in_too_few_zones(cluster: &Cluster, status: &ClusterStatus) -> Result<Option<u64>> {
    let routes = match Map::fetch(cluster, Span::all()).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::Refused { status: 403, .. })) => return Ok(None),
        map => map?.routes,
    };
    let zones = BTreeMap::from_iter(status.nodes.iter().map(|node| (NodeId::of(&node.name), &node.zone)));
    Ok(Some(routes.iter().filter(|route| needs_one_zone(&route.range, |node| zones.get(&node))).count() as u64))
}
