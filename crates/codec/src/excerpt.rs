//! Makes a part of a value from the few frames that hold it.
//!
//! The value's own checksum can't be checked then. But every stored byte that is used is, and those bytes gave the value
//! when they were made.

use crate::{
    base_of, delta,
    edits::Pieces,
    frames::{FRAME_BYTES, Table},
    step::Step,
};
use oncekv_types::{Form, Item, Value};
use std::{collections::BTreeMap, ops::Range};

/// A part of a value, with gaps for what comes from frames.
pub struct Excerpt {
    table: Table,
    bytes: Vec<u8>,
    /// By the number of their frame.
    gaps: BTreeMap<usize, Vec<Gap>>,
}

/// Bytes that the excerpt takes from elsewhere: a frame, or the value beneath a tail.
struct Gap {
    in_excerpt: usize,
    source: Range<usize>,
}

impl Excerpt {
    /// What to read first, of the blob of [`Item::base_version`]. `None` if the value can only be read whole.
    pub fn table_of(item: &Item) -> Option<Range<usize>> {
        Table::place(base_of(item))
    }

    /// `delta` is the item's own blob, if it is a delta. `None` if that or the table is not intact.
    pub fn plan(item: &Item, wanted: Range<usize>, table: &[u8], delta: Option<&Value>) -> Option<Self> {
        let table = Table::read(base_of(item), table)?;
        let mut excerpt = Self { table, bytes: vec![0; wanted.len()], gaps: BTreeMap::new() };
        let formed = excerpt.take_tail(item, wanted)?;
        let mut done = 0;
        let mut take_step = |step: Step| {
            let (start, end) = (done, done + step.len());
            let later = &formed[formed.partition_point(|gap| gap.source.end <= start)..];
            for Gap { in_excerpt, source } in later.iter().take_while(|gap| gap.source.start < end) {
                let part = step.part(source.start.saturating_sub(start)..source.end - start);
                excerpt.take(in_excerpt + start.saturating_sub(source.start), part)?;
            }
            done = end;
            Some(())
        };
        let formed_bytes = item.formed_fingerprint().size_bytes as usize;
        match item.form {
            Form::Delta { stored, .. } => {
                delta::walk(delta.filter(|delta| delta.fingerprint() == stored)?.bytes(), formed_bytes, take_step)?
            }
            _ => take_step(Step::Old(0..formed_bytes))?,
        }
        Some(excerpt)
    }

    /// Copies what the item's patches added. Returns the rest, which comes from its formed value, in order.
    fn take_tail(&mut self, item: &Item, wanted: Range<usize>) -> Option<Vec<Gap>> {
        let (mut formed, mut done, mut in_excerpt) = (Vec::new(), 0, 0);
        for piece in Pieces::of(item)?.iter() {
            let part = piece.part(wanted.start.saturating_sub(done)..wanted.end.saturating_sub(done));
            match part.clone() {
                Step::Old(source) if !source.is_empty() => formed.push(Gap { in_excerpt, source }),
                part => self.take(in_excerpt, part)?,
            }
            done += piece.len();
            in_excerpt += part.len();
        }
        (in_excerpt == wanted.len()).then_some(formed)
    }

    /// Copies new bytes, or notes which frames have those of the base.
    fn take(&mut self, mut in_excerpt: usize, step: Step) -> Option<()> {
        match step {
            Step::New(bytes) => self.bytes[in_excerpt..][..bytes.len()].copy_from_slice(bytes),
            Step::Old(in_base) if !in_base.is_empty() && in_base.end > self.table.expanded_bytes() => return None,
            Step::Old(mut in_base) => {
                while !in_base.is_empty() {
                    let start = in_base.start % FRAME_BYTES;
                    let len = in_base.len().min(FRAME_BYTES - start);
                    let gap = Gap { in_excerpt, source: start..start + len };
                    self.gaps.entry(in_base.start / FRAME_BYTES).or_default().push(gap);
                    in_excerpt += len;
                    in_base.start += len;
                }
            }
        }
        Some(())
    }

    /// What to read next, of the same blob as the table.
    pub fn frames(&self) -> Vec<Range<usize>> {
        self.gaps.keys().map(|&number| self.table.frame(number)).collect()
    }

    /// `None` unless these are the bytes of [`Excerpt::frames`], intact.
    pub fn fill(mut self, frames: &[Value]) -> Option<Value> {
        let mut frames = frames.iter();
        for (&number, gaps) in &self.gaps {
            self.table.with_expanded(number, frames.next()?.bytes(), |expanded| {
                for Gap { in_excerpt, source } in gaps {
                    self.bytes[*in_excerpt..][..source.len()].copy_from_slice(&expanded[source.clone()]);
                }
            })?;
        }
        Some(Value::new(self.bytes.into()))
    }
}
