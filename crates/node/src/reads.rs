//! Linearizable reads, on any replica, without clocks.
//!
//! After a read begins, the replica hears the leader's commit index, and hears from a majority that none of them
//! has passed the leader's term. Every write acknowledged before the read is then at or below that index. The
//! replica answers at once if it has applied all of those that touch the keys, and otherwise refuses.
//!
//! A new leader need not commit anything first, unless it has inherited an entry that touches the keys. So reads go on
//! where a majority answers, but can't store a write.
//!
//! A batch may have committed elsewhere while a key here still has its intent. So a get asks, and if so waits until that is resolved.

pub mod locks;
mod rounds;

use crate::{
    cx::Cx,
    excerpts,
    memory::{Line, Memory, Need, Reservation},
    recovery::ValueRepair,
    replicas::{Replicas, lost_receipts, outrun, receipts, settle},
    routing::Router,
    task::{Fail, Served},
};
use futures_util::future::{Either, ready};
use oncekv_replication::{Surroundings, confirmed_commit};
use oncekv_service::Response;
use oncekv_storage::{Located, Record, View};
use oncekv_types::{ByteRange, Error, Item, Key, NodeId, RangeId, Selector, Span, Value};
use oncekv_wire::{ReadState, Refusal, Reply};

/// This node's part in confirming a read.
pub fn read_state(replicas: &Replicas, range: RangeId) -> Option<ReadState> {
    let replica = replicas.get(range).filter(|replica| replica.standing().votes());
    replica.and_then(|replica| replica.group().read_state())
}

/// The same, as the answer to a peer.
pub fn answer_state(replicas: &Replicas, range: RangeId) -> Result<Reply, Refusal> {
    read_state(replicas, range).map(Reply::ReadState).ok_or(Refusal::Elsewhere(None))
}

/// The same for those of several ranges that have one, in the order given.
pub fn answer_states(replicas: &Replicas, ranges: Vec<RangeId>) -> Reply {
    Reply::ReadStates(ranges.into_iter().filter_map(|range| Some((range, read_state(replicas, range)?))).collect())
}

/// Returns the first range's part of the span. Until the caller's next `await`, the index holds every write to
/// that part that was committed before this call.
pub async fn confirm(cx: &Cx, span: &Span) -> Served<Span> {
    let (range, commit) = cx.with(|replicas, env| {
        let replica = replicas.serving(&span.start);
        let led = replica.and_then(|replica| Some((replica, replica.group().leader()?)));
        let (replica, leader) = led.ok_or_else(|| env.elsewhere(&span.start))?;
        let (range, own) = (replica.range(), replica.read_state_for(span).map(|state| (env.id, state)));
        let two_suffice = leader != env.id && range.has_quorum(|node| node == leader || node == env.id);
        let may_answer = |node| env.peers.is_up(node) && !env.peers.is_overdue(node);
        let is_needed = |&node: &NodeId| node != env.id && (node == leader || !two_suffice) && may_answer(node);
        let mut awaited = range.voters().filter(is_needed).peekable();
        if awaited.peek().is_none() {
            let commit = confirmed_commit(range, own.as_slice()).ok_or_else(|| env.elsewhere(&span.start))?;
            return Served::Ok((range.id, Either::Left(ready(Ok(commit)))));
        }
        if env.read_rounds.is_empty() {
            cx.spawn(rounds::run(cx.clone()));
        }
        Ok((range.id, Either::Right(env.read_rounds.join(range, leader, own, awaited))))
    })?;
    let commit = commit.await.map_err(|_| cx.elsewhere(&span.start))?;
    let current_part = || cx.with(|replicas, env| settle::current_part(replicas, env, range, span, commit));
    match current_part() {
        Err(Fail::Refused(_)) if Box::pin(await_own_disk(cx, span)).await? => current_part(),
        current => current,
    }
}

/// Waits until this node has applied what it has [committed unsynced](outrun) within the span. Returns whether there was any.
pub async fn await_own_disk(cx: &Cx, span: &Span) -> Served<bool> {
    let Some(applied) = cx.with(|replicas, _| outrun::await_disk(replicas, span)) else { return Ok(false) };
    Ok(cx.unless_stalled(applied).await?.is_ok())
}

/// What a get draws on.
pub struct Sources<'a> {
    pub cx: &'a Cx,
    pub router: &'a Router,
    pub repair: &'a ValueRepair,
    pub memory: &'a Memory,
}

/// With the value, or just the range of it, if there is room for that.
pub async fn get(
    sources: Sources<'_>,
    caller: NodeId,
    key: Key,
    room_bytes: Option<u32>,
    range: Option<ByteRange>,
) -> Served<Response> {
    let cx = sources.cx;
    let mut response = get_stored(sources, caller, key.clone(), room_bytes, range).await?;
    if let Response::Found { item, .. } = &mut response {
        cx.with(|replicas, env| replicas.owner(&key).into_iter().for_each(|own| own.doubt_dates(env, item)));
    }
    Ok(response)
}

async fn get_stored(
    Sources { cx, router, repair, memory }: Sources<'_>,
    caller: NodeId,
    mut key: Key,
    room_bytes: Option<u32>,
    mut range: Option<ByteRange>,
) -> Served<Response> {
    let (mut awaited, selector) = (None::<Reservation>, key.selector());
    let (record, _reservation) = loop {
        if selector.is_some() {
            key = key.client_key();
        }
        let glimpse = cx.env(|env| env.store.glimpse(&key)).transpose()?;
        if glimpse.is_none() {
            cx.warm([&key]).await?;
        }
        confirm(cx, &if selector.is_some() { key.with_history() } else { Span::only(&key) }).await?;
        if let Some(holder) = locks::changer(cx, &key)? {
            Box::pin(locks::pass(cx, router, &key, holder)).await?;
        }
        let mut record = cx.env(|env| env.store.item_after(&key, glimpse))?;
        if let Some(selector) = selector.filter(|it| record.as_ref().is_none_or(|record| !it.matches(&record.item))) {
            record = Box::pin(select_kept(cx, &mut key, selector)).await?;
        }
        let Some(record) = record else { return Ok(Response::Absent) };
        let wanted = range.take().and_then(|range| excerpts::wanted(&record.item, range));
        if let Some(wanted) = wanted.filter(|wanted| room_bytes >= Some(wanted.len() as u32)) {
            // Boxed, so that other gets don't carry its state about.
            match Box::pin(excerpts::read(cx, memory, caller, &key, &record.item, wanted)).await? {
                Some(value) => return Ok(Response::Found { item: record.item, value: Some(value) }),
                None => continue,
            }
        }
        if room_bytes < Some(record.item.fingerprint.size_bytes) {
            return Ok(Response::Found { item: record.item, value: None });
        }
        let bytes = reading_bytes(&record.item);
        let need = Need { line: Line::of_get(record.item.size_bytes()), caller, bytes };
        if let Some(mut reservation) = awaited.take().or_else(|| memory.try_take(need)) {
            reservation.resize(bytes);
            break (record, reservation);
        }
        // After a wait the value may have moved or changed, so the read begins again.
        awaited = Some(memory.take(need, false).await?);
    };
    let wanted = Vec::from_iter(record.locate_all(&key));
    let blobs = match cx.env(|env| env.store.reads_ahead_of(&wanted)) {
        None | Some(0) => repair.read_or_fetch(wanted).await?,
        Some(ahead) => Box::pin(read_where_least_busy(cx, repair, &key, &record.item, wanted, ahead)).await?,
    };
    if let Some(value) = decode(cx, &[&record.item], blobs).await.remove(0) {
        return Ok(Response::Found { item: record.item, value: Some(value) });
    }
    // Peers keep only current values, so it is lost only if the leader still has this version.
    cx.with(|replicas, env| {
        let unchanged = env.store.view().item(&key)?.is_some_and(|now| now.item == record.item);
        let leads = replicas.owner(&key).is_some_and(|replica| replica.group().is_leader());
        Err(if unchanged && leads { Error::Unreadable.into() } else { env.elsewhere(&key) })
    })
}

/// For an item's blobs, on a drive for which so many reads wait.
async fn read_where_least_busy(
    cx: &Cx,
    repair: &ValueRepair,
    key: &Key,
    item: &Item,
    wanted: Vec<Located>,
    ahead: u32,
) -> Served<Vec<Option<Value>>> {
    if let Some(blobs) = repair.fetch_unless_busy(&wanted, ahead / 2).await? {
        return Ok(blobs);
    }
    // They must be located just now.
    let record = cx.env(|env| env.store.view().item(key))?.filter(|record| record.item == *item);
    repair.read_or_fetch(record.ok_or_else(|| cx.elsewhere(key))?.locate_all(key).collect()).await
}

/// The newest kept version that matches, as of now, and the stamp that its range has now.
pub async fn find_kept(cx: &Cx, key: &Key, selector: Selector) -> Served<(Option<(Key, Record)>, oncekv_types::Stamp)> {
    let finder = cx.with(|replicas, env| replicas.finder(env, key)).ok_or_else(|| cx.elsewhere(key))?;
    let (view, key, up_to) = (cx.env(|env| env.store.view().clone()), key.clone(), finder.up_to);
    Ok((cx.read_index(&view, move |view: &View| finder.select(view, &key, selector)).await?, up_to))
}

/// For a read that has just been confirmed. If it finds the version, `key` becomes that one's hidden key.
async fn select_kept(cx: &Cx, key: &mut Key, selector: Selector) -> Served<Option<Record>> {
    let (Some((hidden, found)), _) = find_kept(cx, key, selector).await? else { return Ok(None) };
    // Its blobs must be located just now.
    let record = cx.env(|env| env.store.view().item(&hidden))?.filter(|record| record.item == found.item);
    let record = record.ok_or_else(|| cx.elsewhere(key))?;
    *key = hidden;
    Ok(Some(record))
}

/// The first write to the key under this idempotency key, of those that were committed before the call.
pub async fn receipt(cx: &Cx, key: Key, idempotency_key: String) -> Served<Response> {
    confirm(cx, &Span { start: key.clone(), end: key.successor() }).await?;
    cx.with(|replicas, env| {
        let range = replicas.serving(&key).ok_or_else(|| env.elsewhere(&key))?.range();
        if let Some(error) = lost_receipts::refusal(env, range, &key, &idempotency_key) {
            return Err(error.into());
        }
        let found = receipts::find(env.store.view(), &range.span.start, &key, &idempotency_key)?;
        Ok(found.map_or(Response::Done, |it| Response::Receipt(it.first_write())))
    })
}

/// The memory that it takes to read a value: its blobs, and what they decode to.
pub fn reading_bytes(item: &Item) -> u64 {
    let formed_bytes = if item.form.is_plain() { 0 } else { item.formed_fingerprint().size_bytes.into() };
    item.stored_bytes() + formed_bytes + if item.tail.is_some() { item.size_bytes() } else { 0 }
}

/// The items' values, with `None` for each that no replica can give. `blobs` are all of theirs, located just now.
pub async fn values(cx: &Cx, repair: &ValueRepair, items: &[&Item], blobs: Vec<Located>) -> Served<Vec<Option<Value>>> {
    Ok(decode(cx, items, repair.read_or_fetch(blobs).await?).await)
}

async fn decode(cx: &Cx, items: &[&Item], blobs: Vec<Option<Value>>) -> Vec<Option<Value>> {
    if items.iter().all(|item| item.is_plain()) {
        return blobs;
    }
    let mut blobs = blobs.into_iter();
    let stored = items.iter().map(|item| {
        let own: Vec<_> = blobs.by_ref().take(item.blobs().count()).flatten().collect();
        (Item::clone(item), own)
    });
    let stored: Vec<_> = stored.collect();
    let rebuild = move || stored.into_iter().map(|(item, blobs)| oncekv_codec::rebuild(&item, &blobs));
    cx.compute_on(Some(items.iter().map(|item| reading_bytes(item)).sum()), move || rebuild().collect()).await
}
