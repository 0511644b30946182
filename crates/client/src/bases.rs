//! The values that this client has lately read or saved, so that the next save of each can travel as edits.
//!
//! Invariant: each is what its version holds. Nothing says that it is current: the key's leader checks that.
//!
//! While more documents are open than fit, it keeps text compressed, with the patches that it has had since. That takes a
//! quarter of the room, and costs each save an expansion. See `journal/shorter-puts.md`.

use crate::Object;
use bytes::{Bytes, BytesMut};
use lru::LruCache;
use oncekv_codec::Packed;
use oncekv_types::{Version, checksum};
use std::{
    num::NonZero,
    ops::RangeInclusive,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

pub const DEFAULT_BYTES: usize = 256 << 20;
/// A shorter value takes a packet or two as it is.
pub const SIZES: RangeInclusive<usize> = 2 << 10..=oncekv_types::MAX_VALUE_BYTES;

/// A client whose saves never find a value that it has seen takes no more.
const FIRST_BYTES: usize = 32 << 20;
/// Each save that goes as edits adds this many times its size to the room.
const GROWTH: usize = 8;
/// What an entry takes, besides its key and value.
const ENTRY_BYTES: usize = 200;
/// Once two saves of a key in a row have met another writer's, this many send their value, unless it is read again.
const SAVES_AFTER_RIVAL: u8 = 4;
/// Few pictures and archives are saved again with small changes. After so many in vain, it copies one in [`SELDOM`].
const TRIES: u32 = 256;
const SELDOM: u32 = 16;
/// How many keys it knows to have been pushed out for want of any more room.
const EVICTED_KEYS: NonZero<usize> = NonZero::new(32 << 10).unwrap();
/// A save of such a key adds this to the shortage, and one that goes as edits takes 1 away.
const MISS: u32 = 8;
/// At this shortage it compresses, for so long.
const MOST_SHORTAGE: u32 = 32 * MISS;
const PACKS_FOR: Duration = Duration::from_secs(600);

pub(crate) struct Bases {
    state: Mutex<State>,
    most_bytes: usize,
}

struct State {
    entries: LruCache<Box<str>, Entry>,
    /// By their checksums.
    evicted: LruCache<u64, ()>,
    held_bytes: usize,
    room_bytes: usize,
    /// Saves of values that don't compress, since one last went as edits.
    tries: u32,
    shortage: u32,
    packs_until: Option<Instant>,
}

pub(crate) enum Entry {
    Base {
        version: Version,
        kept: Kept,
        /// The edits of the save that made it were refused.
        met_rival: bool,
    },
    /// For so many more saves.
    Rivalled(u8),
}

pub(crate) enum Kept {
    Plain(Bytes),
    Packed(Packed),
}

/// How a put went.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sent {
    Edits,
    /// Its edits were refused.
    ValueAfterAll,
    Value,
}

impl Kept {
    /// The caller's buffer may be far larger than the value, so this is a copy. The last value's memory serves if it fits.
    pub fn copy_of(value: &[u8], last: Option<Bytes>) -> Self {
        let fits = |buffer: &BytesMut| (value.len()..=value.len() + value.len() / 16).contains(&buffer.capacity());
        let buffer = last.and_then(|last| last.try_into_mut().ok()).filter(fits);
        let mut buffer = buffer.unwrap_or_else(|| BytesMut::with_capacity(value.len()));
        buffer.clear();
        buffer.extend_from_slice(value);
        Self::Plain(buffer.freeze())
    }
}

impl Bases {
    pub fn new(most_bytes: usize) -> Self {
        let state = State {
            entries: LruCache::unbounded(),
            evicted: LruCache::sparse(EVICTED_KEYS),
            held_bytes: 0,
            room_bytes: FIRST_BYTES.min(most_bytes),
            tries: 0,
            shortage: 0,
            packs_until: None,
        };
        Self { state: Mutex::new(state), most_bytes }
    }

    pub fn keeps_any(&self) -> bool {
        self.most_bytes > 0
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// For a write to the key, which makes it stale whether or not that succeeds. Also says whether to keep text compressed.
    pub fn take(&self, key: &str) -> (Option<Entry>, bool) {
        let mut state = self.state();
        let entry = state.entries.pop(key);
        match &entry {
            Some(entry) => state.held_bytes -= weight(key, entry),
            None if state.evicted.pop(&checksum(key.as_bytes())).is_some() => {
                state.shortage = MOST_SHORTAGE.min(state.shortage + MISS);
                if state.shortage == MOST_SHORTAGE {
                    state.packs_until = Some(Instant::now() + PACKS_FOR);
                }
            }
            None => {}
        }
        (entry, state.packs_until.is_some_and(|until| Instant::now() < until))
    }

    /// The object's value must share no larger buffer.
    pub fn note_read(&self, key: &str, Object { version, value, .. }: &Object) {
        if let Some(version) = version.parse().ok().filter(|_| SIZES.contains(&value.len())) {
            self.insert(key, Entry::Base { version, kept: Kept::Plain(value.clone()), met_rival: false });
        }
    }

    /// For a value that is being put, in case it doesn't go as edits.
    pub fn is_worth_keeping(&self, size_bytes: usize, is_text: bool) -> bool {
        let mut state = self.state();
        state.tries = state.tries.wrapping_add((!is_text).into());
        size_bytes <= state.room_bytes && (is_text || state.tries < TRIES || state.tries.is_multiple_of(SELDOM))
    }

    pub fn note_edits(&self, size_bytes: usize, is_text: bool) {
        let mut state = self.state();
        state.room_bytes = self.most_bytes.min(state.room_bytes + GROWTH * size_bytes);
        state.shortage = state.shortage.saturating_sub(1);
        state.tries = if is_text { state.tries } else { 0 };
    }

    /// `rivalry` is [that](Entry::rivalry) of the entry which this put took.
    pub fn note_put(&self, key: &str, version: Version, kept: Option<Kept>, rivalry: u8, sent: Sent) {
        let met_rival = sent == Sent::ValueAfterAll;
        let entry = match (rivalry, kept) {
            (1, _) if met_rival => Entry::Rivalled(SAVES_AFTER_RIVAL),
            (3.., _) => Entry::Rivalled(rivalry - 2),
            (_, Some(kept)) => Entry::Base { version, kept, met_rival: met_rival || rivalry == 2 },
            (_, None) => return,
        };
        self.insert(key, entry);
    }

    fn insert(&self, key: &str, entry: Entry) {
        // They are freed outside the lock.
        let (mut gone, bytes, name) = (Vec::new(), weight(key, &entry), key.into());
        let mut state = self.state();
        if bytes > state.room_bytes {
            return;
        }
        state.held_bytes += bytes;
        gone.extend(state.entries.push(name, entry).inspect(|(key, old)| state.held_bytes -= weight(key, old)));
        while state.held_bytes > state.room_bytes {
            let (key, oldest) = state.entries.pop_lru().expect("an empty cache has room");
            state.held_bytes -= weight(&key, &oldest);
            if state.room_bytes == self.most_bytes {
                state.evicted.push(checksum(key.as_bytes()), ());
            }
            gone.push((key, oldest));
        }
    }
}

impl Entry {
    /// 1 for a base that has met a rival. Above that, one more than the saves that are yet to send their value.
    pub fn rivalry(&self) -> u8 {
        match *self {
            Self::Base { met_rival, .. } => met_rival.into(),
            Self::Rivalled(saves) => saves + 1,
        }
    }
}

fn weight(key: &str, entry: &Entry) -> usize {
    let value_bytes = match entry {
        Entry::Base { kept: Kept::Plain(value), .. } => value.len(),
        Entry::Base { kept: Kept::Packed(packed), .. } => packed.held_bytes(),
        Entry::Rivalled(_) => 0,
    };
    ENTRY_BYTES + key.len() + value_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(bases: &Bases, key: u32, size_bytes: usize) {
        let kept = Kept::Plain(vec![0; size_bytes].into());
        bases.note_put(&key.to_string(), Version::default(), Some(kept), 0, Sent::Value);
    }

    #[test]
    fn the_cache_grows_only_as_saves_gain_by_it_and_never_past_its_limit() {
        let bases = Bases::new(48 << 20);
        let held_mib = || {
            (0..100).for_each(|key| put(&bases, key, 1_100_000));
            bases.state().held_bytes >> 20
        };
        assert_eq!(held_mib(), 31);
        (0..100).for_each(|_| bases.note_edits(1_100_000, true));
        assert_eq!(held_mib(), 47);
        assert_eq!(["0", "99", "99"].map(|key| bases.take(key).0.is_some()), [false, true, false]);
    }

    #[test]
    fn it_compresses_only_once_saves_miss_what_it_has_pushed_out() {
        let bases = Bases::new(100_000);
        let save = |key: u32| (bases.take(&key.to_string()).1, put(&bases, key, 9000)).0;
        assert!(!(0..1000).any(save));
        assert!((0..100).any(save));
    }

    #[test]
    fn a_key_that_others_write_too_sends_edits_only_now_and_then() {
        let (bases, mut tries) = (Bases::new(100_000), String::new());
        for _ in 0..13 {
            let taken = bases.take("k").0;
            let sent = if matches!(taken, Some(Entry::Base { .. })) { Sent::ValueAfterAll } else { Sent::Value };
            tries.push(if sent == Sent::Value { '.' } else { 'e' });
            let (kept, rivalry) = (Kept::copy_of(b"value", None), taken.as_ref().map_or(0, Entry::rivalry));
            bases.note_put("k", Version::default(), Some(kept), rivalry, sent);
        }
        assert_eq!(tries, ".ee....e....e");
    }
}
