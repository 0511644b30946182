//! TCP and TLS, set up so that a dead path is noticed soon, and a slow one is left alone.
//!
//! A lane whose receiver holds back looks just like a dead one to the kernel's timeout. So only the control lane,
//! which is never held back, has that timeout, and the other lanes share its fate.

use crate::{config::Address, tls::Certificates};
use anyhow::{Context, Result};
use futures_util::future::select_all;
use oncekv_wire::Lane;
use socket2::{SockRef, TcpKeepalive};
use std::time::Duration;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpStream, lookup_host},
    time::{sleep, timeout},
};

/// The kernel waits a second before it tries again, so further attempts begin beside the first, this far apart.
const ATTEMPT_PAUSE: Duration = Duration::from_millis(250);
const ATTEMPTS: u32 = 6;
const CONTROL_SILENCE: Duration = Duration::from_millis(2500);
const CONTROL_PROBE: Duration = Duration::from_secs(1);
/// Only clears away the connections of callers that have vanished.
const CALLER_PROBE: Duration = Duration::from_secs(15);

pub trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}

pub type Stream = Box<dyn Duplex>;

pub async fn connect(address: &Address, lane: Lane, tls: Option<&Certificates>) -> Result<Stream> {
    let tcp = reach(address).await?;
    tcp.set_nodelay(true)?;
    if lane == Lane::Control {
        keep_alive(&tcp, CONTROL_PROBE)?;
        SockRef::from(&tcp).set_tcp_user_timeout(Some(CONTROL_SILENCE))?;
    }
    Ok(match tls.and_then(Certificates::for_peers) {
        Some(tls) => Box::new(tls.connector.connect(address.host().to_owned().try_into()?, tcp).await.context("TLS")?),
        None => Box::new(tcp),
    })
}

async fn reach(address: &Address) -> Result<TcpStream> {
    let candidates: Vec<_> = lookup_host(address.to_string()).await?.collect();
    let attempt = async |number: u32| {
        let mut order = candidates.clone();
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
    keep_alive(&tcp, CALLER_PROBE)?;
    Ok(match tls.and_then(Certificates::for_peers) {
        Some(tls) => Box::new(tls.acceptor.accept(tcp).await.context("TLS")?),
        None => Box::new(tcp),
    })
}

fn keep_alive(tcp: &TcpStream, period: Duration) -> std::io::Result<()> {
    SockRef::from(tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(period).with_interval(period))
}
