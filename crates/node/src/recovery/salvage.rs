//! Decides what becomes of spares: the values of entries that were dropped without being applied.
//!
//! This node may have acknowledged such an entry, and the leader's copy of its value may be damaged. The spare is
//! then the last intact copy. The entry doesn't say whether it took effect, so a spare never changes a key's version.
//! It is kept until a whole replica here shows whether it is wanted, or else goes with the orphans.

use crate::{core::Core, replica::Holding};
use oncekv_replication::{Command, Proposal};
use oncekv_storage::{Result, log::batch::Entry};
use oncekv_types::{Key, Version};

impl Core {
    /// Each with its place in the store's list. The last comes first, so that taking one moves none of the rest.
    pub fn spares(&self) -> Vec<(usize, Key, Version)> {
        let describe = |(at, entry): (usize, &Entry)| match Proposal::decode(&entry.command) {
            Some(Proposal { command: Command::Write(write), id }) => (at, write.key, id),
            other => unreachable!("{other:?} has no value"),
        };
        self.store.spares().iter().enumerate().rev().map(describe).collect()
    }

    pub fn discard_spare(&mut self, at: usize) {
        let place = self.store.take_spare(at);
        self.store.discard(place);
    }

    pub fn salvage(&mut self) -> Result<()> {
        for (at, key, version) in self.spares() {
            let waiting = self.store.view().item(&key)?.filter(|old| old.item.version == version && old.needs_repair());
            match (waiting, self.owner(&key).map(|owner| owner.holding)) {
                (Some(old), _) => {
                    let place = self.store.take_spare(at);
                    self.store.put(&key, Some(&old), old.item.clone(), place);
                }
                (None, Some(Holding::Whole)) => self.discard_spare(at),
                (None, Some(_)) => {}
                (None, None) => self.may_have_orphans = true,
            }
        }
        Ok(())
    }
}
