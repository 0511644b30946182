//! Clients that write until their cluster is killed, and the check of what they were told.

use super::super::noise;
use crate::{
    harness::{Cluster, until},
    http::kv,
};
use oncekv_types::checksum;
use serde_json::json;
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

const CLIENTS: usize = 12;
const KEYS_EACH: usize = 7;
const NOTES: &str = "data/notes/load.json";

/// The checksums of one client's values, by key.
type State = BTreeMap<String, u64>;

/// A write, and what it leaves under each key that it changes.
struct Step {
    method: &'static str,
    path: String,
    body: Vec<u8>,
    leaves: Vec<(String, Option<Vec<u8>>)>,
}

/// Every kind of write that the format has comes in turn.
fn step(format: u16, client: usize, number: usize, values: &BTreeMap<String, Vec<u8>>) -> Step {
    // Only appends follow its first put, so that each of them shows in the end.
    let log = format!("load/{client:02}/log");
    let key = if number == 0 { log.clone() } else { format!("load/{client:02}/{}", number % KEYS_EACH) };
    let value = Vec::from_iter(format!("{key}:{number}").bytes().chain(noise()).take([5000, 300][number % 2]));
    match (number % 5, values.get(&key)) {
        (1, Some(_)) => Step { method: "DELETE", path: kv(&key), body: Vec::new(), leaves: vec![(key, None)] },
        (2, _)
            if format >= 3
                && let Some(old) = values.get(&log) =>
        {
            let (path, edited) = (kv(&log), [old, &b"more"[..]].concat());
            Step { method: "PATCH", path, body: "end 0 4\nmore".into(), leaves: vec![(log, Some(edited))] }
        }
        (3, Some(old)) if format >= 5 => {
            // That is in another range.
            let to = format!("a/{key}");
            let body = format!("{}\n", json!({ "move": key, "to": to })).into();
            Step { method: "POST", path: "/v1/batch".into(), body, leaves: vec![(to, Some(old.clone())), (key, None)] }
        }
        _ => Step { method: "PUT", path: kv(&key), body: value.clone(), leaves: vec![(key, Some(value))] },
    }
}

/// The client's keys before and after its first write that was not acknowledged.
fn write_until_failure(port: u16, format: u16, client: usize, written: &AtomicUsize) -> [State; 2] {
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let state =
        |values: &BTreeMap<String, Vec<u8>>| values.iter().map(|(key, it)| (key.clone(), checksum(it))).collect();
    let (mut values, mut number) = (BTreeMap::new(), 0);
    loop {
        let (before, Step { method, path, body, leaves }) = (state(&values), step(format, client, number, &values));
        for (key, value) in leaves {
            values.remove(&key);
            values.extend(value.map(|value| (key, value)));
        }
        let mut request = ureq::http::Request::builder().method(method).uri(format!("http://127.0.0.1:{port}{path}"));
        if method == "PATCH" {
            request = request.header("content-type", oncekv_api::EDITS);
        }
        let request = request.header("idempotency-key", number.to_string() + &path + &client.to_string());
        // A new leader may take a moment.
        let request = request.body(body).unwrap();
        if (0..20).all(|_| agent.run(request.clone()).is_err()) {
            return [before, state(&values)];
        }
        number += 1;
        written.fetch_add(1, Relaxed);
    }
}

/// `crash` must kill n1. It is given a function that waits for some hundred writes.
pub fn write(cluster: &Cluster, format: u16, crash: impl FnOnce(&dyn Fn())) {
    let (port, written) = (cluster.port, &AtomicUsize::new(0));
    let states: Vec<_> = thread::scope(|scope| {
        let start = |client| scope.spawn(move || write_until_failure(port, format, client, written));
        let clients = Vec::from_iter((0..CLIENTS).map(start));
        crash(&|| {
            let goal = written.load(Relaxed) + 300;
            until("the clients have written", || written.load(Relaxed) >= goal);
        });
        clients.into_iter().map(|client| client.join().unwrap()).collect()
    });
    cluster.write(NOTES, json!(states).to_string());
}

/// Every acknowledged write is there, and each client's last is there whole or not at all.
pub fn check(cluster: &Cluster) -> Vec<State> {
    let states: Vec<[State; 2]> = serde_json::from_str(&cluster.read(NOTES)).unwrap();
    let check = |(client, allowed): (usize, [State; 2])| {
        let node = cluster.node(1 + client as u16 % 3);
        let lines = ["", "a/"].map(|folder| node.get(&format!("/v1/scan?prefix={folder}load/{client:02}/")).lines());
        let keys = lines.iter().flatten().filter_map(|line| line["key"].as_str());
        let found = State::from_iter(keys.map(|key| (key.into(), checksum(&node.get(&kv(key)).body))));
        assert!(allowed.contains(&found), "client {client} finds {found:?}, and not one of {allowed:?}");
        found
    };
    states.into_iter().enumerate().map(check).collect()
}
