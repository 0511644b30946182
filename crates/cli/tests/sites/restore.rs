//! Restores from the shelf, with any flags, and judges that by docs/backup.md.

use crate::{
    clients::{GIVEN_DATE, KEYS},
    contents::{Contents, Version, Writer},
    copy::{Copy, is_in_order},
    site::Fault,
    world::World,
};
use rand::RngExt;
use std::collections::BTreeMap;

/// For each prefix of a site, the backups that it may have noted: the last that was restored, and those that failed since.
pub type Notes = BTreeMap<String, Vec<Option<usize>>>;

struct Restore {
    flags: String,
    has_rules: bool,
    /// What the backup before stands for, if only changes are given.
    base: Option<Contents>,
    /// Keys that have a value in an earlier backup of the chain, or in the last a marker on top that the site lacks.
    deleted: Vec<String>,
    /// Keys that may have come and gone between two archives, so that the later has their deletes.
    passing: Vec<String>,
    /// The longer prefixes that have had restores of their own.
    longer: Vec<String>,
    may_be_standby: bool,
    is_standby: bool,
}

impl World {
    pub fn restore(&mut self) {
        let Some(last) = self.pick_backup() else { return self.back_up() };
        let site = if !self.is_orderly && self.chance(0.15) { self.first } else { 1 - self.first };
        let (chain, saved) = (self.shelf[last].chain.clone(), self.shelf[last].prefix);
        let (options, prefix, into) = match !self.is_orderly && self.chance(0.2) {
            true => self.pick(&[("--prefix a/", "a/", "a/"), ("--prefix a/ --into bin/", "a/", "bin/")]),
            false => ("", saved, saved),
        };
        let noted = self.notes[site].get(into).cloned().unwrap_or(vec![None]);
        let next = chain.iter().position(|&it| Some(it) == noted[0]).map_or(0, |place| (place + 1) % chain.len());
        let any = self.random.random_range(0..chain.len());
        let skipped = self.pick(&[next, next, next, next, 0, if self.is_orderly { next } else { any }]);
        let flags = match self.is_orderly {
            true => String::from(if skipped == 0 && noted[0].is_some() { "--overwrite" } else { "" }),
            false => [
                &["", "--overwrite", "--overwrite", "--keep-existing"][..],
                &["", "", "--partial"],
                &["", "", "", "--delete-unlisted"],
            ]
            .map(|it| self.pick(it))
            .join(" "),
        };
        let paths = self.paths(&chain[skipped..]);
        let pipe = if skipped + 1 == chain.len() && !paths.ends_with('/') && self.chance(0.3) { "<" } else { "" };

        let view = |place: &usize| self.shelf[*place].contents.select(prefix, into);
        let (source, earlier) = (view(&last), chain[skipped.max(1) - 1..].iter().map(view).collect::<Vec<_>>());
        let deleted = earlier.iter().flat_map(Contents::versions).filter(|(key, it)| {
            source.value(key).is_none()
                && (it.is_current
                    || (it.is_marker
                        && source.history(key).first() == Some(it)
                        && !self.sites[site].contents.has(key, it)))
        });
        let with_changes =
            chain.iter().map(|&it| &self.shelf[it]).filter(|it| it.chain.len() > 1 || it.path.ends_with('/'));
        let passing = with_changes.flat_map(|it| &it.deleted);
        let continues = |it: &Option<usize>| flags.contains("--overwrite") && it.is_some_and(|it| chain.contains(&it));
        let mut restore = Restore {
            has_rules: options.is_empty() && saved.is_empty(),
            base: (skipped > 0).then(|| earlier[0].clone()),
            deleted: deleted.map(|it| it.0.into()).collect(),
            passing: passing.filter_map(|key| Some(into.to_owned() + key.strip_prefix(prefix)?)).collect(),
            longer: self.notes[site].keys().filter(|it| it.len() > into.len()).cloned().collect(),
            may_be_standby: skipped > 0 || noted.iter().any(continues),
            is_standby: skipped > 0 || (chain.len() > 1 && noted.iter().all(continues)),
            flags,
        };
        let follows = skipped == 0 || noted.iter().flatten().any(|it| chain[skipped - 1..].contains(it));

        let before = self.sites[site].contents.clone();
        self.last_copy = [source.clone(), before.clone()];
        let [own_rules, free_rules] = [&[Writer::Client][..], &[Writer::Client, Writer::Mirror, Writer::Either]]
            .map(|it| self.sites[site].rules_of(it));
        let mut fault = self.fault(30);
        if matches!(fault, Fault::KilledAfter(_)) && !self.is_orderly && self.chance(0.4) {
            self.notes[site].insert(into.into(), [noted, vec![Some(last)]].concat());
            return self.restore_beside_puts(
                site,
                &format!("restore {options} {} {pipe} {paths}", restore.flags),
                fault,
                &restore,
            );
        }
        let ran = loop {
            let ran = self.command(site, &format!("restore {options} {} {pipe} {paths}", restore.flags), fault);
            let is_cut_short = matches!(std::mem::replace(&mut fault, Fault::None), Fault::KilledAfter(_))
                || ran.err.contains("the outcome is unknown");
            if !ran.ok && ran.err.contains("--delete-unlisted") && !restore.has("--delete-unlisted") {
                restore.flags += " --delete-unlisted";
            } else if ran.ok || !is_cut_short || (!self.is_orderly && self.chance(0.3)) {
                break ran;
            }
        };
        self.sites[site].observe(Writer::Restore, &source);
        let copy = Copy { source: &source, before: &before, after: &self.sites[site].contents, prefix: into };
        copy.check();
        assert!(follows || (!ran.ok && before == *copy.after), "it took changes that don't follow the last restore");
        restore.check_harmless(&copy, &own_rules, ran.ok);
        if ran.ok {
            restore.check_complete(&copy, &free_rules);
        }
        assert!(
            !self.is_orderly || (ran.ok && source.is_restored_as(copy.after)),
            "the standby differs from its source"
        );
        for (key, it) in source.versions().filter(|it| self.is_orderly && !it.1.is_current) {
            assert_eq!(copy.after.find(key, it).unwrap().id, it.id, "{} of {key:?} has another id", it.name);
        }
        self.notes[site]
            .insert(into.into(), if ran.ok { vec![Some(last)] } else { [noted, vec![Some(last)]].concat() });
    }

    /// Clients put some keys while the restore waits at its `fault`.
    fn restore_beside_puts(&mut self, site: usize, line: &str, fault: Fault, restore: &Restore) {
        self.note(site, format!("oncekv {line} # Waits for three puts, where it would be {fault:?}"));
        let mut running = self.sites[site].spawn(line, fault);
        running.until_ended_or_cut_off();
        self.sites[site].observe(Writer::Restore, &self.last_copy[0]);
        let keys = [(); 3].map(|()| self.pick(&KEYS));
        keys.iter().for_each(|key| self.put(site, key));
        self.note_outcome(&running.spare());
        self.last_copy[1] = self.sites[site].observe(Writer::Restore, &self.last_copy[0]);
        let (before, after) = (&self.last_copy[1], &self.sites[site].contents);
        for (key, it) in keys.map(|key| (key, before.current(key).unwrap())) {
            assert!(restore.may_replace(it) || after.value(key) == Some(&it.name), "{key:?} has lost a new value");
            assert!(
                after.has(key, it) || !(before.keeps_versions(key) && after.keeps_versions(key)),
                "{key:?} has lost a new version"
            );
        }
    }
}

impl Restore {
    fn has(&self, flag: &str) -> bool {
        self.flags.contains(flag)
    }

    fn may_replace(&self, value: &Version) -> bool {
        self.has("--overwrite") || (self.base.is_some() && (value.writer != Writer::Client || value.date == GIVEN_DATE))
    }

    /// This holds however the command has ended.
    fn check_harmless(&self, copy: &Copy, own_rules: &[String], has_succeeded: bool) {
        let Copy { source, before, after, .. } = copy;
        for (key, it) in after.versions().filter(|it| !it.1.is_marker) {
            assert!(before.has(key, it) || source.has(key, it), "{key:?} got {}, which the last backup lacks", it.name);
        }
        for (key, it) in before.versions().filter(|(key, it)| it.is_current && after.value(key) != Some(&it.name)) {
            // An interrupted restore may have left an old version on top.
            let is_resumed = it.writer == Writer::Restore && source.has(key, it) && after.has(key, it);
            assert!(self.may_replace(it) || is_resumed, "{key:?} has lost its value {}, which no flag allows", it.name);
            let is_named = source.value(key).is_some() || self.deleted.iter().chain(&self.passing).any(|it| it == key);
            let is_pruned = self.may_be_standby && it.writer != Writer::Client;
            assert!(
                is_named || is_pruned || is_resumed || (self.base.is_some() && self.has("--delete-unlisted")),
                "{key:?} has lost its value, though the chain has neither a value nor a delete"
            );
        }
        for (key, it) in copy.gone() {
            let is_pruned = self.may_be_standby && it.writer != Writer::Client && !source.has(key, it);
            let is_under_way = !has_succeeded && source.has(key, it) && it.writer == Writer::Restore;
            assert!(is_pruned || is_under_way || copy.may_drop(key, it), "{} of {key:?} is destroyed", it.name);
        }
        for prefix in copy.rule_prefixes().into_iter().filter(|it| !self.has_rules || own_rules.contains(it)) {
            let is_new = self.base.as_ref().is_none_or(|base| base.rules.get(prefix) != source.rules.get(prefix));
            let may_come = self.has_rules && is_new && !before.rules.contains_key(prefix);
            assert!(
                may_come || before.rules.get(prefix) == after.rules.get(prefix),
                "the site's own rule of {prefix:?} is changed"
            );
        }
        for (key, it) in copy.shortened() {
            let is_own =
                it.writer == Writer::Client && !source.has(key, it) && !(it.is_current && it.date == GIVEN_DATE);
            assert!(!is_own, "the site's own {} of {key:?} will go sooner", it.name);
        }
    }

    /// This holds after exit 0. `free_rules` need not follow the backup's.
    fn check_complete(&self, copy: &Copy, free_rules: &[String]) {
        let Copy { source, before, after, .. } = copy;
        for key in copy.keys() {
            // Changes don't undo what was done at the standby to a key that they don't name.
            let is_due = self
                .base
                .as_ref()
                .is_none_or(|base| base.value(key) != source.value(key) || base.value(key) == before.value(key));
            let is_forced = |it: &Version| self.base.is_some() && it.writer == Writer::Restore;
            let stays = self.has("--keep-existing") && before.current(key).is_some_and(|it| !is_forced(it));
            if is_due && !stays && (source.value(key).is_some() || self.deleted.iter().any(|it| it == key)) {
                assert_eq!(after.value(key), source.value(key), "exit 0, but the value of {key:?} differs");
            }
            let value = after.value(key);
            assert!(
                value.is_none() || value == before.value(key) || value == source.value(key),
                "exit 0, but an old version of {key:?} is current"
            );
            if !(self.has("--partial") || (self.has("--keep-existing") && before.value(key).is_some())) {
                for it in
                    source.history(key).iter().filter(|it| !self.base.as_ref().is_some_and(|base| base.has(key, it)))
                {
                    assert!(after.has(key, it), "exit 0, but {key:?} lacks {}", it.name);
                }
            }
            let added = source.history(key).iter().filter(|it| after.has(key, it) && !before.has(key, it));
            assert!(is_in_order(added, after.history(key)), "the versions of {key:?} are out of order");
            for it in after.history(key).iter().filter(|it| it.writer == Writer::Restore && !source.has(key, it)) {
                let is_spared = it.is_current
                    || it.is_marker
                    || (!source.keys.contains_key(key) && self.longer.iter().any(|it| key.starts_with(it)));
                assert!(!self.is_standby || is_spared, "exit 0, but the standby keeps {} of {key:?}", it.name);
            }
        }
        if self.has_rules && !self.has("--partial") && !self.has("--keep-existing") {
            for (prefix, rule) in source.rules.iter().filter(|(prefix, _)| !free_rules.contains(prefix)) {
                assert_eq!(after.rules.get(prefix), Some(rule), "exit 0, but the rule of {prefix:?} differs");
            }
            for (key, it) in source.versions().filter(|(key, it)| after.has(key, it) && self.base.is_some()) {
                assert!(
                    after.life(key, it) >= source.life(key, it),
                    "exit 0, but {} of {key:?} will go sooner than at the source",
                    it.name
                );
            }
        }
    }
}
