//! Tells which [moves](super::arrivals) wait for which, by their bytes, and finds those that would wait for each other for ever.

use oncekv_types::Item;
use std::collections::{BTreeMap, BTreeSet};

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
pub struct Index(pub BTreeSet<(Bytes, u64, String)>);

impl Index {
    /// Whether these bytes may be on their way to another key, by a move that was known by then.
    pub fn holds_up(&self, key: &str, bytes: Bytes, known_by: u64) -> bool {
        let from = |bytes| self.0.range((bytes, 0, String::new())..).filter(|it| it.2 != key);
        let any_of_its_size = Bytes { checksum: None, ..bytes };
        if bytes == any_of_its_size {
            return from(bytes).take_while(|it| it.0.size == bytes.size).any(|it| it.1 <= known_by);
        }
        [bytes, any_of_its_size].iter().any(|&its| from(its).next().is_some_and(|it| it.0 == its && it.1 <= known_by))
    }

    /// Whether one has these very bytes, by their checksum.
    pub fn has(&self, bytes: Bytes) -> bool {
        bytes.checksum.is_some() && self.0.range((bytes, 0, String::new())..).next().is_some_and(|it| it.0 == bytes)
    }

    /// Whether a put must wait: for these bytes, or for any. A delete doesn't wait for those: it is [held](super::holds), and a full target needs it.
    pub fn holds_up_put(&self, key: &str, bytes: Bytes, known_by: u64) -> bool {
        [bytes, Bytes::ANY].iter().any(|&bytes| self.holds_up(key, bytes, known_by))
    }
}

/// A move whose new name has a value at the target.
#[derive(Clone)]
pub struct Replacing {
    /// As the index has it.
    pub entry: (Bytes, u64, String),
    pub replaces: Bytes,
    pub unix_ms: u64,
}

/// Those that never get their turn, as they wait for others of them. With `others`, a key has its turn once any move of its bytes has.
pub fn stuck(moves: Vec<Replacing>, mut others: Option<Index>) -> Vec<Replacing> {
    let mut index = Index(moves.iter().map(|it| it.entry.clone()).collect());
    let mut stuck = BTreeMap::<_, Vec<_>>::new();
    moves.into_iter().for_each(|it| stuck.entry(it.replaces).or_default().push(it));
    let (mut may_be_free, mut sizes) = (BTreeSet::from_iter(stuck.keys().copied()), BTreeSet::new());
    while let Some(replaces) = may_be_free.pop_first() {
        let holds_up = |index: &Index, it: &Replacing| index.holds_up(&it.entry.2, replaces, u64::MAX);
        let is_free = |it: &mut _| !holds_up(&index, it) || others.as_ref().is_some_and(|others| holds_up(others, it));
        let free =
            Vec::from_iter(stuck.get_mut(&replaces).map(|all| all.extract_if(.., is_free)).into_iter().flatten());
        for Replacing { entry: entry @ (bytes, ..), .. } in free {
            index.0.remove(&entry);
            others.iter_mut().for_each(|others| _ = others.0.insert(entry.clone()));
            may_be_free.extend([bytes, Bytes { checksum: None, ..bytes }]);
            sizes.extend(bytes.checksum.is_none().then_some(bytes.size));
        }
        // These come last, since each may concern many keys.
        while may_be_free.is_empty()
            && let Some(size) = sizes.pop_first()
        {
            let [first, last] = [None, Some(u64::MAX)].map(|checksum| Bytes { size, checksum });
            may_be_free.extend(stuck.range(first..=last).map(|(&replaces, _)| replaces));
        }
    }
    stuck.into_values().flatten().collect()
}
