//! Works out which keys a start on a damaged index may leave wrong, and notes each replica's [`IntactPart`].
//!
//! Those are the keys whose rows may be lost, and those that the replay changes in one entry with any such key.

use super::{Replica, guesses, rows, table::Replicas, tombstones};
use crate::records;
use oncekv_replication::{Command, Footprint, Proposal};
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Key, Span, Stamp, Tombstone};
use oncekv_wire::{IntactPart, Suspects};
use std::collections::BTreeSet;

/// They travel with each page of a listing. A replica with more has no intact part.
const MOST_SUSPECTS: usize = 4096;

#[derive(Default)]
struct Keys {
    keys: BTreeSet<Key>,
    spans: Vec<Span>,
}

impl Keys {
    fn add(&mut self, footprint: &Footprint) {
        self.keys.extend(footprint.keys.iter().map(|key| key.client_key()));
        self.spans.extend(footprint.deletes.cloned());
    }

    fn overlaps(&self, span: &Span) -> bool {
        self.within(span).next().is_some() || self.spans.iter().any(|own| own.overlaps(span))
    }

    fn within(&self, span: &Span) -> impl Iterator<Item = &Key> {
        self.keys.range(&span.start..).take_while(|&key| *key < span.end)
    }
}

#[derive(Default)]
pub(super) struct Replay {
    /// The keys of entries whose verdicts may be wrong.
    misjudged: Keys,
    /// Those of them whose intents may be wrong too.
    mislocked: Keys,
    /// Each saved replica's span, and its last stamp before the replay.
    saved: Vec<(Span, Stamp)>,
}

impl Replay {
    /// Call it before any entry is applied.
    pub fn foresee(store: &Store, saved: &[records::SavedReplica]) -> Self {
        if store.loss().is_empty() {
            return Self::default();
        }
        let entries = store.groups().values().flat_map(|log| &log.entries);
        let mut commands = Vec::from_iter(entries.filter_map(|entry| Some(Proposal::decode(&entry.command)?.command)));
        let saved = saved.iter().map(|it| (it.state.range.span.clone(), it.state.stamps.last)).collect();
        let mut replay = Self { saved, ..Self::default() };
        // Splits and merges put the logs in an order that is not known yet.
        while commands.extract_if(.., |command| replay.add_if_misjudged(store, command)).count() > 0 {}
        replay
    }

    /// Returns whether the replay may decide otherwise than the other replicas on whether the command takes effect.
    fn add_if_misjudged(&mut self, store: &Store, command: &Command) -> bool {
        let (is_of_batch, reads_item) = match command {
            Command::Write(write) => (write.batch().is_some(), guesses::reads_item(write)),
            Command::Install(_) => (false, true),
            other => (matches!(other, Command::Resolve(_)), false),
        };
        let may_be_void = |span: &Span| self.mislocked.overlaps(span) || rows::others_may_be_lost(store, span);
        let may_be_wrong = |span: &Span| self.misjudged.overlaps(span) || store.loss().touches_items(span);
        let footprint = command.footprint();
        let mut spans = footprint.keys.iter().map(|key| key.client_key().with_history());
        let is_misjudged = matches!(command, Command::DeleteSpan(deletion) if may_be_void(&deletion.step))
            || spans.any(|span| may_be_void(&span) || ((is_of_batch || reads_item) && may_be_wrong(&span)));
        if is_misjudged {
            self.misjudged.add(&footprint);
        }
        if is_misjudged && is_of_batch {
            self.mislocked.add(&footprint);
        }
        is_misjudged
    }

    /// Call it after the replay, for each replica that is about to go back to copying.
    pub fn note(&self, store: &mut Store, replica: &Replica) -> Result<()> {
        let (range, span) = (replica.range().id, &replica.range().span);
        self.mark_guesses(store, span)?;
        let mut part = intact_part(store.view(), replica)?;
        if let Some(IntactPart { suspects, .. }) = &mut part {
            let spans = store.loss().item_spans().into_iter().chain(self.misjudged.spans.iter().cloned());
            suspects.spans.extend(spans.filter(|lost| lost.overlaps(span)));
            self.misjudged.within(span).for_each(|key| suspects.insert(key));
        }
        let part = part.filter(|it| it.suspects.keys.len() + it.suspects.spans.len() <= MOST_SUSPECTS);
        records::save_intact_part(store, range, part.as_ref());
        Ok(())
    }

    fn mark_guesses(&self, store: &mut Store, span: &Span) -> Result<()> {
        let (view, keys) = (store.view().clone(), self.misjudged.within(span).map(Span::only));
        let spans = self.misjudged.spans.iter().filter(|it| it.overlaps(span)).map(|it| it.intersection(span));
        for row in keys.chain(spans).flat_map(|span| tombstones::within(&view, &span)) {
            let (key, tombstone) = row?;
            if !self.saved.iter().any(|(span, last)| span.contains(&key) && tombstone.stamp <= *last) {
                tombstones::save(store, &key, &Tombstone { is_guess: true, ..tombstone });
            }
        }
        Ok(())
    }
}

/// A copy of a later generation may have changed the replica's bounds, and then its record no longer holds.
fn intact_part(view: &View, replica: &Replica) -> Result<Option<IntactPart>> {
    let noted = records::intact_part(view, replica.range().id)?.filter(|part| part.as_of == replica.as_of());
    Ok(as_a_whole(replica).or(noted))
}

/// All of it, if it is complete.
fn as_a_whole(replica: &Replica) -> Option<IntactPart> {
    let (range, span, stamps) = (replica.range().id, replica.range().span.clone(), replica.stamps());
    let part = IntactPart { range, span, as_of: replica.as_of(), stamp: stamps.last, suspects: Suspects::default() };
    (replica.is_complete() && stamps.have_begun()).then_some(part)
}

pub fn intact_parts(replicas: &Replicas, view: &View, span: &Span) -> Result<Vec<IntactPart>> {
    let owners = replicas.owners_within(span).filter_map(|range| replicas.get(range.id));
    owners.filter_map(|owner| intact_part(view, owner).transpose()).collect()
}
