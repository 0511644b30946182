//! Stamps and tombstones: how they begin in an upgrade, travel with a copy, and are erased.

use crate::{members, tell, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Shape, ms, secs};
use oncekv_types::{Item, Key, Span, Stamp, Write};
use oncekv_wire::{Message, Op, Reply, RowKind};
use std::{cell::Cell, rc::Rc};

fn put(cluster: &mut Cluster, key: &str) -> Item {
    let node = cluster.any_node();
    cluster.eventually("no put", |cluster| cluster.put(node, key, 100).map_err(|error| error.to_string()));
    match cluster.get(node, key) {
        Ok(Response::Found { item, .. }) => item,
        other => panic!("{other:?}"),
    }
}

fn second(item: &Item) -> u64 {
    item.modified_unix_ms / 1000
}

fn set_clocks(cluster: &mut Cluster, skew_ms: i64) {
    cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = skew_ms);
    cluster.sleep(secs(3));
}

/// The key's tombstone's stamp, or else the horizon, once every replica has the same.
fn deleted_by(cluster: &mut Cluster, key: &str) -> Stamp {
    cluster.eventually("not verified", Cluster::verify);
    cluster.deleted_by(0, &Key::user(key).unwrap()).expect("the key is absent")
}

/// No key with this name is ever written.
fn horizon(cluster: &mut Cluster) -> Stamp {
    deleted_by(cluster, "never")
}

fn purge_tombstones(cluster: &mut Cluster) {
    let span = Span::prefix(Key::user("k").unwrap());
    assert!(matches!(cluster.call(0, Request::DropBases(span)), Ok(Response::Step(_))));
}

#[test]
fn no_date_that_was_read_holds_after_all_clocks_are_set_back_by_an_hour() {
    for (deletes, purges) in [(false, false), (true, false), (true, true)] {
        tell(Shape::default(), |cluster| {
            let mut seen = Vec::new();
            for skew_ms in [0, 1_800_000, 3_600_000] {
                set_clocks(cluster, skew_ms);
                seen.push(second(&put(cluster, "k")));
            }
            if deletes {
                cluster.delete(0, "k").unwrap();
            }
            if purges {
                purge_tombstones(cluster);
            }
            // The clocks come to the very second of the first value again.
            set_clocks(cluster, -9000);
            let (item, other) = (put(cluster, "k"), put(cluster, "l"));
            assert!(!seen.iter().any(|&date| item.is_unmodified_since(date)), "{seen:?} {item:?}");
            assert!(second(&item).max(second(&other)) <= seen[0] + 1, "{seen:?} {item:?} {other:?}");
            assert_eq!(other.is_unmodified_since(second(&other)), !purges);
        });
    }
}

#[test]
fn a_date_that_was_read_does_not_hold_for_an_older_value_that_is_restored() {
    tell(Shape::default(), |cluster| {
        let seen = second(&put(cluster, "k"));
        let mut write = cluster.write("k", Some(100));
        let oncekv_types::Change::Put { modified_unix_ms, .. } = &mut write.change else { unreachable!() };
        *modified_unix_ms = Some(oncekv_types::GivenDate::new((seen - 3600) * 1000));
        version(cluster.call(0, Request::Write(write)));
        let Ok(Response::Found { item, .. }) = cluster.get(0, "k") else { panic!("it is gone") };
        assert!(second(&item) == seen - 3600 && !item.is_unmodified_since(seen), "{seen} {item:?}");
    });
}

#[test]
fn a_tombstone_is_kept_for_as_long_as_the_settings_say_and_then_raises_the_horizon() {
    let mut shape = Shape::default();
    shape.settings.keep_changes = secs(40);
    tell(shape, |cluster| {
        let stored = put(cluster, "k").stamp();
        cluster.delete(0, "k").unwrap();
        let deleted = deleted_by(cluster, "k");
        cluster.sleep(secs(35));
        assert!(horizon(cluster) <= stored && stored < deleted);
        cluster.sleep(secs(15));
        assert_eq!(horizon(cluster), deleted);
    });
}

#[test]
fn erasing_spares_the_tombstone_of_a_key_that_is_deleted_again_meanwhile() {
    tell(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        put(cluster, "k");
        cluster.delete(0, "k").unwrap();
        let first = deleted_by(cluster, "k");
        cluster.machines[leader].disk_time = ms(50)..ms(51);
        let [again, delete] = [Some(100), None].map(|size| Request::Write(cluster.write("k", size)));
        let purge = Request::DropBases(Span::prefix(Key::user("k").unwrap()));
        for call in [again, delete, purge].map(|request| cluster.submit(leader, request)) {
            cluster.wait(call).unwrap();
        }
        assert!(horizon(cluster) <= first);
    });
}

#[test]
fn a_paused_node_that_repair_has_replaced_need_not_have_a_deleted_key_s_next_value() {
    let mut shape = Shape { nodes: 4, ..Shape::default() };
    shape.settings.repair_after = secs(4);
    tell(shape, |cluster| {
        put(cluster, "k");
        cluster.delete(0, "k").unwrap();
        cluster.eventually("not verified", Cluster::verify);
        let [leader, follower, _] = members(cluster, "k");
        cluster.pause(follower, secs(600), false);
        version(cluster.put(leader, "k", 100));
        version(cluster.get(leader, "k"));
        cluster.sleep(secs(20));
        assert!(cluster.deleted_by(follower, &Key::user("k").unwrap()).is_some());
        let ranges = cluster.eventually("not verified", |cluster| cluster.verify_via(leader));
        cluster.check_tombstones(&ranges);
        // The last checks may ask any node, and would wait out the pause.
        cluster.kill(follower);
    });
}

/// The follower's copy lacks one row of the kind.
fn spoil_a_copy(kind: RowKind) {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        put(cluster, "k");
        let delete = Write { idempotency_key: Some("once".into()), ..cluster.write("k", None) };
        cluster.call(leader, Request::Write(delete)).unwrap();
        let asked = Rc::new(Cell::new(None));
        cluster.script.alter = Some(Box::new(move |_, message| match message {
            Message::Call { id, op: Op::ListRows { kind: named, .. } } if *named == kind.named() => {
                asked.set(Some(*id))
            }
            Message::Return { id, result: Ok(Reply::Rows { rows, .. }) } if asked.get() == Some(*id) => rows.clear(),
            _ => {}
        }));
        cluster.swap_disk(follower, None);
        cluster.start(follower);
        cluster.sleep(secs(3));
        cluster.wait_until_healthy();
    });
}

#[test]
#[should_panic = "replicas differ"]
fn verify_finds_a_replica_that_lacks_a_tombstone() {
    spoil_a_copy(RowKind::Tombstone);
}

#[test]
#[should_panic = "replicas differ"]
fn verify_finds_a_replica_that_lacks_a_receipt() {
    spoil_a_copy(RowKind::Receipt);
}
