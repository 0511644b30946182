//! Whether a node has caught up since its start. Until then the next node must not be stopped, and an orchestrator learns that
//! only from readiness.

use crate::{
    env::Env,
    replicas::{Replica, Replicas},
};
use oncekv_types::{Moment, Route};
use std::time::Duration;

/// Once one range's leader has been heard, so have all that are up by this much later.
const LEADERS_HEARD_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub enum Start {
    #[default]
    Alone,
    CatchingUp {
        since: Moment,
    },
    /// For good. A busy cluster's nodes would otherwise all leave their balancer in turn.
    Over,
}

impl Start {
    /// It waits for nothing that only an operator can bring: a range's lost majority, or room.
    pub fn is_catching_up(&mut self, replicas: &Replicas, env: &Env, reaches_a_leader: bool) -> bool {
        if reaches_a_leader && matches!(self, Self::Alone) {
            *self = Self::CatchingUp { since: env.now.moment };
        }
        if let Self::CatchingUp { since } = *self
            && reaches_a_leader
        {
            let is_early = env.now.moment - since < LEADERS_HEARD_WITHIN;
            let is_awaited =
                |own: &Replica| own.is_catching_up() && (is_early || own.group().has_able_leader(&env.peers));
            // On an empty disk it has no replica until a leader is heard, and no route until placement is.
            let lacks = |route: &Route| route.range.member(env.id).is_some() && replicas.get(route.range.id).is_none();
            let expects_more = is_early && (replicas.iter().next().is_none() || env.routes.iter().any(lacks));
            let lacks_room = env.store.index_is_short() || env.store.metrics().refuses_puts();
            if lacks_room || !(expects_more || replicas.iter().any(is_awaited)) {
                *self = Self::Over;
            }
        }
        !matches!(self, Self::Over)
    }
}
