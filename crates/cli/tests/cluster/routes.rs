//! Every route, with every role, and with every number at and past its limits.

mod copies;
mod extremes;
mod tokens;

use crate::{
    harness::{Cluster, Ran, until},
    http::{Answer, exchange},
};
use oncekv_http::ROUTES;
use serde_json::json;

const ROLES: [&str; 4] = ["read-only", "read-write", "owner", "admin"];

/// A node that asks for credentials.
struct Guarded {
    cluster: Cluster,
    admin_file: String,
    admin: String,
}

impl Guarded {
    fn start() -> Self {
        Self::start_with("")
    }

    fn start_with(more: &str) -> Self {
        let (cluster, admin_file) = Cluster::secured(&format!("--nodes 1 --set limits.idle=10m {more}"));
        Self { admin: cluster.read(&admin_file).trim().into(), cluster, admin_file }
    }

    fn key(&self, role: &str, prefix: &str) -> String {
        let made = self.send(&self.admin, "POST /v1/keys", &[], json!({ "role": role, "prefix": prefix }).to_string());
        made.json()["token"].as_str().unwrap().into()
    }

    fn send(&self, token: &str, line: &str, headers: &[(&str, &str)], body: impl AsRef<[u8]>) -> Answer {
        let ((method, path), bearer) = (line.split_once(' ').unwrap(), format!("Bearer {token}"));
        exchange(self.cluster.port, method, path, &[headers, &[("Authorization", &bearer)]].concat(), body.as_ref())
    }

    fn run(&self, line: &str) -> Ran {
        self.cluster.run(&format!("{line} --token-file {}", self.admin_file))
    }

    fn log(&self) -> String {
        self.cluster.read("data/n1.log")
    }
}

/// As the manual has it.
fn least_role(method: &str, path: &str) -> &'static str {
    match (method, path.trim_start_matches("/v1").split('/').nth(1).unwrap()) {
        _ if ["/v1/copy/read", "/v1/tokens"].contains(&path) => "read-only",
        (
            "GET" | "HEAD",
            "kv" | "scan" | "usage" | "routes" | "status" | "metrics" | "copy" | "registries" | "last-restore",
        ) => "read-only",
        (_, "kv" | "batch" | "delete" | "delete-prefix" | "registries" | "last-restore") => "read-write",
        (_, "copy") => "owner",
        _ => "admin",
    }
}

#[test]
fn every_route_takes_its_role_and_no_lesser_one() {
    let node = Guarded::start();
    let keys = ROLES.map(|role| node.key(role, ""));
    for route in ROUTES {
        let line = format!("{} {}{}", route.method, route.path, if route.path.ends_with('/') { "x" } else { "" });
        let least = ROLES.iter().position(|role| *role == least_role(route.method, route.path)).unwrap();
        let refused = Vec::from_iter(keys.iter().map(|key| node.send(key, &line, &[], "").status == 403));
        assert_eq!(refused, [0, 1, 2, 3].map(|role| role < least), "{line}");
        assert_eq!(node.send("wrong", &line, &[], "").status, 401, "{line}");
    }
}

#[test]
fn every_admin_request_is_audited_and_so_is_a_prefix_whose_parameter_is_encoded() {
    let node = Guarded::start();
    let requests = Vec::from_iter(ROUTES.iter().filter(|route| least_role(route.method, route.path) == "admin"));
    for route in &requests {
        node.send(&node.admin, &format!("{} {}", route.method, route.path), &[], "");
    }
    node.send(&node.admin, "POST /v1/delete-prefix?%70refix=ada/", &[], "");
    until("the last line is written", || node.log().contains("/v1/delete-prefix"));
    let log = node.log();
    for route in requests {
        let words = [format!("\"{}\"", route.method), format!("\"{}\"", route.path)];
        assert!(log.lines().any(|line| words.iter().all(|word| line.contains(word))), "{words:?}");
    }
    assert!(log.contains("refix=ada/"));
}

#[test]
fn a_refused_restore_of_registries_adds_no_access_keys() {
    let [source, target] = [(); 2].map(|()| Guarded::start());
    let rules = |name: &str| {
        serde_json::Map::from_iter((0..1100).map(|it| (format!("{name}{it:01000}"), json!({ "rule": {} }))))
    };
    let own = json!({ "registries": { "buckets": {}, "rules": rules("a") } });
    assert_eq!(target.send(&target.admin, "PUT /v1/registries", &[], own.to_string()).status, 200);
    let key = source.key("read-only", "");
    let mut registries = source.send(&key, "GET /v1/registries", &[], "").json();
    registries["rules"] = rules("b").into();
    let foreign = json!({ "registries": registries, "old_admin_key": source.admin });
    assert_eq!(target.send(&target.admin, "PUT /v1/registries", &[], foreign.to_string()).status, 400);
    assert_eq!(target.send(&key, "GET /v1/scan", &[], "").status, 401);
}
