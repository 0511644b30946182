//! One part's worker. Each pass takes these steps, in this order:
//!
//! 1. If any earlier write may still apply, it sets a fence.
//! 2. It scans the target's changes. That shows what others wrote there, and its point is the pass's ticket.
//! 3. It writes its note, on the condition that nobody has taken the part. So a later taker's fence voids the ticket.
//! 4. It reads the source, and copies. It [holds](holds) the deletes back for a later pass, and so any change that [must wait](super::moves).

use super::{
    copy::{Copier, Stale},
    holds::{self, Hold},
    link::Link,
    listing::{self, Forgotten, Reason},
    memory::Memory,
};
use crate::span::Span;
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, future::ready, stream};
use oncekv_api::mirror::{BoundPoint, Content, Noted, Part, Permission};
use oncekv_client::Error;
use oncekv_types::Format;
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{sync::oneshot, time::Instant};

/// A longer pass skips more saves, and costs less for each.
const PASSES_EVERY: Duration = Duration::from_millis(500);
/// Beyond this many changes by others, it compares the part.
const MOST_WRITTEN: usize = 100_000;

pub enum Order {
    Release,
    SplitAt(String),
}

#[derive(Debug, thiserror::Error)]
#[error("another worker has taken the part, or the mirror has ended")]
struct Taken;

pub struct Worker {
    link: Arc<Link>,
    /// As of its last pass.
    part: Part,
    /// As of the last pass whose keys are all settled, and of each later one.
    passed: VecDeque<Part>,
    holds: VecDeque<Hold>,
    /// While the target is full, the comparison runs ahead to here, for the deletes that would make room.
    compared_ahead: Option<String>,
    noted: Option<Noted>,
    memory: Mutex<Memory>,
}

/// Whether trying again can't help.
pub fn is_fatal(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused { status: 401 | 403, .. }))
}

impl Worker {
    pub fn new(link: Arc<Link>, mut part: Part, noted: Option<Noted>) -> Self {
        part.worker = Some(link.id.clone());
        // Only the last worker knew which they are.
        if part.conflicts > 0 || part.doubt.as_ref().is_some_and(|doubt| !doubt.keys.is_empty()) {
            part.compares_from = Some(part.span.start.clone());
        }
        let trusts_deletes = !part.doubts_source;
        if !part.is_rechecked && link.format >= Format::SIXTH {
            (part.compares_from, part.is_rechecked) = (Some(part.span.start.clone()), true);
            // After a switch, it is the source that lacks those keys.
            if part.shared.is_some() {
                (part.doubts_source, part.doubt) = (true, None);
            }
        }
        part.unsent_deletes.take_if(|_| link.format < Format::SIXTH);
        let mut memory = Memory::new(&part);
        memory.trusts_deletes = trusts_deletes;
        let settled = Part { passes: part.passes.saturating_sub(part.unsettled_passes), ..part.clone() };
        Self {
            link,
            part,
            passed: [settled].into(),
            holds: VecDeque::new(),
            compared_ahead: None,
            noted,
            memory: memory.into(),
        }
    }

    /// It ends once it has carried out an order, or has lost its part.
    pub async fn run(mut self, mut order: oneshot::Receiver<Order>) -> Result<()> {
        loop {
            let (began, order) = (Instant::now(), order.try_recv().ok());
            let result = match &order {
                None => self.pass().await,
                Some(Order::Release) => self.release().await,
                Some(Order::SplitAt(key)) => self.split(key).await,
            };
            match result {
                Ok(()) if order.is_none() && self.part.compares_from.is_some() => continue,
                Err(error) if error.is::<Taken>() => return Ok(()),
                Err(error) if is_fatal(&error) => return Err(error),
                Err(error) if !error.is::<Stale>() => self.link.warn_of(&error),
                _ => {}
            }
            if order.is_some() {
                return Ok(());
            }
            tokio::time::sleep_until(began + PASSES_EVERY).await;
        }
    }

    fn memory(&mut self) -> &mut Memory {
        self.memory.get_mut().expect("nothing panics under this lock")
    }

    /// Gives the target's time.
    async fn save(&mut self) -> Result<u64> {
        let Part { source_point, target_point, compares_from, current_unix_ms, passes, .. } = self.passed[0].clone();
        let part = Part {
            source_point,
            target_point,
            compares_from: compares_from.into_iter().chain(self.part.compares_from.clone()).min(),
            current_unix_ms,
            unsettled_passes: self.part.passes - passes,
            doubt: self.memory().doubt(),
            ..self.part.clone()
        };
        let (link, content) = (&self.link, Content::Part(part.into()));
        let noted = link.target.note(content, self.noted.as_ref(), Some(&link.planned)).await?.ok_or(Taken)?;
        Ok(self.noted.insert(noted).unix_ms)
    }

    async fn pass(&mut self) -> Result<()> {
        let (link, span) = (&*self.link.clone(), self.part.span.clone());
        let needs_fence = self.memory().needs_fence;
        if needs_fence {
            self.save().await?;
            link.target.fence(&span).await?;
            self.memory().needs_fence = false;
        }
        let number = self.part.passes + 1;
        if self.memory().begin_pass(number, link.target_rules.load(Relaxed)) {
            self.part.compares_from = Some(span.start.clone());
        }
        let (written, ticket) = self.written_by_others().await?;
        let began_unix_ms = self.save().await?;
        let seen = BoundPoint { span: span.clone(), point: ticket.clone() };
        let replaces = if link.overwrites { Some(seen.clone()) } else { self.part.shared.clone() };
        let permission = &Permission { prefix: link.plan.prefix.clone(), seen, replaces, version: None, id: None };

        let (mut changes, forgotten) = listing::changes(&link.source, &span, self.part.source_point.as_deref()).await?;
        if forgotten != Forgotten::Nothing {
            self.part.compares_from = Some(span.start.clone());
        }
        if forgotten == Forgotten::All {
            if self.part.passes > 0 {
                super::versions::end_trust(link).await?;
            }
            // The point is noted before anything is copied, so that every later delete of such a key is heard of.
            self.part.doubts_source = listing::has_keys(&link.target, link.target.scan(&span)).await?;
            self.part.source_point = Some(listing::point_after(&link.source, changes).await?);
            self.passed = [Part {
                passes: self.passed[0].passes,
                current_unix_ms: self.passed[0].current_unix_ms,
                ..self.part.clone()
            }]
            .into();
            if self.part.doubts_source {
                self.memory().doubt_all();
            }
            return Ok(());
        }
        let (retries, memory) = (self.memory().retries(), &self.memory);
        let mut copier = Copier {
            link,
            permission,
            memory,
            source_point: self.part.source_point.as_deref().unwrap_or_default(),
            listed_at: (!needs_fence).then(Instant::now),
            is_bulk: false,
        };
        let listed = stream::try_unfold(&mut changes, |changes| async move {
            Ok(listing::next(&link.source, changes).await?.map(|change| (change, changes)))
        });
        let unsent = listed.try_filter(|(key, value)| {
            ready(
                value.is_none()
                    || !memory
                        .lock()
                        .expect("nothing panics under this lock")
                        .has_written(key, value.as_ref().map(|it| &*it.version)),
            )
        });
        copier.copy(unsent.map_ok(|(key, value)| (key, Reason::Changed(value))).boxed()).await?;
        let source_point = listing::point_after(&link.source, changes).await?;

        copier.source_point = &source_point;
        copier.copy_overtaken().await?;
        copier.copy(stream::iter(retries.into_iter().map(Ok))).await?;
        copier.copy(stream::iter(written.into_iter().map(Ok))).await?;
        while let Some(hold) = holds::next_due(&mut self.holds, &link.rounds) {
            let pass = hold.pass;
            copier.copy(stream::iter(hold.keys()?).map_ok(|key| (key, Reason::Held(pass))).boxed()).await?;
            self.holds.pop_front();
        }
        let (ahead, mut next) = (self.compared_ahead.take(), None);
        if let Some(start) = ahead.clone().or(self.part.compares_from.clone()) {
            let differences;
            (differences, next) = listing::differences(link, &Span { start, ..span }).await?;
            Copier { is_bulk: true, ..copier }.copy(stream::iter(differences.into_iter().map(Ok))).await?;
        }
        if self.memory().lacks_room {
            // It is done again. But it counts for a round, since only the deletes that wait for that can make room.
            let hold = self.memory().hold.take();
            self.holds.extend(hold.map(|hold| hold.close(&link.rounds)));
            (self.part.passes, self.compared_ahead) = (number, next);
            self.part.lacks_room = link.format >= Format::SIXTH;
            anyhow::bail!("the target is full");
        }
        if ahead.is_none() {
            (self.part.compares_from, self.part.lacks_room) = (next, false);
        }
        self.end_pass(source_point, ticket, began_unix_ms);
        Ok(())
    }

    fn end_pass(&mut self, source_point: String, target_point: String, began_unix_ms: u64) {
        let (memory, part) = (self.memory.get_mut().expect("nothing panics under this lock"), &mut self.part);
        memory.end_pass(part.compares_from.as_ref());
        let conflicts = memory.conflicts.len() as u64;
        (part.source_point, part.target_point) = (Some(source_point), Some(target_point));
        part.passes += 1;
        part.conflicts = part.conflicts.max(conflicts);
        if part.compares_from.is_none() {
            (part.conflicts, part.current_unix_ms) = (conflicts, Some(began_unix_ms));
            part.doubts_source &= conflicts > 0;
            part.unsent_deletes = memory.unsent_deletes();
        }
        self.passed.push_back(part.clone());
        self.holds.extend(memory.hold.take().map(|hold| hold.close(&self.link.rounds)));
        let unsettled = self
            .holds
            .front()
            .map(|hold| hold.pass)
            .into_iter()
            .chain(memory.first_unsettled())
            .min()
            .unwrap_or(u64::MAX);
        while self.passed.get(1).is_some_and(|next| next.passes < unsettled) {
            self.passed.pop_front();
        }
    }

    /// Also gives the target's point.
    async fn written_by_others(&mut self) -> Result<(Vec<(String, Reason)>, String)> {
        let (target, mut written) = (&self.link.clone().target, Vec::new());
        let (mut changes, forgotten) =
            listing::changes(target, &self.part.span, self.part.target_point.as_deref()).await?;
        while written.len() < MOST_WRITTEN
            && let Some((key, value)) = listing::next(target, &mut changes).await?
        {
            if !self.memory().has_written(&key, value.as_ref().map(|it| &*it.version)) {
                written.push((key, Reason::Written(value)));
            }
        }
        if forgotten != Forgotten::Nothing || written.len() == MOST_WRITTEN {
            self.part.compares_from = Some(self.part.span.start.clone());
            self.memory().conflicts.clear();
        }
        Ok((written, listing::point_after(target, changes).await?))
    }

    async fn release(&mut self) -> Result<()> {
        self.part.worker = None;
        self.save().await.map(drop)
    }

    /// A point is tied to its span. So each half gets new ones, and a last pass deals with all that came before those.
    async fn split(&mut self, key: &str) -> Result<()> {
        let (link, Span { start, end }) = (self.link.clone(), self.part.span.clone());
        let mut halves = Vec::new();
        for span in [Span { start, end: key.into() }, Span { start: key.into(), end }] {
            let points =
                [listing::point_now(&link.source, &span).await?, listing::point_now(&link.target, &span).await?];
            halves.push((span, points.map(Some)));
        }
        let last = self.part.passes + 1;
        self.pass().await?;
        while self.passed[0].passes < last {
            tokio::time::sleep(PASSES_EVERY).await;
            self.pass().await?;
        }
        let (current_unix_ms, doubt) = (self.passed[0].current_unix_ms, self.memory().doubt());
        let compares_from = self.passed.iter().filter_map(|part| part.compares_from.clone()).min();
        let whole = Part { current_unix_ms, doubt, compares_from, ..self.part.clone() };
        let passes = self.passed[0].passes;
        let halves = halves.into_iter().map(|(span, [source_point, target_point])| {
            let compares_from =
                whole.compares_from.clone().map(|from| from.max(span.start.clone())).filter(|from| span.contains(from));
            Part { span, source_point, target_point, compares_from, upper: None, ..whole.clone() }
        });
        let mut halves = Vec::from_iter(halves);
        halves[0].upper = Some(halves[1].clone().into());
        for half in halves {
            (self.passed, self.part) = ([Part { passes, ..half.clone() }].into(), half);
            self.release().await?;
            self.noted = None;
        }
        Ok(())
    }
}
