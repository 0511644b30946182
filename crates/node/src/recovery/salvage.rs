//! Saves the values of entries that a copy is about to make needless.
//!
//! This node may have acknowledged such an entry, and the leader's copy of its value may be damaged. The entry is
//! then the last place that has the value.

use crate::core::Core;
use oncekv_replication::{Command, Proposal, WriteCommand};
use oncekv_storage::{Result, log::batch::Entry};
use oncekv_types::{Item, RangeId};
use std::collections::BTreeMap;

impl Core {
    /// Takes the range's entries up to `through`, which must never be applied afterwards.
    ///
    /// A value goes to a key that waits for just that version. For a key that no replica here owns, it is not known
    /// yet which version is wanted, so the put is played as if it had committed. The next owner's copy corrects that.
    pub fn salvage(&mut self, range: RangeId, through: u64) -> Result<()> {
        let entries = self.store.groups().get(&range).into_iter().flat_map(|log| &log.entries);
        let entries = entries.filter(|entry| entry.position.index <= through);
        let write = |entry: &Entry| match Proposal::decode(&entry.command)? {
            Proposal { command: Command::Write(write), id } => Some((entry.position.index, id, write)),
            _ => None,
        };
        let writes: Vec<_> = entries.filter_map(write).collect();
        let deletes = writes.iter().filter(|(.., write)| write.put.is_none());
        let deleted_at: BTreeMap<_, _> = deletes.map(|(index, _, write)| (write.key.clone(), *index)).collect();
        for (index, version, WriteCommand { key, put, condition, .. }) in writes {
            let Some(put) = put else { continue };
            let survives = deleted_at.get(&key).is_none_or(|&deleted| deleted < index);
            let old = self.store.view().item(&key)?;
            let wanted = match &old {
                Some(old) if old.item.version == version => old.needs_repair(),
                _ => {
                    survives && self.owner(&key).is_none() && condition.holds(old.as_ref().map(|old| old.item.version))
                }
            };
            if let Some(place) = wanted.then(|| self.store.take_value(range, index)).flatten() {
                let item = Item {
                    version,
                    fingerprint: put.fingerprint,
                    modified_unix_ms: put.unix_ms,
                    attributes: put.attributes,
                };
                self.store.put(&key, old.as_ref(), item, place);
            }
        }
        Ok(())
    }
}
