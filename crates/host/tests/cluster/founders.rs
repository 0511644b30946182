//! Old copies of a sole founder's folder, founders that another cluster calls, and what a joiner is told.

use super::*;
use std::{fs::File, process::Command, time::SystemTime};

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

async fn witness_of(host: &Host) -> PathBuf {
    let own = |answer| if let Response::Routes { mut nodes, .. } = answer { nodes.pop()?.folder_id() } else { None };
    let ending = format!("{:016x}", until(host, Request::Routes(Span::system()), own).await.0);
    let mut files = fs::read_dir("/dev/shm").unwrap().flatten().map(|entry| entry.path());
    files.find(|path| path.to_string_lossy().ends_with(&ending)).unwrap()
}

/// Stops the node, and takes its witness as a reboot would. That could otherwise prove a copy of the folder old.
async fn switch_off(host: &Host) {
    let witness = witness_of(host).await;
    host.stop().await;
    fs::remove_file(witness).unwrap();
}

/// A sole founder whose folder was copied, and the two nodes that joined afterwards. All are stopped.
struct Grown {
    plan: Plan,
    image: PathBuf,
}

impl Grown {
    async fn new(copy_after_founding: bool) -> Self {
        Self::from(Plan::new(1), copy_after_founding).await
    }

    async fn from(mut plan: Plan, copy_after_founding: bool) -> Self {
        if copy_after_founding {
            stop_all(&plan.start().await).await;
        }
        let (image, join) = (plan.root.path().join("image"), plan.nodes[0].founders.clone());
        copy(&plan.nodes[0].dir, &image);
        if !copy_after_founding {
            File::open(image.join("founder")).unwrap().set_modified(SystemTime::now() - PATIENCE).unwrap();
        }
        plan.nodes.extend(["n2", "n3"].map(|name| Config { join: join.clone(), ..plan.config(name) }));
        let hosts = plan.start().await;
        let has_all = |status: &ClusterStatus| status.nodes.iter().all(|node| node.replicas == status.ranges);
        let is_done = |answer| matches!(answer, Response::Status(it) if has_all(&it) && it.ranges_moving == 0);
        until(&hosts[0], Request::Status, |answer| is_done(answer).then_some(())).await;
        save(&hosts[0]).await;
        switch_off(&hosts[0]).await;
        stop_all(&hosts).await;
        Self { plan, image }
    }

    async fn start_on_image(&self) -> Host {
        start(&Config { dir: self.image.clone(), ..self.plan.nodes[0].clone() }).await.unwrap()
    }

    async fn start_others(&self) -> Vec<Host> {
        futures_util::future::try_join_all(self.plan.nodes[1..].iter().map(start)).await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_of_a_sole_founder_catches_up_if_its_cluster_calls() {
    for copy_after_founding in [false, true] {
        let grown = Grown::new(copy_after_founding).await;
        let others = grown.start_others().await;
        assert_saved(&others[0]).await;
        let old = grown.start_on_image().await;
        healthy(&others[0], 3).await;
        assert_saved(&old).await;
        old.stop().await;
        stop_all(&others).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_has_served_alone_is_written_off_when_its_cluster_calls() {
    for copy_after_founding in [false, true] {
        let grown = Grown::new(copy_after_founding).await;
        let old = grown.start_on_image().await;
        until(&old, Request::Get { key: Key::user("any").unwrap(), value: true }, Some).await;
        let others = grown.start_others().await;
        let error = timeout(PATIENCE, old.failed()).await.expect("the old copy goes on");
        assert_says(&error.to_string(), "written off: it has served alone");
        assert_saved(&others[0]).await;
        stop_all(&others).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_of_a_sole_founder_serves_nothing_alone_if_its_settings_name_others() {
    let mut grown = Grown::new(true).await;
    let join = grown.plan.nodes[1..].iter().map(Config::peer_address).collect();
    (grown.plan.nodes[0].founders, grown.plan.nodes[0].join) = (Vec::new(), join);
    let get = Request::Get { key: document(100).0, value: true };
    let stopped = grown.start_on_image().await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(stopped.service().call(get).await, Err(Error::Unavailable));
    stopped.stop().await;

    let (old, others) = (grown.start_on_image().await, grown.start_others().await);
    assert_saved(&old).await;
    old.stop().await;
    stop_all(&others).await;
}

/// A sole founder whose settings are from this file.
fn with_file(name: &str) -> Plan {
    let mut plan = Plan::new(1);
    plan.nodes[0].source = oncekv_host::config::Source::File(plan.root.path().join(name));
    plan
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_of_a_sole_founder_serves_nothing_alone_beside_the_note_that_its_cluster_has_grown() {
    for copy_after_founding in [false, true] {
        let grown = Grown::from(with_file("n1.toml"), copy_after_founding).await;
        let old = grown.start_on_image().await;
        sleep(Duration::from_secs(5)).await;
        assert_stays_out(&old).await;
        let others = grown.start_others().await;
        assert_saved(&old).await;
        old.stop().await;
        stop_all(&others).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_of_a_sole_founder_serves_nothing_alone_though_it_has_the_witness_of_its_time() {
    let plan = with_file("n1.toml");
    let hosts = plan.start().await;
    let witness = witness_of(&hosts[0]).await;
    stop_all(&hosts).await;
    let (at_the_move, left_behind) = (plan.root.path().join("at the move"), fs::read(&witness).unwrap());
    copy(&plan.nodes[0].dir, &at_the_move);
    let grown = Grown { image: at_the_move, ..Grown::from(plan, true).await };

    fs::write(witness, left_behind).unwrap();
    let old = grown.start_on_image().await;
    sleep(Duration::from_secs(3)).await;
    assert_stays_out(&old).await;
    let others = grown.start_others().await;
    assert_saved(&old).await;
    old.stop().await;
    stop_all(&others).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_that_cannot_write_that_note_lets_nobody_join() {
    let plan = with_file("no folder/n1.toml");
    let hosts = plan.start().await;
    let joiner = start(&Config { join: plan.nodes[0].founders.clone(), ..plan.config("n2") }).await.unwrap();
    assert_stays_out(&joiner).await;
    fs::create_dir(plan.root.path().join("no folder")).unwrap();
    healthy(&hosts[0], 2).await;
    joiner.stop().await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_whose_settings_name_new_nodes_lets_them_join_after_a_reboot() {
    let mut plan = Plan::new(1);
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    stop_all(&hosts).await;
    // Its new id has no witness.
    rescue(&plan.nodes[0]).unwrap();
    let joiner = Config { join: std::mem::take(&mut plan.nodes[0].founders), ..plan.config("n2") };
    plan.nodes[0].join = vec![joiner.peer_address()];
    plan.nodes.push(joiner);
    let hosts = plan.start().await;
    assert_saved(&hosts[1]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_joins_such_a_copy_takes_no_member_s_name() {
    let grown = Grown::new(true).await;
    let old = grown.start_on_image().await;
    until(&old, Request::Get { key: Key::user("any").unwrap(), value: true }, Some).await;
    let join = grown.plan.nodes[0].founders.clone();
    let joiner = start(&Config { join, ..grown.plan.config("n2") }).await.unwrap();
    healthy(&old, 2).await;

    let others = grown.start_others().await;
    assert_saved(&others[0]).await;
    let ended = timeout(Duration::from_secs(3), others[0].failed()).await;
    assert!(ended.is_err(), "{ended:?}");
    stop_all(&others).await;
    stop_all(&[old, joiner]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_disk_that_went_on_is_kept_from_the_cluster_that_grew_from_its_copy() {
    let mut plan = Plan::new(1);
    stop_all(&plan.start().await).await;
    let (original, image) = (plan.nodes[0].clone(), plan.root.path().join("image"));
    copy(&original.dir, &image);
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    switch_off(&hosts[0]).await;

    plan.nodes[0].dir = image;
    plan.nodes.extend(["n2", "n3"].map(|name| Config { join: original.founders.clone(), ..plan.config(name) }));
    let hosts = plan.start().await;
    hosts[0].stop().await;
    assert_says(&failure(&original).await, "written off: it has served alone");
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_at_a_dead_member_s_address_joins_only_the_cluster_that_its_settings_name() {
    for is_founder in [true, false] {
        let (old, mut new) = (Plan::new(3), Plan::new(3));
        let old_hosts = old.start().await;
        save(&old_hosts[0]).await;
        old_hosts[2].stop().await;
        new.nodes[2].peer.listen = old.nodes[2].peer.listen;
        let addresses: Vec<_> = new.nodes.iter().map(Config::peer_address).take(2 + usize::from(is_founder)).collect();
        new.nodes.iter_mut().for_each(|config| config.founders.clone_from(&addresses));
        if !is_founder {
            new.nodes[2] = Config { peer: new.nodes[2].peer.clone(), ..new.joiner("n3") };
        }

        let early = start(&new.nodes[2]).await.unwrap();
        assert_stays_out(&early).await;
        let hosts = [start(&new.nodes[0]).await.unwrap(), start(&new.nodes[1]).await.unwrap(), early];
        healthy(&hosts[2], 3).await;
        let (key, _) = document(100);
        assert_eq!(until(&hosts[2], Request::Get { key, value: true }, Some).await, Response::Absent);
        stop_all(&hosts).await;
        stop_all(&old_hosts).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_single_node_goes_on_when_a_retired_cluster_calls_it_by_its_name() {
    let old = Plan::new(3);
    stop_all(&old.start().await).await;
    let first = &old.nodes[0];
    let config = Config { dir: old.root.path().join("new"), founders: vec![first.peer_address()], ..first.clone() };
    init(&config).unwrap();
    File::open(config.dir.join("founder")).unwrap().set_modified(SystemTime::now() - PATIENCE).unwrap();
    let new = start(&config).await.unwrap();
    save(&new).await;

    let retired = start(&old.nodes[1]).await.unwrap();
    let ended = timeout(Duration::from_secs(3), new.failed()).await;
    assert!(ended.is_err(), "{ended:?}");
    assert_saved(&new).await;
    stop_all(&[new, retired]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_not_founded_while_its_first_founder_cannot_be_called() {
    let plan = Plan::new(3);
    let mut configs = plan.nodes.clone();
    (configs[0].peer.advertise, configs[0].peer.listen) = (Some(configs[0].peer_address()), free_address());
    let hosts = futures_util::future::try_join_all(configs.iter().map(start)).await.unwrap();
    assert_stays_out(&hosts[0]).await;
    stop_all(&hosts).await;

    let hosts = plan.start().await;
    save(&hosts[0]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_is_not_told_of_a_caller_that_has_never_answered() {
    let plan = Plan::new(3);
    let hosts = plan.start().await;
    let mut uncallable = plan.joiner("n4");
    uncallable.peer.advertise = Some(free_address().into());
    let knows_n4 = |answer| match answer {
        Response::Routes { nodes, .. } => Some(nodes.iter().any(|node| node.name == "n4")),
        _ => None,
    };
    let (routes, visitor) = (Request::Routes(Span::system()), start(&uncallable).await.unwrap());
    until(&hosts[1], routes.clone(), |answer| knows_n4(answer).filter(|&knows| knows)).await;
    visitor.stop().await;

    // It would wait for every node that it knows, and have its fellows do so.
    let empty = start(&plan.joiner("n5")).await.unwrap();
    assert!(!until(&empty, routes, knows_n4).await);
    empty.stop().await;
    stop_all(&hosts).await;
}

/// A file in the place of their index ends them just before they would have stored the charter.
#[tokio::test(flavor = "multi_thread")]
async fn two_founders_that_end_as_the_cluster_is_founded_are_not_taken_for_emptied_disks() {
    let plan = Plan::new(3);
    let others = futures_util::future::try_join_all(plan.nodes[1..].iter().map(start)).await.unwrap();
    let obstacles = Vec::from_iter(plan.nodes[1..].iter().map(|config| config.dir.join("index")));
    obstacles.iter().for_each(|path| fs::write(path, "").unwrap());
    let first = start(&plan.nodes[0]).await.unwrap();
    for other in &others {
        timeout(PATIENCE, other.failed()).await.expect("it goes on");
    }
    stop_all(&others).await;
    first.stop().await;
    drop((first, others));
    obstacles.iter().for_each(|path| fs::remove_file(path).unwrap());
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    stop_all(&hosts).await;
}
