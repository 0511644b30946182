//! Values that this node forwarded to a leader that it also follows. The entry then comes back without them.
//!
//! So does one whose blob has been written ahead.
//!
//! Nothing depends on one still being here: without it the entry is not taken, and is sent again in full.

use oncekv_replication::Proposal;
use oncekv_storage::Store;
use oncekv_types::{Moment, Value, Version};
use oncekv_wire::Entry;
use std::{collections::BTreeMap, time::Duration};

const MAX_BYTES: u64 = 32 << 20;
const KEEP_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Kept {
    values: BTreeMap<Version, (Value, Moment)>,
    bytes: u64,
}

impl Kept {
    /// Returns whether there was room.
    pub fn keep(&mut self, version: Version, value: &Value, now: Moment) -> bool {
        let fits = self.bytes < MAX_BYTES;
        if fits {
            self.bytes += value.size_bytes();
            self.values.insert(version, (value.clone(), now + KEEP_FOR));
        }
        fits
    }

    pub fn take(&mut self, version: Version) -> Option<Value> {
        self.values.remove(&version).map(|(value, _)| value).inspect(|value| self.bytes -= value.size_bytes())
    }

    /// Puts the values back into their entries, and cuts the entries short at the first that it can't.
    pub fn restore(&mut self, entries: &mut Vec<Entry>, store: &Store) {
        let first_lost = entries.iter_mut().position(|entry| {
            std::mem::take(&mut entry.kept) && {
                let put = Proposal::decode(&entry.command);
                entry.value = put.and_then(|put| {
                    let forwarded = self.take(put.id);
                    store.ahead(put.id).cloned().or(forwarded)
                });
                entry.value.is_none()
            }
        });
        entries.truncate(first_lost.unwrap_or(entries.len()));
    }

    pub fn tick(&mut self, now: Moment) {
        // This node's versions rise with time.
        while let Some((&version, _)) = self.values.first_key_value().filter(|(_, (_, until))| now >= *until) {
            self.take(version);
        }
    }
}
