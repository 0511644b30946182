//! Identifiers. Each has a type of its own, so that one can't stand in for another.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::{fmt, ops, str::FromStr};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(transparent)]
        pub struct $name(#[n(0)] pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, "{:x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

/// Counts the records appended to a node's log since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub u64);

impl Lsn {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn since(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

id! {
    /// A node. It follows from the node's name, so it outlives the node's disk.
    NodeId
}
id! {
    /// A range of keys, and its Raft group.
    RangeId
}
id! {
    /// One member of one range. A node that leaves a range and joins it again gets a new one.
    ReplicaId
}
id! {
    /// One run of a node's process, drawn at random when it starts.
    BootId
}
id! {
    /// A stretch of a node's life with no long absence, drawn at random after each. It outlasts a quick restart.
    PresenceId
}
id! {
    /// A stretch of time over which a node has provably forgotten nothing that it synced.
    ///
    /// It survives a killed process. A reboot, or an old, empty or damaged disk, starts a new one.
    /// Zero is no node's epoch, and stands for "unknown".
    Epoch
}

impl Epoch {
    /// The bits that all epochs of one folder share. The other 40 tell those epochs apart.
    const FOLDER: u64 = u64::MAX << 40;

    /// The epoch that follows this one on the same folder. An empty folder has none, and begins with `random` itself.
    pub fn followed_by(self, random: Self) -> Self {
        if self == Self::default() { random } else { Self(self.0 & Self::FOLDER | random.0 & !Self::FOLDER) }
    }

    /// Whether both are of one folder, or of copies of it.
    pub fn shares_folder_with(self, other: Self) -> bool {
        (self.0 ^ other.0) & Self::FOLDER == 0
    }
}

impl NodeId {
    pub fn of(name: &str) -> Self {
        Self(crate::checksum(name.as_bytes()))
    }
}

impl RangeId {
    /// The range that holds [`crate::Space::System`]. Its leader runs placement. It never splits or merges.
    pub const SYSTEM: Self = Self(1);
}

/// A name that no other write, scan or check anywhere ever gets.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode, CborLen,
)]
pub struct Unique {
    #[n(0)]
    pub boot: BootId,
    #[n(1)]
    pub serial: u64,
}

/// Names one write, and the bytes that it stored. Versions have no meaningful order.
pub type Version = Unique;

impl fmt::Display for Unique {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "v{:x}.{:x}", self.boot.0, self.serial)
    }
}

impl fmt::Debug for Unique {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a version that this store gave out")]
pub struct BadVersion;

impl FromStr for Unique {
    type Err = BadVersion;

    fn from_str(text: &str) -> Result<Self, BadVersion> {
        let (boot, serial) = text.strip_prefix('v').and_then(|rest| rest.split_once('.')).ok_or(BadVersion)?;
        // Versions are compared as text, so another spelling of the same numbers is another version.
        let hex = |digits: &str| {
            let is_lowercase = digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
            let is_as_printed = is_lowercase && (digits == "0" || !digits.starts_with('0'));
            u64::from_str_radix(digits, 16).ok().filter(|_| is_as_printed).ok_or(BadVersion)
        };
        Ok(Self { boot: BootId(hex(boot)?), serial: hex(serial)? })
    }
}

/// A number that only grows. It is stored, sent and printed as the bare number.
macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, Encode, Decode, CborLen)]
        #[serde(transparent)]
        #[cbor(transparent)]
        pub struct $name(#[n(0)] pub u64);

        impl $name {
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

counter! {
    /// A Raft term. Zero is before every term, and stands for "none".
    Term
}
counter! {
    /// The number of an entry in a Raft log. Zero is before every entry.
    LogIndex
}
counter! {
    /// Counts a range's descriptors. Of two that have the same key, the one with the greater generation is later.
    Generation
}

/// What a recovery adds to a range's generation and index: enough that nothing of the lost members' can be later.
pub const LEAP: u64 = 1 << 20;

/// Rises with each recovery of a range's keys.
pub fn era(generation: Generation) -> u64 {
    generation.0 / LEAP
}

/// The generation so many descriptors later.
impl ops::Add<u64> for Generation {
    type Output = Self;

    fn add(self, descriptors: u64) -> Self {
        Self(self.0 + descriptors)
    }
}

impl LogIndex {
    /// After every entry.
    pub const MAX: Self = Self(u64::MAX);

    pub fn previous(self) -> Self {
        Self(self.0 - 1)
    }

    /// The indexes after this one, without end.
    pub fn following(self) -> impl Iterator<Item = Self> {
        (self.0 + 1..).map(Self)
    }

    /// The indexes after this one, up to and including `last`.
    pub fn following_to(self, last: Self) -> impl Iterator<Item = Self> {
        (self.0 + 1..=last.0).map(Self)
    }

    /// How many entries later this is than `other`. `None` if it is earlier.
    pub fn entries_since(self, other: Self) -> Option<u64> {
        self.0.checked_sub(other.0)
    }
}

/// The index so many entries later.
impl ops::Add<u64> for LogIndex {
    type Output = Self;

    fn add(self, entries: u64) -> Self {
        Self(self.0 + entries)
    }
}

/// The number of entries from an earlier index to this one.
impl ops::Sub for LogIndex {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

/// A place in a Raft log. The greater position belongs to the more up-to-date log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen,
)]
pub struct Position {
    #[n(0)]
    pub term: Term,
    #[n(1)]
    pub index: LogIndex,
}

/// A point in the logs that have held a key. Later points compare greater, across splits, merges and recoveries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, CborLen)]
pub struct AsOf {
    #[n(0)]
    pub generation: Generation,
    #[n(1)]
    pub index: LogIndex,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_has_only_the_spelling_that_it_is_printed_in() {
        for text in ["v0.0", "va0.1f", "vffffffffffffffff.10"] {
            assert_eq!(text.parse::<Unique>().unwrap().to_string(), text);
        }
        for text in ["v00.1", "v1.01", "vA.1", "v+1.1", "v.1", "v1.", "1.1", "v1.1.1", "v1.10000000000000000"] {
            assert_eq!(text.parse::<Unique>(), Err(BadVersion), "{text}");
        }
    }
}
