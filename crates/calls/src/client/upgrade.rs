//! Asks for a shared connection, with HTTP's `Upgrade`.

use crate::{PATH, PROTOCOL};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const AGREED: &[u8] = b"HTTP/1.1 101 ";
const MOST_HEAD_BYTES: usize = 4 << 10;

/// For a new connection. If the other end doesn't agree, that is of no more use.
pub async fn upgrade(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), host: &[u8]) -> io::Result<bool> {
    let request = format!("GET {PATH} HTTP/1.1\r\nconnection: upgrade\r\nupgrade: {PROTOCOL}\r\nhost: ");
    stream.write_all(&[request.as_bytes(), host, b"\r\n\r\n"].concat()).await?;
    stream.flush().await?;
    // A node says no more until it has had our hello.
    let mut head = Vec::with_capacity(MOST_HEAD_BYTES);
    while !head.ends_with(b"\r\n\r\n") {
        let may_agree = head.iter().zip(AGREED).all(|(said, wanted)| said == wanted);
        if !may_agree || head.len() >= MOST_HEAD_BYTES || stream.read_buf(&mut head).await? == 0 {
            return Ok(false);
        }
    }
    Ok(head.starts_with(AGREED))
}
