//! A call whose attempts lie on both sides of `finish-upgrade` still takes effect once, and gets its first answer.

use crate::{
    client::{Answer, Request, Server},
    refusals::KEYS,
    uploads::upload,
};
use oncekv_types::{Certainty, Error, Format, Span};
use std::time::Duration;

const ETAG_OF_FIRST: &str = "\"8b04d5e3775d298e78455efc5ca404d5\"";
const CALLS: usize = 11;

/// Each applies if both objects are `first`.
async fn call(server: &Server, number: usize) -> Request {
    let put = server.request("PUT", "/docs/a").header("x-amz-meta-mine", "yes");
    let copy = |from| put.clone().header("x-amz-copy-source", from).header("x-amz-metadata-directive", "REPLACE");
    match number {
        0 => put.clone().body("mine"),
        1 => put.clone().header("if-match", ETAG_OF_FIRST).body("mine"),
        2 => put.clone().header("if-unmodified-since", "Fri, 01 Jan 2100 00:00:00 GMT").body("mine"),
        3 => server.request("DELETE", "/docs/a"),
        4 => server.request("DELETE", "/docs/a").header("if-match", ETAG_OF_FIRST),
        5 => copy("docs/b"),
        6 => copy("docs/b").header("if-match", ETAG_OF_FIRST),
        7 => copy("docs/b").header("x-amz-copy-source-if-match", ETAG_OF_FIRST),
        8 => copy("docs/a").header("if-match", ETAG_OF_FIRST),
        9 | 10 => {
            let (target, parts) = upload(server, &["mine"]).await;
            let complete = server.request("POST", &target).body(parts);
            if number == 9 { complete } else { complete.header("if-match", ETAG_OF_FIRST) }
        }
        _ => unreachable!("there are {CALLS}"),
    }
}

async fn set_both(server: &Server, text: &str) {
    for path in ["/docs/a", "/docs/b"] {
        assert_eq!(server.put(path, text).await.outcome(), "200");
    }
}

fn told(answer: &Answer) -> (String, Option<String>) {
    (answer.outcome(), answer.header("etag").or(answer.element("ETag")).map(String::from))
}

async fn assert_untouched(server: &Server, context: &str) {
    let found = server.get("/docs/a").await;
    assert_eq!((&*found.body, found.header("x-amz-meta-mine")), ("first", None), "{context}");
}

#[tokio::test]
async fn a_retry_after_the_upgrade_gets_the_answer_from_before_it() {
    for (keyed, before) in KEYS.into_iter().flat_map(|keyed| [(keyed, "first"), (keyed, "other")]) {
        for number in 0..CALLS {
            let server = Server::in_format(Format::FOURTH).await;
            set_both(&server, before).await;
            let call = keyed(call(&server, number).await);
            let first = call.clone().send().await;
            assert!(before == "other" || first.outcome().starts_with('2'), "call {number} got {first:?}");
            server.finish_upgrade();
            set_both(&server, "first").await;
            let (again, context) = (told(&call.send().await), format!("call {number} after {before}"));
            // Format 4 keeps no ETag for a copy whose source and target have both changed.
            assert!(
                again == told(&first) || (number, before, &again) == (5, "other", &("200".into(), None)),
                "{context}: {again:?}"
            );
            assert_untouched(&server, &context).await;
        }
    }
}

#[tokio::test]
async fn a_retry_at_a_node_that_has_yet_to_hear_of_the_upgrade_changes_nothing() {
    for (keyed, before) in KEYS.into_iter().flat_map(|keyed| [(keyed, "first"), (keyed, "other")]) {
        for number in 0..CALLS {
            let server = Server::open().await;
            set_both(&server, before).await;
            let call = keyed(call(&server, number).await);
            let first = told(&call.clone().send().await);
            set_both(&server, "first").await;
            server.outlook.send_modify(|outlook| outlook.format = Format::FOURTH);
            let (late, context) = (told(&call.clone().send().await), format!("call {number} after {before}"));
            assert!(late == first || late.0 == "503 ServiceUnavailable", "{context}: {late:?}, not {first:?}");
            server.outlook.send_modify(|outlook| outlook.format = Format::NEWEST);
            assert_eq!(told(&call.send().await), first, "{context}");
            assert_untouched(&server, &context).await;
        }
    }
}

#[tokio::test]
async fn a_call_that_found_no_bucket_before_the_upgrade_stays_refused_after_it() {
    for keyed in KEYS {
        let server = Server::in_format(Format::FOURTH).await;
        let calls = [
            server.request("PUT", "/new/a").header("if-match", "*").body("mine"),
            server.request("PUT", "/new/b").body("mine"),
            server.request("DELETE", "/new"),
        ];
        for is_upgraded in [false, true] {
            for call in &calls {
                assert_eq!(keyed(call.clone()).send().await.outcome(), "404 NoSuchBucket", "{is_upgraded}");
            }
            if !is_upgraded {
                server.finish_upgrade();
                server.put("/new", "").await;
                server.put("/new/a", "theirs").await;
            }
        }
        assert_eq!(server.get("/new/a").await.body, "theirs");
    }
}

#[tokio::test]
async fn a_bucket_that_was_made_before_the_upgrade_is_not_made_again_after_it() {
    let server = Server::in_format(Format::FOURTH).await;
    let create = server.request("PUT", "/new").call("create");
    assert_eq!(create.clone().send().await.outcome(), "200");
    server.finish_upgrade();
    assert_eq!(server.request("DELETE", "/new").send().await.outcome(), "204");
    assert_eq!([create.send().await.outcome(), server.get("/new").await.outcome()], ["200", "404 NoSuchBucket"]);
}

#[tokio::test]
async fn a_conditional_delete_on_a_full_store_applies_once_though_its_attempts_overlap_in_two_formats() {
    for calls_before_overlap in 0..2 {
        let server = Server::open().await;
        set_both(&server, "first").await;
        let delete = server.request("DELETE", "/docs/a").header("if-match", ETAG_OF_FIRST);
        let delete = delete.header("idempotency-key", "once");
        server.store.fail_puts(Span::all(), Error::NoSpace);
        server.store.delay(Duration::from_secs(1));
        let calls = server.store.calls_for_users() + calls_before_overlap;
        let in_format_4 = async {
            // By then the other attempt has made its next call, which waits.
            loop {
                tokio::time::sleep(Duration::from_millis(50)).await;
                if server.store.calls_for_users() >= calls {
                    break;
                }
            }
            server.store.delay(Duration::ZERO);
            server.outlook.send_modify(|outlook| outlook.format = Format::FOURTH);
            assert_eq!(delete.clone().send().await.outcome(), "204");
            server.outlook.send_modify(|outlook| outlook.format = Format::NEWEST);
            server.store.fail(None);
            set_both(&server, "first").await;
        };
        let (in_format_5, ()) = tokio::join!(delete.clone().send(), in_format_4);
        assert_eq!(in_format_5.outcome(), "204");
        assert_untouched(&server, &format!("after {calls_before_overlap} calls")).await;
    }
}

#[tokio::test]
async fn only_a_node_that_is_sure_of_the_format_refuses_a_call_for_it() {
    let server = Server::in_format(Format::FOURTH).await;
    set_both(&server, "first").await;
    let rename = server.request("PUT", "/docs/c?renameObject=").header("x-amz-rename-source", "/docs/a");
    assert_eq!(rename.clone().send().await.outcome(), "409 OldFormat");
    server.outlook.send_modify(|outlook| outlook.certainty = Certainty::Presumed);
    assert_eq!(rename.clone().send().await.outcome(), "503 ServiceUnavailable");
    set_both(&server, "second").await;

    server.outlook.send_modify(|outlook| outlook.certainty = Certainty::Unknown);
    let hear_late = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        server.finish_upgrade();
        server.outlook.send_modify(|outlook| outlook.certainty = Certainty::Confirmed);
    };
    assert_eq!(tokio::join!(rename.send(), hear_late).0.outcome(), "200");
}
