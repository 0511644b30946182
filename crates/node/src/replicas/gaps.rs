//! While the store knows that it has lost synced batches, every replica starts with a gap, and says so to its members.
//! That ends once all have got back what they may have lost. A replica that the disk has lost altogether has its gap
//! in its own ballot, whenever it is made again.

use super::table::Replicas;
use crate::env::{Env, OutOfDoubt};
use oncekv_replication::Surroundings;
use oncekv_types::{BootId, NodeId};
use oncekv_wire::Judgement;

/// A minute. The first comes sooner, once the members have had time to answer.
const COMPLAIN_EVERY_TICKS: u64 = 600;
const COMPLAIN_FIRST_AT_TICK: u64 = 30;

impl Replicas {
    /// The disk has gone back along with its witness. The node ends before it sends anything more.
    pub fn note_gone_back(&self, env: &mut Env) {
        env.store.writable(self.custody).note_gone_back();
    }

    /// What a peer has heard of this disk, in answer to the process `asker`.
    pub fn on_judgement(&mut self, env: &mut Env, from: NodeId, asker: BootId, judgement: Option<Judgement>) {
        let answers_question = asker == env.peers.boot() && env.peers.progress.awaits(from);
        let Some(judgement) = judgement else {
            // Release 0.4.0 remembers nothing, and passes over the question.
            if answers_question {
                env.peers.progress.on_answer(from, None);
            }
            return;
        };
        let Judgement { epoch, later_batch, has_later_epoch, .. } = judgement;
        if epoch == env.store.epoch() {
            if has_later_epoch || later_batch > Some(env.store.synced_batch()) {
                self.note_gone_back(env);
            }
            return;
        }
        if !answers_question {
            return;
        }
        env.peers.progress.on_answer(from, judgement.number);
        if !env.peers.progress.is_proved_old(judgement, env.store.epoch()) {
            return;
        }
        if !env.store.has_lost_batches() {
            let peer = env.peers.info(from).map(|info| &info.name);
            tracing::warn!(peer, "a peer has heard this disk further on, so it is an old copy of itself");
            env.store.writable(self.custody).note_lost_batches();
            env.peers.progress.note_loss(env.store.writable(self.custody));
        }
        self.iter_mut().for_each(|replica| replica.group.note_old_disk());
    }
}

fn out_of_doubt(replicas: &Replicas) -> OutOfDoubt {
    match replicas.iter().filter(|replica| !replica.group.is_in_doubt()).count() {
        0 => OutOfDoubt::None,
        clear if clear < replicas.iter().len() => OutOfDoubt::Some,
        _ if replicas.iter().any(|replica| replica.group.rests_on_its_disk()) => OutOfDoubt::All,
        _ => OutOfDoubt::AllAtTheirFloors,
    }
}

pub(super) fn tick(replicas: &Replicas, env: &mut Env) {
    if env.store.has_lost_batches() && !replicas.iter().any(|replica| replica.group.has_gap()) {
        env.store.writable(replicas.custody).forget_lost_batches();
    }
    // In this order, so that no checkpoint has a disk that lacks nothing, but still asks about the epoch in which it did.
    env.tick_progress(|| out_of_doubt(replicas));
    if env.peers.tick() % COMPLAIN_EVERY_TICKS != COMPLAIN_FIRST_AT_TICK {
        return;
    }
    let ranges = replicas.iter().filter(|replica| replica.group.may_have_lost_commits()).count();
    if ranges > 0 {
        tracing::error!(
            ranges,
            "most replicas of these ranges are on empty or old disks, or have lost synced entries, so acknowledged \
             writes may be gone. They serve nothing until one of the real disks is back, or you accept that; preview `oncekv recover`"
        );
    }
}
