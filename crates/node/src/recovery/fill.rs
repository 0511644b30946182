//! A stand-in fetches its range's older values, once placement has ordered that. It goes at the pace of any copy.
//!
//! Its leader then counts it as a copy, so a fill ends only after a checkpoint. It leaves a value missing only if that has met
//! damage: every member that answers lacks it, and at most one doesn't answer. That one may have it, and so stays a member.

use super::{
    copy::Lenders,
    repair::{Offer, Stored, ValueRepair},
};
use crate::{
    cx::Cx,
    replicas::{Replica, Replicas, copies},
    task::{Served, Shared, survive},
};
use oncekv_storage::{Located, Result, View};
use oncekv_types::{Descriptor, NodeId, RangeId, Role, Span, StandIn, Unique};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const REST_AFTER_FAILURE: Duration = Duration::from_millis(500);

pub struct Fills {
    cx: Cx,
    repair: Arc<ValueRepair>,
    /// Each with how many values its last step could get from no node.
    running: Shared<BTreeMap<RangeId, u64>>,
}

/// A replica, until it splits or has to copy keys again.
#[derive(Clone, Copy)]
struct Fill {
    range: RangeId,
    shape: Unique,
}

impl Fills {
    pub fn new(cx: Cx, repair: Arc<ValueRepair>) -> Self {
        Self { cx, repair, running: Shared::default() }
    }

    pub fn on_tick(self: &Arc<Self>, replicas: &Replicas) {
        for replica in replicas.iter().filter(|replica| is_due(replica)) {
            let (this, fill) = (self.clone(), Fill { range: replica.range().id, shape: replica.shape() });
            if !self.running.with(|running| running.contains_key(&fill.range)) {
                self.running.with(|running| running.insert(fill.range, 0));
                self.cx.spawn(async move {
                    let filled = this.fill(fill).await;
                    this.running.with(|running| running.remove(&fill.range));
                    filled
                });
            }
        }
    }

    /// How many values of the ranges that it leads no node has just given it.
    pub fn unreadable_values(&self, replicas: &Replicas) -> u64 {
        let leads = |range| replicas.get(range).is_some_and(|replica| replica.group().is_leader());
        self.running.with(|running| running.iter().filter(|&(&range, _)| leads(range)).map(|(_, count)| count).sum())
    }

    async fn fill(&self, fill: Fill) -> Served<()> {
        // A batch can move a missing value to a key that a pass has left behind.
        while !self.pass(fill).await? {}
        self.cx.checkpoint(self.cx.env(|env| env.store.secure_repairs())).await;
        self.cx.with(|replicas, _| copies::finish_fill(replicas, fill.range, fill.shape))
    }

    fn descriptor(&self, fill: Fill) -> Served<Descriptor> {
        self.cx.with(|replicas, _| Ok(replicas.in_shape(fill.range, fill.shape)?.range().clone()))
    }

    /// Goes once through the range's missing values. Returns whether there were none but lost ones.
    async fn pass(&self, fill: Fill) -> Served<bool> {
        let (mut rest, mut is_done) = (self.descriptor(fill)?.span, true);
        while !rest.is_empty() {
            let (view, limit) = self.cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
            let wanted;
            (wanted, rest) = self.cx.read_index(&view, move |view: &View| next_missing(view, rest, limit)).await?;
            // What follows may wait for a merge, whose replaced tables this would keep.
            drop(view);
            is_done &= self.fetch(fill, wanted).await?;
        }
        Ok(is_done)
    }

    /// Returns whether they are all lost.
    async fn fetch(&self, fill: Fill, mut wanted: Vec<Located>) -> Served<bool> {
        let Some(first) = wanted.first().map(|blob| blob.key.clone()) else { return Ok(true) };
        let (range, count) = (self.descriptor(fill)?, wanted.len() as u64);
        if !self.cx.env(|env| env.store.has_room_for_repairs()) {
            return self.rest().await;
        }
        // Placement has counted on the leader to send them.
        let leader = self.cx.env(|env| env.routes.find(&first)?.leader).filter(|&node| !range.is_stand_in(node));
        let (mut lenders, mut asked) = (self.repair.lenders(&first), vec![self.cx.env(|env| env.id)]);
        lenders.sort_by_key(|&node| Some(node) != leader);
        for &lender in &lenders {
            let (mut came, still_wanted) = (BTreeSet::new(), || self.descriptor(fill).map(drop));
            let note = |blob: &Located, offer| {
                if offer == Offer::Given {
                    came.insert((blob.key.clone(), blob.version));
                }
            };
            match survive(self.repair.copy(Lenders::Foremost(lender), wanted.clone(), still_wanted, note).await)? {
                Some(Stored::All) => asked.push(lender),
                Some(Stored::NotAll) => return self.rest().await,
                None => continue,
            }
            wanted.retain(|blob| !came.contains(&(blob.key.clone(), blob.version)));
        }
        let unfound = self.cx.env(|env| count_still_missing(env.store.view(), &wanted))?;
        let has_heard_all = lenders.iter().all(|lender| asked.contains(lender));
        self.running.with(|running| running.insert(fill.range, if has_heard_all { unfound } else { 0 }));
        let are_lost = has_heard_all && proves_loss(&range, &asked);
        if unfound == 0 || are_lost { Ok(unfound == count) } else { self.rest().await }
    }

    async fn rest(&self) -> Served<bool> {
        self.cx.sleep(REST_AFTER_FAILURE).await;
        Ok(false)
    }
}

fn is_due(replica: &Replica) -> bool {
    let group = replica.group();
    let is_ordered = || replica.range().member(group.node()).is_some_and(|own| own.stand_in == Some(StandIn::Fetching));
    group.is_standing_in() && group.is_whole() && is_ordered()
}

/// Whether a value that none of these nodes has must have met damage, since two members have stored it.
fn proves_loss(range: &Descriptor, asked: &[NodeId]) -> bool {
    let others = Vec::from_iter(range.members.iter().filter(|it| !asked.contains(&it.node)).map(|it| it.role));
    matches!(others[..], [] | [Role::Suspended])
}

/// The missing blobs of the span's first keys that have any, and the rest of the span.
fn next_missing(view: &View, span: Span, limit: usize) -> Result<(Vec<Located>, Span)> {
    let (keys, mut wanted) = (view.needing_repair(&span, limit)?, Vec::new());
    for key in &keys {
        wanted.extend(view.item(key)?.iter().flat_map(|record| record.locate_missing(key)));
    }
    let start = keys.last().map_or(span.end.clone(), |last| last.successor());
    Ok((wanted, Span { start, ..span }))
}

/// One that has been overwritten meanwhile doesn't count.
fn count_still_missing(view: &View, blobs: &[Located]) -> Result<u64> {
    let is_missing = |blob: &Located| {
        let record = view.item(&blob.key)?;
        Ok(record.is_some_and(|record| record.locate_missing(&blob.key).any(|it| it.version == blob.version)))
    };
    blobs.iter().map(|blob| is_missing(blob).map(u64::from)).sum()
}
