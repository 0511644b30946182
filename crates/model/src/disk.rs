//! What one disk knows, and what it does with a message. Every step is durable at once.

use crate::{
    Bounds, Flaw,
    members::{Members, REPLICAS, Set, each, only, those},
};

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
}

impl Incarnation {
    pub fn join(self, other: Self) -> Self {
        match self.number.cmp(&other.number) {
            std::cmp::Ordering::Less => other,
            std::cmp::Ordering::Equal if self != other => Self { holder: 0, ..self },
            _ => self,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reply {
    term: u8,
    last: Position,
    changing: Set,
    asker_was: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Parked {
    trustee: usize,
    incarnation: Incarnation,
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
        generation: u8,
        replies: [Option<Reply>; REPLICAS],
        parked: Option<Parked>,
        stopping: bool,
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
    Inquire,
    InquireReply(Reply),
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
    previous: [Incarnation; REPLICAS],
}

fn changes(log: &[(u8, Entry)]) -> u8 {
    log.iter().filter(|(_, entry)| *entry == Entry::Change).count() as u8
}

impl Disk {
    /// It has never been in doubt. In the first term replica 0 leads, and an entry before the log is committed.
    pub fn new(replica: usize, known: Set) -> Self {
        let first = Incarnation { number: 1, holder: 1 };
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
            previous: Default::default(),
        }
    }

    /// Drops what can't matter any more, so that more states are equal.
    pub fn tidy(&mut self, may_return: bool) {
        if self.floor <= self.position(self.commit) {
            self.floor = (0, 0);
        }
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
        if let Role::InDoubt { generation, .. } = self.role { generation } else { self.generation() }
    }

    pub fn members(&self, bounds: &Bounds) -> Members {
        bounds.generations()[self.latest_generation() as usize]
    }

    pub fn is_in_doubt(&self) -> bool {
        matches!(self.role, Role::InDoubt { .. })
    }

    /// Whether it answers for a read.
    pub fn takes_part(&self) -> bool {
        !self.is_in_doubt() && self.role != Role::Ended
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

    fn doubt(&mut self, parked: Option<Parked>, bounds: &Bounds) {
        // Its replica is made only once some descriptor names it.
        let named = bounds.generations().iter().position(|members| members.all & only(self.replica) != 0);
        let generation = self.latest_generation().max(named.unwrap_or(0) as u8);
        self.role = Role::InDoubt { generation, replies: Default::default(), parked, stopping: false };
        if bounds.flaw != Some(Flaw::NoFence) {
            let own = &mut self.incarnations[self.replica];
            *own = Incarnation { number: own.number + 1, holder: self.epoch };
        }
    }

    /// It starts with no witness.
    pub fn reboot(&mut self, epoch: u8, bounds: &Bounds) {
        let parked = if let Role::InDoubt { parked, .. } = self.role { parked } else { None };
        (self.epoch, self.role, self.previous) = (epoch, Role::Follower, Default::default());
        self.doubt(parked, bounds);
    }

    pub fn may_park(&self, trustee: usize, bounds: &Bounds) -> bool {
        let members = self.members(bounds);
        self.takes_part()
            && trustee != self.replica
            && members.votes(self.replica)
            && members.may_vouch(self.replica, trustee)
    }

    pub fn park(&mut self, trustee: usize, bounds: &Bounds) {
        self.doubt(None, bounds);
        let (incarnation, generation) = (self.incarnations[self.replica], self.generation());
        let parked = Some(Parked { trustee, incarnation });
        self.role = Role::InDoubt { generation, replies: Default::default(), parked, stopping: true };
    }

    pub fn may_stand(&self, bounds: &Bounds) -> bool {
        let is_free = matches!(self.role, Role::Follower | Role::Candidate { .. }) && self.term <= bounds.elections;
        is_free && self.members(bounds).votes(self.replica) && self.last() >= self.floor
    }

    pub fn stand(&mut self) {
        (self.term, self.has_voted, self.role) = (self.term + 1, true, Role::Candidate { votes: only(self.replica) });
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
        let members = Some(self.members(bounds)).filter(|members| to != self.replica && members.all & only(to) != 0)?;
        let body = match &self.role {
            Role::Leader { .. } => Body::Append { log: self.log.clone(), commit: self.commit },
            Role::Candidate { votes } if members.votes(to) && votes & only(to) == 0 => Body::Vote(self.last()),
            Role::InDoubt { replies, .. } if replies[to].is_none() => Body::Inquire,
            _ => return None,
        };
        Some(self.message(to, body))
    }

    /// Returns the reply.
    pub fn receive(&mut self, message: &Message, bounds: &Bounds) -> Option<Message> {
        let (from, me) = (message.from, self.replica);
        self.learn(&message.incarnations, bounds);
        if self.role == Role::Ended {
            return None;
        }
        if let Role::InDoubt { generation, .. } = &mut self.role {
            *generation = message.generation.max(*generation);
        }
        let claimed = message.incarnations[from];
        let body = match &message.body {
            Body::Refused => None,
            _ if claimed.join(self.incarnations[from]) != claimed => Some(Body::Refused),
            Body::Inquire => {
                self.forget_progress(from);
                Some(Body::InquireReply(self.reply(from, bounds)))
            }
            Body::InquireReply(reply) => {
                if message.incarnations[me] == self.incarnations[me] {
                    self.hear(from, *reply, bounds);
                }
                None
            }
            _ if self.is_in_doubt() => None,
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
            match &mut self.role {
                Role::InDoubt { replies, .. } => replies[replica] = None,
                Role::Candidate { .. } => self.role = Role::Follower,
                _ => {}
            }
        }
    }

    fn forget_progress(&mut self, replica: usize) {
        if let Role::Leader { matched } = &mut self.role {
            matched[replica] = 0;
        }
    }

    fn reply(&self, asker: usize, bounds: &Bounds) -> Reply {
        let votes = bounds.generations()[self.generation() as usize].votes(self.replica);
        let unapplied = &bounds.generations()[self.generation() as usize + 1..changes(&self.log) as usize + 1];
        Reply {
            term: self.term,
            last: if votes { self.last() } else { self.position(self.commit) },
            changing: unapplied.iter().fold(0, |set, members| set | (members.old ^ members.new)),
            asker_was: self.previous[asker],
        }
    }

    fn hear(&mut self, from: usize, reply: Reply, bounds: &Bounds) {
        let (me, members) = (self.replica, self.members(bounds));
        let Role::InDoubt { replies, parked, stopping, .. } = &mut self.role else { return };
        replies[from] = Some(reply);
        let (replies, parked) = (*replies, *parked);
        let changing = replies.iter().flatten().fold(0, |set, reply| set | reply.changing);
        let unheard = those(|replica| replica != me && replies[replica].is_none()) & members.all;
        let vouches = |Parked { trustee, incarnation }| {
            let stays = members.may_vouch(me, trustee) && changing & only(trustee) == 0;
            replies[trustee].is_some_and(|it| it.asker_was == incarnation || bounds.flaw == Some(Flaw::VouchAgain))
                && stays
        };
        if *stopping {
            return;
        } else if unheard & (members.voters() | changing) == 0 {
            self.floor = replies.iter().flatten().map(|reply| reply.last).max().expect("it has just heard one");
            self.feat = (unheard != 0).then_some(Feat::ClearedWithoutNonVoter);
        } else if parked.is_some_and(vouches) {
            self.feat = Some(Feat::ClearedByTrustee);
        } else {
            return;
        }
        self.term = replies.iter().flatten().map(|reply| reply.term).fold(self.term, u8::max);
        (self.role, self.has_voted) = (Role::Follower, true);
    }

    /// Plain Raft but for the floor, and an append always carries the whole log.
    fn raft(&mut self, from: usize, term: u8, body: &Body, bounds: &Bounds) -> Option<Body> {
        if matches!(body, Body::Vote(last) if *last < self.floor) {
            return None;
        }
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
        let (members, own_last) = (self.members(bounds), self.last());
        match (body, &mut self.role) {
            (Body::Append { log, commit }, _) => {
                if !self.log.starts_with(log) {
                    self.log.clone_from(log);
                }
                self.commit = self.commit.max(*commit).min(self.log.len());
                (self.role, self.has_voted) = (Role::Follower, true);
                return Some(Body::Appended(log.len() as u8));
            }
            (Body::Vote(last), _) if !self.has_voted && *last >= own_last => {
                self.has_voted = true;
                return Some(Body::Voted);
            }
            (Body::Voted, Role::Candidate { votes }) => {
                *votes |= only(from);
                if members.has_quorum(*votes) {
                    self.role = Role::Leader { matched: [0; REPLICAS] };
                    self.log.push((term, Entry::Elected));
                }
            }
            (Body::Appended(length), Role::Leader { matched }) => {
                matched[from] = matched[from].max(*length);
                let matched = *matched;
                self.advance_commit(matched, bounds);
            }
            _ => {}
        }
        None
    }

    fn advance_commit(&mut self, matched: [u8; REPLICAS], bounds: &Bounds) {
        let is_committed = |disk: &Self, length: usize| {
            let holders = those(|replica| replica == disk.replica || matched[replica] as usize >= length);
            disk.position(length).0 == disk.term && disk.members(bounds).has_quorum(holders)
        };
        while let Some(length) = (self.commit + 1..=self.log.len()).rfind(|&length| is_committed(self, length)) {
            self.commit = length;
        }
        if !self.members(bounds).votes(self.replica) {
            self.role = Role::Follower;
        }
    }
}
