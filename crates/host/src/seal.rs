//! Small records that prove themselves whole: `length: u32 | CRC-64 of the body: u64 | body`, little-endian, with
//! the body in `postcard`. Bytes after the body are ignored, and so are fields added at its end by a later release.

use oncekv_types::checksum;
use serde::{Serialize, de::DeserializeOwned};

pub const PREFIX_BYTES: usize = 12;

pub fn prefix(body: &[u8]) -> [u8; PREFIX_BYTES] {
    let mut prefix = [0; PREFIX_BYTES];
    prefix[..4].copy_from_slice(&u32::try_from(body.len()).expect("records are small").to_le_bytes());
    prefix[4..].copy_from_slice(&checksum(body).to_le_bytes());
    prefix
}

pub fn body_len(prefix: &[u8; PREFIX_BYTES]) -> usize {
    u32::from_le_bytes([prefix[0], prefix[1], prefix[2], prefix[3]]) as usize
}

pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("our records always serialise");
    [&prefix(&body)[..], &body].concat()
}

/// `None` if the record is torn or damaged.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (given, rest) = bytes.split_first_chunk()?;
    let body = rest.get(..body_len(given)).filter(|body| prefix(body) == *given)?;
    postcard::from_bytes(body).ok()
}
