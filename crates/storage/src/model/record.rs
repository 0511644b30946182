//! What the index holds for a key: its item, and a place for each of the item's blobs.

use super::{Place, Site};
use crate::Settings;
use oncekv_types::{AsOf, Attributes, Blob, Fingerprint, Item, Key, Version};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub item: Item,
    /// A point at which the item was the key's. Replicas may note different ones, and release 0.2.0 noted none.
    pub as_of: Option<AsOf>,
    pub(crate) own: Slot,
    /// Only a delta has one.
    pub(crate) base: Option<Slot>,
}

/// This node's copy of one blob.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Slot {
    pub place: Place,
    /// The last batch that was synced when the index began to point here. Older snapshots can't refer to the place.
    pub since_batch: u64,
    /// It failed its checksum. It keeps its place until it is replaced, as the fault may pass.
    pub damaged: bool,
    /// Other keys may be [owners](crate::owners) of the place too.
    pub is_shared: bool,
}

/// A blob, and where this node keeps it.
#[derive(Clone, Debug)]
pub struct Located {
    pub key: Key,
    pub version: Version,
    pub fingerprint: Fingerprint,
    pub(crate) slot: Slot,
}

/// About what an item takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowSize {
    /// In the index, without its key.
    pub row_bytes: u64,
    /// Of its blobs that have blocks.
    pub disk_bytes: u64,
}

impl RowSize {
    pub fn new(
        attributes: &Attributes,
        tail_bytes: usize,
        blobs: impl Iterator<Item = Fingerprint>,
        settings: &Settings,
    ) -> Self {
        let row_bytes = (size_of::<Record>() + attributes.size_bytes() + tail_bytes) as u64;
        let mut size = Self { row_bytes, disk_bytes: 0 };
        for blob in blobs {
            match settings.bytes_on_disk(blob) {
                0 => size.row_bytes += u64::from(blob.size_bytes),
                bytes => size.disk_bytes += bytes,
            }
        }
        size
    }

    pub fn of(item: &Item, settings: &Settings) -> Self {
        Self::new(&item.attributes, item.tail_bytes(), item.blobs().map(|blob| blob.fingerprint), settings)
    }

    pub fn or_larger(self, other: Self) -> Self {
        Self { row_bytes: self.row_bytes.max(other.row_bytes), disk_bytes: self.disk_bytes.max(other.disk_bytes) }
    }
}

impl Slot {
    pub fn new(place: Place, since_batch: u64) -> Self {
        Self { place, since_batch, damaged: false, is_shared: false }
    }

    pub fn needs_repair(&self) -> bool {
        self.damaged || self.place.is_nowhere()
    }

    pub fn is_at(&self, other: &Self) -> bool {
        self.since_batch == other.since_batch && self.place == other.place
    }
}

impl Located {
    /// A blob that is not on this disk.
    pub fn absent(key: &Key, blob: Blob) -> Self {
        Self::new(key, (blob, &Slot::new(Place::default(), 0)))
    }

    fn new(key: &Key, (Blob { version, fingerprint }, slot): (Blob, &Slot)) -> Self {
        Self { key: key.clone(), version, fingerprint, slot: slot.clone() }
    }

    pub fn blob(&self) -> Blob {
        Blob { version: self.version, fingerprint: self.fingerprint }
    }

    pub fn needs_repair(&self) -> bool {
        self.slot.needs_repair()
    }

    pub fn drive(&self) -> Option<crate::disk::DriveNumber> {
        self.place().extents().first()?.segment.drive()
    }

    pub fn is_on_drive(&self) -> bool {
        self.place().extents().iter().any(|extent| extent.segment.is_cold())
    }

    /// Where these of its bytes are on the disk. The fingerprint is still that of the whole.
    pub(crate) fn part(&self, bytes: &std::ops::Range<usize>) -> Self {
        let place = self.place().part(bytes.start as u32..bytes.end as u32);
        Self { slot: Slot::new(place, self.slot.since_batch), ..self.clone() }
    }

    pub(crate) fn place(&self) -> &Place {
        &self.slot.place
    }
}

impl Record {
    /// For an item whose value is empty.
    pub fn empty(item: Item) -> Self {
        assert_eq!(item.stored_bytes(), 0, "{item:?} has bytes");
        Self { item, as_of: None, own: Slot::new(Place::inline(Default::default()), 0), base: None }
    }

    /// Whether any of its blobs is absent or damaged here.
    pub fn needs_repair(&self) -> bool {
        self.slots().any(Slot::needs_repair)
    }

    /// Those that don't wait for repair.
    pub fn intact_blobs(&self) -> Vec<Blob> {
        self.blobs().filter(|(_, slot)| !slot.needs_repair()).map(|(blob, _)| blob).collect()
    }

    /// Roughly, and without the patches of its tail.
    pub(crate) fn memory_bytes(&self) -> usize {
        const TAIL_BYTES: usize = 160;
        let inline_bytes = |slot: &Slot| if let Site::Inline(bytes) = &slot.place.0 { bytes.len() } else { 0 };
        let tail_bytes = if self.item.tail.is_some() { TAIL_BYTES } else { 0 };
        size_of::<Self>()
            + tail_bytes
            + self.item.attributes.size_bytes()
            + self.slots().map(inline_bytes).sum::<usize>()
    }

    /// The blob that the item's own write stored.
    pub fn locate(&self, key: &Key) -> Located {
        Located::new(key, (self.item.blob(), &self.own))
    }

    /// In the order of [`Item::blobs`].
    pub fn locate_all(&self, key: &Key) -> impl Iterator<Item = Located> + use<> {
        self.locate_where(key, |_| true)
    }

    /// Those that wait for repair.
    pub fn locate_missing(&self, key: &Key) -> impl Iterator<Item = Located> + use<> {
        self.locate_where(key, Slot::needs_repair)
    }

    pub fn locate_version(&self, key: &Key, version: Version) -> Option<Located> {
        self.blobs().find(|(blob, _)| blob.version == version).map(|found| Located::new(key, found))
    }

    fn locate_where(&self, key: &Key, wanted: fn(&Slot) -> bool) -> impl Iterator<Item = Located> + use<> {
        let mut found = self.blobs().filter(|(_, slot)| wanted(slot)).map(|found| Located::new(key, found));
        [found.next(), found.next()].into_iter().flatten()
    }

    pub(crate) fn slots(&self) -> impl Iterator<Item = &Slot> {
        [&self.own].into_iter().chain(&self.base)
    }

    pub(crate) fn blobs(&self) -> impl Iterator<Item = (Blob, &Slot)> {
        self.item.blobs().zip(self.slots())
    }

    pub(crate) fn slot(&self, version: Version) -> Option<&Slot> {
        self.blobs().find(|(blob, _)| blob.version == version).map(|(_, slot)| slot)
    }

    /// With `new` in place of its slot that is at `old`.
    pub(crate) fn with_place(&self, old: &Slot, new: Slot) -> Self {
        let (blob, _) =
            self.blobs().find(|(_, slot)| slot.is_at(old)).unwrap_or_else(|| panic!("{self:?} lacks {old:?}"));
        self.with_slot(blob.version, new)
    }

    /// With another slot for the blob of this version.
    pub(crate) fn with_slot(&self, version: Version, slot: Slot) -> Self {
        assert!(self.slot(version).is_some(), "{:?} has no blob {version}", self.item);
        match version == self.item.blob().version {
            true => Self { item: self.item.clone(), as_of: self.as_of, own: slot, base: self.base.clone() },
            false => Self { item: self.item.clone(), as_of: self.as_of, own: self.own.clone(), base: Some(slot) },
        }
    }
}
