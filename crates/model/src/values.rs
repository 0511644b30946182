//! Checks that no value is lost where a *stand-in* votes before it has the values, in every order of events.
//!
//! Consensus is taken as given: a write is one step of any majority, and a change of members is one step. So any node may be
//! down at any time. What is modelled is which disk has which value. A node is erased as soon as it is no member. Besides,
//! one disk may lose values, and know it or not.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// Three begin as the voters, with the old value.
const NODES: usize = 5;
const OLD: u8 = 1;
const NEW: u8 = 2;

pub const NO_LOSS: &str = "every acknowledged value is on some disk";
pub const TWO_STAND_INS: &str = "two stand-ins commit a write by themselves";
pub const REBUILT: &str = "afterwards, the range has just three full copies again";

#[derive(Clone, Copy, Debug, Default)]
pub struct StandIns {
    pub flaw: Option<ValueFlaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueFlaw {
    /// A suspended member may go once there are three voters without it, as it could while every voter had the values.
    VoteCountsAsCopy,
    /// A stand-in may go whatever the others lack.
    StandInAlwaysGoes,
    /// A stand-in counts as a copy before a checkpoint has made its values durable.
    NoCheckpoint,
    /// Once no stand-in is left, a member may go whatever the others lack.
    FullMemberAlwaysGoes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    None,
    Voter,
    Suspended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    role: Role,
    stands_in: bool,
    /// These three are sets of values.
    durable: u8,
    unsynced: u8,
    damaged_unnoticed: u8,
}

impl Node {
    fn can_lend(&self) -> u8 {
        self.durable | self.unsynced
    }

    fn claims(&self) -> u8 {
        self.durable | self.damaged_unnoticed
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Disks {
    nodes: [Node; NODES],
    acknowledged: u8,
    has_had_loss: bool,
    has_written_on_stand_ins: bool,
}

/// Nodes are numbered anew in each state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Crash(usize),
    Lose(usize, u8),
    NoticeLoss(usize),
    /// The nodes with these bits store the new value.
    Write(u8),
    Fetch(usize, u8),
    Checkpoint(usize),
    Suspend(usize),
    Restore(usize),
    StandIn(usize),
    CountAsCopy(usize),
    Remove(usize),
}

impl Disks {
    fn count(&self, counts: impl Fn(&Node) -> bool) -> usize {
        self.nodes.iter().filter(|node| counts(node)).count()
    }

    fn lent_by(&self, role: Role) -> u8 {
        self.nodes.iter().filter(|node| node.role == role).fold(0, |all, node| all | node.can_lend())
    }

    fn lent(&self) -> u8 {
        self.lent_by(Role::Voter) | self.lent_by(Role::Suspended)
    }

    fn is_copy(&self, node: &Node) -> bool {
        node.role == Role::Voter && !node.stands_in && node.claims() | node.unsynced == self.acknowledged
    }
}

impl StandIns {
    fn may_go(&self, disks: &Disks, at: usize) -> bool {
        let (mut rest, node) = (*disks, disks.nodes[at]);
        rest.nodes[at] = Node::default();
        match self.flaw {
            Some(ValueFlaw::VoteCountsAsCopy) if rest.count(|it| it.role == Role::Voter) >= 3 => true,
            Some(ValueFlaw::StandInAlwaysGoes) if node.stands_in => true,
            _ if node.stands_in => rest.count(|it| disks.is_copy(it)) >= 2,
            _ if rest.count(|it| it.stands_in) > 0 || rest.count(|it| it.role != Role::None) < 3 => false,
            Some(ValueFlaw::FullMemberAlwaysGoes) => true,
            _ => rest.count(|it| disks.is_copy(it)) >= 2,
        }
    }

    fn has_fetched(&self, disks: &Disks, node: &Node) -> bool {
        let unsynced = if self.flaw == Some(ValueFlaw::NoCheckpoint) { node.unsynced } else { 0 };
        let given_up = !disks.lent_by(Role::Voter);
        disks.acknowledged & !(node.claims() | unsynced | given_up) == 0
    }

    /// The names of the properties for which a history was found, each with that history; and the number of states.
    pub fn check(self) -> (Vec<(&'static str, Vec<Event>)>, usize) {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let found = checker.discoveries().into_iter().map(|(name, path)| (name, path.into_actions()));
        (found.collect(), checker.unique_state_count())
    }
}

impl Model for StandIns {
    type State = Disks;
    type Action = Event;

    fn init_states(&self) -> Vec<Disks> {
        let mut nodes = [Node::default(); NODES];
        nodes[..3].fill(Node { role: Role::Voter, durable: OLD, ..Node::default() });
        vec![Disks { nodes, acknowledged: OLD, has_had_loss: false, has_written_on_stand_ins: false }]
    }

    fn actions(&self, disks: &Disks, events: &mut Vec<Event>) {
        use Event::*;
        events.extend((0..1 << NODES).map(Write).filter(|_| disks.acknowledged == OLD));
        for at in 0..NODES {
            events.extend([Suspend(at), Restore(at), StandIn(at), CountAsCopy(at), Remove(at)]);
            events.extend([Fetch(at, OLD), Fetch(at, NEW), Checkpoint(at), Crash(at), NoticeLoss(at)]);
            events.extend([OLD, NEW, OLD | NEW].map(|values| Lose(at, values)));
        }
    }

    fn next_state(&self, disks: &Disks, event: Event) -> Option<Disks> {
        let (mut next, nodes, voters) = (*disks, disks.nodes, disks.count(|node| node.role == Role::Voter));
        match event {
            Event::Crash(at) => next.nodes[at].unsynced = 0,
            Event::Lose(at, values) if !disks.has_had_loss => {
                next.nodes[at].damaged_unnoticed = nodes[at].durable & values;
                next.nodes[at].durable &= !values;
                next.has_had_loss = true;
            }
            Event::NoticeLoss(at) => next.nodes[at].damaged_unnoticed = 0,
            Event::Write(set) => {
                let storing = Vec::from_iter((0..NODES).filter(|at| set >> at & 1 == 1));
                if 2 * storing.len() <= voters || storing.iter().any(|&at| nodes[at].role != Role::Voter) {
                    return None;
                }
                storing.iter().for_each(|&at| next.nodes[at].durable |= NEW);
                next.acknowledged |= NEW;
                next.has_written_on_stand_ins = storing.iter().all(|&at| nodes[at].stands_in);
            }
            Event::Fetch(at, value) if nodes[at].role != Role::None => {
                let fetched = value & disks.lent() & !nodes[at].claims();
                *if nodes[at].stands_in { &mut next.nodes[at].unsynced } else { &mut next.nodes[at].durable } |=
                    fetched;
            }
            Event::Checkpoint(at) => next.nodes[at].durable |= std::mem::take(&mut next.nodes[at].unsynced),
            Event::Suspend(at) if nodes[at].role == Role::Voter && voters >= 3 => next.nodes[at].role = Role::Suspended,
            Event::Restore(at) if nodes[at].role == Role::Suspended => next.nodes[at].role = Role::Voter,
            Event::StandIn(at) if nodes[at].role == Role::None => {
                next.nodes[at] = Node { role: Role::Voter, stands_in: true, ..Node::default() };
            }
            Event::CountAsCopy(at) if nodes[at].role == Role::Voter && self.has_fetched(disks, &nodes[at]) => {
                next.nodes[at].stands_in = false;
            }
            Event::Remove(at) if (nodes[at].role == Role::Suspended || voters > 3) && self.may_go(disks, at) => {
                next.nodes[at] = Node::default()
            }
            _ => return None,
        }
        // The nodes are alike.
        next.nodes.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, disks: &Disks| disks.lent() == disks.acknowledged),
            Property::sometimes(TWO_STAND_INS, |_, disks: &Disks| disks.has_written_on_stand_ins),
            Property::sometimes(REBUILT, |_, disks: &Disks| {
                let (copies, members) = (disks.count(|it| disks.is_copy(it)), disks.count(|it| it.role != Role::None));
                disks.has_written_on_stand_ins && (copies, members) == (3, 3)
            }),
        ]
    }
}
