//! Cuts a backup into parts. Each lies within one range, so that it is read from one node's own disk.
//!
//! A point is tied to its span. So a backup of changes keeps each part of the earlier one, unless its changes are too many.

use crate::{
    archive::{Header, buckets::all_settings},
    earlier::unless_gone,
    save::Job,
    span::Span,
    threads::{for_each, retrying, wait},
};
use anyhow::{Result, ensure};
use oncekv_api::{Registries, RouteHint, RouteHints, encode, unescape};
use oncekv_client::{Change, Client, Entry, MAX_KEY_BYTES, Method, Scan};
use oncekv_types::PrefixRules;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashSet};

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub header: Header,
    /// The id of the cluster that is being saved, unless release 0.2 was involved.
    pub cluster: Option<String>,
    /// Those at the start. One that is deleted meanwhile may still have objects in an early part.
    #[serde(default)]
    pub buckets: BTreeMap<String, serde_json::Value>,
    /// Those at the start.
    #[serde(default)]
    pub rules: BTreeMap<String, PrefixRules>,
    /// For all the keys, from before any part was saved.
    #[serde(default)]
    pub point: Option<String>,
    /// In key order, with no gaps.
    pub parts: Vec<Planned>,
}

#[derive(Serialize, Deserialize)]
pub struct Planned {
    #[serde(flatten)]
    pub span: Span,
    /// The URLs of its range's replicas when the plan was made. They serve only to spread the work.
    pub nodes: Vec<String>,
}

impl Plan {
    pub fn new(job: &Job, part_bytes: u64, jobs: usize) -> Result<Self> {
        let (client, header) = (&job.client, job.header.clone());
        let earlier = job.earlier.as_ref().map_or(&[][..], |earlier| &earlier.spans);
        let kept =
            for_each(jobs, earlier, |span| Ok(retrying(|| can_keep(job, span, part_bytes))?.then(|| span.clone())))?;
        let kept = BTreeMap::from_iter(kept.into_iter().flatten().map(|span| (span.start.clone(), span)));
        let cut = |range: &Planned| match kept.contains_key(&range.span.start) {
            true => Ok(vec![(range.span.start.clone(), range.nodes.clone())]),
            false => retrying(|| cut(job.scan(&range.span), range, part_bytes)),
        };
        let hints = wait(routes(client, &header.prefix))?;
        let starts = for_each(jobs, &around(ranges(hints.routes, &header.prefix)?, &kept), cut)?;
        let Registries { buckets, rules, .. } = job.registries()?.unwrap_or_default();
        let (parts, point) = (spans(starts.into_iter().flatten().collect()), retrying(|| current_point(job))?);
        Ok(Self { parts, header, cluster: hints.cluster, buckets, rules, point })
    }

    /// Once every part is saved: whether they stand for one point, at which these were the rules and the buckets' settings.
    pub fn is_one_point(&self, client: &Client, now: Option<&Registries>) -> Result<bool> {
        // A policy that is the same at both ends may have been gone in between.
        let is_as_planned = |now: &Registries| now.rules == self.rules && all_settings(&now.buckets).is_empty();
        if self.parts.len() == 1 && all_settings(&self.buckets).is_empty() && now.is_none_or(is_as_planned) {
            return Ok(true);
        }
        let Some(point) = &self.point else { return Ok(false) };
        let is_unchanged = wait(async {
            // Erasing a version is no change. So this asks for versions, which a range that has kept any refuses.
            let mut changes = client.scan(&self.header.prefix).versions().limit(1).since(point).await?;
            Ok(changes.next().await?.is_none() && changes.point().is_some())
        });
        Ok(unless_gone(is_unchanged)? == Some(true))
    }

    /// Parts from two clusters would each be sound, and together a backup of neither.
    pub fn check_cluster(&self, client: &Client) -> Result<()> {
        // The route of one key, since only the id is wanted.
        let path = format!("/v1/routes?prefix={0}&end={0}%00", encode(&self.header.prefix));
        let hints: RouteHints = wait(client.call_json(Method::GET, &path, None::<&()>))?;
        let is_same = match (&self.cluster, &hints.cluster) {
            (Some(planned), Some(found)) => planned == found,
            // Release 0.2 tells no id, so only the nodes' addresses are left to go by.
            _ => {
                let known: HashSet<_> = self.parts.iter().flat_map(|part| &part.nodes).collect();
                wait(client.status())?.nodes.iter().any(|node| known.contains(&node.http_url))
            }
        };
        ensure!(is_same, "it holds a backup of another cluster; check --endpoint, or name another folder");
        Ok(())
    }
}

fn current_point(Job { client, header, .. }: &Job) -> Result<Option<String>> {
    Ok(wait(client.scan(&header.prefix).current_point())?)
}

/// From each start, and its nodes, to the next.
fn spans(starts: BTreeMap<String, Vec<String>>) -> Vec<Planned> {
    let ends: Vec<_> = starts.keys().skip(1).cloned().chain([String::new()]).collect();
    starts.into_iter().zip(ends).map(|((start, nodes), end)| Planned { span: Span { start, end }, nodes }).collect()
}

pub async fn routes(client: &Client, prefix: &str) -> Result<RouteHints> {
    let path = format!("/v1/routes?prefix={}", encode(prefix));
    Ok(client.call_json(Method::GET, &path, None::<&()>).await?)
}

pub fn ranges(routes: Vec<RouteHint>, prefix: &str) -> Result<Vec<Planned>> {
    let mut starts = BTreeMap::from([(String::new(), Vec::new())]);
    for route in routes {
        // A range may begin in the middle of a character, or at more than any key, and a scan can't.
        let mut start = unescape(&route.start)?;
        start.truncate(MAX_KEY_BYTES);
        let start = start.utf8_chunks().next().map_or("", |chunk| chunk.valid()).to_string();
        starts.insert(if *start > *prefix { start } else { String::new() }, route.replicas);
    }
    Ok(spans(starts))
}

/// Whether the cluster knows the changes to this part of the earlier backup, and they fit into one.
fn can_keep(job: &Job, span: &Span, part_bytes: u64) -> Result<bool> {
    let Some((point, _)) = job.earlier_point(span) else { return Ok(false) };
    let scan = job.scan(span);
    let fits = wait(async {
        let (mut changes, mut bytes) = (scan.since(point).await?, 0);
        while let Some(change) = changes.next().await? {
            match change {
                Change::Stored(record, _) if bytes > 0 && bytes + record.size > part_bytes => return Ok(false),
                Change::Stored(record, _) => bytes += record.size,
                Change::Deleted(_) => {}
            }
        }
        Ok(true)
    });
    Ok(unless_gone(fits)? == Some(true))
}

/// The spans in `kept`, which has them by their starts, and what they leave of the ranges.
fn around(ranges: Vec<Planned>, kept: &BTreeMap<String, Span>) -> Vec<Planned> {
    let is_kept =
        |key: &String| kept.range::<String, _>(..=key).next_back().is_some_and(|(_, span)| span.contains(key));
    let starts = ranges.iter().map(|range| &range.span.start).filter(|start| !is_kept(start));
    let nodes = |key: &String| ranges[ranges.partition_point(|range| range.span.start <= *key) - 1].nodes.clone();
    let starts = starts.chain(kept.values().flat_map(|span| [&span.start, &span.end]));
    spans(starts.map(|start| (start.clone(), nodes(start))).collect())
}

/// A range's own size doesn't count its large objects, so its keys are listed. A key's versions stay together.
fn cut(scan: Scan, range: &Planned, part_bytes: u64) -> Result<Vec<(String, Vec<String>)>> {
    wait(async {
        let (mut starts, mut scanner) = (vec![(range.span.start.clone(), range.nodes.clone())], scan.await?);
        let (mut key, mut key_bytes, mut bytes_before) = (String::new(), 0, 0);
        while let Some(Entry::Key(record, _)) = scanner.next().await? {
            // A key's versions come after the keys that go on from it with a zero byte.
            if record.key > key {
                (key, bytes_before, key_bytes) = (record.key, bytes_before + key_bytes, 0);
            }
            key_bytes += record.size;
            if bytes_before > 0 && bytes_before + key_bytes > part_bytes {
                starts.push((key.clone(), range.nodes.clone()));
                bytes_before = 0;
            }
        }
        Ok(starts)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_begins_where_a_scan_can() {
        let route = |start: String| RouteHint { start, end: None, leader: None, replicas: Vec::new() };
        let parts = ranges(vec![route("a%C3".into()), route(encode("€".repeat(700)))], "").unwrap();
        assert_eq!(Vec::from_iter(parts.into_iter().map(|part| part.span.start)), ["", "a", &"€".repeat(341)]);
    }
}
