//! A temporary file that can be read many times at once, and is gone however the process ends.

use std::{
    fs::File,
    io::{self, Read},
    os::fd::AsRawFd,
    path::PathBuf,
};

pub struct Spool(File);

impl Spool {
    pub fn new(file: File) -> Self {
        Self(file)
    }

    pub fn fill(mut source: impl Read) -> io::Result<Self> {
        let mut file = tempfile::tempfile()?;
        io::copy(&mut source, &mut file)?;
        Ok(Self(file))
    }

    /// Good for as long as `self` lives.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    pub fn open(&self) -> io::Result<File> {
        File::open(self.path())
    }
}
