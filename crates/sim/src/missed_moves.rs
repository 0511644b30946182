//! Runs in which documents are saved, edited and moved, while one node follows only some ranges.
//!
//! If the other two are then lost, `recover` must leave each document under one of its names, or save it if the
//! safe ones are taken. Otherwise the node must catch up and retain nothing, and the purge of a folder must erase its documents' old names.

use crate::{Cluster, Dice, Shape, ms, secs};
use oncekv_placement::rescue::Plan;
use oncekv_replication::{Command, Proposal};
use oncekv_service::{Request, Response, Stray};
use oncekv_types::{
    Action, Batch, BatchOutcome, Change, Condition, Item, Keep, Key, Operation, Outcome, Patch, Source, Space, Value,
    Version, Write,
};
use oncekv_wire::{Body, GroupMessage, Message, Op, Reply};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

/// The check of linearizability passes over all of these.
const FOLDERS: [&str; 6] = ["front-a/", "front-b/", "front-c/", "front-d/", "front-e/", "front-f/"];
const DOCUMENTS: usize = 30;

impl Shape {
    pub fn suit_missed_moves(&mut self, dice: &mut Dice) {
        *self = Self { keys: 4, ..Self::tiny() };
        let settings = &mut self.settings;
        (settings.storage.capacity_bytes, settings.range_max_bytes) = (16 << 20, 48 << 10);
        (settings.repair_after, settings.suspend_after) = (secs(3600), secs(3600));
        (settings.retained_log_bytes, settings.borrow_from_bytes) =
            (dice.pick(&[0, 64 << 20]), dice.pick(&[1, 1 << 20]));
    }
}

fn key(name: &str) -> Key {
    Key::new(Space::User, name)
}

/// Whether it has an entry that takes a value from its old name, for another range.
pub fn has_move(message: &Message) -> bool {
    let Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) = message else { return false };
    entries.iter().filter_map(|entry| Proposal::decode(&entry.command)).any(|proposal| match proposal.command {
        Command::Write(write) => write.batch().is_some_and(|it| it.clauses.iter().any(|it| it.moves_to.is_some())),
        _ => false,
    })
}

/// Each of its values begins with its number.
#[derive(Debug)]
struct Document {
    /// The last is its present one.
    names: Vec<String>,
    is_deleted: bool,
    /// The versions of its saves and edits, since it was made.
    saves: Vec<Version>,
}

impl Document {
    fn name(&self) -> &str {
        self.names.last().expect("it was made with one")
    }
}

/// What the messages to the node that is behind have told it. The log brings no value that a later save has replaced, and a copy
/// lists an item before it fetches the value. Either costs the node that key's earlier value.
#[derive(Default)]
struct Heard {
    /// The checksums of the blobs that each version needs.
    needed: BTreeMap<Version, Vec<u64>>,
    received: BTreeSet<u64>,
    /// The saves that a move has followed. A node that hears of one only then must keep the earlier value.
    moved: BTreeSet<Version>,
}

impl Heard {
    fn note(&mut self, message: &Message) {
        match message {
            Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) => {
                for (entry, proposal) in entries.iter().filter_map(|it| Some((it, Proposal::decode(&it.command)?))) {
                    let put = proposal.command.footprint().blob.map(|(_, put)| put);
                    let blob = put.map(|put| put.form.stored().unwrap_or(put.fingerprint));
                    self.need(proposal.id, blob.map(|blob| blob.checksum));
                    self.received.extend(entry.value.iter().map(|value| value.fingerprint().checksum));
                }
            }
            Message::Return { result: Ok(Reply::Items { items, .. }), .. } => {
                items.iter().for_each(|(_, item)| self.note_item(item))
            }
            Message::Return { result: Ok(Reply::Changes { changes, .. }), .. } => {
                changes.iter().flat_map(|(_, item)| item).for_each(|item| self.note_item(item))
            }
            Message::Return { result: Ok(Reply::Values(values) | Reply::ValuesAtHand(values)), .. } => {
                self.received.extend(values.iter().flatten().map(|value| value.fingerprint().checksum))
            }
            _ => {}
        }
    }

    fn note_item(&mut self, item: &Item) {
        self.need(item.version, item.blobs().map(|blob| blob.fingerprint.checksum));
    }

    fn need(&mut self, version: Version, blobs: impl IntoIterator<Item = u64>) {
        if !self.moved.contains(&version) {
            self.needed.entry(version).or_default().extend(blobs);
        }
    }

    fn lacks_value_of(&self, save: &Version) -> bool {
        self.needed.get(save).into_iter().flatten().any(|blob| !self.received.contains(blob))
    }
}

struct Run<'a> {
    cluster: &'a mut Cluster,
    /// The node that misses moves.
    behind: usize,
    documents: Vec<Document>,
    names_drawn: usize,
    /// How many of a hundred moves go to a name that has been used.
    reuse_percent: u32,
    heard: Rc<RefCell<Heard>>,
}

impl Cluster {
    pub fn suffer_missed_moves(&mut self) {
        self.wait_until_healthy();
        let (behind, reuse_percent, recovers) = (self.any_node(), self.dice.pick(&[20, 80]), self.dice.chance(65));
        // A kept version has its old name through any purge.
        if recovers && self.dice.chance(50) {
            let folders = FOLDERS.into_iter().filter(|_| self.dice.chance(30));
            let rules = Vec::from_iter(folders.map(|folder| (folder, Keep::default())));
            self.keep_versions(&rules);
        }
        let heard = Rc::<RefCell<Heard>>::default();
        let listener = heard.clone();
        self.script.alter = Some(Box::new(move |node, message| {
            if node == behind {
                listener.borrow_mut().note(message);
            }
        }));
        let mut run = Run { behind, cluster: self, documents: Vec::new(), names_drawn: 0, reuse_percent, heard };
        for _ in 0..DOCUMENTS {
            let name = run.new_name();
            run.create(name);
        }
        run.cluster.sleep(secs(8));
        run.cluster.script.orders = Some(Vec::new());
        run.cluster.sleep(secs(2));
        run.cluster.eventually("not verified", Self::verify);
        let was_down = run.fall_behind();
        (0..run.cluster.dice.within(10..60)).for_each(|_| run.change_one());
        if was_down || run.cluster.dice.chance(30) {
            run.cluster.kill(run.behind);
            run.cluster.start(run.behind);
        }
        let rest = run.cluster.dice.spread(ms(10)..secs(20));
        run.cluster.sleep(rest);
        if run.cluster.retained(run.behind) > 0 {
            run.cluster.coverage.hit("moves: a value retained");
        }
        if recovers { run.check_recovery() } else { run.check_purge() }
    }

    /// How many moved values the node keeps for lack of their new names.
    pub fn retained(&self, node: usize) -> usize {
        self.machines[node].process.as_ref().map_or(0, |process| process.node.retained())
    }

    /// The node gets no entries of these keys' ranges, and can't copy them. It must lead none.
    pub fn hold_back(&mut self, node: usize, keys: &[Key]) {
        let via = self.any_node();
        let routes = self.routes(via).into_iter().filter(|it| keys.iter().any(|key| it.range.span.contains(key)));
        let ranges = BTreeSet::from_iter(routes.map(|route| route.range.id));
        self.script.censor = Some(Box::new(move |from, to, message| match message {
            Message::Group(GroupMessage { range, body: Body::Append { .. }, .. }) => {
                to == node && ranges.contains(range)
            }
            Message::Call { op: Op::OpenSource { range, .. }, .. } => from == node && ranges.contains(range),
            _ => false,
        }));
    }

    /// The node logs the next entry that moves a value from its range, and hears nothing after that.
    pub fn cut_off_after_a_move(&mut self, node: usize) {
        let (mut earlier, mut has_logged) = (self.script.censor.take(), false);
        self.script.censor = Some(Box::new(move |from, to, message| {
            let is_dropped = (to == node && has_logged) || earlier.as_mut().is_some_and(|it| it(from, to, message));
            has_logged |= to == node && !is_dropped && has_move(message);
            is_dropped
        }));
    }

    /// Forces all lost ranges, and has the record go on from there. Returns the keys that it names, and the values that it saves.
    pub fn recover_and_list(&mut self) -> (BTreeSet<Key>, Vec<(Stray, Value)>) {
        self.sleep(secs(5));
        let (via, mut named, mut saved) = (self.any_node(), BTreeSet::new(), Vec::new());
        let Plan { rescues, with_strays, .. } = self.eventually("no preview", |cluster| cluster.plan_recovery(via));
        for rescue in &rescues {
            tracing::info!("force {rescue:?}");
            let node = self.number(oncekv_types::NodeId::of(&rescue.node));
            if let Response::Setbacks(setbacks) = self.call(node, rescue.request()).expect("not recovered") {
                named.extend(setbacks.keys.into_iter().map(|(key, _)| key));
            }
            let pause = self.dice.spread(ms(1)..secs(3));
            self.sleep(pause);
        }
        self.confirm_lasting_rules();
        for (stray, fate) in self.settle_strays(via, &with_strays).expect("not recovered") {
            named.extend([stray.old_name.clone(), stray.new_name.clone()]);
            tracing::info!("settled {stray:?}");
            if let crate::strays::Fate::Saved(value) = fate {
                saved.push((stray, value));
            }
        }
        self.accept_losses_of(&rescues);
        (named, saved)
    }
}

impl Run<'_> {
    /// No range's bound has its end.
    fn new_name(&mut self) -> String {
        self.names_drawn += 1;
        let (folder, place) = (self.cluster.dice.pick(&FOLDERS), self.cluster.dice.within(0..1000));
        format!("{folder}{place:03}{:03}-name-{}.", self.names_drawn, self.names_drawn)
    }

    fn ask(&mut self, request: Request) -> Response {
        let via = (self.behind + 1) % self.cluster.shape.nodes;
        self.cluster
            .eventually("no progress", |cluster| cluster.call(via, request.clone()).map_err(|it| it.to_string()))
    }

    fn create(&mut self, name: String) {
        self.documents.push(Document { names: vec![name], is_deleted: false, saves: Vec::new() });
        self.save(self.documents.len() - 1);
    }

    fn store(&mut self, write: Write) -> Version {
        match self.ask(Request::Write(write)) {
            Response::Written(Outcome::Stored { version, .. }) => version,
            answer => panic!("wrong answer: {answer:?}"),
        }
    }

    fn save(&mut self, number: usize) -> Version {
        let size_bytes = self.cluster.dice.pick(&[100, 3000, 12_000]);
        let bytes = [&[number as u8], &self.cluster.clients.fresh_bytes(size_bytes)[..]].concat();
        self.store(Cluster::write_of(self.documents[number].name(), Some(bytes.into())))
    }

    /// Returns whether it is down too.
    fn fall_behind(&mut self) -> bool {
        // It then leads nothing.
        self.cluster.kill(self.behind);
        self.cluster.sleep(secs(3));
        let stays_down = self.cluster.dice.chance(50);
        if !stays_down {
            self.cluster.start(self.behind);
            self.cluster.sleep(secs(3));
        }
        let keys =
            Vec::from_iter(self.documents.iter().filter(|_| self.cluster.dice.chance(12)).map(|it| key(it.name())));
        self.cluster.hold_back(self.behind, &keys);
        stays_down
    }

    fn change_one(&mut self) {
        let live = Vec::from_iter((0..self.documents.len()).filter(|&number| !self.documents[number].is_deleted));
        let among = self.cluster.dice.pick(&[4, live.len()]).min(live.len());
        let number = self.cluster.dice.pick(&live[..among]);
        let name = self.documents[number].name().to_owned();
        let how = self.cluster.dice.within(0..12);
        match how {
            0 | 1 => {
                let version = self.save(number);
                self.documents[number].saves.push(version);
            }
            2 => {
                let patch = Patch::new(b"end 0 4\nmore".to_vec().into(), Vec::new()).expect("it is an append");
                let version = self.store(Write::new(key(&name), Change::Patch(patch), Condition::default()));
                self.documents[number].saves.push(version);
            }
            3 => {
                self.ask(Request::Write(Cluster::write_of(&name, None)));
                self.documents[number].is_deleted = true;
            }
            _ => {
                self.draw_route(number).into_iter().for_each(|to| self.rename(number, to));
                if how == 4 && self.is_free(&name) {
                    self.create(name);
                }
            }
        }
    }

    fn rename(&mut self, number: usize, to: String) {
        let from = Source::new(key(self.documents[number].name()));
        let batch = Batch::new(vec![Operation::new(key(&to), Action::Move(from))]);
        let idempotency_key = Some(format!("{:?}", self.cluster.now));
        let answer = self.ask(Request::Batch(Batch { idempotency_key, ..batch }.into()));
        assert!(matches!(answer, Response::Batched(BatchOutcome::Applied(_))), "wrong answer: {answer:?}");
        self.heard.borrow_mut().moved.extend(&self.documents[number].saves);
        self.documents[number].names.push(to);
    }

    fn is_free(&self, name: &str) -> bool {
        self.documents.iter().all(|it| it.is_deleted || it.name() != name)
    }

    /// The names that it takes in turn. Some routes repeat a move, and so replace its record.
    fn draw_route(&mut self, number: usize) -> Vec<String> {
        let pairs = self.documents.iter().filter_map(|it| it.names.get(..2));
        let pairs = Vec::from_iter(pairs.filter(|pair| pair.iter().all(|name| self.is_free(name))).map(<[_]>::to_vec));
        let (own, next) = (self.documents[number].name().to_owned(), self.draw_target(number));
        match self.cluster.dice.within(0..8) {
            0 => vec![next.clone(), own, next, self.new_name()],
            1 if !pairs.is_empty() => pairs[self.cluster.dice.within(0..pairs.len())].clone(),
            _ => vec![next],
        }
    }

    /// A new name, or one that no document has now, and that this one or any has had.
    fn draw_target(&mut self, number: usize) -> String {
        let owners = if self.cluster.dice.chance(60) { &self.documents[number..=number] } else { &self.documents };
        let free = Vec::from_iter(owners.iter().flat_map(|it| &it.names).filter(|name| self.is_free(name)).cloned());
        match self.cluster.dice.chance(self.reuse_percent) && !free.is_empty() {
            true => free[self.cluster.dice.within(0..free.len())].clone(),
            false => self.new_name(),
        }
    }

    fn number_under(&mut self, name: &str) -> Option<usize> {
        match self.cluster.insist(Request::Get { key: key(name), value: true }) {
            Response::Found { value, .. } => Some(value.expect("it was asked for").bytes()[0].into()),
            _ => None,
        }
    }

    fn check_recovery(&mut self) {
        if self.cluster.dice.chance(40) {
            self.cluster.cut_off_after_a_move(self.behind);
            (0..4).for_each(|_| self.change_one());
        }
        let lost = Vec::from_iter(self.cluster.nodes().filter(|&node| node != self.behind));
        lost.iter().for_each(|&node| self.cluster.destroy(node));
        self.cluster.sleep(secs(1));
        self.cluster.script = Default::default();
        let (named, saved) = self.cluster.recover_and_list();
        for (stray, _) in &saved {
            let is_taken = |run: &mut Self, name: &Key| run.number_under(&name.name()).is_some();
            let has_no_name = is_taken(self, &stray.old_name) && (!stray.is_certain || is_taken(self, &stray.new_name));
            assert!(has_no_name, "lost move: {stray:?} was saved, though it could have had a name");
            self.cluster.coverage.hit("moves: a value saved to a file");
        }
        let saved = BTreeSet::from_iter(saved.iter().map(|(_, value)| usize::from(value.bytes()[0])));
        for number in 0..self.documents.len() {
            let names = self.documents[number].names.clone();
            let found = Vec::from_iter(names.iter().map(|name| self.number_under(name)));
            for (name, other) in names.iter().zip(&found).filter_map(|(name, other)| Some((name, (*other)?))) {
                assert!(self.documents[other].names.contains(name), "wrong answer: {name} has document {other}");
            }
            // The node may never have had a later one.
            let is_left = found.contains(&Some(number)) || saved.contains(&number);
            if number < DOCUMENTS && !self.documents[number].is_deleted && !is_left {
                // Only the last save that the node has heard of can have cost it the value, with or without a move.
                let heard = self.heard.borrow();
                let last = self.documents[number].saves.iter().rfind(|save| heard.needed.contains_key(save));
                let may_go = last.is_some_and(|save| heard.lacks_value_of(save));
                let is_excused = may_go && names.iter().any(|name| named.contains(&key(name)));
                assert!(is_excused, "lost move: {names:?} have {found:?}, and not {number}; it named {named:?}");
                self.cluster.coverage.hit("moves: a value lost and named");
            }
        }
        self.cluster.coverage.hit("moves: recovered");
        lost.into_iter().for_each(|node| self.cluster.take_over(node));
    }

    fn check_purge(&mut self) {
        self.cluster.script.censor = None;
        self.cluster.eventually("not verified", Cluster::verify);
        self.cluster.eventually("still retained", |cluster| {
            match cluster.nodes().map(|it| cluster.retained(it)).sum() {
                0 => Ok(()),
                count => Err(format!("{count} values are")),
            }
        });
        let folder = self.cluster.dice.pick(&FOLDERS);
        for number in 0..self.documents.len() {
            if !self.documents[number].is_deleted && self.documents[number].name().starts_with(folder) {
                self.ask(Request::Write(Cluster::write_of(self.documents[number].name(), None)));
                self.documents[number].is_deleted = true;
            }
        }
        assert_eq!(self.cluster.purge(Some(key(folder))).problems, [], "not purged");
        for Document { names, .. } in self.documents.iter().filter(|it| it.name().starts_with(folder)) {
            // Another document's record of a move may have its name too.
            let is_own = |name: &&String| self.documents.iter().filter(|it| it.names.contains(name)).count() == 1;
            for name in names.iter().filter(is_own) {
                let holders = self.cluster.holders(&name.as_bytes()[name.find("-name-").expect("all have that")..]);
                assert!(holders.is_empty(), "not erased: the nodes {holders:?} have {name}, of {names:?}");
                self.cluster.coverage.add("moves: an old name erased", (!name.starts_with(folder)).into());
            }
        }
        self.cluster.script = Default::default();
    }
}
