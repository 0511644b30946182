//! Which nodes may vouch for a copy of a table.
//!
//! Nodes that are cut off don't hear who joins or is forgotten, so each copy names its own vouchers. The list follows the
//! members and their epochs in two changes. The first keeps the old list beside the new, and meanwhile a change must settle in
//! both. The second drops the old list, once it can no longer vouch for any copy that names it as current.
//!
//! A node that has long been silent [may leave](crate::silence) its place vacant. A change then needs no word from it.

use crate::{peers::Round, silence::Silence};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Error, NameHash, NodeId, NodeInfo, Scan, ScanEntry, Span, TableCopy, Voucher, Vouchers, node_key};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) type Nodes = BTreeSet<Voucher>;

/// So that two lists fit in a value's attributes. Any list is safe.
const MOST: usize = 150;

/// The nodes that this one has heard of, and itself.
pub(crate) async fn known(service: &dyn Service) -> Result<Vec<NodeInfo>, Error> {
    match service.call(Request::Routes(Span::prefix(node_key("")))).await? {
        Response::Routes { nodes, .. } => Ok(nodes),
        other => panic!("a request for routes was answered with {other:?}"),
    }
}

/// The names that the system range has a record of, as of now.
pub(crate) async fn members(service: &dyn Service) -> Result<Nodes, Error> {
    let scan = Scan::of(Span::prefix(node_key("")));
    match service.call(Request::List { scan, entries: u16::MAX.into(), room_bytes: None }).await? {
        Response::Page(page) => Ok(page.entries.iter().map(name_in).collect()),
        other => panic!("a listing was answered with {other:?}"),
    }
}

fn name_in(entry: &ScanEntry) -> Voucher {
    Voucher::named(NodeId::of(&entry.key().name()[node_key("").name().len()..]))
}

pub(crate) async fn metrics(service: &dyn Service) -> Result<Box<oncekv_service::NodeMetrics>, Error> {
    match service.call(Request::Metrics).await? {
        Response::Metrics(metrics) => Ok(metrics),
        other => panic!("a request for metrics was answered with {other:?}"),
    }
}

/// For a table that names none yet. `None` until some node has been recorded.
pub(crate) async fn first(service: &dyn Service, table: NameHash) -> Result<Option<Vouchers>, Error> {
    Ok(list(service, table, &Nodes::new(), None).await?.map(|current| Vouchers { current, former: None }))
}

/// Each member in the epoch that answers for it. A silent one stays in the epoch that `last` has, if any, unless its place is `given_up`.
async fn list(
    service: &dyn Service,
    table: NameHash,
    last: &Nodes,
    given_up: Option<Voucher>,
) -> Result<Option<Nodes>, Error> {
    let mut nodes = choose(members(service).await?);
    let round = Round::ask(service, table, Some(u64::MAX)).await?;
    // Those that are left must be able to vouch.
    let given_up = given_up.filter(|_| 2 * round.epochs().count() > nodes.len());
    let epochs =
        last.difference(&nodes).copied().filter(|it| Some(it.without_epoch()) != given_up).chain(round.epochs());
    let epochs = BTreeMap::from_iter(epochs.map(|voucher| (voucher.without_epoch(), voucher)));
    nodes = places(&nodes).map(|place| epochs.get(&place).copied().unwrap_or(place)).collect();
    Ok((!nodes.is_empty()).then_some(nodes))
}

/// What should replace the vouchers of this copy, if anything. It reads nothing while this node knows of no change, so each
/// node sees to it that its `own` epoch is listed.
pub(crate) async fn next(
    service: &dyn Service,
    copy: &TableCopy,
    own: Voucher,
    silence: &mut Silence,
) -> Result<Option<Vouchers>, Error> {
    let Some(Vouchers { current, former }) = copy.vouchers.clone() else { return first(service, copy.table).await };
    if former.is_some() {
        let members = members(service).await?;
        let round = Round::ask(service, copy.table, Some(u64::MAX)).await?;
        return Ok(round.outdates_all_before(copy, &members).then_some(Vouchers { current, former: None }));
    }
    let known = choose(known(service).await?.iter().map(|info| Voucher::named(info.id())).collect());
    let lacks_own = !current.contains(&own) && places(&current).any(|place| place == own.without_epoch());
    let given_up = silence.watch(service, copy.table, &current, own).await?;
    if places(&known).eq(places(&current)) && !lacks_own && given_up.is_none() {
        return Ok(None);
    }
    let next = list(service, copy.table, &current, given_up).await?.filter(|next| *next != current);
    Ok(next.map(|next| Vouchers { current: next, former: Some(current) }))
}

fn places(nodes: &Nodes) -> impl Iterator<Item = Voucher> {
    nodes.iter().copied().map(Voucher::without_epoch)
}

fn choose(nodes: Nodes) -> Nodes {
    nodes.into_iter().take(MOST).collect()
}
