//! Messages on a stream: a sealed head, then the values that it names. Values are never copied on the way out, and
//! each one that comes in gets an allocation of its own.

use crate::seal::{self, PREFIX_BYTES};
use anyhow::{Result, ensure};
use bytes::{BufMut, Bytes};
use oncekv_wire::{MAX_HEAD_BYTES, Message, Partial};
use std::io::{self, ErrorKind, IoSlice};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub async fn write_messages(stream: &mut (impl AsyncWrite + Unpin), messages: Vec<Message>) -> io::Result<()> {
    let frame = |(head, values): (Vec<u8>, Vec<Bytes>)| (seal::prefix(&head), head, values);
    let frames: Vec<_> = messages.into_iter().map(Message::encode).map(frame).collect();
    let mut pieces = Vec::new();
    for (prefix, head, values) in &frames {
        pieces.extend([IoSlice::new(prefix), IoSlice::new(head)]);
        pieces.extend(values.iter().map(|value| IoSlice::new(value)));
    }
    let mut rest = &mut pieces[..];
    while !rest.is_empty() {
        match stream.write_vectored(rest).await? {
            0 => return Err(ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    stream.flush().await
}

pub async fn read_head(stream: &mut (impl AsyncRead + Unpin)) -> Result<Partial> {
    Ok(Partial::decode(&read_sealed(stream, MAX_HEAD_BYTES).await?)?)
}

pub async fn read_values(stream: &mut (impl AsyncRead + Unpin), partial: Partial) -> Result<Message> {
    let mut values = Vec::with_capacity(partial.value_sizes().len());
    for &size in partial.value_sizes() {
        values.push(read_bytes(stream, size).await?);
    }
    Ok(partial.finish(values)?)
}

pub async fn read_sealed(stream: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> Result<Bytes> {
    let mut prefix = [0; PREFIX_BYTES];
    stream.read_exact(&mut prefix).await?;
    let len = seal::body_len(&prefix);
    ensure!(len <= max_bytes, "a message claims {len} bytes, over the limit of {max_bytes}");
    let body = read_bytes(stream, len).await?;
    ensure!(seal::prefix(&body) == prefix, "a message fails its checksum");
    Ok(body)
}

async fn read_bytes(stream: &mut (impl AsyncRead + Unpin), len: usize) -> io::Result<Bytes> {
    let mut buffer = oncekv_types::ValueBuffer::with_capacity(len);
    let mut room = buffer.end().limit(len);
    while room.has_remaining_mut() {
        if stream.read_buf(&mut room).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(buffer.finish())
}
