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
use oncekv_types::{Blob, Form, Item, Key, NodeId, Span, Step};

/// See [`oncekv_service::Request::GetStored`].
///
/// The answer has nothing that a get would not give. A tail has text that edits have removed, perhaps under another key, and
/// a base's checksum gives away a few such bytes.
pub async fn get_stored(
    sources: Sources<'_>,
    caller: NodeId,
    key: Key,
    room_bytes: u32,
    has_base: bool,
) -> Served<Response> {
    let mut response = stored_form(sources, caller, key, room_bytes, has_base).await?;
    if let Response::Found { item, .. } = &mut response {
        item.tail = None;
        if let Form::Delta { base, .. } = &mut item.form {
            base.blob.fingerprint.checksum = 0;
        }
    }
    Ok(response)
}

/// An item that comes with a blob has no tail.
async fn stored_form(
    Sources { cx, router, repair, memory }: Sources<'_>,
    caller: NodeId,
    key: Key,
    room_bytes: u32,
    has_base: bool,
) -> Served<Response> {
    let get = |room_bytes| reads::get(Sources { cx, router, repair, memory }, caller, key.clone(), room_bytes, None);
    let read = async |blob: Blob| -> Served<_> {
        let bytes = blob.fingerprint.size_bytes.into();
        let reservation = memory.take(Need { line: Line::of_get(bytes), caller, bytes }, false).await?;
        let record = cx.env(|env| env.store.view().item(&key))?;
        let Some(located) = record.and_then(|record| record.locate_version(&key, blob.version)) else {
            return Ok(None);
        };
        Ok(repair.read_or_fetch(vec![located]).await?.remove(0).map(|blob| (blob, reservation)))
    };
    let item = match get(None).await? {
        Response::Found { item, .. } if item.size_bytes() <= room_bytes.into() => item,
        other => return Ok(other),
    };
    if item.tail.is_none()
        && (has_base || !item.keeps_earlier())
        && item.blob().fingerprint.size_bytes <= item.fingerprint.size_bytes
        && let Some((blob, _)) = read(item.blob()).await?
    {
        return Ok(Response::Found { item, value: Some(blob) });
    }
    // An ordinary get also deals with a blob that is damaged, or has been replaced meanwhile.
    let (item, value) = match get(Some(room_bytes)).await? {
        Response::Found { item, value: Some(value) } => (item, value),
        other => return Ok(other),
    };
    let (fingerprint, base) = (value.fingerprint(), oncekv_codec::base_of(&item));
    let (base_blob, _reservation) = if has_base && item.tail.is_some() { read(base.blob).await? } else { None }.unzip();
    let encode = move || {
        let delta = base_blob.and_then(|base_blob| oncekv_codec::fresh_delta(&value, base, &base_blob));
        delta.unwrap_or_else(|| oncekv_codec::compress(&value))
    };
    let Encoded { blob, form } = cx.compute(encode).await;
    let form = match form {
        Form::Delta { .. } => form,
        // Its blob is none that the source has, so no later delta may name it.
        whole => Form::Rewritten {
            blob: Blob { version: cx.env(|env| env.unique()), fingerprint: blob.fingerprint() },
            compressed: !whole.is_plain(),
        },
    };
    Ok(Response::Found { item: Item { fingerprint, form, tail: None, ..item }, value: Some(blob) })
}

/// Fences the span's first range, which is led here.
pub async fn fence(cx: &Cx, span: Span) -> Served<Step> {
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
