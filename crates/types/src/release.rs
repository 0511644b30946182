//! Releases, the formats that each can work in, and the format that a cluster is in.
//!
//! A cluster moves to a later format in two steps. First every node stores that the format is *required*, which
//! bars earlier releases from its folder and its connections. Only then is the format *active*, and may be written.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A set of records, messages and commands, and what they mean. Zero stands for "unknown".
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen,
)]
#[cbor(transparent)]
pub struct Format(#[n(0)] pub u16);

impl Format {
    /// The earliest that a running node can be in. A folder from before is raised to it as its node starts.
    pub const OLDEST: Self = Self::SEVENTH;
    pub const SIXTH: Self = Self(6);
    pub const SEVENTH: Self = Self(7);
    pub const EIGHTH: Self = Self(8);
    pub const NEWEST: Self = Self::EIGHTH;
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Where a cluster stands, as far as one node knows. Neither ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Formats {
    /// What every node must be able to read.
    #[n(0)]
    pub required: Format,
    /// What nodes may write.
    #[n(1)]
    pub active: Format,
    /// Format 7.
    #[cbor(n(2), default, skip_if = "crate::format::is_default")]
    #[serde(default, skip_serializing_if = "crate::format::is_default")]
    pub encryption: Encryption,
}

impl Formats {
    pub fn at(format: Format) -> Self {
        Self { required: format, active: format, encryption: Encryption::Optional }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            required: self.required.max(other.required),
            active: self.active.max(other.active),
            encryption: self.encryption.max(other.encryption),
        }
    }
}

/// Whether a cluster keeps its data only on encrypted devices. It rises in the same two steps as a format.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen,
)]
#[cbor(index_only)]
#[serde(rename_all = "lowercase")]
pub enum Encryption {
    #[default]
    #[n(0)]
    Optional,
    /// Every node has had `storage.encrypted` at once. A node that knows this links to none without it.
    #[n(1)]
    Required,
    /// Every node has stored that. So clients may be promised it.
    #[n(2)]
    Active,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster keeps its data only on encrypted devices, and this node lacks `storage.encrypted`; encrypt its devices, and set that"
)]
pub struct NotEncrypted;

impl Encryption {
    /// Whether that node can be a member.
    pub fn check(self, node: &crate::NodeInfo) -> Result<(), NotEncrypted> {
        if node.is_encrypted || self == Self::Optional { Ok(()) } else { Err(NotEncrypted) }
    }
}

/// A version of the program.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Release {
    /// Such as `0.2.0`. Empty if it is unknown.
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub oldest_format: Format,
    #[n(2)]
    pub newest_format: Format,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    #[error("release {release} lacks format {required}, which the cluster requires; install a later release")]
    TooOld { release: String, required: Format },
    #[error(
        "the cluster is in format {active}, which release {release} doesn't work in; stop every node, and start them all in this release"
    )]
    TooNew { release: String, active: Format },
}

impl Release {
    pub fn this() -> Self {
        Self { name: env!("CARGO_PKG_VERSION").into(), oldest_format: Format::OLDEST, newest_format: Format::NEWEST }
    }

    /// Whether it can be a member of a cluster that stands there.
    pub fn check(&self, formats: Formats) -> Result<(), Unsupported> {
        if self.newest_format < formats.required {
            Err(Unsupported::TooOld { release: self.name.clone(), required: formats.required })
        } else if self.oldest_format > formats.active {
            Err(Unsupported::TooNew { release: self.name.clone(), active: formats.active })
        } else {
            Ok(())
        }
    }
}
