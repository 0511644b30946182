//! `purge`. It succeeds only if every node has erased all that was deleted or overwritten before it began.

use super::{Map, bounds::Bounds, describe};
use crate::{
    connect::Cluster,
    output::{counted, progress, say},
};
use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use indicatif::ProgressBar;
use oncekv_client::Method;
use oncekv_placement::purge::{self, Beyond, Carrier, Nodes, Outcome, Problem};
use oncekv_service::{NodeStatus, Request, Response};
use oncekv_types::{Key, MoveTargets, PurgeProgress, Span, VersionsLeft, longest_purge, purged_with};
use serde::Serialize;
use serde_json::json;
use std::{collections::BTreeSet, time::Duration};

/// Enough to sit out an election, or a node's restart.
const ATTEMPTS: usize = 5;
/// A range may split at a key that has just been deleted, since its traffic was there. Another pass moves that bound.
const PASSES: usize = 3;
const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// Only for the keys that begin with this. It also ends their open uploads
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Succeed though range bounds still have the beginnings of deleted keys' names, and don't move them
    #[arg(long)]
    accept_bounds: bool,
    /// Succeed though deleted keys with the prefix still have kept versions
    #[arg(long, requires = "prefix")]
    accept_versions: bool,
}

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
    bounds_left: BTreeSet<String>,
    versions_left: VersionsLeft,
}

pub async fn run(Options { prefix, accept_bounds, accept_versions }: Options, cluster: &Cluster) -> Result<()> {
    let key = prefix.as_deref().map(Key::user).transpose()?;
    // It refuses a cluster whose format is too old.
    cluster.status().await?;
    let began = oncekv_runtime::Stopwatch::start();
    let bounds = Bounds { cluster, prefix: prefix.as_deref().unwrap_or_default(), can_move: !accept_bounds };
    let bar = progress("{spinner} {elapsed}: {msg}");
    let mut carrier = OverHttp {
        cluster,
        prefix: key,
        bounds,
        bar,
        accept_bounds,
        have_all_gone: false,
        bounds_left: Ok(BTreeSet::new()),
    };
    let outcome = carrier.passes().await;
    carrier.bar.finish_and_clear();
    let Outcome { rewritten, left, purged, problems } = outcome.map_err(anyhow::Error::msg)?;
    let mut report = Report { rewritten, purged, versions_left: left, ..Report::default() };
    if began.elapsed() > longest_purge(prefix.is_some()) {
        report.problems.push("it took so long that a move may have carried an earlier value past it".into());
    }
    for problem in problems {
        report.problems.push(match problem {
            Problem::Pieces(reason) => format!("large values may keep their pieces: {reason}"),
            Problem::Bases(span, reason) => format!("{} may keep earlier values: {reason}", describe(&span)),
            Problem::OldNames(reason) => format!("moved values may keep their old names: {reason}"),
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

    match carrier.bounds_left {
        Ok(bounds) => report.bounds_left = bounds,
        Err(error) => report.problems.push(format!("the ranges' bounds were not checked: {error:#}")),
    }
    let mut note = report.bounds_left.first().map(|first| {
        let bounds = counted(report.bounds_left.len() as u64, "range bound");
        format!("Left: the beginnings of deleted keys' names in {bounds}, such as {first:?}. `--json` lists all")
    });
    let refused = note.take_if(|_| !accept_bounds);
    report.problems.extend(
        refused.map(|note| format!("{note}. Purge again once `oncekv status` is healthy, or give --accept-bounds")),
    );

    let mut versions_note = describe_versions(left, prefix.as_deref());
    let are_refused = prefix.is_some() && !accept_versions && left.deleted_keys > 0;
    report
        .problems
        .extend(versions_note.take_if(|_| are_refused).map(|note| format!("{note}. Or give --accept-versions")));

    report.ok = report.problems.is_empty();
    let purged = counted(report.purged.len() as u64, "node");
    let under = prefix.map(|prefix| format!(" under {prefix:?}")).unwrap_or_default();
    let verdict = match report.ok {
        true if versions_note.is_some() => {
            format!(
                "OK: but for kept versions, deleted and overwritten values{under} are gone from the files of {purged}"
            )
        }
        true if note.is_some() => {
            format!("OK: deleted and overwritten values{under} are gone from the files of {purged}")
        }
        true => format!("OK: what was deleted or overwritten{under} is gone from the files of {purged}"),
        false => format!("INCOMPLETE: {}", counted(report.problems.len() as u64, "problem")),
    };
    cluster.report(&report, verdict)?;
    report.problems.iter().chain(&note).chain(&versions_note).filter(|_| !cluster.json).try_for_each(say)?;
    ensure!(report.unreachable.is_empty(), "could not reach {}", report.unreachable.join(", "));
    ensure!(report.ok, "some of what was deleted may remain");
    Ok(())
}

fn describe_versions(left: VersionsLeft, prefix: Option<&str>) -> Option<String> {
    let what = match left {
        VersionsLeft { versions: 0, deleted_keys: 0 } => return None,
        VersionsLeft { versions, deleted_keys: 0 } => counted(versions, "kept version"),
        VersionsLeft { versions, deleted_keys } => {
            format!("{}, and the names of {}", counted(versions, "kept version"), counted(deleted_keys, "deleted key"))
        }
    };
    // No rule can name that key alone: one for `ada` would erase the versions of `adam` too.
    let of_key = prefix.and_then(purged_with).filter(|key| !key.is_empty()).map_or_else(String::new, |key| {
        let word = shell_word(Some(key), "KEY");
        format!(
            "  No such rule covers the key {key:?}. For each line of `oncekv versions {word}`, the last first, run `oncekv rm {word} --version VERSION`\n"
        )
    });
    let prefix = shell_word(prefix, "PREFIX");
    Some(format!(
        "Left: {what}. To erase all of a prefix's, those of live keys too:\n  \
         Note what `oncekv rule show {prefix}` lists, since setting a rule replaces it\n  \
         Run `oncekv rule set {prefix} --for 1s`, repeating any --expire. Do the same for each longer prefix that has a rule, and each versioned BUCKET/ under it\n\
         {of_key}  Wait until they have gone, put the rules back, and purge again"
    ))
}

/// The name, if a shell and our own parser would take it as it is.
fn shell_word<'a>(name: Option<&'a str>, placeholder: &'a str) -> &'a str {
    let is_plain = |it: char| it.is_alphanumeric() || "/._-@:".contains(it);
    name.filter(|name| !name.starts_with('-') && name.chars().all(is_plain)).unwrap_or(placeholder)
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

/// With neither a prefix nor old names, it is for all keys.
async fn collect_pieces(
    cluster: &Cluster,
    prefix: Option<&Key>,
    old_names: Option<&MoveTargets>,
    bar: &ProgressBar,
) -> Result<()> {
    let purge = json!({ "purge": rand::random::<u64>(), "prefix": prefix.map(Key::name), "old_names": old_names });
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
    prefix: Option<Key>,
    bounds: Bounds<'a>,
    bar: ProgressBar,
    accept_bounds: bool,
    /// Then any bound that is noted afterwards is new, or its lookup has failed just then.
    have_all_gone: bool,
    /// Noted before the nodes erase too, since one that merges meanwhile may stay in their files.
    bounds_left: Result<BTreeSet<String>>,
}

impl OverHttp<'_> {
    async fn passes(&mut self) -> Result<Outcome, String> {
        let (mut passes, mut rewritten) = (0, 0);
        loop {
            let outcome = purge::run(self, rand::random(), self.prefix.clone()).await?;
            (passes, rewritten) = (passes + 1, rewritten + outcome.rewritten);
            let mut are_all_new = false;
            if let Ok(before) = &mut self.bounds_left {
                match patiently(async || self.bounds.of_deleted_keys().await).await {
                    Ok(after) => {
                        let is_none_stuck = self.have_all_gone || before.is_empty();
                        before.extend(after);
                        are_all_new = is_none_stuck && !before.is_empty();
                    }
                    Err(error) => self.bounds_left = Err(error),
                }
            }
            if !are_all_new || self.accept_bounds || !outcome.problems.is_empty() || passes == PASSES {
                return Ok(Outcome { rewritten, ..outcome });
            }
        }
    }
}

fn in_words(error: impl Into<anyhow::Error>) -> String {
    format!("{:#}", error.into())
}

impl Carrier for OverHttp<'_> {
    async fn collect_pieces(&mut self, beyond: Beyond) -> Result<(), String> {
        if beyond != Beyond::Nothing {
            self.bounds.prefix = "";
        }
        // Only the call with the prefix ends its uploads.
        let collect = async |prefix, old_names| {
            patiently(async || collect_pieces(self.cluster, prefix, old_names, &self.bar).await).await.map_err(in_words)
        };
        let collected = collect(self.prefix.as_ref(), None).await.and(match &beyond {
            Beyond::BoundsAndPieces => collect(None, None).await,
            Beyond::Bounds(old_names) if !old_names.checksums.is_empty() => collect(None, Some(old_names)).await,
            Beyond::Bounds(_) | Beyond::Nothing => Ok(()),
        });
        // Only now are the ranges of dead pieces and parts empty.
        if !self.accept_bounds {
            self.bar.set_message("moving range bounds");
            self.have_all_gone = self.bounds.remove().await.unwrap_or(false);
        }
        self.bounds_left = patiently(async || self.bounds.of_deleted_keys().await).await;
        collected
    }

    async fn spans(&mut self) -> Result<(Vec<Span>, usize), String> {
        let map = Map::fetch(self.cluster, Span::all()).await.map_err(in_words)?;
        Ok((map.pieces(&Span::all()), map.nodes.len()))
    }

    fn spans_of(&self, prefix: &Key) -> Vec<Span> {
        oncekv_s3::uploads_under(&prefix.name())
    }

    async fn nodes(&mut self) -> Result<Nodes, String> {
        let status = self.cluster.status().await.map_err(in_words)?;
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
