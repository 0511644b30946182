//! Names the peers that clients should go round, so that each of them need not lose a request to find out.

use super::Replicas;
use crate::env::Env;
use bytes::Bytes;
use std::collections::BTreeSet;

/// The list goes into a header, and proxies take only so much. Names that don't fit are left out.
const MOST_BYTES: usize = 512;

/// The names of the voters that are missed in a range which has a majority without them, with commas between. So a node
/// that is cut off itself names none.
pub fn names(replicas: &Replicas, env: &Env) -> Bytes {
    let missed = Vec::from_iter(env.peers.missed());
    if missed.is_empty() {
        return Bytes::new();
    }
    let ranges = replicas.iter().map(|replica| replica.range());
    let working = ranges.filter(|range| range.has_quorum(|node| !missed.contains(&node) && !env.peers.is_quiet(node)));
    let named = BTreeSet::from_iter(working.flat_map(|range| range.voters()).filter(|node| missed.contains(node)));
    let mut list = String::new();
    for info in named.into_iter().filter_map(|node| env.peers.info(node)) {
        if list.len() + info.name.len() < MOST_BYTES {
            list.extend([if list.is_empty() { "" } else { "," }, &info.name]);
        }
    }
    list.into()
}
