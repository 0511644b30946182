//! Keeps an owner from weakening an admin's history rule by way of a copy.
//!
//! No rule acts while a prefix is locked, so an owner's mirror follows its source whatever that keeps. But when an owner unlocks
//! it, each key keeps at least what it did by admins' rules, and what it did at the source. No unlock is refused for that.

use crate::locks::{Table, inherited, unlock};
use oncekv_types::{History, Key, PrefixRules, Rule, Rules, Space};
use std::collections::BTreeMap;

/// By the prefixes of their rules. One with no history is an exemption.
type Kept = BTreeMap<String, Option<History>>;

fn history(rules: &PrefixRules) -> Option<Option<History>> {
    rules.rule.map(|rule| rule.history)
}

fn replaced<'a>(table: &'a Table, prefix: &str) -> Option<&'a Kept> {
    table.get(prefix)?.copy.as_ref()?.admins_kept.as_ref()
}

fn unlocked(table: &Table, prefix: &str) -> Table {
    let mut table = table.clone();
    unlock(&mut table, prefix);
    table
}

/// What admins have set within the copy, or have accepted for it.
pub(crate) fn of_admins(table: &Table, prefix: &str) -> Kept {
    let within =
        unlocked(table, prefix).into_iter().filter(|(own, rules)| own.starts_with(prefix) && !rules.is_owner_s);
    let standing = within.filter_map(|(own, rules)| Some((own, history(&rules)?)));
    standing.chain(replaced(table, prefix).cloned().unwrap_or_default()).collect()
}

/// Once an owner has replaced the copy's rules, which had those of `admins`.
pub(crate) fn note_owner_s(table: &mut Table, prefix: &str, mut admins: Kept) {
    for (own, rules) in table.iter_mut().filter(|(own, _)| own.starts_with(prefix)) {
        rules.is_owner_s = rules.rule.is_some() && !admins.contains_key(own);
    }
    admins.retain(|own, kept| table.get(own).and_then(history) != Some(*kept));
    table.get_mut(prefix).and_then(|rules| rules.copy.as_mut()).expect("it is a copy").admins_kept = Some(admins);
}

/// The rules that it takes for no key to keep less, once the copy is unlocked, than it does by admins' rules, wider ones included.
pub(crate) fn lengthened(table: &Table, prefix: &str) -> BTreeMap<String, Rule> {
    if replaced(table, prefix).is_none() {
        return BTreeMap::new();
    }
    let admins = of_admins(table, prefix);
    let new = Table::from_iter(unlocked(table, prefix).into_iter().map(|(own, rules)| (own, rules.exported())));
    let record = |history| PrefixRules { rule: Some(Rule { history, expire: None }), ..PrefixRules::default() };
    let mut old = new.clone();
    old.retain(|own, _| !own.starts_with(prefix));
    old.extend(admins.iter().map(|(own, history)| (own.clone(), record(*history))));
    let old = Rules::from(old);
    let lengthen = |own: &String| {
        let least = old.rule(&Key::new(Space::User, own))?.history?;
        let rule = new.get(own).and_then(|rules| rules.rule).or_else(|| inherited(&new, own).rule).unwrap_or_default();
        // With no history, the versions that the source still has stay for good.
        let History { every_s, for_s } = rule.history.unwrap_or(History { for_s: None, ..least });
        let for_s = for_s.zip(least.for_s).map(|(own, least)| own.max(least));
        let history = Some(History { every_s: every_s.min(least.every_s), for_s });
        (history != rule.history).then(|| (own.clone(), Rule { history, ..rule }))
    };
    new.keys().filter(|own| own.starts_with(prefix)).chain(admins.keys()).filter_map(lengthen).collect()
}

/// Once the copy is unlocked. A rule that now stands in for one of the `admins` is theirs, and so is all that one has accepted.
pub(crate) fn hand_over(table: &mut Table, prefix: &str, admins: &Kept, is_accepted: bool) {
    for (replaced, _) in admins.iter().filter(|(_, kept)| kept.is_some()) {
        let has_rule = |start: &&str| table.get(*start).is_some_and(|rules| rules.rule.is_some());
        let nearest = (0..=replaced.len()).rev().filter_map(|end| replaced.get(..end)).find(has_rule);
        nearest.and_then(|own| table.get_mut(own)).into_iter().for_each(|rules| rules.is_owner_s = false);
    }
    table.iter_mut().filter(|(own, _)| is_accepted && own.starts_with(prefix)).for_each(|it| it.1.is_owner_s = false);
}
