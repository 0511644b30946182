//! One process. It takes its share of the parts, has those split that are too wide, and says how the mirror is.
//!
//! Its clocks decide only who works. A process that is wrongly taken for dead loses its parts, and does no harm.

use super::{
    describe,
    direction::unknown_part,
    link::Link,
    pass::{Order, Worker, is_fatal},
    records,
    routes::Routes,
};
use anyhow::{Result, ensure};
use oncekv_api::mirror::{Content, Noted, Notes, Progress};
use oncekv_command::{
    connect::Cluster,
    output::{bytes, counted, warn},
    told_to_stop,
};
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
const ROUTES_EVERY: Duration = Duration::from_secs(10);
const MOST_PARTS: usize = 1000;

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
    /// With `--once`: how many passes each part had had when it was first seen.
    first_passes: Option<HashMap<String, u64>>,
}

impl<'a> Process<'a> {
    pub fn new(link: Link, output: &'a Cluster, runs_once: bool) -> Self {
        let (workers, orders, heartbeat, gaps, routes, reported_at) = Default::default();
        let (link, first_passes) = (Arc::new(link), runs_once.then(HashMap::new));
        Self { link, output, workers, orders, heartbeat, gaps, routes, reported_at, first_passes }
    }

    pub async fn run(mut self) -> Result<()> {
        let (link, runs_once) = (self.link.clone(), self.first_passes.is_some());
        let (stop, mut records) = (told_to_stop()?, records::Copier::default());
        records.copy(&link).await?;
        let result = tokio::select! {
            result = self.work() => result,
            never = records.keep_copying(&link) => match never {},
            () = stop => if runs_once { Err(anyhow::anyhow!("interrupted")) } else { Ok(()) },
        };
        self.workers.abort_all();
        if let Some(noted) = &self.heartbeat {
            let leaving = link.target.delete_note(Content::Worker(link.id.clone()), noted);
            let _or_the_others_wait = tokio::time::timeout(PATIENCE, leaving).await;
        }
        match result {
            // A rule may have waited for the comparison.
            Ok(()) if runs_once => records.copy(&link).await,
            result => result,
        }
    }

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
        let link = self.link.clone();
        let notes = link.target.notes().await?;
        match notes.plan() {
            Some((_, noted)) if noted.version == link.planned.version => {}
            Some((plan, _)) if plan.is_promoted && self.first_passes.is_none() => {
                warn("The target has taken over, so the mirror ends");
                return Ok(Some(Ok(())));
            }
            _ => return Ok(Some(Err(Replanned.into()))),
        }
        let (progress, is_done) = (notes.progress().expect("it has a plan"), self.is_done(&notes));
        let every = if self.output.json { REPORTS_EVERY } else { TELLS_EVERY };
        if is_done || self.reported_at.is_none_or(|at| at.elapsed() >= every) {
            self.reported_at = Some(Instant::now());
            if let unheard @ Err(_) = self.report(progress) {
                return Ok(Some(unheard));
            }
        }
        if is_done {
            let conflicts = || {
                anyhow::anyhow!(
                    "the target keeps {}; see --overwrite",
                    counted(progress.conflicts, "conflicting value")
                )
            };
            return Ok(Some(if progress.conflicts == 0 { Ok(()) } else { Err(conflicts()) }));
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

    /// The pass after a part's noted one may have begun before this process did. The next one has not.
    fn is_done(&mut self, notes: &Notes) -> bool {
        let Some(first_passes) = &mut self.first_passes else { return false };
        let mut is_done = true;
        for (span, note) in notes.spans() {
            is_done &= note.is_some_and(|(part, _)| {
                let first = first_passes.entry(span.start.clone()).or_insert(part.passes);
                *first = part.passes.min(*first);
                part.span == span && part.compares_from.is_none() && part.passes >= *first + 2
            });
        }
        is_done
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
                Content::Plan(_) | Content::Records(_) => {}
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

/// As after a `recover` at the target, which may lose it.
#[derive(Debug, thiserror::Error)]
#[error("the target has another plan for the mirror, or none")]
pub struct Replanned;
