//! A recovery of the system range may bring back a rule that was removed or lengthened. So nothing expires by a rule from
//! then on, until an admin has confirmed the rules.

use crate::{
    cx::Cx,
    env::Env,
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Served, survive},
};
use oncekv_service::{Request, Response};
use oncekv_types::{Span, era, unconfirmed_rules_key};
use oncekv_wire::Op;

/// A node that has read the recovered rules has heard of the range that it read them from.
fn system_era(env: &Env) -> u64 {
    env.lasting_routes.recovered_within(&Span::system()).map(|range| era(range.generation)).max().unwrap_or(0)
}

pub fn may_be_unconfirmed(env: &Env) -> bool {
    env.rules.confirmed_era() < system_era(env)
}

/// Call it now and then.
pub(super) async fn look_for_confirmation(cx: &Cx, router: &Router) -> Served<()> {
    let Some(era) = cx.env(|env| may_be_unconfirmed(env).then(|| system_era(env))) else { return Ok(()) };
    let key = unconfirmed_rules_key();
    let get = Op::Client(Request::Get { key: key.clone(), value: false });
    let answer = router.call(&key, Who::Reader, cx.now() + FIND_WITHIN, get).await;
    if survive(answer.and_then(|(_, reply)| response(reply)))? == Some(Response::Absent) {
        cx.env(|env| env.rules.confirm(era));
    }
    Ok(())
}
