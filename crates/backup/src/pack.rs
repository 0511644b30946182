//! Compresses an archive as Zstandard frames, several at a time. To any decoder they are one stream.
//!
//! A flush ends a frame. So an archive's header and summary have their own, and can be read without the rest.

use crate::{archive::is_size_of_nothing, threads::wait};
use std::{
    collections::VecDeque,
    io::{self, Write},
};
use tokio::task::{JoinHandle, spawn_blocking};

pub const MAGIC: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
/// See `journal/backups.md`.
const LEVEL: i32 = 1;
const FRAME_BYTES: usize = 2 << 20;

struct Packer<W> {
    out: W,
    next: Vec<u8>,
    under_way: VecDeque<JoinHandle<io::Result<Vec<u8>>>>,
    threads: usize,
    written_bytes: u64,
}

/// With no `threads`, the bytes go through as they are.
pub fn packer<'a>(out: impl Write + 'a, threads: usize) -> Box<dyn Write + 'a> {
    match threads {
        0 => Box::new(out),
        _ => Box::new(Packer { out, next: Vec::new(), under_way: VecDeque::new(), threads, written_bytes: 0 }),
    }
}

fn frame(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(LEVEL)?;
    compressor.include_checksum(true)?;
    compressor.compress(bytes)
}

impl<W: Write> Packer<W> {
    fn end_frame(&mut self, left_under_way: usize) -> io::Result<()> {
        let bytes = std::mem::replace(&mut self.next, Vec::with_capacity(FRAME_BYTES));
        self.under_way.extend((!bytes.is_empty()).then(|| spawn_blocking(move || frame(&bytes))));
        while self.under_way.len() > left_under_way {
            let frame = wait(self.under_way.pop_front().expect("it is not empty"))??;
            self.send(&frame)?;
        }
        Ok(())
    }

    fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        self.written_bytes += frame.len() as u64;
        self.out.write_all(frame)
    }
}

impl<W: Write> Write for Packer<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.next.len() == FRAME_BYTES {
            self.end_frame(self.threads)?;
        }
        self.next.write(&bytes[..bytes.len().min(FRAME_BYTES - self.next.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.end_frame(0)?;
        if is_size_of_nothing(self.written_bytes) {
            self.send(&frame(&[])?)?;
        }
        self.out.flush()
    }
}
