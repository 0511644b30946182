//! The node's replicas, which of them owns each key, and every change of a replica's [`Phase`].
//!
//! Invariant: only one replica here owns a key, or a parent that lags would replay over its child.

use super::{
    absent::Absent,
    briefs::Briefs,
    changes::Missed,
    contest::{self, Fork},
    count::Count,
    fates::Fates,
    holds::Holds,
    leftovers::Leftovers,
    outrun::Outrun,
    replica::{Phase, Replica},
    settle,
    standing::Title,
    watchers::Fate,
};
use crate::{
    env::{Custody, Env},
    records,
    task::{ANSWER_WITHIN, Fail, Served},
};
use futures_channel::oneshot::Receiver;
use indexmap::IndexMap;
use oncekv_replication::{Ballot, Command, Group, Proposal, Start, Surroundings};
use oncekv_storage::{PinId, Result, View};
use oncekv_types::{
    Descriptor, Epoch, Generation, Key, LogIndex, Moment, NodeId, Position, RangeId, ReplicaId, Span, Stamps, Term,
    Unique, Version,
};
use oncekv_wire::{Basis, GroupMessage, RangeState};
use rustc_hash::FxBuildHasher;
use std::collections::{BTreeMap, BTreeSet};

/// As the least id of a range's next replica here: there will be none.
pub const NEVER_AGAIN: ReplicaId = ReplicaId(u64::MAX);

/// Something that the layers above have to act on.
pub enum Notice {
    /// An append or a heartbeat, which must reach the follower in order.
    Ship(NodeId, GroupMessage),
    /// The replica can follow this leader only by copying the difference.
    Behind {
        range: RangeId,
        leader: NodeId,
    },
    /// `verify` wants this snapshot read.
    Check(ToCheck),
    /// The leader here should age the range's receipts.
    AgeReceipts {
        range: RangeId,
        generation: Generation,
        term: Term,
    },
    /// A later route has no place for the replica, which may yet be one of a working majority.
    Contested {
        range: RangeId,
        replica: ReplicaId,
    },
    /// The leader, bounds or members of a range have changed.
    Changed,
    Removed(RangeId),
    /// The store may hold keys that no replica owns.
    Disowned,
}

pub struct ToCheck {
    pub id: Unique,
    pub span: Span,
    pub pin: PinId,
    pub view: View,
    pub stamps: Box<Stamps>,
}

pub struct Replicas {
    pub(super) custody: Custody,
    pub holds: Holds,
    pub outrun: Outrun,
    pub(super) leftovers: Leftovers,
    pub absent: Absent,
    pub arrivals: super::arrivals::Arrivals,
    pub(super) fates: Fates,
    pub(super) directories: std::sync::Arc<super::directories::Directories>,
    pub(super) briefs: Briefs,
    pub(super) client_bytes: u64,
    pub(super) fork: Option<Fork>,
    /// Whether there may be [retained](super::retained) values that nobody is looking at.
    pub may_retain: bool,
    /// The same for [ended batches](super::ended_batches).
    pub may_have_ended_batches: bool,
    /// In order. Each entry is looked up a dozen times, so it is hashed.
    by_range: IndexMap<RangeId, Box<Replica>, FxBuildHasher>,
    /// Those that own keys, by their first.
    owners: BTreeMap<Key, RangeId>,
    /// Those that have something to write, apply or send.
    dirty: BTreeSet<RangeId>,
    /// Those that wait for the log to sync.
    syncing: BTreeSet<RangeId>,
    /// Ranges whose next replica starts in doubt, since entries that it may have acknowledged were dropped.
    distrusted: BTreeSet<RangeId>,
    notices: Vec<Notice>,
}

impl Replicas {
    /// The sizes of the clients' puts that have been applied here since the start.
    pub fn client_bytes(&self) -> u64 {
        self.client_bytes
    }

    pub(super) fn new(custody: Custody) -> Self {
        Self {
            custody,
            holds: Holds::default(),
            outrun: Outrun::default(),
            may_retain: false,
            may_have_ended_batches: false,
            leftovers: Leftovers::default(),
            absent: Absent::default(),
            arrivals: Default::default(),
            fates: Fates::default(),
            directories: Default::default(),
            briefs: Briefs::default(),
            client_bytes: 0,
            fork: None,
            by_range: IndexMap::default(),
            owners: BTreeMap::new(),
            dirty: BTreeSet::new(),
            syncing: BTreeSet::new(),
            distrusted: BTreeSet::new(),
            notices: Vec::new(),
        }
    }

    pub fn get(&self, range: RangeId) -> Option<&Replica> {
        self.by_range.get(&range).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Replica> {
        self.by_range.values().map(Box::as_ref)
    }

    /// The replica, provided that its keys have changed only by writes since `shape` was taken.
    pub fn in_shape(&self, range: RangeId, shape: Unique) -> Served<&Replica> {
        self.get(range).filter(|replica| replica.shape() == shape).ok_or(Fail::Lost)
    }

    /// The replica that owns the key, complete or not.
    pub fn owner(&self, key: &Key) -> Option<&Replica> {
        let (_, id) = self.owners.range(..=key).next_back()?;
        Some(&*self.by_range[id]).filter(|replica| replica.range().span.contains(key))
    }

    /// The replica that may answer for the key, once a majority has confirmed the answer.
    pub fn serving(&self, key: &Key) -> Option<&Replica> {
        self.owner(key).filter(|replica| replica.standing().serves())
    }

    /// The last owner whose span starts below the key.
    pub fn owner_below(&self, key: &Key) -> Option<&Replica> {
        self.owners.range(..key).next_back().map(|(_, id)| &*self.by_range[id])
    }

    /// Where the next owner's span starts, from the key on.
    pub fn next_owned(&self, key: &Key) -> Key {
        self.owners.range(key..).next().map_or(Key::END, |(start, _)| start.clone())
    }

    /// The ranges whose replicas here own any key of the span, last first.
    pub fn owners_within(&self, span: &Span) -> impl Iterator<Item = &Descriptor> {
        let below = self.owners.range(..&span.end).rev().map(|(_, id)| self.by_range[id].range());
        below.take_while(|range| range.span.overlaps(span))
    }

    /// The node has been away. Each replica is silent until it is known that its range has not been given up.
    pub fn unconfirm_all(&mut self) {
        self.iter_mut().for_each(|replica| replica.set_title(Title::Unconfirmed));
    }

    pub fn unconfirmed(&self) -> impl Iterator<Item = &Replica> {
        self.iter().filter(|replica| replica.title() == Title::Unconfirmed)
    }

    pub fn confirm(&mut self, range: RangeId) {
        if let Some(replica) = self.get_mut(range) {
            replica.set_title(Title::Confirmed);
        }
    }

    pub fn set_stop(&mut self, range: RangeId, stop: Option<(NodeId, Unique)>) {
        self.at(range).set_stop(stop);
        self.dirty.insert(range);
    }

    /// For a replica that [awaits all nodes](Group::awaits_all_nodes). `later` is what they know of its keys, beyond
    /// its own descriptor. Returns false if its log can't have led to that.
    pub fn hear_all_nodes(&mut self, range: RangeId, later: &[&Descriptor]) -> bool {
        let group = &mut self.at(range).group;
        later.iter().filter(|it| it.id == range).for_each(|it| group.learn_members(it));
        let may_follow = later.is_empty() || group.unapplied(group.last().index).any(|command| reshapes(command));
        if may_follow {
            group.note_unopposed();
        }
        may_follow || !group.awaits_all_nodes()
    }

    /// What a member at `basis` has missed of the range, if this node knows.
    pub fn missed_since(&self, range: RangeId, basis: Basis) -> Option<Missed> {
        Missed::since(range, basis, |range| {
            let replica = self.get(range).filter(|replica| replica.is_live())?;
            Some((&replica.changes, &replica.group))
        })
    }

    /// It takes time for each replica.
    pub(super) fn assert_invariants(&self) {
        let mut end = &Key::default();
        for (start, range) in &self.owners {
            let span = &self.by_range[range].range().span;
            assert_eq!(*start, span.start, "range {range} is filed under another key");
            assert!(end <= start, "range {range} starts at {start:?}, within an owner that ends at {end:?}");
            end = &span.end;
        }
        let owning = self.iter().filter(|replica| replica.phase() != Phase::Empty).count();
        assert_eq!(owning, self.owners.len(), "the replicas that aren't empty are the owners");
        for span in self.leftovers.spans() {
            assert_eq!(self.owners_within(span).next(), None, "the leftovers in {span:?} have an owner");
        }
        self.iter().for_each(Replica::assert_invariants);
    }

    /// Makes the range the owner of the span, from its first key on.
    fn give_keys(&mut self, range: &Descriptor) {
        let other = self.owners_within(&range.span).find(|other| other.id != range.id);
        assert_eq!(other, None, "some keys of {range:?} have an owner already");
        self.leftovers.forget(&range.span);
        self.owners.insert(range.span.start.clone(), range.id);
    }

    pub fn take_notices(&mut self) -> Vec<Notice> {
        std::mem::take(&mut self.notices)
    }

    pub(super) fn notify(&mut self, notice: Notice) {
        self.notices.push(notice);
    }

    pub(super) fn get_mut(&mut self, range: RangeId) -> Option<&mut Replica> {
        self.by_range.get_mut(&range).map(Box::as_mut)
    }

    /// For a replica that is known to exist.
    pub(super) fn at(&mut self, range: RangeId) -> &mut Replica {
        self.by_range.get_mut(&range).unwrap_or_else(|| panic!("range {range} has no replica here"))
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.by_range.values_mut().map(Box::as_mut)
    }

    /// The replica may have something to write, apply or send.
    pub(super) fn touch(&mut self, range: RangeId) {
        self.dirty.insert(range);
    }

    pub(super) fn next_dirty(&mut self) -> Option<RangeId> {
        self.dirty.pop_first()
    }

    pub(super) fn await_sync(&mut self, range: RangeId) {
        self.syncing.insert(range);
    }

    /// Call once entries have been applied.
    pub(super) fn forget_applied_absent(&mut self) {
        self.absent.forget_applied(|range| self.by_range.get(&range).map(|replica| replica.group.applied().index));
    }

    /// The node has answered that it can't give this blob of the key.
    pub fn note_lacking(&mut self, node: NodeId, key: &Key, version: Version) {
        if self.owner(key).is_some_and(|replica| replica.group.leader() == Some(node)) {
            self.absent.note_leader_lacks(version);
        }
    }

    /// The keys whose missing blobs have held up a replica's log, since the last call.
    pub fn take_urgent_repairs(&mut self) -> BTreeSet<Key> {
        std::mem::take(&mut self.absent.urgent)
    }

    /// More of the log is durable.
    pub fn on_synced(&mut self) {
        self.dirty.append(&mut self.syncing);
    }

    pub(super) fn distrust(&mut self, range: RangeId) {
        self.distrusted.insert(range);
    }

    /// Proposes anything but a write. `None` if this node doesn't lead the range.
    pub fn propose(&mut self, env: &mut Env, range: RangeId, command: Command) -> Option<(Unique, Receiver<Fate>)> {
        let id = env.unique();
        Some((id, self.propose_as(env, range, command, id)?))
    }

    /// The same, under an id that no other entry has or will have.
    pub fn propose_as(&mut self, env: &Env, range: RangeId, command: Command, id: Unique) -> Option<Receiver<Fate>> {
        let replica = self.get(range).filter(|replica| replica.group.takes_proposals())?;
        let time = settle::entry_time(replica, env);
        let time = Some(match command {
            Command::Absorb { .. } => super::merge::time_of_absorption(self, env, replica, time),
            _ => time,
        });
        let replica = self.by_range.get_mut(&range)?;
        replica.group.propose(vec![Proposal { command, id, time }.encode(env.formats.active())]);
        self.dirty.insert(range);
        Some(replica.watchers.watch(id, replica.group.term(), env.now.moment + ANSWER_WITHIN))
    }

    /// Watches for a proposal that another node may make in `term`, if the replica here is sure to see its fate.
    pub fn watch(&mut self, range: RangeId, id: Unique, term: Term, deadline: Moment) -> Option<Receiver<Fate>> {
        let replica = self.get_mut(range).filter(|own| own.is_live() && own.group.applied().term <= term)?;
        Some(replica.watchers.watch(id, term, deadline))
    }

    pub fn unwatch(&mut self, range: RangeId, id: Unique) {
        self.get_mut(range).map(|replica| replica.watchers.take(id));
    }

    /// No range then splits at a key because of the requests that it has had so far.
    pub fn forget_busy_keys(&mut self) {
        self.iter_mut().for_each(|replica| replica.meter.forget_keys());
    }

    /// A walk found `exact` where the count was `estimate`.
    pub fn correct_count(&mut self, range: RangeId, shape: Unique, estimate: Count, exact: Count) -> Served<()> {
        self.in_shape(range, shape)?;
        let count = self.at(range).count_mut();
        *count = Count { estimated: false, ..*count - estimate + exact };
        Ok(())
    }

    /// Makes a replica, with whatever the log holds for it.
    pub(super) fn create(&mut self, env: &mut Env, replica: ReplicaId, state: RangeState, phase: Phase, count: Count) {
        let RangeState { range, applied, merge, stamps } = state;
        let id = range.id;
        let stored = records::ballot(&env.store, id).filter(|ballot| ballot.replica == replica);
        let born = range.member(env.id).filter(|member| member.replica == replica).map(|member| member.born);
        let mut ballot =
            stored.clone().unwrap_or(Ballot { replica, cleared: born.unwrap_or_default(), ..Ballot::default() });
        if ballot.term < applied.term {
            (ballot.term, ballot.vote) = (applied.term, 0);
        }
        if let Some(born) = born.filter(|_| stored.is_none() || phase == Phase::Empty) {
            ballot.begin_empty(born, env.store.epoch());
            if !env.peers.progress.accounts_for(born) {
                ballot.emptied = Some(true);
            }
        }
        if self.distrusted.remove(&id) {
            ballot.cleared = Epoch::default();
        }
        if phase != Phase::Empty {
            self.give_keys(&range);
        }
        let log = env.store.groups().get(&id).filter(|_| phase != Phase::Empty);
        let entries = log.iter().flat_map(|log| &log.entries).map(|entry| (entry.position, entry.command.clone()));
        let start = Start {
            range,
            is_ballot_stored: stored.as_ref() == Some(&ballot),
            ballot,
            applied,
            entries: entries.collect(),
            commit: log.map_or(LogIndex(0), |log| log.commit),
            has_gap: env.store.has_lost_batches(),
        };
        let group = Group::new(start, env.id, env.store.epoch());
        self.by_range.insert_sorted(id, Replica::new(group, phase, merge, count, env.unique(), env.now.moment).into());
        self.at(id).stamps = stamps;
        self.dirty.insert(id);
    }

    /// Gives an empty replica the keys that its parent here has just split off.
    pub(super) fn inherit(&mut self, env: &mut Env, range: Descriptor, applied: Position, count: Count) {
        let id = range.id;
        self.give_keys(&range);
        let child = self.at(id);
        child.group.restart_from(range, applied);
        child.enter(Phase::Live);
        child.reshape(env.unique(), count);
        self.dirty.insert(id);
    }

    /// The log can't take the replica any further, so it will have to copy the difference.
    pub(super) fn await_copy(&mut self, env: &mut Env, range: RangeId) {
        let replica = self.at(range);
        replica.enter(Phase::Copying);
        replica.reshape(env.unique(), replica.count());
    }

    /// Keys of the span, which no complete replica owns, are about to change other than by a copy. Any starts afresh.
    pub(super) fn disturb_copies(&mut self, env: &mut Env, span: &Span) {
        self.leftovers.forget(span);
        for range in Vec::from_iter(self.owners_within(span).map(|range| range.id)) {
            self.await_copy(env, range);
        }
    }

    /// How far the keys here are known to be right, from the start of the replica's span to the key given.
    pub fn basis<'a>(&'a self, replica: &'a Replica) -> Option<(Basis, &'a Key)> {
        let span = &replica.range().span;
        match replica.phase() {
            Phase::Empty => self.leftovers.basis_at(&span.start),
            _ => replica.basis().map(|basis| (basis, &span.end)),
        }
    }

    /// Makes the replica the owner of the snapshot's span, to copy it, or only what has changed `since` its
    /// [`Replicas::basis`]. Returns its new shape.
    pub fn begin_copy(
        &mut self,
        env: &mut Env,
        shape: Unique,
        snapshot: &RangeState,
        since: Option<Basis>,
    ) -> Served<Unique> {
        let (new, range) = (&snapshot.range, snapshot.range.id);
        let replica = self.in_shape(range, shape)?;
        let group = &replica.group;
        let behind = replica.phase() == Phase::Empty || replica.range().generation <= new.generation;
        let applying = replica.is_live() && group.applied().index < group.committed();
        if !behind || applying || replica.holds_last_state() || snapshot.applied.index < replica.least_snapshot() {
            return Err(Fail::Lost);
        }
        let overlapping: Vec<_> = self.owners_within(&new.span).filter(|other| other.id != range).collect();
        // A range keeps its start for life, so one whose start is now another's has been absorbed.
        if !overlapping.iter().all(|other| new.span.contains(&other.span.start) && other.generation < new.generation) {
            return Err(Fail::Lost);
        }
        let absorbed = Vec::from_iter(overlapping.into_iter().map(|other| other.id));
        let holds = |since: Basis| {
            // A live replica may have applied more since it asked.
            self.basis(replica)
                .is_some_and(|(basis, end)| (replica.is_live() || basis == since) && new.span.end <= *end)
        };
        let (may_copy, old_basis) = (since.is_none_or(holds), replica.basis());
        let old_end = replica.range().span.end.clone();
        if absorbed.iter().filter(|&&other| !contest::yields(self, other, new)).count() > 0 {
            return Err(Fail::Lost);
        }
        self.leftovers.forget(&new.span);
        if !may_copy {
            return Err(Fail::Lost);
        }
        absorbed.into_iter().for_each(|other| self.remove(env, other, NEVER_AGAIN));
        if let Some(basis) = old_basis {
            self.leftovers.add(Span { start: new.span.end.clone(), end: old_end }, basis);
        }
        self.await_copy(env, range);
        let replica = self.at(range);
        if let Some(since) = since {
            replica.copy_changes(since, snapshot.applied.index);
        }
        replica.group.set_range(new.clone());
        replica.group.note_snapshot(snapshot.applied);
        self.give_keys(new);
        self.notices.push(Notice::Disowned);
        self.dirty.insert(range);
        Ok(self.at(range).shape())
    }

    /// Has the replica go on from the snapshot that it has copied, once a checkpoint has made that durable.
    pub fn finish_copy(&mut self, env: &mut Env, shape: Unique, snapshot: RangeState, count: Count) -> Served<()> {
        let range = snapshot.range.id;
        self.in_shape(range, shape)?;
        let replica = self.at(range);
        let dropped = replica.group.restart_from(snapshot.range, snapshot.applied);
        replica.set_merge(snapshot.merge, env.now.moment);
        replica.note_aged(env.now.moment);
        replica.stamps = snapshot.stamps;
        *replica.count_mut() = count;
        replica.enter(Phase::AwaitingCheckpoint { number: env.store.request_checkpoint(), forced: false });
        env.store.writable(self.custody).drop_entries(range, dropped);
        records::save_intact_part(env.store.writable(self.custody), range, None);
        self.dirty.insert(range);
        Ok(())
    }

    pub fn start_checkpoint(&mut self, env: &mut Env) {
        self.save(env);
        env.store.writable(self.custody).start_checkpoint();
    }

    /// Blocks.
    pub(super) fn checkpoint_now(&mut self, env: &mut Env) -> Result<()> {
        self.save(env);
        env.store.writable(self.custody).checkpoint_now()
    }

    fn save(&mut self, env: &mut Env) {
        let store = env.store.writable(self.custody);
        env.past_dates.save(store);
        let log_bytes = Some(env.settings.storage.memtable_bytes / 4)
            .filter(|&bytes| env.peers.own().stopping && store.index_can_take(bytes))
            .and_then(|bytes| bytes.checked_div(self.by_range.len() as u64));
        let is_gone = |node| node != env.id && (!env.peers.is_up(node) || env.peers.was_stopping(node));
        for replica in self.by_range.values_mut() {
            let log_bytes = log_bytes.filter(|_| replica.is_live() && replica.range().nodes().any(is_gone));
            let log_end = log_bytes.map(|bytes| replica.changes.log_end(&replica.group, bytes).into());
            if replica.take_unsaved() || log_end.is_some() {
                let Count { keys, bytes, stored_bytes, internal_keys, estimated } = replica.count();
                let (id, state, complete) = (replica.group.replica(), replica.state(), replica.phase().is_complete());
                records::save_replica(
                    store,
                    &records::SavedReplica {
                        id,
                        state,
                        complete,
                        keys,
                        bytes,
                        stored_bytes,
                        internal_keys,
                        estimated,
                        stopped_by: replica.stop().map(|(forcer, _)| forcer),
                        log_end,
                    },
                );
            }
        }
    }

    /// The checkpoint with this number is durable.
    pub fn on_checkpoint(&mut self, durable: u64) {
        for (&range, replica) in &mut self.by_range {
            if matches!(replica.phase(), Phase::AwaitingCheckpoint { number, .. } if number <= durable) {
                replica.enter(Phase::Live);
                self.dirty.insert(range);
            }
        }
    }

    /// Ends a replica. Its keys stay, for whichever replica owns them next, or until they are found to be orphans.
    pub(super) fn remove(&mut self, env: &mut Env, range: RangeId, least_next: ReplicaId) {
        let replica = self.by_range.shift_remove(&range).expect("the caller found it");
        tracing::debug!(%range, "dropped a replica");
        if replica.phase() != Phase::Empty {
            self.owners.remove(&replica.range().span.start);
            self.notices.push(Notice::Disowned);
        }
        let store = env.store.writable(self.custody);
        store.drop_group(range);
        records::remove_replica(store, range);
        records::save_least_replica(store, range, least_next);
        store.request_checkpoint();
        self.notices.push(Notice::Removed(range));
    }
}

fn reshapes(command: &[u8]) -> bool {
    Proposal::decode(command).is_some_and(|proposal| proposal.command.footprint().reshapes.is_some())
}
