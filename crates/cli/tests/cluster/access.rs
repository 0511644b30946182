//! Credentials, TLS, and web pages.

use crate::{harness::Cluster, http::kv};

#[test]
fn access_keys_limit_what_a_client_may_do() {
    let (cluster, admin) = Cluster::secured("");
    let create = |options| cluster.run(&format!("key create {options} --json --token-file {admin}")).json();
    let (writer, reader) = (create("app --role read-write --prefix ada/"), create("viewer"));
    let status = |key: &serde_json::Value, method, path: &str| {
        let bearer = format!("Bearer {}", key["token"].as_str().unwrap_or("wrong"));
        cluster.node(2).send(method, path, &[("Authorization", &bearer)], b"").status
    };

    assert_eq!([status(&writer, "PUT", &kv("ada/1")), status(&writer, "GET", "/v1/scan?prefix=ada/")], [200, 200]);
    assert_eq!([status(&reader, "GET", &kv("ada/1")), status(&reader, "GET", "/v1/status")], [200, 200]);
    let forbidden = [
        ("PUT", "/v1/kv/ada"),
        ("GET", "/v1/scan"),
        ("GET", "/v1/keys"),
        ("PUT", "/v1/drains/n1"),
        ("POST", "/v1/repair/pause"),
        ("POST", "/v1/repair/resume"),
        ("POST", "/v1/maintenance"),
        ("POST", "/v1/maintenance/pieces"),
        ("POST", "/v1/maintenance/audit"),
        ("POST", "/v1/maintenance/stray"),
        ("POST", "/v1/delete-prefix?prefix=ada"),
        ("POST", "/v1/delete-prefix?all=true"),
    ];
    for (method, path) in forbidden {
        assert_eq!(status(&writer, method, path), 403, "{method} {path}");
    }
    assert_eq!(status(&reader, "DELETE", &kv("ada/1")), 403);
    assert_eq!([&reader, &writer].map(|key| status(key, "POST", "/v1/delete-prefix?prefix=ada/2")), [403, 200]);
    let bearer = format!("Bearer {}", writer["token"].as_str().unwrap());
    let outside =
        cluster.node(1).send("POST", "/v1/delete", &[("Authorization", &bearer)], br#"{"keys":["ada/1","zoe"]}"#);
    assert_eq!([outside.status, status(&reader, "GET", &kv("ada/1"))], [403, 200]);
    for path in ["/v1/kv/ada/1", "/v1/scan", "/v1/status", "/v1/routes", "/metrics"] {
        assert_eq!([cluster.node(3).get(path).status, status(&serde_json::Value::Null, "GET", path)], [401, 401]);
    }
    assert_eq!([cluster.node(3).get("/readyz").status, cluster.node(3).get("/").status], [200, 200]);

    let (id, secret) = (writer["key"]["id"].as_str().unwrap(), writer["secret"].as_str().unwrap());
    let listed = cluster.run(&format!("key list --token-file {admin}"));
    assert!(listed.text().contains(id) && !listed.text().contains(secret));
    cluster.run(&format!("key revoke {id} --token-file {admin}")).text();
    assert_eq!(status(&writer, "GET", &kv("ada/1")), 401);
    assert!((1..=3).all(|node| !cluster.read(&format!("data/n{node}.log")).contains(secret)));
}

#[test]
fn a_secured_cluster_needs_its_authority_and_a_token() {
    let mut cluster = Cluster::start("--secure");
    cluster.scheme = "https";
    let trusted = "--ca data/secrets/ca.crt --token-file data/secrets/admin.key";
    cluster.pipe(b"private", &format!("put k {trusted}")).text();
    assert_eq!(cluster.run(&format!("get k {trusted}")).text(), "private");
    cluster.run("get k --ca data/secrets/ca.crt").fails_with("credentials are required");
    cluster.run("secrets other 127.0.0.1").text();
    cluster.run("get k --ca other/ca.crt --token-file data/secrets/admin.key").fails_with("certificate");
}

#[test]
fn web_pages_are_kept_away_from_an_open_cluster() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    node.send("PUT", &kv("page"), &[("Content-Type", "text/html")], b"<script></script>");
    assert_eq!(node.get(&kv("page")).header("content-security-policy"), "sandbox");
    for header in [("Origin", "http://example.com"), ("Sec-Fetch-Site", "cross-site"), ("Host", "rebound.example.com")]
    {
        for method in ["GET", "DELETE"] {
            assert_eq!(node.send(method, &kv("page"), &[header], b"").status, 403, "{header:?}");
        }
    }
}

#[test]
fn a_token_in_the_place_of_its_file_is_not_printed() {
    let cluster = Cluster::unstarted();
    cluster.run("secrets . localhost").text();
    let token = cluster.read("admin.key").trim().to_owned();
    for (name, text) in [
        ("quoted", format!("auth.admin_key = {token:?}")),
        ("bare", format!("auth.admin_key = {token}")),
        ("section", format!("auth = {token:?}")),
    ] {
        cluster.write(
            name,
            format!("name = \"n1\"\ncluster = \"c\"\ndir = \"data\"\nfounders = [\"127.0.0.1:9400\"]\n{text}\n"),
        );
    }
    let serves = ["quoted", "bare", "section", "admin.key"].map(|name| format!("serve --config {name}"));
    let to = format!("http://127.0.0.1:{}", cluster.port);
    for line in serves
        .into_iter()
        .chain([format!("ls --token-file {token}"), format!("mirror '' --to {to} --to-token-file {token}")])
    {
        let ran = cluster.run(&line);
        assert!(!ran.ok && !ran.err.contains(token.split_once('.').unwrap().1), "{line}: {}", ran.err);
    }
}

#[test]
fn only_a_listed_origin_gets_cors_headers() {
    let (listed, other) = ("https://app.example", "https://app.example.net");
    let cluster = Cluster::start(&format!("--nodes 1 --set http.cors_origins=[{listed:?}]"));
    for (method, status) in [("OPTIONS", 204), ("GET", 404)] {
        for (origin, expected) in [(listed, (status, listed)), (other, (403, ""))] {
            let headers =
                [("Origin", origin), ("Sec-Fetch-Site", "cross-site"), ("Access-Control-Request-Method", "PUT")];
            let answer = crate::http::exchange(cluster.port, method, &kv("k"), &headers, b"");
            assert_eq!((answer.status, answer.header("access-control-allow-origin")), expected);
            assert_eq!(answer.header("vary"), "Origin");
        }
    }
    assert_eq!(cluster.node(1).send("POST", "/v1/tokens", &[], br#"{"prefixes":[""],"actions":["read"]}"#).status, 400);
    for origin in ["*", "null", "https://app.example/", "https://app.example:443", "https://*.example"] {
        cluster.run(&format!("dev --dir other --set http.cors_origins=[{origin:?}]")).fails_with("an origin is like");
    }
}
