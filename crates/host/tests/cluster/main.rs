//! Nodes in one process, on real folders and sockets: how they found, join, refuse each other and recover.

mod certificates;
mod damage;
mod founders;
mod names;

use oncekv_host::{Config, Host, StaysOut, init, inspect, make_secrets, renew_certificates, rescue, start};
use oncekv_service::*;
use oncekv_types::*;
use std::{
    collections::BTreeSet,
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Semaphore,
    time::{sleep, timeout},
};

const PATIENCE: Duration = Duration::from_secs(60);

/// On an IP address of its own, so that no other test takes the port while its node is down.
fn free_address() -> SocketAddr {
    let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap()
}

struct Plan {
    root: TempDir,
    nodes: Vec<Config>,
}

impl Plan {
    fn new(founders: usize) -> Self {
        let mut plan = Self { root: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), nodes: Vec::new() };
        plan.nodes = (1..=founders).map(|number| plan.config(&format!("n{number}"))).collect();
        let addresses: Vec<_> = plan.nodes.iter().map(Config::peer_address).collect();
        plan.nodes.iter_mut().for_each(|config| config.founders = addresses.clone());
        plan.nodes.iter().for_each(|config| init(config).unwrap());
        plan
    }

    fn config(&self, name: &str) -> Config {
        let address = free_address();
        let mut config = Config::new(name, "test", self.root.path().join(address.ip().to_string()));
        config.peer.listen = address;
        config.set("storage.capacity=512MiB").unwrap();
        config
    }

    fn joiner(&self, name: &str) -> Config {
        Config { join: vec![self.nodes[1].peer_address()], ..self.config(name) }
    }

    async fn start(&self) -> Vec<Host> {
        let hosts = futures_util::future::try_join_all(self.nodes.iter().map(start)).await.unwrap();
        healthy(&hosts[0], hosts.len()).await;
        hosts
    }

    fn secure(&self, config: &mut Config, authority: &str) {
        let names = [config.peer.listen.ip().to_string()];
        let folder = make_secrets(&self.root.path().join(authority), &names, "token").unwrap().remove(0);
        let file = |name| Some(folder.join(name));
        (config.tls.ca, config.tls.cert, config.tls.key) = (file("ca.crt"), file("node.crt"), file("node.key"));
    }
}

/// Asks until `accept` likes the answer.
async fn until<T>(host: &Host, request: Request, accept: impl Fn(Response) -> Option<T>) -> T {
    let mut last = None;
    let asking = async {
        loop {
            let answer = last.insert(host.service().call(request.clone()).await).clone();
            if let Some(found) = answer.ok().and_then(&accept) {
                return found;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, asking).await.unwrap_or_else(|_| panic!("no good answer to {request:?}: {last:?}"))
}

async fn healthy(host: &Host, nodes: usize) {
    let is_healthy = |status: &ClusterStatus| {
        (status.health == Health::Healthy || nodes < 3) && status.nodes.iter().filter(|node| node.up).count() == nodes
    };
    until(host, Request::Status, |answer| matches!(answer, Response::Status(it) if is_healthy(&it)).then_some(())).await
}

fn document(size_bytes: usize) -> (Key, Value) {
    let bytes: Vec<_> = (0..size_bytes).map(|at| (at % 251) as u8).collect();
    (Key::user(&format!("doc/{size_bytes}")).unwrap(), Value::new(bytes.into()))
}

const SIZES: [usize; 5] = [0, 100, 5000, 150_000, MAX_VALUE_BYTES];

async fn save(host: &Host) {
    for (key, value) in SIZES.map(document) {
        let change = Change::Put { value, attributes: Attributes::new(), modified_unix_ms: None, guard: None };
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
        until(host, Request::Write(write), Some).await;
    }
}

async fn assert_saved(host: &Host) {
    for (key, expected) in SIZES.map(document) {
        let found = until(host, Request::Get { key, value: true }, Some).await;
        assert!(matches!(&found, Response::Found { value: Some(value), .. } if *value == expected), "{found:?}");
    }
}

async fn stop_all(hosts: &[Host]) {
    futures_util::future::join_all(hosts.iter().map(Host::stop)).await;
}

async fn assert_stays_out(host: &Host) {
    sleep(Duration::from_secs(1)).await;
    assert_eq!(host.service().call(Request::Metrics).await, Err(Error::Unavailable));
}

/// Why the node would not start, or gave up.
async fn failure(config: &Config) -> String {
    match start(config).await {
        Ok(host) => timeout(PATIENCE, host.failed()).await.expect("the node goes on").to_string(),
        Err(error) => format!("{error:#}"),
    }
}

#[track_caller]
fn assert_says(text: &str, expected: &str) {
    assert!(text.contains(expected), "{text}");
}

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some(extension.as_ref())).collect()
}

fn tables(config: &Config) -> Vec<PathBuf> {
    files(&config.dir.join("index"), "table")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_founded_only_with_every_founder_and_only_once() {
    let plan = Plan::new(3);
    let early = [start(&plan.nodes[0]).await.unwrap(), start(&plan.nodes[1]).await.unwrap()];
    assert_stays_out(&early[0]).await;
    stop_all(&early).await;
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    stop_all(&hosts).await;

    fs::remove_dir_all(&plan.nodes[0].dir).unwrap();
    fs::create_dir_all(plan.nodes[0].dir.join("lost+found")).unwrap();
    let hosts = plan.start().await;
    assert_saved(&hosts[0]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_founders_wait_for_their_cluster_and_found_no_other() {
    for founders in [1, 3] {
        let plan = Plan::new(founders);
        let hosts = plan.start().await;
        save(&hosts[0]).await;
        stop_all(&hosts).await;
        assert_says(&init(&plan.nodes[0]).unwrap_err().to_string(), "in a cluster already");
        assert!(plan.nodes.iter().all(|config| !config.dir.join("founder").exists()));

        let aside = |config: &Config| config.dir.with_file_name(&config.name);
        plan.nodes.iter().for_each(|config| fs::rename(&config.dir, aside(config)).unwrap());
        // One mark is not enough for three.
        plan.nodes.iter().skip(1).take(1).for_each(|config| init(config).unwrap());
        let emptied = futures_util::future::try_join_all(plan.nodes.iter().map(start)).await.unwrap();
        assert_stays_out(&emptied[0]).await;
        stop_all(&emptied).await;

        for config in &plan.nodes {
            fs::remove_dir_all(&config.dir).unwrap();
            fs::rename(aside(config), &config.dir).unwrap();
        }
        let hosts = plan.start().await;
        assert_saved(&hosts[0]).await;
        stop_all(&hosts).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn all_nodes_may_come_back_at_new_addresses_or_at_each_others() {
    let mut plan = Plan::new(3);
    plan.nodes.extend([4, 5, 6].map(|number| plan.joiner(&format!("n{number}"))));
    let mut hosts = plan.start().await;
    save(&hosts[0]).await;
    for round in 0..6 {
        stop_all(&hosts).await;
        let mut addresses: Vec<_> = plan.nodes.iter().map(|config| config.peer.listen).collect();
        addresses.rotate_left(round);
        if round % 2 == 0 {
            addresses.fill_with(free_address);
        }
        for (config, &address) in plan.nodes.iter_mut().zip(&addresses) {
            config.peer.listen = address;
            let seeds = if config.join.is_empty() { &mut config.founders } else { &mut config.join };
            *seeds = addresses[..3].iter().map(|&seed| seed.into()).collect();
        }
        hosts = plan.start().await;
    }
    assert_saved(&hosts[5]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_joins_through_any_member_and_may_move_but_not_take_a_live_name() {
    let plan = Plan::new(3);
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    let mut fourth = plan.joiner("n4");
    let joined = start(&fourth).await.unwrap();
    assert_saved(&joined).await;

    for name in ["n1", "n2"] {
        assert_says(&failure(&plan.joiner(name)).await, &format!("a node named {name:?} is running already"));
    }
    joined.stop().await;
    fourth.peer.listen = free_address();
    let moved = start(&fourth).await.unwrap();
    assert_saved(&moved).await;
    healthy(&hosts[0], 4).await;
    moved.stop().await;
    stop_all(&hosts).await;
}

/// It would wait for that one after a long absence, and so would every node that asked it for its peers.
#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_is_not_told_of_a_founder_that_was_forgotten() {
    let plan = Plan::new(4);
    let hosts = plan.start().await;
    let write = |key, change| {
        Request::Write(Write {
            key,
            change,
            condition: Condition::default(),
            idempotency_key: None,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        })
    };
    let value = Value::new(Default::default());
    let mark = Change::Put { value, attributes: Attributes::new(), modified_unix_ms: None, guard: None };
    let knows_it = |answer| match answer {
        Response::Routes { nodes, .. } => nodes.iter().any(|info| info.name == "n4"),
        other => panic!("{other:?}"),
    };
    until(&hosts[1], write(drain_key("n4"), mark.clone()), Some).await;
    let is_drained = |status: &ClusterStatus| status.nodes.iter().any(|node| node.name == "n4" && node.replicas == 0);
    until(&hosts[1], Request::Status, |it| matches!(it, Response::Status(it) if is_drained(&it)).then_some(())).await;
    hosts[3].stop().await;
    until(&hosts[1], write(forgotten_key("n4"), mark), Some).await;
    until(&hosts[1], write(node_key("n4"), Change::Delete), Some).await;
    until(&hosts[1], Request::Routes(Span::system()), |answer| (!knows_it(answer)).then_some(())).await;

    // No placement is left to put the new node right.
    hosts[0].stop().await;
    hosts[2].stop().await;
    let joiner = start(&plan.joiner("n5")).await.unwrap();
    assert!(!knows_it(until(&joiner, Request::Routes(Span::system()), Some).await));
    joiner.stop().await;
    hosts[1].stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_and_ports_that_are_not_the_nodes_own_are_refused() {
    let (plan, other) = (Plan::new(3), Plan::new(1));
    let (hosts, first) = (plan.start().await, &plan.nodes[0]);
    assert_says(&failure(first).await, "is in use by another process");
    assert_says(&failure(&Config { dir: plan.root.path().join("x"), ..first.clone() }).await, "can't listen on");
    assert_says(&failure(&Config { cluster: "other".into(), ..plan.joiner("n4") }).await, "another cluster");

    hosts[0].stop().await;
    assert_says(&failure(&Config { name: "n9".into(), ..first.clone() }).await, "belongs to node \"n1\"");
    assert_says(&failure(&Config { cluster: "x".into(), ..first.clone() }).await, "belongs to cluster \"test\"");
    assert_says(&failure(&Config { dir: plan.root.path().into(), ..first.clone() }).await, "no node's identity");
    stop_all(&other.start().await).await;
    assert_says(&failure(&Config { dir: other.nodes[0].dir.clone(), ..first.clone() }).await, "another cluster");
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_capacity_beyond_any_disk_is_no_limit() {
    let mut plan = Plan::new(1);
    plan.nodes[0].set("storage.capacity=99999PiB").unwrap();
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    assert_saved(&hosts[0]).await;
    stop_all(&hosts).await;
}

/// Passes bytes on in small pieces, and flips a bit in each of the first three connections that carry a megabyte.
async fn faulty_proxy(listener: tokio::net::TcpListener, target: SocketAddr, flips: Arc<Semaphore>) {
    while let Ok((caller, _)) = listener.accept().await {
        let flips = flips.clone();
        tokio::spawn(async move {
            let (mut from_callee, mut to_callee) = TcpStream::connect(target).await?.into_split();
            let (mut from_caller, mut to_caller) = caller.into_split();
            let forward = async {
                let (mut piece, mut passed) = ([0; 3001], 0);
                while let count @ 1.. = from_caller.read(&mut piece).await? {
                    if (passed..passed + count).contains(&(1 << 20)) && flips.forget_permits(1) == 1 {
                        piece[0] ^= 1;
                    }
                    passed += count;
                    to_callee.write_all(&piece[..count]).await?;
                }
                std::io::Result::Ok(0)
            };
            tokio::select! { ended = forward => ended, ended = tokio::io::copy(&mut from_callee, &mut to_caller) => ended }
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn links_recover_from_damage_on_the_way() {
    let (mut plan, flips) = (Plan::new(3), Arc::new(Semaphore::new(3)));
    let proxies = [free_address(), free_address(), free_address()];
    for (config, proxy) in plan.nodes.iter_mut().zip(proxies) {
        (config.peer.advertise, config.founders) = (Some(proxy.into()), proxies.map(Into::into).into());
        let listener = tokio::net::TcpListener::bind(proxy).await.unwrap();
        tokio::spawn(faulty_proxy(listener, config.peer.listen, flips.clone()));
    }
    let hosts = plan.start().await;
    for host in &hosts {
        save(host).await;
        assert_saved(host).await;
    }
    assert_eq!(flips.available_permits(), 0);
    healthy(&hosts[0], 3).await;
    stop_all(&hosts).await;
}
