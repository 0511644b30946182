//! Names a prefix in the keys of notes. Notes outlast a purge, so their keys can't have the prefix itself.

use ring::digest::{SHA256, digest};

pub fn name(prefix: &str) -> String {
    hex::encode(&digest(&SHA256, prefix.as_bytes()).as_ref()[..16])
}

/// Before format 6. Anyone can find a prefix of their own that has the same one.
pub fn old_name(prefix: &str) -> String {
    format!("{:016x}", oncekv_types::checksum(prefix.as_bytes()))
}
