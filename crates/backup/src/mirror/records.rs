//! Copies the S3 buckets that the prefix's keys may be in, and the rules within it. One that was made or changed at the target is left alone.

use super::{
    link::{Link, Site},
    listing,
};
use crate::span::Span;
use anyhow::{Context, Result};
use oncekv_api::mirror::{BUCKETS, Content, Notes, RULES, Records, SwapRecord, keys_of_record};
use oncekv_client::{Error, Method};
use oncekv_command::output::warn;
use oncekv_types::PrefixRules;
use serde::Deserialize;
use serde_json::Value;
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    convert::Infallible,
    time::{Duration, Instant},
};

const PATH: &str = "/v1/mirror/records";
const COPIES_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Copier {
    warned: HashSet<String>,
    /// For each prefix whose rule waits: that rule's digest, and when it was first read.
    waiting: HashMap<String, (Option<u64>, Instant)>,
}

/// Two buckets that differ only in their dates count as one.
fn digest(record: &Value) -> u64 {
    let fields = record.as_object().into_iter().flatten().filter(|(name, _)| *name != "created_unix_ms");
    xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&BTreeMap::from_iter(fields)).expect("it has text keys"))
}

/// The name under which a record is noted before it is written. Several processes may each have one under way.
fn intent(id: &str, digest: u64) -> String {
    format!("next/{digest:x}/{id}")
}

/// The target refuses any that are malformed.
fn rules(record: Option<&Value>) -> PrefixRules {
    record.and_then(|record| PrefixRules::deserialize(record).ok()).unwrap_or_default()
}

/// Once the target has the source's record for the prefix. If that has no rule, a shorter prefix's counts, which may be either site's.
fn may_delete_sooner(prefix: &str, target: &BTreeMap<String, Value>, source: &BTreeMap<String, Value>) -> bool {
    let under = |own: &BTreeMap<String, Value>, wider: &BTreeMap<String, Value>| {
        let mut shorter = prefix.char_indices().rev().filter_map(|(at, _)| rules(wider.get(&prefix[..at])).rule);
        let own = rules(own.get(prefix));
        PrefixRules { rule: own.rule.or_else(|| shorter.next()), ..own }
    };
    [target, source].iter().any(|wider| under(source, wider).may_delete_before(&under(target, target)))
}

async fn registries(site: &Site) -> Result<Records> {
    site.client.call_json(Method::GET, PATH, None::<&()>).await.context(site.name)
}

impl Copier {
    pub async fn keep_copying(&mut self, link: &Link) -> Infallible {
        loop {
            tokio::time::sleep(COPIES_EVERY).await;
            self.copy(link).await.unwrap_or_else(|error| link.warn_of(&error));
        }
    }

    fn warn_once(&mut self, text: String) {
        if self.warned.insert(text.clone()) {
            warn(text);
        }
    }

    /// A rule that deletes would take those too. Only a whole pass since the rule was read shows that there are none, as `recover` may
    /// have brought it back.
    async fn may_have_conflicts(&mut self, link: &Link, notes: &Notes, keys: &str, waited: Duration) -> Result<bool> {
        if link.overwrites || !listing::has_keys(&link.target, link.target.client.scan(keys)).await? {
            return Ok(false);
        }
        let has_some = |span: &Span| span.contains(keys) || span.start.starts_with(keys);
        let progress = notes.progress_of(has_some).expect("it has a plan");
        if progress.conflicts > 0 {
            self.warn_once(format!(
                "The rule for {keys:?} waits until the conflicts are settled, as it might delete them"
            ));
        }
        Ok(progress.conflicts > 0 || progress.parts_comparing > 0 || progress.lag_seconds >= waited.as_secs_f64())
    }

    pub async fn copy(&mut self, link: &Link) -> Result<()> {
        let began = Instant::now();
        // The source comes last, so that a record is only ever swapped for a later one.
        let (notes, target) = (link.target.notes().await?, registries(&link.target).await?);
        let source = registries(&link.source).await?;
        if notes.plan().is_none_or(|(_, noted)| noted.version != link.planned.version) {
            return Ok(());
        }
        let (before, noted) = notes.records().unzip();
        let (mut before, mut noted) = (before.cloned().unwrap_or_default(), noted.cloned());
        let (mut copied, prefix) = (before.clone(), &link.plan.prefix);
        let waited = std::mem::take(&mut self.waiting);
        // In this order, no bucket is ever without its versioning.
        for registry in [RULES, BUCKETS] {
            // And in this one, no key is ever under a rule that it has at neither site.
            let removed = target[registry].keys().filter(|name| !source[registry].contains_key(*name));
            for name in source[registry].keys().rev().chain(removed) {
                let (keys, id) = (keys_of_record(registry, name), format!("{registry}/{name}"));
                let [from, to] = [&target, &source].map(|site| site[registry].get(name).cloned());
                let [old, new] = [&from, &to].map(|record| record.as_ref().map(digest));
                if !keys.starts_with(prefix) && !prefix.starts_with(&keys) {
                    continue;
                }
                if old != new {
                    if registry == RULES && !keys.starts_with(prefix) {
                        self.warn_once(format!(
                            "The sites have different rules for {name:?}, which is wider than the mirror"
                        ));
                        continue;
                    }
                    let is_own = |registry: &str, name: &str| {
                        let (id, record) = (format!("{registry}/{name}"), target[registry].get(name).map(digest));
                        record.is_some_and(|it| copied.get(&id) != Some(&it) && !copied.contains_key(&intent(&id, it)))
                            && record != source[registry].get(name).map(digest)
                    };
                    if is_own(registry, name)
                        || (registry == RULES
                            && rules(to.as_ref()).bucket.is_some()
                            && is_own(BUCKETS, name.trim_end_matches('/')))
                    {
                        self.warn_once(format!(
                            "Conflict: the target keeps {name:?} among its {registry}, as it was set there"
                        ));
                        continue;
                    }
                    let is_in_use = registry == BUCKETS
                        && to.is_none()
                        && listing::has_keys(&link.target, link.target.client.scan(&keys)).await?;
                    let since = waited.get(&keys).filter(|it| it.0 == new).map_or_else(Instant::now, |it| it.1);
                    if registry == RULES
                        && may_delete_sooner(name, &target[RULES], &source[RULES])
                        && self.may_have_conflicts(link, &notes, &keys, began - since).await?
                    {
                        self.waiting.insert(keys.clone(), (new, since));
                    }
                    if is_in_use
                        || self
                            .waiting
                            .keys()
                            .any(|longer| *longer == keys || (registry == RULES && longer.starts_with(&keys)))
                    {
                        continue;
                    }
                    // Or after a crash the record would seem to have been set at the target.
                    copied.extend(new.map(|new| (intent(&id, new), new)));
                    if copied != before {
                        let content = Content::Records(copied.clone());
                        let Some(later) = link.target.note(content, noted.as_ref(), Some(&link.planned)).await? else {
                            return Ok(());
                        };
                        (before, noted) = (copied.clone(), Some(later));
                    }
                    let swap = SwapRecord { registry: registry.into(), name: name.clone(), from, to };
                    match link.target.client.call_json::<()>(Method::PUT, PATH, Some(&swap)).await {
                        Err(Error::ConditionFailed { .. }) => continue,
                        Err(Error::Refused { status: 403, message, .. }) => {
                            self.warn_once(format!("Left out {name:?} of the {registry}: {message}"));
                            continue;
                        }
                        swapped => swapped.context(link.target.name)?,
                    }
                }
                let earlier = match new {
                    Some(digest) => copied.insert(id.clone(), digest),
                    None => copied.remove(&id),
                };
                if earlier != new {
                    copied.retain(|name, digest| *name != intent(&id, *digest));
                }
            }
        }
        if before != copied {
            link.target.note(Content::Records(copied), noted.as_ref(), Some(&link.planned)).await?;
        }
        Ok(())
    }
}
