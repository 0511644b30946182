//! Kept versions. Under a rule, a write keeps the item that it replaces under a hidden key, in its key's *history*. Format 5.
//!
//! A hidden key is its client's key, a zero byte, a byte that no text has, and a few more. So it lies just after that key.
//! A history has the kept versions, the newest first, then its tombstone, and then a copy's [staged rows](crate::Stage).

use crate::{BootId, BundleName, Fingerprint, Item, Key, MAX_KEY_BYTES, Order, Span, Staging, Stamp, Version};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// Of one key, with its current value and its delete markers. They must all fit in one range. A delete of its value may add one more.
pub const MAX_VERSIONS: usize = 10_000;

/// What a receipt keeps of the erasure of a version in place of a body, so that no delete repeats it.
pub const ERASURE_BODY: Fingerprint = Fingerprint { size_bytes: u32::MAX, checksum: 1 };

const KEPT_MARK: u8 = 0xfe;
const KEPT_DIGITS: usize = 10;
/// In a history's keys, these stand above the bits of an [`Order`]. A kept version has zero there.
const DESTROYED: u128 = 1 << Order::BITS;
const TOMBSTONE: u128 = 2 << Order::BITS;
const STAGED_CURRENT: u128 = 3 << Order::BITS;
const STAGED_KEPT: u128 = 4 << Order::BITS;
const SELECTION_MARK: u8 = 0xfd;
/// One for its kind, and the others for 128 bits.
const SELECTION_DIGITS: usize = 20;

/// In the serial of a version that has been [brought back](Version::brought_back). No node counts so far.
const BROUGHT_BACK: u64 = 1 << 63;

/// What a write keeps of the value that it replaces. The default keeps every one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Keep {
    /// An overwrite keeps only the last value of each such period. A delete, a copy and a move keep any.
    #[n(0)]
    pub every_s: Option<u32>,
    /// The write makes the [null version](VersionId::Null).
    #[n(1)]
    pub is_suspended: bool,
    /// The write makes the version with this id, which a backup has. No write has the default, so a delete with that leaves no marker.
    #[n(2)]
    pub restores: Option<Version>,
    /// Its leader has set it by a rule, in format 6. Periods then go by the times of writes, and a refusal leaves a receipt.
    #[cbor(n(3), default, skip_if = "std::ops::Not::not")]
    #[serde(default)]
    pub is_of_format_6: bool,
    /// Format 6. It is the delete of a value that has expired, under suspension.
    #[cbor(n(4), default, skip_if = "std::ops::Not::not")]
    #[serde(skip)]
    pub is_expiry: bool,
    /// Format 8. It puts the current value again, whose versions the new one [continues](Version::continues).
    #[cbor(n(5), default, skip_if = "std::ops::Not::not")]
    #[serde(skip)]
    pub continues: bool,
}

impl Keep {
    /// A period that has not ended since 1970. With it, an overwrite keeps only what the key's rule asks for.
    pub const ENDLESS_S: u32 = u32::MAX;
    /// For the copy of a write that no rule had touched. Its leader puts it [under](Self::under) the key's rule, if any.
    pub fn unversioned() -> Self {
        Self { is_suspended: true, restores: Some(Version::default()), ..Self::default() }
    }

    pub fn under(self, rule: Option<Self>) -> Option<Self> {
        let ruled = rule.map(|rule| Self { every_s: rule.every_s, is_of_format_6: rule.is_of_format_6, ..self });
        match self.every_s {
            _ if self == Self::unversioned() => ruled,
            _ if self.is_expiry => rule.map(|rule| Self { is_expiry: rule.is_suspended, ..rule }),
            Some(Self::ENDLESS_S) => ruled.or(Some(self)),
            _ => Some(Self { is_of_format_6: rule.is_some_and(|rule| rule.is_of_format_6), ..self }),
        }
    }

    /// The id that the write gives its version, if it gives one.
    pub fn first_version(&self) -> Option<Version> {
        self.restores.filter(|_| self.leaves_marker())
    }

    pub fn leaves_marker(&self) -> bool {
        self.restores != Some(Version::default())
    }

    /// The id of the write's version, if another may have it. That one is then erased.
    pub fn given_id(&self) -> Option<VersionId> {
        match self.restores {
            Some(_) => self.first_version().map(VersionId::Named),
            None => self.is_suspended.then_some(VersionId::Null),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum VersionId {
    /// As in S3, the newest that was written under no rule, or under a suspended one.
    #[n(0)]
    Null,
    /// Its [first version](Item::first_version), or its present one.
    #[n(1)]
    Named(#[n(0)] Version),
}

impl VersionId {
    /// What all the ids that one value has had have in common, however often it was brought back.
    pub fn line(self) -> Option<BootId> {
        match self {
            Self::Null => None,
            Self::Named(version) => Some(version.line()),
        }
    }
}

/// What an item has if it was written or replaced under a rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct VersionInfo {
    /// Otherwise it is a null version.
    #[n(0)]
    pub is_named: bool,
    /// The key has no more older versions than this. Erasing one doesn't lower it.
    #[n(1)]
    pub most_older: u32,
    /// It has no value, and stands for a delete.
    #[n(2)]
    pub is_marker: bool,
    /// Of its blobs that the next version has too. That one counts them.
    #[n(3)]
    pub shared_bytes: u32,
    /// `None` while it is current.
    #[n(4)]
    pub replaced_unix_ms: Option<u64>,
    /// If it has been brought back or restored.
    #[n(5)]
    pub first_version: Option<Version>,
    /// Format 6. It has been brought back, and a client first wrote it here. So no restore may take it for its own.
    #[cbor(n(6), default, skip_if = "std::ops::Not::not")]
    pub is_client_s: bool,
    /// Format 7. Its [order](crate::Stamps::order), if that may not be its stamp. A current value has that of its own write.
    #[n(7)]
    pub order: Option<Stamp>,
    /// Format 7.
    #[n(8)]
    pub staged: Option<Staging>,
    /// Format 7. See [`Item::first_stamp`].
    #[n(9)]
    pub first_stamp: Option<Stamp>,
}

impl Item {
    pub fn versioning(&self) -> VersionInfo {
        self.versioning.as_deref().copied().unwrap_or_default()
    }

    /// That of the write that made it. A value that is brought back gets another version, and keeps this.
    pub fn first_version(&self) -> Version {
        self.versioning().first_version.unwrap_or(self.version)
    }

    /// Its key has had this version since then, at this site. It gets another stamp whenever it is kept, or brought back.
    pub fn first_stamp(&self) -> Stamp {
        self.versioning().first_stamp.unwrap_or(self.stamp())
    }

    pub fn id(&self) -> VersionId {
        if self.versioning().is_named { VersionId::Named(self.first_version()) } else { VersionId::Null }
    }

    pub fn is_marker(&self) -> bool {
        self.versioning().is_marker
    }

    /// With a name of its own, it would pass for a client's, and a standby would keep it for ever.
    pub fn is_restored_without_id(&self) -> bool {
        self.is_restored() && self.versioning().first_version.is_none() && !self.attributes.contains_key(crate::PUT_AT)
    }

    /// Whether a restore or a mirror has stored it.
    pub fn is_copy(&self) -> bool {
        let VersionInfo { first_version, is_client_s, .. } = self.versioning();
        let has_given_id = self.is_restored() && first_version.is_some() && !is_client_s;
        has_given_id || self.is_restored_without_id() || self.mirrored().is_some()
    }

    /// `None` for a key's current value. A marker has its own date.
    pub fn replaced_unix_ms(&self) -> Option<u64> {
        self.versioning().replaced_unix_ms
    }

    /// Where this version of the key is stored, and so where a scan has it.
    pub fn position(&self, key: &Key) -> Key {
        if self.staged().is_some() { key.staged_row(self.kept_order()) } else { key.row(self.kept_order()) }
    }

    /// Its [stored bytes](Self::stored_bytes) that no later version counts.
    pub fn counted_bytes(&self) -> u64 {
        self.stored_bytes() - u64::from(self.versioning().shared_bytes)
    }
}

/// Chooses the newest of a key's versions that it [matches](Self::matches).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selector {
    Version(VersionId),
    Bundle(BundleName),
}

impl Selector {
    pub fn matches(self, item: &Item) -> bool {
        match self {
            Self::Version(VersionId::Null) => !item.versioning().is_named,
            Self::Version(VersionId::Named(version)) => {
                item.first_version() == version || item.version.continues(version)
            }
            Self::Bundle(bundle) => BundleName::of_item(item) == Some(bundle),
        }
    }
}

/// Of seven bits each, so that none can be taken for a mark.
fn digits(number: u128, count: usize) -> Vec<u8> {
    (0..count).rev().map(|place| (number >> (7 * place)) as u8 & 0x7f).collect()
}

fn number(digits: &[u8]) -> u128 {
    digits.iter().fold(0, |number, &digit| number << 7 | u128::from(digit))
}

impl Version {
    /// The one that a kept value gets in place of this, as that write brings it back. It shows which ones the value has had before.
    pub fn brought_back(self, by: Self) -> Self {
        Self { boot: self.line(), serial: by.digest() | BROUGHT_BACK }
    }

    /// What all versions of one value have in common.
    fn line(self) -> BootId {
        if self.serial >= BROUGHT_BACK { self.boot } else { BootId(self.digest()) }
    }

    /// Whether it is that one, or has been brought back from it any number of times.
    fn continues(self, earlier: Self) -> bool {
        self == earlier || (self.serial >= BROUGHT_BACK && self.boot == earlier.line())
    }

    pub fn digest(self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&crate::format::encode(&self))
    }
}

impl Key {
    fn hidden(&self, mark: u8, digits: &[u8]) -> Self {
        Self::from_raw(&[self.raw(), &[0, mark], digits].concat())
    }

    /// Its client's key and its digits, if it has this mark.
    fn split_at_mark(&self, mark: u8, digits: usize) -> Option<(&[u8], &[u8])> {
        let (own, rest) = self.raw().split_at(self.raw().len().checked_sub(2 + digits)?);
        Some((own, rest.strip_prefix(&[0, mark])?))
    }

    fn in_history(&self, number: u128) -> Self {
        self.hidden(KEPT_MARK, &digits(number, KEPT_DIGITS))
    }

    fn number_in_history(&self) -> Option<u128> {
        Some(number(self.split_at_mark(KEPT_MARK, KEPT_DIGITS)?.1))
    }

    /// Whether it is any of the keys in a [history](Self::history).
    pub fn is_in_history(&self) -> bool {
        self.split_at_mark(KEPT_MARK, KEPT_DIGITS).is_some()
    }

    /// Whether it is the hidden key of a kept version, or of [one that was destroyed](Self::destroyed).
    pub fn is_kept(&self) -> bool {
        self.number_in_history().is_some_and(|number| number < TOMBSTONE)
    }

    pub fn kept_at(&self, order: Order) -> Self {
        self.in_history(order.number())
    }

    /// Where its versions begin that are older than the one with this order, or than its current value.
    pub fn kept_before(&self, order: Option<Order>) -> Self {
        self.in_history(order.map_or(0, |order| order.number() + 1))
    }

    /// Where its kept version with this order lies, or else its current value.
    pub fn row(&self, order: Option<Order>) -> Self {
        order.map_or_else(|| self.clone(), |order| self.kept_at(order))
    }

    /// Format 7. Where that row lies while it is staged.
    pub fn staged_row(&self, order: Option<Order>) -> Self {
        self.in_history(order.map_or(STAGED_CURRENT, |order| STAGED_KEPT | order.number()))
    }

    /// Format 7. Where its current value is staged if its range ends before its history. That is the history of the same key,
    /// padded with zero bytes until it is too long to exist. No range ends before that.
    pub fn padded_staged_row(&self) -> Self {
        let zeros = (MAX_KEY_BYTES + 2).saturating_sub(self.raw().len());
        Self::from_raw(&[self.raw(), &vec![0; zeros]].concat()).in_history(STAGED_CURRENT | zeros as u128)
    }

    /// Where a staged row goes when it is installed. Any other key is its own.
    pub fn installed(&self) -> Self {
        let own = self.client_key();
        match self.number_in_history() {
            Some(number @ STAGED_CURRENT..STAGED_KEPT) => {
                Self::from_raw(&own.raw()[..own.raw().len().saturating_sub((number - STAGED_CURRENT) as usize)])
            }
            Some(STAGED_KEPT..) => own.row(self.order()),
            _ => self.clone(),
        }
    }

    pub fn is_staged_row(&self) -> bool {
        self.number_in_history().is_some_and(|number| number >= STAGED_CURRENT)
    }

    /// For the key of a kept version, staged or not.
    pub fn order(&self) -> Option<Order> {
        self.number_in_history().filter(|number| !(DESTROYED..STAGED_KEPT).contains(number)).map(Order::from_number)
    }

    /// Format 7. Names the one tombstone for all the kept versions that the key has lost, or that have changed.
    pub fn history_tombstone(&self) -> Self {
        self.in_history(TOMBSTONE)
    }

    pub fn is_history_tombstone(&self) -> bool {
        self.number_in_history() == Some(TOMBSTONE)
    }

    /// Whether an item under it is no key's current value.
    pub fn is_hidden(&self) -> bool {
        self.is_staged() || self.is_in_history()
    }

    /// The key whose version this keeps or selects. Any other is its own.
    pub fn client_key(&self) -> Self {
        let parts = self.split_at_mark(KEPT_MARK, KEPT_DIGITS).or(self.split_at_mark(SELECTION_MARK, SELECTION_DIGITS));
        parts.map_or_else(|| self.clone(), |(own, _)| Self::from_raw(own))
    }

    /// Format 6. Names the tombstone of a destroyed version, by a [digest](Version::digest) of its first version.
    pub fn destroyed(&self, digest: u64) -> Self {
        self.in_history(DESTROYED | u128::from(digest))
    }

    /// For a key from [`Key::destroyed`].
    pub fn destroyed_digest(&self) -> Option<u64> {
        self.number_in_history().filter(|number| (DESTROYED..TOMBSTONE).contains(number)).map(|number| number as u64)
    }

    /// The keys of its kept versions, of their tombstone, and of its staged rows.
    pub fn history(&self) -> Span {
        Span { start: self.hidden(KEPT_MARK, &[]), end: self.hidden(KEPT_MARK + 1, &[]) }
    }

    pub fn kept_versions(&self) -> Span {
        Span { start: self.hidden(KEPT_MARK, &[]), end: self.in_history(DESTROYED) }
    }

    pub fn staged_rows(&self) -> Span {
        self.history().from(&self.staged_row(None))
    }

    /// Whether it is the start of a key's [history](Self::history).
    pub fn starts_history(&self) -> bool {
        !self.is_staged() && self.split_at_mark(KEPT_MARK, 0).is_some()
    }

    /// The key, its history, and between the two, any keys that go on from it with a zero byte.
    pub fn with_history(&self) -> Span {
        Span { start: self.clone(), end: self.history().end }
    }

    /// Stands for that version of the key, in a get or as a copy's source.
    pub fn at(&self, id: VersionId) -> Self {
        self.selecting(Selector::Version(id))
    }

    pub fn selecting(&self, selector: Selector) -> Self {
        let (kind, number) = match selector {
            Selector::Version(VersionId::Null) => (0, 0),
            Selector::Version(VersionId::Named(it)) => (1, u128::from(it.boot.0) << 64 | u128::from(it.serial)),
            Selector::Bundle(bundle) => (2, u128::from_be_bytes(bundle.0)),
        };
        self.hidden(SELECTION_MARK, &[vec![kind], digits(number, SELECTION_DIGITS - 1)].concat())
    }

    /// For a key from [`Key::selecting`].
    pub fn selector(&self) -> Option<Selector> {
        let (kind, digits) = self.split_at_mark(SELECTION_MARK, SELECTION_DIGITS)?.1.split_first()?;
        let number = number(digits);
        let version = Version { boot: BootId((number >> 64) as u64), serial: number as u64 };
        Some(match kind {
            0 => Selector::Version(VersionId::Null),
            1 => Selector::Version(VersionId::Named(version)),
            _ => Selector::Bundle(BundleName(number.to_be_bytes())),
        })
    }

    /// For a bound: the keys below it whose histories may reach above it. Only a bound with a zero byte has any.
    pub fn parted_keys(&self) -> impl Iterator<Item = Self> {
        (1..self.raw().len()).filter(|&at| self.raw()[at] == 0).map(|at| Self::from_raw(&self.raw()[..at]))
    }
}

impl Span {
    /// It also has the histories of all these keys.
    pub fn with_histories(&self) -> Self {
        let end = self.end.parted_keys().next().map(|key| key.history().end).unwrap_or_default();
        Self { start: self.start.clone(), end: end.max(self.end.clone()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Stamped;

    fn kept(key: &Key, stamp: u64, is_marker: bool) -> Key {
        let (version, fingerprint, modified_unix_ms, attributes, form, tail) = Default::default();
        let stamped = Some(Stamped { stamp: Stamp(stamp), ..Stamped::default() });
        let versioning = Some(VersionInfo { is_marker, replaced_unix_ms: Some(0), ..VersionInfo::default() }.into());
        Item { version, fingerprint, modified_unix_ms, attributes, form, tail, stamped, versioning }.position(key)
    }

    #[test]
    fn kept_versions_lie_between_their_key_and_the_next_with_the_newest_first() {
        let [key, next] = ["a", "a\u{1}"].map(|name| Key::user(name).unwrap());
        let all = [(u64::MAX, false), (1 << 40, true), (1 << 40, false), (0, false)].map(|it| kept(&key, it.0, it.1));
        assert!([&key].into_iter().chain(&all).chain([&next]).is_sorted_by(|one, other| one < other));
        for hidden in all {
            assert!(
                hidden.is_kept() && !hidden.is_staged() && hidden.selector().is_none() && !hidden.could_be_stored()
            );
            assert!(hidden.client_key() == key && Span::only(&key).with_histories().contains(&hidden));
        }
    }

    #[test]
    fn a_history_s_tombstone_and_staged_rows_follow_its_kept_versions_and_are_none() {
        let key = Key::user("a").unwrap();
        let [newest, oldest] =
            [(u64::MAX, true), (0, false)].map(|(n, is_marker)| Order { stamp: Stamp(n), is_marker });
        let staged = [None, Some(newest), Some(oldest)].map(|order| (key.staged_row(order), order));
        let others = [&[key.history_tombstone()][..], &staged.clone().map(|(hidden, _)| hidden)].concat();
        assert!(others.is_sorted() && key.kept_versions().contains(&key.kept_at(oldest)));
        for hidden in others {
            assert!(key.history().contains(&hidden) && hidden >= key.kept_versions().end);
            assert!(hidden.is_hidden() && !hidden.is_kept() && !hidden.is_staged() && hidden.client_key() == key);
            assert_eq!(hidden.is_staged_row(), !hidden.is_history_tombstone());
            assert_eq!(hidden.is_staged_row(), key.staged_rows().contains(&hidden));
        }
        assert!(staged.iter().all(|(hidden, order)| hidden.order() == *order && hidden.installed() == key.row(*order)));
    }

    #[test]
    fn a_padded_staged_row_lies_before_every_bound_that_can_follow_its_key() {
        for name in ["a".into(), "a\0".into(), "a".repeat(MAX_KEY_BYTES - 2)] {
            let key = Key::user(&name).unwrap();
            let (padded, nearest) = (key.padded_staged_row(), format!("{name:\0<0$}\u{1}", MAX_KEY_BYTES - 1));
            assert!(key < padded && padded < Key::user(&nearest).unwrap());
            assert!(padded.is_staged_row() && padded.order().is_none() && padded.installed() == key);
        }
    }

    #[test]
    fn a_key_gives_back_the_selector_that_it_was_made_with() {
        let (key, version) = (Key::user("a\0b").unwrap(), Version { boot: BootId(u64::MAX), serial: u64::MAX - 1 });
        let [null, named] = [VersionId::Null, VersionId::Named(version)].map(Selector::Version);
        for selector in [null, named, Selector::Bundle(BundleName([0xfe; 16]))] {
            let made = key.selecting(selector);
            assert_eq!((made.selector(), made.client_key(), made.is_hidden()), (Some(selector), key.clone(), false));
        }
    }
}
