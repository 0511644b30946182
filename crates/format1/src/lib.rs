//! Reads the records of format 1, which release 0.1.0 wrote, and turns them into today's types.
//!
//! Format 1 is `postcard`, which encodes by position. So every `Deserialize` type here is frozen: neither its fields
//! nor their order may change. Only the conversions follow the rest of the code.

mod commands;
mod folder;
mod index;
mod journal;
mod tables;
mod vocabulary;

pub use folder::{Charter, Identity, PROBE, Witness, cluster_in_reply};
pub use index::{Checkpoint, Count, Extent, Holding, Place, Replica, Row};
pub use journal::{Entry, Log, Logs, Placed, Replayed};
pub use tables::{Run, rows};

/// The bytes have passed a checksum, and yet are no record of format 1.
pub type Error = postcard::Error;

fn invalid(error: Error) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, error)
}

/// Ignores whatever follows the record.
pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes)
}

/// The value of a [`oncekv_types::node_key`]. Migration changes no value, so a cluster may still hold these.
pub fn node_info(value: &[u8]) -> Option<oncekv_types::NodeInfo> {
    decode::<vocabulary::NodeInfo>(value).ok().map(Into::into)
}
