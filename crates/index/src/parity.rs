//! A table's file is pages, each with its own checksum, followed by Reed-Solomon parity pages.
//!
//! | Bytes of a page | |
//! |---|---|
//! | 0 to 507 | Its contents |
//! | 508 to 511 | The low half of their XXH3-64, seeded with the table's number and the page's |
//!
//! Pages are dealt in turn to as many stripes as it takes, so a stretch of damage is shared among them all. A stripe
//! can lose as many pages as it has of parity: one for every 32, and at least 16.

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PAGE_BYTES: usize = 512;
pub const CONTENT_BYTES: usize = PAGE_BYTES - 4;
/// Data and parity each come in multiples of this, which makes whole 4 KiB blocks.
pub const PAGES_PER_BLOCK: usize = 8;

const MAX_STRIPE_PAGES: usize = 4096;
const PAGES_PER_PARITY: usize = 32;
/// Any two sectors of 4 KiB.
const LEAST_PARITY_PAGES: usize = 16;

#[derive(Clone, Copy)]
pub struct Layout {
    pub table: u64,
    pub data_pages: usize,
}

impl Layout {
    /// The layout that a file of this length has, if it hasn't been cut short.
    pub fn of_file(table: u64, len_bytes: u64) -> Self {
        let layouts = (1..).map(|blocks| Self { table, data_pages: blocks * PAGES_PER_BLOCK });
        let exact = layouts.take_while(|layout| (layout.data_pages * PAGE_BYTES) as u64 <= len_bytes);
        let all_data = Self { table, data_pages: (len_bytes as usize / PAGE_BYTES).next_multiple_of(PAGES_PER_BLOCK) };
        exact.into_iter().find(|layout| layout.len_bytes() as u64 == len_bytes).unwrap_or(all_data)
    }

    fn stripes(&self) -> usize {
        self.data_pages.div_ceil(MAX_STRIPE_PAGES).max(1)
    }

    fn parity_per_stripe(&self) -> usize {
        let pages = self.data_pages.div_ceil(self.stripes() * PAGES_PER_PARITY);
        pages.max(LEAST_PARITY_PAGES).next_multiple_of(PAGES_PER_BLOCK)
    }

    pub fn pages(&self) -> usize {
        self.data_pages + self.stripes() * self.parity_per_stripe()
    }

    pub fn len_bytes(&self) -> usize {
        self.pages() * PAGE_BYTES
    }

    /// The numbers of a stripe's data pages, and of its parity pages.
    fn stripe(&self, stripe: usize) -> [Vec<usize>; 2] {
        [stripe..self.data_pages, self.data_pages + stripe..self.pages()]
            .map(|pages| pages.step_by(self.stripes()).collect())
    }

    fn checksum(&self, number: usize, page: &[u8]) -> [u8; 4] {
        // A parity page passes only under the layout that it was made for.
        let place = if number < self.data_pages { number } else { !(number + self.data_pages) };
        let seed = self.table.rotate_left(32) ^ place as u64;
        (xxh3_64_with_seed(&page[..CONTENT_BYTES], seed) as u32).to_le_bytes()
    }

    pub fn is_intact(&self, number: usize, page: &[u8]) -> bool {
        page[CONTENT_BYTES..] == self.checksum(number, page)
    }

    fn set(&self, file: &mut [u8], number: usize, contents: &[u8]) {
        let page = &mut file[number * PAGE_BYTES..][..PAGE_BYTES];
        page[..CONTENT_BYTES].copy_from_slice(contents);
        page[CONTENT_BYTES..].copy_from_slice(&self.checksum(number, contents));
    }

    /// Makes a whole file of data pages that lack their checksums.
    pub fn protect(&self, file: &mut Vec<u8>) {
        file.resize(self.len_bytes(), 0);
        for (number, page) in file.chunks_mut(PAGE_BYTES).take(self.data_pages).enumerate() {
            let checksum = self.checksum(number, page);
            page[CONTENT_BYTES..].copy_from_slice(&checksum);
        }
        (0..self.stripes()).for_each(|stripe| self.encode(file, stripe).expect("the shards are all alike"));
    }

    fn encode(&self, file: &mut [u8], stripe: usize) -> Result<(), reed_solomon_simd::Error> {
        let [data, parity] = self.stripe(stripe);
        let mut encoder = ReedSolomonEncoder::new(data.len(), parity.len(), CONTENT_BYTES)?;
        data.iter().try_for_each(|&number| encoder.add_original_shard(contents(file, number)))?;
        encoder.encode()?.recovery_iter().zip(parity).for_each(|(shard, number)| self.set(file, number, shard));
        Ok(())
    }

    /// The pages of a whole file that fail their checksums, in order.
    pub fn damaged(&self, file: &[u8]) -> Vec<usize> {
        let pages = file.chunks(PAGE_BYTES).enumerate();
        pages.filter(|&(number, page)| !self.is_intact(number, page)).map(|(number, _)| number).collect()
    }

    /// Restores every stripe that has enough pages left.
    pub fn restore(&self, file: &mut [u8], damaged: &[usize]) {
        let is_intact = |&(_, number): &(usize, &usize)| damaged.binary_search(number).is_err();
        let mut restore = |stripe| {
            let [data, parity] = self.stripe(stripe);
            let lost = data.iter().chain(&parity).enumerate().filter(|page| !is_intact(page)).count();
            if lost == 0 || lost > parity.len() {
                return Ok(());
            }
            let mut decoder = ReedSolomonDecoder::new(data.len(), parity.len(), CONTENT_BYTES)?;
            for (at, &number) in data.iter().enumerate().filter(is_intact) {
                decoder.add_original_shard(at, contents(file, number))?;
            }
            for (at, &number) in parity.iter().enumerate().filter(is_intact) {
                decoder.add_recovery_shard(at, contents(file, number))?;
            }
            decoder.decode()?.restored_original_iter().for_each(|(at, shard)| self.set(file, data[at], shard));
            self.encode(file, stripe)
        };
        (0..self.stripes()).for_each(|stripe| restore(stripe).expect("the shards are enough, and all alike"));
    }
}

fn contents(file: &[u8], number: usize) -> &[u8] {
    &file[number * PAGE_BYTES..][..CONTENT_BYTES]
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn a_stretch_as_long_as_the_parity_is_restored_wherever_it_lies() {
        for data_pages in [8, 520, 9000] {
            let (layout, mut whole) = (Layout { table: 7, data_pages }, vec![0; data_pages * PAGE_BYTES]);
            StdRng::seed_from_u64(1).fill_bytes(&mut whole);
            layout.protect(&mut whole);
            assert_eq!(Layout::of_file(7, whole.len() as u64).data_pages, data_pages);
            let parity = layout.pages() - data_pages;
            for first in [0, 3, data_pages / 2, data_pages] {
                let mut file = whole.clone();
                file[first * PAGE_BYTES..][..parity * PAGE_BYTES].fill(0);
                let damaged = layout.damaged(&file);
                assert_eq!(damaged.len(), parity);
                layout.restore(&mut file, &damaged);
                assert!(file == whole, "{data_pages} pages, damaged from {first}");
            }
        }
    }
}
