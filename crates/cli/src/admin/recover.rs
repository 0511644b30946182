//! `recover`: for losses beyond the promises.
//!
//! It touches only ranges that were just seen to refuse service, and only if it is given the code of a preview that
//! still holds.

use super::{Map, describe};
use crate::{
    connect::Cluster,
    output::{bytes, counted, say, warn},
};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use oncekv_client::Error;
use oncekv_placement::survivors::{self, Survivor};
use oncekv_types::{ClusterStatus, Descriptor, Health, NodeId, RangeId, Request, Response, Span, Tally, checksum};
use serde::Serialize;
use serde_json::json;

const PROBES_AT_ONCE: usize = 512;

#[derive(clap::Args)]
pub struct Options {
    /// Carry out the preview that gave this code. Without it, nothing changes
    #[arg(long, value_name = "CODE")]
    accept_data_loss: Option<String>,
}

#[derive(Serialize)]
struct Step {
    #[serde(skip)]
    range: Descriptor,
    keys: String,
    node: String,
    /// `None` if no copy is left.
    kept: Option<Tally>,
}

#[derive(Serialize)]
struct Plan {
    /// The nodes whose copies are given up.
    unreachable: Vec<String>,
    steps: Vec<Step>,
    /// If so, the ranges that the asked node does not know of are not in this plan.
    partial: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let status = cluster.client.status().await?;
        let nothing = || cluster.report(json!({ "steps": [] }), "Nothing to recover: every known range has a majority");
        if status.complete && status.health != Health::Unavailable {
            return nothing();
        }
        warn("Asking each range whether it serves. One that does not takes a while to say so.");
        let plan = Plan::make(cluster, &status).await?;
        if plan.steps.is_empty() {
            return nothing();
        }
        let Some(code) = self.accept_data_loss else {
            return cluster.report(json!({ "plan": plan, "code": plan.code() }), plan.preview());
        };
        ensure!(code == plan.code(), "that is not the code of what would happen now; preview `oncekv recover` again");
        for step in &plan.steps {
            let force = Request::ForceRange { node: NodeId::of(&step.node), range: step.range.clone() };
            cluster.maintain(force).await.with_context(|| format!("{}; preview again for what is left", step.keys))?;
        }
        let recovered = counted(plan.steps.len() as u64, "range");
        cluster.report(
            json!({ "recovered": plan }),
            format_args!("Recovered {recovered}, each with one replica for now"),
        )?;
        if !cluster.json {
            say("Next: `oncekv status`. If some keys are still unavailable, preview `oncekv recover` again")?;
            say("Next: start the lost nodes with empty folders, or add new ones; then `oncekv verify`")?;
        }
        Ok(())
    }
}

impl Plan {
    async fn make(cluster: &Cluster, status: &ClusterStatus) -> Result<Self> {
        let (up, down): (Vec<_>, Vec<_>) = status.nodes.iter().partition(|node| node.up);
        let map = Map::fetch(cluster, Span::all()).await?;
        let survey = async || {
            let each = try_join_all(up.iter().map(|node| survivors(cluster, &node.name))).await?;
            anyhow::Ok(each.into_iter().flatten().collect::<Vec<_>>())
        };
        let ranges = survivors::ranges(&map.routes, &survey().await?, status.complete);
        let probes = stream::iter(ranges).map(async |range| Ok(is_stuck(cluster, &range).await?.then_some(range)));
        let stuck: Result<Vec<_>> = probes.buffered(PROBES_AT_ONCE).try_collect().await;
        // By now every replica of a stuck range has given up on its leader.
        let survivors = survey().await?;

        let mut steps = Vec::new();
        for range in stuck?.into_iter().flatten() {
            let best = survivors::best(&range, &survivors);
            let member = up.iter().find(|node| range.member(NodeId::of(&node.name)).is_some());
            let empty_home = member.or(up.first()).context("no node is up")?;
            let node = best.map_or(empty_home.name.clone(), |it| map.name(it.node));
            let keys = if range.id == RangeId::SYSTEM {
                "the lists of nodes, access keys and buckets".into()
            } else {
                describe(&range.span)
            };
            steps.push(Step { keys, node, kept: best.map(|it| it.state.tally), range });
        }
        Ok(Self { unreachable: down.iter().map(|node| node.name.clone()).collect(), steps, partial: !status.complete })
    }

    fn code(&self) -> String {
        format!("{:08x}", checksum(&serde_json::to_vec(self).expect("a plan has only text keys")) as u32)
    }

    fn preview(&self) -> String {
        let mut lines = vec![format!(
            "PREVIEW: {} can't serve. Nothing has changed yet.",
            counted(self.steps.len() as u64, "range")
        )];
        lines.extend(self.steps.iter().map(|Step { keys, node, kept, .. }| match kept {
            Some(kept) => {
                format!("  {keys}: keep the copy on {node} ({}, {})", counted(kept.keys, "key"), bytes(kept.bytes))
            }
            None => format!("  {keys}: NO COPY IS LEFT; begin empty on {node}"),
        }));
        lines.push(
            "Acknowledged writes that a kept copy lacks will be lost for good, and deleted keys may return.".into(),
        );
        if self.partial {
            lines.push("Placement is down too, so more lost ranges may show once it is back.".into());
        }
        if !self.unreachable.is_empty() {
            let names = self.unreachable.join(", ");
            lines.push(format!(
                "Unreachable: {names}. If their disks can be brought back, do that instead: it loses nothing."
            ));
            if self.unreachable.len() == 1 {
                lines.push(format!("So does starting {names} with an empty folder, if no other disk was lost."));
            }
            lines.push("Otherwise make sure that they are stopped, and never start them on those disks again.".into());
        }
        lines.push(format!("To go ahead: oncekv recover --accept-data-loss {}", self.code()));
        lines.join("\n")
    }
}

async fn survivors(cluster: &Cluster, name: &str) -> Result<Vec<Survivor>> {
    let node = NodeId::of(name);
    match cluster.maintain(Request::Replicas { node }).await.with_context(|| format!("can't ask {name}"))? {
        Response::Replicas(states) => Ok(states.into_iter().map(|state| Survivor { node, state }).collect()),
        other => bail!("expected the replicas of {name}, and got {other:?}"),
    }
}

/// A check of one key goes through the range's log, so it begins only if the range has a majority.
async fn is_stuck(cluster: &Cluster, range: &Descriptor) -> Result<bool> {
    let span = Span { start: range.span.start.clone(), end: range.span.start.successor() };
    let mut answer = cluster.maintain(Request::StartCheck(span.clone())).await;
    if let Err(Error::OutcomeUnknown(_)) = answer {
        answer = cluster.maintain(Request::StartCheck(span)).await;
    }
    match answer {
        Ok(_) => Ok(false),
        Err(Error::Unavailable(_)) => Ok(true),
        Err(error) => Err(error).with_context(|| format!("can't tell whether {} are served", describe(&range.span))),
    }
}
