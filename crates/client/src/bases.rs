//! The values that this client has lately read or saved, so that the next save of each can travel as edits.
//!
//! Invariant: each is what its version holds. Nothing says that it is current: the key's leader checks that.

use crate::Object;
use bytes::Bytes;
use lru::LruCache;
use oncekv_types::Version;
use std::{
    ops::RangeInclusive,
    sync::{Mutex, MutexGuard},
};

pub const DEFAULT_BYTES: usize = 256 << 20;
/// A shorter value takes a packet or two as it is.
pub const SIZES: RangeInclusive<usize> = 2 << 10..=oncekv_types::MAX_VALUE_BYTES;

/// A client whose saves never resemble a value that it has seen takes no more.
const FIRST_BYTES: usize = 32 << 20;
/// Each save that goes as edits adds this many times its size to the room.
const GROWTH: usize = 8;
/// What an entry takes, besides its key and value.
const ENTRY_BYTES: usize = 160;
/// After another writer has changed a key, this many of its saves send their value, unless it is read again.
const SAVES_AFTER_RIVAL: u8 = 4;
/// Few pictures and archives are saved again with small changes. After so many in vain, it copies one in [`SELDOM`].
const TRIES: u32 = 256;
const SELDOM: u32 = 16;

pub(crate) struct Bases(Mutex<State>);

struct State {
    entries: LruCache<Box<str>, Entry>,
    held_bytes: usize,
    room_bytes: usize,
    most_bytes: usize,
    /// Saves of values that don't compress, since one last went as edits.
    tries: u32,
}

#[derive(Clone)]
pub(crate) enum Entry {
    Base(Version, Bytes),
    /// For so many more saves.
    Rivalled(u8),
}

/// How a put went.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sent {
    Edits,
    /// Its edits were refused.
    ValueAfterAll,
    Value,
}

impl Bases {
    pub fn new(most_bytes: usize) -> Self {
        let room_bytes = FIRST_BYTES.min(most_bytes);
        Self(Mutex::new(State { entries: LruCache::unbounded(), held_bytes: 0, room_bytes, most_bytes, tries: 0 }))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// For a write to the key, which makes it stale whether or not that succeeds.
    pub fn take(&self, key: &str) -> Option<Entry> {
        let mut state = self.state();
        let entry = state.entries.pop(key)?;
        state.held_bytes -= weight(key, &entry);
        Some(entry)
    }

    /// The object's value must share no larger buffer.
    pub fn note_read(&self, key: &str, Object { version, value, .. }: &Object) {
        if let Some(version) = version.parse().ok().filter(|_| SIZES.contains(&value.len())) {
            self.insert(key, Entry::Base(version, value.clone()));
        }
    }

    /// `taken` is what [`Bases::take`] gave for this put.
    pub fn note_put(&self, key: &str, (version, value): (Version, &[u8]), taken: Option<Entry>, sent: Sent) {
        let entry = match (sent, taken) {
            (Sent::ValueAfterAll, _) => Entry::Rivalled(SAVES_AFTER_RIVAL),
            (_, Some(Entry::Rivalled(saves @ 2..))) => Entry::Rivalled(saves - 1),
            // The caller's buffer may be far larger than the value.
            _ if self.is_worth_keeping(value, sent) => Entry::Base(version, Bytes::copy_from_slice(value)),
            _ => return,
        };
        self.insert(key, entry);
    }

    fn is_worth_keeping(&self, value: &[u8], sent: Sent) -> bool {
        let (is_text, mut state) = (oncekv_codec::looks_compressible(value), self.state());
        if sent == Sent::Edits {
            state.room_bytes = state.most_bytes.min(state.room_bytes + GROWTH * value.len());
        }
        if !is_text {
            state.tries = if sent == Sent::Edits { 0 } else { state.tries.wrapping_add(1) };
        }
        value.len() <= state.room_bytes && (is_text || state.tries < TRIES || state.tries.is_multiple_of(SELDOM))
    }

    fn insert(&self, key: &str, entry: Entry) {
        // They are freed outside the lock.
        let (mut gone, bytes, name) = (Vec::new(), weight(key, &entry), key.into());
        let mut state = self.state();
        if bytes > state.room_bytes {
            return;
        }
        state.held_bytes += bytes;
        let mut leaving = state.entries.push(name, entry);
        while let Some((key, entry)) =
            leaving.take().or_else(|| (state.held_bytes > state.room_bytes).then(|| state.entries.pop_lru())?)
        {
            state.held_bytes -= weight(&key, &entry);
            gone.push(entry);
        }
    }
}

fn weight(key: &str, entry: &Entry) -> usize {
    ENTRY_BYTES + key.len() + if let Entry::Base(_, value) = entry { value.len() } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_grows_only_as_saves_gain_by_it_and_never_past_its_limit() {
        let (bases, text) = (Bases::new(48 << 20), b"some words ".repeat(100_000));
        let held_after = |sent| {
            (0..100).for_each(|key| bases.note_put(&key.to_string(), (Version::default(), &text), None, sent));
            bases.state().held_bytes >> 20
        };
        assert_eq!([held_after(Sent::Value), held_after(Sent::Edits)], [31, 47]);
        assert!(bases.take("0").is_none() && bases.take("99").is_some() && bases.take("99").is_none());
    }
}
