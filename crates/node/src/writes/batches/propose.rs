//! A leader's part for one section of a batch: it stages the values, and proposes the entry that takes them.

use crate::{
    reads::locks,
    replicas::{Fate, intents},
    scheduler::{Caller, OVERHEAD_BYTES, Tenant, Waiter},
    task::{Fail, Served},
    writes::copies,
    writes::{Leader, admission::Ready},
};
use futures_util::future::join_all;
use oncekv_codec::Encoded;
use oncekv_replication::{Action, BatchCommand, BatchPhase, Put, WriteCommand};
use oncekv_storage::MOST_OWNERS;
use oncekv_types::{ClusterTime, Error, Form, Key, Limit, NodeId, Outcome, RangeId, Term, Value, Version};
use oncekv_wire::{Clause, Deed, Holder, NewValue, Prepare, Reply, Section};
use std::time::Duration;

const CHECKS_AT_ONCE: usize = 64;
/// After this, whole values are quicker.
const CHECKS_WITHIN: Duration = Duration::from_secs(2);

/// What all of a section's entries have in common.
pub struct Proposer {
    pub range: RangeId,
    pub term: Term,
    pub holder: Holder,
    pub waiter: Waiter,
    pub expiry: Option<ClusterTime>,
}

impl Proposer {
    pub fn command(&self, phase: BatchPhase, clauses: Vec<Clause>) -> Box<BatchCommand> {
        Box::new(BatchCommand { holder: self.holder.clone(), phase, clauses })
    }
}

/// Staged keys that may have no intent yet. Dropping it frees them.
pub(super) struct Claimed<'a> {
    leader: &'a Leader,
    pub keys: Vec<Key>,
    /// The clients' keys that it gives a new base.
    replaced: Vec<Key>,
}

impl Drop for Claimed<'_> {
    fn drop(&mut self) {
        self.leader.staging.with(|staging| self.keys.iter().for_each(|key| _ = staging.remove(key)));
        self.replaced.iter().for_each(|key| self.leader.encoder.end_replacing(key));
    }
}

/// Its id, its command and its blob.
type Entry = (Version, WriteCommand, Option<Value>);

impl Leader {
    /// Serves [`oncekv_wire::Op::Prepare`].
    pub async fn prepare(&self, caller: NodeId, prepare: Prepare) -> Served<Reply> {
        let sent = prepare.section.values.iter().filter(|_| caller != self.cx.env(|env| env.id));
        let bytes = sent.map(|new| new.value.size_bytes()).sum();
        let (prepare, _reservation) = self.memory.take_for_arrived(caller, bytes, prepare).await?;
        let Prepare { range, term, holder, section, waits, expiry, tenant, is_bulk } = prepare;
        let tenant = tenant.map_or_else(Tenant::default, Tenant);
        let waiter = Waiter { caller: Caller::default().with_urgency(None, is_bulk), tenant, since: self.cx.now() };
        let (proposer, key) = (Proposer { range, term, holder, waiter, expiry }, section.clauses[0].key.clone());
        if !self.pass_bars(&proposer.holder, &section, waits).await? {
            return Ok(Reply::Conflict);
        }
        let last = (self.cx.env(|env| env.unique()), WriteCommand::new(key.clone(), Action::Nothing));
        match self.propose_section(&proposer, section, BatchPhase::Prepare { waits }, last).await? {
            Some(Fate::Written(Outcome::Batch(outcome))) => Ok(self.cx.with(|replicas, env| {
                let own = replicas.get(range).filter(|_| env.formats.active() >= oncekv_types::Format::EIGHTH);
                Reply::Prepared(outcome, own.map(|own| own.stamps().last))
            })),
            Some(Fate::Conflict) => Ok(Reply::Conflict),
            Some(Fate::Refused(error)) => Err(copies::refusal(&self.cx, &key, error).await),
            Some(_) => Err(self.cx.elsewhere(&key)),
            None => Err(Fail::Lost),
        }
    }

    /// Whether the section may go on, beside prefix deletes that have barred new locks. If it `waits`, it outlasts those, and
    /// goes before any that come later.
    ///
    /// A batch that has a lock in the span is what the delete waits for. Any other has locked only lower keys, so no wait closes a circle.
    async fn pass_bars(&self, holder: &Holder, section: &Section, waits: bool) -> Served<bool> {
        let (began, mut bars) = (self.cx.now(), self.barred.with(|spans| spans.clone()));
        bars.retain(|_, span| section.clauses.iter().any(|clause| span.contains(&clause.key)));
        for (step, span) in bars {
            let is_awaited = locks::within(&self.cx, &span).await?.iter().any(|(_, intent)| intent.holder == *holder);
            while !is_awaited && self.barred.with(|spans| spans.contains_key(&step)) {
                if !waits || locks::pause(&self.cx, began).await.is_none() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// The fate of the last entry, which gets this id and is carried by this write, if it is known. With an error, it had no effect.
    pub(super) async fn propose_section(
        &self,
        proposer: &Proposer,
        Section { mut clauses, values }: Section,
        phase: BatchPhase,
        (id, carrier): (Version, WriteCommand),
    ) -> Served<Option<Fate>> {
        self.cx.warm(Vec::from_iter(clauses.iter().map(|clause| &clause.key))).await?;
        if !self.may_share(&clauses)? {
            return Ok(Some(Fate::Conflict));
        }
        let (mut values, mut entries) = (values.into_iter().peekable(), Vec::new());
        let mut claimed = Claimed { leader: self, keys: Vec::new(), replaced: Vec::new() };
        if !self.borrow(proposer, &mut clauses, &mut claimed).await? {
            return Ok(Some(Fate::Conflict));
        }
        let Some(tails) = self.stage_tails(proposer, &mut clauses, &mut claimed).await? else {
            return Ok(Some(Fate::Conflict));
        };
        while values.peek().is_some() {
            for fate in self.propose_all(proposer, std::mem::take(&mut entries)).await {
                self.check_staged(&carrier.key, fate)?;
            }
            // A large batch takes only a part of the scheduler's memory at a time.
            let (mut room_bytes, mut stages) = (self.cx.env(|env| env.settings.waiting_bytes) / 8, Vec::new());
            while let Some(new) = values.next_if(|_| room_bytes > 0) {
                room_bytes = room_bytes.saturating_sub(new.value.size_bytes() + OVERHEAD_BYTES);
                let (key, version) = self.take_staged(proposer, &mut clauses[new.clause])?;
                claimed.keys.push(key.clone());
                stages.push(self.stage(proposer, (key, version), clauses[new.clause].clone(), new));
            }
            for staged in join_all(stages).await {
                let (entry, replaced) = staged?;
                claimed.replaced.extend(replaced.inspect(|key| self.encoder.begin_replacing(key)));
                entries.push(entry);
            }
        }
        entries.extend(tails);
        let key = carrier.key.clone();
        entries.push((id, WriteCommand { action: Action::Batch(proposer.command(phase, clauses)), ..carrier }, None));
        let mut fates = self.propose_all(proposer, entries).await;
        let fate = fates.pop().flatten();
        if fate == Some(Fate::Conflict) {
            fates.into_iter().try_for_each(|fate| self.check_staged(&key, fate))?;
        }
        Ok(fate)
    }

    /// False if a source has too many owners.
    fn may_share(&self, clauses: &[Clause]) -> Served<bool> {
        for Clause { key, .. } in clauses.iter().filter(|clause| matches!(clause.deed, Deed::Lend(_))) {
            if self.cx.env(|env| env.store.most_owners(key))? >= MOST_OWNERS {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Has the clause take a staged key. Returns that, and the version to put there.
    ///
    /// It takes the first that is free, since a scan has to pass over each that has ever been used, until the index is merged.
    pub(super) fn take_staged(&self, proposer: &Proposer, clause: &mut Clause) -> Served<(Key, Version)> {
        let key = self.cx.with(|replicas, env| {
            let own = replicas.serving(&clause.key).ok_or_else(|| env.elsewhere(&clause.key))?;
            let span = &own.range().span;
            for key in (0..).map_while(|slot| clause.key.staged(slot, span).or_else(|| span.start.staged(slot, span))) {
                if !self.staging.with(|keys| keys.contains(&key))
                    && intents::get(env.store.view(), own, &key)?.is_none()
                {
                    return Ok(key);
                }
            }
            Served::Err(Error::Overloaded(Limit::RangeChange).into())
        })?;
        self.staging.with(|keys| keys.insert(key.clone()));
        clause.deed = Deed::Take(key.clone());
        Ok((key, proposer.holder.batch.version(clause.operation.expect("a guard has no value").into())))
    }

    /// Also gives the clause's key, unless the value is a delta on its base.
    async fn stage(
        &self,
        proposer: &Proposer,
        (staged, version): (Key, Version),
        Clause { key, is_transfer, .. }: Clause,
        new: NewValue,
    ) -> Served<(Entry, Option<Key>)> {
        let may_be_delta = !is_transfer;
        let (fingerprint, encoded_for) = (new.value.fingerprint(), if may_be_delta { &key } else { &staged });
        let Encoded { blob, form } =
            self.encoder.encode_if_suited(proposer.range, encoded_for, version, new.value).await?;
        let (lenders, replaced) = match form {
            Form::Delta { .. } if may_be_delta => (vec![Clause { deed: Deed::Lend(None), ..Clause::new(key) }], None),
            _ => (Vec::new(), Some(key)),
        };
        let put = Put { fingerprint, date: None, attributes: new.attributes, form };
        let batch = proposer.command(BatchPhase::Stage, lenders);
        Ok(((version, WriteCommand::new(staged, Action::Stage { put, batch }), Some(blob)), replaced))
    }

    /// Has the clauses that extend a tail take a staged key. `None` if any can't, so that the next try stores its value.
    async fn stage_tails(
        &self,
        proposer: &Proposer,
        clauses: &mut [Clause],
        claimed: &mut Claimed<'_>,
    ) -> Served<Option<Vec<Entry>>> {
        if !self.may_extend_all(proposer.range, clauses).await? {
            return Ok(None);
        }
        let mut entries = Vec::new();
        for clause in clauses.iter_mut().filter(|clause| clause.extended().is_some()) {
            let (deed, (staged, _)) = (clause.deed.clone(), self.take_staged(proposer, clause)?);
            claimed.keys.push(staged.clone());
            let stage = Clause { operation: clause.operation, read: clause.read, deed, ..Clause::new(staged.clone()) };
            let action = Action::Batch(proposer.command(BatchPhase::Extend, vec![stage]));
            entries.push((self.cx.env(|env| env.unique()), WriteCommand::new(staged, action), None));
        }
        Ok(Some(entries))
    }

    /// While a member lags, each base takes a round trip and a read.
    async fn may_extend_all(&self, range: RangeId, clauses: &[Clause]) -> Served<bool> {
        let extended = Vec::from_iter(clauses.iter().filter(|clause| clause.extended().is_some()));
        let deadline = self.cx.now() + CHECKS_WITHIN;
        for some in extended.chunks(CHECKS_AT_ONCE) {
            let checks = join_all(some.iter().map(|clause| self.may_extend(range, &clause.key)));
            if self.cx.now() >= deadline || checks.await.into_iter().collect::<Served<Vec<_>>>()?.contains(&false) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn may_extend(&self, range: RangeId, key: &Key) -> Served<bool> {
        let record = self.cx.env(|env| env.store.look_up_to_replace(key))?;
        Ok(self.editor.may_extend(range, key, record.as_deref()).await)
    }

    pub(super) fn check_staged(&self, key: &Key, fate: Option<Fate>) -> Served<()> {
        match fate {
            // Its base has gone, and so the entry that would take it meets a conflict too.
            Some(Fate::Written(_) | Fate::Conflict) => Ok(()),
            Some(Fate::Refused(error)) => Err(error.into()),
            _ => Err(self.cx.elsewhere(key)),
        }
    }

    /// They keep their order, and share a round of syncs if the scheduler has room.
    pub(super) async fn propose_all(&self, proposer: &Proposer, entries: Vec<Entry>) -> Vec<Option<Fate>> {
        let &Proposer { range, term, expiry, .. } = proposer;
        let queue = |(version, command, blob)| {
            let (command, waiter) = (Box::new(command), Waiter { since: self.cx.now(), ..proposer.waiter.clone() });
            (
                version,
                self.queue(Ready {
                    range,
                    term,
                    version,
                    command,
                    blob,
                    waiter,
                    expiry,
                    guarded_at: None,
                    due_by: None,
                }),
            )
        };
        let mut fates = Vec::with_capacity(entries.len());
        for (version, fate) in Vec::from_iter(entries.into_iter().map(queue)) {
            fates.push(fate.await.ok());
            self.on_answered(version);
        }
        fates
    }
}
