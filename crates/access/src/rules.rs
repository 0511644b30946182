//! The cluster's rules for versions and expiry: reading and changing them, for both APIs. Leaders carry them out.

use crate::{
    Access, AccessError, Grant, REFRESH_INTERVAL, Records, Role, barrier::pass_ranges, copy::Table, locks, peers::Round,
};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{
    BucketRules, Change, Condition, Error, Expire, History, Item, Keep, Key, MAX_KEY_BYTES, NameHash, Outcome,
    PageSize, PrefixRules, RULES, ReceiptOptions, Rule, Rules, Scan, ScanEntry, Space, Span, Write,
};
use serde_json::value::RawValue;
use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::timeout;

/// Every node parses all of them at each change.
pub(crate) const MAX_TABLE_BYTES: usize = 2 << 20;

/// Only a wrong clock or an inherited date puts a value further ahead, and it may be under any prefix.
const FAR_AHEAD_MS: u64 = 10_000;

/// How long a new rule may look for that value under its own prefix.
const SCAN_FOR: Duration = Duration::from_secs(3);

const TOO_MUCH: AccessError = AccessError::Invalid("a cluster's rules may take 2 MiB in all");

/// For those in a backup.
pub fn parse_rules(text: &RawValue) -> Result<Records<PrefixRules>, AccessError> {
    if text.get().len() > MAX_TABLE_BYTES {
        return Err(TOO_MUCH);
    }
    let rules = serde_json::from_str(text.get()).ok().map(portable);
    rules.filter(|rules| rules.values().all(PrefixRules::is_valid)).ok_or(AccessError::Invalid("a rule is malformed"))
}

/// For a cluster whose values have no serials from this one.
fn portable(table: Records<PrefixRules>) -> Records<PrefixRules> {
    table.into_iter().map(|(prefix, rules)| (prefix, rules.portable())).collect()
}

/// Drops the empty records, and fails if the rest are past a limit.
fn tidy(table: &mut Records<PrefixRules>) -> Result<(), AccessError> {
    table.retain(|_, rules| *rules != PrefixRules::default());
    if table.keys().any(|prefix| prefix.len() > MAX_KEY_BYTES) {
        return Err(AccessError::Invalid("a prefix is at most 1,024 bytes"));
    }
    (table_bytes(table) <= MAX_TABLE_BYTES).then_some(()).ok_or(TOO_MUCH)
}

pub(crate) fn table_bytes(table: &Records<PrefixRules>) -> usize {
    serde_json::to_vec(table).expect("records have text keys").len()
}

/// How a bucket's rules are changed.
#[derive(Clone, Copy, Default)]
pub struct RulesChange<'a> {
    /// An idempotency key.
    pub once: Option<&'a str>,
    /// Clients see it, so front ends must have it too.
    pub is_shown: bool,
    /// The caller, if it may add many rules.
    pub within_share_of: Option<&'a Grant>,
}

/// The rules of expiry, for a scan whose values may be restored.
pub struct Expiries(Option<Arc<Table<PrefixRules>>>);

impl Expiries {
    /// The date of the key's nearest one, [if the item's own would mislead](Expire::since_for).
    pub fn since_for(&self, key: &str, item: &Item) -> Option<NonZeroU64> {
        let table = &self.0.as_ref()?.records;
        let nearest = (0..=key.len()).rev().filter_map(|end| table.get(key.get(..end)?)).find_map(|rules| {
            let own = rules.rule.and_then(|rule| rule.expire);
            // The shorter prefixes of a copy are its source's, if that has any.
            match rules.copy.as_ref().and_then(|lock| lock.inherited.as_ref()) {
                Some(theirs) => Some(own.or_else(|| theirs.rule?.expire)),
                None => own.map(Some),
            }
        });
        nearest??.since_for(item)
    }
}

impl Access {
    /// As of now.
    pub async fn all_rules(&self) -> Result<Records<PrefixRules>, Error> {
        self.rules.all().await
    }

    /// Never from before a change that has been answered. It needs no system range, unless the cluster has no rules at all.
    pub async fn bucket_rules(&self, bucket: &str) -> Result<Option<BucketRules>, Error> {
        Ok(self.rules.leased(&format!("{bucket}/")).await?.and_then(|rules| rules.bucket))
    }

    /// What a write of the key would keep. Only its leader knows for sure.
    pub async fn keep(&self, key: &Key) -> Option<Keep> {
        let (table, name) = (self.rules.leased_or_cached().await?, key.name());
        let matching = (0..=name.len()).filter_map(|end| table.records.get_key_value(name.get(..end)?));
        Rules::from(Records::from_iter(matching.map(|(prefix, rules)| (prefix.clone(), rules.clone())))).keep(key)
    }

    /// An expiry holds for the values that are written from now on, and for those that had one by a rule already.
    pub async fn set_rule(
        &self,
        caller: &Grant,
        prefix: &str,
        history: Option<History>,
        expire_after_s: Option<u32>,
    ) -> Result<(), AccessError> {
        caller.require(Role::Admin)?;
        let mut now_unix_ms = self.leaders_unix_ms().await?.max(self.now_unix_ms());
        // Only restores and mirrors then go by it, and they too must spare the earlier values.
        if expire_after_s.is_some() {
            let nodes = Round::ask(&*self.service, NameHash::of(RULES), Some(u64::MAX)).await?;
            let mut latest_unix_ms = nodes.latest_date_unix_ms();
            if latest_unix_ms > now_unix_ms + FAR_AHEAD_MS {
                latest_unix_ms = latest_unix_ms.min(self.latest_date_under(prefix).await.unwrap_or(u64::MAX));
            }
            now_unix_ms = now_unix_ms.max(latest_unix_ms + 1);
        }
        let serial = self.next_serial().await?;
        self.change_rules(&*caller.guard(&self.service), prefix, |table| {
            let serial = NonZeroU64::new(serial + locks::serial_offset(table));
            let before = Rules::from(table.clone()).rule(&Key::new(Space::User, prefix)).and_then(|rule| rule.expire);
            let since = before.unwrap_or(Expire { since_serial: serial, ..Expire::new(0, now_unix_ms) });
            let expire = expire_after_s.map(|after_s| Expire { after_s, ..since });
            table.entry(prefix.into()).or_default().set_rule(Some(Rule { history, expire }));
        })
        .await
    }

    /// No rule has had such a one, unless its own call was under way too. It lacks the table's offset.
    async fn next_serial(&self) -> Result<u64, Error> {
        Ok(self.rules.serial_in_this_era().await?.max(1) + 1)
    }

    /// By this node's copy, however old that is.
    pub fn has_expiries(&self) -> bool {
        let has_expiry = |rules: &PrefixRules| rules.copy.is_some() || rules.rule.is_some_and(|it| it.expire.is_some());
        self.rules.cached_table().is_some_and(|table| table.records.values().any(has_expiry))
    }

    /// From no earlier than the last change that has been answered, unless the system range is down and no peer has them.
    pub async fn expiries(&self) -> Expiries {
        Expiries(self.rules.leased_or_cached().await)
    }

    /// Of its values and kept versions, at one moment. `None` if a scan of them takes too long.
    async fn latest_date_under(&self, prefix: &str) -> Option<u64> {
        let scan = Scan::of_versions(Span::prefix(Key::new(Space::User, prefix)));
        let page = PageSize { entries: PageSize::MAX_ENTRIES, values: false, room_bytes: PageSize::VALUE_BYTES as u32 };
        let date =
            |entry: &ScanEntry| if let ScanEntry::Item { item, .. } = entry { item.written_unix_ms() } else { 0 };
        let mut open = None;
        let read_all = async {
            let (mut request, mut latest_unix_ms) = (Request::Scan { scan, page }, 0);
            loop {
                let Ok(Response::Page(found)) = self.service.call(request).await else { return None };
                (latest_unix_ms, open) = (found.entries.iter().map(date).fold(latest_unix_ms, u64::max), found.cursor);
                let Some(cursor) = open.clone() else { return Some(latest_unix_ms) };
                request = Request::NextPage { cursor, page };
            }
        };
        let latest_unix_ms = timeout(SCAN_FOR, read_all).await.ok().flatten();
        if let Some(cursor) = open {
            timeout(REFRESH_INTERVAL, self.service.call(Request::CloseScan(cursor))).await.ok();
        }
        latest_unix_ms
    }

    /// As the system range's leader dates a write. This node may have yet to learn that its clock is slow.
    async fn leaders_unix_ms(&self) -> Result<u64, Error> {
        let (value, attributes) = (oncekv_types::Value::new(Default::default()), Default::default());
        let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
        let write = Write::new(Key::new(Space::System, "date-of-rules"), put, Condition::default());
        match self.service.call(Request::Write(write)).await {
            Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) => Ok(modified_unix_ms),
            _ => Err(Error::Unavailable),
        }
    }

    pub async fn remove_rule(&self, caller: &Grant, prefix: &str) -> Result<(), AccessError> {
        caller.require(Role::Admin)?;
        self.change_rules(&*caller.guard(&self.service), prefix, |table| {
            table.entry(prefix.into()).or_default().set_rule(None)
        })
        .await
    }

    /// By this node's copy, however old that is.
    pub fn buckets_with(&self, is_wanted: fn(&BucketRules) -> bool) -> BTreeSet<String> {
        let prefixes = self.rules.cached_names(|rules| rules.bucket.as_ref().is_some_and(is_wanted));
        prefixes.iter().filter_map(|prefix| Some(prefix.strip_suffix('/')?.into())).collect()
    }

    /// The caller's right to the bucket must have been checked. With `None`, the bucket has no rules. It returns false in place
    /// of a change unless something else `holds`, and no other change of any rule comes between that look and its own.
    /// Leaders always have the change on return.
    pub async fn change_bucket_rules<F: Future<Output = Result<bool, Error>>>(
        &self,
        through: &dyn Service,
        bucket: &str,
        RulesChange { once, is_shown, within_share_of }: RulesChange<'_>,
        holds: impl Fn() -> F,
        edit: impl Fn(&mut Option<BucketRules>),
    ) -> Result<bool, AccessError> {
        let (prefix, had_none) = (format!("{bucket}/"), AtomicBool::new(false));
        let edit = |table: &mut Records<PrefixRules>| {
            let rules = &mut table.entry(prefix.clone()).or_default().bucket;
            had_none.store(rules.is_none(), Relaxed);
            edit(rules);
            had_none.fetch_and(rules.is_none(), Relaxed);
            Ok(())
        };
        let edit = |table: &mut _| match within_share_of {
            Some(grant) => locks::within_share(grant, table, edit),
            None => edit(table),
        };
        if !self.write_rules(through, once, holds, edit).await? {
            return Ok(false);
        }
        // If it had none, another call may have dropped them, and not yet have told the leaders.
        if had_none.into_inner() || !is_shown {
            self.note_rules(&prefix, self.rules.serial_in_this_era().await.map_err(|_| Error::OutcomeUnknown)?).await?;
        } else {
            self.spread_rules(&prefix).await?;
            self.rules.settle().await?;
        }
        Ok(true)
    }

    /// Adds those of a backup. It replaces and removes none.
    pub async fn import_rules(&self, caller: &Grant, saved: &Records<PrefixRules>) -> Result<(), AccessError> {
        caller.require(Role::Admin)?;
        let serial = self.next_serial().await?;
        self.change_rules(&*caller.guard(&self.service), "", |table| {
            let serial = NonZeroU64::new(serial + locks::serial_offset(table));
            for (prefix, rules) in saved.clone() {
                let PrefixRules { rule, bucket, .. } = rules.restored_with(serial);
                let present = table.entry(prefix).or_default();
                (present.rule, present.bucket) = (present.rule.or(rule), present.bucket.take().or(bucket));
            }
        })
        .await
    }

    /// Returns once the change holds for every write under the prefix that begins later.
    async fn change_rules(
        &self,
        through: &dyn Service,
        prefix: &str,
        edit: impl Fn(&mut Records<PrefixRules>),
    ) -> Result<(), AccessError> {
        self.write_rules(
            through,
            None,
            || async { Ok(true) },
            |table| {
                edit(table);
                Ok(())
            },
        )
        .await?;
        self.spread_rules(prefix).await
    }

    /// `once` is an idempotency key. It changes no copy's rules.
    async fn write_rules<F: Future<Output = Result<bool, Error>>>(
        &self,
        through: &dyn Service,
        once: Option<&str>,
        holds: impl Fn() -> F,
        edit: impl Fn(&mut Records<PrefixRules>) -> Result<(), AccessError>,
    ) -> Result<bool, AccessError> {
        let checked = |table: &mut Records<PrefixRules>| {
            let (before, locked) = (table.clone(), locks::locked(table));
            edit(table)?;
            locks::follow_shorter_prefixes(&before, table);
            tidy(table)?;
            if locks::locked(table) == locked { Ok(()) } else { Err(AccessError::Store(Error::IsCopy)) }
        };
        let options = ReceiptOptions { is_tentative: true, ..ReceiptOptions::default() };
        self.rules.change_if(through, once, Some(options), holds, checked).await
    }

    pub(crate) async fn write_table(
        &self,
        through: &dyn Service,
        edit: impl Fn(&mut Records<PrefixRules>) -> Result<(), AccessError>,
    ) -> Result<(), AccessError> {
        self.rules.change(through, |table| edit(table).and_then(|()| tidy(table))).await
    }

    pub(crate) async fn spread_rules(&self, prefix: &str) -> Result<(), AccessError> {
        let serial = self.rules.serial_in_this_era().await.map_err(|_| Error::OutcomeUnknown)?;
        let _or_writes_wait_for_their_leader_s_copy = timeout(REFRESH_INTERVAL * 3 / 2, self.rules.settle()).await;
        self.note_rules(prefix, serial).await
    }

    async fn note_rules(&self, prefix: &str, serial: u64) -> Result<(), AccessError> {
        let span = Span::prefix(Key::new(Space::User, prefix));
        Ok(pass_ranges(&*self.service, span, |span| Request::NoteRules { span, serial }).await?)
    }
}
