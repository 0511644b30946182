//! What a leader remembers in order to make deltas cheaply: recent bases, reads of others, and where deltas have been paying.

use foldhash::HashMap;
use lru::LruCache;
use oncekv_codec::ExpandedBase;
use oncekv_types::{Base, Blob, Key, Moment, RangeId, Value, Version};
use std::{
    collections::{BTreeMap, hash_map::Entry},
    time::Duration,
};

/// What one cached base takes in memory, beyond its bytes.
const OVERHEAD_BYTES: u64 = 160;

/// An expanded base counts as this many doublings larger. So those take about an eighth of a cache that is too small.
const EXPANDED_DOUBLINGS: u32 = 3;

/// Bases in their stored form, and where memory allows, expanded too.
///
/// A miss costs a read of the disk, whatever the size, and so small bases are worth more. The next to go is the one
/// with the most size times time unused. That is the oldest of some class of sizes. A follower can leave the
/// work to its leader, so its bases all go before any leader's.
pub struct BaseCache {
    classes: BTreeMap<Class, LruCache<Name, Cached>>,
    class_of: HashMap<Name, Class>,
    /// Counts uses, and so stands for time.
    uses: u64,
    /// That of the last to be pushed out.
    last_idleness: Option<Idleness>,
    held_bytes: u64,
    capacity_bytes: u64,
}

/// This node's part in a key's range.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Leader,
    Follower,
}

/// With the logarithm of the size.
type Class = (Part, u32);
type Idleness = (Part, u128);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Name {
    Stored(Version),
    Expanded(Version),
}

#[derive(Clone)]
enum Content {
    Stored(Value),
    Expanded(ExpandedBase),
}

struct Cached {
    content: Content,
    bytes: u64,
    last_use: u64,
}

/// What the cache has of a base.
pub struct Found {
    pub blob: Value,
    pub expanded: Option<ExpandedBase>,
    /// It is not expanded, and is used often enough to stay so.
    pub is_worth_expanding: bool,
}

impl BaseCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let (classes, class_of) = Default::default();
        Self { classes, class_of, uses: 0, last_idleness: None, held_bytes: 0, capacity_bytes }
    }

    pub fn get(&mut self, version: Version) -> Option<Value> {
        if let (Content::Stored(blob), _) = self.touch(Name::Stored(version))? { Some(blob) } else { None }
    }

    pub fn get_expanded(&mut self, version: Version) -> Option<ExpandedBase> {
        if let (Content::Expanded(expanded), _) = self.touch(Name::Expanded(version))? { Some(expanded) } else { None }
    }

    pub fn find(&mut self, part: Part, base: Base) -> Option<Found> {
        let (Content::Stored(blob), unused) = self.touch(Name::Stored(base.blob.version))? else { return None };
        let expanded = base.expanded_bytes.and_then(|_| self.get_expanded(base.blob.version));
        let would_stay = |bytes: u32| {
            let class = (part, (u64::from(bytes) + OVERHEAD_BYTES).ilog2() + EXPANDED_DOUBLINGS);
            u64::from(bytes) <= self.capacity_bytes >> EXPANDED_DOUBLINGS
                && self.last_idleness.is_none_or(|last| idleness(class, unused) < last)
        };
        let is_worth_expanding = expanded.is_none() && base.expanded_bytes.is_some_and(would_stay);
        Some(Found { blob, expanded, is_worth_expanding })
    }

    /// Also gives how long it was unused.
    fn touch(&mut self, name: Name) -> Option<(Content, u64)> {
        let cached = self.classes.get_mut(self.class_of.get(&name)?)?.get_mut(&name)?;
        self.uses += 1;
        Some((cached.content.clone(), self.uses - std::mem::replace(&mut cached.last_use, self.uses)))
    }

    pub fn insert(&mut self, part: Part, version: Version, blob: Value) {
        let bytes = blob.size_bytes() + OVERHEAD_BYTES;
        self.add((part, bytes.ilog2()), Name::Stored(version), Content::Stored(blob), bytes);
    }

    /// Unless the base has been removed meanwhile.
    pub fn insert_expanded(&mut self, part: Part, expanded: ExpandedBase) {
        let Base { blob: Blob { version, .. }, expanded_bytes: Some(bytes) } = expanded.base() else { return };
        if self.class_of.contains_key(&Name::Stored(version)) {
            let bytes = u64::from(bytes) + OVERHEAD_BYTES;
            let class = (part, bytes.ilog2() + EXPANDED_DOUBLINGS);
            self.add(class, Name::Expanded(version), Content::Expanded(expanded), bytes);
        }
    }

    fn add(&mut self, class: Class, name: Name, content: Content, bytes: u64) {
        self.drop_one(name);
        self.held_bytes += bytes;
        self.uses += 1;
        self.class_of.insert(name, class);
        let cached = Cached { content, bytes, last_use: self.uses };
        self.classes.entry(class).or_insert_with(LruCache::unbounded).put(name, cached);
        self.resize(self.capacity_bytes);
    }

    pub fn resize(&mut self, capacity_bytes: u64) {
        self.capacity_bytes = capacity_bytes;
        while self.held_bytes > capacity_bytes {
            let oldest = self.classes.iter().filter_map(|(&class, cached)| {
                let (&name, cached) = cached.peek_lru()?;
                Some((idleness(class, self.uses + 1 - cached.last_use), name))
            });
            let (idleness, name) = oldest.max_by_key(|&(idleness, _)| idleness).expect("an empty cache has room");
            self.last_idleness = Some(idleness);
            self.drop_one(name);
        }
    }

    pub fn remove(&mut self, version: Version) {
        self.drop_one(Name::Stored(version));
        self.drop_one(Name::Expanded(version));
    }

    fn drop_one(&mut self, name: Name) {
        let removed = self.class_of.remove(&name).and_then(|class| self.classes.get_mut(&class)?.pop(&name));
        self.held_bytes -= removed.map_or(0, |cached| cached.bytes);
    }
}

fn idleness((part, log): Class, unused: u64) -> Idleness {
    (part, u128::from(unused) << log)
}

/// The reads of bases that are under way. It decides whether one more is better than storing a value whole.
#[derive(Default)]
pub struct BaseReads {
    /// Each read's bytes, by when a disk that keeps up has answered it, and by the write that waits for it.
    due: BTreeMap<(Moment, Version), u64>,
    bytes: u64,
}

pub struct BaseRead {
    id: (Moment, Version),
    /// After this long, the value is stored whole.
    pub patience: Duration,
}

impl BaseReads {
    const MOST: usize = 64;
    const MOST_BYTES: u64 = 64 << 20;
    /// Writing this much takes about as much of a disk as one operation does.
    const SMALL_BYTES: u64 = 32 << 10;
    const DUE_AFTER: Duration = Duration::from_millis(5);
    const PATIENCE: Duration = Duration::from_millis(100);
    /// A slow disk reads this fast.
    const BYTES_PER_S: f64 = 50e6;

    /// `None` if the value should be stored whole. A small one is, while the disk is behind with reads but not with writes.
    pub fn begin(&mut self, write: Version, bytes: u64, now: Moment, can_write: bool) -> Option<BaseRead> {
        let is_behind = self.due.first_key_value().is_some_and(|(&(due, _), _)| due < now);
        let is_full = self.due.len() >= Self::MOST || self.bytes + bytes > Self::MOST_BYTES;
        if is_full || (is_behind && can_write && bytes <= Self::SMALL_BYTES) {
            return None;
        }
        self.bytes += bytes;
        let transfer = Duration::from_secs_f64(self.bytes as f64 / Self::BYTES_PER_S);
        let id = (now + Self::DUE_AFTER + transfer, write);
        self.bytes -= self.due.insert(id, bytes).unwrap_or(0);
        Some(BaseRead { id, patience: Self::PATIENCE + transfer })
    }

    pub fn end(&mut self, read: BaseRead) {
        self.bytes -= self.due.remove(&read.id).unwrap_or(0);
    }
}

/// For each range, whether its overwrites tend to resemble what they replace. Finding out costs a read of the base.
#[derive(Default)]
pub struct Odds(BTreeMap<RangeId, Credit>);

struct Credit {
    /// Failures that may still come before it stops trying.
    tries: u8,
    skipped: u8,
}

impl Odds {
    /// So it goes on trying while one overwrite in five resembles its base.
    const TRIES_FOR_A_SUCCESS: u8 = 4;
    const MOST_TRIES: u8 = 32;
    /// With no credit left, it still tries this seldom, in case the traffic has changed.
    const SKIPS: u8 = 50;

    fn of(&mut self, range: RangeId) -> &mut Credit {
        self.0.entry(range).or_insert(Credit { tries: Self::TRIES_FOR_A_SUCCESS, skipped: 0 })
    }

    pub fn are_good(&mut self, range: RangeId) -> bool {
        self.of(range).tries > 0
    }

    pub fn should_try(&mut self, range: RangeId) -> bool {
        let credit = self.of(range);
        credit.skipped = (credit.skipped + 1) % Self::SKIPS;
        credit.tries > 0 || credit.skipped == 0
    }

    pub fn note(&mut self, range: RangeId, resembled: bool) {
        let Credit { tries, .. } = self.of(range);
        *tries =
            if resembled { Self::MOST_TRIES.min(*tries + Self::TRIES_FOR_A_SUCCESS) } else { tries.saturating_sub(1) };
    }

    pub fn forget(&mut self, range: RangeId) {
        self.0.remove(&range);
    }
}

/// Keys whose base is about to go, since a write that is no delta is on its way through the log.
#[derive(Default)]
pub struct Replacing(HashMap<Key, u32>);

impl Replacing {
    pub fn contains(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    pub fn begin(&mut self, key: Key) {
        *self.0.entry(key).or_default() += 1;
    }

    pub fn end(&mut self, key: Key) {
        match self.0.entry(key) {
            Entry::Occupied(writes) if *writes.get() == 1 => drop(writes.remove()),
            writes => drop(writes.and_modify(|writes| *writes -= 1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_base_in_use_outlives_newer_ones() {
        let (mut cache, version) =
            (BaseCache::new(3 * (1000 + OVERHEAD_BYTES)), |serial| Version { serial, ..Version::default() });
        for serial in 0..10 {
            cache.insert(Part::Leader, version(serial), Value::new(vec![0; 1000].into()));
            cache.get(version(0));
        }
        assert_eq!(Vec::from_iter((0..10).filter(|&serial| cache.get(version(serial)).is_some())), [0, 8, 9]);
        cache.resize(1000 + OVERHEAD_BYTES);
        assert_eq!(Vec::from_iter((0..10).filter(|&serial| cache.get(version(serial)).is_some())), [9]);
    }

    #[test]
    fn a_follower_s_bases_get_only_the_room_that_a_leader_s_leave() {
        let (mut cache, version) =
            (BaseCache::new(3 * (1000 + OVERHEAD_BYTES)), |serial| Version { serial, ..Version::default() });
        for serial in 0..10 {
            let part = if serial < 2 { Part::Leader } else { Part::Follower };
            cache.insert(part, version(serial), Value::new(vec![0; 1000].into()));
        }
        assert_eq!(Vec::from_iter((0..10).filter(|&serial| cache.get(version(serial)).is_some())), [0, 1, 9]);
    }

    #[test]
    fn many_small_bases_outlive_a_few_large_ones() {
        let (mut cache, mut hits) = (BaseCache::new(400_000), 0);
        for serial in (0..1000).map(|turn| turn % 100) {
            let version = Version { serial, ..Version::default() };
            match cache.get(version) {
                Some(_) => hits += 1,
                None => cache.insert(
                    Part::Leader,
                    version,
                    Value::new(vec![0; if serial % 10 == 0 { 50_000 } else { 2000 }].into()),
                ),
            }
        }
        assert!(hits >= 800, "{hits}");
    }

    /// Of 2,000 saves to so many drafts: how many found their base, and how many found it expanded.
    fn hits_among(drafts: u64) -> (u32, u32) {
        let blob = oncekv_codec::compress(&Value::new(
            Vec::from_iter((0..4000u32).map(|it| (it * it / 7 % 1000 / 9) as u8)).into(),
        ))
        .blob;
        let (mut cache, mut hits) = (BaseCache::new(100 * (blob.size_bytes() + 4000)), (0, 0));
        for serial in (0..2000).map(|turn| turn % drafts) {
            let version = Version { serial, ..Version::default() };
            let base = Base { blob: Blob { version, fingerprint: blob.fingerprint() }, expanded_bytes: Some(4000) };
            let Some(found) = cache.find(Part::Leader, base) else {
                cache.insert(Part::Leader, version, blob.clone());
                continue;
            };
            hits = (hits.0 + 1, hits.1 + u32::from(found.expanded.is_some()));
            if found.is_worth_expanding {
                cache.insert_expanded(Part::Leader, ExpandedBase::of(base, &blob).unwrap());
            }
        }
        hits
    }

    #[test]
    fn bases_stay_expanded_only_in_room_that_stored_ones_don_t_need() {
        assert_eq!(hits_among(50), (1950, 1900));
        assert_eq!(hits_among(120).0, 1880);
    }

    #[test]
    fn a_small_value_goes_whole_only_while_reads_are_late_and_writes_are_not() {
        let (mut reads, write) = (BaseReads::default(), |serial| Version { serial, ..Version::default() });
        let (began, later) = (Moment::default(), Moment::default() + Duration::from_millis(20));
        let first = reads.begin(write(0), 8000, began, true).unwrap();
        assert!(reads.begin(write(1), 8000, later, true).is_none());
        assert!(reads.begin(write(2), 8000, later, false).is_some());
        assert!(reads.begin(write(3), 2_000_000, later, true).is_some());
        reads.end(first);
        assert!(reads.begin(write(4), 8000, later, true).is_some());
    }

    #[test]
    fn deltas_are_seldom_tried_where_they_fail_and_always_once_they_work() {
        let (mut odds, range) = (Odds::default(), RangeId(7));
        let mut tries = |resembled| {
            (0..1000).filter(|_| odds.should_try(range).then(|| odds.note(range, resembled)).is_some()).count()
        };
        assert!(tries(false) < 30);
        assert!(tries(true) > 950);
    }
}
