//! Batches, through HTTP, the Rust client and `mv`.

use crate::{
    harness::Cluster,
    http::{Answer, Node, kv},
};
use oncekv_client::{Client, Error, Operation};
use serde_json::json;

fn batch(node: Node, headers: &[(&str, &str)], lines: &[&str]) -> Answer {
    node.send("POST", "/v1/batch", headers, format!("{}\n", lines.join("\n")).as_bytes())
}

fn keys(node: Node) -> Vec<String> {
    node.get("/v1/scan").lines().iter().filter_map(|line| Some(line["key"].as_str()?.to_owned())).collect()
}

fn noise(size_bytes: usize) -> Vec<u8> {
    (0..size_bytes as u64 / 8)
        .flat_map(|word| oncekv_types::checksum(&word.pow(2).to_le_bytes()).to_le_bytes())
        .collect()
}

/// Keys before `m` and those after it lie in different ranges.
fn cluster_of_several_ranges() -> Cluster {
    let cluster = Cluster::start("--set range.max_size=1MiB");
    (0..8).for_each(|number| _ = cluster.node(1).put(&format!("m{number}"), noise(600_000)));
    let routes = || cluster.node(1).get("/v1/routes?prefix=m").json()["routes"].as_array().map_or(0, Vec::len);
    crate::harness::until("the keys are split", || routes() > 2);
    cluster
}

#[test]
fn a_batch_of_every_kind_of_operation_applies_whole_or_not_at_all_and_only_once() {
    let cluster = cluster_of_several_ranges();
    let [one, two, three] = [1, 2, 3].map(|node| cluster.node(node));
    let [edited, _, checked, ..] =
        ["a/edited", "a/deleted", "z/checked", "a/copied", "z/moved"].map(|key| one.put(key, key));
    let edit = json!({"edit": "a/edited", "size": 7, "if_match": edited}).to_string();
    let send = |node, checked: &str, once| {
        let check = json!({"check": "z/checked", "if_match": checked}).to_string();
        let put = r#"{"put":"z/put","size":3,"attributes":{"content-type":"text/plain"},"if_none_match":"*"}"#;
        let (copy, rename) = (r#"{"copy":"a/copied","to":"z/copy"}"#, r#"{"move":"z/moved","to":"a/there"}"#);
        let lines = [put, "a\nb", &edit, "0 1 1\nA", r#"{"delete":"a/deleted"}"#, &check, copy, rename];
        batch(node, &[("idempotency-key", once)], &lines)
    };

    let before = one.get("/v1/scan").lines();
    let refused = send(two, "another", "first");
    assert_eq!((refused.status, &refused.json()["key"]), (412, &json!("z/checked")));
    assert_eq!(refused.header("etag"), one.get(&kv("z/checked")).header("etag"));
    let absent = batch(one, &[], &[r#"{"delete":"a/deleted"}"#, r#"{"move":"z/absent","to":"a/new"}"#]);
    assert_eq!((absent.status, &absent.json()["key"]), (412, &json!("z/absent")));
    assert_eq!(three.get("/v1/scan").lines().split_last().unwrap().1, before.split_last().unwrap().1);

    let applied = send(two, &checked, "second");
    assert_eq!(applied.status, 200, "{}", applied.text());
    let versions = &applied.json()["versions"];
    for (index, key, value) in
        [(0, "z/put", "a\nb"), (1, "a/edited", "A/edited"), (4, "z/copy", "a/copied"), (5, "a/there", "z/moved")]
    {
        let found = three.get(&kv(key));
        assert_eq!((found.text(), found.header("etag")), (value, &*versions[index].to_string()));
    }
    assert!(versions[2].is_null() && versions[3].is_null());
    assert_eq!(three.get(&kv("z/put")).header("content-type"), "text/plain");
    assert_eq!(["a/deleted", "z/moved", "a/copied"].map(|key| one.get(&kv(key)).status), [404, 404, 200]);

    one.put("a/deleted", "again");
    assert_eq!(send(three, &checked, "second").json(), applied.json());
    assert_eq!([send(one, "another", "second").status, one.get(&kv("a/deleted")).status], [422, 200]);
    cluster.run("verify").text();
}

#[test]
fn a_malformed_batch_is_refused_and_changes_nothing() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    node.put("kept", "value");
    let many = Vec::from_iter((0..1000).map(|number| json!({"delete": number.to_string()}).to_string())).join("\n");
    for (line, status) in [
        ("delete", 400),
        ("{}", 400),
        (r#"{"delete":"kept"}"#, 400),
        (r#"{"copy":"kept","to":"b"}"#, 400),
        (r#"{"delete":""}"#, 400),
        (r#"{"delete":"a","check":"b"}"#, 400),
        (r#"{"delete":"a","if-match":"*"}"#, 400),
        (r#"{"delete":"a","if_match":null}"#, 400),
        (r#"{"delete":"a","if_none_match":"v1.1"}"#, 400),
        (r#"{"delete":"a","from_match":"v1.1"}"#, 400),
        (r#"{"move":"a"}"#, 400),
        (r#"{"put":"a"}"#, 400),
        ("{\"put\":\"a\",\"size\":2}\nabc", 400),
        ("{\"put\":\"a\",\"size\":4}\nabc", 400),
        ("{\"put\":\"a\",\"size\":0,\"attributes\":{\"oncekv-pieces\":\"1-1-1\"}}\n", 400),
        ("{\"edit\":\"a\",\"size\":3}\nabc", 400),
        ("{\"edit\":\"a\",\"size\":7}\n0 1 1\nA", 428),
        ("{\"edit\":\"a\",\"size\":9}\nend 0 1\nA", 404),
        (r#"{"put":"a","size":99999999999}"#, 413),
        (&many, 413),
    ] {
        assert_eq!(batch(node, &[], &[r#"{"delete":"kept"}"#, line]).status, status, "{line:.80}");
    }
    assert_eq!(
        [batch(node, &[], &[]).status, batch(node, &[("if-match", "*")], &[r#"{"delete":"kept"}"#]).status],
        [400; 2]
    );
    assert_eq!(node.raw("POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: 67108865\r\n\r\n"), 413);
    assert_eq!(batch(node, &[], &[&many]).status, 200);
    assert_eq!(keys(node), ["kept"]);

    let as_saved_on_windows = "\u{feff}{\"put\":\"a\",\"size\":1}\r\n \r\n\r\n{\"delete\":\"kept\"}";
    assert_eq!(node.send("POST", "/v1/batch", &[], as_saved_on_windows.as_bytes()).status, 200);
    assert_eq!((keys(node), node.get(&kv("a")).text()), (vec!["a".into()], " "));
}

#[test]
fn a_batch_reaches_no_key_outside_its_access_keys_prefix() {
    let (cluster, admin) = Cluster::secured("--nodes 1");
    let create = |options| cluster.run(&format!("key create {options} --json --token-file {admin}")).json();
    let (all, ada, reader) =
        (create("all --role read-write"), create("app --role read-write --prefix ada/"), create("viewer"));
    let status = |key: &serde_json::Value, line| {
        batch(cluster.node(1), &[("Authorization", &format!("Bearer {}", key["token"].as_str().unwrap()))], &[line])
            .status
    };
    assert_eq!(status(&all, "{\"put\":\"zoe\",\"size\":0}\n\n{\"put\":\"ada/1\",\"size\":0}\n"), 200);
    for line in
        [r#"{"copy":"zoe","to":"ada/2"}"#, r#"{"move":"ada/1","to":"zoe"}"#, r#"{"check":"zoe","if_match":"*"}"#]
    {
        assert_eq!(status(&ada, line), 403, "{line}");
    }
    assert_eq!([&reader, &ada].map(|key| status(key, r#"{"move":"ada/1","to":"ada/2"}"#)), [403, 200]);
}

#[test]
fn large_values_are_put_copied_moved_and_edited_in_batches_and_outlast_a_purge() {
    let cluster = Cluster::start("");
    let (node, large) = (cluster.node(1), noise(17 << 20));
    let put = |key| [format!("{}\n", json!({"put": key, "size": large.len()})).as_bytes(), &large, b"\n"].concat();
    assert_eq!(node.send("POST", "/v1/batch", &[], &[put("first"), put("second")].concat()).status, 200);
    let in_parts = [&5u64.to_be_bytes()[..], &6u64.to_be_bytes(), b"hello there"].concat();
    assert_eq!(node.send("PUT", &kv("parts"), &[("oncekv-restore", "parts=2")], &in_parts).status, 200);

    let append = |key| format!("{}\nend 0 1\n!", json!({"edit": key, "size": 9}));
    assert_eq!(batch(node, &[], &[&append("first")]).status, 413);
    let lines = [r#"{"copy":"first","to":"copy"}"#, r#"{"move":"second","to":"moved"}"#, &append("parts")];
    let [applied, repeated] = [2, 3].map(|node| batch(cluster.node(node), &[("idempotency-key", "once")], &lines));
    assert_eq!((applied.status, applied.json()), (200, repeated.json()));
    cluster.run("rm first").text();
    cluster.run("purge --accept-bounds").text();
    assert_eq!(
        (keys(node), node.get(&kv("parts")).text()),
        (["copy", "moved", "parts"].map(String::from).into(), "hello there!")
    );
    assert!(["copy", "moved"].iter().all(|key| cluster.node(2).get(&kv(key)).body == large));
    cluster.run("verify").text();
}

#[test]
fn no_save_is_lost_while_its_document_is_renamed_between_ranges() {
    const NAMES: [&str; 2] = ["a/plan", "z/plan"];
    let cluster = cluster_of_several_ranges();
    cluster.node(1).put(NAMES[0], "");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::builder(&format!("http://127.0.0.1:{}", cluster.node(1).port)).build().unwrap();
        let rename = async {
            for turn in 0..40 {
                client.batch([Operation::rename(NAMES[turn % 2], NAMES[1 - turn % 2]).if_absent()]).await.unwrap();
            }
        };
        let save = async {
            let (mut saved, mut names) = (0, NAMES.iter().cycle());
            while saved < 40 {
                match client.append(names.next().unwrap(), &[saved]).await {
                    Ok(_) => saved += 1,
                    Err(Error::Refused { status: 404, .. }) => {}
                    Err(error) => panic!("{error}"),
                }
            }
        };
        tokio::join!(rename, save);
        assert_eq!(client.get(NAMES[0]).await.unwrap().unwrap().value, Vec::from_iter(0..40));
        let refusal = client.batch([Operation::rename(NAMES[1], "b")]).await;
        assert!(matches!(&refusal, Err(Error::BatchFailed { key, current: None }) if key == NAMES[1]), "{refusal:?}");
    });
}

#[test]
fn mv_renames_a_key_and_replaces_none_unless_forced() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    ["a/plan", "b", "d/d/x", "d/x"].iter().for_each(|key| _ = node.put(key, key));
    cluster.run("mv a/plan b").fails_with("--force");
    cluster.run("mv a/plan c --if-version v1.1").fails_with("another version");
    cluster.run("mv a c").fails_with("`mv -r`");
    cluster.run("mv -r d d/e").fails_with("into itself");
    node.put("d/d/d/x", "deepest");
    cluster.run("mv -r --force d/d d").fails_with("move it first");
    cluster.run("mv a/plan c/").text();
    cluster.run("mv --force c/plan b").text();
    assert_eq!(
        (keys(node), node.get(&kv("b")).text()),
        (["b", "d/d/d/x", "d/d/x", "d/x"].map(String::from).into(), "a/plan")
    );
}

#[test]
fn mv_moves_a_folder_of_more_keys_than_one_batch_takes() {
    let cluster = cluster_of_several_ranges();
    let node = cluster.node(1);
    let names = |folder: &str| {
        Vec::from_iter([folder.into()].into_iter().chain((0..2000).map(|it| format!("{folder}/{it:04}"))))
    };
    let puts = Vec::from_iter(
        names("a").iter().map(|key: &String| format!("{}\n{key}", json!({"put": key, "size": key.len()}))),
    );
    puts.chunks(1000).for_each(|puts| assert_eq!(batch(node, &[], &[&puts.join("\n")]).status, 200));
    node.put("ab", "beside it");
    assert_eq!(cluster.run("mv -r a b --json").json(), json!({"moved": 2001}));
    assert_eq!(cluster.run("mv -r b z").text(), "Moved 2,001 keys\n");
    let others = keys(node).into_iter().filter(|key| !key.starts_with('m'));
    assert_eq!(Vec::from_iter(others), [vec!["ab".into()], names("z")].concat());
    assert_eq!(cluster.node(2).get(&kv("z/1999")).text(), "a/1999");
}

#[test]
fn a_batch_that_is_built_anew_under_its_idempotency_key_changes_no_key_twice() {
    let cluster = Cluster::start("--nodes 1");
    let (node, once) = (cluster.node(1), [("Idempotency-Key", "payment")]);
    node.put("ledger", "");
    let pay = |record: &str| {
        let record = json!({ "put": record, "size": 1 }).to_string();
        batch(node, &once, &[r#"{"edit":"ledger","size":9}"#, "end 0 1\n5", &record, "5"]).status
    };
    assert_eq!(["receipt/1", "receipt/2", "bill/1", "receipt/1"].map(pay), [200, 422, 422, 200]);
    let alone = node.send("PATCH", &kv("ledger"), &[once[0], ("Content-Type", oncekv_api::EDITS)], b"end 0 1\n5");
    assert_eq!((alone.status, node.get(&kv("ledger")).text()), (422, "5"));
}
