//! Runs in which short commands write long rows on disks that are nearly full, beside a long history, crashes and purges.
//!
//! No other program takes any room here. So no checkpoint may fail, an empty disk must hold all that was accepted, and
//! deletes must make room again. A purge must then leave nothing of what was deleted.

use crate::{Cluster, Dice, Load, Shape, faults, ms, purges, secs};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    Action, Batch, Change, Condition, DeleteSpan, Keep, Key, Operation, Source, Space, Span, VersionId, Write,
};

/// The check of linearizability passes over all of these.
const FOLDERS: [&str; 4] = ["front-kept/a/", "front-kept/b/", "front-plain/a/", "front-plain/b/"];
const KEPT: &str = "front-kept/";
const DRAFT: &str = "front-kept/draft";
const FILLERS: &str = "front-filler/";
const ACCOUNT: &str = "front-account/";
const MARK: &[u8] = b"\xffDEAD\x00\xfe";
const ROWS: usize = 120;

impl Shape {
    pub(crate) fn suit_crowding(&mut self, dice: &mut Dice) {
        let settings = &mut self.settings;
        (settings.storage.capacity_bytes, settings.storage.journal_bytes) = (8 << 20, 512 << 10);
        settings.storage.memtable_bytes = dice.pick(&[256 << 10, 16 << 20]);
        settings.storage.operations_per_s = None;
        (settings.range_max_bytes, settings.range_max_keys) = (dice.pick(&[1 << 20, 1 << 30]), 1 << 30);
        (settings.retained_log_bytes, settings.step_keys) = (dice.pick(&[0, 64 << 20]), 100);
        (settings.message_bytes, settings.waiting_bytes) = (64 << 10, 16 << 20);
        (settings.repair_after, settings.suspend_after) = (secs(3600), secs(50));
        settings.placement.heavy_load_bytes_per_s = 1 << 40;
        (self.nodes, self.founders, self.keys) = (3, 3, 8);
        // One disk stays small, so that it soon fills.
        self.sizes.iter_mut().take(1).for_each(|size| *size = 1);
        (self.conditions, self.disk_time) = (Self::default().conditions, Self::default().disk_time);
    }
}

fn key(name: &str) -> Key {
    Key::new(Space::User, name)
}

fn batch(operations: Vec<Operation>) -> Request {
    Request::Batch(Batch::new(operations).into())
}

fn erasure(key: Key, id: VersionId) -> Request {
    Request::Write(Write::new(key, Change::Erase(id), Condition::default()))
}

struct Crowding<'a> {
    cluster: &'a mut Cluster,
    key_bytes: usize,
}

impl Cluster {
    pub(crate) fn suffer_crowding(&mut self) {
        self.wait_until_healthy();
        self.keep_versions(&[(KEPT, Keep::default())]);
        let mut run = Crowding { key_bytes: self.dice.pick(&[20, 20, 1000]), cluster: self };
        run.put_long_rows();
        run.save_drafts();
        let moved = run.use_account();
        if run.cluster.dice.chance(40) {
            run.transfer();
        }
        run.fill_disks();
        run.cluster.set_load(Some(Load { keys: 0..8, gap: ms(100)..ms(800), ..Load::default() }));
        for _ in 0..run.cluster.dice.within(2..8) {
            run.strike();
        }
        run.cluster.set_load(None);
        run.cluster.end_faults();
        run.replace_a_disk();
        for prefix in [FILLERS, "front-plain/", ACCOUNT] {
            run.cluster.eventually("no progress", |cluster| delete_prefix(cluster, prefix));
        }
        run.check_purge(&moved);
    }
}

fn delete_prefix(cluster: &mut Cluster, prefix: &str) -> Result<(), String> {
    let (mut span, idempotency_key) = (Span::prefix(key(prefix)), format!("{:?}", cluster.now));
    while !span.is_empty() {
        let delete =
            DeleteSpan { span: span.clone(), idempotency_key: idempotency_key.clone(), permit: None, expiry: None };
        let node = cluster.any_node();
        match cluster.call(node, Request::DeleteSpan(delete)) {
            Ok(Response::Step(step)) => span.start = step.next,
            other => return Err(format!("the delete of {prefix} got {other:?}")),
        }
    }
    Ok(())
}

impl Crowding<'_> {
    fn name(&self, folder: &str, number: usize) -> String {
        format!("{:x<1$}", format!("{folder}{number:03}"), self.key_bytes)
    }

    fn all_at_once(&mut self, requests: Vec<Request>) -> Vec<Answer> {
        let cluster = &mut *self.cluster;
        let submit = |request| {
            let node = cluster.any_node();
            cluster.submit(node, request)
        };
        Vec::from_iter(requests.into_iter().map(submit)).into_iter().map(|id| cluster.wait(id)).collect()
    }

    fn save(&mut self, name: &str, parts: [&[u8]; 2]) {
        self.cluster.insist(Request::Write(Cluster::write_of(name, Some(parts.concat().into()))));
    }

    fn put_long_rows(&mut self) {
        let (folder, size_bytes) = (self.cluster.dice.pick(&FOLDERS), self.cluster.dice.pick(&[8, 1500]));
        for number in 0..ROWS {
            let mut write = self.cluster.write(&self.name(folder, number), Some(size_bytes));
            let Change::Put { attributes, .. } = &mut write.change else { unreachable!("it has a value") };
            attributes.insert("note".into(), "n".repeat(8000));
            self.cluster.insist(Request::Write(write));
        }
    }

    /// Hundreds of them share each base.
    fn save_drafts(&mut self) {
        let text = self.cluster.clients.fresh_bytes(40_000);
        let is_many = self.cluster.dice.pick(&[false, true]);
        for number in 0..if is_many { 600u32 } else { 20 } {
            self.save(DRAFT, [&number.to_le_bytes(), &text]);
        }
    }

    /// Returns the value that has left it, whose earlier draft had the mark.
    fn use_account(&mut self) -> bytes::Bytes {
        for size_bytes in [200, 1500, 9000] {
            let bytes = self.cluster.clients.fresh_bytes(size_bytes);
            self.save(&format!("{ACCOUNT}{size_bytes}"), [MARK, &bytes]);
        }
        let (name, text) = (format!("{ACCOUNT}paper"), self.cluster.clients.fresh_bytes(40_000));
        for start in [MARK, b""] {
            self.save(&name, [start, &text]);
        }
        self.cluster.insist(batch(vec![Operation::new(key("front-paper"), Action::Move(Source::new(key(&name))))]));
        text
    }

    fn fill_disks(&mut self) {
        let filler = |number: usize| format!("{FILLERS}{number:03}");
        let stored = (0..).take_while(|&number| self.cluster.put(0, &filler(number), 60_000).is_ok()).count();
        for number in 0..stored.min(self.cluster.dice.pick(&[0, 0, 4, 20])) {
            self.cluster.delete(0, &filler(number)).ok();
        }
    }

    /// Any request here may be refused.
    fn strike(&mut self) {
        let (node, folder) = (self.cluster.any_node(), self.cluster.dice.pick(&[KEPT, FOLDERS[0], FOLDERS[2]]));
        if self.cluster.machines.iter().all(|it| it.is_up()) && self.cluster.dice.chance(30) {
            let how = self.cluster.dice.pick(&[Cluster::kill, Cluster::cut_power]);
            faults::crash(self.cluster, &[node], how);
        }
        match self.cluster.dice.within(0..8) {
            0..3 => self.transfer(),
            3 => _ = delete_prefix(self.cluster, folder),
            4 | 5 => self.erase_versions(),
            _ => purges::begin_purge(self.cluster, node),
        }
        let rest = self.cluster.dice.spread(ms(10)..secs(3));
        self.cluster.sleep(rest);
    }

    /// From every folder, since any may have the keys by now.
    fn transfer(&mut self) {
        let dice = &mut self.cluster.dice;
        let (how, at_once, shift) =
            (dice.pick(&[Action::Move, Action::Copy]), dice.pick(&[1, 8, ROWS]), dice.within(1..4));
        let mut batches = Vec::new();
        for (at, from) in FOLDERS.iter().enumerate() {
            let [from, to] = [*from, FOLDERS[(at + shift) % FOLDERS.len()]];
            let one =
                |number| Operation::new(key(&self.name(to, number)), how(Source::new(key(&self.name(from, number)))));
            batches.extend((0..ROWS).step_by(at_once).map(|first| batch((first..first + at_once).map(one).collect())));
        }
        let applied = self.all_at_once(batches).iter().filter(|answer| answer.is_ok()).count();
        self.cluster.coverage.add("crowding: batch answered", applied as u64);
    }

    /// The markers, or either half of the drafts.
    fn erase_versions(&mut self) {
        let node = self.cluster.any_node();
        let Ok(mut listed) = self.cluster.scan_versions(node, Span::prefix(key(KEPT))) else { return };
        let erases_markers = self.cluster.dice.chance(40);
        listed.retain(|(own, item, _)| if erases_markers { item.is_marker() } else { *own == key(DRAFT) });
        if self.cluster.dice.chance(50) {
            listed.reverse();
        }
        listed.truncate(if erases_markers { listed.len() } else { listed.len() / 2 });
        let erasures = listed.into_iter().map(|(key, item, _)| erasure(key, item.id())).collect();
        let erased = self.all_at_once(erasures).iter().filter(|answer| answer.is_ok()).count();
        self.cluster.coverage.add("crowding: version erased", erased as u64);
    }

    fn replace_a_disk(&mut self) {
        if self.cluster.dice.chance(50) {
            self.cluster.eventually("not verified", Cluster::verify);
            let node = self.cluster.any_node();
            self.cluster.swap_disk(node, None);
            self.cluster.start(node);
            self.cluster.sleep(secs(3));
            self.cluster.eventually("not refilled", Cluster::verify);
            self.cluster.coverage.hit("crowding: a full disk replaced");
        }
    }

    fn check_purge(&mut self, moved: &[u8]) {
        let prefix = self.cluster.dice.chance(50).then(|| key(ACCOUNT));
        self.cluster.eventually("not purged", |cluster| match &cluster.purge(prefix.clone()).problems[..] {
            [] => Ok(()),
            problems => Err(format!("{problems:?}")),
        });
        let places = Vec::from_iter(self.cluster.machines.iter().map(|it| it.media().find(MARK)));
        if places.iter().any(Option::is_some) {
            self.cluster.describe_nodes();
            panic!("not erased: a purge has left a deleted value in {places:?}");
        }
        let found = self.cluster.insist(Request::Get { key: key("front-paper"), value: true });
        assert!(matches!(found, Response::Found { value: Some(value), .. } if value.bytes() == moved), "wrong answer");
        self.cluster.coverage.hit("crowding: purged");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_disk_among_larger_ones_holds_all_that_was_accepted() {
        let run = |seed| {
            let mut dice = Dice::new(seed);
            let mut shape = Shape::draw(&mut dice);
            shape.suit_crowding(&mut dice);
            let mut cluster = Cluster::new(seed, Shape { sizes: vec![1, 4, 4], ..shape });
            println!("seed {seed}");
            cluster.suffer_crowding();
            cluster.finish();
        };
        std::thread::scope(|scope| {
            (0..4).for_each(|first| _ = scope.spawn(move || (first..100).step_by(4).for_each(run)))
        });
    }
}
