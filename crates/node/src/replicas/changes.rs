//! Remembers which keys the trimmed part of a log wrote, so that a member that missed it need compare only those.
//!
//! Nothing is remembered while all members keep up. It is all in memory, and may be forgotten at any time: the member
//! then compares every key. See `journal/catch-up.md`. Only a node that stops beside a member that is gone saves the end of its log.
//!
//! A member that has applied an entry of this log has the right item for each key that no later entry writes. The one
//! exception is a merge, which brings in keys that another log wrote, so no record reaches back across one. A range
//! that split off goes on from its parent's log, so a member that missed the split is told of the keys of both.
//!
//! It remembers the receipts that those entries made too, back to the last entry that changed or removed any. They take
//! more memory than keys, so the oldest go first. The leader then finds them by reading all of the range's.

use super::receipts::NewReceipts;
use crate::records::LogEnd;
use bytes::Bytes;
use imbl::{OrdMap, Vector};
use oncekv_replication::{Command, Footprint, Group, HistoryChange, Proposal, Reshape, Surroundings};
use oncekv_types::{Key, LogIndex, Position, RangeId, Span, Stamp};
use oncekv_wire::{Basis, Entry};
use std::sync::Arc;

/// What a key takes in the map, beyond its bytes.
const KEY_OVERHEAD_BYTES: u64 = 100;
/// Far longer than it takes to notice that a node is down.
const MARK_TICKS: u64 = 50;
/// How long a record goes on after a member has returned. Only a leader sees it catch up, and only in its own range.
const CATCH_UP_TICKS: u64 = 600;

/// The keys that a stretch of a log wrote.
#[derive(Clone)]
struct Written {
    /// The entry before the stretch, and then the first of each later term.
    terms: Vec<Position>,
    last: Position,
    /// The index of the last entry that wrote each. The start of a key's history stands for the versions that were added to that.
    keys: OrdMap<Key, LogIndex>,
    /// None of those versions has a lesser stamp.
    kept_from: Stamp,
    /// The spans in which it may have deleted or added any item, each with its entry's index.
    deleted: Vector<(Span, LogIndex)>,
    /// All that the entries after `receipts_after` may have made, in order.
    receipts: Vector<MadeReceipt>,
    receipts_after: LogIndex,
    /// No later entry has changed or removed a receipt.
    swept_at: LogIndex,
    /// Without the receipts.
    bytes: u64,
    receipt_bytes: u64,
}

#[derive(Clone)]
struct MadeReceipt {
    key: Key,
    idempotency_key: Arc<str>,
    index: LogIndex,
}

impl MadeReceipt {
    /// A long key's bytes are shared with [`Written::keys`].
    fn bytes(&self) -> u64 {
        (size_of::<Self>() + 2 * size_of::<usize>() + self.idempotency_key.len()) as u64
    }
}

impl Written {
    fn after(position: Position) -> Self {
        Self {
            terms: vec![position],
            last: position,
            keys: OrdMap::new(),
            kept_from: Stamp(u64::MAX),
            deleted: Vector::new(),
            receipts: Vector::new(),
            receipts_after: position.index,
            swept_at: position.index,
            bytes: 0,
            receipt_bytes: 0,
        }
    }

    /// Takes the entry after its last.
    fn add(&mut self, position: Position, command: &Bytes) {
        if std::mem::replace(&mut self.last, position).term != position.term {
            self.terms.push(position);
        }
        let Some(proposal) = Proposal::decode(command) else { return };
        let Footprint {
            keys,
            deletes,
            histories,
            receipt,
            sweeps_receipts,
            reshapes,
            blob: _,
            bases: _,
            doubts_dates: _,
        } = proposal.command.footprint();
        if reshapes == Some(Reshape::TakesKeysIn) {
            return *self = Self::after(position);
        }
        if sweeps_receipts {
            (self.receipts, self.receipts_after, self.receipt_bytes) = (Vector::new(), position.index, 0);
            self.swept_at = position.index;
        }
        keys.iter().for_each(|key| self.note_key(key));
        keys.iter().filter(|key| key.is_kept()).for_each(|key| self.note_key(&key.client_key().history_tombstone()));
        deletes.into_iter().for_each(|span| self.note_span(span.with_histories()));
        match histories.zip(proposal.time) {
            Some((HistoryChange::Extends, time)) => {
                self.kept_from = self.kept_from.min(Stamp::at(time.cluster));
                keys.iter().filter(|key| !key.is_hidden()).for_each(|key| self.note_key(&key.history().start));
                // A resolution names each version that it erases, but not its tombstone.
                keys.iter().filter(|key| key.is_kept()).for_each(|key| self.note_span(key.client_key().with_history()));
            }
            Some((HistoryChange::Any, _)) => {
                keys.iter().filter(|key| !key.is_hidden()).for_each(|key| self.note_span(key.with_history()))
            }
            None => {}
        }
        receipt.into_iter().for_each(|(key, text)| self.note_receipt(key, text));
    }

    fn note_span(&mut self, span: Span) {
        self.bytes += 2 * KEY_OVERHEAD_BYTES + (span.start.raw().len() + span.end.raw().len()) as u64;
        self.deleted.push_back((span, self.last.index));
    }

    /// The key as it is kept, so that a long one's bytes are in memory once.
    fn shared(&self, key: &Key) -> Option<Key> {
        self.keys.get_key_value(key).map(|(kept, _)| kept.clone())
    }

    fn note_key(&mut self, key: &Key) {
        let bytes = KEY_OVERHEAD_BYTES + key.raw().len() as u64;
        let key = self.shared(key).unwrap_or_else(|| key.clone());
        self.bytes += self.keys.insert(key, self.last.index).map_or(bytes, |_| 0);
    }

    fn note_receipt(&mut self, key: &Key, idempotency_key: &str) {
        let key = self.shared(key).unwrap_or_else(|| {
            self.bytes += key.raw().len() as u64;
            key.clone()
        });
        let made = MadeReceipt { key, idempotency_key: idempotency_key.into(), index: self.last.index };
        self.receipt_bytes += made.bytes();
        self.receipts.push_back(made);
    }

    /// Whether this very entry is in the stretch, or just before it.
    fn includes(&self, position: Position) -> bool {
        let first_of_term = self.terms.iter().rfind(|first| first.index <= position.index);
        position.index <= self.last.index && first_of_term.is_some_and(|first| first.term == position.term)
    }
}

#[derive(Default)]
pub struct Changes {
    written: Option<Written>,
    /// The last two indexes that all members were seen to have. Only entries after the older are remembered. The newer
    /// won't do, since a member that restarts knows an entry to be committed only from a later one.
    marks: [LogIndex; 2],
    /// The last tick at which a member was down.
    down_at: Option<u64>,
    /// The range that this one split off from, and the entry that did so.
    origin: Option<(RangeId, Position)>,
}

impl Changes {
    pub fn bytes(&self) -> u64 {
        self.written.as_ref().map_or(0, |written| written.bytes + written.receipt_bytes)
    }

    pub(super) fn receipt_bytes(&self) -> u64 {
        self.written.as_ref().map_or(0, |written| written.receipt_bytes)
    }

    /// Forgets the oldest receipts, until `keep_bytes` of them are left.
    pub(super) fn forget_receipts(&mut self, keep_bytes: u64) {
        let Some(written) = &mut self.written else { return };
        while written.receipt_bytes > keep_bytes {
            let oldest = written.receipts.pop_front().expect("some receipt has those bytes");
            (written.receipts_after, written.receipt_bytes) = (oldest.index, written.receipt_bytes - oldest.bytes());
        }
    }

    pub(super) fn note_origin(&mut self, parent: RangeId, split: Position) {
        self.origin = Some((parent, split));
    }

    /// The last entries that a member may lack, as far back as the group has them, and up to this size.
    pub(super) fn log_end(&self, group: &Group, most_bytes: u64) -> LogEnd {
        let first = self.marks[0].clamp(group.trimmed().index, group.applied().index);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for (position, command) in Vec::from_iter(group.applied_after(first)).into_iter().rev() {
            bytes += command.len() as u64;
            // A purge checks each range, and the names that it has erased must not return to the disk.
            if bytes > most_bytes || Proposal::decode(command).is_some_and(|it| matches!(it.command, Command::Check(_)))
            {
                break;
            }
            entries.push(Entry {
                term: position.term,
                command: command.clone(),
                value: None,
                kept: false,
                moved: None,
            });
        }
        entries.reverse();
        let after = group.position(LogIndex(group.applied().index.0 - entries.len() as u64));
        LogEnd { after: after.expect("the log holds it"), entries }
    }

    /// Call as the node starts.
    pub(super) fn restore(&mut self, LogEnd { after, entries }: LogEnd) {
        let written = self.written.insert(Written::after(after));
        for (index, entry) in after.index.following().zip(entries) {
            written.add(Position { term: entry.term, index }, &entry.command);
        }
        self.down_at = Some(0);
    }

    pub(super) fn forget(&mut self) {
        self.written = None;
    }

    /// Call at each tick whose number is a multiple of ten.
    pub(super) fn each_second(&mut self, group: &Group, around: &impl Surroundings) {
        if is_any_down(group, around) {
            self.down_at = Some(around.tick());
        }
        if around.tick().is_multiple_of(MARK_TICKS) && !is_any_down(group, around) {
            let reached = group.applied().index.min(group.least_matched().unwrap_or(LogIndex::MAX));
            if reached > self.marks[1] {
                self.marks = [self.marks[1], reached];
            }
        }
        if !self.may_be_missed(group, around, group.trimmed().index) {
            self.forget();
        }
    }

    /// Whether some member may lack the entry.
    fn may_be_missed(&self, group: &Group, around: &impl Surroundings, index: LogIndex) -> bool {
        let was_down = self.written.is_some() && self.down_at.is_some_and(|at| around.tick() - at < CATCH_UP_TICKS);
        was_down || is_any_down(group, around) || group.least_matched().is_some_and(|matched| matched < index)
    }

    /// Has the group forget applied entries, up to `index` at most, until `keep_bytes` are left. Returns them.
    pub(super) fn trim(
        &mut self,
        group: &mut Group,
        around: &impl Surroundings,
        index: LogIndex,
        keep_bytes: u64,
    ) -> Vec<(Position, Bytes)> {
        let mut previous = group.trimmed();
        let entries = group.trim(index, keep_bytes);
        if !self.may_be_missed(group, around, group.trimmed().index) {
            self.forget();
            return entries;
        }
        self.written.take_if(|written| written.last != previous);
        for &(position, ref command) in &entries {
            if self.written.is_some() || position.index > self.marks[0] {
                self.written.get_or_insert_with(|| Written::after(previous)).add(position, command);
            }
            previous = position;
        }
        entries
    }

    /// What the group has applied after the entry, if that may still be known.
    fn since(&self, group: &Group, since: Position) -> Option<Stretch> {
        let trimmed = group.trimmed();
        let written = match &self.written {
            _ if since.index > group.applied().index => return None,
            _ if group.position(since.index) == Some(since) => Written::after(since),
            Some(written) if written.last == trimmed && written.includes(since) => written.clone(),
            _ => return None,
        };
        let kept = group.applied_after(written.last.index).map(|(position, command)| (position, command.clone()));
        Some(Stretch { since, kept: kept.collect(), written })
    }
}

fn is_any_down(group: &Group, around: &impl Surroundings) -> bool {
    group.range().nodes().any(|node| node != group.node() && !around.is_up(node))
}

/// All that a member has missed of a range: in its own log, and in those that it split off from.
pub struct Missed(Vec<Stretch>);

impl Missed {
    /// `live` finds the parts of a live replica. `None` if this node doesn't know.
    pub(super) fn since<'a>(
        mut range: RangeId,
        basis: Basis,
        live: impl Fn(RangeId) -> Option<(&'a Changes, &'a Group)>,
    ) -> Option<Self> {
        let (mut stretches, mut split_at) = (Vec::new(), LogIndex::MAX);
        loop {
            let (changes, group) = live(range)?;
            if range == basis.range {
                stretches.push(changes.since(group, basis.applied)?);
                return (basis.applied.index < split_at).then_some(Self(stretches));
            }
            let (parent, split) = changes.origin.filter(|(_, split)| split.index < split_at)?;
            stretches.push(changes.since(group, split)?);
            (range, split_at) = (parent, split.index);
        }
    }

    /// `None` if a merge is among the entries. It takes a while.
    pub fn within(self, span: &Span) -> Option<Listing> {
        let (mut keys, mut spans, mut receipts) = (Vec::new(), Vec::new(), None);
        let (is_one_log, mut kept_from) = (self.0.len() == 1, Stamp(u64::MAX));
        for Stretch { since, mut written, kept } in self.0 {
            kept.iter().for_each(|(position, command)| written.add(*position, command));
            if !written.includes(since) {
                return None;
            }
            kept_from = kept_from.min(written.kept_from);
            let missed = written.keys.iter().filter(|&(key, &index)| index > since.index && span.contains(key));
            keys.extend(missed.map(|(key, _)| key.clone()));
            let deleted = written.deleted.iter().filter(|(_, index)| *index > since.index);
            spans.extend(deleted.map(|(deleted, _)| deleted.intersection(span)).filter(|part| !part.is_empty()));
            if is_one_log && written.receipts_after <= since.index {
                let made = written.receipts.into_iter().filter(|it| span.contains(&it.key) && it.index > since.index);
                receipts = Some(NewReceipts::named(made.map(|it| (it.key, it.idempotency_key)).collect()));
            } else if is_one_log && written.swept_at <= since.index {
                receipts = Some(NewReceipts::After(since.index));
            }
        }
        keys.sort();
        keys.dedup();
        spans.dedup();
        Some(Listing { keys, kept_from, deleted: spans, receipts })
    }
}

/// What a member has missed of a span.
pub struct Listing {
    /// Those written, in order. The start of a key's history stands for its versions from the stamp `kept_from` on.
    pub keys: Vec<Key>,
    pub kept_from: Stamp,
    pub deleted: Vec<Span>,
    /// `None` if others may have changed too.
    pub receipts: Option<NewReceipts>,
}

/// All that one log has applied after an entry.
struct Stretch {
    since: Position,
    written: Written,
    /// The entries after those.
    kept: Vec<(Position, Bytes)>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_replication::{Action, Command, WriteCommand};
    use oncekv_types::{Format, Generation, Term, Unique};

    fn at(term: u64, index: u64) -> Position {
        Position { term: Term(term), index: LogIndex(index) }
    }

    /// From index 11 on, in term 1 and from index 13 in term 2. Each deletes a key, but `+` is a merge.
    fn missed(entries: &str, since: Position) -> Option<String> {
        let command = |name: char| match name {
            '+' => Command::Absorb { generation: Generation(1), frozen: at(1, 1) },
            _ => Command::Write(Box::new(WriteCommand::new(Key::from_raw(&[name as u8]), Action::Delete))),
        };
        let entry = |(index, name)| {
            let proposal = Proposal { command: command(name), id: Unique::default(), time: None };
            (at(1 + u64::from(index >= 13), index), proposal.encode(Format::NEWEST))
        };
        let kept = (11..).zip(entries.chars()).map(entry).collect();
        let span = Span { start: Key::from_raw(b"a"), end: Key::from_raw(b"z") };
        let Listing { keys, .. } =
            Missed(vec![Stretch { since, written: Written::after(at(1, 10)), kept }]).within(&span)?;
        Some(keys.iter().map(|key| key.raw()[0] as char).collect())
    }

    #[test]
    fn a_member_has_missed_each_key_of_the_span_that_a_later_entry_wrote() {
        let since = [at(1, 10), at(1, 12), at(2, 14), at(2, 15)];
        assert_eq!(since.map(|since| missed("cbcza", since).unwrap()), ["abc", "ac", "a", ""]);
    }

    #[test]
    fn nothing_is_known_of_an_earlier_entry_another_history_or_the_time_before_a_merge() {
        assert_eq!([at(1, 9), at(1, 13), at(2, 12), at(2, 16)].map(|it| missed("cbcza", it)), [const { None }; 4]);
        assert_eq!([at(1, 12), at(2, 13)].map(|since| missed("ab+c", since)), [None, Some("c".into())]);
    }
}
