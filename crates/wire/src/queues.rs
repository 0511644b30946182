//! What a follower with a busy disk tells its leaders, so that they can share it out.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::NameHash;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct DiskQueue {
    /// How long the disk would take to write what it has been given, at the speed below.
    #[n(0)]
    pub length_ms: u16,
    #[n(1)]
    pub bytes_per_s: u64,
    /// The tenant of a small write that the sender has just led.
    #[n(2)]
    pub small_writer: Option<NameHash>,
    /// The party that has wanted more than its ration for longest, and for how many ticks.
    #[cbor(n(3), decode_with = "oncekv_types::format::strict")]
    pub hungriest: Option<(Party, u8)>,
}

/// One tenant's small writes, its large ones, or its bulk work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, CborLen)]
pub struct Party {
    #[n(0)]
    pub tenant: NameHash,
    #[n(1)]
    pub kind: PartyKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum PartyKind {
    #[n(0)]
    Small,
    #[n(1)]
    Large,
    #[n(2)]
    Bulk,
}
