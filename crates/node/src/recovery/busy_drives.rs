//! Has a peer read what would wait long for one of this node's drives.
//!
//! Clients ask a range's leader, so gets fall unevenly on its replicas, and a drive takes only about 120 a second. A round
//! trip costs far less than a seek. A peer whose own drive is about as busy declines, so no read is made twice for that.

use super::ValueRepair;
use crate::{
    env::Late,
    task::{Served, survive},
};
use futures_util::{FutureExt, future::select};
use oncekv_storage::{Located, Reading};
use oncekv_types::Value;
use oncekv_wire::{Op, Reply};
use std::{pin::pin, time::Duration};

/// Several times what a drive takes for a blob, even beside a write.
const TIME_FOR_A_READ: Duration = Duration::from_millis(50);
const LEAST_PATIENCE: Duration = Duration::from_millis(200);
/// For a page of a scan, which has many blobs but few seeks.
const MOST_PATIENCE: Duration = Duration::from_secs(1);

fn patience(reads: usize) -> Duration {
    (LEAST_PATIENCE + TIME_FOR_A_READ * reads as u32).min(MOST_PATIENCE)
}

impl ValueRepair {
    /// All of the blobs, from a peer for whose drives at most so many reads wait. They are of one range.
    pub async fn fetch_unless_busy(&self, wanted: &[Located], most_ahead: u32) -> Served<Option<Vec<Option<Value>>>> {
        for node in self.lenders_in_turn(&wanted[0]) {
            if !self.cx.env(|env| env.peers.is_prompt(node)) {
                continue;
            }
            let op = Op::FetchUnlessBusy(wanted.iter().map(|it| (it.key.clone(), it.version)).collect(), most_ahead);
            let deadline = self.cx.now() + patience(most_ahead as usize) + TIME_FOR_A_READ * wanted.len() as u32;
            if let Some(Reply::Values(values)) = survive(self.cx.call(node, op, deadline).await)?
                && values
                    .iter()
                    .map(|it| it.as_ref().map(Value::fingerprint))
                    .eq(wanted.iter().map(|it| Some(it.fingerprint)))
            {
                return Ok(Some(values));
            }
        }
        Ok(None)
    }

    /// For a read that has just begun. While it takes far too long, as on a drive that hangs or is dying, peers are asked too.
    pub(super) async fn read_hedged(
        &self,
        reading: Reading,
        wanted: &[Located],
    ) -> Served<Result<Vec<Option<Value>>, Late>> {
        let ahead = self.cx.env(|env| env.store.reads_ahead_of(wanted)).unwrap_or(0);
        let from_peers = async {
            loop {
                self.cx.sleep(patience(ahead as usize + wanted.len())).await;
                let waiting = self.cx.env(|env| env.store.reads_ahead_of(wanted)).unwrap_or(0);
                if let Some(values) = self.fetch_unless_busy(wanted, waiting.div_ceil(2)).await? {
                    return Ok(Ok(values));
                }
            }
        };
        select(pin!(self.cx.values_unless_late(reading).map(Ok)), pin!(from_peers)).await.factor_first().0
    }
}
