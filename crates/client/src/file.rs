//! A local file as a value of any size. What is stored is one state of the file, or nothing.
//!
//! A change shows in the file's size or time, except a store through `mmap` to a page that is dirty already. So
//! a large file is synced first. A small one is read twice, and so is one whose pages a sync may leave dirty.
//! A writer can put the time back. That moves the time of the inode, as a rename does, and the file is then read again.

use crate::{Client, MAX_VALUE_BYTES, Write};
use futures_util::stream;
use rustix::fs::fstatfs;
use std::{
    fs::{File, Metadata},
    io::{self, Cursor, Read, Seek},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
};

/// By `statfs`: tmpfs, ramfs, hugetlbfs, and an overlay, which may lie on one of those.
const MAY_BE_IN_MEMORY: [u32; 4] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6, 0x794c_7630];
const CHUNK_BYTES: usize = 1 << 20;
const CHANGED: &str = "the file changed while it was being read";

/// What is to be put.
pub enum Contents {
    Whole(Vec<u8>),
    /// A regular file, which each attempt reads afresh.
    Large(Opened),
    /// A pipe's, which can be read only once.
    Piped(Box<dyn Read + Send>),
}

/// It stays the same file, whatever takes its name.
pub struct Opened {
    file: File,
    at_first: Metadata,
    /// Where the value begins.
    start: u64,
    /// Of an earlier read, which each attempt must match.
    digest: Option<u64>,
}

/// One pass over a file.
#[derive(Default)]
struct Reading {
    offset: u64,
    digest: u64,
}

impl Opened {
    pub fn size(&self) -> u64 {
        self.at_first.len().saturating_sub(self.start)
    }

    fn check_unchanged(&self) -> io::Result<()> {
        let (then, now) = (&self.at_first, self.file.metadata()?);
        let has_changed = (now.len(), now.modified()?) != (then.len(), then.modified()?);
        if has_changed { Err(io::Error::other(CHANGED)) } else { Ok(()) }
    }

    /// The kernel's own files, as in /proc, differ with each read, and don't have the size that they state.
    fn check_still_holds(&self, value: &[u8]) -> io::Result<()> {
        if value.len() as u64 != self.size() {
            return Ok(());
        }
        let mut again = vec![0; value.len()];
        self.file.read_exact_at(&mut again, self.start)?;
        if again == value { Ok(()) } else { Err(io::Error::other(CHANGED)) }
    }

    /// `None` at the end.
    fn read_chunk(&self, reading: &mut Reading) -> io::Result<Option<Vec<u8>>> {
        let mut chunk = vec![0; (self.size() - reading.offset).min(CHUNK_BYTES as u64) as usize];
        let read = self.file.read_exact_at(&mut chunk, self.start + reading.offset);
        self.check_unchanged().and(read)?;
        reading.offset += chunk.len() as u64;
        reading.digest = oncekv_types::hash_bytes(reading.digest, &chunk);
        Ok((!chunk.is_empty()).then_some(chunk))
    }

    fn read_for_digest(&self) -> io::Result<u64> {
        let mut reading = Reading::default();
        while self.read_chunk(&mut reading)?.is_some() {}
        Ok(reading.digest)
    }

    /// As `read_chunk`, but the end comes only if all was one state of the file.
    fn send_chunk(&self, reading: &mut Reading) -> io::Result<Option<Vec<u8>>> {
        if let Some(chunk) = self.read_chunk(reading)? {
            return Ok(Some(chunk));
        }
        let [then, now] = [&self.at_first, &self.file.metadata()?].map(|it| (it.ctime(), it.ctime_nsec()));
        let other = if self.digest.is_none() && then != now { Some(self.read_for_digest()?) } else { self.digest };
        if other.is_none_or(|other| other == reading.digest) { Ok(None) } else { Err(io::Error::other(CHANGED)) }
    }

    pub fn put(self, client: &Client, key: &str) -> Write<String> {
        let (size, opened) = (self.size(), Arc::new(self));
        let next = move |mut reading| {
            let opened = opened.clone();
            let read = move || Ok(opened.send_chunk(&mut reading)?.map(|chunk| (chunk.into(), reading)));
            async move { tokio::task::spawn_blocking(read).await? }
        };
        client.put_stream(key, Some(size), move || Ok(stream::try_unfold(Reading::default(), next.clone())))
    }
}

impl Contents {
    pub fn of_file(path: &Path) -> io::Result<Self> {
        Self::of_open_file(File::open(path)?)
    }

    /// From where it stands. It may be a pipe.
    pub fn of_open_file(mut file: File) -> io::Result<Self> {
        let at_first = file.metadata()?;
        if !at_first.is_file() {
            return Self::read(file, 0);
        }
        let mut opened = Opened { at_first, start: file.stream_position()?, file, digest: None };
        if opened.size() > MAX_VALUE_BYTES as u64 {
            let is_on_disk = fstatfs(&opened.file).is_ok_and(|it| !MAY_BE_IN_MEMORY.contains(&(it.f_type as u32)));
            if !is_on_disk || opened.file.sync_data().is_err() {
                opened.digest = Some(opened.read_for_digest()?);
            }
            return Ok(Self::Large(opened));
        }
        let contents = Self::read(opened.file.try_clone()?, opened.size() as usize)?;
        let compared = if let Self::Whole(value) = &contents { opened.check_still_holds(value) } else { Ok(()) };
        opened.check_unchanged().and(compared).map(|()| contents)
    }

    /// Reads no more than it takes to see that the value is too large to hold.
    fn read(mut source: impl Read + Send + 'static, expected_bytes: usize) -> io::Result<Self> {
        let mut start = Vec::with_capacity(expected_bytes);
        (&mut source).take(MAX_VALUE_BYTES as u64 + 1).read_to_end(&mut start)?;
        Ok(match start.len() <= MAX_VALUE_BYTES {
            true => Self::Whole(start),
            false => Self::Piped(Box::new(Cursor::new(start).chain(source))),
        })
    }
}
