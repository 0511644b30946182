//! Short-lived tokens, on every route.

use super::Guarded;
use crate::{harness::until, http::Answer};
use oncekv_http::ROUTES;
use serde_json::{Value, json};

impl Guarded {
    fn ask_for_token(&self, key: &str, asked: Value) -> Answer {
        let bearer = format!("Bearer {key}");
        self.cluster.node(1).send("POST", "/v1/tokens", &[("Authorization", &bearer)], asked.to_string().as_bytes())
    }

    fn token(&self, key: &str, prefixes: &[&str], actions: &[&str]) -> String {
        let made = self.ask_for_token(key, json!({ "prefixes": prefixes, "actions": actions }));
        made.json()["token"].as_str().unwrap_or_else(|| panic!("{}", made.text())).into()
    }
}

#[test]
fn a_token_takes_only_the_routes_for_keys_and_values_even_from_an_admin() {
    let node = Guarded::start();
    let token = node.token(&node.admin, &[""], &["read", "write"]);
    let taken = ["/v1/kv/", "/v1/batch", "/v1/delete", "/v1/delete-prefix", "/v1/scan", "/v1/usage", "/v1/routes"];
    for route in ROUTES {
        let line = format!("{} {}{}", route.method, route.path, if route.path.ends_with('/') { "x" } else { "" });
        assert_eq!(node.send(&token, &line, &[], "").status != 403, taken.contains(&route.path), "{line}");
    }
    assert_eq!(node.send(&token, "DELETE /v1/kv/x?version=null", &[], "").status, 403);
}

#[test]
fn a_token_stays_within_its_prefixes_and_actions() {
    let node = Guarded::start();
    let key = node.key("read-write", "u/");
    let [both, reader, writer] =
        [&["read", "write"][..], &["read"], &["write"]].map(|it| node.token(&key, &["u/team/", "u/ada/"], it));
    for name in ["u/ada/a", "u/bob/a", "u/team/a", "u/team/b"] {
        assert_eq!(node.send(&key, &format!("PUT /v1/kv/{name}"), &[], "text").status, 200);
    }
    let cases = [
        ("GET /v1/kv/u/ada/a", "", [200, 200, 403]),
        ("GET /v1/kv/u/bob/a", "", [403; 3]),
        ("PUT /v1/kv/u/team/c", "text", [200, 403, 200]),
        ("PUT /v1/kv/u/bob/a", "text", [403; 3]),
        ("PATCH /v1/kv/u/ada/a", "end 0 1\n!", [200, 403, 403]),
        ("DELETE /v1/kv/u/ada/none", "", [204, 403, 204]),
        ("GET /v1/scan?prefix=u/team/&delimiter=/", "", [200, 200, 403]),
        ("GET /v1/scan?start=u/ada/&end=u/team0", "", [403; 3]),
        ("GET /v1/scan?start=u/team/&end=u/team0&delimiter=/", "", [400, 400, 403]),
        ("GET /v1/usage?prefix=u/team/", "", [200, 200, 403]),
        ("GET /v1/usage?prefix=u/&delimiter=/", "", [403; 3]),
        ("POST /v1/delete-prefix?prefix=u/", "", [403; 3]),
        ("POST /v1/delete", r#"{"keys":["u/ada/a","u/bob/a"]}"#, [403; 3]),
        ("POST /v1/batch", "{\"copy\":\"u/bob/a\",\"to\":\"u/ada/b\"}\n", [403; 3]),
        ("POST /v1/batch", "{\"copy\":\"u/team/a\",\"to\":\"u/ada/b\"}\n", [200, 403, 403]),
        ("POST /v1/batch", "{\"move\":\"u/ada/b\",\"to\":\"u/team/d\"}\n", [200, 403, 403]),
        ("POST /v1/batch", "{\"edit\":\"u/ada/a\",\"size\":9}\nend 0 1\n!\n", [200, 403, 403]),
    ];
    for (line, body, expected) in cases {
        let edits = [("Content-Type", oncekv_api::EDITS)];
        assert_eq!(
            [&both, &reader, &writer].map(|it| node.send(it, line, &edits, body).status),
            expected,
            "{line} {body}"
        );
    }
    let resume = |first: &str, prefix: &str| {
        let page = node.send(first, &format!("GET /v1/scan?prefix={prefix}&limit=1"), &[], "").lines();
        node.send(&reader, &format!("GET /v1/scan?cursor={}", page[1]["cursor"].as_str().unwrap()), &[], "")
    };
    assert_eq!(resume(&reader, "u/team/").lines()[0]["key"], "u/team/b");
    assert!(!resume(&key, "u/").text().contains("u/bob/"));

    let made = node.ask_for_token(&key, json!({ "prefixes": ["u/ada/"], "actions": ["read"] })).json();
    let [token, id, secret] =
        [&made["token"], &made["s3"]["access_key_id"], &made["s3"]["secret_access_key"]].map(|it| it.as_str().unwrap());
    assert_eq!(node.send(token, "GET /v1/kv/u/eve/a", &[], "").status, 403);
    until("the audit log names it", || node.log().contains(&format!(r#""token":"{id}","prefixes":["u/ada/"]"#)));
    assert!(!node.log().contains(secret));
    node.cluster.write("token", token);
    assert!(node.cluster.run("get u/ada/a --token-file token").text().starts_with("text"));
}

#[test]
fn a_token_that_may_only_write_gets_one_route_for_all_its_keys() {
    let node = Guarded::start_with("--set range.max_size=1MiB");
    for name in ["u/ada", "u/zoe"] {
        let value = String::from_iter((0..1 << 20).map(|_| rand::random_range('!'..='~')));
        assert_eq!(node.send(&node.admin, &format!("PUT /v1/kv/{name}"), &[], &value).status, 200);
    }
    let [reader, writer] = ["read", "write"].map(|action| node.token(&node.admin, &["u/"], &[action]));
    let starts = |token, query| {
        let routes = node.send(token, &format!("GET /v1/routes?{query}"), &[], "").json()["routes"].take();
        Vec::from_iter(routes.as_array().unwrap().iter().map(|route| route["start"].as_str().unwrap().to_owned()))
    };
    until("it has split", || starts(&reader, "prefix=u/") == ["u/", "u/z"]);
    assert_eq!([starts(&writer, "prefix=u/"), starts(&writer, "start=u/zoe")], [["u/"]; 2]);
}

#[test]
fn a_token_gives_a_value_no_etag_checksum_or_date() {
    let node = Guarded::start();
    let key = node.key("read-write", "u/");
    let token = node.token(&key, &["u/ada/"], &["read", "write"]);
    let restoring = |attributes| [("Oncekv-Restore", "true"), ("Oncekv-Attributes", attributes)];
    for (headers, status) in [
        (&restoring("s3-etag=0123")[..], 403),
        (&restoring("x-amz-checksum-crc32=AAAAAA%3D%3D"), 403),
        (&restoring("oncekv-put-unix-ms=1"), 403),
        (&[("Oncekv-Modified", "2001-01-01T00:00:00.000Z")], 403),
        // As `oncekv put` sends a large file.
        (&restoring("title=plan"), 200),
    ] {
        let statuses = [&token, &key].map(|it| node.send(it, "PUT /v1/kv/u/ada/a", headers, "text").status);
        assert_eq!(statuses, [status, 200], "{headers:?}");
    }
}

#[test]
fn a_token_exceeds_no_key_and_ends_with_its_key_or_its_time() {
    let node = Guarded::start();
    let (key, long) = (node.key("read-only", "u/"), |name| format!("u/{name}{}", "x".repeat(1000)));
    for (asked, status) in [
        (json!({ "prefixes": ["u"], "actions": ["read"] }), 403),
        (json!({ "prefixes": ["u/a", "v/"], "actions": ["read"] }), 403),
        (json!({ "prefixes": ["u/a"], "actions": ["write"] }), 403),
        (json!({ "prefixes": [], "actions": ["read"] }), 400),
        (json!({ "prefixes": [long(1), long(2), long(3), long(4)], "actions": ["read"] }), 400),
        (json!({ "prefixes": ["u/a"], "actions": [] }), 400),
        (json!({ "prefixes": ["u/a"], "actions": ["admin"] }), 400),
        (json!({ "prefixes": ["u/a"], "actions": ["read"], "expires": "8d" }), 400),
        (json!({ "prefixes": ["u/a"], "actions": ["read"], "role": "admin" }), 400),
    ] {
        assert_eq!(node.ask_for_token(&key, asked.clone()).status, status, "{asked}");
    }
    let status = |token: &str| node.send(token, "GET /v1/kv/u/a", &[], "").status;
    let [token, wider] = ["u/a", "u/"].map(|prefix| node.token(&key, &[prefix], &["read"]));
    let ((session_token, secret), wider) = (token.rsplit_once('.').unwrap(), wider.rsplit_once('.').unwrap().0);
    assert_eq!([&token, session_token, &format!("{wider}.{secret}")].map(status), [404, 401, 401]);

    let brief = node.ask_for_token(&key, json!({ "prefixes": ["u/"], "actions": ["read"], "expires": "1s" })).json();
    let brief = brief["token"].as_str().unwrap();
    node.send(brief, "GET /v1/scan?prefix=u/&since=now&wait=10m", &[], "");
    until("it has expired", || status(brief) == 401);
    node.run(&format!("key revoke {}", key.split_once('.').unwrap().0)).text();
    assert_eq!(status(&token), 401);
}
