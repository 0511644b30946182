//! Keeps `recover` and `node vouch` from going on without nodes that are only cut off from their peers.
//!
//! No node can tell those from dead ones. This command may reach them all the same, at their addresses for clients.
//! Whatever answers there counts as that node, unless it proves to be another.

use crate::{admin::cluster_id, connect::Cluster};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use oncekv_service::{Request, Response};
use oncekv_types::{NodeInfo, Span};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// A busy node's answer begins within ten seconds, unless a crowd waits to connect to it.
const SILENCE: Duration = Duration::from_secs(11);
/// For what answers to prove that it is another node.
const PATIENCE: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_secs(1);

/// `unreachable` are the names of those that the asked node gets no answer from.
pub async fn ensure_stopped(cluster: &Cluster, unreachable: &[String]) -> Result<()> {
    let (id, lost) = (cluster_id(cluster).await?, lost_nodes(cluster, unreachable).await?);
    let running = join_all(lost.iter().map(|node| probe(cluster, &id, node, SILENCE))).await;
    ensure_none(running.into_iter().flatten().collect())
}

/// Waits for all of `time`, and keeps asking meanwhile. A crowded node may answer late, or drop some connections unread.
pub async fn wait_while_stopped(cluster: &Cluster, unreachable: &[String], time: Duration) -> Result<()> {
    let (id, lost) = (cluster_id(cluster).await?, lost_nodes(cluster, unreachable).await?);
    let watch = async |node| {
        loop {
            if let Some(name) = probe(cluster, &id, node, time).await {
                return name;
            }
            sleep(ASK_EVERY).await;
        }
    };
    let mut watches = FuturesUnordered::from_iter(lost.iter().map(watch));
    tokio::select! {
        Some(name) = watches.next() => ensure_none(vec![name]),
        () = sleep(time) => Ok(()),
    }
}

/// Its name, if it may be running. `id` is the cluster's.
async fn probe(cluster: &Cluster, id: &Option<String>, node: &NodeInfo, silence: Duration) -> Option<String> {
    let is_another = async || {
        let there = cluster.at(&node.http_url, PATIENCE)?;
        anyhow::Ok(
            cluster_id(&there).await? != *id || known_nodes(&there).await?.pop().is_some_and(|it| it.name != node.name),
        )
    };
    match timeout(silence, cluster.client.finds_node_at(&node.http_url)).await {
        Ok(Ok(true)) if !matches!(timeout(PATIENCE, is_another()).await, Ok(Ok(true))) => Some(node.name.clone()),
        Ok(Err(error)) => Some(format!("{} (at {}, where TLS fails: {error})", node.name, node.http_url)),
        _ => None,
    }
}

fn ensure_none(mut running: Vec<String>) -> Result<()> {
    running.sort();
    ensure!(
        running.is_empty(),
        "the asked node can't reach {}, but this command can. Nodes that are only cut off may still serve, and would go \
         on doing so. Mend the network, which loses nothing; or stop them, and preview this command again",
        running.join(", ")
    );
    Ok(())
}

async fn lost_nodes(cluster: &Cluster, unreachable: &[String]) -> Result<Vec<NodeInfo>> {
    Ok(known_nodes(cluster).await?.into_iter().filter(|node| unreachable.contains(&node.name)).collect())
}

/// The node that answers comes last.
pub async fn known_nodes(cluster: &Cluster) -> Result<Vec<NodeInfo>> {
    match cluster.maintain(Request::Routes(Span::system())).await? {
        Response::Routes { nodes, .. } => Ok(nodes),
        other => bail!("asked for routes, and got {other:?}"),
    }
}
