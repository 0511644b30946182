//! Checks `storage.encrypted = "dm-crypt"` against what the kernel says of a folder's device.

use crate::config::{Config, Encrypted};
use anyhow::{Context, Result, ensure};
use rustix::fs::{major, minor};
use std::{fs, os::unix::fs::MetadataExt, path::Path};

/// How the UUID of a device begins that cryptsetup has made to encrypt. Those for dm-verity and dm-integrity begin with `CRYPT-` too.
const ENCRYPTING: [&str; 3] = ["CRYPT-LUKS1-", "CRYPT-LUKS2-", "CRYPT-PLAIN-"];

/// Call it before anything is written into a folder that is to hold the node's data. It need not exist yet.
pub fn check(config: &Config, folder: &Path) -> Result<()> {
    if config.storage.encrypted != Some(Encrypted::DmCrypt) {
        return Ok(());
    }
    let folder = std::path::absolute(folder)?;
    let nearest = folder.ancestors().find(|it| it.exists()).unwrap_or(&folder);
    let device = fs::metadata(nearest).with_context(|| format!("cannot look at {}", nearest.display()))?.dev();
    let device = format!("{}:{}", major(device), minor(device));
    ensure!(
        is_encrypted(&Path::new("/sys/dev/block").join(&device)),
        "storage.encrypted is \"dm-crypt\", but /sys shows none under {} (device {device}). Is its volume open and mounted? \
         For a volume that is encrypted out of this machine's sight, set \"by-provider\"",
        folder.display()
    );
    Ok(())
}

/// Whether every way from this device of sysfs to a disk passes through dm-crypt, as with LVM or RAID over LUKS.
fn is_encrypted(device: &Path) -> bool {
    if fs::read_to_string(device.join("dm/uuid")).is_ok_and(|uuid| ENCRYPTING.iter().any(|it| uuid.starts_with(it))) {
        return true;
    }
    if device.join("partition").exists() {
        return is_encrypted(&device.join(".."));
    }
    let below = Vec::from_iter(fs::read_dir(device.join("slaves")).into_iter().flatten());
    !below.is_empty() && below.iter().all(|entry| entry.as_ref().is_ok_and(|entry| is_encrypted(&entry.path())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_is_encrypted_only_if_every_way_to_a_disk_is() {
        let sys = tempfile::tempdir().unwrap();
        let device = |name: &str, uuid: &str, below: &[&str]| {
            let path = sys.path().join(name);
            ["dm", "slaves"].iter().for_each(|part| fs::create_dir_all(path.join(part)).unwrap());
            match uuid {
                "" => {}
                "partition" => fs::write(path.join("partition"), "1").unwrap(),
                uuid => fs::write(path.join("dm/uuid"), uuid).unwrap(),
            }
            for name in below {
                std::os::unix::fs::symlink(sys.path().join(name), path.join("slaves").join(name)).unwrap();
            }
            is_encrypted(&path)
        };
        assert!(!device("sda", "", &[]) && !device("sda/sda1", "partition", &[]));
        assert!(device("luks", "CRYPT-LUKS2-5f1c-disk1", &["sda"]) && device("plain", "CRYPT-PLAIN-disk2", &["sda"]));
        assert!(!device("integrity", "CRYPT-INTEGRITY-disk3", &["sda"]));
        assert!(device("lvm", "LVM-k3Jd", &["luks"]) && device("md0", "", &["lvm", "plain"]));
        assert!(device("md0/md0p1", "partition", &[]));
        assert!(!device("half", "LVM-p9Qe", &["luks", "sda"]));
        assert!(!is_encrypted(&sys.path().join("tmpfs")));
    }
}
