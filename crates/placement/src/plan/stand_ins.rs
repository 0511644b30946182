//! Gives a range its third vote back long before its third copy.
//!
//! A [stand-in](StandIn) copies only the keys, so all of an absent node's ranges get theirs at once. It is *filled* with the values
//! once the repair is due, in its turn among the other copies. If the absent member is back before that has ended, it goes again.
//!
//! None of this is needed for safety: a leader lets no member go that may have a value's second copy.

use super::{
    Planner,
    repair::{NO_ROOM_LASTS, VAIN_SEARCHES},
    seats::{Condition, Seat},
    target::Haste,
};
use crate::{
    node::{Node, Slot},
    range::Range,
};
use oncekv_service::Order;
use oncekv_types::{NodeId, REPLICAS, RangeId, Role, StandIn};

impl Planner<'_> {
    /// The member in whose place the range needs another voter.
    pub(super) fn vacancy(&self, range: &Range) -> Option<Slot> {
        if range.lagging.is_empty() && !range.route.range.has_stand_in() {
            return None;
        }
        let staying = self.seats(range).filter(|seat| seat.votes() && !self.is_misplaced(range, seat)).count();
        let misplaced = self.seats(range).find(|seat| self.is_misplaced(range, seat));
        let leaving = misplaced.or_else(|| self.seats(range).find(|seat| self.is_missed(seat)))?;
        (staying < REPLICAS).then_some(leaving.slot)
    }

    /// A node that has stopped cleanly is meant to come back, and a lost zone's stand-ins would crowd the other zones.
    fn is_missed(&self, &Seat { node, role, condition, .. }: &Seat) -> bool {
        let is_expected = node.is_held || node.metrics.front_ends.leaving == Some(true);
        condition == Condition::GivenUp || (condition == Condition::Absent && role == Role::Suspended && !is_expected)
    }

    /// Whether it is a stand-in on a node that can't keep the values.
    fn is_misplaced(&self, range: &Range, seat: &Seat) -> bool {
        match seat.stand_in {
            Some(_) if !seat.votes() => false,
            Some(StandIn::Fetching) => !seat.is_being_filled(),
            Some(StandIn::Waiting) => {
                let lacks_room = self.could_repair_to(seat.node) && !self.could_hold(seat.node, range, Haste::Urgent);
                seat.node.draining || (lacks_room && self.is_fill_due(range))
            }
            None => false,
        }
    }

    pub(super) fn add_stand_ins(&mut self, exposed: Vec<(RangeId, Slot)>) {
        let mut vain = 0;
        for (id, absent) in exposed {
            let is_new = |slot, _: &Node| !self.range(id).footprint.homes.contains(&slot);
            match self.best_target(self.range(id), Some(absent), Haste::Urgent, is_new) {
                // It is small, and its members read it straight from their disks.
                Some(to) if id == RangeId::SYSTEM => self.order_move(id, Some(to), Some(absent)),
                Some(to) => {
                    let (generation, (node, born)) = (self.range(id).route.range.generation, self.newcomer(to));
                    self.order(Order::StandIn { range: id, generation, node, born });
                }
                None if vain == VAIN_SEARCHES => return,
                None => {
                    let (range, node) = (self.range(id), self.node(absent));
                    if range.route.range.is_stand_in(node.id) && self.could_repair_to(node) {
                        self.agenda.no_room_until = self.now + NO_ROOM_LASTS;
                    }
                    vain += 1;
                }
            }
        }
    }

    /// A member's repair is due, or a second failure has left one copy within reach.
    fn is_fill_due(&self, range: &Range) -> bool {
        let count = |counts: fn(&Seat) -> bool| self.seats(range).filter(counts).count();
        let kept = count(|seat| (seat.stand_in.is_none() && !seat.is_hopeless()) || seat.is_being_filled());
        let within_reach = count(|seat| seat.is_full_voter() || seat.is_being_filled());
        kept < REPLICAS || (within_reach < 2 && !self.is_paused)
    }

    pub(super) fn stand_in_to_fill(&self, range: &Range) -> Option<Slot> {
        let mut waiting = self.seats(range).filter(|seat| seat.votes() && seat.stand_in == Some(StandIn::Waiting));
        let ready = waiting.find(|seat| self.could_hold(seat.node, range, Haste::Urgent))?;
        self.is_fill_due(range).then_some(ready.slot)
    }

    pub(super) fn order_fill(&mut self, id: RangeId, stand_in: Slot) {
        let (generation, node) = (self.range(id).route.range.generation, self.node(stand_in).id);
        self.order(Order::Fill { range: id, generation, node });
    }

    /// One that the range doesn't need, and that its leader would let go.
    pub(super) fn spare_stand_in(&self, range: &Range) -> Option<Slot> {
        if !range.route.range.has_stand_in() {
            return None;
        }
        let copies = self.seats(range).filter(|seat| seat.is_full_voter() && !seat.lags).count();
        let is_spare = |seat: &Seat| {
            let others = self.seats(range).filter(|other| other.slot != seat.slot && !self.is_misplaced(range, other));
            !seat.votes() || others.filter(|other| other.votes() && !other.lags).count() >= REPLICAS
        };
        let spare = self.seats(range).filter(|seat| seat.stand_in.is_some() && is_spare(seat));
        spare.min_by_key(|seat| seat.stand_in).filter(|_| copies >= 2).map(|seat| seat.slot)
    }

    /// A learner whose copy would never end, and so keep its range from any other change. Or a stand-in that is still copying
    /// the keys, though the absent member is back.
    pub(super) fn needless_learner(&self, range: &Range) -> Option<NodeId> {
        let slot = range.footprint.learner.filter(|_| range.can_hand_over())?;
        let learner = self.seats(range).find(|seat| seat.slot == slot)?;
        let is_back = || self.seats(range).filter(Seat::is_full_voter).count() >= REPLICAS;
        (learner.is_hopeless() || (learner.stand_in.is_some() && is_back())).then_some(learner.node.id)
    }
}
