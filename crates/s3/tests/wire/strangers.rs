//! What is shown to a request with no signature, and to a key for another folder.

use crate::client::Server;
use oncekv_access::{Credentials, KeySpec, Role};

const POLICY: &str = "{\r\n\"Statement\":{\"Effect\":\"Allow\",\"Principal\":\"*\",\"Action\":\"s3:GetObject\",\"Resource\":\"arn:aws:s3:::docs/public/*\"}\r\n}";

async fn with_a_public_object() -> Server {
    let server = Server::start(Some(Credentials::generate()), None).await;
    assert_eq!(server.put("/docs?policy=", POLICY).await.outcome(), "204");
    server.put("/docs/public/a", "text").await;
    server
}

#[tokio::test]
async fn a_policy_comes_back_with_its_line_ends() {
    assert_eq!(with_a_public_object().await.get("/docs?policy=").await.body, POLICY);
}

#[tokio::test]
async fn an_unsigned_get_learns_no_name_of_a_bucket_from_its_host() {
    let server = with_a_public_object().await;
    let get = async |path, host| server.request("GET", path).header("host", host).send_as_it_is().await.outcome();
    assert_eq!(
        [get("/any/thing", "docs.example").await, get("/any/thing", "other.example").await],
        ["403 AccessDenied"; 2]
    );
    // It may have meant the object `docs/public/a`.
    assert!(get("/docs/public/a", "docs.example").await.starts_with("400"));
}

#[tokio::test]
async fn a_public_link_may_repeat_a_parameter_that_means_nothing() {
    let server = with_a_public_object().await;
    let get = async |target| server.request("GET", target).send_as_it_is().await.outcome();
    assert_eq!(get("/docs/public/a?from=mail&from=web").await, "200");
    assert_eq!(get("/docs/public/a?partNumber=1&partNumber=2").await, "400 InvalidArgument");
    assert!(get("/docs/public/a?versionId=null&versionId=null").await.starts_with("40"));
}

#[tokio::test]
async fn a_key_is_shown_only_the_lifecycle_rules_that_bear_on_its_prefix() {
    let server = Server::start(Some(Credentials::generate()), None).await;
    let rule = |prefix| {
        format!("<Rule><Status>Enabled</Status><Prefix>{prefix}</Prefix><Expiration><Days>9</Days></Expiration></Rule>")
    };
    let rules =
        format!("<LifecycleConfiguration>{}</LifecycleConfiguration>", ["", "ann/tmp/", "bob/"].map(rule).concat());
    assert_eq!(server.put("/docs?lifecycle=", &rules).await.outcome(), "200");
    let (_, admin) = server.access.look_up(&server.admin.as_ref().unwrap().id).await.unwrap();
    let (name, prefix) = (String::new(), "docs/ann/".into());
    let spec = KeySpec { name, role: Role::ReadOnly, prefix, bulk: false, expires_in_seconds: None };
    let key = server.access.create_key(&admin, spec).await.unwrap().1;
    let shown = server.request("GET", "/docs?lifecycle=").signed_by(&key).send().await.body;
    assert!(shown.matches("<Rule>").count() == 2 && !shown.contains("bob"), "{shown}");
    assert_eq!(server.get("/docs?lifecycle=").await.body.matches("<Rule>").count(), 3);
}

#[tokio::test]
async fn a_refusal_does_not_show_that_a_bucket_has_cors_rules() {
    let server = with_a_public_object().await;
    let rule =
        "<CORSRule><AllowedOrigin>https://app.example</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>";
    let set = server.put("/docs?cors=", &format!("<CORSConfiguration>{rule}</CORSConfiguration>")).await;
    assert_eq!(set.outcome(), "200");
    let real = server.request("GET", "/docs/any").send_as_it_is().await;
    let absent = server.request("GET", "/unknown/any").send_as_it_is().await;
    assert_eq!((real.outcome(), real.header("vary")), (absent.outcome(), absent.header("vary")));
}
