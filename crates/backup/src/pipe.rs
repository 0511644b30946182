//! Lets an archive be begun again on a pipe, which can't take back what it has sent.
//!
//! Invariant: the pipe gets exactly the bytes of the last attempt, so its archive stands for one point in time. An
//! attempt sends nothing until it has written again, byte for byte, all that was sent before it.

use crc_fast::{CrcAlgorithm, Digest};
use std::io::{self, Write};

/// An attempt that differs is found out within this much.
const MARK_EVERY_BYTES: u64 = 16 << 20;
const CHANGED: &str = "a purge or a node's failure ended the backup, and some of what it had sent has changed since; \
                       run it again, or write to a file";

/// Of all that was sent before `end_bytes`.
struct Mark {
    end_bytes: u64,
    checksum: u64,
}

pub struct Pipe<W> {
    out: W,
    /// The last is at the end of what was sent.
    marks: Vec<Mark>,
}

pub struct Attempt<'a, W> {
    pipe: &'a mut Pipe<W>,
    digest: Digest,
    written_bytes: u64,
    passed_marks: usize,
}

impl<W: Write> Pipe<W> {
    pub fn new(out: W) -> Self {
        Self { out, marks: Vec::new() }
    }

    /// `write` makes the whole archive, from its start.
    pub fn attempt<T>(&mut self, write: impl FnOnce(&mut Attempt<W>) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        let mut attempt = Attempt { pipe: self, digest, written_bytes: 0, passed_marks: 0 };
        let written = write(&mut attempt)?;
        anyhow::ensure!(attempt.passed_marks == self.marks.len(), CHANGED);
        Ok(written)
    }
}

impl<W: Write> Attempt<'_, W> {
    fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (Pipe { out, marks }, block) = (&mut *self.pipe, |bytes| bytes / MARK_EVERY_BYTES);
        let count = out.write(bytes)?;
        self.digest.update(&bytes[..count]);
        self.written_bytes += count as u64;
        marks.pop_if(|last| block(last.end_bytes) == block(self.written_bytes));
        marks.push(Mark { end_bytes: self.written_bytes, checksum: self.digest.finalize() });
        self.passed_marks = marks.len();
        Ok(count)
    }
}

impl<W: Write> Write for Attempt<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(mark) = self.pipe.marks.get(self.passed_marks) else { return self.send(bytes) };
        let count = (mark.end_bytes - self.written_bytes).min(bytes.len() as u64);
        let mut digest = self.digest;
        digest.update(&bytes[..count as usize]);
        if self.written_bytes + count == mark.end_bytes {
            if digest.finalize() != mark.checksum {
                return Err(io::Error::other(CHANGED));
            }
            self.passed_marks += 1;
        }
        (self.digest, self.written_bytes) = (digest, self.written_bytes + count);
        Ok(count as usize)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.pipe.out.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENT_BYTES: usize = 2 * MARK_EVERY_BYTES as usize + 5;

    /// What the pipe gets if the first attempt breaks off, and whether the second succeeds.
    fn after_a_break(second: &[u8]) -> (Vec<u8>, bool) {
        let mut pipe = Pipe::new(Vec::new());
        let mut attempt = |bytes: &[u8], step_bytes| {
            pipe.attempt(|out| Ok(bytes.chunks(step_bytes).try_for_each(|step| out.write_all(step))?)).is_ok()
        };
        attempt(&vec![1; SENT_BYTES], 1_000_000);
        let succeeded = attempt(second, 777_777);
        (pipe.out, succeeded)
    }

    #[test]
    fn an_attempt_goes_on_only_if_it_begins_with_all_that_was_sent() {
        let (sent, longer) = (vec![1; SENT_BYTES], [vec![1; SENT_BYTES], vec![2; 3_000_000]].concat());
        assert!(after_a_break(&longer) == (longer.clone(), true));
        assert!(after_a_break(&sent[1..]) == (sent.clone(), false));
        for at in [0, MARK_EVERY_BYTES as usize, SENT_BYTES - 1] {
            let mut other = longer.clone();
            other[at] = 0;
            assert!(after_a_break(&other) == (sent.clone(), false), "a change at {at} went unseen");
        }
    }
}
