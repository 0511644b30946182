//! Carries out a transcript's commands on four nodes, three of which begin with a replica.

use crate::{
    node::{Disk, Node},
    show,
};
use oncekv_replication::{Command, Group, Proposal, Received, Step, Surroundings, confirmed_commit};
use oncekv_types::{
    BootId, Descriptor, Epoch, Format, Generation, LogIndex, Member, NodeId, Position, RangeId, ReplicaId, Role, Span,
    Term,
};
use oncekv_wire::GroupMessage;
use rand::{SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, VecDeque};

const SUSPEND_AFTER_TICKS: u64 = 500;

pub struct Cluster {
    nodes: BTreeMap<NodeId, Node>,
    tick: u64,
    epochs: u64,
    excused: Vec<NodeId>,
    rng: StdRng,
    shows_messages: bool,
    output: Vec<String>,
}

/// A node sees at once who is up.
struct View {
    tick: u64,
    boot: BootId,
    epoch: Epoch,
    up: Vec<NodeId>,
    excused: Vec<NodeId>,
}

impl Surroundings for View {
    fn tick(&self) -> u64 {
        self.tick
    }

    fn boot(&self) -> BootId {
        self.boot
    }

    fn epoch(&self) -> Epoch {
        self.epoch
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.up.contains(&node)
    }

    fn is_able(&self, node: NodeId) -> bool {
        self.is_up(node)
    }

    fn is_excused(&self, node: NodeId) -> bool {
        self.excused.contains(&node)
    }
}

fn id(name: &str) -> NodeId {
    NodeId(name.strip_prefix('n').and_then(|number| number.parse().ok()).expect("a node, such as n1"))
}

impl Cluster {
    pub fn new() -> Self {
        let member =
            |n| Member { node: NodeId(n), replica: ReplicaId(n), role: Role::Voter, born: Epoch(1), stand_in: None };
        let range = Descriptor {
            id: RangeId(2),
            span: Span::all(),
            generation: Generation(3),
            members: (1..=3).map(member).collect(),
            recovered_at: None,
        };
        let mut nodes = BTreeMap::<_, Node>::new();
        for id in (1..=4).map(NodeId) {
            let node = nodes.entry(id).or_default();
            node.epoch = Epoch(1);
            if range.member(id).is_some() {
                node.install(range.clone(), Position { term: Term(1), index: LogIndex(1) });
            }
            node.start(id);
        }
        let rng = StdRng::seed_from_u64(0);
        let mut cluster =
            Self { nodes, tick: 1, epochs: 1, excused: Vec::new(), rng, shows_messages: false, output: Vec::new() };
        cluster.run(&["tick", "0"]);
        cluster.run(&["stand", "n1"]);
        cluster.run(&["tick", "5"]);
        cluster
    }

    pub fn run(&mut self, words: &[&str]) -> Vec<String> {
        self.shows_messages = words[0] != "quietly";
        match &words[usize::from(!self.shows_messages)..] {
            ["tick", count] => (0..count.parse().unwrap()).for_each(|_: u64| self.tick()),
            ["heal"] => {
                for node in self.nodes.values_mut() {
                    node.is_cut = false;
                    (node.jammed_to, node.severed_from) = (None, None);
                }
            }
            ["excuse", node] => self.excused.push(id(node)),
            ["excuse-nobody"] => self.excused.clear(),
            ["status"] => self.output.extend(self.nodes.iter().filter_map(|(&id, node)| show::status(id, node))),
            [verb, node, rest @ ..] => self.act(verb, id(node), &Vec::from_iter(rest.iter().copied().map(id))),
            other => panic!("no such command: {other:?}"),
        }
        self.settle();
        std::mem::take(&mut self.output)
    }

    fn act(&mut self, verb: &str, id: NodeId, others: &[NodeId]) {
        let (view, node) = (self.view(id), self.nodes.get_mut(&id).unwrap());
        match (verb, others) {
            ("put", []) => self.take_step(id, Some(Step::Propose(Command::Barrier))),
            ("read", []) => self.read(id),
            ("stand", []) => _ = self.group(id).stand(&view),
            ("park", []) => {
                let trustee = self.group(id).trustee(&view, |_| false).expect("it has reason to park");
                self.group(id).park(trustee, &view);
            }
            ("hand-over", &[to]) => self.group(id).hand_over(to, &view),
            ("move", &[add, remove]) => {
                let step = self.group(id).begin_move(Some((add, Epoch(1))), Some(remove), &view);
                self.take_step(id, step);
            }
            ("damage", []) => self.group(id).set_whole(false),
            ("spoil", []) => node.spoiled = node.group.as_ref().map(Group::last),
            ("slow" | "fast", []) => node.is_slow = verb == "slow",
            ("jam", &[to]) => node.jammed_to = Some(to),
            ("unjam", []) => node.unjam(),
            ("sever", &[from]) => node.severed_from = Some(from),
            ("outrun", []) => {
                let group = self.group(id);
                group.commit_unsynced(|_, _| true);
                let commit = group.position(group.committed()).expect("the log holds it");
                self.output.push(format!("n{id} has committed up to {}", show::position(commit)));
            }
            ("unreadable", []) => node.group.iter_mut().for_each(|group| group.note_unreadable(group.last().index)),
            ("cut", []) => node.is_cut = true,
            ("stall" | "sync", []) => node.is_stalled = verb == "stall",
            ("save", []) => node.image = Some((node.disk.clone(), node.epoch)),
            ("kill", []) => node.kill(),
            ("start" | "reboot" | "wipe" | "roll-back" | "lose" | "put-back", []) => {
                self.epochs += 1;
                (node.disk, node.epoch) = match verb {
                    "start" => (node.disk.clone(), node.epoch),
                    "reboot" => (node.disk.clone(), node.epoch.followed_by(Epoch(self.epochs))),
                    "wipe" => (Disk::default(), Epoch(self.epochs << 40)),
                    "roll-back" | "lose" => (node.image.clone().unwrap().0, Epoch(self.epochs)),
                    _ => node.image.replace((node.disk.clone(), node.epoch)).unwrap(),
                };
                node.disk.has_lost_records |= verb == "lose";
                node.start(id);
                let linked = self.nodes.values_mut().filter(|node| node.severed_from != Some(id));
                linked.flat_map(|node| &mut node.group).for_each(|group| group.on_restart(id));
            }
            _ => panic!("no such command: {verb} with {} more nodes", others.len()),
        }
    }

    fn group(&mut self, id: NodeId) -> &mut Group {
        self.nodes.get_mut(&id).and_then(|node| node.group.as_mut()).expect("the node has a running replica")
    }

    fn reaches(&self, from: NodeId, to: NodeId) -> bool {
        let is_linked = |one, other| !self.nodes[&one].is_cut && self.nodes[&one].severed_from != Some(other);
        from == to || (self.nodes[&to].is_running && is_linked(from, to) && is_linked(to, from))
    }

    fn view(&self, id: NodeId) -> View {
        let (node, up) = (&self.nodes[&id], self.nodes.keys().copied().filter(|&to| self.reaches(id, to)).collect());
        View { tick: self.tick, boot: BootId(node.boot), epoch: node.epoch, up, excused: self.excused.clone() }
    }

    fn read(&mut self, id: NodeId) {
        let asked = self.nodes.iter().filter(|(to, _)| self.reaches(id, **to));
        let state = |of, group: &Group| match of == id {
            true => group.own_read_state(|_, command| !command.is_empty()),
            false => group.read_state(),
        };
        let states: Vec<_> = asked.filter_map(|(&of, node)| Some((of, state(of, node.group.as_ref()?)?))).collect();
        let commit = confirmed_commit(self.group(id).range(), &states);
        self.output.push(commit.map_or("refused".into(), |commit| format!("confirmed at {}", show::position(commit))));
    }

    fn take_step(&mut self, id: NodeId, step: Option<Step>) {
        let (view, group) = (self.view(id), self.group(id));
        match step {
            Some(Step::Propose(_)) if !group.takes_proposals() => self.output.push("refused".into()),
            Some(Step::Propose(command)) => {
                group.propose(vec![Proposal { command, id: Default::default(), time: None }.encode(Format::OLDEST)]);
            }
            Some(Step::HandOver) => {
                group.successor(&view, |_| true).into_iter().for_each(|to| group.hand_over(to, &view))
            }
            None => {}
        }
    }

    fn tick(&mut self) {
        self.tick += 1;
        for node in self.nodes.values_mut() {
            node.silent_ticks = if node.is_running && !node.is_cut { 0 } else { node.silent_ticks + 1 };
        }
        let absent = self.nodes.iter().filter(|(_, node)| node.silent_ticks > SUSPEND_AFTER_TICKS);
        let absent: Vec<_> = absent.map(|(&id, _)| id).collect();
        for id in Vec::from_iter(self.nodes.keys().copied()) {
            let view = self.view(id);
            let Some(group) = &mut self.nodes.get_mut(&id).unwrap().group else { continue };
            group.tick(&view, true, &mut self.rng);
            let step = group.takes_changes().then(|| group.next_step(&view, |node| absent.contains(&node), |_| false));
            self.take_step(id, step.flatten());
        }
        self.settle();
    }

    /// Until no message is left.
    fn settle(&mut self) {
        let mut network = VecDeque::new();
        loop {
            for (&id, node) in &mut self.nodes {
                for (position, command) in node.work() {
                    let leads = node.group.as_ref().is_some_and(Group::is_leader);
                    self.output.extend(leads.then(|| show::commit(id, position, &command)));
                }
                network.extend(node.take_messages().into_iter().map(|(to, message)| (id, to, message)));
            }
            match network.pop_front() {
                Some((from, to, message)) => self.deliver(from, to, message),
                None if self.nodes.values().flat_map(|node| &node.group).any(Group::has_news) => {}
                None => return,
            }
        }
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, message: GroupMessage) {
        if !self.reaches(from, to) {
            return;
        }
        self.output.extend(self.shows_messages.then(|| show::message(from, to, &message)));
        let (view, node) = (self.view(to), self.nodes.get_mut(&to).unwrap());
        if let Some(range) = message.descriptor.as_ref().filter(|_| node.group.is_none()) {
            node.open(to, (**range).clone());
        }
        node.group.iter_mut().for_each(|group| group.set_repairing(false));
        if node.holds(message.to) && self.group(to).receive(from, message, &view) == Received::MustCopy {
            let (range, applied) = (self.group(from).range().clone(), self.group(from).applied());
            self.output.push(format!("n{to} copies n{from}'s snapshot at {}", show::position(applied)));
            self.nodes.get_mut(&to).unwrap().install(range, applied);
        }
    }
}
