//! `node`: takes a node, a host or a zone out of service, for a while or for good.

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
    /// Move every replica off a node, a host or a zone. Shows what will move, then waits until it has
    Drain {
        #[command(flatten)]
        nodes: Nodes,
        /// Only show what would move
        #[arg(long)]
        dry_run: bool,
        /// Return once the drain has begun
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a drained node take replicas again
    Undrain(Nodes),
    /// Drop a node that is drained and stopped from the list of nodes
    Forget { name: String },
    /// After a power cut, have ranges go on without nodes that don't come back. Says what you vouch for first
    Vouch(super::vouch::Options),
    /// Succeed if every range would go on serving without this node, host or zone
    CanStop {
        #[command(flatten)]
        nodes: Nodes,
        /// Wait this long for that to be so
        #[arg(long, default_value = "0s", value_name = "TIME")]
        wait: humantime::Duration,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Nodes {
    name: Option<String>,
    /// All the nodes of this host
    #[arg(long)]
    host: Option<String>,
    /// All the nodes of this zone
    #[arg(long)]
    zone: Option<String>,
}

impl Nodes {
    /// What they are chosen by, and its name.
    fn choice(&self) -> (&'static str, &str) {
        let choices = [("node", &self.name), ("host", &self.host), ("zone", &self.zone)];
        choices.into_iter().find_map(|(kind, name)| Some((kind, name.as_deref()?))).expect("clap requires one")
    }

    fn find<'a>(&self, status: &'a ClusterStatus) -> Result<Vec<&'a NodeStatus>> {
        if let Some(name) = &self.name {
            return Ok(vec![find(status, name)?]);
        }
        let (kind, name) = self.choice();
        let is_meant = |node: &&NodeStatus| name == if self.host.is_some() { &node.host } else { &node.zone };
        let found = Vec::from_iter(status.nodes.iter().filter(is_meant));
        ensure!(!found.is_empty() && !name.is_empty(), "no node is in {kind} {name:?}");
        Ok(found)
    }

    fn can_stop(&self, node: &NodeStatus) -> Result<bool> {
        let with_others = match self {
            Self { host: Some(_), .. } => node.host_safe_to_stop,
            Self { zone: Some(_), .. } => node.zone_safe_to_stop,
            _ => Some(true),
        };
        Ok(node.safe_to_stop
            && with_others.context("release 0.6.0 runs placement, and judges only one node at a time")?)
    }
}

impl Command {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        match self {
            Self::Drain { nodes, dry_run, no_wait } => {
                let names = preview(cluster, &nodes, dry_run).await?;
                for name in names.iter().filter(|_| !dry_run) {
                    cluster.call(Method::PUT, &path("drains", name)).await?;
                }
                for name in names.iter().filter(|_| !dry_run && !no_wait) {
                    follow_drain(cluster, name).await?;
                }
                Ok(())
            }
            Self::Undrain(nodes) => {
                for NodeStatus { name, .. } in nodes.find(&cluster.status().await?)? {
                    cluster.call(Method::DELETE, &path("drains", name)).await?;
                    cluster.report(
                        json!({ "node": name, "draining": false }),
                        format_args!("{name} takes replicas again"),
                    )?;
                }
                Ok(())
            }
            Self::Forget { name } => {
                cluster.call(Method::DELETE, &path("nodes", &name)).await?;
                cluster.report(
                    json!({ "node": name, "forgotten": true }),
                    format_args!("{name} is forgotten\nNext: erase its folder"),
                )
            }
            Self::Vouch(options) => options.run(cluster).await,
            Self::CanStop { nodes, wait } => can_stop(cluster, &nodes, *wait).await,
        }
    }
}

fn path(kind: &str, name: &str) -> String {
    format!("/v1/{kind}/{}", oncekv_api::encode(name))
}

fn find<'a>(status: &'a ClusterStatus, name: &str) -> Result<&'a NodeStatus> {
    status.nodes.iter().find(|node| node.name == name).with_context(|| format!("no node is called {name:?}"))
}

/// Gives their names. Fails for a drain that the server would refuse, before any has begun.
async fn preview(cluster: &Cluster, nodes: &Nodes, dry_run: bool) -> Result<Vec<String>> {
    let status = cluster.status().await?;
    ensure!(status.complete, "placement can't be reached, so nothing can move; see `oncekv status`");
    let (leavers, mut later) = (nodes.find(&status)?, status.clone());
    later.nodes.iter_mut().for_each(|node| node.draining |= leavers.iter().any(|leaver| leaver.name == node.name));
    let targets = leavers.iter().map(|node| later.drain_targets(node)).collect::<Result<Vec<_>, _>>()?;
    for (node, DrainTargets { nodes, free_bytes }) in leavers.iter().zip(targets) {
        let (replicas, stored, free) = (counted(node.replicas, "replica"), bytes(node.stored_bytes), bytes(free_bytes));
        let (name, verb, targets) = (&node.name, if dry_run { "would" } else { "will" }, counted(nodes, "other node"));
        cluster.report(
            json!({ "node": name, "replicas": node.replicas, "live_bytes": node.live_bytes, "stored_bytes": node.stored_bytes, "free_bytes": free_bytes }),
            format_args!("{replicas} ({stored}) {verb} move from {name} to {targets}, which have {free} free"),
        )?;
    }
    Ok(leavers.into_iter().map(|node| node.name.clone()).collect())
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

async fn can_stop(cluster: &Cluster, nodes: &Nodes, wait: Duration) -> Result<()> {
    let (began, (kind, chosen)) = (Instant::now(), nodes.choice());
    let name = nodes.name.clone().unwrap_or(format!("{kind} {chosen}"));
    loop {
        let status = cluster.status().await?;
        let mut safe = status.complete;
        for node in nodes.find(&status)? {
            safe = safe && nodes.can_stop(node)?;
        }
        if safe || began.elapsed() >= wait {
            let text = match safe {
                true => format!("YES: every range keeps a caught-up majority without {name}"),
                false => format!("NO: without {name}, some range might stop serving"),
            };
            cluster.report(json!({ kind: chosen, "safe_to_stop": safe }), text)?;
            return if safe { Ok(()) } else { bail!("see `oncekv status` for what is missing") };
        }
        tokio::time::sleep(POLL).await;
    }
}
