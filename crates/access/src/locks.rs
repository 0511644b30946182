//! Locks a prefix as a copy, gives it its source's rules, and unlocks it. The caller must own the prefix.
//!
//! Invariant: only these calls change the rules within a copy. Once it is unlocked, its keys have the rules that they had at the
//! source, whatever shorter prefixes say here, and every later rule has a greater serial than any of its values.

use crate::{
    Access, AccessError, Grant, Records, Role,
    barrier::{ask_ranges, pass_ranges},
    histories,
    rules::{MAX_TABLE_BYTES, table_bytes},
};
use futures_util::future::BoxFuture;
use oncekv_service::{Answer, Request, Response, Service};
use oncekv_types::{CopyLock, Error, Expire, Key, PrefixRules, Rule, Space, Span};
use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc};

pub(crate) type Table = Records<PrefixRules>;

const MAX_SOURCE_BYTES: usize = 512;
/// So that no source's floor can make a serial overflow.
const MAX_OFFSET: u64 = u64::MAX / 2;

/// The rules of one prefix, as they travel between sites.
#[derive(Debug, PartialEq)]
pub struct CopiedRules {
    /// Of the prefix itself and of longer ones.
    pub within: Table,
    /// `None` if the source has no rules, as in an import. The prefix then inherits from the site that has it.
    pub inherited: Option<PrefixRules>,
    /// No rule or value has had a greater serial.
    pub serial_floor: u64,
}

/// A prefix's lock, and a prefix within it whose history an owner's unlock would lengthen.
pub type Locked = (CopyLock, Option<String>);

impl Access {
    /// As of now, with the prefix's lock if it is a copy.
    pub async fn rules_to_copy(&self, prefix: &str) -> Result<(CopiedRules, Option<Locked>), Error> {
        let own = self.all_rules().await?;
        // Its serial comes later, and so is no less than theirs.
        let serial_floor = self.rules.serial().await? + serial_offset(&own) + 1;
        let lock = own.get(prefix).and_then(|rules| rules.copy.clone());
        let lock = lock.map(|lock| (lock, histories::lengthened(&own, prefix).into_keys().next()));
        Ok((copied(exported(own), prefix, serial_floor), lock))
    }

    /// The copies that share keys with the prefix, and a number that rises whenever any copy ends.
    ///
    /// Backups are wanted just when the system range is down. The prefix's own ranges then answer: each has noted a copy's lock
    /// before it took any of its rows, so the latest of their leaders' rules has every copy that a cut can have met.
    pub async fn copies_overlapping(&self, prefix: &str) -> Result<(Vec<String>, u64), Error> {
        let (mut prefixes, offset) = match self.rules.all().await {
            Ok(table) => (Vec::from_iter(copies(&table).into_keys()), serial_offset(&table)),
            Err(_) => {
                let answers = ask_ranges(&*self.service, Span::prefix(Key::new(Space::User, prefix)), Request::Copies);
                let answers = answers.await.map_err(|_| Error::Unavailable)?.into_iter();
                let known = answers.filter_map(|it| if let Response::Copies(known) = it { Some(known) } else { None });
                let latest = known.max_by_key(|known| known.serial).ok_or(Error::Unavailable)?;
                (latest.prefixes, latest.serial_offset)
            }
        };
        prefixes.retain(|other| other.starts_with(prefix) || prefix.starts_with(other));
        Ok((prefixes, offset))
    }

    /// Returns once every write that a client has sent there is decided, and no later one can apply.
    pub async fn lock_copy(
        &self,
        through: &dyn Service,
        grant: &Grant,
        prefix: &str,
        source: &str,
        switch_eras: Option<u64>,
    ) -> Result<(), AccessError> {
        if source.len() > MAX_SOURCE_BYTES {
            return Err(AccessError::Invalid("the name of a copy's source is at most 512 bytes"));
        }
        let lock = |table: &mut Table| {
            let overlaps = |other: &String| other != prefix && (other.starts_with(prefix) || prefix.starts_with(other));
            if copies(table).keys().any(overlaps) {
                return Err(AccessError::OverlapsCopy);
            }
            let lock = table.entry(prefix.into()).or_default().copy.get_or_insert_default();
            (lock.source, lock.switch_eras) = (source.into(), switch_eras);
            Ok(())
        };
        self.write_table(through, |table| within_share(grant, table, lock)).await?;
        self.spread_rules(prefix).await?;
        // A write may have been proposed behind the note, before that was applied.
        Ok(pass_ranges(&*self.service, Span::prefix(Key::new(Space::User, prefix)), Request::FenceMirrors).await?)
    }

    /// Leaders need not hear of it, as they carry out no rule there until it is unlocked.
    pub async fn copy_rules(
        &self,
        through: &dyn Service,
        grant: &Grant,
        prefix: &str,
        rules: &CopiedRules,
    ) -> Result<(), AccessError> {
        let is_valid = |(own, rules): (&String, &PrefixRules)| own.starts_with(prefix) && rules.is_valid();
        if !rules.within.iter().all(is_valid) || !rules.inherited.iter().all(PrefixRules::is_valid) {
            return Err(AccessError::Invalid("a rule is malformed, or lies outside the prefix"));
        }
        let offset = rules.serial_floor.saturating_sub(self.rules.serial().await?).min(MAX_OFFSET);
        let edit = |table: &mut Table| {
            let admins = grant.require(Role::Admin).is_err().then(|| histories::of_admins(table, prefix));
            replace(table, prefix, rules, offset)?;
            admins.into_iter().for_each(|admins| histories::note_owner_s(table, prefix, admins));
            Ok(())
        };
        self.write_table(through, |table| within_share(grant, table, edit)).await
    }

    /// Returns once every leader takes writes there, under the source's rules, and with no less history than admins have asked for.
    pub async fn unlock_copy(&self, through: &dyn Service, grant: &Grant, prefix: &str) -> Result<(), AccessError> {
        let unlock = |table: &mut Table| {
            if !copies(table).contains_key(prefix) {
                return Ok(());
            }
            let (is_admin, lengthened) = (grant.require(Role::Admin).is_ok(), histories::lengthened(table, prefix));
            table.entry(String::new()).or_default().serial_offset = NonZeroU64::new(serial_offset(table) + 1);
            let (admins, theirs) = (histories::of_admins(table, prefix), unlock(table, prefix));
            for (own, rule) in lengthened.into_iter().filter(|_| !is_admin) {
                table.entry(own).or_default().set_rule(Some(rule));
            }
            histories::hand_over(table, prefix, &admins, is_admin);
            let Some(theirs) = theirs else { return Ok(()) };
            inherited(table, prefix).check_bucket_against(&theirs).map_err(AccessError::BucketDiffers)
        };
        self.write_table(through, unlock).await?;
        self.spread_rules(prefix).await
    }

    /// The source of each copy, by its prefix, as this node last heard. It needs no system range.
    pub fn known_copies(&self) -> BTreeMap<String, String> {
        let prefixes = self.rules.cached_names(|rules| rules.copy.is_some());
        prefixes
            .into_iter()
            .filter_map(|prefix| Some((prefix.clone(), self.rules.cached(&prefix)?.copy?.source)))
            .collect()
    }

    /// The store, for a change of another table that a lock on this name must stop. It looks for one between that table's read and
    /// its conditional write. So whoever locks a prefix must then write that table.
    pub fn unless_in_copy(&self, through: Arc<dyn Service>, name: &str) -> Arc<dyn Service> {
        Arc::new(UnlessInCopy { access: self.clone(), through, name: name.into() })
    }

    /// For an early refusal, or a change that no copy carries. It may miss a lock that this node has not heard of.
    pub async fn refuse_in_copy(&self, name: &str) -> Result<(), Error> {
        let is_in = |copies: BTreeMap<String, String>| copies.keys().any(|prefix| name.starts_with(prefix));
        match is_in(self.known_copies()) && is_in(copies(&self.all_rules().await?)) {
            true => Err(Error::IsCopy),
            false => Ok(()),
        }
    }
}

#[derive(Clone)]
struct UnlessInCopy {
    access: Access,
    through: Arc<dyn Service>,
    name: String,
}

impl Service for UnlessInCopy {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        let Self { access, through, name } = self.clone();
        Box::pin(async move {
            access.rules.refresh().await?;
            access.refuse_in_copy(&name).await?;
            through.call(request).await
        })
    }
}

/// Owners must leave room for each other, and the last quarter for admins and for versioning.
pub(crate) fn within_share(
    grant: &Grant,
    table: &mut Table,
    edit: impl Fn(&mut Table) -> Result<(), AccessError>,
) -> Result<(), AccessError> {
    let before = table.clone();
    edit(table)?;
    let own = table.iter().filter(|(prefix, _)| prefix.starts_with(&grant.prefix));
    let [own_bytes, bytes] =
        [&own.map(|(prefix, rules)| (prefix.clone(), rules.clone())).collect(), &*table].map(table_bytes);
    let has_share = bytes <= MAX_TABLE_BYTES / 4 * 3 && grant.has_share(own_bytes, bytes, MAX_TABLE_BYTES);
    let has_grown = || bytes > table_bytes(&before) && named_bytes(table) > named_bytes(&before);
    let fits = has_share || !has_grown() || grant.require(Role::Admin).is_ok();
    fits.then_some(()).ok_or(AccessError::Invalid(
        "this key's rules would leave too little of the cluster's 2 MiB for others; remove some, or use an admin key",
    ))
}

/// Without the lifecycles' times and flags, so that an owner can always lengthen an expiry, or turn it off.
fn named_bytes(table: &Table) -> usize {
    let mut table = table.clone();
    for rule in table.values_mut().filter_map(|rules| rules.bucket.as_mut()).flat_map(|bucket| &mut bucket.lifecycle) {
        let oncekv_types::Lifecycle { id, prefix, .. } = std::mem::take(rule);
        *rule = oncekv_types::Lifecycle { id, prefix, ..Default::default() };
    }
    table_bytes(&table)
}

/// The source of each, by its prefix.
pub fn copies(table: &Table) -> BTreeMap<String, String> {
    table.iter().filter_map(|(prefix, rules)| Some((prefix.clone(), rules.copy.as_ref()?.source.clone()))).collect()
}

/// The records that lie within a copy.
pub(crate) fn locked(table: &Table) -> Table {
    let copies = copies(table);
    let is_locked =
        |own: &String| copies.range::<String, _>(..=own).next_back().is_some_and(|it| own.starts_with(it.0));
    table.iter().filter(|(own, _)| is_locked(own)).map(|(own, rules)| (own.clone(), rules.clone())).collect()
}

/// As they would be once every copy is promoted.
fn exported(mut table: Table) -> Table {
    copies(&table).keys().for_each(|prefix| _ = unlock(&mut table, prefix));
    let table = table.into_iter().map(|(prefix, rules)| (prefix, rules.exported()));
    table.filter(|(_, rules)| *rules != PrefixRules::default()).collect()
}

pub(crate) fn serial_offset(table: &Table) -> u64 {
    table.get("").and_then(|rules| rules.serial_offset).map_or(0, u64::from)
}

/// Of an [exported] table.
fn copied(mut table: Table, prefix: &str, serial_floor: u64) -> CopiedRules {
    let mut inherited = inherited(&table, prefix);
    if let Some(own) = table.get_mut(prefix).filter(|own| own.is_inherited) {
        inherited.rule = own.rule;
        own.set_rule(None);
    }
    table.retain(|own, rules| own.starts_with(prefix) && *rules != PrefixRules::default());
    CopiedRules { within: table, inherited: Some(inherited), serial_floor }
}

fn replace(table: &mut Table, prefix: &str, rules: &CopiedRules, offset: u64) -> Result<(), AccessError> {
    let lock = table.get(prefix).and_then(|rules| rules.copy.clone()).ok_or(AccessError::NotACopy)?;
    let offset = offset.max(serial_offset(table));
    table.retain(|own, _| !own.starts_with(prefix));
    table.extend(rules.within.iter().map(|(own, rules)| (own.clone(), rules.clone().exported())));
    let inherited = rules.inherited.clone().map(|theirs| theirs.exported().into());
    table.entry(prefix.into()).or_default().copy = Some(CopyLock { inherited, admins_kept: None, ..lock });
    table.entry(String::new()).or_default().serial_offset = NonZeroU64::new(offset);
    Ok(())
}

/// Gives what the prefix inherited at its source. If this site's shorter prefixes have another rule, that is set on the prefix.
pub(crate) fn unlock(table: &mut Table, prefix: &str) -> Option<PrefixRules> {
    let here = inherited(table, prefix).rule.unwrap_or_default();
    let own = table.get_mut(prefix)?;
    let CopyLock { inherited, admins_kept, .. } = own.copy.take()?;
    let theirs = *inherited?;
    if own.rule.is_none() && theirs.rule.unwrap_or_default() != here {
        (own.rule, own.is_inherited) = (Some(theirs.rule.unwrap_or_default()), true);
        own.is_owner_s = admins_kept.is_some_and(|kept| !kept.contains_key(prefix));
    }
    Some(theirs)
}

/// A promotion may have set a rule only to keep the source's date of an expiry. If it had the times of this site's shorter prefixes
/// `before` a change, it gets their new ones. And as theirs would, it spares a bucket that has just been versioned.
pub(crate) fn follow_shorter_prefixes(before: &Table, table: &mut Table) {
    let times = |rule: Rule| (rule.history, rule.expire.map(|it| it.after_s));
    let locked = locked(before);
    for (prefix, old) in before.iter().filter(|(prefix, old)| old.is_inherited && !locked.contains_key(*prefix)) {
        let [was, now] = [before, &*table].map(|table| inherited(table, prefix));
        let Some(own) = table.get_mut(prefix).filter(|own| own.is_inherited) else { continue };
        let [rule, wider, new] = [old.clone().exported().rule, was.rule, now.rule].map(Option::unwrap_or_default);
        if wider != new && times(rule) == times(wider) {
            match rule.expire.zip(new.expire) {
                Some((since, Expire { after_s, .. })) => {
                    own.rule = Some(Rule { expire: Some(Expire { after_s, ..since }), ..new })
                }
                None => own.set_rule(None),
            }
        } else if now.is_versioned() && !was.is_versioned() {
            own.rule.iter_mut().flat_map(|rule| &mut rule.history).for_each(|history| history.for_s = None);
        }
    }
}

/// What shorter prefixes say of this one's keys. The rule has the same effect if it is set on the prefix itself.
pub(crate) fn inherited(table: &Table, prefix: &str) -> PrefixRules {
    let (mut inherited, mut is_versioned) = (PrefixRules::default(), false);
    let ends = (0..=prefix.len()).rev().filter(|&end| prefix.is_char_boundary(end));
    for (end, rules) in ends.filter_map(|end| Some((end, table.get(&prefix[..end])?))) {
        if end < prefix.len() {
            let mut rule = rules.rule;
            // A rule takes no versions of a versioned bucket that lies within its prefix.
            rule.iter_mut().flat_map(|rule| &mut rule.history).filter(|_| is_versioned).for_each(|it| it.for_s = None);
            let (mut bucket, rest) = (rules.bucket.clone(), &prefix[end..]);
            for bucket in bucket.iter_mut() {
                bucket.lifecycle.retain(|it| it.prefix.starts_with(rest) || rest.starts_with(&it.prefix));
            }
            (inherited.rule, inherited.bucket) = (inherited.rule.or(rule), inherited.bucket.or(bucket));
        }
        is_versioned |= rules.is_versioned();
    }
    inherited
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{BucketRules, History, Rules, Versioning};

    /// Each prefix has one of six records, by the digits of the number.
    fn table(mut number: u32) -> Table {
        let mut record = |prefix: &str| {
            let (digit, is_bucket) = (number % 6, prefix == "b/");
            number /= 6;
            let history = (digit % 3 == 2).then_some(History { every_s: None, for_s: Some(1 + prefix.len() as u32) });
            let bucket = BucketRules { versioning: Some(Versioning::Enabled), ..BucketRules::default() };
            let (rule, bucket) = (Rule { history, expire: None }, (is_bucket && digit >= 3).then_some(bucket));
            (prefix.to_owned(), PrefixRules { rule: (digit % 3 > 0).then_some(rule), bucket, ..PrefixRules::default() })
        };
        exported(["", "b", "b/", "b/c"].map(&mut record).into())
    }

    fn with_rule(prefix: &str, rule: Rule) -> Table {
        [(prefix.to_owned(), PrefixRules { rule: Some(rule), ..PrefixRules::default() })].into()
    }

    fn switch(source: &Table, mut target: Table, prefix: &str) -> Table {
        target.entry(prefix.into()).or_default().copy = Some(CopyLock::default());
        replace(&mut target, prefix, &copied(exported(source.clone()), prefix, 0), 0).unwrap();
        unlock(&mut target, prefix);
        target
    }

    fn change(before: &Table, edit: impl Fn(&mut Table)) -> Table {
        let mut table = before.clone();
        edit(&mut table);
        follow_shorter_prefixes(before, &mut table);
        table
    }

    #[test]
    fn a_promoted_prefix_follows_a_wider_expiry_that_both_sites_had_and_keeps_its_source_s_date() {
        let expiry = |after_s, since| Rule { history: None, expire: Some(Expire::new(after_s, since)) };
        let rule = |table: Table| Rules::from(table).rule(&Key::new(Space::User, "b/a"));
        let west = switch(&with_rule("", expiry(5, 200)), with_rule("", expiry(5, 100)), "b/");
        let lengthened = change(&west, |table| table.extend(with_rule("", expiry(900, 100))));
        assert_eq!(rule(lengthened.clone()), Some(expiry(900, 200)));
        assert_eq!(rule(change(&west, |table| _ = table.remove(""))), None);
        let east = with_rule("", expiry(900, 200));
        assert_eq!(exported(switch(&lengthened, east.clone(), "b/")), east);

        let other = switch(&east, with_rule("", expiry(5, 100)), "b/");
        assert_eq!(rule(change(&other, |table| table.extend(with_rule("", expiry(1, 100))))), Some(expiry(900, 200)));
    }

    #[test]
    fn a_rule_that_a_promotion_has_set_spares_a_bucket_that_is_versioned_later_at_both_sites() {
        let east = with_rule("", Rule { history: Some(History { every_s: None, for_s: Some(2) }), expire: None });
        let end = |table: &Table| Rules::from(table.clone()).end_of_version_unix_ms(&Key::user("b/cd").unwrap(), 0, 0);
        let bucket = BucketRules { versioning: Some(Versioning::Enabled), ..BucketRules::default() };
        for prefix in ["b/", "b/c"] {
            let west = switch(&east, Table::new(), prefix);
            assert_eq!(end(&west), Some(2000));
            let west = change(&west, |table| table.entry("b/".into()).or_default().bucket = Some(bucket.clone()));
            assert_eq!([end(&west), end(&switch(&west, east.clone(), prefix))], [None; 2], "{prefix}");
        }
    }

    #[test]
    fn a_promoted_prefix_keeps_and_erases_as_its_source_does_whatever_shorter_prefixes_say() {
        let effects = |table: &Table, prefix: &str| {
            let rules = Rules::from(table.clone());
            let keys = ["b", "b/", "b/a", "b/c", "b/cd"].into_iter().filter(|key| key.starts_with(prefix));
            let keys = keys.map(|name| Key::new(Space::User, name));
            Vec::from_iter(keys.map(|key| (rules.keep(&key), rules.end_of_version_unix_ms(&key, 0, 0))))
        };
        for (source, prefix) in (0..6u32.pow(4)).flat_map(|it| ["", "b", "b/", "b/c"].map(|prefix| (table(it), prefix)))
        {
            let rules = copied(source.clone(), prefix, 0);
            for mut target in (0..6u32.pow(3)).step_by(7).map(table) {
                target.entry(prefix.into()).or_default().copy = Some(CopyLock::default());
                replace(&mut target, prefix, &rules, 0).unwrap();
                assert!(effects(&target, prefix).iter().all(|effect| *effect == (None, None)));
                let theirs = unlock(&mut target, prefix).unwrap();
                if inherited(&target, prefix).bucket == theirs.bucket {
                    assert_eq!(effects(&target, prefix), effects(&source, prefix), "{source:?} gave {target:?}");
                    let mut back = source.clone();
                    back.entry(prefix.into()).or_default().copy = Some(CopyLock::default());
                    replace(&mut back, prefix, &copied(exported(target), prefix, 0), 0).unwrap();
                    assert_eq!(exported(back), source, "after a switch there and back");
                }
            }
        }
    }
}
