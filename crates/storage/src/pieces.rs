//! Cuts a long write into pieces that go to the disk one after another, so that the log's batches get in between.

use crate::disk::{BLOCK_BYTES, Region, Run};
use std::collections::VecDeque;

/// Each has `piece_bytes`, rounded up to whole blocks, but for the last.
pub fn cut(runs: Vec<Run>, piece_bytes: u64) -> VecDeque<Vec<Run>> {
    let (mut pieces, mut room_bytes) = (VecDeque::<Vec<Run>>::new(), 0);
    for Run { region, parts } in runs {
        let mut from = 0;
        while from < region.len_bytes {
            if room_bytes == 0 {
                pieces.push_back(Vec::new());
                room_bytes = piece_bytes;
            }
            let to = region.len_bytes.min(from + room_bytes.next_multiple_of(BLOCK_BYTES));
            let within = parts.iter().filter_map(|(at, part)| {
                let (start, end) = ((from as usize).max(*at), (to as usize).min(at + part.len()));
                (start < end).then(|| (start - from as usize, part.slice(start - at..end - at)))
            });
            let region = Region { offset_bytes: region.offset_bytes + from, len_bytes: to - from, ..region };
            pieces.back_mut().expect("one has room").push(Run { region, parts: within.collect() });
            (room_bytes, from) = (room_bytes.saturating_sub(to - from), to);
        }
    }
    pieces
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::FileId;
    use bytes::Bytes;

    fn image(runs: impl IntoIterator<Item = Run>) -> Vec<u8> {
        let mut file = vec![0xff; 20 * BLOCK_BYTES as usize];
        for Run { region, parts } in runs {
            let bytes = &mut file[region.offset_bytes as usize..][..region.len_bytes as usize];
            bytes.fill(0);
            parts.iter().for_each(|(at, part)| bytes[*at..][..part.len()].copy_from_slice(part));
        }
        file
    }

    #[test]
    fn the_pieces_write_what_the_whole_would() {
        let blocks = |first, count| Region {
            file: FileId::Journal,
            offset_bytes: first * BLOCK_BYTES,
            len_bytes: count * BLOCK_BYTES,
        };
        let part = |at, len| (at, Bytes::from_iter((0..len).map(|byte| (byte % 251) as u8 + 1)));
        let runs = vec![
            Run { region: blocks(1, 7), parts: vec![part(0, 100), part(100, 13_000), part(16_384, 9000)] },
            Run { region: blocks(10, 4), parts: Vec::new() },
        ];
        let pieces = cut(runs.clone(), 3 * BLOCK_BYTES - 1);
        let sizes = pieces.iter().map(|piece| piece.iter().map(|run| run.region.len_bytes / BLOCK_BYTES).sum::<u64>());
        assert_eq!(Vec::from_iter(sizes), [3, 3, 3, 2]);
        assert_eq!(image(pieces.into_iter().flatten()), image(runs));
    }
}
