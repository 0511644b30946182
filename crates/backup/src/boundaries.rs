//! The sizes of an S3 object's parts, where they are too irregular for its attributes.
//!
//! A node of release 0.2 leaves them out of a scan, and any node may have served it.

use crate::threads::wait;
use anyhow::{Result, ensure};
use oncekv_api::PART_SIZES;
use oncekv_client::{Client, Entry, Error, MAX_VALUE_BYTES, Record};
use oncekv_types::Format;

/// `record` must come from a scan with values and attributes.
pub fn unlisted(client: &Client, record: &Record) -> Result<Option<Vec<u64>>> {
    let attribute = |name| record.attributes.as_ref()?.get(name);
    let has_several = attribute("s3-etag").and_then(|etag| etag.rsplit_once('-')?.1.parse::<u32>().ok()) > Some(1);
    if record.parts.is_some()
        || !has_several
        || attribute(PART_SIZES).is_some()
        || record.size <= MAX_VALUE_BYTES as u64
    {
        return Ok(record.parts.clone());
    }
    let status = wait(client.status())?;
    // Then it has none, as after a copy that kept only its ETag.
    if status.formats().active >= Format::THIRD {
        return Ok(None);
    }
    let (upgraded, old): (Vec<_>, Vec<_>) = status
        .nodes
        .iter()
        .filter(|node| node.up)
        .partition(|node| node.metrics.release.newest_format >= Format::THIRD);
    for node in upgraded.iter().take(3) {
        if let Some(parts) = wait(ask(client, &node.http_url, record))? {
            return Ok(Some(parts));
        }
    }
    ensure!(
        old.is_empty(),
        "{} runs release 0.2, which doesn't tell the parts of {:?}; upgrade it first, or use that release's command",
        old[0].name,
        record.key
    );
    Ok(None)
}

async fn ask(client: &Client, node: &str, of: &Record) -> Result<Option<Vec<u64>>, Error> {
    let scan = client.scan(&of.key).end(&format!("{}\0", of.key)).streamed_values().attributes().via(node);
    match scan.await?.next().await? {
        Some(Entry::Key(record, _)) if record.version == of.version => Ok(record.parts),
        _ => Ok(None),
    }
}
