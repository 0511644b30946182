//! Messages to bytes, and back.
//!
//! A head is the message in CBOR. If any of its values has a [`BlobHash`], an array follows, with each one's or a null.

use crate::Message;
use bytes::Bytes;
use oncekv_types::{BlobHash, MAX_VALUE_BYTES, Value, format};

pub const MAX_HEAD_BYTES: usize = 64 << 20;

/// The most that one message's values may add up to.
pub const MAX_VALUES_BYTES: usize = 4 * MAX_VALUE_BYTES;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error(transparent)]
    Malformed(#[from] format::Malformed),
    #[error("a message names values that are too large")]
    TooLarge,
    #[error("a value was damaged on its way")]
    Damaged,
}

impl Message {
    /// The head, and the values that follow it.
    pub fn encode(self) -> (Vec<u8>, Vec<Bytes>) {
        let mut head = Vec::with_capacity(256);
        let values = self.encode_onto(&mut head).into_iter().map(|value| value.bytes().clone()).collect();
        (head, values)
    }

    /// Appends the head, and gives the values that follow it.
    pub fn encode_onto(&self, head: &mut Vec<u8>) -> Vec<&Value> {
        format::encode_onto(self, head);
        let values = self.values();
        if values.iter().any(|value| value.hash().is_some()) {
            format::encode_onto(&Vec::from_iter(values.iter().map(|value| value.hash())), head);
        }
        values
    }
}

/// A message whose values have yet to arrive.
#[derive(Debug)]
pub struct Partial {
    message: Message,
    head_bytes: usize,
    value_sizes: Vec<usize>,
    /// One for each value, or none at all.
    hashes: Vec<Option<BlobHash>>,
}

impl Partial {
    pub fn decode(head: &[u8]) -> Result<Self, WireError> {
        let (mut message, rest): (Message, _) = format::decode_first(head)?;
        let hashes = if rest.is_empty() { Vec::new() } else { format::decode(rest)? };
        let value_sizes: Vec<_> = message.values_mut().iter().map(|value| value.size_bytes() as usize).collect();
        // One may be larger than a value: release 0.5.0 has logged such blobs, and their ranges must go on.
        if value_sizes.iter().sum::<usize>() > MAX_VALUES_BYTES {
            return Err(WireError::TooLarge);
        }
        if ![0, value_sizes.len()].contains(&hashes.len()) {
            return Err(WireError::Damaged);
        }
        Ok(Self { message, head_bytes: head.len(), value_sizes, hashes })
    }

    /// Its size on the wire.
    pub fn weight_bytes(&self) -> u64 {
        (self.head_bytes + self.value_sizes.iter().sum::<usize>()) as u64
    }

    pub fn value_sizes(&self) -> &[usize] {
        &self.value_sizes
    }

    pub fn finish(self, values: Vec<Bytes>) -> Result<Message, WireError> {
        self.finish_with(values.into_iter().map(Value::new).collect())
    }

    /// For values whose fingerprints have been taken as they arrived.
    pub fn finish_with(mut self, values: Vec<Value>) -> Result<Message, WireError> {
        if values.len() != self.value_sizes.len() {
            return Err(WireError::Damaged);
        }
        let mut hashes = self.hashes.into_iter();
        for (slot, value) in self.message.values_mut().into_iter().zip(values) {
            *slot = Some(value).filter(|value| value.fingerprint() == slot.fingerprint()).ok_or(WireError::Damaged)?;
            slot.set_hash(hashes.next().flatten());
        }
        Ok(self.message)
    }
}
