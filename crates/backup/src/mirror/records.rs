//! Copies the S3 buckets that the prefix's keys may be in, and the [rules](crate::rules) within it. One that was made or changed at the
//! target is left alone.

use super::{
    claims::{Claim, Claims, came_by, replaced_unix_ms},
    erased,
    link::{Link, Site},
    versions,
};
use crate::{
    rules::{self, Origins, Policy, Setting, Table, Verdict},
    span::Span,
    threads::may_pass,
};
use anyhow::{Context, Result};
use futures_util::future::join;
use oncekv_api::{
    encode_pairs,
    mirror::{BUCKETS, CONFLICTS, Content, Notes, RULES, SwapRecord},
};
use oncekv_client::{Entry, Error, Method, Record, Scan};
use oncekv_command::output::warn;
use oncekv_types::Format;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    convert::Infallible,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

const PATH: &str = "/v1/mirror/records";
const COPIES_EVERY: Duration = Duration::from_secs(2);
/// In the note, with a span: the time from which the target has kept versions there, for a rule that still waits.
const BRIDGED: &str = "bridged/";
/// A rule that arrives within this long is not late.
const LATELY: Duration = Duration::from_secs(10);

type Buckets = BTreeMap<String, Value>;

/// Those of a site's that bear on the prefix.
#[derive(Clone, Deserialize)]
pub struct Records {
    buckets: Buckets,
    pub rules: Table,
    unconfirmed: Option<serde::de::IgnoredAny>,
}

impl Records {
    pub async fn read(site: &Site) -> Result<Self> {
        let mut records: Self = site.client.call_json(Method::GET, PATH, None::<&()>).await.context(site.name)?;
        let bears = |keys: &str| keys.starts_with(&site.prefix) || site.prefix.starts_with(keys);
        records.buckets.retain(|name, _| bears(&format!("{name}/")));
        records.rules.retain(|prefix, _| bears(prefix));
        Ok(records)
    }

    /// By the names that they have in the note.
    fn digests(&self) -> BTreeMap<String, u64> {
        let of_rules = Setting::all_in(&self.rules).filter_map(|it| Some((id(&it), it.digest(&self.rules)?)));
        let of_bucket = |(name, it)| (format!("{BUCKETS}/{name}"), digest(&without(it, &["created_unix_ms"])));
        self.buckets.iter().map(of_bucket).chain(of_rules).collect()
    }

    /// For a target: the digests of those that its note says were copied.
    fn copied(&self, notes: &Notes) -> BTreeMap<String, u64> {
        let Some((noted, _)) = notes.records() else { return BTreeMap::new() };
        // Release 0.5.0 noted a prefix's whole record.
        let is_whole = |it: &Setting| {
            let record = json!(self.rules[&it.prefix]);
            noted.get(&format!("{RULES}/{}", it.prefix)).is_some_and(|&noted| noted == digest(&without(&record, &[])))
        };
        let whole = HashSet::<_>::from_iter(Setting::all_in(&self.rules).filter(is_whole).map(|it| id(&it)));
        let mut copied = self.digests();
        copied.retain(|id, it| noted.get(id) == Some(it) || noted.contains_key(&intent(id, *it)) || whole.contains(id));
        copied
    }

    pub fn copied_settings(&self, notes: &Notes) -> BTreeSet<Setting> {
        let copied = self.copied(notes);
        Setting::all_in(&self.rules).filter(|it| copied.contains_key(&id(it))).collect()
    }

    /// A target's, with notes that know of each one that was copied, and of no later one in its place.
    pub async fn read_with_notes(site: &Site) -> Result<(Self, Notes)> {
        let version = |notes: &Notes| notes.records().map(|(_, noted)| noted.version.clone());
        let mut before = version(&site.notes().await?);
        loop {
            let (records, notes) = (Self::read(site).await?, site.notes().await?);
            if std::mem::replace(&mut before, version(&notes)) == before {
                return Ok((records, notes));
            }
        }
    }
}

fn without<'a>(record: &'a Value, names: &[&str]) -> BTreeMap<&'a String, &'a Value> {
    record.as_object().into_iter().flatten().filter(|(name, _)| !names.contains(&name.as_str())).collect()
}

fn digest(record: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(record).expect("it has text keys"))
}

fn id(setting: &Setting) -> String {
    format!("{}/{}", if setting.is_of_bucket { "bucket-rules" } else { "rule" }, setting.prefix)
}

/// The name under which a record is noted before it is written. Several processes may each have one under way.
fn intent(id: &str, digest: u64) -> String {
    format!("intent/{digest:x}/{id}")
}

/// The record that such a name is of.
fn intended(name: &str) -> Option<&str> {
    Some(name.strip_prefix("intent/")?.split_once('/')?.1)
}

/// What the opposite mirror may take over of a note: the records that both sites have had.
pub fn shared(noted: &BTreeMap<String, u64>) -> BTreeMap<String, u64> {
    let is_mark = |name: &str| erased::is_mark(name) || name.starts_with(BRIDGED);
    let is_record = |name: &str| name != CONFLICTS && intended(name).is_none() && !is_mark(name);
    noted.clone().into_iter().filter(|(name, _)| is_record(name)).collect()
}

async fn has_any(site: &Site, scan: Scan, counts: impl Fn(&Record) -> bool) -> Result<bool> {
    let mut scanner = scan.await.context(site.name)?;
    while let Some(Entry::Key(record, _)) = scanner.next().await.context(site.name)? {
        if counts(&record) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The buckets that the target should have. Each that it has keeps its date.
async fn wanted_buckets(
    site: &Site,
    [source, target]: [&Buckets; 2],
    copied: &BTreeMap<String, u64>,
) -> Result<Buckets> {
    let mut wanted = Buckets::from_iter(source.iter().map(|(name, it)| (name.clone(), json!(without(it, &["mark"])))));
    for (name, present) in target {
        let (keys, is_own) = (format!("{name}/"), !copied.contains_key(&format!("{BUCKETS}/{name}")));
        let stays = match wanted.get_mut(name) {
            Some(bucket) => {
                bucket["created_unix_ms"] = present["created_unix_ms"].clone();
                present.get("has_rules").inspect(|&flag| bucket["has_rules"] = flag.clone());
                is_own && without(bucket, &["has_rules"]) != without(present, &["has_rules"])
            }
            // The source's access key may not show a bucket that is wider than the mirror.
            None if is_own || !keys.starts_with(&site.prefix) => true,
            None => has_any(site, site.client.scan(&keys).versions().limit(1), |_| true).await?,
        };
        if stays {
            wanted.insert(name.clone(), present.clone());
        }
    }
    Ok(wanted)
}

#[derive(Default)]
pub struct Copier {
    warned: HashSet<String>,
    /// For each prefix whose rules wait: a digest of the source's, and when those were first read.
    waiting: HashMap<String, (u64, Instant)>,
    /// The target's access key may set no rule.
    lacks_right: bool,
    /// `--overwrite` settles only the [losses](erased) that were noted before.
    has_written: bool,
    /// The source's rules at the last whole copy, and when that began.
    last: Option<(Table, Instant)>,
}

impl Copier {
    pub async fn keep_copying(&mut self, link: &Link) -> Infallible {
        loop {
            tokio::time::sleep(COPIES_EVERY).await;
            let (refreshed, copied) = join(link.source_rules.refresh(&link.source), self.copy(link)).await;
            if copied.as_ref().is_err_and(|error| !may_pass(error)) {
                // A rule that the target refuses must not hold the values up for ever.
                link.source_rules.note_copied(link.source_rules.latest());
            }
            copied.and(refreshed).unwrap_or_else(|error| link.warn_of(&error));
        }
    }

    fn warn_once(&mut self, text: String) {
        if self.warned.insert(text.clone()) {
            warn(text);
        }
    }

    /// Says whether all is copied, or counted as a conflict. If not, it must be called again after a pass.
    pub async fn copy(&mut self, link: &Link) -> Result<bool> {
        // The source comes last, so that a record is only ever swapped for a later one.
        let began = Instant::now();
        let ((target, notes), source) =
            (Records::read_with_notes(&link.target).await?, Records::read(&link.source).await?);
        link.target_rules.store(digest(&target.rules), Relaxed);
        if !link.is_planned(&notes) {
            return Ok(false);
        }
        let copied = target.copied(&notes);
        let mut buckets = wanted_buckets(&link.target, [&source.buckets, &target.buckets], &copied).await?;
        let lacks_right = self.lacks_right;
        let (origins, claims) = (
            Origins { copied: target.copied_settings(&notes), adopts: link.overwrites },
            Claims::new(&notes, &source, &target),
        );
        let must_stay = |setting: &Setting| {
            let bucket = setting.prefix.trim_end_matches('/');
            lacks_right
                || !setting.prefix.starts_with(&link.plan.prefix)
                || (setting.is_of_bucket && buckets.contains_key(bucket) && !source.buckets.contains_key(bucket))
        };
        let (mut waiting, mut is_known) = (HashMap::new(), true);
        let has_own_data = async |keys: &str| {
            if source.unconfirmed.is_some() {
                return Ok(true);
            }
            let rules = digest(&Vec::from_iter(source.rules.iter().filter(|(prefix, _)| keys.starts_with(*prefix))));
            let since = self.waiting.get(keys).filter(|it| it.0 == rules).map_or_else(Instant::now, |it| it.1);
            waiting.insert(keys.to_owned(), (rules, since));
            let answer = has_own_data(link, &notes, &claims, keys, began - since).await?;
            is_known &= answer.is_some();
            Ok(answer != Some(false))
        };
        let mut verdict = rules::judge(&source.rules, &target.rules, origins, must_stay, has_own_data).await?;
        self.waiting = waiting;
        verdict.bridge_withheld(&source.rules);
        if !link.plan.prefix.is_empty()
            && !verdict.endangered.is_empty()
            && link.source.format().await? == Format::FIFTH
        {
            // Release 0.5.0 shows an access key no rule that is wider than its prefix.
            let shown = source.rules.keys().chain(verdict.table.keys().filter(|it| it.starts_with(&link.plan.prefix)));
            verdict.endangered.retain(|span| shown.clone().any(|it| span.starts_with(it)));
        }
        let conflicts = is_known.then(|| self.name_differences(link, &verdict, &source));

        let mut rules = verdict.table;
        rules::tie_to_buckets(&mut rules, &buckets);
        for (name, bucket) in &mut buckets {
            if rules.get(&format!("{name}/")).is_some_and(|it| it.bucket.is_some()) && source.buckets.contains_key(name)
            {
                bucket["has_rules"] = true.into();
            }
        }
        let records = [&source, &target, &Records { buckets, rules, unconfirmed: None }];
        Ok(self.write(link, (&notes, began), records, [&verdict.copied, &verdict.withheld], conflicts).await?
            && is_known)
    }

    /// Returns how many are conflicts. What was set at the target is one only if it deletes what the source keeps.
    fn name_differences(&mut self, link: &Link, verdict: &Verdict, source: &Records) -> u64 {
        let is_wider = |prefix: &String| !prefix.starts_with(&link.plan.prefix);
        let lacks_right = self.lacks_right;
        let is_unwritten = |it: &Setting| {
            lacks_right && !is_wider(&it.prefix) && (verdict.copied.contains(it) || it.digest(&verdict.table).is_none())
        };
        for setting @ Setting { prefix, .. } in &verdict.own {
            let (start, why) = match is_unwritten(setting) {
                true => ("Conflict: the", "copying those needs an admin key at the target"),
                false if is_wider(prefix) => ("The", "that is wider than the mirror"),
                false => ("The", "the target keeps what was set there, and the rules of a bucket that stays"),
            };
            self.warn_once(format!("{start} sites have different rules for {prefix:?}, as {why}"));
        }
        for Setting { prefix, .. } in &verdict.withheld {
            let why = match source.unconfirmed {
                Some(_) => "for `oncekv rule confirm` at the source",
                None => {
                    "until the conflicts are settled, as it might delete what only the target has or keeps; see --overwrite"
                }
            };
            self.warn_once(format!("Conflict: the rule for {prefix:?} waits {why}"));
        }
        // A wider span has none of the mirror's keys if a longer one has them all.
        let prefixes = source.rules.keys().chain(verdict.table.keys());
        let nearest = prefixes.filter(|it| link.plan.prefix.starts_with(*it)).map(String::len).max().unwrap_or(0);
        let endangered = verdict.endangered.iter().find(|span| span.len() >= nearest).inspect(|prefix| {
            self.warn_once(format!(
                "Conflict: the target's rules for {prefix:?} delete what the source keeps; change or remove them"
            ));
        });
        let unwritten = verdict.own.iter().filter(|setting| is_unwritten(setting)).count();
        (verdict.withheld.len() + unwritten) as u64 + u64::from(endangered.is_some())
    }

    /// False if it could not finish, as when somebody else has changed a record or the note meanwhile.
    async fn write(
        &mut self,
        link: &Link,
        (notes, read_at): (&Notes, Instant),
        [source, target, wanted]: [&Records; 3],
        [copied_settings, withheld]: [&BTreeSet<Setting>; 2],
        mut conflicts: Option<u64>,
    ) -> Result<bool> {
        let (before, noted) = notes.records().unzip();
        let (mut before, mut noted) = (before.cloned().unwrap_or_default(), noted.cloned());
        let (mut note, copied) = (before.clone(), target.copied(notes));
        let mut save = async |note: &BTreeMap<String, u64>| {
            if *note != before {
                noted = link.target.note(Content::Records(note.clone()), noted.as_ref(), Some(&link.planned)).await?;
                before = note.clone();
                return anyhow::Ok(noted.is_some());
            }
            Ok(true)
        };
        let [there, old, mut new] = [source, target, wanted].map(Records::digests);
        let of_settings = HashSet::<_>::from_iter(copied_settings.iter().map(id));
        // Nothing is lost by taking an equal bucket for the source's, as only an empty one is removed.
        new.retain(|id, it| match id.starts_with(BUCKETS) {
            true => there.get(id) == Some(it) || copied.contains_key(id) || !old.contains_key(id),
            false => of_settings.contains(id),
        });
        // Or after a crash a record would seem to have been set at the target.
        note.extend(new.iter().filter(|&(id, it)| old.get(id) != Some(it)).map(|(id, &it)| (intent(id, it), it)));
        if link.overwrites && !self.has_written {
            note.retain(|name, _| !erased::is_mark(name));
        }
        let last = self.last.clone();
        let mark = |note: &mut _| {
            let lately = last.as_ref().filter(|(_, began)| began.elapsed() < LATELY).map(|(rules, _)| rules);
            let unix_ms = notes.now_unix_ms + read_at.elapsed().as_millis() as u64;
            erased::mark(note, [&target.rules, &wanted.rules], lately, unix_ms)
        };
        mark(&mut note);
        let waits = |span: &str| withheld.iter().any(|it| span.starts_with(&it.prefix));
        for span in rules::spans_that_differ(&target.rules, &source.rules).into_iter().filter(|span| waits(span)) {
            if [target, wanted].map(|it| Policy::of(&it.rules, &span).keep().is_some()) == [false, true] {
                note.insert(format!("{BRIDGED}{span}"), notes.now_unix_ms);
            }
        }
        if !save(&note).await? {
            return Ok(false);
        }
        self.has_written = true;

        let names = BTreeSet::from_iter(target.buckets.keys().chain(wanted.buckets.keys()));
        let of_bucket = |name: &String| {
            let [from, to] = [target, wanted].map(|records| records.buckets.get(name).cloned());
            (from != to).then(|| SwapRecord { registry: BUCKETS.into(), name: name.clone(), from, to })
        };
        let path = format!("{PATH}?{}", encode_pairs([("prefix", &link.plan.prefix), ("plan", &link.planned.version)]));
        // Release 0.5.0 refuses that query.
        let path = if link.format >= Format::SIXTH { path } else { PATH.into() };
        // In this order, no bucket is ever without its versioning.
        for swap in
            rules::swaps(&target.rules, &wanted.rules).into_iter().chain(names.into_iter().filter_map(of_bucket))
        {
            match link.target.client.call_json::<()>(Method::PUT, &path, Some(&swap)).await {
                Err(Error::ConditionFailed { .. }) => return Ok(false),
                Err(Error::Refused { status: 403, .. }) if swap.registry == RULES && !self.lacks_right => {
                    self.lacks_right = true;
                    return Box::pin(self.copy(link)).await;
                }
                Err(Error::Refused { status: 403, message, .. }) => {
                    self.warn_once(format!("Left out {:?} of the {}: {message}", swap.name, swap.registry));
                    let id = format!("{}/{}", swap.registry, swap.name);
                    new.remove(&id);
                    new.extend(copied.get(&id).map(|&digest| (id, digest)));
                }
                swapped => swapped.context(link.target.name)?,
            }
        }
        link.source_rules.note_copied(source.rules.clone().into());

        // An intent is void once its record has changed, since its swap names the one before.
        let is_open = |name: &str| intended(name).is_some_and(|id| note.get(id) == new.get(id));
        let intents = Vec::from_iter(note.clone().into_iter().filter(|(name, _)| is_open(name)));
        conflicts = conflicts.or(note.get(CONFLICTS).copied()).filter(|&count| count > 0);
        new.extend(intents.into_iter().chain(conflicts.map(|count| (CONFLICTS.into(), count))));
        new.extend(
            note.into_iter().filter(|(name, _)| erased::is_mark(name) || name.strip_prefix(BRIDGED).is_some_and(waits)),
        );
        let (may_have_erased, is_saved) = (mark(&mut new), save(&new).await);
        self.last = Some((source.rules.clone(), read_at));
        link.wants_sweep.fetch_or(may_have_erased, Relaxed);
        Ok(is_saved? && (!may_have_erased || self.lacks_right))
    }
}

/// Whether the target has values or versions under the prefix that aren't the source's. `None` until a whole pass has begun in the time
/// for which the source's rule has `waited`, as `recover` may have brought that back, and until a sweep has found what that has lost.
async fn has_own_data(
    link: &Link,
    notes: &Notes,
    claims: &Claims,
    keys: &str,
    waited: Duration,
) -> Result<Option<bool>> {
    let (site, scan) = (&link.target, link.target.bulk.scan(keys).versions().modified_given());
    if link.overwrites || !has_any(site, scan.clone().limit(1), |_| true).await? {
        return Ok(Some(false));
    }
    let has_some = |span: &Span| span.contains(keys) || span.start.starts_with(keys);
    let progress = notes.progress_of(has_some).expect("it has a plan");
    if progress.conflicts > 0 || progress.parts_comparing > 0 || progress.lag_seconds >= waited.as_secs_f64() {
        return Ok((progress.conflicts > 0).then_some(true));
    }
    if !crate::prune::has_kept_any(site.client.scan(keys)).await? {
        return Ok(Some(false));
    }
    if versions::is_wanted(link, notes) {
        return Ok(None);
    }
    let doubts_all = claims.last.source_point.is_none() && !claims.last.doubted.is_empty();
    let is_source_s =
        |it: &Record| came_by(it, &link.plan) && !claims.was_doubted(it) && claims.of_key(&it.key) == Claim::Source;
    // Without the waiting rule, the target would not have kept those.
    let bridged = notes.records().and_then(|(note, _)| note.get(&format!("{BRIDGED}{keys}")).copied());
    let is_older = |it: &Record| bridged.is_none() || replaced_unix_ms(it) < bridged;
    has_any(site, scan, |it| it.order.is_some() && !it.deleted && is_older(it) && (doubts_all || !is_source_s(it)))
        .await
        .map(Some)
}
