//! Holds deletes back. A move is a delete and a put, perhaps in two parts, and the value must not be left with neither name.
//!
//! Invariant: a key is deleted at the target only after a *round* that began once its delete had been read. In a round, every part
//! begins a pass, and copies all the values of that.
//!
//! It begins with format 6. Release 0.5.0 drops a note's count of unsettled passes, so `--once` would not wait for the deletes.

use anyhow::Result;
use oncekv_api::mirror::{Notes, Part};
use std::{
    collections::{HashMap, VecDeque},
    io::{BufReader, Seek, Write},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};
use tempfile::SpooledTempFile;

/// A pass's deleted keys beyond this go to a temporary file.
const MEMORY_BYTES: usize = 1 << 20;
const MOST_OPEN_ROUNDS: usize = 8;

/// How many passes each part had had when it was first seen, by its start.
#[derive(Default)]
pub struct Round(HashMap<String, u64>);

impl Round {
    /// The pass after a part's noted one may have begun before the round did. The next one has not.
    /// `passes` says how many of a part's count, if any do.
    pub fn is_over(&mut self, notes: &Notes, passes: impl Fn(&Part) -> Option<u64>) -> bool {
        let mut is_over = true;
        for (span, note) in notes.spans() {
            is_over &= note.is_some_and(|(part, _)| {
                let first = self.0.entry(span.start.clone()).or_insert(part.passes);
                *first = part.passes.min(*first);
                part.span == span && passes(part) >= Some(*first + 2)
            });
        }
        is_over
    }
}

/// The numbers of the last round that a process has begun, and of the last that is over.
#[derive(Default)]
pub struct RoundNumbers {
    begun: AtomicU64,
    over: AtomicU64,
    /// The last that was over with no part short of room.
    with_room: AtomicU64,
}

impl RoundNumbers {
    /// Before the notes are read that it begins with.
    pub fn begin(&self) -> u64 {
        self.begun.fetch_add(1, SeqCst) + 1
    }

    pub fn last_begun(&self) -> u64 {
        self.begun.load(SeqCst)
    }

    pub fn last_with_room(&self) -> u64 {
        self.with_room.load(SeqCst)
    }
}

/// Rounds overlap, so that no delete waits for two.
#[derive(Default)]
pub struct OpenRounds(Vec<(u64, Round)>);

impl OpenRounds {
    pub fn follow(&mut self, begun: u64, notes: &Notes, numbers: &RoundNumbers) {
        self.0.truncate(MOST_OPEN_ROUNDS - 1);
        self.0.push((begun, Round::default()));
        for (number, _) in self.0.extract_if(.., |(_, round)| round.is_over(notes, |part| Some(part.passes))) {
            numbers.over.fetch_max(number, SeqCst);
            if notes.spans().iter().all(|(_, note)| note.is_some_and(|(part, _)| !part.lacks_room)) {
                numbers.with_room.fetch_max(number, SeqCst);
            }
        }
    }
}

/// The keys that one pass has found to be deleted.
pub struct Hold {
    pub pass: u64,
    /// The last that began before that pass ended.
    round: u64,
    keys: SpooledTempFile,
}

impl Hold {
    pub fn new(pass: u64) -> Self {
        Self { pass, round: u64::MAX, keys: SpooledTempFile::new(MEMORY_BYTES) }
    }

    pub fn add(&mut self, key: &str) -> Result<()> {
        Ok(self.keys.write_all(&serde_json::to_vec(key)?)?)
    }

    pub fn close(self, numbers: &RoundNumbers) -> Self {
        Self { round: numbers.last_begun(), ..self }
    }

    pub fn keys(&mut self) -> Result<impl Iterator<Item = Result<String>>> {
        self.keys.rewind()?;
        Ok(serde_json::Deserializer::from_reader(BufReader::new(&mut self.keys)).into_iter().map(|key| Ok(key?)))
    }
}

/// The first of them, if its deletes may now be made.
pub fn next_due<'a>(holds: &'a mut VecDeque<Hold>, numbers: &RoundNumbers) -> Option<&'a mut Hold> {
    holds.front_mut().filter(|hold| hold.round < numbers.over.load(SeqCst))
}
