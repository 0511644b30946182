//! What a mirror asks of a node besides writes: stored forms at its source, and fences at its target.

use crate::{
    cx::Cx,
    memory::{Line, Need},
    reads::{self, Sources},
    replicas::Fate,
    task::Served,
};
use oncekv_codec::Encoded;
use oncekv_replication::Command;
use oncekv_service::Response;
use oncekv_types::{Blob, Error, Form, Format, Item, Key, NodeId, Span, Step, Value};

/// See [`oncekv_service::Request::GetStored`].
pub async fn get_stored(
    Sources { cx, router, repair, memory }: Sources<'_>,
    caller: NodeId,
    key: Key,
    room_bytes: u32,
    has_base: bool,
) -> Served<Response> {
    let get = |room_bytes| reads::get(Sources { cx, router, repair, memory }, caller, key.clone(), room_bytes, None);
    let item = match get(None).await? {
        Response::Found { item, .. } if item.size_bytes() <= room_bytes.into() => item,
        other => return Ok(other),
    };
    if has_base || !item.keeps_earlier() {
        let Some(blob) = item.blob_beside_base() else {
            return Ok(Response::Found { item, value: Some(Value::default()) });
        };
        let bytes = blob.fingerprint.size_bytes.into();
        let _reservation = memory.take(Need { line: Line::of_get(bytes), caller, bytes }, false).await?;
        let record = cx.env(|env| env.store.view().item(&key))?;
        if let Some(located) = record.and_then(|record| record.locate_version(&key, blob.version))
            && let Some(value) = repair.read_or_fetch(vec![located]).await?.remove(0)
        {
            return Ok(Response::Found { item, value: Some(value) });
        }
    }
    // An ordinary get also deals with a blob that is damaged, or has been replaced meanwhile.
    match get(Some(room_bytes)).await? {
        Response::Found { item, value: Some(value) } => {
            let fingerprint = value.fingerprint();
            let Encoded { blob, form } = cx.compute(move || oncekv_codec::compress(&value)).await;
            // Its blob is none that the source has, so no later delta may name it.
            let name = Blob { version: cx.env(|env| env.unique()), fingerprint: blob.fingerprint() };
            let form = Form::Rewritten { blob: name, compressed: !form.is_plain() };
            Ok(Response::Found { item: Item { fingerprint, form, tail: None, ..item }, value: Some(blob) })
        }
        other => Ok(other),
    }
}

/// Fences the span's first range, which is led here.
pub async fn fence(cx: &Cx, span: Span) -> Served<Step> {
    if cx.env(|env| env.formats.active()) < Format::FIFTH {
        return Err(Error::Unavailable.into());
    }
    let proposed = cx.with(|replicas, env| {
        let range = replicas.serving(&span.start)?.range().clone();
        let command = Command::FenceMirrors { generation: range.generation };
        Some((range.span.end, replicas.propose(env, range.id, command)?.1))
    });
    let (end, fate) = proposed.ok_or_else(|| cx.elsewhere(&span.start))?;
    match fate.await {
        Ok(Fate::Applied) => Ok(Step { keys: 0, next: end.min(span.end) }),
        _ => Err(cx.elsewhere(&span.start)),
    }
}
