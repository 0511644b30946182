//! A local file as a value of any size. What is stored is one state of the file, or nothing.
//!
//! A change shows in the file's size or time, except a store through `mmap` to a page that is dirty already. So
//! a large file is synced first. A small one is read twice, and so is one whose pages a sync may leave dirty.

use crate::{Client, MAX_VALUE_BYTES, Write};
use futures_util::stream;
use rustix::fs::fstatfs;
use std::{
    fs::{File, Metadata},
    hash::{DefaultHasher, Hasher},
    io::{self, Cursor, Read},
    os::unix::fs::FileExt,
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
    /// Of an earlier read, which each attempt must match.
    digest: Option<u64>,
}

/// One pass over a file.
struct Reading {
    offset: u64,
    digest: Option<DefaultHasher>,
}

impl Opened {
    pub fn size(&self) -> u64 {
        self.at_first.len()
    }

    fn check_unchanged(&self) -> io::Result<()> {
        let (then, now) = (&self.at_first, self.file.metadata()?);
        let has_changed = now.is_file() && (now.len(), now.modified()?) != (then.len(), then.modified()?);
        if has_changed { Err(io::Error::other(CHANGED)) } else { Ok(()) }
    }

    /// The kernel's own files, as in /proc, differ with each read, and don't have the size that they state.
    fn check_still_holds(&self, value: &[u8]) -> io::Result<()> {
        if value.len() as u64 != self.size() {
            return Ok(());
        }
        let mut again = vec![0; value.len()];
        self.file.read_exact_at(&mut again, 0)?;
        if again == value { Ok(()) } else { Err(io::Error::other(CHANGED)) }
    }

    /// `None` at the end.
    fn read_chunk(&self, reading: &mut Reading) -> io::Result<Option<Vec<u8>>> {
        let mut chunk = vec![0; (self.size() - reading.offset).min(CHUNK_BYTES as u64) as usize];
        let read = self.file.read_exact_at(&mut chunk, reading.offset);
        self.check_unchanged().and(read)?;
        reading.offset += chunk.len() as u64;
        reading.digest.iter_mut().for_each(|digest| digest.write(&chunk));
        match self.digest.zip(reading.digest.as_ref()) {
            Some((earlier, now)) if chunk.is_empty() && earlier != now.finish() => Err(io::Error::other(CHANGED)),
            _ => Ok((!chunk.is_empty()).then_some(chunk)),
        }
    }

    fn read_for_digest(&self) -> io::Result<Option<u64>> {
        let mut reading = Reading { offset: 0, digest: Some(DefaultHasher::new()) };
        while self.read_chunk(&mut reading)?.is_some() {}
        Ok(reading.digest.map(|digest| digest.finish()))
    }

    pub fn put(self, client: &Client, key: &str) -> Write<String> {
        let (size, has_digest, opened) = (self.size(), self.digest.is_some(), Arc::new(self));
        let start = move || Reading { offset: 0, digest: has_digest.then(DefaultHasher::new) };
        let next = move |mut reading| {
            let opened = opened.clone();
            let read = move || Ok(opened.read_chunk(&mut reading)?.map(|chunk| (chunk.into(), reading)));
            async move { tokio::task::spawn_blocking(read).await? }
        };
        client.put_stream(key, Some(size), move || Ok(stream::try_unfold(start(), next.clone())))
    }
}

impl Contents {
    pub fn of_file(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut opened = Opened { at_first: file.metadata()?, file, digest: None };
        if opened.size() > MAX_VALUE_BYTES as u64 {
            let is_on_disk = fstatfs(&opened.file).is_ok_and(|it| !MAY_BE_IN_MEMORY.contains(&(it.f_type as u32)));
            if !is_on_disk || opened.file.sync_data().is_err() {
                opened.digest = opened.read_for_digest()?;
            }
            return Ok(Self::Large(opened));
        }
        let contents = Self::read(opened.file.try_clone()?, opened.size() as usize)?;
        let compared = if let Self::Whole(value) = &contents { opened.check_still_holds(value) } else { Ok(()) };
        opened.check_unchanged().and(compared).map(|()| contents)
    }

    /// Reads no more than it takes to see that the value is too large to hold.
    pub fn read(mut source: impl Read + Send + 'static, expected_bytes: usize) -> io::Result<Self> {
        let mut start = Vec::with_capacity(expected_bytes);
        (&mut source).take(MAX_VALUE_BYTES as u64 + 1).read_to_end(&mut start)?;
        Ok(match start.len() <= MAX_VALUE_BYTES {
            true => Self::Whole(start),
            false => Self::Piped(Box::new(Cursor::new(start).chain(source))),
        })
    }
}
