//! Drives in memory, for the [rig](crate::rig).

use bytes::Bytes;
use oncekv_storage::disk::{
    Absence, DiskError, Done, Drive, DriveJob, FileId, FileInfo, Label, Mount, MountId, Region,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, PartialEq)]
pub struct Platter {
    pub label: Label,
    pub capacity_bytes: u64,
    pub files: BTreeMap<FileId, Vec<u8>>,
}

impl Platter {
    pub fn blank(id: u64, capacity_bytes: u64) -> Self {
        Self { label: Label::blank(id), capacity_bytes, files: BTreeMap::new() }
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.files.values().map(|file| file.len() as u64).sum())
    }

    fn bytes(&mut self, region: &Region) -> Option<&mut [u8]> {
        self.files.get_mut(&region.file)?.get_mut(region.offset_bytes as usize..)?.get_mut(..region.len_bytes as usize)
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Bays {
    pub listed: BTreeSet<String>,
    pub watched: BTreeSet<String>,
    pub mounted: BTreeMap<String, (MountId, Platter)>,
    mounts: u64,
    pub written_bytes: u64,
    /// All reads then fail, as they do at a bad sector.
    pub fails_reads: bool,
    /// Each drive's id, with each file that has been made on it.
    made: BTreeSet<(u64, FileId)>,
}

impl Bays {
    pub fn mount(&mut self, path: &str, platter: Platter) {
        self.mounts += 1;
        self.mounted.insert(path.into(), (MountId(self.mounts), platter));
    }

    pub fn unmount(&mut self, path: &str) -> Platter {
        self.mounted.remove(path).expect("it is mounted").1
    }

    pub fn at(&mut self, path: &str) -> &mut Platter {
        &mut self.mounted.get_mut(path).expect("it is mounted").1
    }

    pub fn drives(&self) -> Vec<Drive> {
        let mount = |(id, platter): &(MountId, Platter)| Mount {
            id: *id,
            label: platter.label,
            capacity_bytes: platter.capacity_bytes,
            free_bytes: platter.free_bytes(),
        };
        let drive = |path: &String| Drive {
            path: path.clone(),
            is_listed: self.listed.contains(path),
            mount: self.mounted.get(path).map(mount).ok_or(Absence::Unlabelled),
            busy: Default::default(),
        };
        self.listed.union(&self.watched).map(drive).collect()
    }

    /// It does nothing if its file has gone.
    pub fn land_late(&mut self, mount: MountId, job: DriveJob) {
        let file = match &job {
            DriveJob::Refill { file, .. } => *file,
            DriveJob::Zero(regions) => regions[0].file,
            _ => unreachable!("no other is cut off"),
        };
        if self.mounted.values().any(|(id, platter)| *id == mount && platter.files.contains_key(&file)) {
            self.run(mount, job);
        }
    }

    pub fn run(&mut self, mount: MountId, job: DriveJob) -> Done {
        let Some((_, platter)) = self.mounted.values_mut().find(|(id, _)| *id == mount) else {
            return Done::Failed(DiskError::Away("it is unmounted".into()));
        };
        match job {
            DriveJob::Read { regions, .. } if self.fails_reads => {
                return Done::Read(vec![Err(DiskError::Unreadable("a bad sector".into())); regions.len()]);
            }
            DriveJob::Read { regions, .. } => {
                let mut read = |region| platter.bytes(region).map(|bytes| Bytes::copy_from_slice(bytes));
                let gone = || DiskError::Unreadable("it is gone, or short".into());
                return Done::Read(regions.iter().map(|region| read(region).ok_or_else(gone)).collect());
            }
            DriveJob::Append(run) if run.region.len_bytes > platter.free_bytes() => {
                return Done::Failed(DiskError::Full);
            }
            DriveJob::Append(run) => {
                let Region { file, offset_bytes, len_bytes } = run.region;
                assert!(offset_bytes > 0 || self.made.insert((platter.label.id, file)), "{file} is made twice");
                let bytes = platter.files.entry(file).or_default();
                assert_eq!(bytes.len() as u64, offset_bytes, "that is not the end of {file}");
                bytes.resize((offset_bytes + len_bytes) as usize, 0);
                for (at, part) in &run.parts {
                    bytes[offset_bytes as usize + at..][..part.len()].copy_from_slice(part);
                }
                self.written_bytes += len_bytes;
            }
            DriveJob::Refill { file, runs, lengths } => {
                assert!(platter.files[&file].len() as u64 >= lengths.start, "{file} is short");
                for run in runs {
                    let bytes = platter.bytes(&run.region).unwrap();
                    bytes.fill(0);
                    run.parts.iter().for_each(|(at, part)| bytes[*at..][..part.len()].copy_from_slice(part));
                    self.written_bytes += run.region.len_bytes;
                }
                let bytes = platter.files.get_mut(&file).unwrap();
                bytes.resize(bytes.len().max(lengths.end as usize), 0);
            }
            DriveJob::Remove(file) => _ = platter.files.remove(&file),
            DriveJob::Zero(regions) => regions.iter().for_each(|region| platter.bytes(region).unwrap().fill(0)),
            DriveJob::List => {
                let lengths = platter.files.iter().map(|(&file, bytes)| (file, bytes.len() as u64));
                let info = |(file, len_bytes)| FileInfo { file, len_bytes, backed_bytes: len_bytes };
                return Done::Listed(lengths.map(info).collect());
            }
            DriveJob::Check => {}
            DriveJob::SetLabel(label) => platter.label = label,
        }
        Done::Ok
    }
}
