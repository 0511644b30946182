//! Random runs in which nodes fail or are drained one after another, faster than their values can be copied.
//!
//! Stand-ins then make majorities, and could vote out the last holders of a value. The operator erases each node as soon
//! as the status shows it in no range. Only at the end is one member's disk lost, so that a value with one copy too few goes too.

use crate::{Cluster, Cut, Load, Shape, Trouble, drive_faults, faults::MAX_NODES, ms, secs};
use oncekv_service::{ClusterStatus, NodeStatus, Response};
use oncekv_types::{Error, Key, NodeId, Space, StandIn, Value};
use oncekv_wire::{Message, Refusal, Reply};

/// Nothing overwrites these.
const OLD_KEYS: usize = 40;
const OLD_BYTES: usize = 12_000;

/// They lie on both sides of the load's keys, among which it deletes whole spans.
fn old_key(number: usize) -> String {
    format!("{}old/{number:02}", if number < OLD_KEYS / 2 { "-" } else { "" })
}

impl Shape {
    pub(crate) fn suit_attrition(&mut self) {
        self.nodes = (self.nodes + 2).min(MAX_NODES);
        self.settings.suspend_after = self.settings.suspend_after.min(secs(3));
        self.settings.storage.capacity_bytes = 8 << 20;
        self.settings.storage.least_copy_bytes_per_s = 16 << 10;
    }
}

impl Cluster {
    pub(crate) fn suffer_attrition(&mut self) {
        self.coverage.hit("run: failures outrun the repair");
        self.wait_until_healthy();
        self.write_each(&Vec::from_iter((0..OLD_KEYS).map(old_key)), Some(OLD_BYTES));
        let samples = [0, OLD_KEYS / 2, OLD_KEYS - 1].map(|number| self.value_of(&old_key(number)));
        self.work_for_a_while();
        if self.dice.chance(70) {
            self.meddling_until = self.now;
        }
        self.set_load(Some(Load {
            keys: 0..self.shape.keys,
            edit_percent: 30,
            gap: ms(50)..ms(900),
            ..Load::default()
        }));
        // Values this small would be copied in no time.
        let percent = self.dice.pick(&[0, 50, 100]);
        let is_slow = Vec::from_iter(self.nodes().map(|_| self.dice.chance(percent)));
        self.script.alter = Some(Box::new(move |node, message| {
            if let Message::Return { result, .. } = message
                && is_slow[node]
                && matches!(result, Ok(Reply::Values(values)) if values.iter().flatten().any(|it| it.bytes().len() == OLD_BYTES))
            {
                *result = Err(Refusal::Elsewhere(None));
            }
        }));
        let mut away = Vec::new();
        for _ in 0..self.dice.within(4..12) {
            self.take_next_turn(&mut away);
            for _ in 0..self.dice.within(2..12) {
                self.lurk(secs(1));
                self.erase_the_spare(&away);
            }
        }
        if self.dice.chance(50) {
            self.nodes().for_each(|node| self.cut_power(node));
        }
        let holders = |sample: &Value| {
            Vec::from_iter(self.nodes().filter(|&node| self.machines[node].media().holds(&sample.bytes()[100..132])))
        };
        let rarest = samples.iter().map(holders).min_by_key(Vec::len).expect("there are some");
        let lost = self.dice.pick_any(rarest).expect("value lost: no disk has one of the old values");
        self.swap_disk(lost, None);
        self.end_faults();
        self.set_load(None);
        self.eventually("no progress", |cluster| cluster.scan_all(lost));
        self.call_off_drains();
    }

    /// A member dies, and may be drained, and the other two find a value damaged. The operator must never be told to erase it.
    pub(crate) fn suffer_beside_a_last_copy(&mut self) {
        self.coverage.hit("run: a leaving node has a last copy");
        self.wait_until_healthy();
        self.write_each(&Vec::from_iter((0..OLD_KEYS).map(old_key)), Some(OLD_BYTES));
        self.work_for_a_while();
        self.settle();
        self.wait_until_quiet();
        let key = old_key(self.dice.within(0..OLD_KEYS));
        let (value, routes) = (self.value_of(&key), self.routes(0));
        let route = routes.iter().find(|route| route.range.span.contains(&Key::new(Space::User, &key)));
        let members = Vec::from_iter(route.expect("it has just been read").range.nodes().map(|it| self.number(it)));
        let holder = self.dice.pick(&members);
        self.kill(holder);
        self.sleep(secs(1));
        let others = || members.iter().copied().filter(|&node| node != holder);
        others().for_each(|node| _ = self.machines[node].media().damage_value(&mut self.dice, value.bytes()));
        for node in others() {
            self.eventually("no progress", |cluster| match cluster.get(node, &key) {
                Ok(_) | Err(Error::Unreadable) => Ok(()),
                Err(error) => Err(format!("a get of {key} got {error:?}")),
            });
        }
        if self.dice.chance(30) {
            self.set_draining(holder, true);
        }
        for _ in 0..25 {
            self.sleep(secs(1));
            self.erase_the_spare(&[holder]);
        }
        self.end_faults();
        self.eventually("value lost", |cluster| cluster.scan_all(holder));
        self.call_off_drains();
    }

    pub(crate) fn value_of(&mut self, key: &str) -> Value {
        self.eventually("no progress", |cluster| match cluster.get(0, key) {
            Ok(Response::Found { value: Some(value), .. }) => Ok(value),
            other => Err(format!("a get of {key} got {other:?}")),
        })
    }

    fn take_next_turn(&mut self, away: &mut Vec<usize>) {
        let node = self.dice.pick_any(self.nodes().filter(|node| !away.contains(node))).expect("two always stay");
        if !self.bays().is_empty() && self.dice.chance(30) {
            drive_faults::trouble(self, node, Trouble::Unmounted);
        }
        match self.dice.within(0..10) {
            0..6 if away.len() + 2 < self.machines.len() => {
                if self.dice.chance(90) {
                    self.await_majorities_without(node, away);
                }
                self.dice.pick(&[Self::kill, Self::cut_power, |it: &mut Self, node| it.isolate(node, Cut::Drop)])(
                    self, node,
                );
                away.push(node);
            }
            6 | 7 => self.set_draining(node, true),
            8 => {
                self.kill(node);
                self.start(node);
            }
            _ if away.is_empty() => {}
            _ => {
                let back = away.swap_remove(self.dice.within(0..away.len()));
                self.heal_network();
                self.start(back);
                away.iter().for_each(|&node| self.isolate(node, Cut::Drop));
            }
        }
    }

    /// A range with no majority could make no mistake.
    fn await_majorities_without(&mut self, node: usize, away: &[usize]) {
        let gone = Vec::from_iter(away.iter().chain([&node]).map(|&it| self.id(it)));
        for _ in 0..20 {
            if self.routes(node).iter().all(|route| route.range.has_quorum(|voter| !gone.contains(&voter))) {
                return;
            }
            self.sleep(ms(500));
        }
    }

    /// Those that are away or drained, and in no range.
    fn erase_the_spare(&mut self, away: &[usize]) {
        let via = self.dice.pick_any(self.nodes().filter(|node| !away.contains(node))).expect("two always stay");
        self.note_stand_ins(via);
        let Some(ClusterStatus { nodes, ranges_unavailable: 0, .. }) = self.status(via) else { return };
        let is_spare = |it: &&NodeStatus| (it.draining || !it.up) && !it.is_member() && it.safe_to_stop;
        for spare in nodes.iter().filter(is_spare) {
            let node = self.number(NodeId::of(&spare.name));
            if spare.draining || away.contains(&node) {
                self.coverage.hit("operator: a node that is in no range erased");
                self.swap_disk(node, None);
                if !away.contains(&node) {
                    self.start(node);
                }
            }
        }
    }

    fn note_stand_ins(&mut self, via: usize) {
        for range in self.routes(via).into_iter().map(|route| route.range) {
            let is_fetching = range.stand_ins().any(|it| it.stand_in == Some(StandIn::Fetching));
            self.coverage.add("range: a stand-in fetches", is_fetching.into());
            self.coverage.add("range: stand-ins are a majority", range.has_quorum(|it| range.is_stand_in(it)).into());
        }
    }

    pub(crate) fn call_off_drains(&mut self) {
        self.eventually("still draining", |cluster| {
            let via = cluster.any_node();
            let status = cluster.status(via).ok_or("placement can't be reached")?;
            let Some(node) = status.nodes.iter().find(|node| node.draining) else { return Ok(()) };
            cluster.set_draining(cluster.number(NodeId::of(&node.name)), false);
            Err(format!("{} is marked", node.name))
        });
    }
}
