//! `forget` is several writes, and may be cut short after any of them.

use futures_util::future::BoxFuture;
use oncekv_access::{Access, AccessError, Exported};
use oncekv_gate::{Gate, Limits};
use oncekv_memstore::MemStore;
use oncekv_types::*;
use serde_json::value::RawValue;
use std::sync::{Arc, Mutex};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

/// Its node `n4` has been drained and stopped.
struct Cluster {
    store: Arc<MemStore>,
    written: Mutex<Vec<Key>>,
}

impl Service for Cluster {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        let response = match &request {
            Request::Status => {
                let node = NodeStatus { name: "n4".into(), safe_to_stop: true, ..NodeStatus::default() };
                Response::Status(Box::new(ClusterStatus { complete: true, nodes: vec![node], ..Default::default() }))
            }
            Request::Routes(_) => {
                let folder = Some(FolderTag { id: FolderId(7), rank: Rank(1) });
                let node = NodeInfo { name: "n4".into(), folder, ..NodeInfo::default() };
                Response::Routes { routes: Vec::new(), nodes: vec![node] }
            }
            Request::Write(write) => {
                self.written.lock().unwrap().push(write.key.clone());
                return self.store.call(request);
            }
            _ => return self.store.call(request),
        };
        Box::pin(async { Ok(response) })
    }
}

impl Exported for Cluster {
    fn export(&self) -> BoxFuture<'_, Result<Box<RawValue>, AccessError>> {
        unreachable!("no test here makes a backup")
    }

    fn check<'a>(&'a self, _: &'a RawValue) -> BoxFuture<'a, Result<usize, AccessError>> {
        unreachable!("no test here restores")
    }

    fn import<'a>(&'a self, _: Arc<dyn Service>, _: &'a RawValue) -> BoxFuture<'a, Result<(), AccessError>> {
        unreachable!("no test here restores")
    }
}

/// Without the notes, a missing record would be written again. Without the mark, a listed node would get replicas.
#[tokio::test]
async fn a_node_s_record_goes_after_the_notes_that_it_is_forgotten_and_before_the_mark_of_its_drain() {
    let cluster = Arc::new(Cluster { store: MemStore::new(), written: Mutex::default() });
    let gate = Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into());
    let (access, is_ready) = (Access::open(cluster.clone(), Vec::new()), || Box::pin(async { Ok(()) }) as _);
    let api = oncekv_http::Api::new(cluster.clone(), gate.clone(), access, cluster.clone(), Box::new(is_ready));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    gate.listen(listener, None, move |request| api.clone().answer(request));

    socket.write_all(b"DELETE /v1/nodes/n4 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 204"), "{answer}");
    let expected = [forgotten_folders_key(), forgotten_key("n4"), node_key("n4"), drain_key("n4")];
    assert_eq!(*cluster.written.lock().unwrap(), expected);
}
