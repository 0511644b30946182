//! Walks over entries that stay in their blocks, so that a merge allocates nothing for each.

use super::block::Block;
use oncekv_storage::disk::DiskError;
use std::{iter::Peekable, ops::Range, sync::Arc};

/// A key, and its value or else a tombstone.
pub type EntryRef<'a> = (&'a [u8], Option<&'a [u8]>);

/// Stands at one of some entries that are in key order. After an error it is of no more use.
pub trait Cursor {
    /// `None` at the end.
    fn entry(&mut self) -> Option<EntryRef<'_>>;

    fn advance(&mut self) -> Result<(), DiskError>;
}

impl<'a, I: Iterator<Item = EntryRef<'a>>> Cursor for Listed<'a, I> {
    fn entry(&mut self) -> Option<EntryRef<'_>> {
        self.0.peek().copied()
    }

    fn advance(&mut self) -> Result<(), DiskError> {
        self.0.next();
        Ok(())
    }
}

struct Listed<'a, I: Iterator<Item = EntryRef<'a>>>(Peekable<I>);

/// For entries that are all in memory.
pub fn over<'a>(entries: impl IntoIterator<Item = EntryRef<'a>>) -> impl Cursor {
    Listed(entries.into_iter().peekable())
}

/// Each key's entry from the first run that has it.
pub struct Newest<B> {
    /// Each run's further blocks.
    runs: Vec<B>,
    /// Of the runs that have entries left, in the order of their keys and then of their runs.
    heads: Vec<Head>,
}

struct Head {
    run: usize,
    block: Arc<Block>,
    at: usize,
    /// Within the block.
    key: Range<usize>,
}

impl Head {
    fn rank(&self) -> (&[u8], usize) {
        (&self.block.bytes()[self.key.clone()], self.run)
    }
}

impl<B: Iterator<Item = Result<Arc<Block>, DiskError>>> Newest<B> {
    /// It begins at the first key that is not below its own run's start.
    pub fn new(runs: impl IntoIterator<Item = (impl AsRef<[u8]>, B)>) -> Result<Self, DiskError> {
        let mut newest = Self { runs: Vec::new(), heads: Vec::new() };
        for (run, (start, blocks)) in runs.into_iter().enumerate() {
            newest.runs.push(blocks);
            let head = newest.next_block(run, start.as_ref())?;
            newest.heads.extend(head);
        }
        newest.heads.sort_unstable_by(|one, other| one.rank().cmp(&other.rank()));
        Ok(newest)
    }

    fn next_block(&mut self, run: usize, start: &[u8]) -> Result<Option<Head>, DiskError> {
        while let Some(block) = self.runs[run].next().transpose()? {
            let at = if start.is_empty() { 0 } else { block.seek(start) };
            if let Some(key) = block.key_at(at) {
                return Ok(Some(Head { run, block, at, key }));
            }
        }
        Ok(None)
    }

    /// Moves one head to its run's next entry, and then to its place among those that follow it.
    fn step(&mut self, place: usize) -> Result<(), DiskError> {
        let head = &mut self.heads[place];
        if let Some(key) = head.block.key_at(head.at + 1) {
            (head.at, head.key) = (head.at + 1, key);
        } else if let Some(next) = self.next_block(self.heads[place].run, &[])? {
            self.heads[place] = next;
        } else {
            self.heads.remove(place);
            return Ok(());
        }
        let mut place = place;
        while self.heads.get(place + 1).is_some_and(|next| next.rank() < self.heads[place].rank()) {
            self.heads.swap(place, place + 1);
            place += 1;
        }
        Ok(())
    }
}

impl<B: Iterator<Item = Result<Arc<Block>, DiskError>>> Cursor for Newest<B> {
    fn entry(&mut self) -> Option<EntryRef<'_>> {
        self.heads.first().and_then(|head| head.block.get(head.at))
    }

    fn advance(&mut self) -> Result<(), DiskError> {
        while self.heads.get(1).is_some_and(|older| older.rank().0 == self.heads[0].rank().0) {
            self.step(1)?;
        }
        self.step(0)
    }
}
