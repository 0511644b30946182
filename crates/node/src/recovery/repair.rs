//! Gets single values from peers: for a read that met damage, for catch-up, and to repair what the scrub found.
//!
//! A version's bytes never change, and each is checked against its fingerprint, so any node that has them will do.

use super::pace::paced;
use crate::{
    core::Core,
    task::{Cx, Fail, Served, survive},
};
use futures_util::future::{Either, select};
use oncekv_replication::Surroundings;
use oncekv_storage::{Located, Room};
use oncekv_types::{Key, NodeId, Span, Value, Version};
use oncekv_wire::{Op, Reply};
use std::{pin::pin, time::Duration};

/// Serves [`Op::Fetch`].
pub async fn lend(cx: &Cx, to: NodeId, wanted: Vec<(Key, Version)>) -> Served<Reply> {
    let (held, reading) = cx.with(|core| -> Served<_> {
        wanted.first().into_iter().for_each(|(key, _)| core.keep_sources(to, key));
        let (mut held, mut located) = (Vec::new(), Vec::new());
        for (key, version) in &wanted {
            let record = core.store.view().item(key)?.filter(|record| record.item.version == *version);
            let found = record.map(|record| record.locate(key)).or_else(|| core.store.locate_spare(key, *version));
            held.push(found.is_some());
            located.extend(found);
        }
        Ok((held, core.store.read(located)))
    })?;
    // If this disk stalls, the caller is better off asking elsewhere.
    let stalled = async {
        while !cx.with(|core| core.peers.own.stalled) {
            cx.tick().await;
        }
    };
    let (read, stalled) = (pin!(cx.values(reading)), pin!(stalled));
    let Either::Left((values, _)) = select(read, stalled).await else { return Err(Fail::Lost) };
    let mut values = values.into_iter();
    Ok(Reply::Values(held.into_iter().map(|held| held.then(|| values.next().flatten()).flatten()).collect()))
}

/// Fills the gaps in `values` from one node.
async fn fetch(cx: &Cx, node: NodeId, wanted: &[Located], values: &mut [Option<Value>]) -> Served<()> {
    let mut gaps: Vec<_> = wanted.iter().zip(values).filter(|(_, value)| value.is_none()).collect();
    let op = Op::Fetch(gaps.iter().map(|(located, _)| (located.key.clone(), located.version)).collect());
    let Reply::Values(fetched) = cx.ask(node, op).await? else { return Err(Fail::Lost) };
    for ((located, slot), value) in gaps.iter_mut().zip(fetched) {
        **slot = value.filter(|value| value.fingerprint() == located.fingerprint);
        cx.core().metrics.catch_up_bytes_total += slot.as_ref().map_or(0, Value::size_bytes);
    }
    Ok(())
}

/// Values of one range, from this disk or else from its other members. They must have been located just now.
pub async fn read_or_fetch(cx: &Cx, wanted: Vec<Located>) -> Served<Vec<Option<Value>>> {
    let reading = cx.with(|core| core.store.read(wanted.clone()));
    let mut values = cx.values(reading).await;
    let Some(first_gap) = values.iter().position(Option::is_none) else { return Ok(values) };
    for node in cx.with(|core| core.lenders(&wanted[first_gap].key)) {
        if values.iter().any(Option::is_none) {
            survive(fetch(cx, node, &wanted, &mut values).await)?;
        }
    }
    Ok(values)
}

impl Core {
    fn lenders(&self, key: &Key) -> Vec<NodeId> {
        let members = self.routes.find(key).into_iter().flat_map(|route| route.range.nodes());
        let former = self.recovery.former_members.keys().copied();
        members.chain(former).filter(|&node| node != self.id && self.peers.is_up(node)).collect()
    }
}

/// Takes a chunk off the front.
fn next_chunk(cx: &Cx, wanted: &mut Vec<Located>) -> Vec<Located> {
    let mut room_bytes = cx.with(|core| core.chunk_bytes()) as i64;
    let fits = |located: &&Located| {
        let fits = room_bytes > 0;
        room_bytes -= i64::from(located.fingerprint.size_bytes);
        fits
    };
    wanted.drain(..wanted.iter().take_while(fits).count()).collect()
}

/// Stores those that came, if there is room or soon will be.
async fn store(cx: &Cx, wanted: Vec<Located>, values: Vec<Option<Value>>) -> Served<()> {
    let found: Vec<_> = wanted
        .into_iter()
        .zip(values)
        .filter_map(|(located, value)| Some((located.key, located.version, value?)))
        .collect();
    let must_wait = |core: &mut Core| {
        let bytes = found.iter().map(|(.., value)| core.store.bytes_on_disk(value.fingerprint())).sum();
        core.store.room(bytes) == Room::Soon || core.store.is_behind()
    };
    while cx.with(must_wait) {
        cx.tick().await;
    }
    if let Some(written) = cx.with(|core| core.store.repair(found).map(|job| job.map(|job| core.waiters.job(job))))? {
        written.await;
    }
    Ok(())
}

/// Fetches values, in key order, straight into sorted files. One that the node no longer has stays missing.
pub async fn copy_values(
    cx: &Cx,
    from: NodeId,
    mut wanted: Vec<Located>,
    still_wanted: impl Fn(&mut Core) -> Served<()>,
) -> Served<()> {
    while !wanted.is_empty() {
        cx.with(&still_wanted)?;
        let chunk = next_chunk(cx, &mut wanted);
        let bytes = chunk.iter().map(|located| u64::from(located.fingerprint.size_bytes)).sum();
        let copy = async {
            let mut values = vec![None; chunk.len()];
            fetch(cx, from, &chunk, &mut values).await?;
            store(cx, chunk, values).await
        };
        paced(cx, bytes, copy).await?;
    }
    Ok(())
}

pub async fn repair_forever(cx: Cx) -> Served<()> {
    loop {
        cx.sleep(Duration::from_millis(500)).await;
        let mut from = Key::default();
        while let Some(mut wanted) = cx.with(|core| core.next_to_repair(&mut from))? {
            if !wanted.is_empty() {
                let chunk = next_chunk(&cx, &mut wanted);
                from = wanted.first().map_or(from, |rest| rest.key.clone());
                let values = read_or_fetch(&cx, chunk.clone()).await?;
                let found_any = values.iter().any(Option::is_some);
                store(&cx, chunk, values).await?;
                if !found_any {
                    cx.tick().await;
                }
            }
        }
    }
}

impl Core {
    /// Some values of one range that wait for repair, from `from` on. Moves `from` past them.
    fn next_to_repair(&self, from: &mut Key) -> Served<Option<Vec<Located>>> {
        let rest = Span { start: from.clone(), end: Key::END };
        let keys = self.store.needing_repair(&rest, self.settings.step_keys)?;
        let Some(first) = keys.first() else { return Ok(None) };
        let Some(owner) = self.owner(first) else {
            *from = self.owners.range(first..).next().map_or(Key::END, |(start, _)| start.clone());
            return Ok(Some(Vec::new()));
        };
        let mut wanted = Vec::new();
        *from = owner.range().span.end.clone();
        // Catch-up fetches its own values, and with no room there is nowhere to put any.
        if owner.holding == crate::replica::Holding::Whole && self.store.has_room_for_repairs() {
            for key in keys.iter().filter(|key| owner.range().span.contains(key)) {
                wanted.extend(self.store.view().item(key)?.map(|record| record.locate(key)));
                *from = key.successor();
            }
        }
        Ok(Some(wanted))
    }
}
