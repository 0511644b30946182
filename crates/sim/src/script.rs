//! What a story can dictate beyond faults, to bring about one exact order of events.

use crate::Cluster;
use oncekv_service::Order;
use oncekv_storage::disk::Job;
use oncekv_wire::{Message, Reply};
use std::time::Duration;

type Censor = Box<dyn FnMut(usize, usize, &Message) -> bool>;
type Alter = Box<dyn FnMut(usize, &mut Message)>;
type Drag = Box<dyn Fn(usize, &Job) -> Duration>;

#[derive(Default)]
pub struct Script {
    /// Takes the sender, the receiver and a message, and says whether that is lost.
    pub censor: Option<Censor>,
    /// Takes the receiver and a message that it is about to read.
    pub alter: Option<Alter>,
    /// Takes a node and a job, and says how much longer its disk takes over that.
    pub drag: Option<Drag>,
    /// While this is set, leaders get these orders in place of placement's.
    pub orders: Option<Vec<Order>>,
    /// While this is set, a node may stop for good because it has met another history. It then counts as destroyed.
    pub has_two_histories: bool,
    /// While this is set, a node that has been turned away stays down, and no folder is erased for being written off.
    pub keeps_written_off: bool,
}

impl Cluster {
    /// Takes a message that `node` is about to read.
    pub(crate) fn dictate(&mut self, node: usize, message: &mut Message) {
        self.script.alter.iter_mut().for_each(|alter| alter(node, message));
        let machine = &self.machines[node];
        if let Message::Return { result: Ok(Reply::Update(update)), .. } = message
            && let (Some(orders), Some(process)) = (&self.script.orders, &machine.process)
        {
            let routes = process.node.routes();
            let leads = |order: &&Order| {
                routes.iter().any(|route| route.range.id == order.range() && route.leader == Some(machine.id))
            };
            update.orders = orders.iter().filter(leads).cloned().collect();
        }
    }
}
