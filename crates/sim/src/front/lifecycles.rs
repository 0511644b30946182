//! A lifecycle ends with its bucket and not before, wherever the deletion is cut short.

use super::{
    PREFIX,
    client::{Client, Exchange},
    copies::{await_newest_format, once},
    expiry::settle_clocks,
    large::url,
    objects::create_bucket,
    s3::Call,
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::join;
use http::Request;
use std::cell::Cell;

const EXPIRE_ALL: &str = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix></Prefix>\
    <Expiration><Date>2001-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>";

pub(super) async fn remake_buckets(client: Client) {
    let (client, mut spared, mut doomed) = (&client, Vec::new(), Vec::new());
    await_newest_format(client).await;
    while client.goes_on(ms(10)..ms(500)).await {
        let bucket = format!("{PREFIX}lifecycle-{}", client.serial());
        let set = Call::new("PUT", &format!("{bucket}?lifecycle=")).body(EXPIRE_ALL.into()).keyed(client);
        if create_bucket(client, &bucket).await.is_none() {
            continue;
        }
        let Some(answer) = set.insist(client).await else { continue };
        assert!(answer.status == 200, "wrong answer: {set:?} got {answer:?}");
        let (key, has_ended) = (format!("{bucket}/a"), Cell::new(false));
        let delete = async {
            Call::new("DELETE", &bucket).send(client).await;
            has_ended.set(true);
        };
        let reuse = async {
            while Call::new("GET", &format!("{bucket}?location=")).send(client).await.status != 404 {
                if has_ended.get() {
                    return doomed.push(bucket.clone());
                }
                client.think(ms(5)..ms(50)).await;
            }
            if client.chance(50) {
                create_bucket(client, &bucket).await;
            }
            once(client, Request::put(url(&key)), client.fresh_body(50)).await;
            client.hit("lifecycle: a deleted bucket's name was used again");
            spared.push(key.clone());
        };
        join(delete, reuse).await;
    }
    client.sleep(secs(if doomed.is_empty() { 3 } else { 25 })).await;
    if !doomed.is_empty() && settle_clocks(client).await {
        for bucket in doomed {
            see_expire(client, &bucket).await;
        }
    }
    for key in spared {
        assert!(exists(client, &key).await, "expired early: {key} has gone by a deleted bucket's lifecycle");
    }
}

/// Unless its deletion took effect after all.
async fn see_expire(client: &Client, bucket: &str) {
    let key = format!("{bucket}/a");
    let put = Call::new("PUT", &key).keyed(client).insist(client).await;
    if put.is_some_and(|answer| answer.status == 200) {
        let deadline = client.now() + secs(120);
        while exists(client, &key).await {
            assert!(client.now() < deadline, "expired late: a failed deletion has ended the lifecycle of {bucket}");
            client.sleep(secs(2)).await;
        }
        client.hit("lifecycle: it outlived a failed deletion");
    }
}

async fn exists(client: &Client, key: &str) -> bool {
    let answer = client.insist_on(&Exchange::http(Request::get(url(key)), Bytes::new())).await;
    answer.expect("no progress: a get").status == 200
}
