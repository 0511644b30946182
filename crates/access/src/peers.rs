//! Asks every node which copy of a table it has.
//!
//! A change settles only once more than half of the nodes have it, and the leases from before then have run out. So
//! any half of them includes one that has it, and can vouch for a copy while the system range can't.

use crate::copy::LEASE;
use futures_util::{StreamExt, stream::FuturesUnordered};
use oncekv_types::{Error, Key, NameHash, Request, Response, Service, Space, Span, TableReport};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

/// The longest that a round of questions takes.
pub(crate) const ROUND: Duration = Duration::from_secs(1);
/// How long the other nodes get to answer, once more than half have.
const STRAGGLERS: Duration = Duration::from_millis(100);
/// A lease, on a clock that runs a tenth slower than ours.
const LEASE_AT_MOST: Duration = LEASE.saturating_add(Duration::from_millis(300));
const SETTLE_WITHIN: Duration = Duration::from_secs(7);
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// The answers of the nodes that have a copy.
pub(crate) struct Round {
    nodes: usize,
    pub reports: Vec<TableReport>,
}

impl Round {
    /// A node sends its copy if that is later than `own`, or if `own` is `None`.
    pub async fn ask(service: &dyn Service, table: NameHash, own: Option<u64>) -> Result<Self, Error> {
        let mut end = Instant::now() + ROUND;
        let nodes = match service.call(Request::Routes(Span::prefix(Key::new(Space::System, "")))).await? {
            Response::Routes { nodes, .. } => nodes,
            other => panic!("a request for routes was answered with {other:?}"),
        };
        let mut answers: FuturesUnordered<_> =
            nodes.iter().map(|node| service.call(Request::Table { node: node.id(), table, own })).collect();
        let mut round = Self { nodes: nodes.len(), reports: Vec::new() };
        while let Ok(Some(answer)) = timeout_at(end, answers.next()).await {
            if let Ok(Response::Table(report)) = answer {
                round.reports.push(report);
            }
            if 2 * round.reports.len() > round.nodes {
                end = end.min(Instant::now() + STRAGGLERS);
            }
        }
        Ok(round)
    }

    pub fn has_half(&self) -> bool {
        2 * self.reports.len() >= self.nodes.max(1)
    }
}

/// Returns once no node acts on a copy from before change `serial`, and the writes that such copies allowed have ended.
pub(crate) async fn settle(service: &dyn Service, table: NameHash, serial: u64) -> Result<(), Error> {
    let (give_up, mut leases_end) = (Instant::now() + SETTLE_WITHIN, None);
    while Instant::now() < give_up {
        if let Ok(Round { nodes, reports }) = Round::ask(service, table, Some(u64::MAX)).await {
            let informed = reports.iter().filter(|report| report.serial >= serial).count();
            if 2 * informed > nodes {
                let leases_end = *leases_end.get_or_insert(Instant::now() + LEASE_AT_MOST);
                if (informed == nodes || Instant::now() >= leases_end) && !reports.iter().any(|it| it.finishing) {
                    return Ok(());
                }
            }
        }
        sleep(ASK_AGAIN).await;
    }
    Err(Error::OutcomeUnknown)
}
