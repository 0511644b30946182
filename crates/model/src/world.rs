//! All the disks, what may happen to them next, and what must always hold.

use crate::{
    Bounds, Changes, Flaw,
    disk::{Disk, Entry, Feat, Log, Message, Role},
    members::{self, Members, REPLICAS, Set, each, only},
};
use stateright::{Model, Property};

pub const PROMISES: [&str; 2] = ["no committed entry is lost", "no read is stale"];

/// What the bounds should leave room for, or the promises would hold for lack of a test.
pub mod sometimes {
    pub const FENCED: &str = "a predecessor is fenced";
    pub const WITHOUT_NON_VOTER: &str = "doubt ends without a non-voter";
    pub const BY_TRUSTEE: &str = "doubt ends on a trustee's word";
    pub const AS_RELEASED: &str = "doubt ends as the trustee has released the replica";
    pub const EXCUSED: &str = "doubt ends on an operator's word";
    pub const RETURNED: &str = "a disk that was left behind takes part again";
    pub const HELD_BY_GAPS: &str = "doubt lasts as a majority has lost entries";
    pub const FLOOR_SINKS: &str = "a review lowers a floor";
    pub const RELAYED: &str = "a relay is taken";
    pub const GAVE_WAY: &str = "a replica votes for a shorter log";
    pub const UNSYNCED: &str = "an entry commits that its leader has not synced";
    pub const LAST_CHANGE: &str = "the last change of members commits";
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// Each replica's first disk, and then the forks.
    disks: Vec<Disk>,
    /// Of each first disk, while one may still be put back.
    copies: Vec<Disk>,
    /// The longest log that any disk has known to be committed.
    committed: Log,
    late: Vec<Message>,
    /// The one replica that may fork, or have a value damaged, once that has happened.
    victim: Option<usize>,
    /// How many of each have happened.
    writes: u8,
    forks: u8,
    reboots: u8,
    parkings: u8,
    releases: u8,
    losses: u8,
    wipes: u8,
    renewals: u8,
    rollbacks: u8,
    excuses: u8,
    spoils: u8,
    reviews: u8,
    relays: u8,
    tails: u8,
    delayed: u8,
    epochs: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Answered,
    ReplyLost,
    ReplyLate,
    RequestLate,
}

/// The numbers are those of disks. Below the number of replicas, they are the replica's too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Exchange { from: usize, to: usize, fate: Fate },
    Deliver { message: usize, to: usize },
    Stand(usize),
    Write(usize),
    Change(usize),
    Fork { of: usize, empty: bool },
    Move(usize),
    AskForSuccessor { disk: usize, asked: usize },
    Reboot(usize),
    Restart(usize),
    Park { disk: usize, trustee: usize },
    Release { disk: usize, parked: usize },
    Lose { disk: usize, kept: usize },
    Wipe(usize),
    Copy(usize),
    PutBack(usize),
    Judge(usize),
    Excuse(usize),
    Spoil { disk: usize, intact: usize },
    Review(usize),
    BeginRelay { from: usize, to: usize },
    Stall(usize),
    Sync(usize),
    Crash(usize),
}

impl Bounds {
    pub(crate) fn generations(&self) -> &'static [Members] {
        if self.flaw == Some(Flaw::SuspendInOneStep) { members::WITHOUT_JOINT } else { self.changes.generations() }
    }

    /// The replicas that are ever members.
    pub(crate) fn everyone(&self) -> Set {
        self.generations().iter().fold(0, |ever, members| ever | members.all)
    }
}

impl World {
    fn reboot(&mut self, disk: usize, bounds: &Bounds) {
        self.epochs += 1;
        self.disks[disk].reboot(self.epochs, bounds);
    }

    fn exchange(&mut self, from: usize, to: usize, fate: Fate, bounds: &Bounds) -> Option<()> {
        let request =
            self.disks[from].request(self.disks[to].replica, bounds).filter(|_| self.disks[to].role != Role::Ended)?;
        let receiver = self.disks[to].replica;
        self.disks[from].end_relay(receiver);
        self.delayed += u8::from(matches!(fate, Fate::ReplyLate | Fate::RequestLate));
        match fate {
            Fate::RequestLate => self.late.push(request),
            Fate::ReplyLost => _ = self.disks[to].receive(&request, bounds),
            Fate::ReplyLate => self.late.push(self.disks[to].receive(&request, bounds)?),
            Fate::Answered => {
                let reply = self.disks[to].receive(&request, bounds)?;
                self.disks[from].receive(&reply, bounds);
            }
        }
        Some(())
    }

    /// The disks that may act.
    fn awake(&self, bounds: &Bounds) -> &[Disk] {
        let first_disks = &self.disks[..bounds.everyone().count_ones() as usize];
        let has_grown = |disk: &Disk| disk.generation() as usize == bounds.generations().len() - 1;
        let is_growing = bounds.changes == Changes::Grow && !first_disks.iter().all(has_grown);
        if is_growing || (self.excuses < bounds.excuses && !bounds.bare) { first_disks } else { &self.disks }
    }

    fn is_consistent(&self) -> bool {
        self.disks.iter().all(|disk| self.committed.starts_with(&disk.log[..disk.commit]))
    }

    /// Whether some leader that is behind could find a majority to confirm a read now.
    fn allows_stale_read(&self, bounds: &Bounds) -> bool {
        let is_behind = |disk: &&Disk| disk.seen_by_reads().is_some_and(|log| !log.starts_with(&self.committed));
        self.awake(bounds).iter().filter(is_behind).any(|leader| {
            (0..1_u32 << self.disks.len()).any(|chosen| {
                let asked = self.disks.iter().enumerate().filter(|(at, _)| chosen & (1 << at) != 0);
                let asked = asked.map(|(_, disk)| disk).filter(|disk| disk.takes_part()).chain([leader]);
                let is_valid = |disk: &Disk| {
                    let own = disk.incarnations[disk.replica];
                    asked.clone().all(|other| own.join(other.incarnations[disk.replica]) == own)
                };
                let agreeing = asked.clone().filter(|disk| is_valid(disk) && disk.term <= leader.term);
                let agreeing = agreeing.fold(0, |set, disk| set | only(disk.replica));
                is_valid(leader) && leader.members(bounds).has_quorum(agreeing)
            })
        })
    }

    fn shows(&self, feat: Feat) -> bool {
        self.disks.iter().any(|disk| disk.feat == Some(feat))
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        let (first, ever) = (self.generations()[0].all, self.everyone());
        let disks = each(ever).map(|replica| Disk::new(replica, if first & only(replica) != 0 { first } else { 0 }));
        let disks = Vec::from_iter(disks);
        let copies = disks.iter().filter(|_| self.rollbacks > 0).map(Disk::copy).collect();
        vec![World { disks, copies, epochs: 1, ..World::default() }]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        let fates = [Fate::Answered, Fate::ReplyLost, Fate::ReplyLate, Fate::RequestLate];
        let fates = &fates[..if world.delayed < self.late { 4 } else { 2 }];
        let awake = || world.awake(self).iter().enumerate();
        for (at, disk) in awake() {
            for (to, other) in awake() {
                if disk.request(other.replica, self).is_some() {
                    events.extend(fates.iter().map(|&fate| Event::Exchange { from: at, to, fate }));
                }
                if disk.may_ask_for_successor(other, self) {
                    events.push(Event::AskForSuccessor { disk: at, asked: to });
                }
                if world.relays < self.relays && disk.may_relay_to(other) {
                    events.push(Event::BeginRelay { from: at, to });
                }
            }
            let arriving = (0..world.late.len()).filter(|&message| world.late[message].to == disk.replica);
            events.extend(arriving.map(|message| Event::Deliver { message, to: at }));
            events.extend(disk.may_stand(self).then_some(Event::Stand(at)));
            events.extend((disk.is_leader() && world.writes < self.writes).then_some(Event::Write(at)));
            events.extend(disk.may_change(self).then_some(Event::Change(at)));
            events.extend((world.tails < self.tails && disk.may_stall()).then_some(Event::Stall(at)));
            events.extend([Event::Sync(at), Event::Crash(at)].into_iter().filter(|_| disk.has_tail()));
            let may_reboot = world.reboots < self.reboots && (!self.bare || world.victim == Some(at));
            events.extend((may_reboot || disk.is_stopping()).then_some(Event::Reboot(at)));
            events.extend((self.releases > 0 && disk.is_stopping()).then_some(Event::Restart(at)));
            let released = (0..REPLICAS).filter(|&it| world.releases < self.releases && disk.may_release(it, self));
            events.extend(released.map(|parked| Event::Release { disk: at, parked }));
            events.extend((world.reviews < self.reviews && disk.may_review()).then_some(Event::Review(at)));
            if world.losses < self.losses {
                events.extend((0..=disk.log.len()).map(|kept| Event::Lose { disk: at, kept }));
            }
            events.extend((world.wipes < self.wipes).then_some(Event::Wipe(at)));
            if at < world.copies.len() {
                events.push(Event::PutBack(at));
                events.extend((world.renewals < self.copies).then_some(Event::Copy(at)));
            }
            events.extend(disk.awaits_judges(self).then_some(Event::Judge(at)));
            events.extend((world.excuses < self.excuses && disk.may_go_on_excused(self)).then_some(Event::Excuse(at)));
            if self.replica.is_some_and(|chosen| chosen != disk.replica) {
                continue;
            }
            let may_suffer = world.victim.is_none_or(|victim| victim == disk.replica);
            if world.spoils < self.spoils && may_suffer && disk.role != Role::Ended {
                events.extend((disk.commit..disk.log.len()).map(|intact| Event::Spoil { disk: at, intact }));
            }
            if world.forks < self.forks && may_suffer && self.old_witness {
                events.extend((disk.takes_part() && world.excuses == 0).then_some(Event::Move(at)));
            } else if world.forks < self.forks && may_suffer {
                events.extend(
                    [true, false]
                        .into_iter()
                        .filter(|&empty| empty || !self.bare)
                        .map(|empty| Event::Fork { of: at, empty }),
                );
            }
            let trustees = (0..REPLICAS).filter(|&it| world.parkings < self.parkings && disk.may_park(it, self));
            events.extend(trustees.map(|trustee| Event::Park { disk: at, trustee }));
        }
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let mut world = before.clone();
        world.disks.iter_mut().for_each(|disk| disk.feat = None);
        match event {
            Event::Exchange { from, to, fate } => world.exchange(from, to, fate, self)?,
            Event::Deliver { message, to } => {
                let message = world.late.remove(message);
                // The reply to a late request is late too.
                world.late.extend(world.disks[to].receive(&message, self));
            }
            Event::Stand(disk) => world.disks[disk].stand(self),
            Event::Write(at) | Event::Change(at) => {
                world.writes += u8::from(event == Event::Write(at));
                let entry = if event == Event::Write(at) { Entry::Write(world.writes) } else { Entry::Change };
                let leader = &mut world.disks[at];
                leader.log.push((leader.term, entry));
                leader.commit_if_alone(self);
            }
            Event::Fork { of, empty } => {
                world.forks += 1;
                world.victim = Some(world.disks[of].replica);
                world.disks.push(if empty { world.disks[of].emptied() } else { world.disks[of].clone() });
                let fork = world.disks.len() - 1;
                if self.bare {
                    world.disks[fork].wipe(self);
                }
                world.reboot(fork, self);
            }
            Event::Move(disk) => {
                world.forks += 1;
                world.victim = Some(world.disks[disk].replica);
                world.disks.push(world.disks[disk].left_behind(self));
                world.reboot(disk, self);
            }
            Event::AskForSuccessor { disk, asked } => world.disks[disk].ask_for_successor(&before.disks[asked], self),
            Event::Reboot(disk) => {
                world.reboots += u8::from(!world.disks[disk].is_stopping());
                world.reboot(disk, self);
            }
            Event::Restart(disk) => world.disks[disk].restart(self),
            Event::Release { disk, parked } => {
                world.releases += 1;
                world.disks[disk].release(parked, self);
            }
            Event::Park { disk, trustee } => {
                world.parkings += 1;
                world.disks[disk].park(trustee, self);
            }
            Event::Lose { disk, kept } => {
                world.losses += 1;
                world.disks[disk].lose(kept);
                world.reboot(disk, self);
            }
            Event::Wipe(disk) => {
                world.wipes += 1;
                world.disks[disk].wipe(self);
                world.reboot(disk, self);
            }
            Event::Copy(disk) => {
                world.renewals += 1;
                world.copies[disk] = world.disks[disk].copy();
            }
            Event::PutBack(disk) => {
                world.rollbacks += 1;
                world.disks[disk] = world.copies[disk].clone();
                world.reboot(disk, self);
                if world.rollbacks == self.rollbacks {
                    world.copies.clear();
                }
            }
            Event::Judge(disk) => world.disks[disk].hear_judges(),
            Event::Excuse(disk) => {
                world.excuses += 1;
                if self.old_witness && world.victim == Some(disk) {
                    each(before.disks[disk].unheard(self)).for_each(|absent| world.disks[absent].note_long_absence());
                }
                world.disks[disk].go_on_excused();
            }
            Event::Spoil { disk, intact } => {
                world.spoils += 1;
                world.victim = Some(world.disks[disk].replica);
                world.disks[disk].sync(self);
                world.disks[disk].spoil(intact);
            }
            Event::Review(disk) => {
                world.reviews += 1;
                world.disks[disk].begin_review(world.reviews);
            }
            Event::BeginRelay { from, to } => {
                world.relays += 1;
                world.disks[from].sync(self);
                world.disks[from].begin_relay(&before.disks[to]);
            }
            Event::Stall(disk) => {
                world.tails += 1;
                world.disks[disk].stall();
            }
            Event::Sync(disk) => world.disks[disk].sync(self),
            Event::Crash(disk) => world.disks[disk].crash(),
        }
        let furthest = world.disks.iter().max_by_key(|disk| disk.commit).expect("there are disks");
        if furthest.log[..furthest.commit].starts_with(&world.committed) {
            world.committed = furthest.log[..furthest.commit].to_vec();
        }
        let may_return = world.reboots < self.reboots
            || world.forks < self.forks
            || world.losses < self.losses
            || world.wipes < self.wipes
            || world.rollbacks < self.rollbacks;
        world.disks.iter_mut().for_each(|disk| disk.tidy(may_return));
        Some(world)
    }

    /// Two disks in doubt can outbid each other for ever.
    fn within_boundary(&self, world: &World) -> bool {
        let most = 1
            + (2 * self.forks).saturating_sub(1)
            + self.reboots
            + self.losses
            + 2 * (self.wipes + self.rollbacks)
            + 2 * self.parkings;
        world.disks.iter().all(|disk| disk.incarnations[disk.replica].number % crate::disk::Incarnation::LEAP <= most)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES[0], |_, world: &World| world.is_consistent()),
            Property::always(PROMISES[1], |bounds, world: &World| !world.allows_stale_read(bounds)),
            Property::sometimes(sometimes::FENCED, |_, world: &World| {
                world.disks.iter().any(|disk| disk.role == Role::Ended)
            }),
            Property::sometimes(sometimes::BY_TRUSTEE, |_, world: &World| world.shows(Feat::ClearedByTrustee)),
            Property::sometimes(sometimes::AS_RELEASED, |_, world: &World| world.shows(Feat::ClearedAsReleased)),
            Property::sometimes(sometimes::EXCUSED, |_, world: &World| world.shows(Feat::Excused)),
            Property::sometimes(sometimes::RETURNED, |bounds: &Self, world: &World| {
                let forks = &world.disks[bounds.everyone().count_ones() as usize..];
                bounds.old_witness && forks.iter().any(Disk::takes_part)
            }),
            Property::sometimes(sometimes::WITHOUT_NON_VOTER, |_, world: &World| {
                world.shows(Feat::ClearedWithoutNonVoter)
            }),
            Property::sometimes(sometimes::HELD_BY_GAPS, |_, world: &World| world.shows(Feat::HeldByGaps)),
            Property::sometimes(sometimes::FLOOR_SINKS, |_, world: &World| world.shows(Feat::LoweredFloor)),
            Property::sometimes(sometimes::RELAYED, |_, world: &World| world.shows(Feat::TookRelay)),
            Property::sometimes(sometimes::GAVE_WAY, |_, world: &World| world.shows(Feat::GaveWay)),
            Property::sometimes(sometimes::UNSYNCED, |_, world: &World| world.shows(Feat::CommittedUnsynced)),
            Property::sometimes(sometimes::LAST_CHANGE, |bounds: &Self, world: &World| {
                let last = bounds.steps.min(bounds.generations().len() as u8 - 1);
                last > 0 && world.disks.iter().any(|disk| disk.generation() == last)
            }),
        ]
    }
}
