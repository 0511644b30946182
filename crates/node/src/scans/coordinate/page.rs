//! Puts a page together from the stretches of its cut.
//!
//! Nobody knows how many entries each has. So beside the first, it asks the next ones for a share of the page each, and takes
//! those answers that turn out to fit. A page of values ends with its first stretch that has any, and so asks one at a time.

use super::{Scans, memory_bytes};
use crate::{
    memory::{Line, Need},
    task::{FIND_WITHIN, Served, survive},
};
use futures_channel::oneshot::{self, Receiver};
use oncekv_types::{Cursor, Error, Folders, Key, NodeId, Page, PageSize, Scan, ScanEntry, Span, Unique};
use oncekv_wire::{Op, Reply};
use std::{collections::BTreeMap, time::Duration};

/// A page that has met only empty stretches is sent after this many.
const STRETCHES_PER_PAGE: usize = 64;
const MOST_AHEAD: usize = 32;
/// Stretches differ in size, so each is asked for so many times an equal share of the page.
const SHARES_EACH: u32 = 4;

/// The answers that are on their way, by the first key of their stretch.
type Ahead = BTreeMap<Key, Receiver<Reply>>;

impl Scans {
    pub(super) async fn page(&self, cursor: Cursor, size: PageSize, is_first: bool) -> Served<Page> {
        let (mut entries, patience) = (Vec::new(), if is_first { Duration::ZERO } else { FIND_WITHIN });
        let (whole, versions) = self.use_scan(cursor.scan, |open| (open.scan.span.clone(), open.scan.versions))?;
        let mut from = cursor.next.clone().max(whole.start);
        let (mut listed_bytes, mut ahead, mut reservation) = (0, Ahead::new(), None);
        for visited in 0.. {
            let located = self.use_scan(cursor.scan, |open| open.cut.locate(&from))?;
            let Some((_, _, end)) = located.filter(|_| from < whole.end) else {
                return self.last_page(cursor.scan, entries);
            };
            let room = size.entries.min(PageSize::MAX_ENTRIES).saturating_sub(entries.len() as u32);
            let is_full = room == 0 || listed_bytes >= size.listed_bytes() || (size.values && !entries.is_empty());
            if visited == STRETCHES_PER_PAGE || (visited > 0 && is_full) {
                break;
            }
            let size = PageSize { entries: room, ..size };
            // A later page mostly lies within the stretch in which the last one ended.
            if ahead.is_empty() && !size.values && (is_first || visited > 0) && end < whole.end {
                let (caller, bytes) = (self.cx.env(|env| env.id), u64::from(SHARES_EACH) * size.listed_bytes());
                reservation =
                    reservation.or_else(|| self.memory.try_take(Need { line: Line::ReadAhead, caller, bytes }));
                if reservation.is_some() {
                    ahead = self.read_ahead(cursor.scan, end.clone(), size, is_first)?;
                }
            }
            let early = match ahead.remove(&from) {
                Some(answer) => answer.await.ok(),
                None => None,
            };
            let early =
                early.filter(|it| matches!(it, Reply::PartPage { entries, .. } if entries.len() <= room as usize));
            let (was_share, reply) = match early {
                Some(reply) => (true, reply),
                None => {
                    let (node, op, _) = self.call_for(cursor.scan, &from, size, is_first)?.expect("it was located");
                    (false, self.router.call_keeper(node, op, patience).await?)
                }
            };
            let Reply::PartPage { entries: more, next } = reply else { return Err(Error::ScanGone.into()) };
            // A folder may go on in the next stretches.
            let after_folder = match more.last() {
                Some(ScanEntry::Folder(folder)) => Folders::end_of(folder, versions),
                _ => Key::default(),
            };
            listed_bytes += memory_bytes(&more);
            entries.extend(more);
            let ends_page = next.is_some() && !was_share;
            from = next.unwrap_or_else(|| end.max(after_folder));
            if ends_page {
                break;
            }
        }
        Ok(Page { entries, cursor: Some(Cursor { next: from, ..cursor }), point: None })
    }

    /// Asks the stretches from this key on. Together, their answers take no more memory than [`SHARES_EACH`] pages.
    fn read_ahead(&self, scan: Unique, mut from: Key, size: PageSize, is_first: bool) -> Served<Ahead> {
        let least_bytes = PageSize { room_bytes: 0, ..size }.listed_bytes();
        let (all_bytes, mut starts) = (u64::from(SHARES_EACH) * size.listed_bytes(), Vec::new());
        while starts.len() < MOST_AHEAD.min((all_bytes / least_bytes) as usize)
            && let Some((_, _, end)) = self.call_for(scan, &from, size, is_first)?
        {
            starts.push(std::mem::replace(&mut from, end));
        }
        let (count, mut ahead) = (starts.len() as u32, Ahead::new());
        for start in starts {
            let entries = size.entries.min((SHARES_EACH * size.entries).div_ceil(count));
            let share = PageSize { entries, room_bytes: size.room_bytes.min(all_bytes as u32 / count), ..size };
            let (node, op, _) = self.call_for(scan, &start, share, is_first)?.expect("it was just found");
            let ((tell, answer), router) = (oneshot::channel(), self.router.clone());
            self.cx.spawn(async move {
                survive(router.call_keeper(node, op, Duration::ZERO).await)?.map(|reply| tell.send(reply).ok());
                Ok(())
            });
            ahead.insert(start, answer);
        }
        Ok(ahead)
    }

    /// Whom to ask what for the rest of the key's stretch, and where that ends. `None` beyond the scan's end.
    fn call_for(&self, id: Unique, from: &Key, size: PageSize, is_first: bool) -> Served<Option<(NodeId, Op, Key)>> {
        self.use_scan(id, |open| {
            let Scan { span: whole, folders, versions, keys } = open.scan.clone();
            let (node, part, end) = open.cut.locate(from).filter(|_| *from < whole.end)?;
            let span = Span { start: from.clone(), end: end.clone().min(whole.end) };
            let since = open.points.since.as_ref().map(|since| since.within(&span));
            let versions = versions.then_some(true);
            Some((node, Op::ReadPart { part, span, folders, size, is_first, since, versions, keys }, end))
        })
    }
}
