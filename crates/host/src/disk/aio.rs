//! Runs a job's reads, writes or syncs side by side from one thread, with Linux's native asynchronous I/O.
//!
//! A thread for each cost a third of a node's CPU in wake-ups. `io_uring` would do as well, but container runtimes
//! forbid it by default.
//!
//! The kernel's queues are a shared and limited thing. Whatever they refuse, or leave half done, is done with plain
//! system calls instead, one after another.

#![expect(unsafe_code, reason = "no maintained crate wraps these four system calls")]

use crate::errors::{is_shortage, patiently};
use bytes::BufMut;
use oncekv_types::ValueBuffer;
use rustix::io::{ReadWriteFlags, pread};
use std::{
    cell::RefCell,
    fs::File,
    io::{self, ErrorKind, IoSlice},
    os::fd::AsRawFd,
    sync::Once,
    time::{Duration, Instant},
};

/// How many operations one thread has under way. With its 8 writers and 16 readers, a node takes at most 512 of the
/// machine's `fs.aio-max-nr`, whose default of 65,536 is then enough for 128 nodes.
const WRITE_DEPTH: usize = 32;
pub const READ_DEPTH: usize = 16;
/// How long a thread that was refused a queue does without.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

pub enum Operation<'a> {
    /// `into` must have room for it. It shows the bytes only once all have come.
    Read {
        file: &'a File,
        offset_bytes: u64,
        len_bytes: usize,
        into: &'a mut ValueBuffer,
    },
    /// With [`ReadWriteFlags::DSYNC`], it is durable once it has ended.
    Write {
        file: &'a File,
        offset_bytes: u64,
        from: &'a [IoSlice<'a>],
        flags: ReadWriteFlags,
    },
    Sync(&'a File),
}

/// `struct io_event` of `linux/aio_abi.h`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Completion {
    data: u64,
    request: u64,
    result: i64,
    unused: i64,
}

impl Operation<'_> {
    fn run_alone(&mut self) -> io::Result<()> {
        match self {
            Self::Read { file, offset_bytes, len_bytes, into } => {
                // SAFETY: a read leaves nothing uninitialised that was not.
                let mut left = unsafe { &mut into.end().chunk_mut().as_uninit_slice_mut()[..*len_bytes] };
                while !left.is_empty() {
                    let at = *offset_bytes + (*len_bytes - left.len()) as u64;
                    match patiently(|| Ok(pread(&file, &mut *left, at)?.0.len()))? {
                        0 => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the file ends too soon")),
                        bytes => left = &mut left[bytes..],
                    }
                }
                Ok(())
            }
            Self::Write { file, offset_bytes, from, flags } => {
                let (mut slices, mut at) = (from.to_vec(), *offset_bytes);
                let mut left = &mut slices[..];
                while !left.is_empty() {
                    let bytes = patiently(|| Ok(rustix::io::pwritev2(&file, left, at, *flags)?))?;
                    if bytes == 0 {
                        return Err(ErrorKind::WriteZero.into());
                    }
                    IoSlice::advance_slices(&mut left, bytes);
                    at += bytes as u64;
                }
                Ok(())
            }
            Self::Sync(file) => file.sync_data(),
        }
    }

    /// The kernel's form of it, and how many bytes it must move.
    fn request(&mut self, number: usize) -> (libc::iocb, usize) {
        // The opcodes are `IOCB_CMD_PREAD`, `IOCB_CMD_PWRITEV` and `IOCB_CMD_FDSYNC`.
        let (opcode, file, offset_bytes, address, count, bytes) = match self {
            Self::Read { file, offset_bytes, len_bytes, into } => {
                let room = &mut into.end().chunk_mut()[..*len_bytes];
                (0, *file, *offset_bytes, room.as_mut_ptr() as u64, *len_bytes, *len_bytes)
            }
            Self::Write { file, offset_bytes, from, .. } => {
                (8, *file, *offset_bytes, from.as_ptr() as u64, from.len(), from.iter().map(|slice| slice.len()).sum())
            }
            Self::Sync(file) => (3, *file, 0, 0, 0, 0),
        };
        // SAFETY: the struct is plain integers.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        (request.aio_data, request.aio_lio_opcode, request.aio_fildes) =
            (number as u64, opcode, file.as_raw_fd() as u32);
        (request.aio_buf, request.aio_nbytes, request.aio_offset) = (address, count as u64, offset_bytes as i64);
        if let Self::Write { flags, .. } = self {
            request.aio_rw_flags = flags.bits() as _;
        }
        (request, bytes)
    }
}

struct Context {
    id: libc::c_ulong,
    depth: usize,
}

fn checked(returned: libc::c_long) -> io::Result<usize> {
    usize::try_from(returned).map_err(|_| io::Error::last_os_error())
}

impl Context {
    fn new(depth: usize) -> io::Result<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the kernel writes one word to `id`.
        checked(unsafe { libc::syscall(libc::SYS_io_setup, depth, &raw mut id) }).map(|_| Self { id, depth })
    }

    /// `None` for each operation that has yet to be done.
    fn run(&self, operations: &mut [Operation]) -> Vec<Option<io::Result<()>>> {
        let is_sync: Vec<_> = operations.iter().map(|each| matches!(each, Operation::Sync(_))).collect();
        let (mut requests, sizes): (Vec<_>, Vec<_>) =
            operations.iter_mut().enumerate().map(|(at, each)| each.request(at)).unzip();
        let pointers: Vec<*mut libc::iocb> = requests.iter_mut().map(std::ptr::from_mut).collect();
        let mut results: Vec<_> = sizes.iter().map(|_| None).collect();
        let (mut next, mut under_way, mut completions) = (0, 0, [Completion::default(); WRITE_DEPTH]);
        while next < pointers.len() || under_way > 0 {
            while next < pointers.len() && under_way < self.depth {
                let count = (pointers.len() - next).min(self.depth - under_way);
                // SAFETY: the requests point at memory that `operations` borrows, and this function neither returns
                // nor unwinds until the kernel has reported each one that it took.
                match checked(unsafe { libc::syscall(libc::SYS_io_submit, self.id, count, pointers[next..].as_ptr()) })
                {
                    Ok(taken) => (next, under_way) = (next + taken, under_way + taken),
                    Err(_) => next += 1,
                }
            }
            if under_way == 0 {
                break;
            }
            let least = if next < pointers.len() { under_way.div_ceil(2) } else { under_way };
            // SAFETY: there is room for `WRITE_DEPTH` completions, and a null timeout means none.
            let got = match checked(unsafe {
                libc::syscall(libc::SYS_io_getevents, self.id, least, WRITE_DEPTH, completions.as_mut_ptr(), 0usize)
            }) {
                Ok(got) => got,
                Err(error) if is_shortage(&error) => 0,
                // The kernel may still write to the buffers, so they can't be handed back.
                Err(_) => std::process::abort(),
            };
            under_way -= got;
            for &Completion { data, result, .. } in &completions[..got] {
                let at = data as usize;
                results[at] = match usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32)) {
                    Ok(bytes) => (bytes == sizes[at]).then_some(Ok(())),
                    // A sync that failed is never tried again: the second may succeed with the data gone.
                    Err(error) if is_shortage(&error) && !is_sync[at] => None,
                    Err(error) => Some(Err(error)),
                };
            }
        }
        results
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: nothing is under way between two runs.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.id) };
    }
}

/// Waits for them all, and returns one result for each. A read that meets the end of its file is an error.
pub fn run(operations: &mut [Operation]) -> Vec<io::Result<()>> {
    let mut results = side_by_side(operations).into_iter();
    let finish = |operation: &mut Operation| {
        results.next().flatten().unwrap_or_else(|| operation.run_alone())?;
        if let Operation::Read { len_bytes, into, .. } = operation {
            // SAFETY: a read succeeds only once the kernel has written all of its bytes.
            unsafe { into.end().advance_mut(*len_bytes) };
        }
        Ok(())
    };
    operations.iter_mut().map(finish).collect()
}

/// Does nothing if there is only one operation, or no queue is to be had.
fn side_by_side(operations: &mut [Operation]) -> Vec<Option<io::Result<()>>> {
    thread_local!(static CONTEXT: RefCell<Result<Context, Instant>> = RefCell::new(Err(Instant::now())));
    static WARNED: Once = Once::new();
    let depth = match operations {
        [] | [_] => return Vec::new(),
        [Operation::Read { .. }, ..] => READ_DEPTH,
        _ => WRITE_DEPTH,
    };
    CONTEXT.with_borrow_mut(|context| {
        if context.as_ref().is_err_and(|&ask_at| Instant::now() >= ask_at) {
            *context = Context::new(depth).map_err(|error| {
                WARNED
                    .call_once(|| tracing::warn!(%error, "io_setup failed, so the disk is slower; see fs.aio-max-nr"));
                Instant::now() + ASK_AGAIN_AFTER
            });
        }
        context.as_ref().map_or(Vec::new(), |context| context.run(operations))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_the_queue_refuses_is_done_without_it() {
        let file = tempfile::tempfile().unwrap();
        let (from, mut into) = ([IoSlice::new(b"one "), IoSlice::new(b"two")], ValueBuffer::aligned(6));
        let mut operations = [
            Operation::Write { file: &file, offset_bytes: 1, from: &from, flags: ReadWriteFlags::DSYNC },
            Operation::Sync(&file),
            Operation::Read { file: &file, offset_bytes: 2, len_bytes: 6, into: &mut into },
        ];
        // The kernel knows no such queue.
        assert!(Context { id: 0, depth: 2 }.run(&mut operations).iter().all(Option::is_none));
        operations.chunks_mut(1).flat_map(run).for_each(Result::unwrap);
        assert_eq!(into.as_ref(), b"ne two");
    }

    #[test]
    fn a_read_that_meets_the_end_of_its_file_shows_nothing() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(10).unwrap();
        let mut buffers = [5, 10, 11].map(|len_bytes| (len_bytes, ValueBuffer::aligned(len_bytes)));
        let mut reads = buffers.each_mut().map(|(len_bytes, into)| Operation::Read {
            file: &file,
            offset_bytes: 0,
            len_bytes: *len_bytes,
            into,
        });
        assert_eq!(Vec::from_iter(run(&mut reads).iter().map(Result::is_ok)), [true, true, false]);
        assert_eq!(buffers.map(|(_, buffer)| buffer.as_ref().len()), [5, 10, 0]);
    }
}
