//! What an operator is told when things go wrong: the status, the metrics and the log.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::kv,
};
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use std::{
    fs,
    time::{Duration, Instant, SystemTime},
};

fn status(cluster: &Cluster, node: u16) -> Value {
    cluster.node(node).get("/v1/status").json()
}

fn logs(cluster: &Cluster, nodes: u16) -> String {
    (1..=nodes).map(|node| cluster.read(&format!("data/n{node}.log"))).collect()
}

/// A power cut takes the node's files in memory with it.
fn reboot(cluster: &Cluster, node: u16) -> Served {
    let open = fs::read_dir(format!("/proc/{}/fd", cluster.pid(node))).unwrap();
    let mut paths = open.flat_map(|file| fs::read_link(file.unwrap().path()));
    let witness = paths.find(|path| path.to_string_lossy().starts_with("/dev/shm/oncekv-")).unwrap();
    cluster.kill(node);
    fs::remove_file(witness).unwrap();
    Served::start(cluster, node)
}

#[test]
fn a_reboot_beside_a_dead_node_is_told_with_its_keys_though_placement_is_gone() {
    let cluster = Cluster::start("");
    cluster.node(1).put("k", "v");
    cluster.kill(3);
    let _rebooted = reboot(&cluster, 2);
    cluster.until_status("n2 is back", |status| status["nodes"][1]["up"] == true);
    assert_eq!(cluster.node(1).get(&kv("k")).status, 503);
    for node in [1, 2] {
        let status = status(&cluster, node);
        assert_eq!((&status["health"], &status["complete"]), (&json!("unavailable"), &json!(false)));
        assert_eq!(status["unavailable"][2], json!({ "of": "keys", "start": "", "end": null, "waits_for": ["n3"] }));
    }
    assert!(String::from_utf8(cluster.run("status").out).unwrap().contains("Unavailable: all keys, waiting for n3"));
    until("the refusal is logged", || logs(&cluster, 1).contains(r#"refused operation="get" status=503 count=1"#));
}

#[test]
fn a_reboot_beside_a_dead_node_serves_once_the_operator_has_vouched_as_the_status_advises() {
    let cluster = Cluster::start("");
    cluster.node(1).put("k", "v");
    cluster.kill(3);
    let _rebooted = reboot(&cluster, 2);
    cluster.until_status("n2 is back", |it| it["nodes"][1]["up"] == true && it["health"] == "unavailable");
    assert!(String::from_utf8(cluster.run("status").out).unwrap().contains("preview `oncekv node vouch n3`"));
    cluster.run("node vouch n2 --yes").fails_with("is up");
    cluster.run("node vouch n9 --yes").fails_with("no node");
    cluster.run("node vouch --zone far --yes").fails_with("no node of a zone");
    assert!(cluster.run("node vouch n3").text().contains("writes may be lost"));
    assert_eq!(cluster.node(1).get(&kv("k")).status, 503);
    assert!(cluster.run("node vouch n3 --yes").text().contains("Every range serves"));
    assert_eq!(cluster.node(2).get(&kv("k")).body, b"v");
}

#[test]
fn a_vouch_waits_for_a_minute_if_a_disk_has_come_from_another_machine() {
    let cluster = Cluster::start("");
    cluster.node(1).put("k", "v");
    // A node's first checkpoint in its ranges notes the machine.
    cluster.run("verify").text();
    cluster.kill(3);
    cluster.write("data/n2.toml", format!("host = \"elsewhere\"\n{}", cluster.read("data/n2.toml")));
    let _moved = reboot(&cluster, 2);
    cluster.until_status("n2 is back", |it| it["nodes"][1]["up"] == true && it["health"] == "unavailable");
    let began = Instant::now();
    assert!(cluster.run("node vouch n3 --yes").text().contains("Every range serves"));
    assert!(began.elapsed() > Duration::from_secs(65));
    assert_eq!(cluster.node(2).get(&kv("k")).body, b"v");
}

#[test]
fn a_full_cluster_is_not_healthy_until_it_has_room() {
    let cluster = Cluster::start("--set storage.capacity=128MiB");
    let put = |number: u32| {
        let value: Vec<u8> = rand::random_iter().take(1 << 20).collect();
        cluster.node(1).send("PUT", &kv(&format!("k/{number}")), &[], &value).status
    };
    assert!((0..200).any(|number| put(number) == 507));
    assert_eq!(status(&cluster, 2)["health"], "degraded");
    assert!(cluster.run("status").text().contains("delete keys, or add nodes"));
    cluster.run("rm -r k").text();
    cluster.until_status("there is room", |status| status["health"] == "healthy");
}

#[test]
fn a_dead_node_is_drained_at_once_though_ranges_were_moving_to_it() {
    let mut cluster = Cluster::start("--set range.max_size=1MiB --set repair.after=1day");
    for number in 0..60 {
        cluster.node(1).put(&number.to_string(), rand::random_iter().take(300_000).collect::<Vec<u8>>());
    }
    assert!(cluster.stop());
    cluster.try_start("--nodes 5").unwrap();
    // The status shows a node from its first report. Until it is registered too, the next placement won't know of it.
    cluster.until_status("n5 is registered", |it| it["nodes"][4]["replicas"].as_u64() > Some(0));
    // Placement counts a node as up for a few seconds after it has hung, and a drain sends it ranges meanwhile.
    cluster.until_status("the cluster is at rest", |it| it["health"] == "healthy" && it["ranges_moving"] == 0);
    cluster.run("node drain n1 --no-wait").text();
    kill_process(cluster.pid(5), Signal::STOP).unwrap();
    cluster.until_status("n5 is down", |status| status["nodes"][4]["up"] == false);
    cluster.kill(5);
    cluster.run("node drain n5 --no-wait").text();
    cluster.until_status("n5 is drained", |status| status["nodes"][4]["replicas"] == 0);
    cluster.until_status("n1 is drained too", |it| it["health"] == "healthy" && it["nodes"][0]["replicas"] == 0);
    until("the log tells", || logs(&cluster, 5).contains(r#"a drain is done node="n5""#));
    assert_eq!(cluster.run("verify --json").json()["keys"], 60);
}

#[test]
fn a_repair_is_announced_and_logged() {
    let cluster = Cluster::start("--nodes 4 --set repair.after=8s");
    cluster.node(1).put("k", "v");
    let nodes = status(&cluster, 1)["nodes"].clone();
    let victim = (2..=4).find(|&node| nodes[node as usize - 1]["replicas"].as_u64() > Some(0)).unwrap();
    cluster.kill(victim);
    cluster.until_status("the repair is announced", |status| status["repair_starts_in_seconds"].is_u64());
    let lines = ["a node is down", "repair begins", "repair is done"];
    until("the log tells", || lines.iter().all(|line| logs(&cluster, 4).contains(line)));
}

#[test]
fn a_paused_repair_waits_until_it_is_resumed() {
    let cluster = Cluster::start("--nodes 4 --set repair.after=1s");
    cluster.node(1).put("k", "v");
    cluster.run("repair pause").text();
    let nodes = status(&cluster, 1)["nodes"].clone();
    let victim = (1..4).find(|&node| nodes[node]["replicas"].as_u64() > Some(0)).unwrap();
    cluster.kill(victim as u16 + 1);
    cluster.until_status("it is long dead", |status| status["nodes"][victim]["silent_seconds"].as_u64() > Some(7));
    assert!(status(&cluster, 1)["nodes"][victim]["replicas"].as_u64() > Some(0));
    assert!(cluster.run("status").text().contains("Repair is paused"));
    cluster.run("repair resume").text();
    cluster.until_status("it is rebuilt", |status| status["nodes"][victim]["replicas"] == 0);
}

#[test]
fn a_certificate_near_its_end_is_told_until_it_is_renewed() {
    let mut cluster = Cluster::start("--secure --nodes 1");
    cluster.scheme = "https";
    let read = |name: &str| cluster.read(&format!("data/secrets/{name}"));
    let key = |name| rcgen::KeyPair::from_pem(&read(name)).unwrap();
    let issuer = rcgen::Issuer::from_ca_cert_pem(&read("ca.crt"), key("ca.key")).unwrap();
    let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    params.not_after = (SystemTime::now() + std::time::Duration::from_secs(250 * 3600)).into();
    let short = params.signed_by(&key("127.0.0.1/node.key"), &issuer).unwrap().pem();
    cluster.write("data/secrets/127.0.0.1/node.crt", &short);

    let status = || cluster.run("status --ca data/secrets/ca.crt --token-file data/secrets/admin.key");
    until("status tells", || status().text().contains("The certificate of n1 expires in 10 days"));
    until("the log tells", || logs(&cluster, 1).contains("certificate expires soon"));
    cluster.run("secrets data/secrets --renew").text();
    until("the new one is in use", || !status().text().contains("certificate"));
}

#[test]
fn a_new_authority_keeps_the_admin_key_that_is_put_beside_it() {
    let folder = Cluster::unstarted();
    folder.run("secrets old kv1").text();
    folder.write("new/admin.key", folder.read("old/admin.key"));
    folder.run("secrets new kv1").text();
    assert_ne!(folder.read("new/kv1/ca.crt"), folder.read("old/ca.crt"));
    assert_eq!(folder.read("new/kv1/admin.key"), folder.read("old/admin.key"));
}

#[test]
fn a_batch_delete_that_fails_for_one_key_is_counted_as_failed() {
    let cluster = Cluster::start("--nodes 1");
    let (node, key) = (cluster.node(1), ("oncekv", "oncekv"));
    assert_eq!(node.s3(key, "PUT", "/docs", &[], b"").status, 200);
    let batch = b"<Delete><Object><Key>a</Key></Object><Object><Key>b</Key><Size>1</Size></Object></Delete>";
    assert_eq!(node.s3(key, "POST", "/docs", &[], batch).status, 200);
    assert_eq!(node.send("POST", "/v1/delete", &[], br#"{"keys":["a"]}"#).status, 204);
    for labels in [r#"{operation="s3_delete_many",status="501"} 1"#, r#"{operation="delete_many",status="204"} 1"#] {
        assert!(node.get("/metrics").text().contains(labels), "{labels}");
    }
}

#[test]
fn the_server_refuses_a_drain_that_could_never_finish() {
    let cluster = Cluster::start("");
    let answer = cluster.node(2).send("PUT", "/v1/drains/n1", &[], b"");
    assert_eq!((answer.status, &answer.json()["error"]), (409, &json!("no_room_to_drain")));
    assert_eq!(status(&cluster, 1)["nodes"][0]["draining"], false);
}

#[test]
fn a_node_starts_with_room_for_the_handles_of_a_crowd() {
    let cluster = Cluster::start("");
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(1))).unwrap();
    let handles: u32 = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap().trim().parse().unwrap();
    assert!(handles >= 1024, "{handles}");
}
