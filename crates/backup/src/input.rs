//! An archive's bytes, decompressed as `tar -x` would.

use crate::unpack;
use anyhow::{Context, Result, ensure};
use std::{
    collections::VecDeque,
    fs::File,
    io::{self, BufReader, Cursor, Read},
};
use tar_core::{HEADER_SIZE, Header};

pub const BUFFER_BYTES: usize = 128 << 10;

pub struct Input {
    /// The first two blocks, or all that there is.
    pub start: Vec<u8>,
    /// Comes before `rest`.
    given_back: VecDeque<u8>,
    rest: Rest,
}

enum Rest {
    File(BufReader<File>),
    Stream(BufReader<Box<dyn Read + Send>>),
}

pub fn read_two_blocks(source: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut blocks = Vec::new();
    source.take(2 * HEADER_SIZE as u64).read_to_end(&mut blocks)?;
    Ok(blocks)
}

fn is_header(start: &[u8]) -> bool {
    start.first_chunk().is_some_and(|block| Header::from_bytes(block).verify_checksum().is_ok())
}

impl Input {
    pub fn from_file(file: File) -> Result<Self> {
        let is_regular = file.metadata()?.is_file();
        let mut file = BufReader::with_capacity(BUFFER_BYTES, file);
        let start = read_two_blocks(&mut file)?;
        if is_regular && is_header(&start) {
            return Ok(Self { given_back: start.clone().into(), start, rest: Rest::File(file) });
        }
        Self::from_stream(Cursor::new(start).chain(file))
    }

    pub fn from_stream(mut source: impl Read + Send + 'static) -> Result<Self> {
        let packed_start = read_two_blocks(&mut source)?;
        let source = Box::new(Cursor::new(packed_start.clone()).chain(source));
        let mut source = if is_header(&packed_start) { source } else { unpack::open(&packed_start, source)? };
        let start = read_two_blocks(&mut source).context("can't decompress the archive")?;
        ensure!(!start.is_empty(), "the archive is empty");
        let rest = Rest::Stream(BufReader::with_capacity(BUFFER_BYTES, source));
        Ok(Self { given_back: start.clone().into(), start, rest })
    }

    /// Has the bytes that were read last come again.
    pub fn give_back(&mut self, bytes: &[u8]) {
        self.given_back.extend(bytes);
        self.given_back.rotate_right(bytes.len());
    }

    pub fn skip(&mut self, bytes: u64) -> io::Result<()> {
        let at_hand = bytes.min(self.given_back.len() as u64);
        self.given_back.drain(..at_hand as usize);
        let bytes = bytes - at_hand;
        match &mut self.rest {
            Rest::File(file) => file.seek_relative(bytes.try_into().map_err(io::Error::other)?),
            Rest::Stream(stream) => io::copy(&mut stream.take(bytes), &mut io::sink()).map(drop),
        }
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.given_back.is_empty() {
            return self.given_back.read(buffer);
        }
        match &mut self.rest {
            Rest::File(file) => file.read(buffer),
            Rest::Stream(stream) => stream.read(buffer),
        }
    }
}
