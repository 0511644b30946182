//! What the log says of keys. It is the whole process's, so no other test shares this file.

use http::{HeaderMap, header::AUTHORIZATION};
use oncekv_access::{Access, Credentials, KeySpec, Role};
use oncekv_sim::Embedded;
use oncekv_types::{Error, Key, Span};

#[tokio::test(start_paused = true)]
async fn a_revocation_is_logged_though_a_range_has_no_majority() {
    let log = tempfile::NamedTempFile::new().unwrap();
    tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).init();
    let (store, first) = (Embedded::new(), Credentials::generate());
    let access = Access::required(store.clone(), first.clone());
    let headers = HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {}", first.expose_token()).parse().unwrap())]);
    let admin = access.authenticate(&headers).await.unwrap();
    let spec = KeySpec {
        name: "test".into(),
        role: Role::ReadWrite,
        prefix: String::new(),
        bulk: false,
        expires_in_seconds: None,
    };
    let (_, key) = access.create_key(&admin, spec).await.unwrap();

    store.fail_span(Span::prefix(Key::user("docs/").unwrap()), Error::Unavailable);
    assert_eq!(access.revoke_key(&admin, &key.id).await, Err(Error::OutcomeUnknown.into()));
    let log = std::fs::read_to_string(log.path()).unwrap();
    assert!(log.lines().any(|line| line.contains("access key revoked") && line.contains(&key.id)), "{log}");
}
