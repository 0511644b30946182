//! Finds the keys that a pass has to copy. It reads no value.

use super::link::{Link, Site};
use crate::span::Span;
use anyhow::{Context, Result};
use oncekv_api::SINCE_NOW;
use oncekv_client::{Change, Changes, Record, Scan};
use oncekv_types::Item;

/// One step of a comparison lists this many keys at most, and ends early after this many differences, or bytes of theirs.
const STEP_KEYS: usize = 100_000;
const STEP_DIFFERENCES: usize = 20_000;
const STEP_BYTES: u64 = 256 << 20;

/// What a scan said of a key's value.
#[derive(Clone)]
pub struct Listed {
    pub version: String,
    pub size: u64,
    pub modified_unix_ms: u64,
    /// No earlier than it was written. A scan tells only its date, which a restore or a mirror has given it.
    pub written_unix_ms: u64,
}

impl Listed {
    fn of(record: Record) -> Result<(String, Self)> {
        let modified_unix_ms = crate::archive::unix_ms(&record)?;
        Ok((
            record.key,
            Self { version: record.version, size: record.size, modified_unix_ms, written_unix_ms: modified_unix_ms },
        ))
    }
}

impl From<&Item> for Listed {
    fn from(item: &Item) -> Self {
        Self {
            version: item.version.to_string(),
            size: item.size_bytes(),
            modified_unix_ms: item.modified_unix_ms,
            written_unix_ms: item.stamp().reached_at().0,
        }
    }
}

/// `None` once there are no more.
pub async fn next(site: &Site, changes: &mut Changes) -> Result<Option<(String, Option<Listed>)>> {
    Ok(match changes.next().await.context(site.name)? {
        Some(Change::Stored(record, _)) => Listed::of(record).map(|(key, listed)| Some((key, Some(listed))))?,
        Some(Change::Deleted(key)) => Some((key, None)),
        None => None,
    })
}

/// Why a key is looked at.
#[derive(Clone)]
pub enum Reason {
    /// The source's changes have this value for it, or a delete.
    Changed(Option<Listed>),
    /// By the time that it was read, it had changed again, and not for a later value.
    Overtaken,
    /// The pass with this number found it deleted, and has [held](super::holds) that back for long enough.
    Held(u64),
    /// The target's changes have this, and this worker didn't write it.
    Written(Option<Listed>),
    /// A comparison found these.
    Differs { source: Option<Listed>, target: Option<Listed> },
}

/// What a site no longer knows of the changes since a point.
#[derive(Clone, Copy, PartialEq)]
pub enum Forgotten {
    Nothing,
    Deletes,
    /// It may have lost writes too.
    All,
}

/// Those that the site still knows.
pub async fn changes(site: &Site, span: &Span, since: Option<&str>) -> Result<(Changes, Forgotten)> {
    changes_of(site, site.scan(span), since).await
}

pub async fn changes_of(site: &Site, scan: Scan, since: Option<&str>) -> Result<(Changes, Forgotten)> {
    let since_point = since.map(|point| scan.clone().read_ahead().since(point));
    let without_deletes = since.map(|point| scan.clone().read_ahead().since(point).may_miss_deletes());
    for (scan, forgotten) in [(since_point, Forgotten::Nothing), (without_deletes, Forgotten::Deletes)] {
        let Some(scan) = scan else { break };
        match scan.await {
            Err(error) if error.is_point_gone() => {}
            opened => return Ok((opened.context(site.name)?, forgotten)),
        }
    }
    Ok((scan.since(SINCE_NOW).await.context(site.name)?, Forgotten::All))
}

/// Skips the rest of the changes.
pub async fn point_after(site: &Site, mut changes: Changes) -> Result<String> {
    while changes.next().await.context(site.name)?.is_some() {}
    Ok(changes.point().context("a scan ended without a point")?.into())
}

pub async fn has_keys(site: &Site, scan: Scan) -> Result<bool> {
    Ok(next(site, &mut scan.limit(1).changes().await.context(site.name)?).await?.is_some())
}

pub async fn point_now(site: &Site, span: &Span) -> Result<String> {
    point_after(site, changes(site, span, None).await?.0).await
}

/// The span's first keys whose versions differ, and where to go on.
pub async fn differences(link: &Link, span: &Span) -> Result<(Vec<(String, Reason)>, Option<String>)> {
    let sites = [&link.source, &link.target];
    let open = |site: &'_ Site| crate::span::scan(span, &site.bulk, &site.prefix).changes();
    let mut scans = [open(sites[0]).await.context(sites[0].name)?, open(sites[1]).await.context(sites[1].name)?];
    let mut heads = [next(sites[0], &mut scans[0]).await?, next(sites[1], &mut scans[1]).await?];
    let (mut found, mut bytes) = (Vec::new(), 0);
    for listed in 0.. {
        let Some(key) = heads.iter().flatten().map(|(key, _)| key).min().cloned() else { break };
        if listed == STEP_KEYS || found.len() == STEP_DIFFERENCES || bytes >= STEP_BYTES {
            return Ok((found, Some(key)));
        }
        let mut values = [None, None];
        for side in 0..2 {
            if let Some((_, value)) = heads[side].take_if(|(head, _)| *head == key) {
                (values[side], heads[side]) = (value, next(sites[side], &mut scans[side]).await?);
            }
        }
        let [source, target] = values;
        if source.as_ref().map(|it| &it.version) != target.as_ref().map(|it| &it.version) {
            bytes += source.as_ref().map_or(0, |it| it.size);
            found.push((key, Reason::Differs { source, target }));
        }
    }
    Ok((found, None))
}
