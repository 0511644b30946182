//! The audit log, and what is known of each access key's use.

use crate::{
    harness::{Cluster, until},
    http::kv,
};
use serde_json::{Value, json};

struct Secured {
    cluster: Cluster,
    admin: String,
}

impl Secured {
    fn start(options: &str) -> Self {
        let (cluster, admin) = Cluster::secured(options);
        Self { cluster, admin }
    }

    fn admin(&self, line: &str) -> Value {
        self.cluster.run(&format!("{line} --json --token-file {}", self.admin)).json()
    }

    /// Its id and its secret.
    fn create(&self, options: &str) -> (String, String) {
        let created = self.admin(&format!("key create {options}"));
        created["token"].as_str().unwrap().split_once('.').map(|(id, secret)| (id.into(), secret.into())).unwrap()
    }

    fn status(&self, (id, secret): (&str, &str), method: &str, path: &str, body: &str) -> u16 {
        self.cluster
            .node(1)
            .send(method, path, &[("Authorization", &format!("Bearer {id}.{secret}"))], body.as_bytes())
            .status
    }

    /// Once one has this target.
    fn lines_up_to(&self, target: &str) -> Vec<Value> {
        let lines = || Vec::from_iter(self.cluster.read("data/n1.log").lines().flat_map(serde_json::from_str::<Value>));
        until("the last line is logged", || lines().iter().any(|line| line["target"] == target));
        lines()
    }
}

#[test]
fn by_default_it_names_who_administered_was_refused_or_deleted_many_keys_and_no_secret() {
    let node = Secured::start("--nodes 1");
    let (id, secret) = node.create("app --role read-write --prefix docs/");
    let (key, admin) = ((&*id, &*secret), node.cluster.read(&node.admin));
    let s3 = |key, method, path| node.cluster.node(1).s3(key, method, path, &[], b"").status;
    assert_eq!(
        [s3(key, "PUT", "/docs"), s3(key, "PUT", "/docs/a"), s3((&id, "wrong"), "GET", "/docs/a")],
        [200, 200, 403]
    );
    for (key, method, path, body, status) in [
        (key, "PUT", "/v1/kv/docs/b", "", 200),
        (key, "GET", "/v1/kv/docs/b", "", 200),
        (key, "GET", "/v1/kv/other", "", 403),
        ((&*secret, &*id), "GET", "/v1/kv/docs/b", "", 401),
        (key, "POST", "/v1/batch", r#"{"delete":"docs/c"}"#, 200),
        (
            key,
            "POST",
            "/v1/batch",
            &(0..10).map(|it| format!("{{\"delete\":\"docs/{it}\"}}\n")).collect::<String>(),
            200,
        ),
        (key, "POST", "/v1/delete", r#"{"keys":["docs/c"]}"#, 204),
        (key, "POST", "/v1/delete-prefix?prefix=docs/", "", 200),
    ] {
        assert_eq!(node.status(key, method, path, body), status, "{path}");
    }
    let lines = node.lines_up_to("/v1/delete-prefix?prefix=docs/");
    let brief = |it: &Value| json!([it["audit"], it["access_key"], it["target"], it["status"], it["remark"]]);
    let expected = json!([
        [1, admin.split('.').next(), "/v1/keys", 200, format!("created {id}")],
        [2, id, "/docs/", 200, null],
        [3, id, "/docs/a", 403, null],
        [4, id, "/v1/kv/other", 403, null],
        [5, id, "/v1/kv/docs/b", 401, null],
        [6, id, "/v1/batch", 200, "deletes 10, from \"docs/0\""],
        [7, id, "/v1/delete", 204, "deletes 1, from \"docs/c\""],
        [8, id, "/v1/delete-prefix?prefix=docs/", 200, "deleted 2"],
    ]);
    assert_eq!(Value::from_iter(lines.iter().map(brief)), expected);
    assert!(lines.iter().all(|line| line["address"] == "127.0.0.1" && line["node"] == "n1"));
    assert_eq!(node.status(key, "DELETE", &format!("/v1/keys/{id}.{secret}"), ""), 403);
    node.lines_up_to("/v1/keys/");
    let log = node.cluster.read("data/n1.log");
    assert!(!log.contains(&secret) && !log.contains("Signature"));
}

#[test]
fn a_flood_of_refusals_is_cut_short_and_hides_no_write() {
    let node = Secured::start("--nodes 1 --set log.audit=writes");
    let (id, secret) = node.create("app --role read-write");
    let began = std::time::Instant::now();
    (0..500).for_each(|number| assert_eq!(node.cluster.node(1).get(&kv(&number.to_string())).status, 401));
    let windows = began.elapsed().as_secs() as usize / 10 + 2;
    assert_eq!(node.status((&id, &secret), "PUT", &kv("a"), ""), 200);
    let refusals = node.lines_up_to("/v1/kv/a").iter().filter(|line| line["status"] == 401).count();
    assert!((100..=100 * windows).contains(&refusals), "{refusals}");
}

#[test]
fn a_key_expires_and_shows_its_last_use_and_its_requests() {
    let node = Secured::start("--nodes 1");
    let [used, unused, brief] = ["--expires 1h", "unused", "--expires 1s"].map(|options| node.create(options));
    assert_eq!(node.status((&used.0, &used.1), "GET", &kv("a"), ""), 404);
    until("the key has expired", || node.status((&brief.0, &brief.1), "GET", &kv("a"), "") == 401);
    assert_eq!(node.cluster.node(1).s3((&brief.0, &brief.1), "GET", "/", &[], b"").status, 403);
    let listed =
        |id: &str| node.admin("key list")["keys"].as_array().unwrap().iter().find(|it| it["id"] == id).unwrap().clone();
    until("the use is stored", || {
        listed(&used.0)["last_used_unix_ms"].as_u64() >= listed(&used.0)["created_unix_ms"].as_u64()
    });
    assert!(listed(&unused.0)["last_used_unix_ms"].is_null() && listed(&used.0)["expires_unix_ms"].is_u64());
    let bearer = format!("Bearer {}.{}", used.0, used.1);
    let metrics = node.cluster.node(1).send("GET", "/metrics", &[("Authorization", &bearer)], b"");
    assert!(
        metrics
            .text()
            .contains(&format!("oncekv_access_key_requests_total{{access_key=\"{}\",outcome=\"answered\"}} 1", used.0))
    );
}

#[test]
fn the_dashboard_plots_only_metrics_that_a_node_gives() {
    let node = Secured::start("--nodes 1");
    let bearer = format!("Bearer {}", node.cluster.read(&node.admin).trim());
    let send = |(method, path, body)| {
        node.cluster.node(1).send(method, path, &[("Authorization", &bearer)], body).text().to_owned()
    };
    let pages = [("PUT", "/v1/kv/a", &b"value"[..]), ("GET", "/metrics", b""), ("GET", "/metrics/cluster", b"")]
        .map(send)
        .concat();
    let dashboard: Value = serde_json::from_str(include_str!("../../../../docs/grafana.json")).unwrap();
    let text = dashboard["panels"].to_string();
    let names = Vec::from_iter(
        text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_')
            .filter(|word| word.starts_with("oncekv_") || word.starts_with("process_")),
    );
    assert!(names.len() > 20);
    for name in names {
        assert!(pages.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name} is missing");
    }
}
