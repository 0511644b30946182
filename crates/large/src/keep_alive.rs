//! Tells the collectors that a request or a scan is still at work, through a key that is written again and again.
//!
//! A keep-alive that can't be written only makes its reader or writer liable to fail.

use crate::{Large, calls::Store, layout};
use oncekv_types::{
    Attributes, Change, Condition, Cursor, Error, Key, ScanEntry, Service, Span, Unique, Value, format,
};
use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Most requests end before this, and so cost nothing. It is well within the rounds that a collector lets pass before
/// it trusts that nobody has a keep-alive.
const FIRST_AFTER: Duration = Duration::from_secs(2);
const AGAIN_AFTER: Duration = Duration::from_secs(4);

/// So many ids leave a bundle's record small.
const MOST_EARLIER_SCANS: usize = 32;

/// One request's keep-alive. It ends when it is dropped.
pub struct KeepAlive {
    key: Key,
    _ends: DropGuard,
}

impl KeepAlive {
    pub(crate) fn key(&self) -> &Key {
        &self.key
    }
}

impl Large {
    /// Keeps readable the large values that are in `span` now, even if they are replaced or deleted.
    pub fn keep_alive(&self, span: Span) -> KeepAlive {
        let (store, key, ended) = (self.store.clone(), layout::new_keep_alive(), CancellationToken::new());
        let keep_alive = KeepAlive { key: key.clone(), _ends: ended.clone().drop_guard() };
        tokio::spawn(async move {
            let mut wait = FIRST_AFTER;
            while tokio::time::timeout(wait, ended.cancelled()).await.is_err() {
                store.renew(&key, &span, Attributes::new()).await;
                wait = AGAIN_AFTER;
            }
            if wait != FIRST_AFTER {
                store.release(&key).await;
            }
        });
        keep_alive
    }
}

/// The keep-alives of scans that go on from request to request. Each is named after its scan, so every node renews
/// the same one, and it lasts for as long after a page as the scan's cursor does.
pub struct ScanKeepAlives {
    store: Store,
    renewed: Mutex<HashMap<Unique, Arc<AtomicBool>>>,
}

/// One page's share in its scan's keep-alive.
pub struct PageKeepAlive {
    is_last: Arc<AtomicBool>,
}

impl PageKeepAlive {
    /// The keep-alive ends soon, unless another page is asked for.
    pub fn note_last_page(&self) {
        self.is_last.store(true, Ordering::Relaxed);
    }
}

impl ScanKeepAlives {
    pub fn new(service: Arc<dyn Service>) -> Arc<Self> {
        Arc::new(Self { store: Store::new(service), renewed: Mutex::default() })
    }

    /// However many pages a scan has, this writes once in a few seconds.
    pub fn keep_alive(self: &Arc<Self>, cursor: &Cursor, span: Span) -> PageKeepAlive {
        let is_last = match self.renewed().entry(cursor.scan) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                tokio::spawn(self.clone().keep_renewing(cursor.scan, span, layout::scan_attributes(cursor)));
                new.insert(Arc::default()).clone()
            }
        };
        is_last.store(false, Ordering::Relaxed);
        PageKeepAlive { is_last }
    }

    async fn keep_renewing(self: Arc<Self>, scan: Unique, span: Span, attributes: Attributes) {
        let key = layout::scan_keep_alive(scan);
        let is_over = loop {
            self.store.renew(&key, &span, attributes.clone()).await;
            tokio::time::sleep(AGAIN_AFTER).await;
            if let Entry::Occupied(pages) = self.renewed().entry(scan)
                && Arc::strong_count(pages.get()) == 1
            {
                break pages.remove().load(Ordering::Relaxed);
            }
        };
        if is_over {
            self.store.release(&key).await;
        }
    }

    fn renewed(&self) -> MutexGuard<'_, HashMap<Unique, Arc<AtomicBool>>> {
        self.renewed.lock().expect("no holder panics")
    }
}

impl Store {
    /// The ids of scans that keep `object` alive now. Those that were left come first, as theirs stay longest.
    pub(crate) async fn scans_over(&self, object: &Key) -> Result<Vec<u64>, Error> {
        let (page, _) = self.page(layout::scan_keep_alives(), None, true).await?;
        let mut scans = Vec::new();
        for entry in page {
            if let ScanEntry::Item { key, item, value: Some(value) } = entry
                && layout::decode::<Span>(value.bytes())?.contains(object)
            {
                let is_renewed = !layout::is_overdue(&item);
                scans.push((is_renewed, layout::keep_alive_id(&key)));
            }
        }
        scans.sort_unstable();
        Ok(scans.into_iter().map(|(_, id)| id).take(MOST_EARLIER_SCANS).collect())
    }

    async fn renew(&self, keep_alive: &Key, span: &Span, attributes: Attributes) {
        let change =
            Change::Put { value: Value::new(format::encode(span)), attributes, modified_unix_ms: None, guard: None };
        if let Err(error) = self.write(keep_alive, change, Condition::default()).await {
            tracing::debug!(%error, "a hold was not renewed");
        }
    }

    async fn release(&self, keep_alive: &Key) {
        let _or_it_expires = self.delete(keep_alive, Condition::default()).await;
    }
}
