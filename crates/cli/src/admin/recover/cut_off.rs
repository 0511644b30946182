//! Keeps `recover` from giving up nodes that are only cut off from their peers.
//!
//! No node can tell those from dead ones. This command may reach them all the same, at their addresses for clients.
//! Whatever answers there counts as that node, unless it proves to be another.

use crate::{admin::cluster_id, connect::Cluster};
use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use oncekv_types::{NodeInfo, Request, Response, Span};
use std::time::Duration;
use tokio::time::timeout;

/// However busy a node is, its answer begins within ten seconds.
const SILENCE: Duration = Duration::from_secs(11);
/// For what answers to prove that it is another node.
const PATIENCE: Duration = Duration::from_secs(3);

/// `unreachable` are the names of those that the asked node gets no answer from.
pub async fn ensure_stopped(cluster: &Cluster, unreachable: &[String]) -> Result<()> {
    let (id, nodes) = (cluster_id(cluster).await?, known_nodes(cluster).await?);
    let is_another = async |node: &NodeInfo| {
        let there = cluster.at(&node.http_url, PATIENCE)?;
        anyhow::Ok(
            cluster_id(&there).await? != id || known_nodes(&there).await?.pop().is_some_and(|it| it.name != node.name),
        )
    };
    let probe = async |node: &NodeInfo| match timeout(SILENCE, cluster.client.finds_node_at(&node.http_url)).await {
        Ok(Ok(true)) if !matches!(timeout(PATIENCE, is_another(node)).await, Ok(Ok(true))) => Some(node.name.clone()),
        Ok(Err(error)) => Some(format!("{} (at {}, where TLS fails: {error})", node.name, node.http_url)),
        _ => None,
    };
    let lost = nodes.iter().filter(|node| unreachable.contains(&node.name));
    let mut running = Vec::from_iter(join_all(lost.map(probe)).await.into_iter().flatten());
    running.sort();
    ensure!(
        running.is_empty(),
        "the asked node can't reach {}, but this command can. Nodes that are only cut off may still serve, and would go \
         on doing so. Mend the network, which loses nothing; or stop them, and preview `oncekv recover` again",
        running.join(", ")
    );
    Ok(())
}

/// The node that answers comes last.
async fn known_nodes(cluster: &Cluster) -> Result<Vec<NodeInfo>> {
    match cluster.maintain(Request::Routes(Span::system())).await? {
        Response::Routes { nodes, .. } => Ok(nodes),
        other => bail!("asked for routes, and got {other:?}"),
    }
}
