//! Keeps the values of a snapshot readable, within one span, after they have been overwritten or moved.

use crate::{
    Store, View,
    space::{self, Extent},
};
use oncekv_types::{Key, Span};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PinId(u64);

struct Pin {
    span: Span,
    /// Only the first value to die under each key can be the snapshot's.
    held: BTreeMap<Key, Arc<Vec<Extent>>>,
    held_bytes: u64,
    /// See [`crate::index::Index::footprint`].
    footprint: (u64, u64),
}

#[derive(Default)]
pub struct Pins {
    pins: BTreeMap<PinId, Pin>,
    next: u64,
    held_keys: usize,
    /// Blocks that several pins hold count once.
    held_bytes: u64,
}

impl Pins {
    /// What all pins together may remember, which bounds their memory.
    const MAX_HELD_KEYS: usize = 200_000;

    /// Returns whether any pin took the dead value.
    pub fn hold(&mut self, key: &Key, extents: &[Extent]) -> bool {
        let mut shared = None;
        for pin in self.pins.values_mut() {
            if !extents.is_empty() && pin.span.contains(key) && !pin.held.contains_key(key) {
                pin.held.insert(key.clone(), Arc::clone(shared.get_or_insert_with(|| Arc::new(extents.to_vec()))));
                pin.held_bytes += space::total_bytes(extents);
                self.held_keys += 1;
            }
        }
        self.held_bytes += shared.as_deref().map_or(0, space::total_bytes);
        shared.is_some()
    }

    pub fn extents(&self) -> impl Iterator<Item = &Extent> {
        self.pins.values().flat_map(|pin| pin.held.values()).flat_map(|extents| extents.iter())
    }
}

impl Store {
    /// A snapshot, whose values within `span` stay readable while [`Store::is_pinned`].
    pub fn pin(&mut self, span: Span) -> (PinId, View) {
        let id = PinId(self.pins.next);
        self.pins.next += 1;
        self.pins
            .pins
            .insert(id, Pin { span, held: BTreeMap::new(), held_bytes: 0, footprint: self.index.footprint() });
        (id, self.view().clone())
    }

    pub fn is_pinned(&self, id: PinId) -> bool {
        self.pins.pins.contains_key(&id)
    }

    pub fn unpin(&mut self, id: PinId) {
        let Some(pin) = self.pins.pins.remove(&id) else { return };
        self.pins.held_keys -= pin.held.len();
        for extents in pin.held.into_values().filter_map(Arc::into_inner) {
            self.pins.held_bytes -= space::total_bytes(&extents);
            self.checkpoints.bury(&extents);
        }
    }

    /// Breaks the oldest pins while their snapshots keep too much memory, and the costliest before it can cost a put
    /// its space.
    pub(crate) fn limit_pins(&mut self) {
        // Later pins come later, and so have the larger share of what they have in common.
        let shared: BTreeMap<_, _> = self.pins.pins.values().map(|pin| pin.footprint).collect();
        if shared.len() > 1 && shared.values().sum::<u64>() > self.settings.snapshot_bytes {
            let oldest = self.pins.pins.iter().take_while(|(_, pin)| Some(&pin.footprint.0) == shared.keys().next());
            oldest.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.unpin(id));
        }

        // Blocks come back only with the last pin that holds them, so breaking one may give nothing.
        let allowed_bytes = self.space.available_bytes().saturating_sub(self.settings.log_reserve_bytes);
        while self.pins.held_keys > Pins::MAX_HELD_KEYS || self.pins.held_bytes > allowed_bytes {
            let costliest = self.pins.pins.iter().max_by_key(|(_, pin)| pin.held_bytes).map(|(&id, _)| id);
            self.unpin(costliest.expect("something is held"));
        }
    }
}
