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
