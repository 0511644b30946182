//! What `PUT /v1/registries` takes is held to the rules of `CreateBucket`.

use crate::harness::Cluster;
use serde_json::json;

#[test]
fn a_restore_adds_only_buckets_that_s3_could_have_made() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    let restore = |buckets: &str| {
        let body = format!(r#"{{"registries":{{"buckets":{buckets}}}}}"#);
        node.send("PUT", "/v1/registries", &[], body.as_bytes()).status
    };
    let record = json!({ "created_unix_ms": 1 });
    for name in ["", "UPPER", "a/b", "a_b", &"a".repeat(64)] {
        assert_eq!(restore(&json!({ "fine": record, name: record }).to_string()), 400, "{name}");
    }
    let rule = json!({ "origins": ["*"], "methods": ["BREW"], "headers": [], "exposed": [] });
    for record in [json!({ "created_unix_ms": u64::MAX }), json!({ "created_unix_ms": 1, "cors": [rule] })] {
        assert_eq!(restore(&json!({ "fine": record }).to_string()), 400, "{record}");
    }
    let many = (0..10_001).map(|number| (format!("bucket{number}"), record.clone()));
    assert_eq!(restore(&serde_json::Value::from_iter(many).to_string()), 400);
    assert_eq!(restore(&format!(r#"{{"fine":[{}0]}}"#, r#"{"":0},"#.repeat(2_300_000))), 400);
    cluster.check_memory(1);

    let last = json!({ "last": { "created_unix_ms": 253_402_300_799_999u64 } });
    assert_eq!(restore(&last.to_string()), 200);
    assert_eq!(node.get("/v1/registries").json()["buckets"], last);
}
