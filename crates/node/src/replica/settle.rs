//! Carries a group's work to the log, the index and the network.

use super::shelf;
use crate::core::Core;
use oncekv_replication::{Command, Durable, Proposal};
use oncekv_storage::{Result, log::NewEntry};
use oncekv_types::RangeId;
use oncekv_wire::Message;

impl Core {
    pub fn settle_dirty(&mut self) -> Result<()> {
        while let Some(range) = self.dirty.pop_first() {
            self.settle(range)?;
        }
        Ok(())
    }

    /// Writes, applies and sends all that the replica can.
    pub fn settle(&mut self, range: RangeId) -> Result<()> {
        if self.recovery.forced.contains(&range) {
            return Ok(());
        }
        self.persist(range);
        let Some(replica) = self.replicas.get_mut(&range) else { return Ok(()) };
        replica.group.on_synced(self.store.synced());
        self.apply_committed(range)?;
        self.persist(range);

        let Some(replica) = self.replicas.get_mut(&range) else { return Ok(()) };
        let group = &mut replica.group;
        if !group.is_synced() {
            self.syncing.insert(range);
        }
        let (messages, standing) = (group.take_messages(), (group.range().generation, group.term(), group.leader()));
        if std::mem::replace(&mut replica.announced, standing) != standing {
            let route = group.route();
            self.cluster.report_soon |= group.is_leader();
            self.learn(&route);
            route.range.nodes().for_each(|node| self.watch(node));
        }
        for (node, message) in messages {
            match message.body.is_ordered() {
                true => self.feed(node, message),
                false => self.send(node, Message::Group(message)),
            }
        }
        Ok(())
    }

    /// Appends the group's new records to the log, each put with its staged value.
    pub fn persist(&mut self, range: RangeId) {
        let Some(replica) = self.replicas.get_mut(&range).filter(|replica| replica.group.has_news()) else { return };
        replica.group.persist(|record| match record {
            Durable::Ballot(ballot) => self.store.append_ballot(range, shelf::encode_ballot(&ballot)),
            Durable::Entry { position, commit, command } => {
                let (key, value) = match Proposal::decode(&command) {
                    Some(Proposal { command: Command::Write(write), id }) => {
                        (Some(write.key), self.staged.remove_entry(&id))
                    }
                    _ => (None, None),
                };
                self.store.append_entry(range, NewEntry { position, commit, command, key, value })
            }
        });
    }
}
