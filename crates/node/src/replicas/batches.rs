//! Applies a batch's entries. None reads or writes a value: an item only goes from one key of the range to another, or to both.

use super::{
    intents::{self, Aim, Intent, Taking},
    retained, tombstones,
    watchers::Fate,
    write::{Applying, too_many_versions},
};
use oncekv_replication::{BatchCommand, BatchPhase, Resolution};
use oncekv_storage::{Place, Record, Result};
use oncekv_types::{
    AsOf, BatchId, BatchOutcome, Destination, Item, Keep, Key, Misfit, Outcome, PIECES, Stamp, Stamped, Tombstone,
};
use oncekv_wire::{Clause, Deed, Holder};

/// Why the key's item keeps the batch from being applied, if it does.
pub fn objection(clause: &Clause, item: Option<&Item>) -> Option<BatchOutcome> {
    let current = item.map(|item| item.version);
    if !clause.condition.holds(item) || (clause.is_source && item.is_none()) {
        return Some(clause.failure(current));
    }
    let is_unshared = matches!(clause.deed, Deed::Give(shared) | Deed::Lend(shared) if shared != current);
    let misfit = BatchOutcome::Misfit { operation: clause.operation?, misfit: Misfit::InPieces };
    (is_unshared && item?.attributes.contains_key(PIECES)).then_some(misfit)
}

impl Applying<'_> {
    /// For any phase but the staging. `as_of` is for the row that replaces a given one.
    pub fn batch(&mut self, command: BatchCommand, as_of: impl Fn(Option<&Record>) -> Option<AsOf>) -> Result<Fate> {
        let BatchCommand { holder, phase, clauses } = command;
        match phase {
            BatchPhase::Borrow => return self.borrow(holder, &clauses),
            BatchPhase::Extend => return self.stage_tail(holder, &clauses[0], as_of),
            _ => {}
        }
        let mut intents = Vec::with_capacity(clauses.len());
        for clause in &clauses {
            let aim = match self.judge(holder.batch, clause)? {
                Ok(aim) => aim,
                Err(fate) => return Ok(fate),
            };
            let Some(intent) = self.intent(&holder, clause, aim)? else {
                return Ok(too_many_versions(clause.keep, Outcome::Batch(BatchOutcome::TooManyVersions)));
            };
            intents.push((&clause.key, intent));
        }
        match phase {
            BatchPhase::Stage | BatchPhase::Borrow | BatchPhase::Extend => unreachable!("staging judges no clause"),
            BatchPhase::Refuse(outcome) => return Ok(Fate::Written(Outcome::Batch(outcome))),
            BatchPhase::Prepare { .. } => {
                // A scan may show its versions before they have their stamps, and a copy keeps them where it has seen them.
                let stamps = &self.replicas.at(self.range).stamps;
                let order = stamps.tracks_histories().then(|| stamps.order());
                for (key, mut intent) in intents {
                    intent.keeping.iter_mut().for_each(|keeping| keeping.next.order = order);
                    self.lock(key, intent)?;
                }
            }
            BatchPhase::Commit { prepared, had_by, .. } => {
                for (key, intent) in intents {
                    self.unlock(key, holder.batch)?;
                    self.carry_out(key, &intent, had_by, &as_of)?;
                }
                if !prepared.is_empty() {
                    let decision = Intent { had_by, ..Intent::new(holder.clone(), Aim::Committed(prepared)) };
                    self.add_intent(&holder.home, &decision);
                }
            }
        }
        Ok(Fate::Written(Outcome::Batch(BatchOutcome::Applied(holder.batch))))
    }

    /// Which blobs this node has depends on its other replicas, and so decides nothing here.
    fn borrow(&mut self, holder: Holder, clauses: &[Clause]) -> Result<Fate> {
        let borrowed = || clauses.iter().map(|clause| (&clause.key, clause.borrowed().expect("each borrows")));
        let replica = self.replicas.at(self.range);
        let (bases_stay, stamp) =
            (self.time.map(|time| time.cluster) < replica.stamps.bases_stay_until, replica.stamps.last);
        for (staged, (_, item)) in borrowed() {
            if (bases_stay && item.keeps_earlier()) || intents::get(self.env.store.view(), replica, staged)?.is_some() {
                return Ok(Fate::Conflict);
            }
        }
        for (staged, (from, item)) in borrowed() {
            self.lock(staged, Intent::new(holder.clone(), Aim::Discard))?;
            let old = self.env.store.writable(self.replicas.custody).replaced_by_entry(staged)?;
            let stamped = item.stamped.map(|stamped| Stamped { stamp, ..stamped });
            self.store(staged, old.as_deref(), Item { stamped, ..item.clone() }, Some(self.as_of), Place::default())?;
            item.blobs().try_for_each(|blob| self.env.store.share_blob(from, staged, blob))?;
        }
        Ok(Fate::Written(Outcome::Batch(BatchOutcome::Applied(holder.batch))))
    }

    pub fn resolve(&mut self, Resolution { batch, is_committed, keys, had_by, .. }: Resolution) -> Result<()> {
        let (as_of, mut is_noted) = (Some(self.as_of), false);
        for key in &keys {
            if let Some(intent) = self.unlock(key, batch)?.filter(|it| is_committed || it.aim == Aim::Discard) {
                if let Aim::Take(Taking { from, .. }) = &intent.aim
                    && let Some(Intent { keeping: Some(keeping), .. }) = self.unlock(from, batch)?
                {
                    self.keep_before_move(from, None, &keeping)?;
                }
                self.carry_out(key, &intent, had_by, |_| as_of)?;
                if intent.aim.changes() && !std::mem::replace(&mut is_noted, true) {
                    self.replicas.note_ended_batch(self.env, batch, key, &intent.holder.home, had_by);
                }
            }
        }
        Ok(())
    }

    pub fn erase_decision(&mut self, holder: &Holder) -> Result<()> {
        if let Some(decision) = intents::decision(self.env.store.view(), holder)? {
            self.remove_intent(&holder.home, &decision);
            let Aim::Committed(spans) = &decision.aim else { unreachable!("{decision:?} is filed as a decision") };
            for span in spans {
                self.replicas.note_ended_batch(self.env, holder.batch, &holder.home, &span.start, decision.had_by);
            }
        }
        Ok(())
    }

    /// It changes nothing. With an error, the entry has that fate.
    fn judge(&mut self, batch: BatchId, clause: &Clause) -> Result<std::result::Result<Aim, Fate>> {
        let mut look = |key| Result::Ok(self.env.store.look_up_to_replace(key)?.map(|record| record.item.clone()));
        let (old, taken) = (look(&clause.key)?, clause.taken().map(look).transpose()?.flatten());
        let (view, replica) = (self.env.store.view(), self.replicas.at(self.range));
        if intents::get(view, replica, &clause.key)?.is_some_and(|intent| intent.holder.batch != batch) {
            return Ok(Err(Fate::Conflict));
        }
        if clause.read.is_some_and(|read| old.as_ref().is_none_or(|old| old.version != read)) {
            return Ok(Err(Fate::Conflict));
        }
        if let Some((position, read)) = &clause.read_version
            && view.item(position)?.is_none_or(|record| record.item.version != *read)
        {
            return Ok(Err(Fate::Conflict));
        }
        if let Some(outcome) = objection(clause, old.as_ref()) {
            return Ok(Err(Fate::Written(Outcome::Batch(outcome))));
        }
        let bases_stay = self.time.map(|time| time.cluster) < replica.stamps.bases_stay_until;
        let from = match &clause.deed {
            Deed::Keep => return Ok(Ok(Aim::Keep)),
            Deed::Delete => return Ok(Ok(Aim::Delete)),
            Deed::Give(_) | Deed::Lend(_) if bases_stay && old.as_ref().is_some_and(Item::keeps_earlier) => {
                return Ok(Err(Fate::Conflict));
            }
            Deed::Give(_) => return Ok(Ok(Aim::Give)),
            Deed::Borrow(..) | Deed::Extend(..) => unreachable!("its leader has staged the item"),
            Deed::Lend(_) => return Ok(Ok(Aim::Keep)),
            Deed::Take(from) | Deed::Share(from) => from.clone(),
        };
        let version = batch.version(clause.operation.expect("a guard takes nothing").into());
        let taken = taken.filter(|item| !from.is_staged() || item.version == version);
        // A source's own clause comes first. So this is a staged value, whose entry was refused or void.
        let Some((mut item, time)) = taken.zip(self.time) else {
            return Ok(Err(Fate::Conflict));
        };
        // Otherwise a base that the key has dropped would come back, perhaps behind a purge.
        let has_own_base = from.is_staged() && !clause.is_transfer && item.keeps_earlier();
        if has_own_base && old.as_ref().is_none_or(|old| old.base_version() != item.base_version()) {
            return Ok(Err(Fate::Conflict));
        }
        let erased = Tombstone { past: replica.stamps.erased, ..Tombstone::default() };
        let before = match &old {
            Some(old) => old.end(old.stamp(), time.unix_ms),
            None => tombstones::get(view, &clause.key)?.unwrap_or(erased),
        };
        item.begin(&before, replica.stamps.last, time.unix_ms);
        item.mark_own_date(clause.keep, time.unix_ms);
        item.set_rules(time.rules);
        match has_own_base {
            true => self.inherit_mark(&mut item, old.as_ref()),
            false => item.set_has_moved_base(clause.marks_base),
        }
        let stamps = &mut self.replicas.at(self.range).stamps;
        stamps.marks_all_bases |= clause.marks_base && !stamps.may_have_unmarked_bases();
        let (modified_unix_ms, stamped) = (item.modified_unix_ms, item.stamped.expect("it has just begun"));
        let stamped = Stamped { origin: (clause.marks_base && clause.is_transfer).then_some(version), ..stamped };
        let is_shared = matches!(clause.deed, Deed::Share(_));
        Ok(Ok(Aim::Take(Taking { from, version, modified_unix_ms, stamped, is_shared, has_own_base })))
    }

    /// `None` if the key can keep no more versions.
    fn intent(&mut self, holder: &Holder, clause: &Clause, aim: Aim) -> Result<Option<Intent>> {
        let intent = Intent { moves_to: clause.moves_to.clone(), ..Intent::new(holder.clone(), aim) };
        let Some(keep) = clause.keep.filter(|_| intent.aim.changes()) else { return Ok(Some(intent)) };
        let old = self.env.store.look_up_to_replace(&clause.key)?;
        // No blob has the batch's own name.
        let marker = (!matches!(intent.aim, Aim::Take(_))).then_some(holder.batch.0);
        let keep = Keep { every_s: keep.every_s.filter(|_| !clause.is_transfer), ..keep };
        let keeping =
            self.plan_keeping(&clause.key, old.as_ref().map(|old| &old.item), (keep, &Default::default()), marker)?;
        Ok(keeping.map(|keeping| Intent { keeping: Some(keeping), ..intent }))
    }

    fn carry_out(
        &mut self,
        key: &Key,
        intent: &Intent,
        had_by: Option<Stamp>,
        as_of: impl Fn(Option<&Record>) -> Option<AsOf>,
    ) -> Result<()> {
        let Intent { holder, aim, keeping, moves_to, .. } = intent;
        match aim {
            Aim::Keep | Aim::Committed(_) => {}
            Aim::Give => keeping.iter().try_for_each(|keeping| self.keep_before_move(key, None, keeping))?,
            Aim::Discard | Aim::Delete => {
                if let Some(to) = moves_to {
                    self.note_departure(key, Destination { had_by, ..(**to).clone() })?;
                }
                let old = self.env.store.writable(self.replicas.custody).replaced_by_entry(key)?;
                match keeping {
                    Some(keeping) => self.replace_keeping(key, old.as_deref(), None, keeping)?,
                    None => old.iter().try_for_each(|old| self.delete(key, old))?,
                }
            }
            Aim::Take(taking) => {
                self.unlock(&taking.from, holder.batch)?;
                if let Some(keeping) = keeping {
                    let store = self.env.store.writable(self.replicas.custody);
                    let new = if taking.has_own_base { store.replaced_by_entry(&taking.from)? } else { None };
                    self.keep_before_move(key, new.as_ref().map(|new| &new.item), keeping)?;
                }
                let store = self.env.store.writable(self.replicas.custody);
                // Only damage or a forced recovery takes an item that is locked.
                let Some(taken) = store.replaced_by_entry(&taking.from)? else { return Ok(()) };
                let old = store.replaced_by_entry(key)?;
                if old.is_none() {
                    tombstones::take(store, key, |_| true)?;
                }
                let stamps = &mut self.replicas.at(self.range).stamps;
                stamps.last_move = stamps.last;
                let item = taking.item(&taken.item, stamps.last, keeping.as_ref());
                stamps.marks_all_bases &= taking.has_own_base || item.keeps_earlier() == item.has_moved_base();
                if taking.from.is_staged() {
                    self.replicas.arrivals.note(taking.version);
                } else if !taking.is_shared {
                    self.note_rename(&taking.from, &taken, key, taking.version);
                }
                let give = if taking.is_shared { Self::share } else { Self::rename };
                give(self, (&taking.from, &taken), key, old.as_deref(), item, as_of(old.as_deref()))?;
                if taking.from.is_staged() && !taken.needs_repair() {
                    retained::release_arrived(self.replicas, self.env, taking.version)?;
                }
            }
        }
        Ok(())
    }

    /// It takes the place of the batch's earlier intent, if any.
    pub fn lock(&mut self, key: &Key, intent: Intent) -> Result<()> {
        self.unlock(key, intent.holder.batch)?;
        self.add_intent(key, &intent);
        Ok(())
    }

    /// Removes the key's intent, if it is this batch's.
    fn unlock(&mut self, key: &Key, batch: BatchId) -> Result<Option<Intent>> {
        let found = intents::get(self.env.store.view(), self.replicas.at(self.range), key)?;
        let own = found.filter(|intent| intent.holder.batch == batch);
        Ok(own.inspect(|intent| self.remove_intent(key, intent)))
    }

    fn add_intent(&mut self, key: &Key, intent: &Intent) {
        let store = self.env.store.writable(self.replicas.custody);
        intents::add(store, &mut self.replicas.at(self.range).stamps, key, intent);
    }

    fn remove_intent(&mut self, key: &Key, intent: &Intent) {
        let store = self.env.store.writable(self.replicas.custody);
        intents::remove(store, &mut self.replicas.at(self.range).stamps, key, intent);
    }
}
