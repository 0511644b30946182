//! Looks for large values that lack pieces, for `verify` and `recover`.

use super::Map;
use crate::connect::Cluster;
use futures_util::{StreamExt, stream};
use oncekv_client::{Error, Method};
use oncekv_large::{Audit, AuditStep};
use oncekv_types::{BUNDLES, Key, Space, Span};
use std::time::Duration;

/// Enough to sit out an election, or a node's restart.
const ATTEMPTS: usize = 6;
const PAUSE: Duration = Duration::from_secs(1);
const RANGES_AT_ONCE: usize = 16;

pub const LOST_PIECES: &str = "this large value has lost pieces, and can't be read; put it again, or delete it";

/// Adds the keys in `span` to `broken`. Returns where the pieces of all its large values lie, perhaps with repeats.
pub async fn find_broken(cluster: &Cluster, span: &Span, broken: &mut Vec<Key>) -> Result<Vec<Span>, Error> {
    let span = span.intersection(&Span::prefix(Key::new(Space::User, "")));
    let (mut rest, mut failures) = ((!span.is_empty()).then(|| Audit::of(span)), 0);
    let mut pieces = Vec::new();
    while let Some(audit) = &rest {
        match cluster.client.call_json::<AuditStep>(Method::POST, "/v1/maintenance/audit", Some(audit)).await {
            Ok(step) => {
                broken.extend(step.broken);
                pieces.extend(step.pieces.unwrap_or_else(|| vec![Span::prefix(Key::new(Space::Internal, BUNDLES))]));
                (rest, failures) = (step.rest, 0);
            }
            Err(error) if failures + 1 == ATTEMPTS => return Err(error),
            Err(_) => {
                failures += 1;
                tokio::time::sleep(PAUSE).await;
            }
        }
    }
    Ok(pieces)
}

/// Walks all keys, until a range fails.
pub async fn find_all_broken(cluster: &Cluster, mut found: impl FnMut(Key)) -> anyhow::Result<()> {
    let spans = Map::fetch(cluster, Span::all()).await?.pieces(&Span::all());
    let look = async |span| {
        let mut broken = Vec::new();
        (find_broken(cluster, &span, &mut broken).await, broken)
    };
    let mut looks = stream::iter(spans).map(look).buffer_unordered(RANGES_AT_ONCE);
    while let Some((looked, broken)) = looks.next().await {
        broken.into_iter().for_each(&mut found);
        looked?;
    }
    Ok(())
}
