//! What must still be true at the moment that a leader proposes a change, however long it was on its way.
//!
//! A [`Guard`] names a key of another range, so no log can decide it. The leader reads that key, and then proposes only
//! if its term, its range's generation and its count of flushes are still those from before the read. Whoever changes
//! the guard's key and then flushes therefore either is seen by the read, or voids the attempt, or follows it in the log.

use crate::{
    cx::Cx,
    env::Env,
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Fail, Served},
};
use oncekv_service::{Request, Response};
use oncekv_types::{ClusterTime, Error, Generation, Guard};
use oncekv_wire::Op;

/// A leader's state just before it read a guard's key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Unflushed {
    pub generation: Generation,
    pub flushes: u64,
}

/// Every node gives a change an expiry, so one that has none is refused.
pub fn has_expired(env: &Env, expiry: Option<ClusterTime>) -> bool {
    expiry.is_none_or(|expiry| expiry < env.clock.time())
}

/// Refuses the write unless the guard holds at some moment during the call.
pub async fn check_guard(cx: &Cx, router: &Router, guard: &Guard) -> Served<()> {
    let get = Op::Client(Request::Get { key: guard.key.clone(), value: false });
    let answer = router.call(&guard.key, Who::Reader, cx.now() + FIND_WITHIN / 2, get).await;
    match answer.and_then(|(_, reply)| response(reply)) {
        Ok(Response::Found { item, .. }) if item.fingerprint == guard.fingerprint => Ok(()),
        Err(fatal @ Fail::Disk(_)) => Err(fatal),
        _ => Err(Error::Unavailable.into()),
    }
}
