//! Reads a part of a long compressed value, or of a delta from one, at the cost of the frames that hold it.
//!
//! It only tries. Whatever goes wrong, the caller reads the whole value, which tells damage from a move and repairs it.

use crate::{
    cx::Cx,
    env::StoreHandle,
    memory::{Line, Memory, Need},
    task::Served,
};
use oncekv_codec::{Excerpt, FRAME_BYTES};
use oncekv_storage::{Located, Reading};
use oncekv_types::{ByteRange, Item, Key, NodeId, Value, Version};
use std::ops::Range;

/// The bytes that `range` asks of the item, if they can be read without the rest.
pub fn wanted(item: &Item, range: ByteRange) -> Option<Range<usize>> {
    Excerpt::table_of(item)?;
    let Range { start, end } = range.within(item.size_bytes());
    (start < end && end - start < item.size_bytes()).then_some(start as usize..end as usize)
}

pub async fn read(
    cx: &Cx,
    memory: &Memory,
    caller: NodeId,
    key: &Key,
    item: &Item,
    wanted: Range<usize>,
) -> Served<Option<Value>> {
    let base = item.base_version();
    let own = Some(item.blob()).filter(|own| own.version != base);
    let delta_bytes = own.map_or(0, |own| u64::from(own.fingerprint.size_bytes));
    let bytes = (2 * wanted.len() + FRAME_BYTES) as u64 + delta_bytes;
    let mut reservation = memory.take(Need { line: Line::Excerpts, caller, bytes }, false).await?;

    let table = Vec::from_iter(Excerpt::table_of(item));
    let Some(table) = blob(cx, key, base, |store, base| store.read_parts(&base, &table)).await? else {
        return Ok(None);
    };
    let delta = match own {
        Some(own) => blob(cx, key, own.version, |store, own| store.read(vec![own])).await?.and_then(|mut it| it.pop()),
        None => None,
    };
    let (item, wanted_bytes) = (item.clone(), wanted.len());
    let plan = move || Excerpt::plan(&item, wanted, table[0].bytes(), delta.as_ref());
    let Some(excerpt) = cx.compute(plan).await else { return Ok(None) };

    let frames = excerpt.frames();
    reservation.resize((wanted_bytes + frames.iter().map(Range::len).sum::<usize>()) as u64);
    let Some(frames) = blob(cx, key, base, |store, base| store.read_parts(&base, &frames)).await? else {
        return Ok(None);
    };
    Ok(cx.compute(move || excerpt.fill(&frames)).await)
}

/// Reads from where the blob is now. `None` if the key no longer has it, or any of it can't be read.
async fn blob(
    cx: &Cx,
    key: &Key,
    version: Version,
    start: impl FnOnce(&mut StoreHandle, Located) -> Reading,
) -> Served<Option<Vec<Value>>> {
    let record = cx.env(|env| env.store.view().item(key))?;
    let Some(located) = record.and_then(|record| record.locate_version(key, version)) else { return Ok(None) };
    Ok(cx.values(cx.env(|env| start(&mut env.store, located))).await?.into_iter().collect())
}
