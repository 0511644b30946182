//! A rule holds for every write that begins after its answer.

use super::{
    PREFIX,
    client::{Client, Exchange},
    copies::once,
    large::url,
};
use crate::{ms, secs};
use bytes::Bytes;
use http::Request;
use serde_json::Value;

/// It leaves no key behind.
pub(super) async fn switch_history(client: Client) {
    let (prefix, key) = (format!("{PREFIX}rules/"), format!("{PREFIX}rules/draft"));
    // The oldest first.
    let (mut expected, mut keeps) = (Vec::new(), false);
    while client.goes_on(ms(10)..secs(3)).await {
        if client.chance(40) {
            keeps = !keeps;
            set_rule(&client, &prefix, if keeps { r#"{"history":{}}"# } else { "{}" }.into()).await;
            client.hit("rules: changed");
        }
        let answer = once(&client, Request::put(url(&key)), client.fresh_body(300)).await;
        expected.truncate(if keeps { usize::MAX } else { expected.len().saturating_sub(1) });
        expected.push(answer.header("etag").expect("a put with no condition succeeds").trim_matches('"').to_owned());
    }
    assert_eq!(versions(&client, &key).await, expected, "wrong answer: a write has not followed its rule");
    set_rule(&client, &prefix, "{}".into()).await;
    for version in expected {
        once(&client, Request::delete(format!("{}?version={version}", url(&key))), Bytes::new()).await;
    }
}

/// An attempt that got no answer could undo a later change. So after one, the change is made again once that has expired.
pub(super) async fn set_rule(client: &Client, prefix: &str, rule: String) {
    let exchange = Exchange::http(Request::put(format!("/v1/rules/{prefix}")), rule.into());
    while let answer = client.send(exchange.clone()).await
        && answer.status != 200
    {
        client.sleep(if answer.is_unknown() { secs(12) } else { ms(300) }).await;
    }
}

/// The oldest first.
async fn versions(client: &Client, key: &str) -> Vec<String> {
    scan_versions(client, key).await.iter().rev().filter_map(|line| Some(line["version"].as_str()?.into())).collect()
}

pub(super) async fn scan_versions(client: &Client, prefix: &str) -> Vec<Value> {
    let scan = Exchange::http(Request::get(format!("/v1/scan?versions=true&prefix={prefix}")), Bytes::new());
    let answer = loop {
        let was_calm = client.is_calm();
        match client.insist_on(&scan).await {
            Some(answer) => break answer,
            None => assert!(!was_calm, "no progress: a scan of versions"),
        }
    };
    let lines = answer.text().lines().map(|line| line.parse::<Value>().expect("each line is JSON"));
    lines.filter(|line| line["version"].is_string()).collect()
}

pub(super) async fn destroy_all(client: &Client, prefix: &str) {
    while let lines @ [_, ..] = &scan_versions(client, prefix).await[..] {
        for line in lines.iter().rev() {
            let [key, version] = ["key", "version"].map(|name| line[name].as_str().expect("a version has it"));
            once(client, Request::delete(format!("{}?version={version}", url(key))), Bytes::new()).await;
        }
    }
}
