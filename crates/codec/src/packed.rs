//! A value that a client keeps in little memory: an earlier one compressed, and the patches since.

use crate::{compress::with_expanded, edits::after_patches};
use bytes::Bytes;
use oncekv_types::{Fingerprint, Value};

pub struct Packed {
    blob: Bytes,
    expanded_bytes: u32,
    patches: Vec<u8>,
    fingerprint: Fingerprint,
}

impl Packed {
    /// `blob` is from [`compress_to_send`](crate::compress_to_send), and the fingerprint is its value's.
    pub fn new(blob: Bytes, fingerprint: Fingerprint) -> Self {
        Self { blob, expanded_bytes: fingerprint.size_bytes, patches: Vec::new(), fingerprint }
    }

    /// After a patch that makes a value with this fingerprint. `None` once that is better compressed anew.
    pub fn patched(self, patch: &[u8], fingerprint: Fingerprint) -> Option<Self> {
        let is_short = self.patches.len() + patch.len() < self.blob.len().min(oncekv_types::MAX_TAIL_BYTES / 4);
        is_short.then(|| Self { patches: [&self.patches, patch, b"\n"].concat(), fingerprint, ..self })
    }

    /// `None` unless it still gives its value.
    pub fn unpack(&self) -> Option<Bytes> {
        let bytes = with_expanded(&self.blob, self.expanded_bytes as usize, |old| after_patches(old, &self.patches))??;
        Some(Value::checked(bytes.into(), self.fingerprint)?.bytes().clone())
    }

    pub fn held_bytes(&self) -> usize {
        self.blob.len() + self.patches.len()
    }
}
