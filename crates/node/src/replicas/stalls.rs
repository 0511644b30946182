//! Hands over what this node leads as soon as its disk stalls, while other disks work.
//!
//! Only [some writes](super::outrun) commit without the leader's disk, and the others take over by themselves only after 1.5 s.
//! The leader then can't apply the writes that were under way, so it [asks](super::fates) how they ended.

use super::{steer, table::Replicas};
use crate::{TICK, env::Env};
use oncekv_replication::Surroundings;
use oncekv_types::{Moment, NodeId, RangeId};
use oncekv_wire::Op;
use std::time::Duration;

/// A capped disk makes a batch wait for up to 100 ms.
const LEAST_STALL: Duration = Duration::from_millis(120);
/// A disk that is busy or slow has stalled only once a batch has taken this many times as long as they usually do.
const UNUSUAL_BY: u32 = 4;
const AVERAGED_BATCHES: u32 = 8;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Stalls {
    usual: Duration,
    /// As a surge begins, each batch is longer than the last.
    last: Duration,
    /// As the last batch ended. Committed entries then always wait for the disk, and prove nothing.
    was_saturated: bool,
    /// When the batch began that other disks have been seen to outrun, and when it last handed over for that.
    proven: Option<(Moment, Moment)>,
}

impl Stalls {
    pub fn on_batch(&mut self, took: Duration, is_saturated: bool) {
        // One stall must not hide the next.
        self.usual = (self.usual * (AVERAGED_BATCHES - 1) + took.min(self.patience())) / AVERAGED_BATCHES;
        (self.last, self.was_saturated) = (took, is_saturated);
    }

    fn patience(&self) -> Duration {
        LEAST_STALL.max(UNUSUAL_BY * self.usual.max(self.last))
    }

    /// When a batch will count as stalled, if no tick comes sooner.
    pub fn wake_at(&self, env: &Env) -> Option<Moment> {
        let stalls_at = env.store.waiting_since()? + self.patience();
        Some(stalls_at).filter(|&at| env.now.moment < at && at - env.now.moment < TICK)
    }

    /// Call it in each turn. `lacks_commits` says whether committed entries wait for this disk outside the replicas' logs.
    pub fn hand_over_if_stalled(
        &mut self,
        replicas: &mut Replicas,
        env: &mut Env,
        lacks_commits: impl Fn(&Replicas) -> bool,
    ) {
        let now = env.now.moment;
        let Some(since) = env.store.waiting_since().filter(|&since| now - since >= self.patience()) else { return };
        let is_due = match self.proven.filter(|&(batch, _)| batch == since) {
            Some((_, handed_over_at)) => now - handed_over_at >= TRY_AGAIN_AFTER,
            None => {
                replicas.iter().any(|it| it.group().is_outrun()) || (!self.was_saturated && lacks_commits(replicas))
            }
        };
        if is_due {
            env.peers.note_backlogged(env.id);
            env.waiters.on_news();
            if self.proven.replace((since, now)).is_none_or(|(batch, _)| batch != since) {
                // Placement will order other ranges handed to a node that leads none, sooner than a pong would warn of it.
                let peers = Vec::from_iter(env.peers.iter().map(|(node, _)| node).filter(|&it| env.peers.is_up(it)));
                peers.into_iter().for_each(|node| _ = env.call(node, Op::Backlogged));
            }
            let led = replicas.iter().filter(|replica| replica.group().is_leader());
            // No save waits for the system range, and its next leader would have to learn the whole cluster again.
            let ranges = Vec::from_iter(led.map(|replica| replica.range().id).filter(|&id| id != RangeId::SYSTEM));
            for range in ranges {
                replicas.at(range).group.urge_successor();
                replicas.touch(range);
                steer::hand_over_without_disk(replicas, env, range);
            }
        }
    }
}

/// A hand-over to that node would hold up its range's writes for as long as the stall lasts.
pub fn on_peer_stalled(replicas: &mut Replicas, env: &mut Env, node: NodeId) {
    env.peers.note_backlogged(node);
    replicas.iter_mut().for_each(|replica| replica.group.abort_handover_to(node));
}
