//! What the system's errors mean. Damage costs a node data, so only an error that proves it counts as that.

use oncekv_storage::disk::DiskError;
use rustix::io::Errno;
use std::{
    fmt::Display,
    io::{self, ErrorKind},
    thread,
    time::Duration,
};

/// Whether the device, or the file system's own checks, refused the bytes.
pub fn is_media_error(error: &io::Error) -> bool {
    const MEDIA: [Errno; 5] = [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN];
    Errno::from_io_error(error).is_some_and(|errno| MEDIA.contains(&errno))
}

/// Whether the system lacked something that others may give back: file handles, memory, locks or queue slots.
pub fn is_shortage(error: &io::Error) -> bool {
    const SHORTAGES: [Errno; 7] =
        [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN, Errno::NOBUFS, Errno::NOLCK, Errno::INTR];
    Errno::from_io_error(error).is_some_and(|errno| SHORTAGES.contains(&errno))
}

/// Waits out a shortage. A sync that failed may have dropped its data, so an attempt that syncs must also write.
pub fn patiently<T>(attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    retry_while(is_shortage, attempt)
}

/// Repeats the attempt, with growing pauses, for as long as it fails with an error that may pass.
pub fn retry_while<T, E: Display>(
    may_pass: impl Fn(&E) -> bool,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    const WARN_AT: Duration = Duration::from_millis(64);
    let mut pause = Duration::from_millis(1);
    loop {
        match attempt() {
            Err(error) if may_pass(&error) => {
                if pause == WARN_AT {
                    tracing::warn!(%error, "work on the disk is waiting for a shortage to pass");
                }
                thread::sleep(pause);
                pause = (pause * 2).min(4 * WARN_AT);
            }
            result => return result,
        }
    }
}

pub fn read_error(place: impl Display, error: io::Error) -> DiskError {
    if is_media_error(&error) || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) {
        return DiskError::Unreadable(format!("{place}: {error}").into());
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
    fn shortages_are_waited_out_and_nothing_else_is() {
        let mut errors = [Errno::MFILE, Errno::AGAIN, Errno::NOMEM, Errno::IO, Errno::MFILE].into_iter();
        let result = patiently(|| errors.next().map_or(Ok(()), |errno| Err(errno.into())));
        assert!(is_media_error(&result.unwrap_err()));
    }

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
