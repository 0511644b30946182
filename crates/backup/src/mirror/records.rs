//! Copies the S3 buckets that the prefix's keys may be in, and the rules within it. One that was made or changed at the target is left alone.

use super::link::{Link, Site};
use anyhow::{Context, Result};
use oncekv_api::mirror::{BUCKETS, Content, RULES, Records, SwapRecord, keys_of_record};
use oncekv_client::{Error, Method};
use oncekv_command::output::warn;
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    convert::Infallible,
    time::Duration,
};

const PATH: &str = "/v1/mirror/records";
const COPIES_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Copier {
    warned: HashSet<String>,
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

    pub async fn copy(&mut self, link: &Link) -> Result<()> {
        // The source comes last, so that a record is only ever swapped for a later one.
        let (notes, target) = (link.target.notes().await?, registries(&link.target).await?);
        let source = registries(&link.source).await?;
        if notes.plan().is_none_or(|(_, noted)| noted.version != link.planned.version) {
            return Ok(());
        }
        let (before, noted) = notes.records().unzip();
        let (mut before, mut noted) = (before.cloned().unwrap_or_default(), noted.cloned());
        let (mut copied, prefix) = (before.clone(), &link.plan.prefix);
        // In this order, no bucket is ever without its versioning.
        for registry in [RULES, BUCKETS] {
            for name in BTreeSet::from_iter(source[registry].keys().chain(target[registry].keys())) {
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
                    if old.is_some_and(|old| copied.get(&id) != Some(&old) && !copied.contains_key(&intent(&id, old))) {
                        self.warn_once(format!(
                            "Conflict: the target keeps {name:?} among its {registry}, as it was set there"
                        ));
                        continue;
                    }
                    let is_in_use = registry == BUCKETS
                        && to.is_none()
                        && super::listing::has_keys(&link.target, link.target.client.scan(&keys)).await?;
                    if is_in_use {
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
