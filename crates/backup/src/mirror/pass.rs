//! One part's worker. Each pass takes these steps, in this order:
//!
//! 1. If any earlier write may still apply, it sets a fence.
//! 2. It scans the target's changes. That shows what others wrote there, and its point is the pass's ticket.
//! 3. It writes its note, on the condition that nobody has taken the part. So a later taker's fence voids the ticket.
//! 4. It reads the source, and copies.

use super::{
    copy::{Copier, Memory, Stale},
    link::Link,
    listing::{self, Forgotten, Reason},
};
use crate::span::Span;
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, future::ready, stream};
use oncekv_api::mirror::{BoundPoint, Content, Noted, Part, Permission};
use oncekv_client::Error;
use std::{
    sync::{Arc, Mutex},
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
    /// Its next note.
    part: Part,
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
        if part.conflicts > 0 {
            part.compares_from = Some(part.span.start.clone());
        }
        let mut memory = Memory::default();
        memory.needs_fence = true;
        Self { link, part, noted, memory: memory.into() }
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
        let (link, content) = (&self.link, Content::Part(self.part.clone().into()));
        let noted = link.target.note(content, self.noted.as_ref(), Some(&link.planned)).await?.ok_or(Taken)?;
        Ok(self.noted.insert(noted).unix_ms)
    }

    async fn pass(&mut self) -> Result<()> {
        let (link, span) = (&*self.link.clone(), self.part.span.clone());
        if self.memory().needs_fence {
            self.save().await?;
            link.target.fence(&span).await?;
            self.memory().needs_fence = false;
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
            // The point is noted before anything is copied, so that every later delete of such a key is heard of.
            self.part.doubts_source = listing::has_keys(&link.target, link.target.scan(&span)).await?;
            self.part.source_point = Some(listing::point_after(&link.source, changes).await?);
            return Ok(());
        }
        let memory = &self.memory;
        let mut copier = Copier {
            link,
            permission,
            memory,
            source_point: "",
            doubts_source: self.part.doubts_source,
            is_bulk: false,
        };
        let listed = stream::try_unfold(&mut changes, |changes| async move {
            Ok(listing::next(&link.source, changes).await?.map(|change| (change, changes)))
        });
        let unsent = listed.try_filter(|(key, value)| {
            ready(
                value.is_none()
                    || !memory.lock().expect("nothing panics under this lock").has_written(key, value.as_ref()),
            )
        });
        copier.copy(unsent.map_ok(|(key, value)| (key, Reason::Changed(value))).boxed()).await?;
        let source_point = listing::point_after(&link.source, changes).await?;

        copier.source_point = &source_point;
        copier.copy_overtaken().await?;
        copier.copy(stream::iter(written.into_iter().map(Ok))).await?;
        if let Some(start) = self.part.compares_from.clone() {
            let (differences, next) = listing::differences(link, &Span { start, ..span }).await?;
            Copier { is_bulk: true, ..copier }.copy(stream::iter(differences.into_iter().map(Ok))).await?;
            self.part.compares_from = next;
        }
        self.end_pass(source_point, ticket, began_unix_ms);
        Ok(())
    }

    fn end_pass(&mut self, source_point: String, target_point: String, began_unix_ms: u64) {
        self.memory().end_pass();
        let (conflicts, part) = (self.memory().conflicts.len() as u64, &mut self.part);
        (part.source_point, part.target_point) = (Some(source_point), Some(target_point));
        part.passes += 1;
        part.conflicts = part.conflicts.max(conflicts);
        if part.compares_from.is_none() {
            (part.conflicts, part.current_unix_ms) = (conflicts, Some(began_unix_ms));
            part.doubts_source &= conflicts > 0;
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
            if !self.memory().has_written(&key, value.as_ref()) {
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
        self.pass().await?;
        let whole = self.part.clone();
        let halves = halves.into_iter().map(|(span, [source_point, target_point])| {
            let compares_from =
                whole.compares_from.clone().map(|from| from.max(span.start.clone())).filter(|from| span.contains(from));
            Part { span, source_point, target_point, compares_from, upper: None, ..whole.clone() }
        });
        let mut halves = Vec::from_iter(halves);
        halves[0].upper = Some(halves[1].clone().into());
        for half in halves {
            self.part = half;
            self.release().await?;
            self.noted = None;
        }
        Ok(())
    }
}
