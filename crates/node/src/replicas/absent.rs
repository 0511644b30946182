//! Keeps a follower from acknowledging a delta that it could not rebuild from its own disk.
//!
//! A follower takes a committed put without its value if the leader could not send that, or there was no room for it.
//! Such a put may be a later delta's base. Until it is applied, only this record says that it is absent.

use oncekv_replication::Command;
use oncekv_storage::{Result, Store};
use oncekv_types::{Form, RangeId, Version};
use std::collections::BTreeMap;

/// The unapplied puts that came without their values, each with its range and index.
#[derive(Default)]
pub struct Absent(BTreeMap<Version, (RangeId, u64)>);

impl Absent {
    /// Call for each entry that is offered or stored, in order.
    pub fn note(&mut self, range: RangeId, index: u64, version: Version, command: &Command, has_value: bool) {
        if !has_value && matches!(command, Command::Write(write) if write.put.is_some()) {
            self.0.insert(version, (range, index));
        }
    }

    /// `applied` gives how far a range has been applied, if it still has a replica here.
    pub fn forget_applied(&mut self, applied: impl Fn(RangeId) -> Option<u64>) {
        self.0.retain(|_, &mut (range, index)| applied(range).is_some_and(|applied| applied < index));
    }

    /// A base that is no longer the key's doesn't count: that delta will do nothing.
    pub fn includes_base_of(&self, store: &Store, command: &Command) -> Result<bool> {
        let Command::Write(write) = command else { return Ok(false) };
        let Some(Form::Delta { base, .. }) = write.put.as_ref().map(|put| put.form) else { return Ok(false) };
        let (key, base) = (&write.key, base.blob.version);
        let record = if store.is_missing_any() { store.view().item(key)? } else { None };
        let awaits_repair = record.is_some_and(|record| record.locate_missing(key).any(|blob| blob.version == base));
        Ok(awaits_repair || self.0.contains_key(&base))
    }
}
