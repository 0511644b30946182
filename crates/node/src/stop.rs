//! A clean stop: the node hands over its ranges, finishes its requests, and takes a last checkpoint, so that the
//! index of a stopped node has all that it applied. Replicas that share a range with a crashed node park, so that a
//! reboot won't make them wait for it.

use crate::{
    env::Env,
    replicas::{Replicas, steer},
};
use oncekv_types::Moment;
use std::time::Duration;

const STOP_WITHIN: Duration = Duration::from_secs(5);
/// The last part of that time, kept for the replicas to park in.
const PARK_WITHIN: Duration = Duration::from_secs(1);

pub struct Stop {
    deadline: Moment,
    has_parked: bool,
    last_checkpoint: Option<u64>,
}

impl Stop {
    pub fn begin(env: &mut Env) -> Self {
        env.peers.begin_stop();
        Self { deadline: env.now.moment + STOP_WITHIN, has_parked: false, last_checkpoint: None }
    }

    /// Call each tick.
    pub fn is_finished(&mut self, replicas: &mut Replicas, env: &mut Env, has_requests: bool) -> bool {
        let leading = replicas.iter().any(|it| it.group().is_leader() && steer::successor(it, env).is_some());
        let is_idle = !leading && env.peers.leave() && !has_requests;
        if !self.has_parked && (is_idle || env.now.moment + PARK_WITHIN >= self.deadline) {
            self.has_parked = true;
            steer::park(replicas, env);
        }
        let checkpointed = is_idle
            && *self.last_checkpoint.get_or_insert_with(|| env.store.request_checkpoint()) <= env.store.checkpointed();
        (checkpointed && !replicas.iter().any(|it| it.group().is_parking())) || env.now.moment >= self.deadline
    }
}
