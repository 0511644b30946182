//! Works out the most that applying a command writes, from the records that it touches.
//!
//! A command's own length says little: a move names two keys, and writes a whole row, or under a rule three.

use super::{
    Replica, history,
    intents::{self, Aim},
    receipts, retained,
    staging::KeyInstall,
};
use crate::{
    env::{Env, RECEIPT_BYTES},
    records::page,
};
use oncekv_replication::{
    Action, BatchPhase, Command, EditCommand, Effect, Put, Resolution, SpanDeletion, StageCommand, Surroundings,
    WriteCommand,
};
use oncekv_storage::{Cost, Result, RowSize, Settings};
use oncekv_types::{Fingerprint, Form, Key, RangeId, VersionId};
use oncekv_wire::{Clause, Deed, Holder, NewValue, Section};
use std::{cell::Cell, collections::BTreeMap, time::Duration};

/// What a row takes beyond its key and its contents, until a checkpoint has it.
const ROW_BYTES: u64 = 120;
/// A marker's contents, or an intent's but for its keys.
const SHORT: RowSize = RowSize { row_bytes: 256, disk_bytes: 0 };
/// With the most attributes and the longest tail.
const LONGEST: RowSize = RowSize { row_bytes: 48 << 10, disk_bytes: 0 };

/// For the replica's next entry.
pub fn of(env: &Env, replica: &Replica, command: &Command) -> Result<Cost> {
    let mut sum = Sum::new(env, replica);
    match command {
        Command::Write(write) => sum.write(write)?,
        Command::DeleteSpan(deletion) => sum.delete_span(deletion)?,
        Command::Resolve(resolution) => sum.resolve(resolution)?,
        Command::Install(install) => sum.cost.row_bytes = install.row_bytes,
        Command::EraseKept(keys) => keys.iter().for_each(|key| sum.cost.row_bytes += removal_bytes(key)),
        Command::EraseTombstones { keys, .. } => keys.iter().for_each(|key| sum.row(key.raw().len())),
        Command::EraseMoves { names, .. } => names.iter().for_each(|name| sum.row(minicbor::len(name))),
        Command::CleanBundles(flags) => flags.iter().for_each(|_| sum.row(replica.range().span.start.raw().len())),
        Command::Anonymize(names) => {
            sum.cost.lasts = true;
            for name in names {
                sum.row(name.key.raw().len() + name.idempotency_key.len());
                sum.row(replica.range().span.start.raw().len() + RECEIPT_BYTES);
            }
        }
        Command::Age { from, .. } => {
            let (aged, _) = page(receipts::within(env.store.view(), &replica.range().span, from), receipts::PER_ENTRY)?;
            aged.iter().for_each(|(name, _)| sum.row(name.len() + RECEIPT_BYTES));
        }
        Command::Barrier
        | Command::Check(_)
        | Command::EraseDecision(_)
        | Command::KeepBasesInPlace(_)
        | Command::NoteBasesMarked { .. }
        | Command::FenceMirrors { .. }
        | Command::NoteBlind { .. }
        | Command::NoteRules(_)
        | Command::NoteDelays(_)
        | Command::Reconfigure { .. }
        | Command::Split { .. }
        | Command::Intend { .. }
        | Command::Freeze { .. }
        | Command::Absorb { .. }
        | Command::Abandon { .. } => {}
    }
    Ok(sum.cost)
}

/// The same. A leader may ask before it has put the write under its rules.
pub fn of_write(env: &Env, replica: &Replica, write: &WriteCommand) -> Result<Cost> {
    let mut sum = Sum::new(env, replica);
    sum.write(write).map(|()| sum.cost)
}

/// What one section of a batch holds until the batch ends. It knows the sizes of sources only in a range that this node has.
pub fn of_section(env: &Env, replica: Option<&Replica>, holder: &Holder, section: &Section) -> Result<Cost> {
    let Section { clauses, values } = section;
    let staged_and_taken = |new: &NewValue| {
        let size = RowSize::new(&new.attributes, 0, [new.value.fingerprint()].into_iter(), &env.settings.storage);
        2 * item_bytes(&clauses[new.clause].key, size)
    };
    let mut sum = replica.filter(|own| !env.has_plenty_of_room(own.range())).map(|own| Sum::new(env, own));
    sum.iter_mut().try_for_each(|sum| sum.batch(holder, &BatchPhase::Prepare { waits: false }, clauses))?;
    let cost = sum.map(|sum| sum.cost).unwrap_or_default();
    Ok(Cost { row_bytes: cost.row_bytes + values.iter().map(staged_and_taken).sum::<u64>(), ..cost })
}

/// What it takes to resolve each batch that has locked keys here, and that no room is promised to.
pub fn of_unpaid_batches(env: &Env, replica: &Replica) -> Result<Vec<Cost>> {
    let mut sums = BTreeMap::new();
    for row in intents::within(env.store.view(), &replica.range().span) {
        let (key, intent) = row?;
        let (batch, keeps) = (intent.holder.batch, intent.keeping.is_some());
        if intent.aim.changes() && !env.store.ledger().has_prepared(replica.range().id, batch) {
            let sum = sums.entry(batch).or_insert_with(|| Sum::new(env, replica));
            match &intent.aim {
                Aim::Take(taking) => sum.store(&key, sum.size(&taking.from)?, keeps)?,
                _ => sum.delete(&key, keeps)?,
            }
        }
    }
    Ok(sums.into_iter().map(|(batch, sum)| Cost { prepares: Some(batch), ..sum.cost }).collect())
}

/// With the version that it keeps, if any, and its marker.
pub fn deletion_bytes(key: &Key, kept: Option<RowSize>) -> u64 {
    removal_bytes(key) + kept.map_or(0, |size| item_bytes(key, size) + row_bytes(key) + SHORT.row_bytes)
}

/// Each staged row goes, and so may the one in its place. Its blobs' rows are written anew.
pub fn install_bytes(KeyInstall { is_dropped, taken, restamped, .. }: &KeyInstall, storage: &Settings) -> u64 {
    let stored = |(key, item): &(Key, _)| item_bytes(key, RowSize::of(item, storage));
    let take =
        |row: &(Key, _)| removal_bytes(&row.0) + if *is_dropped { 0 } else { removal_bytes(&row.0) + stored(row) };
    taken.iter().map(take).chain(restamped.iter().map(stored)).sum()
}

/// What a move writes for an item of this size. Under a rule, the target's own item is taken to be as large.
pub fn transfer_bytes(env: &Env, from: &Key, to: &Key, row_bytes: u64) -> u64 {
    let size = RowSize { row_bytes, disk_bytes: 0 };
    let kept = |key| env.keep(key).map(|_| size);
    let replaced_bytes = kept(to).map_or(0, |size| item_bytes(to, size));
    item_bytes(to, size) + deletion_bytes(from, kept(from)) + replaced_bytes + move_bytes(from, to)
}

/// Of a move's record, which has both names twice.
fn move_bytes(from: &Key, to: &Key) -> u64 {
    ROW_BYTES + 2 * (from.raw().len() + to.raw().len()) as u64
}

/// What a delete that keeps a version adds to the merged index: a marker, a tombstone, and a little in the version's own row.
pub fn marker_bytes(key: &Key) -> u64 {
    2 * row_bytes(key)
}

fn blobs_of(put: &Put) -> impl Iterator<Item = Fingerprint> + use<> {
    let base = if let Form::Delta { base, .. } = put.form { Some(base.blob.fingerprint) } else { None };
    [put.form.stored().unwrap_or(put.fingerprint)].into_iter().chain(base)
}

fn row_bytes(key: &Key) -> u64 {
    ROW_BYTES + key.raw().len() as u64
}

/// The item's row, a tombstone, and the row of its extent or of an owner.
fn removal_bytes(key: &Key) -> u64 {
    3 * row_bytes(key)
}

/// With the rows of its extent and of an owner.
fn item_bytes(key: &Key, size: RowSize) -> u64 {
    size.row_bytes + row_bytes(key) * if size.disk_bytes > 0 { 3 } else { 1 }
}

struct Sum<'a> {
    env: &'a Env,
    replica: &'a Replica,
    range: RangeId,
    cost: Cost,
    /// A source is asked for several times in a row.
    last_looked_up: Cell<Option<(Key, RowSize)>>,
}

impl<'a> Sum<'a> {
    fn new(env: &'a Env, replica: &'a Replica) -> Self {
        Self { env, replica, range: replica.range().id, cost: Cost::default(), last_looked_up: Cell::default() }
    }

    /// The largest item that the key may have as the entry applies.
    fn look_up(&self, key: &Key) -> Result<RowSize> {
        let Env { store, settings, .. } = self.env;
        let size = match self.last_looked_up.take() {
            Some((last, size)) if last == *key => size,
            _ => store.replaced_by_entry(key)?.map(|it| RowSize::of(&it.item, &settings.storage)).unwrap_or_default(),
        };
        self.last_looked_up.set(Some((key.clone(), size)));
        Ok(size.or_larger(store.ledger().coming_item(self.range, key)))
    }

    /// The same for its row alone. While there is plenty of room, that is not worth a lookup, which may wait for the disk.
    fn size(&self, key: &Key) -> Result<RowSize> {
        if self.env.has_plenty_of_room(self.replica.range()) { Ok(LONGEST) } else { self.look_up(key) }
    }

    fn keeps(&self, key: &Key) -> bool {
        self.env.keep(key).is_some()
    }

    fn row(&mut self, bytes: usize) {
        self.cost.row_bytes += ROW_BYTES + bytes as u64;
    }

    fn store(&mut self, key: &Key, size: RowSize, keeps: bool) -> Result<()> {
        self.cost.row_bytes += item_bytes(key, size) + if keeps { item_bytes(key, self.size(key)?) } else { 0 };
        self.cost.items.push((key.clone(), size));
        self.cost.lasts = true;
        Ok(())
    }

    fn delete(&mut self, key: &Key, keeps: bool) -> Result<()> {
        self.cost.row_bytes += deletion_bytes(key, keeps.then(|| self.size(key)).transpose()?);
        if keeps { self.mark(key) } else { Ok(()) }
    }

    fn mark(&mut self, key: &Key) -> Result<()> {
        self.cost.lasts = true;
        let may_destroy = self.env.keep(key).is_some_and(|it| it.is_suspended)
            && !self.env.has_plenty_for_markers(self.replica.range());
        // The marker then takes the null version's place, which frees room.
        if !may_destroy || self.env.store.replaced_by_entry(key)?.is_none_or(|old| old.item.id() != VersionId::Null) {
            let life = self.env.rules.latest().end_of_version_unix_ms(key, 0, 0).map(Duration::from_millis);
            self.grow(marker_bytes(key), life);
        }
        Ok(())
    }

    fn grow(&mut self, bytes: u64, life: Option<Duration>) {
        let Cost { growth_bytes, growth_life, .. } = &mut self.cost;
        if bytes > 0 {
            *growth_life = if *growth_bytes == 0 { life } else { growth_life.zip(life).map(|(a, b)| a.max(b)) };
            *growth_bytes += bytes;
        }
    }

    /// A short index drops the record at once, unless a member of either name's range is away.
    fn record_move(&mut self, from: &Key, to: &Key) {
        self.cost.row_bytes += move_bytes(from, to);
        let Env { id, peers, routes, .. } = self.env;
        if self.replica.range().nodes().any(|node| node != *id && !peers.is_up(node))
            || routes.find(to).is_some_and(|route| route.range.nodes().any(|node| peers.is_pinged_in_vain(node)))
        {
            self.grow(move_bytes(from, to), None);
        }
    }

    fn write(&mut self, write: &WriteCommand) -> Result<()> {
        let key = &write.key;
        write.idempotency_key.iter().for_each(|text| self.row(key.raw().len() + text.len() + RECEIPT_BYTES));
        if key.is_staged() {
            // Its intent's name.
            self.row(key.raw().len());
        }
        write.batch().into_iter().try_for_each(|batch| self.batch(&batch.holder, &batch.phase, &batch.clauses))?;
        let keeps = !key.is_hidden() && (write.keep.is_some() || self.keeps(key));
        match &write.action {
            Action::Put(put) | Action::Edit(_, Some(put)) | Action::Rebase { put, .. } | Action::Stage { put, .. } => {
                self.store(key, RowSize::new(&put.attributes, 0, blobs_of(put), &self.env.settings.storage), keeps)?;
            }
            Action::Edit(EditCommand { effect: Effect::Extend(extension), .. }, None) => {
                let old = self.size(key)?;
                let row_bytes = LONGEST.row_bytes.min(old.row_bytes + extension.patch.len() as u64);
                self.store(key, RowSize { row_bytes, ..old }, keeps)?;
            }
            Action::StageRow(stage) => self.stage_row(key, stage)?,
            Action::Erase(_) => {
                // Which version comes back depends on all the erasures before it. Its old row goes, so nothing lasts.
                self.cost.row_bytes += 2 * removal_bytes(key) + item_bytes(key, LONGEST);
                self.cost.items.push((key.clone(), LONGEST));
                for hidden in write.searched.iter().flat_map(|it| it.unnamed.iter().flatten()) {
                    self.cost.row_bytes += item_bytes(hidden, self.look_up(hidden)?);
                }
            }
            Action::Delete if write.condition != oncekv_types::Condition::never() => self.delete(key, keeps)?,
            Action::Delete | Action::Edit(_, None) | Action::Nothing | Action::Batch(_) => {}
        }
        Ok(())
    }

    fn stage_row(&mut self, key: &Key, StageCommand { row, put, lender, edit, .. }: &StageCommand) -> Result<()> {
        let Some(row) = row else {
            // It is a step in freeing room.
            self.cost.row_bytes += removal_bytes(key) + item_bytes(key, SHORT);
            return Ok(());
        };
        let blobs = put.iter().flat_map(blobs_of);
        let mut size = RowSize::new(&row.attributes, 0, blobs, &self.env.settings.storage);
        if let Some(lender) = lender {
            // Its row is written again, with its blobs flagged as shared.
            let lent = self.size(lender)?;
            self.cost.row_bytes += item_bytes(lender, lent);
            size = if put.is_none() { size.or_larger(RowSize { disk_bytes: 0, ..lent }) } else { size };
        }
        size.row_bytes += edit.as_ref().map_or(0, |edit| edit.patch.len() as u64);
        self.store(key, size, false)
    }

    fn batch(&mut self, holder: &Holder, phase: &BatchPhase, clauses: &[Clause]) -> Result<()> {
        self.cost.prepares = matches!(phase, BatchPhase::Prepare { .. }).then_some(holder.batch);
        let intent_bytes = holder.home.raw().len() + SHORT.row_bytes as usize;
        // A staged value's intent, or the decision.
        let outline_bytes = if let BatchPhase::Commit { prepared, .. } = phase { minicbor::len(prepared) } else { 0 };
        self.row(holder.home.raw().len() + intent_bytes + outline_bytes);
        for clause @ Clause { key, deed, .. } in clauses {
            if !matches!(phase, BatchPhase::Commit { .. }) {
                // With its removal.
                self.row(intent_bytes + 2 * key.raw().len() + clause.taken().map_or(0, |from| from.raw().len()));
            }
            self.cost.row_bytes += clause.taken().filter(|from| from.is_staged()).map_or(0, removal_bytes);
            let keeps = clause.keep.is_some() || self.keeps(key);
            match deed {
                Deed::Keep => {}
                Deed::Delete | Deed::Give(_) => self.delete(key, keeps)?,
                Deed::Lend(_) => self.cost.row_bytes += item_bytes(key, self.size(key)?),
                Deed::Take(from) | Deed::Share(from) => self.store(key, self.size(from)?, keeps)?,
                Deed::Extend(from, extension) => {
                    let old = self.size(from)?;
                    self.cost.row_bytes += item_bytes(from, old);
                    let row_bytes = LONGEST.row_bytes.min(old.row_bytes + extension.patch.len() as u64);
                    self.store(key, RowSize { row_bytes, ..old }, keeps && !key.is_staged())?;
                }
                Deed::Borrow(_, item) => {
                    let size = RowSize::of(item, &self.env.settings.storage);
                    self.cost.borrowed_bytes += size.disk_bytes;
                    self.cost.row_bytes += item_bytes(key, size);
                    self.store(key, size, false)?;
                }
            }
            match (deed, &clause.moves_to) {
                (Deed::Take(from), _) if !from.is_staged() => self.record_move(from, key),
                (_, Some(to)) => {
                    self.record_move(key, &to.key);
                    // Its intent has the new name too, and a member that lacks that retains the value.
                    self.cost.row_bytes += move_bytes(key, &to.key) + retained::ROW_BYTES;
                    self.cost.row_bytes += item_bytes(key, self.size(key)?) + removal_bytes(key);
                }
                _ => {}
            }
            let growth_bytes = match deed {
                Deed::Give(_) if keeps => item_bytes(key, self.size(key)?),
                Deed::Share(from) => item_bytes(key, self.size(from)?),
                Deed::Take(from) => 2 * key.raw().len().saturating_sub(from.raw().len()) as u64,
                _ => 0,
            };
            self.grow(growth_bytes, None);
            // A source that keeps a version lends as much as that of a copy. Only the leader can refuse it.
            let lends = matches!(deed, Deed::Lend(_)) || (keeps && matches!(deed, Deed::Give(_)));
            if lends && (self.replica.group().is_leader() || self.env.store.is_cached(key)) {
                self.cost.borrowed_bytes += self.look_up(key)?.disk_bytes;
            }
        }
        Ok(())
    }

    /// It was paid for as the batch was prepared, unless this node has restarted or the range has changed since.
    fn resolve(&mut self, Resolution { batch, is_committed, keys, taken, .. }: &Resolution) -> Result<()> {
        self.cost.resolves = Some(*batch);
        if self.env.store.ledger().has_prepared(self.range, *batch) {
            return Ok(());
        }
        keys.iter().chain(taken).try_for_each(|key| self.delete(key, *is_committed && self.keeps(key)))?;
        taken.iter().try_for_each(|key| self.store(key, self.size(key)?, false))
    }

    fn delete_span(&mut self, SpanDeletion { step, found, idempotency_key, keep }: &SpanDeletion) -> Result<()> {
        let Env { store, settings, .. } = self.env;
        self.row(step.start.raw().len() + step.end.raw().len() + idempotency_key.len() + RECEIPT_BYTES);
        let range = self.range;
        let mut delete = |key: &Key, size| {
            self.cost.row_bytes += deletion_bytes(key, keep.map(|_| size));
            if keep.is_some() { self.mark(key) } else { Ok(()) }
        };
        store.ledger().coming_items(range, found).iter().try_for_each(|(key, size)| delete(key, *size))?;
        for row in history::skipping(store.view(), found) {
            let (key, record) = row?;
            record.iter().try_for_each(|record| delete(&key, RowSize::of(&record.item, &settings.storage)))?;
        }
        Ok(())
    }
}
