//! A small table of named records, of which every node keeps a copy in memory.
//!
//! The whole table is one value in the system range, so a change is one conditional write, and a refresh that finds
//! nothing new reads no value. A record that the copy holds is served with no read at all. While the system range
//! can't be reached, the last copy stays in use.

use oncekv_types::{Change, Condition, Error, Key, Outcome, Request, Response, Service, Space, Value, Version, Write};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    sync::{
        Arc, RwLock, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout_at},
};

/// A change reaches every node that can read the system range within this time, plus that of the read.
pub const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// How long a change keeps trying while others get in before it.
const PATIENCE: Duration = Duration::from_secs(2);

pub type Records<T> = BTreeMap<String, T>;

pub struct Registry<T> {
    service: Arc<dyn Service>,
    key: Key,
    table: RwLock<Arc<Table<T>>>,
    reads_begun: AtomicU64,
    /// Held while reading, so that an older table never replaces a newer one.
    last_read: Mutex<Read>,
    /// Spares the store the conflicts between this node's own changes.
    changing: Mutex<()>,
}

struct Table<T> {
    version: Option<Version>,
    records: Records<T>,
}

struct Read {
    serial: u64,
    result: Result<(), Error>,
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Registry<T> {
    /// Refreshes the copy in the background, on the current runtime, until it is dropped.
    pub fn start(service: Arc<dyn Service>, name: &str) -> Arc<Self> {
        let registry = Arc::new(Self {
            service,
            key: Key::new(Space::System, name),
            table: RwLock::new(Arc::new(Table { version: None, records: Records::new() })),
            reads_begun: AtomicU64::new(0),
            last_read: Mutex::new(Read { serial: 0, result: Ok(()) }),
            changing: Mutex::new(()),
        });
        tokio::spawn(Self::keep_fresh(Arc::downgrade(&registry)));
        registry
    }

    /// From the copy if it is there. A miss is confirmed with the store, so a new record works on every node at once.
    pub async fn get(&self, name: &str) -> Result<Option<T>, Error> {
        if let Some(record) = self.cached(name) {
            return Ok(Some(record));
        }
        self.refresh().await?;
        Ok(self.cached(name))
    }

    pub fn cached(&self, name: &str) -> Option<T> {
        self.table().records.get(name).cloned()
    }

    /// Every record, as of now.
    pub async fn all(&self) -> Result<Records<T>, Error> {
        self.refresh().await?;
        Ok(self.table().records.clone())
    }

    /// Applies `edit` atomically. It may run more than once, and nothing is written if it fails.
    pub async fn change<E: From<Error>>(&self, edit: impl Fn(&mut Records<T>) -> Result<(), E>) -> Result<(), E> {
        let deadline = Instant::now() + PATIENCE;
        let _turn = timeout_at(deadline, self.changing.lock()).await.map_err(|_| Error::Overloaded)?;
        loop {
            self.refresh().await?;
            let table = self.table();
            let mut records = table.records.clone();
            edit(&mut records)?;
            if self.replace(table.version, &records).await? {
                // The change stands even if this read fails. The background refresh then picks it up.
                let _ = self.refresh().await;
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(Error::Overloaded.into());
            }
        }
    }

    /// False if there was no such record. Otherwise it waits out the other nodes' next refresh before it returns.
    pub async fn remove(&self, name: &str) -> Result<bool, Error> {
        if !self.all().await?.contains_key(name) {
            return Ok(false);
        }
        let remove = |records: &mut Records<T>| {
            records.remove(name);
            Ok::<_, Error>(())
        };
        self.change(remove).await?;
        sleep(REFRESH_INTERVAL + REFRESH_INTERVAL / 4).await;
        Ok(true)
    }

    /// Brings the copy up to the moment of the call. Callers share reads, so a flood of misses has only one in flight.
    pub async fn refresh(&self) -> Result<(), Error> {
        let begun_before = self.reads_begun.load(Ordering::SeqCst);
        let mut waited = false;
        let mut last = match self.last_read.try_lock() {
            Ok(last) => last,
            Err(_) => {
                waited = true;
                self.last_read.lock().await
            }
        };
        // An earlier read's success may be out of date, but its failure saves waiting for a second one.
        if last.serial > begun_before || (waited && last.serial == begun_before && last.result.is_err()) {
            return last.result;
        }
        let serial = self.reads_begun.fetch_add(1, Ordering::SeqCst) + 1;
        *last = Read { serial, result: self.read().await };
        last.result
    }

    async fn keep_fresh(registry: Weak<Self>) {
        while let Some(registry) = registry.upgrade() {
            if let Err(error) = registry.refresh().await {
                tracing::debug!(table = %registry.key.name(), %error, "keeping the last copy");
            }
            drop(registry);
            sleep(REFRESH_INTERVAL).await;
        }
    }

    fn table(&self) -> Arc<Table<T>> {
        self.table.read().expect("no holder panics").clone()
    }

    async fn read(&self) -> Result<(), Error> {
        let get = |value| self.service.call(Request::Get { key: self.key.clone(), value });
        let current = match get(false).await? {
            Response::Found { item, .. } => Some(item.version),
            _ => None,
        };
        if current == self.table().version {
            return Ok(());
        }
        let table = match get(true).await? {
            Response::Found { item, value: Some(value) } => {
                // The parser's message can quote the text, which holds secrets.
                let records = serde_json::from_slice(value.bytes()).map_err(|error| {
                    tracing::error!(table = %self.key.name(), column = error.column(), "the table can't be parsed");
                    Error::Unreadable
                })?;
                Table { version: Some(item.version), records }
            }
            _ => Table { version: None, records: Records::new() },
        };
        *self.table.write().expect("no holder panics") = Arc::new(table);
        Ok(())
    }

    /// False if the table is no longer at `version`.
    async fn replace(&self, version: Option<Version>, records: &Records<T>) -> Result<bool, Error> {
        let value = Value::new(serde_json::to_vec(records).expect("records have text keys").into());
        let write = Write {
            key: self.key.clone(),
            change: Change::Put { value, attributes: Default::default(), modified_unix_ms: None },
            condition: version.map_or_else(Condition::absent, Condition::version),
            idempotency_key: None,
        };
        Ok(matches!(self.service.call(Request::Write(write)).await?, Response::Written(Outcome::Stored { .. })))
    }
}
