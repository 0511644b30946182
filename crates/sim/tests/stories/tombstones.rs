//! Stamps and tombstones: how they begin in an upgrade, travel with a copy, and are erased.

use crate::{fill, in_format_4, members, tell, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Load, Nemesis, Shape, ms, secs};
use oncekv_types::{Format, Item, Key, Span, Stamp, Write};
use oncekv_wire::{Body, Message, Op, Reply, RowKind};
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

pub fn install_format_5(cluster: &mut Cluster) {
    for node in cluster.nodes() {
        cluster.stop(node);
        assert!(cluster.run_until(secs(20), |cluster| !cluster.machines[node].is_up()));
        cluster.machines[node].settings.release.newest_format = Format::FIFTH;
        cluster.start(node);
        cluster.wait_until_healthy();
    }
    cluster.shape.settings.release.newest_format = Format::FIFTH;
}

pub fn require_format_5(cluster: &mut Cluster) {
    let require = |cluster: &mut Cluster| cluster.call(0, Request::RequireFormat(Format::FIFTH));
    cluster.eventually("not required", |cluster| require(cluster).map_err(|error| error.to_string()));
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
fn the_dates_of_format_4_do_not_hold_for_the_values_of_format_5() {
    tell(in_format_4(Shape::default()), |cluster| {
        set_clocks(cluster, 200_000);
        let old = ["k", "l"].map(|key| put(cluster, key));
        cluster.delete(0, "k").unwrap();
        set_clocks(cluster, 0);
        install_format_5(cluster);
        require_format_5(cluster);
        while put(cluster, "m").stamped.is_none() {
            cluster.sleep(ms(100));
        }
        for (old, new) in old.iter().zip(["k", "l"].map(|key| put(cluster, key))) {
            assert!(old.stamped.is_none() && !new.is_unmodified_since(second(old)), "{old:?} {new:?}");
        }
    });
}

#[test]
fn a_new_leader_that_is_behind_on_the_format_puts_no_unstamped_value_over_a_stamped_one() {
    tell(in_format_4(Shape::default()), |cluster| {
        install_format_5(cluster);
        // Placement spreads the leaders again.
        cluster.sleep(secs(30));
        let [leader, follower, third] = members(cluster, "k");
        cluster.script.alter = Some(Box::new(move |to, message| {
            if let Message::Return { result: Ok(Reply::Update(update)), .. } = message
                && to != leader
            {
                update.formats.active = Format::FOURTH;
            }
        }));
        require_format_5(cluster);
        assert!(
            cluster.run_until(secs(20), |cluster| cluster.machines[leader].media().formats.active == Format::FIFTH)
        );
        cluster.sleep(ms(100));
        // Only one that is behind gets the first stamped entry, and doesn't hear that it has committed.
        let is_behind = |&node: &usize| cluster.machines[node].media().formats.active == Format::FOURTH;
        let heir = [follower, third].into_iter().find(is_behind).expect("only placement's node can know better");
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            let has_entries = |body: &Body| matches!(body, Body::Append { entries, .. } if !entries.is_empty());
            from == leader && matches!(message, Message::Group(it) if to != heir || !has_entries(&it.body))
        }));
        version(cluster.put(leader, "k", 100));
        let first = cluster.get(leader, "k");
        assert!(matches!(&first, Ok(Response::Found { item, .. }) if item.stamped.is_some()), "{first:?}");
        cluster.kill(leader);
        cluster.sleep(ms(20));
        cluster.script.censor = None;
        let puts = [follower, third].map(|node| {
            cluster.machines[node].disk_time = ms(50)..ms(60);
            let write = cluster.write("k", Some(100));
            cluster.submit(node, Request::Write(write))
        });
        puts.into_iter().for_each(|put| _ = version(cluster.wait(put)));
        let Ok(Response::Found { item, .. }) = cluster.get(follower, "k") else { panic!("it is gone") };
        assert!(item.stamped.is_some(), "{item:?}");
    });
}

#[test]
fn stamps_begin_while_ranges_split_merge_and_fail_over() {
    tell(in_format_4(Shape::tiny()), |cluster| {
        fill(cluster, 0, 0..60, 3000);
        install_format_5(cluster);
        let (gap, keys, value_bytes) = (ms(2)..ms(20), 0..60, 100..4000);
        let (write_percent, delete_percent, edit_percent, scan_percent) = (50, 30, 10, 10);
        cluster.set_load(Some(Load {
            gap,
            keys,
            write_percent,
            delete_percent,
            edit_percent,
            batch_percent: 0,
            scan_percent,
            value_bytes,
        }));
        cluster.meddling_until = cluster.now + secs(10);
        cluster.sleep(secs(2));
        require_format_5(cluster);
        Nemesis::default().rampage(cluster);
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
