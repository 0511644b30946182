//! Serves `recover` with the [retained] values that a forced recovery has left with no name.
//!
//! Each gets one by an ordinary put, on the condition that the name is free. So the name may be in any range.

use crate::{
    cx::Cx,
    reads::{self, Sources},
    replicas::{intents::Intent, retained},
    routing::Router,
    task::{Served, survive},
    upkeep::retained::{Verdict, head, judge},
    writes::Forwarder,
};
use futures_util::future::{join_all, try_join_all};
use oncekv_service::{Request, Response, Stray, StrayStep, Strays};
use oncekv_storage::{Result, View};
use oncekv_types::{
    Change, Condition, Descriptor, EXPIRES, Error, Format, Item, Key, Move, Outcome, PIECES, Span, Stamp, Value, Write,
    era,
};
use oncekv_wire::{Op, Reply};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// They are judged at once, so a page takes no longer than one wait for a range.
const JUDGED_IN_A_PAGE: usize = 64;
const MOVES_END_WITHIN: Duration = Duration::from_secs(2);

pub async fn serve(sources: Sources<'_>, forwarder: &Arc<Forwarder>, step: StrayStep) -> Served<Response> {
    let Sources { cx, router, .. } = sources;
    let id = match step {
        StrayStep::List { from, only_large } => return list(cx, router, from, only_large).await.map(Response::Strays),
        StrayStep::Read(id) => {
            let found = read(&sources, &id).await?.map(|(item, value)| Response::Found { item, value: Some(value) });
            return Ok(found.unwrap_or(Response::Absent));
        }
        StrayStep::Give { id, name } => {
            let Some((Item { attributes, fingerprint, .. }, value)) = read(&sources, &id).await? else {
                return Ok(Response::Absent);
            };
            let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
            let outcome = forwarder.write(Write::new(name.clone(), put, Condition::absent())).await?;
            // An earlier try may have put it there.
            if !matches!(outcome, Outcome::Stored { .. })
                && head(cx, router, &name).await?.is_none_or(|other| other.fingerprint != fingerprint)
            {
                return Ok(Response::Written(outcome));
            }
            tracing::warn!(?name, "a moved value that a forced recovery had left with no name now has this one");
            id
        }
        StrayStep::Drop(id) => id,
    };
    if Span::retained().contains(&id) {
        cx.with(|replicas, env| retained::release(replicas, env, &id))?;
    }
    Ok(Response::Done)
}

async fn list(cx: &Cx, router: &Router, from: Key, only_large: bool) -> Served<Strays> {
    let mut strays = Strays { found: Vec::new(), undecided: 0, next: None };
    if from == Key::default() && !only_large {
        strays.undecided = await_open_moves(cx).await?;
        cx.checkpoint(cx.env(|env| env.store.request_checkpoint())).await;
    }
    let (view, most_rows) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
    let page = move |view: &View| {
        let mut wanted = Vec::new();
        for (number, row) in retained::list(view, &from).enumerate() {
            let (id, kept) = row?;
            if number >= most_rows || wanted.len() >= JUDGED_IN_A_PAGE {
                return Ok((wanted, Some(id)));
            }
            let kept = kept.filter(|(item, _)| !only_large || item.attributes.contains_key(PIECES));
            wanted.extend(kept.map(|kept| (id, kept)));
        }
        Result::Ok((wanted, None))
    };
    let wanted;
    (wanted, strays.next) = cx.read_index(&view, page).await?;
    drop(view);
    let verdicts = wanted.iter().map(|(_, (item, moved))| judge(cx, router, item.clone(), moved.clone()));
    for (verdict, (id, (_, first))) in join_all(Vec::from_iter(verdicts)).await.into_iter().zip(wanted) {
        match survive(verdict)? {
            Some(Verdict::Stray(Move { to, stamp, .. }, is_certain)) => {
                strays.found.push(Stray { id, old_name: first.from, new_name: to.key, is_certain, stamp })
            }
            Some(Verdict::Needed | Verdict::Needless) => {}
            None => strays.undecided += 1,
        }
    }
    Ok(strays)
}

/// Serves [`Request::RuleOutStrays`]. Every survivor hears of a recovered range before that serves. A node that is down counts only
/// while it is a member of the names' ranges.
pub async fn rule_out(cx: &Cx, names: &[Key]) -> Served<Response> {
    let spans = Vec::from_iter(names.iter().map(Span::only).chain(names.is_empty().then(Span::all)));
    let nodes = cx.env(|env| {
        let ranges = || spans.iter().flat_map(|span| env.routes.overlapping(span)).map(|route| &route.range);
        let is_recovered = ranges().any(|range| era(range.generation) > 0)
            || spans.iter().any(|span| retained::is_recovered_since(env, span, Stamp(0)));
        let up = env.peers.iter().map(|(node, _)| node).filter(|&node| !env.peers.is_pinged_in_vain(node));
        let all = ranges().flat_map(Descriptor::nodes).chain(up).chain([env.id]);
        BTreeSet::from_iter(all.take_while(|_| is_recovered && env.formats.active() >= Format::EIGHTH))
    });
    let is_named =
        |stray: &Stray| names.is_empty() || names.contains(&stray.old_name) || names.contains(&stray.new_name);
    let ask = |node| async move {
        let mut next = Some(Key::default());
        while let Some(from) = next {
            let list = Request::Strays { node, step: StrayStep::List { from, only_large: true } };
            next = match survive(cx.ask(node, Op::Client(list)).await)? {
                Some(Reply::Client(Response::Strays(page)))
                    if page.undecided == 0 && !page.found.iter().any(is_named) =>
                {
                    page.next
                }
                _ => return Served::Err(Error::Unavailable.into()),
            };
        }
        Ok(())
    };
    try_join_all(Vec::from_iter(nodes.into_iter().map(ask))).await.map(|_| Response::Done)
}

/// A move from before a recovery may yet take a value from its old name here. Returns how many are still open.
async fn await_open_moves(cx: &Cx) -> Served<u64> {
    let deadline = cx.now() + MOVES_END_WITHIN;
    loop {
        let moves = reads::locks::within_all(cx, &[Span::all()], |intent| intent.moves_to.is_some()).await?;
        let is_old = |(_, Intent { moves_to, .. }): &&(Key, Intent)| {
            moves_to.iter().any(|to| cx.env(|env| retained::is_recovered_since(env, &Span::all(), to.began)))
        };
        let open = moves.iter().filter(is_old).count() as u64;
        if open == 0 || cx.now() >= deadline {
            return Ok(open);
        }
        cx.tick().await;
    }
}

/// With the attributes that its move would have left it, and the checksum of its bytes, which an edited item lacks.
async fn read(Sources { cx, repair, .. }: &Sources<'_>, id: &Key) -> Served<Option<(Item, Value)>> {
    let record = cx.env(|env| env.store.view().item(id))?.filter(|_| Span::retained().contains(id));
    let Some(record) = record else { return Ok(None) };
    let value = reads::values(cx, repair, &[&record.item], record.locate_all(id).collect()).await?.remove(0);
    let value = value.ok_or(Error::Unreadable)?;
    let mut item = Item { fingerprint: value.fingerprint(), tail: None, ..record.item };
    [retained::MOVE, EXPIRES].into_iter().for_each(|name| _ = item.attributes.remove(name));
    Ok(Some((item, value)))
}
