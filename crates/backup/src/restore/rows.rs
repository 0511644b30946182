//! Makes rows of an archive's values, and stages them in batches.

use super::Job;
use crate::{
    archive::{Lineage, Saved, Value},
    chain::Place,
    site::Http,
    threads::{retrying_as, wait},
};
use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, future::try_join_all, stream};
use oncekv_api::{
    NULL_ID,
    copy::{MAX_BYTES, MAX_ROWS},
};
use oncekv_command::transfer::Meter;
use oncekv_copy::{Feed, ListedRow, Outcome, Site, StagedRow};
use oncekv_types::{
    Content, FirstWritten, GivenDate, Key, LATEST_UNIX_MS, MAX_VALUE_BYTES, Order, Row, Rules, Space, Span, Version,
};
use std::{io::Read, num::NonZeroU64, time::Instant};
use tokio::runtime::Handle;

/// A batch ends with the value that reaches either.
const BATCH_ROWS: usize = 4 * MAX_ROWS;
const BATCH_BYTES: u64 = (MAX_BYTES - MAX_VALUE_BYTES) as u64;
const REQUESTS_AT_ONCE: usize = 8;

pub type Batch<'a> = Vec<(Saved, Value<'a>)>;

/// Repeats a call of the engine after a failure that may pass.
pub fn persist<T, F: Future<Output = oncekv_copy::Result<T>>>(mut call: impl FnMut() -> F) -> Result<T> {
    retrying_as("trying again", || Ok(wait(call())?))
}

/// Hands over the archive's values in order. One that is streamed comes alone. After damage, those before it still come.
pub fn each_batch(job: &Job, place: Place, mut each: impl FnMut(Batch) -> Result<()>) -> Result<()> {
    let (mut batch, mut bytes) = (Batch::new(), 0);
    let read = job.each_value(place, |saved, value| {
        let streamed = match value {
            Value::Whole(whole) => {
                bytes += whole.len() as u64;
                batch.push((saved, Value::Whole(whole)));
                None
            }
            streamed => Some(vec![(saved, streamed)]),
        };
        if !batch.is_empty() && (streamed.is_some() || bytes >= BATCH_BYTES || batch.len() == BATCH_ROWS) {
            bytes = 0;
            each(std::mem::take(&mut batch))?;
        }
        streamed.map_or(Ok(()), &mut each)
    });
    let rest = if batch.is_empty() { Ok(()) } else { each(batch) };
    read.and(rest)
}

/// Its least key, and its greatest.
pub fn bounds_of(batch: &Batch) -> [String; 2] {
    let keys = || batch.iter().map(|(saved, _)| &saved.key);
    [keys().min(), keys().max()].map(|key| key.expect("no batch is empty").clone())
}

/// The keys before this one have had all their rows. Those that go on from a key with a zero byte come before its kept versions.
pub fn first_open(batch: &Batch) -> Key {
    Key::new(Space::User, bounds_of(batch)[1].split('\0').next().unwrap_or_default())
}

pub fn count(meter: &mut Meter, saved: &Saved, size: u64) {
    if saved.lineage.order.is_some() { meter.count_version(size) } else { meter.count(size) }
}

/// The rows of the span's keys, as they will be once all that is staged has been installed. They are in a scan's order.
pub fn each_row(feed: &Feed<Http>, span: &Span, mut each: impl FnMut(ListedRow) -> Result<()>) -> Result<()> {
    let mut rest = Some(span.with_histories());
    while let Some(left) = rest.filter(|rest| !rest.is_empty()) {
        let (rows, next) = persist(|| feed.rows(&left))?;
        // A bound with a zero byte lies between a key and its history.
        rows.into_iter().filter(|row| span.contains(&row.key)).try_for_each(&mut each)?;
        rest = next.map(|next| left.from(&next));
    }
    Ok(())
}

/// What a backup leaves to the cluster that gets its rows.
pub struct Maker {
    /// Those that will hold there.
    rules: Rules,
    /// They are the source's, with their serials.
    has_serials: bool,
    /// The cluster's time at that instant. Its rules go by it, and this machine's clock may be wrong.
    began: (u64, Instant),
}

/// A row, and the sizes of its value's parts if they don't fit among its attributes.
pub struct Made {
    pub staged: StagedRow,
    list: Vec<u8>,
}

impl Maker {
    pub fn new(site: &Site<Http>, rules: Rules, has_serials: bool) -> Result<Self> {
        Ok(Self { rules, has_serials, began: (persist(|| site.now_unix_ms())?, Instant::now()) })
    }

    pub fn make(&self, job: &Job, mut saved: Saved, size_bytes: u64) -> Result<Made> {
        let damaged = || format!("the version of {:?} in the backup is damaged", saved.key);
        let (key, version) = (Key::user(&saved.key)?, saved.version.parse::<Version>().with_context(damaged)?);
        let order = saved.lineage.order.as_deref().map(str::parse::<Order>).transpose().with_context(damaged)?;
        let id = saved.lineage.id.as_deref();
        let first_version =
            id.map_or(Ok(version), |id| id.trim_start_matches(NULL_ID).parse()).with_context(damaged)?;
        let is_named = id.is_some_and(|id| !id.starts_with(NULL_ID));
        let has_long_list = size_bytes > MAX_VALUE_BYTES as u64 || !saved.attributes_fit();
        let list = if has_long_list { saved.take_list(size_bytes) } else { Vec::new() };
        let (attributes, modified_unix_ms) =
            (saved.attributes.into_iter().collect(), saved.modified_unix_ms.min(LATEST_UNIX_MS));
        // A value names the rule if their dates would mislead.
        let rule_since = saved.lineage.rule_since_unix_ms.and_then(NonZeroU64::new);
        let given = GivenDate { rule_since, ..GivenDate::new(modified_unix_ms) };
        let first = FirstWritten::of(&attributes, given);
        let by_date = || self.rules.serial_for(&key, first);
        let rules = saved.lineage.serial.and_then(NonZeroU64::new).filter(|_| self.has_serials).or_else(by_date);
        let rules = rules.filter(|_| !saved.lineage.is_marker);
        let now_unix_ms = self.began.0 + self.began.1.elapsed().as_millis() as u64;
        let replaced_unix_ms = order.map(|_| replaced_at_source(job, &saved.lineage).unwrap_or(now_unix_ms));
        let expire = self.rules.rule(&key).and_then(|rule| rule.expire);
        let spared_unix_ms = expire.zip(first).and_then(|(expire, first)| expire.last_spared_unix_ms(first));
        // The key's other versions may get that date too.
        let shares_date = saved.is_modified_shared || spared_unix_ms.is_some();
        let modified_unix_ms = spared_unix_ms.unwrap_or(modified_unix_ms);
        let row = Row {
            version,
            first_version,
            is_named,
            size_bytes,
            modified_unix_ms,
            shares_date,
            replaced_unix_ms,
            rules,
            attributes,
        };
        Ok(Made { staged: StagedRow { key, order, row: Some(row), content: None }, list })
    }
}

/// Only a standby keeps that time. Otherwise `for` counts from the restore.
pub fn replaced_at_source(job: &Job, lineage: &Lineage) -> Option<u64> {
    lineage.replaced_unix_ms.filter(|_| job.options.standby)
}

/// Each key's rows keep their order, so that each is encoded against the one before.
pub fn stage(feed: &Feed<Http>, rows: Vec<(Made, Value)>) -> Result<()> {
    let mut small = Vec::new();
    for (Made { mut staged, list }, value) in rows {
        match value {
            Value::Streamed { source, .. } => stage_large(feed, &staged, &list, source)?,
            Value::Whole(bytes) if !list.is_empty() => stage_large(feed, &staged, &list, &mut &bytes[..])?,
            Value::Whole(bytes) => {
                let is_marker = staged.order.is_some_and(|order| order.is_marker);
                staged.content = (!is_marker).then(|| Content::whole(oncekv_types::Value::new(bytes)));
                small.push(staged);
            }
        }
    }
    stage_all(feed, &small)
}

/// For at most a batch's bytes.
pub fn stage_all(feed: &Feed<Http>, rows: &[StagedRow]) -> Result<()> {
    let (mut shares, mut rest) = (Vec::new(), rows);
    while !rest.is_empty() {
        let least = rows.len().div_ceil(REQUESTS_AT_ONCE).min(rest.len());
        let (share, later) =
            rest.split_at(least + rest[least..].iter().take_while(|it| it.key == rest[least - 1].key).count());
        (rest, ()) = (later, shares.push(share));
    }
    let stage = async |share: &[StagedRow]| {
        let mut outcomes = Vec::new();
        for request in share.chunks(MAX_ROWS) {
            outcomes.extend(feed.stage(request).await?);
        }
        Ok(outcomes)
    };
    let outcomes = persist(|| try_join_all(shares.iter().map(|share| stage(share))))?;
    rows.iter().zip(outcomes.concat()).try_for_each(|(row, outcome)| check_staged(row, outcome))
}

/// `source` can be read only once, so it makes one attempt.
fn stage_large(feed: &Feed<Http>, row: &StagedRow, list: &[u8], source: &mut dyn Read) -> Result<()> {
    let ((sender, mut receiver), runtime) = (tokio::sync::mpsc::channel(2), Handle::current());
    let (chunks, parts) = (stream::poll_fn(move |context| receiver.poll_recv(context)), list.len() / size_of::<u64>());
    let outcome = std::thread::scope(|scope| {
        let staging = scope.spawn(|| runtime.block_on(feed.stage_large(row, parts as u32, chunks.boxed())));
        let read = oncekv_command::stream::send_chunks(&mut list.chain(source), sender);
        let outcome = staging.join().expect("it does not panic");
        anyhow::Ok(read.map(|()| outcome)??)
    });
    check_staged(row, outcome.with_context(|| format!("stopped at {:?}", row.key.name()))?)
}

pub fn check_staged(row: &StagedRow, outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Staged => Ok(()),
        Outcome::NoSpace => bail!("stopped at {:?}, as the store is out of space", row.key.name()),
        Outcome::LacksValue | Outcome::LacksBase => bail!("the cluster has lost a version of {:?}", row.key.name()),
    }
}
