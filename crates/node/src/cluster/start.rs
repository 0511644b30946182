//! Whether a node has caught up since its start. Until then the next node must not be stopped, and an orchestrator learns that
//! only from readiness.

use crate::{env::Env, replicas::Replicas};
use oncekv_types::{Moment, Route};
use std::time::Duration;

/// Once one range's leader has been heard, so have all that are up by this much later. An election takes no longer.
const LEADERS_HEARD_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub enum Start {
    #[default]
    Alone,
    CatchingUp {
        since: Moment,
        /// Since when it has lacked room, or a leader for each range that it is behind in.
        stuck_since: Option<Moment>,
    },
    /// For good. A busy cluster's nodes would otherwise all leave their balancer in turn.
    Over,
}

impl Start {
    /// It waits for nothing that only an operator can bring: a range's lost majority, or room.
    pub fn is_catching_up(&mut self, replicas: &Replicas, env: &Env, reaches_a_leader: bool) -> bool {
        if reaches_a_leader && matches!(self, Self::Alone) {
            *self = Self::CatchingUp { since: env.now.moment, stuck_since: None };
        }
        if let Self::CatchingUp { since, stuck_since } = self
            && reaches_a_leader
        {
            let (now, behind) = (env.now.moment, || replicas.iter().filter(|own| own.is_catching_up()));
            // On an empty disk it has no replica until a leader is heard, and no route until placement is.
            let lacks = |route: &Route| route.range.member(env.id).is_some() && replicas.get(route.range.id).is_none();
            let expects_more = env.store.awaits_drive()
                || (now - *since < LEADERS_HEARD_WITHIN
                    && (replicas.iter().next().is_none() || env.routes.iter().any(lacks)));
            let lacks_room = env.store.index_stays_short() || env.store.metrics().refuses_puts();
            let is_stuck = lacks_room || !behind().any(|own| own.group().has_able_leader(&env.peers));
            *stuck_since = is_stuck.then(|| stuck_since.unwrap_or(now));
            let stays_stuck = stuck_since.is_some_and(|since| now - since >= LEADERS_HEARD_WITHIN);
            if !expects_more && (stays_stuck || behind().next().is_none()) {
                *self = Self::Over;
            }
        }
        !matches!(self, Self::Over)
    }
}
