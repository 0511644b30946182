//! What is stored, and where.
//!
//! | Key | Value |
//! |---|---|
//! | The client's | A [`Manifest`]. The attribute `oncekv-pieces` has the bundle's id, the size and the checksum |
//! | `large/BUNDLE` | A [`Record`] |
//! | `large/BUNDLE/RUN.NUMBER` | A piece. From format 4 on, its attribute `object` has the name of the client's key |
//! | `large-hold/ID`, `large-hold/scan/SCAN` | A [`Cover`](crate::cover::Cover): the keys whose replaced values someone is still reading. A scan's attribute `cursor` has its node and id |
//! | `large-hold/scan/cohort.NUMBER` | A cover of all keys, for a [`Cohort`] |
//!
//! Ids and numbers are hexadecimal, of fixed width. A bundle's id is never used again, nor a run's for other bytes.

use crate::Cohort;
use crc_fast::CrcAlgorithm::Crc64Nvme;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    Attributes, BUNDLES, BundleName, Cursor, Error, Folders, Item, KEEP_ALIVES, Key, NodeId, Selector, Space, Span,
    Unique, format,
};
use std::{fmt, num::ParseIntError, ops::Range, str::FromStr};

/// A short range that straddles two pieces reads both, so this is what bounds its cost.
pub const PIECE_BYTES: usize = 1 << 20;
const PIECE: u64 = PIECE_BYTES as u64;

const SUMMARY: &str = oncekv_types::PIECES;
/// The attribute in which collectors count the seconds for which a record or a keep-alive has stood unchanged.
pub(crate) const ROUNDS: &str = "rounds";
const OBJECT: &str = "object";
const CURSOR: &str = "cursor";
const SCAN_KEEP_ALIVES: &str = "large-hold/scan/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BundleId(pub(crate) u128);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Run {
    #[n(0)]
    pub(crate) id: u64,
    #[n(1)]
    pub size_bytes: u64,
    /// CRC-64/NVME.
    #[n(2)]
    pub checksum: u64,
}

/// It leaves out the bundle, so that a retried put has the same one, and matches its idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Manifest {
    #[n(0)]
    pub runs: Vec<Run>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub(crate) struct Record {
    /// The key that it was written for, unless that has been erased. Only this and the `holders` may have its manifest.
    #[n(0)]
    pub object: Key,
    /// Its writer has not given up while this key exists.
    #[n(1)]
    pub keeper: Key,
    #[n(2)]
    pub phase: Phase,
    /// A collector has given up on a prepared bundle's writer. It voids the guard of every manifest that is on its way.
    #[cbor(n(3), default, skip_if = "is_false")]
    pub is_aborted: bool,
    /// The [`keep_alive_id`]s of some scans that began before it was prepared, and so can't show it.
    #[cbor(n(4), default, skip_if = "Vec::is_empty")]
    pub earlier_scans: Vec<u64>,
    /// Once it has been replaced for long enough: the [`keep_alive_id`]s of all who may still read it.
    #[n(5)]
    pub last_readers: Option<Vec<u64>>,
    /// Format 5. The keys that it has been [copied or moved](crate::holders) to.
    #[cbor(n(6), default, skip_if = "Vec::is_empty")]
    pub holders: Vec<Holder>,
    /// Format 5. Its range's era when it was opened, or an earlier one. In a later era it may lack holders.
    #[cbor(n(7), default, skip_if = "format::is_default")]
    pub era: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub(crate) struct Holder {
    #[n(0)]
    pub key: Key,
    /// The key may still get the manifest while this one exists.
    #[n(1)]
    pub keeper: Key,
}

impl Record {
    pub fn open(object: Key, keeper: Key) -> Self {
        let (is_aborted, earlier_scans, last_readers, holders, era) = Default::default();
        Self { object, keeper, phase: Phase::Open, is_aborted, earlier_scans, last_readers, holders, era }
    }

    /// In place of one that was lost.
    pub fn restored(object: Key) -> Self {
        Self { phase: Phase::Settled, ..Self::open(object.clone(), object) }
    }
}

fn is_false(flag: &bool) -> bool {
    !flag
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub(crate) enum Phase {
    /// No manifest is on its way. None has been written either, unless a forced recovery has set the record back.
    #[n(0)]
    Open,
    /// A manifest may be on its way.
    #[n(1)]
    Prepared,
    /// No new manifest is on its way, and none will be. Once no key has one, none comes back.
    #[n(2)]
    Settled,
}

/// What a listing needs to know of a large value, without reading its manifest.
pub(crate) struct Summary {
    pub bundle: BundleId,
    size_bytes: u64,
    checksum: u64,
}

/// Whether clients may neither set nor see this attribute.
pub fn is_reserved(attribute: &str) -> bool {
    attribute == SUMMARY
}

pub fn is_large(item: &Item) -> bool {
    Summary::of(item).is_some()
}

/// Of any value, as its clients see it.
pub fn size_bytes(item: &Item) -> u64 {
    Summary::of(item).map_or(item.size_bytes(), |summary| summary.size_bytes)
}

/// The CRC-64/NVME of any value, as its clients see it, if that is known.
pub fn checksum(item: &Item) -> Option<u64> {
    Summary::of(item).map_or(item.checksum(), |summary| Some(summary.checksum))
}

/// The same, for a large value that is about to get these attributes.
pub fn checksum_in(attributes: &Attributes) -> Option<u64> {
    three_numbers(attributes.get(SUMMARY)?).map(|(.., checksum)| checksum)
}

fn three_numbers(text: &str) -> Option<(u128, u64, u64)> {
    let [id, size, checksum] = text.split('-').collect::<Vec<_>>()[..] else { return None };
    Some((u128::from_str_radix(id, 16).ok()?, size.parse().ok()?, u64::from_str_radix(checksum, 16).ok()?))
}

impl Summary {
    /// It takes a while, for thousands of runs.
    pub fn new(bundle: BundleId, manifest: &Manifest) -> Self {
        let combine = |sum, run: &Run| crc_fast::checksum_combine(Crc64Nvme, sum, run.checksum, run.size_bytes);
        Self { bundle, size_bytes: manifest.size_bytes(), checksum: manifest.runs.iter().fold(0, combine) }
    }

    pub fn of(item: &Item) -> Option<Self> {
        let (bundle, size_bytes, checksum) = three_numbers(item.attributes.get(SUMMARY)?)?;
        Some(Self { bundle: BundleId(bundle), size_bytes, checksum })
    }

    pub fn add_to(&self, attributes: &mut Attributes) {
        attributes.insert(SUMMARY.into(), format!("{}-{}-{:x}", self.bundle, self.size_bytes, self.checksum));
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:x}-{}-{:x}", self.id, self.size_bytes, self.checksum)
    }
}

impl Run {
    /// From what `to_string` gave.
    pub fn parse(text: &str) -> Option<Self> {
        let (id, size_bytes, checksum) = three_numbers(text)?;
        Some(Self { id: id.try_into().ok()?, size_bytes, checksum })
    }
}

/// The part of one piece that a reader wants.
pub(crate) struct Slice {
    pub piece: Key,
    pub piece_bytes: usize,
    pub wanted: Range<usize>,
}

impl Manifest {
    /// From the stored value of an item that [`is_large`].
    pub fn decode(stored: &[u8]) -> Result<Self, Error> {
        decode(stored)
    }

    pub fn size_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.size_bytes).sum()
    }

    pub(crate) fn slices(self, bundle: BundleId, wanted: Range<u64>) -> impl Iterator<Item = Slice> {
        let starts =
            self.runs.into_iter().scan(0, |end, run| Some((std::mem::replace(end, *end + run.size_bytes), run)));
        starts.flat_map(move |(start, run)| {
            let [first, end] = [wanted.start, wanted.end].map(|at| at.saturating_sub(start).min(run.size_bytes));
            let numbers = if first < end { first / PIECE..end.div_ceil(PIECE) } else { 0..0 };
            numbers.map(move |number| {
                let within = |at: u64| at.saturating_sub(number * PIECE).min(PIECE) as usize;
                let piece = bundle.piece(run.id, number);
                Slice { piece, piece_bytes: within(run.size_bytes), wanted: within(first)..within(end) }
            })
        })
    }
}

pub(crate) fn decode<T: format::Encoded>(stored: &[u8]) -> Result<T, Error> {
    format::decode(stored).inspect_err(|error| tracing::error!(%error)).map_err(|_| Error::Unreadable)
}

fn internal(name: &str) -> Key {
    Key::new(Space::Internal, name)
}

impl BundleId {
    pub(crate) fn record(self) -> Key {
        internal(&format!("{BUNDLES}{self}"))
    }

    /// Stands for the key's newest version that has this bundle's manifest.
    pub(crate) fn among_versions_of(self, key: &Key) -> Key {
        key.selecting(Selector::Bundle(BundleName(self.0.to_be_bytes())))
    }

    pub(crate) fn piece(self, run: u64, number: u64) -> Key {
        internal(&format!("{BUNDLES}{self}/{run:016x}.{number:06x}"))
    }

    pub(crate) fn pieces(self) -> Span {
        Span::prefix(internal(&format!("{BUNDLES}{self}/")))
    }

    pub(crate) fn pieces_of(self, run: u64) -> Span {
        Span::prefix(internal(&format!("{BUNDLES}{self}/{run:016x}.")))
    }

    /// From the key of a piece.
    pub(crate) fn run_of(piece: &Key) -> Option<u64> {
        u64::from_str_radix(piece.name().rsplit_once('/')?.1.split_once('.')?.0, 16).ok()
    }

    /// From the key of a record, or the folder of a run, which also gives that.
    pub(crate) fn of_entry(key: &Key) -> Option<(Self, Option<u64>)> {
        let name = key.name();
        let mut ids = name.strip_prefix(BUNDLES)?.trim_end_matches('.').split('/');
        Some((ids.next()?.parse().ok()?, ids.next().map(|run| u64::from_str_radix(run, 16)).transpose().ok()?))
    }
}

impl From<BundleName> for BundleId {
    fn from(BundleName(bytes): BundleName) -> Self {
        Self(u128::from_be_bytes(bytes))
    }
}

impl fmt::Display for BundleId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for BundleId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u128::from_str_radix(text, 16).map(Self)
    }
}

pub(crate) fn piece_attributes(object: &Key) -> Attributes {
    [(OBJECT.into(), object.name().into())].into()
}

/// The key that this piece was written for. `None` if it is from before format 4, or a purge has erased that.
pub(crate) fn object_of(piece: &Item) -> Option<Key> {
    piece.attributes.get(OBJECT).map(|name| Key::new(Space::User, name))
}

pub(crate) fn all_bundles() -> Span {
    Span::prefix(internal(BUNDLES))
}

/// Makes a scan give one entry for a bundle's record, and one for its pieces.
pub(crate) fn by_bundle() -> Folders {
    Folders { delimiter: "/".into(), ..by_run() }
}

/// Makes a scan give one entry for each run.
pub(crate) fn by_run() -> Folders {
    Folders { prefix_bytes: BUNDLES.len() as u32, delimiter: ".".into() }
}

pub(crate) fn all_keep_alives() -> Span {
    Span::prefix(internal(KEEP_ALIVES))
}

pub(crate) fn new_keep_alive() -> Key {
    internal(&format!("{KEEP_ALIVES}{:032x}", oncekv_runtime::random::<u128>()))
}

pub(crate) fn scan_keep_alive(scan: Unique) -> Key {
    internal(&format!("{SCAN_KEEP_ALIVES}{scan}"))
}

/// It lies among those of scans, so that it lasts as long.
pub(crate) fn cohort_keep_alive(Cohort(number): Cohort) -> Key {
    internal(&format!("{SCAN_KEEP_ALIVES}cohort.{number:016x}"))
}

/// Whether it is the keep-alive of one scan, which can be asked what it shows.
pub(crate) fn names_a_scan(keep_alive: &Item) -> bool {
    keep_alive.attributes.contains_key(CURSOR)
}

pub(crate) fn scan_attributes(cursor: &Cursor) -> Attributes {
    [(CURSOR.into(), format!("{:x} {}", cursor.node.0, cursor.scan))].into()
}

/// For the scan that has this keep-alive. `None` for a request's or a cohort's, and for one that release 0.2.0 wrote.
pub(crate) fn cursor_at(keep_alive: &Item, next: &Key) -> Option<Cursor> {
    let (node, scan) = keep_alive.attributes.get(CURSOR)?.split_once(' ')?;
    Some(Cursor { node: NodeId(u64::from_str_radix(node, 16).ok()?), scan: scan.parse().ok()?, next: next.clone() })
}

/// Whether a collector has found that the keep-alive was not renewed in time.
pub(crate) fn is_overdue(keep_alive: &Item) -> bool {
    keep_alive.attributes.contains_key(ROUNDS)
}

/// For how many seconds collectors have found it unchanged, as far as they have stored that.
pub(crate) fn rounds(item: &Item) -> u32 {
    item.attributes.get(ROUNDS).and_then(|count| count.parse().ok()).unwrap_or(0)
}

pub(crate) fn scan_keep_alives() -> Span {
    Span::prefix(internal(SCAN_KEEP_ALIVES))
}

pub(crate) fn keep_alive_id(keep_alive: &Key) -> u64 {
    oncekv_types::checksum(keep_alive.raw())
}

pub(crate) fn is_keep_alive(key: &Key) -> bool {
    all_keep_alives().contains(key)
}

pub(crate) fn is_scan_keep_alive(keep_alive: &Key) -> bool {
    keep_alive.name().starts_with(SCAN_KEEP_ALIVES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_golden::Golden;

    #[test]
    fn the_stored_bytes_are_pinned() {
        let (bundle, run) = (BundleId(0xb), Run { id: 0xa, size_bytes: 300, checksum: 0xc });
        let (manifest, mut attributes) = (Manifest { runs: vec![run] }, Attributes::new());
        Summary::new(bundle, &manifest).add_to(&mut attributes);
        let mut golden = Golden::default();
        golden.record(manifest).variants([Phase::Open, Phase::Prepared, Phase::Settled]);
        let record = Record { phase: Phase::Prepared, ..Record::open(Key::user("a").unwrap(), internal("b")) };
        golden.record(record.clone()).record(Record { is_aborted: true, ..record.clone() });
        golden.record(Record { earlier_scans: vec![keep_alive_id(&scan_keep_alive(Unique::default()))], ..record });
        golden.record(Record { last_readers: Some(vec![7]), ..Record::open(Key::default(), Key::default()) });
        let holders = vec![Holder { key: Key::user("c").unwrap(), keeper: internal("d") }];
        golden.record(Record { holders, era: 2, ..Record::restored(Key::default()) });
        let keys = [bundle.record(), bundle.piece(run.id, 17), all_keep_alives().start];
        insta::assert_snapshot!(format!("{golden}\n{attributes:?}\n{run}\n{keys:#?}"));
    }
}
