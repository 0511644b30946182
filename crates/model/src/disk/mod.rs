//! What one disk knows, and what it does with a message. Every step is durable at once, but for a leader's [`tail`].

mod judges;
mod raft;
mod relay;
mod tail;
mod trust;
mod unreadable;
mod witness;

use crate::{
    Bounds, Flaw,
    members::{Members, REPLICAS, Set, each, only},
};
use relay::Relay;
use trust::{Inquiry, Parked, Reply};
use unreadable::Unreadable;

/// A term, and a log's length.
type Position = (u8, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Elected,
    Write(u8),
    /// Leads to the next generation's members.
    Change,
}

/// Each entry with its term.
pub type Log = Vec<(u8, Entry)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Incarnation {
    pub number: u8,
    /// The epoch that took it. Zero if two did.
    holder: u8,
    /// Of one that was taken to park, until the trustee has released it.
    trustee: Option<u8>,
}

impl Incarnation {
    /// What a disk in another's place adds to its number. It is more than all starts together.
    pub const LEAP: u8 = 16;

    fn released(self) -> Self {
        Self { trustee: None, ..self }
    }

    pub fn join(self, other: Self) -> Self {
        match self.number.cmp(&other.number) {
            std::cmp::Ordering::Less => other,
            std::cmp::Ordering::Equal if self.holder != other.holder => Self { holder: 0, ..self.released() },
            std::cmp::Ordering::Equal if self != other => self.released(),
            _ => self,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate {
        votes: Set,
    },
    Leader {
        matched: [u8; REPLICAS],
    },
    /// While `stopping`, it has parked and not yet restarted.
    InDoubt {
        inquiry: Inquiry,
        parked: Option<Parked>,
        stopping: bool,
    },
    /// It has kept its witness through a long absence, and is silent until voters have said that it had no successor.
    Returning {
        heard: Set,
    },
    /// It has found out that it is fenced. The real one goes into doubt at once. Here that counts as a reboot, or two
    /// disks would fence each other for ever.
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Body {
    Append { log: Log, commit: usize },
    Appended(u8),
    Vote(Position),
    Voted,
    Inquire { round: u8 },
    InquireReply { round: u8, reply: Reply },
    Relay { relay: Relay, commit: usize },
    Refused,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Message {
    from: usize,
    pub to: usize,
    term: u8,
    generation: u8,
    incarnations: [Incarnation; REPLICAS],
    body: Body,
}

/// Something rare that a step did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Feat {
    ClearedWithoutNonVoter,
    ClearedByTrustee,
    ClearedAsReleased,
    Excused,
    HeldByGaps,
    LoweredFloor,
    TookRelay,
    GaveWay,
    CommittedUnsynced,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub replica: usize,
    pub term: u8,
    pub log: Log,
    /// It applies entries as soon as it knows them to be committed.
    pub commit: usize,
    pub role: Role,
    pub incarnations: [Incarnation; REPLICAS],
    /// Of its last step.
    pub feat: Option<Feat>,
    epoch: u8,
    has_voted: bool,
    floor: Position,
    /// The latest entry that anyone has reported to it as committed.
    proven: Position,
    /// It knows that it has lost entries, and has not reached a floor since.
    has_gap: bool,
    /// It has rebooted, and some node has yet to say whether it has heard a later state of this disk.
    awaits_judges: bool,
    /// Some node has. Only that one knows.
    is_old: bool,
    /// Another disk has asked to act as its replica, since it was last out of doubt.
    has_had_successor: bool,
    /// It has had no long absence since a disk was left behind.
    has_stayed: bool,
    previous: [Incarnation; REPLICAS],
    /// An inquiry that it makes while it takes part.
    review: Option<Inquiry>,
    unreadable: Option<Unreadable>,
    /// Entries whose values it is reading, to hand them on.
    relay: Option<Relay>,
    /// While its disk stalls, how many entries that has.
    stalled_at: Option<usize>,
}

fn changes(log: &[(u8, Entry)]) -> u8 {
    log.iter().filter(|(_, entry)| *entry == Entry::Change).count() as u8
}

impl Disk {
    /// It has never been in doubt. In the first term replica 0 leads, and an entry before the log is committed.
    pub fn new(replica: usize, known: Set) -> Self {
        let first = Incarnation { number: 1, holder: 1, trustee: None };
        Self {
            replica,
            term: 1,
            log: Vec::new(),
            commit: 0,
            role: if replica == 0 { Role::Leader { matched: [0; REPLICAS] } } else { Role::Follower },
            incarnations: [0, 1, 2, 3]
                .map(|of| if (known | only(replica)) & only(of) != 0 { first } else { Default::default() }),
            feat: None,
            epoch: 1,
            has_voted: true,
            floor: (0, 0),
            proven: (0, 0),
            has_gap: false,
            awaits_judges: false,
            is_old: false,
            has_had_successor: false,
            has_stayed: true,
            previous: Default::default(),
            review: None,
            unreadable: None,
            relay: None,
            stalled_at: None,
        }
    }

    /// Drops what can't matter any more, so that more states are equal.
    pub fn tidy(&mut self, may_return: bool) {
        if self.floor <= self.position(self.commit) {
            self.floor = (0, 0);
        }
        if self.proven <= self.position(self.commit) {
            self.proven = (0, 0);
        }
        self.close_gap();
        self.forget_settled_damage();
        match &mut self.role {
            Role::Leader { matched } => {
                matched.iter_mut().filter(|it| **it as usize <= self.commit).for_each(|it| *it = 0)
            }
            Role::Ended if !may_return => *self = Self { role: Role::Ended, ..self.emptied() },
            _ => {}
        }
    }

    pub fn emptied(&self) -> Self {
        Self { term: 0, role: Role::Follower, ..Self::new(self.replica, 0) }
    }

    fn position(&self, length: usize) -> Position {
        (self.log[..length].last().map_or(1, |(term, _)| *term), length)
    }

    fn last(&self) -> Position {
        self.position(self.log.len())
    }

    pub fn generation(&self) -> u8 {
        changes(&self.log[..self.commit])
    }

    /// While it is in doubt, the latest that it has heard of.
    fn latest_generation(&self) -> u8 {
        if let Role::InDoubt { inquiry, .. } = self.role { inquiry.generation } else { self.generation() }
    }

    pub fn members(&self, bounds: &Bounds) -> Members {
        bounds.generations()[self.latest_generation() as usize]
    }

    pub fn is_in_doubt(&self) -> bool {
        matches!(self.role, Role::InDoubt { .. })
    }

    /// Whether it answers for a read.
    pub fn takes_part(&self) -> bool {
        !matches!(self.role, Role::InDoubt { .. } | Role::Returning { .. } | Role::Ended)
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    pub fn is_stopping(&self) -> bool {
        matches!(self.role, Role::InDoubt { stopping: true, .. })
    }

    pub fn has_current_commit(&self) -> bool {
        self.is_leader() && self.position(self.commit).0 == self.term
    }

    /// The entries that a leader takes for all that may be committed. Until it has committed in its term, those are all
    /// that it has inherited, and it serves only the keys that the uncommitted ones don't touch. A change touches all.
    pub fn seen_by_reads(&self) -> Option<&[(u8, Entry)]> {
        if self.has_current_commit() {
            return Some(&self.log[..self.commit]);
        }
        let inherited = &self.log[..self.log.partition_point(|&(term, _)| term < self.term)];
        let has_change = inherited.iter().skip(self.commit).any(|&(_, entry)| entry == Entry::Change);
        (self.is_leader() && !has_change).then_some(inherited)
    }

    pub fn may_stand(&self, bounds: &Bounds) -> bool {
        let is_free = matches!(self.role, Role::Follower | Role::Candidate { .. }) && self.term <= bounds.elections;
        is_free && self.members(bounds).votes(self.replica) && self.last() >= self.floor && !self.is_disowned()
    }

    pub fn stand(&mut self, bounds: &Bounds) {
        self.sync(bounds);
        (self.term, self.has_voted, self.role) = (self.term + 1, true, Role::Candidate { votes: only(self.replica) });
        if self.members(bounds).has_quorum(only(self.replica)) {
            self.raft(self.replica, self.term, &Body::Voted, bounds);
            self.commit_if_alone(bounds);
        }
    }

    /// As in the `raft` crate, a leader must have applied all earlier changes, and all entries of earlier terms.
    pub fn may_change(&self, bounds: &Bounds) -> bool {
        let blocks = |&(term, entry): &(u8, Entry)| entry == Entry::Change || term < self.term;
        let next = bounds.generations().get(self.generation() as usize + 1);
        self.is_leader()
            && self.generation() < bounds.steps
            && !self.log[self.commit..].iter().any(blocks)
            && next.is_some_and(|next| next.new & only(self.replica) != 0)
    }

    fn message(&self, to: usize, body: Body) -> Message {
        let (from, term, generation, incarnations) =
            (self.replica, self.term, self.latest_generation(), self.incarnations);
        Message { from, to, term, generation, incarnations, body }
    }

    /// What it has to say to that replica unasked.
    pub fn request(&self, to: usize, bounds: &Bounds) -> Option<Message> {
        let members = self.members(bounds);
        if to == self.replica || self.role == Role::Ended {
            return None;
        }
        if let Some(body) = self.relay_to(to, bounds).or_else(|| self.inquiry()?.ask(self.replica, to, bounds)) {
            return Some(self.message(to, body));
        }
        let body = match &self.role {
            Role::Leader { .. } if members.all & only(to) != 0 => {
                Body::Append { log: self.log.clone(), commit: self.commit }
            }
            Role::Candidate { votes } if members.votes(to) && votes & only(to) == 0 => Body::Vote(self.last()),
            _ => return None,
        };
        Some(self.message(to, body))
    }

    /// Returns the reply.
    pub fn receive(&mut self, message: &Message, bounds: &Bounds) -> Option<Message> {
        let (from, me) = (message.from, self.replica);
        let is_ack = matches!(message.body, Body::Appended(_));
        if !is_ack || bounds.flaw != Some(Flaw::AckWithoutFence) {
            self.learn(&message.incarnations, bounds);
        }
        // An answer waits for the sync of all that came before it.
        if !is_ack && !matches!(message.body, Body::Voted | Body::Refused) {
            self.sync(bounds);
        }
        if self.role == Role::Ended {
            return None;
        }
        if let Some(inquiry) = self.inquiry_mut() {
            inquiry.generation = inquiry.generation.max(message.generation);
        }
        let claimed = message.incarnations[from];
        let body = match &message.body {
            Body::Refused => None,
            _ if claimed.join(self.incarnations[from]) != claimed => Some(Body::Refused),
            &Body::Inquire { round } => {
                self.forget_progress(from);
                Some(Body::InquireReply { round, reply: self.reply(from, bounds) })
            }
            &Body::InquireReply { round, reply } => {
                if message.incarnations[me] == self.incarnations[me] {
                    self.hear(from, round, reply, bounds);
                }
                None
            }
            _ if !self.takes_part() => None,
            Body::Relay { relay, commit } => {
                self.take_relay(relay, *commit);
                None
            }
            _ if message.term < self.term => None,
            body => self.raft(from, message.term, body, bounds),
        };
        body.map(|body| self.message(from, body))
    }

    fn learn(&mut self, theirs: &[Incarnation; REPLICAS], bounds: &Bounds) {
        let generations = &bounds.generations()[..=self.generation() as usize];
        let ever = generations.iter().fold(0, |ever, members| ever | members.all);
        let left = ever & !generations[generations.len() - 1].all & !only(self.replica);
        each(left).for_each(|replica| self.incarnations[replica] = Incarnation::default());
        for replica in each(!left) {
            let before = self.incarnations[replica];
            self.incarnations[replica] = before.join(theirs[replica]);
            if before == self.incarnations[replica] || before == Incarnation::default() {
                continue;
            }
            if replica == self.replica {
                self.has_had_successor |= bounds.bare && self.incarnations[replica] != before.released();
                // An empty disk has to guess its first number.
                if self.is_in_doubt() {
                    self.doubt(None, bounds)
                } else {
                    self.role = Role::Ended
                }
                continue;
            }
            if bounds.parkings > 0 {
                self.previous[replica] = before;
            }
            self.forget_progress(replica);
            if let Some(inquiry) = self.inquiry_mut() {
                inquiry.ask_again(replica);
            }
            if let Role::Candidate { .. } = self.role {
                self.role = Role::Follower;
            }
        }
    }

    fn forget_progress(&mut self, replica: usize) {
        if let Role::Leader { matched } = &mut self.role {
            matched[replica] = 0;
        }
    }
}
