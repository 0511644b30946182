//! The least that a node does for its group: it keeps the records, applies entries, and copies snapshots.

use bytes::Bytes;
use oncekv_replication::{Ballot, Command, Durable, Group, Proposal, Start};
use oncekv_types::{Descriptor, Epoch, LogIndex, Lsn, NodeId, Position, ReplicaId};
use oncekv_wire::{Body, GroupMessage, RELAY_TERM};

#[derive(Clone, Default)]
pub struct Disk {
    ballot: Option<Ballot>,
    /// The state that the entries follow.
    snapshot: Option<(Descriptor, Position)>,
    entries: Vec<(Position, Bytes)>,
    commit: LogIndex,
    pub has_lost_records: bool,
}

#[derive(Default)]
pub struct Node {
    pub is_running: bool,
    pub is_cut: bool,
    pub is_stalled: bool,
    /// Its relays wait for their values.
    pub is_slow: bool,
    /// The node that its entries and heartbeats don't reach.
    pub jammed_to: Option<NodeId>,
    /// The node that it has no link with.
    pub severed_from: Option<NodeId>,
    /// The entry whose value is damaged.
    pub spoiled: Option<Position>,
    pub boot: u64,
    pub epoch: Epoch,
    pub disk: Disk,
    /// With the epoch that its witness had then.
    pub image: Option<(Disk, Epoch)>,
    pub group: Option<Group>,
    pub silent_ticks: u64,
    relays: Vec<(NodeId, GroupMessage)>,
    /// What a jam has kept back, and what of that now goes on.
    jammed: Vec<(NodeId, GroupMessage)>,
    unjammed: Vec<(NodeId, GroupMessage)>,
    unsynced: Vec<Durable>,
    written: Lsn,
    synced: Lsn,
}

impl Node {
    pub fn kill(&mut self) {
        (self.is_running, self.group) = (false, None);
        self.unsynced.clear();
        self.relays.clear();
    }

    pub fn start(&mut self, id: NodeId) {
        self.kill();
        (self.is_running, self.boot) = (true, self.boot + 1);
        if let Some((range, _)) = self.disk.snapshot.clone() {
            self.open(id, range);
        }
    }

    pub fn open(&mut self, id: NodeId, range: Descriptor) {
        let (me, disk) = (*range.member(id).unwrap(), &self.disk);
        let applied = disk.snapshot.as_ref().map_or(Position::default(), |(_, applied)| *applied);
        let mut new = Ballot { replica: me.replica, term: applied.term, cleared: me.born, ..Ballot::default() };
        new.begin_empty(me.born, self.epoch);
        let start = Start {
            range,
            ballot: disk.ballot.clone().unwrap_or(new),
            is_ballot_stored: disk.ballot.is_some(),
            applied,
            entries: disk.entries.clone(),
            commit: disk.commit,
            has_gap: disk.has_lost_records,
        };
        let mut group = Group::new(start, id, self.epoch);
        group.set_whole(disk.snapshot.is_some());
        self.group = Some(group);
    }

    pub fn install(&mut self, range: Descriptor, applied: Position) {
        if let Some(group) = &mut self.group {
            group.restart_from(range.clone(), applied);
            group.set_whole(true);
        }
        self.disk.entries.retain(|(position, _)| position.index > applied.index);
        self.disk.snapshot = Some((range, applied));
    }

    pub fn holds(&self, replica: ReplicaId) -> bool {
        self.group.as_ref().is_some_and(|group| group.replica() == replica)
    }

    /// Writes, syncs and applies what it can. Returns the commands that it applied.
    pub fn work(&mut self) -> Vec<(Position, Command)> {
        let (Some(group), mut applied) = (&mut self.group, Vec::new()) else { return Vec::new() };
        group.persist(|record| {
            self.unsynced.push(record);
            self.written = self.written.next();
            self.written
        });
        if !self.is_stalled {
            self.unsynced.drain(..).for_each(|record| self.disk.write(record));
            self.synced = self.written;
        }
        group.on_synced(self.synced);
        self.disk.has_lost_records &= group.has_gap();
        while let Some((position, bytes)) = group.take_committed() {
            let Some(Proposal { command, .. }) = Proposal::decode(&bytes) else { continue };
            if let Command::Reconfigure { members, .. } = &command {
                group.reconfigure(members.clone());
                group.announce_commit();
            }
            applied.push((position, command));
        }
        applied
    }

    /// A relay leaves once its values are read, with the commit index of that time.
    pub fn take_messages(&mut self) -> Vec<(NodeId, GroupMessage)> {
        let Some(group) = &mut self.group else { return Vec::new() };
        let mut messages = group.take_messages();
        let is_relay = |message: &GroupMessage| message.term == RELAY_TERM && message.body.is_ordered();
        self.relays.extend(messages.extract_if(.., |(_, message)| is_relay(message)));
        for (to, mut relay) in self.relays.extract_if(.., |_| !self.is_slow) {
            if !group.may_send(&relay) {
                continue;
            }
            let Body::Append { after, commit, entries } = &mut relay.body else { unreachable!("it is a relay") };
            *commit = group.committed();
            if let Some(spoiled) = self.spoiled.filter(|spoiled| spoiled > after) {
                entries.truncate((spoiled.index - after.index - 1) as usize);
                group.note_unrelayed(spoiled.index);
            }
            messages.push((to, relay));
        }
        let is_jammed =
            |(to, message): &mut (_, GroupMessage)| self.jammed_to == Some(*to) && message.body.is_ordered();
        self.jammed.extend(messages.extract_if(.., is_jammed));
        messages.append(&mut self.unjammed);
        messages
    }

    pub fn unjam(&mut self) {
        (self.jammed_to, self.unjammed) = (None, std::mem::take(&mut self.jammed));
    }
}

impl Disk {
    fn write(&mut self, record: Durable) {
        match record {
            Durable::Ballot(ballot) => self.ballot = Some(*ballot),
            Durable::Entry { position, commit, command } => {
                self.entries.retain(|(old, _)| old.index < position.index);
                self.entries.push((position, command));
                self.commit = self.commit.max(commit);
            }
        }
    }
}
