//! Coordinates a scan, so that it is one point in the commit order across all its ranges and pages.
//!
//! Every range takes a snapshot. Once all have, each confirms that no write to its part has committed since. The
//! moment between those two rounds is then a point at which every snapshot was current. If one was disturbed, the
//! next attempt has the leaders hold back writes to the span meanwhile.

use super::parts::GRACE;
use crate::{
    cx::Cx,
    env::Env,
    routing::{Router, Who},
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared, survive},
};
use futures_util::future::join_all;
use oncekv_types::{Cursor, Error, Folders, Key, Moment, NodeId, Page, PageSize, Scan, ScanEntry, Span, Unique};
use oncekv_wire::{Op, Refusal, Reply};
use std::{collections::BTreeMap, sync::Arc};

/// A page that has met only empty parts is sent after this many.
const PARTS_PER_PAGE: usize = 64;

#[derive(Clone)]
struct PartAt {
    node: NodeId,
    id: Unique,
    span: Span,
}

struct OpenScan {
    /// In key order, with no gaps.
    parts: Vec<PartAt>,
    folders: Option<Folders>,
    used_at: Moment,
    kept_at: Moment,
}

pub struct Scans {
    cx: Cx,
    router: Arc<Router>,
    open: Shared<BTreeMap<Unique, OpenScan>>,
}

impl Scans {
    pub fn new(cx: Cx, router: Arc<Router>) -> Self {
        Self { cx, router, open: Shared::default() }
    }

    pub fn on_tick(&self, env: &mut Env) {
        let (now, life) = (env.now.moment, env.settings.scan_life);
        self.open.with(|open| {
            let unused = open.extract_if(.., |_, scan| now - scan.used_at > life);
            unused.for_each(|(_, scan)| tell(env, &scan.parts, Op::CloseParts));
        });
    }

    pub fn close(&self, id: Unique) {
        if let Some(scan) = self.open.with(|open| open.remove(&id)) {
            self.cx.env(|env| tell(env, &scan.parts, Op::CloseParts));
        }
    }

    pub async fn start(&self, scan: Scan, size: PageSize) -> Served<Page> {
        let (deadline, mut hold) = (self.cx.now() + FIND_WITHIN, false);
        let parts = loop {
            let (parts, agreed) = self.attempt(&scan.span, hold, deadline).await;
            if matches!(agreed, Ok(true)) {
                break parts;
            }
            self.cx.env(|env| tell(env, &parts, Op::CloseParts));
            if !agreed? && self.cx.now() >= deadline {
                return Err(Error::Unavailable.into());
            }
            if std::mem::replace(&mut hold, true) {
                self.cx.tick().await;
            }
        };
        let (node, id, now) = self.cx.env(|env| (env.id, env.unique(), env.now.moment));
        self.open.with(|open| open.insert(id, OpenScan { parts, folders: scan.folders, used_at: now, kept_at: now }));
        let page = self.next_page(Cursor { node, scan: id, next: scan.span.start }, size).await;
        if !page.as_ref().is_ok_and(|page| page.cursor.is_some()) {
            self.close(id);
        }
        match page {
            // Nothing has been sent yet, so the caller can simply start again.
            Err(Fail::Refused(Refusal::Failed(Error::ScanGone))) => Err(Fail::Lost),
            other => other,
        }
    }

    /// Returns the parts that it opened, and whether they are of one point in time.
    async fn attempt(&self, span: &Span, hold: bool, deadline: Moment) -> (Vec<PartAt>, Served<bool>) {
        let pieces = self.cx.env(|env| pieces(env, span));
        let opened = join_all(pieces.into_iter().map(|piece| self.open_piece(piece, hold, deadline))).await;
        let (parts, results): (Vec<_>, Vec<_>) = opened.into_iter().unzip();
        let parts = parts.concat();
        if let Err(fail) = results.into_iter().collect::<Served<()>>() {
            return (parts, Err(fail));
        }
        if parts.len() == 1 && !hold {
            return (parts, Ok(true));
        }
        let confirmed = join_all(parts.iter().map(|it| self.cx.call(it.node, Op::ConfirmPart(it.id), deadline))).await;
        let agreed = confirmed.into_iter().try_fold(true, |all, reply| Ok(survive(reply)?.is_some() && all));
        (parts, agreed)
    }

    /// A piece takes more than one part if its range has split.
    async fn open_piece(&self, mut piece: Span, hold: bool, deadline: Moment) -> (Vec<PartAt>, Served<()>) {
        let mut parts = Vec::new();
        while !piece.is_empty() {
            let (id, who) = (self.cx.env(Env::unique), if hold { Who::Leader } else { Who::Reader });
            let op = Op::OpenPart { part: id, span: piece.clone(), hold };
            match self.router.call(&piece.start, who, deadline, op).await {
                Ok((node, Reply::Part(span))) => {
                    piece.start = span.end.clone();
                    parts.push(PartAt { node, id, span });
                }
                other => return (parts, other.and(Err(Fail::Lost))),
            }
        }
        (parts, Ok(()))
    }

    pub async fn next_page(&self, cursor: Cursor, size: PageSize) -> Served<Page> {
        let deadline = self.cx.now() + ANSWER_WITHIN;
        let (mut entries, mut from) = (Vec::new(), cursor.next.clone());
        for visited in 0.. {
            let Some((part, folders)) = self.part_at(cursor.scan, &from)? else {
                return Ok(Page { entries, cursor: None });
            };
            let room = size.entries.min(PageSize::MAX_ENTRIES).saturating_sub(entries.len() as u32);
            if visited == PARTS_PER_PAGE || (visited > 0 && (room == 0 || (size.values && !entries.is_empty()))) {
                break;
            }
            let op = Op::ReadPart { part: part.id, from, folders, size: PageSize { entries: room, ..size } };
            let (more, next) = match self.cx.call(part.node, op, deadline).await {
                Ok(Reply::PartPage { entries, next }) => (entries, next),
                Ok(_) | Err(Fail::Lost) => return Err(Error::ScanGone.into()),
                Err(fail) => return Err(fail),
            };
            // A folder may go on in the next parts.
            let after_folder = match more.last() {
                Some(ScanEntry::Folder(folder)) => folder.prefix_end(),
                _ => Key::default(),
            };
            entries.extend(more);
            if let Some(next) = next {
                from = next;
                break;
            }
            from = part.span.end.max(after_folder);
        }
        Ok(Page { entries, cursor: Some(Cursor { next: from, ..cursor }) })
    }

    /// The scan's first part that ends after `key`.
    fn part_at(&self, id: Unique, key: &Key) -> Served<Option<(PartAt, Option<Folders>)>> {
        self.cx.env(|env| {
            self.open.with(|open| {
                let scan = open.get_mut(&id).ok_or(Error::ScanGone)?;
                scan.used_at = env.now.moment;
                if scan.used_at - scan.kept_at > GRACE / 2 {
                    scan.kept_at = scan.used_at;
                    tell(env, &scan.parts, Op::KeepParts);
                }
                let part = scan.parts.get(scan.parts.partition_point(|part| part.span.end <= *key));
                Ok(part.map(|part| (part.clone(), scan.folders.clone())))
            })
        })
    }
}

fn tell(env: &mut Env, parts: &[PartAt], op: fn(Vec<Unique>) -> Op) {
    let mut by_node = BTreeMap::<NodeId, Vec<Unique>>::new();
    parts.iter().for_each(|part| by_node.entry(part.node).or_default().push(part.id));
    by_node.into_iter().for_each(|(node, ids)| _ = env.call(node, op(ids)));
}

/// The span, cut where this node believes that ranges begin.
fn pieces(env: &Env, span: &Span) -> Vec<Span> {
    let cuts = env.routes.overlapping(span).map(|route| &route.range.span.start).filter(|&start| *start > span.start);
    let bounds: Vec<_> = [&span.start].into_iter().chain(cuts).chain([&span.end]).collect();
    bounds.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() }).collect()
}
