//! `verify`. It succeeds only if every voter of every range has read its values, and all agree. Each node also
//! makes sure of the rest that it needs to restart, and each large value must have all its pieces.

use super::{
    Map,
    audit::{LOST_PIECES, find_broken},
    describe,
    status::settled,
};
use crate::{
    connect::Cluster,
    output::{bytes, counted, progress, say},
};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, future::join_all, stream};
use oncekv_service::{CheckProgress, ClusterStatus, Request, Response};
use oncekv_types::{Descriptor, Key, NodeId, RangeId, Route, Space, Span, Unique};
use serde::Serialize;
use std::{
    collections::BTreeSet,
    sync::OnceLock,
    time::{Duration, Instant},
};

/// Enough to keep each disk busy, and few enough to leave room for clients.
const RANGES_PER_NODE: usize = 4;
/// A check is void if a replica is catching up, or was replaced or restarted meanwhile.
const ATTEMPTS: usize = 6;
const PAUSE: Duration = Duration::from_secs(1);
const SETTLING_TIME: Duration = Duration::from_secs(5);
const STUCK_AFTER: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    /// Only the keys that begin with this
    #[arg(long)]
    prefix: Option<String>,
}

#[derive(Default, Serialize)]
struct Findings {
    ok: bool,
    ranges: u64,
    keys: u64,
    bytes: u64,
    problems: Vec<String>,
    /// Those that were asked to read something.
    #[serde(skip)]
    nodes: BTreeSet<NodeId>,
    /// The starts and ends of the spans in which the large values' pieces lie.
    #[serde(skip)]
    large_pieces: BTreeSet<(Key, Key)>,
}

impl Findings {
    /// Adds all but the counts of ranges and keys.
    fn add(&mut self, found: Self) {
        self.bytes += found.bytes;
        self.problems.extend(found.problems);
        self.nodes.extend(found.nodes);
        self.large_pieces.extend(found.large_pieces);
    }
}

struct Verifier<'a> {
    cluster: &'a Cluster,
    map: Map,
    down: Vec<NodeId>,
    /// If so, the pieces of its large values lie outside what is checked first.
    has_prefix: bool,
    first_check: OnceLock<Unique>,
}

/// What each voter made of the part of a span that one range holds.
struct Check {
    range: Descriptor,
    span: Span,
    readings: Vec<(NodeId, Result<CheckProgress>)>,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let status = settled(cluster, SETTLING_TIME, would_fail).await?;
        let hopeless = status.ranges_unavailable > 0 && self.prefix.is_none();
        ensure!(
            !hopeless,
            "some ranges have no majority, so they can't be checked; see `oncekv status`, or give --prefix"
        );
        let span = self.prefix.as_ref().map_or(Span::all(), |prefix| Span::prefix(Key::new(Space::User, prefix)));
        let map = Map::fetch(cluster, span.clone()).await?;
        let down = status.nodes.iter().filter(|node| !node.up).map(|node| NodeId::of(&node.name)).collect();
        let pieces = map.pieces(&span);

        let bar = progress("{bar:30} {pos} of {len} ranges, {msg}, about {eta} left");
        bar.set_length(pieces.len() as u64);
        let (verifier, mut total) = (
            Verifier { cluster, map, down, has_prefix: self.prefix.is_some(), first_check: OnceLock::new() },
            Findings::default(),
        );
        let at_once = (status.nodes.len() * RANGES_PER_NODE / oncekv_types::REPLICAS).max(RANGES_PER_NODE);
        let mut results =
            stream::iter(pieces).map(|piece| verifier.piece_and_large_values(piece)).buffer_unordered(at_once);
        while let Some(found) = results.next().await {
            (total.ranges, total.keys) = (total.ranges + found.ranges, total.keys + found.keys);
            total.add(found);
            bar.set_message(bytes(total.bytes));
            bar.inc(1);
        }
        if verifier.has_prefix {
            let map = Map::fetch(cluster, Span::all()).await?;
            let spans = total.large_pieces.iter().map(|(start, end)| Span { start: start.clone(), end: end.clone() });
            let spans = Vec::from_iter(spans.flat_map(|span| map.pieces(&span)));
            bar.inc_length(spans.len() as u64);
            let mut results = stream::iter(spans).map(|span| verifier.piece(span)).buffer_unordered(at_once);
            while let Some(found) = results.next().await {
                total.add(found);
                bar.set_message(bytes(total.bytes));
                bar.inc(1);
            }
            let slivers = slivers(&map, total.nodes.clone());
            let mut results = stream::iter(slivers).map(|sliver| verifier.piece(sliver)).buffer_unordered(at_once);
            while let Some(found) = results.next().await {
                total.add(Findings { bytes: 0, ..found });
            }
        }
        let others = status.nodes.iter().filter(|node| node.up && !total.nodes.contains(&NodeId::of(&node.name)));
        let problems = join_all(others.map(|node| verifier.files_alone(&node.name))).await;
        total.problems.extend(problems.into_iter().flatten());
        bar.finish_and_clear();

        total.ok = total.problems.is_empty();
        let read =
            format!("{}, {}, {}", counted(total.ranges, "range"), counted(total.keys, "key"), bytes(total.bytes));
        let problems = counted(total.problems.len() as u64, "problem");
        let verdict = if total.ok {
            format!("OK: all replicas agree on {read}")
        } else {
            format!("FAILED: {problems} in {read}")
        };
        cluster.report(&total, verdict)?;
        total.problems.iter().filter(|_| !cluster.json).try_for_each(say)?;
        ensure!(total.ok, "not all replicas were found intact and in agreement");
        Ok(())
    }
}

/// An election, or a node that has only just started, is no reason to fail.
fn would_fail(status: &ClusterStatus) -> bool {
    status.ranges_unavailable > 0 || status.nodes.iter().any(|node| !node.up && node.replicas > 0)
}

/// A node makes sure that it could restart whenever it takes part in a check. These spans have one key at most, and
/// checking them takes in each node with replicas that is not `covered` yet.
fn slivers(map: &Map, mut covered: BTreeSet<NodeId>) -> Vec<Span> {
    let mut slivers = Vec::new();
    for Route { range, .. } in &map.routes {
        let before = covered.len();
        covered.extend(holders(range));
        if covered.len() > before {
            slivers.push(Span { start: range.span.start.clone(), end: range.span.start.successor() });
        }
    }
    slivers
}

fn holders(range: &Descriptor) -> impl Iterator<Item = NodeId> {
    range.voters().chain(range.suspended())
}

impl Verifier<'_> {
    async fn piece_and_large_values(&self, span: Span) -> Findings {
        let (mut found, mut broken) = (self.piece(span.clone()).await, Vec::new());
        // It has failed already, and would only take long to fail again.
        if found.ranges == 0 {
            return found;
        }
        match find_broken(self.cluster, &span, &mut broken).await {
            Ok(spans) if self.has_prefix => found.large_pieces.extend(spans.into_iter().map(|it| (it.start, it.end))),
            Ok(_) => {}
            Err(error) => found.problems.push(format!("{}: large values were not checked: {error}", describe(&span))),
        }
        found.problems.extend(broken.iter().map(|key| format!("{:?}: {LOST_PIECES}", key.name())));
        found
    }

    async fn piece(&self, mut rest: Span) -> Findings {
        let mut found = Findings::default();
        while !rest.is_empty() {
            let mut check = self.check(&rest).await;
            for _ in 1..ATTEMPTS {
                if check.as_ref().is_ok_and(|check| self.is_whole(check)) {
                    break;
                }
                tokio::time::sleep(PAUSE).await;
                check = self.check(&rest).await;
            }
            match check {
                Ok(check) => {
                    self.judge(&check, &mut found);
                    rest.start = check.span.end;
                }
                Err(error) => {
                    found.problems.push(format!("{}: not checked: {error:#}", describe(&rest)));
                    break;
                }
            }
        }
        found
    }

    /// For a node with no replica to check. Damage there would cost the first one that it gets. Returns any problem.
    async fn files_alone(&self, name: &str) -> Option<String> {
        let error = self.reading(NodeId::of(name), Unique::default()).await.err()?;
        Some(format!("{name} was not checked: {error:#}"))
    }

    fn is_whole(&self, check: &Check) -> bool {
        check.readings.iter().all(|(node, reading)| reading.is_ok() || self.down.contains(node))
    }

    async fn check(&self, span: &Span) -> Result<Check> {
        let (check, range) = match self.cluster.maintain(Request::StartCheck(span.clone())).await? {
            Response::CheckStarted { check, range } if range.span.contains(&span.start) => (check, range),
            other => bail!("expected a check of this span, and got {other:?}"),
        };
        let readings = join_all(holders(&range).map(async |node| (node, self.reading(node, check).await))).await;
        Ok(Check { span: range.span.intersection(span), range, readings })
    }

    async fn reading(&self, node: NodeId, check: Unique) -> Result<CheckProgress> {
        ensure!(!self.down.contains(&node), "it is down");
        let series = Some(*self.first_check.get_or_init(|| check));
        let (mut last, mut changed) = (CheckProgress::default(), Instant::now());
        while !last.finished {
            ensure!(changed.elapsed() < STUCK_AFTER, "it makes no progress");
            // The node holds this for a few seconds, unless the check finishes.
            match self.cluster.maintain(Request::PollCheck { node, check, series }).await? {
                Response::Check(progress) if progress == last => {}
                Response::Check(progress) => (last, changed) = (progress, Instant::now()),
                other => bail!("expected its progress, and got {other:?}"),
            }
        }
        Ok(last)
    }

    fn judge(&self, check: &Check, found: &mut Findings) {
        let (mut problems, mut intact) = (Vec::new(), Vec::new());
        for (node, reading) in &check.readings {
            let name = self.map.name(*node);
            match reading {
                Ok(reading) if reading.damaged == 0 => intact.push((name, reading)),
                Ok(reading) if check.range.is_stand_in(*node) => {
                    let values = counted(reading.damaged, "value");
                    problems
                        .push(format!("{name} stands in for an absent node, and lacks {values}; see `oncekv status`"));
                    intact.push((name, reading));
                }
                Ok(reading) => problems.push(format!(
                    "{name} could not read {}, and is fetching good copies; verify again later",
                    counted(reading.damaged, "value")
                )),
                Err(error) => problems.push(format!("{name} was not checked: {error:#}")),
            }
        }
        if intact.windows(2).any(|pair| (pair[0].1.digest, pair[0].1.read) != (pair[1].1.digest, pair[1].1.read)) {
            let each = intact.iter().map(|(name, it)| format!("{name} has {} keys ({:x})", it.read.keys, it.digest));
            problems.push(format!("the replicas DISAGREE: {}", each.collect::<Vec<_>>().join(", ")));
        }
        found.ranges += 1;
        found.nodes.extend(check.readings.iter().map(|(node, _)| node));
        if let Some((_, reading)) = intact.first().filter(|_| check.range.id != RangeId::SYSTEM) {
            (found.keys, found.bytes) = (found.keys + reading.read.visible_keys(), found.bytes + reading.read.bytes);
        }
        found.problems.extend(problems.iter().map(|problem| format!("{}: {problem}", describe(&check.span))));
    }
}
