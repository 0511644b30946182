//! Adds rash orders to placement's. Placement is careful and slow, but any order must be safe at any time.

use crate::Cluster;
use oncekv_service::Order;
use oncekv_types::{Epoch, Route};
use oncekv_wire::{Message, Reply};

impl Cluster {
    /// Takes a message that `node` is about to read.
    pub(crate) fn meddle(&mut self, node: usize, message: &mut Message) {
        let Message::Return { result: Ok(Reply::Update(update)), .. } = message else { return };
        let Some(process) = self.machines[node].process.as_ref().filter(|_| self.now < self.meddling_until) else {
            return;
        };
        let (routes, id) = (process.node.routes(), self.id(node));
        let Some(Route { range: led, .. }) = self.dice.pick_any(routes.iter().filter(|route| route.leader == Some(id)))
        else {
            return;
        };
        let (range, generation) = (led.id, led.generation);
        let member = led.members[self.dice.within(0..led.members.len())].node;
        let living = self.machines.iter().filter(|machine| machine.is_in_service()).map(|machine| machine.id);
        let stranger = self.dice.pick_any(living.filter(|&id| led.member(id).is_none()));
        update.orders.extend(match self.dice.within(0..12) {
            0..6 => {
                routes.find(&led.span.end).map(|right| Order::Merge { range, generation, right: right.range.clone() })
            }
            choice @ (6 | 7) => Some(Order::Split { range, generation, parts: (choice == 7).then_some(5) }),
            8 if led.is_learner(member) => Some(Order::Move { range, generation, add: None, remove: Some(member) }),
            8 => Some(Order::Lead { range, to: member }),
            9 if led.is_stand_in(member) => Some(Order::Fill { range, generation, node: member }),
            9 => stranger.map(|node| Order::StandIn { range, generation, node, born: Epoch::default() }),
            10 => led.has_stand_in().then_some(Order::Move { range, generation, add: None, remove: Some(member) }),
            _ => stranger.map(|to| Order::Move {
                range,
                generation,
                add: Some((to, Epoch::default())),
                remove: Some(member),
            }),
        });
    }
}
