//! Values, and what is known about them.

use crate::Version;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};

pub const MAX_VALUE_BYTES: usize = 16 << 20;

/// The most that one item's attribute names and texts may add up to.
pub const MAX_ATTRIBUTE_BYTES: usize = 8 << 10;

/// CRC-64/NVME.
pub fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

/// A value's length and checksum, taken where it entered the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub size_bytes: u32,
    pub checksum: u64,
}

/// A value's bytes, and their fingerprint.
///
/// Only the fingerprint is serialised. The bytes travel after the message that names them, so that they are never
/// copied into it; the receiver puts them back with [`Value::checked`].
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    fingerprint: Fingerprint,
    #[serde(skip)]
    bytes: Bytes,
}

impl Value {
    pub fn new(bytes: Bytes) -> Self {
        let size_bytes = bytes.len().try_into().expect("callers refuse values over the limit");
        Self { fingerprint: Fingerprint { size_bytes, checksum: checksum(&bytes) }, bytes }
    }

    /// `None` unless these are the bytes that the fingerprint was taken of.
    pub fn checked(bytes: Bytes, fingerprint: Fingerprint) -> Option<Self> {
        Some(Self::new(bytes)).filter(|value| value.fingerprint == fingerprint)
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

/// Named texts stored with a value, such as `content-type`. The store doesn't interpret them.
pub type Attributes = BTreeMap<String, String>;

/// What every replica knows about a key's current value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub version: Version,
    pub fingerprint: Fingerprint,
    /// By the clock of the leader that took the write. Nothing depends on it but `Last-Modified`.
    pub modified_unix_ms: u64,
    pub attributes: Attributes,
}

impl Item {
    pub fn size_bytes(&self) -> u64 {
        self.fingerprint.size_bytes.into()
    }
}
