//! A value as pieces of an earlier one, and the new bytes between them.
//!
//! A delta is the length of a script as a CBOR number, and then the script as one Zstandard frame; or 0, and the script
//! as it is. A script is a CBOR byte string of all the new bytes, and then three CBOR numbers for each step: how many
//! of the new bytes to take, where a piece of the base starts, and its length.
//!
//! Zstandard can make deltas itself, but it indexes every byte of the base. Edits leave long stretches alone, so a
//! sparse index finds nearly as much, and in a large value in a third of the time: see `journal/compression.md`.

use crate::{
    compress::{expand, with_frame},
    step::Step,
};
use bytes::Bytes;
use minicbor::{Decoder, Encoder};
use oncekv_types::{shared_prefix, shared_suffix};
use std::ops::Range;

/// The base is indexed by a window of this many bytes at every stride. A shared stretch as long as both is found.
const WINDOW: usize = 16;
const STRIDE: usize = 32;
/// A shorter piece saves less than compressing its bytes would.
const LEAST_PIECE: usize = 40;
/// Places that are looked up to see whether a whole search is worthwhile.
const PROBES: usize = 12;
/// After each such stretch of new bytes the search takes longer steps, and so finds only longer pieces.
const HASTEN_AFTER: usize = 1024;
const LONGEST_STEP: usize = 15;

struct Finder<'a> {
    base: &'a [u8],
    /// By a window's hash: more of the hash of the last such window, which spares most looks at the base, and its start.
    tags: Vec<u16>,
    starts: Vec<u32>,
}

/// Bytes that the base and the value share.
struct Piece {
    in_base: usize,
    in_value: usize,
    len: usize,
}

/// The high half picks a slot, and the low half is the tag.
fn hash(window: &[u8; WINDOW]) -> u64 {
    let number = u128::from_le_bytes(*window);
    let product = u128::from(number as u64 ^ 0x9e37_79b9_7f4a_7c15) * ((number >> 64) ^ 0xd6e8_feb8_6659_fd93);
    product as u64 ^ (product >> 64) as u64
}

impl<'a> Finder<'a> {
    fn new(base: &'a [u8]) -> Self {
        let slots = (2 * base.len() / STRIDE).next_power_of_two();
        let (mut tags, mut starts) = (vec![0; slots], vec![0; slots]);
        for (number, stretch) in base.as_chunks::<STRIDE>().0.iter().enumerate() {
            let hash = hash(stretch.first_chunk().expect("a window is shorter than a stride"));
            let slot = (hash >> 32) as usize & (slots - 1);
            (tags[slot], starts[slot]) = (hash as u16, (number * STRIDE) as u32);
        }
        Self { base, tags, starts }
    }

    /// The first piece that is found from `from` to before `to`. It starts no sooner than `from`.
    fn next_piece(&self, value: &[u8], from: usize, to: usize) -> Option<Piece> {
        let (mut at, mut step, tags) = (from, 1, &self.tags[..]);
        while at < to {
            let hasten_at = to.min(at + HASTEN_AFTER);
            while at < hasten_at {
                let hash = hash(value.get(at..at + WINDOW)?.first_chunk()?);
                let slot = (hash >> 32) as usize & (tags.len() - 1);
                if tags[slot] == hash as u16
                    && let Some(piece) = self.piece_around(value, from, at, self.starts[slot] as usize)
                {
                    return Some(piece);
                }
                at += step;
            }
            // Odd steps meet every place within a stride in turn.
            step = LONGEST_STEP.min(step + 2);
        }
        None
    }

    #[inline(never)]
    fn piece_around(&self, value: &[u8], from: usize, at: usize, found: usize) -> Option<Piece> {
        let back = shared_suffix(&value[from..at], &self.base[..found]);
        let len = back + shared_prefix(&value[at..], &self.base[found..]);
        (len >= LEAST_PIECE).then_some(Piece { in_base: found - back, in_value: at - back, len })
    }

    fn resembles(&self, value: &[u8]) -> bool {
        let shares = |probe: &usize| {
            let from = value.len() / PROBES * probe;
            let near = &value[from..value.len().min(from + 8 * STRIDE)];
            self.next_piece(near, 0, near.len().min(4 * STRIDE)).is_some()
        };
        (0..PROBES).filter(shares).nth(PROBES / 2 - 1).is_some()
    }
}

/// The stretches of the base that are in none of the pieces.
fn unused(base: &[u8], mut pieces: Vec<Range<usize>>) -> Vec<&[u8]> {
    pieces.sort_unstable_by_key(|piece| piece.start);
    pieces.push(base.len()..base.len());
    let (mut gaps, mut end) = (Vec::with_capacity(pieces.len()), 0);
    for piece in pieces {
        gaps.extend(base.get(end..piece.start));
        end = end.max(piece.end);
    }
    gaps
}

/// `None` if the value has little in common with the base. Also gives the stretches of the base that it doesn't use.
pub fn encode<'a>(base: &'a [u8], value: &[u8]) -> Option<(Bytes, Vec<&'a [u8]>)> {
    let finder = Finder::new(base);
    if !finder.resembles(value) {
        return None;
    }
    let (mut new_bytes, mut steps, mut done) = (Vec::with_capacity(4096), Encoder::new(Vec::with_capacity(512)), 0);
    let mut pieces = Vec::new();
    while done < value.len() {
        let none = Piece { in_base: 0, in_value: value.len(), len: 0 };
        let Piece { in_base, in_value, len } = finder.next_piece(value, done, value.len()).unwrap_or(none);
        new_bytes.extend_from_slice(&value[done..in_value]);
        steps.encode(in_value - done).and_then(|it| it.encode(in_base)?.encode(len)).ok()?;
        pieces.push(in_base..in_base + len);
        done = in_value + len;
    }
    let mut script = Encoder::new(Vec::with_capacity(new_bytes.len() + steps.writer().len() + 5));
    script.bytes(&new_bytes).ok()?;
    let mut script = script.into_writer();
    script.extend_from_slice(steps.writer());
    if script.len() > value.len() {
        return None;
    }
    with_frame(&script, |frame| {
        let (script_bytes, rest) =
            if frame.len() + 4 <= script.len() { (script.len(), frame) } else { (0, &script[..]) };
        Some(([&minicbor::to_vec(script_bytes).ok()?, rest].concat().into(), unused(base, pieces)))
    })?
}

/// Visits the steps in order, and none beyond `size_bytes`. `None` if a visit is, or they don't make exactly that many.
pub fn walk(delta: &[u8], size_bytes: usize, mut visit: impl FnMut(Step) -> Option<()>) -> Option<()> {
    let mut head = Decoder::new(delta);
    let script_bytes = head.decode::<usize>().ok().filter(|&bytes| bytes <= size_bytes)?;
    let rest = &delta[head.position()..];
    let script = if script_bytes == 0 { rest } else { &expand(rest, script_bytes)? };
    let (mut steps, mut left_bytes) = (Decoder::new(script), size_bytes);
    let mut new_bytes = steps.bytes().ok()?;
    while steps.position() < script.len() {
        let [taken, start, len] = [(); 3].map(|()| steps.decode::<usize>().ok());
        for step in [Step::New(new_bytes.split_off(..taken?)?), Step::Old(start?..start?.checked_add(len?)?)] {
            left_bytes = left_bytes.checked_sub(step.len())?;
            visit(step)?;
        }
    }
    (left_bytes == 0).then_some(())
}

/// `None` unless the delta makes exactly `size_bytes` from this base.
pub fn apply(base: &[u8], delta: &[u8], size_bytes: usize) -> Option<Vec<u8>> {
    let mut value = Vec::with_capacity(size_bytes);
    walk(delta, size_bytes, |step| step.bytes(base).map(|bytes| value.extend_from_slice(bytes)))?;
    Some(value)
}

/// Whether [`apply`] would give this value. It compares in place.
pub fn gives(base: &[u8], delta: &[u8], value: &[u8]) -> bool {
    let mut rest = value;
    walk(delta, value.len(), |step| rest.strip_prefix(step.bytes(base)?).map(|after| rest = after)).is_some()
}
