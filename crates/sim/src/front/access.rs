//! A new access key works on every node at once, and a revoked one on none after its 204. So do its tokens.

use super::{
    PREFIX,
    client::{Answer, Client, Exchange, Pause},
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::{join, join_all};
use http::Request;
use std::cell::Cell;

#[derive(Clone, Copy, PartialEq)]
enum Life {
    Valid,
    BeingRevoked,
    Revoked,
    /// Its users may stop.
    Forgotten,
}

pub(super) async fn revoke_keys_in_use(client: Client) {
    while client.goes_on(ms(10)..ms(500)).await {
        let create = Exchange::http(Request::post("/v1/keys"), r#"{"role": "read-write"}"#.into());
        let created = client.send(create).await;
        if created.is_passing() {
            continue;
        }
        let json: serde_json::Value = serde_json::from_str(created.text()).expect("the answer is JSON");
        let token = json["token"].as_str().unwrap_or_else(|| panic!("wrong answer: a new key got {created:?}"));
        let (url, life) = (format!("/v1/kv/{PREFIX}access/{}", client.serial()), Cell::new(Life::Valid));
        let short_lived = make_token(&client, token).await;
        let tokens = [token, token, short_lived.as_deref().unwrap_or(token)];
        let uses = join_all(tokens.map(|token| use_key(&client, token, &url, &life)));
        if let (_, Some(as_revoked)) = join(uses, revoke(&client, token, &url, &life)).await
            && let Some(later) = read(&client, &url).await
        {
            assert!(as_revoked == later, "revoked key: a write to {url} took effect after the key's 204");
            client.hit("access: a key in use was revoked");
        }
    }
}

/// `None` before format 7, too.
async fn make_token(client: &Client, key: &str) -> Option<String> {
    let asked =
        serde_json::json!({ "prefixes": [format!("{PREFIX}access/")], "actions": ["read", "write"], "expires": "7d" });
    let made = client.send(Exchange::http_with(key, Request::post("/v1/tokens"), asked.to_string().into())).await;
    assert!(made.is_passing() || matches!(made.status, 200 | 409), "new key: a request for a token got {made:?}");
    Some(serde_json::from_str::<serde_json::Value>(made.text()).ok()?["token"].as_str()?.into())
}

async fn use_key(client: &Client, token: &str, url: &str, life: &Cell<Life>) {
    while life.get() != Life::Forgotten {
        let exchange = match client.chance(50) {
            true => Exchange::http_with(token, Request::get(url), Bytes::new()),
            false => Exchange::http_with(token, Request::put(url), client.fresh_body(100)),
        };
        let pause = client.chance(20).then(|| client.dice().spread(ms(100)..secs(5)));
        let was_revoked = life.get() == Life::Revoked;
        let answer = client.send(exchange.with(pause.map_or(Pause::Never, Pause::Uploading))).await;
        match answer.status {
            200 | 404 => assert!(!was_revoked, "revoked key: after its 204, a request for {url} got {answer:?}"),
            401 => assert!(life.get() != Life::Valid, "new key: a request for {url} got {answer:?}"),
            _ => assert!(answer.is_passing(), "wrong answer: a request for {url} got {answer:?}"),
        }
        client.think(ms(30)..ms(600)).await;
    }
}

/// Gives what the key's value was just after the revocation, if that succeeded.
async fn revoke(client: &Client, token: &str, url: &str, life: &Cell<Life>) -> Option<Option<Bytes>> {
    client.think(ms(50)..secs(3)).await;
    life.set(Life::BeingRevoked);
    let (id, _) = token.split_once('.').expect("it is a token");
    let revoked = client.insist_on(&Exchange::http(Request::delete(format!("/v1/keys/{id}")), Bytes::new())).await;
    let mut value = None;
    if let Some(Answer { status, .. }) = revoked {
        assert!(matches!(status, 204 | 404), "wrong answer: a revocation got {status}");
        life.set(Life::Revoked);
        value = read(client, url).await;
        client.think(ms(500)..secs(4)).await;
    }
    life.set(Life::Forgotten);
    value
}

async fn read(client: &Client, url: &str) -> Option<Option<Bytes>> {
    let answer = client.insist_on(&Exchange::http(Request::get(url), Bytes::new())).await?;
    Some(answer.body.filter(|_| answer.status == 200))
}
