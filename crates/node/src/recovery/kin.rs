//! Lets the versions of one key share their blobs here too, so that a base is fetched and stored once.

use crate::{cx::Cx, replicas::history, task::Served};
use oncekv_storage::{Located, Result, View};
use oncekv_types::{Key, Version};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const SHARED_IN_A_TURN: usize = 128;

/// Gives each of these the blob from another version of its key, if one has it. Returns those that have to be fetched.
pub(super) async fn share(cx: &Cx, wanted: Vec<Located>) -> Served<Vec<Located>> {
    if wanted.is_empty() {
        return Ok(wanted);
    }
    let mut sought = BTreeMap::<Key, BTreeSet<Version>>::new();
    wanted.iter().for_each(|blob| _ = sought.entry(blob.key.client_key()).or_default().insert(blob.version));
    let view = cx.env(|env| env.store.view().clone());
    let lenders = cx.read_index(&view, move |view: &View| lenders(view, sought)).await?;
    // What follows may wait for a merge, whose replaced tables this would keep.
    drop(view);
    let (mut left, mut shared) = (Vec::new(), 0);
    for blob in wanted {
        let Some(lender) = lenders.get(&(blob.key.client_key(), blob.version)) else {
            left.push(blob);
            continue;
        };
        shared += 1;
        if shared % SHARED_IN_A_TURN == 0 {
            cx.sleep_exactly(Duration::from_millis(1)).await;
        }
        while !cx.env(|env| env.store.has_room_to_repair(&blob.key)) {
            cx.tick().await;
        }
        let record = cx.env(|env| {
            env.store.share_blob(lender, &blob.key, blob.blob())?;
            env.store.view().item(&blob.key)
        })?;
        left.extend(record.is_none_or(|record| !record.intact_blobs().contains(&blob.blob())).then_some(blob));
    }
    Ok(left)
}

fn lenders(view: &View, sought: BTreeMap<Key, BTreeSet<Version>>) -> Result<BTreeMap<(Key, Version), Key>> {
    let mut lenders = BTreeMap::new();
    for (key, mut names) in sought {
        let mut versions = history::with_staged(view, &key);
        while !names.is_empty()
            && let Some((lender, record)) = versions.next().transpose()?
        {
            let found = record.intact_blobs().into_iter().filter(|blob| names.remove(&blob.version));
            lenders.extend(found.map(|blob| ((key.clone(), blob.version), lender.clone())));
        }
    }
    Ok(lenders)
}

/// Returns those to fetch now, and those that can share their blobs afterwards.
pub(super) async fn sift(cx: &Cx, wanted: Vec<Located>) -> Served<(Vec<Located>, Vec<Located>)> {
    if !wanted.iter().any(|blob| blob.key.is_in_history()) {
        return Ok((wanted, Vec::new()));
    }
    let mut seen = BTreeSet::new();
    Ok(share(cx, wanted).await?.into_iter().partition(|blob| seen.insert((blob.key.client_key(), blob.version))))
}
