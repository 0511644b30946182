//! Entries in key order: the unit that a table compresses, reads and caches.
//!
//! As a record, a block is its [`Kind`], its length as a `u32`, and its entries compressed as one LZ4 block. An entry
//! is its key's length as a `u16`, its value's length plus one as a `u32` (zero for a tombstone), its key and its
//! value. Numbers are little-endian.

use bytes::Bytes;

const HEADER_BYTES: usize = 6;

/// A key, and its value or else a tombstone.
pub type Entry = (Bytes, Option<Bytes>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Data = 0,
    Partition = 1,
    Root = 2,
}

#[derive(Default)]
pub struct BlockWriter(Vec<u8>);

impl BlockWriter {
    pub fn len_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.0.extend(u16::try_from(key.len()).expect("keys are short").to_le_bytes());
        self.0.extend(u32::try_from(value.map_or(0, |value| value.len() + 1)).expect("values are small").to_le_bytes());
        self.0.extend_from_slice(key);
        self.0.extend_from_slice(value.unwrap_or_default());
    }

    /// Returns the record, and starts the next block.
    pub fn finish(&mut self, kind: Kind) -> Vec<u8> {
        let record = [&[kind as u8][..], &lz4_flex::block::compress_prepend_size(&self.0)].concat();
        self.0.clear();
        record
    }
}

pub struct Block {
    bytes: Bytes,
    starts: Box<[u32]>,
}

impl Block {
    /// `None` unless the record is a block of this kind.
    pub fn decode(record: &[u8], kind: Kind) -> Option<Self> {
        let bytes = lz4_flex::block::decompress_size_prepended(record.strip_prefix(&[kind as u8])?).ok()?;
        let (mut starts, mut at) = (Vec::with_capacity(bytes.len() / 32), 0);
        while at < bytes.len() {
            starts.push(at as u32);
            let (key_bytes, value_bytes) = lengths(bytes[at..].first_chunk()?);
            at += HEADER_BYTES + key_bytes + value_bytes.unwrap_or(0);
        }
        (at == bytes.len()).then(|| Self { bytes: bytes.into(), starts: starts.into() })
    }

    /// A copy with only its first entry.
    pub fn first_alone(&self) -> Self {
        let end = self.starts.get(1).map_or(self.bytes.len(), |&second| second as usize);
        Self {
            bytes: Bytes::copy_from_slice(&self.bytes[..end]),
            starts: self.starts.iter().copied().take(1).collect(),
        }
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + size_of_val(&*self.starts)
    }

    fn starting_at(&self, start: u32) -> (&[u8], Option<&[u8]>) {
        let (header, rest) = self.bytes[start as usize..].split_first_chunk().expect("it was checked");
        let (key_bytes, value_bytes) = lengths(header);
        (&rest[..key_bytes], value_bytes.map(|value_bytes| &rest[key_bytes..][..value_bytes]))
    }

    pub fn get(&self, at: usize) -> Option<(&[u8], Option<&[u8]>)> {
        self.starts.get(at).map(|&start| self.starting_at(start))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Where in its bytes an entry's key is.
    pub fn key_at(&self, at: usize) -> Option<std::ops::Range<usize>> {
        let start = *self.starts.get(at)? as usize;
        let (key_bytes, _) = lengths(self.bytes[start..].first_chunk().expect("it was checked"));
        Some(start + HEADER_BYTES..start + HEADER_BYTES + key_bytes)
    }

    /// Shares the block's memory.
    pub fn entry(&self, at: usize) -> Entry {
        let (key, value) = self.starting_at(self.starts[at]);
        (self.bytes.slice_ref(key), value.map(|value| self.bytes.slice_ref(value)))
    }

    /// Where the first entry at or after the key is.
    pub fn seek(&self, key: &[u8]) -> usize {
        self.starts.partition_point(|&start| self.starting_at(start).0 < key)
    }
}

fn lengths(&[a, b, c, d, e, f]: &[u8; HEADER_BYTES]) -> (usize, Option<usize>) {
    (u16::from_le_bytes([a, b]).into(), (u32::from_le_bytes([c, d, e, f]) as usize).checked_sub(1))
}
