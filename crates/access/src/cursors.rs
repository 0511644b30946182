//! Hides a key's name in a cursor, from a caller who may not list keys.

use crate::{Access, sealed};

/// Names are padded to a multiple of this.
const BLOCK_BYTES: usize = 256;

impl Access {
    /// Every node can [reveal](Self::reveal) it. No such text is JSON, so none passes for a backup's access keys.
    pub fn conceal(&self, name: &[u8]) -> String {
        let mut padded = [&[0xff], name, &[1]].concat();
        padded.resize(padded.len().next_multiple_of(BLOCK_BYTES), 0);
        sealed::seal(&self.first.secret, padded)
    }

    pub fn reveal(&self, text: &str) -> Option<Vec<u8>> {
        let padded = sealed::open(&self.first.secret, text)?;
        Some(padded[..padded.iter().rposition(|byte| *byte != 0)?].strip_prefix(&[0xff])?.into())
    }
}
