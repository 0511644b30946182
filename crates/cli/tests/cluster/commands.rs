//! The client commands.

use crate::{
    harness::Cluster,
    relay::{Relay, Verdict},
};
use serde_json::json;
use std::{fs, os::unix::fs::symlink};

#[test]
fn put_get_ls_and_rm() {
    let cluster = Cluster::start("");
    cluster.write("note.txt", "from a file");
    let version = cluster.run("put a/note note.txt").text().trim().to_string();
    for key in ["a", "a/b/c", "ab"] {
        assert_eq!(cluster.pipe(b"\xff\0", &format!("put {key} --json")).json()["size"], 2);
    }
    cluster.node(1).put("z\x1b[2J", "");
    assert_eq!((cluster.run("get a/note").text(), &cluster.run("get ab").out[..]), ("from a file", &b"\xff\0"[..]));
    assert_eq!(cluster.run("get a/note out --json").json()["attributes"]["content-type"], "text/plain");
    assert_eq!(cluster.read("out"), "from a file");
    assert_eq!(cluster.run("ls a/").text(), "a/b/c\na/note\n");
    assert_eq!(cluster.run("ls -d").text(), "a\na/\nab\n\"z\\u{1b}[2J\"\n");
    assert_eq!(cluster.run("ls a/n --json").json()["version"], version);

    cluster.run("put a/note note.txt --if-absent").fails_with("condition");
    cluster.run(&format!("put a/note /dev/null --if-version {version}")).text();
    cluster.run(&format!("rm a/note --if-version {version}")).fails_with("condition");
    assert_eq!(cluster.run("rm -r a").text(), "Deleted 3 keys\n");
    assert_eq!(cluster.run("ls a").text(), "ab\n");
    assert_eq!([cluster.run("rm ab").text(), cluster.run("rm ab").text(), cluster.run("ls a").text()], [""; 3]);
}

#[test]
fn a_copied_folder_comes_back_and_no_key_escapes() {
    let cluster = Cluster::start("--nodes 1");
    let files = ["empty", "é ?#%.txt", "sub/deep/x"];
    files.iter().for_each(|name| cluster.write(&format!("in/{name}"), name.trim_start_matches("empty")));
    assert_eq!(cluster.run("cp -r in kv:ada --json").json()["keys"], 3);
    assert_eq!(cluster.run("cp -r kv:ada back").text(), "Copied 3 keys (20 B)\n");
    files
        .iter()
        .for_each(|name| assert_eq!(cluster.read(&format!("back/{name}")), cluster.read(&format!("in/{name}"))));

    cluster.write("outside/kept", "kept");
    symlink(cluster.path("outside"), cluster.path("back/link")).unwrap();
    symlink(cluster.path("outside/kept"), cluster.path("back/file-link")).unwrap();
    for name in ["../outside/new", "link/new", "file-link", cluster.path("outside/new").to_str().unwrap()] {
        cluster.node(1).put(&format!("ada/{name}"), "escaped");
    }
    let download = cluster.run("cp -r kv:ada/ back");
    download.fails_with("not everything");
    assert_eq!(download.err.matches("skipped").count(), 4);
    assert_eq!(
        (fs::read_dir(cluster.path("outside")).unwrap().count(), &cluster.read("outside/kept")[..]),
        (1, "kept")
    );
}

#[test]
fn a_late_delete_of_listed_keys_spares_what_was_written_since() {
    let cluster = Cluster::start("--nodes 1");
    let put = |key: &str| cluster.pipe(b"text", &format!("put {key}")).text().trim().to_string();
    let late = serde_json::json!({ "keys": ["a", "b"], "versions": [put("a"), put("b")] }).to_string();
    put("b");
    assert_eq!(cluster.node(1).send("POST", "/v1/delete", &[], late.as_bytes()).status, 200);
    assert_eq!(cluster.run("ls").text(), "b\n");
}

#[test]
fn bench_checks_its_answers_and_verify_agrees() {
    let cluster = Cluster::start("--set range.max_size=4MiB");
    let mix = "--mix put=50,get=25,delete=10,list=10,scan=5";
    let steady = cluster.run(&format!("bench --workload drafts --load 12MB {mix} --prefix b/ --keep --json")).json();
    assert!(steady["phase"] == "steady" && steady["acked_bytes"].as_u64() >= Some(36_000_000), "{steady}");
    assert_eq!(steady["latency"].as_object().unwrap().len(), 5);
    cluster.run("bench --prefix b/").fails_with("already");

    let keys = cluster.run("ls").text().lines().count();
    assert!(cluster.run("bench --size 100B --load 10KB --rate 100 --duration 1s").text().contains("0 wrong answers"));
    assert_eq!(cluster.run("verify --json").json()["keys"], keys);
    assert_eq!(cluster.run("verify --prefix none/").text(), "OK: all replicas agree on 1 range, 0 keys, 0 B\n");
}

#[test]
fn bench_runs_tenants_under_keys_of_their_own_and_counts_missed_deadlines() {
    let (cluster, admin) = Cluster::secured("--nodes 1");
    let line = format!("bench --size 1KB --load 20KB --rate 20 --burst 3 --duration 2s --json --token-file {admin}");
    let tenants =
        ["--size 1KB --load 9KB --workers 2 --bulk", "--size 1KB --load 9KB --rate 20 --mix put=1 --deadline 1us"];
    let ran = cluster.command(&line).args(tenants.map(|options| format!("--tenant={options}"))).output().unwrap();
    assert!(ran.status.success() && ran.stderr.is_empty(), "{}", String::from_utf8_lossy(&ran.stderr));
    let lines = serde_json::Deserializer::from_slice(&ran.stdout).into_iter::<serde_json::Value>().map(Result::unwrap);
    let steady = Vec::from_iter(lines.filter(|line| line["phase"] == "steady" && line["second"].is_null()));
    let of = |tenant| steady.iter().find(|line| line["tenant"].as_u64() == tenant).unwrap();
    assert!(of(None)["latency"]["put"]["p999_ms"].as_f64() > Some(0.0) && of(None)["missed"] == 0, "{steady:?}");
    assert!(of(Some(1))["ops_per_s"].as_f64() > Some(0.0) && of(Some(2))["missed"].as_u64() > Some(0), "{steady:?}");
    let left = cluster.run(&format!("key list --json --token-file {admin}")).json();
    assert_eq!(left["keys"].as_array().unwrap().len(), 1);
}

#[test]
fn bench_puts_and_gets_through_s3_with_and_without_tls() {
    let secrets = "--ca data/secrets/ca.crt --token-file data/secrets/admin.key";
    for (arguments, scheme, secrets) in [("--nodes 1", "http", ""), ("--nodes 1 --secure", "https", secrets)] {
        let mut cluster = Cluster::start(arguments);
        cluster.scheme = scheme;
        let s3 = format!("--s3 {scheme}://127.0.0.1:{} --prefix docs/ {secrets}", cluster.port + 1000);
        // The second run finds the first one's bucket gone.
        for _ in 0..2 {
            let steady = cluster.run(format!("bench --workload drafts --load 1MB --json {s3}").trim()).json();
            assert!(steady["wrong"] == 0 && steady["latency"]["get"]["ops"].as_u64() > Some(0), "{steady}");
        }
    }
}

#[test]
fn bench_saves_drafts_of_the_users_text() {
    let (cluster, line) =
        (Cluster::start("--nodes 1"), "bench --workload autosave --load 2MB --max 100KB --sessions 9");
    cluster.run(line).fails_with("--text must name files");
    cluster.write("text/sub/a.txt", "A sentence of the user's own. ".repeat(4000));
    let steady = cluster.run(&format!("{line} --text text --prefix b/ --keep --trace ops.csv --json")).json();
    assert!(steady["wrong"] == 0 && steady["latency"]["get"]["ops"].as_u64() > Some(0), "{steady}");
    assert!(String::from_utf8_lossy(&cluster.run("get b/u00000000/f0/d00").out).contains("of the user's own"));
    let puts = cluster.read("ops.csv").lines().filter(|line| line.starts_with("put,")).count() as u64;
    assert_eq!(puts, 50 + steady["latency"]["put"]["ops"].as_u64().unwrap());
}

#[test]
fn status_and_verify_notice_a_dead_node() {
    let cluster = Cluster::start("");
    assert!(cluster.run("status --check").text().starts_with("HEALTHY"));
    assert!(cluster.run("node can-stop n2 --wait 1m").text().starts_with("YES"));
    cluster.kill(3);
    cluster.until_status("two nodes serve", |status| status["health"] == "degraded" && status["complete"] == true);
    let status = cluster.run("status");
    let status = status.text();
    assert!(["DEGRADED", "n3 unreachable", "Next: restart n3"].iter().all(|words| status.contains(words)), "{status}");
    cluster.run("status --check").fails_with("degraded");
    assert!(!cluster.run("node can-stop n2").ok);
    let verify = cluster.run("verify");
    assert!(!verify.ok && String::from_utf8_lossy(&verify.out).contains("n3 was not checked"));
}

#[test]
fn verify_of_a_prefix_has_the_nodes_outside_it_checked_too() {
    let cluster = Cluster::start("--nodes 4 --set range.max_size=1MiB");
    assert!(cluster.run("bench --workload drafts --load 6MB --steady 0 --keep").ok);
    cluster.until_status("all four have replicas, and none moves", |status| {
        let nodes = status["nodes"].as_array().unwrap();
        status["ranges_moving"] == 0 && nodes.iter().all(|node| node["replicas"].as_u64() > Some(1))
    });
    let routes = cluster.node(1).get("/v1/routes").json();
    let has = |route: &serde_json::Value, node: u16| {
        route["replicas"].to_string().contains(&format!(":{}", cluster.port + node - 1))
    };
    // The commands ask n1, so that must not be the one outside.
    let route = routes["routes"].as_array().unwrap().iter().find(|route| has(route, 1)).unwrap();
    let outside = (2..=4).find(|&node| !has(route, node)).unwrap();
    cluster.kill(outside);
    cluster.until_status("it is missed", |status| status["health"] == "degraded" && status["complete"] == true);
    let verify = cluster.run(&format!("verify --prefix {}!", route["start"].as_str().unwrap_or_default()));
    let said = String::from_utf8_lossy(&verify.out);
    assert!(!verify.ok && said.contains(&format!("n{outside} was not checked")), "{said}");
}

/// A node's checkup takes a checkpoint.
#[test]
fn verify_has_a_node_with_no_replica_check_its_files() {
    let cluster = Cluster::start("--nodes 4");
    cluster.until_status("n4 is up, with no replica", |status| {
        status["nodes"][3]["up"] == true && status["nodes"][3]["replicas"] == 0
    });
    let checkpoints = || {
        let metrics = cluster.node(4).get("/metrics");
        let count = metrics.text().lines().find_map(|line| line.strip_prefix("oncekv_checkpoints_total "));
        count.unwrap().parse::<u64>().unwrap()
    };
    for line in ["verify", "verify --prefix none/", "verify"] {
        let before = checkpoints();
        assert!(cluster.run(line).ok);
        assert!(checkpoints() > before, "`{line}` left n4 out");
    }
}

#[test]
fn completions_know_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(Cluster::unstarted().run(&format!("completions {shell}")).text().contains("can-stop"));
    }
}

#[test]
fn verify_fails_for_a_large_value_that_has_lost_pieces() {
    let cluster = Cluster::start("--nodes 1");
    cluster.node(1).put("film", vec![7; 17 << 20]);
    let relay = Relay::to(cluster.port);
    let verify = || cluster.run(&format!("verify --prefix f --endpoint {}", relay.url));
    assert!(verify().text().starts_with("OK"));

    let audit_gets = |status, body: serde_json::Value| {
        relay.set(
            move |line| if line.contains("/audit") { Verdict::Answer(status, body.clone()) } else { Verdict::Pass },
        );
    };
    audit_gets(200, json!({ "broken": [b"\x02film"] }));
    let failed = verify();
    assert!(!failed.ok && String::from_utf8_lossy(&failed.out).contains("\"film\": this large value has lost pieces"));
}
