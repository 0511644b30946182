//! Hands messages to their groups. Entries are taken only as fast as the disk takes them, and only if they fit.

use crate::core::Core;
use oncekv_replication::Proposal;
use oncekv_storage::{Result, Room};
use oncekv_types::{NodeId, Route};
use oncekv_wire::{Body, Entry, GroupMessage, Message};

impl Core {
    pub fn take_inbox(&mut self) -> Result<()> {
        while let Some((_, message)) = self.inbox.front_mut() {
            if let Body::Append { after, commit, entries } = &mut message.body {
                self.kept.restore(entries);
                let bytes = |entry: &Entry| {
                    entry.value.as_ref().map_or(0, |value| self.store.bytes_on_disk(value.fingerprint()))
                };
                let needed = entries.iter().map(bytes).sum();
                let first_unfit =
                    (after.index + 1..).zip(&*entries).position(|(index, entry)| index > *commit && bytes(entry) > 0);
                if self.store.is_backlogged(0) {
                    break;
                }
                match self.store.room(needed) {
                    Room::Now => {}
                    Room::Soon => break,
                    // Committed values are safe elsewhere, and are fetched once there is room. The deletes that
                    // will make the room must not be kept waiting behind them.
                    Room::Never => {
                        entries.truncate(first_unfit.unwrap_or(entries.len()));
                        for entry in entries {
                            entry.value.take_if(|value| self.store.bytes_on_disk(value.fingerprint()) > 0);
                        }
                    }
                }
            }
            let (from, message) = self.inbox.pop_front().expect("it was just looked at");
            self.on_group_message(from, message)?;
        }
        Ok(())
    }

    pub fn on_group_message(&mut self, from: NodeId, mut message: GroupMessage) -> Result<()> {
        let id = message.range;
        if let Body::Append { entries, .. } = &message.body
            && let Some(error) = entries.iter().find_map(|entry| Proposal::check(&entry.command).err())
        {
            tracing::error!(range = %id, %error, "refusing entries from a later release; upgrade this node");
            return Ok(());
        }
        if let Some(range) = message.descriptor.as_deref() {
            let leads = matches!(message.body, Body::Beat { .. });
            self.learn(&Route {
                range: range.clone(),
                term: if leads { message.term } else { 0 },
                leader: leads.then_some(from),
            });
            self.add_member(range)?;
            if let Some(later) =
                self.routes.find(&range.span.start).filter(|route| route.range.generation > range.generation)
            {
                self.send(from, Message::Route(later.clone()));
            }
        }
        if let Body::Append { after, commit, entries } = &mut message.body {
            let too_soon = |(index, entry): (u64, &Entry)| {
                let plain = entry.value.is_none().then(|| Proposal::decode(&entry.command));
                plain.flatten().is_some_and(|proposal| !self.may_take(id, &proposal.command, index <= *commit))
            };
            let taken = (after.index + 1..).zip(&*entries).position(too_soon);
            entries.truncate(taken.unwrap_or(entries.len()));
        }
        let Some(replica) = self.replicas.get_mut(&id).filter(|replica| replica.group.replica() == message.to) else {
            if matches!(message.body, Body::Inquire { .. }) && message.to < self.least_replica(id)? {
                let gone =
                    GroupMessage { from: message.to, to: message.from, descriptor: None, body: Body::Gone, ..message };
                self.send(from, Message::Group(gone));
            }
            return Ok(());
        };
        if let Body::Append { entries, .. } = &mut message.body {
            let values = entries
                .iter_mut()
                .filter_map(|entry| Some((entry.value.take()?, Proposal::decode(&entry.command)?.id)));
            self.staged.extend(values.map(|(value, version)| (version, value)));
        }
        let repairing = match message.body {
            Body::Beat { .. } => !self.store.needing_repair(&replica.range().span, 1)?.is_empty(),
            _ => false,
        };
        let behind = replica.group.receive(from, message, &self.peers, repairing);
        self.persist(id);
        self.staged.clear();
        self.dirty.insert(id);
        if behind {
            self.begin_catch_up(id, from);
        }
        Ok(())
    }
}
