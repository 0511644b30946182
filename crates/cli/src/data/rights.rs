//! Who may use a local file: its owner, group, mode, access control list and security label.

use rustix::{
    buffer::spare_capacity,
    fs::{Mode, XattrFlags, fchmod, fgetxattr, fremovexattr, fsetxattr},
    io::Errno,
};
use std::{
    fs::File,
    io,
    os::unix::fs::{MetadataExt, fchown},
};

const ATTRIBUTES: [&str; 3] = ["system.posix_acl_access", "system.nfs4_acl", "security.selinux"];
/// Linux allows no more.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// `new` must be for its owner alone. In this order, no step opens it to others whom `old` keeps out.
/// Only what differs is set, since some file systems can set nothing.
pub fn copy_rights(old: &File, new: &File) -> io::Result<()> {
    let (wanted, at_first) = (old.metadata()?, new.metadata()?);
    if at_first.gid() != wanted.gid() {
        fchown(new, None, Some(wanted.gid()))?;
    }
    for name in ATTRIBUTES {
        match attribute(old, name)? {
            same if same == attribute(new, name)? => {}
            Some(value) => fsetxattr(new, name, &value, XattrFlags::empty())?,
            // It came from the folder.
            None => fremovexattr(new, name)?,
        }
    }
    if new.metadata()?.mode() & 0o777 != wanted.mode() & 0o777 {
        fchmod(new, Mode::from(wanted.mode() & 0o777))?;
    }
    if at_first.uid() != wanted.uid() {
        fchown(new, Some(wanted.uid()), None)?;
    }
    Ok(())
}

/// Its type counts too.
pub fn have_same_rights(one: &File, other: &File) -> io::Result<bool> {
    let rights = |file: &File| {
        let attributes = ATTRIBUTES.iter().map(|name| attribute(file, name)).collect::<io::Result<Vec<_>>>()?;
        file.metadata().map(|it| (it.uid(), it.gid(), it.mode(), attributes))
    };
    Ok(rights(one)? == rights(other)?)
}

fn attribute(file: &File, name: &str) -> io::Result<Option<Vec<u8>>> {
    let mut value = Vec::with_capacity(MAX_ATTRIBUTE_BYTES);
    match fgetxattr(file, name, spare_capacity(&mut value)) {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(None),
        read => Ok(read.map(|_| Some(value))?),
    }
}
