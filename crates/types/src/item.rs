//! Values, and what is known about them.

use crate::{Attributes, BlobHash, Stamped, Tail, Version, format};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::{fmt, sync::Arc};

pub const MAX_VALUE_BYTES: usize = 16 << 20;

/// CRC-64/NVME.
pub fn checksum(bytes: &[u8]) -> u64 {
    wide_checksum(0, bytes).unwrap_or_else(|| crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes))
}

#[cfg(target_arch = "x86_64")]
fn wide_checksum(earlier: u64, bytes: &[u8]) -> Option<u64> {
    crate::wide_crc::shorten(!earlier, bytes).map(|(folded, rest)| checksum_from(0, &[&folded, rest]))
}

#[cfg(not(target_arch = "x86_64"))]
fn wide_checksum(_: u64, _: &[u8]) -> Option<u64> {
    None
}

fn checksum_from(state: u64, parts: &[&[u8]]) -> u64 {
    let mut digest = crc_fast::Digest::new_with_init_state(crc_fast::CrcAlgorithm::Crc64Nvme, state);
    parts.iter().for_each(|part| digest.update(part));
    digest.finalize()
}

/// XXH3, for long inputs: it uses the widest vectors that the processor has. Unlike a [`checksum`], it is not linear.
pub fn hash_bytes(seed: u64, bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(seed, bytes)
}

/// The [`checksum`] of earlier bytes, which had this one, and then these. That of no bytes is 0.
pub fn checksum_after(earlier: u64, bytes: &[u8]) -> u64 {
    // This CRC ends by inverting its state.
    wide_checksum(earlier, bytes).unwrap_or_else(|| checksum_from(!earlier, &[bytes]))
}

/// A value's length and checksum, taken where it entered the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Fingerprint {
    #[n(0)]
    pub size_bytes: u32,
    #[n(1)]
    pub checksum: u64,
}

impl Fingerprint {
    /// That of the same bytes, and then these.
    pub fn after_append(self, added: &[u8]) -> Self {
        Self { size_bytes: self.size_bytes + added.len() as u32, checksum: checksum_after(self.checksum, added) }
    }
}

/// A value's bytes, and their fingerprint.
///
/// Only the fingerprint is serialised. The bytes travel after the message that names them, so that they are never
/// copied into it; the receiver puts them back with [`Value::checked`].
#[derive(Clone, Default, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Value {
    #[n(0)]
    fingerprint: Fingerprint,
    #[serde(skip)]
    #[cbor(skip)]
    bytes: Bytes,
    /// If it has been taken already.
    #[serde(skip)]
    #[cbor(skip)]
    digest: Option<std::num::NonZeroU64>,
    /// If it arrived so.
    #[serde(skip)]
    #[cbor(skip)]
    compressed: Option<Arc<Value>>,
    #[serde(skip)]
    #[cbor(skip)]
    hash: Option<BlobHash>,
    #[serde(skip)]
    #[cbor(skip)]
    looks_compressible: Option<bool>,
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        (self.fingerprint, &self.bytes) == (other.fingerprint, &other.bytes)
    }
}

impl Value {
    pub fn new(bytes: Bytes) -> Self {
        let size_bytes = bytes.len().try_into().expect("callers refuse values over the limit");
        Self::with_fingerprint(Fingerprint { size_bytes, checksum: checksum(&bytes) }, bytes)
    }

    pub(crate) fn with_fingerprint(fingerprint: Fingerprint, bytes: Bytes) -> Self {
        Self { fingerprint, bytes, digest: None, compressed: None, hash: None, looks_compressible: None }
    }

    /// `None` unless these are the bytes that the fingerprint was taken of.
    pub fn checked(bytes: Bytes, fingerprint: Fingerprint) -> Option<Self> {
        Some(Self::new(bytes)).filter(|value| value.fingerprint == fingerprint)
    }

    /// In memory of its own, so that it keeps no larger buffer alive.
    pub fn copied(&self) -> Self {
        Self { bytes: Bytes::copy_from_slice(&self.bytes), compressed: None, ..*self }
    }

    /// See [`Change::digest`](crate::Change::digest).
    pub fn digest(&self) -> u64 {
        self.digest.map_or_else(|| hash_bytes(0, &self.bytes), u64::from)
    }

    /// For the thread that has the bytes in its cache, to spare another reading them.
    pub fn take_digest(&mut self) {
        self.digest = self.digest().try_into().ok();
    }

    /// What a sample has shown, if a thread that had the bytes in its cache has taken one.
    pub fn sampled(&self) -> Option<bool> {
        self.looks_compressible
    }

    pub fn set_sampled(&mut self, looks_compressible: bool) {
        self.looks_compressible = Some(looks_compressible);
    }

    /// `blob` must have been decoded, and have given these bytes. It may then be stored with no further check.
    pub fn with_compressed(self, blob: Value) -> Self {
        Self { compressed: Some(blob.into()), ..self }
    }

    pub fn compressed(&self) -> Option<&Value> {
        self.compressed.as_deref()
    }

    /// If the node that it first reached has taken one.
    pub fn hash(&self) -> Option<BlobHash> {
        self.hash
    }

    /// It must be that of these bytes. A restart may drop a batch whose blob has another.
    pub fn set_hash(&mut self, hash: Option<BlobHash>) {
        self.hash = hash;
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn size_bytes(&self) -> u64 {
        self.fingerprint.size_bytes.into()
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "<{} bytes, {:x}>", self.fingerprint.size_bytes, self.fingerprint.checksum)
    }
}

/// What every replica knows about a key's current value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Item {
    #[n(0)]
    pub version: Version,
    /// The value's size, and unless there is a [`Tail`], its checksum.
    #[n(1)]
    pub fingerprint: Fingerprint,
    /// As its entry [dated](Item::begin) the write, unless that gave a time. It orders nothing.
    #[n(2)]
    pub modified_unix_ms: u64,
    #[n(3)]
    pub attributes: Attributes,
    #[serde(skip)]
    #[cbor(n(4), skip_if = "Form::is_default", decode_with = "format::strict")]
    pub form: Form,
    /// What is yet to be done to the value that the form gives.
    #[serde(skip)]
    #[n(5)]
    pub tail: Option<Box<Tail>>,
    /// `None` if it was written before format 5.
    #[serde(skip)]
    #[n(6)]
    pub stamped: Option<Stamped>,
    /// Format 5.
    #[serde(skip)]
    #[n(7)]
    pub versioning: Option<Box<crate::VersionInfo>>,
}

/// The derived one would count a plain form that later fields follow as a null, though it is written in full.
impl<C> CborLen<C> for Item {
    fn cbor_len(&self, context: &mut C) -> usize {
        let Self { version, fingerprint, modified_unix_ms, attributes, form, tail, stamped, versioning } = self;
        let first_bytes = (version, fingerprint, modified_unix_ms, attributes).cbor_len(context);
        let later_bytes =
            [form.cbor_len(context), tail.cbor_len(context), stamped.cbor_len(context), versioning.cbor_len(context)];
        let last = [!form.is_default(), tail.is_some(), stamped.is_some(), versioning.is_some()]
            .iter()
            .rposition(|&is_set| is_set);
        first_bytes + last.map_or(0, |last| later_bytes[..=last].iter().sum())
    }
}

/// How a value is kept on disks and sent between nodes. It is the same on every replica, and clients never see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Form {
    #[default]
    #[n(0)]
    Plain,
    #[n(1)]
    Compressed {
        #[n(0)]
        stored: Fingerprint,
    },
    /// Its difference from an earlier value of its key, which is kept with it.
    #[n(2)]
    Delta {
        #[n(0)]
        stored: Fingerprint,
        #[n(1)]
        base: Base,
        /// What this and the earlier deltas from that base have taken. It decides when a new base is due.
        #[n(2)]
        spent_bytes: u32,
        /// Format 3. If its base had one.
        #[n(3)]
        sketch: Option<Sketch>,
    },
    /// It was a delta, and has been stored again whole so that its base could go. That gave its blob a name of its own.
    #[n(3)]
    Rewritten {
        #[n(0)]
        blob: Blob,
        #[n(1)]
        compressed: bool,
    },
    /// Format 3. As plain, for a value that is long enough to be worth a delta.
    #[n(4)]
    Sketched {
        #[n(0)]
        sketch: Sketch,
    },
}

/// Kept for a value that doesn't compress, so that an overwrite which resembles it is found out without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Sketch {
    /// Only a hint: no value depends on them.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub marks: [u8; 16],
    /// How many deltas have been made from the value's base, its own included.
    #[n(1)]
    pub deltas: u16,
}

impl Form {
    /// That of the blob, unless it is the value's own.
    pub fn stored(self) -> Option<Fingerprint> {
        match self {
            Self::Plain | Self::Sketched { .. } => None,
            Self::Compressed { stored } | Self::Delta { stored, .. } => Some(stored),
            Self::Rewritten { blob, .. } => Some(blob.fingerprint),
        }
    }

    pub fn sketch(self) -> Option<Sketch> {
        match self {
            Self::Sketched { sketch } => Some(sketch),
            Self::Delta { sketch, .. } => sketch,
            Self::Plain | Self::Compressed { .. } | Self::Rewritten { .. } => None,
        }
    }

    /// Whether its blob is the value as it came, with or without a sketch.
    pub fn is_plain(&self) -> bool {
        self.stored().is_none()
    }

    /// Records leave this one out.
    pub fn is_default(&self) -> bool {
        *self == Self::Plain
    }
}

/// The value that a delta starts from. It is never a delta itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Base {
    #[n(0)]
    pub blob: Blob,
    /// Its length once it is decompressed. `None` if it is stored plain.
    #[n(1)]
    pub expanded_bytes: Option<u32>,
}

/// Stored bytes, named by the write that brought them. Storage, replication and repair deal only in these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Blob {
    #[n(0)]
    pub version: Version,
    #[n(1)]
    pub fingerprint: Fingerprint,
}

impl Item {
    /// The stamp of an encoded item, for a small part of what decoding it would cost.
    pub fn decode_stamp(decoder: &mut minicbor::Decoder) -> Result<crate::Stamp, minicbor::decode::Error> {
        const ATTRIBUTES_FIELD: u64 = 3;
        const STAMPED_FIELD: u64 = 6;
        if decoder.array()? <= Some(STAMPED_FIELD) {
            return Ok(crate::Stamp(0));
        }
        (0..STAMPED_FIELD)
            .try_for_each(|field| if field == ATTRIBUTES_FIELD { Attributes::skip(decoder) } else { decoder.skip() })?;
        Ok(decoder.decode::<Option<Stamped>>()?.unwrap_or_default().stamp)
    }

    /// That of the value which the form and the blobs give. Unless it has a tail or has been moved, that is the item's own.
    pub fn formed_version(&self) -> Version {
        self.tail.as_ref().map(|tail| tail.version).or_else(|| self.stamped?.origin).unwrap_or(self.version)
    }

    pub fn formed_fingerprint(&self) -> Fingerprint {
        self.tail.as_ref().map_or(self.fingerprint, |tail| tail.fingerprint)
    }

    /// Whether its one blob is its value.
    pub fn is_plain(&self) -> bool {
        self.form.is_plain() && self.tail.is_none()
    }

    /// Whether it is stored with the help of an earlier value, of which its owner may have removed parts.
    pub fn keeps_earlier(&self) -> bool {
        matches!(self.form, Form::Delta { .. }) || self.tail.is_some()
    }

    /// Whether that earlier value was another key's, from which a batch has moved or copied the item.
    pub fn has_moved_base(&self) -> bool {
        self.keeps_earlier() && self.stamped.is_some_and(|stamped| stamped.has_moved_base)
    }

    /// For an item that has been stamped.
    pub fn set_has_moved_base(&mut self, has_moved: bool) {
        let has_moved_base = has_moved && self.keeps_earlier();
        self.stamped.iter_mut().for_each(|stamped| stamped.has_moved_base = has_moved_base);
    }

    /// What the write of its formed version stored, or the rewrite that has replaced that.
    pub fn blob(&self) -> Blob {
        if let Form::Rewritten { blob, .. } = self.form {
            return blob;
        }
        Blob { version: self.formed_version(), fingerprint: self.form.stored().unwrap_or(self.formed_fingerprint()) }
    }

    /// All that it takes to rebuild the value: its own blob, and then a delta's base.
    pub fn blobs(&self) -> impl Iterator<Item = Blob> + use<> {
        let base = if let Form::Delta { base, .. } = self.form { Some(base.blob) } else { None };
        [self.blob()].into_iter().chain(base)
    }

    /// The blob that the key's next delta would start from: a delta's base, or else its own.
    pub fn base_version(&self) -> Version {
        if let Form::Delta { base, .. } = self.form { base.blob.version } else { self.blob().version }
    }

    pub fn stored_bytes(&self) -> u64 {
        self.blobs().map(|blob| u64::from(blob.fingerprint.size_bytes)).sum::<u64>() + self.tail_bytes() as u64
    }

    pub fn size_bytes(&self) -> u64 {
        self.fingerprint.size_bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_have_the_hash_that_earlier_releases_stored() {
        let bytes = Vec::from_iter((0..70_000u32).map(|number| (number % 251) as u8));
        for (len, seed) in (0..2200).chain([70_000]).flat_map(|len| [(len, 0), (len, u64::MAX - 7)]) {
            assert_eq!(hash_bytes(seed, &bytes[..len]), xxhash_rust::xxh3::xxh3_64_with_seed(&bytes[..len], seed));
        }
    }
}
