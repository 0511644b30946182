//! Keeps this node's roll in step with the system range: the quarters, and any `forget` that it has missed.
//!
//! Placement passes a `forget` on only until its leader changes. A node that was away meanwhile would go on counting the
//! dead one, and no command could stop that.

use crate::{
    cx::Cx,
    env::Env,
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Served, survive},
};
use oncekv_placement::keepers::Quarters;
use oncekv_types::{Key, NodeInfo, Request, Response, Space, Version, forgotten_key, format, node_key};
use oncekv_wire::Op;
use std::{sync::Arc, time::Duration};

const EVERY: Duration = Duration::from_secs(3);

/// Placement keeps the [`Quarters`] under this key.
pub(super) fn quarters_key() -> Key {
    Key::new(Space::System, "quarters")
}

#[derive(PartialEq)]
pub(super) enum Record {
    Present,
    Forgotten,
    /// The node was never registered, or the system range has lost that. It may still have replicas on its disk.
    Missing,
}

pub async fn look_for_forgotten_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    let mut version = None;
    loop {
        cx.sleep(EVERY).await;
        survive(follow_quarters(&cx, &router, &mut version).await)?;
        for info in cx.env(|env| gone(env)) {
            let record = survive(look_up(&cx, &router, &info.name).await)?;
            cx.env(|env| match record {
                Some(Record::Forgotten) => env.peers.forget(info.id()),
                Some(Record::Missing) if env.roll.is_hearsay(info.id(), &env.peers) => env.peers.forget(info.id()),
                _ => {}
            });
        }
    }
}

/// The peers that are down, and have no replicas.
pub(super) fn gone(env: &Env) -> Vec<NodeInfo> {
    env.peers.iter().filter(|&(node, _)| env.roll.is_gone(node, &env.peers)).map(|(_, info)| info.clone()).collect()
}

pub(super) async fn look_up(cx: &Cx, router: &Router, name: &str) -> Served<Record> {
    Ok(if get(cx, router, node_key(name), false).await? != Response::Absent {
        Record::Present
    } else if get(cx, router, forgotten_key(name), false).await? != Response::Absent {
        Record::Forgotten
    } else {
        Record::Missing
    })
}

async fn follow_quarters(cx: &Cx, router: &Router, last: &mut Option<Version>) -> Served<()> {
    if matches!(get(cx, router, quarters_key(), false).await?, Response::Found { item, .. } if Some(item.version) != *last)
        && let Some((version, quarters)) = read_quarters(cx, router).await?
    {
        *last = Some(version);
        cx.env(|env| env.set_quarters(quarters));
    }
    Ok(())
}

pub(super) async fn read_quarters(cx: &Cx, router: &Router) -> Served<Option<(Version, Quarters)>> {
    Ok(match get(cx, router, quarters_key(), true).await? {
        Response::Found { item, value: Some(value) } => format::decode(value.bytes()).ok().map(|it| (item.version, it)),
        _ => None,
    })
}

async fn get(cx: &Cx, router: &Router, key: Key, value: bool) -> Served<Response> {
    let op = Op::Client(Request::Get { key: key.clone(), value });
    response(router.call(&key, Who::Reader, cx.now() + FIND_WITHIN, op).await?.1)
}
