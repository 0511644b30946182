//! How many keys and bytes a range holds. Kept versions and staged rows count as internal keys, and only with their stored bytes.
//!
//! Those are what an empty replica would store: each blob once for each client's key, however many of its versions have it.
//! An entry goes by the blobs that this node shares, which may be fewer. So `upkeep/survey.rs` counts such ranges again.

use oncekv_types::{Item, Key, Space, Tally, Version};
use rustc_hash::FxHashSet;
use std::ops::{Add, Sub};

/// The numbers are signed, as an estimate may be too low.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub keys: i64,
    pub bytes: i64,
    pub stored_bytes: i64,
    pub internal_keys: i64,
    /// A walk over the range's keys will make it exact.
    pub estimated: bool,
}

/// Counts items that come in key order.
#[derive(Default)]
pub struct Census {
    pub count: Count,
    /// The blobs so far of each key whose history has yet to end. Other keys may lie between a key and its history.
    open: Vec<(Key, FxHashSet<Version>)>,
}

impl Census {
    pub fn add(&mut self, key: &Key, item: &Item) {
        self.count.replace(key, None, Some(item));
        if key.is_staged() {
            return;
        }
        while self.open.pop_if(|(earlier, _)| earlier.history().end <= *key).is_some() {}
        let own = key.client_key();
        let blobs = match self.open.iter().rposition(|(other, _)| *other == own) {
            Some(at) => &mut self.open[at].1,
            None => &mut self.open.push_mut((own, FxHashSet::default())).1,
        };
        let repeated = item.blobs().filter(|blob| !blobs.insert(blob.version));
        self.count.stored_bytes -= repeated.map(|blob| i64::from(blob.fingerprint.size_bytes)).sum::<i64>();
    }
}

impl Count {
    /// It takes no blob for shared.
    pub fn replace(&mut self, key: &Key, old: Option<&Item>, new: Option<&Item>) {
        let count = |item: Option<&Item>| {
            item.map_or_else(Self::default, |item| Self {
                keys: 1,
                bytes: if key.is_in_history() { 0 } else { item.size_bytes() as i64 },
                stored_bytes: item.stored_bytes() as i64,
                internal_keys: (key.is_in(Space::Internal) || key.is_in_history()).into(),
                estimated: false,
            })
        };
        *self = *self + count(new) - count(old);
    }

    pub fn from_tally(Tally { keys, bytes, stored_bytes, internal_keys }: Tally, estimated: bool) -> Self {
        let [keys, bytes, stored_bytes, internal_keys] = [keys, bytes, stored_bytes, internal_keys].map(|it| it as i64);
        Self { keys, bytes, stored_bytes, internal_keys, estimated }
    }

    /// An estimate of one side of a split.
    pub fn half(self) -> Self {
        let [keys, bytes, stored_bytes, internal_keys] = self.numbers().map(|count| count / 2);
        Self { keys, bytes, stored_bytes, internal_keys, estimated: true }
    }

    pub fn tally(&self) -> Tally {
        let [keys, bytes, stored_bytes, internal_keys] = self.numbers().map(|count| count.max(0) as u64);
        Tally { keys, bytes, stored_bytes, internal_keys }
    }

    fn numbers(&self) -> [i64; 4] {
        [self.keys, self.bytes, self.stored_bytes, self.internal_keys]
    }

    fn combine(self, other: Self, sign: i64) -> Self {
        Self {
            keys: self.keys + sign * other.keys,
            bytes: self.bytes + sign * other.bytes,
            stored_bytes: self.stored_bytes + sign * other.stored_bytes,
            internal_keys: self.internal_keys + sign * other.internal_keys,
            estimated: self.estimated || other.estimated,
        }
    }
}

impl Add for Count {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, 1)
    }
}

impl Sub for Count {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, -1)
    }
}
