//! One process. It takes its share of the parts, has those split that are too wide, and says how the mirror is.
//!
//! Its clocks decide only who works. A process that is wrongly taken for dead loses its parts, and does no harm.

use super::{
    describe,
    direction::unknown_part,
    holds::{OpenRounds, Round},
    link::Link,
    moves,
    pass::{Order, Worker, is_fatal},
    records,
    routes::{MOST_PARTS, Routes},
    versions,
};
use anyhow::{Result, ensure};
use oncekv_api::mirror::{Content, Noted, Notes, Part, Progress};
use oncekv_command::{
    connect::Cluster,
    output::{bytes, counted, warn},
    told_to_stop,
};
use oncekv_types::Format;
use rand::seq::SliceRandom;
use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{sync::oneshot, task::JoinSet, time::Instant};

const LOOKS_EVERY: Duration = Duration::from_millis(500);
/// A process that has been silent for this long has died, and so has one that has left a span without a note.
const PATIENCE: Duration = Duration::from_secs(3);
const REPORTS_EVERY: Duration = Duration::from_secs(1);
/// People get fewer lines than programs.
const TELLS_EVERY: Duration = Duration::from_secs(5);
const FORMAT_EVERY: Duration = Duration::from_secs(2);
const ROUTES_EVERY: Duration = Duration::from_secs(10);

pub struct Process<'a> {
    link: Arc<Link>,
    output: &'a Cluster,
    workers: JoinSet<(String, Result<()>)>,
    /// By their parts' starts. A worker takes one order.
    orders: HashMap<String, Option<oneshot::Sender<Order>>>,
    heartbeat: Option<Noted>,
    /// Since when each span has had no note.
    gaps: HashMap<String, Instant>,
    routes: Option<Routes>,
    reported_at: Option<Instant>,
    rounds: OpenRounds,
    /// With `--once`: the one that it waits for.
    last_round: Option<Round>,
}

impl<'a> Process<'a> {
    pub fn new(link: Link, output: &'a Cluster, runs_once: bool) -> Self {
        let (workers, orders, heartbeat, gaps, routes, reported_at, rounds) = Default::default();
        let (link, last_round) = (Arc::new(link), runs_once.then(Round::default));
        Self { link, output, workers, orders, heartbeat, gaps, routes, reported_at, rounds, last_round }
    }

    pub async fn run(mut self) -> Result<()> {
        let (link, runs_once) = (self.link.clone(), self.last_round.is_some());
        let stop = told_to_stop()?;
        let result = tokio::select! {
            result = self.copy_all() => result,
            never = moves::keep_following(&link), if link.format >= Format::SIXTH => match never {},
            () = until_upgraded(&link), if link.format < Format::SIXTH => Err(Upgraded.into()),
            () = stop => if runs_once { Err(anyhow::anyhow!("interrupted")) } else { Ok(()) },
        };
        self.workers.abort_all();
        if let Some(noted) = &self.heartbeat {
            let leaving = link.target.delete_note(Content::Worker(link.id.clone()), noted);
            let _or_the_others_wait = tokio::time::timeout(PATIENCE, leaving).await;
        }
        result
    }

    async fn copy_all(&mut self) -> Result<()> {
        let (link, mut records, runs_once) = (self.link.clone(), records::Copier::default(), self.last_round.is_some());
        let mut of_versions = None;
        records.copy(&link).await?;
        versions::begin(&link).await.unwrap_or_else(|error| link.warn_of(&error));
        loop {
            tokio::select! {
                result = self.work() => result?,
                never = records.keep_copying(&link) => match never {},
                never = versions::keep_sweeping(&link), if !runs_once => match never {},
            }
            let Some(last_round) = &mut self.last_round else { return Ok(()) };
            let of_versions = match of_versions {
                Some(conflicts) if !versions::is_wanted(&link, &link.target.notes().await?) => conflicts,
                _ => *of_versions.insert(versions::sweep(&link, |_, _| true).await?),
            };
            // A bucket may have waited for that. A rule may have waited for a pass, and may have to again.
            if records.copy(&link).await? {
                return self.conclude(of_versions).await;
            }
            *last_round = Round::default();
        }
    }

    /// How `--once` ends. Another process may have noted an earlier sweep in place of the one that found these conflicts.
    async fn conclude(&self, of_versions: u64) -> Result<()> {
        let notes = self.link.target.notes().await?;
        let (progress, of_values) = notes.progress().zip(notes.progress_of(|_| true)).ok_or(Replanned)?;
        self.report(progress)?;
        let [values, all] = [of_values.conflicts, progress.conflicts.max(of_versions)];
        ensure!(values == 0, "the target keeps {}; see --overwrite", counted(values, "conflicting value"));
        ensure!(all == 0, "the target has every value, but {} among its rules and versions", counted(all, "conflict"));
        Ok(())
    }

    /// With `--once`, it ends once the target has all values.
    async fn work(&mut self) -> Result<()> {
        loop {
            match self.look().await {
                Ok(None) => {}
                Ok(Some(ending)) => return ending,
                Err(error) if is_fatal(&error) => return Err(error),
                Err(error) => self.link.warn_of(&error),
            }
            let mut ended = tokio::select! {
                Some(ended) = self.workers.join_next() => Some(ended),
                () = tokio::time::sleep(LOOKS_EVERY) => None,
            };
            while let Some((start, result)) = ended.transpose()? {
                self.orders.remove(&start);
                ended = result.map(|()| self.workers.try_join_next())?;
            }
        }
    }

    /// Gives how the command ends, if it does.
    async fn look(&mut self) -> Result<Option<Result<()>>> {
        let (link, round) = (self.link.clone(), self.link.rounds.begin());
        let notes = link.target.notes().await?;
        match notes.plan() {
            _ if link.is_planned(&notes) => {}
            Some((plan, _)) if plan.is_promoted && self.last_round.is_none() => {
                warn("The target has taken over, so the mirror ends");
                return Ok(Some(Ok(())));
            }
            _ => return Ok(Some(Err(Replanned.into()))),
        }
        self.rounds.follow(round, &notes, &link.rounds);
        let (progress, is_done) = (notes.progress().expect("it has a plan"), self.is_done(&notes));
        let every = if self.output.json { REPORTS_EVERY } else { TELLS_EVERY };
        if self.reported_at.is_none_or(|at| at.elapsed() >= every) {
            self.reported_at = Some(Instant::now());
            if let unheard @ Err(_) = self.report(progress) {
                return Ok(Some(unheard));
            }
        }
        if is_done {
            return Ok(Some(Ok(())));
        }
        // One that is cut off from the source must leave its parts to others.
        ensure!(link.source.client.is_ready().await, "no node of the source is ready");
        let own = Content::Worker(link.id.clone());
        let last = notes.notes.iter().find(|(content, _)| *content == own).map(|(_, noted)| noted);
        self.heartbeat = link.target.note(own, last, None).await?;
        self.read_routes().await?;
        let alive = self.alive(&notes).await?;
        self.share_out(&notes, &alive);
        Ok(None)
    }

    fn is_done(&mut self, notes: &Notes) -> bool {
        let settled =
            |part: &Part| part.passes.checked_sub(part.unsettled_passes).filter(|_| part.compares_from.is_none());
        self.last_round.as_mut().is_some_and(|round| round.is_over(notes, settled))
    }

    async fn read_routes(&mut self) -> Result<()> {
        if self.routes.as_ref().is_none_or(|routes| routes.read_at.elapsed() > ROUTES_EVERY) {
            self.routes = Some(Routes::read(&self.link.source).await?);
        }
        Ok(())
    }

    /// The other processes. It deletes the notes of dead ones, and of earlier generations' parts.
    async fn alive<'n>(&self, notes: &'n Notes) -> Result<HashSet<&'n str>> {
        let mut alive = HashSet::new();
        for (content, noted) in &notes.notes {
            let is_recent = notes.now_unix_ms.abs_diff(noted.unix_ms) < PATIENCE.as_millis() as u64;
            match content {
                Content::Worker(id) if *id == self.link.id => {}
                Content::Worker(id) if is_recent => _ = alive.insert(&**id),
                Content::Part(part) if part.generation >= self.link.plan.generation => {}
                Content::Worker(_) | Content::Part(_) => self.link.target.delete_note(content.clone(), noted).await?,
                Content::Plan(_) | Content::Records(_) | Content::Swept(_) => {}
            }
        }
        Ok(alive)
    }

    fn share_out(&mut self, notes: &Notes, others: &HashSet<&str>) {
        let (mut spans, generation) = (notes.spans(), self.link.plan.generation);
        let (parts, share) = (spans.len(), spans.len().div_ceil(others.len() + 1));
        self.gaps.retain(|start, _| spans.iter().any(|(span, note)| span.start == *start && note.is_none()));
        let uppers = Vec::from_iter(spans.iter().filter_map(|(_, note)| (*note)?.0.upper.as_deref()));
        // A split would replace what its part knows of a gap.
        let may_split = parts < MOST_PARTS && spans.iter().all(|(_, note)| note.is_some());
        // So that processes seldom want the same part.
        spans.shuffle(&mut rand::rng());
        for (span, note) in spans {
            let (start, kept) = (span.start.clone(), self.orders.values().flatten().count());
            if let Some(orders) = self.orders.get_mut(&start) {
                let split_key = self.routes.as_ref().filter(|_| may_split).and_then(|it| it.split_key(&span));
                let is_misplaced = note.is_some_and(|(part, _)| part.span != span);
                let order = (kept > share || is_misplaced).then_some(Order::Release).or(split_key.map(Order::SplitAt));
                let _it_may_have_ended = order.and_then(|order| Some(orders.take()?.send(order)));
                continue;
            }
            let part = match note {
                _ if kept >= share => continue,
                Some((part, _)) if part.worker.as_deref().is_some_and(|id| others.contains(id)) => continue,
                Some((part, _)) if part.span == span => part.clone(),
                None if parts > 1
                    && self.gaps.entry(start.clone()).or_insert_with(Instant::now).elapsed() < PATIENCE =>
                {
                    continue;
                }
                None => {
                    uppers.iter().find(|it| it.span == span).map_or(unknown_part(generation, span), |&it| it.clone())
                }
                _ => unknown_part(generation, span),
            };
            let (orders, order) = oneshot::channel();
            let worker = Worker::new(self.link.clone(), part, note.map(|(_, noted)| noted.clone()));
            self.orders.insert(start.clone(), Some(orders));
            self.workers.spawn(async move { (start, worker.run(order).await) });
        }
    }

    fn report(&self, progress: Progress) -> Result<()> {
        let copied = &self.link.copied;
        let [keys, deleted, size, sent] =
            [&copied.keys, &copied.deleted, &copied.bytes, &copied.sent_bytes].map(|it| it.load(Relaxed));
        let mut json = serde_json::json!(progress);
        let own = [
            ("own_parts", self.orders.len() as u64),
            ("keys", keys),
            ("deleted", deleted),
            ("bytes", size),
            ("sent_bytes", sent),
        ];
        own.into_iter().for_each(|(name, count)| json[name] = count.into());
        let (keys, deleted, size, sent) =
            (counted(keys, "value"), counted(deleted, "delete"), bytes(size), bytes(sent));
        let text =
            format_args!("The target is {}. Copied {keys} ({size}, sent as {sent}) and {deleted}", describe(&progress));
        self.output.report(json, text)
    }
}

async fn until_upgraded(link: &Link) {
    loop {
        tokio::time::sleep(FORMAT_EVERY).await;
        if link.target.format().await.is_ok_and(|format| format > link.format) {
            return;
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the target has a new format")]
pub struct Upgraded;

/// As after a `recover` at the target, which may lose it.
#[derive(Debug, thiserror::Error)]
#[error("the target has another plan for the mirror, or none")]
pub struct Replanned;
