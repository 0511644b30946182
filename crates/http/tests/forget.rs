//! `forget` is several writes, and may be cut short after any of them.

mod common;

use common::{answer, serve};
use futures_util::future::BoxFuture;
use oncekv_access::Access;
use oncekv_gate::{Gate, Limits};
use oncekv_service::*;
use oncekv_sim::Embedded;
use oncekv_types::*;
use std::sync::{Arc, Mutex};
use tokio::{io::AsyncWriteExt, net::TcpStream};

/// Its node `n4` has been drained and stopped.
struct Cluster {
    store: Arc<Embedded>,
    written: Mutex<Vec<Key>>,
    ranges_unavailable: u64,
}

impl Service for Cluster {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        let response = match &request {
            Request::Status => {
                let node = NodeStatus { name: "n4".into(), safe_to_stop: true, ..NodeStatus::default() };
                let (nodes, ranges_unavailable) = (vec![node], self.ranges_unavailable);
                Response::Status(Box::new(ClusterStatus {
                    complete: true,
                    nodes,
                    ranges_unavailable,
                    ..Default::default()
                }))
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

async fn forget(cluster: &Arc<Cluster>, status: u16) {
    let gate = Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into());
    let address = serve(cluster.clone(), &gate, Access::open(cluster.clone(), Vec::new())).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(b"DELETE /v1/nodes/n4 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").await.unwrap();
    let answer = answer(socket).await;
    assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
}

/// Without the notes, a missing record would be written again. Without the mark, a listed node would get replicas.
#[tokio::test]
async fn a_node_s_record_goes_after_the_notes_that_it_is_forgotten_and_before_the_mark_of_its_drain() {
    let cluster = Arc::new(Cluster { store: Embedded::new(), written: Mutex::default(), ranges_unavailable: 0 });
    forget(&cluster, 204).await;
    let expected = [forgotten_folders_key(), forgotten_key("n4"), node_key("n4"), drain_key("n4")];
    assert_eq!(*cluster.written.lock().unwrap(), expected);
}

#[tokio::test]
async fn the_folders_that_had_its_name_before_are_forgotten_with_it() {
    let cluster = Arc::new(Cluster { store: Embedded::new(), written: Mutex::default(), ranges_unavailable: 0 });
    for (name, id) in [("n4", 5), ("n44", 6)] {
        let change = Change::Put {
            value: Value::new(Default::default()),
            attributes: Attributes::new(),
            modified_unix_ms: None,
            guard: None,
        };
        let (key, condition) = (former_folder_key(name, FolderId(id)), Condition::default());
        cluster.call(Request::Write(Write::new(key, change, condition))).await.unwrap();
    }
    forget(&cluster, 204).await;
    let found = cluster.call(Request::Get { key: forgotten_folders_key(), value: true }).await;
    let Ok(Response::Found { value: Some(value), .. }) = found else { panic!("{found:?}") };
    assert_eq!(format::decode::<ForgottenFolders>(value.bytes()).unwrap(), [FolderId(5), FolderId(7)].into());
}

#[tokio::test]
async fn no_node_is_forgotten_while_a_range_is_unavailable() {
    let cluster = Arc::new(Cluster { store: Embedded::new(), written: Mutex::default(), ranges_unavailable: 1 });
    forget(&cluster, 409).await;
    assert_eq!(*cluster.written.lock().unwrap(), []);
}
