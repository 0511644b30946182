//! A clean stop: the node hands over its ranges, finishes its requests, and takes a last checkpoint, so that the
//! index of a stopped node has all that it applied.

use crate::{
    env::Env,
    replicas::{Replicas, steer},
};
use oncekv_types::Moment;
use std::time::Duration;

const STOP_WITHIN: Duration = Duration::from_secs(5);

pub struct Stop {
    deadline: Moment,
    last_checkpoint: Option<u64>,
}

impl Stop {
    pub fn begin(env: &mut Env) -> Self {
        env.peers.begin_stop();
        Self { deadline: env.now.moment + STOP_WITHIN, last_checkpoint: None }
    }

    /// Call each tick.
    pub fn is_finished(&mut self, replicas: &Replicas, env: &mut Env, has_requests: bool) -> bool {
        let leading = replicas.iter().any(|it| it.group().is_leader() && steer::successor(it, env).is_some());
        let checkpointed = !leading
            && !has_requests
            && *self.last_checkpoint.get_or_insert_with(|| env.store.request_checkpoint()) <= env.store.checkpointed();
        checkpointed || env.now.moment >= self.deadline
    }
}
