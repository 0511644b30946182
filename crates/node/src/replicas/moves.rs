//! The table of [`Move`]s. Each is filed under its old name, and outlives the tombstone there.
//!
//! They lead a purge to a value's old names, tell a copy which values to [retain](super::retained), and tell a forced recovery
//! which keys it lacks.

use super::{
    intents,
    receipts::{bounds, filed_under},
    retained,
    table::Replicas,
    tombstones,
    write::Applying,
};
use oncekv_storage::{NodeTable, Record, Result, Store, View};
use oncekv_types::{ClusterTime, Destination, Key, Move, MoveName, Space, Span, Stamp};

/// Far more than two leaders' times differ. An entry from before a move may have a later stamp than the move has in another range.
const CLOCKS_DIFFER_MS: u64 = 1000;

fn row_name(MoveName { from, to }: &MoveName) -> Vec<u8> {
    filed_under(from, to.raw())
}

/// From `first` on, with old names before `end`.
pub fn following<'a>(view: &'a View, first: &MoveName, end: &Key) -> impl Iterator<Item = Result<Move>> + use<'a> {
    let (_, end) = bounds(&Span { start: first.from.clone(), end: end.clone() });
    view.rows(NodeTable::Moves, &row_name(first), &end).map(|row| row.map(|(_, moved)| moved))
}

/// All that have taken values from the key.
pub fn leaving<'a>(view: &'a View, key: &Key) -> impl Iterator<Item = Result<Move>> + use<'a> {
    following(view, &MoveName { from: key.clone(), to: Key::default() }, &key.successor())
}

/// Some move that may have taken the value on from that key.
pub fn next(view: &View, to: &Destination) -> Result<Option<Move>> {
    leaving(view, &to.key)
        .find(|row| row.as_ref().map_or(true, |it| it.version == to.version || it.stamp >= to.began))
        .transpose()
}

/// A move that has taken a value from the key since then. It looks at only a few, since a key may be renamed to many.
pub fn any_since(view: &View, key: &Key, stamp: Stamp) -> Result<Option<Move>> {
    let few = leaving(view, key).take(8).collect::<Result<Vec<_>>>()?;
    Ok(few.into_iter().filter(|moved| moved.stamp > stamp).min_by_key(|moved| moved.stamp))
}

pub fn get(view: &View, name: &MoveName) -> Result<Option<Move>> {
    view.row(NodeTable::Moves, &row_name(name))
}

/// It spares one with a greater stamp, which a later move has left.
pub(super) fn erase(store: &mut Store, name: &MoveName, up_to: Stamp) -> Result<()> {
    if get(store.view(), name)?.is_some_and(|moved| moved.stamp <= up_to) {
        store.delete_row(NodeTable::Moves, &row_name(name));
    }
    Ok(())
}

/// See [`Destination::had_by`]. One entry gives both names of a move within a range, and its stamp is when that began.
pub(super) fn had_by(replicas: &Replicas, Move { from, stamp, to, .. }: &Move) -> Option<Stamp> {
    let has_both = || replicas.owner(from).is_some_and(|own| own.range().span.contains(&to.key));
    to.had_by.or_else(|| (to.began == *stamp && has_both()).then_some(*stamp))
}

/// Whether the move's new name here seems to have had the value, or is about to take it. Clocks can mislead it, so it only
/// chooses which keys a forced recovery names. No stamp after `committed` proves the move.
pub fn has_arrived(
    replicas: &Replicas,
    view: &View,
    moved @ Move { stamp, to, .. }: &Move,
    committed: Stamp,
) -> Result<bool> {
    let own = view.item(&to.key)?.map(|own| own.item);
    if own.as_ref().is_some_and(|own| own.version == to.version) {
        return Ok(true);
    }
    if let Some(owner) = replicas.owner(&to.key) {
        // A forced recovery raises the stamps past all that it has lost.
        let well_after = Stamp::at(ClusterTime(stamp.reached_at().0 + CLOCKS_DIFFER_MS));
        let is_past = committed >= had_by(replicas, moved).unwrap_or(well_after)
            && owner.range().recovered_at.is_none_or(|at| at < *stamp);
        if is_past || intents::get(view, owner, &to.key)?.is_some_and(|intent| intent.takes(to.version)) {
            return Ok(true);
        }
    }
    Ok(own.map(|own| own.stamp()).max(tombstones::get(view, &to.key)?.map(|it| it.stamp)) >= Some(*stamp))
}

impl Applying<'_> {
    /// For a key whose value is about to go elsewhere.
    fn note_move(&mut self, from: &Key, old: &Record, to: Destination) -> Option<Move> {
        let stamps = &mut self.replicas.at(self.range).stamps;
        // Only an entry of format 7 begins that.
        if !stamps.tracks_histories() || !from.is_in(Space::User) {
            return None;
        }
        stamps.note_move();
        let moved = Move { from: from.clone(), version: old.item.version, stamp: stamps.last, to };
        self.env.store.writable(self.replicas.custody).put_row(NodeTable::Moves, &row_name(&moved.name()), &moved);
        Some(moved)
    }

    /// For a value that the same entry gives its new name.
    pub fn note_rename(&mut self, from: &Key, old: &Record, key: &Key, version: oncekv_types::Version) {
        let began = self.replicas.at(self.range).stamps.last;
        self.note_move(from, old, Destination { key: key.clone(), version, began, had_by: None });
    }

    /// For one whose new name gets it by another entry, as a rule of another range.
    pub fn note_departure(&mut self, from: &Key, to: Destination) -> Result<()> {
        let Some(old) = self.env.store.view().item(from)? else { return Ok(()) };
        let moved = self.note_move(from, &old, to);
        moved.iter().try_for_each(|moved| retained::add(self.replicas, self.env, moved).map(drop))
    }
}
