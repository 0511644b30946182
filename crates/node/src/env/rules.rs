//! This node's copy of the rules, which its front ends keep fresh.
//!
//! A change of the rules is answered only once each range that it bears on has noted its serial. So a leader needs no lease to
//! know that its copy is good, and writes go on while the system range is down.

use super::Env;
use crate::records;
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Moment, NameHash, RULES, Rules, TableCopy, first_serial_of};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Changes of the rules cause a checkpoint no more often.
const SAVE_EVERY: Duration = Duration::from_secs(10);

/// Lets a restarted node take writes while the system range is down.
#[derive(Debug, Encode, Decode, CborLen)]
pub struct SavedRules {
    /// The system range's, in which no undone change was waiting for an admin.
    #[n(0)]
    era: u64,
    #[n(1)]
    serial: u64,
    #[cbor(n(2), with = "oncekv_types::format::bytes")]
    table: Bytes,
}

#[derive(Default)]
pub struct RulesCopy {
    rules: Arc<Rules>,
    /// `None` until this process has read it.
    table: Option<Bytes>,
    saved: Option<SavedRules>,
    /// Of the saved rules, while those stand in. They only say what writes keep, and nothing expires by them.
    stand_in_serial: u64,
    /// The era and the noted serial for which it last asked for a checkpoint, and when.
    checkpointed: Option<((u64, u64), Moment)>,
    /// They have this change, unless `recover` has undone that.
    serial: u64,
    /// The front ends share their copy again each second, and the node may have read a later one itself.
    shared_serial: u64,
    /// The system range's latest era in which they are known to need no admin's confirmation.
    confirmed_era: u64,
    /// An era of the system range, and the serial that its recovery kept, until an admin has confirmed that.
    kept_by_recovery: (u64, Option<u64>),
    /// By era, the greatest serial with which it has seen them change, and the table. It outlasts a recovery that undoes that.
    last_changes: BTreeMap<u64, (u64, Bytes)>,
}

impl RulesCopy {
    pub(super) fn new(saved: Option<SavedRules>) -> Self {
        let mut copy = Self::default();
        saved.iter().for_each(|saved| copy.note_change(saved.serial, &saved.table));
        Self { saved, ..copy }
    }

    fn note_change(&mut self, serial: u64, table: &Bytes) {
        let last = self.last_changes.entry(serial / first_serial_of(1)).or_default();
        if last.0 <= serial {
            *last = (serial, table.clone());
        }
    }

    /// A process's first copy counts as one, though only the table's vouchers may have changed.
    pub fn last_changes(&self) -> impl Iterator<Item = &(u64, Bytes)> {
        self.last_changes.values()
    }

    /// Call it when the system range, which is in this era, has given no answer.
    pub fn fall_back(&mut self, era: u64) {
        let Some(saved) = self.saved.as_ref().filter(|saved| saved.era == era) else { return };
        if self.kept_by_recovery.0 < era {
            self.kept_by_recovery = (era, None);
        }
        if self.table.is_none() && self.stand_in_serial == 0 {
            (self.stand_in_serial, self.rules) = (saved.serial, parse(&saved.table));
        }
    }

    pub fn are_saved_ones(&self) -> bool {
        self.stand_in_serial > 0
    }

    /// Whether writes to a range that has noted this serial may go by the [latest](Self::latest).
    pub fn suffice_for(&self, noted: u64) -> bool {
        noted <= self.latest_serial()
    }

    /// The [latest](Self::latest) are no older than this.
    pub fn latest_serial(&self) -> u64 {
        self.serial.max(self.stand_in_serial)
    }

    /// It ignores other tables.
    pub fn share(&mut self, copy: &TableCopy) {
        if copy.table == NameHash::of(RULES) && copy.serial != self.shared_serial {
            self.shared_serial = copy.serial;
            self.replace(copy.serial, &copy.bytes);
        }
    }

    pub fn replace(&mut self, serial: u64, table: &[u8]) {
        let table = Bytes::copy_from_slice(table);
        // A table's serial also rises with its vouchers, which are no rule.
        if self.table.as_deref().unwrap_or(b"{}") != table {
            self.note_change(serial, &table);
        }
        (self.serial, self.rules) = (serial, parse(&table));
        (self.table, self.stand_in_serial) = (Some(table), 0);
    }

    /// Ask [`Replica::knows_rules`](crate::replicas::Replica::knows_rules) before acting on them.
    pub fn latest(&self) -> &Arc<Rules> {
        &self.rules
    }

    pub fn confirmed_era(&self) -> u64 {
        self.confirmed_era
    }

    pub fn confirm(&mut self, era: u64) {
        self.confirmed_era = era;
    }

    pub fn kept_by_recovery(&self) -> (u64, Option<u64>) {
        self.kept_by_recovery
    }

    /// A range that waited for the confirmation has noted no change meanwhile, so the rules must be read again.
    pub fn note_kept_by_recovery(&mut self, era: u64, serial: Option<u64>) {
        if std::mem::replace(&mut self.kept_by_recovery, (era, serial)).1.is_some() && serial.is_none() {
            self.serial = 0;
        }
    }

    pub fn serial(&self) -> u64 {
        self.serial
    }
}

fn parse(table: &[u8]) -> Arc<Rules> {
    Arc::new(serde_json::from_slice(table).expect("a front end wrote it"))
}

impl Env {
    /// Call it now and then, with the system range's era and the latest serial that a range here has noted.
    pub fn save_rules(&mut self, era: u64, noted: u64) {
        let (rules, store, now) = (&mut self.rules, &mut self.store.0, self.now.moment);
        let Some(table) = rules.table.clone() else { return };
        if !rules.saved.as_ref().is_some_and(|it| it.era == era && it.serial >= noted && it.table == table) {
            let is_good = (1..=rules.serial).contains(&noted) && rules.kept_by_recovery == (era, None);
            let new = (is_good && store.index_can_take(table.len() as u64)).then_some(SavedRules {
                era,
                serial: rules.serial,
                table,
            });
            if new.is_some() || rules.saved.is_some() {
                records::save_rules(store, new.as_ref());
            }
            rules.saved = new;
        }
        if rules.saved.is_some()
            && rules.checkpointed.is_none_or(|(of, at)| of != (era, noted) && now - at >= SAVE_EVERY)
        {
            rules.checkpointed = Some(((era, noted), now));
            store.request_checkpoint();
        }
    }

    /// A recovered range may have lost its note of a later change.
    pub fn forget_saved_rules(&mut self) {
        self.rules.stand_in_serial = 0;
        if self.rules.saved.take().is_some() {
            records::save_rules(&mut self.store.0, None);
        }
    }
}

#[test]
fn saved_rules_keep_their_bytes() {
    let mut golden = oncekv_golden::Golden::default();
    golden.record(SavedRules { era: 1, serial: 2, table: "{}".into() });
    insta::assert_snapshot!(golden);
}
