//! Keeps scans open, so that all the pages of each are read from one cut.

mod list;
mod page;

use super::{
    cut::{Cut, Stretch, tell},
    cutter::{Cutter, StampedCut},
    parts::{KEEP_EVERY, MAX_OPEN, Parts},
    points,
};
use crate::{
    cx::Cx,
    env::Env,
    memory::{Line, Memory, Need},
    reads::locks,
    routing::{Router, Who},
    task::{FIND_WITHIN, Fail, Served, Shared},
};
use futures_util::future::try_join_all;
use lru::LruCache;
use oncekv_service::Request;
use oncekv_types::{
    Cursor, CutView, Error, Key, MAX_VALUE_BYTES, Moment, NodeId, Page, PageSize, Point, RangeStamps, Scan, ScanEntry,
    Span, Unique,
};
use oncekv_wire::{Op, Refusal};
use std::{collections::BTreeSet, sync::Arc};

/// The parts and stretches of all open scans, and their points by the memory that they take.
const MAX_WEIGHT: usize = 1 << 19;
/// About what a part or a stretch takes.
const WEIGHT_BYTES: usize = 100;

struct OpenScan {
    scan: Scan,
    points: Points,
    cut: Arc<Cut>,
    weight: usize,
    used_at: Moment,
    kept_at: Moment,
}

/// A plain scan has none.
#[derive(Default)]
struct Points {
    since: Option<Point>,
    /// That of its cut.
    own: Option<Point>,
    /// Those of a [`CutView`], whose readers make their own points.
    ranges: Vec<RangeStamps>,
    later: Vec<RangeStamps>,
}

struct OpenScans {
    by_id: LruCache<Unique, OpenScan>,
    weight: usize,
}

impl OpenScans {
    /// No scan is refused: the one that has been unused for longest makes room.
    fn insert(&mut self, env: &mut Env, scan: Scan, points: Points, cut: Arc<Cut>) -> Unique {
        let is_shared = self.by_id.peek_mru().is_some_and(|(_, last)| Arc::ptr_eq(&last.cut.stretches, &cut.stretches));
        let point_bytes = 3 * minicbor::len((&points.since, &points.own, &points.ranges, &points.later));
        let weight = point_bytes / WEIGHT_BYTES + cut.parts.len() + if is_shared { 0 } else { cut.stretches.len() };
        self.close_while(env, |open, _| open.by_id.len() >= MAX_OPEN || open.weight + weight > MAX_WEIGHT);
        let (id, now) = (env.unique(), env.now.moment);
        self.weight += weight;
        self.by_id.put(id, OpenScan { scan, points, cut, weight, used_at: now, kept_at: now });
        id
    }

    fn close(&mut self, env: &mut Env, id: Unique) {
        if let Some(scan) = self.by_id.pop(&id) {
            self.weight -= scan.weight;
            scan.cut.release(env);
        }
    }

    fn close_while(&mut self, env: &mut Env, must_go: impl Fn(&Self, &OpenScan) -> bool) {
        while let Some((&id, _)) = self.by_id.peek_lru().filter(|(_, scan)| must_go(self, scan)) {
            self.close(env, id);
        }
    }
}

/// Whom to send a scan to. Those of several ranges go to the last one's leader, where they can share cuts.
pub fn coordinator(env: &Env, span: &Span) -> (Key, Who) {
    match env.routes.before(&span.end).map(|last| &last.range.span.start) {
        Some(last) if *last > span.start => (last.clone(), Who::Leader),
        _ => (span.start.clone(), Who::Reader),
    }
}

fn page_need(caller: NodeId, size: PageSize) -> Need {
    let most_bytes = PageSize::VALUE_BYTES + MAX_VALUE_BYTES as u64;
    let value_bytes = if size.values { most_bytes.min(size.room_bytes.into()) } else { 0 };
    Need { line: Line::Pages, caller, bytes: value_bytes.max(size.listed_bytes()) }
}

fn memory_bytes(entries: &[ScanEntry]) -> u64 {
    entries.iter().map(ScanEntry::memory_bytes).sum()
}

/// The first of the entries in each range after the one that has `start`.
fn first_of_later_ranges(env: &Env, start: &Key, entries: &[ScanEntry]) -> Vec<Key> {
    let end_of_range = |key: &Key| env.routes.find(key).map_or_else(|| key.successor(), |it| it.range.span.end.clone());
    let (mut keys, mut end) = (Vec::new(), end_of_range(start));
    for key in entries.iter().map(ScanEntry::key) {
        if *key >= end {
            end = end_of_range(key);
            keys.push(key.clone());
        }
    }
    keys
}

pub struct Scans {
    cx: Cx,
    router: Arc<Router>,
    parts: Arc<Parts>,
    memory: Arc<Memory>,
    cutter: Arc<Cutter>,
    open: Shared<OpenScans>,
}

impl Scans {
    pub fn new(cx: Cx, router: Arc<Router>, parts: Arc<Parts>, memory: Arc<Memory>) -> Self {
        let cutter = Arc::new(Cutter::new(cx.clone(), router.clone()));
        Self {
            cx,
            router,
            parts,
            memory,
            cutter,
            open: Shared::new(OpenScans { by_id: LruCache::unbounded(), weight: 0 }),
        }
    }

    pub fn on_tick(&self, env: &mut Env) {
        let (now, life) = (env.now.moment, env.settings.scan_life);
        self.open.with(|open| open.close_while(env, |_, scan| now - scan.used_at > life));
    }

    pub fn close(&self, id: Unique) {
        self.cx.env(|env| self.open.with(|open| open.close(env, id)));
    }

    pub async fn start(&self, caller: NodeId, scan: Scan, size: PageSize) -> Served<Page> {
        self.answer_first(caller, self.open(scan).await?, size).await
    }

    /// The same, for a scan that ends with a point.
    pub async fn start_changes(
        &self,
        caller: NodeId,
        scan: Scan,
        since: Option<Point>,
        size: PageSize,
    ) -> Served<Page> {
        let ((cut, ranges), later) = self.cut_for_point(&scan, since.as_ref()).await?;
        let own = Some(Point::exact(&ranges).resting_on(&later).fitted());
        self.answer_first(caller, self.keep_open(scan, Points { since, own, ..Points::default() }, cut), size).await
    }

    /// See [`oncekv_types::CutRequest::Open`].
    pub async fn open_cut(&self, span: Span) -> Served<CutView> {
        let scan = Scan::of(span.clone());
        let ((cut, mut ranges), later) = self.cut_for_point(&scan, None).await?;
        for range in &mut ranges {
            range.horizon = range.horizon.map(|of_keys| of_keys.max(range.history_horizon.unwrap_or(range.last)));
        }
        self.view_cut(self.keep_open(scan, Points { ranges, later, ..Points::default() }, cut), &span)
    }

    /// See [`oncekv_types::CutRequest::View`].
    pub fn view_cut(&self, cursor: Cursor, span: &Span) -> Served<CutView> {
        let within = |ranges: &[RangeStamps]| {
            let overlapping = ranges.iter().filter(|range| range.span.overlaps(span));
            overlapping.map(|range| RangeStamps { span: range.span.intersection(span), ..*range }).collect()
        };
        let view = |OpenScan { scan, points, cut, .. }: &OpenScan| {
            let is_its_own = scan.span.covers(span) && !span.is_empty() && !points.ranges.is_empty();
            let (ranges, later) = (within(&points.ranges), within(&points.later));
            is_its_own.then(|| CutView { cursor: cursor.clone(), snapshots: cut.snapshots(span), ranges, later })
        };
        Ok(self.use_scan(cursor.scan, view)?.ok_or(Error::ScanGone)?)
    }

    /// A cut whose stamps make a lasting point, and the later ones on which that [rests](Point::resting_on).
    async fn cut_for_point(&self, scan: &Scan, since: Option<&Point>) -> Served<(StampedCut, Vec<RangeStamps>)> {
        let mut cut = self.keeping(scan, since, self.cut(&scan.span).await?)?;
        let began = self.cx.now();
        while points::bring_up(&self.cx, &scan.span, &cut.1, since.is_some(), began).await? {
            self.cx.env(|env| cut.0.release(env));
            // Only the leaders are sure to have applied those entries.
            cut = self.keeping(scan, since, self.cutter.cut(&scan.span).await?)?;
            // A node that has just stopped leading logs nothing.
            if points::give_usable_point(&cut.1) || self.cx.now() >= began + points::BEGIN_WITHIN {
                break;
            }
            self.cx.sleep(points::AGAIN_AFTER).await;
        }
        match self.outlast_batches(&scan.span, &cut.0).await {
            Ok(later) => Ok((cut, later)),
            Err(fail) => {
                self.cx.env(|env| cut.0.release(env));
                Err(fail)
            }
        }
    }

    /// The span's ranges, once they have carried out the batches that the cut shows early and whose homes lie beyond it.
    ///
    /// No stamp of the cut stands for such a commit, so its point would outlive a rollback that undid that.
    async fn outlast_batches(&self, span: &Span, cut: &Cut) -> Served<Vec<RangeStamps>> {
        let awaited = Vec::from_iter(cut.shown_early.iter().filter(|holder| !span.contains(&holder.home)));
        if awaited.is_empty() {
            return Ok(Vec::new());
        }
        let began = self.cx.now();
        loop {
            locks::pause(&self.cx, began).await.ok_or(Error::Unavailable)?;
            let (later, ranges) = self.cutter.cut(span).await?;
            let is_done = !awaited.iter().any(|holder| later.shown_early.contains(holder));
            self.cx.env(|env| later.release(env));
            if is_done {
                return Ok(ranges);
            }
        }
    }

    /// The cut, if it has all that has changed since the point. Otherwise it is released.
    fn keeping(&self, scan: &Scan, since: Option<&Point>, (cut, ranges): StampedCut) -> Served<StampedCut> {
        let (span, may_miss_erasures) = (&scan.span, scan.versions && ranges.iter().any(|it| it.has_kept.is_some()));
        let follow = |start: &Key, range: &'_ RangeStamps| (range.span.start == *start).then(|| range.span.end.clone());
        let error = match ranges.iter().try_fold(span.start.clone(), |start, range| follow(&start, range)) {
            // A node of release 0.4.0 has a part.
            end if end.as_ref() != Some(&span.end) => Error::Unavailable,
            _ if scan.versions && since.is_some_and(|since| since.is_never_gone) => return Ok((cut, ranges)),
            _ if since.is_some_and(|since| may_miss_erasures || !since.is_kept_by(&ranges)) => {
                if ranges.iter().any(RangeStamps::is_unsettled) { Error::Unavailable } else { Error::PointGone }
            }
            _ => return Ok((cut, ranges)),
        };
        self.cx.env(|env| cut.release(env));
        Err(error.into())
    }

    async fn answer_first(&self, caller: NodeId, cursor: Cursor, size: PageSize) -> Served<Page> {
        let id = cursor.scan;
        let page = match self.memory.take(page_need(caller, size), false).await {
            Ok(_reservation) => self.first_pages(cursor, size).await,
            Err(overloaded) => Err(overloaded),
        };
        if !page.as_ref().is_ok_and(|page| page.cursor.is_some()) {
            self.close(id);
        }
        page
    }

    async fn open(&self, scan: Scan) -> Served<Cursor> {
        let (cut, _) = self.cut(&scan.span).await?;
        Ok(self.keep_open(scan, Points::default(), cut))
    }

    async fn cut(&self, span: &Span) -> Served<StampedCut> {
        let (own_id, (_, who)) = self.cx.env(|env| (env.id, coordinator(env, span)));
        let alone = if who == Who::Reader { self.parts.open_alone(span).await? } else { None };
        let Some((part, ranges)) = alone else { return self.cutter.cut(span).await };
        let stretches = [Stretch { end: span.end.clone(), node: own_id }].into();
        Ok((Arc::new(Cut { stretches, parts: vec![(own_id, part)], shown_early: BTreeSet::new() }), ranges))
    }

    fn keep_open(&self, scan: Scan, points: Points, cut: Arc<Cut>) -> Cursor {
        let next = scan.span.start.clone();
        self.cx.env(|env| Cursor {
            node: env.id,
            scan: self.open.with(|open| open.insert(env, scan, points, cut)),
            next,
        })
    }

    /// While nothing has been sent, the caller can simply start again, which beats waiting for a node.
    async fn first_pages(&self, cursor: Cursor, size: PageSize) -> Served<Page> {
        match self.page(cursor, size, true).await {
            Err(Fail::Refused(Refusal::Failed(Error::ScanGone | Error::Unavailable))) => Err(Fail::Lost),
            other => other,
        }
    }

    pub async fn next_page(&self, caller: NodeId, cursor: Cursor, size: PageSize) -> Served<Page> {
        let span = self.use_scan(cursor.scan, |open| open.scan.span.from(&cursor.next))?;
        if span.is_empty() {
            return self.last_page(cursor.scan, Vec::new());
        }
        self.reach_majority(span.start.clone()).await?;
        let _reservation = self.memory.take(page_need(caller, size), true).await?;
        let page = self.page(cursor, size, false).await?;
        let others = self.cx.env(|env| first_of_later_ranges(env, &span.start, &page.entries));
        try_join_all(others.into_iter().map(|key| self.reach_majority(key))).await?;
        Ok(page)
    }

    /// A later page needs only its snapshot. But a side that is cut off serves nothing, so it also makes a read.
    async fn reach_majority(&self, key: Key) -> Served<()> {
        let get = Op::Client(Request::Get { key: key.clone(), value: false });
        self.router.call(&key, Who::Reader, self.cx.now() + FIND_WITHIN, get).await.map(drop)
    }

    fn last_page(&self, id: Unique, entries: Vec<ScanEntry>) -> Served<Page> {
        Ok(Page { entries, cursor: None, point: self.use_scan(id, |open| open.points.own.clone())? })
    }

    fn use_scan<T>(&self, id: Unique, look: impl FnOnce(&OpenScan) -> T) -> Served<T> {
        self.cx.env(|env| {
            self.open.with(|open| {
                let scan = open.by_id.get_mut(&id).ok_or(Error::ScanGone)?;
                scan.used_at = env.now.moment;
                if scan.used_at - scan.kept_at > KEEP_EVERY {
                    scan.kept_at = scan.used_at;
                    tell(env, &scan.cut.parts, Op::KeepPart);
                }
                Ok(look(scan))
            })
        })
    }
}
