//! What a node reports of the hard disks beside its flash. Format 7.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct Tiers {
    #[n(0)]
    pub flash_capacity_bytes: u64,
    #[n(1)]
    pub flash_used_bytes: u64,
    #[n(2)]
    pub flash_live_bytes: u64,
    /// Each drive that the node knows, and each listed path at which it has none. A path comes twice while the values
    /// of a drive that was replaced there are being repaired.
    #[n(3)]
    pub drives: Vec<DriveMetrics>,
    /// Live bytes that can't be read here: on drives that are away or lost, and in files that a drive came back without.
    #[n(4)]
    pub unreachable_bytes: u64,
    /// From flash to drives.
    #[n(5)]
    pub moved_bytes_total: u64,
    /// The part of the unreachable bytes whose keys are all known, and listed for repair.
    #[n(6)]
    pub listed_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct DriveMetrics {
    /// Where it is, or was last seen.
    #[n(0)]
    pub path: String,
    #[n(1)]
    pub state: DriveState,
    /// Why it is not up.
    #[n(2)]
    pub problem: Option<DriveProblem>,
    /// It has been taken off the node's list, and is being emptied. It may go once it is no longer reported.
    #[n(3)]
    pub is_leaving: bool,
    #[n(4)]
    pub capacity_bytes: u64,
    #[n(5)]
    pub used_bytes: u64,
    #[n(6)]
    pub live_bytes: u64,
    #[n(7)]
    pub read_bytes_total: u64,
    #[n(8)]
    pub written_bytes_total: u64,
    #[n(9)]
    pub busy_ms_total: u64,
    /// Jobs that have failed, in whole or in part.
    #[n(10)]
    pub errors_total: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum DriveState {
    #[n(0)]
    Up,
    /// Its values are read from peers, and it is waited for.
    #[default]
    #[n(1)]
    Away,
    /// Its values are being repaired from peers, or have been. It is taken back if it returns.
    #[n(2)]
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(rename_all = "snake_case")]
pub enum DriveProblem {
    /// The node has yet to read its label, or to check its files. That ends unaided.
    #[n(0)]
    Starting,
    /// Its path has no label: nothing is mounted there, or a new drive is.
    #[n(1)]
    Unlabelled,
    /// Its path has a drive of another flash folder. That is never written to.
    #[n(2)]
    Foreign,
    /// Its path has a copy of a drive that is in use at another. That is never written to.
    #[n(3)]
    Duplicate,
    /// Its path has another of the node's drives.
    #[n(4)]
    Replaced,
    /// It hangs, or has failed, for this cause.
    #[n(5)]
    Failed(#[n(0)] String),
}

impl DriveState {
    pub const ALL: [Self; 3] = [Self::Up, Self::Away, Self::Lost];

    pub fn name(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Away => "away",
            Self::Lost => "lost",
        }
    }
}

impl DriveMetrics {
    pub fn needs_operator(&self) -> bool {
        self.problem.as_ref().is_some_and(|problem| *problem != DriveProblem::Starting)
    }
}

impl crate::DiskMetrics {
    pub fn drives(&self) -> &[DriveMetrics] {
        self.tiers.as_ref().map_or(&[], |tiers| &tiers.drives)
    }

    /// Whether any is away or lost.
    pub fn lacks_drive(&self) -> bool {
        self.drives().iter().any(|drive| drive.state != DriveState::Up)
    }
}
