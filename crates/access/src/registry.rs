//! A small table of named records, of which every node keeps a copy in memory.
//!
//! The whole table is one value in the system range, so a change is one conditional write, and a refresh that finds
//! nothing new reads no value. A record is served from the copy with no read at all, under a lease that each refresh
//! renews. While the system range can't be reached, half of its [vouchers] can renew it.
//!
//! `recover` may take a table back to before a record's removal. So the first write to a table in a new era holds the records
//! that grant access, and no node takes a copy from the system range before that write.

use crate::{
    clock::Moment,
    copy::{Leased, LocalCopy, Source, Table},
    peers::{self, ROUND, Round},
    vouchers,
};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{
    Change, Condition, Error, Key, Limit, NameHash, Outcome, Permit, ReceiptOptions, SERIAL, Space, Span, TableCopy,
    Value, Voucher, Vouchers, Write, era, first_serial_of, timeouts::LEASE, unconfirmed_access_key,
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    borrow::Cow,
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

/// A change reaches every node that can read the system range within this time, plus that of the read.
pub const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// How long a change keeps trying while others get in before it.
const PATIENCE: Duration = Duration::from_secs(2);
/// The attribute that holds its [`Vouchers`], as JSON.
const VOUCHERS: &str = "vouchers";

pub type Records<T> = BTreeMap<String, T>;

/// Holds what a record grants, or releases that. It returns whether the record has changed.
pub type SetHeld<T> = fn(&mut T, bool) -> bool;

pub struct Registry<T> {
    service: Arc<dyn Service>,
    key: Key,
    id: NameHash,
    /// `None` if the records grant no access.
    set_held: Option<SetHeld<T>>,
    copy: LocalCopy<T>,
    /// What this node counts as. It says so whenever it is given a copy, since it may open again in a new epoch.
    voucher: watch::Sender<Option<Voucher>>,
    reads_begun: AtomicU64,
    /// Held while reading.
    last_read: Mutex<Read>,
    /// Spares the store the conflicts between this node's own changes.
    changing: Mutex<()>,
}

struct Read {
    serial: u64,
    result: Result<(), Error>,
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Registry<T> {
    /// Refreshes the copy in the background, on the current runtime, until it is dropped.
    pub fn start(service: Arc<dyn Service>, name: &str, set_held: Option<SetHeld<T>>) -> Arc<Self> {
        let registry = Arc::new(Self {
            service,
            key: Key::new(Space::System, name),
            id: NameHash::of(name),
            set_held,
            copy: LocalCopy::new(),
            voucher: watch::Sender::new(None),
            reads_begun: AtomicU64::new(0),
            last_read: Mutex::new(Read { serial: 0, result: Ok(()) }),
            changing: Mutex::new(()),
        });
        tokio::spawn(Self::keep_fresh(Arc::downgrade(&registry)));
        tokio::spawn(Self::keep_leased(Arc::downgrade(&registry)));
        tokio::spawn(Self::keep_vouchers(Arc::downgrade(&registry)));
        tokio::spawn(registry.keep_shared());
        registry
    }

    /// Never from before a change that has [settled](Self::settle). A miss is confirmed with the store, so a new record
    /// works on every node at once.
    pub async fn get(&self, name: &str) -> Result<Option<T>, Error> {
        if let Some(record) = self.leased(name).await? {
            return Ok(Some(record));
        }
        self.refresh().await?;
        Ok(self.cached(name))
    }

    /// The same, but a miss is not confirmed.
    pub(crate) async fn leased(&self, name: &str) -> Result<Option<T>, Error> {
        Ok(self.copy.current().await?.records.get(name).cloned())
    }

    /// The whole copy, with a lease if one can be had.
    pub(crate) async fn leased_or_cached(&self) -> Option<Arc<Table<T>>> {
        self.copy.current().await.ok().or_else(|| self.copy.latest())
    }

    /// From the copy, however old that is.
    pub fn cached(&self, name: &str) -> Option<T> {
        self.copy.latest()?.records.get(name).cloned()
    }

    pub(crate) fn cached_table(&self) -> Option<Arc<Table<T>>> {
        self.copy.latest()
    }

    /// The names of such records, from the copy.
    pub fn cached_names(&self, is_wanted: impl Fn(&T) -> bool) -> Vec<String> {
        let table = self.copy.latest();
        table.iter().flat_map(|it| &it.records).filter(|(_, it)| is_wanted(it)).map(|(name, _)| name.clone()).collect()
    }

    /// For a write that the record allows. It fails with [`Error::Revoked`] if the record is gone.
    pub(crate) async fn permit(&self, record: NameHash) -> Result<Permit, Error> {
        let TableCopy { table, serial, ref records, .. } = self.copy.current().await?.raw;
        if records.contains(&record) { Ok(Permit { table, serial, record, tenant: None }) } else { Err(Error::Revoked) }
    }

    /// Every record, as of now.
    pub async fn all(&self) -> Result<Records<T>, Error> {
        Ok(self.fresh().await?.records.clone())
    }

    pub(crate) async fn has_ever_changed(&self) -> Result<bool, Error> {
        let found = self.service.call(Request::Get { key: self.key.clone(), value: false }).await?;
        Ok(matches!(found, Response::Found { .. }))
    }

    /// Applies `edit` atomically. It may run more than once, and nothing is written if it fails. The write goes
    /// `through` the caller's [guarded](crate::Grant::guard) service.
    pub async fn change<E: From<Error>>(
        &self,
        through: &dyn Service,
        edit: impl Fn(&mut Records<T>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.change_once(through, None, None, edit).await
    }

    /// The same, but it does nothing if a change with this idempotency key has been applied. `options` are those of its
    /// write, and make that tentative, so that a lost race leaves no receipt. Format 4 has none.
    pub async fn change_once<E: From<Error>>(
        &self,
        through: &dyn Service,
        idempotency_key: Option<&str>,
        options: Option<ReceiptOptions>,
        edit: impl Fn(&mut Records<T>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.change_if(through, idempotency_key, options, || async { Ok(true) }, edit).await.map(drop)
    }

    /// The same, but it returns false in place of a change unless something else `holds`. No other change comes between that
    /// look and its write.
    pub(crate) async fn change_if<E: From<Error>, F: Future<Output = Result<bool, Error>>>(
        &self,
        through: &dyn Service,
        idempotency_key: Option<&str>,
        options: Option<ReceiptOptions>,
        holds: impl Fn() -> F,
        edit: impl Fn(&mut Records<T>) -> Result<(), E>,
    ) -> Result<bool, E> {
        let deadline = Instant::now() + PATIENCE;
        let _turn =
            timeout_at(deadline, self.changing.lock()).await.map_err(|_| Error::Overloaded(Limit::Contention))?;
        let mut number = 0;
        loop {
            let table = self.fresh().await?;
            // Another attempt that is applied after this look changes the table, so the write below can't follow it.
            if self.find_applied(idempotency_key, &mut number).await? {
                return Ok(true);
            }
            if !holds().await? {
                return Ok(false);
            }
            let mut records = table.records.clone();
            edit(&mut records)?;
            let vouchers = match table.raw.vouchers.clone() {
                None => vouchers::first(&*self.service, self.id).await?,
                kept => kept,
            };
            let idempotency_key = idempotency_key.map(|text| numbered(text, number));
            let options = idempotency_key
                .as_ref()
                .and(options.clone())
                .map(|it| ReceiptOptions { lasts_long: true, ..it }.into());
            let write = Write { idempotency_key, options, ..self.replacement(&table.raw, &records, vouchers).await? };
            if is_stored(through, write).await? {
                // Callers read what they have written from the copy.
                self.refresh().await.map_err(|_| Error::OutcomeUnknown)?;
                return Ok(true);
            }
            if Instant::now() >= deadline {
                return Err(Error::Overloaded(Limit::Contention).into());
            }
        }
    }

    pub async fn has_applied(&self, idempotency_key: Option<&str>) -> Result<bool, Error> {
        self.find_applied(idempotency_key, &mut 0).await
    }

    /// In format 4, each write that lost a race has left a receipt too. This moves `number` past those.
    async fn find_applied(&self, idempotency_key: Option<&str>, number: &mut u32) -> Result<bool, Error> {
        while let Some(text) = idempotency_key
            && let Response::Receipt(first) = self
                .service
                .call(Request::Receipt { key: self.key.clone(), idempotency_key: numbered(text, *number) })
                .await?
        {
            if matches!(first.outcome, Outcome::Stored { .. }) {
                return Ok(true);
            }
            *number += 1;
        }
        Ok(false)
    }

    /// Returns once the changes so far hold on every node, even one that is paused or cut off. That takes up to a
    /// second, or four or more if a node is silent or has just started.
    /// If half of them are, it fails with [`Error::OutcomeUnknown`].
    pub async fn settle(&self) -> Result<(), Error> {
        let table = self.in_this_era().await.map_err(|_| Error::OutcomeUnknown)?;
        peers::settle(&*self.service, &table.raw).await
    }

    /// Ends the hold that `recover` has put on such records.
    pub async fn release(&self, through: &dyn Service, is_named: impl Fn(&str) -> bool) -> Result<(), Error> {
        let Some(set_held) = self.set_held else { return Ok(()) };
        let release = |records: &mut Records<T>| {
            records.iter_mut().filter(|(name, _)| is_named(name)).fold(false, |any, (_, it)| set_held(it, false) | any)
        };
        if release(&mut self.all().await?) {
            self.change(through, |records| Ok::<_, Error>(_ = release(records))).await?;
            let _or_each_has_refreshed = timeout(REFRESH_INTERVAL * 3 / 2, self.settle()).await;
        }
        Ok(())
    }

    /// `Some` if `recover` has kept this table, and its records have yet to be held.
    async fn hold_due(&self, table: &TableCopy) -> Result<Option<SetHeld<T>>, Error> {
        if self.set_held.is_none() || table.version.is_none() || table.serial >= self.least_serial().await? {
            return Ok(None);
        }
        let mark = self.service.call(Request::Get { key: unconfirmed_access_key(), value: false }).await?;
        Ok(self.set_held.filter(|_| mark != Response::Absent))
    }

    /// The table, with a greater serial than any change that `recover` has undone, whatever clock made that.
    async fn in_this_era(&self) -> Result<Arc<Table<T>>, Error> {
        loop {
            let table = self.fresh().await?;
            if table.raw.serial >= self.least_serial().await? {
                return Ok(table);
            }
            let same = self.replacement(&table.raw, &table.records, table.raw.vouchers.clone()).await?;
            is_stored(&*self.service, same).await?;
        }
    }

    async fn least_serial(&self) -> Result<u64, Error> {
        let eras = peers::ranges(&*self.service, Span::only(&self.key)).await?.map(|range| era(range.generation));
        eras.max().map(first_serial_of).ok_or(Error::Unavailable)
    }

    /// Names the last change that stands. It writes nothing.
    pub(crate) async fn serial(&self) -> Result<u64, Error> {
        Ok(self.fresh().await?.raw.serial.max(self.least_serial().await?))
    }

    /// Names the last change. None has had a greater one, even if `recover` has undone it.
    pub(crate) async fn serial_in_this_era(&self) -> Result<u64, Error> {
        Ok(self.in_this_era().await.map_err(|_| Error::Unavailable)?.raw.serial)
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
        let (serial, asked) = (self.reads_begun.fetch_add(1, Ordering::SeqCst) + 1, Moment::now());
        let result = self.read().await.map(|table| self.copy.renew(table, asked, Source::SystemRange));
        *last = Read { serial, result };
        result
    }

    async fn fresh(&self) -> Result<Arc<Table<T>>, Error> {
        self.refresh().await?;
        Ok(self.copy.latest().expect("a refresh leaves a copy"))
    }

    async fn keep_fresh(registry: Weak<Self>) {
        while let Some(registry) = registry.upgrade() {
            let refreshed = registry.refresh().await;
            if let Err(error) = refreshed {
                tracing::debug!(table = %registry.key.name(), %error, "keeping the last copy");
            }
            drop(registry);
            sleep(if refreshed.is_ok() { REFRESH_INTERVAL } else { REFRESH_INTERVAL / 4 }).await;
        }
    }

    /// Turns to the other nodes whenever half of the lease has gone with no refresh.
    async fn keep_leased(registry: Weak<Self>) {
        // This node's last process may have been counted among those that have a change. That round must end first.
        sleep(ROUND).await;
        while let Some(registry) = registry.upgrade() {
            let is_needed = registry.copy.latest().is_none_or(|table| !table.records.is_empty());
            if is_needed && registry.copy.lease_left() <= LEASE / 2 {
                registry.ask_peers().await;
            }
            let pause = registry.copy.lease_left().saturating_sub(LEASE / 2).max(REFRESH_INTERVAL / 4);
            drop(registry);
            sleep(pause).await;
        }
    }

    async fn ask_peers(&self) -> Option<()> {
        let (asked, own) = (Moment::now(), self.copy.latest());
        let round = Round::ask(&*self.service, self.id, own.as_ref().map(|table| table.raw.serial)).await.ok()?;
        let table = match round.newest() {
            Some(copy) => Arc::new(Table::parse(copy.clone()).ok()?),
            None => own?,
        };
        (round.vouches_for(&table.raw) && round.has_a_majority(&*self.service).await.ok()?)
            .then(|| self.copy.renew(table, asked, Source::Peers))
    }

    /// Has the vouchers follow the cluster's members. Every node does, at moments that are spread so that few collide.
    async fn keep_vouchers(registry: Weak<Self>) {
        let mut silence = crate::silence::Silence::default();
        while let Some(registry) = registry.upgrade() {
            let table = registry.copy.latest().filter(|table| table.raw.version.is_some());
            let nodes = table.as_ref().and_then(|table| table.raw.vouchers.as_ref()).map_or(0, |it| it.current.len());
            let own = *registry.voucher.borrow();
            if let Some((table, own)) = table.zip(own)
                && let Ok(Some(next)) = vouchers::next(&*registry.service, &table.raw, own, &mut silence).await
                && let Ok(write) = registry.replacement(&table.raw, &table.records, Some(next)).await
                && is_stored(&*registry.service, write).await == Ok(true)
            {
                tracing::debug!(table = %registry.key.name(), "its vouchers have changed");
            }
            drop(registry);
            sleep(REFRESH_INTERVAL.mul_f64(1.0 + oncekv_runtime::random::<f64>() * nodes as f64 / 4.0)).await;
        }
    }

    /// Gives the copy to this node, which checks permits against it and shows it to the others.
    fn keep_shared(&self) -> impl Future<Output = ()> + use<T> {
        let (mut changes, service, voucher) = (self.copy.subscribe(), self.service.clone(), self.voucher.clone());
        changes.mark_changed();
        async move {
            while changes.changed().await.is_ok() {
                // In this order, a pause between the two readings only shortens the lease.
                let now = service.now();
                let share = |it: &Leased<T>| Request::ShareTable(Box::new(it.table.raw.clone()), now + it.time_left());
                let request = changes.borrow_and_update().as_ref().map(share);
                // A call that fails is made again at the next renewal.
                if let Some(request) = request
                    && let Ok(Response::Table(report)) = service.call(request).await
                    && let Some(process) = report.process
                {
                    voucher.send_replace(Some(process.voucher));
                }
            }
        }
    }

    async fn read(&self) -> Result<Arc<Table<T>>, Error> {
        loop {
            let table = self.read_as_stored().await?;
            if self.hold_due(&table.raw).await?.is_none() {
                return Ok(table);
            }
            let held = self.replacement(&table.raw, &table.records, table.raw.vouchers.clone()).await?;
            // To the caller this is only a read.
            is_stored(&*self.service, held).await.map_err(|_| Error::Unavailable)?;
        }
    }

    async fn read_as_stored(&self) -> Result<Arc<Table<T>>, Error> {
        let get = |value| self.service.call(Request::Get { key: self.key.clone(), value });
        let head = self.describe(get(false).await?)?;
        // A copy that came through a node of release 0.2.0 has lost its vouchers.
        let is_same = |own: &TableCopy| own.version == head.version && own.vouchers == head.vouchers;
        if let Some(table) = self.copy.latest().filter(|table| is_same(&table.raw)) {
            return Ok(table);
        }
        Table::parse(self.describe(get(true).await?)?).map(Arc::new)
    }

    /// The table in the answer to a get. Without a value, it has no records.
    fn describe(&self, answer: Response) -> Result<TableCopy, Error> {
        let (table, records, bytes) = (self.id, Default::default(), "{}".into());
        let empty = TableCopy { table, serial: 0, version: None, records, bytes, vouchers: None };
        let Response::Found { item, value } = answer else { return Ok(empty) };
        let serial = item.attributes.get(SERIAL).map_or(Ok(0), |text| text.parse());
        let vouchers = item.attributes.get(VOUCHERS).map(serde_json::from_str).transpose();
        Ok(TableCopy {
            serial: serial.map_err(|_| Error::Unreadable)?,
            version: Some(item.version),
            vouchers: vouchers.map_err(|_| Error::Unreadable)?,
            bytes: value.map_or(empty.bytes, |value| value.bytes().clone()),
            ..empty
        })
    }

    /// It fails if the table is no longer `old`.
    async fn replacement(
        &self,
        old: &TableCopy,
        records: &Records<T>,
        vouchers: Option<Vouchers>,
    ) -> Result<Write, Error> {
        let serial = serial_after(old.serial.max(self.least_serial().await?));
        let mut records = Cow::Borrowed(records);
        if let Some(set_held) = self.hold_due(old).await? {
            records.to_mut().values_mut().for_each(|record| _ = set_held(record, true));
        }
        let value = Value::new(serde_json::to_vec(&records).expect("records have text keys").into());
        let vouchers = vouchers.map(|it| (VOUCHERS.into(), serde_json::to_string(&it).expect("they are only lists")));
        let attributes = [(SERIAL.into(), serial.to_string())].into_iter().chain(vouchers).collect();
        let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
        Ok(Write::new(self.key.clone(), put, old.version.map_or_else(Condition::absent, Condition::version)))
    }
}

async fn is_stored(through: &dyn Service, write: Write) -> Result<bool, Error> {
    Ok(matches!(through.call(Request::Write(write)).await?, Response::Written(Outcome::Stored { .. })))
}

fn numbered(idempotency_key: &str, number: u32) -> String {
    format!("{number} {idempotency_key}")
}

/// It goes by the time too, so that it passes those of changes that `recover` has undone. Some node may have their copy yet.
fn serial_after(last: u64) -> u64 {
    (last + 1).max(oncekv_types::serial_at(oncekv_runtime::unix_time()))
}
