//! The commands that start nodes.

pub mod dev;
pub mod init;
pub mod inspect;
mod layout;
mod logging;
pub mod rescue;
pub mod secrets;
pub mod serve;
mod settings;

use anyhow::{Context, Result};
use oncekv_command::told_to_stop;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::net::SocketAddr;
use tokio::net::{TcpListener, TcpSocket};

/// Enough for a burst of new clients. The kernel may allow less.
const BACKLOG: u32 = 4096;

/// The usual soft limit of 1,024 is too low for a node's connections and files, or for a benchmark's.
pub fn allow_many_files() -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).context("can't raise the open file limit")
}

fn bind(setting: &str, address: SocketAddr) -> Result<TcpListener> {
    let attempt = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    attempt().with_context(|| format!("{setting}: can't listen on {address}"))
}
