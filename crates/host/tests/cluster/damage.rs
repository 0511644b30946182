//! Folders that are damaged, unreadable or gone.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_loses_its_whole_index_keeps_its_values_until_a_peer_refills_it() {
    let plan = Plan::new(3);
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    stop_all(&hosts).await;

    let victim = &plan.nodes[2];
    fs::write(victim.dir.join("identity.a"), "damaged").unwrap();
    tables(victim).iter().for_each(|table| fs::write(table, "damaged").unwrap());
    let values = || BTreeSet::from_iter(files(&victim.dir, "log").into_iter().map(|path| fs::read(path).unwrap()));
    let (before, alone) = (values(), start(victim).await.unwrap());
    until(&alone, Request::Metrics, Some).await;
    let get = Request::Get { key: Key::user("any").unwrap(), value: true };
    assert_eq!(alone.service().call(get).await, Err(Error::Unavailable));
    alone.stop().await;
    assert!(!before.is_empty() && values().is_superset(&before));

    let hosts = plan.start().await;
    hosts[0].stop().await;
    assert_saved(&hosts[2]).await;
    stop_all(&hosts).await;
}

/// Reading it gives EIO, as a bad sector does.
const BAD_SECTOR: &str = "/proc/self/mem";

fn replace_with_link(path: &Path, target: impl AsRef<Path>) {
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink(target, path).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_unreadable_copy_of_the_identity_or_the_manifest_costs_nothing() {
    let plan = Plan::new(1);
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    stop_all(&hosts).await;
    for side in ["a", "b"] {
        let copies = ["identity", "index/manifest"].map(|name| plan.nodes[0].dir.join(name).with_extension(side));
        copies.iter().for_each(|copy| replace_with_link(copy, BAD_SECTOR));
        let hosts = plan.start().await;
        assert_saved(&hosts[0]).await;
        stop_all(&hosts).await;
        assert!(copies.iter().all(|copy| fs::read(copy).is_ok()), "copy {side} was not mended");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unreadable_index_is_refilled_but_one_that_is_only_out_of_reach_is_kept() {
    let plan = Plan::new(3);
    let mut hosts = plan.start().await;
    save(&hosts[0]).await;
    hosts[2].stop().await;
    let (victim, aside) = (&plan.nodes[2], plan.root.path().join("aside"));

    // Like a lack of rights or of file handles, a link to itself says nothing of the data.
    let table = tables(victim).remove(0);
    fs::copy(&table, &aside).unwrap();
    replace_with_link(&table, &table);
    assert_says(&failure(victim).await, "symbolic links");
    fs::rename(&aside, &table).unwrap();
    assert_eq!(inspect(&victim.dir, &[], drop).unwrap().found.faults, 0);

    ["a", "b"]
        .iter()
        .for_each(|side| replace_with_link(&victim.dir.join("index/manifest").with_extension(side), BAD_SECTOR));
    assert_says(&inspect(&victim.dir, &[], drop).unwrap().found.examples[0], "Input/output error");
    hosts[2] = start(victim).await.unwrap();
    healthy(&hosts[2], 3).await;
    hosts[0].stop().await;
    assert_saved(&hosts[2]).await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_mount_has_gone_stops_and_does_not_start_afresh_beneath_it() {
    let plan = Plan::new(3);
    let hosts = plan.start().await;
    let (victim, aside) = (&plan.nodes[2], plan.root.path().join("aside"));
    fs::rename(&victim.dir, &aside).unwrap();
    fs::create_dir(&victim.dir).unwrap();
    save(&hosts[0]).await;
    save(&hosts[0]).await;
    assert_says(&timeout(PATIENCE, hosts[2].failed()).await.unwrap().to_string(), "deleted, moved or unmounted");
    assert!(!victim.dir.join("index").exists());
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_nodes_folder_can_be_checked() {
    let plan = Plan::new(1);
    let (hosts, dir) = (plan.start().await, &plan.nodes[0].dir);
    save(&hosts[0]).await;
    assert_says(&inspect(dir, &[], drop).unwrap_err().to_string(), "in use");
    stop_all(&hosts).await;
    let found = inspect(dir, &[], drop).unwrap().found;
    assert!(found.faults == 0 && found.live_bytes >= SIZES.iter().sum::<usize>() as u64, "{found:?}");

    files(dir, "log").iter().for_each(|segment| fs::write(segment, vec![1; 1 << 20]).unwrap());
    let found = inspect(dir, &[], drop).unwrap().found;
    assert!(found.faults == 3 && found.examples[0].starts_with("\"doc/150000\": "), "{found:?}");
    tables(&plan.nodes[0]).iter().for_each(|table| fs::remove_file(table).unwrap());
    assert_says(&inspect(dir, &[], drop).unwrap().found.examples[0], "the index is damaged");
}
