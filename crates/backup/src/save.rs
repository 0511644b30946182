//! Saves a span of keys into one archive, as of one point in the commit order.
//!
//! Changes come from a scan since the earlier archive's point. Without one, they are found by comparing every key's version with
//! the earlier backup's. Their values are then read through the cursor of the scan that listed them, and so belong to the
//! same point. Neither way trusts a clock. Kept versions are always compared, since their erasure is no change that a scan gives.

use crate::{
    archive::{
        self, Ending, Header, Listed, Saved, Summary, Value,
        buckets::{all_settings, with_buckets},
    },
    earlier::{Earlier, Repeats, unless_gone},
    listing::{self, Line, Listings, is_among_versions},
    source::Backup,
    span::Span,
    spool::Spool,
    threads::wait,
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use oncekv_api::Registries;
use oncekv_client::{Change, Changes, Client, Entry, Error, MAX_VALUE_BYTES, Method, Record, Scan, Scanner};
use oncekv_command::{stream::ScannedValue, transfer::Meter};
use oncekv_types::Cursor;
use std::{io::Write, time::SystemTime};
use tokio_util::task::AbortOnDropHandle;

const PAGE_KEYS: u64 = 10_000;
/// Changed values that are neighbours are read in one request, up to this much.
const RUN_BYTES: u64 = 2 << 20;
const RUNS_AT_ONCE: usize = 8;
/// How often a scan is opened, if the rules change each time, or a copy installs rows.
const MOST_OPENINGS: usize = 100;
const INSTALL_PAUSE: std::time::Duration = std::time::Duration::from_millis(130);

/// What is the same for all the archives of a backup.
pub struct Job {
    pub client: Client,
    pub header: Header,
    pub earlier: Option<Backup>,
    /// For a closing archive: a point from before all the parts, which are `earlier`.
    pub first_point: Option<String>,
    /// The time of the archives' own files. Two attempts that find the same keys write the same bytes, up to the summary.
    pub began: SystemTime,
    /// How often the nodes had ended scans for their space by then.
    pub scans_ended_before: u64,
    pub site: oncekv_copy::Site<crate::site::Http>,
    pub meter: Meter,
    pub compresses: bool,
}

fn now() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

impl Job {
    /// `None` unless the whole cluster is being saved.
    pub fn registries(&self) -> Result<Option<Registries>> {
        let read = || wait(self.client.call_json(Method::GET, "/v1/registries", None::<&()>));
        self.header.prefix.is_empty().then(read).transpose().context("can't read the buckets and access keys")
    }

    /// `None` while a copy installs a round, and so may show half of a batch. Otherwise it changes before one next does.
    pub fn installed_seals(&self) -> Result<Option<Vec<u64>>> {
        Ok(wait(self.site.installed_seals())?)
    }

    /// As one archive.
    pub fn save_all(&self, out: &mut dyn Write) -> Result<Summary> {
        Ok(self.save(Role::Whole, &Span::default(), "", out)?.ending.summary)
    }

    /// Reads through the node with that URL, if there is one.
    pub fn save_part(&self, role: Role, span: &Span, node: &str, out: &mut dyn Write) -> Result<Written> {
        self.save(role, span, node, &mut crate::pack::packer(out, self.compresses.into()))
    }

    /// One for just these keys, up to which the earlier backup has every change. Any archives that come with it have some later ones.
    pub fn earlier_point(&self, span: &Span) -> Option<(&str, Option<&Backup>)> {
        let earlier = self.earlier.as_ref()?;
        if let Some(point) = &self.first_point {
            return Some((point, Some(earlier)));
        }
        let (archive, _) = earlier.archives_within(span).pop()?;
        Some((earlier.point(archive).filter(|_| earlier.spans[archive] == *span)?, earlier.closing.as_deref()))
    }

    /// Of all that a backup holds of the span. A current value's record has its id only with `modified_given`.
    pub fn scan(&self, span: &Span) -> Scan {
        crate::span::scan(span, &self.client, &self.header.prefix).versions().modified_given()
    }

    fn save(&self, role: Role, span: &Span, node: &str, out: &mut dyn Write) -> Result<Written> {
        let (from, scan) = (now(), self.scan(span).via(node));
        let mut saver = Saver {
            job: self,
            role,
            has_all_keys: *span == Span::default(),
            node,
            archive: archive::Writer::new(out, self.began),
            listing: listing::Writer::new()?,
            meter: self.meter.sibling(),
            opened: None,
            registries: None,
        };
        let (point, listed) = self.add_keys(&mut saver, span, || scan.clone())?;
        let summary = Summary { totals: saver.meter.finish(), from, to: saver.opened.expect("a scan was opened") };
        let (ending, listing) = saver.archive.finish(saver.listing, summary, point, listed)?;
        Ok(Written { ending, listing, registries: saver.registries })
    }

    /// Returns the scan's point.
    fn add_keys(&self, saver: &mut Saver, span: &Span, scan: impl Fn() -> Scan) -> Result<(Option<String>, Listed)> {
        if let Some((point, later)) = self.earlier_point(span)
            && let Some(changes) = unless_gone(saver.open(|| with_values(scan()).since(point)))?
        {
            return Ok((saver.add_all(changes, later.map(Repeats::new))?, Listed::Changes));
        }
        let Some(backup) = &self.earlier else {
            let everything = saver.open(|| with_values(scan()).changes())?;
            return Ok((saver.add_all(everything, None)?, Listed::All));
        };
        let earlier =
            Earlier { client: &self.client, prefix: &self.header.prefix, backup, lacks_deletes: false.into() };
        let point = saver.compare(scan, earlier.listings(span)?)?;
        Ok((point, if earlier.lacks_deletes.get() { Listed::AllButDeletes } else { Listed::All }))
    }
}

/// What an archive is to its backup.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Whole,
    Part,
    Closing,
}

/// Of a finished archive.
pub struct Written {
    pub ending: Ending,
    pub listing: Spool,
    /// Those at its point, unless it is a part.
    pub registries: Option<Registries>,
}

struct Saver<'a> {
    job: &'a Job,
    role: Role,
    /// A backup's only part needs no closing archive, and so must be whole itself.
    has_all_keys: bool,
    node: &'a str,
    archive: archive::Writer<'a>,
    listing: listing::Writer,
    meter: Meter,
    /// Just after the scan began.
    opened: Option<String>,
    registries: Option<Registries>,
}

/// Neighbouring keys that have changed.
struct Run {
    start: String,
    /// The entries between that key and the kept version with which it begins.
    skipped: u64,
    keys: u64,
    bytes: u64,
}

type Entries = Vec<(Record, Option<Bytes>)>;

fn with_values(scan: Scan) -> Scan {
    scan.streamed_values().attributes().read_ahead()
}

async fn collect(scanner: &mut Scanner) -> Result<Entries, Error> {
    let mut entries = Vec::new();
    while let Some(Entry::Key(record, value)) = scanner.next().await? {
        entries.push((record, value));
    }
    Ok(entries)
}

/// Counts a scan's entries itself. A page may have fewer than its limit, as where a bound with a zero byte parts a key from its versions.
struct Pages {
    client: Client,
    node: String,
    next: Option<Scan>,
}

impl Pages {
    /// It gives fewer only at the scan's end.
    async fn take(&mut self, count: u64, adapt: fn(Scan) -> Scan) -> Result<Entries, Error> {
        let mut entries = Entries::new();
        while let Some(scan) = self.next.take_if(|_| (entries.len() as u64) < count) {
            let mut page = adapt(scan.via(&self.node).limit(count - entries.len() as u64)).await?;
            entries.append(&mut collect(&mut page).await?);
            self.next = page.cursor().map(|cursor| self.client.resume(cursor));
        }
        Ok(entries)
    }

    /// The next entry, with the scanner in which its value may follow.
    async fn open_next(mut self) -> Result<Option<(Record, Option<Bytes>, Scanner)>, Error> {
        while let Some(scan) = self.next {
            let mut page = with_values(scan.via(&self.node).limit(1)).await?;
            if let Some(Entry::Key(record, value)) = page.next().await? {
                return Ok(Some((record, value, page)));
            }
            self.next = page.cursor().map(|cursor| self.client.resume(cursor));
        }
        Ok(None)
    }
}

/// Keeps a scan's point in time, however long the destination takes. If that fails, its next page will too.
async fn keep_open(scan: impl Fn() -> Scan) {
    loop {
        tokio::time::sleep(Cursor::TOUCH_EVERY).await;
        let _only_to_use_it = async { collect(&mut scan().limit(1).await?).await }.await;
    }
}

/// Empty at the scan's end. It stops at a value that is streamed. A task of its own spares a change of threads for each
/// piece that arrives, which would cost more than all else.
async fn read_batch(mut changes: Changes) -> Result<(Changes, Vec<Change>), Error> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < RUN_BYTES
        && let Some(change) = changes.next().await?
    {
        let size = if let Change::Stored(record, _) = &change { record.size } else { 0 };
        bytes += size.max(RUN_BYTES / PAGE_KEYS);
        batch.push(change);
    }
    Ok((changes, batch))
}

impl Saver<'_> {
    /// Also notes the registries. The rules and policies must be those of the scan's point: under earlier or later ones, a restore
    /// would expire keys that the source keeps, or make private ones public. And at a copy, that point must lie between two installs.
    fn open<T, S: IntoFuture<Output = Result<T, Error>>>(&mut self, scan: impl Fn() -> S) -> Result<T> {
        let read = || if self.role == Role::Part { Ok(None) } else { self.job.registries() };
        let seals = || if self.has_all_keys { self.job.installed_seals() } else { Ok(Some(Vec::new())) };
        let (mut before, mut has_met_install) = (read()?, false);
        for _ in 0..MOST_OPENINGS {
            let installed = seals()?;
            if installed.is_none() {
                has_met_install = true;
                std::thread::sleep(INSTALL_PAUSE);
                continue;
            }
            let (scanner, opened, after) = (wait(scan())?, now(), read()?);
            let is_whole = installed == seals()?;
            has_met_install |= !is_whole;
            let [first, last] =
                [&before, &after].map(|it| it.as_ref().map(|it| (&it.rules, all_settings(&it.buckets))));
            if is_whole && first == last {
                self.registries = after.map(|after| with_buckets(after, before.unwrap_or_default().buckets));
                self.opened = Some(opened);
                return Ok(scanner);
            }
            before = after;
        }
        anyhow::ensure!(
            !has_met_install,
            "a mirror or a restore has not finished installing its changes; let it go on, or promote its copy"
        );
        anyhow::bail!(
            "the rules for versions and expiry, or the buckets' policies, change all the time; try again once they don't"
        )
    }

    /// Once the scan is open.
    fn add_header(&mut self) -> Result<()> {
        let registries = self.registries.clone().filter(|_| self.role == Role::Whole);
        self.archive.add_header(&Header { registries, ..self.job.header.clone() })
    }

    /// Lists and adds all that the scan gives, but for `repeats`. Returns its point.
    fn add_all(&mut self, changes: Changes, mut repeats: Option<Repeats>) -> Result<Option<String>> {
        self.add_header()?;
        let mut reading = tokio::spawn(read_batch(changes));
        loop {
            let (mut changes, batch) = wait(reading)??;
            if batch.is_empty() {
                return Ok(changes.point().map(String::from));
            }
            let mut stored = Entries::new();
            for change in batch {
                let line = Line::from(&change);
                if repeats.as_mut().map_or(Ok(false), |repeats| repeats.has(&line))? {
                    continue;
                }
                self.listing.add(&line)?;
                match change {
                    Change::Stored(record, value) => stored.push((record, value)),
                    Change::Deleted(_) => self.meter.count_deleted(),
                }
            }
            if stored.last().is_none_or(|(_, value)| value.is_some()) {
                reading = tokio::spawn(read_batch(changes));
                self.add_whole(stored)?;
            } else {
                stored
                    .into_iter()
                    .try_for_each(|(record, value)| self.add_scanned(record, value, changes.scanner()))?;
                reading = tokio::spawn(read_batch(changes));
            }
        }
    }

    /// Lists every key, and adds those that have changed. Returns the scan's point.
    fn compare(&mut self, scan: impl Fn() -> Scan, mut earlier: Listings) -> Result<Option<String>> {
        // A cursor comes only after a first entry, so that one's value can't be asked for later. It is left out only
        // if it is known not to be needed.
        let mut first = self.open(|| scan().limit(1))?;
        let mut entry = wait(first.next())?;
        let is_known = |record: &Record| record.order.is_none() && earlier.keys.is_next(&record.key, &record.version);
        if matches!(&entry, Some(Entry::Key(record, _)) if !is_known(record)) {
            first = self.open(|| with_values(scan()).limit(1))?;
            entry = wait(first.next())?;
        }
        self.add_header()?;
        let mut unwritten = Entries::new();
        if let Some(Entry::Key(record, value)) = entry
            && self.list(&record, &mut earlier)?
        {
            match value {
                Some(_) => unwritten.push((record, value)),
                None => self.add_scanned(record, value, &mut first)?,
            }
        }
        wait(collect(&mut first))?;
        let (mut next, mut point) = (first.cursor().map(String::from), first.point().map(String::from));
        let _kept_open = next.clone().map(|cursor| {
            let client = self.job.client.clone();
            AbortOnDropHandle::new(tokio::spawn(keep_open(move || client.resume(&cursor))))
        });
        self.add_whole(unwritten)?;
        while let Some(cursor) = next {
            let page = self.job.client.resume(&cursor).via(self.node).limit(PAGE_KEYS);
            let mut page = wait(page.modified_given())?;
            let records = wait(collect(&mut page))?;
            let runs = self.list_page(&records, &mut earlier)?;
            self.add_runs(&cursor, runs)?;
            (next, point) = (page.cursor().map(String::from), page.point().map(String::from));
        }
        self.list_deleted(None, &mut earlier).map(|()| point)
    }

    fn list_deleted(&mut self, before: Option<&str>, earlier: &mut Listings) -> Result<()> {
        while let Some(Line { key, .. }) = earlier.keys.next_before(before)? {
            self.listing.add(&Line::new(key, None))?;
            self.meter.count_deleted();
        }
        Ok(())
    }

    /// Says whether the key has changed.
    fn list(&mut self, record: &Record, earlier: &mut Listings) -> Result<bool> {
        self.list_deleted(Some(&record.key), earlier)?;
        let mut line = Line::from(record);
        let walk = if line.is_kept { &mut earlier.versions } else { &mut earlier.keys };
        let has_changed = walk.version_of(&line.key)? != line.version;
        line.is_change = has_changed && !line.is_kept;
        self.listing.add(&line).map(|()| has_changed)
    }

    fn list_page(&mut self, records: &Entries, earlier: &mut Listings) -> Result<Vec<Run>> {
        let (mut runs, mut follows_change) = (Vec::<Run>::new(), false);
        for (at, (record, _)) in records.iter().enumerate() {
            let changed = self.list(record, earlier)?;
            match runs.last_mut() {
                _ if !changed => {}
                Some(run) if follows_change && run.bytes + record.size <= RUN_BYTES => {
                    (run.keys, run.bytes) = (run.keys + 1, run.bytes + record.size);
                }
                _ => {
                    let skipped = records[..at].iter().rev().take_while(|it| is_among_versions(&it.0.key, &record.key));
                    runs.push(Run {
                        start: record.key.clone(),
                        skipped: skipped.count() as u64,
                        keys: 1,
                        bytes: record.size,
                    });
                }
            }
            follows_change = changed;
        }
        Ok(runs)
    }

    fn add_runs(&mut self, cursor: &str, runs: Vec<Run>) -> Result<()> {
        let (client, node) = (&self.job.client, self.node);
        let pages_of = |run: &Run| {
            let next = Some(client.resume(cursor).start(&run.start));
            let (mut pages, skipped) = (Pages { client: client.clone(), node: node.into(), next }, run.skipped);
            async move { pages.take(skipped, |scan| scan).await.map(|_| pages) }
        };
        let read_ahead = |run: Run| {
            let pages = (run.bytes <= MAX_VALUE_BYTES as u64).then(|| pages_of(&run));
            let read = async move {
                let Some(pages) = pages else { return Ok((run, None)) };
                let entries = pages.await?.take(run.keys, with_values).await?;
                Ok::<_, Error>((run, Some(entries)))
            };
            tokio::spawn(read)
        };
        let mut reads = stream::iter(runs).map(read_ahead).buffered(RUNS_AT_ONCE);
        while let Some(read) = wait(reads.next()) {
            let (run, entries) = read??;
            let moved = || format!("the scan no longer has {:?} where it listed it", run.start);
            let Some(entries) = entries else {
                let (record, value, mut scanner) = wait(wait(pages_of(&run))?.open_next())?.with_context(moved)?;
                ensure!(record.key == run.start, moved());
                self.add_scanned(record, value, &mut scanner)?;
                continue;
            };
            ensure!(entries.len() as u64 == run.keys && entries[0].0.key == run.start, moved());
            self.add_whole(entries)?;
        }
        Ok(())
    }

    fn add_whole(&mut self, entries: Entries) -> Result<()> {
        entries
            .into_iter()
            .try_for_each(|(record, value)| self.add(record, Value::Whole(value.context("a value is missing")?)))
    }

    /// A value that did not come with its record follows in the scan.
    fn add_scanned(&mut self, record: Record, value: Option<Bytes>, scanner: &mut Scanner) -> Result<()> {
        if let Some(value) = value {
            return self.add(record, Value::Whole(value));
        }
        let (key, value) =
            (record.key.clone(), Value::Streamed { size: record.size, source: &mut ScannedValue::new(scanner) });
        self.add(record, value).with_context(|| format!("at the value of {key:?}"))
    }

    fn add(&mut self, record: Record, value: Value) -> Result<()> {
        let size = record.size;
        let saved = Saved::of(record)?;
        self.archive.add(&saved, value)?;
        if saved.lineage.order.is_some() {
            self.meter.count_version(size)
        } else {
            self.meter.count(size)
        }
        Ok(())
    }
}
