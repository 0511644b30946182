//! Puts that are sent as patches, as our clients send them.

use crate::Cluster;
use bytes::Bytes;
use oncekv_types::{Attributes, Change, Condition, Patch, PatchedPut, Value, Version, Write, checksum, checksum_after};

impl Cluster {
    /// An unconditional put of a few edits to this version, which holds `old`, and the value that they make. It has those
    /// attributes, or else its own.
    pub fn save_as_patch(
        &mut self,
        key: &str,
        (base, old): (Version, &[u8]),
        attributes: Option<Attributes>,
        most_added_bytes: usize,
    ) -> (Write, Bytes) {
        let (edit, new) = self.edit(key, base, old, most_added_bytes);
        let (Change::Patch(patch), Change::Put { value, attributes: own, .. }) =
            (edit.change, Self::write_of(key, Some(new.clone())).change)
        else {
            unreachable!("they are an edit and a put")
        };
        let (fingerprint, attributes) = (value.fingerprint(), attributes.unwrap_or(own));
        let base_check = Some(checksum_after(checksum(old), patch.edits.bytes()));
        let put = Some(PatchedPut { base, attributes, fingerprint, digest: value.digest(), base_check }.into());
        self.clients.saved.insert(fingerprint.checksum, value);
        (Write { change: Change::Patch(Patch { put, ..patch }), condition: Condition::default(), ..edit }, new)
    }

    pub(crate) fn draw_patched_put(&mut self, key: &str, base: (Version, &[u8]), most_added_bytes: usize) -> Write {
        let kept = self.clients.attributes.get(&base.0).cloned().filter(|_| self.dice.chance(80));
        // Now and then the client's copy of the base is wrong.
        let mut copy = base.1.to_vec();
        if let Some(byte) = copy.get_mut(base.1.len() / 2).filter(|_| checksum(base.1).is_multiple_of(8)) {
            *byte ^= 1;
        }
        let (write, _) = self.save_as_patch(key, (base.0, &copy), kept, most_added_bytes);
        let condition = if self.dice.chance(20) { Condition::version(base.0) } else { Condition::default() };
        let idempotency_key = self.draw_name(80);
        let brief = (idempotency_key.is_some() && self.dice.chance(70)).then(|| self.first_attempt());
        Write { condition, idempotency_key, brief, ..write }
    }

    /// The put that this write stands for, if it is a patched one.
    pub fn whole_put(&self, write: &Write) -> Option<Write> {
        let Change::Patch(Patch { put: Some(put), .. }) = &write.change else { return None };
        let (value, attributes): (Value, _) =
            (self.clients.saved[&put.fingerprint.checksum].clone(), put.attributes.clone());
        Some(Write { change: Change::Put { value, attributes, modified_unix_ms: None, guard: None }, ..write.clone() })
    }
}
