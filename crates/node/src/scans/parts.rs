//! This node's parts of scans: snapshots of the index, whose values stay readable until they are closed.

use super::{
    batches::{self, Decided},
    claims::{self, Claim},
    points::stamps_within,
};
use crate::{
    cx::Cx,
    env::Env,
    memory::{Line, Memory, Need},
    reads,
    recovery::ValueRepair,
    replicas::{history, intents::Intent, receive},
    task::{Fail, Served, Shared},
};
use lru::LruCache;
use oncekv_replication::Surroundings;
use oncekv_storage::{Located, PinId, Record, Result, View};
use oncekv_types::{
    BatchId, Error, Folders, Item, Key, Moment, NodeId, PageSize, RangeStamps, Scan, ScanEntry, Span, Stamp, Unique,
    Value,
};
use oncekv_wire::{Holder, Reply};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// Of scans, and of parts. Beyond that, the one that has been unused for longest is closed.
pub const MAX_OPEN: usize = 1 << 16;
/// How often a scan that is in use tells its parts so.
pub const KEEP_EVERY: Duration = Duration::from_secs(1);
/// How often all parts are looked through for broken pins.
const SWEEP_TICKS: u64 = 50;
/// How long a part may be unused while memory is short. A page that is being sent, or a backup, uses its scan more often.
const LIFE_WHILE_SHORT: Duration = Duration::from_secs(8);
/// The same, until it is followed. Most listings are left after one page, and each keeps the changes made around it.
const FIRST_LIFE_WHILE_SHORT: Duration = Duration::from_secs(3);
/// A page ends after this many steps' worth of deleted keys that have kept versions.
const MOST_PASSED_STEPS: usize = 10;

struct Part {
    view: View,
    pin: PinId,
    /// In key order: those whose values are pinned.
    spans: Arc<[Span]>,
    used_at: Moment,
    /// Its scan has been used again, over [`KEEP_EVERY`] after it began.
    is_followed: bool,
    /// Those that have yet to be confirmed.
    claims: Option<Vec<Claim>>,
    /// Those that may change what it shows, until it is confirmed.
    intents: Vec<(Key, Intent)>,
    decided: Arc<Decided>,
}

pub struct Parts {
    pub(super) cx: Cx,
    pub(super) repair: Arc<ValueRepair>,
    open: Shared<LruCache<Unique, Part>>,
    pub(super) memory: Arc<Memory>,
    /// Pins share their spans while no leader changes.
    last_spans: Shared<Arc<[Span]>>,
}

/// A call for a page of one part.
pub struct PartRead {
    pub caller: NodeId,
    pub part: Unique,
    pub scan: Scan,
    pub size: PageSize,
    pub is_first: bool,
    pub since: Option<Vec<(Span, Stamp)>>,
}

/// A page's entries without their values, where those are, and where the next page begins.
type Listing = (Vec<ScanEntry>, Vec<Located>, Option<Key>);

impl Parts {
    pub fn new(cx: Cx, repair: Arc<ValueRepair>, memory: Arc<Memory>) -> Self {
        Self { cx, repair, open: Shared::new(LruCache::unbounded()), memory, last_spans: Shared::default() }
    }

    pub fn count(&self) -> u64 {
        self.open.with(|open| open.len() as u64)
    }

    pub fn on_tick(&self, env: &mut Env) {
        let life = env.settings.scan_life + 2 * KEEP_EVERY;
        self.open.with(|open| {
            while let Some((_, part)) = open.peek_lru() {
                // The store breaks the oldest pin, which may be a backup's. So idle ones go before it comes to that.
                let life = if env.store.pins_are_crowded() { life.min(2 * KEEP_EVERY) } else { life };
                if env.now.moment - part.used_at <= life && env.store.is_pinned(part.pin) {
                    break;
                }
                env.store.unpin(part.pin);
                open.pop_lru();
            }
            if env.peers.tick().is_multiple_of(SWEEP_TICKS) {
                let broken = open.iter().filter(|(_, part)| !env.store.is_pinned(part.pin));
                Vec::from_iter(broken.map(|(&id, _)| id)).iter().for_each(|id| _ = open.pop(id));
            }
        });
    }

    /// Closes idle parts, for as long as any keeps changes in memory that the index has let go of.
    pub fn free_memory(&self, env: &mut Env) {
        self.open.with(|open| {
            let now = env.now.moment;
            let idle = open.iter().rev().take_while(|(_, part)| now - part.used_at > FIRST_LIFE_WHILE_SHORT);
            let mut closed = Vec::new();
            for (&id, part) in idle {
                if !env.store.pins_cost_memory() {
                    break;
                }
                if !part.is_followed || now - part.used_at > LIFE_WHILE_SHORT {
                    env.store.unpin(part.pin);
                    closed.push(id);
                }
            }
            closed.iter().for_each(|id| _ = open.pop(id));
        });
    }

    /// A snapshot that is current by itself. `None` if the span reaches beyond one range, or a batch is under way there.
    pub async fn open_alone(&self, span: &Span) -> Served<Option<(Unique, Vec<RangeStamps>)>> {
        let current = reads::confirm(&self.cx, span).await?;
        if current != *span {
            return Ok(None);
        }
        let spans: Arc<[Span]> = [current].into();
        let (id, stamps) =
            self.cx.with(|replicas, env| (self.insert(env, spans.clone(), None), stamps_within(replicas, env, &spans)));
        if self.find_batches(id, &spans).await?.is_empty() {
            return Ok(Some((id, stamps)));
        }
        self.close(id)?;
        Ok(None)
    }

    /// Those that may change what the part shows. It must have been opened with no `await` in between.
    async fn find_batches(&self, id: Unique, spans: &[Span]) -> Served<BTreeSet<Holder>> {
        let mut intents = reads::locks::within_all(&self.cx, spans, |_| true).await.or_else(|fail| {
            self.close(id)?;
            Err(fail)
        })?;
        intents.retain(|(_, intent)| intent.aim.changes());
        let holders = intents.iter().map(|(_, intent)| intent.holder.clone()).collect();
        self.open.with(|open| open.peek_mut(&id).map(|part| part.intents = intents));
        Ok(holders)
    }

    /// A snapshot of all that this node leads within the span. Those ranges are held until it is confirmed.
    pub async fn open_held(&self, span: &Span, at_most: Duration) -> Served<Reply> {
        reads::await_own_disk(&self.cx, span).await?;
        let (id, spans, stamps) = self.cx.with(|replicas, env| {
            let claims = claims::claims(replicas, env, span);
            let (spans, ranges) = (claims::spans(&claims), Vec::from_iter(claims.iter().map(|claim| claim.range)));
            if spans.is_empty() {
                return Err(env.elsewhere(&span.start));
            }
            let shared = self.last_spans.with(|last| {
                if **last != *spans {
                    *last = spans.as_slice().into();
                }
                last.clone()
            });
            let id = self.insert(env, shared, Some(claims));
            ranges.into_iter().for_each(|range| replicas.holds.hold(range, id, env.now.moment, at_most));
            let stamps = stamps_within(replicas, env, &spans);
            Ok((id, spans, stamps))
        })?;
        let batches = self.find_batches(id, &spans).await?;
        Ok(Reply::Part(id, spans, Some(stamps), Some(batches)))
    }

    fn insert(&self, env: &mut Env, spans: Arc<[Span]>, claims: Option<Vec<Claim>>) -> Unique {
        let (id, (pin, view)) = (env.unique(), env.store.pin_all(spans.clone()));
        self.open.with(|open| {
            if open.len() >= MAX_OPEN {
                open.pop_lru().into_iter().for_each(|(_, part)| env.store.unpin(part.pin));
            }
            open.put(
                id,
                Part {
                    view,
                    pin,
                    spans,
                    used_at: env.now.moment,
                    is_followed: false,
                    claims,
                    intents: Vec::new(),
                    decided: Arc::default(),
                },
            );
        });
        id
    }

    /// Succeeds only if the snapshot was still its ranges' committed state when this call began. Ends the hold.
    pub async fn confirm(&self, id: Unique, committed: Vec<BatchId>) -> Served<Reply> {
        let claims = self.open.with(|open| open.peek_mut(&id).and_then(|part| part.claims.take())).ok_or(Fail::Lost)?;
        let (unchanged, writes_waited) = self.cx.with(|replicas, env| {
            let unchanged = claims::unchanged(replicas, env, &claims);
            let mut held = claims.iter().filter_map(|claim| replicas.get(claim.range));
            let writes_waited = held.any(|replica| replica.group().uncommitted().next().is_some());
            receive::release_holds(replicas, env, id).map(|()| (unchanged, writes_waited))
        })?;
        claims::confirm(&self.cx, unchanged.ok_or(Fail::Lost)?).await?;
        let intents = self.open.with(|open| open.peek_mut(&id).map(|part| std::mem::take(&mut part.intents)));
        if let Some(intents) = intents.filter(|intents| !intents.is_empty() && !committed.is_empty()) {
            let (view, decide) = (self.keep(id)?.0, move |view: &View| batches::decided(view, intents, &committed));
            let decided = self.cx.read_index(&view, decide).await?;
            self.open.with(|open| open.peek_mut(&id).map(|part| part.decided = decided.into()));
        }
        Ok(Reply::Confirmed { writes_waited })
    }

    pub fn close(&self, id: Unique) -> Result<()> {
        let Some(part) = self.open.with(|open| open.pop(&id)) else { return Ok(()) };
        self.cx.with(|replicas, env| {
            env.store.unpin(part.pin);
            if part.claims.is_some() { receive::release_holds(replicas, env, id) } else { Ok(()) }
        })
    }

    pub async fn read(&self, read: PartRead) -> Served<Reply> {
        let PartRead { caller, part: id, scan, size, is_first, since } = read;
        let need = Need { line: Line::Listings, caller, bytes: size.listed_bytes() };
        let mut reservation = self.memory.take(need, !is_first).await?;
        let (view, decided) = self.keep(id)?;
        let most_passed = MOST_PASSED_STEPS * self.cx.env(|env| env.settings.step_keys);
        let listing = move |view: &View| list(view, &decided, &scan, since.as_deref(), size, most_passed);
        let (mut entries, wanted, next) = self.cx.read_index(&view, listing).await?;
        if wanted.is_empty() {
            return Ok(Reply::PartPage { entries, next });
        }
        reservation.resize(entries.iter().map(ScanEntry::memory_bytes).sum());
        let items =
            entries.iter().filter_map(|entry| if let ScanEntry::Item { item, .. } = entry { Some(item) } else { None });
        let mut values = self.values(caller, id, &items.collect::<Vec<_>>(), wanted, is_first).await?.into_iter();
        for entry in &mut entries {
            if let ScanEntry::Item { key, item, value } = entry {
                *value = values.next().flatten();
                if value.is_none() {
                    let now = self.cx.env(|env| env.store.view().item(&item.position(key)))?;
                    let current = now.is_some_and(|now| now.item == *item);
                    return Err(if current { Error::Unreadable } else { Error::ScanGone }.into());
                }
            }
        }
        Ok(Reply::PartPage { entries, next })
    }

    async fn values(
        &self,
        caller: NodeId,
        id: Unique,
        items: &[&Item],
        blobs: Vec<Located>,
        is_first: bool,
    ) -> Served<Vec<Option<Value>>> {
        let bytes = items.iter().map(|item| item.size_bytes()).sum();
        let _reservation = self.memory.take(Need { line: Line::ScannedValues, caller, bytes }, !is_first).await?;
        self.keep(id)?;
        reads::values(&self.cx, &self.repair, items, blobs).await
    }

    /// Its scan is still in use.
    pub fn follow(&self, id: Unique) -> Served<()> {
        self.open.with(|open| open.peek_mut(&id).into_iter().for_each(|part| part.is_followed = true));
        self.keep(id).map(drop)
    }

    /// As [`Self::keep`], for a caller from outside the cluster, which may name any part and any keys.
    pub(super) fn keep_covering(&self, id: Unique, wanted: &[Span]) -> Served<(View, Arc<Decided>)> {
        let covers = |part: &Part, span: &Span| {
            let first = part.spans.partition_point(|own| own.end <= span.start);
            part.spans.get(first).is_some_and(|own| own.covers(span))
        };
        let is_fit = |part: &Part| part.claims.is_none() && wanted.iter().all(|span| covers(part, span));
        self.open.with(|open| open.peek(&id).filter(|part| is_fit(part)).map(drop)).ok_or(Error::ScanGone)?;
        self.keep(id)
    }

    /// Counts as a use. Fails once its values may no longer be readable.
    fn keep(&self, id: Unique) -> Served<(View, Arc<Decided>)> {
        self.cx.env(|env| {
            self.open.with(|open| {
                let part = open.get_mut(&id).filter(|part| env.store.is_pinned(part.pin)).ok_or(Error::ScanGone)?;
                part.used_at = env.now.moment;
                Ok((part.view.clone(), part.decided.clone()))
            })
        })
    }
}

/// The span's keys and records, or just those that have changed. A key that has been deleted may come too, with none.
fn rows<'a>(
    view: &'a View,
    span: Span,
    since: Option<&'a [(Span, Stamp)]>,
    versions: bool,
) -> Box<dyn Iterator<Item = Result<(Key, Option<Record>)>> + 'a> {
    match since {
        None if !versions => Box::new(history::skipping(view, &span)),
        None => Box::new(view.items(&span).map(|row| row.map(|(key, record)| (key, Some(record))))),
        Some(parts) => {
            Box::new(parts.iter().flat_map(move |(part, stamp)| view.changed_after(&part.intersection(&span), *stamp)))
        }
    }
}

fn list(
    view: &View,
    decided: &Decided,
    scan: &Scan,
    since: Option<&[(Span, Stamp)]>,
    size: PageSize,
    most_passed: usize,
) -> Result<Listing> {
    let (mut span, folders, versions) = (scan.span.clone(), &scan.folders, scan.versions);
    let (mut entries, mut wanted) = (Vec::<ScanEntry>::new(), Vec::new());
    // Nothing has changed since `Point::NOW`. A batch that has yet to be carried out here gets a later stamp than this scan's.
    if since.is_some_and(|since| !since.is_empty() && since.iter().all(|(_, stamp)| *stamp == Stamp(u64::MAX))) {
        return Ok((entries, wanted, None));
    }
    let (mut value_bytes, mut listed_bytes, mut passed) = (0, 0, 0);
    'seek: loop {
        for row in batches::amend(rows(view, span.clone(), since, versions), decided, span.clone(), versions) {
            let (key, record) = row?;
            if let Some(next) = scan.skip_from(&key) {
                span.start = next;
                continue 'seek;
            }
            if record.is_none() && since.is_none() {
                passed += 1;
                if passed == most_passed {
                    return Ok((entries, wanted, Some(key)));
                }
                continue;
            }
            let size_bytes = record.as_ref().map_or(0, |record| record.item.size_bytes());
            let fits = !size.values || value_bytes + size_bytes <= size.room_bytes.into();
            listed_bytes += entries.last().map_or(0, ScanEntry::memory_bytes);
            let is_full = entries.len() >= size.entries.clamp(1, PageSize::MAX_ENTRIES) as usize
                || listed_bytes >= size.listed_bytes();
            if is_full || value_bytes >= PageSize::VALUE_BYTES || !(fits || entries.is_empty()) {
                return Ok((entries, wanted, Some(key)));
            }
            if let Some(folder) = folders.as_ref().and_then(|folders| folders.folder_of(&key.client_key())) {
                span.start = Folders::end_of(&folder, versions);
                entries.push(ScanEntry::Folder(folder));
                continue 'seek;
            }
            let Some(record) = record else {
                entries.push(ScanEntry::Deleted(key));
                continue;
            };
            if size.values && fits {
                value_bytes += size_bytes;
                wanted.extend(record.locate_all(&key));
            }
            let too_large = (!fits).then(|| key.successor());
            let key = if key.is_kept() { key.client_key() } else { key };
            entries.push(ScanEntry::Item { key, item: record.item, value: None });
            if too_large.is_some() {
                return Ok((entries, wanted, too_large));
            }
        }
        return Ok((entries, wanted, None));
    }
}
