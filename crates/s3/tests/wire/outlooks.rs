//! What depends on the other nodes' clocks.

use crate::{client::Server, retries::outcome};
use oncekv_service::{Request, Service};
use oncekv_types::{Change, Condition, Key, Value, Write};
use std::time::SystemTime;
use time::{OffsetDateTime, format_description::well_known::Iso8601};

async fn start(clock_correction_seconds: i64) -> Server {
    let server = Server::open().await;
    server.outlook.send_modify(|outlook| outlook.clock_correction_seconds = clock_correction_seconds);
    server
}

#[tokio::test]
async fn a_node_whose_clock_is_slow_lists_no_object_as_older_than_it_is() {
    let server = start(600).await;
    server.store.set_clocks_forward(660_000);
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 602;
    let (value, modified_unix_ms) = (Value::default(), Some(seconds * 1000));
    let change = Change::Put {
        value,
        attributes: Default::default(),
        modified_unix_ms: modified_unix_ms.map(oncekv_types::GivenDate::new),
        guard: None,
    };
    let (key, condition) = (Key::user("docs/a").unwrap(), Condition::default());
    let write =
        Write { key, change, condition, idempotency_key: None, permit: None, options: None, brief: None, keep: None };
    server.store.call(Request::Write(write)).await.unwrap();
    let listed = OffsetDateTime::parse(server.get("/docs").await.element("LastModified").unwrap(), &Iso8601::DEFAULT);
    assert_eq!(listed.unwrap().unix_timestamp(), seconds as i64);
}

#[tokio::test]
async fn a_node_whose_clock_is_fast_goes_by_the_others() {
    let server = start(-400).await;
    let put = server.request("PUT", "/docs/a").call("one");
    assert_eq!(outcome(&put.clone().signed_ago(400)).await, "200");
    assert_eq!(outcome(&put.signed_ago(750)).await, "403 RequestTimeTooSkewed");
}
