//! Reads what a recovery has done to [the rules](crate::env::revived_rules), and whether an admin has confirmed them.

use crate::{
    cx::Cx,
    env::{
        Env,
        revived_rules::{may_be_unconfirmed, system_era},
    },
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Served, survive},
};
use oncekv_service::{Request, Response};
use oncekv_types::{Key, SERIAL, recovered_rules_key, unconfirmed_rules_key};
use oncekv_wire::Op;

/// The system range has given no answer.
pub(super) fn fall_back(env: &mut Env) {
    env.rules.fall_back(system_era(env));
}

/// Call it now and then.
pub(super) async fn look_for_confirmation(cx: &Cx, router: &Router) -> Served<()> {
    if survive(look_for_undone_changes(cx, router).await)?.is_none() {
        cx.env(fall_back);
    }
    let Some(era) = cx.env(|env| may_be_unconfirmed(env).then(|| system_era(env))) else { return Ok(()) };
    if survive(get(cx, router, unconfirmed_rules_key()).await)? == Some(Response::Absent) {
        cx.env(|env| env.rules.confirm(era));
    }
    Ok(())
}

pub(super) async fn look_for_undone_changes(cx: &Cx, router: &Router) -> Served<()> {
    let (era, known) = cx.env(|env| (system_era(env), env.rules.kept_by_recovery()));
    if known != (era, None) {
        let kept = match get(cx, router, recovered_rules_key()).await? {
            Response::Found { item, .. } => {
                Some(item.attributes.get(SERIAL).and_then(|it| it.parse().ok()).unwrap_or(0))
            }
            _ => None,
        };
        cx.env(|env| env.rules.note_kept_by_recovery(era, kept));
    }
    Ok(())
}

async fn get(cx: &Cx, router: &Router, key: Key) -> Served<Response> {
    let get = Op::Client(Request::Get { key: key.clone(), value: false });
    response(router.call(&key, Who::Reader, cx.now() + FIND_WITHIN, get).await?.1)
}
