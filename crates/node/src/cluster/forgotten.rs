//! Keeps this node's roll in step with the system range: the quarters, the forgotten folders, and any `forget` that it has missed.
//!
//! Placement passes a `forget` on only until its leader changes. A node that was away meanwhile would go on counting the
//! dead one, and no command could stop that.

use crate::{
    cx::Cx,
    env::Env,
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Served, survive},
};
use futures_util::future::try_join_all;
use oncekv_placement::{keepers::Quarters, rescue::era};
use oncekv_replication::Surroundings;
use oncekv_service::{Request, Response};
use oncekv_types::{
    Error, ForgottenFolders, Key, NodeId, NodeInfo, Space, Span, Version, forgotten_folders_key, forgotten_key,
    format::{self, Encoded},
    node_key,
};
use oncekv_wire::Op;
use std::{sync::Arc, time::Duration};

const EVERY: Duration = Duration::from_secs(3);
/// A node that takes longer counts as one that was down.
const STORE_WITHIN: Duration = Duration::from_secs(4);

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
    let (mut quarters_seen, mut folders_seen) = (None, None);
    loop {
        cx.sleep(EVERY).await;
        if let Some(Some(quarters)) = survive(follow(&cx, &router, quarters_key(), &mut quarters_seen).await)? {
            cx.env(|env| env.set_quarters(quarters));
        }
        if let Some(Some(folders)) = survive(follow(&cx, &router, forgotten_folders_key(), &mut folders_seen).await)? {
            cx.env(|env| env.add_forgotten(&folders));
        }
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

/// After a power cut, the system range waits for the nodes that its members count. So it can't be left to tell them.
pub async fn spread_forget(cx: &Cx, forgotten: NodeId) -> Served<Response> {
    let mut nodes = cx.env(|env| Vec::from_iter(env.peers.iter().map(|(node, _)| node).chain([env.id])));
    nodes.retain(|&node| node != forgotten);
    let deadline = cx.now() + STORE_WITHIN;
    let tell = |node| async move {
        let op = Op::Client(Request::SpreadForget(forgotten));
        while survive(cx.call(node, op.clone(), deadline).await)?.is_none()
            && cx.now() < deadline
            && cx.env(|env| env.peers.is_up(node))
        {
            cx.tick().await;
        }
        Served::Ok(())
    };
    try_join_all(nodes.into_iter().map(tell)).await?;
    Ok(Response::Done)
}

/// Each node's part.
pub async fn store_forget(cx: &Cx, router: &Router, node: NodeId) -> Served<Response> {
    let folders: ForgottenFolders = read(cx, router, forgotten_folders_key()).await?.unzip().1.unwrap_or_default();
    let deadline = cx.now() + STORE_WITHIN;
    let checkpoint = cx.env(|env| {
        env.add_forgotten(&folders);
        env.peers.forget(node);
        env.save_peers();
        (!env.peers.is_up(node)).then(|| env.store.request_checkpoint()).ok_or(Error::Unavailable)
    })?;
    while cx.env(|env| env.store.checkpointed() < checkpoint || !env.folders.has_stored(&folders)) {
        if cx.now() >= deadline {
            return Err(Error::Unavailable.into());
        }
        cx.tick().await;
    }
    Ok(Response::Done)
}

/// The peers that are down, and have no replicas.
pub(super) fn gone(env: &Env) -> Vec<NodeInfo> {
    env.peers.iter().filter(|&(node, _)| env.roll.is_gone(node, &env.peers)).map(|(_, info)| info.clone()).collect()
}

pub(super) async fn look_up(cx: &Cx, router: &Router, name: &str) -> Served<Record> {
    Ok(if get(cx, router, node_key(name), false).await? != Response::Absent {
        Record::Present
    } else if get(cx, router, forgotten_key(name), false).await? != Response::Absent
        || was_dropped(cx, router, name).await?
    {
        Record::Forgotten
    } else {
        Record::Missing
    })
}

/// For a node with no record and no mark, as a `forget` under 0.1.0 or 0.2.0 left it. Only founders get replicas before
/// they have a record, and only `recover` loses one. So any other node was forgotten, or has never had data.
///
/// A founder with no record may instead have died in the cluster's first moments. In a folder from those releases it
/// counts as forgotten all the same, since its replicas have been rebuilt, and those releases offered no way to forget it.
async fn was_dropped(cx: &Cx, router: &Router, name: &str) -> Served<bool> {
    let is_founder = |env: &Env| env.settings.founders.as_ref().is_none_or(|all| all.contains(&NodeId::of(name)));
    if cx.env(|env| is_founder(env) && !env.settings.follows_unmarked_forgets) {
        return Ok(false);
    }
    let (key, op) = (node_key(name), Op::Client(Request::Routes(Span::system())));
    let leader = router.find_leader(&key, cx.now() + FIND_WITHIN).await?;
    Ok(matches!(response(router.ask_leader(&key, leader, cx.now() + FIND_WITHIN, op).await?)?,
        Response::Routes { routes, .. } if routes.first().is_some_and(|route| era(route.range.generation) == 0)))
}

/// The record, if it has changed since the `last` version that this has returned.
async fn follow<T: Encoded>(cx: &Cx, router: &Router, key: Key, last: &mut Option<Version>) -> Served<Option<T>> {
    if !matches!(get(cx, router, key.clone(), false).await?, Response::Found { item, .. } if Some(item.version) != *last)
    {
        return Ok(None);
    }
    let (version, record) = read(cx, router, key).await?.unzip();
    *last = version;
    Ok(record)
}

pub(super) async fn read_quarters(cx: &Cx, router: &Router) -> Served<Option<(Version, Quarters)>> {
    read(cx, router, quarters_key()).await
}

pub(super) async fn read<T: Encoded>(cx: &Cx, router: &Router, key: Key) -> Served<Option<(Version, T)>> {
    Ok(match get(cx, router, key, true).await? {
        Response::Found { item, value: Some(value) } => format::decode(value.bytes()).ok().map(|it| (item.version, it)),
        _ => None,
    })
}

async fn get(cx: &Cx, router: &Router, key: Key, value: bool) -> Served<Response> {
    let op = Op::Client(Request::Get { key: key.clone(), value });
    response(router.call(&key, Who::Reader, cx.now() + FIND_WITHIN, op).await?.1)
}
