//! A table's file is pages, each with its own checksum, followed by Reed-Solomon parity pages.
//!
//! | Bytes of a page | |
//! |---|---|
//! | 0 to 507 | Its contents |
//! | 508 to 511 | The low half of their XXH3-64, seeded with the table's number and the page's |
//!
//! Pages are dealt in turn to as many stripes as it takes, so a stretch of damage is shared among them all. A stripe
//! can lose as many pages as it has of parity: one for every 32, and at least 24, or 16 with narrow [`Stripes`].

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PAGE_BYTES: usize = 512;
pub const CONTENT_BYTES: usize = PAGE_BYTES - 4;
/// Data and parity each come in multiples of this, which makes whole 4 KiB blocks.
pub const PAGES_PER_BLOCK: usize = 8;

const PAGES_PER_PARITY: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stripes {
    /// Of 2 MiB. Scattered damage may strike one harder than the others.
    Narrow,
    /// Since format 4. One has all of a table, so it doesn't matter which pages are lost.
    Wide,
}

impl Stripes {
    fn most_pages(self) -> usize {
        match self {
            Self::Narrow => 4096,
            // 28 MiB. The code allows little more.
            Self::Wide => 57_344,
        }
    }

    fn least_parity_pages(self) -> usize {
        match self {
            // Any two sectors of 4 KiB.
            Self::Narrow => 16,
            // Or any 8 KiB in a row.
            Self::Wide => 24,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Layout {
    pub table: u64,
    pub data_pages: usize,
    pub stripes: Stripes,
}

impl Layout {
    /// The layouts that a file of this length may have. If it has been cut short, there is one in which all is data.
    pub fn of_file(table: u64, len_bytes: u64) -> Vec<Self> {
        let exact = |stripes| {
            let layouts = (1..).map(|blocks| Self { table, data_pages: blocks * PAGES_PER_BLOCK, stripes });
            let mut short = layouts.take_while(|layout| (layout.data_pages * PAGE_BYTES) as u64 <= len_bytes);
            short.find(|layout| layout.len_bytes() as u64 == len_bytes)
        };
        let data_pages = (len_bytes as usize / PAGE_BYTES).next_multiple_of(PAGES_PER_BLOCK);
        let layouts = Vec::from_iter([Stripes::Narrow, Stripes::Wide].into_iter().filter_map(exact));
        if layouts.is_empty() { vec![Self { table, data_pages, stripes: Stripes::Narrow }] } else { layouts }
    }

    fn stripes(&self) -> usize {
        self.data_pages.div_ceil(self.stripes.most_pages()).max(1)
    }

    fn parity_per_stripe(&self) -> usize {
        let pages = self.data_pages.div_ceil(self.stripes() * PAGES_PER_PARITY);
        pages.max(self.stripes.least_parity_pages()).next_multiple_of(PAGES_PER_BLOCK)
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
        let place = match self.stripes {
            _ if number < self.data_pages => number,
            Stripes::Narrow => !(number + self.data_pages),
            Stripes::Wide => !(number + self.data_pages + (1 << 30)),
        };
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

    fn table(data_pages: usize, stripes: Stripes) -> (Layout, Vec<u8>) {
        let (layout, mut whole) = (Layout { table: 7, data_pages, stripes }, vec![0; data_pages * PAGE_BYTES]);
        StdRng::seed_from_u64(1).fill_bytes(&mut whole);
        layout.protect(&mut whole);
        (layout, whole)
    }

    #[test]
    fn wide_stripes_restore_any_three_percent_of_the_pages_and_any_8_kib() {
        for data_pages in [344, 9000, 34_000] {
            let (layout, whole) = table(data_pages, Stripes::Wide);
            let mut file = whole.clone();
            match data_pages {
                344 => file[100..][..8 << 10].fill(0),
                _ => file.chunks_mut(PAGE_BYTES).step_by(27).take(layout.pages() * 3 / 100).for_each(|it| it.fill(0)),
            }
            let damaged = layout.damaged(&file);
            layout.restore(&mut file, &damaged);
            assert!(file == whole, "{data_pages} pages");
        }
    }

    #[test]
    fn wide_stripes_keep_their_bytes() {
        let (layout, mut file) = (Layout { table: 7, data_pages: 5000, stripes: Stripes::Wide }, Vec::new());
        file.extend((0..5000 * PAGE_BYTES).map(|at| (at % 251) as u8));
        layout.protect(&mut file);
        insta::assert_snapshot!(format!("{} pages, {:x}", layout.pages(), oncekv_types::checksum(&file)));
    }

    #[test]
    fn a_stretch_as_long_as_the_parity_is_restored_wherever_it_lies() {
        for (data_pages, stripes) in itertools::iproduct!([8, 520, 9000], [Stripes::Narrow, Stripes::Wide]) {
            let (layout, whole) = table(data_pages, stripes);
            let passes = |layout: &Layout| layout.damaged(&whole).is_empty();
            let found = Layout::of_file(7, whole.len() as u64).into_iter().filter(passes);
            assert_eq!(Vec::from_iter(found.map(|it| (it.data_pages, it.stripes))), [(data_pages, stripes)]);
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
