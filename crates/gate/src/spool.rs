//! Where slow clients' bodies wait while memory is short: files with no name, which vanish when they are closed.
//!
//! They are never synced, and most are gone before the kernel would write them out. Together they take no more than
//! they leave free, and on a large disk far less. Downloads leave half of that to uploads, which can't wait in memory.
//!
//! A body may wait here for long after its key is deleted and purged. So each file is encrypted, with a key of its own
//! that is only ever in memory.

use bytes::{BufMut, Bytes};
use chacha20::{
    ChaCha20, KeyIvInit,
    cipher::{StreamCipher, StreamCipherSeek},
};
use oncekv_types::ValueBuffer;
use std::{
    fs::File,
    io::{self, ErrorKind, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};
use tokio::{runtime::Handle, sync::Semaphore};

/// They may take this much, or this share of the free space if that is more.
const LIMIT_BYTES: u64 = 2 << 30;
const FREE_SHARE: u64 = 4;
/// Downloads may use this share of that.
const DOWNLOADS_SHARE: u64 = 2;
const THREADS: usize = 4;
/// No budget counts the buffer in which bytes are encrypted or decrypted.
const STEP_BYTES: usize = 64 << 10;

fn limit_bytes(free_bytes: u64) -> u64 {
    LIMIT_BYTES.max(free_bytes / FREE_SHARE).min(free_bytes)
}

pub(crate) struct Spool {
    folder: PathBuf,
    claimed_bytes: AtomicU64,
    threads: Semaphore,
}

/// One connection's file.
pub(crate) struct Spooled {
    spool: Arc<Spool>,
    /// It is made at its first use, on a thread that may block.
    file: Option<File>,
    key: [u8; 32],
    len_bytes: usize,
    claimed_bytes: usize,
}

impl Spool {
    pub fn new(folder: PathBuf) -> Arc<Self> {
        Arc::new(Self { folder, claimed_bytes: AtomicU64::new(0), threads: Semaphore::new(THREADS) })
    }

    pub fn empty(self: &Arc<Self>) -> Spooled {
        Spooled { spool: self.clone(), file: None, key: oncekv_runtime::random(), len_bytes: 0, claimed_bytes: 0 }
    }

    /// Whether downloads might lack the room for this much. What they write also lowers their limit, so it asks for twice.
    pub fn is_short_of(&self, bytes: usize) -> bool {
        self.claimed_bytes.load(Ordering::Relaxed) + 2 * bytes as u64 > self.limit_bytes() / DOWNLOADS_SHARE
    }

    fn limit_bytes(&self) -> u64 {
        limit_bytes(rustix::fs::statvfs(&self.folder).map_or(0, |space| space.f_bavail * space.f_frsize))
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

    /// What it has claimed, and not yet used.
    pub fn room_bytes(&self) -> usize {
        self.claimed_bytes - self.len_bytes
    }

    pub fn claim_for_download(&mut self, bytes: usize) -> bool {
        self.claim(bytes, DOWNLOADS_SHARE)
    }

    /// Claims more room, unless all claims would then be over this share of the limit.
    fn claim(&mut self, bytes: usize, share: u64) -> bool {
        let limit_bytes = self.spool.limit_bytes() / share;
        let add = |all: u64| Some(all + bytes as u64).filter(|&all| all <= limit_bytes);
        let has_room = self.spool.claimed_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).is_ok();
        self.claimed_bytes += if has_room { bytes } else { 0 };
        has_room
    }

    pub async fn append(mut self, bytes: Bytes) -> io::Result<Self> {
        let spool = self.spool.clone();
        let write = move || {
            if bytes.len() > self.room_bytes() && !self.claim(bytes.len(), 1) {
                return Err(ErrorKind::StorageFull.into());
            }
            for mut step in bytes.chunks(STEP_BYTES).map(Vec::from) {
                self.crypt(self.len_bytes, &mut step)?;
                self.file()?.write_all(&step)?;
                self.len_bytes += step.len();
            }
            Ok(self)
        };
        spool.run(write).await
    }

    pub async fn read(mut self) -> io::Result<Bytes> {
        let spool = self.spool.clone();
        let read = move || {
            let mut value = ValueBuffer::with_capacity(self.len_bytes);
            for from in (0..self.len_bytes).step_by(STEP_BYTES) {
                value.end().put_slice(&self.read_at(from, STEP_BYTES.min(self.len_bytes - from))?);
            }
            Ok(value.finish())
        };
        spool.run(read).await
    }

    pub async fn read_part(mut self, from: usize, len_bytes: usize) -> io::Result<(Self, Bytes)> {
        let spool = self.spool.clone();
        spool.run(move || self.read_at(from, len_bytes).map(|part| (self, part.into()))).await
    }

    fn read_at(&mut self, from: usize, len_bytes: usize) -> io::Result<Vec<u8>> {
        let mut part = vec![0; len_bytes];
        self.file()?.read_exact_at(&mut part, from as u64)?;
        self.crypt(from, &mut part)?;
        Ok(part)
    }

    /// Encrypts or decrypts the file's bytes `from` there on. None is written twice, so the key needs no nonce.
    fn crypt(&self, from: usize, bytes: &mut [u8]) -> io::Result<()> {
        let mut cipher = ChaCha20::new(&self.key.into(), &Default::default());
        let done = cipher.try_seek(from as u64).and_then(|()| cipher.try_apply_keystream(bytes));
        done.map_err(|_| ErrorKind::FileTooLarge.into())
    }

    fn file(&mut self) -> io::Result<&mut File> {
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(&self.spool.folder), Ok)?;
        Ok(self.file.insert(file))
    }
}

impl Drop for Spooled {
    fn drop(&mut self) {
        self.spool.claimed_bytes.fetch_sub(self.claimed_bytes as u64, Ordering::Relaxed);
        // Closing it waits for whatever the kernel is writing out, which on a stalled disk never ends.
        if let (Some(file), Ok(runtime)) = (self.file.take(), Handle::try_current()) {
            let spool = self.spool.clone();
            let close = move || {
                drop(file);
                Ok(())
            };
            runtime.spawn(async move { spool.run(close).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::MAX_VALUE_BYTES;

    #[tokio::test]
    async fn a_file_shows_nothing_of_the_body_that_it_gives_back() {
        let body = Bytes::from("a deleted value. ".repeat(10_000));
        let mut files = Vec::new();
        for _ in 0..2 {
            let spooled = Spool::new(std::env::temp_dir()).empty().append(body.slice(..1001)).await.unwrap();
            let mut spooled = spooled.append(body.slice(1001..)).await.unwrap();
            let mut stored = vec![0; body.len()];
            spooled.file().unwrap().read_exact_at(&mut stored, 0).unwrap();
            assert!(!stored.windows(13).any(|bytes| bytes == b"deleted value"));
            files.push(stored);
            let (spooled, part) = spooled.read_part(999, 70_001).await.unwrap();
            assert!(part == body.slice(999..71_000) && spooled.read().await.unwrap() == body);
        }
        assert!(files[0] != files[1], "two files have one key");
    }

    #[tokio::test]
    async fn a_file_is_closed_only_on_a_thread_that_may_block() {
        let folder = tempfile::tempdir().unwrap();
        let is_open = || {
            let mut open = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
            open.any(|it| it.path().read_link().is_ok_and(|path| path.starts_with(folder.path())))
        };
        let spool = Spool::new(folder.path().into());
        let spooled = spool.empty().append("body".into()).await.unwrap();
        let stall = spool.threads.acquire_many(THREADS as u32).await.unwrap();
        drop(spooled);
        tokio::task::yield_now().await;
        assert!(is_open());
        drop(stall);
        drop(spool.threads.acquire_many(THREADS as u32).await);
        assert!(!is_open());
    }

    #[test]
    fn a_large_disk_has_room_for_a_download_in_every_seat_and_a_small_one_is_not_filled() {
        assert!(limit_bytes(512 << 30) / 2 >= 4096 * MAX_VALUE_BYTES as u64);
        assert_eq!([limit_bytes(5 << 30), limit_bytes(1 << 30)], [2 << 30, 1 << 30]);
    }
}
