//! What a node keeps of its routes across a restart, so that ranges which `recover` has given up stay so.
//!
//! See `recovery/rejoin.rs` for their use.

use crate::records;
use oncekv_placement::rescue::era;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Descriptor, Key};

pub struct LastingRoutes {
    /// For each key that has been through a recovery, the first descriptor of each era that this node heard of.
    recovered: Vec<Descriptor>,
    /// The checkpoint that has them all.
    checkpoint: u64,
}

impl LastingRoutes {
    pub(super) fn load(view: &View) -> Result<Self> {
        Ok(Self { recovered: records::load_recovered(view)?, checkpoint: 0 })
    }

    /// Call it with each route that is news.
    pub(super) fn learn(&mut self, store: &mut Store, range: &Descriptor) {
        if era(range.generation) > 0 && !self.covers(range) {
            records::save_recovered(store, range);
            self.recovered.push(range.clone());
            self.checkpoint = store.request_checkpoint();
        }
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

    /// Once it is durable, so are the recoveries that this node has heard of.
    pub fn checkpoint(&self) -> u64 {
        self.checkpoint
    }
}
