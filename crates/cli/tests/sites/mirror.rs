//! Mirrors and switches, and judges that by docs/mirror.md.

use crate::{
    bucket::VERSIONING,
    contents::{Contents, Version, Writer},
    copy::Copy,
    site::Fault,
    world::World,
};
use rand::RngExt;
use std::{thread, time::Duration};

/// `--once` doesn't try again during its first requests, so that a site that is down shows at once.
const JOINING: isize = 12;

impl World {
    fn mirror_line(&self, flags: &str) -> String {
        let (from, to) = (self.sites[self.first].open(), self.sites[1 - self.first].cluster.endpoint());
        format!("mirror '{}' --endpoint {from} --to {to} {flags}", self.mirrored)
    }

    pub fn mirror_once(&mut self) {
        let (flags, fault) = (if !self.is_orderly && self.chance(0.35) { "--overwrite" } else { "" }, self.fault(30));
        self.catch_up(flags, fault);
    }

    fn catch_up(&mut self, flags: &str, fault: Fault) -> bool {
        let ran = self.command(1 - self.first, &self.mirror_line(&format!("--once {flags}")), fault);
        // One that may not begin overwrites nothing, and adopts no rule.
        let is_refused = ran.err.contains("the source is a mirror of the target");
        self.judge_mirror(flags.contains("--overwrite") && !is_refused, ran.ok, &[]);
        let was_first = self.sites[1 - self.first].contents.versions().any(|it| it.1.writer == Writer::Client);
        // A shorter rule waits for the versions that were written at the target before a switch.
        let needs_choice = ran.err.contains("waits until") || (ran.err.contains("never kept") && self.has_last_copy());
        if !ran.ok && self.is_orderly && was_first && flags.is_empty() && needs_choice {
            return self.catch_up("--overwrite", Fault::None);
        }
        assert!(
            ran.ok || !self.is_orderly || matches!(fault, Fault::KilledAfter(_) | Fault::AnswerLostAfter(..=JOINING)),
            "the mirror has failed without cause"
        );
        ran.ok
    }

    /// Whether the target has kept a mirrored value that the source's rules dropped, while the source was the target.
    fn has_last_copy(&self) -> bool {
        let (source, target) = (&self.sites[self.first], &self.sites[1 - self.first]);
        target.contents.versions().filter(|(_, it)| it.writer == Writer::Either).any(|(key, it)| {
            source.has_had(key, it)
                && !source.contents.has(key, it)
                && !self.destroyed.contains(&(key, it.name.clone()))
        })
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
            thread::sleep(Duration::from_millis(self.random.random_range(0..500)));
        }
        self.note(target, "the mirror is killed".into());
        self.note_outcome(&running.kill());
        self.judge_mirror(false, false, &moments);
    }

    fn promote(&mut self) -> bool {
        let target = 1 - self.first;
        let line = format!("mirror '{}' --to {} --promote", self.mirrored, self.sites[target].cluster.endpoint());
        let is_promoted = self.command(target, &line, Fault::None).ok;
        if is_promoted {
            assert!(!self.command(target, &self.mirror_line("--once"), Fault::None).ok, "the old mirror goes on");
        }
        self.assert_unchanged(target);
        is_promoted
    }

    /// As the manual says, or as if the first site were lost for a while.
    pub fn switch(&mut self) {
        if self.is_orderly || self.chance(0.6) {
            self.catch_up("", Fault::None);
        }
        if self.promote() {
            // A rule that had not arrived may count as its site's own from now on, as a restored one may.
            let [east, west] = self.sites.each_ref().map(|it| it.contents.rules.clone());
            for (prefix, writer) in self.sites.iter_mut().flat_map(|it| &mut it.rule_writers) {
                if *writer == Writer::Mirror && east.get(prefix) != west.get(prefix) {
                    *writer = Writer::Either;
                }
            }
            // A later mirror to this site treats these as it does the ones that are written here.
            let versions = self.sites[1 - self.first].contents.keys.values_mut().flatten();
            versions.filter(|it| it.writer == Writer::Mirror).for_each(|it| it.writer = Writer::Either);
            self.move_clients();
            (0..self.pick(&[0, 3])).for_each(|_| self.write(self.first));
            self.catch_up("", Fault::None);
        }
    }

    /// A trial switch, which is then undone.
    pub fn drill(&mut self) {
        if self.promote() {
            (0..3).for_each(|_| self.write(1 - self.first));
            self.catch_up("--resume --overwrite", Fault::None);
        }
    }

    /// `moments` are what else the source has held while the mirror ran.
    fn judge_mirror(&mut self, overwrites: bool, has_succeeded: bool, moments: &[Contents]) {
        self.assert_unchanged(self.first);
        let [from, to] = self.sites.get_disjoint_mut([self.first, 1 - self.first]).unwrap();
        let (prefix, own_rules) = (self.mirrored, to.rules_of(&[Writer::Client]));
        let free_rules = to.rules_of(&[Writer::Client, Writer::Restore, Writer::Either]);
        let source = &from.contents.select(prefix, prefix);
        let before = &to.observe(Writer::Mirror, source);
        let after = &to.contents;
        self.last_copy = [source.clone(), before.clone()];
        let copy = Copy { source, before, after, prefix };
        copy.check();

        let is_own =
            |key, it: &Version| matches!(it.writer, Writer::Client | Writer::Restore) && !from.has_had(key, it);
        for (key, it) in after.versions().filter(|(key, it)| !it.is_marker && !before.has(key, it)) {
            assert!(
                moments.iter().chain([source]).any(|then| then.value(key) == Some(&it.name)),
                "{key:?} got {}, which is not the source's value",
                it.name
            );
        }
        for (key, it) in before.versions().filter(|(key, it)| it.is_current && is_own(key, it) && !overwrites) {
            assert!(after.value(key) == Some(&it.name), "{key:?} has lost the target's own value");
        }
        for (key, it) in copy.gone().filter(|(key, it)| !it.is_marker && !copy.may_drop(key, it)) {
            // A client that destroys the newest version takes the one before it out of the history, at both sites.
            let was_current = !it.is_current
                && self.brought_back.contains(&(key, it.id.clone()))
                && moments.iter().any(|then| then.current(key).is_some_and(|then| then.id == it.id));
            if (it.is_current && moments.iter().any(|then| !then.keeps_versions(key)))
                || (was_current && copy.may_drop(key, &Version { is_current: true, ..it.clone() }))
            {
                continue;
            }
            assert!(
                source.find(key, it).is_none_or(|there| there.id != it.id),
                "{} of {key:?} is destroyed, though the source has it",
                it.name
            );
            assert!(!is_own(key, it), "the target's own {} of {key:?} is destroyed", it.name);
            let kept = Version { is_current: false, ..it.clone() };
            let keeps_more = !source.keeps_versions(key) || source.life(key, &kept) < after.life(key, &kept);
            let by_own_rule =
                keeps_more && moments.is_empty() && after.rule(key).is_some_and(|it| own_rules.contains(it.0));
            assert!(
                overwrites || !(by_own_rule && after.keeps_versions(key)),
                "{} of {key:?} is destroyed, though the target's own rule keeps it",
                it.name
            );
        }
        for (key, it) in copy.shortened() {
            assert!(overwrites || !is_own(key, it), "the target's own {} of {key:?} will go sooner", it.name);
        }
        for it in copy.rule_prefixes() {
            if !it.starts_with(prefix) || (own_rules.contains(it) && before.rules.contains_key(it)) {
                assert!(after.rules.get(it) == before.rules.get(it), "the target's own rule of {it:?} is changed");
            } else if has_succeeded && !free_rules.contains(it) {
                assert!(after.rules.get(it) == source.rules.get(it), "exit 0, but the rule of {it:?} differs");
            }
        }
        for key in copy.keys().into_iter().filter(|_| has_succeeded) {
            let current =
                |site: &Contents| site.current(key).map(|it| (it.name.clone(), it.etag.clone(), it.id.clone()));
            assert_eq!(current(after), current(source), "exit 0, but the value of {key:?} differs");
            let by_own_rule = after.rule(key).is_some_and(|it| free_rules.contains(it.0) || !it.0.starts_with(prefix))
                || after.thins_versions(key)
                || before.thins_versions(key)
                || (after.of_bucket(key, VERSIONING).is_some() && free_rules.contains(&VERSIONING.into()));
            for it in after.history(key).iter().filter(|it| !it.is_marker) {
                match source.has(key, it) {
                    true => assert!(
                        after.life(key, it) >= source.life(key, it),
                        "exit 0, but {} of {key:?} will go sooner than at the source",
                        it.name
                    ),
                    false => assert!(
                        it.writer != Writer::Mirror || by_own_rule,
                        "exit 0, but the target keeps {} of {key:?}",
                        it.name
                    ),
                }
            }
        }
        if overwrites {
            let equal =
                after.rules.iter().filter(|(it, rule)| it.starts_with(prefix) && source.rules.get(*it) == Some(rule));
            to.rule_writers.extend(equal.map(|it| (it.0.clone(), Writer::Mirror)));
        }
        // A rule that the mirror has copied is neither site's own, so it follows after a switch.
        let copied = to
            .rule_writers
            .iter()
            .filter(|(it, writer)| **writer == Writer::Mirror && after.rules.get(*it) == source.rules.get(*it));
        from.rule_writers.extend(copied.map(|it| (it.0.clone(), Writer::Mirror)));
        for site in [from, to] {
            let copied = site.rules_of(&[Writer::Mirror]);
            site.shared_rules.extend(site.contents.rules.clone().into_iter().filter(|it| copied.contains(&it.0)));
        }
    }
}
