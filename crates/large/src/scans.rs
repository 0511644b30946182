//! Keeps the large values of a scan's point in time, from its first page with values until its cursor expires.
//!
//! A scan has one keep-alive, named after it, which every node that gives a page renews. A node begins only so many, since
//! most scans are left, and show no large value. The others renew their [`Cohort`]'s. A write of either may fail, so a page
//! never relies on it: [`Large::retain`] makes sure of each value.

use crate::{
    KeepAlive, Large,
    bundle::Found,
    calls::{Store, patiently},
    cohorts::{Cohort, Cohorts},
    collect::{BUNDLES_AT_ONCE, names},
    cover::{Cover, Prefix},
    keep_alive::{AGAIN_AFTER, FIRST_AFTER},
    layout::{self, Phase, Summary},
    read::PATIENCE,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_service::Service;
use oncekv_types::{Condition, Cursor, Error, Item, Key, Outcome, ScanEntry, Span, Unique};
use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

/// A cursor lasts a minute, and its keep-alive may have been renewed a little before its last use.
pub(crate) const SCAN_KEEP_ALIVE_S: u32 = 70;
/// How many keep-alives one node begins for scans that it has just met, and how many more for those that it meets again
/// some seconds later. So a crowd that only glances at its folders can't make a lasting scan hold the values of all keys.
const NEW_SCANS: usize = 64;
const LASTING_SCANS: usize = 256;
/// A node forgets a scan after this many renewals' time with no page.
const IDLE_TURNS: u32 = 2;
/// A renewal fails if a collector or another node has just written the keep-alive.
const RENEWAL_ATTEMPTS: usize = 3;
/// So many ids leave a bundle's record small.
const MOST_EARLIER_SCANS: usize = 32;

/// The keep-alives of the scans that one node gives pages of.
pub struct ScanKeepAlives {
    store: Store,
    in_use: Mutex<HashMap<(Unique, Prefix), Arc<Uses>>>,
    cohorts: Cohorts,
    for_new: Arc<Semaphore>,
    for_lasting: Arc<Semaphore>,
}

#[derive(Default)]
struct Uses {
    /// A page has ended since the last renewal.
    is_due: AtomicBool,
    /// Otherwise the scan ends with its first page.
    has_cursor: AtomicBool,
}

/// One page's share in its scan's keep-alive.
pub struct PageKeepAlive(Arc<Uses>);

impl PageKeepAlive {
    /// The client has a cursor, so the keep-alive outlives this page.
    pub fn note_cursor(&self) {
        self.0.has_cursor.store(true, Relaxed);
    }
}

impl Drop for PageKeepAlive {
    fn drop(&mut self) {
        self.0.is_due.store(true, Relaxed);
    }
}

impl ScanKeepAlives {
    pub fn new(service: Arc<dyn Service>) -> Arc<Self> {
        let [for_new, for_lasting] = [NEW_SCANS, LASTING_SCANS].map(|count| Arc::new(Semaphore::new(count)));
        let (in_use, cohorts) = Default::default();
        Arc::new(Self { store: Store::new(service), in_use, cohorts, for_new, for_lasting })
    }

    /// For a later page, even without values, since the next may ask for them. However many a scan has, this writes once
    /// in a few seconds.
    pub fn keep_alive(self: &Arc<Self>, cursor: &Cursor, cohort: Cohort, span: Span) -> PageKeepAlive {
        let page = self.join(cursor, cohort, &span, Duration::ZERO);
        page.note_cursor();
        page
    }

    /// For a first page. One that soon ends its scan writes nothing.
    pub fn begin(self: &Arc<Self>, cursor: &Cursor, cohort: Cohort, span: Span) -> PageKeepAlive {
        self.join(cursor, cohort, &span, FIRST_AFTER)
    }

    fn join(self: &Arc<Self>, cursor: &Cursor, cohort: Cohort, span: &Span, first_after: Duration) -> PageKeepAlive {
        let prefix = Prefix::of(span);
        let renewed = || {
            tokio::spawn(self.clone().keep_renewing(cursor.clone(), cohort, prefix, first_after));
            Arc::default()
        };
        PageKeepAlive(self.in_use().entry((cursor.scan, prefix)).or_insert_with(renewed).clone())
    }

    async fn keep_renewing(self: Arc<Self>, cursor: Cursor, cohort: Cohort, prefix: Prefix, first_after: Duration) {
        let (mut permit, mut turns, mut idle_turns) = (None, 0, 0);
        sleep(first_after).await;
        let has_cursor = loop {
            let (is_due, has_page) = {
                let mut in_use = self.in_use();
                let Entry::Occupied(uses) = in_use.entry((cursor.scan, prefix)) else { unreachable!("only we end it") };
                let (has_page, has_cursor) = (Arc::strong_count(uses.get()) > 1, uses.get().has_cursor.load(Relaxed));
                let is_due = uses.get().is_due.swap(false, Relaxed) || has_page;
                idle_turns = if is_due { 0 } else { idle_turns + 1 };
                if idle_turns == IDLE_TURNS || !(has_page || has_cursor) {
                    uses.remove();
                    break has_cursor;
                }
                (is_due, has_page)
            };
            // The second turn also counts the pages that came just after the first.
            let has_lasted = turns > 1 || (turns == 1 && has_page);
            let allowance = if has_lasted { &self.for_lasting } else { &self.for_new };
            if is_due && let Err(error) = self.renew(&cursor, cohort, prefix, allowance, &mut permit).await {
                tracing::debug!(%error, "a scan's keep-alive was not renewed");
            }
            turns += 1;
            sleep(AGAIN_AFTER).await;
        };
        match permit {
            Some(_until_it_expires) if has_cursor => sleep(Duration::from_secs(SCAN_KEEP_ALIVE_S.into())).await,
            Some(_) => self.store.release(&layout::scan_keep_alive(cursor.scan)).await,
            None => {}
        }
    }

    async fn renew(
        &self,
        cursor: &Cursor,
        cohort: Cohort,
        prefix: Prefix,
        allowance: &Arc<Semaphore>,
        permit: &mut Option<OwnedSemaphorePermit>,
    ) -> Result<(), Error> {
        let (key, own) = (layout::scan_keep_alive(cursor.scan), Cover::under(prefix));
        for _ in 0..RENEWAL_ATTEMPTS {
            let (cover, condition) = match self.store.get(&key).await? {
                // A cursor's span may be forged, so none narrows what another has asked for.
                Some((item, value)) => {
                    let cover = if Cover::decode(&item, &value)? == own { own.clone() } else { Cover::everything() };
                    (cover, Condition::version(item.version))
                }
                None => {
                    *permit = permit.take().or_else(|| allowance.clone().try_acquire_owned().ok());
                    if permit.is_none() {
                        return self.cohorts.renew(&self.store, cohort).await;
                    }
                    (own.clone(), Condition::absent())
                }
            };
            let outcome = self.store.renew(&key, &cover, layout::scan_attributes(cursor), condition).await?;
            if matches!(outcome, Outcome::Stored { .. }) {
                break;
            }
        }
        Ok(())
    }

    fn in_use(&self) -> MutexGuard<'_, HashMap<(Unique, Prefix), Arc<Uses>>> {
        self.in_use.lock().expect("no holder panics")
    }
}

impl Large {
    /// Keeps the large values among a scan's entries until the keep-alive is dropped, however long ago they were replaced.
    /// Fails with [`Error::ScanGone`] if one has been collected.
    pub async fn retain(&self, entries: &[ScanEntry]) -> Result<Option<KeepAlive>, Error> {
        let mut values = Vec::new();
        for entry in entries {
            if let ScanEntry::Item { key, item, value: Some(_) } = entry
                && layout::is_large(item)
            {
                values.push((key.clone(), item.clone()));
            }
        }
        let Some(((first, _), (last, _))) = values.first().zip(values.last()) else { return Ok(None) };
        let keep_alive = self.keep_alive(Span { start: first.clone(), end: last.successor() });
        let retain = |(key, item)| async move { patiently(PATIENCE, || self.store.retain(&key, &item)).await };
        stream::iter(values).map(retain).buffer_unordered(BUNDLES_AT_ONCE).try_collect::<()>().await?;
        Ok(Some(keep_alive))
    }
}

impl Store {
    /// Afterwards no collector takes the value before it has waited afresh for keep-alives. Its deletion of the record is
    /// conditional, as is our write, so only one of the two takes effect.
    async fn retain(&self, key: &Key, item: &Item) -> Result<(), Error> {
        let Some(Summary { bundle, .. }) = Summary::of(item) else { return Ok(()) };
        if let Some(current) = self.head(&item.position(key)).await?.filter(|current| names(current, bundle)) {
            // Of two completions that overlapped, the later may have left out runs that the earlier has.
            return if current.fingerprint == item.fingerprint { Ok(()) } else { Err(Error::ScanGone) };
        }
        loop {
            let Found { record, item } = self.record(bundle).await?.ok_or(Error::ScanGone)?;
            // Settling it begins that wait.
            if record.phase == Phase::Prepared {
                return Ok(());
            }
            match self.restart_wait(bundle, &record, item.version).await {
                Ok(false) => {}
                Ok(true) => return Ok(()),
                Err(Error::NoSpace) => return Err(Error::ScanGone),
                Err(error) => return Err(error),
            }
        }
    }

    /// The ids of scans that keep `object` alive now. Those that were left come first, as theirs stay longest. A cohort
    /// is left out, since it may still be joined.
    pub(crate) async fn scans_over(&self, object: &Key) -> Result<Vec<u64>, Error> {
        let (page, _) = self.page(layout::scan_keep_alives(), None, true).await?;
        let mut scans = Vec::new();
        for entry in page {
            if let ScanEntry::Item { key, item, value: Some(value) } = entry
                && layout::names_a_scan(&item)
                && Cover::decode(&item, &value)?.contains(object)
            {
                let is_renewed = !layout::is_overdue(&item);
                scans.push((is_renewed, layout::keep_alive_id(&key)));
            }
        }
        scans.sort_unstable();
        Ok(scans.into_iter().map(|(_, id)| id).take(MOST_EARLIER_SCANS).collect())
    }
}
