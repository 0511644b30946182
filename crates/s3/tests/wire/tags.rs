//! A change of tags, beside other writes and its own retries.

use crate::client::{Request, Server};

fn tag(server: &Server, value: &str) -> Request {
    let body = format!("<Tagging><TagSet><Tag><Key>k</Key><Value>{value}</Value></Tag></TagSet></Tagging>");
    server.request("PUT", "/docs/a?tagging=").body(body)
}

async fn value(server: &Server) -> Option<String> {
    server.get("/docs/a?tagging=").await.element("Value").map(String::from)
}

#[tokio::test]
async fn a_retry_tags_nothing_again_whatever_its_first_attempt_found() {
    let server = Server::open().await;
    let calls = [("missing", "404 NoSuchKey"), ("new", "200"), ("same", "200")];
    for (call, outcome) in calls {
        assert_eq!(tag(&server, "first").call(call).send().await.outcome(), outcome);
        if call == "missing" {
            server.put("/docs/a", "text").await;
        }
    }
    assert_eq!(tag(&server, "second").send().await.outcome(), "200");
    for (call, outcome) in calls {
        assert_eq!(tag(&server, "first").call(call).send().await.outcome(), outcome);
        assert_eq!(value(&server).await.unwrap(), "second", "{call}");
    }
}

#[tokio::test]
async fn a_tag_that_xml_cannot_give_back_is_refused() {
    let server = Server::open().await;
    let put = server.request("PUT", "/docs/a").header("x-amz-tagging", "k=%EF%BF%BF");
    assert_eq!(put.send().await.outcome(), "400 InvalidTag");
}

#[tokio::test]
async fn tagging_undoes_no_put_that_comes_in_between() {
    let server = Server::open().await;
    server.put("/docs/a", "0").await;
    for round in (1..30).map(|round| round.to_string()) {
        let (tagged, put) = tokio::join!(tag(&server, &round).send(), server.put("/docs/a", &round));
        assert_eq!([tagged.outcome(), put.outcome()], ["200"; 2]);
        assert_eq!(server.get("/docs/a").await.body, round);
    }
}

#[tokio::test]
async fn a_retry_names_the_version_that_its_first_attempt_did() {
    let server = Server::open().await;
    server.set_versioning("Enabled").await;
    let id = |answer: crate::client::Answer| answer.header("x-amz-version-id").map(String::from);
    let first = id(server.put("/docs/a", "first").await).unwrap();
    for _ in 0..2 {
        for call in ["new", "same"] {
            assert_eq!(id(tag(&server, "v").call(call).send().await).as_ref(), Some(&first), "{call}");
        }
        server.put("/docs/a", "later").await;
    }
}

#[tokio::test]
async fn a_stored_tag_that_xml_cannot_have_is_shown_with_a_replacement() {
    use oncekv_service::{Request, Service};
    use oncekv_types::{Change, Condition, Key, TAGS, Value, Write};
    let (server, attributes) = (Server::open().await, [(TAGS.into(), "k=a%EF%BF%BF".into())].into_iter().collect());
    let put = Change::Put { value: Value::default(), attributes, modified_unix_ms: None, guard: None };
    server
        .store
        .call(Request::Write(Write::new(Key::user("docs/a").unwrap(), put, Condition::default())))
        .await
        .unwrap();
    assert_eq!(value(&server).await.unwrap(), "a\u{fffd}");
}
