//! Undoes an archive's compression: gzip and zstd itself, and the rarer kinds with the program that `tar` would run.

use anyhow::{Context, Result, bail};
use flate2::bufread::GzDecoder;
use std::{
    io::{self, BufRead, BufReader, Read},
    process::{Child, ChildStdout, Command, Stdio},
    thread,
};
use zstd::zstd_safe::{get_error_name, zstd_sys::ZSTD_ErrorCode};

type Source = Box<dyn Read + Send>;

const BUFFER_BYTES: usize = 128 << 10;
/// Or a small file could take 2 GiB of memory.
const LARGE_WINDOW: &str = "it asks for a zstd window of over 128 MiB; pipe it through `zstd -dc --long=31`";
/// How each kind begins, and the program that undoes it when given `-dc`.
const PROGRAMS: [(&[u8], &str); 7] = [
    (b"\xfd7zXZ\0", "xz"),
    (b"\x5d\0\0", "lzma"),
    (b"BZh", "bzip2"),
    (b"\x04\x22\x4d\x18", "lz4"),
    (b"LZIP", "lzip"),
    (b"\x89LZO", "lzop"),
    (b"\x1f\x9d", "gzip"),
];

/// `start` is a copy of the first bytes of `source`. What is of no known kind is given as it is.
pub fn open(start: &[u8], source: Source) -> Result<Source> {
    let buffered = |source| BufReader::with_capacity(BUFFER_BYTES, source);
    Ok(match start {
        [0x1f, 0x8b, ..] => Box::new(Frames(Some(GzDecoder::begin(buffered(source))?))),
        // The second is a frame to skip, with which pzstd begins.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(Frames(Some(zstd::Decoder::begin(buffered(source))?)))
        }
        [b'P', b'K', 3, 4, ..] => bail!("it is a zip file; pipe it through `bsdtar -cf - @-`"),
        _ => match PROGRAMS.iter().find(|(magic, _)| start.starts_with(magic)) {
            Some((_, name)) => Box::new(Program::start(name, source)?),
            None => source,
        },
    })
}

/// Reads one compressed frame, and not a byte more.
trait Frame: Read + Sized {
    fn begin(source: BufReader<Source>) -> io::Result<Self>;
    fn rest(self) -> BufReader<Source>;
    /// If so, a failure was the decoder's own, and not its source's.
    fn has_input(&self) -> bool;
}

impl Frame for GzDecoder<BufReader<Source>> {
    fn begin(source: BufReader<Source>) -> io::Result<Self> {
        Ok(Self::new(source))
    }

    fn rest(self) -> BufReader<Source> {
        self.into_inner()
    }

    fn has_input(&self) -> bool {
        !self.get_ref().buffer().is_empty()
    }
}

impl Frame for zstd::Decoder<'static, BufReader<Source>> {
    fn begin(source: BufReader<Source>) -> io::Result<Self> {
        Ok(Self::with_buffer(source)?.single_frame())
    }

    fn rest(self) -> BufReader<Source> {
        self.finish()
    }

    fn has_input(&self) -> bool {
        !self.get_ref().buffer().is_empty()
    }
}

/// Frames in a row. Zeros may follow each, since bsdtar fills up the last block that it writes to a pipe.
struct Frames<F>(Option<F>);

impl<F: Frame> Read for Frames<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(frame) = &mut self.0 {
            let count = frame.read(buffer).map_err(|error| match frame.has_input() {
                true if is_window_too_large(&error) => io::Error::other(LARGE_WINDOW),
                true => io::Error::other(format!("the archive is damaged: {error}")),
                false => error,
            })?;
            if count > 0 || buffer.is_empty() {
                return Ok(count);
            }
            let mut rest = self.0.take().expect("it was just read").rest();
            if skip_zeros(&mut rest)? {
                self.0 = Some(F::begin(rest)?);
            }
        }
        Ok(0)
    }
}

/// The library gives only the name of its error's code.
fn is_window_too_large(error: &io::Error) -> bool {
    let code = ZSTD_ErrorCode::ZSTD_error_frameParameter_windowTooLarge as usize;
    error.to_string() == get_error_name(code.wrapping_neg())
}

/// Says whether anything follows them.
fn skip_zeros(source: &mut impl BufRead) -> io::Result<bool> {
    loop {
        let ahead = source.fill_buf()?;
        let zeros = ahead.iter().take_while(|&&byte| byte == 0).count();
        if zeros == 0 {
            return Ok(!ahead.is_empty());
        }
        source.consume(zeros);
    }
}

/// Its output ends with an error unless it succeeds.
struct Program {
    name: &'static str,
    child: Child,
    output: ChildStdout,
    feeding: Option<thread::JoinHandle<io::Result<u64>>>,
}

impl Program {
    fn start(name: &'static str, mut source: Source) -> Result<Self> {
        let started = Command::new(name).arg("-dc").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = started.with_context(|| format!("can't run `{name} -dc`, which this archive needs"))?;
        let mut input = child.stdin.take().expect("it is piped");
        let output = child.stdout.take().expect("it is piped");
        let feeding = Some(thread::spawn(move || io::copy(&mut source, &mut input)));
        Ok(Self { name, child, output, feeding })
    }

    fn check_end(&mut self) -> io::Result<()> {
        if !self.child.wait()?.success() {
            return Err(io::Error::other(format!("`{} -dc` failed", self.name)));
        }
        match self.feeding.take().map(|feeding| feeding.join().expect("copying does not panic")) {
            // A program need not read the zeros at the end.
            Some(Err(error)) if error.kind() != io::ErrorKind::BrokenPipe => Err(error),
            _ => Ok(()),
        }
    }
}

impl Read for Program {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.output.read(buffer)?;
        if count == 0 && !buffer.is_empty() {
            self.check_end()?;
        }
        Ok(count)
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _it_may_have_ended = self.child.kill();
        let _only_to_reap_it = self.child.wait();
    }
}
