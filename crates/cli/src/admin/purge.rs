//! `purge`. It succeeds only if every node has erased all that was deleted or overwritten before it began.

use super::{Map, describe};
use crate::{
    connect::Cluster,
    output::{counted, progress, say},
};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, future::join_all, stream};
use indicatif::ProgressBar;
use oncekv_client::Method;
use oncekv_placement::purge::{self, Carrier, Nodes, Outcome, Problem};
use oncekv_types::{NodeStatus, PurgeProgress, Request, Response, Space, Span};
use serde::Serialize;
use std::time::Duration;

/// Enough to sit out an election, or a node's restart.
const ATTEMPTS: usize = 5;
const PAUSE: Duration = Duration::from_secs(1);
const LOOKUPS_AT_ONCE: usize = 16;

#[derive(Default, Serialize)]
struct Report {
    ok: bool,
    /// Deltas that were stored again, whole.
    rewritten: u64,
    /// These have the names of nodes.
    purged: Vec<String>,
    unreachable: Vec<String>,
    problems: Vec<String>,
    /// A range begins with as much of a key's name as tells it from the key before. No live key begins with these.
    bounds_left: Vec<String>,
}

pub async fn run(cluster: &Cluster) -> Result<()> {
    let mut carrier = OverHttp { cluster, bar: progress("{spinner} {elapsed}: {msg}") };
    let outcome = purge::run(&mut carrier, rand::random()).await;
    carrier.bar.finish_and_clear();
    let Outcome { rewritten, purged, problems } = outcome.map_err(anyhow::Error::msg)?;
    let mut report = Report { rewritten, purged, ..Report::default() };
    for problem in problems {
        report.problems.push(match problem {
            Problem::Pieces(reason) => format!("large values may keep their pieces: {reason}"),
            Problem::Bases(span, reason) => format!("{} may keep earlier values: {reason}", describe(&span)),
            Problem::UnknownNodes => {
                "the list of nodes may be incomplete, as the cluster's own records can't be read".into()
            }
            Problem::Failed { node, reason } => format!("{node} was not purged: {reason}"),
            Problem::Unreachable { node } => {
                report.unreachable.push(node.clone());
                format!("{node} could not be reached; start it and purge again, or wipe its disk")
            }
        });
    }

    report.bounds_left = bounds_left(cluster).await;
    let note = report.bounds_left.first().map(|first| {
        let bounds = counted(report.bounds_left.len() as u64, "range bound");
        format!("Left: the beginnings of deleted keys' names in {bounds}, such as {first:?}. `--json` lists all")
    });

    report.ok = report.problems.is_empty();
    let purged = counted(report.purged.len() as u64, "node");
    let verdict = match report.ok {
        true if note.is_some() => format!("OK: deleted and overwritten values are gone from the files of {purged}"),
        true => format!("OK: what was deleted or overwritten is gone from the files of {purged}"),
        false => format!("INCOMPLETE: {}", counted(report.problems.len() as u64, "problem")),
    };
    cluster.report(&report, verdict)?;
    report.problems.iter().chain(&note).filter(|_| !cluster.json).try_for_each(say)?;
    ensure!(report.unreachable.is_empty(), "could not reach {}", report.unreachable.join(", "));
    ensure!(report.ok, "some of what was deleted may remain");
    Ok(())
}

/// One that can't be looked up counts as left.
async fn bounds_left(cluster: &Cluster) -> Vec<String> {
    let routes = Map::fetch(cluster, Span::all()).await.map(|map| map.routes).unwrap_or_default();
    let starts = routes.into_iter().map(|route| route.range.span.start).filter(|start| start.is_in(Space::User));
    let if_left = async |bound: String| {
        let has_key = async { anyhow::Ok(cluster.client.scan(&bound).limit(1).await?.next().await?.is_some()) };
        (!has_key.await.unwrap_or(false)).then_some(bound)
    };
    let bounds = starts.map(|start| start.name().into_owned()).filter(|bound| !bound.is_empty());
    stream::iter(bounds).map(if_left).buffered(LOOKUPS_AT_ONCE).filter_map(async |left| left).collect().await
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

struct OverHttp<'a> {
    cluster: &'a Cluster,
    bar: ProgressBar,
}

fn in_words(error: impl Into<anyhow::Error>) -> String {
    format!("{:#}", error.into())
}

impl Carrier for OverHttp<'_> {
    async fn collect_pieces(&mut self) -> Result<(), String> {
        patiently(async || collect_pieces(self.cluster, &self.bar).await).await.map_err(in_words)
    }

    async fn spans(&mut self) -> Result<(Vec<Span>, usize), String> {
        let map = Map::fetch(self.cluster, Span::all()).await.map_err(in_words)?;
        Ok((map.pieces(&Span::all()), map.nodes.len()))
    }

    async fn nodes(&mut self) -> Result<Nodes, String> {
        let status = self.cluster.client.status().await.map_err(in_words)?;
        let name = |node: &NodeStatus| node.name.clone();
        let names = |up| status.nodes.iter().filter(|node| node.up == up).map(name).collect();
        Ok(Nodes { up: names(true), down: names(false), complete: status.complete })
    }

    async fn ask(&mut self, requests: Vec<Request>) -> Vec<Result<Response, String>> {
        let cluster = self.cluster;
        let ask = async |request: Request| {
            patiently(async || Ok(cluster.maintain(request.clone()).await?)).await.map_err(in_words)
        };
        join_all(requests.into_iter().map(ask)).await
    }

    fn show(&mut self, doing: String) {
        self.bar.set_message(doing);
    }
}
