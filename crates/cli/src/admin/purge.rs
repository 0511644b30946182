//! `purge`. It succeeds only if every node has erased all that was deleted or overwritten before it began.
//!
//! Pieces of large values and the bases of deltas are dead to clients, but not yet to the nodes. So they go first.

use super::{Map, describe};
use crate::{
    connect::Cluster,
    output::{counted, progress, say},
};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, future::join_all, stream};
use indicatif::ProgressBar;
use oncekv_client::Method;
use oncekv_types::{NodeId, NodeStatus, PurgeProgress, Request, Response, Span};
use serde::Serialize;
use std::time::Duration;

/// Enough to sit out an election, or a node's restart.
const ATTEMPTS: usize = 5;
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default, Serialize)]
struct Report {
    ok: bool,
    /// Deltas that were stored again, whole.
    rewritten: u64,
    /// These have the names of nodes.
    purged: Vec<String>,
    unreachable: Vec<String>,
    problems: Vec<String>,
}

enum Ending {
    Purged,
    Unreachable,
    Failed(String),
}

pub async fn run(cluster: &Cluster) -> Result<()> {
    let (mut report, bar) = (Report::default(), progress("{spinner} {elapsed}: {msg}"));
    if let Err(error) = patiently(async || collect_pieces(cluster, &bar).await).await {
        report.problems.push(format!("large values may keep their pieces: {error:#}"));
    }
    drop_bases(cluster, &bar, &mut report).await?;

    // A node that joins later gets only values that are current.
    let status = cluster.client.status().await?;
    if !status.complete {
        report.problems.push("the list of nodes may be incomplete, as the cluster's own records can't be read".into());
    }
    let purge = rand::random();
    let endings = join_all(status.nodes.iter().map(|node| purge_node(cluster, node, purge, &bar))).await;
    for (NodeStatus { name, .. }, ending) in status.nodes.into_iter().zip(endings) {
        match ending {
            Ending::Purged => report.purged.push(name),
            Ending::Failed(reason) => report.problems.push(format!("{name} was not purged: {reason}")),
            Ending::Unreachable => {
                report
                    .problems
                    .push(format!("{name} could not be reached; start it and purge again, or wipe its disk"));
                report.unreachable.push(name);
            }
        }
    }
    bar.finish_and_clear();

    report.ok = report.problems.is_empty();
    let purged = counted(report.purged.len() as u64, "node");
    let verdict = match report.ok {
        true => format!("OK: what was deleted or overwritten is gone from the files of {purged}"),
        false => format!("INCOMPLETE: {}", counted(report.problems.len() as u64, "problem")),
    };
    cluster.report(&report, verdict)?;
    report.problems.iter().filter(|_| !cluster.json).try_for_each(say)?;
    ensure!(report.unreachable.is_empty(), "could not reach {}", report.unreachable.join(", "));
    ensure!(report.ok, "deleted values may remain");
    Ok(())
}

/// Every call of a purge may be repeated. One that is refused for good, as for a lack of rights, is not.
async fn patiently<T>(call: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 1..ATTEMPTS {
        match call().await {
            Err(error) if !matches!(error.downcast_ref(), Some(oncekv_client::Error::Refused { .. })) => {}
            result => return result,
        }
        tokio::time::sleep(PAUSE).await;
    }
    call().await
}

async fn collect_pieces(cluster: &Cluster, bar: &ProgressBar) -> Result<()> {
    let purge: u64 = rand::random();
    loop {
        match cluster.client.call_json(Method::POST, "/v1/maintenance/pieces", Some(&purge)).await? {
            PurgeProgress::UnderWay(doing) => bar.set_message(doing),
            PurgeProgress::Finished => return Ok(()),
            PurgeProgress::Failed(reason) => bail!(reason),
        }
    }
}

async fn drop_bases(cluster: &Cluster, bar: &ProgressBar, report: &mut Report) -> Result<()> {
    let map = Map::fetch(cluster, Span::all()).await?;
    let in_piece = async |mut rest: Span| {
        let mut rewritten = 0;
        while !rest.is_empty() {
            match patiently(async || Ok(cluster.maintain(Request::DropBases(rest.clone())).await?)).await {
                Ok(Response::Step(step)) => (rewritten, rest.start) = (rewritten + step.keys, step.next),
                Ok(other) => return (rewritten, Some(format!("expected a step, and got {other:?}"))),
                Err(error) => {
                    return (rewritten, Some(format!("{} may keep earlier values: {error:#}", describe(&rest))));
                }
            }
        }
        (rewritten, None)
    };
    bar.set_message("storing deltas whole");
    let mut results = stream::iter(map.pieces(&Span::all())).map(in_piece).buffer_unordered(map.nodes.len().max(1));
    while let Some((rewritten, problem)) = results.next().await {
        report.rewritten += rewritten;
        report.problems.extend(problem);
    }
    Ok(())
}

async fn purge_node(cluster: &Cluster, node: &NodeStatus, purge: u64, bar: &ProgressBar) -> Ending {
    let poll = async || Ok(cluster.maintain(Request::Purge { node: NodeId::of(&node.name), purge }).await?);
    if !node.up {
        return Ending::Unreachable;
    }
    loop {
        // The node holds this for a second, unless it finishes. One that has restarted begins again.
        match patiently(poll).await {
            Ok(Response::Purge(PurgeProgress::UnderWay(doing))) => bar.set_message(format!("{} is {doing}", node.name)),
            Ok(Response::Purge(PurgeProgress::Finished)) => return Ending::Purged,
            Ok(Response::Purge(PurgeProgress::Failed(reason))) => return Ending::Failed(reason),
            Ok(other) => return Ending::Failed(format!("expected its progress, and got {other:?}")),
            Err(_) => return Ending::Unreachable,
        }
    }
}
