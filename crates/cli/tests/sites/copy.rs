//! What restores and mirrors both promise, however they end.

use crate::contents::{Contents, Version};
use std::collections::BTreeSet;

/// The marker that an interrupted restore may leave.
pub const UNDER_WAY: &str = "v0.1";

pub struct Copy<'a> {
    /// Under the names that its keys get at the target.
    pub source: &'a Contents,
    pub before: &'a Contents,
    pub after: &'a Contents,
    /// The target's prefix.
    pub prefix: &'a str,
}

impl Copy<'_> {
    pub fn keys(&self) -> BTreeSet<&str> {
        let all = [self.source, self.before, self.after].into_iter().flat_map(|it| it.keys.keys());
        all.map(String::as_str).filter(|key| key.starts_with(self.prefix)).collect()
    }

    pub fn rule_prefixes(&self) -> BTreeSet<&String> {
        [self.source, self.before, self.after].into_iter().flat_map(|it| it.rules.keys()).collect()
    }

    /// The versions that the target had, and has no more.
    pub fn gone(&self) -> impl Iterator<Item = (&str, &Version)> {
        self.before.versions().filter(|(key, it)| !self.after.has(key, it) && it.name != UNDER_WAY)
    }

    /// Whether a version could go just by being replaced, since no rule would keep it.
    pub fn may_drop(&self, key: &str, version: &Version) -> bool {
        version.is_current && !(self.before.keeps_versions(key) && self.after.keeps_versions(key))
    }

    /// The versions that the target had, and whose lives the new rules cut short.
    pub fn shortened(&self) -> impl Iterator<Item = (&str, &Version)> {
        let old = self.after.versions().filter(|(key, it)| self.before.has(key, it) && !it.is_marker);
        old.filter(|(key, it)| self.after.life(key, it) < self.before.life(key, it))
            .filter(|(key, it)| it.is_current || !self.may_drop(key, self.before.find(key, it).unwrap()))
    }

    pub fn check(&self) {
        let Self { source, before, after, prefix } = self;
        for key in before.keys.keys().chain(after.keys.keys()).filter(|key| !key.starts_with(prefix)) {
            assert!(before.history(key) == after.history(key), "{key:?} has changed, outside the prefix");
        }
        for (key, version) in after.versions().filter(|it| it.1.name != UNDER_WAY) {
            let name = &version.name;
            let twins = after.history(key).iter().filter(|it| it.id == version.id);
            assert!(twins.count() == 1, "{key:?} has the id of {name} twice");
            let mut originals =
                before.history(key).iter().chain(source.history(key)).filter(|it| it.name == *name).peekable();
            let is_alike = |it: &Version| (&it.payload, &it.date) == (&version.payload, &version.date);
            assert!(
                version.is_marker || originals.peek().is_none() || originals.any(is_alike),
                "{name} of {key:?} is altered"
            );
        }
    }
}

pub fn is_in_order<'a>(some: impl IntoIterator<Item = &'a Version>, among: &[Version]) -> bool {
    let mut rest = among.iter();
    some.into_iter().all(|version| rest.any(|it| it.name == version.name))
}
