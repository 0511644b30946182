//! Coordinates a scan, so that it is one point in the commit order across all its ranges and pages.
//!
//! Every range takes a snapshot. Once all have, each confirms that no write to its part has committed since. The
//! moment between those two rounds is then a point at which every snapshot was current. If one was disturbed, the
//! next attempt has the leaders hold back writes to the span meanwhile.

use super::{ANSWER_WITHIN, FIND_WITHIN, Who, part, routed};
use crate::{
    core::Core,
    task::{Cx, Fail, Served, survive},
};
use futures_util::future::join_all;
use oncekv_types::{Cursor, Error, Folders, Key, Moment, NodeId, Page, PageSize, Scan, ScanEntry, Span, Unique};
use oncekv_wire::{Op, Reply};
use std::collections::BTreeMap;

/// A page that has met only empty parts is sent after this many.
const PARTS_PER_PAGE: usize = 64;

#[derive(Clone)]
struct PartAt {
    node: NodeId,
    id: Unique,
    span: Span,
}

pub struct OpenScan {
    /// In key order, with no gaps.
    parts: Vec<PartAt>,
    folders: Option<Folders>,
    pub used_at: Moment,
    kept_at: Moment,
}

impl Core {
    pub fn close_scan(&mut self, id: Unique) {
        if let Some(scan) = self.scans.open.remove(&id) {
            self.tell_parts(&scan.parts, Op::CloseParts);
        }
    }

    fn tell_parts(&mut self, parts: &[PartAt], op: fn(Vec<Unique>) -> Op) {
        let mut by_node = BTreeMap::<NodeId, Vec<Unique>>::new();
        parts.iter().for_each(|part| by_node.entry(part.node).or_default().push(part.id));
        by_node.into_iter().for_each(|(node, ids)| self.tell(node, op(ids)));
    }

    /// The span, cut where this node believes that ranges begin.
    fn pieces(&self, span: &Span) -> Vec<Span> {
        let cuts =
            self.routes.overlapping(span).map(|route| &route.range.span.start).filter(|&start| *start > span.start);
        let bounds: Vec<_> = [&span.start].into_iter().chain(cuts).chain([&span.end]).collect();
        bounds.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() }).collect()
    }
}

pub async fn start(cx: &Cx, scan: Scan, size: PageSize) -> Served<Page> {
    let deadline = cx.now() + FIND_WITHIN;
    let mut hold = false;
    let parts = loop {
        let (parts, agreed) = attempt(cx, &scan.span, hold, deadline).await;
        if matches!(agreed, Ok(true)) {
            break parts;
        }
        cx.core().tell_parts(&parts, Op::CloseParts);
        if !agreed? && cx.now() >= deadline {
            return Err(Error::Unavailable.into());
        }
        if std::mem::replace(&mut hold, true) {
            cx.tick().await;
        }
    };
    let cursor = cx.with(|core| {
        let (id, now) = (core.unique(), core.now.moment);
        core.scans.open.insert(id, OpenScan { parts, folders: scan.folders, used_at: now, kept_at: now });
        Cursor { node: core.id, scan: id, next: scan.span.start }
    });
    let id = cursor.scan;
    let page = next_page(cx, cursor, size).await;
    if !page.as_ref().is_ok_and(|page| page.cursor.is_some()) {
        cx.core().close_scan(id);
    }
    // Nothing has been sent yet, so the caller can simply start again.
    page.map_err(|fail| {
        if matches!(fail, Fail::Refused(oncekv_wire::Refusal::Failed(Error::ScanGone))) { Fail::Lost } else { fail }
    })
}

/// Returns the parts that it opened, and whether they are of one point in time.
async fn attempt(cx: &Cx, span: &Span, hold: bool, deadline: Moment) -> (Vec<PartAt>, Served<bool>) {
    let pieces = cx.with(|core| core.pieces(span));
    let opened = join_all(pieces.into_iter().map(|piece| open_piece(cx, piece, hold, deadline))).await;
    let (parts, results): (Vec<_>, Vec<_>) = opened.into_iter().unzip();
    let parts = parts.concat();
    if let Err(fail) = results.into_iter().collect::<Served<()>>() {
        return (parts, Err(fail));
    }
    if parts.len() == 1 && !hold {
        return (parts, Ok(true));
    }
    let confirmed = join_all(parts.iter().map(|part| cx.call(part.node, Op::ConfirmPart(part.id), deadline))).await;
    let agreed = confirmed.into_iter().try_fold(true, |all, reply| Ok(survive(reply)?.is_some() && all));
    (parts, agreed)
}

/// A piece takes more than one part if its range has split.
async fn open_piece(cx: &Cx, mut piece: Span, hold: bool, deadline: Moment) -> (Vec<PartAt>, Served<()>) {
    let mut parts = Vec::new();
    while !piece.is_empty() {
        let (id, who) = (cx.with(Core::unique), if hold { Who::Leader } else { Who::Reader });
        match routed(cx, &piece.start, who, deadline, Op::OpenPart { part: id, span: piece.clone(), hold }).await {
            Ok((node, Reply::Part(span))) => {
                piece.start = span.end.clone();
                parts.push(PartAt { node, id, span });
            }
            other => return (parts, other.and(Err(Fail::Lost))),
        }
    }
    (parts, Ok(()))
}

pub async fn next_page(cx: &Cx, cursor: Cursor, size: PageSize) -> Served<Page> {
    let deadline = cx.now() + ANSWER_WITHIN;
    let (mut entries, mut from) = (Vec::new(), cursor.next.clone());
    for visited in 0.. {
        let Some((part, folders)) = cx.with(|core| core.part_at(cursor.scan, &from))? else {
            return Ok(Page { entries, cursor: None });
        };
        let room = size.entries.min(PageSize::MAX_ENTRIES).saturating_sub(entries.len() as u32);
        if visited == PARTS_PER_PAGE || (visited > 0 && (room == 0 || (size.values && !entries.is_empty()))) {
            break;
        }
        let op = Op::ReadPart { part: part.id, from, folders, size: PageSize { entries: room, ..size } };
        let (more, next) = match cx.call(part.node, op, deadline).await {
            Ok(Reply::PartPage { entries, next }) => (entries, next),
            Ok(_) | Err(Fail::Lost) => return Err(Error::ScanGone.into()),
            Err(fail) => return Err(fail),
        };
        // A folder may go on in the next parts.
        let after_folder = more
            .last()
            .and_then(|entry| if let ScanEntry::Folder(folder) = entry { Some(folder.prefix_end()) } else { None });
        entries.extend(more);
        if let Some(next) = next {
            from = next;
            break;
        }
        from = part.span.end.max(after_folder.unwrap_or_default());
    }
    Ok(Page { entries, cursor: Some(Cursor { next: from, ..cursor }) })
}

impl Core {
    /// The scan's first part that ends after `key`.
    fn part_at(&mut self, id: Unique, key: &Key) -> Served<Option<(PartAt, Option<Folders>)>> {
        let now = self.now.moment;
        let scan = self.scans.open.get_mut(&id).ok_or(Error::ScanGone)?;
        scan.used_at = now;
        let found = scan
            .parts
            .get(scan.parts.partition_point(|part| part.span.end <= *key))
            .map(|part| (part.clone(), scan.folders.clone()));
        if now - scan.kept_at > part::GRACE / 2 {
            scan.kept_at = now;
            let parts = scan.parts.clone();
            self.tell_parts(&parts, Op::KeepParts);
        }
        Ok(found)
    }
}
