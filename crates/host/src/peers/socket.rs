//! TCP and TLS, set up so that a dead path is noticed soon, and a slow one is left alone.
//!
//! A lane whose receiver holds back looks just like a dead one to its sender's timeout. So only the control lane, which
//! is never held back, has that timeout. The others are watched by their receivers, whose probes the sender's kernel
//! answers however much waits. Any one connection may die alone, as when a firewall forgets it.

use crate::{config::Address, tls::Certificates};
use anyhow::{Context, Result};
use futures_util::future::select_all;
use oncekv_wire::Lane;
use socket2::{SockRef, TcpKeepalive};
use std::{net::SocketAddr, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::{sleep, timeout},
};

/// The kernel waits a second before it tries again, so further attempts begin beside the first, this far apart.
const ATTEMPT_PAUSE: Duration = Duration::from_millis(250);
const ATTEMPTS: u32 = 6;
const CONTROL_SILENCE: Duration = Duration::from_millis(2500);
const CALLER_SILENCE: Duration = Duration::from_secs(5);
const PROBE_PAUSE: Duration = Duration::from_secs(1);

pub trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}

pub type Stream = Box<dyn Duplex>;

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
        Some(tls) => Box::new(tls.connector.connect(address.host().to_owned().try_into()?, tcp).await.context("TLS")?),
        None => Box::new(tcp),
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

pub async fn accept(tcp: TcpStream, tls: Option<&Certificates>) -> Result<Stream> {
    tcp.set_nodelay(true)?;
    watch(&tcp, CALLER_SILENCE)?;
    Ok(match tls.and_then(Certificates::for_peers) {
        Some(tls) => Box::new(tls.acceptor.accept(tcp).await.context("TLS")?),
        None => Box::new(tcp),
    })
}

/// Has the kernel end the connection once the other one has been silent for that long.
fn watch(tcp: &TcpStream, silence: Duration) -> std::io::Result<()> {
    SockRef::from(tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_PAUSE).with_interval(PROBE_PAUSE))?;
    SockRef::from(tcp).set_tcp_user_timeout(Some(silence))
}
