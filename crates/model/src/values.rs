//! Checks that no value is lost where a *stand-in* votes before it has the values, in every order of events.
//!
//! Consensus is taken as given: a write or a change of members is one step, and needs a majority of the voters. What
//! is modelled is which disk has which value. An operator may erase any node that is no member, as after a drain or a
//! `forget`. Besides, one disk may lose a value, or all.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// Three begin as the voters, with the old value.
const NODES: usize = 5;
const OLD: u8 = 1;
const NEW: u8 = 2;

pub const NO_LOSS: &str = "every acknowledged value is on some disk";
pub const TWO_STAND_INS: &str = "two stand-ins commit a write with no full copy up";
pub const REBUILT: &str = "afterwards, the range has three full copies again";

#[derive(Clone, Copy, Debug, Default)]
pub struct StandIns {
    pub flaw: Option<ValueFlaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueFlaw {
    /// A member may go once the others have the keys.
    VoteCountsAsCopy,
    /// A dead member may go whatever the others have, as it could while every voter had the values.
    DeadAlwaysGoes,
    /// One that lacks a value may go whatever the others have, likewise.
    IncompleteAlwaysGoes,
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
    is_down: bool,
    values: u8,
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
    CrashOrReturn(usize),
    Lose(usize, u8),
    /// The voters among these bits store the new value.
    Write(u8),
    Fetch(usize, u8),
    Suspend(usize),
    Restore(usize),
    StandIn(usize),
    /// It has copied the values as a learner, and swaps with a voter.
    Move {
        to: usize,
        from: usize,
    },
    Remove(usize),
    Erase(usize),
}

impl Disks {
    fn voters(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.role == Role::Voter)
    }

    fn has_majority(&self) -> bool {
        2 * self.voters().filter(|node| !node.is_down).count() > self.voters().count()
    }

    fn is_full(&self, node: &Node) -> bool {
        !node.is_down && node.values == self.acknowledged
    }

    /// A former member lends what it still has.
    fn within_reach(&self) -> u8 {
        self.nodes.iter().filter(|node| !node.is_down).fold(0, |all, node| all | node.values)
    }
}

impl StandIns {
    /// The rule: two voters that stay are up and have every value.
    fn may_go(&self, disks: &Disks, at: usize) -> bool {
        let (mut without, node) = (*disks, disks.nodes[at]);
        without.nodes[at].role = Role::None;
        let is_excused = match self.flaw {
            Some(ValueFlaw::VoteCountsAsCopy) => without.voters().filter(|node| !node.is_down).count() >= 2,
            Some(ValueFlaw::DeadAlwaysGoes) => node.is_down,
            Some(ValueFlaw::IncompleteAlwaysGoes) => node.values != disks.acknowledged && !node.is_down,
            None => false,
        };
        without.has_majority() && (is_excused || without.voters().filter(|node| disks.is_full(node)).count() >= 2)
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
        nodes[..3].fill(Node { role: Role::Voter, is_down: false, values: OLD });
        vec![Disks { nodes, acknowledged: OLD, has_had_loss: false, has_written_on_stand_ins: false }]
    }

    fn actions(&self, _: &Disks, events: &mut Vec<Event>) {
        use Event::*;
        events.extend((0..1 << NODES).map(Write));
        for at in 0..NODES {
            events.extend([CrashOrReturn(at), Suspend(at), Restore(at), StandIn(at), Remove(at), Erase(at)]);
            events.extend([Lose(at, OLD), Lose(at, NEW), Lose(at, OLD | NEW), Fetch(at, OLD), Fetch(at, NEW)]);
            events.extend((0..NODES).map(|from| Move { to: at, from }));
        }
    }

    fn next_state(&self, disks: &Disks, event: Event) -> Option<Disks> {
        let (mut next, voters) = (*disks, disks.voters().count());
        let is = |at: usize, role, is_down| disks.nodes[at].role == role && disks.nodes[at].is_down == is_down;
        let commits = disks.has_majority();
        match event {
            Event::CrashOrReturn(at) => next.nodes[at].is_down ^= true,
            Event::Lose(at, values) if !disks.has_had_loss => {
                (next.nodes[at].values, next.has_had_loss) = (disks.nodes[at].values & !values, true);
            }
            Event::Write(set) if disks.acknowledged == OLD => {
                let storing = Vec::from_iter((0..NODES).filter(|at| set >> at & 1 == 1));
                if 2 * storing.len() <= voters || !storing.iter().all(|&at| is(at, Role::Voter, false)) {
                    return None;
                }
                storing.into_iter().for_each(|at| next.nodes[at].values |= NEW);
                (next.acknowledged, next.has_written_on_stand_ins) = (OLD | NEW, disks.within_reach() == 0);
            }
            Event::Fetch(at, value) if is(at, Role::Voter, false) => {
                next.nodes[at].values |= value & disks.within_reach()
            }
            Event::Suspend(at) if commits && voters >= 3 && is(at, Role::Voter, true) => {
                next.nodes[at].role = Role::Suspended
            }
            Event::Restore(at) if commits && is(at, Role::Suspended, false) => next.nodes[at].role = Role::Voter,
            Event::StandIn(at) if commits && voters < 3 && is(at, Role::None, false) => {
                next.nodes[at].role = Role::Voter
            }
            Event::Move { to, from }
                if commits && is(to, Role::None, false) && disks.nodes[from].role == Role::Voter =>
            {
                next.nodes[to] = Node { role: Role::Voter, is_down: false, values: disks.within_reach() };
                (next.is_full(&next.nodes[to]) && self.may_go(&next, from)).then_some(())?;
                next.nodes[from].role = Role::None;
            }
            Event::Remove(at) if commits && disks.nodes[at].role != Role::None => {
                let is_spare = voters > 3 || disks.nodes[at].role == Role::Suspended;
                (is_spare && self.may_go(disks, at)).then_some(())?;
                next.nodes[at].role = Role::None;
            }
            Event::Erase(at) if disks.nodes[at].role == Role::None => next.nodes[at].values = 0,
            _ => return None,
        }
        // The nodes are alike.
        next.nodes.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, disks: &Disks| {
                disks.nodes.iter().fold(0, |all, node| all | node.values) == disks.acknowledged
            }),
            Property::sometimes(TWO_STAND_INS, |_, disks: &Disks| disks.has_written_on_stand_ins),
            Property::sometimes(REBUILT, |_, disks: &Disks| {
                disks.has_written_on_stand_ins && disks.voters().filter(|node| disks.is_full(node)).count() == 3
            }),
        ]
    }
}
