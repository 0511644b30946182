//! Lays a table out in memory. Its records are, in order:
//!
//! | Blocks | First entry, with an empty key | Other entries |
//! |---|---|---|
//! | Data | | The table's own |
//! | Partitions | The filter of its data blocks' keys | For each data block: a key that none of its own exceed, and its [`Child`] |
//! | The root | The [`Summary`] | The same for each partition |

use super::{
    block::{BlockWriter, Kind},
    filter::{self, KeyHash},
    parity::Layout,
    records::{Handle, Stream},
};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_storage::disk::stamp_of;
use oncekv_types::{Stamp, format};
use std::mem;

const DATA_BLOCK_BYTES: usize = 4 << 10;
/// A partition ends at either of these. Roots stay in memory, and take one entry for each.
const PARTITION_KEYS: usize = 2048;
const PARTITION_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default, Encode, Decode, CborLen)]
pub struct Summary {
    #[cbor(n(0), with = "format::bytes")]
    pub first: Bytes,
    #[cbor(n(1), with = "format::bytes")]
    pub last: Bytes,
    #[n(2)]
    pub entries: u64,
    #[n(3)]
    pub tombstones: u64,
    /// Of all before the root. It tells this table from another with the same number.
    #[n(4)]
    pub checksum: u64,
}

/// How the root names a partition, and a partition a data block.
#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
pub struct Child {
    #[n(0)]
    offset_bytes: u32,
    #[n(1)]
    len_bytes: u32,
    /// The greatest of its rows' stamps, by which a search for changes passes over it. Before format 5 no row had one.
    #[cbor(n(2), default, skip_if = "format::is_default")]
    pub stamp: Stamp,
}

impl Child {
    pub fn new(Handle { offset_bytes, len_bytes }: Handle, stamp: Stamp) -> Self {
        Self { offset_bytes, len_bytes, stamp }
    }

    pub fn handle(self) -> Handle {
        Handle { offset_bytes: self.offset_bytes, len_bytes: self.len_bytes }
    }
}

pub struct Written {
    pub layout: Layout,
    pub bytes: Vec<u8>,
    pub root: Handle,
    pub checksum: u64,
}

#[derive(Default)]
pub struct TableWriter {
    stream: Stream,
    block: BlockWriter,
    /// The greatest in that block.
    stamp: Stamp,
    last: Vec<u8>,
    summary: Summary,
    /// Of the partition that is being filled.
    hashes: Vec<KeyHash>,
    blocks: Vec<(Vec<u8>, Child)>,
    bound_bytes: usize,
    /// Each one's bound, record and greatest stamp.
    partitions: Vec<(Vec<u8>, Vec<u8>, Stamp)>,
}

impl TableWriter {
    pub fn is_empty(&self) -> bool {
        self.summary.entries == 0
    }

    pub fn len_bytes(&self) -> usize {
        self.stream.len_bytes()
    }

    /// Keys come in rising order.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        assert!(*key > *self.last, "{key:?} is empty or out of order");
        if self.is_empty() {
            self.summary.first = Bytes::copy_from_slice(key);
        }
        if self.block.len_bytes() >= DATA_BLOCK_BYTES {
            self.end_block(between(&self.last, key).to_vec());
            if self.hashes.len() >= PARTITION_KEYS || self.bound_bytes >= PARTITION_BYTES {
                self.end_partition();
            }
        }
        self.block.push(key, value);
        self.stamp = self.stamp.max(value.map_or(Stamp(0), |row| stamp_of(key, row)));
        self.hashes.push(KeyHash::of(key));
        key.clone_into(&mut self.last);
        self.summary.entries += 1;
        self.summary.tombstones += u64::from(value.is_none());
    }

    fn end_block(&mut self, bound: Vec<u8>) {
        self.bound_bytes += bound.len();
        let handle = self.stream.append(&self.block.finish(Kind::Data));
        self.blocks.push((bound, Child::new(handle, mem::take(&mut self.stamp))));
    }

    fn end_partition(&mut self) {
        let record = directory(Kind::Partition, &filter::build(&self.hashes), &self.blocks);
        let stamp = self.blocks.iter().map(|(_, block)| block.stamp).fold(Stamp(0), Stamp::max);
        self.partitions.push((self.blocks.pop().expect("it has a block").0, record, stamp));
        self.hashes.clear();
        self.blocks.clear();
        self.bound_bytes = 0;
    }

    pub fn finish(mut self, table: u64) -> Written {
        assert!(!self.is_empty(), "a table has an entry");
        self.end_block(self.last.clone());
        self.end_partition();
        let partitions = mem::take(&mut self.partitions).into_iter();
        let partitions: Vec<_> =
            partitions.map(|(bound, record, stamp)| (bound, Child::new(self.stream.append(&record), stamp))).collect();
        let summary = Summary { last: self.last.into(), checksum: self.stream.checksum(), ..self.summary };
        let root = self.stream.append(&directory(Kind::Root, &format::encode(&summary), &partitions));
        let (layout, bytes) = self.stream.finish(table);
        Written { layout, bytes, root, checksum: summary.checksum }
    }
}

fn directory(kind: Kind, head: &[u8], children: &[(Vec<u8>, Child)]) -> Vec<u8> {
    let mut block = BlockWriter::default();
    block.push(&[], Some(head));
    children.iter().for_each(|(bound, child)| block.push(bound, Some(&format::encode(child))));
    block.finish(kind)
}

/// A short key that is at least `low`, and below `high`.
fn between<'a>(low: &'a [u8], high: &'a [u8]) -> &'a [u8] {
    let shared = low.iter().zip(high).take_while(|(low, high)| low == high).count();
    if shared + 1 < high.len() { &high[..=shared] } else { low }
}
