//! Applies committed entries. A put only points its key at the value that the log has already written.

use super::{Fate, receipts};
use crate::core::Core;
use oncekv_replication::{Command, Proposal, WriteCommand};
use oncekv_storage::{Place, Result, Shelf};
use oncekv_types::{Item, Outcome, Position, RangeId, Version};
use oncekv_wire::Receipt;

impl Core {
    pub fn apply_committed(&mut self, range: RangeId) -> Result<()> {
        while let Some(replica) = self.replicas.get_mut(&range) {
            let term_before = replica.group.applied().term;
            let Some((position, command)) = replica.group.take_committed() else { break };
            replica.changed = true;
            if position.term > term_before {
                // No entry of an earlier term can follow this one.
                for (_, watcher) in replica.watchers.extract_if(.., |_, watcher| watcher.term < position.term) {
                    watcher.fate.send(Fate::Void).ok();
                }
            }
            let place = self.store.take_entry(range, position.index);
            let Some(proposal) = Proposal::decode(&command) else { continue };
            let watcher = replica.watchers.remove(&proposal.id);
            let fate = self.apply(range, position, proposal, place)?;
            if let Some(watcher) = watcher {
                watcher.fate.send(fate).ok();
            }
        }
        Ok(())
    }

    fn apply(&mut self, range: RangeId, position: Position, proposal: Proposal, place: Place) -> Result<Fate> {
        let replica = &self.replicas[&range];
        let current = |generation| !replica.is_frozen() && generation == replica.range().generation;
        match proposal.command {
            Command::Write(write) if !replica.is_frozen() && replica.range().span.contains(&write.key) => {
                return self.apply_write(range, proposal.id, write, place).map(Fate::Written);
            }
            Command::Write(_) => {
                self.store.discard(place);
                return Ok(Fate::Void);
            }
            Command::Barrier => {}
            Command::Check(span) if !replica.is_frozen() => {
                self.start_check(proposal.id, span.intersection(&replica.range().span))
            }
            Command::Age { generation, from } if current(generation) => return self.age_receipts(range, &from),
            command @ (Command::Reconfigure { generation, .. }
            | Command::Split { generation, .. }
            | Command::Intend { generation, .. }
            | Command::Freeze { generation }
            | Command::Absorb { generation, .. }
            | Command::Abandon { generation })
                if current(generation) =>
            {
                self.reshape(range, position, command)?;
            }
            _ => return Ok(Fate::Void),
        }
        Ok(Fate::Applied)
    }

    fn apply_write(&mut self, range: RangeId, version: Version, write: WriteCommand, place: Place) -> Result<Outcome> {
        let WriteCommand { key, put, condition, idempotency_key } = write;
        let body = put.as_ref().map(|put| put.fingerprint);
        let receipt_key = idempotency_key.map(|text| receipts::key(&key, &text));
        if let Some(receipt_key) = &receipt_key
            && let Some(first) = self.store.view().shelved::<Receipt>(Shelf::Receipts, receipt_key)?
        {
            self.store.discard(place);
            return Ok(if first.body == body { first.outcome } else { Outcome::IdempotencyMismatch });
        }

        let replica = self.replicas.get_mut(&range).expect("it is applying");
        replica.meter.note_write(&key, body.map_or(0, |body| body.size_bytes.into()));
        let old = self.store.view().item(&key)?;
        let (old_item, current) = (old.as_ref().map(|old| &old.item), old.as_ref().map(|old| old.item.version));
        let outcome = match put {
            _ if !condition.holds(current) => {
                self.store.discard(place);
                Outcome::ConditionFailed { current }
            }
            Some(put) => {
                let item = Item {
                    version,
                    fingerprint: put.fingerprint,
                    modified_unix_ms: put.unix_ms,
                    attributes: put.attributes,
                    form: Default::default(),
                };
                replica.count.replace(old_item, Some(&item));
                self.store.put(&key, old.as_ref(), item, place);
                Outcome::Stored { version, modified_unix_ms: put.unix_ms }
            }
            None => {
                replica.count.replace(old_item, None);
                old.iter().for_each(|old| self.store.delete(&key, old));
                Outcome::Deleted
            }
        };
        self.scans.disturb(&key);
        if let Some(receipt_key) = receipt_key {
            self.store.shelve(Shelf::Receipts, &receipt_key, &Receipt { body, outcome, aged: false });
        }
        Ok(outcome)
    }
}
