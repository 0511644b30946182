//! What a command may change, as far as the command itself says.
//!
//! Shipping, reads, catch-up and salvage go by this, and not by the command's variant. So a new command must be described
//! here before it compiles, and they then handle it. Catch-up names each field that it passes over, so a new field stops it too.

use crate::{Action, BatchCommand, BatchPhase, Command, Put, Resolution, WriteCommand};
use oncekv_types::{Descriptor, Few, Form, Keep, Key, Span, Version};

#[derive(Debug, Default)]
pub struct Footprint<'a> {
    /// Those whose items, tombstones or intents it may change.
    pub keys: Few<&'a Key>,
    /// It may delete every item in this.
    pub deletes: Option<&'a Span>,
    /// What it may do to the histories of both.
    pub histories: Option<HistoryChange>,
    /// The put whose blob travels and is logged beside the entry, under the proposal's id.
    pub blob: Option<(&'a Key, &'a Put)>,
    /// Blobs of earlier writes, without which its values can't be read.
    pub bases: Few<(&'a Key, Bases)>,
    /// The key and the idempotency key under which it may leave a receipt.
    pub receipt: Option<(&'a Key, &'a str)>,
    /// Whether it may change or remove receipts that it doesn't name.
    pub sweeps_receipts: bool,
    /// Whether any item's date may no longer hold. No row changes by that.
    pub doubts_dates: bool,
    pub reshapes: Option<Reshape>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bases {
    One(Version),
    /// All that the key has.
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HistoryChange {
    /// It adds versions that have its own stamp.
    Extends,
    Any,
}

impl HistoryChange {
    fn of(keep: &Keep) -> Self {
        if keep.given_id().is_some() { Self::Any } else { Self::Extends }
    }
}

/// A change to a range's descriptor, or a step towards one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reshape {
    KeepsKeys,
    GivesKeysAway,
    /// They were written by another log.
    TakesKeysIn,
}

impl Footprint<'_> {
    /// Whether it could change what a read of the span finds, or who may answer that.
    pub fn touches(&self, span: &Span) -> bool {
        self.reshapes.is_some()
            || self.doubts_dates
            || self.keys.iter().any(|key| span.contains(key))
            || self.deletes.is_some_and(|deleted| deleted.overlaps(span))
            || self.receipt.is_some_and(|(key, _)| span.contains(key))
            || (self.histories.is_some() && self.touches_histories(span))
    }

    fn touches_histories(&self, span: &Span) -> bool {
        self.keys.iter().any(|key| key.history().overlaps(span))
            || self.deletes.is_some_and(|deleted| deleted.with_histories().overlaps(span))
    }
}

impl Command {
    /// Whether the range is still as the command needs it. Otherwise the command does nothing.
    pub fn is_for(&self, range: &Descriptor) -> bool {
        match self {
            Self::Write(write) => {
                range.span.contains(&write.key)
                    && (!write.key.is_staged_row() || range.span.contains(&write.key.installed().client_key()))
                    && write.batch().is_none_or(|it| it.is_for(range))
            }
            Self::Resolve(Resolution { keys, taken, .. }) => {
                keys.iter().chain(taken).all(|key| range.span.contains(key))
            }
            Self::EraseDecision(holder) => range.span.contains(&holder.home),
            Self::DeleteSpan(deletion) => range.span.covers(&deletion.step),
            Self::Anonymize(names) => names.iter().all(|name| range.span.contains(&name.key)),
            Self::EraseTombstones { keys, .. } | Self::EraseKept(keys) => {
                keys.iter().all(|key| range.span.contains(key))
            }
            Self::EraseMoves { names, .. } => names.iter().all(|name| range.span.contains(&name.from)),
            Self::Install(install) => install.keys.iter().all(|key| range.span.contains(key)),
            Self::Barrier
            | Self::Check(_)
            | Self::CleanBundles(_)
            | Self::KeepBasesInPlace(_)
            | Self::NoteRules(_)
            | Self::NoteDelays(_) => true,
            Self::Age { generation, .. }
            | Self::FenceMirrors { generation }
            | Self::NoteBlind { generation, .. }
            | Self::NoteBasesMarked { generation }
            | Self::Reconfigure { generation, .. }
            | Self::Split { generation, .. }
            | Self::Intend { generation, .. }
            | Self::Freeze { generation }
            | Self::Absorb { generation, .. }
            | Self::Abandon { generation } => *generation == range.generation,
        }
    }

    pub fn footprint(&self) -> Footprint<'_> {
        let nothing = Footprint::default();
        match self {
            Self::Write(write) => write.footprint(),
            Self::DeleteSpan(deletion) => Footprint {
                deletes: Some(&deletion.found),
                histories: deletion.keep.as_ref().map(HistoryChange::of),
                receipt: Some((&deletion.step.start, &deletion.idempotency_key)),
                ..nothing
            },
            Self::Age { .. } => Footprint { sweeps_receipts: true, ..nothing },
            Self::Anonymize(_) => Footprint { sweeps_receipts: true, ..nothing },
            Self::EraseTombstones { keys, .. } | Self::EraseKept(keys) => {
                Footprint { keys: keys.iter().collect(), ..nothing }
            }
            Self::Install(install) => {
                Footprint { keys: install.keys.iter().collect(), histories: Some(HistoryChange::Any), ..nothing }
            }
            Self::NoteBlind { .. } => Footprint { doubts_dates: true, ..nothing },
            // Catch-up always compares all flags on bundles, and all records of moves.
            Self::CleanBundles(_) | Self::EraseMoves { .. } => nothing,
            Self::Resolve(Resolution { keys, taken, .. }) => Footprint {
                keys: keys.iter().chain(taken).collect(),
                histories: Some(HistoryChange::Extends),
                bases: all_blobs(taken.iter()),
                ..nothing
            },
            // Catch-up always compares all intents and decisions.
            Self::Barrier
            | Self::Check(_)
            | Self::EraseDecision(_)
            | Self::KeepBasesInPlace(_)
            | Self::FenceMirrors { .. }
            | Self::NoteBasesMarked { .. }
            | Self::NoteDelays(_)
            | Self::NoteRules(_) => nothing,
            Self::Reconfigure { .. } | Self::Intend { .. } | Self::Freeze { .. } | Self::Abandon { .. } => {
                Footprint { reshapes: Some(Reshape::KeepsKeys), ..nothing }
            }
            // These two copy anonymous receipts.
            Self::Split { .. } => {
                Footprint { reshapes: Some(Reshape::GivesKeysAway), sweeps_receipts: true, ..nothing }
            }
            Self::Absorb { .. } => Footprint { reshapes: Some(Reshape::TakesKeysIn), sweeps_receipts: true, ..nothing },
        }
    }
}

/// An item that moves must have its blobs on a majority. A replica that copies the range drops them under their old key.
fn all_blobs<'a>(keys: impl Iterator<Item = &'a Key>) -> Few<(&'a Key, Bases)> {
    keys.map(|key| (key, Bases::All)).collect()
}

impl BatchCommand {
    fn is_for(&self, range: &Descriptor) -> bool {
        let is_late = matches!(&self.phase, BatchPhase::Commit { prepared, generation, .. } if !prepared.is_empty() && *generation != range.generation);
        !is_late && self.keys().all(|key| range.span.contains(key))
    }
}

impl WriteCommand {
    fn footprint(&self) -> Footprint<'_> {
        let key = &self.key;
        let receipt = self.idempotency_key.as_deref().map(|text| (key, text));
        let keeping = self.keep.as_deref().map(HistoryChange::of);
        let (keys, histories, based_on) = match &self.action {
            Action::Batch(batch) => {
                let (keys, bases) = (batch.keys().collect(), all_blobs(batch.taken().chain(batch.lender())));
                let histories = batch.clauses.iter().flat_map(|clause| &clause.keep).map(HistoryChange::of).max();
                return Footprint { keys, histories, bases, receipt, ..Footprint::default() };
            }
            Action::Nothing => (Few::default(), keeping, key),
            Action::Erase(_) => (key.into(), Some(HistoryChange::Any), key),
            Action::Rebase { lender, .. } => (key.into(), keeping, lender),
            Action::StageRow(stage) => (key.into(), None, stage.lender.as_ref().unwrap_or(key)),
            Action::Stage { batch, .. } => (key.into(), keeping, batch.lender().unwrap_or(key)),
            Action::Put(_) | Action::Edit(..) | Action::Delete => (key.into(), keeping, key),
        };
        let bases = match self.put().map(|put| put.form) {
            Some(Form::Delta { base, .. }) => Some(Bases::One(base.blob.version)),
            None if matches!(&self.action, Action::StageRow(stage) if stage.lender.is_some()) => Some(Bases::All),
            _ => self.extension().map(|_| Bases::All),
        };
        Footprint {
            doubts_dates: false,
            keys,
            deletes: None,
            histories,
            blob: self.put().map(|put| (key, put)),
            bases: bases.map_or_else(Few::default, |bases| (based_on, bases).into()),
            receipt,
            sweeps_receipts: false,
            reshapes: None,
        }
    }
}
