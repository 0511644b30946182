//! What a checkpoint remembers of the node's drives. Format 7.

use crate::disk::{DriveNumber, Label};
use minicbor::{CborLen, Decode, Encode};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct KnownDrives {
    /// As in the labels of its drives.
    #[n(0)]
    pub folder: u64,
    #[n(1)]
    pub drives: Vec<KnownDrive>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct KnownDrive {
    #[n(0)]
    pub number: DriveNumber,
    /// Its label's. `None` if damage to the index has left only items that name its files.
    #[n(1)]
    pub id: Option<u64>,
    /// Where it was last seen, and how large it was.
    #[n(2)]
    pub path: String,
    #[n(3)]
    pub capacity_bytes: u64,
    /// No file of this count or a later one has been begun.
    #[n(4)]
    pub next_file: u32,
    /// The count of the file that the scrub reads next.
    #[n(5)]
    pub scrub_from: u32,
    #[n(6)]
    pub is_lost: bool,
    /// It has files that a later state of this flash has made or changed. That may yet be put back, and would need them.
    #[n(7)]
    pub is_ahead: bool,
}

impl KnownDrive {
    pub fn new(number: DriveNumber) -> Self {
        Self {
            number,
            id: None,
            path: String::new(),
            capacity_bytes: 0,
            next_file: 0,
            scrub_from: 0,
            is_lost: false,
            is_ahead: false,
        }
    }

    pub fn is_in_range(&self) -> bool {
        self.number.0 < DriveNumber::COUNT && self.next_file <= crate::drive::FILES_ON_A_DRIVE
    }

    /// Whether the label is this drive's, in a store whose folder has that number.
    pub fn has_label(&self, label: &Label, folder: u64) -> bool {
        match (self.id, label.owner) {
            (_, Some(owner)) if owner.folder != folder => false,
            (Some(id), _) => id == label.id,
            (None, owner) => owner.is_some_and(|owner| owner.number == self.number),
        }
    }
}
