//! Has a range note a change of the rules, so that no leader with an older copy proposes a write to it.

use super::revived_rules;
use crate::{
    cx::Cx,
    env::Env,
    env::revived_rules::{is_undone, may_be_unconfirmed, system_era},
    replicas::{Fate, Replica},
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Served, survive},
};
use bytes::Bytes;
use oncekv_replication::{Command, Proposal};
use oncekv_service::{Request, Response};
use oncekv_types::{Key, RULES, Rules, Space, Span, Step};
use oncekv_wire::Op;
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
static NO_RULES: LazyLock<Arc<Rules>> = LazyLock::new(Arc::default);

/// The rules by which a leader's next entry may destroy something. `None` while its log has a change that it may not have read.
///
/// A client's write may follow an unapplied note, as it began before the change was answered. An expiry would commit after that.
pub fn in_force(leader: &Replica, env: &Env) -> Option<Arc<Rules>> {
    let group = leader.group();
    let is_changing = || group.unapplied(group.last().index).any(|entry| Proposal::notes_rules(entry));
    let rules = if may_be_unconfirmed(env) || env.rules.are_saved_ones() { &NO_RULES } else { env.rules.latest() };
    let has_read = leader.stamps().rules <= env.rules.serial();
    (has_read && leader.knows_rules(env) && !is_changing()).then(|| rules.clone())
}

/// For the span's first range, which is led here. A split passes the note on, and so does a merge.
pub async fn note(cx: &Cx, router: &Router, span: Span, serial: u64) -> Served<Step> {
    // Or the range's writes would wait for this node's next look.
    catch_up(cx, router, serial, LOOK_EVERY).await?;
    revived_rules::look_for_undone_changes(cx, router).await?;
    loop {
        let own = cx.with(|replicas, env| {
            let own = replicas.serving(&span.start)?;
            // A later note would hide the undone one, and no write gets in meanwhile.
            Some((own.range().clone(), own.stamps().rules >= serial || is_undone(own.stamps().rules, env)?))
        });
        let (range, is_done) = own.ok_or_else(|| cx.elsewhere(&span.start))?;
        if is_done {
            return Ok(Step { keys: 0, next: range.span.end });
        }
        let proposed = cx.with(|replicas, env| replicas.propose(env, range.id, Command::NoteRules(serial)));
        if proposed.ok_or_else(|| cx.elsewhere(&span.start))?.1.await != Ok(Fate::Applied) {
            return Err(cx.elsewhere(&span.start));
        }
    }
}

/// Reads the rules whenever a range has noted a later change than this node has. If `recover` has undone that, no copy ever would.
pub async fn catch_up_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    loop {
        cx.sleep(LOOK_EVERY).await;
        revived_rules::look_for_confirmation(&cx, &router).await?;
        let noted = cx.with(|replicas, _| replicas.iter().map(|own| own.stamps().rules).max()).unwrap_or(0);
        catch_up(&cx, &router, noted, FIND_WITHIN).await?;
        cx.env(|env| env.save_rules(system_era(env), noted));
    }
}

/// Tries to read the rules, unless this node has that change.
async fn catch_up(cx: &Cx, router: &Router, noted: u64, within: Duration) -> Served<()> {
    let is_behind = || cx.env(|env| env.rules.serial()) < noted;
    if is_behind() {
        match read_table(cx, router, within).await?.filter(|_| is_behind()) {
            Some(table) => cx.env(|env| env.rules.replace(noted, &table)),
            None => cx.env(revived_rules::fall_back),
        }
    }
    Ok(())
}

/// `None` if the system range gives no answer.
pub async fn read_table(cx: &Cx, router: &Router, within: Duration) -> Served<Option<Bytes>> {
    let key = Key::new(Space::System, RULES);
    let get = Op::Client(Request::Get { key: key.clone(), value: true });
    let answer = router.call(&key, Who::Reader, cx.now() + within, get).await;
    Ok(match survive(answer.and_then(|(_, reply)| response(reply)))? {
        Some(Response::Found { value: Some(table), .. }) => Some(table.bytes().clone()),
        Some(Response::Absent) => Some(Bytes::from_static(b"{}")),
        _ => None,
    })
}

/// False if none of the replica's values and kept versions can expire.
pub fn has_deadlines(own: &Replica, env: &Env) -> bool {
    let (rules, span) = (env.rules.latest(), &own.range().span);
    own.stamps().has_had_expiries || rules.may_expire_in(span) || rules.least_life_in(span).is_some()
}
