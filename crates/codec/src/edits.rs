//! Makes patches to values: a client's new one, and those in an item's tail.
//!
//! A tail may hold hundreds, so its reader rearranges pieces and copies the bytes once. That changes nothing that is
//! stored. Before a tail is folded, its patches are also made one by one, by plain copying, and both ways must agree.

use crate::{ExpandedBase, base_of, decode, delta, passes_check, step::Step};
use oncekv_types::{Edit, Form, Item, Value};
use std::collections::VecDeque;

/// A value, as the pieces that it is made of. The old ones are of its formed value, and keep their order.
pub struct Pieces<'a> {
    pieces: VecDeque<Step<'a>>,
    size_bytes: u64,
}

impl<'a> Pieces<'a> {
    /// `None` unless the tail is intact.
    pub fn of(item: &'a Item) -> Option<Self> {
        let (formed, runs) = (item.formed_fingerprint(), item.patches());
        let formed_bytes = formed.size_bytes;
        if runs.iter().fold(formed, |so_far, run| so_far.after_append(run)).checksum != item.fingerprint.checksum {
            return None;
        }
        let mut value = Self { pieces: [Step::Old(0..formed_bytes as usize)].into(), size_bytes: formed_bytes.into() };
        each_patch(runs, |patches| value.patch(patches))?;
        (value.size_bytes == item.size_bytes()).then_some(value)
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

/// The item's value. `blobs` are those of [`Item::blobs`]. `None` unless they and the tail have the item's fingerprint.
pub fn rebuild(item: &Item, blobs: &[Value]) -> Option<Value> {
    with_tail(item, decode(item.formed_fingerprint(), item.form, blobs)?)
}

/// The same, for a value that is to become a delta on the item's base.
pub fn rebuild_beside_base(item: &Item, blobs: &[Value]) -> Option<(Value, ExpandedBase)> {
    let (formed, base) = formed_beside_base(item, blobs, None)?;
    Some((with_tail(item, formed)?, base))
}

fn with_tail(item: &Item, formed: Value) -> Option<Value> {
    match item.tail {
        Some(_) => Some(Value::new(Pieces::of(item)?.join(formed.bytes())?.into())),
        None => Some(formed),
    }
}

/// The value beneath the item's tail.
fn formed_beside_base(item: &Item, blobs: &[Value], at_hand: Option<ExpandedBase>) -> Option<(Value, ExpandedBase)> {
    let (base, fingerprint) = (base_of(item), item.formed_fingerprint());
    let expanded = at_hand.filter(|it| it.base == base).or_else(|| ExpandedBase::of(base, blobs.last()?))?;
    let old = &expanded.bytes;
    let formed = match (item.form, blobs) {
        (Form::Delta { .. }, [own, _]) => delta::apply(old, own.bytes(), fingerprint.size_bytes as usize)?.into(),
        _ => old.clone(),
    };
    Some((Value::checked(formed, fingerprint)?, expanded))
}

/// The item's value after one more patch. `None` if the blobs don't give that value, or the patch doesn't fit it.
pub fn patch(item: &Item, blobs: &[Value], patch: &[u8]) -> Option<Value> {
    fold(item, blobs, None, patch).map(|(value, _)| value)
}

/// The same, for a value that is to be stored. The item's base may be at hand.
pub fn fold(
    item: &Item,
    blobs: &[Value],
    at_hand: Option<ExpandedBase>,
    mut patch: &[u8],
) -> Option<(Value, ExpandedBase)> {
    let (formed, expanded) = formed_beside_base(item, blobs, at_hand)?;
    let pieces = Pieces::of(item)?;
    let mut value = Vec::with_capacity(formed.bytes().len() + item.tail_bytes() + patch.len());
    value.extend_from_slice(formed.bytes());
    each_patch(item.patches(), |patches| splice(&mut value, patches))?;
    if !passes_check(pieces.equals(formed.bytes(), &value)) {
        return None;
    }
    splice(&mut value, &mut patch)?;
    patch.is_empty().then(|| (Value::new(value.into()), expanded))
}

/// The value after these patches, each of which a newline follows. It copies the bytes once.
pub fn after_patches(value: &[u8], patches: &[u8]) -> Option<Vec<u8>> {
    let mut pieces = Pieces { pieces: [Step::Old(0..value.len())].into(), size_bytes: value.len() as u64 };
    each_patch(vec![patches], |patch| pieces.patch(patch))?;
    pieces.join(value)
}

/// `take` takes one patch off the bytes that it is given.
fn each_patch<'a>(runs: Vec<&'a [u8]>, mut take: impl FnMut(&mut &'a [u8]) -> Option<()>) -> Option<()> {
    for mut patches in runs {
        while !patches.is_empty() {
            take(&mut patches)?;
            patches = patches.strip_prefix(b"\n")?;
        }
    }
    Some(())
}

/// Takes one patch. Only the bytes after its first edit are copied.
fn splice(value: &mut Vec<u8>, patch: &mut &[u8]) -> Option<()> {
    let Some(first) = Edit::take(&mut { *patch }) else { return Some(()) };
    let (old_bytes, start) = (value.len(), first.offset.map_or(value.len(), |offset| offset as usize));
    let (rest, mut done) = (value.get(start..)?.to_vec(), 0);
    value.truncate(start);
    while let Some(edit) = Edit::take(patch) {
        let offset = edit.offset.map_or(old_bytes, |offset| offset as usize).checked_sub(start)?;
        value.extend_from_slice(rest.get(done..offset)?);
        value.extend_from_slice(edit.added);
        done = offset.checked_add(edit.removed_bytes as usize)?;
    }
    value.extend_from_slice(rest.get(done..)?);
    Some(())
}
