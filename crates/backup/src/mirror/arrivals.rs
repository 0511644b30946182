//! The [moved](super::moves) values that the target lacks under their new names, and the keys that wait for them.
//!
//! A value is known by its bytes, which many may share. So a key waits only for the moves that were known when it began to wait.
//! Times are the numbers of [rounds](super::holds).

use super::circles::{Bytes, Index, Replacing, stuck};
use std::collections::{BTreeSet, HashMap, HashSet};

/// Of moves, and of keys that wait. Further ones are guarded only by the holds.
const MOST: usize = 100_000;
/// Another process sees within this many that a key need wait no longer.
const SLACK_ROUNDS: u64 = 4;
/// A move of [any bytes](Bytes::ANY) holds up all puts, so it is given up after this many.
const ANY_ROUNDS: u64 = 8;
/// An arrival is remembered for longer than its old name's delete is held.
const ARRIVED_ROUNDS: u64 = 40;

/// A key's version and bytes at the target.
pub type Present = (String, Bytes);

struct Move {
    version: String,
    bytes: Bytes,
    /// Its date at the source.
    unix_ms: u64,
    known_since: u64,
    replaces: Option<Present>,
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
    /// The moves that have lately arrived, each with that time.
    arrived: Index,
    /// With the version that waits. Another process may have replaced that.
    waiting_since: HashMap<String, (String, u64)>,
    /// The keys that only seem to be in a circle, and so wait no longer with these versions.
    excused: HashMap<String, String>,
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

    pub fn expect(&mut self, key: &str, version: &str, bytes: Bytes, unix_ms: u64, now: u64) {
        let is_known = self.moves.get(key).into_iter().flatten().any(|it| it.version == version && it.bytes == bytes);
        if !is_known && self.index.0.len() < MOST {
            let version = version.into();
            let new =
                Move { version, bytes, unix_ms, known_since: now, replaces: None, free_since: now, is_outdated: false };
            self.moves.entry(key.into()).or_default().push(new);
            self.index.0.insert((bytes, now, key.into()));
        }
    }

    /// The source's key has this version now.
    pub fn note_change(&mut self, key: &str, version: Option<&str>) {
        self.moves.get_mut(key).into_iter().flatten().for_each(|it| it.is_outdated = Some(&*it.version) != version);
    }

    /// Whether the target's key must keep this value for now. The source's key no longer has it.
    pub fn must_keep(&mut self, key: &str, (version, bytes): Present, is_put: bool, now: u64) -> bool {
        let since = self.waiting_since.remove(key).filter(|it| it.0 == version).map_or(now, |it| it.1);
        let holds_up = if is_put { Index::holds_up_put } else { Index::holds_up };
        let waits = self.waiting_since.len() < MOST
            && self.excused.get(key) != Some(&version)
            && holds_up(&self.index, key, bytes, since);
        self.waiting_since.extend(waits.then(|| (key.into(), (version, since))));
        waits
    }

    /// Forgets the moves that have arrived, or never will. `at_target` gives `None` if it can't tell.
    /// `copied` is the last round in which every part has copied all that needn't wait.
    pub fn settle(&mut self, at_target: impl Fn(&str) -> Option<Option<Present>>, now: u64, copied: u64) {
        let (index, mut outdated) = (std::mem::take(&mut self.index), BTreeSet::new());
        let (mut arrived, excused) = (std::mem::take(&mut self.arrived), std::mem::take(&mut self.excused));
        arrived.0.retain(|it| now <= it.1 + ARRIVED_ROUNDS);
        self.retain(|key, it| {
            if it.bytes == Bytes::ANY {
                return now <= it.known_since + ANY_ROUNDS && at_target(key).flatten().is_none();
            }
            let Some(present) = at_target(key) else { return true };
            if let Some((version, bytes)) = &present {
                if *version == it.version || (*bytes == it.bytes && bytes.checksum.is_some()) {
                    arrived.0.extend((arrived.0.len() < MOST).then(|| (it.bytes, now, key.into())));
                    return false;
                }
                let waits = index.holds_up(key, *bytes, u64::MAX)
                    || index.holds_up(key, Bytes::ANY, it.known_since + SLACK_ROUNDS);
                if waits && excused.get(key) != Some(version) {
                    it.free_since = now;
                }
            }
            it.replaces = present;
            outdated.extend(it.is_outdated.then(|| (it.bytes.size, it.known_since, it.bytes.checksum, key.to_owned())));
            // One that a whole round has left out is a conflict, or has expired at the target.
            !it.is_outdated && copied <= it.free_since + SLACK_ROUNDS
        });
        self.arrived = arrived;
        // An outdated value may have been moved on. Whoever waited for it then waits for that move.
        let mut moves =
            Vec::from_iter(self.moves.iter_mut().flat_map(|(key, all)| all.iter_mut().map(move |it| (key, it))));
        moves.sort_by_key(|(_, it)| std::cmp::Reverse(it.known_since));
        for (key, it) in moves {
            let first = |since| (it.bytes.size, since, None, String::new());
            let mut earlier = outdated.range(first(0)..first(it.known_since));
            let is_same = |old: Option<u64>| old.zip(it.bytes.checksum).is_none_or(|(old, new)| old == new);
            // A later move to the same key has replaced it.
            if let Some(same) = earlier.find(|old| is_same(old.2) && old.3 != *key) {
                it.known_since = same.1;
                outdated.remove(&same.clone());
            }
        }
        self.retain(|_, _| true);
        self.break_circles();
        if self.moves.is_empty() {
            // A key whose wait is over may not have had its next try yet.
            self.waiting_since.retain(|_, (_, since)| now <= *since + ARRIVED_ROUNDS);
        }
    }

    /// Keys that have changed places would wait for each other for ever. So would those between two equal values of a rotation.
    fn break_circles(&mut self) {
        let replacing = |key: &String, it: &Move| {
            let entry = (it.bytes, it.known_since, key.clone());
            Some(Replacing { entry, replaces: it.replaces.as_ref()?.1, unix_ms: it.unix_ms })
        };
        let moves = self.moves.iter().flat_map(|(key, all)| all.iter().filter_map(|it| replacing(key, it)));
        let mut waiting = stuck(moves.collect(), None);
        if waiting.is_empty() {
            return;
        }
        let mut free = self.index.clone();
        waiting.iter().for_each(|it| _ = free.0.remove(&it.entry));
        // A key's value has left before the next one comes. So of those with one size, the earliest waits for none of the others.
        waiting.sort_by_key(|it| it.unix_ms);
        let mut sizes = HashSet::new();
        for Replacing { entry: (_, _, key), replaces, .. } in &waiting {
            let has_left = self.arrived.holds_up(key, *replaces, u64::MAX) && !free.holds_up(key, *replaces, u64::MAX);
            if has_left && (self.arrived.has(*replaces) || sizes.insert(replaces.size)) {
                let versions = self.moves[key].iter().filter_map(|it| it.replaces.clone());
                self.excused.extend(versions.map(|(version, _)| (key.clone(), version)));
            }
        }
        free.0.extend(self.arrived.0.iter().cloned());
        let circles = BTreeSet::from_iter(stuck(waiting, Some(free)).into_iter().map(|it| it.entry));
        self.retain(|key, it| !circles.contains(&(it.bytes, it.known_since, key.into())));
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

    fn at(version: &str, bytes: Bytes) -> Present {
        (version.into(), bytes)
    }

    #[test]
    fn a_key_s_next_value_waits_for_its_own_move_though_another_process_has_ended_the_last_wait() {
        let mut arrivals = Arrivals::default();
        arrivals.expect("log.1", "v2", A, 0, 1);
        assert!(arrivals.must_keep("log", at("v1", A), true, 1));
        arrivals.expect("log.1", "v4", B, 0, 9);
        assert!(arrivals.must_keep("log", at("v3", B), true, 9));
    }

    #[test]
    fn an_edited_value_that_is_moved_again_and_again_holds_up_a_put_for_only_some_rounds() {
        let mut arrivals = Arrivals::default();
        let waits = |&round: &u64| {
            arrivals.expect(&round.to_string(), "v", Bytes::ANY, 0, round);
            arrivals.note_change(&(round - 1).to_string(), None);
            arrivals.settle(|_| Some(None), round, 0);
            arrivals.must_keep("other", at("v1", A), true, round)
        };
        assert_eq!((1..99).take_while(waits).last(), Some(1 + ANY_ROUNDS));
    }

    #[test]
    fn a_key_that_is_saved_by_one_move_after_another_holds_up_no_other_for_long() {
        for bytes in [A, Bytes { checksum: None, ..A }] {
            let mut arrivals = Arrivals::default();
            arrivals.expect("alive", "v2", bytes, 0, 1);
            assert!(arrivals.must_keep("other", at("v1", A), true, 1));
            arrivals.expect("alive", "v3", bytes, 0, 2);
            arrivals.note_change("alive", Some("v3"));
            arrivals.settle(|_| Some(Some(at("v0", A))), 2, 0);
            assert!(!arrivals.must_keep("other", at("v1", A), true, 2));
        }
    }

    #[test]
    fn a_rotation_goes_in_its_order_though_every_other_value_has_one_size() {
        let old = [1, 2, 1, 3, 1].map(|size| Bytes { size, checksum: Some(size) });
        for (is_edited, mut arrivals) in [false, true].map(|is_edited| (is_edited, Arrivals::default())) {
            for (key, &bytes) in (1..).zip(&old) {
                let checksum = bytes.checksum.filter(|_| !is_edited);
                arrivals.expect(&key.to_string(), "new", Bytes { checksum, ..bytes }, 10 - key, 1);
            }
            let (mut target, mut order) = (Vec::from_iter(old.map(|it| Some(at("old", it)))), Vec::new());
            target.push(None);
            for round in 1..12 {
                arrivals.settle(|key| Some(target[key.parse::<usize>().unwrap()].clone()), round, round);
                for key in (1..6).filter(|key| !order.contains(key)).collect::<Vec<_>>() {
                    if target[key].clone().is_none_or(|it| !arrivals.must_keep(&key.to_string(), it, true, round)) {
                        target[key] = Some(at("new", old[key - 1]));
                        order.push(key);
                    }
                }
            }
            // Equal bytes need only one name.
            assert_eq!(order, if is_edited { [5, 4, 3, 2, 1] } else { [5, 2, 4, 1, 3] });
        }
    }

    #[test]
    fn a_key_follows_its_value_from_move_to_move_but_waits_for_no_later_move_of_equal_bytes() {
        let mut arrivals = Arrivals::default();
        arrivals.expect("second", "v2", A, 0, 1);
        assert_eq!([B, A].map(|bytes| arrivals.must_keep("first", at("v1", bytes), true, 1)), [false, true]);
        arrivals.expect("third", "v3", A, 0, 2);
        arrivals.note_change("second", None);
        arrivals.settle(|_| Some(None), 2, 0);
        assert!(arrivals.must_keep("first", at("v1", A), true, 2));
        arrivals.expect("other", "v4", A, 0, 3);
        arrivals.settle(|key| Some((key == "third").then(|| ("v3".into(), A))), 3, 0);
        assert!(!arrivals.must_keep("first", at("v1", A), true, 3));
    }

    #[test]
    fn a_long_rotation_is_no_circle() {
        let bytes = |number| Bytes { size: 5, checksum: Some(number) };
        for (is_circle, left) in [(false, 20_000), (true, 0)] {
            let mut arrivals = Arrivals::default();
            (0..20_000).for_each(|old| arrivals.expect(&(old + 1).to_string(), "v1", bytes(old), 0, 1));
            let old = |key: &str| key.parse::<u64>().ok().filter(|&key| key < 20_000 || is_circle);
            arrivals.settle(|key| Some(old(key).map(|key| ("v0".into(), bytes(key % 20_000)))), 1, 0);
            assert_eq!(arrivals.keys().len(), left);
        }
    }

    #[test]
    fn a_move_is_given_up_after_a_round_with_room_unless_its_key_has_had_to_wait() {
        let mut arrivals = Arrivals::default();
        arrivals.expect("log.1", "v1", A, 0, 1);
        arrivals.expect("log.2", "v2", Bytes { checksum: None, ..B }, 0, 1);
        let at_target = |key: &str| Some((key == "log.1").then(|| ("v0".into(), B)));
        arrivals.settle(at_target, 50, 0);
        assert_eq!(arrivals.keys().len(), 2);
        arrivals.settle(at_target, 60, 55);
        assert_eq!(arrivals.keys(), ["log.1"]);
    }
}
