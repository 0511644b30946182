//! A temporary file that can be read many times at once, and is gone however the process ends.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::fd::AsRawFd,
    path::PathBuf,
    sync::{Arc, Mutex},
};

const MOST_IN_MEMORY_BYTES: usize = 16 << 20;

pub struct Spool(File);

impl Spool {
    pub fn new(file: File) -> Self {
        Self(file)
    }

    /// Good for as long as `self` lives.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    pub fn open(&self) -> io::Result<File> {
        File::open(self.path())
    }
}

/// Copies a pipe into a [`Spool`] as it is read. So the copy is never larger than what came, and never gets ahead of
/// the reader that may refuse it.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<Option<Kept>>>);

enum Kept {
    /// The first few reads, until it is known whether a copy is needed.
    InMemory(Vec<u8>),
    InFile(File),
}

struct Recorded {
    pipe: File,
    recorder: Recorder,
}

impl Recorder {
    /// Also gives the pipe to read from.
    pub fn new(pipe: File) -> (Self, impl Read + Send) {
        let recorder = Self(Arc::new(Mutex::new(Some(Kept::InMemory(Vec::new())))));
        (recorder.clone(), Recorded { pipe, recorder })
    }

    fn copy(&self) -> std::sync::MutexGuard<'_, Option<Kept>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// The spool is whole once the pipe has been read to its end.
    pub fn keep(self) -> io::Result<Spool> {
        let mut copy = self.copy();
        let file = copy.as_mut().expect("only `stop` takes it").file()?;
        Ok(Spool(file.try_clone()?))
    }

    pub fn stop(self) {
        *self.copy() = None;
    }
}

impl Kept {
    fn file(&mut self) -> io::Result<&mut File> {
        if let Self::InMemory(bytes) = self {
            let mut file = tempfile::tempfile().map_err(cant_copy)?;
            file.write_all(bytes).map_err(cant_copy)?;
            *self = Self::InFile(file);
        }
        let Self::InFile(file) = self else { unreachable!("it was just moved") };
        Ok(file)
    }

    fn add(&mut self, more: &[u8]) -> io::Result<()> {
        match self {
            Self::InMemory(bytes) if bytes.len() < MOST_IN_MEMORY_BYTES => bytes.write_all(more),
            _ => self.file()?.write_all(more).map_err(cant_copy),
        }
    }
}

fn cant_copy(error: io::Error) -> io::Error {
    io::Error::other(format!("can't copy it to a temporary file; TMPDIR says where: {error}"))
}

impl Read for Recorded {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.pipe.read(buffer)?;
        if let Some(copy) = &mut *self.recorder.copy() {
            copy.add(&buffer[..count])?;
        }
        Ok(count)
    }
}
