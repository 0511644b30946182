//! A clean stop: the node hands over its ranges, finishes its requests, and takes a last checkpoint, so that the
//! index of a stopped node has all that it applied. Replicas that share a range with a crashed node park, so that a
//! reboot won't make them wait for it.

use crate::{
    env::Env,
    replicas::{Replicas, steer},
};
use oncekv_types::Moment;
use std::{mem::replace, ops::Range, time::Duration};

const STOP_WITHIN: Duration = Duration::from_secs(5);
/// Replicas park once the peers have heard of the stop, and while there is still time.
const PARKING: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(4);

pub struct Stop {
    began: Moment,
    has_parked: bool,
    is_overdue: bool,
    last_checkpoint: Option<u64>,
}

impl Stop {
    pub fn begin(env: &mut Env) -> Self {
        env.peers.begin_stop();
        Self { began: env.now.moment, has_parked: false, is_overdue: false, last_checkpoint: None }
    }

    /// Call each tick.
    pub fn is_finished(&mut self, replicas: &mut Replicas, env: &mut Env, has_requests: bool) -> bool {
        let leading = replicas.iter().any(|it| it.group().is_leader() && steer::successor(it, env).is_some());
        let is_idle = !leading && env.peers.leave() && !has_requests;
        let elapsed = env.now.moment - self.began;
        let is_time = elapsed >= PARKING.start && (is_idle || elapsed >= PARKING.end);
        let is_parking = steer::park(replicas, env, is_time);
        // From now on requests for those ranges can only wait.
        self.has_parked |= is_time && is_parking;
        // A request may wait for a peer that stops too, and so outlast the stop.
        if elapsed >= PARKING.end && self.last_checkpoint.is_none() && !replace(&mut self.is_overdue, true) {
            env.store.request_checkpoint();
        }
        let checkpointed = (is_idle || self.has_parked)
            && !is_parking
            && *self.last_checkpoint.get_or_insert_with(|| env.store.request_checkpoint()) <= env.store.checkpointed();
        checkpointed || elapsed >= STOP_WITHIN
    }
}
