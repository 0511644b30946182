//! A rule holds for every write that begins after its answer.

use super::{
    PREFIX,
    client::{Client, Exchange},
    copies::{await_format_5, once},
    large::url,
};
use crate::{ms, secs};
use bytes::Bytes;
use http::Request;
use serde_json::Value;

/// It leaves no key behind.
pub(super) async fn switch_history(client: Client) {
    let key = format!("{PREFIX}rules/draft");
    if !await_format_5(&client).await {
        return;
    }
    // The oldest first.
    let (mut expected, mut keeps) = (Vec::new(), false);
    while client.goes_on(ms(10)..secs(3)).await {
        if client.chance(40) {
            keeps = !keeps;
            set_rule(&client, if keeps { r#"{"history":{}}"# } else { "{}" }).await;
            client.hit("rules: changed");
        }
        let answer = once(&client, Request::put(url(&key)), client.fresh_body(300)).await;
        expected.truncate(if keeps { usize::MAX } else { expected.len().saturating_sub(1) });
        expected.push(answer.header("etag").expect("a put with no condition succeeds").trim_matches('"').to_owned());
    }
    assert_eq!(versions(&client, &key).await, expected, "wrong answer: a write has not followed its rule");
    set_rule(&client, "{}").await;
    for version in expected {
        once(&client, Request::delete(format!("{}?version={version}", url(&key))), Bytes::new()).await;
    }
}

/// An attempt that got no answer could undo a later change. So after one, the change is made again once that has expired.
async fn set_rule(client: &Client, rule: &'static str) {
    let exchange = Exchange::http(Request::put(format!("/v1/rules/{PREFIX}rules/")), rule.into());
    while client.send(exchange.clone()).await.status != 200 {
        client.sleep(secs(12)).await;
    }
}

async fn versions(client: &Client, key: &str) -> Vec<String> {
    let scan = Request::get(format!("/v1/scan?versions=true&prefix={key}"));
    let answer = client.insist_on(&Exchange::http(scan, Bytes::new())).await.expect("no progress: a scan of versions");
    let lines = answer.text().lines().rev().map(|line| line.parse::<Value>().expect("each line is JSON"));
    lines.filter_map(|line| Some(line["version"].as_str()?.into())).collect()
}
