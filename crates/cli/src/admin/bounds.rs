//! The range bounds that keep deleted keys' names. A range begins with as much of a key's name as tells it from the key
//! before.

use super::Map;
use crate::connect::Cluster;
use anyhow::Result;
use futures_util::{StreamExt, stream};
use oncekv_service::{Request, Response};
use oncekv_types::{Bound, Key, Space, Span};
use std::{
    collections::{BTreeMap, BTreeSet},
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

pub struct Bounds<'a> {
    pub cluster: &'a Cluster,
    /// Only those count that have this, or a part of it.
    pub prefix: &'a str,
    /// Before format 5, one goes only if its two ranges merge by themselves.
    pub can_move: bool,
}

impl Bounds<'_> {
    async fn names(&self) -> Result<BTreeMap<Key, String>> {
        let routes = Map::fetch(self.cluster, Span::all()).await?.routes;
        let named = routes
            .into_iter()
            .filter_map(|route| Some((route.range.span.start.clone(), name_in(&route.range.span.start)?)));
        let counts = |name: &String| name.starts_with(self.prefix) || self.prefix.starts_with(name);
        Ok(named.filter(|(_, name)| counts(name)).collect())
    }

    /// Those that no live key begins with. One that can't be looked up counts too. Looking takes each a step on its way out.
    async fn left(&self, bounds: BTreeMap<Key, String>) -> BTreeMap<Key, String> {
        let if_left = async |(bound, name): (Key, String)| {
            self.is_left(&bound, &name).await.unwrap_or(true).then_some((bound, name))
        };
        stream::iter(bounds).map(if_left).buffered(LOOKUPS_AT_ONCE).filter_map(async |left| left).collect().await
    }

    async fn is_left(&self, bound: &Key, name: &str) -> Result<bool> {
        if !self.can_move {
            return Ok(self.cluster.client.scan(name).limit(1).await?.next().await?.is_none());
        }
        let found = self.cluster.maintain(Request::TrimRange(bound.clone())).await?;
        if found == Response::Bound(Bound::Empty) {
            self.cluster.maintain(Request::AbsorbRange(bound.clone())).await?;
        }
        Ok(!matches!(found, Response::Bound(Bound::Gone | Bound::InUse)))
    }

    pub async fn of_deleted_keys(&self) -> Result<BTreeSet<String>> {
        Ok(self.left(self.names().await?).await.into_values().collect())
    }

    /// Goes on for as long as they keep going. Says whether all went that it began with.
    pub async fn remove(&self) -> Result<bool> {
        let (mut left, mut changed) = (self.left(self.names().await?).await, Instant::now());
        while !left.is_empty() && changed.elapsed() < MERGES_WITHIN {
            tokio::time::sleep(POLL_EVERY).await;
            let count = left.len();
            if self.can_move {
                left = self.left(left).await;
            } else {
                // Reading a key would keep its range warm.
                let names = self.names().await?;
                left.retain(|bound, _| names.contains_key(bound));
            }
            if left.len() < count {
                changed = Instant::now();
            }
        }
        Ok(left.is_empty())
    }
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
