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
async fn a_replaced_folder_that_has_met_its_successor_stays_out_until_its_mark_is_deleted() {
    let plan = Plan::new(3);
    let (mut hosts, old) = (replace_third(&plan, &plan.joiner("n3")).await, &plan.nodes[2]);
    let error = last_words(&start(old).await.unwrap()).await;
    assert!(error.is::<StaysOut>(), "{error}");

    hosts[2].stop().await;
    let error = start(old).await.err().expect("it has taken its name back");
    assert!(error.is::<StaysOut>(), "{error}");
    assert_says(&error.to_string(), "written off: a node named \"n3\" is running already");
    assert_eq!(inspect(&old.dir, drop).unwrap().found.faults, 0);

    fs::remove_file(old.dir.join("written-off")).unwrap();
    hosts[2] = start(old).await.unwrap();
    assert_saved(&hosts[2]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_gets_its_name_back_from_a_predecessor_that_was_let_in_meanwhile() {
    let plan = Plan::new(3);
    let successor = plan.joiner("n3");
    let mut hosts = replace_third(&plan, &successor).await;
    hosts[2].stop().await;
    let predecessor = start(&plan.nodes[2]).await.unwrap();
    assert_saved(&predecessor).await;

    hosts[2] = start(&successor).await.unwrap();
    assert_says(&last_words(&predecessor).await.to_string(), "written off");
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

/// Copies have their originals' ranks, as all folders from before 0.4.0 have one rank.
#[tokio::test(flavor = "multi_thread")]
async fn two_predecessors_that_let_each_other_in_oust_no_working_successor_of_their_rank() {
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
        assert_says(&last_words(predecessor).await.to_string(), "written off");
    }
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
    let last = |answer| if let Response::Routes { mut routes, .. } = answer { routes.pop() } else { None };
    let route = until(&hosts[0], Request::Routes(Span::prefix(Key::user("doc").unwrap())), last).await;
    stop_all(&hosts).await;
    route.range
}

/// Recovers the range on n3.
async fn recover(host: &Host, range: Descriptor, survivors: &[&str]) {
    let survivors = Some(survivors.iter().map(|name| NodeId::of(name)).collect());
    until(host, Request::ForceRange { node: NodeId::of("n3"), range, survivors }, Some).await;
    assert_serves(host).await;
}

fn empty_first(plan: &Plan) -> Config {
    Config { join: vec![plan.nodes[2].peer_address()], ..plan.config("n1") }
}

async fn assert_kept_from_third(real: &Host, time: Duration) {
    let began = std::time::Instant::now();
    while began.elapsed() < time {
        sleep(Duration::from_millis(200)).await;
        let sees_it = |status: &ClusterStatus| status.nodes.iter().any(|node| node.name == "n3" && node.up);
        let has_met = tokio::select! {
            _ = real.failed() => true,
            answer = real.service().call(Request::Status) => matches!(answer, Ok(Response::Status(it)) if sees_it(&it)),
        };
        assert!(!has_met, "the two have met");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_written_off_folder_that_is_recovered_by_itself_never_reaches_its_cluster() {
    let plan = Plan::new(3);
    let (range, rescued) = (write_off_third(&plan).await, start(&plan.nodes[2]).await.unwrap());
    recover(&rescued, range, &["n3"]).await;
    let real = [start(&plan.nodes[0]).await.unwrap(), start(&plan.nodes[1]).await.unwrap()];
    assert_kept_from_third(&real[0], Duration::from_secs(3)).await;
    rescued.stop().await;
    let restarted = start(&plan.nodes[2]).await.unwrap();
    assert_kept_from_third(&real[0], Duration::from_secs(3)).await;
    restarted.stop().await;

    let successor = start(&plan.joiner("n3")).await.unwrap();
    healthy(&real[0], 3).await;
    assert_serves(&real[0]).await;
    successor.stop().await;
    stop_all(&real).await;
}

/// In a cluster of five or more, `recover` asks for that.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the two have met")]
async fn nor_does_one_that_is_recovered_beside_an_empty_node() {
    let plan = Plan::new(3);
    let (range, rescued) = (write_off_third(&plan).await, start(&plan.nodes[2]).await.unwrap());
    let empty = start(&empty_first(&plan)).await.unwrap();
    recover(&rescued, range, &["n1", "n3"]).await;
    empty.stop().await;
    assert_kept_from_third(&start(&plan.nodes[1]).await.unwrap(), PATIENCE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_has_been_a_member_again_is_recovered_like_any_other() {
    let plan = Plan::new(3);
    let range = write_off_third(&plan).await;
    let hosts = plan.start().await;
    let has_ended = |_| (!plan.nodes[2].dir.join("was-written-off").exists()).then_some(());
    until(&hosts[2], Request::Status, has_ended).await;
    stop_all(&hosts).await;

    let survivor = start(&plan.nodes[2]).await.unwrap();
    recover(&survivor, range, &["n3"]).await;
    let joiner = start(&empty_first(&plan)).await.unwrap();
    assert_serves(&joiner).await;
    stop_all(&[survivor, joiner]).await;
}
