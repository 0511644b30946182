//! Records laid end to end across a table's pages, so that those after a damaged page can still be found.
//!
//! A page's contents are 506 bytes of the stream, and then where among those its first record starts: a `u16`, which
//! is 65,535 if none does. A record is its length as a `u32`, then its bytes. Zeros follow the last. Numbers are
//! little-endian.

use super::parity::{CONTENT_BYTES, Layout, PAGE_BYTES, PAGES_PER_BLOCK, Stripes};
use minicbor::{CborLen, Decode, Encode};
use std::ops::Range;

const STREAM_BYTES: usize = CONTENT_BYTES - 2;
const NO_START: u16 = u16::MAX;
const LENGTH_BYTES: usize = 4;

/// Where a record's bytes are in the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Handle {
    #[n(0)]
    pub offset_bytes: u32,
    #[n(1)]
    pub len_bytes: u32,
}

impl Handle {
    pub fn pages(self) -> Range<usize> {
        let start = self.offset_bytes as usize;
        start / STREAM_BYTES..(start + self.len_bytes as usize).div_ceil(STREAM_BYTES)
    }

    /// Takes the record out of its [`Handle::pages`].
    pub fn extract(self, pages: &[u8]) -> Vec<u8> {
        let (mut record, mut skip) = (Vec::with_capacity(self.len_bytes as usize), self.offset_bytes as usize);
        for page in pages.chunks(PAGE_BYTES) {
            let part = &page[std::mem::take(&mut skip) % STREAM_BYTES..STREAM_BYTES];
            record.extend_from_slice(&part[..part.len().min(self.len_bytes as usize - record.len())]);
        }
        record
    }
}

#[derive(Default)]
pub struct Stream {
    pages: Vec<u8>,
    len_bytes: usize,
}

impl Stream {
    pub fn len_bytes(&self) -> usize {
        self.len_bytes
    }

    pub fn checksum(&self) -> u64 {
        oncekv_types::checksum(&self.pages)
    }

    pub fn append(&mut self, record: &[u8]) -> Handle {
        let (start, len_bytes) = (self.len_bytes, u32::try_from(record.len()).expect("blocks are small"));
        self.extend(&len_bytes.to_le_bytes());
        let first = &mut self.pages[start / STREAM_BYTES * PAGE_BYTES..][STREAM_BYTES..CONTENT_BYTES];
        if *first == NO_START.to_le_bytes() {
            first.copy_from_slice(&((start % STREAM_BYTES) as u16).to_le_bytes());
        }
        let handle = Handle { offset_bytes: u32::try_from(self.len_bytes).expect("tables are small"), len_bytes };
        self.extend(record);
        handle
    }

    fn extend(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let used = self.len_bytes % STREAM_BYTES;
            if used == 0 {
                self.pages.resize(self.pages.len() + PAGE_BYTES, 0);
            }
            let page = self.pages.last_chunk_mut::<PAGE_BYTES>().expect("one was added");
            if used == 0 {
                page[STREAM_BYTES..CONTENT_BYTES].copy_from_slice(&NO_START.to_le_bytes());
            }
            let part = bytes.split_off(..bytes.len().min(STREAM_BYTES - used)).expect("it is no longer");
            page[used..][..part.len()].copy_from_slice(part);
            self.len_bytes += part.len();
        }
    }

    /// The bytes of a table's file.
    pub fn finish(mut self, table: u64) -> (Layout, Vec<u8>) {
        let layout = Layout {
            table,
            data_pages: (self.pages.len() / PAGE_BYTES).next_multiple_of(PAGES_PER_BLOCK),
            stripes: Stripes::Wide,
        };
        layout.protect(&mut self.pages);
        (layout, self.pages)
    }
}

/// A file's records in order, with `None` wherever some may be missing. `damaged` are page numbers, in order.
pub fn scan(layout: Layout, file: &[u8], damaged: &[usize]) -> Vec<Option<(Handle, Vec<u8>)>> {
    let is_intact = |page: &usize| damaged.binary_search(page).is_err();
    let read = |offset_bytes: usize, len_bytes: u32| {
        let handle = Handle { offset_bytes: offset_bytes as u32, len_bytes };
        let pages = Some(handle.pages()).filter(|pages| pages.end <= layout.data_pages);
        let pages = pages.filter(|pages| pages.clone().all(|page| is_intact(&page)))?;
        Some((handle, handle.extract(&file[pages.start * PAGE_BYTES..pages.end * PAGE_BYTES])))
    };
    let first_start = |page: usize| {
        let first = u16::from_le_bytes(*file[page * PAGE_BYTES + STREAM_BYTES..].first_chunk()?);
        (first != NO_START).then_some(page * STREAM_BYTES + usize::from(first))
    };
    let (mut records, mut next) = (Vec::new(), Some(0));
    while let Some(at) = next {
        let len_bytes = read(at, LENGTH_BYTES as u32).and_then(|(_, bytes)| bytes.try_into().ok());
        let record = len_bytes.and_then(|len_bytes| read(at + LENGTH_BYTES, u32::from_le_bytes(len_bytes)));
        next = match &record {
            Some((_, bytes)) if bytes.is_empty() => break,
            Some((handle, _)) => Some((handle.offset_bytes + handle.len_bytes) as usize),
            None => (at / STREAM_BYTES + 1..layout.data_pages).filter(is_intact).find_map(first_start),
        };
        records.push(record);
    }
    records
}
