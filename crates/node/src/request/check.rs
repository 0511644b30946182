//! `verify`: every replica reads a span from its disk, as of one entry, and sums it up in a digest.

use crate::{
    core::Core,
    replica::Fate,
    task::{Cx, Served},
};
use oncekv_replication::Command;
use oncekv_storage::{PinId, View};
use oncekv_types::{CheckProgress, Error, Response, Span, Unique, checksum};
use std::collections::{BTreeMap, VecDeque};

/// Results that are kept for whoever asked.
const KEPT: usize = 1024;

#[derive(Default)]
pub struct Checks {
    progress: BTreeMap<Unique, CheckProgress>,
    order: VecDeque<Unique>,
}

pub async fn start(cx: &Cx, span: Span) -> Served<Response> {
    let proposed = cx.with(|core| {
        let range = core.owner(&span.start)?.range().clone();
        Some((core.propose(range.id, Command::Check(span.clone()))?, range))
    });
    if let Some(((check, fate), range)) = proposed
        && fate.await == Ok(Fate::Applied)
        && cx.with(|core| core.replicas.get(&range.id).is_some_and(|replica| *replica.range() == range))
    {
        return Ok(Response::CheckStarted { check, range });
    }
    Err(cx.core().elsewhere(&span.start))
}

/// Waits a little for the check to finish, or to start if this replica is behind.
pub async fn poll(cx: &Cx, check: Unique) -> Served<Response> {
    let deadline = cx.now() + super::FIND_WITHIN;
    loop {
        match cx.with(|core| core.checks.progress.get(&check).copied()) {
            Some(progress) if progress.finished || cx.now() >= deadline => return Ok(Response::Check(progress)),
            None if cx.now() >= deadline => return Err(Error::ScanGone.into()),
            _ => cx.news().await,
        }
    }
}

impl Core {
    pub fn start_check(&mut self, id: Unique, span: Span) {
        self.checks.progress.insert(id, CheckProgress::default());
        self.checks.order.push_back(id);
        if self.checks.order.len() > KEPT {
            self.checks.order.pop_front().map(|oldest| self.checks.progress.remove(&oldest));
        }
        let (pin, view) = self.store.pin(span.clone());
        if let Some(owner) = self.owner(&span.start).map(|replica| replica.range().id) {
            self.replicas.get_mut(&owner).expect("it owns the span").group.announce_commit();
        }
        self.spawn(move |cx| async move {
            let read = read_all(&cx, id, pin, view, span).await;
            let mut core = cx.core();
            core.store.unpin(pin);
            core.waiters.on_news();
            read.inspect_err(|_| _ = core.checks.progress.remove(&id))
        });
    }
}

async fn read_all(cx: &Cx, id: Unique, pin: PinId, view: View, mut span: Span) -> Served<()> {
    let mut progress = CheckProgress::default();
    let (step_keys, step_bytes) = cx.with(|core| (4 * core.settings.step_keys, 4 * core.settings.message_bytes));
    while !progress.finished {
        let (mut wanted, mut bytes) = (Vec::new(), 0);
        progress.finished = true;
        for row in view.items(&span.clone()) {
            let (key, record) = row?;
            if wanted.len() >= step_keys || bytes >= step_bytes {
                (span.start, progress.finished) = (key, false);
                break;
            }
            bytes += record.item.size_bytes();
            progress.digest =
                checksum(&postcard::to_stdvec(&(progress.digest, &key, &record.item)).expect("items always serialise"));
            wanted.push(record.locate(&key));
        }
        progress.read.keys += wanted.len() as u64;
        progress.read.bytes += bytes;
        let reading = cx
            .with(|core| core.store.is_pinned(pin).then(|| core.store.read_uncached(wanted)))
            .ok_or(Error::ScanGone)?;
        let waited = matches!(reading, oncekv_storage::Reading::Started(_));
        progress.damaged += cx.values(reading).await.iter().filter(|value| value.is_none()).count() as u64;
        *cx.core().checks.progress.get_mut(&id).ok_or(Error::ScanGone)? = progress;
        if !waited && !progress.finished {
            cx.news().await;
        }
    }
    Ok(())
}
