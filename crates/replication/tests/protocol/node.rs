//! The least that a node does for its group: it keeps the records, applies entries, and copies snapshots.

use bytes::Bytes;
use oncekv_replication::{Ballot, Command, Durable, Group, Proposal};
use oncekv_storage::log::Lsn;
use oncekv_types::{Descriptor, Epoch, NodeId, Position, ReplicaId};

#[derive(Clone, Default)]
pub struct Disk {
    ballot: Option<Ballot>,
    /// The state that the entries follow.
    snapshot: Option<(Descriptor, Position)>,
    entries: Vec<(Position, Bytes)>,
    commit: u64,
}

#[derive(Default)]
pub struct Node {
    pub is_running: bool,
    pub is_cut: bool,
    pub is_stalled: bool,
    pub boot: u64,
    pub epoch: Epoch,
    pub disk: Disk,
    /// With the epoch that its witness had then.
    pub image: Option<(Disk, Epoch)>,
    pub group: Option<Group>,
    pub silent_ticks: u64,
    unsynced: Vec<Durable>,
    written: Lsn,
    synced: Lsn,
}

impl Node {
    pub fn kill(&mut self) {
        (self.is_running, self.group) = (false, None);
        self.unsynced.clear();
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
        let new = Ballot { replica: me.replica, term: applied.term, cleared: me.born, ..Ballot::default() };
        let ballot = (disk.ballot.clone().unwrap_or(new), disk.ballot.is_some());
        let mut group = Group::new(range, id, ballot, (applied, disk.commit), disk.entries.clone(), self.epoch);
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
}

impl Disk {
    fn write(&mut self, record: Durable) {
        match record {
            Durable::Ballot(ballot) => self.ballot = Some(ballot),
            Durable::Entry { position, commit, command } => {
                self.entries.retain(|(old, _)| old.index < position.index);
                self.entries.push((position, command));
                self.commit = self.commit.max(commit);
            }
        }
    }
}
