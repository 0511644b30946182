//! `recover` gives up no node whose address for clients may still have it running, and its preview says what is at risk.

use crate::{
    harness::{Cluster, until},
    http::kv,
    relay::{Relay, Verdict},
};
use serde_json::json;
use std::{
    io::{self, Write},
    net::TcpListener,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

/// Kills n2 and n3, and takes n2's address.
fn lose_two(cluster: &Cluster, options: &str) -> TcpListener {
    [2, 3].into_iter().for_each(|node| cluster.kill(node));
    until("a preview names them", || cluster.run(&format!("recover {options}")).text().contains("n2, n3"));
    TcpListener::bind(("127.0.0.1", cluster.node(2).port)).unwrap()
}

#[test]
fn the_preview_says_that_a_revoked_key_may_return() {
    let cluster = Cluster::start("");
    lose_two(&cluster, "--timeout 1s");
    assert!(cluster.run("recover --timeout 1s").text().contains("A revoked access key or a deleted policy may return"));
}

#[test]
fn the_preview_names_a_put_that_only_the_survivor_has_logged() {
    let cluster = Cluster::start("");
    cluster.node(1).put("settled", "");
    cluster.run("verify").text();
    let url = |node| format!("http://127.0.0.1:{}", cluster.node(node).port);
    let leads = |&node: &u16| cluster.node(node).get("/v1/routes?prefix=k").json()["routes"][0]["leader"] == url(node);
    let leader = (1..=3).find(leads).unwrap();
    let lost = (1..=3).filter(|&node| node != leader);
    lost.clone().for_each(|node| cluster.pause(node));
    assert_eq!(cluster.node(leader).send("PUT", &kv("k"), &[], b"").status, 504);
    lost.for_each(|node| cluster.kill(node));
    let preview = format!("recover --timeout 1s --endpoint {}", url(leader));
    assert_eq!(cluster.run(&format!("{preview} --json")).json()["unapplied"], json!([{ "key": "k" }]));
    assert!(cluster.run(&preview).text().contains("whatever their clients were told:\n  k\n"));
}

#[test]
fn a_node_that_refuses_the_command_is_not_taken_for_stopped() {
    let cluster = Cluster::start("");
    let relay = Relay::serve(lose_two(&cluster, "--timeout 1s"), cluster.port);
    let preview = || cluster.run("recover --timeout 1s");
    // As a node that is cut off answers a stored key.
    relay.set(|line| match line.contains("/healthz") {
        true => Verdict::Pass,
        false => Verdict::Answer(503, json!({ "error": "unavailable", "message": "" })),
    });
    preview().fails_with("can't reach n2, but this command can");

    // As one whose connections are all in use.
    relay.set(|line| {
        if line.contains("/healthz") {
            thread::sleep(Duration::from_secs(4));
        }
        Verdict::Answer(429, json!({ "error": "busy", "message": "" }))
    });
    preview().fails_with("can't reach n2, but this command can");

    // Another node has the address, or a proxy with nothing behind it.
    relay.set(|_| Verdict::Pass);
    assert!(preview().text().contains("--accept-data-loss"));
    relay.set(|_| Verdict::Answer(503, json!("no server is available")));
    assert!(preview().text().contains("--accept-data-loss"));
}

#[test]
fn a_crowded_node_that_drops_connections_and_answers_late_is_not_taken_for_stopped() {
    let cluster = Cluster::start("");
    let relay = Relay::serve(lose_two(&cluster, "--timeout 1s"), cluster.port);
    relay.set(|_| Verdict::CutAfter(0));
    let preview = cluster.run("recover --timeout 1s --json").json();
    let probes = AtomicUsize::new(0);
    relay.set(move |line| {
        if !line.contains("/healthz") || probes.fetch_add(1, Relaxed) != 3 {
            return Verdict::CutAfter(0);
        }
        thread::sleep(Duration::from_secs(12));
        Verdict::Answer(429, json!({ "error": "busy", "message": "" }))
    });
    let recover = format!("recover --timeout 1s --accept-data-loss {}", preview["code"].as_str().unwrap());
    cluster.run(&recover).fails_with("can't reach n2, but this command can");
}

#[test]
fn a_node_with_which_tls_fails_is_not_taken_for_stopped() {
    let mut cluster = Cluster::start("--secure");
    cluster.scheme = "https";
    let options = "--timeout 1s --ca data/secrets/ca.crt --token-file data/secrets/admin.key";
    let listener = lose_two(&cluster, options);
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            // The alert `certificate_expired`.
            let _it_may_have_left =
                caller.write_all(&[21, 3, 3, 0, 2, 2, 45]).and_then(|()| io::copy(&mut caller, &mut io::sink()));
        }
    });
    cluster.run(&format!("recover {options}")).fails_with("where TLS fails");
}
