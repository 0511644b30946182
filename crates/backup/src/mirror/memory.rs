//! What a part's worker remembers of its keys from pass to pass.
//!
//! Invariant: a key is *settled* only once the target has the source's version, or it has been counted as a conflict.

use super::{holds::Hold, listing::Reason};
use anyhow::Result;
use oncekv_api::mirror::{Doubt, Part, UnsentDeletes};
use oncekv_command::output::warn;
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

/// A key that only the target has expired is first tried again after this long, and then each time that its wait has doubled.
const FIRST_RETRY: Duration = Duration::from_secs(2);
/// A source would have expired it too by then.
pub const EXPIRES_WITHIN: Duration = Duration::from_secs(60);
const MOST_EXPIRED: usize = 100_000;
/// In a note. With more, the next worker doubts every key until it has compared that. The same goes for unsent deletes.
const MOST_NOTED_DOUBTS: usize = 128;

fn digest(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

/// A key that the target has expired, and the source has not.
struct Expired {
    /// The number of the pass that found it.
    pass: u64,
    since: Instant,
    retry_after: Duration,
    /// A digest of the target's rules back then.
    rules: u64,
}

#[derive(Default)]
pub struct Memory {
    /// The state in which it has left each key: since its last whole pass, and in that.
    written: [HashMap<u64, Option<u64>>; 2],
    pub conflicts: HashSet<u64>,
    pub overtaken: HashSet<String>,
    /// A write may yet apply.
    pub needs_fence: bool,
    /// Of the pass that is under way: its number, and a digest of the target's rules.
    pass: (u64, u64),
    /// Its deletes.
    pub hold: Option<Hold>,
    /// The target has had no room for one of its values.
    pub lacks_room: bool,
    expired: HashMap<String, Expired>,
    /// The rules by which such keys have become conflicts.
    expired_by: HashSet<u64>,
    /// The keys that [wait for a move](super::moves), each with the pass that found it, and the reason for its next try.
    waiting: HashMap<String, (u64, Reason)>,
    doubt: Doubt,
    /// The keys that have been equal since the doubt began, among those that have yet to be compared.
    cleared: HashSet<u64>,
    /// The source has lost no write. It may only lack keys that it never got.
    pub trusts_deletes: bool,
    unsent: Option<UnsentDeletes>,
    /// The conflicts that are such deletes.
    kept_deleted: BTreeSet<u64>,
}

impl Memory {
    pub fn new(part: &Part) -> Self {
        let mut memory = Self { needs_fence: true, doubt: part.doubt.clone().unwrap_or_default(), ..Self::default() };
        memory.unsent = part.unsent_deletes.clone();
        if part.doubts_source && part.doubt.is_none() {
            memory.doubt_all();
        }
        memory
    }

    /// Says whether the part must be compared, as the rules that have expired some of its keys are gone.
    pub fn begin_pass(&mut self, number: u64, rules: u64) -> bool {
        (self.pass, self.hold, self.lacks_room) = ((number, rules), None, false);
        self.expired_by.extract_if(|&earlier| earlier != rules).count() > 0
    }

    /// `compares_from` is where the part's comparison goes on.
    pub fn end_pass(&mut self, compares_from: Option<&String>) {
        self.written = [HashMap::new(), std::mem::take(&mut self.written[0])];
        self.doubt.from = self.doubt.from.take().zip(compares_from).map(|(from, next)| from.max(next.clone()));
        if compares_from.is_none() {
            self.doubt.keys.retain(|key| self.conflicts.contains(key));
            self.cleared = HashSet::new();
            self.kept_deleted.retain(|key| self.conflicts.contains(key));
            self.unsent.take_if(|_| self.kept_deleted.is_empty());
            self.unsent.iter_mut().for_each(|unsent| unsent.keys = Some(self.kept_deleted.clone()));
        }
    }

    pub fn has_written(&self, key: &str, version: Option<&str>) -> bool {
        self.written.iter().find_map(|written| written.get(&digest(key))) == Some(&version.map(digest))
    }

    pub fn note_equal(&mut self, key: &str, version: Option<&str>) {
        self.written[0].insert(digest(key), version.map(digest));
        self.conflicts.remove(&digest(key));
        self.expired.remove(key);
        self.waiting.remove(key);
        self.end_doubt(key);
    }

    /// The source has had the key, then.
    pub fn note_listed_delete(&mut self, key: &str) {
        if self.trusts_deletes {
            self.end_doubt(key);
        }
    }

    fn end_doubt(&mut self, key: &str) {
        self.doubt.keys.remove(&digest(key));
        if self.doubts(key) {
            self.cleared.insert(digest(key));
        }
    }

    pub fn hold_delete(&mut self, key: &str) -> Result<()> {
        self.hold.get_or_insert_with(|| Hold::new(self.pass.0)).add(key)
    }

    fn forget_written(&mut self, key: &str) {
        self.written.iter_mut().for_each(|written| _ = written.remove(&digest(key)));
    }

    pub fn note_conflict(&mut self, key: &str, why: &str) {
        self.add_conflict(key, || format!("the target keeps {key:?}, as {why}; see --overwrite"));
    }

    fn add_conflict(&mut self, key: &str, text: impl FnOnce() -> String) {
        self.forget_written(key);
        self.expired.remove(key);
        self.waiting.remove(key);
        if self.conflicts.insert(digest(key)) {
            warn(format_args!("Conflict: {}", text()));
        }
    }

    /// The source may have lost writes.
    pub fn doubt_all(&mut self) {
        (self.doubt.from, self.cleared, self.trusts_deletes) = (Some(String::new()), HashSet::new(), false);
    }

    /// Whether the target's value of the key may be the last copy.
    pub fn doubts(&self, key: &str) -> bool {
        self.doubt.keys.contains(&digest(key))
            || (self.doubt.from.as_deref().is_some_and(|from| from <= key) && !self.cleared.contains(&digest(key)))
    }

    pub fn note_last_copy(&mut self, key: &str) {
        self.doubt.keys.insert(digest(key));
        self.note_conflict(key, "the source has no later value, and may have lost this one or never had it");
    }

    /// For a note.
    pub fn doubt(&self) -> Option<Doubt> {
        (self.doubt.keys.len() <= MOST_NOTED_DOUBTS).then(|| self.doubt.clone())
    }

    /// The time before which the source's value must have been written, if the target may have deleted that before a switch.
    pub fn may_have_unsent_delete(&self, key: &str) -> Option<u64> {
        let unsent = self.unsent.as_ref()?;
        unsent.keys.as_ref().is_none_or(|keys| keys.contains(&digest(key))).then_some(unsent.before_unix_ms)
    }

    pub fn note_unsent_delete(&mut self, key: &str) {
        self.kept_deleted.insert(digest(key));
        self.add_conflict(key, || {
            format!("{key:?} is missing at the target, which may have deleted it before the switch or never had it; delete it at the source if it should go, or see --overwrite")
        });
    }

    /// For a note.
    pub fn unsent_deletes(&self) -> Option<UnsentDeletes> {
        let mut unsent = self.unsent.clone()?;
        unsent.keys.take_if(|keys| keys.len() > MOST_NOTED_DOUBTS);
        Some(unsent)
    }

    /// The source may be about to expire it too, or its rule may have been lengthened there.
    pub fn note_expired(&mut self, key: &str) {
        self.forget_written(key);
        let ((pass, rules), since) = (self.pass, Instant::now());
        let new = Expired { pass, since, retry_after: FIRST_RETRY, rules };
        let &mut Expired { since, rules, .. } = self.expired.entry(key.into()).or_insert(new);
        if since.elapsed() > EXPIRES_WITHIN || self.expired.len() > MOST_EXPIRED {
            self.expired_by.insert(rules);
            self.add_conflict(key, || format!("{key:?} has expired only at the target; check its rules and clocks"));
        }
    }

    /// `held_by` is the pass that found it deleted, if that has been held back already.
    pub fn note_waiting(&mut self, key: &str, held_by: Option<u64>) {
        self.forget_written(key);
        let pass = self.waiting.get(key).map_or(self.pass.0, |it| it.0).min(held_by.unwrap_or(u64::MAX));
        self.waiting.insert(key.into(), (pass, held_by.map_or(Reason::Overtaken, Reason::Held)));
    }

    /// The expired and the waiting keys that are to be tried again now.
    pub fn retries(&mut self) -> Vec<(String, Reason)> {
        let due = self.expired.iter_mut().filter(|(_, it)| it.since.elapsed() >= it.retry_after);
        let expired = due.map(|(key, expired)| {
            expired.retry_after *= 2;
            (key.clone(), Reason::Written(None))
        });
        expired.chain(self.waiting.iter().map(|(key, (_, reason))| (key.clone(), reason.clone()))).collect()
    }

    /// The number of the first pass that has such a key.
    pub fn first_unsettled(&self) -> Option<u64> {
        self.expired.values().map(|expired| expired.pass).chain(self.waiting.values().map(|&(pass, _)| pass)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_that_comes_back_after_a_delete_is_not_taken_for_written() {
        let mut memory = Memory::default();
        memory.note_equal("a", Some("v1"));
        memory.end_pass(None);
        memory.note_equal("a", None);
        assert_eq!([Some("v1"), None].map(|version| memory.has_written("a", version)), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_that_only_the_target_expires_becomes_a_conflict_until_the_rules_change() {
        let mut memory = Memory::default();
        memory.begin_pass(7, 1);
        memory.note_expired("a");
        for _ in 0..64 {
            assert_eq!((memory.first_unsettled(), memory.conflicts.len()), (Some(7), 0));
            tokio::time::advance(Duration::from_secs(1)).await;
            memory.retries().iter().for_each(|(key, _)| memory.note_expired(key));
        }
        assert_eq!((memory.first_unsettled(), memory.conflicts.len()), (None, 1));
        assert_eq!([1, 2, 2].map(|rules| memory.begin_pass(8, rules)), [false, true, false]);
    }
}
