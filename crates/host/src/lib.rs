//! Everything real around a node: its settings, its disk and index, and its connections to its peers.

pub mod config;
pub mod disk;
mod index;
mod seal;
mod secrets;
mod threads;
mod tls;
mod twin;

pub use config::Config;
pub use secrets::make_secrets;

use oncekv_types::{Answer, Error, Request, Service};
use std::{pin::Pin, sync::Arc};

/// A running node.
pub struct Host {
    _peers: tokio::net::TcpListener,
}

/// Binds the peer port and returns at once. Until the cluster is founded or joined, calls answer `Unavailable`.
pub async fn start(config: &Config) -> anyhow::Result<Host> {
    config.validate()?;
    Ok(Host { _peers: tokio::net::TcpListener::bind(config.peer.listen).await? })
}

struct Unfounded;

impl Service for Unfounded {
    fn call(&self, _: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        Box::pin(async { Err(Error::Unavailable) })
    }
}

impl Host {
    pub fn service(&self) -> Arc<dyn Service> {
        Arc::new(Unfounded)
    }

    /// Waits until the node can't go on, and says why.
    pub async fn failed(&self) -> anyhow::Error {
        std::future::pending().await
    }

    /// Hands over leadership, and stops.
    pub async fn stop(&self) {}
}
