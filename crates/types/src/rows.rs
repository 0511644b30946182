//! A *row* is a key's current value, one of its kept versions, or a marker. A copy has the same rows as its source.

use crate::{Attributes, ClusterTime, Item, PIECES, Stamp, Version, VersionInfo};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::{fmt, num::NonZeroU64, str::FromStr};

/// A kept row's place in its key's history. The oldest is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Order {
    /// The [order](crate::Stamps::order) of the entry that replaced the value, at the site where that happened.
    #[n(0)]
    pub stamp: Stamp,
    /// A marker follows the value that it ends.
    #[n(1)]
    pub is_marker: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is no order that a scan gave")]
pub struct BadOrder;

impl Order {
    /// No cluster's time gets so far.
    pub const BEYOND_TIME: Stamp = Stamp(1 << 62);
    pub(crate) const BITS: u32 = 65;

    /// The greatest that may be staged at this time. It rises faster than a range counts on, so that range's rows can be copied again.
    pub fn greatest_at(time: ClusterTime) -> Stamp {
        Stamp(Self::BEYOND_TIME.0 + Stamp::at(time).0)
    }

    /// As keys and scans have it, with the newest first.
    pub(crate) fn number(self) -> u128 {
        u128::from(!self.stamp.0) << 1 | u128::from(!self.is_marker)
    }

    /// It goes by the low [`Self::BITS`].
    pub(crate) fn from_number(number: u128) -> Self {
        Self { stamp: Stamp(!(number >> 1) as u64), is_marker: number & 1 == 0 }
    }
}

impl fmt::Display for Order {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:017x}", self.number())
    }
}

impl FromStr for Order {
    type Err = BadOrder;

    fn from_str(text: &str) -> Result<Self, BadOrder> {
        let number = u128::from_str_radix(text, 16).ok().filter(|number| number >> Self::BITS == 0);
        number.map(Self::from_number).ok_or(BadOrder)
    }
}

/// All that clients and rules can tell of a row, but for its place and its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Row {
    #[n(0)]
    pub version: Version,
    /// See [`Item::first_version`].
    #[n(1)]
    pub first_version: Version,
    /// Otherwise it is a null version.
    #[n(2)]
    pub is_named: bool,
    /// As clients see it, also for a large value.
    #[n(3)]
    pub size_bytes: u64,
    #[n(4)]
    pub modified_unix_ms: u64,
    /// See [`Item::shares_date`].
    #[n(5)]
    pub shares_date: bool,
    /// `None` for a current value.
    #[n(6)]
    pub replaced_unix_ms: Option<u64>,
    /// See [`Stamped::rules`](crate::Stamped::rules).
    #[n(7)]
    pub rules: Option<NonZeroU64>,
    /// With its expiry. Where a large value's pieces lie is each site's own matter.
    #[n(8)]
    pub attributes: Attributes,
}

impl Row {
    /// A copy may know of more values with the same date than its source does.
    pub fn is_same_as(&self, other: &Self) -> bool {
        *self == Self { shares_date: self.shares_date, ..other.clone() }
    }
}

impl Item {
    /// `None` if it [stages](Self::staged) a removal.
    pub fn row(&self) -> Option<Row> {
        let VersionInfo { is_named, replaced_unix_ms, staged, .. } = self.versioning();
        let mut attributes = self.attributes.clone();
        let pieces = attributes.remove(PIECES);
        let large_bytes = pieces.and_then(|summary| summary.split('-').nth(1)?.parse().ok());
        staged.is_none_or(|staged| !staged.is_removal).then(|| Row {
            version: self.version,
            first_version: self.first_version(),
            is_named,
            size_bytes: large_bytes.unwrap_or(self.size_bytes()),
            modified_unix_ms: self.modified_unix_ms,
            shares_date: self.shares_date(),
            replaced_unix_ms,
            rules: self.stamped.and_then(|stamped| stamped.rules),
            attributes,
        })
    }

    /// `None` for a current value.
    pub fn kept_order(&self) -> Option<Order> {
        let VersionInfo { order, is_marker, replaced_unix_ms, .. } = self.versioning();
        replaced_unix_ms.map(|_| Order { stamp: order.unwrap_or(self.stamp()), is_marker })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_follows_the_greatest_order_can_be_staged_a_moment_later() {
        let check = |stamp: u64, time_ms| {
            let (order, (ticket, round, row, content, guard)) =
                (Order { stamp: Stamp(stamp), is_marker: false }, Default::default());
            crate::Stage { ticket, round, order: Some(order), row, content, guard }.check(ClusterTime(time_ms)).is_ok()
        };
        let greatest = Order::greatest_at(ClusterTime(5000)).0;
        assert!(check(greatest, 5000) && !check(greatest + 1, 5000));
        assert!(check(greatest + 60_000, 5001));
    }

    #[test]
    fn an_order_comes_back_from_its_text_which_sorts_the_newest_first() {
        let orders = [(0, false), (7, false), (7, true), (u64::MAX, true)];
        let orders = orders.map(|(stamp, is_marker)| Order { stamp: Stamp(stamp), is_marker });
        assert!(orders.is_sorted() && orders.iter().rev().map(Order::to_string).is_sorted());
        assert!(orders.iter().all(|order| order.to_string().parse() == Ok(*order)));
        assert_eq!(["20000000000000000", "x"].map(str::parse::<Order>), [Err(BadOrder), Err(BadOrder)]);
    }
}
