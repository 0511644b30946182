//! Listings: a span's first entries, of one point in time. They need no cursor, so only the ranges that hold them need be of
//! one moment.

use super::{Points, Scans, memory_bytes};
use crate::{
    memory::{Line, Need},
    task::Served,
};
use oncekv_types::{Cursor, NodeId, Page, PageSize, Scan, ScanEntry, Space, Span};

/// How many ranges a listing tries, in turn, until it has found enough.
const LISTED_RANGES: [usize; 6] = [1, 2, 8, 64, 1024, usize::MAX];
/// What a listing is charged if its caller is of a release that states no room.
const UNSTATED_ROOM_BYTES: u32 = 1 << 20;
/// A listing of current values stops after so many pages with under [`SPARSE_BYTES`]. Each may have passed thousands of deleted keys.
const MOST_SPARSE_PAGES: usize = 4;
const SPARSE_BYTES: u64 = 32 << 10;

/// What a listing's caller has asked for.
#[derive(Clone, Copy)]
struct Wanted {
    caller: NodeId,
    entries: usize,
    room_bytes: Option<u32>,
}

impl Wanted {
    /// Whether the page was cut short, for its number of entries or for their size.
    fn has_filled(&self, page: &Page) -> bool {
        page.cursor.is_some() || page.entries.len() >= self.entries
    }

    /// How many of these it has room for. The last may go over.
    fn fitting(&self, entries: &[ScanEntry]) -> usize {
        let mut bytes = 0;
        let is_last = |entry: &ScanEntry| {
            bytes += entry.memory_bytes();
            self.room_bytes.is_some_and(|room_bytes| bytes >= room_bytes.into())
        };
        entries.iter().position(is_last).map_or(entries.len(), |last| last + 1)
    }
}

impl Scans {
    pub async fn list(&self, caller: NodeId, scan: Scan, entries: u32, room_bytes: Option<u32>) -> Served<Page> {
        let (wanted, mut page) = (Wanted { caller, entries: entries as usize, room_bytes }, Page::default());
        for ranges in LISTED_RANGES {
            let end = self.cx.env(|env| {
                let beyond = env.routes.overlapping(&scan.span).nth(ranges);
                beyond.map_or(&scan.span.end, |route| &route.range.span.start).clone()
            });
            let mut span = Span { end, ..scan.span.clone() };
            if scan.keys.is_some() {
                // The route may be out of date, and part a key from its history.
                span = span.with_histories().intersection(&scan.span);
            }
            let is_whole = span == scan.span;
            let cursor = self.open(Scan { span, ..scan.clone() }).await?;
            let (id, found) = (cursor.scan, self.list_open(&scan, cursor, wanted).await);
            self.close(id);
            page = found?;
            if is_whole || wanted.has_filled(&page) {
                break;
            }
        }
        Ok(page)
    }

    async fn list_open(&self, scan: &Scan, cursor: Cursor, wanted: Wanted) -> Served<Page> {
        // Only a front end states its room, and only that goes on after an empty page.
        let may_stop = wanted.room_bytes.is_some() && !scan.versions && scan.span.start.is_in(Space::User);
        let page = self.gather(cursor.clone(), wanted, may_stop).await?;
        if scan.keys.is_some() { self.order_by_key(scan, cursor, wanted, page).await } else { Ok(page) }
    }

    /// Moves each key's kept versions up to it. If the page ends at `k\0x`, those of `k` are stored beyond its end, and are read
    /// from the same cut.
    async fn order_by_key(&self, scan: &Scan, cursor: Cursor, wanted: Wanted, mut page: Page) -> Served<Page> {
        let last = page.entries.last().filter(|_| wanted.has_filled(&page));
        let last = last.map(|entry| (entry.key().clone(), entry.position().successor()));
        page.entries.sort_by(|one, other| one.key().cmp(other.key()));
        let Some((last_key, after_last)) = last else { return Ok(page) };
        for key in last_key.parted_keys().chain([last_key.clone()]) {
            if page.entries.last().is_none_or(|entry| *entry.key() <= key) {
                break;
            }
            let span = key.history().from(&after_last).intersection(&scan.span);
            if span.is_empty() {
                continue;
            }
            let cut = self.use_scan(cursor.scan, |open| open.cut.clone())?;
            let history = self.keep_open(Scan { span, ..scan.clone() }, Points::default(), cut);
            let (id, found) = (history.scan, self.gather(history, wanted, false).await);
            self.close(id);
            page.entries.extend(found?.entries);
            page.entries.sort_by(|one, other| one.key().cmp(other.key()));
            page.entries.truncate(wanted.entries);
            let fitting = wanted.fitting(&page.entries);
            if fitting < page.entries.len() {
                page.entries.truncate(fitting);
                page.cursor = Some(cursor.clone());
            }
        }
        Ok(page)
    }

    /// It has a cursor only if it ran out of room, or if it `may_stop` and has found little for long.
    async fn gather(
        &self,
        cursor: Cursor,
        Wanted { caller, entries: wanted, room_bytes }: Wanted,
        may_stop: bool,
    ) -> Served<Page> {
        let mut left_bytes = room_bytes.unwrap_or(u32::MAX);
        let need = Need { line: Line::Pages, caller, bytes: room_bytes.unwrap_or(UNSTATED_ROOM_BYTES).into() };
        let _reservation = self.memory.take(need, false).await?;
        let (mut entries, mut next, mut sparse_pages) = (Vec::new(), Some(cursor), 0);
        while let Some(cursor) = next.filter(|_| entries.len() < wanted) {
            if left_bytes == 0 || (may_stop && sparse_pages == MOST_SPARSE_PAGES) {
                return Ok(Page { entries, cursor: Some(cursor), point: None });
            }
            let size = PageSize { entries: (wanted - entries.len()) as u32, values: false, room_bytes: left_bytes };
            let page = self.first_pages(cursor, size).await?;
            left_bytes = left_bytes.saturating_sub(memory_bytes(&page.entries) as u32);
            sparse_pages += usize::from(memory_bytes(&page.entries) < SPARSE_BYTES);
            entries.extend(page.entries);
            next = page.cursor;
        }
        Ok(Page { entries, cursor: None, point: None })
    }
}
