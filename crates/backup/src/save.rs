//! Saves a span of keys into one archive, as of one point in the commit order.
//!
//! Changes come from a scan since the earlier archive's point. Without one, they are found by comparing every key's version with
//! the earlier backup's. Their values are then read through the cursor of the scan that listed them, and so belong to the
//! same point. Neither way trusts a clock. Kept versions are always compared, since their erasure is no change that a scan gives.

use crate::{
    archive::{self, Ending, Header, Listed, Saved, Summary, Value},
    earlier::{Earlier, unless_gone},
    history::is_among_versions,
    listing::{self, Line, Listings},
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

/// What is the same for all the archives of a backup.
pub struct Job {
    pub client: Client,
    pub header: Header,
    pub earlier: Option<Backup>,
    /// The time of the archives' own files. Two attempts that find the same keys write the same bytes, up to the summary.
    pub began: SystemTime,
    /// How often the nodes had ended scans for their space by then.
    pub scans_ended_before: u64,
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

    /// As one archive. Each attempt reads the buckets and access keys, so they are of its own time.
    pub fn save_all(&self, out: &mut dyn Write) -> Result<Summary> {
        let from = now();
        let header = Header { registries: self.registries()?, ..self.header.clone() };
        Ok(self.save(&header, from, &Span::default(), "", out)?.0.summary)
    }

    /// Reads through the node with that URL, if there is one. Also gives the archive's listing.
    pub fn save_part(&self, span: &Span, node: &str, out: &mut dyn Write) -> Result<(Ending, Spool)> {
        self.save(&self.header, now(), span, node, &mut crate::pack::packer(out, self.compresses.into()))
    }

    /// That of the earlier backup's archive for just these keys.
    pub fn earlier_point(&self, span: &Span) -> Option<&str> {
        let earlier = self.earlier.as_ref()?;
        let (archive, _) = earlier.archives_within(span).pop()?;
        earlier.point(archive).filter(|_| earlier.spans[archive] == *span)
    }

    fn save(
        &self,
        header: &Header,
        from: String,
        span: &Span,
        node: &str,
        out: &mut dyn Write,
    ) -> Result<(Ending, Spool)> {
        let (archive, listing) = (archive::Writer::new(out, header, self.began)?, listing::Writer::new()?);
        let mut saver =
            Saver { client: &self.client, node, archive, listing, meter: self.meter.sibling(), opened: None };
        let scan = || crate::span::scan(span, &self.client, &self.header.prefix).via(node);
        let has_versions = wait(self.client.has_format(oncekv_types::Format::FIFTH))?;
        let (point, listed) =
            self.add_keys(&mut saver, span, || if has_versions { scan().versions() } else { scan() })?;
        let to = saver.opened.expect("a scan was opened");
        saver.archive.finish(saver.listing, Summary { totals: saver.meter.finish(), from, to }, point, listed)
    }

    /// Returns the scan's point.
    fn add_keys(&self, saver: &mut Saver, span: &Span, scan: impl Fn() -> Scan) -> Result<(Option<String>, Listed)> {
        let since = self.earlier_point(span).map(|point| unless_gone(saver.open(with_values(scan()).since(point))));
        Ok(match (since.transpose()?.flatten(), &self.earlier) {
            (Some(changes), _) => (saver.add_all(changes)?, Listed::Changes),
            (None, Some(backup)) => {
                let earlier =
                    Earlier { client: &self.client, prefix: &self.header.prefix, backup, lacks_deletes: false.into() };
                let point = saver
                    .compare(scan, Listings { keys: earlier.walk(span)?, versions: backup.walk_versions(span)? })?;
                (point, if earlier.lacks_deletes.get() { Listed::AllButDeletes } else { Listed::All })
            }
            (None, None) => {
                let everything = saver.open(with_values(scan()).changes())?;
                (saver.add_all(everything)?, Listed::All)
            }
        })
    }
}

struct Saver<'a> {
    client: &'a Client,
    node: &'a str,
    archive: archive::Writer<'a>,
    listing: listing::Writer,
    meter: Meter,
    /// Just after the scan began.
    opened: Option<String>,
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
    fn open<T>(&mut self, scan: impl IntoFuture<Output = Result<T, Error>>) -> Result<T> {
        let scanner = wait(scan)?;
        self.opened = Some(now());
        Ok(scanner)
    }

    /// Lists and adds all that the scan gives. Returns its point.
    fn add_all(&mut self, changes: Changes) -> Result<Option<String>> {
        let mut reading = tokio::spawn(read_batch(changes));
        loop {
            let (mut changes, batch) = wait(reading)??;
            if batch.is_empty() {
                return Ok(changes.point().map(String::from));
            }
            let mut stored = Entries::new();
            for change in batch {
                self.listing.add(&Line::from(&change))?;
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
        let mut first = self.open(scan().limit(1))?;
        let mut entry = wait(first.next())?;
        let is_known = |record: &Record| record.order.is_none() && earlier.keys.is_next(&record.key, &record.version);
        if matches!(&entry, Some(Entry::Key(record, _)) if !is_known(record)) {
            first = self.open(with_values(scan()).limit(1))?;
            entry = wait(first.next())?;
        }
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
            let client = self.client.clone();
            AbortOnDropHandle::new(tokio::spawn(keep_open(move || client.resume(&cursor))))
        });
        self.add_whole(unwritten)?;
        while let Some(cursor) = next {
            let mut page = wait(self.client.resume(&cursor).via(self.node).limit(PAGE_KEYS))?;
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
        let line = Line::from(record);
        self.listing.add(&line)?;
        let walk = if line.is_kept { &mut earlier.versions } else { &mut earlier.keys };
        Ok(walk.version_of(&line.key)? != line.version)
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
        let (client, node) = (self.client, self.node);
        let scan = |run: &Run| {
            let (client, node, Run { skipped, keys, .. }) = (client.clone(), node.to_owned(), run);
            let (mut scan, skipped, keys) = (client.resume(cursor).via(&node).start(&run.start), *skipped, *keys);
            async move {
                if skipped > 0 {
                    let mut before = scan.limit(skipped).await?;
                    collect(&mut before).await?;
                    scan = client.resume(before.cursor().unwrap_or_default()).via(&node);
                }
                with_values(scan.limit(keys)).await
            }
        };
        let read_ahead = |run: Run| {
            let scan = (run.bytes <= MAX_VALUE_BYTES as u64).then(|| scan(&run));
            let read = async move {
                let Some(scan) = scan else { return Ok((run, None)) };
                Ok::<_, Error>((run, Some(collect(&mut scan.await?).await?)))
            };
            tokio::spawn(read)
        };
        let mut reads = stream::iter(runs).map(read_ahead).buffered(RUNS_AT_ONCE);
        while let Some(read) = wait(reads.next()) {
            let (run, entries) = read??;
            let moved = || format!("the scan no longer has {:?} where it listed it", run.start);
            let Some(entries) = entries else {
                let mut scanner = wait(scan(&run))?;
                let Some(Entry::Key(record, value)) = wait(scanner.next())? else { anyhow::bail!(moved()) };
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
        let mut saved = Saved::of(record)?;
        if matches!(value, Value::Streamed { .. }) && saved.lineage.order.is_none() {
            saved.lineage.is_followed = match wait(self.client.versions(&saved.key)) {
                Err(Error::Refused { status: 400 | 409, .. }) => false,
                versions => versions?.iter().any(|version| version.order.is_some()),
            };
        }
        self.archive.add(&saved, value)?;
        if saved.lineage.order.is_some() {
            self.meter.count_version(size)
        } else {
            self.meter.count(size)
        }
        Ok(())
    }
}
