//! Serves the API on a real socket.

use futures_util::future::BoxFuture;
use oncekv_access::{Access, AccessError, Exported};
use oncekv_gate::Gate;
use oncekv_service::Service;
use serde_json::value::RawValue;
use std::{net::SocketAddr, sync::Arc};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
};

struct NoBuckets;

impl Exported for NoBuckets {
    fn export(&self) -> BoxFuture<'_, Result<Box<RawValue>, AccessError>> {
        unreachable!("no test here makes a backup")
    }

    fn check<'a>(&'a self, _: &'a oncekv_access::Grant, _: &'a RawValue) -> BoxFuture<'a, Result<usize, AccessError>> {
        unreachable!("no test here restores")
    }

    fn import<'a>(&'a self, _: Arc<dyn Service>, _: &'a RawValue) -> BoxFuture<'a, Result<(), AccessError>> {
        Box::pin(async { Ok(()) })
    }

    fn replace_grants<'a>(
        &'a self,
        _: Arc<dyn Service>,
        _: &'a str,
        _: &'a RawValue,
        _: &'a RawValue,
    ) -> BoxFuture<'a, Result<(), AccessError>> {
        unreachable!("no test here restores")
    }

    fn held(&self) -> usize {
        0
    }

    fn release(&self, _: Arc<dyn Service>) -> BoxFuture<'_, Result<(), AccessError>> {
        Box::pin(async { Ok(()) })
    }

    fn replace<'a>(
        &'a self,
        _: &'a oncekv_access::Grant,
        _: Arc<dyn Service>,
        _: &'a str,
        _: &'a RawValue,
    ) -> BoxFuture<'a, Result<(), AccessError>> {
        unreachable!("no test makes a copy")
    }

    fn export_for<'a>(
        &'a self,
        _: &'a oncekv_access::Grant,
        _: &'a str,
    ) -> BoxFuture<'a, Result<Box<RawValue>, AccessError>> {
        self.export()
    }
}

pub async fn serve(service: Arc<dyn Service>, gate: &Arc<Gate>, access: Access) -> SocketAddr {
    let is_ready = Box::new(|_| Box::pin(async { Ok(()) }) as _);
    let api = oncekv_http::Api::new(service, gate.clone(), access, Arc::new(NoBuckets), is_ready);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    gate.listen(listener, None, move |request| api.clone().answer(request));
    address
}

pub async fn answer(mut socket: TcpStream) -> String {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).await.unwrap();
    String::from_utf8_lossy(&bytes).into()
}
