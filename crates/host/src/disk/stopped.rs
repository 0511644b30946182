//! A stopped node's disk, which can only be read.

use super::{DiskId, INDEX, WitnessFile, drives::StoppedDrives, files::Files};
use crate::files::real;
use oncekv_index::Index;
use oncekv_storage::disk::{Disk, DiskError, Done, Drive, FileInfo, Job, ReadJob, Tables, Usage, Witness};
use std::{path::Path, sync::Arc};

const CACHE_BYTES: u64 = 128 << 20;

pub(crate) struct StoppedDisk {
    id: DiskId,
    files: Files,
    drives: StoppedDrives,
    tables: Arc<dyn Tables>,
}

impl StoppedDisk {
    pub fn open(folder: &Path, id: DiskId) -> Result<Self, DiskError> {
        Ok(Self {
            id,
            files: Files::new(folder, false)?,
            drives: StoppedDrives::default(),
            tables: Index::read_only(real(), &folder.join(INDEX), CACHE_BYTES)?,
        })
    }
}

fn read_only() -> DiskError {
    DiskError::Io("the folder is open only for reading".into())
}

impl Disk for StoppedDisk {
    fn run(&self, job: Job) -> Done {
        match job {
            Job::Read(ReadJob { regions, .. }) => Done::Read(self.files.read(&regions)),
            Job::OnDrive(mount, job) => self.drives.run(mount, job),
            _ => Done::Failed(read_only()),
        }
    }

    fn files(&self) -> Result<Vec<FileInfo>, DiskError> {
        self.files.list()
    }

    fn tables(&self) -> Arc<dyn Tables> {
        self.tables.clone()
    }

    fn usage(&self) -> Usage {
        Usage::default()
    }

    fn folder_number(&self) -> u64 {
        self.id.0 as u64
    }

    fn drives(&self) -> Vec<Drive> {
        self.drives.report()
    }

    fn watch_drive(&self, path: &str, _: bool) {
        self.drives.watch(path);
    }

    fn witness(&self) -> Option<Witness> {
        WitnessFile::peek(self.id)
    }

    fn set_witness(&self, _: Option<Witness>) -> Result<(), DiskError> {
        Err(read_only())
    }
}
