//! One node's copy of a table, and the lease under which it may be used.
//!
//! A lease runs from the moment at which the node began to ask whether its copy is current. It also runs out while
//! the process is paused, or the machine suspended.

use crate::{Records, clock::Moment};
use oncekv_types::{Error, NameHash, TableCopy, timeouts::LEASE};
use serde::de::DeserializeOwned;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout},
};

pub(crate) struct Table<T> {
    pub raw: TableCopy,
    pub records: Records<T>,
}

impl<T: DeserializeOwned> Table<T> {
    /// It works out the copy's `records` from its bytes.
    pub fn parse(raw: TableCopy) -> Result<Self, Error> {
        // The parser's message can quote the text, which holds secrets.
        let records: Records<T> = serde_json::from_slice(&raw.bytes).map_err(|error| {
            tracing::error!(column = error.column(), "a table in the system range can't be parsed");
            Error::Unreadable
        })?;
        let names = records.keys().map(|name| NameHash::of(name)).collect();
        Ok(Self { raw: TableCopy { records: names, ..raw }, records })
    }
}

pub(crate) struct Leased<T> {
    pub table: Arc<Table<T>>,
    /// When `table` was taken.
    since: Instant,
    until: Moment,
}

impl<T> Leased<T> {
    pub fn time_left(&self) -> Duration {
        Moment::now().until(self.until)
    }
}

/// Who vouches for a table.
#[derive(PartialEq)]
pub(crate) enum Source {
    SystemRange,
    Peers,
}

/// The requests that wait for a lease have a queue, since a `watch` wakes many in an order that no seed can replay.
pub(crate) struct LocalCopy<T>(watch::Sender<Option<Leased<T>>>, Notify);

impl<T> LocalCopy<T> {
    pub fn new() -> Self {
        Self(watch::Sender::new(None), Notify::new())
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<Leased<T>>> {
        self.0.subscribe()
    }

    /// Whether or not its lease has run out.
    pub fn latest(&self) -> Option<Arc<Table<T>>> {
        self.0.borrow().as_ref().map(|leased| leased.table.clone())
    }

    pub fn lease_left(&self) -> Duration {
        self.0.borrow().as_ref().map_or(Duration::ZERO, |leased| leased.time_left())
    }

    /// No older than the last change that has settled. If the lease has run out, it waits a while for the next.
    pub async fn current(&self) -> Result<Arc<Table<T>>, Error> {
        let valid = |leased: &Option<Leased<T>>| {
            leased.as_ref().filter(|leased| !leased.time_left().is_zero()).map(|leased| leased.table.clone())
        };
        if let Some(table) = valid(&self.0.borrow()) {
            return Ok(table);
        }
        let renewed = async {
            loop {
                let renewal = self.1.notified();
                if let Some(table) = valid(&self.0.borrow()) {
                    return table;
                }
                renewal.await;
            }
        };
        timeout(LEASE, renewed).await.map_err(|_| Error::Unavailable)
    }

    /// `table` is the answer to a question that was begun at `asked`.
    pub fn renew(&self, table: Arc<Table<T>>, asked: Moment, source: Source) {
        let (since, until) = (Instant::now(), asked + LEASE);
        self.0.send_modify(|own| {
            let own = own.get_or_insert_with(|| Leased { table: table.clone(), since, until });
            // A forced recovery can take the system range back to an earlier change.
            if table.raw.serial > own.table.raw.serial || (source == Source::SystemRange && asked.awake >= own.since) {
                (own.table, own.since) = (table, since);
            }
            own.until = own.until.max(until);
        });
        self.1.notify_waiters();
    }
}
