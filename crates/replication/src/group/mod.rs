//! What a node may ask of a group, and tell it. [`events`] has what it does on a message or a tick.

mod events;
mod invariants;
mod unsynced;

use crate::{
    Ballot, Durable, Surroundings, consensus::Consensus, election::Election, fence::Fence, followers::Followers,
    outbox::Outbox, trust::Trust, unreadable::Unreadable,
};
use bytes::Bytes;
use oncekv_types::{Descriptor, Epoch, LogIndex, Lsn, Member, NodeId, Position, ReplicaId, Route, Term};
use oncekv_wire::{Body, FollowerState, GroupMessage, Incarnations, RELAY_TERM, ReadState};
use std::fmt;

pub struct Group {
    raft: Consensus,
    outbox: Outbox,
    election: Election,
    followers: Followers,
    trust: Trust,
    fence: Fence,
    unreadable: Unreadable,
    /// While false, it only votes.
    whole: bool,
    /// As the node last said: whether some of the range's values wait for repair.
    repairing: bool,
    sound_replies: u64,
    /// For a stand-in: whether it has made the older values durable, since it last copied the keys.
    has_fetched: bool,
    /// The last applied entry of the latest snapshot that it has begun to copy.
    snapshot: Position,
    /// The last entry that it has committed on the others' word alone.
    unsynced_commit: Position,
    /// The commit index in the last heartbeat.
    announced: LogIndex,
}

/// What a replica starts from.
pub struct Start {
    pub range: Descriptor,
    pub ballot: Ballot,
    /// Whether the disk has that very ballot.
    pub is_ballot_stored: bool,
    pub applied: Position,
    /// They follow `applied`, and are durable.
    pub entries: Vec<(Position, Bytes)>,
    /// The commit index that was stored with the entries.
    pub commit: LogIndex,
    /// The node knows that it has lost records which it had synced, and some may have been this replica's.
    pub has_gap: bool,
}

/// What a message leaves for the node to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Received {
    Done,
    /// The sender leads, and this replica can follow it only by copying the difference.
    MustCopy,
    /// The sender has committed other entries than this replica has, so the range has two histories. Nothing was taken.
    Diverged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ticked {
    Quietly,
    StoodForElection,
}

impl Group {
    pub fn new(start: Start, node: NodeId, epoch: Epoch) -> Self {
        let Start { range, ballot, is_ballot_stored, applied, entries, commit, has_gap } = start;
        let mut raft = Consensus::new(range, node, &ballot, applied, entries);
        raft.restore_commit(commit);
        let mut trust = Trust::new(&ballot, &raft, epoch);
        if has_gap {
            trust.open_gap();
        }
        let mut fence = Fence::new(ballot.replica, ballot.incarnations.clone(), epoch);
        if trust.is_in_doubt() {
            fence.renew(epoch);
            if trust.takes_another_disk_s_place() {
                fence.leap();
            }
        }
        Self {
            raft,
            outbox: Outbox::new(if is_ballot_stored { ballot } else { Ballot::default() }),
            election: Election::default(),
            followers: Followers::default(),
            trust,
            fence,
            unreadable: Unreadable::default(),
            whole: false,
            repairing: true,
            sound_replies: 0,
            has_fetched: false,
            snapshot: Position::default(),
            unsynced_commit: Position::default(),
            announced: LogIndex(0),
        }
    }

    // Who it is, and who the others are.

    pub fn range(&self) -> &Descriptor {
        self.raft.range()
    }

    pub fn node(&self) -> NodeId {
        self.raft.node()
    }

    pub fn replica(&self) -> ReplicaId {
        self.raft.replica()
    }

    pub fn term(&self) -> Term {
        self.raft.term()
    }

    pub fn is_leader(&self) -> bool {
        self.raft.is_leader()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.election.leader(&self.raft)
    }

    pub fn has_able_leader(&self, around: &impl Surroundings) -> bool {
        match self.leader() {
            Some(_) if self.is_leader() => around.is_able(self.node()) && self.has_working_quorum(around),
            Some(leader) => around.is_able(leader) && self.election.has_heard_leader_lately(around.tick()),
            None => false,
        }
    }

    /// The nodes that it needs to know to be up or down.
    pub fn partners(&self) -> impl Iterator<Item = NodeId> {
        let doubted = self.trust.doubted_range().into_iter().flat_map(Descriptor::nodes);
        self.range().nodes().chain(doubted).chain(self.leader())
    }

    pub fn route(&self) -> Route {
        // A term without a leader says nothing of where to go, and must not displace one with a leader.
        Route {
            range: self.range().clone(),
            term: self.leader().map_or(Term(0), |_| self.term()),
            leader: self.leader(),
        }
    }

    /// Takes note of a descriptor of its range, so that an inquiry asks the right members.
    pub fn learn_members(&mut self, range: &Descriptor) {
        if let Some(inquiry) = self.trust.inquiry_mut() {
            inquiry.learn_members(range);
        }
    }

    /// For a change of bounds, or while it is not whole. Members change through [`Group::reconfigure`].
    pub fn set_range(&mut self, range: Descriptor) {
        self.learn_members(&range);
        self.raft.set_range(range);
    }

    /// Applies a committed [`crate::Command::Reconfigure`].
    pub fn reconfigure(&mut self, members: Vec<Member>) {
        self.followers.retain(|replica| members.iter().any(|member| member.replica == replica));
        self.raft.reconfigure(members);
        self.learn_members(&self.range().clone());
        if !self.raft.votes() {
            self.resign();
        }
        self.start_leading();
    }

    // How far it can be relied on.

    pub fn is_in_doubt(&self) -> bool {
        self.trust.is_in_doubt()
    }

    /// The members that it has to hear from before it takes part again, or lowers its floor.
    pub fn awaited(&self) -> Vec<Member> {
        self.trust.inquiry().map_or(Vec::new(), |inquiry| inquiry.awaited())
    }

    /// The latest that it knows of each member.
    pub fn incarnations(&self) -> &Incarnations {
        self.fence.known()
    }

    /// Whether a member's incarnations show that a copy of this disk, which is in `epoch`, has acted as the replica since.
    pub fn has_copy_gone_on(&self, theirs: &Incarnations, epoch: Epoch) -> bool {
        self.fence.has_ended(theirs) && theirs.of(self.replica()).may_be_held_by_copy_of(epoch)
    }

    pub fn is_whole(&self) -> bool {
        self.whole
    }

    /// Whether its leader has committed entries that it has yet to take, or to copy.
    pub fn lacks_entries(&self, around: &impl Surroundings) -> bool {
        (!self.whole || self.raft.last().index < self.announced) && self.has_able_leader(around)
    }

    /// Whether it has a gap, and has yet to get back all that it may have lost.
    pub fn has_gap(&self) -> bool {
        self.trust.has_gap()
    }

    /// Whether it waits for nodes beyond its range to say if they have heard this disk further on.
    pub fn needs_judges(&self, around: &impl Surroundings) -> bool {
        self.trust.needs_judges(&self.raft, around)
    }

    /// Whether it is in doubt, or below its floor.
    pub fn rests_on_its_disk(&self) -> bool {
        self.trust.rests_on_its_disk(&self.raft)
    }

    /// For when its disk turns out to be old. One that has reached its floor has made up for that.
    pub fn note_old_disk(&mut self) {
        if self.rests_on_its_disk() {
            self.trust.open_gap();
        }
    }

    /// Whether it and other members with gaps make a majority. Unless one of those gaps closes, only a forced recovery
    /// makes the range serve again.
    pub fn may_have_lost_commits(&self) -> bool {
        self.trust.may_have_lost_commits()
    }

    pub fn set_whole(&mut self, whole: bool) {
        if !whole {
            self.resign();
        }
        self.whole = whole;
        self.has_fetched &= whole;
    }

    /// Whether some of the range's values wait for repair. Say so before each heartbeat that it gets, and before it steers
    /// a range that a member may leave.
    pub fn set_repairing(&mut self, repairing: bool) {
        self.repairing = repairing;
    }

    /// Whether it is a stand-in that has yet to store the older values.
    pub fn is_standing_in(&self) -> bool {
        !self.has_fetched && self.range().is_stand_in(self.node())
    }

    /// The older values are durable, but for any that no member can give.
    pub fn note_fetched(&mut self) {
        assert!(self.whole, "it has fetched the values of keys that it lacks: {self:?}");
        self.has_fetched = true;
    }

    /// How many of its replies to heartbeats have said that it lacks nothing.
    pub fn sound_replies(&self) -> u64 {
        self.sound_replies
    }

    /// For a replica that takes entries.
    fn own_state(&self) -> FollowerState {
        match (self.is_standing_in(), self.repairing) {
            (true, _) => FollowerState::StandingIn,
            (false, true) => FollowerState::Repairing,
            (false, false) => FollowerState::Sound,
        }
    }

    /// The value of this uncommitted entry is damaged here.
    pub fn note_unreadable(&mut self, index: LogIndex) {
        self.unreadable = Unreadable::at(self.raft.position(index));
        self.trust.end_review();
    }

    /// The same, for an entry that it was asked to relay. It will be asked again, which must not undo what it has
    /// learned of the others' logs meanwhile.
    pub fn note_unrelayed(&mut self, index: LogIndex) {
        if self.unreadable.entry(&self.raft).is_none_or(|noted| index < noted.index) {
            self.note_unreadable(index);
        }
    }

    /// Its part in confirming a read: see [`crate::confirmed_commit`].
    pub fn read_state(&self) -> Option<ReadState> {
        (!self.is_in_doubt()).then(|| ReadState {
            replica: self.replica(),
            term: self.term(),
            generation: self.range().generation,
            commit: self.raft.has_current_commit().then(|| self.raft.commit()),
            incarnations: self.fence.known().clone(),
        })
    }

    /// The same, for a read of its own. `concerns` says whether an entry could change that read's answer.
    ///
    /// A leader that has yet to commit in its term doesn't know which of the entries that it inherited are committed, but
    /// it has all that are. So its commit index will do if none of the others concerns the read. That goes for this
    /// read alone, and the state must not be sent to a peer.
    pub fn own_read_state(&self, concerns: impl Fn(Position, &Bytes) -> bool) -> Option<ReadState> {
        let mut state = self.read_state()?;
        if self.is_leader() && state.commit.is_none() {
            let unproven = self.committed().following_to(self.last().index);
            let entry = |index| self.raft.position(index).zip(self.raft.command(index)).expect("the log holds it");
            let mut inherited = unproven.map(entry).take_while(|(position, _)| position.term < self.term());
            state.commit =
                inherited.all(|(position, command)| !concerns(position, command)).then(|| self.raft.commit());
        }
        Some(state)
    }

    // Its log.

    pub fn applied(&self) -> Position {
        self.raft.applied()
    }

    pub fn committed(&self) -> LogIndex {
        self.raft.committed()
    }

    /// The last entry that its disk has synced.
    pub fn persisted(&self) -> LogIndex {
        self.raft.persisted()
    }

    pub fn last(&self) -> Position {
        self.raft.last()
    }

    /// Learns that this entry is committed. Returns whether the log holds it, or has gone past it.
    pub fn learn_commit(&mut self, commit: Position) -> bool {
        if self.whole && !self.is_leader() {
            self.raft.commit_to(commit);
        }
        self.committed() >= commit.index
    }

    /// The same for a leader. Followers that are catching up take no entry, so it may have no other way to find out.
    pub fn adopt_commit(&mut self, commit: Position) {
        if self.is_leader() && commit.index <= self.raft.persisted() {
            self.raft.commit_to(commit);
        }
    }

    /// It has begun to copy a snapshot as of this entry, and may be unable to go on from an earlier one. So it tells its
    /// leaders that the entry is committed: a new one may need this very replica's acknowledgement to find that out.
    pub fn note_snapshot(&mut self, applied: Position) {
        self.snapshot = self.snapshot.max(applied);
    }

    /// The entries that are not known to be committed.
    pub fn uncommitted(&self) -> impl Iterator<Item = (Position, &Bytes)> {
        self.entries_after(self.committed())
    }

    /// Up to the last one. There are none if the first has been trimmed.
    pub fn entries_after(&self, index: LogIndex) -> impl Iterator<Item = (Position, &Bytes)> {
        index.following().map_while(|index| self.raft.entry(index))
    }

    /// The commands after the last applied one, up to `index`.
    pub fn unapplied(&self, index: LogIndex) -> impl Iterator<Item = &Bytes> {
        self.applied().index.following_to(index).map(|index| self.raft.command(index).expect("the log holds it"))
    }

    /// The next entry that is both committed and synced. The caller applies it at once.
    pub fn take_committed(&mut self) -> Option<(Position, Bytes)> {
        self.whole.then(|| self.raft.take_committed())?
    }

    pub fn retained_bytes(&self) -> u64 {
        self.raft.retained_bytes()
    }

    /// The last entry that it has forgotten.
    pub fn trimmed(&self) -> Position {
        self.raft.trimmed()
    }

    /// Known from [`Group::trimmed`] to [`Group::last`].
    pub fn position(&self, index: LogIndex) -> Option<Position> {
        self.raft.position(index).filter(|_| (self.trimmed().index..=self.last().index).contains(&index))
    }

    /// The applied entries after `index`, which must not be below [`Group::trimmed`].
    pub fn applied_after(&self, index: LogIndex) -> impl Iterator<Item = (Position, &Bytes)> {
        index.following_to(self.applied().index).map(|index| self.raft.entry(index).expect("the log holds it"))
    }

    /// The last index that every member is known to have. Only a leader can tell.
    pub fn least_matched(&self) -> Option<LogIndex> {
        self.is_leader().then(|| self.range().nodes().map(|node| self.raft.matched(node)).min())?
    }

    /// Forgets applied entries, up to `index` at most, and returns them. That frees no value.
    pub fn trim(&mut self, index: LogIndex, keep_bytes: u64) -> Vec<(Position, Bytes)> {
        self.raft.trim(index, keep_bytes)
    }

    /// Goes on from a snapshot of the range as of `applied`. Returns the last index of the entries that it dropped.
    pub fn restart_from(&mut self, range: Descriptor, applied: Position) -> LogIndex {
        let may_replace = !self.outbox.has_unsynced_entries() && applied.index >= self.committed();
        assert!(may_replace, "{applied:?} can't replace the log yet");
        self.learn_members(&range);
        self.raft.restart_from(range, applied)
    }

    // The disk and the network.

    /// The ballot as it is now.
    pub fn ballot(&self) -> Ballot {
        Ballot {
            replica: self.replica(),
            term: self.term(),
            vote: self.raft.vote(),
            incarnations: self.fence.known().clone(),
            ..self.trust.ballot()
        }
    }

    fn has_new_ballot(&self) -> bool {
        let written = self.outbox.ballot();
        (self.term(), self.raft.vote(), self.fence.known()) != (written.term, written.vote, &written.incarnations)
            || !self.trust.is_written_in(written)
    }

    /// Whether [`Group::persist`] has anything to do.
    pub fn has_news(&self) -> bool {
        self.raft.has_messages() || self.raft.has_new_entries() || self.has_new_ballot()
    }

    /// Hands new records to `write`. Messages made so far wait for them, and no longer.
    pub fn persist(&mut self, write: impl FnMut(Durable) -> Lsn) {
        self.assert_invariants();
        let ballot = self.has_new_ballot().then(|| self.ballot());
        self.outbox.persist(&mut self.raft, ballot, self.trust.doubted_range(), write);
    }

    /// Takes note of what the node's log has synced.
    pub fn on_synced(&mut self, synced: Lsn) {
        if let Some(position) = self.outbox.on_synced(synced) {
            self.raft.on_persisted(position);
            self.followers.count_held_acks(&mut self.raft);
        }
    }

    /// Whether everything that it has written is durable.
    pub fn is_synced(&self) -> bool {
        self.outbox.is_synced() && !self.raft.has_new_entries()
    }

    /// The messages that may leave now.
    pub fn take_messages(&mut self) -> Vec<(NodeId, GroupMessage)> {
        self.outbox.take_messages()
    }

    /// Whether an append or a heartbeat that has waited, as for its values, may still leave. An append that may can
    /// carry the commit index of now.
    pub fn may_send(&self, message: &GroupMessage) -> bool {
        match &message.body {
            // No term vouches for a relay, and a leader may have overwritten its entries meanwhile.
            Body::Append { after, entries, .. } if message.term == RELAY_TERM => entries.last().is_none_or(|last| {
                let index = after.index + entries.len() as u64;
                self.position(index) == Some(Position { term: last.term, index })
            }),
            _ => self.is_leader() && self.term() == message.term,
        }
    }

    // Leading.

    /// Whether it leads, and is not handing over.
    pub fn takes_proposals(&self) -> bool {
        self.raft.takes_proposals()
    }

    /// Whether it may propose a change of members or bounds.
    pub fn takes_changes(&self) -> bool {
        self.takes_proposals() && !self.raft.has_pending_change()
    }

    /// It must take proposals, and changes too if one of these is a change of members.
    pub fn propose(&mut self, commands: Vec<Bytes>) {
        self.raft.propose(commands);
    }

    /// Tells followers of the commit index now, and not with the next entry or heartbeat.
    pub fn announce_commit(&mut self) {
        self.raft.announce_commit();
    }

    /// The last index that the member is known to hold.
    pub fn matched(&self, node: NodeId) -> LogIndex {
        self.raft.matched(node)
    }

    /// `None` unless the member is able, and at most a moment behind.
    pub(crate) fn state_of(&self, node: NodeId, around: &impl Surroundings) -> Option<FollowerState> {
        let state =
            if node == self.node() { Some(self.own_state()) } else { self.followers.current_state(&self.raft, node) };
        state.filter(|_| around.is_able(node))
    }

    /// The same, however long ago it said so, and however far behind it is.
    pub(crate) fn last_state_of(&self, node: NodeId) -> Option<FollowerState> {
        if node == self.node() { Some(self.own_state()) } else { self.followers.last_state(&self.raft, node) }
    }

    /// Whether the member is able, sound, and at most a moment behind.
    pub fn keeps_up(&self, node: NodeId, around: &impl Surroundings) -> bool {
        self.is_sound(node, around) && self.state_of(node, around).is_some()
    }

    /// Whether the member would keep up, but that it may be a second or so behind.
    pub fn is_near(&self, node: NodeId, around: &impl Surroundings) -> bool {
        self.followers.is_near(&self.raft, node, around)
    }

    /// Whether it follows the log, and doesn't [keep up](Self::keeps_up).
    pub fn trails(&self, node: NodeId, around: &impl Surroundings) -> bool {
        self.is_sound(node, around) && self.state_of(node, around).is_none()
    }

    /// Whether it follows the log, and is not [near](Self::is_near).
    pub fn is_far_behind(&self, node: NodeId, around: &impl Surroundings) -> bool {
        self.is_sound(node, around) && !self.is_near(node, around)
    }

    /// See [`crate::learner`].
    pub(crate) fn is_past_deadline(&self, learner: NodeId, around: &impl Surroundings) -> bool {
        self.followers.is_past_deadline(&self.raft, learner, around.tick())
    }

    /// Whether new writes should wait for a member that is falling behind.
    pub fn waits_for_a_follower(&self, around: &impl Surroundings) -> bool {
        self.followers.throttle_writes(&self.raft, around)
    }

    /// How many entries a sound follower has taken since the last call, and how many have been committed.
    pub fn take_progress(&mut self, node: NodeId, around: &impl Surroundings) -> Option<(u64, u64)> {
        self.followers.take_progress(&self.raft, node, around)
    }

    /// Whether it would keep up, but that it may be any way behind.
    pub fn is_sound(&self, node: NodeId, around: &impl Surroundings) -> bool {
        self.followers.is_sound(&self.raft, node, around)
    }

    /// Whether it would keep up, but that some of its values wait for repair.
    pub(crate) fn only_lacks_values(&self, node: NodeId, around: &impl Surroundings) -> bool {
        self.state_of(node, around) == Some(FollowerState::Repairing)
    }

    /// Whether the member has said that it takes no entries until it has copied the range.
    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.followers.is_catching_up(&self.raft, node)
    }

    /// Whether the member has said, since it last started, that it takes entries.
    pub(crate) fn is_following(&self, node: NodeId) -> bool {
        self.followers.is_following(&self.raft, node)
    }

    /// Whether a majority is able, and has said since it last started that it takes entries.
    pub fn is_followed(&self, around: &impl Surroundings) -> bool {
        self.range().has_quorum(|node| around.is_able(node) && self.is_following(node))
    }

    /// Whether enough members are up, and not in doubt, for an entry to commit sooner or later.
    pub fn has_working_quorum(&self, around: &impl Surroundings) -> bool {
        self.followers.has_working_quorum(&self.raft, around)
    }

    /// The member, among those that are `willing`, that would best take over.
    pub fn successor(&self, around: &impl Surroundings, willing: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        self.followers.successor(&self.raft, around, willing)
    }

    /// Whether the others make a majority that has an entry which its own disk lacks.
    pub fn is_outrun(&self) -> bool {
        self.committed() > self.persisted() || self.could_commit_unsynced()
    }

    /// Repeats the last step of a hand-over, sooner than the next tick would.
    pub fn urge_successor(&mut self) {
        self.followers.urge_successor(&mut self.raft);
    }

    /// It takes writes again, if it was handing over to that node.
    pub fn abort_handover_to(&mut self, node: NodeId) {
        if self.range().member(node).is_some_and(|member| self.raft.hands_over_to(member.replica)) {
            self.raft.abort_handover();
        }
    }

    /// Does nothing unless the member could take over now.
    pub fn hand_over(&mut self, to: NodeId, around: &impl Surroundings) {
        self.followers.hand_over(&mut self.raft, to, around);
    }

    /// Stops leading or standing, and lets the others go first.
    pub fn resign(&mut self) {
        self.election.resign(&mut self.raft);
    }

    /// Like [`Group::resign`], and it won't stand again for `ticks`.
    pub fn stand_aside(&mut self, around: &impl Surroundings, ticks: u64) {
        self.resign();
        self.election.stand_aside_until(around.tick() + ticks);
    }

    /// The elections that it has won since the last call, to replace a leader that had not handed over to it.
    pub fn take_failovers(&mut self) -> u64 {
        self.election.take_failovers()
    }
}

impl fmt::Debug for Group {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let matched: Vec<_> = self.range().nodes().map(|node| self.matched(node)).collect();
        let (applied, committed, last) = (self.applied().index, self.committed(), self.last());
        let (leads, leader, doubt) = (self.is_leader(), self.leader(), self.is_in_doubt());
        write!(f, "leads {leads}, under {leader:?}, whole {}, in doubt {doubt}", self.whole)?;
        write!(f, ", applied {applied}, committed {committed}, last {last:?}, matched {matched:?}")?;
        write!(f, ", {:?}, {:?}", self.ballot(), self.range())
    }
}
