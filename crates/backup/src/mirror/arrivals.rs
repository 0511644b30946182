//! The [moved](super::moves) values that the target lacks under their new names, and the keys that wait for them.
//!
//! A value is known by its bytes, which many may share. So a key waits only for the moves that were known when it began to wait.
//! Times are the numbers of [rounds](super::holds).

use oncekv_types::Item;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Of moves, and of keys that wait. Further ones are guarded only by the holds.
const MOST: usize = 100_000;
/// Another process sees within this many that a key need wait no longer.
const SLACK_ROUNDS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bytes {
    pub size: u64,
    /// An edited value has none, and may then be any of its size.
    pub checksum: Option<u64>,
}

impl Bytes {
    /// Of a value that may have been edited since its move, to a name that the target lacks. So it waits for no other.
    pub const ANY: Self = Self { size: u64::MAX, checksum: None };
}

impl From<&Item> for Bytes {
    fn from(item: &Item) -> Self {
        Self { size: oncekv_large::size_bytes(item), checksum: oncekv_large::checksum(item) }
    }
}

/// Each move's bytes, since when it has been known, and its new name.
#[derive(Clone, Default)]
struct Index(BTreeSet<(Bytes, u64, String)>);

impl Index {
    /// Whether these bytes may be on their way to another key, by a move that was known by then.
    fn holds_up(&self, key: &str, bytes: Bytes, known_by: u64) -> bool {
        let from = |bytes| self.0.range((bytes, 0, String::new())..).filter(|it| it.2 != key);
        let any_of_its_size = Bytes { checksum: None, ..bytes };
        if bytes == any_of_its_size {
            return from(bytes).take_while(|it| it.0.size == bytes.size).any(|it| it.1 <= known_by);
        }
        [bytes, any_of_its_size].iter().any(|&its| from(its).next().is_some_and(|it| it.0 == its && it.1 <= known_by))
    }

    /// The same, or any bytes may be. A delete doesn't wait for those: it is [held](super::holds), and a full target needs it.
    fn holds_up_put(&self, key: &str, bytes: Bytes, known_by: u64) -> bool {
        [bytes, Bytes::ANY].iter().any(|&bytes| self.holds_up(key, bytes, known_by))
    }
}

struct Move {
    version: String,
    bytes: Bytes,
    known_since: u64,
    /// What its key has at the target.
    replaces: Option<Bytes>,
    /// Since then, its key has had to wait for no other.
    free_since: u64,
    /// Its key has changed again at the source.
    is_outdated: bool,
}

#[derive(Default)]
pub struct Arrivals {
    /// By their new names.
    moves: HashMap<String, Vec<Move>>,
    index: Index,
    waiting_since: HashMap<String, u64>,
}

impl Arrivals {
    pub fn is_empty(&self) -> bool {
        self.moves.is_empty()
    }

    pub fn expects(&self, key: &str) -> bool {
        self.moves.contains_key(key)
    }

    pub fn keys(&self) -> Vec<String> {
        self.moves.keys().cloned().collect()
    }

    pub fn expect(&mut self, key: &str, version: &str, bytes: Bytes, now: u64) {
        let is_known = self.moves.get(key).into_iter().flatten().any(|it| it.version == version && it.bytes == bytes);
        if !is_known && self.index.0.len() < MOST {
            let version = version.into();
            let new = Move { version, bytes, known_since: now, replaces: None, free_since: now, is_outdated: false };
            self.moves.entry(key.into()).or_default().push(new);
            self.index.0.insert((bytes, now, key.into()));
        }
    }

    /// The source's key has this version now.
    pub fn note_change(&mut self, key: &str, version: Option<&str>) {
        self.moves.get_mut(key).into_iter().flatten().for_each(|it| it.is_outdated = Some(&*it.version) != version);
    }

    /// Whether the target's key must keep these bytes for now.
    pub fn must_keep(&mut self, key: &str, bytes: Bytes, is_put: bool, now: u64) -> bool {
        let since = self.waiting_since.remove(key).unwrap_or(now);
        let holds_up = if is_put { Index::holds_up_put } else { Index::holds_up };
        let waits = self.waiting_since.len() < MOST && holds_up(&self.index, key, bytes, since);
        self.waiting_since.extend(waits.then(|| (key.into(), since)));
        waits
    }

    /// Forgets the moves that have arrived, or never will. `at_target` gives a key's version and bytes, or `None` if it can't tell.
    /// `copied` is the last round in which every part has copied all that needn't wait.
    pub fn settle(&mut self, at_target: impl Fn(&str) -> Option<Option<(String, Bytes)>>, now: u64, copied: u64) {
        let (index, mut outdated) = (std::mem::take(&mut self.index), BTreeSet::new());
        self.retain(|key, it| {
            let Some(present) = at_target(key) else { return true };
            let (version, replaces) = present.unzip();
            if version.is_some_and(|version| version == it.version || it.bytes == Bytes::ANY) {
                return false;
            }
            it.replaces = replaces;
            if replaces.is_some_and(|bytes| index.holds_up_put(key, bytes, u64::MAX)) {
                it.free_since = now;
            }
            outdated.extend(it.is_outdated.then(|| (it.bytes.size, it.known_since, it.bytes.checksum, key.to_owned())));
            // One that a whole round has left out is a conflict, or has expired at the target.
            !it.is_outdated && copied <= it.free_since + SLACK_ROUNDS
        });
        // An outdated value may have been moved on. Whoever waited for it then waits for that move.
        let mut moves = Vec::from_iter(self.moves.values_mut().flatten());
        moves.sort_by_key(|it| std::cmp::Reverse(it.known_since));
        for it in moves {
            let first = |since| (it.bytes.size, since, None, String::new());
            let mut earlier = outdated.range(first(0)..first(it.known_since));
            if let Some(same) = earlier.find(|old| old.2.zip(it.bytes.checksum).is_none_or(|(old, new)| old == new)) {
                it.known_since = same.1;
                outdated.remove(&same.clone());
            }
        }
        self.retain(|_, _| true);
        self.break_circles();
        if self.moves.is_empty() {
            self.waiting_since = HashMap::new();
        }
    }

    /// Keys that have changed places would wait for each other for ever.
    fn break_circles(&mut self) {
        // By the bytes that they replace.
        let (mut stuck, mut index) = (BTreeMap::<_, Vec<_>>::new(), self.index.clone());
        for (key, it) in self.moves.iter().flat_map(|(key, all)| all.iter().map(move |it| (key, it))) {
            stuck.entry(it.replaces).or_default().push((key, it));
        }
        let mut may_be_free = BTreeSet::from_iter(stuck.keys().copied());
        while let Some(replaces) = may_be_free.pop_first() {
            let Some(moves) = stuck.get_mut(&replaces) else { continue };
            let is_free =
                |&mut (key, _): &mut (&String, _)| replaces.is_none_or(|it| !index.holds_up(key, it, u64::MAX));
            for (key, it) in Vec::from_iter(moves.extract_if(.., is_free)) {
                index.0.remove(&(it.bytes, it.known_since, key.clone()));
                let [first, last] = [None, Some(u64::MAX)].map(|checksum| Some(Bytes { checksum, ..it.bytes }));
                match it.bytes.checksum {
                    Some(_) => may_be_free.extend([Some(it.bytes), first]),
                    // While two such are left, the keys of their size go on waiting.
                    None if index
                        .0
                        .range((it.bytes, 0, String::new())..)
                        .nth(1)
                        .is_some_and(|next| next.0 == it.bytes) => {}
                    None => may_be_free.extend(stuck.range(first..=last).map(|(&replaces, _)| replaces)),
                }
            }
        }
        self.retain(|key, it| !index.0.contains(&(it.bytes, it.known_since, key.into())));
    }

    /// It makes the index anew.
    fn retain(&mut self, mut stays: impl FnMut(&str, &mut Move) -> bool) {
        self.index = Index::default();
        self.moves.retain(|key, moves| {
            moves.retain_mut(|it| stays(key, it));
            self.index.0.extend(moves.iter().map(|it| (it.bytes, it.known_since, key.clone())));
            !moves.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Bytes = Bytes { size: 5, checksum: Some(1) };
    const B: Bytes = Bytes { size: 5, checksum: Some(2) };

    #[test]
    fn a_key_follows_its_value_from_move_to_move_but_waits_for_no_later_move_of_equal_bytes() {
        let mut arrivals = Arrivals::default();
        arrivals.expect("second", "v2", A, 1);
        assert_eq!([B, A].map(|bytes| arrivals.must_keep("first", bytes, true, 1)), [false, true]);
        arrivals.expect("third", "v3", A, 2);
        arrivals.note_change("second", None);
        arrivals.settle(|_| Some(None), 2, 0);
        assert!(arrivals.must_keep("first", A, true, 2));
        arrivals.expect("other", "v4", A, 3);
        arrivals.settle(|key| Some((key == "third").then(|| ("v3".into(), A))), 3, 0);
        assert!(!arrivals.must_keep("first", A, true, 3));
    }

    #[test]
    fn a_long_rotation_is_no_circle() {
        let bytes = |number| Bytes { size: 5, checksum: Some(number) };
        for (is_circle, left) in [(false, 20_000), (true, 0)] {
            let mut arrivals = Arrivals::default();
            (0..20_000).for_each(|old| arrivals.expect(&(old + 1).to_string(), "v1", bytes(old), 1));
            let old = |key: &str| key.parse::<u64>().ok().filter(|&key| key < 20_000 || is_circle);
            arrivals.settle(|key| Some(old(key).map(|key| ("v0".into(), bytes(key % 20_000)))), 1, 0);
            assert_eq!(arrivals.keys().len(), left);
        }
    }

    #[test]
    fn a_move_is_given_up_after_a_round_with_room_unless_its_key_has_had_to_wait() {
        let mut arrivals = Arrivals::default();
        arrivals.expect("log.1", "v1", A, 1);
        arrivals.expect("log.2", "v2", Bytes { checksum: None, ..B }, 1);
        let at_target = |key: &str| Some((key == "log.1").then(|| ("v0".into(), B)));
        arrivals.settle(at_target, 50, 0);
        assert_eq!(arrivals.keys().len(), 2);
        arrivals.settle(at_target, 60, 55);
        assert_eq!(arrivals.keys(), ["log.1"]);
    }
}
