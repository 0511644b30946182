//! Fills the shelf. Each backup must stand for one moment, and its chain must restore just that into an empty cluster.

use crate::{
    contents::Contents,
    harness::Ran,
    site::{Fault, Site},
    world::World,
};
use rand::RngExt;
use std::collections::BTreeSet;

pub struct Backup {
    pub path: String,
    pub prefix: &'static str,
    /// The places on the shelf of a full backup and its later ones, up to this.
    pub chain: Vec<usize>,
    /// What its site held.
    pub contents: Contents,
    /// The keys that had ever lost their values there.
    pub deleted: BTreeSet<String>,
}

impl World {
    /// Mostly the newest.
    pub fn pick_backup(&mut self) -> Option<usize> {
        let newest = self.shelf.len().checked_sub(1)?;
        Some(if self.is_orderly || self.chance(0.75) { newest } else { self.random.random_range(0..=newest) })
    }

    pub fn paths(&self, chain: &[usize]) -> String {
        chain.iter().map(|&place| self.shelf[place].path.as_str()).collect::<Vec<_>>().join(" ")
    }

    pub fn back_up(&mut self) {
        let (site, place) = (self.first, self.shelf.len());
        let (prefix, mut chain, since) = match self.pick_backup().filter(|_| self.is_orderly || self.chance(0.85)) {
            Some(it) => {
                (self.shelf[it].prefix, self.shelf[it].chain.clone(), format!("--since {}", self.shelf[it].path))
            }
            None => (if !self.is_orderly && self.chance(0.15) { "a/" } else { "" }, Vec::new(), String::new()),
        };
        chain.push(place);
        let (options, ending) = self.pick(&[
            ("", ".tar"),
            ("", ".tar.zst"),
            (">", ".piped"),
            ("--part-size 1KB --jobs 1", "/"),
            ("--compress none", "/"),
        ]);
        let path = format!("{}/{place}{ending}", self.folder.path().display());
        let line = format!("backup '{prefix}' {since} {options} {path}");
        let mut moments = vec![self.sites[site].contents.clone()];
        let ran = match self.fault(if ending == "/" { 14 } else { 6 }) {
            fault @ Fault::KilledAfter(_) => {
                let ran = self.command(site, &line, fault);
                self.write_thrice(&mut moments);
                if ran.ok || self.sites[site].cluster.run(&format!("check-backup {path}")).ok {
                    Ran { ok: true, ..ran }
                } else {
                    self.command(site, &line, Fault::None)
                }
            }
            Fault::AnswerLostAfter(count) if ending != ".piped" => {
                self.note(site, format!("oncekv {line} # Waits after {count} requests, for three writes"));
                let mut running = self.sites[site].spawn(&line, Fault::KilledAfter(count));
                running.until_ended_or_cut_off();
                self.write_thrice(&mut moments);
                running.spare()
            }
            fault => self.command(site, &line, fault),
        };
        assert!(ran.ok, "the backup failed: {}", ran.err);
        self.assert_unchanged(site);
        self.shelf.push(Backup {
            path,
            prefix,
            chain,
            contents: Contents::default(),
            deleted: self.sites[site].deleted.clone(),
        });
        if !prefix.is_empty() {
            moments.iter_mut().for_each(|moment| *moment = moment.select(prefix, prefix));
        }
        let is_tried = moments.len() > 1 || self.chance(0.3);
        self.shelf[place].contents = if is_tried { self.moment_of(place, moments) } else { moments.remove(0) };
    }

    fn write_thrice(&mut self, moments: &mut Vec<Contents>) {
        for _ in 0..3 {
            if self.chance(0.15) {
                self.change_rule(self.first)
            } else {
                self.write(self.first)
            }
            moments.push(self.sites[self.first].contents.clone());
        }
    }

    fn moment_of(&mut self, place: usize, moments: Vec<Contents>) -> Contents {
        let (chain, empty) = (&self.shelf[place].chain, Site::start("empty"));
        for command in ["check-backup", "restore"] {
            let ran = empty.run(&format!("{command} {}", self.paths(chain)), Fault::None);
            assert!(ran.ok, "{command} of the chain failed, at an empty cluster: {}", ran.err);
        }
        let restored = Contents::read(empty.cluster.node(1));
        moments
            .into_iter()
            .rfind(|it| it.timeless() == restored.timeless())
            .unwrap_or_else(|| panic!("the chain restores what its site never held:\n{restored}"))
    }
}
