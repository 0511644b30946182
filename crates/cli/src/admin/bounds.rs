//! The range bounds that keep deleted keys' names. A range begins with as much of a key's name as tells it from the key
//! before, and only a merge removes that.

use super::Map;
use crate::connect::Cluster;
use anyhow::Result;
use futures_util::{StreamExt, stream};
use oncekv_types::{Key, Space, Span};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

const LOOKUPS_AT_ONCE: usize = 16;
/// Small neighbours have gone cold, stayed so for the half minute that placement asks, and merged by then.
const MERGES_WITHIN: Duration = Duration::from_secs(45);
const POLL_EVERY: Duration = Duration::from_millis(500);

/// The part of a client's key that is in this bound.
fn name_in(bound: &Key) -> Option<String> {
    let name = if bound.is_in(Space::User) { bound.name().into_owned() } else { oncekv_s3::object_in_bound(bound)? };
    Some(name).filter(|name| !name.is_empty())
}

async fn names(cluster: &Cluster) -> Result<BTreeSet<String>> {
    let routes = Map::fetch(cluster, Span::all()).await?.routes;
    Ok(routes.iter().filter_map(|route| name_in(&route.range.span.start)).collect())
}

/// Those that no live key begins with. One that can't be looked up counts too.
pub async fn of_deleted_keys(cluster: &Cluster) -> Result<BTreeSet<String>> {
    let if_left = async |name: String| {
        let has_key = async { anyhow::Ok(cluster.client.scan(&name).limit(1).await?.next().await?.is_some()) };
        (!has_key.await.unwrap_or(false)).then_some(name)
    };
    let lookups = stream::iter(names(cluster).await?).map(if_left).buffered(LOOKUPS_AT_ONCE);
    Ok(lookups.filter_map(async |left| left).collect().await)
}

/// Waits for as long as such bounds keep going. It reads no key meanwhile, which would keep its range warm.
pub async fn await_merges(cluster: &Cluster) -> Result<()> {
    let (mut left, mut changed) = (of_deleted_keys(cluster).await?, Instant::now());
    while !left.is_empty() && changed.elapsed() < MERGES_WITHIN {
        tokio::time::sleep(POLL_EVERY).await;
        let now = &left & &names(cluster).await?;
        if now != left {
            (left, changed) = (now, Instant::now());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_among_uploads_and_parts_has_its_objects_name() {
        let name = |bound| name_in(&Key::new(Space::Internal, bound));
        assert_eq!(name("s3/part/docs/cv.pdf\x0019a/00004").as_deref(), Some("docs/cv.pdf"));
        assert_eq!(name("s3/upload/docs/c").as_deref(), Some("docs/c"));
        assert_eq!([name("s3/part/"), name("s3/u"), name("large/0b/")], [None, None, None]);
    }
}
