//! Keeps the chunks of an `aws-chunked` body small, because the library holds each in memory whole.
//!
//! An unsigned chunk may be the entire object, so it is cut up as it arrives. A signed one can't be, so it has a limit.
//! Nor can it go to the spool if its client is slow. So large ones, which no SDK sends, share a small room of their own.

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use oncekv_types::MAX_VALUE_BYTES;
use s3s::{Body, StdError};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

const MAX_LINE_BYTES: usize = 256;
/// For a body that is too large to be charged to the memory budget whole. SDKs sign 64 to 128 KiB at a time.
const MAX_SIGNED_BYTES: u64 = 1 << 20;
/// Up to this, a chunk is like a connection's buffers, which the limit on requests bounds.
const UNCOUNTED_BYTES: u64 = 128 << 10;
const ROOM_BYTES: usize = 2 * MAX_VALUE_BYTES;
const PATIENCE: Duration = Duration::from_secs(1);
pub const NO_ROOM: &str = "too many large signed chunks are under way";

/// For all of a node's large signed chunks.
pub struct Room(Arc<Semaphore>);

impl Default for Room {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(ROOM_BYTES)))
    }
}

enum Place {
    /// In the line that gives a chunk's size. This is what has come of it.
    Line(Vec<u8>),
    Data {
        left_bytes: u64,
        is_signed: bool,
    },
    /// In the line break after a chunk's data.
    Break {
        left: &'static [u8],
        is_signed: bool,
    },
    Trailers,
}

struct Cutter {
    place: Place,
    /// Of the data that the body was declared to have.
    left_bytes: u64,
    max_signed_bytes: u64,
    /// Of the signed chunks so far.
    largest_bytes: u64,
}

pub fn keep_small(body: Body, decoded_bytes: u64, room: &Room) -> Body {
    let max_signed_bytes = if decoded_bytes <= MAX_VALUE_BYTES as u64 { decoded_bytes } else { MAX_SIGNED_BYTES };
    let cutter =
        Cutter { place: Place::Line(Vec::new()), left_bytes: decoded_bytes, max_signed_bytes, largest_bytes: 0 };
    let start = (body.into_data_stream(), cutter, room.0.clone(), None::<OwnedSemaphorePermit>);
    let cut = stream::try_unfold(start, async |(mut body, mut cutter, room, mut held)| {
        let Some(bytes) = body.try_next().await? else { return Ok(None) };
        let parts = cutter.cut(bytes)?;
        if cutter.largest_bytes > held.as_ref().map_or(UNCOUNTED_BYTES, |held| held.num_permits() as u64) {
            drop(held);
            let wait = timeout(PATIENCE, room.clone().acquire_many_owned(cutter.largest_bytes as u32));
            held = Some(wait.await.map_err(|_| NO_ROOM)??);
        }
        Ok::<_, StdError>(Some((parts, (body, cutter, room, held))))
    });
    let frames = cut.map_ok(|parts| stream::iter(parts.into_iter().map(|it| Ok::<_, StdError>(Frame::data(it)))));
    Body::http_body_unsync(StreamBody::new(frames.try_flatten()))
}

impl Cutter {
    fn cut(&mut self, mut bytes: Bytes) -> Result<Vec<Bytes>, StdError> {
        let mut parts = Vec::new();
        while !bytes.is_empty() {
            match &mut self.place {
                Place::Line(line) => {
                    let end = bytes.iter().position(|&byte| byte == b'\n');
                    line.extend(bytes.split_to(end.map_or(bytes.len(), |end| end + 1)));
                    if line.len() > MAX_LINE_BYTES {
                        return Err("a chunk's first line is too long".into());
                    }
                    if end.is_some() {
                        let line = std::mem::take(line);
                        self.place = self.begin_chunk(&line)?;
                        let is_passed_on = !matches!(self.place, Place::Data { is_signed: false, .. });
                        parts.extend(is_passed_on.then(|| line.into()));
                    }
                }
                &mut Place::Data { ref mut left_bytes, is_signed } => {
                    let data = bytes.split_to((*left_bytes).min(bytes.len() as u64) as usize);
                    *left_bytes -= data.len() as u64;
                    match is_signed {
                        true => parts.push(data),
                        false => parts.extend([format!("{:x}\r\n", data.len()).into(), data, "\r\n".into()]),
                    }
                    if *left_bytes == 0 {
                        self.place = Place::Break { left: b"\r\n", is_signed };
                    }
                }
                Place::Break { left, is_signed } => {
                    let byte = bytes.split_to(1);
                    *left = left.strip_prefix(&*byte).ok_or("a chunk is longer than it says")?;
                    parts.extend(is_signed.then_some(byte));
                    if left.is_empty() {
                        self.place = Place::Line(Vec::new());
                    }
                }
                // The library limits these.
                Place::Trailers => parts.push(bytes.split_off(0)),
            }
        }
        Ok(parts)
    }

    fn begin_chunk(&mut self, line: &[u8]) -> Result<Place, StdError> {
        let line = str::from_utf8(line)?.trim_end();
        let (size, signature) = line.split_once(';').unzip();
        let (size_bytes, is_signed) = (u64::from_str_radix(size.unwrap_or(line), 16)?, signature.is_some());
        self.left_bytes = self.left_bytes.checked_sub(size_bytes).ok_or("there is more data than was declared")?;
        if is_signed && size_bytes > self.max_signed_bytes {
            return Err(format!("a signed chunk may have at most {} bytes", self.max_signed_bytes).into());
        }
        if is_signed {
            self.largest_bytes = self.largest_bytes.max(size_bytes);
        }
        Ok(if size_bytes == 0 { Place::Trailers } else { Place::Data { left_bytes: size_bytes, is_signed } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(body: &'static str, at_a_time: usize) -> String {
        let mut cutter =
            Cutter { place: Place::Line(Vec::new()), left_bytes: 5, max_signed_bytes: 4, largest_bytes: 0 };
        let parts = body.as_bytes().chunks(at_a_time).map(|bytes| cutter.cut(bytes.into()));
        match parts.collect::<Result<Vec<_>, _>>() {
            Ok(parts) => String::from_utf8(parts.concat().concat()).unwrap(),
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn an_unsigned_chunk_is_passed_on_as_it_arrives() {
        let body = "5\r\nhello\r\n0\r\nname:text\r\n\r\n";
        assert_eq!(cut(body, 100), body);
        assert_eq!(cut(body, 5), "2\r\nhe\r\n3\r\nllo\r\n0\r\nname:text\r\n\r\n");
    }

    #[test]
    fn a_signed_chunk_is_left_as_it_is_or_refused() {
        let body = "2;chunk-signature=a\r\nhe\r\n3;chunk-signature=b\r\nllo\r\n0;chunk-signature=c\r\n\r\n";
        assert!((1..=body.len()).all(|at_a_time| cut(body, at_a_time) == body));
        assert_eq!(cut("5;chunk-signature=a\r\n", 7), "a signed chunk may have at most 4 bytes");
    }
}
