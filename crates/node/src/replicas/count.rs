//! How many keys and bytes a range holds. Kept versions count as internal keys, and only with their stored bytes.

use oncekv_types::{Item, Key, Space, Tally};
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

impl Count {
    pub fn replace(&mut self, key: &Key, old: Option<&Item>, new: Option<&Item>) {
        let count = |item: Option<&Item>| {
            item.map_or_else(Self::default, |item| Self {
                keys: 1,
                bytes: if key.is_kept() { 0 } else { item.size_bytes() as i64 },
                stored_bytes: item.counted_bytes() as i64,
                internal_keys: (key.is_in(Space::Internal) || key.is_kept()).into(),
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
