//! What a bucket grants to strangers is held after `recover`.

use crate::client::Server;
use oncekv_service::{Request, Service};
use oncekv_types::{Change, Write, unconfirmed_access_key};

const POLICY: &str = r#"{"Version":"2012-10-17","Statement":[
    {"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::docs/*"}]}"#;
const CORS: &str = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>\
    <AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>";

#[tokio::test]
async fn a_policy_and_cors_rules_that_a_recovery_has_kept_allow_nothing_until_they_are_released_or_set_again() {
    let server = Server::open().await;
    server.put("/docs/a", "private").await;
    let set_policy =
        async || assert_eq!(server.request("PUT", "/docs?policy=").body(POLICY).send().await.outcome(), "204");
    let allowed = async || {
        let answer = server.request("GET", "/docs/a").unsigned_header("origin", "https://a.example");
        let answer = answer.send_as_it_is().await;
        (answer.outcome() == "200", answer.header("access-control-allow-origin").is_some())
    };
    set_policy().await;
    assert_eq!(server.request("PUT", "/docs?cors=").body(CORS).send().await.outcome(), "200");
    assert_eq!(allowed().await, (true, true));

    let (value, attributes) = Default::default();
    let mark = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
    server.store.call(Request::Write(Write::new(unconfirmed_access_key(), mark, Default::default()))).await.unwrap();
    server.store.begin_era();
    assert_eq!(server.get("/").await.outcome(), "200", "a list of the buckets reads them anew");
    assert_eq!(allowed().await, (false, false));
    set_policy().await;
    assert_eq!(allowed().await, (true, false));
    server.s3.buckets().release(server.store.clone()).await.unwrap();
    assert_eq!(allowed().await, (true, true));
}
