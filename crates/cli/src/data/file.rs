//! A local file as a value of any size. What is stored is one state of the file, or nothing.
//!
//! A change shows in the file's size or time, except a store through `mmap` to a page that is dirty already.

use super::stream::CHUNK_BYTES;
use futures_util::stream;
use oncekv_client::{Client, MAX_VALUE_BYTES, Write};
use std::{
    fs::{File, Metadata},
    io::{self, Cursor, Read},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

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

    /// Also gives the next offset. `None` at the end.
    fn read_chunk(&self, offset: u64) -> io::Result<Option<(Vec<u8>, u64)>> {
        let mut chunk = vec![0; (self.size() - offset).min(CHUNK_BYTES as u64) as usize];
        let read = self.file.read_exact_at(&mut chunk, offset);
        self.check_unchanged().and(read)?;
        let next = offset + chunk.len() as u64;
        Ok((next > offset).then_some((chunk, next)))
    }

    pub fn put(self, client: &Client, key: &str) -> Write<String> {
        let (size, opened) = (self.size(), Arc::new(self));
        let next = move |offset| {
            let opened = opened.clone();
            async move {
                let read = tokio::task::spawn_blocking(move || opened.read_chunk(offset)).await??;
                Ok(read.map(|(chunk, next)| (chunk.into(), next)))
            }
        };
        let put = client.put_stream(key, Some(size), move || Ok(stream::try_unfold(0, next.clone())));
        // This lifts a put's limit from 5 GiB to 1 TiB. We send no attributes that it would keep.
        put.restoring()
    }
}

impl Contents {
    pub fn of_file(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let opened = Opened { at_first: file.metadata()?, file };
        if opened.size() > MAX_VALUE_BYTES as u64 {
            // This leaves no page dirty, and costs less than reading it twice.
            let _some_file_systems_cant = opened.file.sync_data();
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

pub fn content_type(path: &Path) -> Option<&'static str> {
    mime_guess::from_path(path).first_raw()
}
