//! A recovery of the system range may bring back a rule that was removed or lengthened. So nothing expires by a rule from
//! then on, until an admin has confirmed the rules.
//!
//! It may also undo a rule that keeps history. A range that has noted such a change can't tell what that was, and so takes
//! no user's write until then.

use crate::{
    cx::Cx,
    env::Env,
    replicas::Replica,
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Served, survive},
};
use oncekv_service::{Request, Response};
use oncekv_types::{Key, SERIAL, Span, era, first_serial_of, recovered_rules_key, unconfirmed_rules_key};
use oncekv_wire::Op;

/// A node that has read the recovered rules has heard of the range that it read them from.
pub fn system_era(env: &Env) -> u64 {
    env.lasting_routes.recovered_within(&Span::system()).map(|range| era(range.generation)).max().unwrap_or(0)
}

pub fn may_be_unconfirmed(env: &Env) -> bool {
    env.rules.confirmed_era() < system_era(env)
}

/// Whether the last change that it has noted is undone, and no admin has confirmed that. `None` if this node has yet to look.
pub fn has_undone_change(replica: &Replica, env: &Env) -> Option<bool> {
    is_undone(replica.stamps().rules, env)
}

/// Whether a later serial must not take this one's place, as it would in a merge.
pub fn must_stay_noted(noted: u64, env: &Env) -> bool {
    is_undone(noted, env) != Some(false)
}

fn is_undone(noted: u64, env: &Env) -> Option<bool> {
    // A recovered range has 1 in place of none. A change of this era needs no look, and the system range may be down.
    if noted <= 1 || noted >= first_serial_of(system_era(env)) {
        return Some(false);
    }
    let (era, kept) = env.rules.kept_by_recovery();
    (era >= system_era(env)).then(|| kept.is_some_and(|kept| kept < noted && noted < first_serial_of(era)))
}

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
