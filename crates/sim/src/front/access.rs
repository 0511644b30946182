//! A new access key works on every node at once, and a revoked one on none after its 204. So do its tokens, by every way in.

use super::{
    PREFIX,
    client::{Answer, Client, Exchange, Pause},
    objects::create_bucket,
    s3::{Call, Signer, form},
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::{join_all, join3};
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

/// An access key or a token, for each API.
struct Credentials {
    bearer: String,
    signer: Signer,
    /// Format 7 is active.
    may_post: bool,
}

impl Credentials {
    fn get(&self, client: &Client, key: &str) -> Exchange {
        match client.chance(50) {
            true => Exchange::http_with(&self.bearer, Request::get(format!("/v1/kv/{key}")), Bytes::new()),
            false => Call::new("GET", key).signed(client, &self.signer),
        }
    }

    fn write(&self, client: &Client, key: &str) -> Exchange {
        let (body, (bucket, name)) = (client.fresh_body(100), key.split_once('/').expect("it lies in a bucket"));
        match client.dice().within(0..4) {
            0 if self.may_post => form(client, &self.signer, bucket, name, client.serial().to_string().as_bytes()),
            0 | 1 => Call::new("PUT", key).body(body).signed(client, &self.signer),
            _ => Exchange::http_with(&self.bearer, Request::put(format!("/v1/kv/{key}")), body),
        }
    }
}

pub(super) async fn revoke_keys_in_use(client: Client) {
    let bucket = format!("{PREFIX}access");
    if create_bucket(&client, &bucket).await.is_none() {
        return;
    }
    while client.goes_on(ms(10)..ms(500)).await {
        let create = Exchange::http(Request::post("/v1/keys"), r#"{"role": "read-write"}"#.into());
        let created = client.send(create).await;
        if created.is_passing() {
            continue;
        }
        let json: serde_json::Value = serde_json::from_str(created.text()).expect("the answer is JSON");
        let token = json["token"].as_str().unwrap_or_else(|| panic!("wrong answer: a new key got {created:?}"));
        let (key, life) = (format!("{bucket}/{}", client.serial()), Cell::new(Life::Valid));
        let (url, short_lived) = (format!("/v1/kv/{key}"), make_token(&client, token).await);
        let own = Credentials { bearer: token.into(), signer: Signer::of_key(token), may_post: short_lived.is_some() };
        let short_lived = short_lived.as_ref().unwrap_or(&own);
        let uses = join_all([&own, &own, short_lived].map(|credentials| use_key(&client, credentials, &key, &life)));
        let uploads = join_all([&own, short_lived].map(|it| upload_across_revocation(&client, it, &key, &life)));
        if let (_, _, Some(as_revoked)) = join3(uses, uploads, revoke(&client, token, &url, &life)).await
            && let Some(later) = read(&client, &url).await
        {
            assert!(as_revoked == later, "revoked key: a write to {url} took effect after the key's 204");
            client.hit("access: a key in use was revoked");
        }
    }
}

async fn make_token(client: &Client, key: &str) -> Option<Credentials> {
    let asked =
        serde_json::json!({ "prefixes": [format!("{PREFIX}access/")], "actions": ["read", "write"], "expires": "7d" });
    let made = client.send(Exchange::http_with(key, Request::post("/v1/tokens"), asked.to_string().into())).await;
    assert!(made.is_passing() || made.status == 200, "new key: a request for a token got {made:?}");
    let made: serde_json::Value = serde_json::from_str(made.text()).ok()?;
    let bearer = made["token"].as_str()?.into();
    client.hit("access: a token was made");
    Some(Credentials { bearer, signer: Signer::of_token(&made), may_post: true })
}

async fn send(client: &Client, exchange: Exchange, key: &str, life: &Cell<Life>) {
    let was_revoked = life.get() == Life::Revoked;
    let answer = client.send(exchange).await;
    match answer.status {
        200 | 204 | 404 => assert!(!was_revoked, "revoked key: after its 204, a request for {key} got {answer:?}"),
        _ if answer.is_passing() => {}
        401 | 403 => assert!(life.get() != Life::Valid, "new key: a request for {key} got {answer:?}"),
        _ => panic!("wrong answer: a request for {key} got {answer:?}"),
    }
}

async fn use_key(client: &Client, credentials: &Credentials, key: &str, life: &Cell<Life>) {
    while life.get() != Life::Forgotten {
        let exchange = if client.chance(50) { credentials.get(client, key) } else { credentials.write(client, key) };
        let pause = client.chance(20).then(|| client.dice().spread(ms(100)..secs(5)));
        send(client, exchange.with(pause.map_or(Pause::Never, Pause::Uploading)), key, life).await;
        client.think(ms(30)..ms(600)).await;
    }
}

/// Its head is admitted as the revocation begins, and its body mostly ends after the 204.
async fn upload_across_revocation(client: &Client, credentials: &Credentials, key: &str, life: &Cell<Life>) {
    while life.get() == Life::Valid {
        client.think(ms(5)..ms(20)).await;
    }
    let pause = Pause::Uploading(client.dice().spread(secs(1)..secs(5)));
    send(client, credentials.write(client, key).with(pause), key, life).await;
}

/// Gives what the key's value was just after the revocation, if that succeeded.
async fn revoke(client: &Client, token: &str, url: &str, life: &Cell<Life>) -> Option<Option<Bytes>> {
    client.think(ms(50)..secs(3)).await;
    life.set(Life::BeingRevoked);
    client.think(ms(1)..ms(60)).await;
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
