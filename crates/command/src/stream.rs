//! Values too large to hold in memory, between blocking readers and the client.

use anyhow::Result;
use bytes::{Buf, Bytes};
use futures_util::stream;
use oncekv_client::{Client, Error, Scanner, Write};
use std::{
    io::{self, Read},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, sync::mpsc};

pub const CHUNK_BYTES: usize = 1 << 20;
/// A chunk is sent unfilled after this long, or a node would take a slow source for a silent one.
const CHUNK_TIME: Duration = Duration::from_secs(1);

/// The value that follows a scan's latest record. Reading it blocks.
pub struct ScannedValue<'a> {
    scanner: &'a mut Scanner,
    chunk: Bytes,
}

impl<'a> ScannedValue<'a> {
    pub fn new(scanner: &'a mut Scanner) -> Self {
        Self { scanner, chunk: Bytes::new() }
    }
}

impl Read for ScannedValue<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() {
            self.chunk =
                Handle::current().block_on(self.scanner.next_bytes()).map_err(io::Error::other)?.unwrap_or_default();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}

/// Puts what can be read only once, and blocks meanwhile. If `source` fails, that is the outer error, and nothing is
/// stored.
pub fn put_reader(
    client: &Client,
    key: &str,
    size: Option<u64>,
    source: &mut dyn Read,
    options: impl FnOnce(Write<String>) -> Write<String>,
) -> Result<Result<String, Error>> {
    let (sender, receiver) = mpsc::channel(2);
    let unread = Arc::new(Mutex::new(Some(receiver)));
    // An attempt that reaches no node takes nothing, so another can follow it.
    let open = move || {
        let take = || unread.lock().expect("nothing panics under this lock");
        if take().is_none() {
            return Err(io::Error::other("the value can't be read a second time"));
        }
        let (unread, mut own) = (unread.clone(), None::<mpsc::Receiver<_>>);
        Ok(stream::poll_fn(move |context| {
            own = own.take().or_else(|| unread.lock().expect("nothing panics under this lock").take());
            let taken = || Some(Err(io::Error::other("another attempt has read the value"))).into();
            own.as_mut().map_or_else(taken, |chunks| chunks.poll_recv(context))
        }))
    };
    let put = tokio::spawn(options(client.put_stream(key, size, open)).into_future());
    let read = send_chunks(source, sender);
    let answer = Handle::current().block_on(put)?;
    Ok(read.map(|()| answer)?)
}

/// Blocks until `source` has ended, or the receiver has. A failure to read is sent on too.
pub fn send_chunks(source: &mut dyn Read, sender: mpsc::Sender<io::Result<Bytes>>) -> io::Result<()> {
    loop {
        match read_chunk(source) {
            Ok(chunk) if !chunk.is_empty() && sender.blocking_send(Ok(chunk.clone())).is_ok() => {}
            Ok(_) => return Ok(()),
            Err(error) => {
                let _it_may_have_ended = sender.blocking_send(Err(error.kind().into()));
                return Err(error);
            }
        }
    }
}

/// Empty only at the end.
fn read_chunk(source: &mut dyn Read) -> io::Result<Bytes> {
    let (mut chunk, mut filled, began) = (vec![0; CHUNK_BYTES], 0, Instant::now());
    while filled == 0 || (filled < CHUNK_BYTES && began.elapsed() < CHUNK_TIME) {
        match source.read(&mut chunk[filled..]) {
            Ok(0) => break,
            Ok(bytes) => filled += bytes,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(Bytes::from(chunk).slice(..filled))
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Late;

    impl Read for Late {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            std::thread::sleep(CHUNK_TIME);
            Ok(0)
        }
    }

    #[test]
    fn what_a_slow_source_has_given_is_sent_before_a_chunk_is_full() {
        let (sender, mut receiver) = mpsc::channel(2);
        send_chunks(&mut Late.chain(&b"first"[..]).chain(&b"second"[..]), sender).unwrap();
        assert_eq!([(); 2].map(|()| receiver.blocking_recv().unwrap().unwrap()), ["first", "second"]);
    }
}
