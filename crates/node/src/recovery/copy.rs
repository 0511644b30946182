//! Fetches many values straight into sorted files, with a [window](super::windows) of chunks under way.
//!
//! The disk's budget paces the chunks as they are asked for. A copy stores one at a time, so no client's write queues behind more.

use super::{
    kin,
    repair::{Offer, Stored, ValueRepair},
    windows::Chunk,
};
use crate::task::{Fail, Served, survive};
use futures_util::{
    StreamExt,
    future::{Either, select},
    lock::Mutex,
    stream::FuturesUnordered,
};
use oncekv_storage::Located;
use oncekv_types::{NodeId, Value};
use std::{pin::pin, time::Duration};

/// However late it is. That keeps its snapshot open.
const SOURCE_IS_ASKED_EVERY: Duration = Duration::from_secs(10);

/// Who may be asked for a value.
#[derive(Clone, Copy)]
pub(super) enum Lenders {
    Only(NodeId),
    /// The range's other members too, while they are less busy. This node is asked for whatever they lack.
    Foremost(NodeId),
}

impl ValueRepair {
    /// `later` is in key order. A value that the source no longer has stays missing, and so does one that finds no room.
    pub(super) async fn copy(
        &self,
        lenders: Lenders,
        mut later: Vec<Located>,
        still_wanted: impl Fn() -> Served<()>,
        mut note: impl FnMut(&Located, Offer),
    ) -> Served<Stored> {
        let (Lenders::Only(source) | Lenders::Foremost(source), disk) = (lenders, Mutex::new(()));
        let (mut outcome, mut wanted, mut open) = (Ok(Stored::All), Vec::new(), FuturesUnordered::new());
        let mut source_asked_at = self.cx.now();
        // Each chunk that has begun is seen to its end, since the window and the budget count it.
        while !open.is_empty() || (outcome.is_ok() && !(wanted.is_empty() && later.is_empty())) {
            outcome = outcome.and_then(|stored| still_wanted().map(|()| stored));
            if outcome.is_ok() && wanted.is_empty() && open.is_empty() {
                (wanted, later) = kin::sift(&self.cx, later).await?;
                continue;
            }
            while outcome.is_ok() && !wanted.is_empty() {
                let is_due = self.cx.now() - source_asked_at >= SOURCE_IS_ASKED_EVERY;
                let lenders = if is_due { Lenders::Only(source) } else { lenders };
                let Some((chunk, blobs)) = self.begin_chunk(lenders, &mut wanted, open.is_empty()) else { break };
                source_asked_at = if chunk.lender == source { self.cx.now() } else { source_asked_at };
                open.push(self.copy_chunk(chunk, blobs, source, &disk));
            }
            match select(open.next(), pin!(self.cx.tick())).await {
                Either::Left((None, tick)) if outcome.is_ok() => tick.await,
                Either::Left((Some(Ok((stored, offers))), _)) => {
                    offers.iter().for_each(|(blob, offer)| note(blob, *offer));
                    if stored == Stored::NotAll {
                        (outcome, later) = (outcome.and(Ok(stored)), Vec::new());
                    }
                }
                Either::Left((Some(Err(fatal @ Fail::Disk(_))), _)) => return Err(fatal),
                Either::Left((Some(Err(fail)), _)) => outcome = Err(fail),
                Either::Left((None, _)) | Either::Right(_) => {}
            }
        }
        outcome
    }

    /// Takes a chunk off the front, if the window and the budget allow. A copy with none open needs no room in the window.
    fn begin_chunk(&self, lenders: Lenders, wanted: &mut Vec<Located>, is_idle: bool) -> Option<(Chunk, Vec<Located>)> {
        let (now, message_bytes) = self.cx.env(|env| (env.now.moment, env.settings.message_bytes));
        let lender = match lenders {
            Lenders::Only(source) => source,
            Lenders::Foremost(source) => {
                let others = self.cx.env(|env| {
                    let range = &env.routes.find(&wanted[0].key)?.range;
                    let is_fit = |&node: &NodeId| node != env.id && env.peers.is_fit_to_lead(node);
                    Some(Vec::from_iter(range.voters().filter(is_fit).filter(|&node| !range.is_stand_in(node))))
                });
                self.windows.with(|windows| windows.choose(source, &others.unwrap_or_default(), now))
            }
        };
        if !is_idle && !self.windows.with(|windows| windows.has_room(lender, message_bytes)) {
            return None;
        }
        let count = self.chunk_length(wanted);
        let bytes = wanted[..count].iter().map(|blob| u64::from(blob.fingerprint.size_bytes)).sum();
        let may_begin = self.cx.env(|env| env.store.begin_copy(bytes));
        let begin = || self.windows.with(|windows| windows.on_question(lender, bytes, now));
        may_begin.then(|| (begin(), wanted.drain(..count).collect()))
    }

    async fn copy_chunk(
        &self,
        mut chunk: Chunk,
        blobs: Vec<Located>,
        source: NodeId,
        disk: &Mutex<()>,
    ) -> Served<(Stored, Vec<(Located, Offer)>)> {
        let mut values = vec![None; blobs.len()];
        let mut answer = self.fetch(chunk.lender, &blobs, &mut values).await;
        self.windows.with(|windows| windows.on_answer(&mut chunk, answer.is_err(), self.cx.now()));
        if chunk.lender != source && values.iter().any(Option::is_none) {
            survive(answer)?;
            answer = self.fetch(source, &blobs, &mut values).await;
        }
        let unused_bytes = chunk.bytes - values.iter().flatten().map(Value::size_bytes).sum::<u64>();
        let (came_at, _turn, begun_at) = (self.cx.now(), disk.lock().await, self.cx.now());
        let copied = async {
            let of_the_rest = answer?;
            let offers = blobs.iter().zip(&values).filter_map(|(blob, value)| {
                Some((blob.clone(), value.as_ref().map(|_| Offer::Given).or(of_the_rest)?))
            });
            let offers = offers.collect();
            Ok((self.store(blobs, values).await?, offers))
        };
        let copied = copied.await;
        self.windows.with(|windows| windows.on_stored(chunk, begun_at - came_at, self.cx.now() - begun_at));
        self.cx.env(|env| env.store.end_copy(unused_bytes));
        copied
    }
}
