//! `node`: takes a node out of service, for a while or for good.

use crate::{
    connect::Cluster,
    output::{bytes, counted, progress, time, warn},
};
use anyhow::{Context, Result, bail, ensure};
use oncekv_client::Method;
use oncekv_service::{ClusterStatus, DrainTargets, NodeStatus};
use serde_json::json;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(500);
/// Where there is no terminal for a bar, progress is a line this often.
const NEWS_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move every replica off a node. Shows what will move, then waits until it has
    Drain {
        name: String,
        /// Only show what would move
        #[arg(long)]
        dry_run: bool,
        /// Return once the drain has begun
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a drained node take replicas again
    Undrain { name: String },
    /// Drop a node that is drained and stopped from the list of nodes
    Forget { name: String },
    /// After a power cut, have ranges go on without nodes that don't come back. Says what you vouch for first
    Vouch(super::vouch::Options),
    /// Succeed if every range would go on serving without this node
    CanStop {
        name: String,
        /// Wait this long for that to be so
        #[arg(long, default_value = "0s", value_name = "TIME")]
        wait: humantime::Duration,
    },
}

impl Command {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        match self {
            Self::Drain { name, dry_run, no_wait } => {
                preview(cluster, &name, dry_run).await?;
                if !dry_run {
                    cluster.call(Method::PUT, &path("drains", &name)).await?;
                }
                if dry_run || no_wait { Ok(()) } else { follow_drain(cluster, &name).await }
            }
            Self::Undrain { name } => {
                cluster.call(Method::DELETE, &path("drains", &name)).await?;
                cluster.report(json!({ "node": name, "draining": false }), format_args!("{name} takes replicas again"))
            }
            Self::Forget { name } => {
                cluster.call(Method::DELETE, &path("nodes", &name)).await?;
                cluster.report(
                    json!({ "node": name, "forgotten": true }),
                    format_args!("{name} is forgotten\nNext: erase its folder"),
                )
            }
            Self::Vouch(options) => options.run(cluster).await,
            Self::CanStop { name, wait } => can_stop(cluster, &name, *wait).await,
        }
    }
}

fn path(kind: &str, name: &str) -> String {
    format!("/v1/{kind}/{}", oncekv_api::encode(name))
}

fn find<'a>(status: &'a ClusterStatus, name: &str) -> Result<&'a NodeStatus> {
    status.nodes.iter().find(|node| node.name == name).with_context(|| format!("no node is called {name:?}"))
}

/// Fails for a drain that the server would refuse.
async fn preview(cluster: &Cluster, name: &str, dry_run: bool) -> Result<()> {
    let status = cluster.status().await?;
    ensure!(status.complete, "placement can't be reached, so nothing can move; see `oncekv status`");
    let node = find(&status, name)?;
    let DrainTargets { nodes, free_bytes } = status.drain_targets(node)?;
    let (replicas, stored, free) = (counted(node.replicas, "replica"), bytes(node.stored_bytes), bytes(free_bytes));
    let (verb, targets) = (if dry_run { "would" } else { "will" }, counted(nodes, "other node"));
    cluster.report(
        json!({ "node": name, "replicas": node.replicas, "live_bytes": node.live_bytes, "stored_bytes": node.stored_bytes, "free_bytes": free_bytes }),
        format_args!("{replicas} ({stored}) {verb} move from {name} to {targets}, which have {free} free"),
    )
}

async fn follow_drain(cluster: &Cluster, name: &str) -> Result<()> {
    let bar = progress("{bar:30} {msg}. The drain goes on if you press Ctrl-C");
    let (mut told, mut seen_draining) = (Instant::now(), false);
    let (began, mut most_bytes) = (Instant::now(), 0);
    loop {
        // The drain outlives any passing failure, and so does our watch.
        if let Some(status) = cluster.client.status().await.ok().filter(|status| status.complete) {
            let node = find(&status, name)?;
            ensure!(node.draining || !seen_draining, "the drain of {name} was called off");
            seen_draining = node.draining;
            if node.draining && !node.is_member() && node.safe_to_stop {
                break;
            }
            let most = bar.length().unwrap_or(0).max(node.replicas);
            bar.set_length(most);
            bar.set_position(most - node.replicas);
            most_bytes = node.stored_bytes.max(most_bytes);
            let estimate =
                oncekv_placement::time_left(began.elapsed(), most_bytes - node.stored_bytes, node.stored_bytes);
            let estimate = match status.check_room_without(node) {
                Ok(()) => estimate.map(|seconds| format!(", about {}", time(seconds))).unwrap_or_default(),
                Err(why) => format!(", which can't all move: {why}"),
            };
            bar.set_message(format!(
                "{} ({}) left{estimate}",
                counted(node.replicas, "replica"),
                bytes(node.stored_bytes)
            ));
        }
        if bar.is_hidden() && told.elapsed() >= NEWS_EVERY {
            warn(format_args!("{name}: {}", bar.message()));
            told = Instant::now();
        }
        tokio::time::sleep(POLL).await;
    }
    bar.finish_and_clear();
    let text = format!("{name} is drained\nNext: stop it, then `oncekv node forget {name}`");
    cluster.report(json!({ "node": name, "drained": true }), text)
}

async fn can_stop(cluster: &Cluster, name: &str, wait: Duration) -> Result<()> {
    let began = Instant::now();
    loop {
        let status = cluster.status().await?;
        let safe = find(&status, name)?.safe_to_stop && status.complete;
        if safe || began.elapsed() >= wait {
            let text = match safe {
                true => format!("YES: every range keeps a caught-up majority without {name}"),
                false => format!("NO: without {name}, some range might stop serving"),
            };
            cluster.report(json!({ "node": name, "safe_to_stop": safe }), text)?;
            return if safe { Ok(()) } else { bail!("see `oncekv status` for what is missing") };
        }
        tokio::time::sleep(POLL).await;
    }
}
