//! Asks the cluster whether it can read a row's value. A row outlives the bytes that a dead drive or `recover` has taken.
//!
//! Invariant: a row that is equal to the backup's counts as restored only if its value can be read.

use crate::{restore::persist, site::Http, threads::wait};
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use oncekv_client::{Client, ClusterStatus, Entry, Record, Scan};
use oncekv_command::output::warn;
use oncekv_copy::Site;
use oncekv_types::{Format, Key, Order, REPLICAS};

const ROWS_AT_ONCE: usize = 16;
const PAGE_ROWS: usize = 4096;

#[derive(Clone)]
pub struct Probe {
    pub site: Site<Http>,
    pub format: Format,
}

pub fn row_of(record: &Record) -> Result<(Key, Option<Order>)> {
    Ok((Key::user(&record.key)?, record.order.as_deref().map(str::parse).transpose()?))
}

/// The count of unreadable values takes two rounds of repair. Until then it shows only in as many nodes as a value has replicas.
pub fn may_have_any(status: &ClusterStatus) -> bool {
    let nodes = Vec::from_iter(status.nodes.iter().filter(|node| node.replicas > 0));
    let lacking = nodes
        .iter()
        .filter(|node| !node.up || node.metrics.disk.missing_values > 0 || node.metrics.disk.has_unreachable_values());
    status.unreadable_values() > 0 || lacking.count() >= nodes.len().clamp(1, REPLICAS)
}

/// If the cluster may have any unreadable values, names those among the scan's keys and versions, and counts them.
pub fn name_unreadable(client: &Client, site: &Site<Http>, scan: Scan) -> Result<u64> {
    let status = wait(client.status())?;
    let probe = Probe { site: site.clone(), format: status.formats().active };
    let (mut rest, mut count) = (may_have_any(&status).then(|| scan.clone()), 0);
    // No scan would stay open while large values are read.
    while let Some(page) = rest.take() {
        let (mut scanner, mut records) = (wait(page.versions())?, Vec::<Record>::new());
        while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
            if records.len() >= PAGE_ROWS && is_page_start(&record, &records[records.len() - 1].key) {
                rest = Some(scan.clone().start(&record.key));
                break;
            }
            records.push(record);
        }
        drop(scanner);
        count += probe.name(&Vec::from_iter(&records))?.len() as u64;
    }
    Ok(count)
}

/// Whether a scan of versions from this record's key has just the rows from the record on, given the key of the one before.
pub fn is_page_start(record: &Record, before: &str) -> bool {
    *record.key > *before && !record.key.contains('\0')
}

impl Probe {
    /// Names the records whose values can't be read, and gives them.
    pub fn name<'a>(&self, records: &[&'a Record]) -> Result<Vec<&'a Record>> {
        let rows: Vec<_> = records.iter().copied().map(row_of).try_collect()?;
        let found = Vec::from_iter(self.unreadable(&rows)?.into_iter().map(|at| records[at]));
        for Record { key, version, order, .. } in &found {
            let what = if order.is_some() { "kept version" } else { "value" };
            warn(format_args!("No replica has an intact copy of the {what} {version} of {key:?}"));
        }
        Ok(found)
    }

    /// A node of release 0.7.0 can't tell.
    pub async fn can_read(&self, (key, order): &(Key, Option<Order>)) -> oncekv_copy::Result<bool> {
        let is_marker = order.is_some_and(|order| order.is_marker);
        Ok(is_marker || self.format < Format::EIGHTH || self.site.can_read(key, *order).await?)
    }

    /// The indexes of the rows whose values can't be read.
    pub fn unreadable(&self, rows: &[(Key, Option<Order>)]) -> Result<Vec<usize>> {
        let answers = || stream::iter(rows).map(|row| self.can_read(row)).buffered(ROWS_AT_ONCE).try_collect();
        let answers: Vec<bool> = persist(answers)?;
        Ok(answers.into_iter().positions(|can_read| !can_read).collect())
    }
}
