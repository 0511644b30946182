//! `purge`, judged by searching every file of every node; and deleting a prefix.

use crate::{
    harness::{Cluster, until},
    http::{Node, kv},
    mirror::mirror,
};
use serde_json::json;
use std::{collections::BTreeSet, fs, io::Write, net::TcpStream, path::Path, thread};

const MARK_BYTES: usize = 16;

fn noise(size_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes];
    rand::fill(&mut bytes[..]);
    bytes
}

/// Whether any file in the folder has the bytes.
pub fn holds(folder: &Path, mark: &[u8]) -> bool {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).any(|path| match path.is_dir() {
        true => holds(&path, mark),
        // The node may have just removed it.
        false => fs::read(path).is_ok_and(|bytes| memchr::memmem::find(&bytes, mark).is_some()),
    })
}

/// The nodes that hold each mark.
fn holders(cluster: &Cluster, marks: &[(String, Vec<u8>)]) -> Vec<(String, BTreeSet<u16>)> {
    let nodes = |mark| (1..=3).filter(|node| holds(&cluster.path(&format!("data/n{node}")), mark)).collect();
    marks.iter().map(|(what, mark)| (what.clone(), nodes(mark))).collect()
}

/// What has entered n1's log, once every member has the draft.
fn saved_bytes(cluster: &Cluster) -> u64 {
    until("it is verified", || cluster.run("verify --prefix draft").ok);
    let page = cluster.node(1).get("/metrics");
    let line = page.text().lines().find(|line| !line.starts_with('#') && line.contains("saved_bytes_total"));
    line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn purge_leaves_no_dead_value_in_any_file_and_names_the_nodes_that_are_down() {
    let mut cluster = Cluster::start("");
    let (node, mut marks, mut live) = (&cluster.node(1), Vec::new(), Vec::new());
    // In the index; in blocks shared with values that stay; in blocks of their own; and in pieces.
    for (size_bytes, count) in [(200, 32), (1300, 32), (100_000, 4), (17 << 20, 1)] {
        let mark = noise(MARK_BYTES);
        let value = |number: usize| {
            let mut value = noise(size_bytes);
            if number.is_multiple_of(2) {
                value[100..][..MARK_BYTES].copy_from_slice(&mark);
            }
            (format!("{size_bytes}/{number}"), value)
        };
        let values = Vec::from_iter((0..count).map(value));
        thread::scope(|scope| values.iter().for_each(|(key, value)| _ = scope.spawn(move || node.put(key, value))));
        live.extend(values.into_iter().skip(1).step_by(2));
        marks.push((format!("{size_bytes}"), mark));
    }
    // Compression leaves a long stretch of noise as it is.
    let (secret, text) = (noise(140_000), Vec::from_iter(noise(900_000).iter().map(|byte| b'a' + byte % 16)));
    // A leader stores a value whole if its base has yet to reach every member, or is slow to be read.
    until("the second save is a delta", || {
        node.put("draft", [&secret, &text[..]].concat());
        let before = saved_bytes(&cluster);
        node.put("draft", &text);
        saved_bytes(&cluster) - before < 100_000
    });
    live.push(("draft".into(), text));
    marks.push(("base".into(), secret[100..][..MARK_BYTES].into()));

    // A restart moves the small values from the journal into the index's tables.
    assert!(cluster.stop());
    cluster.try_start("").unwrap();
    for (size_bytes, count) in [(200, 32), (1300, 32), (100_000, 4), (17 << 20, 1)] {
        for key in (0..count).step_by(2).map(|number| format!("{size_bytes}/{number}")) {
            match size_bytes {
                100_000 => _ = node.put(&key, "overwritten"),
                _ => assert_eq!(node.send("DELETE", &kv(&key), &[], b"").status, 204),
            }
        }
    }
    let read = |key: &str| {
        let answer = cluster.node(2).get(&kv(key));
        (answer.header("etag").to_owned(), answer.header("last-modified").to_owned(), answer.body)
    };
    let before = Vec::from_iter(live.iter().map(|(key, _)| read(key)));
    let found = holders(&cluster, &marks);
    assert!(found.iter().all(|(_, nodes)| nodes.len() >= 2), "{found:?}");

    let report = cluster.run("purge --accept-bounds --json").json();
    assert_eq!((&report["purged"], &report["rewritten"]), (&json!(["n1", "n2", "n3"]), &json!(1)));
    let found = holders(&cluster, &marks);
    assert!(found.iter().all(|(_, nodes)| nodes.is_empty()), "{found:?}");
    for ((key, value), before) in live.iter().zip(before) {
        assert!(before.2 == *value && read(key) == before, "{key} has changed");
    }
    cluster.run("verify").text();

    cluster.kill(3);
    cluster.run("purge --accept-bounds").fails_with("could not reach n3");
}

#[test]
fn purge_erases_the_names_of_deleted_keys_and_their_writes_still_take_effect_once() {
    let cluster = Cluster::start("");
    let names = ["one-by-one", "by-prefix"].map(|how| (how.to_owned(), format!("{how}/{:x}", rand::random::<u128>())));
    let put = |key: &str| cluster.node(1).send("PUT", &kv(key), &[("Idempotency-Key", "once")], b"value");
    let versions = names.each_ref().map(|(_, key)| put(key).header("etag").to_owned());
    cluster.run(&format!("rm {}", names[0].1)).text();
    cluster.run(&format!("rm -r {}", names[1].1)).text();
    let marks = names.each_ref().map(|(how, key)| (how.clone(), key.as_bytes()[key.len() - MARK_BYTES..].to_vec()));
    assert!(holders(&cluster, &marks).iter().all(|(_, nodes)| nodes.len() >= 2));

    cluster.run("purge --accept-bounds").text();
    let found = holders(&cluster, &marks);
    assert!(found.iter().all(|(_, nodes)| nodes.is_empty()), "{found:?}");
    assert_eq!(names.each_ref().map(|(_, key)| put(key).header("etag").to_owned()), versions);
    assert_eq!(cluster.run("ls").text(), "");
}

#[test]
fn purge_removes_the_range_bounds_that_only_deleted_keys_began_with() {
    let cluster = Cluster::start("--nodes 1 --set range.max_size=1MiB");
    let bounds = || {
        let routes = cluster.node(1).get("/v1/routes").json()["routes"].take();
        let starts = routes.as_array().unwrap().iter().map(|route| route["start"].as_str().unwrap().to_owned());
        Vec::from_iter(starts.filter(|start| !start.is_empty()))
    };
    ["ada", "zoe"].into_iter().for_each(|key| _ = cluster.node(1).put(key, noise(1 << 20)));
    until("it has split", || bounds() == ["z"]);
    assert_eq!(cluster.run("purge --json").json()["bounds_left"], json!([]));
    cluster.run("rm zoe").text();
    assert_eq!(cluster.run("purge --accept-bounds --json").json()["bounds_left"], json!(["z"]));
    // The other range is too large to take this one in by itself.
    cluster.run("purge").text();
    assert_eq!(bounds(), [""; 0]);
}

#[test]
fn the_purge_of_a_prefix_at_a_copy_removes_a_bound_that_a_moved_value_s_old_name_began_with() {
    let [source, target] = ["", "--set range.max_size=1MiB"].map(|more| Cluster::start(&format!("--nodes 1 {more}")));
    let has_bound = || target.node(1).get("/v1/routes").text().contains(r#""start":"z""#);
    ["ada", "zoe"].into_iter().for_each(|key| _ = source.node(1).put(key, noise(1 << 20)));
    mirror(&source, &target, "--once").text();
    until("it has split", has_bound);
    source.run("mv zoe trash/1").text();
    mirror(&source, &target, "--once").text();
    target.run("purge --prefix trash/").text();
    assert!(!has_bound());
}

#[test]
fn the_purge_of_a_prefix_leaves_its_name_in_no_file_though_ranges_began_there_and_an_upload_was_open() {
    let cluster = Cluster::start("--nodes 5 --set range.max_size=1MiB");
    let (node, account, mark) = (cluster.node(1), format!("{:x}", rand::random::<u128>()), noise(MARK_BYTES));
    let holders = |bytes: &[u8]| (1..=5).filter(|node| holds(&cluster.path(&format!("data/n{node}")), bytes)).count();
    let has_bound = || node.get("/v1/routes").text().contains(&account);
    assert_eq!(node.s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    for number in 0..24 {
        let doomed = [&mark[..], &noise([200, 1300, 500_000][number % 3])].concat();
        node.put(&format!("docs/m{account}/{number:02}"), doomed);
        ["ada", "zoe"].into_iter().for_each(|other| _ = node.put(&format!("docs/{other}/{number}"), noise(15_000)));
    }
    node.put(&format!("docs/m{account}/film"), [&mark[..], &noise(17 << 20)].concat());
    cluster.pipe(b"an edit", "put --append docs/ada/0").text();
    let uploads = [format!("m{account}/open"), "zoe/open".into()].map(|object| node.begin_upload("docs", &object));
    assert_eq!([uploads[0](&[&mark[..], &noise(5000)].concat()), uploads[1](b"part")], [200, 200]);
    until("a range begins within the account", has_bound);
    cluster.run(&format!("rm -r docs/m{account}")).text();
    assert!(holders(&mark) >= 3 && holders(account.as_bytes()) >= 3);

    let (before, report) =
        (cluster.run("ls --json").out, cluster.run(&format!("purge --prefix docs/m{account}/ --json")).json());
    assert_eq!((holders(&mark), holders(account.as_bytes()), &report["rewritten"]), (0, 0, &json!(0)));
    assert_eq!(uploads.map(|put_part| put_part(b"part")), [404, 200]);
    assert!(cluster.run("ls --json").out == before);
}

#[test]
fn the_purge_of_a_folder_erases_the_pieces_and_versions_of_the_key_with_its_name() {
    let cluster = Cluster::start("--nodes 1");
    let (node, name, mark) = (cluster.node(1), format!("{:x}", rand::random::<u128>()), noise(MARK_BYTES));
    cluster.run("rule set --all --history").text();
    node.put(&name, [&mark[..], &noise(17 << 20)].concat());
    node.put(&name, &mark);
    for version in cluster.run(&format!("versions {name} --json")).json()["versions"].as_array().unwrap().iter().rev() {
        cluster.run(&format!("rm {name} --version {}", version["version"].as_str().unwrap())).text();
    }
    cluster.run(&format!("purge --prefix {name}/")).text();
    assert_eq!([&mark[..], name.as_bytes()].map(|bytes| holds(&cluster.path("data/n1"), bytes)), [false; 2]);
}

#[test]
fn the_purge_of_a_folder_ends_the_uploads_of_the_key_with_its_name() {
    let cluster = Cluster::start("--nodes 1");
    let (node, name) = (cluster.node(1), format!("{:x}", rand::random::<u128>()));
    assert_eq!(node.s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    let put_part = node.begin_upload("docs", &name);
    assert_eq!(put_part(b"part"), 200);
    cluster.run(&format!("purge --prefix docs/{name}/")).text();
    assert!(!holds(&cluster.path("data/n1"), name.as_bytes()));
    assert_eq!(put_part(b"part"), 404);
}

#[test]
fn the_purge_of_a_prefix_fails_while_a_deleted_key_there_has_kept_versions() {
    let cluster = Cluster::start("--nodes 1");
    cluster.run("rule set users/ --for 30d").text();
    ["first", "second"].into_iter().for_each(|draft| _ = cluster.node(1).put("users/ada/plan", draft));
    assert!(cluster.run("purge --prefix users/ada/").text().contains("Left: 1 kept version."));
    cluster.run("rm -r users/ada").text();
    let said = String::from_utf8(cluster.run("purge --prefix users/ada/").out).unwrap();
    assert!(
        said.starts_with("INCOMPLETE") && said.contains("2 kept versions, and the names of 1 deleted key"),
        "{said}"
    );
    cluster.run("purge --prefix users/ada/ --accept-versions").text();
}

#[test]
fn following_its_advice_lets_a_purge_succeed_and_spares_the_neighbours() {
    let cluster = Cluster::start("--nodes 1");
    for prefix in ["--all", "ada/drafts/"] {
        cluster.run(&format!("rule set {prefix} --history")).text();
    }
    crate::backup_changes::put(&cluster, "ada ada/plan ada/drafts/plan adam adam", "1");
    cluster.run("rm -r ada").text();
    let said = String::from_utf8(cluster.run("purge --prefix ada/").out).unwrap();
    let follow = |line: &str| {
        assert!(said.contains(&format!("`oncekv {line}`")), "{said}");
        cluster.run(line).text().to_owned()
    };
    for row in follow("rule show ada/").lines().skip(1).filter(|row| row.starts_with("\"ada/")) {
        cluster.run(&format!("rule set {} --for 1s", row.split('"').nth(1).unwrap())).text();
    }
    follow("rule set ada/ --for 1s");
    assert!(follow("versions ada").lines().count() >= 2 && said.contains("`oncekv rm ada --version VERSION`"));
    [1, 0].into_iter().for_each(|place| crate::versions::destroy(&cluster, "ada", place));
    until("they have gone", || cluster.node(1).get("/v1/scan?prefix=ada/&versions=true").lines().len() == 1);
    cluster.run("purge --prefix ada/").text();
    assert_eq!(crate::versions::history(&cluster.node(1), ""), ["adam=1", "adam=1"]);
}

#[test]
fn a_purge_goes_by_the_room_that_the_disk_has_and_not_by_its_limit() {
    let mut cluster = Cluster::start("--nodes 1");
    cluster.run("rule set plan --history").text();
    let text = noise(100_000);
    let etags = [1, 2, 3].map(|number| cluster.node(1).put("plan", [&[number], &text[..]].concat()));
    let first = format!("{}?version={}", kv("plan"), etags[0].trim_matches('"'));
    assert_eq!(cluster.node(1).send("DELETE", &first, &[], b"").status, 204);
    cluster.stop();
    cluster.try_start("--set storage.capacity=1000TiB --set compression.deltas=false").unwrap();
    assert_eq!(cluster.run("purge --json").json()["rewritten"], 2);
}

#[test]
fn purge_erases_the_pieces_of_a_put_whose_node_was_killed() {
    let mut cluster = Cluster::start("");
    let value = noise(20 << 20);
    let marks = [("piece".to_owned(), value[100..][..MARK_BYTES].to_vec())];
    let mut socket = TcpStream::connect(("127.0.0.1", cluster.port)).unwrap();
    let head = format!("PUT {} HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-length: {}\r\n\r\n", kv("film"), value.len());
    socket.write_all(&[head.as_bytes(), &value[..19 << 20]].concat()).unwrap();
    until("its first piece is stored", || holders(&cluster, &marks)[0].1.len() == 3);
    cluster.kill(1);
    cluster.stop();
    cluster.try_start("").unwrap();

    cluster.node(2).put("film", &value);
    assert_eq!(cluster.node(2).send("DELETE", &kv("film"), &[], b"").status, 204);
    cluster.run("purge --accept-bounds").text();
    assert_eq!(holders(&cluster, &marks)[0].1, BTreeSet::new());
}

#[test]
fn a_prefix_goes_in_one_request_and_its_repeat_spares_later_puts() {
    let cluster = Cluster::start("");
    let delete = |node, query: &str, text| {
        cluster.node(node).send("POST", &format!("/v1/delete-prefix?{query}"), &[("Idempotency-Key", text)], b"")
    };
    ["a", "a/", "a/1", "a/\u{10ffff}", "a0", "b"].into_iter().for_each(|key| _ = cluster.node(1).put(key, "v"));
    for query in ["", "prefix=", "start=a", "prefix=a&all=true", "prefix=a&cursor=x", "prefix=a&limit=1"] {
        assert_eq!(delete(1, query, "bad").status, 400, "{query}");
    }
    for query in ["prefix=a&end=", "prefix=a&end", "prefix=a&start=", "all=true&end=", "all=true&prefix="] {
        assert_eq!(delete(1, query, "empty").status, 400, "{query}");
    }
    assert_eq!(delete(1, "prefix=a/", "first").json(), json!({ "deleted": 3, "done": true }));
    cluster.node(1).put("a/1", "later");
    assert_eq!(delete(2, "prefix=a/", "first").json(), json!({ "deleted": 3, "done": true }));
    assert_eq!(cluster.node(3).get(&kv("a/1")).text(), "later");
    assert_eq!(delete(3, "prefix=a&start=a/&end=a0", "second").json()["deleted"], 1);
    assert_eq!(cluster.run("rm --all").text(), "Deleted 3 keys\n");
}

#[test]
fn the_purge_of_a_folder_erases_the_large_drafts_that_a_value_had_before_it_was_moved_into_it() {
    let (cluster, draft) = (Cluster::start("--nodes 1"), noise(17 << 20));
    cluster.node(1).put("inbox/diagnosis", &draft);
    cluster.node(1).put("inbox/diagnosis", "short");
    for command in ["mv inbox/diagnosis ada/1", "rm -r ada", "purge --prefix ada/"] {
        cluster.run(command).text();
    }
    let marks = [b"diagnosis", &draft[100..][..MARK_BYTES]];
    assert_eq!(marks.map(|mark| holds(&cluster.path("data/n1"), mark)), [false; 2]);
}

/// The target gets the move as two puts.
#[test]
fn the_purge_of_a_copy_s_folder_erases_the_pieces_of_a_value_that_was_moved_into_it() {
    let ([source, target], value) = ([(); 2].map(|()| Cluster::start("--nodes 1")), noise(17 << 20));
    source.node(1).put("inbox/form", &value);
    mirror(&source, &target, "--once").text();
    source.run("mv inbox/form ada/form").text();
    ["inbox/form", "ada/form"].into_iter().for_each(|key| _ = source.node(1).put(key, "redacted"));
    mirror(&source, &target, "--once").text();
    target.run("purge --prefix ada/").text();
    assert!(!holds(&target.path("data/n1"), &value[100..][..MARK_BYTES]));
}
