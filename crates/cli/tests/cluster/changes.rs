//! Scans of changes, through HTTP, the Rust client and `watch`.

use crate::{harness::Cluster, http::Node};
use oncekv_client::{Change, Client};
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    process::{Child, Stdio},
    thread,
    time::Duration,
};

/// The keys, of which a deleted one begins with `-`, and the last line.
fn scan(node: &Node, query: &str) -> (Vec<String>, Value) {
    let mut lines = node.get(&format!("/v1/scan?{query}")).lines();
    let (end, sign) = (lines.pop().unwrap(), |line: &Value| if line["deleted"] == true { "-" } else { "" });
    assert_eq!(end["count"], lines.len(), "{end}");
    (lines.iter().map(|line| format!("{}{}", sign(line), line["key"].as_str().unwrap())).collect(), end)
}

fn point(end: &Value) -> &str {
    end["point"].as_str().unwrap()
}

/// A command that would outlive its cluster.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _it_may_have_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A reader whose answer has begun.
struct Waiting(BufReader<TcpStream>);

impl Waiting {
    fn begin(node: &Node, query: &str, headers: &str) -> Self {
        let mut socket = TcpStream::connect(("127.0.0.1", node.port)).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        let request = format!("GET /v1/scan?wait=10m&{query} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n");
        socket.write_all(request.as_bytes()).unwrap();
        let (mut answer, mut status) = (BufReader::with_capacity(512, socket), String::new());
        answer.read_line(&mut status).unwrap();
        assert_eq!(status, "HTTP/1.1 200 OK\r\n");
        Self(answer)
    }

    /// `None` if the answer is broken off.
    fn first_line(self) -> Option<Value> {
        self.0.lines().map_while(Result::ok).find(|line| line.starts_with('{')).map(|line| line.parse().unwrap())
    }
}

#[test]
fn the_changes_since_a_point_come_in_pages_from_any_node_and_end_with_the_next_point() {
    let cluster = Cluster::start("--set range.max_size=1MiB");
    let (_, empty) = scan(&cluster.node(1), "prefix=f");
    let noise: Vec<u8> = rand::random_iter().take(100_000).collect();
    (100..160).for_each(|number| _ = cluster.node(1).put(&format!("f{number}"), &noise));
    cluster.until_status("the range has split", |status| status["ranges"].as_u64().unwrap() >= 6);
    let (all, first) = scan(&cluster.node(2), &format!("prefix=f&since={}", point(&empty)));
    assert_eq!(all.len(), 60);

    ["f100", "f159", "f159", "g"].into_iter().for_each(|key| _ = cluster.node(1).put(key, key));
    cluster.run("rm f130").text();
    cluster.run("rm f131").text();
    let (keys, end) = scan(&cluster.node(3), &format!("prefix=f&limit=2&since={}", point(&first)));
    assert_eq!((keys, &end["point"]), (vec!["f100".into(), "-f130".into()], &Value::Null));
    cluster.node(1).put("f140", "later");
    let (keys, second) = scan(&cluster.node(1), &format!("limit=2&cursor={}", end["cursor"].as_str().unwrap()));
    assert_eq!(keys, ["-f131", "f159"]);
    assert_eq!(scan(&cluster.node(2), &format!("prefix=f&since={}", point(&second))).0, ["f140"]);
}

#[test]
fn a_point_is_refused_for_other_keys_in_another_cluster_and_after_a_purge() {
    let [cluster, other] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    cluster.node(1).put("a/1", "secret");
    let (keys, end) = scan(&cluster.node(1), "prefix=a/&since=now");
    assert!(keys.is_empty());
    let refusal = |cluster: &Cluster, query: &str| {
        let answer = cluster.node(1).get(&format!("/v1/scan?{}", query.replace("POINT", point(&end))));
        format!("{} {}", answer.status, serde_json::from_str::<Value>(answer.text()).unwrap()["error"])
    };
    for query in ["prefix=b/&since=POINT", "prefix=a/&start=a/1&since=POINT", "prefix=a/&since=POINTx", "since="] {
        assert_eq!(refusal(&cluster, query), r#"400 "bad_point""#, "{query}");
    }
    for query in ["wait=1s", "since=POINT&wait=11m", "since=POINT&wait=5", "since=POINT&delimiter=/"] {
        assert_eq!(refusal(&cluster, &format!("prefix=a/&{query}")), r#"400 "bad_query""#, "{query}");
    }
    assert_eq!(refusal(&other, "prefix=a/&since=POINT"), r#"410 "point_gone""#);
    cluster.run("rm a/1").text();
    cluster.run("purge").text();
    assert_eq!(refusal(&cluster, "prefix=a/&since=POINT&wait=1m"), r#"410 "point_gone""#);
    cluster.run(&format!("watch a/ --since {}", point(&end))).fails_with("no longer known");
}

#[test]
fn a_node_that_is_still_starting_takes_a_point_and_gives_a_good_one() {
    let mut cluster = Cluster::start("--nodes 1");
    let (node, (_, mut end)) = (cluster.node(1), scan(&cluster.node(1), ""));
    for _ in 0..5 {
        assert!(cluster.stop());
        // `dev` listens on each port for a moment, before it starts the node.
        let pid = cluster.path("data/n1.pid");
        std::fs::write(&pid, "").unwrap();
        thread::scope(|scope| {
            scope.spawn(|| cluster.try_start("--nodes 1").unwrap());
            while std::fs::read(&pid).unwrap_or_default().is_empty()
                || TcpStream::connect(("127.0.0.1", node.port)).is_err()
            {
                thread::sleep(Duration::from_micros(100));
            }
            (_, end) = scan(&node, &format!("since={}", point(&end)));
        });
    }
}

#[test]
fn a_wait_ends_with_a_change_with_its_time_or_with_its_node_s_stop() {
    let mut cluster = Cluster::start("");
    let (_, end) = scan(&cluster.node(1), "prefix=a/");
    let (keys, end) = scan(&cluster.node(1), &format!("prefix=a/&wait=300ms&since={}", point(&end)));
    assert!(keys.is_empty());
    let readers =
        [1, 2, 3].map(|node| Waiting::begin(&cluster.node(node), &format!("prefix=a/&since={}", point(&end)), ""));
    let last = Waiting::begin(&cluster.node(1), "prefix=c/&since=now", "");
    cluster.node(1).put("b/1", "");
    cluster.node(1).put("a/1", "");
    readers.into_iter().for_each(|reader| assert_eq!(reader.first_line().unwrap()["key"], "a/1"));
    assert!(cluster.stop());
    let end = last.first_line().unwrap();
    assert_eq!(end, json!({ "done": true, "count": 0, "point": point(&end) }));
}

#[test]
fn more_readers_can_wait_than_a_node_has_seats_for_busy_connections() {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    rustix::process::setrlimit(
        rustix::process::Resource::Nofile,
        rustix::process::Rlimit { current: files.maximum, ..files },
    )
    .unwrap();
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    let begin = |number| Waiting::begin(&node, &format!("prefix={}/&since=now", number % 50), "");
    let readers = Vec::from_iter((0..4500).map(begin));
    (0..50).for_each(|folder| _ = node.put(&format!("{folder}/k"), ""));
    for (number, reader) in readers.into_iter().enumerate() {
        assert_eq!(reader.first_line().unwrap()["key"], format!("{}/k", number % 50));
    }
}

#[test]
fn an_access_key_sees_only_its_prefix_s_changes_and_none_once_it_is_revoked() {
    let (cluster, admin) = Cluster::secured("");
    let run = |line: &str| cluster.pipe(b"value", &format!("{line} --json --token-file {admin}")).json();
    let key = run("key create app --prefix ada/");
    let bearer = format!("Bearer {}", key["token"].as_str().unwrap());
    let wider = format!("/v1/scan?since={}", point(&run("watch --once")));
    assert_eq!(cluster.node(2).send("GET", &wider, &[("Authorization", &bearer)], b"").status, 403);

    let wait = || Waiting::begin(&cluster.node(2), "prefix=ada/&since=now", &format!("Authorization: {bearer}\r\n"));
    let reader = wait();
    run("put zoe/1");
    run("put ada/1");
    assert_eq!(reader.first_line().unwrap()["key"], "ada/1");
    let reader = wait();
    run(&format!("key revoke {}", key["key"]["id"].as_str().unwrap()));
    run("put ada/2");
    assert_eq!(reader.first_line(), None);
}

#[test]
fn a_wait_ends_when_its_access_key_expires() {
    let (cluster, admin) = Cluster::secured("--nodes 1");
    let run = |line: &str| cluster.pipe(b"value", &format!("{line} --json --token-file {admin}")).json();
    let (node, bearer) =
        (cluster.node(1), format!("Bearer {}", run("key create --expires 15s")["token"].as_str().unwrap()));
    let reader = Waiting::begin(&node, "since=now", &format!("Authorization: {bearer}\r\n"));
    crate::harness::until("the key has expired", || {
        node.send("GET", "/v1/scan", &[("Authorization", &bearer)], b"").status == 401
    });
    run("put secret");
    assert_eq!(reader.first_line().unwrap()["count"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_client_waits_for_changes_and_gets_their_values_of_any_size() {
    let cluster = Cluster::start("");
    let client = Client::builder(&format!("http://127.0.0.1:{}", cluster.port)).build().unwrap();
    cluster.node(1).put("a/old", "old");
    let large: Vec<u8> = rand::random_iter().take(17 << 20).collect();
    let mut changes = client.scan("a/").values().since("now").wait(Duration::from_secs(300)).await.unwrap();
    client.put("a/large", large.clone()).await.unwrap();
    assert!(matches!(changes.next().await.unwrap(), Some(Change::Stored(_, Some(value))) if value == large));
    assert_eq!(changes.next().await.unwrap(), None);

    client.delete("a/old").await.unwrap();
    client.put("a/new", "new").await.unwrap();
    let mut changes = client.scan("a/").values().limit(1).since(changes.point().unwrap()).await.unwrap();
    assert!(matches!(changes.next().await.unwrap(), Some(Change::Stored(_, Some(value))) if value == "new"));
    assert_eq!(changes.next().await.unwrap(), None);
    let mut rest = client.resume(changes.cursor().unwrap()).values().changes().await.unwrap();
    assert_eq!(rest.next().await.unwrap(), Some(Change::Deleted("a/old".into())));
    assert!(rest.next().await.unwrap().is_none() && rest.point().is_some());
}

#[test]
fn watch_prints_each_change_across_the_loss_of_a_node_and_goes_on_from_a_point() {
    let cluster = Cluster::start("");
    cluster.node(1).put("a/1", "");
    let mut watch = Running(cluster.command("watch a/").stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(watch.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut next = || (lines.next().unwrap(), lines.next().unwrap().strip_prefix("point  ").unwrap().to_owned());
    let (line, first) = next();
    assert_eq!(line, "put    a/1");
    cluster.run("rm a/1").text();
    assert_eq!(next().0, "delete a/1");
    cluster.kill(1);
    cluster.pipe(b"value", &format!("put a/2 --endpoint http://127.0.0.1:{}", cluster.node(2).port)).text();
    assert_eq!(next().0, "put    a/2");

    let again = cluster
        .run(&format!("watch a/ --once --json --since {first} --endpoint http://127.0.0.1:{}", cluster.node(2).port));
    let lines = Vec::from_iter(again.text().lines().map(|line| line.parse::<Value>().unwrap()));
    assert_eq!(
        (&lines[0], &lines[1]["key"], &lines[2]["count"]),
        (&json!({ "key": "a/1", "deleted": true }), &json!("a/2"), &json!(2))
    );
}

#[test]
fn a_wait_that_outlasts_its_point_ends_with_a_later_one() {
    let cluster = Cluster::start("--nodes 1 --set changes.keep=4s");
    let node = cluster.node(1);
    // A busy node may be late with its second scan, or a busy test with its first.
    crate::harness::until("a wait ends with a point from after a delete", || {
        let (_, first) = scan(&node, "prefix=ada/");
        let waiting = Waiting::begin(&node, &format!("prefix=ada/&since={}", point(&first)), "");
        node.put("bob/notes", "text");
        cluster.run("rm bob/notes").text();
        thread::sleep(Duration::from_secs(2));
        waiting.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
        let end = waiting.first_line().unwrap();
        // It forgets the delete now, as time would soon.
        cluster.run("purge").text();
        node.get(&format!("/v1/scan?prefix=ada/&since={}", point(&end))).status == 200
    });
}
