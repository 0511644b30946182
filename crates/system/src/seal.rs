//! Small records that prove themselves whole: `length: u32 | CRC-64 of the body: u64 | body`, little-endian, with
//! the body in CBOR. Bytes after the body are ignored.

use oncekv_types::{
    checksum,
    format::{self, Encoded},
};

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

pub fn seal(value: &impl Encoded) -> Vec<u8> {
    let body = format::encode(value);
    [&prefix(&body)[..], &body].concat()
}

/// `None` if the record is torn or damaged.
pub fn body(bytes: &[u8]) -> Option<&[u8]> {
    let (given, rest) = bytes.split_first_chunk()?;
    rest.get(..body_len(given)).filter(|body| prefix(body) == *given)
}
