//! How many keys and bytes a range holds.

use oncekv_types::{Item, Tally};
use std::ops::{Add, Sub};

/// The numbers are signed, as an estimate may be too low.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub keys: i64,
    pub bytes: i64,
    pub stored_bytes: i64,
    /// A walk over the range's keys will make it exact.
    pub estimated: bool,
}

impl Count {
    pub fn replace(&mut self, old: Option<&Item>, new: Option<&Item>) {
        let count = |item: Option<&Item>| {
            item.map_or_else(Self::default, |item| Self {
                keys: 1,
                bytes: item.size_bytes() as i64,
                stored_bytes: item.stored_bytes() as i64,
                estimated: false,
            })
        };
        *self = *self + count(new) - count(old);
    }

    /// An estimate of one side of a split.
    pub fn half(self) -> Self {
        Self { keys: self.keys / 2, bytes: self.bytes / 2, stored_bytes: self.stored_bytes / 2, estimated: true }
    }

    pub fn tally(&self) -> Tally {
        let [keys, bytes, stored_bytes] = [self.keys, self.bytes, self.stored_bytes].map(|count| count.max(0) as u64);
        Tally { keys, bytes, stored_bytes }
    }

    fn combine(self, other: Self, sign: i64) -> Self {
        Self {
            keys: self.keys + sign * other.keys,
            bytes: self.bytes + sign * other.bytes,
            stored_bytes: self.stored_bytes + sign * other.stored_bytes,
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
