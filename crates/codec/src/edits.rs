//! Makes patches to values: a client's new one, and those in an item's tail.
//!
//! A tail may hold hundreds, so its reader rearranges pieces and copies the bytes once. The leader makes a new patch
//! by plain copying instead, and lets it into a tail only if both ways agree.

use crate::{decode, step::Step, vouch};
use oncekv_types::{Edit, Item, Value};
use std::collections::VecDeque;

/// A value, as the pieces that it is made of. The old ones are of its formed value, and keep their order.
pub struct Pieces<'a> {
    pieces: VecDeque<Step<'a>>,
    size_bytes: u64,
}

impl<'a> Pieces<'a> {
    pub fn of(item: &'a Item) -> Option<Self> {
        let (formed_bytes, mut patches) = (item.formed_fingerprint().size_bytes, item.patches());
        let mut value = Self { pieces: [Step::Old(0..formed_bytes as usize)].into(), size_bytes: formed_bytes.into() };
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
            self.pieces.push_back(Step::New(edit.added));
            self.size_bytes = self.size_bytes - edit.removed_bytes + edit.added.len() as u64;
            done_bytes = end;
        }
        self.pass(old_bytes - done_bytes, true)
    }

    fn pass(&mut self, bytes: u64, keeps: bool) -> Option<()> {
        let mut left_bytes = bytes as usize;
        while left_bytes > 0 {
            let first = self.pieces.pop_front()?;
            let (passed, rest) = (first.part(0..left_bytes), first.part(left_bytes..first.len().max(left_bytes)));
            if rest.len() > 0 {
                self.pieces.push_front(rest);
            }
            left_bytes -= passed.len();
            if keeps && passed.len() > 0 {
                self.pieces.push_back(passed);
            }
        }
        Some(())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Step<'a>> {
        self.pieces.iter()
    }

    fn join(&self, formed: &[u8]) -> Option<Vec<u8>> {
        Some(self.iter().map(|piece| piece.bytes(formed)).collect::<Option<Vec<_>>>()?.concat())
    }

    fn equals(&self, formed: &[u8], bytes: &[u8]) -> bool {
        self.iter().try_fold(bytes, |rest, piece| rest.strip_prefix(piece.bytes(formed)?)).is_some_and(<[u8]>::is_empty)
    }
}

/// The item's value. `blobs` are those of [`Item::blobs`]. `None` unless it has the item's fingerprint.
pub fn rebuild(item: &Item, blobs: &[Value]) -> Option<Value> {
    let formed = decode(item.formed_fingerprint(), item.form, blobs)?;
    match item.tail {
        Some(_) => Value::checked(Pieces::of(item)?.join(formed.bytes())?.into(), item.fingerprint),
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
    let mut pieces = Pieces::of(item)?;
    let new = match item.tail {
        Some(_) => splice(Value::checked(pieces.join(formed.bytes())?.into(), item.fingerprint)?.bytes(), patch)?,
        None => splice(formed.bytes(), patch)?,
    };
    let suits_tail = patch.len() < tail_room_bytes
        && vouch(pieces.patch(&mut { patch }).is_some() && pieces.equals(formed.bytes(), &new));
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
