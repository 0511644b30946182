//! A Bloom filter of all the receipts' keys. Nearly every write looks for a receipt that isn't there, on the loop.
//!
//! Invariant: a view's filter has the key of each receipt in that view. A key can't be taken out, so a filter that has filled up
//! or emptied is replaced by a new one, which a job makes from a snapshot.

use super::View;
use crate::{
    disk::Output,
    format::Table,
    jobs::{Jobs, Task},
};
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};
use xxhash_rust::xxh3::xxh3_64;

/// A full filter then lets one absent key in 80 pass.
const KEYS_PER_WORD: usize = 5;
const BITS_SET: u32 = 5;
const LEAST_KEYS: usize = 1 << 16;

pub struct Filter {
    words: Box<[AtomicU64]>,
    has_keys: AtomicBool,
    has_binary_keys: AtomicBool,
}

impl Filter {
    fn with_capacity(keys: usize) -> Self {
        Self {
            words: (0..keys.div_ceil(KEYS_PER_WORD)).map(|_| AtomicU64::new(0)).collect(),
            has_keys: false.into(),
            has_binary_keys: false.into(),
        }
    }

    /// All of a key's bits are in one word, so that it costs one cache miss.
    fn bits(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = xxh3_64(key);
        let mask = (0..BITS_SET).fold(0, |mask, bit| mask | 1 << (hash >> (6 * bit) & 63));
        (&self.words[(((hash >> 32) * self.words.len() as u64) >> 32) as usize], mask)
    }

    fn add(&self, key: &[u8]) {
        let (word, mask) = self.bits(key);
        word.fetch_or(mask, Relaxed);
        self.has_keys.store(true, Relaxed);
        if key.contains(&0xff) {
            self.has_binary_keys.store(true, Relaxed);
        }
    }

    pub fn has_binary_keys(&self) -> bool {
        self.has_binary_keys.load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        !self.has_keys.load(Relaxed)
    }

    pub fn lacks(&self, key: &[u8]) -> bool {
        let (word, mask) = self.bits(key);
        word.load(Relaxed) & mask != mask
    }
}

/// Keeps the filter of the index's own view.
#[derive(Default)]
pub struct Filters {
    /// Of the present filter: how many keys it has room for, how many it has, and how many of those have been removed.
    capacity: usize,
    added: usize,
    removed: usize,
    next: Option<Next>,
    /// Some receipts can't be read. Whoever needs them will report that.
    has_failed: bool,
}

/// Its job adds a snapshot's keys, and the loop those that come later.
struct Next {
    filter: Arc<Filter>,
    counted: Output<Option<usize>>,
    added: usize,
    removed: usize,
}

impl Filters {
    pub fn on_insert(&mut self, view: &View, key: &[u8]) {
        if let Some(filter) = view.receipts.as_ref().filter(|filter| filter.lacks(key)) {
            filter.add(key);
            self.added += 1;
        }
        if let Some(next) = &mut self.next {
            next.filter.add(key);
            next.added += 1;
        }
    }

    pub fn on_remove(&mut self) {
        self.removed += 1;
        self.next.iter_mut().for_each(|next| next.removed += 1);
    }

    pub fn tick(&mut self, view: &View, jobs: &mut Jobs) {
        let capacity = LEAST_KEYS.max(2 * self.added.saturating_sub(self.removed));
        if self.next.is_some() || self.has_failed || (self.added < self.capacity && 4 * capacity > self.capacity) {
            return;
        }
        let filter = Arc::new(Filter::with_capacity(capacity));
        let (view, filling) = (view.clone(), filter.clone());
        let (_, counted) = jobs.work(Task::Filter, move || {
            view.range(Table::Receipts, &[], None).try_fold(0, |count, row| {
                filling.add(&row.ok()?.0);
                Some(count + 1)
            })
        });
        self.next = Some(Next { filter, counted, added: 0, removed: 0 });
    }

    pub fn on_job(&mut self, view: &mut View) {
        let Next { filter, counted, added, removed } = self.next.take().expect("one was started");
        let Some(count) = counted.take() else { return self.has_failed = true };
        (self.capacity, self.added, self.removed) = (filter.words.len() * KEYS_PER_WORD, count + added, removed);
        view.receipts = Some(filter);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        disk::Job,
        index::{Empty, Index},
    };

    #[test]
    fn a_filter_has_the_receipts_from_before_during_and_after_its_making_and_grows_once_it_is_full() {
        let (mut index, mut jobs, mut keys) = (Index::new(Arc::new(Empty)), Jobs::default(), 0u32..);
        let mut insert = |index: &mut Index, count| {
            keys.by_ref().take(count).for_each(|key| index.insert(Table::Receipts, &key.to_be_bytes(), &0u8));
        };
        for before in [10, 4 * LEAST_KEYS] {
            insert(&mut index, before);
            index.renew_filter(&mut jobs);
            insert(&mut index, 10);
            let [(_, Job::Work(work))] = &jobs.take_unsent()[..] else { panic!("no filter is being made") };
            work.run();
            index.on_filter();
            insert(&mut index, 10);
        }
        let lacks = |key: &u32| index.view().receipts.as_ref().unwrap().lacks(&key.to_be_bytes());
        assert_eq!((0..keys.start).find(lacks), None);
        assert!(keys.take(10_000).filter(lacks).count() > 9900);
    }
}
