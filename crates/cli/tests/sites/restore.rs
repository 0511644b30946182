//! Restores from the shelf, with any flags, and judges that by docs/backup.md.

use crate::{
    bucket::VERSIONING,
    clients::{GIVEN_DATE, KEYS},
    contents::{Contents, Version},
    copy::{Offers, keys_of},
    site::Fault,
    world::World,
};
use rand::RngExt;
use std::collections::BTreeMap;

/// For each prefix of a site, the backups that it may have noted: the last that was restored, and those that failed since.
pub type Notes = BTreeMap<String, Vec<Option<usize>>>;

/// A restore that leaves its prefix open to writes, and so may be among other keys.
struct Restore<'a> {
    flags: &'a str,
    prefix: &'a str,
    /// Under the names that its keys get at the site.
    source: &'a Contents,
    /// What the backup before stands for, if only changes are given.
    base: Option<&'a Contents>,
    /// Keys whose deletes the chain may have.
    deleted: Vec<String>,
    before: &'a Contents,
    after: &'a Contents,
    offers: &'a Offers,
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
        let is_standby = self.is_orderly || self.chance(if self.sites[site].is_copy(into) { 0.85 } else { 0.25 });
        let mut flags = match is_standby {
            _ if self.is_orderly => "--standby".into(),
            true => format!("--standby {}", self.pick(&["", "", "--overwrite", "--overwrite --yes"])),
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
        let line = |flags: &str| format!("restore {options} {flags} {pipe} {paths}");

        let views = Vec::from_iter(chain.iter().map(|&place| self.shelf[place].contents.select(prefix, into)));
        let has_rules = options.is_empty() && saved.is_empty();
        let source = if has_rules { self.shelf[last].contents.clone() } else { views[chain.len() - 1].clone() };
        let target = &mut self.sites[site];
        target.offer(into, &source);
        target.offers.give_up(views.iter().flat_map(Contents::versions));
        if flags.contains("--yes") {
            target.offers.give_up(target.contents.versions());
        } else if is_standby && flags.contains("--overwrite") {
            let is_saved = |it: &(&str, &Version)| {
                self.shelf.iter().flat_map(|it| it.contents.versions()).any(|saved| saved.1.name == it.1.name)
            };
            target.offers.give_up(target.contents.versions().filter(is_saved));
        }
        self.last_copy = [source.clone(), target.contents.clone()];
        self.notes[site].insert(into.into(), [noted.clone(), vec![Some(last)]].concat());

        let mut fault = self.fault(40);
        if matches!(fault, Fault::KilledAfter(_)) && !self.is_orderly && self.chance(0.4) {
            return self.restore_beside_puts(site, into, &line(&flags), fault);
        }
        let ran = loop {
            let ran = self.command(site, &line(&flags), fault);
            let is_cut_short = std::mem::replace(&mut fault, Fault::None) != Fault::None;
            if !ran.ok && ran.err.contains("--delete-unlisted") && !flags.contains("--delete-unlisted") {
                flags += " --delete-unlisted";
            } else if ran.ok || !is_cut_short || (!self.is_orderly && self.chance(0.3)) {
                break ran;
            }
        };
        assert!(ran.ok || !self.is_orderly, "the restore has failed without cause");
        let target = &mut self.sites[site];
        let (before, after) = (&target.observe(), &target.contents);
        let follows = skipped == 0 || noted.iter().flatten().any(|it| chain[skipped - 1..].contains(it));
        assert!(follows || (!ran.ok && before == after), "it took changes that don't follow the last restore");
        if is_standby {
            target.offers.check(before, after);
        } else {
            let deleted = chain.iter().flat_map(|&it| &self.shelf[it].deleted);
            let restore = Restore {
                flags: &flags,
                prefix: into,
                source: &source,
                base: skipped.checked_sub(1).map(|place| &views[place]),
                deleted: (deleted.filter_map(|key| Some(into.to_owned() + key.strip_prefix(prefix)?)))
                    .chain(views.iter().flat_map(|it| it.keys.keys().cloned()))
                    .collect(),
                before,
                after,
                offers: &target.offers,
            };
            restore.check_harmless();
            if self.shelf.iter().all(|saved| saved.contents.rules != before.rules) {
                restore.check_own_rules();
            }
            if ran.ok {
                restore.check_complete();
            }
        }
        if ran.ok {
            assert_eq!(target.is_copy(into), is_standby, "exit 0, but its lock is wrong");
            if is_standby || (skipped == 0 && *before == Contents::default()) {
                let after = if has_rules { after.clone() } else { after.select(into, into) };
                assert_eq!(after.timeless(), source.timeless(), "exit 0, but it differs from the backup");
                assert!(!self.is_orderly || after == source, "its versions were replaced at other times");
            }
            target.offers.settle(into, &target.contents);
            self.notes[site].insert(into.into(), vec![Some(last)]);
        }
    }

    /// The standby takes over, as planned, and the first site becomes its standby.
    pub fn take_over(&mut self) {
        self.back_up();
        self.restore();
        self.promote(1 - self.first);
        self.move_clients();
        self.notes = Default::default();
    }

    /// Clients put some keys while the restore waits at its `fault`.
    fn restore_beside_puts(&mut self, site: usize, into: &str, line: &str, fault: Fault) {
        self.note(site, format!("oncekv {line} # Waits for three puts, where it would be {fault:?}"));
        let mut running = self.sites[site].spawn(line, fault);
        running.until_ended_or_cut_off();
        self.sites[site].observe();
        let mut keys = [(); 3].map(|()| self.pick(&KEYS)).to_vec();
        keys.iter().for_each(|key| self.put(site, key));
        keys.retain(|key| !self.sites[site].is_copy(key));
        self.note_outcome(&running.spare());
        let target = &mut self.sites[site];
        self.last_copy[1] = target.observe();
        let (before, after) = (&self.last_copy[1], &target.contents);
        target.offers.add(into, before);
        if line.contains("--yes") {
            return target.offers.give_up(before.versions());
        }
        for (key, it) in keys.into_iter().map(|key| (key, before.current(key).unwrap())) {
            let may_replace = line.contains("--overwrite") && !line.contains("--standby");
            assert!(may_replace || after.value(key) == Some(&it.name), "{key:?} has lost a new value");
            assert!(
                after.has(key, it) || !(before.keeps_versions(key) && after.keeps_versions(key)),
                "{key:?} has lost a new version"
            );
        }
    }
}

impl Restore<'_> {
    fn has(&self, flag: &str) -> bool {
        self.flags.contains(flag)
    }

    /// This holds however the command has ended.
    fn check_harmless(&self) {
        let Self { source, before, after, offers, .. } = self;
        // Such a key got only a value or a delete, as from a client.
        for key in keys_of([before, after]).into_iter().filter(|key| !offers.explain(key, before, after)) {
            assert!(key.starts_with(self.prefix), "{key:?} has changed, outside the prefix");
            assert!(self.has("--overwrite") || before.current(key).is_none(), "{key:?} has lost its value");
            match after.current(key) {
                Some(it) => assert!(
                    source.current(key).is_some_and(|saved| (&saved.payload, &saved.date) == (&it.payload, &it.date)),
                    "{key:?} got {}, which is not the backup's value",
                    it.name
                ),
                None => assert!(
                    source.current(key).is_none()
                        && (self.deleted.iter().any(|it| it == key) || self.has("--delete-unlisted")),
                    "{key:?} has lost its value, though the chain has no delete"
                ),
            }
            let mut old = before.history(key).iter();
            let mut kept = after.history(key).iter().filter(|it| !it.is_current() && !it.is_marker);
            assert!(kept.all(|it| old.any(|old| old.etag == it.etag)), "two histories of {key:?} are merged");
            for it in before.history(key).iter().filter(|it| !after.has(key, it)) {
                let is_dropped = it.is_current() && !(before.keeps_versions(key) && after.keeps_versions(key));
                let is_replaced = it.id.starts_with("null") && after.of_bucket(key, VERSIONING) == Some("Suspended");
                assert!(
                    is_dropped || (is_replaced && (it.is_marker || self.has("--overwrite"))),
                    "{} of {key:?} is destroyed",
                    it.name
                );
            }
        }
        for (key, it) in after.versions().filter(|(key, it)| before.history(key).contains(it)) {
            // A rule of expiry goes by dates here, and the model can't tell which it spares.
            let may_go = offers.is_expendable(key, it) || (it.is_current() && it.date == GIVEN_DATE);
            assert!(may_go || after.life(key, it) >= before.life(key, it), "{} of {key:?} will go sooner", it.name);
        }
    }

    /// For a site whose rules are not just those of a backup.
    fn check_own_rules(&self) {
        for (prefix, rule) in &self.before.rules {
            assert_eq!(self.after.rules.get(prefix), Some(rule), "the site's own rule of {prefix:?} has changed");
        }
    }

    /// This holds after exit 0.
    fn check_complete(&self) {
        let Self { source, base, before, after, .. } = self;
        for (key, history) in &source.keys {
            // Changes don't undo what was done to a key that they don't name.
            let is_due = base.is_none_or(|base| base.value(key) != source.value(key));
            let stays = self.has("--keep-existing") && before.current(key).is_some();
            // One with only kept versions has neither a value nor a delete.
            if is_due && !stays && (history[0].is_current() || history[0].is_marker) {
                assert_eq!(after.value(key), source.value(key), "exit 0, but the value of {key:?} differs");
            }
            let is_new = |it: &&Version| !base.is_some_and(|base| base.has(key, it));
            for it in source.history(key).iter().filter(is_new) {
                let is_accepted = self.has("--partial") || self.has("--keep-existing");
                assert!(is_accepted || after.has(key, it), "exit 0, but {key:?} lacks {}", it.name);
            }
        }
        if base.is_none() && !self.has("--partial") && !self.has("--keep-existing") {
            for (prefix, rule) in source.rules.iter().filter(|it| !before.rules.contains_key(it.0)) {
                assert_eq!(after.rules.get(prefix), Some(rule), "exit 0, but the rule of {prefix:?} differs");
            }
        }
    }
}
