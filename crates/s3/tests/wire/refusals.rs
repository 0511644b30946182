//! A call that was refused stays refused. A separate call is judged anew.

use crate::{
    client::{Request, Server},
    retries::outcome,
    uploads::upload,
};
use oncekv_types::{Error, Key, Space, Span};

/// Under a chosen key, and under an SDK's.
pub const KEYS: [fn(Request) -> Request; 2] = [|it| it.header("idempotency-key", "job"), |it| it.call("job")];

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

#[tokio::test]
async fn a_refusal_is_kept_on_a_full_store() {
    for (keyed, is_absent) in KEYS.into_iter().zip([true, false]) {
        let server = Server::open().await;
        let etag = server.put("/docs/a", "first").await.header("etag").unwrap().to_owned();
        server.request(if is_absent { "DELETE" } else { "PUT" }, "/docs/a").send().await;
        let delete = server.request("DELETE", "/docs/a").header("if-match", etag);
        let refusal = if is_absent { "404 NoSuchKey" } else { "412 PreconditionFailed" };
        server.store.fail_puts(Span::all(), Error::NoSpace);
        assert_eq!(outcome(&keyed(delete.clone())).await, refusal);
        server.store.fail(None);
        server.put("/docs/a", "first").await;
        assert_eq!(outcome(&keyed(delete.clone())).await, refusal, "it was judged anew");
        server.store.fail_puts(Span::all(), Error::NoSpace);
        assert_eq!(outcome(&delete.call("another")).await, "204");
    }
}

/// After 507 a client expects a repeat to apply.
#[tokio::test]
async fn a_full_store_gives_no_refusal_that_it_cannot_keep() {
    for keyed in KEYS {
        let server = Server::open().await;
        let put = server.request("PUT", "/docs/b");
        let [copy, put] = [put.clone().header("x-amz-copy-source", "docs/a"), put.header("if-match", "*")];
        let (full, absent) = ("507 InsufficientStorage", "404 NoSuchKey");
        server.store.fail_puts(Span::all(), Error::NoSpace);
        assert_eq!([outcome(&keyed(copy.clone())).await, outcome(&copy).await], [absent; 2]);
        assert_eq!([outcome(&put.clone().call("put")).await, outcome(&put).await], [full; 2]);
        server.store.fail(None);
        server.put("/docs/a", "first").await;
        assert_eq!(outcome(&keyed(copy)).await, absent);
        server.put("/docs/b", "first").await;
        assert_eq!(outcome(&put.call("put")).await, "200");
    }
}

#[tokio::test]
async fn a_call_stays_refused_when_its_bucket_is_made() {
    let rule = "<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin></CORSRule>";
    let (cors, batch) =
        (format!("<CORSConfiguration>{rule}</CORSConfiguration>"), "<Delete><Object><Key>a</Key></Object></Delete>");
    for keyed in KEYS {
        for number in 0..9 {
            let server = Server::open().await;
            server.put("/docs/a", "other").await;
            let calls = [
                server.request("PUT", "/new/a").body("mine"),
                server.request("PUT", "/new/a").header("if-match", "*").body("mine"),
                server.request("PUT", "/new/a").header("x-amz-copy-source", "docs/a"),
                server.request("PUT", "/docs/a").header("x-amz-copy-source", "new/a"),
                server.request("DELETE", "/new/a"),
                server.request("DELETE", "/new/a").header("if-match", "*"),
                server.request("POST", "/new?delete=").body(batch),
                server.request("PUT", "/new?cors=").body(&*cors),
                server.request("DELETE", "/new"),
            ];
            let call = keyed(calls[number].clone());
            assert_eq!([outcome(&call).await, outcome(&call).await], ["404 NoSuchBucket"; 2], "call {number}");
            server.put("/new", "").await;
            server.put("/new/a", "theirs").await;
            assert_eq!(outcome(&call).await, "404 NoSuchBucket", "call {number}");
            assert_eq!([server.get("/new/a").await.body, server.get("/docs/a").await.body], ["theirs", "other"]);
            assert_ne!(outcome(&calls[number].clone().call("another")).await, "404 NoSuchBucket");
        }
    }
}

#[tokio::test]
async fn a_call_that_changed_no_bucket_changes_none_later_even_on_a_full_store() {
    for keyed in KEYS {
        let server = Server::open().await;
        server.put("/docs/a", "text").await;
        server.store.fail_puts(Span::prefix(Key::user("docs/").unwrap()), Error::NoSpace);
        let [create, delete] = ["PUT", "DELETE"].map(|method| keyed(server.request(method, "/docs")));
        assert_eq!([outcome(&create).await, outcome(&delete).await], ["200", "409 BucketNotEmpty"]);
        server.request("DELETE", "/docs/a").send().await;
        assert_eq!(outcome(&delete).await, "409 BucketNotEmpty");
        assert_eq!(outcome(&server.request("DELETE", "/docs")).await, "204");
        assert_eq!([outcome(&create).await, server.get("/docs").await.outcome()], ["200", "404 NoSuchBucket"]);
    }
}

#[tokio::test]
async fn an_applied_call_gets_its_answer_when_its_bucket_is_gone() {
    for keyed in KEYS {
        let server = Server::open().await;
        let calls = [
            server.request("PUT", "/docs/a").body("text"),
            server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a"),
            server.request("DELETE", "/docs/c"),
        ];
        for is_gone in [false, true] {
            for (call, answer) in calls.iter().zip(["200", "200", "204"]) {
                assert_eq!(outcome(&keyed(call.clone())).await, answer, "{is_gone}");
            }
            for target in ["/docs/a", "/docs/b", "/docs"] {
                assert_eq!(server.request("DELETE", target).send().await.outcome() == "204", !is_gone);
            }
        }
        assert_eq!(server.keys_in(Space::User), 0);
    }
}
