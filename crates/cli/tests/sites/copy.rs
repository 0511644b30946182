//! What restores and mirrors both promise, however they end, and what a promotion does.

use crate::{
    contents::{Contents, Version},
    site::Fault,
    world::World,
};
use std::collections::BTreeSet;

/// What the commands since a site's last whole copy may have done, or left for a later one to install.
#[derive(Default)]
pub struct Offers {
    /// Each with the prefix that it is for.
    states: Vec<(String, Contents)>,
    /// The key and name of each version that a source has had, or an operator has given up.
    expendable: BTreeSet<(String, String)>,
}

impl Offers {
    pub fn add(&mut self, prefix: &str, state: &Contents) {
        self.states.push((prefix.into(), state.timeless()));
    }

    pub fn give_up<'a>(&mut self, versions: impl Iterator<Item = (&'a str, &'a Version)>) {
        self.expendable.extend(versions.map(|(key, it)| (key.into(), it.name.clone())));
    }

    /// The prefix is now `state`, and so can't go back to any before.
    pub fn settle(&mut self, prefix: &str, state: &Contents) {
        self.states.retain(|it| it.0 != prefix);
        self.expendable.retain(|it| !it.0.starts_with(prefix));
        self.add(prefix, state);
    }

    pub fn is_expendable(&self, key: &str, version: &Version) -> bool {
        version.is_marker || self.expendable.contains(&(key.into(), version.name.clone()))
    }

    /// Whether the key has a whole history, its own or one that was offered, and has lost nothing unasked.
    pub fn explain(&self, key: &str, before: &Contents, after: &Contents) -> bool {
        let history = after.timeless().keys.remove(key).unwrap_or_default();
        let is_offered = self.states.iter().any(|(prefix, it)| key.starts_with(prefix) && it.history(key) == history);
        let may_go = |it: &Version| after.has(key, it) || self.is_expendable(key, it);
        before.history(key) == after.history(key) || (is_offered && before.history(key).iter().all(may_go))
    }

    pub fn check(&self, before: &Contents, after: &Contents) {
        for key in keys_of([before, after]) {
            assert!(self.explain(key, before, after), "{key:?} has lost a version, or has a history of no source");
        }
    }
}

pub fn keys_of<const N: usize>(all: [&Contents; N]) -> BTreeSet<&str> {
    all.into_iter().flat_map(|it| it.keys.keys()).map(String::as_str).collect()
}

impl World {
    /// Promotes whatever is a copy at the site, which must then be a state that it was offered, or was in before.
    pub fn promote(&mut self, site: usize) {
        for prefix in self.sites[site].copies.clone() {
            let line = format!("mirror '{prefix}' --to {} --promote --yes", self.sites[site].cluster.endpoint());
            let fault = self.fault(12);
            let is_done = self.command(site, &line, fault).ok;
            let before = self.sites[site].observe();
            if !is_done && self.sites[site].copies.contains(&prefix) {
                assert!(self.command(site, &line, Fault::None).ok, "the promotion failed");
                self.sites[site].observe();
            }
            let (only_mirrors, site) = (self.only_mirrors(), &mut self.sites[site]);
            assert!(!site.copies.contains(&prefix), "it is still a copy");
            site.offers.check(&before, &site.contents);
            let held = |state: &Contents| {
                let mut state = state.within(&prefix).timeless();
                // A restore may leave a site its own rules, and a promotion sets on the prefix what that inherits.
                state.rules.retain(|name, _| only_mirrors && (prefix.is_empty() || *name != prefix));
                state
            };
            let is_whole = site.offers.states.iter().any(|it| it.0 == prefix && held(&it.1) == held(&site.contents));
            assert!(is_whole, "the promotion gives a state that no source has had");
            site.offers.settle(&prefix, &site.contents);
        }
    }
}
