//! Turns a value into the [`Form`] that is replicated and stored, and back.
//!
//! Invariant: a form is used only once it has been decoded again, and has given the value's bytes. Every replica stores
//! the same blob, so a coder's mistake would otherwise destroy all copies at once.
//!
//! | Form | Its blob |
//! |---|---|
//! | Plain, sketched | The value |
//! | Compressed | Zstandard: see [`frames`] |
//! | Delta | See [`delta`] |
//! | Rewritten | As plain, or as compressed |
//!
//! A result depends on nothing but the arguments, and no key's bytes are used for another's.

mod compress;
mod copied;
mod delta;
mod digests;
mod edits;
mod excerpt;
mod frames;
mod packed;
mod sample;
mod sent;
mod sketch;
mod step;

use bytes::Bytes;
pub use copied::{fresh_delta, short_patch};
pub use digests::{Digests, sha256};
pub use edits::{fold, patch, rebuild, rebuild_beside_base};
pub use excerpt::Excerpt;
pub use frames::FRAME_BYTES;
use oncekv_types::{Base, Blob, Fingerprint, Form, Item, Sketch, Value};
pub use packed::Packed;
pub use sample::looks_compressible;
pub use sent::{compress_to_send, edits_to_send, expand_sent, resembles};
pub use sketch::{Comparison, LEAST_SKETCHED_BYTES, sketch};

/// What to store for a value.
#[derive(Clone, Debug)]
pub struct Encoded {
    pub blob: Value,
    pub form: Form,
}

/// What a key's next value can be a delta from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ancestry {
    pub base: Base,
    /// What the deltas from that base have taken so far.
    spent_bytes: u32,
    /// What the last of them took.
    last_bytes: u32,
    /// How many there have been, if the item has a sketch to say so.
    deltas: Option<u16>,
}

/// The outcome of trying a delta.
#[derive(Clone, Debug)]
pub enum Difference {
    Small(Encoded),
    /// The value resembles its base, but has drifted far enough from it to become the next one.
    Drifted,
    Unrelated,
}

impl Ancestry {
    /// `None` if the item's base is so much larger than the next value that it isn't worth keeping or reading for it.
    pub fn of(item: &Item, next_size_bytes: u64) -> Option<Self> {
        let (spent_bytes, last_bytes) = match item.form {
            Form::Delta { stored, spent_bytes, .. } => (spent_bytes, stored.size_bytes),
            _ => (0, 0),
        };
        let (base, deltas) = (base_of(item), item.form.sketch().map(|sketch| sketch.deltas));
        (expanded_bytes(base) as u64 <= 2 * next_size_bytes).then_some(Self { base, spent_bytes, last_bytes, deltas })
    }

    /// Whether the next value should be a new base, even if its delta would be no larger than the last.
    pub fn is_spent(&self, next_size_bytes: u64) -> bool {
        self.last_bytes as usize > self.worth_bytes(next_size_bytes as usize)
    }

    /// The most that a delta may take: what a save has taken on average since the base, that included, and at most half
    /// of a new base. Deltas that grow steadily get there when they have cost as much as a base, so that serves where
    /// their number is unknown. Those of a zipped file hardly grow, and so keep their base.
    fn worth_bytes(&self, size_bytes: usize) -> usize {
        let full_bytes = size_bytes * self.base.blob.fingerprint.size_bytes as usize / expanded_bytes(self.base).max(1);
        let worth_bytes = match self.deltas {
            Some(deltas) => (full_bytes + self.spent_bytes as usize) / (usize::from(deltas) + 1),
            None => full_bytes.saturating_sub(self.spent_bytes as usize),
        };
        if self.deltas == Some(u16::MAX) { 0 } else { worth_bytes.min(full_bytes / 2) }
    }
}

/// A delta's base, or else the item's own blob.
pub fn base_of(item: &Item) -> Base {
    match item.form {
        Form::Plain | Form::Sketched { .. } | Form::Rewritten { compressed: false, .. } => {
            Base { blob: item.blob(), expanded_bytes: None }
        }
        Form::Compressed { .. } | Form::Rewritten { compressed: true, .. } => {
            Base { blob: item.blob(), expanded_bytes: Some(item.formed_fingerprint().size_bytes) }
        }
        Form::Delta { base, .. } => base,
    }
}

/// The value compressed, if that saves an eighth, and otherwise as it is.
pub fn compress(value: &Value) -> Encoded {
    if let Some(blob) = value.compressed() {
        return Encoded { form: Form::Compressed { stored: blob.fingerprint() }, blob: blob.clone() };
    }
    let bytes = value.bytes();
    let frame = frames::compress(bytes, most_compressed_bytes(bytes.len()));
    let gives_value = |frame: &Bytes| compress::with_expanded(frame, bytes.len(), |back| back == bytes) == Some(true);
    match frame.filter(|frame| passes_check(gives_value(frame))).map(Value::new) {
        Some(blob) => Encoded { form: Form::Compressed { stored: blob.fingerprint() }, blob },
        None => Encoded { blob: value.clone(), form: Form::Plain },
    }
}

/// `base_blob` is the stored form of the ancestry's base.
///
/// The delta has a sketch if the ancestry's item has.
pub fn differ(value: &Value, ancestry: Ancestry, base_blob: &[u8]) -> Difference {
    with_base(ancestry.base, base_blob, |old| differ_from(value, ancestry, old)).unwrap_or(Difference::Unrelated)
}

/// A base as it was put. Expanding it is a third of what a delta costs, so it is worth keeping for the next.
#[derive(Clone)]
pub struct ExpandedBase {
    base: Base,
    bytes: Bytes,
}

impl ExpandedBase {
    /// `None` if the blob doesn't give it.
    pub fn of(base: Base, blob: &Value) -> Option<Self> {
        let bytes = match base.expanded_bytes {
            Some(size_bytes) => compress::expand(blob.bytes(), size_bytes as usize)?.into(),
            None => blob.bytes().clone(),
        };
        Some(Self { base, bytes })
    }

    pub fn base(&self) -> Base {
        self.base
    }

    /// As [`differ`]. `None` if the ancestry has another base.
    pub fn differ(&self, value: &Value, ancestry: Ancestry) -> Option<Difference> {
        (ancestry.base == self.base).then(|| differ_from(value, ancestry, &self.bytes))
    }
}

fn differ_from(value: &Value, ancestry: Ancestry, old: &[u8]) -> Difference {
    let (Ancestry { base, spent_bytes, deltas, .. }, bytes) = (ancestry, value.bytes());
    let base_bytes = base.blob.fingerprint.size_bytes as usize;
    let Some((delta, unused)) = delta::encode(old, bytes) else { return Difference::Unrelated };
    if delta.len() > ancestry.worth_bytes(bytes.len()) || !passes_check(delta::gives(old, &delta, bytes)) {
        return Difference::Drifted;
    }
    // The bytes that the value no longer has may be most of what the base takes, if the others compress well.
    // They are few as a rule, and so cheaper to compress than the value.
    let together_bytes = base_bytes + delta.len();
    let may_be_most = || {
        2 * unused.iter().map(|stretch| stretch.len()).sum::<usize>() > base_bytes
            && frames::compress(&unused.concat(), base_bytes / 2).is_none()
    };
    let halves_it = match value.compressed() {
        Some(blob) => blob.bytes().len() <= together_bytes / 2,
        None => may_be_most() && frames::compress(bytes, together_bytes / 2).is_some(),
    };
    if halves_it {
        return Difference::Drifted;
    }
    let blob = Value::new(delta);
    let stored = blob.fingerprint();
    let sketch = deltas.map(|deltas| Sketch { deltas: deltas + 1, ..sketch(bytes) });
    let spent_bytes = spent_bytes.saturating_add(stored.size_bytes);
    Difference::Small(Encoded { blob, form: Form::Delta { stored, base, spent_bytes, sketch } })
}

/// The value beneath an item's tail: see [`rebuild`] for the item's own.
///
/// `blobs` are those of [`Item::blobs`]. `None` unless they give the bytes that `fingerprint` was taken of.
///
/// It takes no more memory than the sizes that the item states, whatever the blobs hold.
pub fn decode(fingerprint: Fingerprint, form: Form, blobs: &[Value]) -> Option<Value> {
    let size_bytes = fingerprint.size_bytes as usize;
    let bytes = match (form, blobs) {
        (Form::Plain | Form::Sketched { .. } | Form::Rewritten { compressed: false, .. }, [blob]) => {
            return (blob.fingerprint() == fingerprint).then(|| blob.clone());
        }
        (Form::Compressed { .. } | Form::Rewritten { compressed: true, .. }, [blob]) => {
            compress::expand(blob.bytes(), size_bytes)?
        }
        (Form::Delta { base, .. }, [blob, base_blob]) => {
            with_base(base, base_blob.bytes(), |old| delta::apply(old, blob.bytes(), size_bytes))??
        }
        _ => return None,
    };
    Value::checked(bytes.into(), fingerprint)
}

fn most_compressed_bytes(size_bytes: usize) -> usize {
    size_bytes - size_bytes / 8
}

fn expanded_bytes(Base { blob: Blob { fingerprint, .. }, expanded_bytes }: Base) -> usize {
    expanded_bytes.unwrap_or(fingerprint.size_bytes) as usize
}

fn with_base<T>(base: Base, blob: &[u8], read: impl FnOnce(&[u8]) -> T) -> Option<T> {
    match base.expanded_bytes {
        Some(size_bytes) => compress::with_expanded(blob, size_bytes as usize, read),
        None => Some(read(blob)),
    }
}

fn passes_check(decodes: bool) -> bool {
    if !decodes {
        tracing::error!(
            "a value didn't come back from its encoded form, which was not used; suspect this machine's memory"
        );
    }
    decodes
}
