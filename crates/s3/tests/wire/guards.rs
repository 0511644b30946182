//! A signature allows what was signed and no more, and a web page gets nowhere.

use crate::client::Server;
use oncekv_access::{Credentials, KeySpec, Role};
use oncekv_types::Space;

#[tokio::test]
async fn a_presigned_url_allows_only_what_was_signed() {
    let server = Server::open().await;
    server.put("/docs/private", "secret").await;
    let put = server.request("PUT", "/docs/upload?x-amz-meta-owner=ann&x-amz-checksum-crc32=AAAAAA%3D%3D").presign(60);

    for (name, value) in [("x-amz-copy-source", "docs/private"), ("x-amz-meta-owner", "bob")] {
        assert_eq!(put.clone().unsigned_header(name, value).send_as_it_is().await.outcome(), "403 AccessDenied");
    }
    assert_eq!(put.body("mine").send_as_it_is().await.outcome(), "200");
    let stored = server.get("/docs/upload").await;
    assert_eq!((&*stored.body, stored.header("x-amz-meta-owner")), ("mine", Some("ann")));

    let get = |seconds| server.request("GET", "/docs/private").presign(seconds).send_as_it_is();
    assert_eq!(get(604_800).await.outcome(), "200");
    assert_eq!(get(604_801).await.outcome(), "400 AuthorizationQueryParametersError");
}

#[tokio::test]
async fn a_listing_takes_only_a_version_4_signature() {
    let server = Server::open().await;
    let list = || server.request("GET", "/docs");
    assert_eq!(list().send_as_it_is().await.outcome(), "403 AccessDenied");
    let old = list().unsigned_header("authorization", "AWS oncekv:c2lnbmF0dXJl");
    assert_eq!(old.send_as_it_is().await.outcome(), "400 InvalidRequest");
    assert_eq!(server.get("/docs?AWSAccessKeyId=oncekv&Expires=1&Signature=x").await.outcome(), "400 InvalidRequest");
    let wrong_secret = Credentials { id: "oncekv".into(), ..Credentials::generate() };
    let refusal = list().signed_by(&wrong_secret).send().await;
    assert_eq!(refusal.outcome(), "403 SignatureDoesNotMatch");
    assert!(refusal.element("Message").is_some_and(|message| message.contains("secret")));
    assert_eq!(list().signed_by(&Credentials::generate()).send().await.outcome(), "403 InvalidAccessKeyId");
}

#[tokio::test]
async fn a_web_page_cannot_use_the_well_known_key() {
    let server = Server::open().await;
    for (name, value) in [("host", "rebound.example"), ("origin", "http://a.example"), ("sec-fetch-site", "cross-site")]
    {
        let answer = server.request("PUT", "/docs/a").header(name, value).send().await;
        assert_eq!(answer.outcome(), "403 AccessDenied", "{name}");
        assert_eq!(answer.header("access-control-allow-origin"), None);
    }
    assert_eq!(server.keys_in(Space::User), 0);

    server.put("/docs/page", "<script></script>").await;
    let page = server.get("/docs/page?response-content-type=text%2Fhtml").await;
    assert_eq!(page.header("content-security-policy"), Some("sandbox"));
}

#[tokio::test]
async fn what_is_not_supported_changes_nothing() {
    let server = Server::open().await;
    server.put("/docs/a", "kept").await;
    let put = || server.request("PUT", "/docs/a");
    let requests = [
        server.request("PUT", "/docs/a?unknown="),
        server.request("PUT", "/docs/a?partNumber=1"),
        server.request("PUT", "/docs/a?x-amz-acl=public-read"),
        server.request("DELETE", "/docs/a?acl="),
        server.request("PUT", "/docs/a?versionId=3"),
        server.request("DELETE", "/docs?metadataConfiguration="),
        put().header("x-amz-server-side-encryption", "AES256"),
        put().header("x-amz-write-offset-bytes", 4),
        put().header("content-range", "bytes 0-0/4"),
    ];
    for (index, request) in requests.into_iter().enumerate() {
        assert_eq!(request.send().await.outcome(), "501 NotImplemented", "case {index}");
    }
    assert_eq!(server.get("/docs/a").await.body, "kept");
}

#[tokio::test]
async fn a_key_stays_within_its_role_and_prefix() {
    let server = Server::start(Some(Credentials::generate()), None).await;
    let (_, admin) = server.access.look_up(&server.admin.as_ref().unwrap().id).await.unwrap();
    let key = async |role| {
        let spec =
            KeySpec { name: String::new(), role, prefix: "docs/ann/".into(), bulk: false, expires_in_seconds: None };
        server.access.create_key(&admin, spec).await.unwrap().1
    };
    let (reader, writer) = (key(Role::ReadOnly).await, key(Role::ReadWrite).await);
    for path in ["/aardvark", "/docs/ann/a", "/docs/bob/a"] {
        assert_eq!(server.put(path, "").await.outcome(), "200");
    }

    let cases = [
        (&reader, "GET", "/docs/ann/a", "200"),
        (&reader, "GET", "/docs?prefix=ann%2F", "200"),
        (&reader, "PUT", "/docs/ann/a", "403 AccessDenied"),
        (&reader, "DELETE", "/docs/ann/a", "403 AccessDenied"),
        (&reader, "POST", "/docs/ann/a?uploads=", "403 AccessDenied"),
        (&writer, "PUT", "/docs/ann/b", "200"),
        (&writer, "PUT", "/docs", "200"),
        (&writer, "GET", "/docs/bob/a", "403 AccessDenied"),
        (&writer, "GET", "/docs?prefix=ann", "403 AccessDenied"),
        (&writer, "GET", "/docs?uploads=", "403 AccessDenied"),
        (&writer, "GET", "/aardvark?location=", "403 AccessDenied"),
        (&reader, "DELETE", "/docs/ann/a?tagging=", "403 AccessDenied"),
        (&writer, "DELETE", "/docs/bob/a?tagging=", "403 AccessDenied"),
        (&writer, "GET", "/docs/bob/a?tagging=", "403 AccessDenied"),
        (&writer, "GET", "/docs?policy=", "403 AccessDenied"),
        (&writer, "DELETE", "/docs?policy=", "403 AccessDenied"),
        (&writer, "PUT", "/another", "403 AccessDenied"),
        (&writer, "DELETE", "/docs", "403 AccessDenied"),
    ];
    for (key, method, target, outcome) in cases {
        assert_eq!(server.request(method, target).signed_by(key).send().await.outcome(), outcome, "{method} {target}");
    }
    let request = |method, target| server.request(method, target).signed_by(&writer);
    let copy = request("PUT", "/docs/ann/c").header("x-amz-copy-source", "docs/bob/a");
    assert_eq!(copy.send().await.outcome(), "403 AccessDenied");
    let batch = request("POST", "/docs?delete=").body("<Delete><Object><Key>bob/a</Key></Object></Delete>");
    assert_eq!(batch.send().await.outcome(), "200 AccessDenied");
    assert_eq!(request("GET", "/").send().await.element("Name"), Some("docs"));
    assert_eq!(request("GET", "/docs?marker=a&prefix=ann%2F").send().await.element("Key"), Some("ann/a"));
}

#[tokio::test]
async fn the_headers_that_a_content_network_adds_need_no_signature_and_are_not_stored() {
    let server = Server::open().await;
    let put = server.request("PUT", "/docs/a").body("text");
    for put in [put.clone().sign().0, put.presign(60)] {
        assert_eq!(put.unsigned_header("x-amz-cf-id", "abc==").send_as_it_is().await.outcome(), "200");
    }
    let answer = server.get("/docs/a").await;
    assert_eq!((&*answer.body, answer.header("x-amz-cf-id")), ("text", None));
}

#[tokio::test]
async fn only_an_owner_sets_or_restores_a_policy_and_a_copy_of_a_part_of_its_bucket_gets_none() {
    let server = Server::start(Some(Credentials::generate()), None).await;
    let (_, admin) = server.access.look_up(&server.admin.as_ref().unwrap().id).await.unwrap();
    let statement = r#"{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::docs/*"}"#;
    let (policy, buckets) = (format!(r#"{{"Statement":{statement}}}"#), server.s3.buckets());
    assert_eq!(server.put("/docs?policy=", &policy).await.outcome(), "204");
    for (role, outcome) in [(Role::ReadWrite, "403 AccessDenied"), (Role::Owner, "204")] {
        let spec = KeySpec { name: String::new(), role, prefix: String::new(), bulk: false, expires_in_seconds: None };
        let key = server.access.create_key(&admin, spec).await.unwrap().1;
        assert_eq!(
            server.request("PUT", "/docs?policy=").body(&*policy).signed_by(&key).send().await.outcome(),
            outcome
        );
        let (_, grant) = server.access.look_up(&key.id).await.unwrap();
        assert_eq!(buckets.check(&grant, &buckets.export().await.unwrap()).await.is_ok(), role == Role::Owner);
    }
    for (prefix, has_policy) in [("docs/", true), ("docs/ann/", false)] {
        assert_eq!(buckets.export_for(&admin, prefix).await.unwrap().get().contains("GetObject"), has_policy);
    }
}

#[tokio::test]
async fn a_token_signs_chunks_only_within_its_prefix_and_sees_no_rules() {
    let server = Server::start(Some(Credentials::generate()), None).await;
    let (_, admin) = server.access.look_up(&server.admin.as_ref().unwrap().id).await.unwrap();
    let (prefixes, actions) = (vec!["docs/ann/".into()], [oncekv_access::Action::Write].into());
    let issued =
        server.access.issue_token(&admin, prefixes, actions, std::time::Duration::from_secs(600)).await.unwrap();
    let signer = Credentials { id: issued.token.id, secret: issued.secret };
    for (path, outcome) in [("/docs/ann/a", "200"), ("/docs/bob/a", "403 AccessDenied")] {
        let put = server.request("PUT", path).signed_by(&signer).header("x-amz-security-token", &issued.session_token);
        assert_eq!(put.signed_chunks(&["te", "xt"]).send_as_it_is().await.outcome(), outcome);
    }
    assert_eq!(server.get("/docs/ann/a").await.body, "text");
    // A lifecycle names other users' prefixes.
    for target in ["/docs?lifecycle=", "/docs?cors=", "/docs?policy="] {
        let get = server.request("GET", target).signed_by(&signer);
        let answer = get.header("x-amz-security-token", &issued.session_token).send().await;
        assert_eq!(answer.outcome(), "403 AccessDenied", "{target}");
    }
}
