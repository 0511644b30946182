//! What a node keeps of its routes across a restart, so that ranges which `recover` has given up stay so, and a split that
//! it has copied past can still be proven.
//!
//! See `recovery/rejoin.rs` for their use.

use crate::records;
use oncekv_placement::rescue::era;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Descriptor, Key, RouteTable, Span};

pub struct LastingRoutes {
    /// For each key that has been through a recovery, a descriptor of the latest era that this node has heard of.
    recovered: Vec<Descriptor>,
    /// The checkpoint that has them all.
    checkpoint: u64,
    /// New ranges that a copy has passed over. One goes once a later route shows that it has had a majority of its own.
    passed_over: Vec<Descriptor>,
}

impl LastingRoutes {
    pub(super) fn load(view: &View) -> Result<Self> {
        let (recovered, passed_over) = (records::load_recovered(view)?, records::load_passed_over(view)?);
        Ok(Self { recovered, checkpoint: 0, passed_over })
    }

    /// Call it with each route that is news.
    pub(super) fn learn(&mut self, store: &mut Store, range: &Descriptor) {
        if era(range.generation) > 0 && !self.covers(range) {
            records::save_recovered(store, range);
            self.recovered.push(range.clone());
            self.checkpoint = store.request_checkpoint();
        }
        let is_outdated = |old: &mut Descriptor| old.generation < range.generation && old.span.overlaps(&range.span);
        self.passed_over.extract_if(.., is_outdated).for_each(|old| records::remove_passed_over(store, old.id));
    }

    /// Replaces each recovery's descriptor with the later ones that now have all its keys. They show as much, and its
    /// bounds may name keys that have since been deleted.
    pub(super) fn renew(&mut self, store: &mut Store, routes: &RouteTable) {
        for old in std::mem::take(&mut self.recovered) {
            let heirs = Vec::from_iter(routes.overlapping(&old.span).map(|route| &route.range));
            let end = heirs.iter().try_fold(&old.span.start, |next, heir| {
                (heir.span.contains(next) && heir.generation >= old.generation).then_some(&heir.span.end)
            });
            records::remove_recovered(store, &old);
            self.recovered.extend(if end >= Some(&old.span.end) { heirs } else { vec![&old] }.into_iter().cloned());
        }
        self.recovered.sort_by_key(|range| (range.id, range.generation));
        self.recovered.dedup();
        self.recovered.iter().for_each(|range| records::save_recovered(store, range));
    }

    /// It is durable with the checkpoint that ends the copy.
    pub(super) fn pass_over(&mut self, store: &mut Store, range: &Descriptor) {
        records::save_passed_over(store, range);
        self.passed_over.retain(|old| old.id != range.id);
        self.passed_over.push(range.clone());
    }

    pub fn passed_over(&self, key: &Key) -> impl Iterator<Item = &Descriptor> {
        self.passed_over.iter().filter(move |range| range.span.contains(key))
    }

    fn covers(&self, range: &Descriptor) -> bool {
        let mut key = &range.span.start;
        while *key < range.span.end {
            match self.recovered_since(key, era(range.generation) - 1) {
                Some(known) => key = &known.span.end,
                None => return false,
            }
        }
        true
    }

    /// A descriptor which shows that the key's range of that era has been given up.
    pub fn recovered_since(&self, key: &Key, old_era: u64) -> Option<&Descriptor> {
        self.recovered.iter().find(|range| era(range.generation) > old_era && range.span.contains(key))
    }

    /// Those of recoveries that took in any of these keys.
    pub fn recovered_within(&self, span: &Span) -> impl Iterator<Item = &Descriptor> {
        self.recovered.iter().filter(move |range| range.span.overlaps(span))
    }

    /// Once it is durable, so are the recoveries that this node has heard of.
    pub fn checkpoint(&self) -> u64 {
        self.checkpoint
    }
}
