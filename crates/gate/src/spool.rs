//! Where slow uploads gather while memory is short: files with no name, which vanish when they are closed.
//!
//! They are never synced, and most are gone before the kernel would write them out. Together they take no more than
//! a fixed limit, nor more than they leave free.

use bytes::{BufMut, Bytes};
use oncekv_types::ValueBuffer;
use std::{
    fs::File,
    io::{self, ErrorKind, Seek, Write},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};
use tokio::sync::Semaphore;

const LIMIT_BYTES: u64 = 1 << 30;
const THREADS: usize = 4;

pub(crate) struct Spool {
    folder: PathBuf,
    used_bytes: AtomicU64,
    threads: Semaphore,
}

/// What has arrived of one upload.
pub(crate) struct Spooled {
    spool: Arc<Spool>,
    file: File,
    len_bytes: usize,
}

impl Spool {
    pub fn new(folder: PathBuf) -> Arc<Self> {
        Arc::new(Self { folder, used_bytes: AtomicU64::new(0), threads: Semaphore::new(THREADS) })
    }

    pub async fn begin(self: &Arc<Self>, bytes: Bytes) -> io::Result<Spooled> {
        let spool = self.clone();
        let create = move || Spooled { file: tempfile::tempfile_in(&spool.folder)?, spool, len_bytes: 0 }.write(&bytes);
        self.run(create).await
    }

    async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
        let _thread = self.threads.acquire().await.expect("it is never closed");
        tokio::task::spawn_blocking(work).await?
    }
}

impl Spooled {
    pub fn len_bytes(&self) -> usize {
        self.len_bytes
    }

    pub async fn append(self, bytes: Bytes) -> io::Result<Self> {
        self.spool.clone().run(move || self.write(&bytes)).await
    }

    pub async fn read(mut self) -> io::Result<Bytes> {
        let spool = self.spool.clone();
        let read = move || {
            let mut value = ValueBuffer::with_capacity(self.len_bytes);
            self.file.rewind()?;
            let read_bytes = io::copy(&mut self.file, &mut value.end().writer())?;
            if read_bytes == self.len_bytes as u64 { Ok(value.finish()) } else { Err(ErrorKind::UnexpectedEof.into()) }
        };
        spool.run(read).await
    }

    fn write(mut self, bytes: &[u8]) -> io::Result<Self> {
        self.len_bytes += bytes.len();
        let used_bytes = self.spool.used_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed) + bytes.len() as u64;
        let space = rustix::fs::fstatvfs(&self.file)?;
        if used_bytes > LIMIT_BYTES.min(space.f_bavail * space.f_frsize) {
            return Err(ErrorKind::StorageFull.into());
        }
        self.file.write_all(bytes)?;
        Ok(self)
    }
}

impl Drop for Spooled {
    fn drop(&mut self) {
        self.spool.used_bytes.fetch_sub(self.len_bytes as u64, Ordering::Relaxed);
    }
}
