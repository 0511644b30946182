//! Finds a [voucher](crate::vouchers) that has long been silent. Each node watches the one that follows it in the list.
//!
//! A node whose place is vacant can't vouch when it returns, until the system range has listed it again. So a place is given up
//! only where one more reboot would stop all changes.

use crate::{
    peers::{ROUND, Round},
    vouchers::{self, Nodes},
};
use oncekv_service::{Request, Service};
use oncekv_types::{Error, NameHash, Voucher};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Ranges go on through a reboot once the node has lost its votes, after 50 s. Tables must by then too.
const LONG: Duration = Duration::from_secs(40);

/// The place that it watches, and since when that has not answered while no voucher could be spared.
#[derive(Default)]
pub(crate) struct Silence(Option<(Voucher, Instant)>);

impl Silence {
    /// Call it every few seconds. It returns the place that should become vacant.
    pub async fn watch(
        &mut self,
        service: &dyn Service,
        table: NameHash,
        list: &Nodes,
        own: Voucher,
    ) -> Result<Option<Voucher>, Error> {
        let last = self.0.take();
        let others = list.range(own..).chain(list).filter(|it| !it.is_vacant()).map(|it| it.without_epoch());
        let Some(place) = others.into_iter().find(|&place| place != own.without_epoch()) else { return Ok(None) };
        let known = vouchers::known(service).await?;
        let Some(node) = known.iter().find(|it| Voucher::named(it.id()).without_epoch() == place) else {
            return Ok(None);
        };
        let question = service.call(Request::Table { node: node.id(), table, own: Some(u64::MAX) });
        if matches!(timeout(ROUND, question).await, Ok(Ok(_)))
            || vouchers::metrics(service).await?.apart_from.is_some_and(|names| names.contains(&node.name))
            || can_spare_one(list, &Round::ask(service, table, Some(u64::MAX)).await?)
        {
            return Ok(None);
        }
        let (_, since) = *self.0.insert(last.filter(|last| last.0 == place).unwrap_or((place, Instant::now())));
        Ok((since.elapsed() >= LONG).then_some(place))
    }
}

/// Whether a change would still settle with one answer fewer.
fn can_spare_one(list: &Nodes, round: &Round) -> bool {
    let answered = Nodes::from_iter(round.epochs());
    let counted = list.iter().filter(|it| it.is_vacant() || answered.contains(it)).count();
    2 * counted.saturating_sub(1) > list.len()
}
