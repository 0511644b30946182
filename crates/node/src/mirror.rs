//! What a mirror asks of a node besides writes: stored forms at its source, and fences at its target.

use crate::{
    cx::Cx,
    memory::{Line, Need},
    reads::{self, Sources},
    replicas::Fate,
    scans::{encode_again, goes_as_it_is, without_earlier_text},
    task::Served,
};
use oncekv_replication::Command;
use oncekv_service::Response;
use oncekv_types::{Blob, Generation, Key, NodeId, Span, Step};

/// See [`oncekv_service::Request::GetStored`].
pub async fn get_stored(
    sources: Sources<'_>,
    caller: NodeId,
    key: Key,
    room_bytes: u32,
    has_base: bool,
) -> Served<Response> {
    Ok(match stored_form(sources, caller, key, room_bytes, has_base).await? {
        Response::Found { item, value } => Response::Found { item: without_earlier_text(item), value },
        other => other,
    })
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
    if goes_as_it_is(&item, has_base)
        && let Some((blob, _)) = read(item.blob()).await?
    {
        return Ok(Response::Found { item, value: Some(blob) });
    }
    // An ordinary get also deals with a blob that is damaged, or has been replaced meanwhile.
    let (item, value) = match get(Some(room_bytes)).await? {
        Response::Found { item, value: Some(value) } => (item, value),
        other => return Ok(other),
    };
    let (name, base) = (cx.env(|env| env.unique()), oncekv_codec::base_of(&item));
    let (base_blob, _reservation) = if has_base && item.tail.is_some() { read(base.blob).await? } else { None }.unzip();
    let expand = move || oncekv_codec::ExpandedBase::of(base, &base_blob?);
    let (item, blob) = cx.compute(move || encode_again(item, &value, expand(), name)).await;
    Ok(Response::Found { item, value: Some(blob) })
}

/// Commits a command in the span's first range, which is led here. Gives that range's part of the span.
async fn commit_in_first(cx: &Cx, span: Span, command: impl FnOnce(Generation) -> Command) -> Served<Span> {
    let proposed = cx.with(|replicas, env| {
        let range = replicas.serving(&span.start)?.range().clone();
        Some((range.span.end, replicas.propose(env, range.id, command(range.generation))?.1))
    });
    let (end, fate) = proposed.ok_or_else(|| cx.elsewhere(&span.start))?;
    if fate.await != Ok(Fate::Applied) {
        return Err(cx.elsewhere(&span.start));
    }
    Ok(Span { end: end.min(span.end), ..span })
}

pub async fn note_blind(cx: &Cx, span: Span, known_unix_ms: u64) -> Served<Step> {
    let noted = commit_in_first(cx, span, |generation| Command::NoteBlind { generation, known_unix_ms }).await?;
    Ok(Step { keys: 0, next: noted.end })
}

/// Fences the span's first range, which is led here. A batch that has locked its keys there before then has ended too.
pub async fn fence(cx: &Cx, span: Span) -> Served<Step> {
    let fenced = commit_in_first(cx, span, |generation| Command::FenceMirrors { generation }).await?;
    reads::locks::outlast(cx, &fenced).await?;
    // A replica that has left has no intents either.
    if !cx.with(|replicas, _| replicas.serving(&fenced.start).is_some_and(|own| own.range().span.covers(&fenced))) {
        return Err(cx.elsewhere(&fenced.start));
    }
    Ok(Step { keys: 0, next: fenced.end })
}
