//! Decides what becomes of spares: the values of entries that were dropped without being applied.
//!
//! This node may have acknowledged such an entry, and the leader's copy of its value may be damaged. The spare is
//! then the last intact copy. The entry doesn't say whether it took effect, so a spare never changes a key's version,
//! and is kept until a whole replica here, or a route that leads elsewhere, shows whether it is wanted.

use crate::{core::Core, replica::Holding};
use oncekv_replication::{Command, Proposal};
use oncekv_storage::Result;

impl Core {
    pub fn salvage(&mut self) -> Result<()> {
        for at in (0..self.store.spares().len()).rev() {
            let Some(Proposal { command: Command::Write(write), id }) =
                Proposal::decode(&self.store.spares()[at].command)
            else {
                unreachable!("only a put has a value")
            };
            let key = write.key;
            let known = match self.owner(&key) {
                Some(owner) => owner.holding == Holding::Whole,
                None => !self.may_come_to_own(&key),
            };
            match self.store.view().item(&key)?.filter(|old| old.item.version == id && old.needs_repair()) {
                Some(old) => {
                    let place = self.store.take_spare(at);
                    self.store.put(&key, Some(&old), old.item.clone(), place);
                }
                None if known => {
                    let place = self.store.take_spare(at);
                    self.store.discard(place);
                }
                None => {}
            }
        }
        Ok(())
    }
}
