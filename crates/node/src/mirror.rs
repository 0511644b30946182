//! What a copy asks of its ranges besides writes: fences, and notes of what it may lack.

use crate::{cx::Cx, reads, replicas::Fate, task::Served};
use oncekv_replication::Command;
use oncekv_types::{Generation, Span, Step};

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
