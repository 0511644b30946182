//! One range's part of a scan: a snapshot of the index, whose values stay readable until it is closed.

use crate::{
    cx::Cx,
    env::Env,
    reads,
    recovery::Repair,
    task::{ANSWER_WITHIN, Served, Shared},
};
use oncekv_replication::Command;
use oncekv_storage::{Located, PinId, Result, View};
use oncekv_types::{Error, Folders, Key, Moment, PageSize, ScanEntry, Span, Unique};
use oncekv_wire::Reply;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const MAX_PARTS: usize = 8192;
/// A hold only helps an attempt to succeed, so letting it lapse is always safe.
const HOLD_AT_MOST: Duration = Duration::from_secs(1);
/// Parts outlive their scan by this much, so that it need not refresh them with every page.
pub const GRACE: Duration = Duration::from_secs(10);

#[derive(Clone)]
struct Part {
    span: Span,
    view: View,
    pin: PinId,
    used_at: Moment,
}

pub struct Parts {
    cx: Cx,
    repair: Arc<Repair>,
    open: Shared<BTreeMap<Unique, Part>>,
}

/// A page's entries without their values, where those are, and where the next page begins.
type Listing = (Vec<ScanEntry>, Vec<Located>, Option<Key>);

impl Parts {
    pub fn new(cx: Cx, repair: Arc<Repair>) -> Self {
        Self { cx, repair, open: Shared::default() }
    }

    pub fn count(&self) -> u64 {
        self.open.with(|open| open.len() as u64)
    }

    pub fn on_tick(&self, env: &mut Env) {
        let (now, life) = (env.now.moment, env.settings.scan_life + GRACE);
        self.open.with(|open| {
            let ended = open.extract_if(.., |_, part| now - part.used_at > life || !env.store.is_pinned(part.pin));
            ended.map(|(_, part)| part.pin).collect::<Vec<_>>().into_iter().for_each(|pin| env.store.unpin(pin));
        });
    }

    /// With `hold`, this node leads the range, and briefly holds back writes to the span.
    pub async fn open(&self, id: Unique, span: Span, hold: bool) -> Served<Span> {
        if hold {
            let barrier = self.cx.with(|replicas, env| {
                let range = replicas.owner(&span.start).map(|replica| replica.range().clone());
                let proposed = range.and_then(|it| Some((replicas.propose(env, it.id, Command::Barrier)?.1, it.span)));
                let (barrier, held) = proposed.ok_or_else(|| env.elsewhere(&span.start))?;
                replicas.guards.hold(id, span.intersection(&held), env.now.moment + HOLD_AT_MOST);
                Served::Ok(barrier)
            })?;
            barrier.await.ok();
        }
        let span = reads::confirm(&self.cx, &span).await?;
        self.cx.with(|replicas, env| {
            self.open.with(|open| {
                if open.len() >= MAX_PARTS {
                    return Err(Error::Overloaded.into());
                }
                // A repeated message must not replace a snapshot that may already have been confirmed.
                let part = open.entry(id).or_insert_with(|| {
                    replicas.guards.guard(id, span.clone(), env.now.moment + ANSWER_WITHIN);
                    let (pin, view) = env.store.pin(span.clone());
                    Part { span, view, pin, used_at: env.now.moment }
                });
                Ok(part.span.clone())
            })
        })
    }

    /// Succeeds only if the snapshot was still the span's committed state when this call began. Ends the hold.
    pub async fn confirm(&self, id: Unique) -> Served<()> {
        let span = self.use_part(id)?.span;
        let current = reads::confirm(&self.cx, &span).await;
        let unchanged = self.cx.with(|replicas, _| replicas.guards.release(id));
        if current? == span && unchanged { self.use_part(id).map(drop) } else { Err(self.cx.elsewhere(&span.start)) }
    }

    /// A part that has gone, perhaps one already read, doesn't keep the others from being kept.
    pub fn keep(&self, ids: &[Unique]) {
        ids.iter().for_each(|&id| _ = self.use_part(id));
    }

    pub fn close(&self, id: Unique) {
        self.cx.with(|replicas, env| {
            replicas.guards.release(id);
            self.open.with(|open| open.remove(&id)).into_iter().for_each(|part| env.store.unpin(part.pin));
        });
    }

    pub async fn read(&self, id: Unique, from: Key, folders: Option<Folders>, size: PageSize) -> Served<Reply> {
        let Part { view, span, .. } = self.use_part(id)?;
        let listing = move |view: &View| list(view, span.from(&from), folders, size);
        let (mut entries, wanted, next) = self.cx.unless_stalled(self.cx.read_index(&view, listing)).await??;
        if wanted.is_empty() {
            return Ok(Reply::PartPage { entries, next });
        }
        self.use_part(id)?;
        let items =
            entries.iter().filter_map(|entry| if let ScanEntry::Item { item, .. } = entry { Some(item) } else { None });
        let mut values = reads::values(&self.cx, &self.repair, &items.collect::<Vec<_>>(), wanted).await?.into_iter();
        for entry in &mut entries {
            if let ScanEntry::Item { key, item, value } = entry {
                *value = values.next().flatten();
                if value.is_none() {
                    let now = self.cx.env(|env| env.store.view().item(key))?;
                    let current = now.is_some_and(|now| now.item.version == item.version);
                    return Err(if current { Error::Unreadable } else { Error::ScanGone }.into());
                }
            }
        }
        Ok(Reply::PartPage { entries, next })
    }

    /// Fails once its values may no longer be readable.
    fn use_part(&self, id: Unique) -> Served<Part> {
        self.cx.env(|env| {
            self.open.with(|open| {
                let part = open.get_mut(&id).filter(|part| env.store.is_pinned(part.pin)).ok_or(Error::ScanGone)?;
                part.used_at = env.now.moment;
                Ok(part.clone())
            })
        })
    }
}

fn list(view: &View, mut span: Span, folders: Option<Folders>, size: PageSize) -> Result<Listing> {
    let (mut entries, mut wanted, mut value_bytes) = (Vec::new(), Vec::new(), 0);
    'seek: loop {
        for row in view.items(&span) {
            let (key, record) = row?;
            let fits = !size.values || value_bytes + record.item.size_bytes() <= size.room_bytes.into();
            let is_full = entries.len() >= size.entries.clamp(1, PageSize::MAX_ENTRIES) as usize;
            if is_full || value_bytes >= PageSize::VALUE_BYTES || !(fits || entries.is_empty()) {
                return Ok((entries, wanted, Some(key)));
            }
            if let Some(folder) = folders.as_ref().and_then(|folders| folders.folder_of(&key)) {
                span.start = folder.prefix_end();
                entries.push(ScanEntry::Folder(folder));
                continue 'seek;
            }
            if size.values && fits {
                value_bytes += record.item.size_bytes();
                wanted.extend(record.locate_all(&key));
            }
            let too_large = (!fits).then(|| key.successor());
            entries.push(ScanEntry::Item { key, item: record.item, value: None });
            if too_large.is_some() {
                return Ok((entries, wanted, too_large));
            }
        }
        return Ok((entries, wanted, None));
    }
}
