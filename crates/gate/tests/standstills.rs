//! A write is refused if it may have waited in a socket while the threads that read it stood still.

use http_body_util::Full;
use oncekv_gate::{Gate, Limits};
use oncekv_service::{Answer, Request, Response, Service};
use oncekv_types::{Change, Key, Moment, Write};
use std::{pin::Pin, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{self, Instant},
};

/// A node whose own loop notices nothing.
struct Unaware(Instant);

impl Service for Unaware {
    fn now(&self) -> Moment {
        Moment(self.0.elapsed())
    }

    fn call(&self, _: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        Box::pin(async { Ok(Response::Done) })
    }
}

async fn is_taken(client: &mut BufReader<TcpStream>) -> bool {
    client.write_all(b"DELETE / HTTP/1.1\r\n\r\n").await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(client.read_line(&mut head).await.unwrap(), 0);
    }
    head.starts_with("HTTP/1.1 200")
}

#[tokio::test]
async fn a_connection_from_before_a_standstill_takes_no_write_and_a_new_one_does() {
    let (gate, node_back_at) =
        (Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()), watch::Sender::default());
    let node = gate.date_calls(Arc::new(Unaware(Instant::now())), node_back_at.subscribe());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    gate.listen(listener, None, move |_| {
        let (key, condition) = (Key::user("k").unwrap(), Default::default());
        let write = Write {
            key,
            change: Change::Delete,
            condition,
            idempotency_key: None,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        };
        let answer = node.call(Request::Write(write));
        async {
            let status = if answer.await.is_ok() { 200 } else { 503 };
            http::Response::builder().status(status).body(Full::new(&b""[..])).unwrap()
        }
    });
    let mut client = BufReader::new(TcpStream::connect(address).await.unwrap());
    assert!(is_taken(&mut client).await);

    // A sleep lets every task run on time.
    time::pause();
    time::sleep(Duration::from_secs(20)).await;
    time::resume();
    assert!(is_taken(&mut client).await);

    time::pause();
    time::advance(Duration::from_secs(20)).await;
    time::resume();
    assert!(!is_taken(&mut client).await);
    assert!(is_taken(&mut BufReader::new(TcpStream::connect(address).await.unwrap())).await);
}
