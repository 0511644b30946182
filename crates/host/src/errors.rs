//! What the system's errors mean. Damage costs a node data, so only an error that proves it counts as that.

use oncekv_storage::disk::DiskError;
use rustix::io::Errno;
use std::{
    fmt::Display,
    io::{self, ErrorKind},
};

/// Whether the device, or the file system's own checks, refused the bytes.
pub fn is_media_error(error: &io::Error) -> bool {
    const MEDIA: [Errno; 5] = [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN];
    Errno::from_io_error(error).is_some_and(|errno| MEDIA.contains(&errno))
}

pub fn read_error(place: impl Display, error: io::Error) -> DiskError {
    if is_media_error(&error) || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) {
        return DiskError::Unreadable(format!("{place}: {error}"));
    }
    io_error(place, error)
}

/// For anything but a read.
pub fn io_error(place: impl Display, error: io::Error) -> DiskError {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => DiskError::Full,
        _ => DiskError::Io(format!("{place}: {error}")),
    }
}

pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_of_the_system_is_never_taken_for_damage() {
        let is_damage = |errno: Errno| matches!(read_error("file", errno.into()), DiskError::Unreadable(_));
        for errno in [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::ACCESS, Errno::AGAIN, Errno::NODEV, Errno::STALE]
        {
            assert!(!is_damage(errno), "{errno}");
        }
        for errno in [Errno::IO, Errno::NODATA, Errno::BADMSG, Errno::NOENT] {
            assert!(is_damage(errno), "{errno}");
        }
    }
}
