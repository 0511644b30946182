//! Frames. Each begins with its kind in one byte, and then a call's id and a number, in four little-endian bytes each.

use crate::{MAX_DATA_BYTES, MAX_HEAD_BYTES};
use bytes::{Buf, Bytes, BytesMut};

pub const HEADER_BYTES: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// The client's first frame. The node answers with its first credit.
    Hello = 1,
    /// Begins a call. Its number is the length of the head that follows.
    Request = 2,
    /// That many bytes of a request's body follow, or of an answer.
    Data = 3,
    /// The same, and the answer ends with them.
    LastData = 4,
    /// The client has given the call up, or the node can't finish its answer.
    Reset = 5,
    /// The node may send that much more of the call's answer, or the client that much more of all its bodies.
    Credit = 6,
    /// The node has taken so many requests, and will take no more. The id is that count's upper half.
    Closing = 7,
}

impl Kind {
    const ALL: [Self; 7] =
        [Self::Hello, Self::Request, Self::Data, Self::LastData, Self::Reset, Self::Credit, Self::Closing];

    pub fn header(self, call: u32, number: u32) -> [u8; HEADER_BYTES] {
        let mut header = [self as u8; HEADER_BYTES];
        header[1..5].copy_from_slice(&call.to_le_bytes());
        header[5..].copy_from_slice(&number.to_le_bytes());
        header
    }
}

#[derive(Debug, PartialEq)]
pub enum Frame {
    Hello,
    Request {
        call: u32,
        head: Bytes,
    },
    /// As much of a frame's data as has arrived. It shares the buffer that it was read into.
    Data {
        call: u32,
        bytes: Bytes,
        is_last: bool,
    },
    Reset {
        call: u32,
    },
    Credit {
        call: u32,
        bytes: u32,
    },
    Closing {
        taken: u64,
    },
}

/// The other end has broken the protocol, so the connection is of no more use.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

#[derive(Default)]
pub struct Parser {
    /// The frame whose data is arriving: its call, the bytes still to come, and whether it is the last.
    data: Option<(u32, usize, bool)>,
}

impl Parser {
    /// With `None`, the buffer is left with less than a header and the longest head.
    pub fn next(&mut self, buffer: &mut BytesMut) -> Result<Option<Frame>, Malformed> {
        loop {
            if let Some((call, left, is_last)) = self.data {
                if buffer.is_empty() && left > 0 {
                    return Ok(None);
                }
                let bytes = buffer.split_to(left.min(buffer.len())).freeze();
                self.data = (bytes.len() < left).then(|| (call, left - bytes.len(), is_last));
                return Ok(Some(Frame::Data { call, bytes, is_last: is_last && self.data.is_none() }));
            }
            let Some(mut header) = buffer.get(..HEADER_BYTES) else { return Ok(None) };
            let (kind, call, number) = (header.get_u8(), header.get_u32_le(), header.get_u32_le());
            let kind = Kind::ALL.into_iter().find(|it| *it as u8 == kind).ok_or(Malformed("a frame is of no kind"))?;
            let length = number as usize;
            let frame = match kind {
                Kind::Request if length > MAX_HEAD_BYTES => return Err(Malformed("a request's head is too long")),
                Kind::Request if buffer.len() < HEADER_BYTES + length => return Ok(None),
                Kind::Request => {
                    // A copy, since it stays for as long as its call does.
                    let head = Bytes::copy_from_slice(&buffer[HEADER_BYTES..][..length]);
                    buffer.advance(length);
                    Frame::Request { call, head }
                }
                Kind::Data | Kind::LastData if length > MAX_DATA_BYTES => return Err(Malformed("a frame is too long")),
                Kind::Data | Kind::LastData => {
                    buffer.advance(HEADER_BYTES);
                    self.data = Some((call, length, kind == Kind::LastData));
                    continue;
                }
                Kind::Hello => Frame::Hello,
                Kind::Reset => Frame::Reset { call },
                Kind::Credit => Frame::Credit { call, bytes: number },
                Kind::Closing => Frame::Closing { taken: u64::from(call) << 32 | u64::from(number) },
            };
            buffer.advance(HEADER_BYTES);
            return Ok(Some(frame));
        }
    }
}
