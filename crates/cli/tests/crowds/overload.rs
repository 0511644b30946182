//! Crowds that ask for more than a node can hold. They wait or get 429, and nobody else notices.

use crate::{
    harness::Cluster,
    http::{Node, kv},
    take_the_machine,
};
use std::{
    collections::BTreeMap,
    io,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

const CROWD_TIME: Duration = Duration::from_secs(8);

fn text(size_bytes: usize) -> Vec<u8> {
    (0..).flat_map(|line: u64| format!("line {} of a long text\n", line * line).into_bytes()).take(size_bytes).collect()
}

fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    config.input_buffer_size(32 << 10).output_buffer_size(32 << 10).build().new_agent()
}

/// The status, once the whole answer has come. S3's `SlowDown` is a 503, so overload is told by its header.
fn outcome(response: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> String {
    let read = || {
        let mut response = response?;
        io::copy(&mut response.body_mut().as_reader(), &mut io::sink())?;
        Ok::<_, ureq::Error>(match response.headers().get("oncekv-overload") {
            Some(reason) => format!("overloaded: {reason:?}"),
            None => response.status().as_str().to_owned(),
        })
    };
    read().unwrap_or_else(|error| error.to_string())
}

fn url(port: u16, target: &str) -> String {
    format!("http://127.0.0.1:{port}{target}")
}

/// Has each client ask again and again, beside a bystander's small puts and gets through every node.
fn crowd(cluster: &Cluster, nodes: u16, clients: u16, ask: impl Fn(&ureq::Agent, Node) -> String + Sync) {
    let (outcomes, end) = (Mutex::new(BTreeMap::<String, u64>::new()), Instant::now() + CROWD_TIME);
    let note = |outcome: String| *outcomes.lock().unwrap().entry(outcome).or_default() += 1;
    let client = |number: u16| {
        let agent = agent();
        while Instant::now() < end {
            let outcome = ask(&agent, cluster.node(1 + number % nodes));
            if outcome.starts_with("overloaded") {
                thread::sleep(Duration::from_secs(1));
            }
            note(format!("crowd {outcome}"));
        }
    };
    let bystander = || {
        let agent = agent();
        for node in (1..=nodes).cycle().take_while(|_| Instant::now() < end) {
            let url = url(cluster.node(node).port, &kv("bystander"));
            note(format!("put {}", outcome(agent.put(&url).send(text(8000)))));
            note(format!("get {}", outcome(agent.get(&url).call())));
        }
    };
    thread::scope(|scope| {
        scope.spawn(bystander);
        for number in 0..clients {
            scope.spawn(move || client(number));
        }
    });
    let mut outcomes = outcomes.into_inner().unwrap();
    println!("{outcomes:?}");
    for node in 1..=nodes {
        cluster.check_memory(node);
    }
    outcomes.retain(|outcome, _| !outcome.starts_with("crowd overloaded"));
    assert_eq!(Vec::from_iter(outcomes.keys()), ["crowd 200", "get 200", "put 200"]);
}

fn fill_folder(cluster: &Cluster, headers: &[(&str, &str)]) {
    let node = cluster.node(1);
    node.s3(Node::OPEN, "PUT", "/photos", &[], b"");
    let put = |name| assert_eq!(node.s3(Node::OPEN, "PUT", &format!("/photos/{name}"), headers, b"x").status, 200);
    thread::scope(|scope| {
        for writer in 0..20 {
            scope.spawn(move || (0..60).map(|number| writer * 60 + number).for_each(put));
        }
    });
}

#[test]
fn three_thousand_clients_list_a_bucket() {
    let _machine = take_the_machine();
    let cluster = Cluster::start("--nodes 4");
    fill_folder(&cluster, &[("x-amz-meta-camera", "pinhole"), ("x-amz-meta-place", "harbour")]);
    crowd(&cluster, 1, 3000, |agent, node| {
        outcome(agent.get(url(node.s3_port(), &node.presign(Node::OPEN, "LIST", "/photos", &[]))).call())
    });
}

#[test]
fn two_thousand_clients_list_keys_with_long_attributes() {
    let _machine = take_the_machine();
    let cluster = Cluster::start("--nodes 4");
    fill_folder(&cluster, &[("x-amz-meta-caption", &"c".repeat(1000))]);
    crowd(&cluster, 1, 2000, |agent, node| {
        outcome(agent.get(url(node.port, "/v1/scan?prefix=photos/&limit=1000&attributes=true")).call())
    });
    let node = cluster.node(4);
    let listing = agent().get(url(node.s3_port(), &node.presign(Node::OPEN, "LIST", "/photos", &[]))).call();
    assert_eq!(listing.unwrap().body_mut().read_to_string().unwrap().matches("<Key>").count(), 1000);
}

#[test]
fn one_large_text_is_read_through_many_nodes() {
    let _machine = take_the_machine();
    let cluster = Cluster::start("--nodes 9");
    cluster.node(1).put("popular", text(16 << 20));
    crowd(&cluster, 9, 180, |agent, node| outcome(agent.get(url(node.port, &kv("popular"))).call()));
}

#[test]
fn one_large_text_is_written_through_many_nodes() {
    let _machine = take_the_machine();
    let (cluster, text) = (Cluster::start("--nodes 9"), text(16 << 20));
    crowd(&cluster, 9, 180, |agent, node| outcome(agent.put(url(node.port, &kv("popular"))).send(&text)));
}

#[test]
fn six_hundred_clients_scan_large_texts() {
    let _machine = take_the_machine();
    let (cluster, text) = (Cluster::start("--nodes 6"), text(2_000_000));
    for number in 0..20 {
        cluster.node(1).put(&format!("texts/{number}"), &text);
    }
    crowd(&cluster, 6, 600, |agent, node| {
        outcome(agent.get(url(node.port, "/v1/scan?prefix=texts/&values=true")).call())
    });
}
