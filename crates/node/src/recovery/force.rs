//! Serves an operator who makes one surviving replica the whole of its range.

use super::catch_up::await_synced;
use crate::{
    cx::Cx,
    replicas::{self, Replicas},
    task::Served,
};
use oncekv_types::{Descriptor, Error, ReplicaState, Response};
use std::time::Duration;

/// Less than the preview's probe of a range has waited.
const STUCK_AFTER: Duration = Duration::from_secs(2);

/// Those with a leader too, so that no old copy is forced over keys that another range still serves.
pub fn replica_states(replicas: &Replicas) -> Response {
    let states = replicas.iter().map(|replica| ReplicaState {
        range: replica.range().clone(),
        last: replica.group().last(),
        whole: replica.phase().is_complete(),
        tally: replica.count().tally(),
    });
    Response::Replicas(states.collect())
}

pub async fn force(cx: &Cx, lost: Descriptor) -> Served<Response> {
    let survivor = cx.with(|replicas, env| {
        // A leader may have survived without its majority.
        let replica = replicas.get(lost.id)?;
        Some((
            replica.shape(),
            replica.group().has_able_leader(&env.peers) && replica.stuck_for(env.now.moment) < STUCK_AFTER,
        ))
    });
    match survivor {
        Some((_, true)) => return Err(Error::Unavailable.into()),
        Some((shape, false)) => await_synced(cx, lost.id, shape).await?,
        None => {}
    }
    let range = cx.with(|replicas, env| replicas::force::refound(replicas, env, &lost))?;
    while cx.with(|replicas, _| replicas.get(range).is_some_and(|replica| !replica.is_live())) {
        cx.tick().await;
    }
    Ok(Response::Done)
}
