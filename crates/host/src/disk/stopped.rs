//! A stopped node's disk, which can only be read.

use super::{DiskId, INDEX, WitnessFile, files::Files};
use crate::files::real;
use oncekv_index::Index;
use oncekv_storage::disk::{Disk, DiskError, Done, FileInfo, Job, ReadJob, Tables, Usage, Witness};
use std::{path::Path, sync::Arc};

const CACHE_BYTES: u64 = 128 << 20;

pub(crate) struct StoppedDisk {
    id: DiskId,
    files: Files,
    tables: Arc<dyn Tables>,
}

impl StoppedDisk {
    pub fn open(folder: &Path, id: DiskId) -> Result<Self, DiskError> {
        Ok(Self {
            id,
            files: Files::new(folder, false)?,
            tables: Index::read_only(real(), &folder.join(INDEX), CACHE_BYTES)?,
        })
    }
}

fn read_only() -> DiskError {
    DiskError::Io("the folder is open only for reading".into())
}

impl Disk for StoppedDisk {
    fn run(&self, job: Job) -> Done {
        let Job::Read(ReadJob { regions, .. }) = job else { return Done::Failed(read_only()) };
        Done::Read(self.files.read(&regions))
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

    fn witness(&self) -> Option<Witness> {
        WitnessFile::peek(self.id)
    }

    fn set_witness(&self, _: Option<Witness>) -> Result<(), DiskError> {
        Err(read_only())
    }
}
