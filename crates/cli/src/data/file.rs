//! Between a local file and a value of any size.

use super::stream::CHUNK_BYTES;
use anyhow::Result;
use oncekv_client::{Client, Download, MAX_VALUE_BYTES, Write};
use std::{
    fs::File,
    io::{self, Cursor, Read},
    path::Path,
};
use tokio_util::io::ReaderStream;

/// What is to be put.
pub enum Contents {
    Whole(Vec<u8>),
    /// A regular file, which each attempt reads afresh.
    Large {
        path: Box<Path>,
        size: u64,
    },
    /// A pipe's, which can be read only once.
    Piped(Box<dyn Read + Send>),
}

impl Contents {
    pub fn of_file(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        match file.metadata()?.len() {
            size if size > MAX_VALUE_BYTES as u64 => Ok(Self::Large { path: path.into(), size }),
            size => Self::read(file, size as usize),
        }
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

pub fn put_large(client: &Client, key: &str, path: Box<Path>, size: u64) -> Write<String> {
    let open = move || Ok(ReaderStream::with_capacity(tokio::fs::File::from_std(File::open(&path)?), CHUNK_BYTES));
    let put = client.put_stream(key, Some(size), open);
    // This lifts a put's limit from 5 GiB to 1 TiB. We send no attributes that it would keep.
    put.restoring()
}

pub fn content_type(path: &Path) -> Option<&'static str> {
    mime_guess::from_path(path).first_raw()
}

pub async fn copy_download(download: &mut Download, mut out: impl io::Write) -> Result<()> {
    while let Some(bytes) = download.next_bytes().await? {
        out.write_all(&bytes)?;
    }
    Ok(out.flush()?)
}
