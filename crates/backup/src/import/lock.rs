//! Makes the bucket a copy of its source, so that no client writes to it meanwhile.
//!
//! Invariant: an import goes on only in a bucket whose rows all come from imports of the same source.

use super::plan::is_imported;
use crate::{
    restore::{BACKUPS, each_row, persist},
    site::Http,
};
use anyhow::{Result, bail, ensure};
use oncekv_api::copy::CopySettings;
use oncekv_copy::{Feed, Site, Standing};
use oncekv_types::{BucketRules, Versioning};
use serde_json::json;

const HAS_OTHERS: &str = "the bucket has objects that are not from this source, or has changed since their import; \
                          choose a new one with --into";

const MARK: &str = "an import of ";

/// What `status` calls the copy's source, and the mark of each of its seals.
pub fn mark(source_url: &str) -> String {
    format!("{MARK}{source_url}")
}

pub fn is_mark(text: &str) -> bool {
    text.starts_with(MARK)
}

pub fn lock(site: &Site<Http>, mark: &str) -> Result<Feed<Http>> {
    let is_ours = |standing: &Standing| match standing {
        Standing::Standby { mark: Some(own) } | Standing::Unchanged { mark: own } => own == mark,
        other => *other == Standing::Empty,
    };
    match persist(|| site.settings())?.copy_of {
        Some(source) => ensure!(source == mark, "the bucket is locked as a copy, by {source}"),
        // The lock would stop the clients of a bucket that is in use.
        None => ensure!(is_ours(&persist(|| site.standing())?), HAS_OTHERS),
    }
    let (feed, standing) = persist(|| Feed::begin(site, mark, Some(BACKUPS)))?;
    // An import may have been killed before its first seal, or `recover` may have undone writes.
    let mut may_go_on = standing == Standing::Standby { mark: None };
    if may_go_on {
        each_row(&feed, &site.span(), |own| {
            may_go_on &= is_imported(&own.row);
            Ok(())
        })?;
    }
    if !may_go_on && !is_ours(&standing) {
        // A client has written just before the lock.
        persist(|| feed.promote())?;
        bail!(HAS_OTHERS);
    }
    Ok(feed)
}

/// Adds the bucket if it is missing, and the source's versioning unless it keeps as much already.
pub fn add_bucket(settings: &mut CopySettings, name: &str, versioning: Option<Versioning>, now_unix_ms: u64) {
    settings.inherits_here = true;
    let bucket = settings.buckets.entry(name.into()).or_insert_with(|| json!({ "created_unix_ms": now_unix_ms }));
    let (Some(versioning), Some(created_unix_ms)) = (versioning, bucket["created_unix_ms"].as_u64()) else { return };
    bucket["has_rules"] = true.into();
    let rules = &mut settings.rules.entry(format!("{name}/")).or_default().bucket;
    // An earlier bucket of this name may have left its own.
    rules.take_if(|rules| rules.created_unix_ms != created_unix_ms);
    let rules = rules.get_or_insert(BucketRules { created_unix_ms, ..BucketRules::default() });
    if rules.versioning != Some(Versioning::Enabled) {
        rules.versioning = Some(versioning);
    }
}
