//! TCP and TLS, set up so that a dead path is noticed soon, and a slow one is left alone.
//!
//! A lane whose receiver holds back looks just like a dead one to the kernel's timeout. So only the control lane,
//! which is never held back, has that timeout, and the other lanes share its fate.

use crate::{config::Address, tls::PeerTls};
use anyhow::{Context, Result};
use oncekv_wire::Lane;
use socket2::{SockRef, TcpKeepalive};
use std::time::Duration;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpStream, lookup_host},
    time::timeout,
};

/// A fresh attempt beats waiting for the kernel's ever longer pauses, so a healed partition is found in this time.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const CONTROL_SILENCE: Duration = Duration::from_millis(2500);
const CONTROL_PROBE: Duration = Duration::from_secs(1);
/// Only clears away the connections of callers that have vanished.
const CALLER_PROBE: Duration = Duration::from_secs(15);

pub trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}

pub type Stream = Box<dyn Duplex>;

pub async fn connect(address: &Address, lane: Lane, tls: Option<&PeerTls>) -> Result<Stream> {
    let candidates: Vec<_> = lookup_host(address.to_string()).await?.collect();
    let tcp = timeout(CONNECT_TIMEOUT, TcpStream::connect(&candidates[..])).await.context("no answer")??;
    tcp.set_nodelay(true)?;
    if lane == Lane::Control {
        keep_alive(&tcp, CONTROL_PROBE)?;
        SockRef::from(&tcp).set_tcp_user_timeout(Some(CONTROL_SILENCE))?;
    }
    Ok(match tls {
        Some(tls) => Box::new(tls.connector.connect(address.host().to_owned().try_into()?, tcp).await.context("TLS")?),
        None => Box::new(tcp),
    })
}

pub async fn accept(tcp: TcpStream, tls: Option<&PeerTls>) -> Result<Stream> {
    tcp.set_nodelay(true)?;
    keep_alive(&tcp, CALLER_PROBE)?;
    Ok(match tls {
        Some(tls) => Box::new(tls.acceptor.accept(tcp).await.context("TLS")?),
        None => Box::new(tcp),
    })
}

fn keep_alive(tcp: &TcpStream, period: Duration) -> std::io::Result<()> {
    SockRef::from(tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(period).with_interval(period))
}
