//! Keeps a follower from acknowledging a delta that it could not rebuild from its own disk.
//!
//! A follower takes a committed put without its value if the leader could not send that, or there was no room for it.
//! Such a put may be a later delta's base. Until it is applied, only this record says that it is absent.
//!
//! The follower refuses the delta while it fetches the base. If the leader turns out to lack the base too, it takes the
//! delta after all. That key is unreadable either way, and a refusal would stop every other key of the range.

use oncekv_replication::Command;
use oncekv_storage::{Result, Store};
use oncekv_types::{Form, RangeId, Version};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Absent {
    /// The unapplied puts that came without their values, each with its range and index.
    unapplied: BTreeMap<Version, (RangeId, u64)>,
    /// The bases that wait for repair, and for which a delta has been refused.
    wanted: BTreeMap<Version, Prospect>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Prospect {
    Fetching,
    LeaderLacksIt,
}

impl Absent {
    /// Call for each entry that is offered or stored, in order.
    pub fn note(&mut self, range: RangeId, index: u64, version: Version, command: &Command, has_value: bool) {
        if !has_value && matches!(command, Command::Write(write) if write.put.is_some()) {
            self.unapplied.insert(version, (range, index));
        }
    }

    pub fn note_leader_lacks(&mut self, version: Version) {
        if let Some(prospect) = self.wanted.get_mut(&version) {
            *prospect = Prospect::LeaderLacksIt;
        }
    }

    /// `applied` gives how far a range has been applied, if it still has a replica here.
    pub fn forget_applied(&mut self, applied: impl Fn(RangeId) -> Option<u64>) {
        self.unapplied.retain(|_, &mut (range, index)| applied(range).is_some_and(|applied| applied < index));
    }

    /// Whether the command is a delta that has to wait for its base. A base that is no longer the key's doesn't count:
    /// that delta will do nothing.
    pub fn awaits_base(&mut self, store: &Store, command: &Command) -> Result<bool> {
        let Command::Write(write) = command else { return Ok(false) };
        let Some(Form::Delta { base, .. }) = write.put.as_ref().map(|put| put.form) else { return Ok(false) };
        let base = base.blob.version;
        if !store.is_missing_any() {
            self.wanted.clear();
        } else if let Some(record) = store.view().item(&write.key)?
            && record.locate_missing(&write.key).any(|blob| blob.version == base)
        {
            return Ok(*self.wanted.entry(base).or_insert(Prospect::Fetching) == Prospect::Fetching);
        }
        Ok(self.unapplied.contains_key(&base))
    }
}
