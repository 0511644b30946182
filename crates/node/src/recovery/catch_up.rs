//! A replica that the log can't bring up to date copies the difference. A new replica starts from nothing.
//!
//! It compares its keys and versions with a snapshot of the leader's, drops what the leader no longer has, and
//! fetches only the values that it lacks. Meanwhile it is marked partial, in the same checkpoints as those changes,
//! so after a crash it compares again and keeps what it had already fetched.

use super::repair;
use crate::{
    core::Core,
    replica::{Count, Holding, NEVER_AGAIN, receipts},
    task::{Cx, Fail, Served},
};
use bytes::Bytes;
use oncekv_storage::{Located, Place, Result, Shelf};
use oncekv_types::{Item, Key, NodeId, RangeId, Span, Unique};
use oncekv_wire::{Op, RangeState, Receipt, Reply};

/// How many ranges one node copies at a time.
const AT_ONCE: usize = 4;

impl Core {
    pub fn begin_catch_up(&mut self, range: RangeId, leader: NodeId) {
        let recovery = &mut self.recovery;
        let replica = &self.replicas[&range];
        let blocked = self.owners.range(..&replica.range().span.start).next_back();
        // Its parent here has yet to split. That will either make this replica, or give up the keys.
        let blocked =
            blocked.is_some_and(|(_, lower)| self.replicas[lower].range().span.contains(&replica.range().span.start));
        if blocked
            || replica.holds_last_state()
            || recovery.catching_up.len() >= AT_ONCE
            || recovery.sealing.contains_key(&range)
            || !recovery.catching_up.insert(range)
        {
            return;
        }
        let shape = replica.shape;
        self.spawn(move |cx| async move {
            let copied = copy(&cx, range, shape, leader).await;
            cx.core().recovery.catching_up.remove(&range);
            copied
        });
    }

    /// Makes the replica the partial owner of the state's span. Returns its new shape.
    fn claim(&mut self, shape: Unique, state: &RangeState) -> Served<Unique> {
        let (new, range) = (&state.range, state.range.id);
        let replica = self.replica_in_shape(range, shape)?;
        let behind = replica.holding == Holding::Nothing || replica.range().generation <= new.generation;
        let applying = replica.group.is_whole() && replica.group.applied().index < replica.group.committed();
        if !behind || applying || replica.holds_last_state() || state.applied.index < replica.group.committed() {
            return Err(Fail::Lost);
        }
        let overlapping: Vec<_> = self.owners_within(&new.span).filter(|other| other.id != range).collect();
        // A range keeps its start for life, so one whose start is now another's has been absorbed.
        if !overlapping.iter().all(|other| new.span.contains(&other.span.start) && other.generation < new.generation) {
            return Err(Fail::Lost);
        }
        for other in overlapping.into_iter().map(|other| other.id).collect::<Vec<_>>() {
            self.drop_replica(other, NEVER_AGAIN);
        }

        let new_shape = self.unique();
        let replica = self.replica_in_shape(range, shape)?;
        let old_span = replica.range().span.clone();
        replica.group.set_whole(false);
        replica.group.set_range(new.clone());
        replica.watchers.clear();
        (replica.holding, replica.shape, replica.changed) = (Holding::Partial, new_shape, true);
        self.scans.disturb_span(&old_span);
        self.scans.disturb_span(&new.span);
        self.owners.insert(new.span.start.clone(), range);
        self.may_have_orphans = true;
        self.dirty.insert(range);
        Ok(new_shape)
    }

    /// Makes the keys in `span` those listed, as far as one step goes. Returns the values that are needed, and
    /// moves the span's start past what is done.
    fn match_items(&mut self, span: &mut Span, listed: &mut Vec<(Key, Item)>) -> Result<Vec<Located>> {
        let view = self.store.view().clone();
        let (mut own, next) = super::source::page(view.items(span), 4 * self.settings.step_keys)?;
        span.start = next.unwrap_or(span.end.clone());
        own.reverse();
        let mut needed = Vec::new();
        for (key, item) in listed.drain(..listed.partition_point(|(key, _)| *key < span.start)) {
            while let Some((gone, record)) = own.pop_if(|(own, _)| *own < key) {
                self.store.delete(&gone, &record);
            }
            let old = own.pop_if(|(own, _)| *own == key).map(|(_, record)| record);
            self.metrics.catch_up_bytes_total += key.raw().len() as u64 + size_of::<Item>() as u64;
            if old.as_ref().is_none_or(|old| old.item != item) {
                self.store.put(&key, old.as_ref(), item, Place::default());
            } else if old.is_some_and(|old| !old.needs_repair()) {
                continue;
            }
            needed.extend(self.store.view().item(&key)?.map(|record| record.locate(&key)));
        }
        own.iter().for_each(|(gone, record)| self.store.delete(gone, record));
        Ok(needed)
    }

    fn match_receipts(
        &mut self,
        span: &Span,
        from: &[u8],
        listed: Vec<(Bytes, Receipt)>,
        next: Option<&Bytes>,
    ) -> Result<()> {
        let mut listed: std::collections::BTreeMap<_, _> = listed.into_iter().collect();
        let view = self.store.view().clone();
        for row in receipts::within(&view, span, from) {
            let (key, receipt) = row?;
            match listed.get(&key) {
                _ if next.is_some_and(|next| key >= next) => break,
                Some(same) if *same == receipt => _ = listed.remove(&key),
                Some(_) => {}
                None => self.store.unshelve(Shelf::Receipts, &key),
            }
        }
        listed.iter().for_each(|(key, receipt)| self.store.shelve(Shelf::Receipts, key, receipt));
        Ok(())
    }

    /// Has the replica go on from the copy, once a checkpoint has made that durable.
    pub(super) fn finish_copy(&mut self, shape: Unique, state: RangeState, count: Count) -> Served<()> {
        let (range, now) = (state.range.id, self.now.moment);
        let replica = self.replica_in_shape(range, shape)?;
        let dropped = replica.group.restart_from(state.range, state.applied);
        (replica.holding, replica.merge, replica.count, replica.aged_at) = (Holding::Whole, state.merge, count, now);
        self.store.drop_entries(range, dropped);
        self.salvage()?;
        self.persist_after_checkpoint(range);
        self.dirty.insert(range);
        Ok(())
    }
}

/// Waits until none of the replica's records are on their way to the disk.
pub(super) async fn await_synced(cx: &Cx, range: RangeId, shape: Unique) -> Served<()> {
    while !cx.with(|core| core.replica_in_shape(range, shape).map(|replica| replica.group.is_synced()))? {
        cx.tick().await;
    }
    Ok(())
}

async fn copy(cx: &Cx, range: RangeId, shape: Unique, leader: NodeId) -> Served<()> {
    let (replica, least_index) =
        cx.with(|core| core.replica_in_shape(range, shape).map(|own| (own.group.replica(), own.group.committed())))?;
    let Reply::Source(source, state) = cx.ask(leader, Op::OpenSource { range, replica, least_index }).await? else {
        return Err(Fail::Lost);
    };
    let shape = cx.core().claim(shape, &state)?;
    let still_ours = |core: &mut Core| core.replica_in_shape(range, shape).map(drop);
    let (whole_span, mut count) = (&state.range.span, Count::default());

    let mut from = Some(whole_span.start.clone());
    while let Some(start) = from {
        let Reply::Items { mut items, next } = cx.ask(leader, Op::ListItems { source, from: start.clone() }).await?
        else {
            return Err(Fail::Lost);
        };
        items.iter().for_each(|(_, item)| count.replace(None, Some(item)));
        let mut span = Span { start, end: next.clone().unwrap_or(whole_span.end.clone()) };
        while !span.is_empty() {
            let needed =
                cx.with(|core| still_ours(core).and_then(|()| Ok(core.match_items(&mut span, &mut items)?)))?;
            repair::copy_values(cx, leader, needed, still_ours).await?;
            if !span.is_empty() {
                cx.tick().await;
            }
        }
        from = next;
    }

    let mut from = Some(Bytes::new());
    while let Some(start) = from {
        let Reply::Receipts { receipts, next } =
            cx.ask(leader, Op::ListReceipts { source, from: start.clone() }).await?
        else {
            return Err(Fail::Lost);
        };
        cx.with(|core| {
            still_ours(core).and_then(|()| Ok(core.match_receipts(whole_span, &start, receipts, next.as_ref())?))
        })?;
        from = next;
    }

    await_synced(cx, range, shape).await?;
    tracing::debug!(%range, keys = count.keys, "caught up");
    cx.core().finish_copy(shape, *state, count)
}
