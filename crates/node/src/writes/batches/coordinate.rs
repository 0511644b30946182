//! The home's leader takes a batch through its steps.
//!
//! The first try locks no key before it must, and gives up as soon as it meets another batch or a changed source. Later tries
//! first lock all keys, in their order, and wait for each. So batches neither deadlock nor starve each other. If one of those
//! fails too, a purge must be [keeping bases in place](oncekv_types::Stamps::bases_stay_until), and the next moves none.

use super::{
    entry_bytes,
    plan::{self, Halt, Reservations},
    propose::Proposer,
    resolve,
};
use crate::{
    replicas::{Fate, receipts},
    routing::Lead,
    scheduler::{Tenant, WAIT_AT_MOST, Waiter},
    task::{FIND_WITHIN, Fail, Served},
    writes::{Attempt, Leader},
};
use futures_channel::oneshot;
use futures_util::future::{join_all, select};
use itertools::Itertools;
use oncekv_replication::{Action, BatchPhase, WriteCommand};
use oncekv_types::{
    Batch, BatchId, BatchOutcome, Change, Error, Generation, Key, Limit, MAX_KEY_BYTES, Moment, Outcome, Span, Stamp,
    Version, Write,
};
use oncekv_wire::{Holder, Op, Prepare, Refusal, Reply, Section};
use std::{pin::pin, sync::Arc, time::Duration};

/// A client is answered once its keys are unlocked, so that its next write doesn't wait for this one. But it waits no longer than this.
const UNLOCK_WITHIN: Duration = Duration::from_millis(500);

struct Try<'a> {
    batch: &'a Batch,
    proposer: Proposer,
    generation: Generation,
    /// The attempt's id and receipt, for the entry in the home's log.
    last: &'a (Version, WriteCommand),
    /// It looks for no leader after this, and asks none again.
    deadline: Moment,
    /// How many earlier tries have ended in one.
    conflicts: u32,
    /// Where it may have left intents.
    touched: Vec<Span>,
    /// See [`BatchPhase::Commit`].
    had_by: Option<Stamp>,
}

fn span_of(section: &Section) -> Span {
    let keys = || section.clauses.iter().map(|clause| &clause.key);
    Span { start: keys().min().cloned().unwrap_or_default(), end: keys().max().map(Key::successor).unwrap_or_default() }
}

/// A few spans that cover all of these, so that a decision stays short.
fn outline(spans: &[Span], most_bytes: usize) -> Vec<Span> {
    let most_spans = (most_bytes / (2 * MAX_KEY_BYTES)).max(1);
    let cover = |one: Span, other: Span| Span { start: one.start.min(other.start), end: one.end.max(other.end) };
    spans.chunks(spans.len() / most_spans + 1).filter_map(|run| run.iter().cloned().reduce(cover)).collect()
}

impl Leader {
    /// The attempt's change must be a batch.
    pub(in crate::writes) async fn run_batch(self: &Arc<Self>, attempt: Attempt) -> Served<Outcome> {
        let Attempt { range, term, version, write, expiry, caller, .. } = attempt;
        let Write { key: home, change: Change::Batch(batch), idempotency_key, permit, options, .. } = write else {
            unreachable!("{write:?} is no batch")
        };
        let last = (
            version,
            WriteCommand {
                idempotency_key,
                digest: Some(batch.digest),
                options,
                ..WriteCommand::new(home.clone(), Action::Nothing)
            },
        );
        let began = self.cx.now();
        let waiter = Waiter { caller, tenant: Tenant::of(permit, &home), since: began };
        let mut conflicts = 0;
        loop {
            let (id, generation) = self.cx.with(|replicas, env| {
                let own = replicas.serving(&home).filter(|own| own.range().id == range && own.group().term() == term);
                let own = own.filter(|own| own.group().is_leader()).ok_or_else(|| env.elsewhere(&home))?;
                let id = BatchId(env.unique());
                (0..batch.operations.len()).for_each(|operation| assert_eq!(env.unique(), id.version(operation)));
                Served::Ok((id, own.range().generation))
            })?;
            let holder = Holder { batch: id, home: home.clone() };
            let proposer = Proposer { range, term, holder: holder.clone(), waiter: waiter.clone(), expiry };
            let deadline = began + FIND_WITHIN;
            let mut this = Try {
                batch: &batch,
                proposer,
                generation,
                last: &last,
                deadline,
                conflicts,
                touched: Vec::new(),
                had_by: None,
            };
            self.running.begin(id);
            let ending = self.try_batch(&mut this).await;
            self.running.end(id);
            // Otherwise only the home's log can tell, and the ranges will ask.
            if !matches!(ending, Ok(None)) {
                let is_committed =
                    matches!(ending, Ok(Some(Fate::Written(Outcome::Batch(BatchOutcome::Applied(it))))) if it == id);
                self.unlock(holder, is_committed, this.touched).await;
            }
            let refusal = match ending {
                Ok(Some(Fate::Conflict)) => {
                    conflicts += 1;
                    Error::Overloaded(Limit::Contention)
                }
                Ok(fate) => return self.outcome(&home, version, fate).await,
                Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {
                    self.cx.news().await;
                    Error::Unavailable
                }
                Err(fail) => return Err(fail),
            };
            if self.cx.now() > deadline || waiter.caller.is_gone(self.cx.now()) {
                return Err(refusal.into());
            }
        }
    }

    /// The fate of its entry in the home's log, if that is known. With an error, the try has not committed.
    async fn try_batch(&self, this: &mut Try<'_>) -> Served<Option<Fate>> {
        if self.has_receipt(&this.last.1)? {
            let batch = this.proposer.command(BatchPhase::Refuse(BatchOutcome::IdempotencyMismatch), Vec::new());
            return Ok(Some(Fate::Repeat(Box::new(WriteCommand {
                action: Action::Batch(batch),
                ..this.last.1.clone()
            }))));
        }
        let (section, prepared, _reservation) = match self.prepare_all(this).await {
            Ok(ready) => ready,
            Err(Halt::Refused(outcome)) if this.last.1.idempotency_key.is_none() => {
                return Ok(Some(Fate::Written(Outcome::Batch(outcome))));
            }
            Err(Halt::Refused(outcome)) => {
                let phase = BatchPhase::Refuse(outcome);
                return self.propose_section(&this.proposer, Section::default(), phase, this.last.clone()).await;
            }
            Err(Halt::Conflict) => return Ok(Some(Fate::Conflict)),
            Err(Halt::Failed(fail)) => return Err(fail),
        };
        let stages = !section.values.is_empty()
            || section.clauses.iter().any(|it| it.borrowed().is_some() || it.extended().is_some());
        this.touched.extend(stages.then(|| span_of(&section)));
        let phase = BatchPhase::Commit {
            prepared: outline(&prepared, self.cx.env(|env| entry_bytes(env)) / 4),
            generation: this.generation,
            had_by: this.had_by,
        };
        let fate = self.propose_section(&this.proposer, section, phase, this.last.clone()).await?;
        let committed = Fate::Written(Outcome::Batch(BatchOutcome::Applied(this.proposer.holder.batch)));
        if fate == Some(committed) {
            this.touched = prepared;
        }
        Ok(fate)
    }

    /// Returns the section that has the home, the spans of the others, and its memory.
    async fn prepare_all(&self, this: &mut Try<'_>) -> Result<(Section, Vec<Span>, Reservations<'_>), Halt> {
        let home = &this.last.1.key;
        // So that it locks no key while another has no leader.
        for key in Vec::from_iter(this.batch.keys().chain(this.batch.guards.iter().map(|(key, _)| key))) {
            self.router.find_leader(key, this.deadline).await?;
        }
        for section in if this.conflicts > 0 { self.cx.env(|env| plan::locks(env, this.batch)) } else { Vec::new() } {
            this.touched.push(span_of(&section));
            // Another batch's entry may be just ahead in the log, where the wait doesn't see it.
            while let Err(halt) = self.send(this, section.clone(), true).await {
                if !matches!(halt, Halt::Conflict) || self.cx.now() > this.deadline {
                    return Err(halt);
                }
            }
        }
        let (mut sections, reservation) = self.plan(this.batch, this.proposer.holder.batch, this.conflicts).await?;
        self.check_room(&this.proposer.holder, &sections)?;
        let at = sections.iter().rposition(|section| section.clauses.iter().any(|clause| clause.key == *home));
        let own = sections.remove(at.expect("the home is one of its keys"));
        let prepared = Vec::from_iter(sections.iter().map(span_of));
        this.touched.extend(prepared.iter().cloned());
        let sent = Vec::from_iter(sections.into_iter().map(|section| self.send(this, section, false)));
        let rank = |halt: &Halt| match halt {
            Halt::Failed(Fail::Disk(_)) => 0,
            Halt::Refused(_) => 1,
            Halt::Failed(_) => 2,
            Halt::Conflict => 3,
        };
        let (stamps, halts): (Vec<_>, Vec<_>) = join_all(sent).await.into_iter().partition_result();
        this.had_by = stamps.into_iter().reduce(|one, other| Some(one?.max(other?))).flatten();
        halts.into_iter().min_by_key(rank).map_or(Ok((own, prepared, reservation)), Err)
    }

    fn has_receipt(&self, write: &WriteCommand) -> oncekv_storage::Result<bool> {
        self.cx.with(|replicas, env| match replicas.owner(&write.key).zip(write.idempotency_key.as_ref()) {
            Some((own, text)) => {
                Ok(receipts::find(env.store.view(), &own.range().span.start, &write.key, text)?.is_some())
            }
            None => Ok(false),
        })
    }

    /// Has the section prepared. If no answer comes, the try must end: a second copy could lock keys that the batch has already changed.
    async fn send(&self, this: &Try<'_>, section: Section, waits: bool) -> Result<Option<Stamp>, Halt> {
        let key = section.clauses[0].key.clone();
        let lead @ Lead { range, term, node, .. } = self.router.find_leader(&key, this.deadline).await?;
        let callee = self.cx.env(|env| env.peers.vitals(env.first_hop(node)).expect("it was just found up").boot);
        let Proposer { holder, waiter: Waiter { caller, tenant, .. }, expiry, .. } = &this.proposer;
        let (holder, expiry, tenant, is_bulk) = (holder.clone(), *expiry, Some(tenant.0), caller.is_bulk);
        let prepare = Box::new(Prepare { range, term, holder, section, waits, expiry, tenant, is_bulk });
        match self.router.ask_leader(&key, lead, this.deadline + WAIT_AT_MOST, Op::Prepare { callee, prepare }).await {
            Ok(Reply::Prepared(BatchOutcome::Applied(_), stamp)) => Ok(stamp),
            Ok(Reply::Prepared(outcome, _)) => Err(Halt::Refused(outcome)),
            Ok(Reply::Conflict) => Err(Halt::Conflict),
            Err(fail @ Fail::Refused(Refusal::Failed(_))) => Err(fail.into()),
            _ => Err(self.router.await_other_route(&key, lead, this.deadline).await.err().unwrap_or(Fail::Lost).into()),
        }
    }

    async fn unlock(self: &Arc<Self>, holder: Holder, is_committed: bool, spans: Vec<Span>) {
        if !spans.is_empty() {
            let (this, (done, resolved)) = (self.clone(), oneshot::channel::<()>());
            self.cx.spawn(async move {
                resolve::everywhere(&this.cx, &this.router, &holder, is_committed, spans).await?;
                drop(done);
                if is_committed { resolve::erase_decision(&this.cx, holder).await } else { Ok(()) }
            });
            select(resolved, pin!(self.cx.sleep(UNLOCK_WITHIN))).await;
        }
    }
}
