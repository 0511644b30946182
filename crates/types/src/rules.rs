//! What the keys under a prefix keep of their past, and when they expire.
//!
//! A leader looks up what a write keeps as it proposes that. When things are due is in no log: it follows from their dates and
//! the rules of the day, so a rule that is lengthened or removed spares what is still there.

use crate::{Attributes, GivenDate, Item, Keep, Key, Space, Span};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, num::NonZeroU64, ops::Bound, time::Duration};

/// The name of the table that has a [`PrefixRules`] for each prefix.
pub const RULES: &str = "rules";
/// The attribute of a value whose put gave it an expiry.
pub const EXPIRES: &str = "oncekv-expires-unix-ms";
/// The attribute that has an S3 object's tags. They change while its version keeps its id.
pub const TAGS: &str = "x-amz-tagging";
/// The attribute of a new value whose put gave it another date: when it was put, and that date. So backups and mirrors carry it.
pub const PUT_AT: &str = "oncekv-put-unix-ms";

/// Stands for the time of a put until its leader [fixes](fix_expiry) that, and is as long.
const UNKNOWN_TIME: &str = "000000000000000";
const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixRules {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rule: Option<Rule>,
    /// Only for a bucket's name and a slash.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bucket: Option<BucketRules>,
    /// Format 7. No copy lies within another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copy: Option<CopyLock>,
    /// Format 7, for the empty prefix. A new rule's serial is this much above the table's, and so above those of copied values.
    /// It rises with each promotion.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub serial_offset: Option<NonZeroU64>,
    /// Format 7. A promotion has set the `rule`, which the prefix inherited at its source. So it acts as a shorter prefix's would, and a copy inherits it too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_inherited: bool,
    /// A copy that no admin has run has set the `rule`, so an owner's later one may weaken it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_owner_s: bool,
}

/// Makes a prefix a copy of keys that are written elsewhere. No client may change it, and no rule is carried out there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyLock {
    /// Only for people to read.
    pub source: String,
    /// What the source's shorter prefixes say of these keys, once its rules have been copied. An import's source has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inherited: Option<Box<PrefixRules>>,
    /// If a switch has locked its source: the [eras](crate::Point::eras) of that site's notes at the time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub switch_eras: Option<u64>,
    /// If an owner has given it its rules: what those of admins kept, by their prefixes, where that is no longer so.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub admins_kept: Option<BTreeMap<String, Option<History>>>,
}

/// One with neither part exempts its keys from the rule of a shorter prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub history: Option<History>,
    pub expire: Option<Expire>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub every_s: Option<u32>,
    /// From when a version was replaced. With `None` it stays.
    pub for_s: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expire {
    pub after_s: u32,
    /// Values with earlier dates stay, as far as no serial tells.
    pub since_unix_ms: u64,
    /// Format 6, if the rule was set in this cluster. Values from before it have a lesser [`Stamped::rules`](crate::Stamped::rules).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since_serial: Option<NonZeroU64>,
    /// Format 7, if a restore has brought it with no serial. It also holds for the values that have this one, as its date may lie ahead.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restored_serial: Option<NonZeroU64>,
}

impl Expire {
    /// It goes by dates alone.
    pub fn new(after_s: u32, since_unix_ms: u64) -> Self {
        Self { after_s, since_unix_ms, since_serial: None, restored_serial: None }
    }

    fn serial(&self) -> Option<NonZeroU64> {
        self.since_serial.or(self.restored_serial)
    }

    fn holds_by_date(&self, written_unix_ms: u64) -> bool {
        self.since_serial.is_none() && self.since_unix_ms <= written_unix_ms
    }

    fn holds_for(&self, item: &Item) -> bool {
        let has_serial = |serial| Some(serial) <= item.stamped.and_then(|stamped| stamped.rules);
        self.serial().is_some_and(has_serial) || self.holds_by_date(item.written_unix_ms())
    }

    /// Its date, if the item's own would tell wrongly whether it holds. The item's copies must [bring that along](GivenDate::rule_since).
    /// A delete marker is no value, so it needs none.
    pub fn since_for(&self, item: &Item) -> Option<NonZeroU64> {
        let seems_to_hold = self.since_unix_ms <= first_unix_ms(&item.attributes, item.modified_unix_ms);
        NonZeroU64::new(self.since_unix_ms).filter(|_| !item.is_marker() && seems_to_hold != self.holds_for(item))
    }

    /// The latest date that a put of the value may get in place of one that lies ahead, if this would otherwise no longer spare it.
    pub fn last_spared_unix_ms(&self, first: FirstWritten) -> Option<u64> {
        (self.holds_by_date(first.unix_ms) && !first.is_after(self)).then(|| self.since_unix_ms - 1)
    }
}

fn first_unix_ms(attributes: &Attributes, dated_unix_ms: u64) -> u64 {
    put_unix_ms(attributes, dated_unix_ms).unwrap_or(dated_unix_ms)
}

/// When a restored or mirrored value was written at its source.
#[derive(Clone, Copy, Debug)]
pub struct FirstWritten {
    unix_ms: u64,
    rule_since: Option<NonZeroU64>,
}

impl FirstWritten {
    /// For a put that gives this date, before its leader [fixes](fix_expiry) it. `None` if its value is new.
    pub fn of(attributes: &Attributes, GivenDate { unix_ms, rule_since, .. }: GivenDate) -> Option<Self> {
        let is_new = attributes.get(PUT_AT).is_some_and(|text| text.starts_with(UNKNOWN_TIME));
        (!is_new).then(|| Self { unix_ms: first_unix_ms(attributes, unix_ms), rule_since })
    }

    fn is_after(self, expire: &Expire) -> bool {
        (expire.since_unix_ms <= self.unix_ms) != (self.rule_since.map(u64::from) == Some(expire.since_unix_ms))
    }
}

/// What was set through S3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketRules {
    /// Tells the bucket from others that have had its name.
    pub created_unix_ms: u64,
    pub versioning: Option<Versioning>,
    pub lifecycle: Vec<Lifecycle>,
    /// Format 6. The bucket is being deleted, so its lifecycle is not in force.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_paused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Versioning {
    Enabled,
    Suspended,
}

/// One of S3's lifecycle rules. All that match a key count, and they hold for objects of any date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    pub id: String,
    /// Within the bucket.
    pub prefix: String,
    /// Whether it came in a `Filter`, which is how it is given back.
    pub has_filter: bool,
    pub is_enabled: bool,
    pub expire_days: Option<u32>,
    #[serde(default, deserialize_with = "date_up_to_latest")]
    pub expire_unix_ms: Option<u64>,
    pub noncurrent_days: Option<u32>,
    /// So many of a key's newest past versions stay, however old they are.
    pub newer_noncurrent: Option<u32>,
    pub expires_lone_markers: Option<bool>,
    pub abort_upload_days: Option<u32>,
}

/// A copy's prefix lies inside a bucket, and can't change that for itself. This has what the source's bucket does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the prefix lies in a bucket whose settings are not its source's; give that bucket the versioning {} and the lifecycle {:?}",
    .0.versioning.map_or("that it has", |it| if it == Versioning::Enabled { "Enabled" } else { "Suspended" }),
    Vec::from_iter(.0.lifecycle.iter().map(Lifecycle::describe))
)]
pub struct BucketDiffers(BucketRules);

impl Lifecycle {
    /// In the words of S3.
    fn describe(&self) -> String {
        let fields = [
            ("Expiration Days", self.expire_days.map(u64::from)),
            ("Expiration Date in Unix seconds", self.expire_unix_ms.map(|ms| ms / 1000)),
            ("NoncurrentDays", self.noncurrent_days.map(u64::from)),
            ("NewerNoncurrentVersions", self.newer_noncurrent.map(u64::from)),
            ("ExpiredObjectDeleteMarker", self.expires_lone_markers.map(u64::from)),
            ("DaysAfterInitiation", self.abort_upload_days.map(u64::from)),
        ];
        let set = fields.into_iter().filter_map(|(name, number)| Some(format!(", {name} {}", number?)));
        format!("Prefix '{}'{}", self.prefix, String::from_iter(set))
    }
}

impl PrefixRules {
    /// For what a prefix inherits at a copy, and at its source.
    pub fn check_bucket_against(&self, source: &Self) -> Result<(), BucketDiffers> {
        // Without what differs between two buckets that treat their objects alike.
        let [own, theirs] = [self, source].map(|rules| {
            let BucketRules { versioning, mut lifecycle, .. } = rules.bucket.clone().unwrap_or_default();
            lifecycle.retain(|it| it.is_enabled);
            lifecycle.iter_mut().for_each(|it| (it.id, it.has_filter) = Default::default());
            lifecycle.sort_by_cached_key(Lifecycle::describe);
            BucketRules { versioning, lifecycle, ..BucketRules::default() }
        });
        // Versioning can't be taken off a bucket again, and only keeps more.
        let own = BucketRules { versioning: theirs.versioning.and(own.versioning), ..own };
        if own == theirs { Ok(()) } else { Err(BucketDiffers(theirs)) }
    }
}

#[derive(Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "BTreeMap<String, PrefixRules>")]
pub struct Rules(BTreeMap<Key, PrefixRules>);

impl From<BTreeMap<String, PrefixRules>> for Rules {
    fn from(table: BTreeMap<String, PrefixRules>) -> Self {
        Self(table.into_iter().map(|(prefix, rules)| (Key::new(Space::User, &prefix), rules)).collect())
    }
}

impl Rules {
    /// That of the key's longest prefix which has one.
    pub fn rule(&self, key: &Key) -> Option<Rule> {
        self.matching(key).find_map(|(_, rules)| rules.rule)
    }

    pub fn is_copy(&self, key: &Key) -> bool {
        self.matching(key).any(|(_, rules)| rules.copy.is_some())
    }

    /// The prefixes that are locked as copies.
    pub fn copies(&self) -> impl Iterator<Item = &Key> {
        self.0.iter().filter(|(_, rules)| rules.copy.is_some()).map(|(prefix, _)| prefix)
    }

    pub fn serial_offset(&self) -> u64 {
        self.0.get(&Key::new(Space::User, "")).and_then(|rules| rules.serial_offset).map_or(0, u64::from)
    }

    pub fn keep(&self, key: &Key) -> Option<Keep> {
        let versioning = self.matching(key).find_map(|(_, rules)| rules.bucket.as_ref()?.versioning);
        match (versioning, self.rule(key).and_then(|rule| rule.history)) {
            (Some(Versioning::Enabled), _) | (Some(Versioning::Suspended), Some(_)) => Some(Keep::default()),
            (None, Some(History { every_s, .. })) => Some(Keep { every_s, ..Keep::default() }),
            (Some(Versioning::Suspended), None) => Some(Keep { is_suspended: true, ..Keep::default() }),
            (None, None) => None,
        }
        .filter(|_| !self.is_copy(key))
    }

    /// All keys from this one up to there have the same prefixes' rules.
    pub fn next_bound(&self, key: &Key) -> Key {
        let next_start = self.0.range((Bound::Excluded(key), Bound::Unbounded)).next().map(|(start, _)| start.clone());
        let own_end = self.matching(key).next().map(|(prefix, _)| prefix.prefix_end());
        next_start.into_iter().chain(own_end).min().unwrap_or(Key::END)
    }

    /// A value's own expiry comes before any rule's.
    pub fn expiry_unix_ms(&self, key: &Key, item: &Item) -> Option<u64> {
        let date = item.written_unix_ms();
        let expiry = item.expires_unix_ms().or_else(|| {
            let by_rule = self.rule(key).and_then(|rule| rule.expire).filter(|it| it.holds_for(item));
            let by_rule = by_rule.map(|it| date + 1000 * u64::from(it.after_s));
            let by_lifecycle = |it: &Lifecycle| it.expire_days.map(|days| days_after(date, days)).or(it.expire_unix_ms);
            self.lifecycle(key).filter_map(by_lifecycle).chain(by_rule).min()
        });
        expiry.filter(|_| !self.is_copy(key))
    }

    /// What a value that is written now gets for its [`Stamped::rules`](crate::Stamped::rules).
    /// A restored or mirrored one goes by when it was `first` written.
    pub fn serial_for(&self, key: &Key, first: Option<FirstWritten>) -> Option<NonZeroU64> {
        let expiries = || self.matching(key).filter_map(|(_, rules)| rules.rule?.expire);
        let Some(first) = first else { return expiries().filter_map(|it| it.serial()).max() };
        // A serial brings a value under all lesser ones too, and a restored rule may be older than those.
        let least_sparing = expiries().filter(|it| !first.is_after(it)).filter_map(|it| it.serial()).min();
        let is_safe = |serial: &NonZeroU64| least_sparing.is_none_or(|sparing| *serial < sparing);
        let in_force = self.rule(key).and_then(|rule| rule.expire);
        let needed = in_force.filter(|it| first.is_after(it) && !it.holds_by_date(first.unix_ms));
        expiries().filter_map(|it| it.serial()).filter(is_safe).chain(needed.and_then(|it| it.serial())).max()
    }

    /// False if no rule gives any value of the span an expiry.
    pub fn may_expire_in(&self, span: &Span) -> bool {
        self.overlapping(span).any(|rules| {
            rules.rule.is_some_and(|rule| rule.expire.is_some())
                || rules.lifecycle().any(|it| it.expire_days.is_some() || it.expire_unix_ms.is_some())
        })
    }

    /// Whether anything expires by the date of a write to the key.
    pub fn counts_from_writes(&self, key: &Key) -> bool {
        self.rule(key).is_some_and(|rule| rule.expire.is_some())
            || self.end_by_rule(key, 0).is_some()
            || self.lifecycle(key).any(|it| it.expire_days.or(it.noncurrent_days).is_some())
    }

    /// For a kept version, of which the key has so many `newer` ones.
    pub fn end_of_version_unix_ms(&self, key: &Key, replaced_unix_ms: u64, newer: u32) -> Option<u64> {
        let days =
            self.lifecycle(key).filter(|it| Some(newer) >= it.newer_noncurrent).filter_map(|it| it.noncurrent_days);
        let ends = days.map(|days| days_after(replaced_unix_ms, days)).chain(self.end_by_rule(key, replaced_unix_ms));
        ends.min().filter(|_| !self.is_copy(key))
    }

    /// For a delete marker that is all that is left of its key.
    pub fn end_of_marker_unix_ms(&self, key: &Key, unix_ms: u64) -> Option<u64> {
        let by_lifecycle = |it: &Lifecycle| match it.expires_lone_markers {
            Some(true) => Some(unix_ms),
            _ => it.expire_days.map(|days| days_after(unix_ms, days)),
        };
        let ends = self.lifecycle(key).filter_map(by_lifecycle).chain(self.end_by_rule(key, unix_ms));
        ends.min().filter(|_| !self.is_copy(key))
    }

    /// About the least time for which the span's versions are kept. `None` if all stay.
    pub fn least_life_in(&self, span: &Span) -> Option<Duration> {
        let lives_ms = self.overlapping(span).flat_map(|rules| {
            let by_rule = rules.rule.and_then(|rule| rule.history?.for_s).map(|seconds| 1000 * u64::from(seconds));
            rules.lifecycle().map(|_| DAY_MS).chain(by_rule)
        });
        lives_ms.min().map(Duration::from_millis)
    }

    fn end_by_rule(&self, key: &Key, replaced_unix_ms: u64) -> Option<u64> {
        Some(replaced_unix_ms + 1000 * u64::from(self.history(key)?.for_s?))
    }

    /// A bucket's versioning is a rule too, so that of a shorter prefix takes none of its versions.
    fn history(&self, key: &Key) -> Option<History> {
        let (_, rules) = self.matching(key).find(|(_, rules)| rules.rule.is_some() || rules.is_versioned())?;
        rules.rule.filter(|_| !(rules.is_inherited && rules.is_versioned()))?.history
    }

    fn lifecycle<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = &'a Lifecycle> {
        self.matching(key).flat_map(|(bucket, rules)| {
            rules.lifecycle().filter(|it| key.raw()[bucket.raw().len()..].starts_with(it.prefix.as_bytes()))
        })
    }

    fn overlapping<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a PrefixRules> {
        let within = self.0.range(&span.start..).take_while(|(prefix, _)| **prefix < span.end);
        self.matching(&span.start).chain(within).map(|(_, rules)| rules)
    }

    /// The key's prefixes that have any, longest first.
    fn matching<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = (&'a Key, &'a PrefixRules)> {
        let mut left = if self.0.is_empty() { &[] } else { key.raw() };
        std::iter::from_fn(move || {
            while !left.is_empty() {
                let (prefix, rules) = self.0.range(..=Key::from_raw(left)).next_back()?;
                let shared = left.iter().zip(prefix.raw()).take_while(|(one, other)| one == other).count();
                if shared == prefix.raw().len() {
                    left = &left[..shared - 1];
                    return Some((prefix, rules));
                }
                left = &left[..shared];
            }
            None
        })
    }
}

impl PrefixRules {
    /// No time in them is zero, and no date is past the year 9999.
    pub fn is_valid(&self) -> bool {
        let Rule { history, expire } = self.rule.unwrap_or_default();
        let History { every_s, for_s } = history.unwrap_or_default();
        let is_valid = |it: &Lifecycle| {
            ![it.expire_days, it.noncurrent_days, it.abort_upload_days].contains(&Some(0))
                && it.expire_unix_ms <= Some(crate::LATEST_UNIX_MS)
        };
        ![every_s, for_s, expire.map(|it| it.after_s)].contains(&Some(0))
            && self.bucket.iter().flat_map(|bucket| &bucket.lifecycle).all(is_valid)
    }

    pub fn is_versioned(&self) -> bool {
        self.bucket.as_ref().is_some_and(|bucket| bucket.versioning.is_some())
    }

    /// As an admin does.
    pub fn set_rule(&mut self, rule: Option<Rule>) {
        (self.rule, self.is_inherited, self.is_owner_s) = (rule, false, false);
    }

    /// Without what has a meaning only in this cluster.
    pub fn exported(mut self) -> Self {
        self.bucket.iter_mut().for_each(|bucket| bucket.is_paused = false);
        if self.is_inherited && self.is_versioned() {
            self.rule.iter_mut().flat_map(|rule| &mut rule.history).for_each(|history| history.for_s = None);
        }
        Self { copy: None, serial_offset: None, is_owner_s: false, ..self }
    }

    /// For a cluster whose values have no serials from this one. Its expiry then goes by their dates.
    pub fn portable(mut self) -> Self {
        self.expire_mut().into_iter().for_each(|expire| *expire = Expire::new(expire.after_s, expire.since_unix_ms));
        Self { is_inherited: false, ..self.exported() }
    }

    /// They keep what they did, and delete nothing in time.
    pub fn harmless(mut self) -> Self {
        if let Some(rule) = &mut self.rule {
            rule.expire = None;
            rule.history.iter_mut().for_each(|history| history.for_s = None);
        }
        self.bucket.iter_mut().for_each(|bucket| bucket.lifecycle.clear());
        self
    }

    /// For [portable](Self::portable) ones that a restore brings. No rule or value of their new cluster has had such a serial.
    pub fn restored_with(mut self, serial: Option<NonZeroU64>) -> Self {
        self.expire_mut().into_iter().for_each(|expire| expire.restored_serial = serial);
        self
    }

    fn expire_mut(&mut self) -> Option<&mut Expire> {
        self.rule.as_mut()?.expire.as_mut()
    }

    fn lifecycle(&self) -> impl Iterator<Item = &Lifecycle> {
        let in_force = self.bucket.iter().filter(|bucket| !bucket.is_paused);
        in_force.flat_map(|bucket| &bucket.lifecycle).filter(|it| it.is_enabled)
    }
}

/// What [`EXPIRES`] has for a time from now, until the write's leader [fixes](fix_expiry) it. The node that took the write may
/// have yet to learn that its clock is wrong. It is no shorter than any date, as it counts towards the attributes' limit.
pub fn expiry_in(seconds: u32) -> String {
    format!("{seconds:014}s")
}

/// What [`PUT_AT`] has for a put that gives this date.
pub fn put_now_for(given_unix_ms: u64) -> String {
    format!("{UNKNOWN_TIME}/{given_unix_ms}")
}

fn put_unix_ms(attributes: &Attributes, dated_unix_ms: u64) -> Option<u64> {
    let (put, _) = attributes.get(PUT_AT)?.split_once('/').filter(|(_, date)| date.parse() == Ok(dated_unix_ms))?;
    put.parse().ok().filter(|&put| put <= crate::LATEST_UNIX_MS)
}

impl GivenDate {
    /// The date that a client's put gets from an entry of this time. No [blind span](crate::BlindSpans) could cover a later one, were
    /// the put undone. Its expiry must have been [fixed](fix_expiry).
    pub fn at_most(self, now_unix_ms: u64, attributes: &mut Attributes) -> Self {
        if self.unix_ms <= now_unix_ms {
            return self;
        }
        if let Some(put) = put_unix_ms(attributes, self.unix_ms) {
            attributes.insert(PUT_AT.into(), format!("{put:015}/{now_unix_ms}"));
        }
        Self::new(now_unix_ms)
    }
}

/// The time that [`expiry_in`] has given, until the leader has fixed the expiry.
pub fn unfixed_expiry_seconds(attributes: &Attributes) -> Option<u32> {
    attributes.get(EXPIRES)?.strip_suffix('s')?.parse().ok()
}

pub fn fix_expiry(attributes: &mut Attributes, now_unix_ms: u64) {
    if let Some(text) = attributes.get(PUT_AT)
        && let Some(rest) = text.strip_prefix(UNKNOWN_TIME)
    {
        attributes.insert(PUT_AT.into(), format!("{now_unix_ms:015}{rest}"));
    }
    if let Some(seconds) = unfixed_expiry_seconds(attributes) {
        attributes.insert(EXPIRES.into(), (now_unix_ms + 1000 * u64::from(seconds)).to_string());
    }
}

/// Release 0.5.0 took the first midnight of the year 10000.
fn date_up_to_latest<'de, D: serde::Deserializer<'de>>(text: D) -> Result<Option<u64>, D::Error> {
    let mend = |unix_ms| if unix_ms == crate::LATEST_UNIX_MS + 1 { unix_ms - DAY_MS } else { unix_ms };
    Ok(Option::<u64>::deserialize(text)?.map(mend))
}

/// S3 rounds this up to a midnight of UTC.
fn days_after(unix_ms: u64, days: u32) -> u64 {
    (unix_ms + u64::from(days) * DAY_MS).next_multiple_of(DAY_MS)
}

impl Item {
    /// From when a rule counts its life. An edit, a copy or a move may have kept [`PUT_AT`], and a date that was ahead.
    pub fn written_unix_ms(&self) -> u64 {
        let is_own = |put: &u64| *put > self.modified_unix_ms || self.stamped.is_none_or(|it| it.is_date_given);
        put_unix_ms(&self.attributes, self.modified_unix_ms).filter(is_own).unwrap_or(self.modified_unix_ms)
    }

    pub fn may_have_inherited_date(&self) -> bool {
        self.modified_unix_ms.is_multiple_of(1000)
            && self.stamped.is_some_and(|it| !it.is_date_given || it.mirrored.is_some())
    }

    /// It was written no earlier. A date that was ahead passes to later values as a [whole second](Item::begin).
    pub fn earliest_written_unix_ms(&self) -> u64 {
        let is_given = self.stamped.is_some_and(|it| it.is_date_given);
        let most_ahead_ms = if self.modified_unix_ms.is_multiple_of(1000) { 1000 * crate::MOST_AHEAD_S } else { 0 };
        let put = put_unix_ms(&self.attributes, self.modified_unix_ms).filter(|_| is_given);
        put.unwrap_or(self.modified_unix_ms.saturating_sub(most_ahead_ms)).min(self.modified_unix_ms)
    }

    /// For an item that has just been dated. Under a period, a date of its own must not look like one that it has inherited.
    pub fn mark_own_date(&mut self, keep: Option<Keep>, now_unix_ms: u64) {
        let is_own = self.modified_unix_ms == now_unix_ms && self.stamped.is_some_and(|it| !it.is_date_given);
        let has_period = keep.is_some_and(|keep| keep.is_of_format_6 && keep.every_s.is_some());
        self.modified_unix_ms += u64::from(has_period && is_own && now_unix_ms.is_multiple_of(1000));
    }

    /// For an item that has just been stamped. A restore or a mirror could not tell that its [`PUT_AT`] is another write's.
    pub fn set_rules(&mut self, serial: Option<NonZeroU64>) {
        self.stamped.iter_mut().for_each(|stamped| stamped.rules = serial);
        if serial.is_some() && self.stamped.is_some_and(|stamped| !stamped.is_date_given) {
            self.attributes.remove(PUT_AT);
        }
    }

    /// What its put gave it.
    pub fn expires_unix_ms(&self) -> Option<u64> {
        self.attributes.get(EXPIRES)?.parse().ok().filter(|&unix_ms| unix_ms <= crate::LATEST_UNIX_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(name: &str) -> Key {
        Key::new(Space::User, name)
    }

    fn every(seconds: u32) -> PrefixRules {
        let history = Some(History { every_s: Some(seconds), for_s: None });
        PrefixRules { rule: Some(Rule { history, expire: None }), ..PrefixRules::default() }
    }

    fn rules<const N: usize>(table: [(&str, PrefixRules); N]) -> Rules {
        BTreeMap::from_iter(table.map(|(prefix, rules)| (prefix.to_owned(), rules))).into()
    }

    #[test]
    fn the_longest_prefix_counts_past_neighbours_that_sort_between() {
        let exempt = PrefixRules { rule: Some(Rule::default()), ..PrefixRules::default() };
        let rules = rules([("", every(1)), ("a/", every(2)), ("a/b/", every(3)), ("a/bb", exempt)]);
        let kept = ["0", "a", "a/", "a/b/c", "a/b0", "a/bb", "a/c", "b"].map(|name| rules.keep(&key(name))?.every_s);
        assert_eq!(kept, [Some(1), Some(1), Some(2), Some(3), Some(2), None, Some(2), Some(1)]);
        assert_eq!(rules.keep(&Key::new(Space::Internal, "a/")), None);
        let bounds = ["0", "a/", "a/b/c", "a/c"].map(|name| rules.next_bound(&key(name)));
        assert_eq!(bounds, ["a/", "a/b/", "a/b0", "a0"].map(key));
    }

    #[test]
    fn a_restored_value_comes_under_no_rule_that_spares_it_by_way_of_another_s_serial() {
        let expiring = |expire| PrefixRules { rule: Some(Rule { history: None, expire }), ..PrefixRules::default() };
        let own = expiring(Some(Expire { since_serial: NonZeroU64::new(5), ..Expire::new(1, 300) }));
        let restored = expiring(Some(Expire::new(1, 100))).restored_with(NonZeroU64::new(9));
        let rules = rules([("a/", restored), ("a/own/", own)]);
        let serial = |name, unix_ms, since| {
            let given = GivenDate { rule_since: NonZeroU64::new(since), ..GivenDate::new(unix_ms) };
            rules.serial_for(&key(name), FirstWritten::of(&Attributes::default(), given)).map_or(0, u64::from)
        };
        assert_eq!([serial("a/x", 50, 0), serial("a/x", 50, 100), serial("a/x", 50, 200)], [0, 9, 0]);
        assert_eq!([serial("a/own/x", 200, 0), serial("a/own/x", 50, 300), serial("a/own/x", 400, 0)], [0, 5, 9]);
    }

    #[test]
    fn a_put_that_gave_a_date_ahead_still_counts_from_its_own_time() {
        let mut attributes = Attributes::from([(PUT_AT.into(), "000000000000007/900".into())]);
        assert_eq!(GivenDate::shared(900).at_most(900, &mut attributes), GivenDate::shared(900));
        assert_eq!(GivenDate::shared(900).at_most(50, &mut attributes), GivenDate::new(50));
        assert_eq!(put_unix_ms(&attributes, 50), Some(7));
    }

    #[test]
    fn no_rule_thins_out_the_versions_of_a_suspended_bucket() {
        let bucket = Some(BucketRules { versioning: Some(Versioning::Suspended), ..BucketRules::default() });
        let rules = rules([("off/", PrefixRules { bucket, ..PrefixRules::default() }), ("off/drafts/", every(2))]);
        assert_eq!(rules.keep(&key("off/drafts/a")).unwrap().every_s, None);
    }

    #[test]
    fn a_versioned_bucket_keeps_all_whatever_other_rules_say() {
        let bucket = |versioning| PrefixRules {
            rule: None,
            bucket: Some(BucketRules { versioning: Some(versioning), ..BucketRules::default() }),
            ..PrefixRules::default()
        };
        let (on, off) = (bucket(Versioning::Enabled), bucket(Versioning::Suspended));
        let rules = rules([("", every(1)), ("on/", on), ("on/drafts/", every(2)), ("off/", off)]);
        assert_eq!(["on/a", "on/drafts/a"].map(|name| rules.keep(&key(name))), [Some(Keep::default()); 2]);
        assert_eq!(rules.keep(&key("off/a")), Some(Keep::default()), "a suspension turns off no rule");
    }
}
