//! Carries encoded messages. Each lane of each direction keeps its order, unless its conditions say otherwise.

use crate::{
    Cluster,
    cluster::{Happening, Life},
    ms, us,
};
use bytes::Bytes;
use oncekv_node::Event;
use oncekv_wire::{Body, GroupMessage, Lane, MAX_HEAD_BYTES, Message, Op, Partial, Reply};
use std::{ops::Range, time::Duration};

/// Of one direction between two nodes.
#[derive(Clone, Debug)]
pub struct Conditions {
    pub delay: Range<Duration>,
    /// For each lane.
    pub bytes_per_s: u64,
    pub loss_percent: u32,
    pub duplicate_percent: u32,
    /// These are overtaken by later messages, for up to two seconds.
    pub late_percent: u32,
}

impl Default for Conditions {
    fn default() -> Self {
        Self { delay: us(100)..us(500), bytes_per_s: 1 << 30, loss_percent: 0, duplicate_percent: 0, late_percent: 0 }
    }
}

/// What becomes of messages that meet a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Drop,
    /// They arrive once it heals, as TCP's would.
    Hold,
}

#[derive(Clone)]
pub(crate) struct Packet {
    pub from: Life,
    pub lane: Lane,
    to: usize,
    /// It is lost if the connection has broken since.
    connection: u64,
    head: Vec<u8>,
    values: Vec<Bytes>,
    /// Owed to the sender as [`Event::Drained`].
    weight_bytes: Option<u64>,
}

impl Packet {
    pub fn open(self) -> Message {
        let message = Partial::decode(&self.head).and_then(|partial| partial.finish(self.values));
        message.unwrap_or_else(|error| panic!("contract: an intact message can't be decoded: {error}"))
    }
}

#[derive(Default)]
struct Link {
    conditions: Conditions,
    cut: Option<Cut>,
    held: Vec<Packet>,
    connection: u64,
    /// For each lane: when the last message had left, and when it arrives.
    busy_until: [(Duration, Duration); 3],
    sent_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Network {
    links: Vec<Vec<Link>>,
}

impl Network {
    pub fn add_node(&mut self, conditions: &Conditions) {
        self.links.push(Vec::new());
        let nodes = self.links.len();
        for row in &mut self.links {
            row.resize_with(nodes, || Link { conditions: conditions.clone(), ..Link::default() });
        }
    }
}

impl Cluster {
    pub fn conditions(&mut self, from: usize, to: usize) -> &mut Conditions {
        &mut self.network.links[from][to].conditions
    }

    /// Every ordered pair of different nodes.
    pub fn pairs(&self) -> Vec<(usize, usize)> {
        self.nodes().flat_map(|from| self.nodes().map(move |to| (from, to))).filter(|(from, to)| from != to).collect()
    }

    /// What all nodes have sent this one.
    pub fn received_bytes(&self, node: usize) -> u64 {
        self.network.links.iter().map(|row| row[node].sent_bytes).sum()
    }

    /// Cuts or mends one direction.
    pub fn set_cut(&mut self, from: usize, to: usize, cut: Option<Cut>) {
        let link = &mut self.network.links[from][to];
        link.cut = cut;
        for packet in std::mem::take(&mut link.held) {
            self.arrive(packet);
        }
    }

    pub(crate) fn is_cut(&self, from: usize, to: usize) -> bool {
        self.network.links[from][to].cut.is_some()
    }

    /// Two machines may have one address, on networks that are cut apart. A sender gets the one on its side.
    pub(crate) fn reached_as(&self, from: usize, to: usize) -> usize {
        if !self.is_cut(from, to) && !self.machines[to].displaced {
            return to;
        }
        let address = |node: usize| &self.machines[node].settings.info.peer_address;
        let reached = self.nodes().filter(|&other| address(other) == address(to) && !self.is_cut(from, other));
        reached.min_by_key(|&other| self.machines[other].displaced).unwrap_or(to)
    }

    pub fn isolate(&mut self, node: usize, cut: Cut) {
        tracing::info!("isolate n{node}");
        for (from, to) in self.pairs().into_iter().filter(|&(from, to)| from == node || to == node) {
            self.set_cut(from, to, Some(cut));
        }
    }

    pub fn heal_network(&mut self) {
        tracing::info!("heal the network");
        for (from, to) in self.pairs() {
            *self.conditions(from, to) = self.shape.conditions.clone();
            self.set_cut(from, to, None);
        }
    }

    /// Tells a running node what its host would find out from TCP.
    pub fn report_loss(&mut self, node: usize, peer: usize, is_lossy: bool) {
        self.tell(self.life(node).expect("it runs"), Event::LinkLoss { peer: self.id(peer), is_lossy });
    }

    /// Loses what is under way in one direction, and tells both ends.
    pub fn break_connection(&mut self, from: usize, to: usize) {
        self.network.links[from][to].connection += 1;
        self.report_broken(from, to);
        self.report_broken(to, from);
    }

    /// Tells `node` that its connection with `peer` broke, if the news can reach it.
    fn report_broken(&mut self, node: usize, peer: usize) {
        let link = &self.network.links[peer][node];
        if let Some(life) = self.life(node).filter(|_| link.cut.is_none() && self.machines[peer].powered) {
            let at = self.now + self.dice.spread(link.conditions.delay.clone());
            self.plan(at, Happening::Tell(life, Box::new(Event::LinkDown(self.id(peer)))));
        }
    }

    /// For a process that has ended. What it sent may still arrive, and what was sent to it may reach its successor.
    pub(crate) fn close_links(&mut self, node: usize) {
        for peer in self.nodes().filter(|&peer| peer != node) {
            self.network.links[node][peer].connection += u64::from(self.dice.chance(50));
            self.network.links[peer][node].connection += u64::from(self.dice.chance(50));
            self.report_broken(peer, node);
        }
    }

    pub(crate) fn send(&mut self, from: Life, to: usize, message: Message, addressed: bool) {
        let delicate = match &message {
            Message::PassOn { .. } => Some("node: a call passed on"),
            Message::Call { op: Op::Fate(sought), .. } if sought.commit.is_some() => Some("range: commit unsynced"),
            Message::Call { op: Op::WriteAhead { .. }, .. } => Some("disk: a blob ahead of its entry"),
            Message::Call { op: Op::Freeze { .. }, .. } => Some("range: asked to freeze"),
            Message::Call { op: Op::OpenSource { range, since: Some(basis), .. }, .. } if basis.range != *range => {
                Some("range: copy, after a missed split")
            }
            Message::Call { op: Op::OpenSource { .. }, .. } => Some("range: copy, for lack of a log"),
            Message::Return { result: Ok(Reply::Source { changes_only: Some(_), .. }), .. } => {
                Some("range: copy of the changed keys only")
            }
            Message::Group(GroupMessage { body: Body::TakeOver, .. }) => Some("range: hand-over"),
            _ => None,
        };
        if let Some(name) = delicate {
            self.coverage.hit(name);
            self.delicate = (self.now, [from.node, to]);
        }
        if matches!(&message, Message::Pong { vitals, .. } if vitals.short_index.is_some()) {
            self.point_risks.note_short_index(self.now);
        }
        let censored = self.script.censor.as_mut().is_some_and(|censor| censor(from.node, to, &message));
        let lane = message.lane();
        let weight_bytes = message.counted_bytes();
        let (head, values) = message.encode();
        assert!(head.len() <= MAX_HEAD_BYTES, "contract: a message's head has {} bytes", head.len());
        self.digest_bytes(&head);
        self.overheard.iter_mut().for_each(|all| all.push((head.clone(), values.clone())));
        let size_bytes = (head.len() + values.iter().map(Bytes::len).sum::<usize>()) as u64;

        let (link, dice) = (&mut self.network.links[from.node][to], &mut self.dice);
        let packet = Box::new(Packet { from, lane, to, connection: link.connection, head, values, weight_bytes });
        let Conditions { delay, bytes_per_s, loss_percent, duplicate_percent, late_percent } = link.conditions.clone();
        if !addressed || censored || dice.chance(loss_percent) {
            return self.drain(&packet);
        }
        link.sent_bytes += size_bytes;
        let (left, arrives) = &mut link.busy_until[lane as usize];
        *left = self.now.max(*left) + us(size_bytes * 1_000_000 / bytes_per_s);
        *arrives = (*left + dice.spread(delay)).max(*arrives);
        let mut at = *arrives;
        if dice.chance(duplicate_percent) {
            let again = at + self.dice.spread(us(10)..ms(2000));
            self.plan(again, Happening::Arrive(Box::new(Packet { weight_bytes: None, ..(*packet).clone() })));
        }
        if self.dice.chance(late_percent) {
            at += self.dice.spread(ms(1)..ms(2000));
        }
        self.plan(at, Happening::Arrive(packet));
    }

    pub(crate) fn arrive(&mut self, packet: Packet) {
        let link = &mut self.network.links[packet.from.node][packet.to];
        match link.cut {
            _ if link.connection != packet.connection => {}
            Some(Cut::Hold) => return link.held.push(packet),
            Some(Cut::Drop) => {}
            None => match self.life(packet.to) {
                Some(life) => {
                    self.process(life).expect("it is alive").unread.push_back(packet);
                    return self.rouse(life);
                }
                None => self.report_broken(packet.from.node, packet.to),
            },
        }
        self.drain(&packet);
    }

    /// The packet has been read or lost. Until then it counts against its sender, as if sockets had no buffers.
    pub(crate) fn drain(&mut self, packet: &Packet) {
        if let Some(bytes) = packet.weight_bytes {
            self.tell(packet.from, Event::Drained { peer: self.id(packet.to), lane: packet.lane, bytes });
        }
    }
}
