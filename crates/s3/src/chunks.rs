//! Takes an unsigned `aws-chunked` body out of its framing. For the library, which holds each chunk in memory whole, it
//! keeps the chunks small.
//!
//! An unsigned chunk may be the entire object, so it is cut up as it arrives. A signed one can't be, so it has a limit.
//! Nor can it go to the spool if its client is slow. So large ones, which no SDK sends, share a small room of their own.

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use http::{HeaderMap, HeaderName};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, SizeHint};
use oncekv_types::MAX_VALUE_BYTES;
use s3s::{Body, StdError, TrailingHeaders};
use std::{
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

const MAX_LINE_BYTES: usize = 256;
const MAX_TRAILER_BYTES: usize = 4 << 10;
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
    /// What has come of them, if it passes on only the data.
    trailers: Option<Vec<u8>>,
    place: Place,
    /// Of the data that the body was declared to have.
    left_bytes: u64,
    max_signed_bytes: u64,
    /// Of the signed chunks so far.
    largest_bytes: u64,
}

pub fn keep_small(body: Body, decoded_bytes: u64, room: &Room) -> Body {
    let max_signed_bytes = if decoded_bytes <= MAX_VALUE_BYTES as u64 { decoded_bytes } else { MAX_SIGNED_BYTES };
    let cutter = Cutter {
        trailers: None,
        place: Place::Line(Vec::new()),
        left_bytes: decoded_bytes,
        max_signed_bytes,
        largest_bytes: 0,
    };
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

/// They arrive with the end of the body.
#[derive(Clone)]
pub enum Trailers {
    Own(Arc<Mutex<Option<HeaderMap>>>),
    OfLibrary(TrailingHeaders),
}

impl Trailers {
    pub fn take(&self) -> Option<HeaderMap> {
        match self {
            Self::Own(trailers) => trailers.lock().expect("nothing panics under this lock").take(),
            Self::OfLibrary(trailers) => trailers.take(),
        }
    }
}

struct Unframed {
    body: Body,
    cutter: Cutter,
    parts: std::vec::IntoIter<Bytes>,
    left_bytes: u64,
    trailers: Arc<Mutex<Option<HeaderMap>>>,
}

/// For a body of unsigned chunks. It fails unless they have just that many bytes.
pub fn unframe(body: Body, decoded_bytes: u64) -> (Body, Option<Trailers>) {
    let (place, left_bytes, trailers) = (Place::Line(Vec::new()), decoded_bytes, Arc::<Mutex<_>>::default());
    let cutter = Cutter { trailers: Some(Vec::new()), place, left_bytes, max_signed_bytes: 0, largest_bytes: 0 };
    let unframed = Unframed { body, cutter, parts: Default::default(), left_bytes, trailers: trailers.clone() };
    (Body::http_body_unsync(unframed), Some(Trailers::Own(trailers)))
}

impl Unframed {
    fn finish(&self) -> Result<(), StdError> {
        if self.left_bytes > 0 || matches!(self.cutter.place, Place::Break { .. }) {
            return Err("there is less data than was declared".into());
        }
        let mut trailers = HeaderMap::new();
        for line in
            str::from_utf8(self.cutter.trailers.as_deref().unwrap_or_default())?.lines().filter(|it| !it.is_empty())
        {
            let (name, text) = line.split_once(':').ok_or("a trailer has no colon")?;
            trailers.append(HeaderName::try_from(name)?, text.trim().try_into()?);
        }
        *self.trailers.lock().expect("nothing panics under this lock") = Some(trailers);
        Ok(())
    }
}

impl hyper::body::Body for Unframed {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        loop {
            if let Some(data) = self.parts.next() {
                self.left_bytes -= data.len() as u64;
                return Poll::Ready(Some(Ok(Frame::data(data))));
            }
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()? else {
                return Poll::Ready(self.finish().err().map(Err));
            };
            self.parts = self.cutter.cut(frame.into_data().unwrap_or_default())?.into_iter();
        }
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.left_bytes)
    }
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
                        let is_passed_on =
                            self.trailers.is_none() && !matches!(self.place, Place::Data { is_signed: false, .. });
                        parts.extend(is_passed_on.then(|| line.into()));
                    }
                }
                &mut Place::Data { ref mut left_bytes, is_signed } => {
                    let data = bytes.split_to((*left_bytes).min(bytes.len() as u64) as usize);
                    *left_bytes -= data.len() as u64;
                    match is_signed || self.trailers.is_some() {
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
                Place::Trailers => match &mut self.trailers {
                    Some(so_far) if so_far.len() + bytes.len() > MAX_TRAILER_BYTES => {
                        return Err("the trailers are too long".into());
                    }
                    Some(so_far) => so_far.extend_from_slice(&bytes.split_off(0)),
                    // The library limits these.
                    None => parts.push(bytes.split_off(0)),
                },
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
        let mut cutter = Cutter {
            trailers: None,
            place: Place::Line(Vec::new()),
            left_bytes: 5,
            max_signed_bytes: 4,
            largest_bytes: 0,
        };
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

    #[tokio::test]
    async fn an_unsigned_body_gives_just_its_declared_data_and_its_trailers() {
        let read = async |text: &'static str, at_a_time| {
            let frames = text.as_bytes().chunks(at_a_time).map(|it| Ok::<_, StdError>(Frame::data(Bytes::from(it))));
            let (body, trailers) = unframe(Body::http_body_unsync(StreamBody::new(stream::iter(frames))), 5);
            Some((body.collect().await.ok()?.to_bytes(), trailers?.take()?.remove("name")?))
        };
        for at_a_time in 1..50 {
            let (data, trailer) = read("2\r\nhe\r\n3\r\nllo\r\n0\r\nName: text\n\r\n\r\n", at_a_time).await.unwrap();
            assert!(data == "hello" && trailer == "text");
        }
        for text in
            ["2\r\nhe\r\n0\r\nname:a", "6\r\nhello!\r\n0\r\nname:a", "5;chunk-signature=a\r\nhello\r\n0\r\nname:a"]
        {
            assert_eq!(read(text, 100).await, None, "{text:?}");
        }
    }

    #[test]
    fn a_signed_chunk_is_left_as_it_is_or_refused() {
        let body = "2;chunk-signature=a\r\nhe\r\n3;chunk-signature=b\r\nllo\r\n0;chunk-signature=c\r\n\r\n";
        assert!((1..=body.len()).all(|at_a_time| cut(body, at_a_time) == body));
        assert_eq!(cut("5;chunk-signature=a\r\n", 7), "a signed chunk may have at most 4 bytes");
    }
}
