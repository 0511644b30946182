//! A reader that keeps the rules gets its answer.

use bytes::Bytes;
use http_body_util::Full;
use oncekv_gate::{Caller, Gate, Limits};
use oncekv_memstore::MemStore;
use oncekv_types::{Answer, Change, Key, Request, Service, Value, Write};
use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket},
    time,
};

fn gate() -> Arc<Gate> {
    Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into())
}

#[tokio::test]
async fn a_slow_but_steady_reader_is_not_taken_for_silent() {
    const BYTES: usize = 40 << 20;
    let (listener, socket) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpSocket::new_v4().unwrap());
    socket.set_recv_buffer_size(16 << 10).unwrap();
    let mut reader = socket.connect(listener.local_addr().unwrap()).await.unwrap();
    gate().listen(listener, None, async |_| http::Response::new(Full::new(Bytes::from(vec![0; BYTES]))));
    reader.write_all(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
    // Four minutes at 8 KB/s, in skipped time.
    let mut got = vec![0; 120 * 16_000];
    for piece in got.chunks_mut(16_000) {
        reader.read_exact(piece).await.unwrap();
        time::sleep(Duration::from_millis(2)).await;
        time::pause();
        time::advance(Duration::from_secs(2)).await;
        time::resume();
    }
    reader.read_to_end(&mut got).await.unwrap();
    assert!(got.len() > BYTES, "it was broken off after {} bytes", got.len());
}

/// Its one value is longer at each read.
struct Growing(Arc<MemStore>, AtomicUsize);

impl Service for Growing {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let (store, value) = (self.0.clone(), Value::new(vec![0; self.1.fetch_add(16, Relaxed)].into()));
        let change = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
        let key = Key::user("log").unwrap();
        let write = Write { key, change, condition: Default::default(), idempotency_key: None, permit: None };
        Box::pin(async move {
            store.call(Request::Write(write)).await?;
            store.call(request).await
        })
    }
}

#[tokio::test]
async fn a_value_that_keeps_growing_can_be_read() {
    let service = Growing(MemStore::new(), AtomicUsize::new(1 << 20));
    let found = gate().get(&service, &Key::user("log").unwrap(), &Caller::default()).await;
    assert!(found.unwrap().unwrap().is_whole());
}
