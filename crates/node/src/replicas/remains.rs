//! Merges the incomplete copies of a range that is being forced, and keeps account of the keys that come off badly.
//!
//! Each key gets its latest item whose blobs some copy has. Edits leave a key's blobs as they are, so the item may come
//! from one copy, and the blobs from another.
//!
//! A key or a kept version that a copy [knows to be gone](super::absences) gets none.
//!
//! A receipt that is a *guess* (see [`Origin`]) goes with the row that it made, and gives way to any copy's certain one.
//!
//! Invariant: an intact row gives way to an earlier one only if it is *refuted*: a certain receipt shows that its write did
//! not store it. So every copy's receipts are read before any item. A key that ends up behind any receipt or tombstone is named.

mod undone_dates;

use super::{
    absences::Absences,
    history,
    merged_histories::{self, Stopgaps},
    moves, receipts,
    rows::NamedRow,
    table::Replicas,
    tombstones,
};
use crate::{
    env::{Env, RECEIPT_BYTES},
    records,
};
use bytes::Bytes;
use oncekv_replication::WriteCommand;
use oncekv_service::{Response, Setback, Setbacks};
use oncekv_storage::{Located, Place, Record, Result, Store, View};
use oncekv_types::{
    AsOf, Item, Key, Move, NodeId, Outcome, Span, Stamp, Stamps, Tombstone, Version, format::Malformed,
};
use oncekv_wire::{Origin, Receipt, RowKind};
use std::collections::{BTreeMap, BTreeSet};

const MOST_NAMED: usize = 1000;

pub type Row = (Key, Item, Option<AsOf>);
/// One key's, by their names.
type Guesses = BTreeMap<Bytes, Receipt>;

#[derive(Default)]
pub struct Remains {
    pass: Pass,
    /// Other copies' rows for which those lack a blob.
    unreadable: Vec<Row>,
    /// Other copies' certain receipts. They wait, since one would keep its own write from applying, if the log here
    /// still has that.
    receipts: BTreeMap<Bytes, Receipt>,
    /// Other copies' intents and decisions. They wait too, since one would void the log's later writes to its key.
    pub(super) intents: Vec<NamedRow>,
    /// Each other copy's guesses.
    guesses: BTreeMap<(NodeId, Key), Guesses>,
    /// The latest of each key's tombstones in the other copies that are guesses.
    guessed_deletes: BTreeMap<Key, Stamp>,
    pub absences: Absences,
    pub(super) stopgaps: Stopgaps,
    /// The keys whose values a copy still has in its files, though its index has lost their rows.
    pub unlisted: BTreeSet<(NodeId, Key)>,
    /// Where no copies are merged: the other survivors' keys that were written after the kept copy's last applied entry.
    pub later: BTreeMap<Key, Stamp>,
    /// The survivors' records of moves into the range.
    pub moves: Vec<Move>,
    /// Their notes of the batches that had a part in it.
    pub ended: Vec<super::ended_batches::EndedBatch>,
    /// Blobs that are missing here, and that another survivor has.
    pub elsewhere: BTreeSet<Version>,
    /// What each key goes back to, should its blobs be nowhere. Another survivor has that item's.
    pub older: BTreeMap<Key, Item>,
    pub other_logs: super::other_logs::OtherLogs,
    /// They cover the other copies' items and tombstones.
    pub(super) stamps: Stamps,
    setbacks: BTreeMap<Key, Setback>,
}

/// Through all the other copies. A damaged row gives way to an older one only once each has been asked for its blobs.
#[derive(Default, PartialEq)]
enum Pass {
    #[default]
    First,
    FirstOfTwo,
    Second,
}

impl Remains {
    pub fn new(env: &Env) -> Self {
        Self { stopgaps: Stopgaps::new(env.rules.latest().clone()), ..Self::default() }
    }

    /// The range counts as having noted this change, since it may have.
    pub fn note_rules(&mut self, serial: u64) {
        self.stamps.rules = self.stamps.rules.max(serial);
    }

    /// Takes those of another copy's intact rows that are missing or older here. Returns the blobs that are needed.
    pub fn adopt(
        &mut self,
        replicas: &mut Replicas,
        env: &mut Env,
        span: &Span,
        copy: NodeId,
        rows: Vec<Row>,
    ) -> Result<Vec<Located>> {
        replicas.disturb_copies(env, span);
        let store = env.store.writable(replicas.custody);
        // The operator has given up the values whose rows were lost here, and their copies may need the room.
        if store.keeps_unlisted() && store.needs_room_of_unlisted() && !rows.is_empty() {
            store.give_up_unlisted();
        }
        let mut needed = Vec::new();
        for (key, item, as_of) in rows {
            self.stamps.last = self.stamps.last.max(item.stamp());
            if let Some(ended) = self.absences.ended_by(store.view(), &key, &item)? {
                needed.extend(self.stopgaps.add(store, &self.absences, (&key, &item), ended)?);
                continue;
            }
            needed.extend(self.keep_replaced(store, &key, &item)?);
            let own = store.view().item(&key)?;
            let theirs = self.guesses.get(&(copy, key.clone())).cloned().unwrap_or_default();
            let is_kept = match &own {
                None => false,
                Some(own) if self.gives_way(store.view(), &key, own, (&item, as_of), &theirs)? => false,
                Some(own) if !own.needs_repair() || has_blobs_of(&item, &own.item) => true,
                Some(_) if self.pass != Pass::Second => {
                    self.pass = Pass::FirstOfTwo;
                    true
                }
                Some(own) => {
                    if own.item.version != item.version {
                        self.note(key.clone(), Setback::Older);
                    }
                    false
                }
            };
            if !is_kept {
                self.exchange_guesses(store, &key, as_of, theirs)?;
                store.put(&key, own.as_ref(), item, as_of, Place::default())?;
            }
            needed.extend(store.view().item(&key)?.iter().flat_map(|record| record.locate_missing(&key)));
        }
        Ok(needed)
    }

    /// The copy with the later value may have lost the row that kept the other's. This makes that row again, or a stopgap
    /// if there were writes in between, and returns the blobs that it needs.
    fn keep_replaced(&mut self, store: &mut Store, key: &Key, other: &Item) -> Result<Vec<Located>> {
        let own = store.view().item(key)?.filter(|own| !key.is_hidden() && own.item.stamp() != other.stamp());
        let Some(Record { item: own, .. }) = own else { return Ok(Vec::new()) };
        let (old, new) = if own.stamp() < other.stamp() { (&own, other) } else { (other, &own) };
        match history::kept_by(old, new) {
            None => self.stopgaps.add(store, &self.absences, (key, old), new.stamp()),
            Some(kept) if self.absences.has_ended(store.view(), &kept.position(key), &kept)? => Ok(Vec::new()),
            Some(kept) => merged_histories::store_kept(store, key, kept),
        }
    }

    /// Returns whether the copies have to be gone through again.
    pub fn end_pass(&mut self) -> bool {
        std::mem::replace(&mut self.pass, Pass::Second) == Pass::FirstOfTwo
    }

    pub fn set_aside(&mut self, unreadable: Vec<Row>) {
        self.unreadable.extend(unreadable);
    }

    /// Takes another copy's rows of any kind but items.
    pub fn take_rows(
        &mut self,
        copy: NodeId,
        kind: RowKind,
        rows: Vec<NamedRow>,
    ) -> std::result::Result<(), Malformed> {
        for (name, row) in rows {
            match kind {
                RowKind::Receipt => match row.read()? {
                    guess if is_guess(&guess) => {
                        self.guesses.entry((copy, receipts::owner(&name))).or_default().insert(name, guess);
                    }
                    receipt => self.set_receipts_aside(vec![(name, receipt)]),
                },
                // Collectors walk all bundles after a recovery.
                RowKind::DirtyBundle => {}
                RowKind::Move => unreachable!("the kept copy keeps its own"),
                RowKind::Intent => self.intents.push((name, row)),
                // None is stored, since no reader of changes gets past a recovery.
                RowKind::Tombstone => {
                    let tombstone: Tombstone = row.read()?;
                    self.stamps.last = self.stamps.last.max(tombstone.stamp);
                    self.stamps.erase(&tombstone);
                    let deletes =
                        if tombstone.is_guess { &mut self.guessed_deletes } else { &mut self.absences.deletes };
                    let latest = deletes.entry(Key::from_raw(&name)).or_default();
                    *latest = tombstone.stamp.max(*latest);
                }
            }
        }
        Ok(())
    }

    /// None of them is a guess.
    pub fn set_receipts_aside(&mut self, receipts: Vec<(Bytes, Receipt)>) {
        for (name, receipt) in receipts {
            // A refusal from a release before 0.4.0 may be a guess.
            if (receipt.origin.is_some() || receipt.outcome.took_effect())
                && self.receipts.get(&name).is_none_or(|other| outranks(&receipt, other))
            {
                self.receipts.insert(name, receipt);
            }
        }
    }

    /// Whether the row here is to be replaced by another copy's, were both intact.
    fn gives_way(
        &mut self,
        view: &View,
        key: &Key,
        own: &Record,
        (other, as_of): (&Item, Option<AsOf>),
        theirs: &Guesses,
    ) -> Result<bool> {
        let is_older = self.is_older(key, own, other, as_of);
        if own.item.version == other.version {
            return Ok(is_older);
        }
        let ours = receipts::of(view, key).collect::<Result<_>>()?;
        let is_refuted = self.is_refuted(view, &ours, Some(&own.item))?;
        let gives_way = if is_refuted == self.is_refuted(view, theirs, Some(other))? { is_older } else { is_refuted };
        // Only a repeat gets ahead of the rows that it rests on. Its first receipt may have expired, and it then did apply.
        if is_older && !gives_way {
            self.note(key.clone(), Setback::Older);
        }
        Ok(gives_way)
    }

    /// Whether one of the guesses has left the key so, and a certain receipt of the same write has not. Their dates say
    /// nothing, since a put's depends on the row before it.
    fn is_refuted(&self, view: &View, guesses: &Guesses, item: Option<&Item>) -> Result<bool> {
        for (name, guess) in guesses.iter().filter(|(_, guess)| is_guess(guess) && made(guess, item)) {
            let refutes = |other: &Receipt| {
                !is_guess(other) && other.body == guess.body && (!made(other, item) || is_earlier_delete(other, guess))
            };
            if self.receipts.get(name).or(records::receipt(view, name)?.as_ref()).is_some_and(refutes) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Another copy's row is about to replace the key's, and so to undo the guesses that are later than it.
    fn exchange_guesses(&mut self, store: &mut Store, key: &Key, as_of: Option<AsOf>, theirs: Guesses) -> Result<()> {
        let view = store.view().clone();
        for row in receipts::of(&view, key) {
            let (name, own) = row?;
            if is_guess(&own) && as_of < made_at(&own) && !theirs.contains_key(&name) {
                records::remove_receipt(store, &name);
                if self.receipts.get(&name).and_then(made_at) != made_at(&own) {
                    self.note(key.clone(), Setback::Older);
                }
            }
        }
        for (name, guess) in theirs {
            if records::receipt(&view, &name)?.is_none_or(|own| outranks(&guess, &own)) {
                records::save_receipt(store, &name, &guess);
            }
        }
        Ok(())
    }

    fn receipt_for(&self, write: &WriteCommand) -> Option<(&Bytes, &Receipt)> {
        let key = receipts::key(&write.key, write.idempotency_key.as_ref()?);
        self.receipts.get_key_value(&key[..]).filter(|(_, receipt)| receipt.body == write.body())
    }

    /// Whether another copy's receipt shows that the log's entry did nothing: it was refused, or it repeats another. That
    /// other's receipt may have expired long ago, so the key is then named.
    pub(super) fn did_nothing(&mut self, write: &WriteCommand, version: Version, entry: AsOf) -> bool {
        let Some((_, receipt)) = self.receipt_for(write) else { return false };
        let is_repeat = match (made_at(receipt), receipt.outcome) {
            (Some(made_at), outcome) if !precedes(made_at, entry) => {
                return made_at.index == entry.index && !outcome.took_effect();
            }
            (Some(_), _) => true,
            (None, outcome) => matches!(outcome, Outcome::Stored { version: first, .. } if first != version),
        };
        if is_repeat {
            self.note(write.key.clone(), Setback::Older);
        }
        is_repeat
    }

    /// For an entry that is about to apply. If it made another copy's receipt, an earlier one here has expired.
    pub(super) fn drop_expired(&self, store: &mut Store, write: &WriteCommand, entry: AsOf) -> Result<()> {
        let is_entrys = |receipt: &Receipt| made_at(receipt).is_some_and(|at| at.index == entry.index);
        if let Some((name, receipt)) = self.receipt_for(write).filter(|(_, receipt)| is_entrys(receipt))
            && let Some(own) = records::receipt(store.view(), name)?
            && made_at(&own).map_or(own.outcome != receipt.outcome, |at| precedes(at, entry))
        {
            records::remove_receipt(store, name);
        }
        Ok(())
    }

    /// For an entry that the merged row is later than. A delete's receipt from a release before 0.4.0 has nothing to know
    /// its repeats by.
    pub(super) fn pass_over(&self, store: &mut Store, write: &WriteCommand) {
        let is_bare = |receipt: &Receipt| receipt.outcome == Outcome::Deleted && receipt.origin.is_none();
        if let Some((name, receipt)) = self.receipt_for(write).filter(|(_, receipt)| is_bare(receipt)) {
            records::save_receipt(store, name, receipt);
        }
    }

    /// What the other copies' receipts would add to the index.
    pub fn new_receipt_bytes(&self, view: &View) -> Result<u64> {
        self.receipts.keys().try_fold(0, |bytes, name| {
            Ok(bytes + records::receipt(view, name)?.map_or(name.len() + RECEIPT_BYTES, |_| 0) as u64)
        })
    }

    /// Takes those that outrank this copy's. Call it once the log's last writes have been applied.
    pub(super) fn adopt_receipts(&mut self, store: &mut Store) -> Result<()> {
        let mut guesses = Vec::from_iter(std::mem::take(&mut self.guesses).into_iter().map(|((_, key), it)| (key, it)));
        for (name, receipt) in &self.receipts {
            let own = records::receipt(store.view(), name)?;
            if own.as_ref().is_none_or(|own| outranks(receipt, own)) {
                records::save_receipt(store, name, receipt);
            }
            guesses.extend(own.filter(is_guess).map(|own| (receipts::owner(name), [(name.clone(), own)].into())));
        }
        for (key, guesses) in guesses {
            let item = store.view().item(&key)?.map(|record| record.item);
            if self.is_refuted(store.view(), &guesses, item.as_ref())? {
                self.note(key, Setback::Older);
            }
        }
        Ok(())
    }

    /// Names each key whose item is older than a receipt or a tombstone shows. Call it once the receipts have been adopted.
    pub(super) fn name_outdated(&mut self, view: &View, span: &Span) -> Result<()> {
        for row in receipts::within(view, span, &[]) {
            let (name, receipt) = row?;
            if let (Some(name), Outcome::Stored { version, .. }) = (receipts::name(&name), receipt.outcome)
                && let Some(Record { item, as_of: Some(as_of), .. }) = view.item(&name.key)?
                && !is_guess(&receipt)
                && item.version != version
                && Some(as_of) < made_at(&receipt)
            {
                self.note(name.key, Setback::Older);
            }
        }
        let theirs = std::mem::take(&mut self.guessed_deletes).into_iter().map(Ok);
        for row in tombstones::within(view, span).map(|row| row.map(|(key, it)| (key, it.stamp))).chain(theirs) {
            let (key, deleted) = row?;
            if view.item(&key)?.is_some_and(|record| record.item.stamp() < deleted) {
                self.note(key, Setback::Older);
            }
        }
        Ok(())
    }

    /// Names each key of which a survivor has a trace, and that the range lacks or has older. Call it last.
    pub(super) fn name_traces(&mut self, view: &View) -> Result<()> {
        let mut lost = BTreeSet::new();
        for (copy, key) in std::mem::take(&mut self.unlisted) {
            if view.item(&key)?.is_none() && !self.absences.has_gone_since_loss(view, copy, &key)? {
                lost.insert(key);
            }
        }
        for key in lost {
            if !self.setbacks.contains_key(&key) && !self.stopgaps.makes_up_for(view, &key)? {
                self.note(key, Setback::Removed);
            }
        }
        for (key, stamp) in std::mem::take(&mut self.later) {
            if stamp > self.stamps.last {
                let setback = if view.item(&key)?.is_some() { Setback::Older } else { Setback::Removed };
                self.note(key, setback);
            }
        }
        Ok(())
    }

    /// Names the new keys of the moves that the range has missed. Call it while the range's replica is still here.
    pub(super) fn name_missed_moves(&mut self, replicas: &Replicas, view: &View, committed: Stamp) -> Result<()> {
        for moved in std::mem::take(&mut self.moves) {
            let is_deleted = self.absences.deletes.get(&moved.to.key) >= Some(&moved.stamp);
            if !is_deleted && !moves::has_arrived(replicas, view, &moved, committed)? {
                let setback = if view.item(&moved.to.key)?.is_some() { Setback::Older } else { Setback::Removed };
                self.note(moved.to.key, setback);
            }
        }
        Ok(())
    }

    /// Call it once the kept copy has applied its log. No stamp after `committed` proves a batch.
    pub(super) fn name_torn_batches(
        &mut self,
        replicas: &Replicas,
        view: &View,
        span: &Span,
        committed: Stamp,
    ) -> Result<()> {
        let open = super::intents::within(view, span).map(|row| row.map(|(_, intent)| intent));
        let open = open.collect::<Result<Vec<_>>>()?;
        let open = BTreeSet::from_iter(open.iter().filter(|it| it.aim.changes()).map(|it| it.holder.batch));
        for note in std::mem::take(&mut self.ended) {
            let last = replicas.owner(&note.other).map(|_| committed);
            if open.contains(&note.batch) || note.had_by.is_none() || note.had_by > last {
                // Any other setback says more.
                for key in [note.own, note.other] {
                    if !self.setbacks.contains_key(&key) {
                        self.note(key, Setback::Torn);
                    }
                }
            }
        }
        Ok(())
    }

    /// Call it once every copy's intact rows have been adopted.
    pub(super) fn adopt_unreadable(&mut self, replicas: &mut Replicas, env: &mut Env) -> Result<()> {
        let store = env.store.writable(replicas.custody);
        for (key, item, as_of) in std::mem::take(&mut self.unreadable) {
            match store.view().item(&key)? {
                _ if self.absences.has_ended(store.view(), &key, &item)? => {}
                None => self.note(key, Setback::Removed),
                Some(own) if own.item.version == item.version || !self.is_older(&key, &own, &item, as_of) => {}
                Some(own) if has_blobs_of(&own.item, &item) => {
                    store.put(&key, Some(&own), item, as_of, Place::default())?
                }
                Some(_) => self.note(key, Setback::Older),
            }
        }
        Ok(())
    }

    fn is_older(&mut self, key: &Key, own: &Record, other: &Item, as_of: Option<AsOf>) -> bool {
        if let Some((own, other)) = own.as_of.zip(as_of) {
            return own < other;
        }
        // Rows that release 0.2.0 wrote have nothing better than the time of day.
        if own.item.version != other.version && !self.setbacks.contains_key(key) {
            self.note(key.clone(), Setback::Guessed);
        }
        own.item.modified_unix_ms < other.modified_unix_ms
    }

    /// It goes into the log at once, since the recovery may yet fail, and the next would not see it.
    pub fn note(&mut self, key: Key, setback: Setback) {
        let (key, setback) = key.staged_for().map_or((key, setback), |key| (key, Setback::Torn));
        tracing::warn!(?key, ?setback, "a forced recovery may have cost this key its last write");
        match key.is_in_history() {
            // A staged value may be the last copy of its source's last write.
            true if key.order().is_none() => {
                _ = self.setbacks.entry(key.installed().client_key()).or_insert(Setback::Older)
            }
            true => _ = self.setbacks.entry(key.client_key()).or_insert(Setback::LostVersion),
            false => _ = self.setbacks.insert(key, setback),
        }
    }

    pub fn report(self) -> Response {
        if self.setbacks.is_empty() {
            return Response::Done;
        }
        let more = self.setbacks.len().saturating_sub(MOST_NAMED) as u64;
        Response::Setbacks(Setbacks { keys: self.setbacks.into_iter().take(MOST_NAMED).collect(), more })
    }
}

fn has_blobs_of(item: &Item, other: &Item) -> bool {
    other.blobs().all(|needed| item.blobs().any(|blob| blob == needed))
}

/// Whether the point is before an entry of the log that is being applied. Those entries may raise the generation, but from
/// the entry's on, the indexes are all of this log.
pub(super) fn precedes(point: AsOf, entry: AsOf) -> bool {
    point.generation < entry.generation || point.index < entry.index
}

fn made_at(receipt: &Receipt) -> Option<AsOf> {
    receipt.origin.map(|origin| origin.as_of)
}

/// Nothing else tells a delete from its repeat.
fn is_earlier_delete(receipt: &Receipt, other: &Receipt) -> bool {
    receipt.outcome == Outcome::Deleted && made_at(receipt) < made_at(other)
}

fn is_guess(receipt: &Receipt) -> bool {
    matches!(receipt.origin, Some(Origin { is_guess: true, .. }))
}

/// Whether the key is as the receipt's write left it.
fn made(receipt: &Receipt, item: Option<&Item>) -> bool {
    match (receipt.outcome, item) {
        (Outcome::Stored { version, .. }, Some(item)) => item.version == version,
        (outcome, None) => matches!(outcome, Outcome::Deleted | Outcome::Marked { .. }),
        _ => false,
    }
}

/// Of two receipts under one name, one is a guess at the other, or else the earlier has expired.
fn outranks(receipt: &Receipt, other: &Receipt) -> bool {
    let time = |receipt: &Receipt| match receipt.outcome {
        Outcome::Stored { modified_unix_ms, .. } => Some(modified_unix_ms),
        _ => None,
    };
    match made_at(receipt).zip(made_at(other)) {
        _ if receipt.body == other.body && is_guess(receipt) != is_guess(other) => is_guess(other),
        Some((made_at, other)) => made_at > other,
        // Releases before 0.4.0 noted only a put's time of day.
        None => time(receipt).zip(time(other)).map_or(receipt.origin.is_some(), |(time, other)| time > other),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_replication::{Action, Put};
    use oncekv_types::{BootId, Generation, LogIndex, Space, Unique, Value};

    fn write(body: Option<&'static str>) -> WriteCommand {
        let put = body.map(|body| {
            let fingerprint = Value::new(body.into()).fingerprint();
            Put { fingerprint, date: None, attributes: Default::default(), form: Default::default() }
        });
        let (key, idempotency_key) = (Key::new(Space::User, "k"), Some("once".into()));
        WriteCommand { idempotency_key, ..WriteCommand::new(key, put.map_or(Action::Delete, Action::Put)) }
    }

    fn at(index: u64) -> AsOf {
        AsOf { generation: Generation(1), index: LogIndex(index) }
    }

    fn with_receipt(write: &WriteCommand, outcome: Outcome, as_of: Option<AsOf>) -> Remains {
        let origin = as_of.map(|as_of| Origin { as_of, is_guess: false });
        let receipt = Receipt {
            body: write.body(),
            outcome,
            aged: false,
            step: None,
            origin,
            digest: None,
            request: None,
            answer: None,
            spare_lives: None,
        };
        let mut remains = Remains::default();
        remains.set_receipts_aside(vec![(receipts::key(&write.key, "once").into(), receipt)]);
        remains
    }

    #[test]
    fn a_receipt_holds_back_neither_its_own_entry_nor_another_body() {
        let [first, second] = [1, 2].map(|serial| Unique { boot: BootId(1), serial });
        let (put, outcome) =
            (write(Some("body")), Outcome::Stored { version: first, modified_unix_ms: 0, is_kept: None });
        for as_of in [None, Some(at(5))] {
            let mut remains = with_receipt(&put, outcome, as_of);
            assert!(!remains.did_nothing(&put, first, at(5)));
            assert!(!remains.did_nothing(&write(Some("other")), second, at(6)));
            assert!(remains.setbacks.is_empty());
            assert!(remains.did_nothing(&put, second, at(6)) && remains.setbacks.contains_key(&put.key));
        }
    }

    #[test]
    fn a_receipt_holds_back_a_later_delete_and_an_entry_that_was_refused() {
        let (delete, version) = (write(None), Unique::default());
        let mut remains = with_receipt(&delete, Outcome::Deleted, Some(at(5)));
        assert_eq!([4, 5, 6].map(|index| remains.did_nothing(&delete, version, at(index))), [false, false, true]);
        let mut remains = with_receipt(&delete, Outcome::ConditionFailed { current: None }, Some(at(5)));
        assert_eq!([4, 5, 6].map(|index| remains.did_nothing(&delete, version, at(index))), [false, true, true]);
    }
}
