//! What a prefix delete's cursor tells.

mod common;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use futures_util::future::BoxFuture;
use oncekv_access::{Access, Action, Credentials};
use oncekv_gate::{Gate, Limits};
use oncekv_service::{Answer, Request, Response, Service};
use oncekv_sim::Embedded;
use oncekv_types::{Error, Format, Key, Outlook, Step};
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{io::AsyncWriteExt, net::TcpStream, sync::watch};

const NEXT: &str = "inbox/diagnosis";

/// A delete's first step ends at `NEXT`, and every other is refused.
struct Halting {
    store: Arc<Embedded>,
    starts: Mutex<Vec<String>>,
}

impl Service for Halting {
    fn call(&self, request: Request) -> BoxFuture<'static, Answer> {
        let Request::DeleteSpan(delete) = request else { return self.store.call(request) };
        let mut starts = self.starts.lock().unwrap();
        starts.push(delete.span.start.name().into());
        let step = Response::Step(Step { keys: 1, next: Key::user(NEXT).unwrap() });
        Box::pin(std::future::ready(if starts.len() == 1 { Ok(step) } else { Err(Error::Unavailable) }))
    }
}

#[tokio::test]
async fn a_token_that_may_only_write_goes_on_from_a_cursor_and_learns_no_name_from_it() {
    let node = Arc::new(Halting { store: Embedded::new(), starts: Mutex::default() });
    let (gate, admin) = (Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()), Credentials::generate());
    gate.follow(watch::channel(Outlook { format: Format::NEWEST, ..Outlook::default() }).1);
    let access = Access::required(node.clone(), admin.clone());
    let (grant, life) = (access.look_up(&admin.id).await.unwrap().1, Duration::from_secs(600));
    let token = access.issue_token(&grant, vec!["inbox/".into()], [Action::Write].into(), life).await.unwrap();
    let address = common::serve(node.clone(), &gate, access).await;
    let delete = async |query: &str| {
        let head = format!("host: localhost\r\nauthorization: Bearer {}", token.expose_bearer_token());
        let request = format!("POST /v1/delete-prefix?prefix=inbox/{query} HTTP/1.1\r\n{head}\r\nconnection: close");
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(format!("{request}\r\n\r\n").as_bytes()).await.unwrap();
        common::answer(socket).await
    };
    let answer = delete("").await;
    let cursor = answer.split_once("\"cursor\":\"").expect(&answer).1.split_once('"').unwrap().0;
    assert!(!String::from_utf8_lossy(&URL_SAFE_NO_PAD.decode(cursor).unwrap()).contains("diagnosis"));
    delete(&format!("&cursor={cursor}")).await;
    assert_eq!(*node.starts.lock().unwrap(), ["inbox/", NEXT, NEXT]);
}
