//! The groups' logs, and the journal that carries them on from the last checkpoint.
//!
//! A batch starts on a fresh block, as `salt: u64 | CRC-64 of the rest: u64 | length: u32 | body`, little-endian.

use crate::{
    Checkpoint, Place, Witness, commands, decode,
    vocabulary::{Fingerprint, Position, Unique, via},
};
use bytes::Bytes;
use oncekv_types::{self as today, Epoch, RangeId, checksum};
use serde::{Deserialize, Deserializer, de::Error as _};
use std::{collections::BTreeMap, io};

const BLOCK_BYTES: usize = 4096;

pub type Logs = BTreeMap<RangeId, Log>;

#[derive(Default, Deserialize)]
pub struct Log {
    /// In today's bytes. Empty if the group has never written one.
    #[serde(deserialize_with = "ballot")]
    pub ballot: Bytes,
    pub commit: u64,
    /// Those not yet applied.
    pub entries: Vec<Entry>,
}

#[derive(Deserialize)]
pub struct Entry {
    #[serde(deserialize_with = "via::<Position, _, _>")]
    pub position: today::Position,
    /// In today's bytes.
    #[serde(deserialize_with = "command")]
    pub command: Bytes,
    pub value: Option<Placed>,
}

#[derive(Deserialize)]
pub struct Placed {
    #[serde(deserialize_with = "via::<Unique, _, _>")]
    pub version: today::Version,
    #[serde(deserialize_with = "via::<Fingerprint, _, _>")]
    pub fingerprint: today::Fingerprint,
    pub place: Place,
}

fn ballot<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    commands::ballot(&Bytes::deserialize(from)?).map_err(D::Error::custom)
}

fn command<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    commands::command(&Bytes::deserialize(from)?).map_err(D::Error::custom)
}

#[derive(Deserialize)]
struct Batch {
    number: u64,
    /// The last batch known to be synced when this one was made.
    synced: u64,
    notes: Vec<Note>,
}

#[derive(Deserialize)]
enum Note {
    Entry {
        range: u64,
        commit: u64,
        entry: Entry,
    },
    Ballot {
        range: u64,
        #[serde(deserialize_with = "ballot")]
        ballot: Bytes,
    },
    Applied {
        range: u64,
        index: u64,
    },
}

/// How far the journal went.
pub struct Replayed {
    pub batch: u64,
    /// `None` unless the witness proves that the disk has forgotten nothing.
    pub epoch: Option<Epoch>,
    /// Batches that had been synced are lost.
    pub damaged: bool,
}

impl Checkpoint {
    /// Folds the journal into the checkpoint's logs, up to a torn end or a damaged header.
    ///
    /// `secure` is asked about each value of a batch whose sync may not have ended. It says whether the value is
    /// whole, and if so syncs it.
    pub fn replay(
        &self,
        journal: &[u8],
        witness: Option<Witness>,
        logs: &mut Logs,
        mut secure: impl FnMut(&Placed) -> io::Result<bool>,
    ) -> io::Result<Replayed> {
        let witness = witness.filter(|witness| witness.epoch == self.epoch && witness.checkpoint <= self.number);
        let found = self.find_batches(journal).map_err(crate::invalid)?;
        let witnessed = witness.filter(|witness| witness.checkpoint == self.number).map_or(0, |witness| witness.batch);
        let synced = found.values().map(|batch| batch.synced).fold(witnessed, u64::max);
        let mut replayed = self.batch;
        'batches: for batch in found.into_values() {
            if batch.number != replayed + 1 {
                break;
            }
            for note in batch.notes.iter().filter(|_| batch.number > synced) {
                if let Note::Entry { entry: Entry { value: Some(value), .. }, .. } = note
                    && !secure(value)?
                {
                    break 'batches;
                }
            }
            replayed = batch.number;
            batch.notes.into_iter().for_each(|note| fold(logs, note));
        }
        let is_current = replayed >= synced && witness.is_some_and(|witness| witness.batch <= replayed);
        Ok(Replayed { batch: replayed, epoch: is_current.then_some(Epoch(self.epoch)), damaged: replayed < synced })
    }

    /// The intact batches after this checkpoint, by number.
    fn find_batches(&self, journal: &[u8]) -> Result<BTreeMap<u64, Batch>, crate::Error> {
        let (mut found, mut at) = (BTreeMap::new(), 0);
        while at < journal.len() {
            let body = self.body(&journal[at..]);
            if let Some(body) = body
                && decode::<u64>(body)? > self.batch
            {
                let batch: Batch = decode(body)?;
                found.insert(batch.number, batch);
            }
            at += body.map_or(1, |body| 20 + body.len()).next_multiple_of(BLOCK_BYTES);
        }
        Ok(found)
    }

    fn body<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (sum, checked) = bytes.strip_prefix(&self.salt.to_le_bytes())?.split_first_chunk()?;
        let checked = checked.get(..4 + u32::from_le_bytes(*checked.first_chunk()?) as usize)?;
        (checksum(checked) == u64::from_le_bytes(*sum)).then(|| &checked[4..])
    }
}

fn fold(logs: &mut Logs, note: Note) {
    let (Note::Entry { range, .. } | Note::Ballot { range, .. } | Note::Applied { range, .. }) = note;
    let log = logs.entry(RangeId(range)).or_default();
    match note {
        Note::Ballot { ballot, .. } => log.ballot = ballot,
        Note::Applied { index, .. } => log.commit = log.commit.max(index),
        Note::Entry { commit, entry, .. } => {
            log.entries.truncate(log.entries.partition_point(|old| old.position.index < entry.position.index));
            log.entries.push(entry);
            log.commit = log.commit.max(commit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_that_ends_before_its_witness_is_damaged() {
        let is_damaged = |batch| {
            let witness = Some(Witness { epoch: 0, batch, checkpoint: 0 });
            Checkpoint::default().replay(&[], witness, &mut Logs::new(), |_| Ok(true)).unwrap().damaged
        };
        assert!(!is_damaged(0) && is_damaged(1));
    }
}
