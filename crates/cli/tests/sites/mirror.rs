//! Mirrors and switches, and judges that by docs/mirror.md.

use crate::{contents::Contents, site::Fault, world::World};
use rand::RngExt;
use std::{thread, time::Duration};

impl World {
    fn mirror_line(&self, flags: &str) -> String {
        let (from, to) = (self.sites[self.first].open(), self.sites[1 - self.first].cluster.endpoint());
        format!("mirror '{}' --endpoint {from} --to {to} {flags}", self.mirrored)
    }

    pub fn mirror_once(&mut self) {
        let flags = ["--once", "--once", "--once --resume --overwrite", "--once --resume --overwrite --yes"];
        let flags = if self.is_orderly { "--once" } else { self.pick(&flags) };
        self.catch_up(flags);
    }

    /// One that is interrupted is mostly run again.
    fn catch_up(&mut self, flags: &str) -> bool {
        let mut fault = self.fault(40);
        loop {
            let is_done = self.command(1 - self.first, &self.mirror_line(flags), fault).ok;
            self.judge_mirror(flags, is_done, &[]);
            if is_done || fault == Fault::None || (!self.is_orderly && self.chance(0.3)) {
                assert!(is_done || !self.is_orderly, "the mirror has failed without cause");
                return is_done;
            }
            fault = Fault::None;
        }
    }

    pub fn mirror_beside_writes(&mut self) {
        let (target, line) = (1 - self.first, self.mirror_line(""));
        self.note(target, format!("oncekv {line} &"));
        let (running, mut moments) = (self.sites[target].spawn(&line, Fault::None), Vec::new());
        for _ in 0..6 {
            moments.push(self.sites[self.first].contents.clone());
            if self.chance(0.15) {
                self.change_rule(self.first)
            } else {
                self.write(self.first)
            }
            thread::sleep(Duration::from_millis(self.random.random_range(0..300)));
        }
        self.note(target, "the mirror is killed".into());
        self.note_outcome(&running.kill());
        self.judge_mirror("", false, &moments);
    }

    pub fn switch(&mut self) {
        if self.sites[1 - self.first].is_copy(self.mirrored) && self.catch_up("--switch") {
            self.move_clients();
        }
    }

    /// As if the first site were lost for a while.
    pub fn fail_over(&mut self) {
        if self.sites[1 - self.first].is_copy(self.mirrored) {
            self.end_mirror();
            self.move_clients();
            (0..self.pick(&[0, 3])).for_each(|_| self.write(self.first));
            self.catch_up(if self.is_orderly { "--once --overwrite --yes" } else { "--once" });
        }
    }

    pub fn drill(&mut self) {
        if self.sites[1 - self.first].is_copy(self.mirrored) {
            self.end_mirror();
            let (writes, flags) = self.pick(&[(0, "--once --resume"), (3, "--once --resume --overwrite --yes")]);
            (0..writes).for_each(|_| self.write(1 - self.first));
            (0..2).for_each(|_| self.write(self.first));
            self.catch_up(flags);
        }
    }

    fn end_mirror(&mut self) {
        let target = 1 - self.first;
        if self.is_orderly {
            self.catch_up("--once");
            (0..self.pick(&[0, 2])).for_each(|_| self.write(self.first));
        }
        self.promote(target);
        if self.is_orderly {
            assert!(!self.command(target, &self.mirror_line("--once"), Fault::None).ok, "the old mirror goes on");
            self.assert_unchanged(target);
        }
    }

    /// `moments` are what else the source has held while the mirror ran.
    fn judge_mirror(&mut self, flags: &str, has_succeeded: bool, moments: &[Contents]) {
        let [from, to] = self.sites.get_disjoint_mut([self.first, 1 - self.first]).unwrap();
        let (prefix, is_switch) = (self.mirrored, flags == "--switch");
        if is_switch {
            from.offer(prefix, &from.contents.clone());
        }
        let source = from.observe();
        assert_eq!(source.keys, from.contents.keys, "the source has changed");
        moments.iter().chain([&source]).for_each(|state| to.offer(prefix, state));
        to.offers.give_up(from.past.iter().flat_map(Contents::versions));
        if flags.contains("--yes") {
            to.offers.give_up(to.contents.versions());
        }
        let before = to.observe();
        let after = &to.contents;
        self.last_copy = [source.clone(), before.clone()];
        to.offers.check(&before, after);
        let outside =
            |state: &Contents| Vec::from_iter(state.rules.clone().into_iter().filter(|it| !it.0.starts_with(prefix)));
        assert_eq!(outside(&before), outside(after), "a rule outside the prefix has changed");
        if has_succeeded {
            let [mut source, mut after] = [&source, after].map(|it| it.within(prefix));
            if is_switch && !prefix.is_empty() {
                // A promotion sets on the prefix what that inherits at the source.
                let rule = |site: &Contents| site.rule(prefix).map_or(serde_json::json!({}), |it| it.1.clone());
                source.rules.insert(prefix.into(), rule(&from.contents));
                after.rules.insert(prefix.into(), rule(&to.contents));
            }
            assert_eq!(after, source, "exit 0, but the sites differ");
            assert!(
                to.is_copy(prefix) != is_switch && (from.is_copy(prefix) || !is_switch),
                "the wrong site is locked"
            );
            to.offers.settle(prefix, &after);
        }
    }
}
