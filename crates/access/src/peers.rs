//! Asks the nodes which copy of a table they have.
//!
//! A change settles only once more than half of the table's [vouchers](crate::vouchers) have it, and the leases from
//! before then have run out. So any half of them includes one that has it, and can vouch for a copy while the system
//! range can't.

use crate::vouchers::{self, Nodes};
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{
    Descriptor, Error, NameHash, NodeId, NodeInfo, Span, TableCopy, TableReport, Voucher, timeouts::LEASE_AT_MOST,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout_at};

/// The longest that a round of questions takes.
pub(crate) const ROUND: Duration = Duration::from_secs(1);
/// How long the other nodes get to answer, once more than half have.
const STRAGGLERS: Duration = Duration::from_millis(100);
const SETTLE_WITHIN: Duration = Duration::from_secs(7);
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// The answers of the nodes that have a copy.
pub(crate) struct Round {
    /// All that this node knows.
    asked: Nodes,
    reports: BTreeMap<NodeId, TableReport>,
}

impl Round {
    /// A node sends its copy if that is later than `own`, or if `own` is `None`.
    pub async fn ask(service: &dyn Service, table: NameHash, own: Option<u64>) -> Result<Self, Error> {
        let mut end = Instant::now() + ROUND;
        let asked = BTreeSet::from_iter(vouchers::known(service).await?.iter().map(NodeInfo::id));
        let ask = |&node| service.call(Request::Table { node, table, own }).map(move |answer| (node, answer));
        let mut answers: FuturesUnordered<_> = asked.iter().map(ask).collect();
        let mut reports = BTreeMap::new();
        while let Ok(Some((node, answer))) = timeout_at(end, answers.next()).await {
            if let Ok(Response::Table(report)) = answer {
                reports.insert(node, report);
            }
            if 2 * reports.len() > asked.len() {
                end = end.min(Instant::now() + STRAGGLERS);
            }
        }
        Ok(Self { asked: asked.into_iter().map(Voucher::named).collect(), reports })
    }

    /// The latest of the copies that were sent.
    pub fn newest(&self) -> Option<&TableCopy> {
        let copies = self.reports.values().filter_map(|report| report.copy.as_deref());
        copies.max_by_key(|copy| (copy.serial, copy.vouchers.is_some()))
    }

    /// Of the values that these nodes have stored lately.
    pub fn latest_date_unix_ms(&self) -> u64 {
        self.reports.values().filter_map(|report| report.process.as_ref()?.latest_date_unix_ms).max().unwrap_or(0)
    }

    /// The epochs that have answered.
    pub fn epochs(&self) -> impl Iterator<Item = Voucher> {
        self.reports.values().filter_map(|report| Some(report.process.as_ref()?.voucher))
    }

    /// Whether no later change can have settled, given that no answer had one.
    pub fn vouches_for(&self, copy: &TableCopy) -> bool {
        let vouchers = self.vouchers_of(copy);
        2 * vouchers.intersection(&self.having(0)).count() >= vouchers.len()
    }

    /// Nodes that are cut off may all have been forgotten since, and a change then settles without them. That can't happen
    /// while they have some range's majority. Without one they could serve no key anyway.
    pub async fn has_a_majority(&self, service: &dyn Service) -> Result<bool, Error> {
        let has_most_of = |range: &Descriptor| range.has_quorum(|node| self.reports.contains_key(&node));
        if ranges(service, Span::all()).await?.any(|range| has_most_of(&range)) {
            return Ok(true);
        }
        // A node that starts while placement is down knows only its own ranges. Each round asks one other for more.
        let turn = oncekv_runtime::random::<u32>() as usize % self.reports.len().max(1);
        let Some(&node) = self.reports.keys().nth(turn) else { return Ok(false) };
        match timeout_at(Instant::now() + ROUND, service.call(Request::Replicas { node })).await {
            Ok(Ok(Response::Replicas(replicas))) => Ok(replicas.iter().any(|replica| has_most_of(&replica.range))),
            _ => Ok(false),
        }
    }

    /// Whether no copy from before this one can be vouched for any more. `members` were read after it.
    pub fn outdates_all_before(&self, copy: &TableCopy, members: &Nodes) -> bool {
        let informed = self.having(copy.serial);
        let has_most_of =
            |nodes: &Nodes| 2 * nodes.iter().filter(|it| it.is_vacant() || informed.contains(it)).count() > nodes.len();
        let former = copy.vouchers.as_ref().and_then(|vouchers| vouchers.former.as_ref());
        let lists = || former.into_iter().chain([self.vouchers_of(copy)]);
        let is_given_up = |node: &Voucher| lists().all(|list| list.contains(&node.without_epoch()));
        // Where half of a list has been forgotten or has rebooted, it has no majority to give. Then every node that is left must answer.
        (has_most_of(self.vouchers_of(copy)) && former.is_none_or(has_most_of))
            || (!members.is_empty() && members.difference(&informed).all(is_given_up))
    }

    /// Whether no process can still hold a lease on a copy from before this one.
    fn has_informed_all(&self, copy: &TableCopy, members: &Nodes) -> bool {
        let informed = self.having(copy.serial);
        let former = copy.vouchers.as_ref().and_then(|vouchers| vouchers.former.as_ref());
        [&self.asked, members, self.vouchers_of(copy)].into_iter().chain(former).all(|nodes| nodes.is_subset(&informed))
            && self.has_informed_callers(copy)
    }

    /// Only one process answers under each name, and none that this node has not heard of.
    fn has_informed_callers(&self, copy: &TableCopy) -> bool {
        // Release 0.4.0 calls others, but doesn't say which process it is.
        let processes = self.reports.values().filter(|report| report.serial >= copy.serial);
        let Some(processes) = Option::<Vec<_>>::from_iter(processes.map(|report| report.process.as_ref())) else {
            return true;
        };
        let informed = BTreeSet::from_iter(processes.iter().map(|process| process.id));
        processes.iter().all(|process| process.callers.is_subset(&informed))
    }

    /// Those that have answered with this change or a later one, in both of the ways that a list may name them.
    fn having(&self, serial: u64) -> Nodes {
        let reports = self.reports.iter().filter(|(_, report)| report.serial >= serial);
        let by_epoch = reports.clone().filter_map(|(_, report)| Some(report.process.as_ref()?.voucher));
        reports.map(|(&node, _)| Voucher::named(node)).chain(by_epoch).collect()
    }

    /// A table that release 0.2.0 wrote names none, and that release counts the nodes that it knows.
    fn vouchers_of<'a>(&'a self, copy: &'a TableCopy) -> &'a Nodes {
        copy.vouchers.as_ref().map_or(&self.asked, |vouchers| &vouchers.current)
    }
}

/// As this node last heard of them.
pub(crate) async fn ranges(
    service: &dyn Service,
    span: Span,
) -> Result<impl Iterator<Item = Descriptor> + use<>, Error> {
    match service.call(Request::Routes(span)).await? {
        Response::Routes { routes, .. } => Ok(routes.into_iter().map(|route| route.range)),
        other => panic!("a request for routes was answered with {other:?}"),
    }
}

/// Returns once no node acts on a copy from before this one, and the writes that such copies allowed have ended.
pub(crate) async fn settle(service: &dyn Service, copy: &TableCopy) -> Result<(), Error> {
    let members = vouchers::members(service).await.map_err(|_| Error::OutcomeUnknown)?;
    let (give_up, mut leases_end) = (Instant::now() + SETTLE_WITHIN, None);
    while Instant::now() < give_up {
        if let Ok(round) = Round::ask(service, copy.table, Some(u64::MAX)).await
            && round.outdates_all_before(copy, &members)
        {
            let leases_end = *leases_end.get_or_insert(Instant::now() + LEASE_AT_MOST);
            let have_ended = round.has_informed_all(copy, &members) || Instant::now() >= leases_end;
            if have_ended && !round.reports.values().any(|report| report.finishing) {
                return Ok(());
            }
        }
        sleep(ASK_AGAIN).await;
    }
    Err(Error::OutcomeUnknown)
}
