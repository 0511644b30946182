//! The moved values that a recovery has left with no name.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::kv,
    mirror::maintain,
};
use oncekv_service::{Request, Response};
use oncekv_types::{Descriptor, Key, NodeId};
use std::fs;

fn noise(size_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes];
    rand::fill(&mut bytes[..]);
    bytes
}

/// As n1 has it.
fn range_of(cluster: &Cluster, name: &str) -> Option<Descriptor> {
    let answer = maintain(cluster, Request::Replicas { node: NodeId::of("n1") });
    let Ok(Response::Replicas(replicas)) = serde_json::from_slice(&answer.body) else { return None };
    replicas.into_iter().map(|replica| replica.range).find(|range| range.span.contains(&Key::user(name).unwrap()))
}

/// n1 misses the moves, and its copy of the new names' range is kept. It then hears of them in the old names' range.
#[test]
fn recover_saves_moved_values_whose_names_are_taken_and_no_purge_takes_their_pieces_first() {
    let cluster = Cluster::start("--set range.max_size=4MiB");
    let values = [("small", noise(300_000)), ("large", noise(17 << 20))];
    (0..12).for_each(|number| _ = cluster.node(1).put(&format!("m/{number}"), noise(1 << 20)));
    for (name, value) in &values {
        cluster.node(1).put(&format!("a/{name}"), value);
        cluster.node(1).put(&format!("z/{name}"), "taken");
    }
    until("the names lie apart", || {
        range_of(&cluster, "z/large").is_some_and(|it| it.span.start.name().starts_with("m/"))
    });
    until("n1 has all", || cluster.run("verify").ok);
    cluster.kill(1);
    for (name, _) in &values {
        cluster
            .run(&format!("mv --force a/{name} z/{name} --endpoint http://127.0.0.1:{}", cluster.node(2).port))
            .text();
        cluster.node(2).put(&format!("a/{name}"), "taken");
    }
    [2, 3].into_iter().for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.path("data/n2")).unwrap();

    let (_survivor, node) = (Served::start(&cluster, 1), NodeId::of("n1"));
    until("it answers", || !cluster.run("status --json").out.is_empty());
    let range = range_of(&cluster, "z/large").unwrap();
    until("it is forced", || {
        maintain(&cluster, Request::ForceRange { node, range: range.clone(), survivors: Some(vec![node]) }).status
            == 200
    });
    let _others = [2, 3].map(|node| Served::start(&cluster, node));
    until("it has caught up", || cluster.run("verify").ok);
    assert!(!cluster.run("purge --accept-bounds").ok);

    let preview = cluster.run("recover --json").json();
    let report =
        cluster.run(&format!("recover --json --accept-data-loss {}", preview["code"].as_str().unwrap())).json();
    for (name, value) in &values {
        let moved = report["moved"].as_array().unwrap().iter().find(|it| it["from"] == format!("a/{name}")).unwrap();
        assert!(fs::read(moved["file"].as_str().unwrap()).unwrap() == *value, "the file of {name} has other bytes");
        assert_eq!(cluster.node(1).get(&kv(&format!("z/{name}"))).text(), "taken");
    }
}
