//! `verify`: every replica reads a span from its disk, as of one entry, and sums up its items and other rows in a digest.
//!
//! Those reads don't show that a restart would find the same, so a check ends only after a checkup of the store too.
//! That takes in the whole disk, so one serves for a series of checks. A node that has no part in any is asked for the
//! checkup alone, since it may get a replica at any time. A repair may come after the checkup, so each check also waits
//! until those that it has read are durable.

use crate::{
    cx::Cx,
    records::page,
    replicas::{
        Fate, ToCheck,
        rows::{self, NamedRow},
    },
    task::{FIND_WITHIN, Served, Shared},
};
use bytes::Bytes;
use oncekv_replication::Command;
use oncekv_service::{CheckProgress, Response};
use oncekv_storage::{Located, PinId, Result, View};
use oncekv_types::{Error, Space, Span, Stamps, Unique, checksum, checksum_after, format};
use oncekv_wire::{RawRow, Receipt, RowKind};
use std::{collections::VecDeque, sync::Arc};

/// Results that are kept for whoever asked.
const KEPT: usize = 1024;

pub struct Checks {
    cx: Cx,
    /// The latest first.
    results: Shared<VecDeque<(Unique, CheckProgress)>>,
    /// The number of each series' checkup, the latest first.
    checkups: Shared<VecDeque<(Unique, u64)>>,
}

impl Checks {
    pub fn new(cx: Cx) -> Self {
        Self { cx, results: Shared::default(), checkups: Shared::default() }
    }

    /// The leader's part. A check of no keys is only a barrier, and must not push out the results of real ones.
    pub async fn propose(&self, span: Span) -> Served<Response> {
        let proposed = self.cx.with(|replicas, env| {
            let range = replicas.serving(&span.start)?.range().clone();
            let command = if span.is_empty() { Command::Barrier } else { Command::Check(span.clone()) };
            Some((replicas.propose(env, range.id, command)?, range))
        });
        if let Some(((check, fate), range)) = proposed
            && fate.await == Ok(Fate::Applied)
            && self.cx.with(|replicas, _| replicas.serving(&span.start).is_some_and(|own| *own.range() == range))
        {
            return Ok(Response::CheckStarted { check, range });
        }
        Err(self.cx.elsewhere(&span.start))
    }

    /// Waits a little for the check to finish, or to start if this replica is behind.
    pub async fn poll(&self, check: Unique) -> Served<Response> {
        self.poll_as(check, |progress| progress).await
    }

    /// The same, but it counts as finished only once the series' checkup is too.
    pub async fn poll_with_checkup(&self, check: Unique, series: Unique) -> Served<Response> {
        self.poll_as(check, |progress| self.with_checkup(progress, series)).await
    }

    async fn poll_as(&self, check: Unique, show: impl Fn(CheckProgress) -> CheckProgress) -> Served<Response> {
        let deadline = self.cx.now() + FIND_WITHIN;
        loop {
            let late = self.cx.now() >= deadline;
            let progress = match check == Unique::default() {
                true => Ok(CheckProgress { finished: true, ..CheckProgress::default() }),
                false => self.update(check, |progress| *progress),
            };
            match progress.map(&show) {
                Ok(progress) if progress.finished || late => return Ok(Response::Check(progress)),
                Err(gone) if late => return Err(gone),
                _ => self.cx.news().await,
            }
        }
    }

    /// Begins the series' checkup, if need be. The check has been applied here by now, so every batch from before the
    /// series is synced, and the checkup covers it.
    fn with_checkup(&self, progress: CheckProgress, series: Unique) -> CheckProgress {
        let number = self.checkups.with(|checkups| {
            if let Some(&(_, number)) = checkups.iter().find(|(other, _)| *other == series) {
                return number;
            }
            let number = self.cx.env(|env| env.store.request_checkup());
            checkups.truncate(KEPT - 1);
            checkups.push_front((series, number));
            number
        });
        let file_steps = self.cx.env(|env| (env.store.checked_up() < number).then(|| env.store.checkup_steps()));
        CheckProgress { finished: progress.finished && file_steps.is_none(), file_steps, ..progress }
    }

    /// Each replica's part, once it has applied the entry and pinned the snapshot.
    pub fn begin(self: &Arc<Self>, ToCheck { id, span, pin, view, stamps }: ToCheck) {
        self.results.with(|results| {
            results.truncate(KEPT - 1);
            results.push_front((id, CheckProgress::default()));
        });
        let this = self.clone();
        self.cx.spawn(async move {
            let read = this.read_all(id, pin, view, span, *stamps).await;
            let checkpoint = this.cx.env(|env| {
                env.store.unpin(pin);
                env.store.secure_repairs()
            });
            this.cx.checkpoint(checkpoint).await;
            let ended = read.and_then(|()| this.update(id, |shown| shown.finished = true));
            this.cx.env(|env| env.waiters.on_news());
            ended.inspect_err(|_| this.results.with(|results| results.retain(|(other, _)| *other != id)))
        });
    }

    fn update<T>(&self, id: Unique, step: impl FnOnce(&mut CheckProgress) -> T) -> Served<T> {
        let found = self.results.with(|results| results.iter_mut().find(|(it, _)| *it == id).map(|(_, it)| step(it)));
        Ok(found.ok_or(Error::ScanGone)?)
    }

    async fn read_all(&self, id: Unique, pin: PinId, view: View, mut span: Span, stamps: Stamps) -> Served<()> {
        let mut progress = CheckProgress::default();
        let limits = self.cx.env(|env| (4 * env.settings.step_keys, 4 * env.settings.message_bytes));
        // A range that last changed in format 4 is known by its items alone.
        if stamps.have_begun() {
            let kinds = RowKind::of(&stamps);
            progress.digest = checksum(&format::encode(&Stamps { own_delays: None, ..stamps }));
            for kind in kinds {
                let mut from = Some(Bytes::new());
                while let Some(start) = from {
                    let span = span.clone();
                    let step = move |view: &View| digest_rows(view, kind, &span, &start, progress.digest, limits.0);
                    (progress.digest, from) = self.cx.read_index(&view, step).await?;
                    self.cx.env(|env| env.store.is_pinned(pin)).then_some(()).ok_or(Error::ScanGone)?;
                    self.update(id, |shown| *shown = progress)?;
                }
            }
        }
        while !progress.finished {
            let step = move |view: &View| {
                digest_some(view, &mut span, &mut progress, limits).map(|wanted| (wanted, span, progress))
            };
            let wanted;
            (wanted, span, progress) = self.cx.read_index(&view, step).await?;
            let reading = self.cx.env(|env| env.store.is_pinned(pin).then(|| env.store.read_uncached(wanted)));
            let values = self.cx.values(reading.ok_or(Error::ScanGone)?).await?;
            progress.damaged += values.iter().filter(|value| value.is_none()).count() as u64;
            self.update(id, |shown| *shown = CheckProgress { finished: false, ..progress })?;
        }
        Ok(())
    }
}

/// Gives the digest with the next rows added, and the name of the one after them.
fn digest_rows(
    view: &View,
    kind: RowKind,
    span: &Span,
    from: &[u8],
    digest: u64,
    limit: usize,
) -> Result<(u64, Option<Bytes>)> {
    let (rows, next) = page(rows::within(view, kind, span, from), limit)?;
    let add = |digest, (name, row): NamedRow| {
        checksum_after(digest, &format::encode(&(kind, checksum(&name), comparable(kind, row))))
    };
    Ok((rows.into_iter().fold(digest, add), next))
}

/// A receipt has no origin on a replica that applied its entry in a release before 0.4.0, and has one on those that did so later.
fn comparable(kind: RowKind, row: RawRow) -> RawRow {
    match (kind == RowKind::Receipt).then(|| row.read::<Receipt>()) {
        Some(Ok(receipt)) => RawRow::of(&Receipt { origin: None, ..receipt }),
        _ => row,
    }
}

/// Adds the next keys to the digest, moves the span's start past them, and returns the values to read.
fn digest_some(
    view: &View,
    span: &mut Span,
    progress: &mut CheckProgress,
    limits: (usize, u64),
) -> Result<Vec<Located>> {
    let ((most_values, most_bytes), mut wanted, mut bytes) = (limits, Vec::new(), 0);
    for (number, row) in view.items(span).enumerate() {
        let (key, record) = row?;
        if number >= most_values || bytes >= most_bytes {
            span.start = key;
            return Ok(wanted);
        }
        progress.read.keys += 1;
        progress.read.internal_keys += u64::from(key.is_in(Space::Internal) || key.is_in_history());
        progress.read.bytes += record.item.size_bytes();
        progress.read.stored_bytes += record.item.stored_bytes();
        progress.digest = checksum(&format::encode(&(progress.digest, &key, &record.item)));
        for blob in record.locate_all(&key) {
            if blob.needs_repair() || !view.is_under_later_version(&blob)? {
                bytes += u64::from(blob.fingerprint.size_bytes);
                wanted.push(blob);
            }
        }
    }
    progress.finished = true;
    Ok(wanted)
}
