//! Decides the orders for the ranges that one node leads.
//!
//! An order counts as carried out from the moment it is given, so the next decision doesn't repeat it. If it shows no
//! effect in time, it is taken back out of the sums and decided afresh.

mod balance;
mod leaders;
mod merge;
mod repair;
mod split;
mod target;

use crate::{
    Settings,
    atlas::Atlas,
    node::{Node, Slot},
    range::{Pending, Range},
    shares::Outlook,
};
use oncekv_types::{Moment, Order, RangeId};
use std::collections::VecDeque;

/// The most ranges of one leader that are looked at for one report.
const SURVEY: usize = 1024;
/// While none of a leader's ranges needs anything, they are looked at over this many reports, but at least so many
/// at a time. Those that it reports a change of are always looked at.
const CALM_REPORTS: usize = 8;
const CALM_SURVEY: usize = 32;

/// What planning carries from one report to the next.
#[derive(Default)]
pub struct Memory {
    /// Orders in the order in which they expire.
    deadlines: VecDeque<(Moment, RangeId)>,
    /// Until then repair has work to do, and all other copying waits.
    repairing_until: Moment,
    /// Until then replicas wait to leave a node that they should not be on. That may even things out, so balance waits.
    evacuating_until: Moment,
    /// Until then ranges are leaving overloaded nodes.
    hurried_until: Moment,
}

impl Memory {
    pub fn is_hurried(&self, now: Moment) -> bool {
        now < self.hurried_until && now >= self.repairing_until
    }

    pub fn expire_orders(&mut self, atlas: &mut Atlas, now: Moment) {
        while let Some((_, id)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            atlas.edit(now, id, |range| drop(range.pending.take_if(|pending| pending.expires <= now)));
        }
    }
}

pub struct Planner<'a> {
    pub atlas: &'a mut Atlas,
    pub settings: &'a Settings,
    pub outlook: &'a Outlook,
    pub memory: &'a mut Memory,
    pub now: Moment,
    pub leader: Slot,
    pub orders: Vec<Order>,
}

/// The ranges for which each kind of order is worth a closer look.
#[derive(Default)]
struct Survey {
    flawed: Vec<(repair::Flaw, RangeId)>,
    warm: Vec<RangeId>,
    to_split: Vec<RangeId>,
    to_hand_over: Vec<RangeId>,
    to_merge: Vec<RangeId>,
    to_move: Vec<balance::Candidate>,
}

impl Planner<'_> {
    pub fn run(mut self, changed: Vec<RangeId>) -> Vec<Order> {
        let survey = self.survey(changed);
        let found = survey.flawed.len() + survey.to_split.len() + survey.to_hand_over.len() + survey.to_move.len();
        for id in survey.warm {
            self.atlas.ranges.get_mut(&id).expect("just surveyed").warm = self.now;
        }
        self.repair(survey.flawed);
        // A range takes one order at a time, so what copies nothing goes first.
        self.split(survey.to_split);
        self.hand_over(survey.to_hand_over);
        self.balance(survey.to_move);
        self.merge(survey.to_merge);
        self.atlas.nodes.all[self.leader].calm = found == 0 && self.orders.is_empty();
        self.orders
    }

    /// A number that differs from report to report, to start searches from. Then what can't be helped doesn't hide
    /// what can.
    fn turn(&self) -> usize {
        let node = self.node(self.leader);
        (node.contact.map_or(0, |contact| contact.serial ^ node.id.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32)
            as usize
    }

    fn due_a_look(&self, mut changed: Vec<RangeId>) -> Vec<RangeId> {
        let node = self.node(self.leader);
        let (claims, serial) = (&node.claims, node.contact.map_or(0, |contact| contact.serial as usize));
        let window = |start: usize, count: usize| {
            claims.iter().cycle().skip(start % claims.len().max(1)).take(count.min(claims.len())).copied()
        };
        if !node.calm {
            return window(self.turn(), SURVEY).collect();
        }
        let count = claims.len().div_ceil(CALM_REPORTS).clamp(CALM_SURVEY, SURVEY);
        changed.retain(|id| claims.contains(id));
        changed.extend(window(serial * count, count));
        changed.sort_unstable();
        changed.dedup();
        changed
    }

    fn survey(&self, changed: Vec<RangeId>) -> Survey {
        let may_balance = self.may_balance();
        let mut survey = Survey::default();
        for id in self.due_a_look(changed) {
            let range = self.range(id);
            if !self.is_cold(range) {
                survey.warm.push(id);
            }
            if !range.is_free() {
                continue;
            }
            let flaw = self.flaw(range);
            survey.flawed.extend(flaw.map(|flaw| (flaw, id)));
            if id == RangeId::SYSTEM {
                // It is small, and a new leader for it would have to learn the whole cluster again.
                continue;
            }
            survey.to_hand_over.extend(self.successor(range).map(|_| id));
            survey.to_split.extend(self.should_split(range).then_some(id));
            if flaw.is_none() && range.footprint.homes.iter().all(|&slot| !self.is_ailing(range, slot)) {
                survey.to_merge.extend(self.may_merge(range).then_some(id));
                if may_balance && !self.is_too_busy_to_move(range) {
                    survey.to_move.extend(self.candidates(range));
                }
            }
        }
        survey
    }

    /// Whether a member lags for some other reason than a busy disk.
    fn is_ailing(&self, range: &Range, slot: Slot) -> bool {
        let node = self.node(slot);
        range.lagging.contains(&node.id) && !(node.recovered && node.is_up(self.now, self.settings))
    }

    fn node(&self, slot: Slot) -> &Node {
        &self.atlas.nodes.all[slot]
    }

    fn range(&self, id: RangeId) -> &Range {
        &self.atlas.ranges[&id]
    }

    fn order(&mut self, order: Order) {
        let (id, expires) = (order.range(), self.now + self.settings.order_timeout);
        self.atlas.edit(self.now, id, |range| {
            range.pending = Some(Pending { order: order.clone(), expires });
            if matches!(order, Order::Lead { .. }) {
                // A leader refuses to hand over to a node whose disk is behind. Other orders then get their turn.
                range.keeps_leader_until = expires + self.settings.order_timeout;
            }
        });
        self.memory.deadlines.push_back((expires, id));
        self.orders.push(order);
    }

    fn order_move(&mut self, id: RangeId, to: Option<Slot>, from: Option<Slot>) {
        let add = to.map(|to| self.node(to)).map(|node| (node.id, node.contact.expect("a target has reported").epoch));
        let remove = from.map(|from| self.node(from).id);
        let range = self.atlas.ranges.get_mut(&id).expect("just surveyed");
        range.left = from.map(|from| (from, self.now));
        let generation = range.route.range.generation;
        self.order(Order::Move { range: id, generation, add, remove });
    }
}
