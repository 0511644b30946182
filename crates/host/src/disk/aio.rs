//! Runs a job's reads, writes or syncs side by side from one thread, with Linux's native asynchronous I/O.
//!
//! A thread for each cost a third of a node's CPU in wake-ups. `io_uring` would do as well, but container runtimes
//! forbid it by default.

#![expect(unsafe_code, reason = "no maintained crate wraps these four system calls")]

use std::{
    cell::RefCell,
    fs::File,
    io::{self, ErrorKind, IoSlice},
    os::fd::AsRawFd,
};

/// How many operations one thread has under way.
const DEPTH: usize = 32;

pub enum Operation<'a> {
    Read { file: &'a File, offset_bytes: u64, into: &'a mut [u8] },
    Write { file: &'a File, offset_bytes: u64, from: &'a [IoSlice<'a>] },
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
    /// The kernel's form of it, and how many bytes it must move.
    fn request(&mut self, number: usize) -> (libc::iocb, usize) {
        // The opcodes are `IOCB_CMD_PREAD`, `IOCB_CMD_PWRITEV` and `IOCB_CMD_FDSYNC`.
        let (opcode, file, offset_bytes, address, count, bytes) = match self {
            Self::Read { file, offset_bytes, into } => {
                (0, *file, *offset_bytes, into.as_mut_ptr() as u64, into.len(), into.len())
            }
            Self::Write { file, offset_bytes, from } => {
                (8, *file, *offset_bytes, from.as_ptr() as u64, from.len(), from.iter().map(|slice| slice.len()).sum())
            }
            Self::Sync(file) => (3, *file, 0, 0, 0, 0),
        };
        // SAFETY: the struct is plain integers.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        (request.aio_data, request.aio_lio_opcode, request.aio_fildes) =
            (number as u64, opcode, file.as_raw_fd() as u32);
        (request.aio_buf, request.aio_nbytes, request.aio_offset) = (address, count as u64, offset_bytes as i64);
        (request, bytes)
    }
}

struct Context(libc::c_ulong);

fn checked(returned: libc::c_long) -> io::Result<usize> {
    usize::try_from(returned).map_err(|_| io::Error::last_os_error())
}

impl Context {
    fn new() -> io::Result<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the kernel writes one word to `id`.
        let made = checked(unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut id) });
        made.map(|_| Self(id))
            .map_err(|error| io::Error::other(format!("io_setup (is fs.aio-max-nr used up?): {error}")))
    }

    fn run(&self, operations: &mut [Operation]) -> Vec<io::Result<()>> {
        let (mut requests, sizes): (Vec<_>, Vec<_>) =
            operations.iter_mut().enumerate().map(|(at, each)| each.request(at)).unzip();
        let pointers: Vec<*mut libc::iocb> = requests.iter_mut().map(std::ptr::from_mut).collect();
        let mut results: Vec<io::Result<()>> = sizes.iter().map(|_| Ok(())).collect();
        let (mut next, mut under_way, mut completions) = (0, 0, [Completion::default(); DEPTH]);
        while next < pointers.len() || under_way > 0 {
            while next < pointers.len() && under_way < DEPTH {
                let count = (pointers.len() - next).min(DEPTH - under_way);
                // SAFETY: the requests point at memory that `operations` borrows, and this function neither returns
                // nor unwinds until the kernel has reported each one that it took.
                match checked(unsafe { libc::syscall(libc::SYS_io_submit, self.0, count, pointers[next..].as_ptr()) }) {
                    Ok(taken) => (next, under_way) = (next + taken, under_way + taken),
                    Err(error) => {
                        results[next] = Err(error);
                        next += 1;
                    }
                }
            }
            let least = if next < pointers.len() { under_way.div_ceil(2) } else { under_way };
            // SAFETY: there is room for `DEPTH` completions, and a null timeout means none.
            let got = match checked(unsafe {
                libc::syscall(libc::SYS_io_getevents, self.0, least, DEPTH, completions.as_mut_ptr(), 0usize)
            }) {
                Ok(got) => got,
                Err(error) if error.kind() == ErrorKind::Interrupted => 0,
                // The kernel may still write to the buffers, so they can't be handed back.
                Err(_) => std::process::abort(),
            };
            under_way -= got;
            for &Completion { data, result, .. } in &completions[..got] {
                results[data as usize] = match usize::try_from(result) {
                    Ok(bytes) if bytes == sizes[data as usize] => Ok(()),
                    Ok(_) => Err(ErrorKind::UnexpectedEof.into()),
                    Err(_) => Err(io::Error::from_raw_os_error(-result as i32)),
                };
            }
        }
        results
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: nothing is under way between two runs.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

/// Waits for them all, and returns one result for each. Moving fewer bytes than asked for is an error.
pub fn run(operations: &mut [Operation]) -> io::Result<Vec<io::Result<()>>> {
    thread_local!(static CONTEXT: RefCell<Option<Context>> = const { RefCell::new(None) });
    CONTEXT.with_borrow_mut(|slot| {
        let context = slot.take().map_or_else(Context::new, Ok)?;
        Ok(slot.insert(context).run(operations))
    })
}
