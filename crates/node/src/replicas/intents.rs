//! The table of what open batches have left in a range: an *intent* on each key that one has locked, and *decisions*.
//!
//! Invariant: no entry changes a key that has an intent, but for those of the intent's own batch.
//!
//! A range [counts](Stamps::intents) these rows. While it has none, nothing looks here.

use super::{
    Replica, Replicas,
    history::{self, Keeping},
    receipts::{bounds, filed_under, owner},
};
use minicbor::{CborLen, Decode, Encode};
use oncekv_replication::{BatchPhase, WriteCommand};
use oncekv_storage::{Located, NodeTable, Result, Store, View};
use oncekv_types::{BatchId, Destination, Item, Key, LogIndex, Span, Stamp, Stamped, Stamps, Version, format};
use oncekv_wire::Holder;
use std::collections::BTreeMap;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Intent {
    #[n(0)]
    pub holder: Holder,
    #[n(1)]
    pub aim: Aim,
    /// If the key changes under a rule.
    #[n(2)]
    pub keeping: Option<Keeping>,
    /// Format 7. If it deletes the source of a move.
    #[n(3)]
    pub moves_to: Option<Box<Destination>>,
    /// Format 8, in a decision. See [`BatchPhase::Commit`].
    #[n(4)]
    pub had_by: Option<Stamp>,
}

/// What becomes of a key if its intent's batch commits.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Aim {
    #[n(0)]
    Keep,
    /// A staged key. Its item goes with the intent, unless another key has taken it.
    #[n(1)]
    Discard,
    #[n(2)]
    Delete,
    /// Another key takes its item.
    #[n(3)]
    Give,
    #[n(4)]
    Take(#[n(0)] Taking),
    /// This row is the decision, filed under the home, and locks nothing. It stays until these spans have no intents of the batch.
    #[n(5)]
    Committed(#[n(0)] Vec<Span>),
}

/// It is dated beforehand, so that a scan which shows it early shows the date that it will have.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Taking {
    #[n(0)]
    pub from: Key,
    #[n(1)]
    pub version: Version,
    #[n(2)]
    pub modified_unix_ms: u64,
    #[n(3)]
    pub stamped: Stamped,
    /// The other key keeps its item too.
    #[cbor(n(4), default, skip_if = "format::is_default")]
    pub is_shared: bool,
    /// Format 7. The item is a delta or a tail on the blobs of the key that takes it.
    #[cbor(n(5), default, skip_if = "format::is_default")]
    pub has_own_base: bool,
}

impl Taking {
    /// What the `taken` item becomes. A copy or a move drops an expiry.
    pub fn item(&self, taken: &Item, stamp: Stamp, keeping: Option<&Keeping>) -> Item {
        let versioning = keeping.map(|keeping| keeping.next.into());
        // A move that writes its value anew has one too, so that a mirror can tell it from a put.
        let is_needed = |&origin: &Version| origin != self.version || self.stamped.origin.is_some();
        let origin = Some(taken.formed_version()).filter(|origin| taken.tail.is_none() && is_needed(origin));
        let stamped = Some(Stamped { stamp, origin, ..self.stamped });
        let mut taken = taken.clone();
        if !self.from.is_staged() {
            taken.attributes.remove(oncekv_types::EXPIRES);
        }
        let mut item =
            Item { version: self.version, modified_unix_ms: self.modified_unix_ms, stamped, versioning, ..taken };
        item.set_rules(self.stamped.rules);
        item
    }
}

impl Aim {
    /// Whether what a client reads depends on the decision.
    pub fn changes(&self) -> bool {
        matches!(self, Self::Delete | Self::Give | Self::Take(_))
    }
}

impl Intent {
    pub fn new(holder: Holder, aim: Aim) -> Self {
        Self { holder, aim, keeping: None, moves_to: None, had_by: None }
    }

    /// Whether it gives its key this version.
    pub fn takes(&self, version: Version) -> bool {
        matches!(&self.aim, Aim::Take(taking) if taking.version == version)
    }

    fn name(&self, key: &Key) -> Vec<u8> {
        if let Aim::Committed(_) = self.aim { decision_name(&self.holder) } else { filed_under(key, &[]) }
    }
}

fn decision_name(holder: &Holder) -> Vec<u8> {
    filed_under(&holder.home, &format::encode(&holder.batch))
}

/// `replica` has the key.
pub fn get(view: &View, replica: &Replica, key: &Key) -> Result<Option<Intent>> {
    if replica.stamps.intents == 0 { Ok(None) } else { view.row(NodeTable::Intents, &filed_under(key, &[])) }
}

pub fn decision(view: &View, holder: &Holder) -> Result<Option<Intent>> {
    view.row(NodeTable::Intents, &decision_name(holder))
}

/// With the decisions.
pub fn within<'a>(view: &'a View, span: &Span) -> impl Iterator<Item = Result<(Key, Intent)>> + use<'a> {
    let (start, end) = bounds(span);
    view.rows(NodeTable::Intents, &start, &end).map(|row| row.map(|(name, intent)| (owner(&name), intent)))
}

/// The parts of the span in which this node's replicas may have any.
pub fn spans_with_any(replicas: &Replicas, span: &Span) -> Vec<Span> {
    let ranges = replicas.owners_within(span).filter(|it| replicas.get(it.id).is_some_and(|it| it.stamps.intents > 0));
    ranges.map(|range| range.span.intersection(span)).collect()
}

pub fn is_any_locked(view: &View, replica: &Replica, span: &Span) -> Result<bool> {
    let locks =
        |row: &Result<(Key, Intent)>| !matches!(row, Ok((_, Intent { aim: Aim::Discard | Aim::Committed(_), .. })));
    Ok(replica.stamps.intents > 0 && within(view, span).find(locks).transpose()?.is_some())
}

/// The keys that a leader's entries are about to lock, each with the last such entry. A write that followed it would be void.
#[derive(Default)]
pub struct ComingLocks(BTreeMap<Key, (LogIndex, BatchId)>);

impl ComingLocks {
    pub(super) fn note(&mut self, write: &WriteCommand, index: LogIndex) {
        if let Some(batch) = write.batch().filter(|_| locks(write)) {
            self.0.extend(batch.clauses.iter().map(|clause| (clause.key.clone(), (index, batch.holder.batch))));
        }
    }

    pub(super) fn forget_applied(&mut self, applied: LogIndex) {
        self.0.retain(|_, (index, _)| applied < *index);
    }
}

pub fn is_any_coming(replica: &Replica, span: &Span) -> bool {
    replica.coming_locks.0.keys().any(|key| span.contains(key))
}

pub(super) fn locks(write: &WriteCommand) -> bool {
    write.batch().is_some_and(|batch| matches!(batch.phase, BatchPhase::Prepare { .. }))
}

/// Whether the write should wait for a batch. An error here is met again when the entry is applied.
pub fn holds_up(view: &View, replica: &Replica, write: &WriteCommand) -> bool {
    let is_locked = |key, own: Option<BatchId>| {
        let holder = get(view, replica, key).ok().flatten().map(|intent| intent.holder.batch);
        holder.or_else(|| Some(replica.coming_locks.0.get(key)?.1)).is_some_and(|batch| Some(batch) != own)
    };
    match write.batch() {
        None => is_locked(&write.key, None),
        Some(own) => own.may_wait() && own.clauses.iter().any(|it| is_locked(&it.key, Some(own.holder.batch))),
    }
}

pub(super) fn add(store: &mut Store, stamps: &mut Stamps, key: &Key, intent: &Intent) {
    stamps.intents += 1;
    store.put_row(NodeTable::Intents, &intent.name(key), intent);
}

pub(super) fn remove(store: &mut Store, stamps: &mut Stamps, key: &Key, intent: &Intent) {
    // Damage may have brought back a row that was counted out.
    stamps.intents = stamps.intents.saturating_sub(1);
    store.delete_brief_row(NodeTable::Intents, &intent.name(key));
}

/// How many of the replica's rows a split would give away. `None` if it would part a key from the item that it is to take.
pub(super) fn above_split(view: &View, replica: &Replica, at: &Key) -> Result<Option<u64>> {
    let mut count = 0;
    for row in within(view, &replica.range().span).take(replica.stamps.intents as usize) {
        let (key, intent) = row?;
        if matches!(intent.aim, Aim::Take(taking) if (taking.from < *at) != (key < *at)) {
            return Ok(None);
        }
        count += u64::from(key >= *at);
    }
    Ok(Some(count))
}

/// For merged copies, in which a staged item may have lost its intent. It gets one again if a key is to take it, and otherwise goes.
pub(super) fn mend_staged(store: &mut Store, span: &Span) -> Result<()> {
    let (view, mut takers) = (store.view().clone(), BTreeMap::new());
    for row in within(&view, span) {
        if let (_, Intent { holder, aim: Aim::Take(taking), .. }) = row? {
            takers.insert(taking.from, holder);
        }
    }
    for key in view.keys(span).filter(|key| key.as_ref().map_or(true, Key::is_staged)) {
        let key = key?;
        match takers.remove(&key) {
            Some(holder) => add(store, &mut Stamps::default(), &key, &Intent::new(holder, Aim::Discard)),
            None => view.item(&key)?.iter().try_for_each(|record| store.delete(&key, record))?,
        }
    }
    Ok(())
}

/// Finds a key's blob for a peer. One of the two may have it under its staged key, or with `has_histories`, as another version of that key.
pub fn locate(view: &View, key: &Key, version: Version, has_histories: bool) -> Result<Option<Located>> {
    let under = |key: &Key| Ok(view.item(key)?.and_then(|record| record.locate_version(key, version)));
    let mut found = under(key)?;
    if found.is_none() {
        found = key.staged_for().or_else(|| key.staged(0, &Span::all())).map_or(Ok(None), |other| under(&other))?;
    }
    if found.is_none() && has_histories {
        found = history::locate(view, key.staged_for().as_ref().unwrap_or(key), version)?;
    }
    Ok(found)
}

/// Checks that a complete replica counts its rows rightly, and that each staged item has the intent that will remove it.
pub fn audit(view: &View, replica: &Replica) -> std::result::Result<(), String> {
    let (span, counted) = (&replica.range().span, replica.stamps.intents);
    let is_stray = |key: &Key| key.is_staged() && get(view, replica, key) == Ok(None);
    match (within(view, span).count() as u64, view.keys(span).flatten().find(is_stray)) {
        _ if !replica.is_complete() => Ok(()),
        (found, _) if found != counted => Err(format!("{span:?} has {found} intents, and counts {counted}")),
        (_, stray) => stray.map_or(Ok(()), |key| Err(format!("{key:?} is staged for no batch"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_golden::{Golden, samples::*};

    #[test]
    fn intents_and_decisions_keep_their_bytes() {
        let (mut golden, holder) = (Golden::default(), Holder { batch: BatchId(UNIQUE), home: key() });
        let taking = Taking {
            from: key(),
            version: UNIQUE,
            modified_unix_ms: 1,
            stamped: Stamped::default(),
            is_shared: false,
            has_own_base: false,
        };
        golden.record(minicbor::bytes::ByteVec::from(decision_name(&holder))).record(Intent::new(holder, Aim::Keep));
        golden.variants([
            Aim::Keep,
            Aim::Discard,
            Aim::Delete,
            Aim::Give,
            Aim::Take(taking.clone()),
            Aim::Committed(vec![span()]),
        ]);
        golden.record(Taking { has_own_base: true, ..taking });
        insta::assert_snapshot!(golden);
    }
}
