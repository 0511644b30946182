//! TCP and TLS, set up so that a dead path is noticed soon, and a slow one is left alone.
//!
//! A lane whose receiver holds back looks just like a dead one to its sender's kernel. So only the control lane, which
//! is never held back, has that timeout. Receivers probe their senders, whose kernels answer however much waits. That
//! finds an idle connection that has died alone, as when a firewall forgets it. `progress` watches those in use.

use crate::{config::Address, tls::Certificates};
use anyhow::{Context, Result};
use futures_util::future::select_all;
use oncekv_wire::Lane;
use socket2::{SockRef, TcpKeepalive};
use std::{
    io,
    net::SocketAddr,
    os::fd::{AsRawFd, RawFd},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader, WriteHalf},
    net::{TcpStream, tcp::OwnedWriteHalf},
    time::{sleep, timeout},
};
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

/// The kernel waits a second before it tries again, so further attempts begin beside the first, this far apart.
const ATTEMPT_PAUSE: Duration = Duration::from_millis(250);
const ATTEMPTS: u32 = 6;
const CONTROL_SILENCE: Duration = Duration::from_millis(2500);
const CALLER_SILENCE: Duration = Duration::from_secs(5);
const PROBE_PAUSE: Duration = Duration::from_secs(1);
/// rustls asks its socket for only 4 KiB at a time.
const TLS_READ_BYTES: usize = 64 << 10;

pub trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}

/// A connection that we have made, and the half by which it is written.
pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;
pub type Writer = Either<OwnedWriteHalf, WriteHalf<Box<TlsStream<TcpStream>>>>;

pub fn split(stream: Stream) -> (impl AsyncRead + Unpin + Send, Writer) {
    match stream {
        Either::Left(tcp) => {
            let (reader, writer) = tcp.into_split();
            (Either::Left(reader), Either::Left(writer))
        }
        Either::Right(tls) => {
            let (reader, writer) = tokio::io::split(tls);
            (Either::Right(reader), Either::Right(writer))
        }
    }
}

pub fn handle(stream: &Stream) -> RawFd {
    match stream {
        Either::Left(tcp) => tcp.as_raw_fd(),
        Either::Right(tls) => tls.as_raw_fd(),
    }
}

/// `candidates` are what the address resolves to.
pub async fn connect(
    address: &Address,
    candidates: &[SocketAddr],
    lane: Lane,
    tls: Option<&Certificates>,
) -> Result<Stream> {
    let tcp = reach(candidates).await?;
    tcp.set_nodelay(true)?;
    if lane == Lane::Control {
        watch(&tcp, CONTROL_SILENCE)?;
    }
    Ok(match tls.and_then(Certificates::for_peers) {
        Some(tls) => {
            let name = address.host().to_owned().try_into()?;
            Either::Right(Box::new(tls.connector.connect(name, tcp).await.context("TLS")?))
        }
        None => Either::Left(tcp),
    })
}

async fn reach(candidates: &[SocketAddr]) -> Result<TcpStream> {
    let attempt = async |number: u32| {
        let mut order = candidates.to_vec();
        if number > 0 {
            sleep(ATTEMPT_PAUSE * number).await;
            // One of a name's addresses may lead nowhere.
            order.rotate_left(number as usize % candidates.len().max(1));
        }
        TcpStream::connect(&order[..]).await
    };
    let first = select_all((0..ATTEMPTS).map(attempt).map(Box::pin));
    Ok(timeout(ATTEMPT_PAUSE * ATTEMPTS, first).await.ok().context("no answer")?.0?)
}

pub async fn accept(tcp: TcpStream, tls: Option<&Certificates>) -> Result<Box<dyn Duplex>> {
    tcp.set_nodelay(true)?;
    watch(&tcp, CALLER_SILENCE)?;
    Ok(match tls.and_then(Certificates::for_peers) {
        Some(tls) => Box::new(tls.acceptor.accept(BufReader::with_capacity(TLS_READ_BYTES, tcp)).await.context("TLS")?),
        None => Box::new(tcp),
    })
}

/// Has the kernel end the connection once the other one has been silent for that long.
fn watch(tcp: &TcpStream, silence: Duration) -> io::Result<()> {
    SockRef::from(tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_PAUSE).with_interval(PROBE_PAUSE))?;
    SockRef::from(tcp).set_tcp_user_timeout(Some(silence))
}

/// How many packets the kernel has had to send again on this connection.
pub fn packets_resent(socket: RawFd) -> io::Result<u32> {
    Ok(oncekv_system::sockets::tcp_info(socket)?.tcpi_total_retrans)
}
