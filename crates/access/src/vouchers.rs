//! Which nodes may vouch for a copy of a table.
//!
//! Nodes that are cut off don't hear who joins or is forgotten, so each copy names its own vouchers. The list follows the
//! cluster's members in two changes. The first keeps the old list beside the new, and meanwhile a change must settle in
//! both. The second drops the old list, once it can no longer vouch for any copy that names it as current.

use crate::peers::Round;
use oncekv_types::{Error, NodeId, Request, Response, Scan, ScanEntry, Service, Span, TableCopy, Vouchers, node_key};
use std::collections::BTreeSet;

pub(crate) type Nodes = BTreeSet<NodeId>;

/// So that two lists fit in a value's attributes. Any list is safe.
const MOST: usize = 150;

/// The nodes that this one has heard of, and itself.
pub(crate) async fn known(service: &dyn Service) -> Result<Nodes, Error> {
    match service.call(Request::Routes(Span::prefix(node_key("")))).await? {
        Response::Routes { nodes, .. } => Ok(nodes.iter().map(|node| node.id()).collect()),
        other => panic!("a request for routes was answered with {other:?}"),
    }
}

/// The nodes that the system range has a record of, as of now.
pub(crate) async fn members(service: &dyn Service) -> Result<Nodes, Error> {
    let prefix = node_key("");
    let scan = Scan { span: Span::prefix(prefix.clone()), folders: None };
    let id = |entry: &ScanEntry| match entry {
        ScanEntry::Item { key, .. } | ScanEntry::Folder(key) => NodeId::of(&key.name()[prefix.name().len()..]),
    };
    match service.call(Request::List { scan, entries: u16::MAX.into(), room_bytes: None }).await? {
        Response::Page(page) => Ok(page.entries.iter().map(id).collect()),
        other => panic!("a listing was answered with {other:?}"),
    }
}

/// For a table that names none yet. `None` until some node has been recorded.
pub(crate) async fn first(service: &dyn Service) -> Result<Option<Vouchers>, Error> {
    let current = choose(&members(service).await?);
    Ok((!current.is_empty()).then_some(Vouchers { current, former: None }))
}

/// What should replace the vouchers of this copy, if anything. It reads nothing while this node knows of no change.
pub(crate) async fn next(service: &dyn Service, copy: &TableCopy) -> Result<Option<Vouchers>, Error> {
    let Some(Vouchers { current, former }) = copy.vouchers.clone() else { return first(service).await };
    if former.is_some() {
        let members = members(service).await?;
        let round = Round::ask(service, copy.table, Some(u64::MAX)).await?;
        return Ok(round.outdates_all_before(copy, &members).then_some(Vouchers { current, former: None }));
    }
    if choose(&known(service).await?) == current {
        return Ok(None);
    }
    let next = first(service).await?.filter(|next| next.current != current);
    Ok(next.map(|next| Vouchers { former: Some(current), ..next }))
}

fn choose(nodes: &Nodes) -> Nodes {
    nodes.iter().copied().take(MOST).collect()
}
