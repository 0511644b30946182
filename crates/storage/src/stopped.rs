//! Reads a stopped node's files, on flash and on the drives that its last checkpoint knows. It changes nothing.

use crate::{
    Result,
    disk::{Disk, DiskError, Done, DriveJob, DriveNumber, FileInfo, Job, Label, MountId, Purpose, Region},
    index::Index,
    model::KnownDrives,
};
use bytes::Bytes;
use itertools::Itertools;
use std::collections::BTreeMap;

/// Whether the stopped node may have values on the drive with this label.
pub fn owns_drive(disk: &dyn Disk, label: &Label) -> Result<bool> {
    let Some(KnownDrives { folder, drives }) = Index::new(disk.tables()).view().checkpoint()?.drives else {
        return Ok(false);
    };
    Ok(drives.iter().any(|drive| drive.has_label(label, folder)))
}

pub struct Devices<'a> {
    disk: &'a dyn Disk,
    /// For one that is not there, where it was last seen.
    mounts: BTreeMap<DriveNumber, std::result::Result<MountId, String>>,
}

impl<'a> Devices<'a> {
    pub fn find(disk: &'a dyn Disk, known: Option<&KnownDrives>) -> Self {
        let (folder, drives) = known.map_or((0, &[][..]), |known| (known.folder, &known.drives));
        drives.iter().filter(|drive| !drive.path.is_empty()).for_each(|drive| disk.watch_drive(&drive.path, true));
        let found = Vec::from_iter(disk.drives().into_iter().filter_map(|path| path.mount.ok()));
        let mounts = drives.iter().map(|drive| {
            let mount = found.iter().find(|mount| drive.has_label(&mount.label, folder));
            (drive.number, mount.map(|mount| mount.id).ok_or_else(|| drive.path.clone()))
        });
        Self { disk, mounts: mounts.collect() }
    }

    /// Leaves out the drives that are away.
    pub fn files(&self) -> Result<Vec<FileInfo>> {
        let mut files = self.disk.files()?;
        for (&number, &mount) in self.mounts.iter().filter_map(|(number, mount)| Some((number, mount.as_ref().ok()?))) {
            if let Done::Listed(listed) = self.disk.run(Job::OnDrive(mount, DriveJob::List)) {
                files.extend(
                    listed.into_iter().filter(|it| it.file.segment().and_then(|id| id.drive()) == Some(number)),
                );
            }
        }
        Ok(files)
    }

    /// One result for each region. Any that a drive doesn't give is [`DiskError::Unreadable`].
    pub fn read(&self, regions: Vec<Region>) -> Result<Vec<Result<Bytes>>> {
        let mut results = Vec::new();
        let by_drive = regions.into_iter().enumerate().into_group_map_by(|(_, it)| it.file.segment()?.drive());
        for (drive, regions) in by_drive.into_iter().sorted_by_key(|(drive, _)| *drive) {
            let (positions, regions): (Vec<_>, Vec<_>) = regions.into_iter().unzip();
            let read = match drive {
                None => self.disk.run(Job::Read(regions.into())).into_regions()?,
                Some(number) => self.read_drive(number, regions),
            };
            results.extend(positions.into_iter().zip(read));
        }
        Ok(results.into_iter().sorted_by_key(|(at, _)| *at).map(|(_, result)| result).collect())
    }

    fn read_drive(&self, number: DriveNumber, regions: Vec<Region>) -> Vec<Result<Bytes>> {
        let count = regions.len();
        let read = match self.mounts.get(&number) {
            Some(Ok(mount)) => self
                .disk
                .run(Job::OnDrive(*mount, DriveJob::Read { regions, purpose: Purpose::Background }))
                .into_regions(),
            Some(Err(path)) => Err(DiskError::Away(format!("it was last seen at {path}"))),
            None => Err(DiskError::Away("nothing says which it is".into())),
        };
        let regions = read.unwrap_or_else(|error| vec![Err(error); count]).into_iter();
        regions.map(|region| region.map_err(|error| DiskError::Unreadable(error.to_string().into()))).collect()
    }
}
