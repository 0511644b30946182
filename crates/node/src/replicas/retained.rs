//! Values that a move has taken from their old names here, before their new names have come.
//!
//! Invariant: a node frees no moved value until it holds the row that replaces it, or there is no such row for it to hold. It
//! follows each range at its own pace, and the other replicas may be lost meanwhile.
//!
//! They lie under [keys](Key::retained) beyond every range. So they are this node's alone, and no client, peer or check sees them.

use super::{history, intents::Taking, moves, remains::Remains, table::Replicas, tombstones, trail::Trail};
use crate::env::Env;
use oncekv_service::Setback;
use oncekv_storage::{Record, Result, View};
use oncekv_types::{Item, Key, Move, Span, Stamp, Tombstone, format};
use std::{cmp::Reverse, collections::BTreeSet};

/// The attribute that has its move.
const MOVE: &str = "oncekv-move";

/// What the attribute adds to a row, beyond twice the two names.
pub const ROW_BYTES: u64 = 192;

/// Whether this node is a member of the key's range.
pub fn is_member(replicas: &Replicas, env: &Env, key: &Key) -> bool {
    replicas.owner(key).is_some() || env.routes.find(key).is_none_or(|route| route.range.member(env.id).is_some())
}

/// Whether the key has an item from then on, and its value. A row alone won't do, though there may be no room for more.
pub fn has_value_since(env: &Env, key: &Key, stamp: Stamp) -> Result<bool> {
    Ok(env.store.view().item(key)?.is_some_and(|own| own.item.stamp() >= stamp && !own.needs_repair()))
}

/// For the item that the move's old name had here. It goes by what is known here, and errs on the side of keeping the value.
pub fn is_needed(replicas: &Replicas, env: &Env, item: &Item, moved: &Move) -> Result<bool> {
    let (view, mut trail) = (env.store.view(), Trail::from_item(item, vec![moved.clone()]));
    while trail.is_certain()
        && let Some(moved) = trail.pop().filter(|it| is_member(replicas, env, &it.to.key))
    {
        if !has_value_since(env, &moved.to.key, moved.to.began)? || moves::may_have_gone_on(replicas, view, &moved)? {
            return Ok(true);
        }
        // The key may have got its present value after this one had left it again.
        if !moves::is_there(view, &moved.to)? {
            trail.go_on(&moved, moves::leaving(view, &moved.to.key).collect::<Result<_>>()?);
        }
    }
    Ok(!trail.is_certain())
}

/// Keeps the value that the move's old name has from before it, whatever becomes of that key, unless that is not needed. Returns
/// whether it did.
pub fn add(replicas: &mut Replicas, env: &mut Env, moved: &Move) -> Result<bool> {
    let (view, key) = (env.store.view(), Key::retained(moved.to.version));
    if let Some(own) = view.item(&moved.from)?.filter(|own| !own.needs_repair() && own.item.stamp() < moved.stamp)
        && is_needed(replicas, env, &own.item, moved)?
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

/// From this key on. One that damage has made useless comes with no item and move.
pub fn list<'a>(view: &'a View, from: &Key) -> impl Iterator<Item = Result<(Key, Option<(Item, Move)>)>> + use<'a> {
    let read = |record: Record| {
        let text = record.item.attributes.get(MOVE).filter(|_| !record.needs_repair())?;
        let moved = format::decode(&hex::decode(text).ok()?).ok()?;
        Some((record.item, moved))
    };
    view.items(&Span::retained().from(from)).map(move |row| row.map(|(key, record)| (key, read(record))))
}

pub fn release(replicas: &Replicas, env: &mut Env, key: &Key) -> Result<()> {
    let store = env.store.writable(replicas.custody);
    store.view().item(key)?.iter().try_for_each(|record| store.delete(key, record))
}

/// A retained value that a recovery of both its ranges would leave with no name.
struct Stray {
    retained: Key,
    old_name: Key,
    /// If it may have that.
    new_name: Option<Key>,
    /// Of its move. The latest gets a name that several want.
    stamp: Stamp,
}

/// One that is just as it was moved may have its new name, if that is free. Any other may be of another document by now, and only
/// its old name is safe.
fn strays(replicas: &Replicas, view: &View) -> Result<Vec<Stray>> {
    let mut strays = Vec::new();
    for row in list(view, &Key::default()) {
        let (retained, Some((item, first))) = row? else { continue };
        let records = moves::leaving(view, &first.from).chain([Ok(first.clone())]).collect::<Result<_>>()?;
        let mut trail = Trail::from_item(&item, records);
        let stray =
            |new_name, stamp| Stray { retained: retained.clone(), old_name: first.from.clone(), new_name, stamp };
        if !trail.is_certain() && moves::may_lack_records(replicas, &first.from, first.stamp) {
            strays.push(stray(None, first.stamp));
            continue;
        }
        while let Some(moved) = trail.pop() {
            let has_arrived = moves::has_arrived(replicas, view, &moved)?;
            // A copy passes over the names in between.
            if has_arrived && trail.go_on(&moved, moves::leaving(view, &moved.to.key).collect::<Result<_>>()?) {
                continue;
            }
            let is_intact = view.item(&moved.to.key)?.map(|own| !own.needs_repair());
            // The lost members may have resolved the intent, and its home erased the decision. It then ends here as if aborted.
            let is_pending = moves::is_pending(replicas, view, &moved.to)?;
            let is_missed = !has_arrived || moves::may_have_gone_on(replicas, view, &moved)?;
            if is_intact == Some(false) || is_pending || is_missed {
                strays
                    .push(stray((trail.is_certain() && is_intact != Some(true)).then_some(moved.to.key), moved.stamp));
                break;
            }
        }
    }
    Ok(strays)
}

/// For the values that a range which is being forced would leave with no name: each with the name that it is to get. Call it while
/// the range's replica is still here.
///
/// It assigns the names in all ranges, since a value that is left for a range which is forced later must find its name free there.
pub(super) fn plan_returns(replicas: &Replicas, view: &View, span: &Span) -> Result<Vec<(Key, Key)>> {
    let mut strays = strays(replicas, view)?;
    strays.sort_by_key(|stray| Reverse(stray.stamp));
    // Each that goes back may need another's new name.
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        let going_back = strays.iter().filter(|stray| stray.new_name.is_none());
        let mut taken = BTreeSet::from_iter(going_back.map(|stray| stray.old_name.clone()));
        for stray in &mut strays {
            has_changed |= stray.new_name.take_if(|name| !taken.insert(name.clone())).is_some();
        }
    }
    let returns = strays.into_iter().map(|stray| (stray.retained, stray.new_name.unwrap_or(stray.old_name)));
    Ok(returns.filter(|(_, name)| span.contains(name)).collect())
}

/// Each gets a new version and date, as if it were put now. None replaces a value, which may have been moved away too. Call it once
/// the keys that lack values have been given up.
pub(super) fn give_back(
    replicas: &Replicas,
    env: &mut Env,
    returns: Vec<(Key, Key)>,
    remains: &mut Remains,
) -> Result<()> {
    for (retained, key) in returns {
        let (Some(taken), None) = (env.store.view().item(&retained)?, env.store.view().item(&key)?) else { continue };
        // A replica that has missed its range's split has no stamps, and an older value would give way to the key's delete marker.
        let newest_kept = history::kept(env.store.view(), &key).next().transpose()?.map(|(_, it)| it.item.stamp());
        let (stamp, now_unix_ms) = (remains.stamps.last.max(newest_kept.unwrap_or_default()), env.today_unix_ms());
        let before = tombstones::take(env.store.writable(replicas.custody), &key, |_| true)?;
        let mut dated = taken.item.clone();
        let before = before.unwrap_or(Tombstone { past: remains.stamps.erased, ..Tombstone::default() });
        dated.begin(&before, stamp, now_unix_ms);
        dated.set_rules(env.rules.latest().serial_for(&key, None));
        dated.set_has_moved_base(true);
        let (modified_unix_ms, stamped) = (dated.modified_unix_ms, dated.stamped.expect("it has just begun"));
        let (from, version) = (retained.clone(), env.unique());
        let taking = Taking { from, version, modified_unix_ms, stamped, is_shared: false, has_own_base: false };
        let mut item = taking.item(&taken.item, stamp, None);
        item.attributes.remove(MOVE);
        env.store.writable(replicas.custody).rename((&retained, &taken), &key, None, item, None)?;
        remains.note(key, Setback::Older);
    }
    Ok(())
}
