//! Schedules the values that this node forwards, for each leader. What waits here follows its range, costs a busy
//! leader nothing, and can still be refused.

use crate::{
    cx::Cx,
    env::Env,
    routing::Lead,
    scheduler::{self, Bounds, Exit, Scheduled, Scheduler, Ticket, Verdict, Waiter},
    task::{ANSWER_WITHIN, Served, Shared},
};
use futures_channel::oneshot::{self, Sender};
use oncekv_types::{Error, Key, Limit, NodeId, Version};
use std::collections::BTreeMap;

/// How many messages' worth of puts may be on their way to one leader, however little it has answered. Behind a slow
/// link they would take seconds, so there it is as few as one.
const MESSAGES: u64 = 6;
/// But all nodes together get no more than this many.
const MESSAGES_BY_ALL: u64 = 32;

struct Waiting {
    lead: Lead,
    key: Key,
    version: Version,
    bytes: u64,
    waiter: Waiter,
    exit: Sender<Exit<()>>,
}

impl Scheduled for Waiting {
    fn ticket(&self) -> Ticket<'_> {
        Ticket {
            id: self.version,
            ordered_by: None,
            range: self.lead.range,
            value_bytes: self.bytes,
            waiter: &self.waiter,
        }
    }
}

pub struct Uplinks {
    cx: Cx,
    schedulers: Shared<BTreeMap<NodeId, Scheduler<Waiting>>>,
}

/// A value's part of its leader's window. It ends when dropped.
pub struct Turn<'a> {
    uplinks: &'a Uplinks,
    leader: NodeId,
    version: Version,
}

impl Uplinks {
    pub fn new(cx: Cx) -> Self {
        Self { cx, schedulers: Shared::default() }
    }

    /// Must be awaited to its end. `None` if the key has another leader by then, or this one is down.
    pub async fn await_turn(
        &self,
        lead: Lead,
        key: &Key,
        version: Version,
        bytes: u64,
        waiter: &Waiter,
    ) -> Served<Option<Turn<'_>>> {
        let (exit, told) = oneshot::channel();
        let waiting = Waiting { lead, key: key.clone(), version, bytes, waiter: waiter.clone(), exit };
        self.with(lead.node, |scheduler, env| {
            scheduler.offer(waiting, &bounds(env), env.now.moment).map_err(|(_, limit)| Error::Overloaded(limit))
        })?;
        match told.await.expect("every write leaves the line") {
            Exit::Begun => {
                let turn = Turn { uplinks: self, leader: lead.node, version };
                Ok(self.cx.env(|env| lead.stands(env, key)).then_some(turn))
            }
            Exit::Ended(()) => Ok(None),
            Exit::Refused(limit) => Err(Error::Overloaded(limit).into()),
        }
    }

    pub fn on_tick(&self, env: &mut Env) {
        self.schedulers.with(|schedulers| {
            for scheduler in schedulers.values_mut() {
                let ends = |waiting: &Waiting| (!waiting.lead.stands(env, &waiting.key)).then_some(());
                let served = scheduler.on_tick(&bounds(env), env.now.moment, ends);
                tell(env, served);
                begin_writes(scheduler, env);
            }
        });
    }

    /// Takes a step, and then lets as many writes begin as there is room for.
    fn with<T>(&self, leader: NodeId, step: impl FnOnce(&mut Scheduler<Waiting>, &Env) -> T) -> T {
        self.cx.env(|env| {
            self.schedulers.with(|schedulers| {
                let scheduler = schedulers.entry(leader).or_insert_with(|| Scheduler::new(Limit::Leader));
                let result = step(scheduler, env);
                begin_writes(scheduler, env);
                result
            })
        })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        // A panic may have left the node's state locked.
        if !std::thread::panicking() {
            self.uplinks.with(self.leader, |scheduler, env| scheduler.on_answer(self.version, env.now.moment));
        }
    }
}

fn bounds(env: &Env) -> Bounds {
    let (message_bytes, peers) = (env.settings.message_bytes, env.peers.iter().size_hint().0 as u64);
    let least_bytes = (MESSAGES * message_bytes).min(MESSAGES_BY_ALL * message_bytes / peers.max(1));
    Bounds {
        // The front ends count these values.
        waiting_bytes: u64::MAX,
        least_open_bytes: message_bytes..=least_bytes,
        counts_for: ANSWER_WITHIN,
        limit: Limit::Leader,
    }
}

fn begin_writes(scheduler: &mut Scheduler<Waiting>, env: &mut Env) {
    if scheduler.has_waiting() {
        let served = scheduler.round(&bounds(env), env.now.moment, |it, _| Verdict::Begin { bytes: it.bytes });
        tell(env, served);
    }
}

fn tell(env: &mut Env, served: Vec<scheduler::Served<Waiting, ()>>) {
    for scheduler::Served { write, exit, waited: (limit, waited) } in served {
        env.waits.add(limit, waited);
        write.exit.send(exit).ok();
    }
}
