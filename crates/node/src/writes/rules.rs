//! Has a range note a change of the rules, so that no leader with an older copy proposes a write to it.

use crate::{cx::Cx, replicas::Fate, task::Served};
use oncekv_replication::Command;
use oncekv_types::{Span, Step};

/// For the span's first range, which is led here. A split passes the note on, and so does a merge.
pub async fn note(cx: &Cx, span: Span, serial: u64) -> Served<Step> {
    loop {
        let own = cx.with(|replicas, _| replicas.serving(&span.start).map(|own| (own.range().clone(), own.stamps())));
        let (range, stamps) = own.ok_or_else(|| cx.elsewhere(&span.start))?;
        if stamps.rules >= serial {
            return Ok(Step { keys: 0, next: range.span.end });
        }
        let proposed = cx.with(|replicas, env| replicas.propose(env, range.id, Command::NoteRules(serial)));
        if proposed.ok_or_else(|| cx.elsewhere(&span.start))?.1.await != Ok(Fate::Applied) {
            return Err(cx.elsewhere(&span.start));
        }
    }
}
