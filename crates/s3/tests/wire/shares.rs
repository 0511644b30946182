//! No tenant fills a table that all share, or learns what others have in it.

use crate::client::Server;
use oncekv_access::{Credentials, KeySpec, Role};

async fn owner(server: &Server, prefix: &str) -> Credentials {
    let (_, admin) = server.access.look_up(&server.admin.as_ref().unwrap().id).await.unwrap();
    let (name, prefix) = (prefix.into(), prefix.into());
    let spec = KeySpec { name, role: Role::Owner, prefix, bulk: false, expires_in_seconds: None };
    server.access.create_key(&admin, spec).await.unwrap().1
}

/// Ada gives one bucket after another this setting, until that is refused. Bob must still be able to.
async fn crowd_out(setting: &str, body: String) {
    let server = Server::start(Some(Credentials::generate()), None).await;
    let set = async |key: &Credentials, bucket: &str| {
        assert_eq!(server.request("PUT", &format!("/{bucket}")).signed_by(key).send().await.outcome(), "200");
        server.request("PUT", &format!("/{bucket}?{setting}=")).signed_by(key).body(&*body).send().await.outcome()
    };
    let (ada, mut count) = (owner(&server, "ada-").await, 0);
    while set(&ada, &format!("ada-{count}")).await == "200" {
        count += 1;
    }
    assert!(count > 2, "{count}");
    assert_eq!(set(&owner(&server, "bob-").await, "bob-docs").await, "200");
}

#[tokio::test]
async fn one_owner_s_lifecycles_leave_room_for_another_s() {
    let rule = |number| {
        let filter = format!("<Filter><Prefix>{number:0900}</Prefix></Filter>");
        format!("<Rule><Status>Enabled</Status>{filter}<Expiration><Days>30</Days></Expiration></Rule>")
    };
    let rules = String::from_iter((0..200).map(rule));
    crowd_out("lifecycle", format!("<LifecycleConfiguration>{rules}</LifecycleConfiguration>")).await;
}

#[tokio::test]
async fn one_tenant_s_cors_rules_leave_room_for_another_s() {
    let rule = |number| {
        let origin = format!("<AllowedOrigin>https://{number:0500}.example</AllowedOrigin>");
        format!("<CORSRule><AllowedMethod>GET</AllowedMethod>{origin}</CORSRule>")
    };
    let rules = String::from_iter((0..100).map(rule));
    crowd_out("cors", format!("<CORSConfiguration>{rules}</CORSConfiguration>")).await;
}

#[tokio::test]
async fn a_tenant_learns_no_name_of_another_s_bucket_from_its_host() {
    let server = Server::start(Some(Credentials::generate()), None).await;
    let ada = owner(&server, "ada-").await;
    assert_eq!(server.request("PUT", "/ada-docs").signed_by(&ada).send().await.outcome(), "200");
    for (host, status) in [("docs.example", "404"), ("other.example", "404"), ("ada-docs.example", "400")] {
        let outcome = server.request("GET", "/ada-docs/a").header("host", host).signed_by(&ada).send().await.outcome();
        assert!(outcome.starts_with(status), "{host}: {outcome}");
    }
}

#[tokio::test]
async fn an_owner_past_its_share_can_still_lengthen_an_expiry_or_turn_it_off() {
    let server = Server::start(Some(Credentials::generate()), None).await;
    let (ada, bob) = (owner(&server, "ada-").await, owner(&server, "bob-").await);
    let set = async |key, bucket: &str, status, days| {
        let rule = |number| {
            let filter = format!("<ID>{number}</ID><Filter><Prefix>{number:0900}</Prefix></Filter>");
            format!("<Rule><Status>{status}</Status>{filter}<Expiration><Days>{days}</Days></Expiration></Rule>")
        };
        let rules =
            format!("<LifecycleConfiguration>{}</LifecycleConfiguration>", String::from_iter((0..200).map(rule)));
        server.request("PUT", &format!("/{bucket}")).signed_by(key).send().await;
        server.request("PUT", &format!("/{bucket}?lifecycle=")).signed_by(key).body(&*rules).send().await.outcome()
    };
    for bucket in ["ada-0", "ada-1", "ada-2", "ada-3"] {
        assert_eq!(set(&ada, bucket, "Enabled", 30).await, "200");
    }
    for bucket in ["bob-0", "bob-1"] {
        assert_eq!(set(&bob, bucket, "Enabled", 30).await, "200");
    }
    assert_ne!(set(&ada, "ada-4", "Enabled", 30).await, "200");
    assert_eq!([set(&ada, "ada-0", "Enabled", 365).await, set(&ada, "ada-1", "Disabled", 30).await], ["200"; 2]);
    assert_eq!(server.request("DELETE", "/ada-4?lifecycle=").signed_by(&ada).send().await.outcome(), "204");
}
