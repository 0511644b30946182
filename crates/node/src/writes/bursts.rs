//! Keeps a large blob from holding up the small saves that share its disks, before its write is proposed.
//!
//! A range's large blobs begin no faster than its leader's disk has room for. And where one would take that disk long, each voter
//! first writes it in pieces. The entry then travels without it. Nothing depends on either, so any step may fail or be left out.

use super::pace::awaited;
use crate::{
    cx::Cx,
    env::Env,
    shipping::Feeds,
    task::{Fail, Served, Shared, survive},
};
use futures_util::{
    FutureExt, StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use oncekv_storage::Room;
use oncekv_types::{ClusterTime, Moment, RangeId, Value, Version};
use oncekv_wire::Op;
use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

/// A longer line is no burst but a load, which the scheduler shares out.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const WRITTEN_WITHIN: Duration = Duration::from_secs(1);
/// For a file to be made. Any longer, and the entry might come first.
const ROOM_WITHIN: Duration = Duration::from_millis(40);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(2);
/// A later call is refused. It may be from before a purge of that very value.
const ARRIVES_WITHIN: Duration = Duration::from_secs(2);

pub struct Bursts {
    cx: Cx,
    feeds: Arc<Shared<Feeds>>,
    /// When each range's next large blob may begin.
    next_at: Shared<BTreeMap<RangeId, Moment>>,
}

impl Bursts {
    pub fn new(cx: Cx, feeds: Arc<Shared<Feeds>>) -> Self {
        Self { cx, feeds, next_at: Shared::default() }
    }

    /// Takes the blob's turn, and says how far off that is. `None` for one that should be proposed at once.
    pub fn take_turn(&self, range: RangeId, blob: &Value) -> Option<Duration> {
        let spacing =
            self.cx.env(|env| env.store.burst_spacing(blob.size_bytes()).filter(|_| !env.peers.own().backlogged))?;
        let now = self.cx.now();
        self.next_at.with(|all| {
            all.retain(|_, next_at| now < *next_at);
            let next_at = all.entry(range).or_insert(now);
            let wait = Some(*next_at - now).filter(|&wait| wait < LONGEST_WAIT)?;
            *next_at = *next_at + spacing.min(LONGEST_WAIT);
            Some(wait)
        })
    }

    /// Ends once all voters have the blob, or the last has had as long again as a majority took.
    pub async fn prepare(&self, wait: Duration, range: RangeId, version: Version, blob: Value) -> Served<()> {
        let cx = &self.cx;
        if !wait.is_zero() {
            cx.sleep_exactly(wait).await;
        }
        let (voters, began, sent) = cx.with(|replicas, env| {
            let pays = env.store.is_worth_pieces(blob.size_bytes());
            (Vec::from_iter(awaited(replicas, env, range).filter(|_| pays)), env.now.moment, env.clock.time())
        });
        let ask = |&node| {
            let op = Op::WriteAhead { version, blob: blob.clone(), sent };
            cx.call(node, op, began + WRITTEN_WITHIN).map(move |answer| (node, answer))
        };
        let (mut answers, mut deadline) = (FuturesUnordered::from_iter(voters.iter().map(ask)), began + WRITTEN_WITHIN);
        while let Either::Left((Some((node, answer)), _)) =
            select(answers.next(), pin!(cx.sleep_exactly(deadline - cx.now()))).await
        {
            if survive(answer)?.is_some() && node != cx.env(|env| env.id) {
                self.feeds.with(|feeds| feeds.note_kept(node, version, blob.size_bytes()));
            }
            if 2 * answers.len() < voters.len() {
                deadline = deadline.min(cx.now() + (cx.now() - began));
            }
        }
        Ok(())
    }
}

/// Serves [`Op::WriteAhead`].
pub async fn write_ahead(cx: &Cx, version: Version, blob: Value, sent: ClusterTime) -> Served<()> {
    let begin = |env: &mut Env| {
        let age = Duration::from_millis(env.clock.time().0.abs_diff(sent.0));
        let is_timely = env.clock.is_settled() && age < ARRIVES_WITHIN;
        is_timely.then(|| env.store.write_ahead(version, &blob, 2 * ARRIVES_WITHIN))
    };
    let deadline = cx.now() + ROOM_WITHIN;
    while cx.env(begin) == Some(Room::Soon) && cx.now() < deadline {
        cx.sleep_exactly(LOOK_AGAIN_AFTER).await;
    }
    let written = async {
        while cx.env(|env| env.store.is_writing_ahead(version)) {
            cx.news().await;
        }
    };
    cx.unless_stalled(written).await?;
    cx.env(|env| env.store.ahead(version).map(drop)).ok_or(Fail::Lost)
}
