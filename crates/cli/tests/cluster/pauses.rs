//! Requests that wait in a node while it is paused.

use crate::{
    harness::{Cluster, until},
    http::kv,
};
use rustix::process::{Signal, kill_process};
use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    thread::sleep,
    time::Duration,
};

fn connect(cluster: &Cluster, node: u16) -> TcpStream {
    TcpStream::connect(("127.0.0.1", cluster.node(node).port)).unwrap()
}

fn send(mut socket: &TcpStream, method: &str, path: &str) {
    let head = "host: 127.0.0.1\r\nidempotency-key: once\r\ncontent-length: 0";
    socket.write_all(format!("{method} {path} HTTP/1.1\r\n{head}\r\n\r\n").as_bytes()).unwrap();
}

fn status(socket: &TcpStream) -> u16 {
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line).unwrap();
    line[9..12].parse().unwrap()
}

fn signal(cluster: &Cluster, nodes: &[u16], signal: Signal) {
    for &node in nodes {
        kill_process(cluster.pid(node), signal).unwrap();
    }
}

/// On a busy machine, some of a node's threads run on for a while after the signal is sent.
fn has_stopped(cluster: &Cluster, node: u16) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(node))).unwrap();
    threads.all(|it| fs::read_to_string(it.unwrap().path().join("status")).is_ok_and(|text| text.contains("State:\tT")))
}

/// A node that does not lead the users' keys, and the other two.
fn follower_and_others(cluster: &Cluster) -> (u16, Vec<u16>) {
    let routes = cluster.node(1).get("/v1/routes").json();
    let leader = routes["routes"][0]["leader"].as_str().unwrap();
    let follower = (1..=3).find(|&node| !leader.ends_with(&cluster.node(node).port.to_string())).unwrap();
    (follower, (1..=3).filter(|&node| node != follower).collect())
}

#[test]
fn no_write_that_waited_for_a_paused_node_takes_effect() {
    let cluster = Cluster::start("");
    let mut sockets = Vec::from_iter((0..12).map(|_| connect(&cluster, 1)));
    cluster.node(1).put("other", "all of those have been accepted");
    signal(&cluster, &[1], Signal::STOP);
    until("it has stopped", || has_stopped(&cluster, 1));
    sockets.extend((12..20).map(|_| connect(&cluster, 1)));
    // These stand for the ones that a paused machine's kernel never took, and that come again some time after it wakes.
    let (resent, unread) = sockets.split_at(4);
    for (number, socket) in unread.iter().enumerate() {
        send(socket, "PUT", &kv(&format!("late/{number}")));
    }
    sleep(Duration::from_secs(12));
    signal(&cluster, &[1], Signal::CONT);

    until("it takes writes again", || cluster.node(1).send("PUT", &kv("other"), &[], b"").status == 200);
    for socket in resent {
        send(socket, "PUT", &kv("late/resent"));
    }
    assert_eq!(Vec::from_iter(sockets.iter().map(status)), [503; 20]);
    assert_eq!(cluster.run("ls late/").text(), "");
}

#[test]
fn a_prefix_delete_that_was_passed_on_is_never_called_not_applied() {
    let cluster = Cluster::start("");
    cluster.node(1).put("logs/1", "text");
    let (follower, others) = follower_and_others(&cluster);
    let socket = connect(&cluster, follower);
    signal(&cluster, &others, Signal::STOP);
    send(&socket, "POST", "/v1/delete-prefix?prefix=logs/");
    sleep(Duration::from_millis(500));
    signal(&cluster, &[follower], Signal::STOP);
    signal(&cluster, &others, Signal::CONT);
    sleep(Duration::from_millis(8600));
    signal(&cluster, &[follower], Signal::CONT);

    let answer = status(&socket);
    let is_kept = cluster.node(others[0]).get(&kv("logs/1")).status == 200;
    assert!(answer == 504 || answer == if is_kept { 503 } else { 200 }, "{answer}, and the key is kept: {is_kept}");
}
