//! Two folders with one name.

use super::*;

async fn last_words(host: &Host) -> anyhow::Error {
    timeout(PATIENCE, host.failed()).await.expect("the node goes on")
}

/// Stops n3, and starts `successor` in its place.
async fn replace_third(plan: &Plan, successor: &Config) -> Vec<Host> {
    let mut hosts = plan.start().await;
    save(&hosts[0]).await;
    hosts[2].stop().await;
    hosts[2] = start(successor).await.unwrap();
    assert_saved(&hosts[2]).await;
    healthy(&hosts[0], 3).await;
    hosts
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_folder_stays_out_though_its_successor_is_down_and_its_mark_is_deleted() {
    let plan = Plan::new(3);
    let (successor, old) = (plan.joiner("n3"), &plan.nodes[2]);
    let mut hosts = replace_third(&plan, &successor).await;
    hosts[2].stop().await;
    let error = last_words(&start(old).await.unwrap()).await;
    assert!(error.is::<StaysOut>(), "{error}");
    let error = start(old).await.err().expect("it has taken its name back");
    assert!(error.is::<StaysOut>(), "{error}");
    assert_says(&error.to_string(), "written off: another folder has replaced it");
    assert_eq!(inspect(&old.dir, &[], drop).unwrap().found.faults, 0);

    fs::remove_file(old.dir.join("written-off")).unwrap();
    assert_says(&failure(old).await, "written off");
    hosts[2] = start(&successor).await.unwrap();
    assert_saved(&hosts[2]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_folder_at_its_successor_s_address_catches_up() {
    let plan = Plan::new(3);
    let (mut hosts, old) = (plan.start().await, &plan.nodes[2]);
    hosts[2].stop().await;
    hosts[2] = start(&Config { dir: plan.root.path().join("new"), ..old.clone() }).await.unwrap();
    assert_serves(&hosts[2]).await;
    healthy(&hosts[0], 3).await;
    save(&hosts[0]).await;
    hosts[2].stop().await;

    hosts[2] = start(old).await.unwrap();
    assert_saved(&hosts[2]).await;
    healthy(&hosts[0], 3).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_lost_its_index_still_keeps_a_retired_folder_out() {
    let plan = Plan::new(3);
    stop_all(&replace_third(&plan, &plan.joiner("n3")).await).await;
    tables(&plan.nodes[0]).iter().for_each(|table| fs::write(table, "damaged").unwrap());
    let judge = start(&plan.nodes[0]).await.unwrap();
    assert_says(&failure(&plan.nodes[2]).await, "written off");
    judge.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_learns_from_a_greeting_which_folders_are_retired() {
    let plan = Plan::new(3);
    stop_all(&replace_third(&plan, &plan.joiner("n3")).await).await;
    fs::remove_dir_all(&plan.nodes[0].dir).unwrap();
    // No range serves, so it can't read the entry.
    let [empty, member] = [start(&plan.nodes[0]).await.unwrap(), start(&plan.nodes[1]).await.unwrap()];
    let has_replicas = |answer| matches!(answer, Response::Replicas(it) if !it.is_empty()).then_some(());
    until(&empty, Request::Replicas { node: NodeId::of("n2") }, has_replicas).await;
    member.stop().await;
    assert_says(&failure(&plan.nodes[2]).await, "written off");
    empty.stop().await;
}

/// Two empty nodes at once are never whole, as after starts on bare mount points.
#[tokio::test(flavor = "multi_thread")]
async fn real_folders_that_are_not_retired_may_take_their_names_back() {
    let plan = Plan::new(3);
    let mut hosts = plan.start().await;
    save(&hosts[0]).await;
    stop_all(&hosts[1..]).await;
    let empty = |name| Config { join: vec![plan.nodes[0].peer_address()], ..plan.config(name) };
    let (second, third) = (empty("n2"), empty("n3"));
    (hosts[1], hosts[2]) = (start(&second).await.unwrap(), start(&third).await.unwrap());
    for name in ["n2", "n3"] {
        let has_replicas = |answer| matches!(answer, Response::Replicas(it) if !it.is_empty()).then_some(());
        until(&hosts[0], Request::Replicas { node: NodeId::of(name) }, has_replicas).await;
    }
    stop_all(&hosts[1..]).await;
    (hosts[1], hosts[2]) = (start(&plan.nodes[1]).await.unwrap(), start(&plan.nodes[2]).await.unwrap());
    healthy(&hosts[0], 3).await;
    assert_saved(&hosts[2]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_predecessor_ends_though_its_address_now_leads_to_its_successor() {
    let plan = Plan::new(3);
    let mut old = plan.nodes[2].clone();
    let hosts = replace_third(&plan, &Config { dir: plan.root.path().join("new"), ..old.clone() }).await;
    (old.peer.advertise, old.peer.listen) = (Some(old.peer_address()), free_address());
    assert_says(&failure(&old).await, "written off");
    assert_saved(&hosts[2]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_predecessor_ends_though_nobody_can_call_its_successor() {
    let plan = Plan::new(3);
    let mut successor = plan.joiner("n3");
    let mut hosts = replace_third(&plan, &successor).await;
    hosts[2].stop().await;
    let nowhere = free_address();
    successor.peer.advertise = Some(nowhere.into());
    hosts[2] = start(&successor).await.unwrap();
    for host in &hosts[..2] {
        let has_called = |answer| matches!(answer, Response::Routes { nodes, .. } if nodes.iter().any(|it| it.peer_address == nowhere.to_string()));
        until(host, Request::Routes(Span::system()), |answer| has_called(answer).then_some(())).await;
    }
    assert_says(&failure(&plan.nodes[2]).await, "written off");
    stop_all(&hosts).await;
}

/// A copy has its original's id, so neither is ever retired.
#[tokio::test(flavor = "multi_thread")]
async fn two_originals_that_let_each_other_in_oust_no_copy_that_is_on_record() {
    let mut plan = Plan::new(3);
    stop_all(&plan.start().await).await;
    let old = plan.nodes[1..].to_vec();
    for (number, old) in [1, 2].into_iter().zip(&old) {
        plan.nodes[number] = Config { join: old.founders.clone(), ..plan.config(&old.name) };
        founders::copy(&old.dir, &plan.nodes[number].dir);
    }
    let mut hosts = plan.start().await;
    save(&hosts[1]).await;
    hosts[0].stop().await;
    let predecessors = futures_util::future::try_join_all(old.iter().map(start)).await.unwrap();
    sleep(Duration::from_secs(1)).await;

    hosts[0] = start(&plan.nodes[0]).await.unwrap();
    for predecessor in &predecessors {
        let error = last_words(predecessor).await;
        assert!(error.is::<StaysOut>(), "{error}");
        assert_says(&error.to_string(), "has that one on record");
    }
    assert!(old.iter().all(|config| !config.dir.join("written-off").exists()));
    healthy(&hosts[0], 3).await;
    assert_saved(&hosts[0]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_folder_with_a_name_that_is_in_use_may_be_given_another() {
    let plan = Plan::new(3);
    let (hosts, mistyped) = (plan.start().await, plan.joiner("n1"));
    let error = last_words(&start(&mistyped).await.unwrap()).await;
    assert!(error.is::<StaysOut>(), "{error}");
    let renamed = start(&Config { name: "n4".into(), ..mistyped }).await.unwrap();
    healthy(&renamed, 4).await;
    renamed.stop().await;
    stop_all(&hosts).await;
}

async fn assert_serves(host: &Host) {
    assert_eq!(until(host, Request::Get { key: document(0).0, value: true }, Some).await, Response::Absent);
}

/// Writes n3 off, deletes its mark, and stops all nodes. Returns the users' only range.
async fn write_off_third(plan: &Plan) -> Descriptor {
    let mut hosts = plan.start().await;
    hosts[2].stop().await;
    hosts[2] = start(&plan.joiner("n3")).await.unwrap();
    assert_serves(&hosts[2]).await;
    healthy(&hosts[0], 3).await;
    assert_says(&failure(&plan.nodes[2]).await, "written off");
    fs::remove_file(plan.nodes[2].dir.join("written-off")).unwrap();
    let range = users_range(&hosts[0]).await;
    stop_all(&hosts).await;
    range
}

async fn users_range(host: &Host) -> Descriptor {
    let last = |answer| if let Response::Routes { mut routes, .. } = answer { routes.pop() } else { None };
    until(host, Request::Routes(Span::prefix(Key::user("doc").unwrap())), last).await.range
}

fn force_on_third(range: Descriptor, survivors: &[&str]) -> Request {
    let survivors = Some(survivors.iter().map(|name| NodeId::of(name)).collect());
    Request::ForceRange { node: NodeId::of("n3"), range, survivors }
}

async fn recover(host: &Host, range: Descriptor, survivors: &[&str]) {
    until(host, force_on_third(range, survivors), Some).await;
    assert_serves(host).await;
}

fn empty_first(plan: &Plan) -> Config {
    Config { join: vec![plan.nodes[2].peer_address()], ..plan.config("n1") }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_range_is_recovered_on_a_folder_that_was_written_off() {
    let plan = Plan::new(3);
    let (range, old) = (write_off_third(&plan).await, start(&plan.nodes[2]).await.unwrap());
    let states = until(&old, Request::Replicas { node: NodeId::of("n3") }, Some).await;
    assert!(matches!(states, Response::Replicas(states) if states[0].was_written_off == Some(true)));
    assert_eq!(old.service().call(force_on_third(range, &["n3"])).await, Err(Error::Unavailable));
    old.stop().await;
}

/// In a cluster of five or more, `recover` asks for the empty node.
#[tokio::test(flavor = "multi_thread")]
async fn a_rescued_folder_never_reaches_its_old_cluster_nor_does_an_empty_node_beside_it() {
    let plan = Plan::new(3);
    let range = write_off_third(&plan).await;
    let apart = Config { founders: vec![plan.nodes[2].peer_address()], ..plan.nodes[2].clone() };
    rescue(&apart).unwrap();
    let rescued = [start(&apart).await.unwrap(), start(&empty_first(&plan)).await.unwrap()];
    recover(&rescued[0], range, &["n1", "n3"]).await;

    let real = [start(&plan.nodes[0]).await.unwrap(), start(&plan.nodes[1]).await.unwrap()];
    let successor = start(&plan.joiner("n3")).await.unwrap();
    healthy(&real[0], 3).await;
    save(&real[0]).await;
    assert_serves(&rescued[0]).await;
    assert_saved(&successor).await;
    successor.stop().await;
    stop_all(&real).await;
    stop_all(&rescued).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_member_joins_no_rescued_folder_that_calls_it_or_that_its_settings_name() {
    for has_moved in [false, true] {
        let plan = Plan::new(3);
        stop_all(&plan.start().await).await;
        let mut apart = plan.nodes[2].clone();
        apart.peer.listen = if has_moved { free_address() } else { apart.peer.listen };
        apart.founders = vec![apart.peer_address()];
        rescue(&apart).unwrap();
        fs::remove_dir_all(&plan.nodes[1].dir).unwrap();
        let hosts = [start(&apart).await.unwrap(), start(&plan.nodes[1]).await.unwrap()];
        until(&hosts[0], Request::Metrics, Some).await;
        sleep(Duration::from_secs(2)).await;
        assert_stays_out(&hosts[1]).await;
        stop_all(&hosts).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_release_0_4_0_has_set_apart_starts_only_once_it_is_rescued() {
    let plan = Plan::new(1);
    assert_says(&rescue(&plan.nodes[0]).unwrap_err().to_string(), "never been in a cluster");
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    assert_says(&rescue(&plan.nodes[0]).unwrap_err().to_string(), "in use");
    stop_all(&hosts).await;
    fs::write(plan.nodes[0].dir.join("set-apart"), "").unwrap();
    assert_says(&failure(&plan.nodes[0]).await, "oncekv rescue");
    rescue(&plan.nodes[0]).unwrap();
    let hosts = plan.start().await;
    assert_saved(&hosts[0]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_written_off_folder_that_has_been_a_member_again_is_recovered_like_any_other() {
    let plan = Plan::new(3);
    stop_all(&plan.start().await).await;
    fs::write(plan.nodes[2].dir.join("was-written-off"), "").unwrap();
    let hosts = plan.start().await;
    let range = users_range(&hosts[0]).await;
    let has_ended = |_| (!plan.nodes[2].dir.join("was-written-off").exists()).then_some(());
    until(&hosts[2], Request::Status, has_ended).await;
    stop_all(&hosts).await;

    let survivor = start(&plan.nodes[2]).await.unwrap();
    recover(&survivor, range, &["n3"]).await;
    let joiner = start(&empty_first(&plan)).await.unwrap();
    assert_serves(&joiner).await;
    stop_all(&[survivor, joiner]).await;
}
