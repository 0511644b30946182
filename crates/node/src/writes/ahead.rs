//! Gives a put its stored form before it is forwarded, so that only that travels to the leader. See `journal/encoding-ahead.md`.
//!
//! A delta needs the key's base. So a follower encodes the value itself, and a node with no replica asks the one in its
//! zone, unless the leader is there. Neither changes anything, so on any failure the value just goes as it came.

use super::{encoder::Encoder, lead::Attempt};
use crate::{
    cx::Cx,
    env::Env,
    task::{Fail, Served},
};
use oncekv_codec::Encoded;
use oncekv_types::{Change, Key, NodeId, Value, Version};
use oncekv_wire::{Encoding, Op, Reply};
use std::time::Duration;

/// For the replica in this node's zone. That compresses the largest value in half of this.
const PATIENCE: Duration = Duration::from_millis(200);

/// Whether to try.
pub fn may_pay(env: &Env, key: &Key, change: &Change) -> bool {
    let (Change::Put { value, .. }, compression) = (change, &env.settings.compression) else { return false };
    compression.sketches(key, value) || compression.suits(key, value)
}

/// If it finds a smaller form, the attempt's put then has the blob in place of its value.
pub async fn encode(cx: &Cx, encoder: &Encoder, leader: NodeId, attempt: &mut Attempt) -> Served<()> {
    let Attempt { write, version, encoding, .. } = attempt;
    let value = write.change.body().expect("it is a put").clone();
    let fingerprint = value.fingerprint();
    let encoded = match cx.with(|replicas, _| replicas.serving(&write.key).is_some()) {
        true => encoder.encode_ahead(&write.key, *version, value).await?,
        false => ask_neighbour(cx, leader, &write.key, *version, value).await?,
    };
    let Some(Encoded { blob, form }) = encoded else { return Ok(()) };
    let digest = write.idempotency_key.as_ref().and_then(|_| write.change.digest());
    let Change::Put { value, .. } = &mut write.change else { unreachable!("it is a put") };
    (*value, *encoding) = (blob, Some(Box::new(Encoding { fingerprint, form, digest })));
    Ok(())
}

async fn ask_neighbour(cx: &Cx, leader: NodeId, key: &Key, version: Version, value: Value) -> Served<Option<Encoded>> {
    let neighbour = cx.env(|env| {
        // Most values that don't compress are new, and would travel twice for nothing.
        if env.is_in_own_zone(leader) || !env.settings.compression.suits(key, &value) {
            return None;
        }
        let node = env.routes.find(key)?.range.full_voters().find(|&it| it != env.id && env.is_in_own_zone(it))?;
        env.peers.watch(node);
        (env.peers.is_prompt(node) && !env.peers.is_quiet(node)).then_some(node)
    });
    let Some(node) = neighbour else { return Ok(None) };
    match cx.call(node, Op::Encode { key: key.clone(), version, value }, cx.now() + PATIENCE).await {
        Ok(Reply::Encoded { blob, form }) => Ok(Some(Encoded { blob, form })),
        Err(fatal @ Fail::Disk(_)) => Err(fatal),
        Ok(_) | Err(_) => Ok(None),
    }
}
