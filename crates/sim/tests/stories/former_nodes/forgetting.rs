//! A node that has been forgotten is gone for good, and nothing waits for it.

use crate::{fill, tell, version};
use oncekv_placement::rescue;
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Shape, ms, secs};
use oncekv_types::{
    Change, FolderId, ForgottenFolders, Key, NodeId, Span, Value, Write, forgotten_folders_key, forgotten_key, format,
    node_key,
};

fn change(cluster: &mut Cluster, key: Key, size_bytes: Option<usize>) {
    let write = Write { key, ..cluster.write("", size_bytes) };
    cluster.call(1, Request::Write(write)).unwrap();
}

/// Node 3 joins.
fn join(cluster: &mut Cluster) {
    cluster.join();
    cluster.sleep(secs(20));
}

fn drain_and_destroy(cluster: &mut Cluster) {
    cluster.set_draining(3, true);
    cluster.sleep(secs(20));
    cluster.destroy(3);
    cluster.sleep(secs(5));
}

fn forget_folder(cluster: &mut Cluster) {
    let id = FolderId(cluster.machines[3].media().id);
    let mut write = Write { key: forgotten_folders_key(), ..cluster.write("", Some(8)) };
    let Change::Put { value, .. } = &mut write.change else { unreachable!() };
    *value = Value::new(format::encode(&ForgottenFolders::from([id])));
    cluster.call(1, Request::Write(write)).unwrap();
    cluster.forget_the_dead().unwrap();
}

/// Node 0 may get another disk meanwhile.
fn cold_start(cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster)) {
    (0..3).for_each(|node| cluster.cut_power(node));
    cluster.sleep(rescue::WAIT);
    meanwhile(cluster);
    (0..3).for_each(|node| cluster.start(node));
    cluster.sleep(secs(10));
}

#[test]
fn a_move_to_a_node_that_is_then_forgotten_is_given_up() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..48, 9000);
        let node = cluster.join();
        let id = cluster.id(node);
        let is_learner = |cluster: &mut Cluster| cluster.routes(1).iter().any(|route| route.range.is_learner(id));
        cluster.machines[node].cap_disk(Some(20_000));
        cluster.eventually("no move", |cluster| is_learner(cluster).then_some(()).ok_or("none has begun".into()));
        cluster.destroy(node);
        cluster.sleep(secs(3));
        change(cluster, forgotten_key("n3"), Some(8));
        change(cluster, node_key("n3"), None);
        cluster.machines[node].forgotten = true;
        cluster.sleep(secs(30));
        assert!(!is_learner(cluster));
    });
}

#[test]
fn an_old_disk_does_not_make_the_others_wait_for_a_folder_that_was_forgotten() {
    tell(Shape::tiny(), |cluster| {
        join(cluster);
        drain_and_destroy(cluster);
        let image = cluster.image(0);
        forget_folder(cluster);
        let written = version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(10));

        cold_start(cluster, |cluster| drop(cluster.swap_disk(0, Some(image))));
        (0..3).for_each(|node| assert_eq!(version(cluster.get(node, "k")), written));
    });
}

#[test]
fn a_forgotten_folder_that_calls_while_the_others_start_does_not_make_them_wait() {
    tell(Shape::tiny(), |cluster| {
        join(cluster);
        cluster.set_draining(3, true);
        cluster.sleep(secs(20));
        cluster.cut_power(3);
        cluster.sleep(secs(5));
        forget_folder(cluster);
        cluster.sleep(secs(10));
        cold_start(cluster, |cluster| {
            cut_calls_to(cluster, 3);
            cluster.start(3);
        });
        assert!(!knows(cluster, 0, 3));
        cluster.destroy(3);
        version(cluster.put(0, "k", 100));
    });
}

#[test]
fn a_forget_that_left_no_mark_reaches_a_node_that_missed_it() {
    forget_without_a_mark(&["n0", "n1", "n2"], false);
}

/// It was forgotten in format 2, like all that left no mark.
#[test]
fn an_unmarked_forget_of_a_founder_reaches_a_node_at_its_first_start_after_format_2() {
    forget_without_a_mark(&["n0", "n1", "n2", "n3"], true);
}

#[test]
fn the_first_start_after_format_2_waits_for_no_node_whose_forget_one_has_missed() {
    tell(with_known_founders(), |cluster| {
        // So it takes no missing record for a `forget`, as those releases didn't.
        cluster.machines[0].settings.founders = None;
        join(cluster);
        drain_and_destroy(cluster);
        let written = version(cluster.put(0, "k", 9000));
        cluster.kill(0);
        cluster.sleep(secs(5));
        change(cluster, node_key("n3"), None);
        cluster.machines[3].forgotten = true;
        cluster.sleep(secs(5));
        (1..3).for_each(|node| cluster.kill(node));
        (1..3).for_each(|node| cluster.start(node));
        cluster.sleep(secs(5));
        cluster.start(0);
        cluster.sleep(secs(4));
        (0..3).for_each(|node| cluster.stop(node));
        cluster.sleep(secs(10));
        (0..3).for_each(|node| cluster.machines[node].settings.follows_unmarked_forgets = true);
        cold_start(cluster, |_| {});
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}

/// Releases 0.1.0 and 0.2.0 only deleted its record.
fn forget_without_a_mark(founders: &[&str], is_from_format_2: bool) {
    let mut shape = Shape::tiny();
    shape.settings.follows_unmarked_forgets = is_from_format_2;
    shape.settings.founders = Some(founders.iter().map(|name| NodeId::of(name)).collect());
    tell(shape, |cluster| {
        join(cluster);
        drain_and_destroy(cluster);
        let written = version(cluster.put(0, "k", 9000));
        cluster.kill(0);
        cluster.sleep(secs(5));
        change(cluster, node_key("n3"), None);
        cluster.machines[3].forgotten = true;
        cluster.sleep(secs(5));
        // A new placement doesn't pass the news on.
        (1..3).for_each(|node| cluster.kill(node));
        (0..3).for_each(|node| cluster.start(node));
        cluster.sleep(secs(30));
        assert_eq!(cluster.wait_until_healthy().nodes.len(), 3, "it is listed again");

        (0..3).for_each(|node| cluster.machines[node].settings.follows_unmarked_forgets = false);
        cold_start(cluster, |_| {});
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}

fn with_known_founders() -> Shape {
    let mut shape = Shape::tiny();
    shape.settings.founders = Some(["n0", "n1", "n2"].map(NodeId::of).into());
    shape
}

fn cut_calls_to(cluster: &mut Cluster, callee: usize) {
    (0..3).for_each(|node| cluster.set_cut(node, callee, Some(Cut::Drop)));
}

#[test]
fn a_joiner_that_cannot_be_called_at_first_is_not_taken_for_forgotten() {
    tell(with_known_founders(), |cluster| {
        let joiner = cluster.join();
        cut_calls_to(cluster, joiner);
        for _ in 0..30 {
            cluster.sleep(ms(500));
            assert!(knows(cluster, 0, joiner) || knows(cluster, 1, joiner) || knows(cluster, 2, joiner));
        }
        cluster.heal_network();
        cluster.sleep(secs(10));
        assert!(cluster.wait_until_healthy().nodes.iter().all(|node| node.up));
        version(cluster.put(joiner, "k", 100));
    });
}

#[test]
fn a_joiner_that_cannot_be_called_is_not_waited_for_whether_or_not_it_goes_on_calling() {
    for goes_on in [false, true] {
        tell(with_known_founders(), |cluster| {
            let written = version(cluster.put(0, "k", 9000));
            let joiner = cluster.join();
            cut_calls_to(cluster, joiner);
            cluster.sleep(secs(15));
            cold_start(cluster, |cluster| {
                if !goes_on {
                    cluster.destroy(joiner);
                }
            });
            assert_eq!(version(cluster.get(0, "k")), written);
        });
    }
}

#[test]
fn a_forgotten_node_that_goes_on_calling_is_not_waited_for() {
    tell(with_known_founders(), |cluster| {
        let written = version(cluster.put(0, "k", 9000));
        join(cluster);
        cluster.set_draining(3, true);
        cluster.sleep(secs(20));
        cut_calls_to(cluster, 3);
        cluster.sleep(secs(5));
        change(cluster, forgotten_key("n3"), Some(8));
        change(cluster, node_key("n3"), None);
        cluster.sleep(secs(10));
        cold_start(cluster, |_| ());
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}

fn knows(cluster: &mut Cluster, node: usize, other: usize) -> bool {
    let Ok(Response::Routes { nodes, .. }) = cluster.call(node, Request::Routes(Span::system())) else { return false };
    nodes.iter().any(|info| info.id() == cluster.id(other))
}
