//! A copy or a completion that was refused stays refused. A separate call is judged anew.

use crate::{
    client::{Request, Server},
    retries::outcome,
    uploads::upload,
};
use oncekv_types::{Error, Span};

/// Under a chosen key, and under an SDK's.
const KEYS: [fn(Request) -> Request; 2] = [|it| it.header("idempotency-key", "job"), |it| it.call("job")];

#[tokio::test]
async fn a_copy_stays_refused_when_its_source_becomes_fit() {
    let fit = "\"8b04d5e3775d298e78455efc5ca404d5\"";
    for keyed in KEYS {
        for (target, condition, has_source, refusal) in [
            ("/docs/b", "x-amz-meta-none", false, "404 NoSuchKey"),
            ("/docs/b", "x-amz-copy-source-if-match", true, "412 PreconditionFailed"),
            ("/docs/a", "x-amz-meta-none", false, "404 NoSuchKey"),
            ("/docs/a", "if-match", true, "412 PreconditionFailed"),
            ("part", "x-amz-copy-source-if-match", true, "412 PreconditionFailed"),
        ] {
            let server = Server::open().await;
            let part = format!("{}&partNumber=1", upload(&server, &[]).await.0);
            let copy = server.request("PUT", if target == "part" { &part } else { target });
            let copy = copy.header("x-amz-copy-source", "docs/a").header(condition, fit);
            let copy = match target {
                "part" => copy,
                _ => copy.header("x-amz-metadata-directive", "REPLACE").header("x-amz-meta-copied", "yes"),
            };
            if has_source {
                server.put("/docs/a", "unfit").await;
            }
            assert_eq!(outcome(&keyed(copy.clone())).await, refusal);
            server.request("DELETE", "/docs/a").send().await;
            assert_eq!(outcome(&keyed(copy.clone())).await, refusal);
            server.put("/docs/a", "first").await;
            assert_eq!(outcome(&keyed(copy.clone())).await, refusal, "{target} {condition}");
            for object in ["/docs/a", "/docs/b"] {
                assert_eq!(server.get(object).await.header("x-amz-meta-copied"), None);
            }
            assert_eq!(outcome(&copy.call("another")).await, "200");
        }
    }
}

#[tokio::test]
async fn a_completion_stays_refused_when_its_condition_or_its_part_becomes_fit() {
    for keyed in KEYS {
        for refusal in ["412 PreconditionFailed", "400 InvalidPart"] {
            let server = Server::open().await;
            let (target, parts) = upload(&server, &["part"]).await;
            let part = format!("{target}&partNumber=1");
            server.put(if refusal.starts_with("412") { "/docs/a" } else { &part }, "other").await;
            let complete = server.request("POST", &target).header("if-none-match", "*").body(parts);
            assert_eq!(outcome(&keyed(complete.clone())).await, refusal);
            server.request("DELETE", "/docs/a").send().await;
            server.put(&part, "part").await;
            assert_eq!(outcome(&keyed(complete.clone())).await, refusal);
            assert_eq!(server.get("/docs/a").await.outcome(), "404 NoSuchKey");
            assert_eq!(outcome(&complete.call("another")).await, "200");
        }
    }
}

/// A known issue. A full store takes no put, and so keeps no receipt of one.
#[tokio::test]
#[should_panic = "it was judged anew"]
async fn a_refusal_is_kept_on_a_full_store() {
    let server = Server::open().await;
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").call("job");
    server.store.fail_puts(Span::all(), Error::NoSpace);
    assert_eq!(outcome(&copy).await, "404 NoSuchKey");
    server.store.fail(None);
    server.put("/docs/a", "first").await;
    assert_eq!(outcome(&copy).await, "404 NoSuchKey", "it was judged anew");
}
