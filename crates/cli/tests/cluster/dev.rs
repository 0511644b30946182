//! A cluster's life: reopening, growing, shrinking, and restarting under load.

use crate::{
    harness::{Cluster, until},
    http::kv,
};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use std::{
    fs::File,
    net::TcpStream,
    process::{Child, Stdio},
    thread,
    time::Duration,
};

/// A node started by hand.
pub struct Served(Child);

impl Served {
    pub fn start(cluster: &Cluster, node: u16) -> Self {
        let log = File::options().create(true).append(true).open(cluster.path(&format!("data/n{node}.log"))).unwrap();
        Self(cluster.command(&format!("serve --config data/n{node}.toml")).stderr(log).spawn().unwrap())
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn dev_stops_its_nodes_and_reopens_with_more() {
    let mut cluster = Cluster::start("--nodes 1");
    let (etag, pid) = (cluster.node(1).put("k", "kept"), cluster.pid(1));
    assert!(cluster.stop() && test_kill_process(pid).is_err());

    cluster.try_start("--nodes 3").unwrap();
    assert!(["data/n1.toml", "data/n3.toml"].iter().all(|file| cluster.read(file).contains("join")));
    assert!(cluster.read("data/n3.toml").contains("1GiB"));
    assert_eq!(cluster.node(3).get(&kv("k")).header("etag"), etag);
    cluster.until_status("every range has three replicas", |it| {
        it["health"] == "healthy" && it["nodes"][2]["replicas"] == it["ranges"]
    });

    cluster.kill(1);
    assert_eq!(cluster.node(2).get(&kv("k")).text(), "kept");
    assert!(cluster.stop());
}

#[test]
fn dev_starts_ten_nodes() {
    let cluster = Cluster::start("--nodes 10");
    cluster.node(10).put("k", "kept");
    assert_eq!(cluster.node(1).get(&kv("k")).text(), "kept");
}

#[test]
fn a_drained_node_can_be_stopped_and_forgotten() {
    let mut cluster = Cluster::start("--nodes 4 --set range.max_size=1MiB");
    for number in 0..40 {
        cluster.node(1).put(&number.to_string(), rand::random_iter().take(100_000).collect::<Vec<u8>>());
    }
    cluster.until_status("n2 has data", |status| status["nodes"][1]["live_bytes"].as_u64() > Some(0));
    assert!(cluster.run("node drain n2 --dry-run").text().contains("would move"));
    assert_eq!(cluster.run("status --json").json()["nodes"][1]["draining"], false);
    assert!(cluster.run("node drain n2").text().contains("n2 is drained"));
    cluster.kill(2);
    until("n2 is forgotten", || cluster.run("node forget n2").ok);
    cluster.until_status("three nodes are left", |it| {
        it["health"] == "healthy" && it["nodes"].as_array().unwrap().len() == 3
    });
    assert_eq!(cluster.run("verify --json").json()["keys"], 40);

    // Its folder stays out, and its name doesn't.
    let serve = || cluster.command("serve --config data/n2.toml").output().unwrap();
    for refused in [serve(), serve()] {
        assert_eq!(refused.status.code(), Some(3));
        assert!(
            String::from_utf8_lossy(&refused.stderr).contains("an operator has run `oncekv node forget`"),
            "{refused:?}"
        );
    }
    for nodes in [3, 4] {
        cluster.stop();
        if nodes == 4 {
            std::fs::remove_dir_all(cluster.path("data/n2")).unwrap();
        }
        cluster.try_start("--nodes 4 --set range.max_size=1MiB").unwrap();
        cluster.until_status("all are up", |it| {
            it["health"] == "healthy" && it["nodes"].as_array().unwrap().len() == nodes
        });
    }
}

#[test]
fn a_rolling_restart_fails_no_request() {
    let cluster = Cluster::start("");
    let mut bench = cluster.command("bench --size 8KB --load 1MB --rate 100 --duration 10m --json");
    let mut bench = Served(bench.stdout(File::create(cluster.path("bench.json")).unwrap()).spawn().unwrap());
    let seconds = || cluster.read("bench.json").matches("steady").count();
    let mut served = Vec::new();
    for node in 1..=3 {
        let before = seconds();
        until("the benchmark runs", || seconds() > before);
        cluster.run(&format!("node can-stop n{node} --wait 1m")).text();
        kill_process(cluster.pid(node), Signal::TERM).unwrap();
        until("it has stopped", || cluster.read("dev.log").contains(&format!("n{node} ended (exit status: 0)")));
        served.push(Served::start(&cluster, node));
        until("it is back", || cluster.run("status --check").ok);
    }
    let before = seconds();
    until("the benchmark has gone on", || seconds() > before + 1);
    assert!(bench.0.try_wait().unwrap().is_none());
    let report = cluster.read("bench.json");
    assert_eq!(report.matches("\"errors\":").count(), report.matches("\"errors\":0,\"wrong\":0").count(), "{report}");
}

#[test]
fn recovery_needs_its_code_and_keeps_what_is_left() {
    let cluster = Cluster::start("--set repair.after=1s");
    assert!(cluster.run("recover").text().starts_with("Nothing"));
    let etag = cluster.node(1).put("k", "kept");
    cluster.run("verify").text();
    for node in [2, 3] {
        cluster.kill(node);
        std::fs::remove_dir_all(cluster.path(&format!("data/n{node}"))).unwrap();
    }
    cluster.until_status("the loss shows", |status| status["health"] == "unavailable");
    let preview = cluster.run("recover --timeout 1s --json").json();
    assert_eq!(preview["plan"]["unreachable"], serde_json::json!(["n2", "n3"]));
    cluster.run("recover --timeout 1s --accept-data-loss yes").fails_with("not the code");
    assert_eq!(cluster.node(1).get(&kv("k")).status, 503);

    let accept = format!("recover --timeout 1s --json --accept-data-loss {}", preview["code"].as_str().unwrap());
    assert_eq!(cluster.run(&accept).json()["broken_large_values"], serde_json::json!([]));
    assert_eq!(cluster.node(1).get(&kv("k")).header("etag"), etag);
    cluster.node(1).put("later", "");
    let _replacements = [2, 3].map(|node| Served::start(&cluster, node));
    cluster.until_status("it is whole again", |it| {
        it["health"] == "healthy" && it["nodes"][2]["replicas"] == it["ranges"]
    });
    assert_eq!(cluster.run("verify --json").json()["keys"], 2);
}

#[test]
fn a_node_founds_a_cluster_only_after_init() {
    let mut cluster = Cluster::start("--nodes 1");
    cluster.node(1).put("k", "lost with the disk");
    assert!(cluster.stop());
    cluster.run("init --config data/n1.toml").fails_with("in a cluster already");
    std::fs::remove_dir_all(cluster.path("data/n1")).unwrap();

    // `dev` finds its files, so it marks nothing.
    let mut dev = cluster.command("dev --dir data").stdout(Stdio::null()).spawn().unwrap();
    until("the node says why it waits", || cluster.read("data/n1.log").contains("Is its disk mounted?"));
    assert_eq!(cluster.node(1).get(&kv("k")).status, 503);
    kill_process(Pid::from_child(&dev), Signal::TERM).unwrap();
    dev.wait().unwrap();

    cluster.run("init --config data/n1.toml").text();
    cluster.try_start("").unwrap();
    assert_eq!(cluster.node(1).get(&kv("k")).status, 404);
}

#[test]
fn a_node_outlives_a_hang_up_and_a_log_that_cannot_be_written() {
    let mut cluster = Cluster::start("--nodes 1 --set log.level=trace");
    assert!(cluster.stop());
    let full_disk = File::options().write(true).open("/dev/full").unwrap();
    let (_, closed) = std::io::pipe().unwrap();
    let (_unread, mut stuffed) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&stuffed).unwrap();
    std::io::Write::write_all(&mut stuffed, &vec![b'\n'; capacity]).unwrap();
    for log in [Stdio::from(full_disk), closed.into(), stuffed.into()] {
        let mut node = cluster.command("serve --config data/n1.toml").stderr(log).spawn().map(Served).unwrap();
        until("it serves", || cluster.run("status --check").ok);
        kill_process(Pid::from_child(&node.0), Signal::HUP).unwrap();
        cluster.node(1).put("k", "stored");
        kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
        until("it has stopped cleanly", || node.0.try_wait().unwrap().is_some_and(|exit| exit.success()));
    }
}

#[test]
fn a_node_that_a_balancer_watches_says_that_it_stops_while_it_still_serves() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    assert_eq!([node.get("/readyz").status, node.get("/readyz").status], [200, 200]);
    kill_process(cluster.pid(1), Signal::TERM).unwrap();
    until("/readyz fails", || node.get("/readyz").status == 503);
    for _ in 0..2 {
        thread::sleep(Duration::from_secs(2));
        assert_eq!(node.get("/readyz").status, 503);
        node.put("late", "but served");
    }
    until("the port closes", || TcpStream::connect(("127.0.0.1", node.port)).is_err());
}

#[test]
fn a_time_to_found_that_is_far_ahead_and_a_witness_outside_memory_are_refused() {
    let cluster = Cluster::unstarted();
    let refusal = |line| {
        let settings = "name = 'n1'\ncluster = 'c'\ndir = 'data'\nfounders = ['127.0.0.1:9400']";
        let mut command = cluster.command(line);
        command.envs([("ONCEKV_SETTINGS", settings), ("ONCEKV_WITNESS_DIR", "/proc")]);
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    };
    assert!(refusal("init --if-new-before 2999-01-01T00:00:00Z").contains("at most a day ahead"));
    assert!(refusal("serve").contains("must be on a tmpfs"));
    assert!(!cluster.path("data").exists());
}
