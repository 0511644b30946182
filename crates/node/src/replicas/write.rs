//! Applies the entries that store and delete items. A put only points its key at the blob that the log has already written.

use super::{
    briefs,
    decide::{Decision, decide},
    dirty,
    guesses::Certainty,
    history,
    intents::{self, Aim, Intent},
    mirror, receipts, retained,
    table::Replicas,
    tombstones,
    watchers::Fate,
};
use crate::{env::Env, env::past_dates, records};
use oncekv_placement::rescue::era;
use oncekv_replication::{Action, SpanDeletion, WriteCommand};
use oncekv_storage::{Place, Record, Result};
use oncekv_types::{
    AsOf, EntryTime, Error, Fingerprint, GivenDate, Item, Keep, Key, Outcome, RangeId, Space, Stamp, Stamps, Step,
    Tombstone, Version,
};
use oncekv_wire::{Origin, Receipt};

/// One entry, while it is being applied.
pub(super) struct Applying<'a> {
    pub replicas: &'a mut Replicas,
    pub env: &'a mut Env,
    pub range: RangeId,
    pub as_of: AsOf,
    /// `None` in format 4. Otherwise the replica's last stamp is this entry's.
    pub time: Option<EntryTime>,
}

/// Before format 6 this refusal is no outcome, and so leaves no receipt.
pub(super) fn too_many_versions(keep: Option<Keep>, outcome: Outcome) -> Fate {
    match keep.is_some_and(|keep| keep.is_of_format_6) {
        true => Fate::Written(outcome),
        false => Fate::Refused(Error::TooManyVersions),
    }
}

impl Applying<'_> {
    pub fn write(&mut self, version: Version, mut write: Box<WriteCommand>, place: Place) -> Result<Fate> {
        if let Some(moved) = self.replicas.absent.take_move(version) {
            retained::add_ahead(self.replicas, self.env, &moved)?;
        }
        let store = self.env.store.writable(self.replicas.custody);
        let replica = self.replicas.at(self.range);
        let body = write.body();
        if let Some(text) = &write.idempotency_key
            && let Some(first) = receipts::find(store.view(), &replica.range().span.start, &write.key, text)?
        {
            store.discard(place);
            return Ok(Fate::Written(first.first_write().answer_for(body, write.digest, write.options.as_deref())));
        }
        if !matches!(write.action, Action::Batch(_)) && intents::get(store.view(), replica, &write.key)?.is_some() {
            store.discard(place);
            return Ok(Fate::Void);
        }
        replica.meter.note_write(
            &write.key.staged_for().unwrap_or_else(|| write.key.client_key()),
            write.stored_bytes().unwrap_or(0),
        );
        let certainty = Certainty::of(store, &write, self.as_of);
        let fate = match std::mem::replace(&mut write.action, Action::Nothing) {
            Action::Rebase { put, lender } => self.rebase(version, &write, (put, &lender), &certainty, place)?,
            Action::Erase(_)
                if write.mirror.as_ref().is_some_and(|it| it.ticket.seen < replica.stamps.mirror_fence) =>
            {
                Fate::Written(Outcome::NotMirrored(oncekv_types::MirrorRefusal::Stale))
            }
            Action::Erase(id) => Fate::Written(self.erase(
                &write.key,
                (id, &write.searched.take().unwrap_or_default()),
                &write.condition,
                (write.keep.is_none() && write.mirror.is_none()).then_some(version),
                |old| certainty.as_of(Some(old)),
            )?),
            Action::Stage { put, ref batch } if let Some(lender) = batch.lender() => {
                self.stage_delta((&write.key, version), put, (&batch.holder, lender), &certainty, place)?
            }
            Action::Stage { put, batch } => {
                self.lock(&write.key, Intent::new(batch.holder, Aim::Discard))?;
                self.change(version, &mut write, (Action::Put(put), body), &certainty, place)?
            }
            Action::StageRow(stage) => self.stage_row(version, &write.key, *stage, &certainty, place)?,
            Action::Batch(batch) => self.batch(*batch, |old| certainty.as_of(old))?,
            action @ (Action::Nothing | Action::Put(_) | Action::Edit(..) | Action::Delete) => {
                self.change(version, &mut write, (action, body), &certainty, place)?
            }
        };
        let Fate::Written(outcome) = fate else { return Ok(fate) };
        let WriteCommand { key, idempotency_key, digest, options, brief, .. } = *write;
        if let Some(brief) = brief {
            briefs::note(self.replicas, self.env, self.range, &brief, outcome);
        }
        if let Some((text, origin)) = idempotency_key.zip(certainty.origin(&outcome))
            && let Some(receipt) = receipts::of_write(body, digest, options.map(|it| *it).unwrap_or_default(), outcome)
        {
            assert_ne!(outcome, Outcome::IdempotencyMismatch, "a repeat leaves no receipt of its own");
            let receipt = Receipt { origin: Some(origin), ..receipt };
            records::save_receipt(
                self.env.store.writable(self.replicas.custody),
                &receipts::key(&key, &text),
                &receipt,
            );
        }
        Ok(Fate::Written(outcome))
    }

    /// What a write that is no repeat does to its own key.
    fn change(
        &mut self,
        version: Version,
        write: &mut WriteCommand,
        (action, body): (Action, Option<Fingerprint>),
        certainty: &Certainty,
        place: Place,
    ) -> Result<Fate> {
        let (store, key) = (self.env.store.writable(self.replicas.custody), &write.key);
        let old = store.replaced_by_entry(key)?;
        let (old, given) = (old.as_deref(), if let Action::Put(put) = &action { put.date } else { None });
        let mut decision = decide(old.map(|old| &old.item), version, &write.condition, action);
        if let Some(command) = &write.mirror {
            let (stamps, old) = (&self.replicas.at(self.range).stamps, old.map(|old| &old.item));
            decision = mirror::refusal(store.view(), stamps, key, old, command)?.map_or(decision, Decision::Refuse);
        }
        let (new, is_same) = match decision {
            Decision::Void => return Ok(self.refuse(place, Fate::Void)),
            Decision::Refuse(outcome) => return Ok(self.refuse(place, Fate::Written(outcome))),
            Decision::Store(item) => {
                let is_same = old.is_some_and(|old| old.item.version == item.version);
                (Some(item), is_same)
            }
            Decision::Delete => (None, false),
        };
        let tells_if_kept = write.options.as_ref().is_some_and(|options| options.tells_if_kept);
        let is_kept =
            tells_if_kept.then(|| write.keep.as_ref().is_some_and(|it| it.every_s.is_none() && !it.is_suspended));
        let (keep, mut keeping) = (write.keep.take().map(|it| *it), None);
        if let Some(keep) = keep.filter(|_| !is_same) {
            keeping = self.plan_keeping(
                key,
                old.map(|old| &old.item),
                (keep, &write.searched.take().map(|it| *it).unwrap_or_default()),
                new.is_none().then_some(version),
            )?;
            let Some(keeping) = &mut keeping else {
                return Ok(self.refuse(place, too_many_versions(Some(keep), Outcome::TooManyVersions)));
            };
            let stays_unnamed = keep.is_of_format_6 && old.is_some_and(|old| old.item.is_restored_without_id());
            keeping.names_old = write.mirror.is_some() && !keeping.next.is_named && !stays_unnamed;
        }
        let Some(mut item) = new else {
            match &keeping {
                Some(keeping) => self.replace_keeping(key, old, None, keeping)?,
                None => old.into_iter().try_for_each(|old| self.delete(key, old))?,
            }
            let marker = keeping.and_then(|keeping| keeping.marker_id());
            return Ok(Fate::Written(marker.map_or(Outcome::Deleted, |id| Outcome::Marked { id })));
        };
        match old.filter(|_| is_same) {
            // A purge's rewrite is no change to a client. Nor is an entry that a forced recovery applies again.
            Some(Record { item: same, .. }) => {
                (item.stamped, item.modified_unix_ms) = (same.stamped, same.modified_unix_ms);
                item.versioning = same.versioning.clone();
                item.versioning.iter_mut().for_each(|it| it.shared_bytes = 0);
            }
            None => {
                self.replicas.client_bytes += body.map_or(0, |body| u64::from(body.size_bytes));
                let given = if write.mirror.is_some() { given } else { given.map(GivenDate::of_any_format) };
                self.date(key, old, &mut item, given)?;
                self.time.iter().for_each(|time| item.mark_own_date(keep, time.unix_ms));
                self.inherit_mark(&mut item, old.map(|old| &old.item));
                write.mirror.iter().for_each(|command| mirror::adopt(&mut item, command));
                if let Some((old, stamped)) =
                    old.filter(|_| keep.is_some_and(|it| it.continues)).zip(item.stamped.as_mut())
                {
                    // Its blob keeps the name of its entry.
                    (stamped.origin, item.version) = (Some(version), old.item.version.brought_back(version));
                }
            }
        }
        let stored = Outcome::Stored { version: item.version, modified_unix_ms: item.modified_unix_ms, is_kept };
        match &keeping {
            Some(keeping) => self.replace_keeping(key, old, Some((item, certainty.as_of(old), place)), keeping)?,
            None => self.store(key, old, item, certainty.as_of(old), place)?,
        }
        Ok(Fate::Written(stored))
    }

    /// For an item that may build on its key's last. An edit makes a moved value into a base, and a mirror must still see that
    /// move. Only format 6 marks all bases.
    pub fn inherit_mark(&mut self, item: &mut Item, old: Option<&Item>) {
        let marks_edit = item.tail.is_some() && self.replicas.at(self.range).stamps.marks_all_bases;
        let marked = old.filter(|old| old.has_moved_base() || (marks_edit && old.may_have_moved()));
        item.set_has_moved_base(marked.is_some_and(|old| old.base_version() == item.base_version()));
    }

    pub fn refuse(&mut self, place: Place, fate: Fate) -> Fate {
        self.env.store.writable(self.replicas.custody).discard(place);
        fate
    }

    /// Any markers that it leaves get this version.
    pub fn delete_span(
        &mut self,
        version: Version,
        SpanDeletion { step, found, idempotency_key, keep }: SpanDeletion,
    ) -> Result<Fate> {
        let (view, start) = (self.env.store.view().clone(), &self.replicas.at(self.range).range().span.start);
        if let Some(first) = receipts::find(&view, start, &step.start, &idempotency_key)?.and_then(|it| it.step) {
            return Ok(Fate::Stepped(first));
        }
        for cramped in self.replicas.at(self.range).range().span.end.parted_keys() {
            if keep.is_some() && found.contains(&cramped) && view.item(&cramped)?.is_some() {
                return Ok(Fate::Refused(Error::TooManyVersions));
            }
        }
        let mut done = Step { keys: 0, next: step.end };
        for row in history::skipping(&view, &found) {
            if let (key, Some(record)) = row?
                && !key.is_staged()
            {
                match keep {
                    Some(keep) => {
                        let keeping =
                            self.plan_keeping(&key, Some(&record.item), (keep, &Default::default()), Some(version))?;
                        self.replace_keeping(
                            &key,
                            Some(&record),
                            None,
                            &keeping.expect("a value can always be deleted"),
                        )?;
                    }
                    None => self.delete(&key, &record)?,
                }
                done.keys += 1;
            }
        }
        let (origin, outcome) = (Some(Origin { as_of: self.as_of, is_guess: false }), Outcome::Deleted);
        let receipt = Receipt { step: Some(done.clone()), origin, ..Receipt::new(outcome) };
        let store = self.env.store.writable(self.replicas.custody);
        records::save_receipt(store, &receipts::key(&step.start, &idempotency_key), &receipt);
        Ok(Fate::Stepped(done))
    }

    /// Stamps and dates a key's next item, which takes the place of its tombstone.
    pub fn date(&mut self, key: &Key, old: Option<&Record>, item: &mut Item, given: Option<GivenDate>) -> Result<()> {
        let Some(EntryTime { unix_ms, .. }) = self.time else { return Ok(()) };
        let before = match old {
            Some(Record { item: old, .. }) => {
                Some(Tombstone { identity: given.and_then(|_| old.identity()), ..old.end(old.stamp(), unix_ms) })
            }
            None => self.take_tombstone(key)?,
        };
        before.iter().for_each(|before| self.assert_follows(key, before.stamp));
        self.begin(item, before, given);
        Ok(())
    }

    pub fn take_tombstone(&mut self, key: &Key) -> Result<Option<Tombstone>> {
        match self.replicas.at(self.range).stamps.has_had_tombstones {
            true => tombstones::take(self.env.store.writable(self.replicas.custody), key, |_| true),
            false => Ok(None),
        }
    }

    /// `before` is what the key's last value has left, if that is known.
    pub fn begin(&mut self, item: &mut Item, before: Option<Tombstone>, given: Option<GivenDate>) {
        let EntryTime { unix_ms, rules, .. } = self.time.expect("only format 5 stamps items");
        let Stamps { last: stamp, erased, .. } = self.replicas.at(self.range).stamps;
        let before = before.unwrap_or(Tombstone { past: erased, ..Tombstone::default() });
        match given {
            Some(given) => item.begin_as_given(&before, stamp, unix_ms, given),
            None => item.begin(&before, stamp, unix_ms),
        }
        item.set_rules(rules);
    }

    fn flag_bundle(&mut self, key: &Key, old: Option<&Record>, new: Option<&Item>) {
        if let Some(bundle) = self.time.and_then(|_| dirty::touched_by(key, old.map(|old| &old.item), new)) {
            let store = self.env.store.writable(self.replicas.custody);
            let replica = self.replicas.at(self.range);
            dirty::flag(store, &replica.range().span.start, bundle, replica.stamps.last);
        }
    }

    /// A follower may apply a change long after a reader has had it.
    fn wake_readers(&mut self, key: &Key) {
        if self.env.change_waiters.count() > 0 && !key.is_hidden() && self.replicas.at(self.range).group.is_leader() {
            self.env.change_waiters.on_change(key);
        }
    }

    pub fn store(
        &mut self,
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
        place: Place,
    ) -> Result<()> {
        self.note_stored(key, old, &item);
        self.env.store.writable(self.replicas.custody).put(key, old, item, as_of, place)
    }

    pub fn delete(&mut self, key: &Key, old: &Record) -> Result<()> {
        self.note_deleted(key, old);
        self.env.store.writable(self.replicas.custody).delete(key, old)
    }

    pub fn rename(
        &mut self,
        taken: (&Key, &Record),
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
    ) -> Result<()> {
        self.note_deleted(taken.0, taken.1);
        self.note_stored(key, old, &item);
        self.env.store.writable(self.replicas.custody).rename(taken, key, old, item, as_of)
    }

    /// The same, but the first key stays as it is.
    pub fn share(
        &mut self,
        lent: (&Key, &Record),
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
    ) -> Result<()> {
        self.note_stored(key, old, &item);
        self.env.store.writable(self.replicas.custody).share(lent, key, old, item, as_of)
    }

    /// Every entry that gives a key an item comes through here.
    pub fn note_stored(&mut self, key: &Key, old: Option<&Record>, item: &Item) {
        past_dates::note_stored(self.env, item);
        let own_date = item.stamped.filter(|it| !it.is_date_given).map(|_| item.modified_unix_ms);
        self.env.calendar.note_date(own_date.or(self.time.map(|time| time.unix_ms)).unwrap_or(0));
        if self.time.is_some() && item.expires_unix_ms().is_some() {
            self.replicas.at(self.range).stamps.has_had_expiries = true;
        }
        self.flag_bundle(key, old, Some(item));
        self.wake_readers(key);
        self.replicas.at(self.range).count_mut().replace(key, old.map(|old| &old.item), Some(item));
        self.replicas.at(self.range).missed.replace(old.map(|old| &old.item), Some(item));
    }

    /// Every entry that takes a key's item away comes through here.
    pub fn note_deleted(&mut self, key: &Key, old: &Record) {
        self.flag_bundle(key, Some(old), None);
        self.wake_readers(key);
        let store = self.env.store.writable(self.replicas.custody);
        let replica = self.replicas.at(self.range);
        replica.count_mut().replace(key, Some(&old.item), None);
        replica.missed.replace(Some(&old.item), None);
        match self.time {
            None => past_dates::note_deleted(self.env, &old.item),
            Some(_) if key.is_kept() => self.note_history_changed(key),
            // No client reads the changes or the dates of the others.
            Some(_) if !key.is_in(Space::User) || key.is_hidden() => {}
            Some(EntryTime { unix_ms, skips_tombstones, .. }) => {
                let tombstone =
                    Tombstone { identity: old.item.identity(), ..old.item.end(replica.stamps.last, unix_ms) };
                replica.stamps.has_had_tombstones |= !skips_tombstones;
                match skips_tombstones {
                    true => replica.stamps.erase(&tombstone),
                    false => tombstones::save(store, key, &tombstone),
                }
                self.assert_follows(key, old.item.stamp());
            }
        }
    }

    /// Damage and a forced recovery may have left rows of other times.
    fn assert_follows(&mut self, key: &Key, earlier: Stamp) {
        let replica = self.replicas.at(self.range);
        let is_sound = || replica.is_live() && era(replica.range().generation) == 0 && self.env.store.loss().is_empty();
        assert!(earlier < replica.stamps.last || !is_sound(), "{key:?} has {earlier:?}, in {:?}", replica.stamps);
    }
}
