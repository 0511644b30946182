//! Makes patches to values: a client's new one, and those in an item's tail.
//!
//! A tail may hold hundreds, so its reader rearranges pieces and copies the bytes once. The leader makes a new patch
//! by plain copying instead, and lets it into a tail only if both ways agree.

use crate::{decode, vouch};
use oncekv_types::{Edit, Item, Value};
use std::collections::VecDeque;

/// A value, as the pieces that it is made of.
struct Pieces<'a> {
    pieces: VecDeque<&'a [u8]>,
    size_bytes: u64,
}

impl<'a> Pieces<'a> {
    fn new(formed: &'a [u8], mut patches: &'a [u8]) -> Option<Self> {
        let mut value = Self { pieces: [formed].into(), size_bytes: formed.len() as u64 };
        while !patches.is_empty() {
            value.patch(&mut patches)?;
            patches = patches.strip_prefix(b"\n")?;
        }
        Some(value)
    }

    /// Takes one patch. The old pieces leave the front of the queue as the new ones join its back.
    fn patch(&mut self, patch: &mut &'a [u8]) -> Option<()> {
        let (old_bytes, mut done_bytes) = (self.size_bytes, 0);
        while let Some(edit) = Edit::take(patch) {
            let offset = edit.offset.unwrap_or(old_bytes);
            let end = offset.checked_add(edit.removed_bytes).filter(|&end| end <= old_bytes)?;
            self.pass(offset.checked_sub(done_bytes)?, true)?;
            self.pass(edit.removed_bytes, false)?;
            self.pieces.push_back(edit.added);
            self.size_bytes = self.size_bytes - edit.removed_bytes + edit.added.len() as u64;
            done_bytes = end;
        }
        self.pass(old_bytes - done_bytes, true)
    }

    fn pass(&mut self, bytes: u64, keeps: bool) -> Option<()> {
        let mut left_bytes = bytes as usize;
        while left_bytes > 0 {
            let first = self.pieces.pop_front()?;
            let (passed, rest) = first.split_at(left_bytes.min(first.len()));
            if !rest.is_empty() {
                self.pieces.push_front(rest);
            }
            if keeps && !passed.is_empty() {
                self.pieces.push_back(passed);
            }
            left_bytes -= passed.len();
        }
        Some(())
    }

    fn join(&mut self) -> Vec<u8> {
        self.pieces.make_contiguous().concat()
    }

    fn equals(&self, bytes: &[u8]) -> bool {
        self.pieces.iter().try_fold(bytes, |rest, piece| rest.strip_prefix(*piece)).is_some_and(<[u8]>::is_empty)
    }
}

/// The item's value. `blobs` are those of [`Item::blobs`]. `None` unless it has the item's fingerprint.
pub fn rebuild(item: &Item, blobs: &[Value]) -> Option<Value> {
    let formed = decode(item.formed_fingerprint(), item.form, blobs)?;
    match item.tail {
        Some(_) => Value::checked(Pieces::new(formed.bytes(), item.patches())?.join().into(), item.fingerprint),
        None => Some(formed),
    }
}

/// A value after a patch.
pub struct Patched {
    pub value: Value,
    /// The patch is short enough for the item's tail, and gives the same bytes when it is read from there.
    pub suits_tail: bool,
}

/// `None` if the blobs don't give the item's value, or the patch doesn't fit that.
pub fn patch(item: &Item, blobs: &[Value], patch: &[u8], tail_room_bytes: usize) -> Option<Patched> {
    let formed = decode(item.formed_fingerprint(), item.form, blobs)?;
    let mut pieces = Pieces::new(formed.bytes(), item.patches())?;
    let new = match item.tail {
        Some(_) => splice(Value::checked(pieces.join().into(), item.fingerprint)?.bytes(), patch)?,
        None => splice(formed.bytes(), patch)?,
    };
    let suits_tail =
        patch.len() < tail_room_bytes && vouch(pieces.patch(&mut { patch }).is_some() && pieces.equals(&new));
    Some(Patched { value: Value::new(new.into()), suits_tail })
}

fn splice(old: &[u8], mut patch: &[u8]) -> Option<Vec<u8>> {
    let (mut new, mut done) = (Vec::with_capacity(old.len() + patch.len()), 0);
    while !patch.is_empty() {
        let edit = Edit::take(&mut patch)?;
        let offset = edit.offset.map_or(old.len(), |offset| offset as usize);
        new.extend_from_slice(old.get(done..offset)?);
        new.extend_from_slice(edit.added);
        done = offset.checked_add(edit.removed_bytes as usize)?;
    }
    new.extend_from_slice(old.get(done..)?);
    Some(new)
}
