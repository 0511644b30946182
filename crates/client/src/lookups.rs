//! Looks up hosts' names. The C library holds locks meanwhile, which a process that is forked then would find held for good.

use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{RwLock, RwLockWriteGuard},
    task::{Context, Poll},
};

/// Each lookup reads this while it runs.
static LOOKUPS: RwLock<()> = RwLock::new(());

/// For a program that forks. It waits until no client looks up a name, and none does until the guard is dropped. Both
/// processes must drop it.
pub fn pause_lookups() -> RwLockWriteGuard<'static, ()> {
    LOOKUPS.write().unwrap_or_else(|poisoned| poisoned.into_inner())
}

#[derive(Clone)]
pub(crate) struct Resolver;

impl tower_service::Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let look_up = move || {
            let _running = LOOKUPS.read();
            (name.as_str(), 0).to_socket_addrs()
        };
        Box::pin(async { tokio::task::spawn_blocking(look_up).await? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tower_service::Service;

    #[test]
    fn no_name_is_looked_up_while_lookups_are_paused() {
        let (runtime, paused) = (tokio::runtime::Runtime::new().unwrap(), pause_lookups());
        let lookup = runtime.spawn(Resolver.call("localhost".parse().unwrap()));
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert!(!lookup.is_finished());
        drop(paused);
        assert!(runtime.block_on(lookup).unwrap().unwrap().all(|address| address.ip().is_loopback()));
    }
}
