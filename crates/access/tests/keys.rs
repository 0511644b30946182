//! Three nodes share one store. Time is paused, so waiting for a refresh costs nothing.

use http::{HeaderMap, HeaderName};
use oncekv_access::{Access, AccessError, Credentials, Grant, KeySpec, MAX_ACCESS_KEYS, REFRESH_INTERVAL, Role};
use oncekv_service::{Answer, Request, Response, Service};
use oncekv_sim::Embedded;
use oncekv_types::{Change, Clocks, Condition, Epoch, Error, Key, NodeId, Space, Span, Value, Voucher, Write};
use std::{
    num::NonZeroU32,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{task::JoinSet, time::sleep};

struct Cluster {
    store: Arc<Embedded>,
    nodes: [Arc<Embedded>; 3],
    first: Credentials,
    admin: Grant,
    a: Access,
    b: Access,
    c: Access,
}

impl Cluster {
    async fn start() -> Self {
        let (store, first) = (Embedded::new(), Credentials::generate());
        let nodes = [store.clone(), store.add_node(), store.add_node()];
        let [a, b, c] = nodes.clone().map(|node| Access::required(node, first.clone()));
        let admin = a.authenticate(&bearer(&first)).await.unwrap();
        Self { store, nodes, first, admin, a, b, c }
    }

    async fn key(&self, role: Role, prefix: &str) -> Credentials {
        self.a.create_key(&self.admin, spec(role, prefix)).await.unwrap().1
    }
}

fn spec(role: Role, prefix: &str) -> KeySpec {
    KeySpec { name: "test".into(), role, prefix: prefix.into(), bulk: false, expires_in_seconds: None }
}

fn headers(pairs: &[(&'static str, &str)]) -> HeaderMap {
    pairs.iter().map(|(name, text)| (HeaderName::from_static(name), text.parse().unwrap())).collect()
}

fn bearer(credentials: &Credentials) -> HeaderMap {
    headers(&[("authorization", &format!("Bearer {}", credentials.expose_token()))])
}

#[tokio::test(start_paused = true)]
async fn creating_and_revoking_hold_on_every_node_when_the_call_returns() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadWrite, "").await;
    assert_eq!(cluster.b.authenticate(&bearer(&key)).await.unwrap().role, Role::ReadWrite);

    cluster.a.revoke_key(&cluster.admin, &key.id).await.unwrap();
    assert_eq!(cluster.a.authenticate(&bearer(&key)).await, Err(AccessError::BadCredentials));
    assert_eq!(cluster.b.authenticate(&bearer(&key)).await, Err(AccessError::BadCredentials));
    assert_eq!(cluster.a.revoke_key(&cluster.admin, &key.id).await, Err(AccessError::NoSuchKey));
}

#[tokio::test(start_paused = true)]
async fn known_keys_cost_no_read_and_outlast_an_outage() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadOnly, "").await;
    sleep(REFRESH_INTERVAL * 2).await;
    cluster.store.fail(Some(Error::Unavailable));
    sleep(REFRESH_INTERVAL * 600).await;

    let calls = cluster.store.calls();
    assert!(cluster.b.authenticate(&bearer(&key)).await.is_ok(), "b had never been shown this key");
    assert!(cluster.b.authenticate(&bearer(&cluster.first)).await.is_ok());
    assert_eq!(cluster.store.calls(), calls);
    let unknown = bearer(&Credentials::generate());
    assert_eq!(cluster.b.authenticate(&unknown).await, Err(AccessError::Store(Error::Unavailable)));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_a_revocation_never_honours_the_key() {
    let cluster = Cluster::start().await;
    let (revoked, kept) = (cluster.key(Role::Admin, "").await, cluster.key(Role::ReadWrite, "").await);
    let grant = cluster.c.authenticate(&bearer(&revoked)).await.unwrap();
    cluster.nodes[2].set_cut_off(true);
    cluster.a.revoke_key(&cluster.admin, &revoked.id).await.unwrap();
    assert_eq!(cluster.c.authenticate(&bearer(&revoked)).await, Err(AccessError::Store(Error::Unavailable)));

    // It comes back while the system range is down, and the node that made the change is gone.
    cluster.store.fail_span(Span::prefix(Key::new(Space::System, "")), Error::Unavailable);
    cluster.nodes[0].set_cut_off(true);
    cluster.nodes[2].set_cut_off(false);
    assert!(cluster.c.authenticate(&bearer(&kept)).await.is_ok());
    assert!(cluster.c.authenticate(&bearer(&revoked)).await.is_err());
    let guarded = grant.guard(&(cluster.nodes[2].clone() as Arc<dyn Service>));
    assert_eq!(guarded.call(Request::Get { key: Key::user("a").unwrap(), value: true }).await, Err(Error::Revoked));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_missed_a_revocation_does_not_spread_after_a_recovery_has_undone_its_last_changes() {
    revoke_after_a_recovery(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_missed_a_revocation_does_not_spread_after_a_recovery_has_undone_the_key() {
    revoke_after_a_recovery(true, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_missed_a_revocation_does_not_spread_after_a_recovery_has_undone_a_change_by_a_faster_clock() {
    revoke_after_a_recovery(false, true).await;
}

async fn revoke_after_a_recovery(undoes_the_key: bool, was_dated_ahead: bool) {
    let cluster = Cluster::start().await;
    let (mut revoked, kept) = (cluster.key(Role::Admin, "").await, cluster.key(Role::ReadWrite, "").await);
    let key = Key::new(Space::System, "access-keys");
    let found = cluster.store.call(Request::Get { key: key.clone(), value: true }).await;
    let Ok(Response::Found { item, value: Some(value) }) = found else { panic!("{found:?}") };
    if was_dated_ahead {
        let mut attributes = item.attributes.clone();
        attributes
            .insert("serial".into(), (item.attributes["serial"].parse::<u64>().unwrap() + 3_600_000_000).to_string());
        let ahead = Change::Put { value: value.clone(), attributes, modified_unix_ms: None, guard: None };
        cluster.store.call(Request::Write(Write::new(key.clone(), ahead, Condition::default()))).await.unwrap();
    }
    for _ in 0..20 {
        cluster.key(Role::ReadOnly, "").await;
    }
    if undoes_the_key {
        revoked = cluster.key(Role::Admin, "").await;
    }
    sleep(2 * REFRESH_INTERVAL).await;
    cluster.nodes[2].set_cut_off(true);
    let change = Change::Put { value, attributes: item.attributes, modified_unix_ms: None, guard: None };
    let set_back = Write {
        key,
        change,
        condition: Condition::default(),
        idempotency_key: None,
        permit: None,
        options: None,
        brief: None,
        keep: None,
    };
    cluster.store.call(Request::Write(set_back)).await.unwrap();
    if was_dated_ahead {
        cluster.store.begin_era();
    }
    sleep(2 * REFRESH_INTERVAL).await;
    let answer = cluster.a.revoke_key(&cluster.admin, &revoked.id).await;
    assert_eq!(answer.err(), undoes_the_key.then_some(AccessError::NoSuchKey));

    cluster.store.fail_span(Span::prefix(Key::new(Space::System, "")), Error::Unavailable);
    cluster.nodes[2].set_cut_off(false);
    sleep(5 * REFRESH_INTERVAL).await;
    for node in [&cluster.a, &cluster.b, &cluster.c] {
        assert!(node.authenticate(&bearer(&kept)).await.is_ok());
        assert!(node.authenticate(&bearer(&revoked)).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_is_not_acknowledged_until_most_nodes_have_it() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadWrite, "").await;
    cluster.nodes[1..].iter().for_each(|node| node.set_cut_off(true));
    for _ in 0..2 {
        assert_eq!(cluster.a.revoke_key(&cluster.admin, &key.id).await, Err(Error::OutcomeUnknown.into()));
    }
    cluster.nodes[1].set_cut_off(false);
    assert_eq!(cluster.a.revoke_key(&cluster.admin, &key.id).await, Err(AccessError::NoSuchKey));
}

#[tokio::test(start_paused = true)]
async fn a_revocation_is_not_acknowledged_while_a_range_may_still_commit_one_of_the_key_s_writes() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadWrite, "").await;
    cluster.store.fail_span(Span::prefix(Key::user("docs/").unwrap()), Error::Unavailable);
    for _ in 0..2 {
        assert_eq!(cluster.a.revoke_key(&cluster.admin, &key.id).await, Err(Error::OutcomeUnknown.into()));
        assert_eq!(cluster.b.authenticate(&bearer(&key)).await, Err(AccessError::BadCredentials));
    }
    cluster.store.fail(None);
    assert_eq!(cluster.a.revoke_key(&cluster.admin, &key.id).await, Err(AccessError::NoSuchKey));
}

#[tokio::test(start_paused = true)]
async fn a_half_that_was_forgotten_while_it_ran_does_not_honour_a_revoked_key() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadWrite, "").await;
    let half = [(); 3].map(|()| cluster.store.add_node());
    let [d, _e, _f] = half.clone().map(|node| Access::required(node, cluster.first.clone()));
    sleep(REFRESH_INTERVAL * 10).await;
    Embedded::cut_off_together(&half.each_ref().map(|node| &**node));
    half.iter().for_each(|node| node.forget());
    cluster.a.revoke_key(&cluster.admin, &key.id).await.unwrap();
    assert_eq!(d.authenticate(&bearer(&key)).await, Err(AccessError::Store(Error::Unavailable)));
}

/// A cluster of four with a key in use. Two nodes that have the ranges' majority are then cut off together.
async fn split_in_halves() -> (Cluster, Credentials, Access) {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadWrite, "").await;
    let fourth = Access::required(cluster.store.add_node(), cluster.first.clone());
    sleep(REFRESH_INTERVAL * 10).await;
    Embedded::cut_off_together(&[&cluster.nodes[1], &cluster.nodes[2]]);
    (cluster, key, fourth)
}

/// The pair can't know of the revocation, and is half of the nodes that it knows. So it is not acknowledged yet.
async fn the_revocation_waits_for_the_pair(cluster: &Cluster, key: &Credentials) {
    sleep(REFRESH_INTERVAL * 20).await;
    assert_eq!(cluster.a.revoke_key(&cluster.admin, &key.id).await, Err(Error::OutcomeUnknown.into()));
    assert!(cluster.b.authenticate(&bearer(key)).await.is_ok());
    cluster.nodes[2].set_cut_off(false);
    assert_eq!(cluster.a.revoke_key(&cluster.admin, &key.id).await, Err(AccessError::NoSuchKey));
    assert!(cluster.b.authenticate(&bearer(key)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_joins_does_not_outvote_a_half_that_is_cut_off() {
    let (cluster, key, _fourth) = split_in_halves().await;
    let _fifth = Access::required(cluster.store.add_node(), cluster.first.clone());
    the_revocation_waits_for_the_pair(&cluster, &key).await;
}

#[tokio::test(start_paused = true)]
async fn forgetting_a_node_does_not_outvote_a_half_that_is_cut_off() {
    let (cluster, key, _fourth) = split_in_halves().await;
    cluster.nodes[1].forget();
    the_revocation_waits_for_the_pair(&cluster, &key).await;
}

#[tokio::test(start_paused = true)]
async fn keys_are_revoked_and_outlast_an_outage_after_all_the_first_nodes_were_replaced() {
    let cluster = Cluster::start().await;
    let (revoked, kept) = (cluster.key(Role::ReadOnly, "").await, cluster.key(Role::ReadOnly, "").await);
    let later = [(); 3].map(|()| cluster.store.add_node());
    let [d, e, _f] = later.clone().map(|node| Access::required(node, cluster.first.clone()));
    sleep(REFRESH_INTERVAL * 10).await;
    for node in &cluster.nodes {
        node.set_cut_off(true);
        node.forget();
    }
    sleep(REFRESH_INTERVAL * 10).await;
    later[2].set_cut_off(true);
    d.revoke_key(&cluster.admin, &revoked.id).await.unwrap();

    cluster.store.fail(Some(Error::Unavailable));
    sleep(REFRESH_INTERVAL * 10).await;
    assert!(e.authenticate(&bearer(&kept)).await.is_ok());
    assert!(e.authenticate(&bearer(&revoked)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_revoked_admin_makes_and_revokes_no_keys() {
    let cluster = Cluster::start().await;
    let (key, other) = (cluster.key(Role::Admin, "").await, cluster.key(Role::ReadOnly, "").await);
    let grant = cluster.b.authenticate(&bearer(&key)).await.unwrap();
    cluster.a.revoke_key(&cluster.admin, &key.id).await.unwrap();
    assert_eq!(cluster.b.create_key(&grant, spec(Role::Admin, "")).await, Err(Error::Revoked.into()));
    assert_eq!(cluster.b.revoke_key(&grant, &other.id).await, Err(Error::Revoked.into()));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_in_an_outage_gets_the_keys_from_its_peers() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadOnly, "").await;
    cluster.store.fail(Some(Error::Unavailable));
    let late = Access::required(cluster.store.add_node(), cluster.first.clone());
    assert!(late.authenticate(&bearer(&key)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn the_table_of_format_1_is_read_and_its_keys_can_be_revoked() {
    let (cluster, secret) = (Cluster::start().await, "s".repeat(40));
    let info = r#"{"id":"OLD","name":"","role":"read-only","prefix":"","created_unix_ms":1}"#;
    let value = Value::new(format!(r#"{{"OLD":{{"info":{info},"secret":"{secret}"}}}}"#).into());
    let (key, change) = (
        Key::new(Space::System, "access-keys"),
        Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None },
    );
    let write = Write {
        key,
        change,
        condition: Condition::default(),
        idempotency_key: None,
        permit: None,
        options: None,
        brief: None,
        keep: None,
    };
    cluster.store.call(Request::Write(write)).await.unwrap();

    let old = bearer(&format!("OLD.{secret}").parse().unwrap());
    assert_eq!(cluster.b.authenticate(&old).await.unwrap().role, Role::ReadOnly);
    cluster.a.revoke_key(&cluster.admin, "OLD").await.unwrap();
    assert_eq!(cluster.b.authenticate(&old).await, Err(AccessError::BadCredentials));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_unknown_keys_shares_its_reads() {
    let cluster = Cluster::start().await;
    sleep(REFRESH_INTERVAL / 2).await;
    let calls = cluster.store.calls();
    let flood: JoinSet<_> = (0..50)
        .map(|_| cluster.b.clone())
        .map(|node| async move { node.authenticate(&bearer(&Credentials::generate())).await })
        .collect();
    assert!(flood.join_all().await.iter().all(|answer| *answer == Err(AccessError::BadCredentials)));
    assert!(cluster.store.calls() - calls <= 2, "{} reads", cluster.store.calls() - calls);
}

#[tokio::test(start_paused = true)]
async fn keys_made_at_once_on_two_nodes_are_all_kept() {
    let cluster = Cluster::start().await;
    let mut creations = JoinSet::new();
    for node in [&cluster.a, &cluster.b].repeat(10) {
        let (node, admin) = (node.clone(), cluster.admin.clone());
        creations.spawn(async move { node.create_key(&admin, spec(Role::ReadOnly, "")).await.unwrap() });
    }
    creations.join_all().await;
    assert_eq!(cluster.b.list_keys(&cluster.admin).await.unwrap().len(), 1 + 20);
}

#[tokio::test(start_paused = true)]
async fn wrong_credentials_are_refused() {
    let cluster = Cluster::start().await;
    let wrong = Credentials { id: cluster.first.id.clone(), ..Credentials::generate() };
    assert_eq!(cluster.a.authenticate(&bearer(&wrong)).await, Err(AccessError::BadCredentials));
    assert_eq!(cluster.a.authenticate(&HeaderMap::new()).await, Err(AccessError::NoCredentials));
    assert_eq!(cluster.a.look_up("oncekv").await, Err(AccessError::BadCredentials));
}

#[tokio::test(start_paused = true)]
async fn a_key_stays_within_its_role_and_prefix() {
    let cluster = Cluster::start().await;
    let grant = cluster.a.authenticate(&bearer(&cluster.key(Role::ReadOnly, "docs/").await)).await.unwrap();
    let user = |name| Key::new(Space::User, name);

    assert_eq!(grant.require_key(Role::ReadOnly, &user("docs/a")), Ok(()));
    assert_eq!(grant.require_span(Role::ReadOnly, &Span::prefix(user("docs/"))), Ok(()));
    assert_eq!(grant.require_key(Role::ReadWrite, &user("docs/a")), Err(AccessError::NeedsRole(Role::ReadWrite)));
    assert_eq!(grant.require_key(Role::ReadOnly, &user("docs0")), Err(AccessError::OutsidePrefix));
    assert_eq!(grant.require_span(Role::ReadOnly, &Span::prefix(user("docs"))), Err(AccessError::OutsidePrefix));
    assert_eq!(cluster.a.list_keys(&grant).await, Err(AccessError::NeedsRole(Role::Admin)));

    let system = Key::new(Space::System, "access-keys");
    assert_eq!(cluster.admin.require_key(Role::ReadOnly, &system), Err(AccessError::OutsidePrefix));
    let limited_admin = cluster.a.create_key(&cluster.admin, spec(Role::Admin, "docs/")).await;
    assert!(matches!(limited_admin, Err(AccessError::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn no_secret_is_printed_or_listed() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::Admin, "").await;
    let listing = serde_json::to_string(&cluster.a.list_keys(&cluster.admin).await.unwrap()).unwrap();
    for text in [listing, format!("{key:?}")] {
        assert!(text.contains(&key.id) && !text.contains(key.secret.expose()), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_cluster_serves_programs_and_its_own_pages_only() {
    let open = Access::open(Embedded::new(), vec!["kv.internal".into()]);
    for host in ["127.0.0.1:7400", "[::1]:7400", "localhost", "KV.internal:80"] {
        let own_page = [("host", host), ("origin", &format!("http://{host}")), ("sec-fetch-site", "same-origin")];
        assert_eq!(open.screen(&headers(&own_page)), Ok(()), "{host}");
    }
    for host in ["rebound.example:7400", "localhost.example", "127.0.0.1.example"] {
        assert_eq!(open.screen(&headers(&[("host", host)])), Err(AccessError::UnknownHost), "{host}");
    }
    for mark in [("origin", "http://127.0.0.1:3000"), ("origin", "null"), ("sec-fetch-site", "same-site")] {
        assert_eq!(open.authenticate(&headers(&[("host", "127.0.0.1:7400"), mark])).await, Err(AccessError::WebPage));
    }

    let (secret, grant) = open.look_up("oncekv").await.unwrap();
    assert_eq!(secret.expose(), "oncekv");
    assert!(matches!(open.create_key(&grant, spec(Role::Admin, "")).await, Err(AccessError::Invalid(_))));
}

/// A node that opens again within its process, as after damage to its index, each time that it is given a table.
struct Reopening(Arc<Embedded>, AtomicU64);

impl Service for Reopening {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let epoch = Epoch(self.1.fetch_add(matches!(request, Request::ShareTable(..)).into(), Ordering::SeqCst));
        let answer = self.0.call(request);
        Box::pin(async move {
            let mut answer = answer.await;
            if let Ok(Response::Table(report)) = &mut answer {
                report.process.as_mut().unwrap().voucher = Voucher::of(NodeId(0), epoch);
            }
            answer
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_opens_again_in_a_new_epoch_still_gets_each_lease() {
    let node = Arc::new(Reopening(Embedded::new(), AtomicU64::new(0)));
    let _access = Access::required(node.clone(), Credentials::generate());
    sleep(REFRESH_INTERVAL * 20).await;
    assert!(node.1.load(Ordering::SeqCst) >= 10);
}

/// A node that has just started, has no replica, and has not heard from placement.
struct WithoutRoutes(Arc<Embedded>);

impl Service for WithoutRoutes {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let answer = self.0.call(request);
        Box::pin(async {
            Ok(match answer.await? {
                Response::Routes { nodes, .. } => Response::Routes { nodes, routes: Vec::new() },
                other => other,
            })
        })
    }

    fn now(&self) -> oncekv_types::Moment {
        self.0.now()
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_knows_no_route_gets_the_keys_from_its_peers_while_the_system_range_is_down() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadWrite, "").await;
    let late = Arc::new(WithoutRoutes(cluster.store.add_node()));
    cluster.store.fail(Some(Error::Unavailable));
    let late = Access::required(late, cluster.first.clone());
    sleep(REFRESH_INTERVAL * 4).await;
    assert!(late.authenticate(&bearer(&key)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_full_table_gives_up_the_keys_that_expired_first_and_no_live_one() {
    let (first, seconds) = (Credentials::generate(), Arc::new(AtomicU64::new(0)));
    let clock = seconds.clone();
    let access = Access::required(Embedded::new(), first.clone())
        .with_clock(move || Clocks::agreeing_on(1000 * clock.load(Ordering::Relaxed)));
    let admin = access.authenticate(&bearer(&first)).await.unwrap();
    let create = async |life_s| {
        let spec = KeySpec { expires_in_seconds: NonZeroU32::new(life_s), ..spec(Role::ReadOnly, "") };
        access.create_key(&admin, spec).await.map(|(info, _)| info.id)
    };
    let short_lived = [create(20).await.unwrap(), create(10).await.unwrap(), create(100).await.unwrap()];
    for _ in short_lived.len()..MAX_ACCESS_KEYS {
        create(0).await.unwrap();
    }
    assert!(matches!(create(0).await, Err(AccessError::Invalid(_))));

    seconds.store(50, Ordering::Relaxed);
    for (is_made, left) in [(true, [true, false, true]), (true, [false, false, true]), (false, [false, false, true])] {
        assert_eq!(create(0).await.is_ok(), is_made);
        let listed = access.list_keys(&admin).await.unwrap();
        assert_eq!(short_lived.each_ref().map(|id| listed.iter().any(|key| key.id == *id)), left);
    }
}

/// Keeps the tenant of each write.
#[derive(Default)]
struct Tenants(std::sync::Mutex<Vec<Option<oncekv_types::NameHash>>>);

impl Service for Tenants {
    fn call(&self, request: Request) -> futures_util::future::BoxFuture<'static, oncekv_service::Answer> {
        let Request::Write(write) = request else { unreachable!("it gets only writes") };
        self.0.lock().unwrap().push(write.permit.and_then(|permit| permit.tenant));
        Box::pin(std::future::ready(Err(Error::Unavailable)))
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_s_writes_have_the_share_of_its_prefixes_whichever_key_made_it() {
    let (cluster, tenants) = (Cluster::start().await, Arc::new(Tenants::default()));
    let stored = cluster.a.authenticate(&bearer(&cluster.key(Role::ReadWrite, "").await)).await.unwrap();
    for (key, prefix) in [(&stored, "ada/"), (&cluster.admin, "ada/"), (&stored, "bob/")] {
        let (prefixes, actions) = (vec!["all/".into(), prefix.into()], [oncekv_access::Action::Write].into());
        let issued = cluster.a.issue_token(key, prefixes, actions, REFRESH_INTERVAL * 600).await.unwrap();
        let grant = cluster.b.check_bearer_token(&issued.expose_bearer_token()).await.unwrap();
        let write = Write::new(Key::user("all/a").unwrap(), Change::Delete, Condition::default());
        grant.guard(&(tenants.clone() as Arc<dyn Service>)).call(Request::Write(write)).await.unwrap_err();
    }
    let [ada, again, bob] = tenants.0.lock().unwrap()[..] else { panic!("a write was not passed on") };
    assert!(ada.is_some() && ada == again && ada != bob);
}

/// Leaves the system range as `recover` does, if the survivor has missed all changes of the keys since `kept` was read.
async fn recover(cluster: &Cluster, kept: Answer, asks_for_confirmation: bool) {
    let Ok(Response::Found { item, value: Some(value) }) = kept else { panic!("{kept:?}") };
    let mark = (oncekv_types::unconfirmed_access_key(), Value::default(), Default::default());
    let table = (Key::new(Space::System, "access-keys"), value, item.attributes);
    for (key, value, attributes) in asks_for_confirmation.then_some(mark).into_iter().chain([table]) {
        let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
        cluster.store.call(Request::Write(Write::new(key, put, Condition::default()))).await.unwrap();
    }
    cluster.store.begin_era();
    sleep(2 * REFRESH_INTERVAL).await;
}

async fn stored_keys(cluster: &Cluster) -> Answer {
    cluster.store.call(Request::Get { key: Key::new(Space::System, "access-keys"), value: true }).await
}

#[tokio::test(start_paused = true)]
async fn the_keys_that_a_recovery_has_kept_are_held_until_an_admin_releases_them() {
    let cluster = Cluster::start().await;
    let (revoked, kept) = (cluster.key(Role::Admin, "").await, cluster.key(Role::ReadWrite, "").await);
    let own = cluster.key(Role::Admin, "").await;
    let before = stored_keys(&cluster).await;
    cluster.a.revoke_key(&cluster.admin, &revoked.id).await.unwrap();
    let operator = cluster.a.authenticate(&bearer(&own)).await.unwrap();
    recover(&cluster, before, true).await;
    cluster.a.release_own_key(&operator).await;
    let new = cluster.key(Role::ReadOnly, "").await;
    for node in [&cluster.a, &cluster.b, &cluster.c] {
        for held in [&revoked, &kept] {
            assert_eq!(node.authenticate(&bearer(held)).await, Err(AccessError::KeyHeld));
        }
        for free in [&cluster.first, &own, &new] {
            node.authenticate(&bearer(free)).await.unwrap();
        }
    }
    assert_eq!(cluster.a.list_keys(&operator).await.unwrap().iter().filter(|key| key.held).count(), 2);

    cluster.a.revoke_key(&operator, &revoked.id).await.unwrap();
    cluster.a.release_keys(&operator).await.unwrap();
    assert_eq!(cluster.b.authenticate(&bearer(&revoked)).await, Err(AccessError::BadCredentials));
    cluster.b.authenticate(&bearer(&kept)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_holds_no_key_for_a_recovery_by_an_earlier_release() {
    let cluster = Cluster::start().await;
    let key = cluster.key(Role::ReadWrite, "").await;
    recover(&cluster, stored_keys(&cluster).await, false).await;
    cluster.b.authenticate(&bearer(&key)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_what_depends_on_which_clock_is_right_is_refused_while_they_disagree() {
    const HOUR_MS: u64 = 3_600_000;
    let (first, clocks) = (Credentials::generate(), tokio::sync::watch::Sender::new(Clocks::agreeing_on(HOUR_MS)));
    let shown = clocks.subscribe();
    let access = Access::required(Embedded::new(), first.clone()).with_clock(move || *shown.borrow());
    let admin = access.authenticate(&bearer(&first)).await.unwrap();
    let key = async |hours: u32| {
        let spec = KeySpec { expires_in_seconds: NonZeroU32::new(3600 * hours), ..spec(Role::ReadOnly, "") };
        access.create_key(&admin, spec).await.map(|(_, key)| key.expose_token())
    };
    let token = async |hours| {
        let actions = [oncekv_access::Action::Read].into();
        let issued = access.issue_token(&admin, vec![String::new()], actions, Duration::from_hours(hours)).await;
        issued.map(|it| it.expose_bearer_token())
    };
    let made = [key(0).await, key(1).await, key(3).await, key(9).await, token(1).await, token(3).await, token(9).await];
    let check = async |number: usize| access.check_bearer_token(made[number].as_ref().unwrap()).await.err();
    let unsure = || Some(AccessError::Store(Error::Unavailable));

    // Two hours have passed, or four.
    clocks.send_replace(Clocks { unix_ms: 3 * HOUR_MS, doubt_ms: Some([0, 2 * HOUR_MS as i64]) });
    let (bad, expired) = (Some(AccessError::BadCredentials), Some(AccessError::TokenExpired));
    for (number, refusal) in [None, bad, unsure(), None, expired, unsure(), None].into_iter().enumerate() {
        assert_eq!(check(number).await, refusal, "number {number}");
    }
    assert_eq!([key(0).await.err(), key(1).await.err(), token(1).await.err()], [None, unsure(), unsure()]);

    // The node has just started with a slow clock.
    clocks.send_replace(Clocks { unix_ms: 0, doubt_ms: None });
    assert_eq!([check(0).await, check(1).await, check(4).await], [None, unsure(), unsure()]);
    let hears_the_others = async {
        sleep(Duration::from_millis(200)).await;
        clocks.send_replace(Clocks::agreeing_on(3 * HOUR_MS));
    };
    assert_eq!(tokio::join!(check(1), hears_the_others).0, Some(AccessError::BadCredentials));
}
