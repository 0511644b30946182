//! A large value that batches copy and move stays whole under each name that it should have, and under no other.

use super::{
    PREFIX,
    client::{Answer, Client, Exchange},
    large::{put_in_parts, url},
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::join;
use http::{Request, request::Builder};
use std::collections::BTreeSet;

/// So few that a value often returns to a name that it has had.
const NAMES: u64 = 4;

fn name(number: u64) -> String {
    format!("{PREFIX}copies/{number}")
}

/// It leaves no key behind.
pub(super) async fn copy_and_move(client: &Client) {
    let value = client.fresh_body(600);
    let (head, body) = put_in_parts(&name(0), &value, 3);
    assert_eq!(once(client, head, body).await.status, 200, "wrong answer: a put was refused");
    let mut holders = BTreeSet::from([0]);
    while client.goes_on(ms(100)..secs(12)).await {
        let from = client.dice().pick(&Vec::from_iter(holders.clone()));
        let to = (from + client.dice().within(1..NAMES)) % NAMES;
        let verb = client.dice().pick(&["copy", "move", "move"]);
        let line = format!(r#"{{"{verb}":"{}","to":"{}"}}"#, name(from), name(to));
        let answer = once(client, Request::post("/v1/batch"), line.clone().into()).await;
        assert!(answer.status == 200, "wrong answer: {line} got {answer:?}, though {holders:?} have the value");
        client.hit("large: copied or moved");
        holders.retain(|holder| verb == "copy" || *holder != from);
        holders.insert(to);
    }
    for number in 0..NAMES {
        let get = Exchange::http(Request::get(url(&name(number))), Bytes::new());
        let answer = client.insist_on(&get).await;
        let answer = answer.unwrap_or_else(|| panic!("pieces lost: {} can't be read whole", name(number)));
        let is_right =
            if holders.contains(&number) { answer.body.as_ref() == Some(&value) } else { answer.status == 404 };
        assert!(is_right, "wrong answer: a get of {} got {answer:?}, and {holders:?} have the value", name(number));
        once(client, Request::delete(url(&name(number))), Bytes::new()).await;
    }
}

/// False if the faults end first. An upgrade can't be finished while a node is dead.
pub(super) async fn await_newest_format(client: &Client) -> bool {
    while client.goes_on(ms(100)..secs(1)).await && !client.ask(|cluster| cluster.is_upgraded()).await {}
    !client.is_calm()
}

/// Sends a write until it has its answer, and at times twice at once.
pub(super) async fn once(client: &Client, head: Builder, body: Bytes) -> Answer {
    let exchange = Exchange::http(head.header("idempotency-key", client.serial().to_string()), body);
    let attempt = async || match client.chance(20) {
        true => join(client.send(exchange.clone()), client.send(exchange.clone())).await.0,
        false => client.send(exchange.clone()).await,
    };
    loop {
        let was_calm = client.is_calm();
        if let Some(answer) = client.insist(&attempt).await {
            return answer;
        }
        assert!(!was_calm, "no progress: {:?} got no answer, though the faults have ended", exchange.request);
    }
}
