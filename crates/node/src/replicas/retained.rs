//! Values that a move has taken from their old names here, before their new names have come.
//!
//! Invariant: a node frees no moved value until it holds the row that replaces it, or there is no such row for it to hold. It
//! follows each range at its own pace, and the other replicas may be lost meanwhile.
//!
//! If a forced recovery loses that row, the value stays until `recover` has [given it a name](crate::recovery::strays).
//!
//! They lie under [keys](Key::retained) beyond every range. So they are this node's alone, and no client, peer or check sees them.

use super::{intents, moves, table::Replicas, trail::Trail};
use crate::env::Env;
use oncekv_storage::{Record, Result, View};
use oncekv_types::{Destination, Item, Key, Move, Span, Stamp, Version, format};

/// The attribute that has its move.
pub const MOVE: &str = "oncekv-move";

/// What the attribute adds to a row, beyond twice the two names.
pub const ROW_BYTES: u64 = 192;

/// Whether this node is a member of the key's range.
pub fn is_member(replicas: &Replicas, env: &Env, key: &Key) -> bool {
    replicas.owner(key).is_some() || env.routes.find(key).is_none_or(|route| route.range.member(env.id).is_some())
}

/// The key's item, if its value is here too. A row alone won't do, though there may be no room for more.
pub fn held_item(env: &Env, key: &Key) -> Result<Option<Item>> {
    Ok(env.store.view().item(key)?.filter(|own| !own.needs_repair()).map(|own| own.item))
}

/// Whether any of these keys has been through a forced recovery since then.
pub fn is_recovered_since(env: &Env, span: &Span, stamp: Stamp) -> bool {
    env.lasting_routes.recovered_within(span).any(|range| range.recovered_at >= Some(stamp))
}

/// Whether the key's replica here has all that its range did up to `stamp`, for a move that `began` then.
fn has_reached(replicas: &Replicas, env: &Env, key: &Key, stamp: Stamp, began: Stamp) -> bool {
    replicas.owner(key).filter(|own| own.is_complete() && own.stamps.last >= stamp).is_some_and(|own| {
        let is_recovered = own.range().recovered_at >= Some(began) || is_recovered_since(env, &Span::only(key), began);
        !is_recovered || own.stamps.kept_moves().is_some_and(|kept| kept.began_after < began && stamp <= kept.had_by)
    })
}

/// Whether the move's new name has had the value here. That may have been overwritten, deleted or moved on since.
fn has_come(replicas: &Replicas, env: &Env, moved: &Move) -> Result<bool> {
    let (view, Destination { key, version, began, .. }) = (env.store.view(), &moved.to);
    let Some(own) = replicas.owner(key).filter(|own| own.is_complete()) else { return Ok(false) };
    let has_its_part = match moves::had_by(replicas, moved) {
        Some(stamp) => has_reached(replicas, env, key, stamp, *began),
        None => replicas.arrivals.has(*version),
    };
    Ok(has_its_part
        && !intents::get(view, own, key)?.is_some_and(|intent| intent.takes(*version))
        && view.item(key)?.is_none_or(|own| !own.needs_repair()))
}

/// Whether the item's value is not known to be here under a later name, to have been replaced or deleted there, or to have gone to
/// a key that `is_foreign`. It goes by what is on this node's disk, and compares no stamp with a clock.
pub fn is_unreplaced(
    replicas: &Replicas,
    env: &Env,
    item: &Item,
    moved: &Move,
    is_foreign: impl Fn(&Key) -> bool,
) -> Result<bool> {
    let (view, mut records) = (env.store.view(), vec![moved.clone()]);
    if item.version != moved.version {
        if !has_reached(replicas, env, &moved.from, moved.stamp, moved.to.began) {
            return Ok(true);
        }
        records.extend(moves::leaving(view, &moved.from).collect::<Result<Vec<_>>>()?);
    }
    let mut trail = Trail::from_item(item, records);
    while let Some(moved) = trail.pop() {
        let Destination { key, version, .. } = &moved.to;
        if is_foreign(key) {
            return Ok(!trail.is_certain());
        }
        let is_held = held_item(env, key)?.is_some_and(|own| own.version == *version);
        if is_held && trail.is_certain() {
            continue;
        }
        let has_left = trail.go_on(&moved, moves::leaving(view, key).collect::<Result<_>>()?);
        if !(is_held || has_left || has_come(replicas, env, &moved)?) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// For the item that the move's old name had here. It goes by what is known here, and errs on the side of keeping the value.
pub fn is_needed(replicas: &Replicas, env: &Env, item: &Item, moved: &Move) -> Result<bool> {
    // A move that ends during a forced recovery, or after one, may have lost its new name on the other nodes too.
    let may_be_lost = replicas.owner(&moved.from).is_some_and(|own| own.is_stopped())
        || is_recovered_since(env, &Span::all(), moved.to.began);
    is_unreplaced(replicas, env, item, moved, |key| !may_be_lost && !is_member(replicas, env, key))
}

/// An earlier value of the old name may be kept for the same move, and must leave room for the one that is moved.
fn id(item: &Item, moved: &Move) -> Key {
    Key::retained(if item.version == moved.version { moved.to.version } else { item.version })
}

/// Keeps the value that the move's old name has from before it, whatever becomes of that key, unless that is not needed. Returns
/// whether it did.
pub fn add(replicas: &mut Replicas, env: &mut Env, moved: &Move) -> Result<bool> {
    let view = env.store.view();
    if let Some(own) = view.item(&moved.from)?.filter(|own| !own.needs_repair() && own.item.stamp() < moved.stamp)
        && is_needed(replicas, env, &own.item, moved)?
        && let key = id(&own.item, moved)
        && view.item(&key)?.is_none()
    {
        let mut item = own.item.clone();
        item.attributes.insert(MOVE.into(), hex::encode(format::encode(moved)));
        env.store.writable(replicas.custody).share((&moved.from, &own), &key, None, item, own.as_of)?;
        replicas.may_retain = true;
        tracing::debug!(?moved, "a moved value is retained");
        return Ok(true);
    }
    Ok(false)
}

/// For a put that comes without its value, as that has been moved since. It would free the key's earlier one before the move is here.
pub(super) fn add_ahead(replicas: &mut Replicas, env: &mut Env, moved: &Move) -> Result<()> {
    if !env.store.index_is_short() && add(replicas, env, moved)? {
        // No replay would do this again.
        env.store.request_checkpoint();
    }
    Ok(())
}

/// The move has given its new name this version, with the value.
pub(super) fn release_arrived(replicas: &Replicas, env: &mut Env, version: Version) -> Result<()> {
    let key = Key::retained(version);
    match env.store.view().item(&key)?.and_then(with_move) {
        Some((item, moved)) if item.version == moved.version => release(replicas, env, &key),
        _ => Ok(()),
    }
}

/// From this key on. One that damage has made useless comes with no item and move.
pub fn list<'a>(view: &'a View, from: &Key) -> impl Iterator<Item = Result<(Key, Option<(Item, Move)>)>> + use<'a> {
    view.items(&Span::retained().from(from)).map(|row| row.map(|(key, record)| (key, with_move(record))))
}

fn with_move(record: Record) -> Option<(Item, Move)> {
    let text = record.item.attributes.get(MOVE).filter(|_| !record.needs_repair())?;
    let moved = format::decode(&hex::decode(text).ok()?).ok()?;
    Some((record.item, moved))
}

pub fn release(replicas: &Replicas, env: &mut Env, key: &Key) -> Result<()> {
    let store = env.store.writable(replicas.custody);
    store.view().item(key)?.iter().try_for_each(|record| store.delete(key, record))
}
