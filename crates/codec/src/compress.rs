//! Zstandard. Each thread keeps its coders and a buffer, since making them costs more than a small value does.

use std::cell::{Cell, RefCell};
use zstd::bulk::{Compressor, Decompressor};

/// Level 3 stores a twentieth less, for a quarter more time: see `journal/compression.md`.
const LEVEL: i32 = 1;
/// A thread keeps no larger buffer.
const KEPT_BYTES: usize = 384 << 10;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    static BUFFER: Cell<Vec<u8>> = Cell::default();
}

fn with_buffer<T>(capacity_bytes: usize, work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    let mut buffer = BUFFER.take();
    buffer.clear();
    buffer.reserve_exact(capacity_bytes);
    let result = work(&mut buffer);
    if buffer.capacity() <= KEPT_BYTES {
        BUFFER.set(buffer);
    }
    result
}

/// Lends `read` the bytes as one frame.
pub fn with_frame<T>(bytes: &[u8], read: impl FnOnce(&[u8]) -> T) -> Option<T> {
    with_buffer(zstd::zstd_safe::compress_bound(bytes.len()), |frame| {
        COMPRESSOR.with_borrow_mut(|coder| coder.compress_to_buffer(bytes, frame)).ok()?;
        Some(read(frame))
    })
}

/// `None` unless the frames hold exactly `size_bytes`.
pub fn expand(frame: &[u8], size_bytes: usize) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(size_bytes);
    expand_into(frame, size_bytes, &mut bytes).then_some(bytes)
}

/// Like [`expand`], for bytes that are only looked at.
pub fn with_expanded<T>(frame: &[u8], size_bytes: usize, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
    with_buffer(size_bytes, |bytes| expand_into(frame, size_bytes, bytes).then(|| read(bytes)))
}

/// Whether the bytes are one frame that holds data, and nothing else.
pub fn is_one_frame(bytes: &[u8]) -> bool {
    bytes.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes())
        && zstd::zstd_safe::find_frame_compressed_size(bytes) == Ok(bytes.len())
}

/// It writes within the vector's capacity, and needs no window beside it.
fn expand_into(frame: &[u8], size_bytes: usize, bytes: &mut Vec<u8>) -> bool {
    DECOMPRESSOR.with_borrow_mut(|coder| coder.decompress_to_buffer(frame, bytes)).is_ok_and(|len| len == size_bytes)
}
