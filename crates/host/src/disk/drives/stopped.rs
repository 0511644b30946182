//! A stopped node's drives, which can only be read. Each call waits for its device.

use super::{
    bay::{Found, Prober, describe},
    jobs::Device,
};
use oncekv_storage::disk::{Absence, DiskError, Done, Drive, DriveJob, MountId};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// A mount's number is its place in the list.
#[derive(Default)]
pub struct StoppedDrives(Mutex<Vec<(String, Arc<Found>)>>);

impl StoppedDrives {
    pub fn watch(&self, path: &str) {
        let mut drives = self.0.lock();
        if drives.iter().all(|(other, _)| other != path) {
            drives.push((path.into(), Prober::default().probe(path.as_ref(), false).into()));
        }
    }

    pub fn report(&self) -> Vec<Drive> {
        let report = |(number, (path, found)): (u64, &(String, Arc<Found>))| {
            let found: Result<&Device, _> = Result::as_ref(found).map_err(Absence::clone);
            let mount = found.and_then(|device| describe(MountId(number), device, u64::MAX));
            Drive { path: path.clone(), is_listed: true, mount, busy: Duration::ZERO }
        };
        (0..).zip(self.0.lock().iter()).map(report).collect()
    }

    pub fn run(&self, mount: MountId, job: DriveJob) -> Done {
        let found = self.0.lock().get(mount.0 as usize).map(|(_, found)| found.clone());
        match found.as_deref() {
            Some(Ok(device)) => device.run(job),
            _ => Done::Failed(DiskError::Away("no drive is there".into())),
        }
    }
}
