//! Notices files that are deleted from a drive in use. Or its node would count as a whole copy until the scrub came by.

use super::folder::{DriveFolder, cold_file};
use oncekv_storage::disk::FileId;
use parking_lot::Mutex;
use std::{collections::BTreeSet, io, time::SystemTime};

#[derive(Default)]
pub struct Census {
    /// Each is added once it exists, and taken out before it is removed.
    pub files: Mutex<BTreeSet<FileId>>,
    /// Of the folder, when none was last missing.
    changed_at: Mutex<Option<SystemTime>>,
}

impl Census {
    pub fn lacks_file(&self, folder: &DriveFolder) -> io::Result<bool> {
        let changed_at = Some(folder.changed_at()?);
        if *self.changed_at.lock() == changed_at {
            return Ok(false);
        }
        let mut unseen = self.files.lock().clone();
        folder.names()?.iter().filter_map(cold_file).for_each(|file| _ = unseen.remove(&file));
        let lacks_one = !unseen.is_disjoint(&self.files.lock());
        *self.changed_at.lock() = changed_at.filter(|_| !lacks_one);
        Ok(lacks_one)
    }
}
