//! The alert on a mirror's lag needs that metric most when the notes can't be read.

mod common;

use common::{answer, serve};
use futures_util::future::BoxFuture;
use oncekv_access::Access;
use oncekv_api::copy::{Note, Origin, Plan};
use oncekv_gate::{Gate, Limits};
use oncekv_service::*;
use oncekv_sim::Embedded;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};
use tokio::{io::AsyncWriteExt, net::TcpStream};

struct Cluster {
    store: Arc<Embedded>,
    is_stalled: AtomicBool,
}

impl Service for Cluster {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        match request {
            Request::Status => Box::pin(async { Ok(Response::Status(Box::default())) }),
            _ if self.is_stalled.load(SeqCst) => Box::pin(std::future::pending()),
            _ => self.store.call(request),
        }
    }
}

#[tokio::test]
async fn a_mirror_whose_notes_are_slow_to_read_is_infinitely_far_behind() {
    let cluster = Arc::new(Cluster { store: Embedded::new(), is_stalled: false.into() });
    let gate = Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into());
    let address = serve(cluster.clone(), &gate, Access::open(cluster.clone(), Vec::new())).await;
    let send = async |line: &str, body: &[u8]| {
        let head = format!("Host: localhost\r\nConnection: close\r\nContent-Length: {}", body.len());
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(&[format!("{line} HTTP/1.1\r\n{head}\r\n\r\n").as_bytes(), body].concat()).await.unwrap();
        answer(socket).await
    };
    let locked = send("PUT /v1/copy?prefix=", br#"{"source":"east"}"#).await;
    assert!(locked.starts_with("HTTP/1.1 204"), "{locked}");
    let plan = Note::Plan(Plan::new(Origin::Cluster([1; 16]), 1, 2, 0).into());
    let noted = send("PUT /v1/copy/notes?prefix=&name=plan", &oncekv_types::format::encode(&plan)).await;
    assert!(noted.starts_with("HTTP/1.1 200"), "{noted}");
    for is_stalled in [false, true] {
        cluster.is_stalled.store(is_stalled, SeqCst);
        let page = send("GET /metrics/cluster", b"").await.to_lowercase();
        let lag = page.lines().find(|line| line.starts_with("oncekv_mirror_lag_seconds{"));
        assert!(lag.is_some_and(|line| line.ends_with("inf")), "{lag:?}, with is_stalled {is_stalled}");
    }
}
