//! A scan as a series of pages. The next is fetched while one is sent, and a scan that nobody wants is closed.

use crate::{
    Caller, Gate, Reservation,
    download::{LEAST_GUESS_BYTES, Need, reserved},
};
use bytes::Bytes;
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Cursor, Error, Key, PIECES, Page, PageSize, Point, Scan, ScanEntry};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// Once an answer has begun it can't become a 429 or a 503, so later pages wait out their causes: an overload for as
/// long as it lasts, and the lack of a majority for this long.
const MIDWAY_PATIENCE: Duration = Duration::from_secs(20);
/// The guess for a page with values is this share of the spare memory: 4 MiB on an idle node.
const VALUES_SHARE: usize = 16;
/// Most folders are small, so a scan's first page of keys gets little: 512 KiB on an idle node. A listing is read again
/// if it does not fit, so it gets 1 MiB. Under load both get less, but still more than a small get.
const FIRST_KEYS_SHARE: usize = 128;
const LISTING_SHARE: usize = 64;
const LEAST_KEYS_BYTES: usize = 128 << 10;
/// The most that a listing asks for. A thousand long keys with all their attributes fit, unless those are very many.
const MOST_LISTING_BYTES: usize = 16 << 20;
/// The guess for an entry without its value. It is enough for one with a few short attributes.
const ENTRY_BYTES: usize = 1 << 10;

/// Some of a scan's entries, in order.
pub struct Batch {
    pub entries: Vec<ScanEntry>,
    reservation: Arc<Reservation>,
}

/// A batch's share of the memory budget, for an answer that is written after the entries are gone.
#[derive(Clone)]
pub struct Share(pub(crate) Arc<Reservation>);

impl Share {
    /// Makes `bytes` keep it until they have been sent.
    pub fn hold(self, bytes: Bytes) -> Bytes {
        reserved(bytes, self.0)
    }
}

impl Batch {
    /// Makes `bytes` keep this batch's share of the memory budget until they have been sent.
    pub fn hold(&self, bytes: Bytes) -> Bytes {
        self.share().hold(bytes)
    }

    pub fn share(&self) -> Share {
        Share(self.reservation.clone())
    }

    /// Adds the other's entries to a batch that has not been shared. False if there is no memory for them.
    pub fn try_append(&mut self, other: Self) -> bool {
        if self.entries.is_empty() {
            *self = other;
            return true;
        }
        let bytes = self.entries.iter().chain(&other.entries).map(ScanEntry::memory_bytes).sum::<u64>() as usize;
        let fits = Arc::get_mut(&mut self.reservation).is_some_and(|own| own.try_resize(bytes));
        if fits {
            self.entries.extend(other.entries);
        }
        fits
    }
}

#[derive(Clone)]
struct Source {
    gate: Arc<Gate>,
    service: Arc<dyn Service>,
    caller: Caller,
    values: bool,
    /// No page waits for a majority after this.
    until: Option<Instant>,
}

/// A scan that the store keeps open for us, and is told to close when this is dropped.
struct Open {
    service: Arc<dyn Service>,
    cursor: Option<Cursor>,
}

impl Drop for Open {
    fn drop(&mut self) {
        if let Some(cursor) = self.cursor.take() {
            tokio::spawn(self.service.call(Request::CloseScan(cursor)));
        }
    }
}

struct Fetched {
    batch: Batch,
    cursor: Option<Cursor>,
    point: Option<Point>,
}

impl Source {
    /// Only a request that opens a scan gets an `Open` that closes it.
    async fn fetch(
        &self,
        request: impl Fn(PageSize) -> Request,
        wanted: u64,
        is_midway: bool,
    ) -> Result<(Fetched, Open), Error> {
        let (entries, request) = (wanted.clamp(1, PageSize::MAX_ENTRIES.into()) as u32, &request);
        let read = |room_bytes: u32| async move {
            // A page of keys ends with the entry that goes over its room, so some is kept back for that one.
            let room_bytes = if self.values { room_bytes } else { room_bytes - room_bytes / 8 };
            let request = request(PageSize { entries, values: self.values, room_bytes });
            let opens = !matches!(request, Request::NextPage { .. });
            match self.service.call(request).await? {
                Response::Page(page) => {
                    let cursor = page.cursor.clone().filter(|_| opens);
                    Ok((page, Open { service: self.service.clone(), cursor }))
                }
                other => panic!("a scan was answered with {other:?}"),
            }
        };
        let guess = if self.values {
            self.gate.guess(VALUES_SHARE)
        } else {
            self.gate.keys_guess(entries, if is_midway { LISTING_SHARE } else { FIRST_KEYS_SHARE })
        };
        // It keeps its place in line while newer requests give up.
        let least_patience = if is_midway { MIDWAY_PATIENCE } else { Duration::ZERO };
        let ((page, open), reservation) =
            self.gate.fetch(&self.caller, guess, least_patience, read, |(page, _)| need(page, self.values)).await?;
        Ok((
            Fetched { batch: Batch { entries: page.entries, reservation }, cursor: page.cursor, point: page.point },
            open,
        ))
    }

    async fn fetch_midway(self, cursor: Cursor, wanted: u64) -> Result<Fetched, Error> {
        let mut deadline = Instant::now() + MIDWAY_PATIENCE;
        loop {
            match self.fetch(|page| Request::NextPage { cursor: cursor.clone(), page }, wanted, true).await {
                Err(Error::Overloaded(_)) => deadline = Instant::now() + MIDWAY_PATIENCE,
                Err(Error::Unavailable) if Instant::now() < self.until.map_or(deadline, |it| it.min(deadline)) => {}
                fetched => return fetched.map(|(fetched, _)| fetched),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

fn need(page: &Page, values: bool) -> Need {
    let bytes = page.entries.iter().map(ScanEntry::memory_bytes).sum::<u64>() as usize;
    match &page.entries[..] {
        [ScanEntry::Item { item, value: None, .. }] if values => {
            Need { bytes: bytes + item.size_bytes() as usize, whole: false }
        }
        _ => Need { bytes, whole: true },
    }
}

/// If the listing ran out of room, the entries that it lacks are taken to be a little larger than those that it has.
fn listing_need(page: &Page, wanted: u32, room_bytes: u32) -> Need {
    let so_far = need(page, false);
    if page.cursor.is_none() || so_far.bytes < room_bytes as usize || so_far.bytes > MOST_LISTING_BYTES / 4 * 3 {
        return so_far;
    }
    let entry_bytes = so_far.bytes.div_ceil(page.entries.len().max(1));
    Need { bytes: MOST_LISTING_BYTES.min(entry_bytes * wanted as usize / 4 * 5), whole: false }
}

/// Where a scan's pages begin.
pub enum Start {
    New(Scan),
    /// From format 5 it ends with a point. With one, it gives only what has changed since.
    Changes(Scan, Option<Point>),
    /// The scan stays open whatever happens, so that a client can try the same cursor again.
    Resume(Cursor),
}

/// What follows a scan's last entry.
pub enum Rest {
    /// The limit came before the end of the span.
    Cursor(Cursor),
    Point(Point),
    Nothing,
}

impl Rest {
    fn after(cursor: Option<Cursor>, point: Option<Point>) -> Self {
        cursor.map(Self::Cursor).or(point.map(Self::Point)).unwrap_or(Self::Nothing)
    }
}

enum Next {
    Here(Fetched),
    /// The batch before it has a large value. A page that waited for all of that would keep its memory from others.
    Later(Cursor),
    Coming(AbortOnDropHandle<Result<Fetched, Error>>),
    End(Rest),
}

/// A scan of keys whose caller says where each page begins.
pub struct OpenScan {
    source: Source,
    open: Open,
}

impl OpenScan {
    /// Also says where the rest begins. Only for a scan whose first page had a rest.
    pub async fn read(&self, from: &Key) -> Result<(Batch, Option<Key>), Error> {
        let cursor = Cursor { next: from.clone(), ..self.open.cursor.clone().expect("the scan has ended") };
        let request = |page| Request::NextPage { cursor: cursor.clone(), page };
        let (Fetched { batch, cursor, .. }, _) = self.source.fetch(request, u64::MAX, false).await?;
        Ok((batch, cursor.map(|cursor| cursor.next)))
    }
}

pub struct Pages {
    source: Source,
    open: Open,
    next: Next,
    /// `None` for a new scan that has ended with its first batch.
    scan: Option<Cursor>,
    _keeping_open: Option<AbortOnDropHandle<()>>,
    wanted: u64,
}

impl Gate {
    fn keys_guess(&self, entries: u32, share: usize) -> usize {
        let likely_bytes = (entries as usize * ENTRY_BYTES).max(LEAST_GUESS_BYTES);
        self.guess(share).max(LEAST_KEYS_BYTES).min(likely_bytes)
    }

    /// The scan's first entries, without values. It costs less than [`Gate::scan`], since it can't be continued.
    /// If it has stopped early, for their size or amid many deleted keys, it also says where the rest begins.
    pub async fn list(
        &self,
        service: &dyn Service,
        caller: &Caller,
        scan: &Scan,
        entries: u32,
    ) -> Result<(Batch, Option<Key>), Error> {
        let read = |room_bytes| async move {
            match service.call(Request::List { scan: scan.clone(), entries, room_bytes: Some(room_bytes) }).await? {
                Response::Page(page) => Ok((page, room_bytes)),
                other => panic!("a listing was answered with {other:?}"),
            }
        };
        let ((page, _), reservation) = self
            .fetch(caller, self.keys_guess(entries, LISTING_SHARE), Duration::ZERO, read, |(page, room_bytes)| {
                listing_need(page, entries, *room_bytes)
            })
            .await?;
        Ok((Batch { entries: page.entries, reservation }, page.cursor.map(|cursor| cursor.next)))
    }

    /// As [`Gate::list`], but the rest can be read as of the same point in time. That takes all of the span's ranges.
    pub async fn open_scan(
        self: &Arc<Self>,
        service: &Arc<dyn Service>,
        caller: &Caller,
        scan: &Scan,
    ) -> Result<(Batch, Option<Key>, OpenScan), Error> {
        let source =
            Source { gate: self.clone(), service: service.clone(), caller: caller.clone(), values: false, until: None };
        let (first, open) = source.fetch(|page| Request::Scan { scan: scan.clone(), page }, u64::MAX, false).await?;
        Ok((first.batch, first.cursor.map(|cursor| cursor.next), OpenScan { source, open }))
    }

    /// Fetches the first page, so that an answer begins only if the scan has. It gives at most `limit` entries.
    pub async fn scan(
        self: &Arc<Self>,
        service: &Arc<dyn Service>,
        caller: &Caller,
        start: Start,
        values: bool,
        limit: Option<u64>,
    ) -> Result<Pages, Error> {
        let source =
            Source { gate: self.clone(), service: service.clone(), caller: caller.clone(), values, until: None };
        let wanted = limit.unwrap_or(u64::MAX);
        let request = |page| match &start {
            Start::New(scan) => Request::Scan { scan: scan.clone(), page },
            Start::Changes(scan, since) => Request::ScanChanges { scan: scan.clone(), since: since.clone(), page },
            Start::Resume(cursor) => Request::NextPage { cursor: cursor.clone(), page },
        };
        let (first, open) = source.fetch(request, wanted, false).await?;
        let scan = match start {
            Start::New(_) | Start::Changes(..) => first.cursor.clone(),
            Start::Resume(cursor) => Some(cursor),
        };
        let _keeping_open = scan.clone().map(|it| AbortOnDropHandle::new(tokio::spawn(keep_open(service.clone(), it))));
        Ok(Pages { source, open, next: Next::Here(first), scan, _keeping_open, wanted })
    }
}

/// A scan does not count as unused while its pages are being sent, however long one takes.
async fn keep_open(service: Arc<dyn Service>, cursor: Cursor) {
    // A page beyond its end reads nothing, and so waits for nothing.
    let (cursor, page) = (Cursor { next: Key::END, ..cursor }, PageSize { entries: 1, values: false, room_bytes: 0 });
    loop {
        tokio::time::sleep(Cursor::TOUCH_EVERY).await;
        let _or_the_next_page_fails = service.call(Request::NextPage { cursor: cursor.clone(), page }).await;
    }
}

fn has_large_value(batch: &Batch) -> bool {
    let is_large = |entry: &ScanEntry| matches!(entry, ScanEntry::Item { item, value: Some(_), .. } if item.attributes.contains_key(PIECES));
    batch.entries.iter().any(is_large)
}

impl Pages {
    /// From then on, a page that finds no majority fails the scan at once.
    pub(crate) fn patient_until(mut self, until: Instant) -> Self {
        self.source.until = Some(until);
        self
    }

    /// `None` at the limit, or at the end of the span. Don't call it again after an error.
    pub async fn next(&mut self) -> Result<Option<Batch>, Error> {
        let fetched = match std::mem::replace(&mut self.next, Next::End(Rest::Nothing)) {
            Next::Here(fetched) => Ok(fetched),
            Next::Later(cursor) => self.source.clone().fetch_midway(cursor, self.wanted).await,
            Next::Coming(task) => task.await.expect("fetching a page does not panic"),
            end @ Next::End(_) => {
                self.next = end;
                return Ok(None);
            }
        };
        let Fetched { batch, cursor, point } = self.close_if_gone(fetched).await?;
        self.wanted -= batch.entries.len() as u64;
        self.next = match cursor {
            Some(cursor) if self.wanted > 0 && has_large_value(&batch) => Next::Later(cursor),
            Some(cursor) if self.wanted > 0 => {
                let fetch = self.source.clone().fetch_midway(cursor, self.wanted);
                Next::Coming(AbortOnDropHandle::new(tokio::spawn(fetch)))
            }
            cursor => Next::End(Rest::after(cursor, point)),
        };
        Ok(Some(batch))
    }

    /// A cursor of the scan, unless the store has closed it already.
    pub fn scan(&self) -> Option<&Cursor> {
        self.scan.as_ref()
    }

    /// A scan that has lost a part is ended for all who have its cursors. Or each retry would be broken off at the same place.
    pub async fn close_if_gone<T>(&mut self, result: Result<T, Error>) -> Result<T, Error> {
        if let (Err(Error::ScanGone), Some(cursor)) = (&result, self.scan.clone()) {
            let _or_it_expires = self.source.service.call(Request::CloseScan(cursor)).await;
        }
        result
    }

    /// Once `next` has given `None`. It gives a cursor only if any entry is left, and the scan then stays open.
    pub async fn rest(mut self) -> Result<Rest, Error> {
        let mut cursor = match std::mem::replace(&mut self.next, Next::End(Rest::Nothing)) {
            Next::End(Rest::Cursor(cursor)) => cursor,
            Next::End(rest) => return Ok(rest),
            Next::Here(_) | Next::Later(_) | Next::Coming(_) => panic!("a scan has pages left"),
        };
        // A page may be followed by an empty one, so look ahead.
        let source = Source { values: false, ..self.source.clone() };
        loop {
            let ahead = source.clone().fetch_midway(cursor.clone(), 1).await;
            let ahead = self.close_if_gone(ahead).await?;
            match ahead.cursor {
                _ if !ahead.batch.entries.is_empty() => break,
                Some(later) => cursor = later,
                None => return Ok(Rest::after(None, ahead.point)),
            }
        }
        self.open.cursor = None;
        Ok(Rest::Cursor(cursor))
    }
}
