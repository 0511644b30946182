//! Looks for large values that lack pieces, for `verify` and `recover`.

use super::Map;
use crate::connect::Cluster;
use anyhow::ensure;
use futures_util::{StreamExt, stream};
use oncekv_client::{Client, Entry, Error, MAX_VALUE_BYTES, Method, Record};
use oncekv_large::{Audit, AuditStep};
use oncekv_types::{Key, Space, Span};
use std::time::Duration;

/// Enough to sit out an election, or a node's restart.
const ATTEMPTS: usize = 6;
const PAUSE: Duration = Duration::from_secs(1);
const RANGES_AT_ONCE: usize = 16;
const READS_AT_ONCE: usize = 16;

pub const LOST_PIECES: &str = "this large value has lost pieces, and can't be read; put it again, or delete it";

/// Adds the keys in `span` to `broken`. False if the node is of a release that can't look.
pub async fn find_broken(cluster: &Cluster, span: &Span, broken: &mut Vec<Key>) -> Result<bool, Error> {
    let span = span.intersection(&Span::prefix(Key::new(Space::User, "")));
    let (mut rest, mut failures) = ((!span.is_empty()).then(|| Audit::of(span)), 0);
    while let Some(audit) = &rest {
        match cluster.client.call_json::<AuditStep>(Method::POST, "/v1/maintenance/audit", Some(audit)).await {
            Ok(step) => {
                broken.extend(step.broken);
                (rest, failures) = (step.rest, 0);
            }
            Err(Error::Refused { status: 404, .. }) => return Ok(false),
            Err(error) if failures + 1 == ATTEMPTS => return Err(error),
            Err(_) => {
                failures += 1;
                tokio::time::sleep(PAUSE).await;
            }
        }
    }
    Ok(true)
}

/// Walks all keys, until a range fails.
pub async fn find_all_broken(cluster: &Cluster, mut found: impl FnMut(Key)) -> anyhow::Result<()> {
    let spans = Map::fetch(cluster, Span::all()).await?.pieces(&Span::all());
    let look = async |span| {
        let mut broken = Vec::new();
        (find_broken(cluster, &span, &mut broken).await, broken)
    };
    let mut looks = stream::iter(spans).map(look).buffer_unordered(RANGES_AT_ONCE);
    while let Some((could_look, broken)) = looks.next().await {
        broken.into_iter().for_each(&mut found);
        ensure!(could_look?, "the asked node is of an earlier release");
    }
    Ok(())
}

/// For a node that can't look: reads each value with this prefix that may be in pieces. Gives those that it couldn't.
pub async fn find_unreadable(client: &Client, prefix: &str) -> Result<Vec<(String, Error)>, Error> {
    // All are listed first, since an open scan keeps replaced values on the disks.
    let (mut listing, mut keys) = (client.scan(prefix).attributes().await?, Vec::new());
    while let Some(Entry::Key(record, _)) = listing.next().await? {
        if may_be_in_pieces(&record) {
            keys.push(record.key);
        }
    }
    let failure = async |key: String| read_through(client, &key).await.err().map(|error| (key, error));
    Ok(stream::iter(keys).map(failure).buffered(READS_AT_ONCE).filter_map(async |it| it).collect().await)
}

/// An object that was sent in parts has their number in its ETag.
fn may_be_in_pieces(record: &Record) -> bool {
    let etag = record.attributes.as_ref().and_then(|attributes| attributes.get("s3-etag"));
    record.size > MAX_VALUE_BYTES as u64 || etag.is_some_and(|etag| etag.contains('-'))
}

async fn read_through(client: &Client, key: &str) -> Result<(), Error> {
    let Some(mut download) = client.download(key).await? else { return Ok(()) };
    while download.next_bytes().await?.is_some() {}
    Ok(())
}
