//! A cluster in format 4 stores nothing of a later one, whichever request brings it, and whatever release answers.

use crate::{
    format::{objects::require_credentials, start_on_sample},
    harness::Cluster,
    http::kv,
    relay::{Relay, Verdict},
};

fn in_format_4() -> Cluster {
    start_on_sample(include_bytes!("../formats/4.tar.gz"))
}

#[test]
fn a_restored_expiry_is_refused_until_the_upgrade_is_finished() {
    let cluster = in_format_4();
    let headers = [("Oncekv-Restore", "true"), ("Oncekv-Attributes", "oncekv-expires-unix-ms=4000000000000")];
    let put = || cluster.node(1).send("PUT", &kv("link"), &headers, b"").status;
    assert_eq!(put(), 409);
    cluster.run("finish-upgrade").text();
    assert_eq!(put(), 200);
}

#[test]
fn an_expiry_is_not_sent_to_a_node_that_may_ignore_it() {
    let cluster = in_format_4();
    let relay = Relay::to(cluster.port);
    let reached = serde_json::json!({ "error": "bad_header", "message": "the put has reached a node" });
    relay.set(move |line| if line.starts_with("PUT") { Verdict::Answer(400, reached.clone()) } else { Verdict::Pass });
    cluster.pipe(b"to share", &format!("put link --expires 1h --endpoint {}", relay.url)).fails_with("finish-upgrade");
    cluster.run("finish-upgrade").text();
    cluster.pipe(b"to share", "put link --expires 1h").text();
}

#[test]
fn restored_access_keys_of_a_later_format_are_refused_until_the_upgrade_is_finished() {
    let mut target = in_format_4();
    require_credentials(&mut target);
    let admin = format!("--token-file {}", target.path("admin.key").display());
    let restore = || target.run(&format!("restore all.tar --access-keys add {admin}"));
    for options in ["--expires 1h", "--role owner", "--bulk"] {
        let source = Cluster::start(&format!("--nodes 1 --set auth.admin_key={}", target.path("admin.key").display()));
        source.run(&format!("key create newcomer {options} {admin}")).text();
        source.run(&format!("backup '' {} --overwrite {admin}", target.path("all.tar").display())).text();
        restore().fails_with("finish-upgrade");
    }
    let has_it = || target.run(&format!("key list {admin}")).text().contains("newcomer");
    assert!(!has_it());
    target.run(&format!("finish-upgrade {admin}")).text();
    restore().text();
    assert!(has_it());
}
