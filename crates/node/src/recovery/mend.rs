//! Repairs the values that are damaged or absent on this node, in rounds over all its keys.
//!
//! A lost drive leaves terabytes to repair, and a peer's hard disk is slow. So a node with drives works on many ranges at
//! once, which have different peers, and keeps to the budget for copies.

use super::{ValueRepair, kin, repair::Stored};
use crate::{
    env::Env,
    replicas::Replicas,
    task::{Served, Shared, survive},
};
use futures_util::future::{try_join, try_join_all};
use oncekv_storage::Located;
use oncekv_types::{Key, Span, Value};
use std::{sync::Arc, time::Duration};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// After each chunk that was fetched only to see that it can be.
const REST_WITHOUT_ROOM: Duration = Duration::from_secs(1);
const RANGES_AT_ONCE: usize = 16;

#[derive(Default)]
struct Round {
    /// The first key whose range nobody has taken.
    next: Key,
    /// In the ranges that it leads.
    unfound: u64,
    has_repaired: bool,
}

impl ValueRepair {
    pub async fn repair_forever(self: Arc<Self>) -> Served<()> {
        try_join(self.make_rounds(), self.repair_urgent_keys()).await.map(drop)
    }

    /// A round may take hours after the loss of a drive, and a follower takes no delta whose base it lacks.
    async fn repair_urgent_keys(&self) -> Served<()> {
        loop {
            self.cx.tick().await;
            let keys = self.cx.with(|replicas, _| replicas.take_urgent_repairs());
            for key in keys.into_iter().filter(|_| self.cx.env(|env| env.store.has_drives())) {
                let record = self.cx.env(|env| env.store.view().item(&key))?;
                let wanted = Vec::from_iter(record.iter().flat_map(|record| record.locate_missing(&key)));
                if !wanted.is_empty() {
                    self.repair_chunk(wanted, &Shared::default()).await?;
                    self.cx.env(|env| env.store.secure_repairs());
                }
            }
        }
    }

    async fn make_rounds(&self) -> Served<()> {
        loop {
            self.cx.sleep(BETWEEN_ROUNDS).await;
            let round = Shared::<Round>::default();
            let at_once = if self.cx.env(|env| env.store.has_drives()) { RANGES_AT_ONCE } else { 1 };
            try_join_all((0..at_once).map(|_| self.repair_ranges(&round))).await?;
            let Round { unfound, has_repaired, .. } = round.with(std::mem::take);
            // Its leaders now hear that it lacks nothing, and may let another copy go.
            if has_repaired {
                self.cx.env(|env| env.store.secure_repairs());
            }
            self.end_round(unfound);
        }
    }

    /// Takes one range after another.
    async fn repair_ranges(&self, round: &Shared<Round>) -> Served<()> {
        while let Some(mut rest) = self.cx.with(|replicas, env| round.with(|it| it.take_range(replicas, env)))? {
            while let Some(wanted) = self.cx.with(|replicas, env| next_to_repair(replicas, env, &mut rest))? {
                let (mut wanted, _for_next_round) = survive(kin::sift(&self.cx, wanted).await)?.unwrap_or_default();
                if !wanted.is_empty() {
                    let chunk = self.next_chunk(&mut wanted);
                    rest.start = wanted.first().map_or(rest.start, |next| next.key.clone());
                    self.repair_within_budget(chunk, round).await?;
                }
            }
        }
        Ok(())
    }

    async fn repair_within_budget(&self, chunk: Vec<Located>, round: &Shared<Round>) -> Served<()> {
        let bytes = chunk.iter().filter(|it| it.is_on_drive()).map(|it| u64::from(it.fingerprint.size_bytes)).sum();
        if bytes == 0 {
            return self.repair_chunk(chunk, round).await;
        }
        while !self.cx.env(|env| env.store.begin_copy(bytes)) {
            self.cx.tick().await;
        }
        let repaired = self.repair_chunk(chunk, round).await;
        self.cx.env(|env| env.store.end_copy(0));
        repaired
    }

    async fn repair_chunk(&self, chunk: Vec<Located>, round: &Shared<Round>) -> Served<()> {
        let Some(values) = survive(self.read_or_fetch(chunk.clone()).await)? else {
            self.cx.tick().await;
            return Ok(());
        };
        // What a follower lacks may only have been overwritten.
        if self.cx.with(|replicas, _| replicas.owner(&chunk[0].key).is_some_and(|it| it.group().is_leader())) {
            round.with(|round| round.unfound += values.iter().filter(|value| value.is_none()).count() as u64);
        }
        if values.iter().all(Option::is_none) {
            self.cx.tick().await;
        } else if self.store_what_fits(chunk, values).await? {
            round.with(|round| round.has_repaired = true);
        }
        Ok(())
    }

    /// Returns whether it has stored all that it tried to.
    async fn store_what_fits(&self, chunk: Vec<Located>, values: Vec<Option<Value>>) -> Served<bool> {
        if self.cx.env(|env| env.store.has_room_for_repairs()) {
            return Ok(self.store(chunk, values).await? == Stored::All);
        }
        let (chunk, values): (Vec<_>, _) = self.cx.env(|env| {
            let needs_no_block = |it: &(Located, _)| env.store.bytes_on_disk(it.0.fingerprint) == 0;
            chunk.into_iter().zip(values).filter(needs_no_block).unzip()
        });
        let is_stored = !chunk.is_empty() && self.store(chunk, values).await? == Stored::All;
        if !is_stored {
            self.cx.sleep(REST_WITHOUT_ROOM).await;
        }
        Ok(is_stored)
    }
}

impl Round {
    /// From the next key that waits for repair to the end of its range.
    fn take_range(&mut self, replicas: &Replicas, env: &Env) -> Served<Option<Span>> {
        let rest = Span { start: self.next.clone(), end: Key::END };
        let Some(start) = env.store.needing_repair(&rest, 1)?.pop() else { return Ok(None) };
        self.next =
            replicas.owner(&start).map_or_else(|| replicas.next_owned(&start), |it| it.range().span.end.clone());
        Ok(Some(Span { start, end: self.next.clone() }))
    }
}

/// The first values of the span that wait for repair, all of one range. Moves its start past them.
fn next_to_repair(replicas: &Replicas, env: &Env, rest: &mut Span) -> Served<Option<Vec<Located>>> {
    let keys = if rest.is_empty() { Vec::new() } else { env.store.needing_repair(rest, env.settings.step_keys)? };
    let Some(first) = keys.first() else { return Ok(None) };
    let mut wanted = Vec::new();
    let Some(owner) = replicas.owner(first) else {
        rest.start = replicas.next_owned(first);
        return Ok(Some(wanted));
    };
    rest.start = owner.range().span.end.clone();
    // A catch-up or a fill fetches its own values. With no room only a leader asks, so that it knows what is unreadable.
    let asks_for_all = env.store.has_room_for_repairs() || owner.group().is_leader();
    if owner.is_complete() && !owner.group().is_standing_in() && (asks_for_all || !env.store.index_is_short()) {
        for key in keys.iter().filter(|key| owner.range().span.contains(key)) {
            let missing = env.store.view().item(key)?.into_iter().flat_map(|record| record.locate_missing(key));
            wanted.extend(missing.filter(|blob| asks_for_all || env.store.bytes_on_disk(blob.fingerprint) == 0));
            rest.start = key.successor();
        }
    }
    Ok(Some(wanted))
}
