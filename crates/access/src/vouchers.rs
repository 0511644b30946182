//! Which nodes may vouch for a copy of a table.
//!
//! Nodes that are cut off don't hear who joins or is forgotten, so each copy names its own vouchers. The list follows the
//! cluster's members in two changes. The first keeps the old list beside the new, and meanwhile a change must settle in
//! both. The second drops the old list, once it can no longer vouch for any copy that names it as current.

use crate::peers::Round;
use oncekv_types::{
    Error, Format, NodeId, NodeInfo, PageSize, Request, Response, Scan, ScanEntry, Service, Span, TableCopy, Voucher,
    Vouchers, format, node_key,
};
use std::collections::BTreeSet;

pub(crate) type Nodes = BTreeSet<Voucher>;

/// So that two lists fit in a value's attributes. Any list is safe.
const MOST: usize = 150;
const PAGE_BYTES: u32 = 64 << 10;

/// The nodes that this one has heard of, and itself.
pub(crate) async fn known(service: &dyn Service) -> Result<Vec<NodeInfo>, Error> {
    match service.call(Request::Routes(Span::prefix(node_key("")))).await? {
        Response::Routes { nodes, .. } => Ok(nodes),
        other => panic!("a request for routes was answered with {other:?}"),
    }
}

/// The names that the system range has a record of, as of now.
pub(crate) async fn members(service: &dyn Service) -> Result<Nodes, Error> {
    let scan = Scan { span: Span::prefix(node_key("")), folders: None };
    match service.call(Request::List { scan, entries: u16::MAX.into(), room_bytes: None }).await? {
        Response::Page(page) => Ok(page.entries.iter().map(name_in).collect()),
        other => panic!("a listing was answered with {other:?}"),
    }
}

/// The folders and addresses in those records.
async fn folders(service: &dyn Service) -> Result<Nodes, Error> {
    let page = PageSize { entries: PageSize::MAX_ENTRIES, values: true, room_bytes: PAGE_BYTES };
    let scan = Scan { span: Span::prefix(node_key("")), folders: None };
    let (mut request, mut found) = (Some(Request::Scan { scan, page }), Nodes::new());
    while let Some(next) = request {
        let Response::Page(answer) = service.call(next).await? else { panic!("a scan was answered with no page") };
        found.extend(answer.entries.iter().map(|entry| folder_in(entry).unwrap_or_else(|| name_in(entry))));
        request = answer.cursor.map(|cursor| Request::NextPage { cursor, page });
    }
    Ok(found)
}

fn name_in(entry: &ScanEntry) -> Voucher {
    Voucher::named(NodeId::of(&entry.key().name()[node_key("").name().len()..]))
}

/// `None` for a record of format 1.
fn folder_in(entry: &ScanEntry) -> Option<Voucher> {
    let ScanEntry::Item { value: Some(value), .. } = entry else { return None };
    format::decode(value.bytes()).ok().map(|info| Voucher::of(&info))
}

async fn lists_folders(service: &dyn Service) -> Result<bool, Error> {
    match service.call(Request::Metrics).await? {
        Response::Metrics(metrics) => Ok(metrics.formats.active >= Format::FIFTH),
        other => panic!("a request for metrics was answered with {other:?}"),
    }
}

/// For a table that names none yet. `None` until some node has been recorded.
pub(crate) async fn first(service: &dyn Service) -> Result<Option<Vouchers>, Error> {
    let current =
        choose(if lists_folders(service).await? { folders(service).await? } else { members(service).await? });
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
    let known = known(service).await?;
    let is_listed_by = |voucher: fn(&NodeInfo) -> Voucher| choose(known.iter().map(voucher).collect()) == current;
    if is_listed_by(Voucher::of) || (is_listed_by(|info| Voucher::named(info.id())) && !lists_folders(service).await?) {
        return Ok(None);
    }
    let next = first(service).await?.filter(|next| next.current != current);
    Ok(next.map(|next| Vouchers { former: Some(current), ..next }))
}

fn choose(nodes: Nodes) -> Nodes {
    nodes.into_iter().take(MOST).collect()
}
