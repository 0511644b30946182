//! Messages on a stream: a sealed head, then the values that it names. Values are never copied on the way out, and
//! each one that comes in gets an allocation of its own.

use super::{lending::Lending, progress::Gauge, socket::Writer};
use crate::seal::{self, PREFIX_BYTES};
use anyhow::{Result, ensure};
use bytes::{BufMut, Bytes};
use oncekv_types::{ArrivingValue, Value};
use oncekv_wire::{MAX_HEAD_BYTES, Message, Partial};
use std::io::{self, ErrorKind, IoSlice};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// What a lane keeps of its memory for heads.
const KEPT_BYTES: usize = 8 << 10;
/// A value is read in pieces that fit in a core's cache, with what they are copied from.
const PIECE_BYTES: usize = 192 << 10;

/// The head of a frame that only tries the link. It is no CBOR message, and fills a jumbo packet.
static FILLER: [u8; 12 << 10] = [0; _];

/// Messages that go out together.
#[derive(Default)]
pub struct Batch {
    /// All the sealed heads. The memory serves one batch after another.
    heads: Vec<u8>,
    /// Each value, and how much of `heads` goes before it.
    values: Vec<(usize, Bytes)>,
    frames: u64,
}

impl Batch {
    pub fn push(&mut self, message: &Message) {
        let start = self.heads.len();
        self.heads.extend([0; PREFIX_BYTES]);
        let values = message.encode_onto(&mut self.heads);
        let (prefix, head) = self.heads[start..].split_at_mut(PREFIX_BYTES);
        prefix.copy_from_slice(&seal::prefix(head));
        self.values.extend(values.into_iter().map(|value| (self.heads.len(), value.bytes().clone())));
        self.frames += 1;
    }

    pub fn push_filler(&mut self) {
        self.heads.extend([&seal::prefix(&FILLER)[..], &FILLER].concat());
        self.frames += 1;
    }

    /// Lends its values' pages, if that pays. Leaves it empty.
    pub async fn send(&mut self, lane: &mut Writer, gauge: &Gauge) -> io::Result<()> {
        if let Writer::Left(tcp) = lane
            && let Some(lending) = Lending::of(self.pieces(), gauge)
        {
            let frames = self.clear();
            return lending.write(tcp.as_ref(), frames, gauge).await;
        }
        self.write(lane, gauge).await
    }

    /// Leaves it empty.
    pub async fn write(&mut self, stream: &mut (impl AsyncWrite + Unpin), gauge: &Gauge) -> io::Result<()> {
        let mut slices = Vec::with_capacity(2 * self.values.len() + 1);
        slices.extend(self.pieces().map(|(bytes, _)| IoSlice::new(bytes)).filter(|slice| !slice.is_empty()));
        write_all(stream, slices, self.frames, gauge).await?;
        self.clear();
        Ok(())
    }

    /// Its bytes in order, each with the value that they are, if any.
    fn pieces(&self) -> impl Iterator<Item = (&[u8], Option<&Bytes>)> + Clone {
        let start = |at: usize| self.values[..at].last().map_or(0, |(end, _)| *end);
        let values = self.values.iter().enumerate();
        let pairs =
            values.flat_map(move |(at, (end, value))| [(&self.heads[start(at)..*end], None), (value, Some(value))]);
        pairs.chain([(&self.heads[start(self.values.len())..], None)])
    }

    /// Returns how many frames it had.
    fn clear(&mut self) -> u64 {
        self.values.clear();
        self.heads.clear();
        self.heads.shrink_to(KEPT_BYTES);
        std::mem::take(&mut self.frames)
    }
}

pub async fn write_all(
    stream: &mut (impl AsyncWrite + Unpin),
    mut pieces: Vec<IoSlice<'_>>,
    frames: u64,
    gauge: &Gauge,
) -> io::Result<()> {
    let (mut left_bytes, mut rest): (usize, _) = (pieces.iter().map(|piece| piece.len()).sum(), &mut pieces[..]);
    while left_bytes > 0 {
        let written_bytes = match gauge.room_bytes() {
            0 => {
                stream.flush().await?;
                gauge.next_report().await;
                continue;
            }
            room_bytes if room_bytes < left_bytes => stream.write(&rest[0][..room_bytes.min(rest[0].len())]).await?,
            _ => stream.write_vectored(rest).await?,
        };
        if written_bytes == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut rest, written_bytes);
        left_bytes -= written_bytes;
        gauge.note_written(written_bytes, if left_bytes == 0 { frames } else { 0 });
    }
    stream.flush().await
}

/// `None` for a filler.
pub async fn read_head(stream: &mut (impl AsyncBufRead + Unpin)) -> Result<Option<Partial>> {
    let decode = |head: &[u8]| (head != FILLER).then(|| Partial::decode(head)).transpose();
    // Nearly every head lies whole in the buffer.
    if let Some(head) = seal::body(stream.fill_buf().await?) {
        let (partial, sealed_bytes) = (decode(head)?, PREFIX_BYTES + head.len());
        stream.consume(sealed_bytes);
        return Ok(partial);
    }
    Ok(decode(&read_sealed(stream, MAX_HEAD_BYTES).await?)?)
}

pub async fn read_values(stream: &mut (impl AsyncRead + Unpin), partial: Partial) -> Result<Message> {
    let mut values = Vec::with_capacity(partial.value_sizes().len());
    for &size in partial.value_sizes() {
        values.push(read_value(stream, size).await?);
    }
    Ok(partial.finish_with(values)?)
}

pub async fn read_sealed(stream: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> Result<Bytes> {
    let mut prefix = [0; PREFIX_BYTES];
    stream.read_exact(&mut prefix).await?;
    let len = seal::body_len(&prefix);
    ensure!(len <= max_bytes, "a message claims {len} bytes, over the limit of {max_bytes}");
    let mut body = vec![0; len];
    stream.read_exact(&mut body).await?;
    ensure!(seal::prefix(&body) == prefix, "a message fails its checksum");
    Ok(body.into())
}

async fn read_value(stream: &mut (impl AsyncRead + Unpin), len: usize) -> io::Result<Value> {
    let (mut value, mut left_bytes) = (ArrivingValue::with_capacity(len), len);
    while left_bytes > 0 {
        match stream.read_buf(&mut value.end().limit(left_bytes.min(PIECE_BYTES))).await? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            read_bytes => left_bytes -= read_bytes,
        }
    }
    Ok(value.finish())
}
