//! How a write is dated, and what an HTTP date then proves about its key.
//!
//! Invariant: a date with which a client may have seen an earlier value of a key never holds for the present one. A date has
//! whole seconds, clocks go wrong, and a write commits some time after it is dated. So each item keeps its key's [`Past`].

use crate::{
    Item, Stamp, Tombstone, checksum,
    format::{self, is_default},
};
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, data::Type, decode, encode};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;

/// An acknowledged write has committed by this long after its date, even if its leader's clock was some seconds slow.
pub const SETTLES_WITHIN_S: u64 = 15;
/// A date that is further ahead is wrong, and the key's next value doesn't follow it.
pub const MOST_AHEAD_S: u64 = 15 * 60;
/// The end of the year 9999. No date in HTTP or S3 can be later.
pub const LATEST_UNIX_MS: u64 = 253_402_300_799_999;
/// Before format 5, an item's milliseconds were these if it shared its second with the value that it replaced. They were
/// even if it replaced nothing and followed no recent delete, and otherwise odd. Rows and backups still have such dates.
pub const SHARED_MS: u64 = 999;

/// Bounds on the dates of some values that are gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Past {
    /// None had a later `Last-Modified`, but for those that a client gave, and that were far ahead.
    #[n(0)]
    pub dated_unix_s: u64,
    /// None could be read later, or had a later `Last-Modified` of any kind.
    #[n(1)]
    pub read_unix_s: u64,
    /// The earliest of the dates that the first bound leaves out.
    #[n(2)]
    pub ahead_unix_s: Option<NonZeroU64>,
}

impl Past {
    pub fn and(self, other: Self) -> Self {
        Self {
            dated_unix_s: self.dated_unix_s.max(other.dated_unix_s),
            read_unix_s: self.read_unix_s.max(other.read_unix_s),
            ahead_unix_s: self.ahead_unix_s.into_iter().chain(other.ahead_unix_s).min(),
        }
    }

    /// The bounds for a value that is dated in this second. A date that was far ahead is left out only until it comes.
    fn at(self, unix_s: u64) -> Self {
        match self.ahead_unix_s.is_some_and(|ahead| ahead.get() <= unix_s) {
            true => Self { dated_unix_s: self.read_unix_s, ahead_unix_s: None, ..self },
            false => self,
        }
    }

    /// That of a value with this date, which an entry of `now_unix_ms` replaces or deletes.
    pub fn of(dated_unix_ms: u64, now_unix_ms: u64) -> Self {
        let dated_unix_s = dated_unix_ms / 1000;
        let read_unix_s = dated_unix_s.max(now_unix_ms / 1000 + SETTLES_WITHIN_S);
        Self { dated_unix_s, read_unix_s, ahead_unix_s: None }
    }
}

/// What an item has had since format 5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Stamped {
    #[n(0)]
    pub stamp: Stamp,
    /// An earlier value of its key may have had the same `Last-Modified`.
    #[cbor(n(1), default, skip_if = "is_default")]
    pub shares_date: bool,
    /// By its client, as in a restore.
    #[cbor(n(2), default, skip_if = "is_default")]
    pub is_date_given: bool,
    /// Of the key's earlier values. A bound that the item's own date implies is zero.
    #[cbor(n(3), default, skip_if = "is_default")]
    pub past: Past,
    /// If a batch has moved it or a mirror has stored it, and it has no tail: the version that its blob is named by.
    #[n(4)]
    pub origin: Option<crate::Version>,
    #[n(5)]
    pub mirrored: Option<crate::Mirrored>,
    /// Format 6. See [`Item::has_moved_base`].
    #[cbor(n(6), default, skip_if = "is_default")]
    pub has_moved_base: bool,
    /// Format 6. The greatest [serial](crate::Expire::since_serial) of an expiry that its leader knew of for its key.
    #[n(7)]
    pub rules: Option<NonZeroU64>,
}

/// The derived one would count an empty past that an origin follows as a null, though it is written in full.
impl<C> CborLen<C> for Stamped {
    fn cbor_len(&self, context: &mut C) -> usize {
        let Self { stamp, shares_date, is_date_given, past, origin, mirrored, has_moved_base, rules } = self;
        let later_bytes = [
            1,
            1,
            past.cbor_len(context),
            origin.cbor_len(context),
            mirrored.cbor_len(context),
            1,
            rules.cbor_len(context),
        ];
        let last = [
            *shares_date,
            *is_date_given,
            !is_default(past),
            origin.is_some(),
            mirrored.is_some(),
            *has_moved_base,
            rules.is_some(),
        ]
        .iter()
        .rposition(|&is_set| is_set);
        (stamp,).cbor_len(context) + last.map_or(0, |last| later_bytes[..=last].iter().sum())
    }
}

/// A date that a put brings along, as in a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivenDate {
    pub unix_ms: u64,
    /// Format 5. Where it comes from, [an earlier value had it too](Item::shares_date).
    pub is_shared: bool,
    /// Format 7. There the rule of expiry with this date [went against its own](crate::Expire::since_for). Its leader logs only a serial.
    pub rule_since: Option<NonZeroU64>,
}

impl GivenDate {
    /// For a date that may be from format 4, which marks a shared one by its milliseconds.
    pub fn of_any_format(self) -> Self {
        Self { is_shared: self.is_shared || self.unix_ms % 1000 == SHARED_MS, ..self }
    }

    pub fn new(unix_ms: u64) -> Self {
        Self { unix_ms, is_shared: false, rule_since: None }
    }

    pub fn shared(unix_ms: u64) -> Self {
        Self { is_shared: true, ..Self::new(unix_ms) }
    }
}

/// It is a number, as in format 4, and in an array if it is shared. With a rule's date, the array has all three.
impl<C> Encode<C> for GivenDate {
    fn encode<W: encode::Write>(&self, to: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        match self.rule_since {
            Some(since) => to.encode((self.unix_ms, self.is_shared, since))?.ok(),
            None => if self.is_shared { to.array(1)? } else { to }.u64(self.unix_ms)?.ok(),
        }
    }
}

impl<C> CborLen<C> for GivenDate {
    fn cbor_len(&self, context: &mut C) -> usize {
        match self.rule_since {
            Some(since) => (self.unix_ms, self.is_shared, since).cbor_len(context),
            None => usize::from(self.is_shared) + self.unix_ms.cbor_len(context),
        }
    }
}

impl<C> Decode<'_, C> for GivenDate {
    fn decode(from: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        match from.datatype()? {
            Type::Array if from.probe().array()? == Some(3) => {
                from.decode().map(|(unix_ms, is_shared, since)| Self { unix_ms, is_shared, rule_since: Some(since) })
            }
            Type::Array => from.decode().map(|[unix_ms]: [u64; 1]| Self::shared(unix_ms)),
            _ => from.u64().map(Self::new),
        }
    }
}

fn is_far_ahead(unix_ms: u64, now_unix_ms: u64) -> bool {
    unix_ms / 1000 >= now_unix_ms / 1000 + MOST_AHEAD_S
}

impl Item {
    /// Whether its put gave its date. A mirrored value counts as a client's, which no restore may take for its own.
    pub fn is_restored(&self) -> bool {
        self.stamped.is_some_and(|it| it.is_date_given && it.mirrored.is_none())
    }

    /// Whether a client has this very value, if it names a `Last-Modified` that it read, or a later time at which it read.
    pub fn is_unmodified_since(&self, unix_s: u64) -> bool {
        match (unix_s.checked_sub(self.modified_unix_ms / 1000), self.stamped) {
            (None, _) => false,
            (Some(0), _) => !self.shares_date(),
            (Some(_), Some(stamped)) => unix_s > stamped.past.read_unix_s,
            (Some(later_s), None) => self.modified_unix_ms.is_multiple_of(2) || later_s > SETTLES_WITHIN_S,
        }
    }

    /// Whether an earlier value of its key may have had the same `Last-Modified`.
    pub fn shares_date(&self) -> bool {
        self.stamped.map_or(self.modified_unix_ms % 1000 == SHARED_MS, |stamped| stamped.shares_date)
    }

    pub fn stamp(&self) -> Stamp {
        self.stamped.unwrap_or_default().stamp
    }

    pub fn mirrored(&self) -> Option<crate::Mirrored> {
        self.stamped?.mirrored
    }

    /// What it leaves when an entry with this stamp and time replaces or deletes it.
    pub fn end(&self, stamp: Stamp, now_unix_ms: u64) -> Tombstone {
        let mut own = Past::of(self.modified_unix_ms, now_unix_ms);
        // Unlike a clock that has been set back, such a date says nothing of the time before it. So later values can
        // still have a `Last-Modified` that holds.
        if self.stamped.is_none_or(|it| it.is_date_given) && is_far_ahead(self.modified_unix_ms, now_unix_ms) {
            own.ahead_unix_s = NonZeroU64::new(std::mem::take(&mut own.dated_unix_s));
        }
        let past = self.stamped.unwrap_or_default().past.and(own);
        Tombstone { stamp, modified_unix_ms: self.modified_unix_ms, past, ..Tombstone::default() }
    }

    /// A checksum of its value, attributes and date. `None` if that date doesn't hold for it.
    pub fn identity(&self) -> Option<u64> {
        let parts = (self.fingerprint, &self.attributes, self.modified_unix_ms);
        (!self.shares_date()).then(|| checksum(&format::encode(&parts)))
    }

    /// Stamps it, and dates it by the entry's time. `before` is what the key's last value has left.
    pub fn begin(&mut self, before: &Tombstone, stamp: Stamp, now_unix_ms: u64) {
        let last_unix_ms = before.modified_unix_ms;
        self.modified_unix_ms = match last_unix_ms / 1000 > now_unix_ms / 1000 {
            false => last_unix_ms.max(now_unix_ms),
            true if is_far_ahead(last_unix_ms, now_unix_ms) => now_unix_ms,
            // A second of its own, which later puts then share, so that a busy key's date doesn't run away.
            true => last_unix_ms.next_multiple_of(1000),
        };
        let second = self.modified_unix_ms / 1000;
        let Past { dated_unix_s, read_unix_s, ahead_unix_s } = before.past.at(second);
        let if_later = |unix_s| if unix_s > second { unix_s } else { 0 };
        let past = Past { dated_unix_s: if_later(dated_unix_s), read_unix_s: if_later(read_unix_s), ahead_unix_s };
        self.stamped = Some(Stamped { stamp, past, shares_date: dated_unix_s >= second, ..Stamped::default() });
        let old_date_holds = || before.past != Past::default() && self.is_unmodified_since(last_unix_ms / 1000);
        debug_assert!(!old_date_holds(), "the date of {before:?} holds for {self:?}");
    }

    /// The same, but it keeps the date that its client gave. A client may have read another value elsewhere until now, as
    /// from the cluster that a backup was made of.
    pub fn begin_as_given(&mut self, before: &Tombstone, stamp: Stamp, now_unix_ms: u64, given: GivenDate) {
        self.modified_unix_ms = given.unix_ms;
        let (given_unix_ms, past) = (given.unix_ms, before.past.and(Past::of(0, now_unix_ms)));
        let Past { dated_unix_s, read_unix_s, .. } = before.past.at(given_unix_ms / 1000);
        let latest_unix_s = if given_unix_ms > now_unix_ms { read_unix_s } else { dated_unix_s };
        let is_same = before.identity.is_some() && before.identity == self.identity();
        let follows_one = !is_same && before.past != Past::default() && latest_unix_s >= given_unix_ms / 1000;
        let shares_date = given.is_shared || follows_one;
        self.stamped = Some(Stamped { stamp, past, shares_date, is_date_given: true, ..Stamped::default() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR_MS: u64 = 365 * 86_400_000;

    fn item(modified_unix_ms: u64) -> Item {
        let (version, fingerprint, attributes, form) = Default::default();
        Item { version, fingerprint, modified_unix_ms, attributes, form, tail: None, stamped: None, versioning: None }
    }

    fn put(last: Option<&Item>, now_unix_ms: u64, given_unix_ms: Option<u64>) -> Item {
        let before = last.map(|last| last.end(Stamp(1), now_unix_ms)).unwrap_or_default();
        let mut new = item(0);
        match given_unix_ms {
            Some(given) => new.begin_as_given(&before, Stamp(1), now_unix_ms, GivenDate::new(given).of_any_format()),
            None => new.begin(&before, Stamp(1), now_unix_ms),
        }
        new
    }

    fn own_date_holds(item: &Item) -> bool {
        item.is_unmodified_since(item.modified_unix_ms / 1000)
    }

    #[test]
    fn no_earlier_date_holds_after_any_four_puts_by_wrong_clocks_or_with_given_dates() {
        let times = [YEAR_MS + 100, YEAR_MS + 700, YEAR_MS + 1000, YEAR_MS + 50_300, YEAR_MS + 3_600_000];
        let given = [None, Some(5000), Some(YEAR_MS + 400), Some(YEAR_MS + 50_000), Some(times[4]), Some(3 * YEAR_MS)];
        let puts = Vec::from_iter(times.into_iter().flat_map(|now| given.map(|given| (now, given))));
        for number in 0..puts.len().pow(4) {
            let mut items: Vec<Item> = Vec::new();
            for (now, given) in (0..4).map(|digit| puts[number / puts.len().pow(digit) % puts.len()]) {
                let new = put(items.last(), now, given);
                let holds = |earlier: &Item| new.is_unmodified_since(earlier.modified_unix_ms / 1000);
                assert!(!items.iter().any(holds), "{new:?} after {items:?}");
                items.push(new);
            }
        }
    }

    #[test]
    fn a_key_that_is_saved_again_and_again_after_a_fast_clock_stays_within_a_second_of_that() {
        let ahead = put(None, YEAR_MS + 50_300, None);
        let first = put(Some(&ahead), YEAR_MS, None);
        let last = (1..100).fold(first.clone(), |last, ms| put(Some(&last), YEAR_MS + ms, None));
        assert!(own_date_holds(&first));
        assert_eq!([first.modified_unix_ms, last.modified_unix_ms], [YEAR_MS + 51_000; 2]);
    }

    #[test]
    fn a_given_date_that_is_years_ahead_leaves_the_next_value_a_date_that_holds() {
        let next = put(Some(&put(None, YEAR_MS, Some(3 * YEAR_MS))), YEAR_MS + 2000, None);
        assert!(next.modified_unix_ms == YEAR_MS + 2000 && own_date_holds(&next), "{next:?}");
    }

    #[test]
    fn a_restored_value_has_its_own_date_hold_and_none_from_then_until_its_restore() {
        let restored = put(None, YEAR_MS, Some(5000));
        let holds = [5, 6, YEAR_MS / 1000, YEAR_MS / 1000 + 16].map(|unix_s| restored.is_unmodified_since(unix_s));
        assert_eq!(holds, [true, false, false, true]);
    }

    #[test]
    fn a_deleted_value_that_is_restored_has_its_date_hold_again_and_another_with_that_date_does_not() {
        let deleted = put(None, YEAR_MS + 100, None);
        let before = Tombstone { identity: deleted.identity(), ..deleted.end(Stamp(2), YEAR_MS + 5000) };
        let holds = |size_bytes| {
            let mut restored = item(0);
            restored.fingerprint.size_bytes = size_bytes;
            restored.begin_as_given(&before, Stamp(3), YEAR_MS + 9000, GivenDate::new(YEAR_MS + 100));
            own_date_holds(&restored)
        };
        assert_eq!([0, 1].map(holds), [true, false]);
    }

    #[test]
    fn a_given_date_that_was_far_ahead_does_not_hold_for_a_value_that_is_put_in_that_very_second() {
        let next = put(Some(&put(None, YEAR_MS, Some(2 * YEAR_MS))), YEAR_MS + 2000, None);
        let later = put(Some(&next), 2 * YEAR_MS, None);
        let restored = put(Some(&next), 2 * YEAR_MS + 60_000, Some(2 * YEAR_MS));
        assert_eq!([&later, &restored].map(own_date_holds), [false; 2]);
        assert!(own_date_holds(&put(Some(&later), 2 * YEAR_MS + 16_000, None)));
    }

    #[test]
    fn an_item_of_format_4_is_judged_by_its_milliseconds() {
        let holds = |unix_ms| [4, 5, 6, 21].map(|unix_s| item(unix_ms).is_unmodified_since(unix_s));
        assert_eq!(holds(5002), [false, true, true, true]);
        assert_eq!(holds(5003), [false, true, false, true]);
        assert_eq!(holds(5999), [false, false, false, true]);
    }
}
