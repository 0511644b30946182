//! Rules and expiry, through HTTP and the commands.

use crate::harness::{Cluster, until};
use serde_json::json;

#[test]
fn keys_expire_by_a_header_or_a_rule_and_others_stay() {
    let cluster = Cluster::start("");
    let node = cluster.node(1);
    node.put("tmp/earlier", "a");
    cluster.run("rule set tmp/ --expire 2s").text();
    cluster.run("rule set tmp/kept/").text();
    ["tmp/later", "tmp/kept/a"].into_iter().for_each(|key| _ = cluster.node(2).put(key, "a"));
    cluster.pipe(b"a", "put upload --expires 1h").text();
    cluster.pipe(b"b", "put upload --append").text();
    assert_eq!(node.send("POST", "/v1/batch", &[], b"{\"edit\":\"upload\",\"size\":9}\nend 0 1\nc\n").status, 200);
    assert_ne!(node.get("/v1/kv/upload").header("oncekv-expires"), "");
    cluster.run("mv upload moved").text();
    assert_eq!(node.get("/v1/kv/moved").header("oncekv-expires"), "");
    cluster.pipe(b"a", "put own --expires 2s").text();
    assert_eq!(
        node.send("PUT", "/v1/kv/tmp/far", &[("oncekv-expires", "2999-01-02T12:04:05+09:00")], b"a").status,
        200
    );
    let far = node.get("/v1/kv/tmp/far");
    assert_eq!(far.header("oncekv-expires"), "2999-01-02T03:04:05.000Z");
    // As a program does that keeps what it has read.
    node.send("PUT", "/v1/kv/copy", &[("oncekv-attributes", far.header("oncekv-attributes"))], b"a");
    assert_eq!(cluster.run("get copy --json").json()["attributes"].as_object().unwrap().len(), 1);

    until("two keys have expired", || cluster.run("ls").text() == "copy\nmoved\ntmp/earlier\ntmp/far\ntmp/kept/a\n");
    cluster.run("verify").text();
}

#[test]
fn a_rule_counts_from_a_put_whatever_date_that_gives_unless_it_restores() {
    let cluster = Cluster::start("--nodes 1");
    cluster.run("rule set tmp/ --expire 1s").text();
    let [past, future] = ["2020-01-01T00:00:00Z", "2999-01-01T00:00:00Z"].map(|date| ("oncekv-modified", date));
    for (name, headers) in
        [("restored", &[past, ("oncekv-restore", "true")][..]), ("past", &[past]), ("future", &[future])]
    {
        assert_eq!(cluster.node(1).send("PUT", &format!("/v1/kv/tmp/{name}"), headers, b"a").status, 200);
    }
    until("two keys have expired", || cluster.run("ls").text() == "tmp/restored\n");
    cluster.run("verify").text();
}

#[test]
fn a_restored_value_still_counts_from_the_put_that_gave_it_another_date() {
    let (cluster, other) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1"));
    cluster.run("rule set tmp/ --expire 1h").text();
    assert_eq!(
        cluster.node(1).send("PUT", "/v1/kv/tmp/a", &[("oncekv-modified", "2020-01-01T00:00:00Z")], b"a").status,
        200
    );
    cluster.command("backup").args(["", "all.tar"]).status().unwrap();
    other.run(&format!("restore {}", cluster.path("all.tar").display())).text();
    assert_eq!(other.run("ls").text(), "tmp/a\n");
    other.run("rule set tmp/ --expire 1s").text();
    until("it has expired", || other.run("ls").text().is_empty());
}

#[test]
fn rules_are_given_back_as_they_were_set_and_come_back_from_a_backup() {
    let (cluster, other) = (Cluster::start(""), Cluster::start("--nodes 1"));
    let rule = json!({ "history": { "every": "10m", "for": "30d" }, "expire": "90d" });
    for path in ["/v1/rules/docs/%C3%A4/", "/v1/rules/", "/v1/rules/gone"] {
        assert_eq!(cluster.node(1).send("PUT", path, &[], rule.to_string().as_bytes()).status, 200);
        assert_eq!(cluster.node(2).get(path).json(), rule);
    }
    cluster.run("rule remove gone").text();
    assert_eq!(cluster.node(3).get("/v1/rules/gone").status, 404);
    assert_eq!(cluster.run("rule show docs/ä/plan --json").json(), json!({ "rules": { "docs/ä/": rule } }));

    cluster.command("backup").args(["", "all.tar"]).status().unwrap();
    other.run(&format!("restore {}", cluster.path("all.tar").display())).text();
    assert_eq!(other.node(1).get("/v1/rules").json(), json!({ "rules": { "": rule, "docs/ä/": rule } }));
}

#[test]
fn a_mistyped_rule_or_expiry_is_refused() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    let bodies = [r#"{"expires":"1d"}"#, r#"{"expire":"0s"}"#, r#"{"expire":90}"#, r#"{"history":{"for":"30"}}"#, ""];
    for body in bodies {
        assert_eq!(node.send("PUT", "/v1/rules/a", &[], body.as_bytes()).status, 400, "{body}");
    }
    assert_eq!(node.send("PUT", &format!("/v1/rules/{}", "a".repeat(1025)), &[], b"{}").status, 400);
    for (method, time) in [("PUT", "60"), ("PUT", "500ms"), ("PUT", "999years"), ("DELETE", "1h")] {
        assert_eq!(node.send(method, "/v1/kv/a", &[("oncekv-expires", time)], b"").status, 400, "{method} {time}");
    }
    assert_eq!((node.get("/v1/rules").json(), cluster.run("ls").text()), (json!({ "rules": {} }), ""));
}
