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
use oncekv_types::{Action, Change, ClusterTime, Condition, Error, Generation, Guard, Item, Key, Write};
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
    match head(cx, router, &guard.key).await? {
        Some(item) if item.fingerprint == guard.fingerprint => Ok(()),
        _ => Err(Error::Unavailable.into()),
    }
}

/// Only a get allows for values that were undone. A date that fails there gives way to one that fails for every value, so
/// that the log still decides, and a repeat still finds its receipt.
pub async fn check_dates(cx: &Cx, router: &Router, write: &mut Write) -> Served<()> {
    let check = async |key: &Key, condition: &mut Condition| {
        if let Some(unix_s) = &mut condition.unmodified_since_unix_s
            && head(cx, router, key).await?.is_some_and(|item| !item.is_unmodified_since(*unix_s))
        {
            *unix_s = 0;
        }
        Served::Ok(())
    };
    match &mut write.change {
        Change::Batch(batch) => {
            for operation in &mut batch.operations {
                check(&operation.key, &mut operation.condition).await?;
                if let Action::Copy(source) | Action::Move(source) = &mut operation.action {
                    check(&source.key, &mut source.condition).await?;
                }
            }
            Ok(())
        }
        Change::Erase(id) => check(&write.key.at(*id), &mut write.condition).await,
        _ => check(&write.key, &mut write.condition).await,
    }
}

async fn head(cx: &Cx, router: &Router, key: &Key) -> Served<Option<Item>> {
    let get = Op::Client(Request::Get { key: key.clone(), value: false });
    let answer = router.call(&key.client_key(), Who::Reader, cx.now() + FIND_WITHIN / 2, get).await;
    match answer.and_then(|(_, reply)| response(reply)) {
        Ok(Response::Found { item, .. }) => Ok(Some(item)),
        Ok(_) => Ok(None),
        Err(fatal @ Fail::Disk(_)) => Err(fatal),
        _ => Err(Error::Unavailable.into()),
    }
}
