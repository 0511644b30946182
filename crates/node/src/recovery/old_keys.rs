//! Finds blobs by their names, on a node that may have missed the batches that moved them.
//!
//! Its peers ask under the new keys, and it may have the last intact copy under an old one. Nothing on its disk tells of the
//! move, so it has to walk its keys.

use crate::{
    cx::Cx,
    env::Env,
    replicas::Replicas,
    task::{Served, Shared},
};
use oncekv_replication::Surroundings;
use oncekv_storage::{Result, View};
use oncekv_types::{Key, Moment, Span, Stamp, Version};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const KEYS_PER_STEP: usize = 4096;
/// Repair asks again twice a second.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const MOST_NAMES: usize = 1 << 14;

#[derive(Default)]
pub struct OldKeys {
    /// What each search has found, and until when that is remembered.
    searched: Shared<BTreeMap<Version, (Option<Key>, Moment)>>,
}

impl OldKeys {
    pub(super) fn on_tick(&self, now: Moment) {
        self.searched.with(|searched| searched.retain(|_, (_, until)| now < *until));
    }

    /// The key under which a search has lately found the blob.
    pub(super) fn key_of(&self, name: Version) -> Option<Key> {
        self.searched.with(|searched| searched.get(&name)?.0.clone())
    }

    /// Looks for those of one range's blobs that it has not looked for lately. A replica that follows a leader will hear of the move itself.
    pub(super) async fn search_near(&self, cx: &Cx, key: &Key, mut names: BTreeSet<Version>) -> Served<()> {
        self.searched.with(|searched| names.retain(|name| !searched.contains_key(name)));
        let span = cx.with(|replicas, env| {
            let own = replicas.owner(key);
            let leader = own.filter(|own| own.is_complete()).and_then(|own| own.group().leader());
            let is_led = leader.is_some_and(|leader| env.peers.is_up(leader));
            let range = own.map(|own| own.range()).or_else(|| Some(&env.routes.find(key)?.range));
            range.filter(|_| !is_led).map(|range| range.span.clone())
        });
        let Some(span) = span else { return Ok(()) };
        self.search(cx, span, names.clone()).await?;
        let until = cx.now() + REMEMBERED_FOR;
        self.searched
            .with(|searched| names.into_iter().for_each(|name| _ = searched.entry(name).or_insert((None, until))));
        Ok(())
    }

    /// Whether any of these is intact under a key of the span. If so, it is lent from then on.
    pub async fn has_any(&self, cx: &Cx, span: &Span, names: BTreeSet<Version>) -> Served<bool> {
        let has_any = || names.iter().any(|&name| self.key_of(name).is_some_and(|key| span.contains(&key)));
        if !has_any() {
            self.search(cx, span.clone(), names.clone()).await?;
        }
        Ok(has_any())
    }

    async fn search(&self, cx: &Cx, mut span: Span, names: BTreeSet<Version>) -> Served<()> {
        let (names, mut found) = (Arc::new(names), BTreeMap::new());
        while !span.is_empty() && found.len() < names.len() {
            let (view, names) = (cx.env(|env| env.store.view().clone()), names.clone());
            let step = move |view: &View| {
                for (number, row) in view.items(&span).enumerate() {
                    let (key, record) = row?;
                    if number == KEYS_PER_STEP {
                        return Ok((found, span.from(&key)));
                    }
                    let wanted = record.intact_blobs().into_iter().filter(|blob| names.contains(&blob.version));
                    found.extend(wanted.map(|blob| (blob.version, key.clone())));
                }
                Result::Ok((found, span.from(&span.end)))
            };
            (found, span) = cx.read_index(&view, step).await?;
        }
        let until = cx.now() + REMEMBERED_FOR;
        self.searched.with(|searched| searched.extend(found.into_iter().map(|(name, key)| (name, (Some(key), until)))));
        Ok(())
    }
}

/// The first blobs of each range that are missing here, and may have been moved. A split may since have parted them from their old keys.
pub(super) fn lacking(replicas: &Replicas, env: &Env) -> Result<BTreeSet<Version>> {
    let (mut names, mut rest) = (BTreeSet::new(), Span::all());
    while names.len() < MOST_NAMES
        && let Some(start) = env.store.needing_repair(&rest, 1)?.pop()
    {
        let own = replicas.owner(&start);
        rest.start = own.map_or_else(|| replicas.next_owned(&start), |own| own.range().span.end.clone());
        // A copy has yet to ask its leader.
        if own.is_none_or(|it| it.stamps().last_move > Stamp(0) && it.is_complete() && !it.group().is_standing_in()) {
            for key in env.store.needing_repair(&Span { start, end: rest.start.clone() }, env.settings.step_keys)? {
                let record = env.store.view().item(&key)?;
                names.extend(record.iter().flat_map(|it| it.locate_missing(&key)).map(|blob| blob.version));
            }
        }
    }
    Ok(names)
}
