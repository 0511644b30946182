//! Once a prefix has been locked as a copy, nothing changes there: no write that was under way, and no rule.

use super::{
    PREFIX,
    client::{Client, Exchange},
    copies::{await_newest_format, once},
    large::url,
    rules::{destroy_all, scan_versions, set_rule},
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::{join, join_all};
use http::{Request, request::Builder};

const WRITERS: usize = 6;

/// It leaves no key behind.
pub(super) async fn lock_beside_writes(client: Client) {
    let (prefix, outside) = (format!("{PREFIX}locked/"), format!("{PREFIX}unlocked/"));
    if !await_newest_format(&client).await {
        return;
    }
    set_rule(&client, &prefix, r#"{"history":{"for":"2s"},"expire":"3s"}"#.into()).await;
    let path = format!("/v1/copy?prefix={prefix}");
    while client.goes_on(ms(10)..secs(2)).await {
        assert_eq!(write(&client, &prefix, &outside).await, 200, "wrong answer: an unlocked prefix refuses a write");
        let writers = (0..WRITERS).map(async |_| {
            client.think(ms(1)..secs(2)).await;
            let status = write(&client, &prefix, &outside).await;
            assert!(matches!(status, 200 | 409), "wrong answer: a write beside a lock got {status}");
        });
        let lock = async {
            client.think(ms(1)..secs(1)).await;
            change(&client, Request::put(&path), r#"{"source":"east"}"#).await;
            scan_versions(&client, &prefix).await
        };
        let (_, locked) = join(join_all(writers), lock).await;
        assert_eq!(write(&client, &prefix, &outside).await, 409, "wrong answer: a copy takes a write");
        client.think(ms(10)..secs(8)).await;
        assert_eq!(scan_versions(&client, &prefix).await, locked, "wrong answer: a copy has changed");
        client.hit("copy: locked");
        change(&client, Request::delete(&path), "").await;
    }
    set_rule(&client, &prefix, "{}".into()).await;
    destroy_all(&client, &prefix).await;
    destroy_all(&client, &outside).await;
}

/// A batch's home is outside the copy, so its leader doesn't judge the keys within.
async fn write(client: &Client, prefix: &str, outside: &str) -> u16 {
    let key = format!("{prefix}{}", client.dice().within(0..4u64));
    let kind = client.dice().within(0..4u64);
    let (head, body) = match kind {
        0 => (Request::put(url(&key)), client.fresh_body(300)),
        1 => (Request::put(url(&key)).header("oncekv-expires", "1s"), client.fresh_body(300)),
        2 => (Request::post(format!("/v1/delete-prefix?prefix={key}")), Bytes::new()),
        _ => {
            let put = |key: &str| format!("{{\"put\":\"{key}\",\"size\":1}}\na\n");
            (Request::post("/v1/batch"), (put(&key) + &put(&format!("{outside}a"))).into())
        }
    };
    once(client, head, body).await.status
}

/// An attempt that got no answer could undo a later change. So after one, the change is made again once that has expired.
async fn change(client: &Client, head: Builder, body: &'static str) {
    let exchange = Exchange::http(head, body.into());
    while let answer = client.send(exchange.clone()).await
        && answer.status != 204
    {
        assert!(answer.is_passing(), "wrong answer: {:?} got {answer:?}", exchange.request);
        client.sleep(if answer.is_unknown() { secs(12) } else { ms(300) }).await;
    }
}
