//! A date that a client got with one value never holds for a later one.

mod undone;

use crate::{members, tell, tell_in_every_format, version};
use oncekv_service::{Answer, Request, Response};
use oncekv_sim::{Cluster, Shape, ms, secs};
use oncekv_types::{Condition, DeleteSpan, Item, Key, Outcome, Span, Write};
use oncekv_wire::{Body, Message};

fn read(cluster: &mut Cluster, node: usize) -> Item {
    match cluster.get(node, "k") {
        Ok(Response::Found { item, .. }) => item,
        other => panic!("{other:?}"),
    }
}

fn second(item: &Item) -> u64 {
    item.modified_unix_ms / 1000
}

#[test]
fn a_last_modified_does_not_hold_for_the_next_value_even_after_a_delete() {
    tell_in_every_format(Shape::default(), |cluster| {
        let mut seen = Vec::new();
        for deletes in [false, true, true, false, true] {
            if deletes {
                cluster.delete(0, "k").unwrap();
            }
            version(cluster.put(1, "k", 100));
            let item = read(cluster, 2);
            assert!(!seen.iter().any(|&date| item.is_unmodified_since(date)), "{seen:?} {item:?}");
            seen.push(second(&item));
        }
        for _ in 0..3 {
            cluster.sleep(ms(700));
            let append = cluster.append("k", 10);
            version(cluster.call(0, Request::Write(append)));
            let item = read(cluster, 2);
            assert!(!seen.iter().any(|&date| item.is_unmodified_since(date)), "{seen:?} {item:?}");
            seen.push(second(&item));
        }
        cluster.sleep(secs(3));
        version(cluster.put(1, "k", 100));
        let item = read(cluster, 2);
        assert!(item.is_unmodified_since(second(&item)));
    });
}

/// Some S3 clients leave out of a listing what is dated after it began.
#[test]
fn no_write_is_dated_in_a_second_that_has_yet_to_begin() {
    tell_in_every_format(Shape::default(), |cluster| {
        for turn in 0..20 {
            let answer = match turn % 4 {
                1 => {
                    let append = cluster.append("k", 10);
                    cluster.call(0, Request::Write(append))
                }
                2 => cluster.delete(0, "k").and_then(|_| cluster.put(0, "k", 100)),
                _ => cluster.put(0, "k", 100),
            };
            let (dated, other) = (date_of(answer), date_of(cluster.put(0, &format!("k{turn}"), 100)));
            assert!(dated / 1000 <= other / 1000, "{dated} is ahead of {other} in turn {turn}");
        }
    });
}

#[test]
fn a_key_that_is_saved_twice_in_a_second_is_not_dated_after_the_next_key_that_is_saved() {
    tell(Shape::default(), |cluster| {
        let dates = ["k", "k", "l"].map(|key| date_of(cluster.put(0, key, 100)));
        assert!(dates.is_sorted(), "{dates:?}");
    });
}

#[test]
fn the_date_of_an_edit_does_not_hold_for_a_put_after_a_delete() {
    tell_in_every_format(Shape::default(), |cluster| {
        for _ in 0..3 {
            version(cluster.put(0, "k", 100));
            cluster.sleep(secs(3));
            let append = cluster.append("k", 10);
            version(cluster.call(0, Request::Write(append)));
            let seen = second(&read(cluster, 2));
            cluster.delete(0, "k").unwrap();
            version(cluster.put(1, "k", 100));
            assert!(!read(cluster, 2).is_unmodified_since(seen));
        }
    });
}

#[test]
fn a_put_after_a_delete_allows_for_a_clock_that_is_a_little_slow() {
    tell_in_every_format(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 100));
        cluster.sleep(secs(20));
        cluster.delete(0, "k").unwrap();
        version(cluster.put(0, "k", 100));
        let item = read(cluster, 0);
        assert!(!item.is_unmodified_since(second(&item) + 2), "{item:?}");

        cluster.delete(0, "k").unwrap();
        cluster.sleep(secs(20));
        version(cluster.put(0, "k", 100));
        let item = read(cluster, 0);
        assert!(item.is_unmodified_since(second(&item) + 2), "{item:?}");
    });
}

#[test]
fn a_put_after_a_delete_of_its_prefix_allows_for_a_clock_that_is_a_little_slow() {
    tell_in_every_format(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 100));
        cluster.sleep(secs(20));
        let span = Span::prefix(Key::user("k").unwrap());
        let delete = DeleteSpan { span, idempotency_key: "once".into(), permit: None, expiry: None };
        cluster.call(0, Request::DeleteSpan(delete)).unwrap();
        version(cluster.put(0, "k", 100));
        let item = read(cluster, 0);
        assert!(!item.is_unmodified_since(second(&item) + 2), "{item:?}");
    });
}

#[test]
fn a_deleted_value_of_a_fast_clock_is_remembered_after_its_leader_has_died() {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        cluster.machines[leader].wall_skew_ms = 50_000;
        version(cluster.put(leader, "k", 100));
        let seen = second(&read(cluster, leader));
        cluster.delete(leader, "k").unwrap();
        cluster.kill(leader);
        cluster.sleep(secs(25));
        version(cluster.put(follower, "k", 100));
        assert!(!read(cluster, follower).is_unmodified_since(seen));
    });
}

#[test]
fn puts_that_overlap_are_dated_one_after_another() {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        let puts = [100, 200].map(|size| {
            let write = cluster.write("k", Some(size));
            cluster.submit(leader, Request::Write(write))
        });
        let date = |answer| match answer {
            Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) => modified_unix_ms / 1000,
            other => panic!("{other:?}"),
        };
        let [earlier, later] = puts.map(|put| date(cluster.wait(put)));
        let item = read(cluster, leader);
        assert!(!item.is_unmodified_since(earlier.min(later)), "{earlier} {later} {item:?}");
    });
}

#[test]
fn a_refused_put_uses_up_no_date() {
    tell_in_every_format(Shape::default(), |cluster| {
        for _ in 0..3 {
            let write = Write { condition: Condition::version(Default::default()), ..cluster.write("k", Some(100)) };
            cluster.call(0, Request::Write(write)).unwrap();
        }
        version(cluster.put(0, "k", 100));
        let item = read(cluster, 0);
        assert!(item.is_unmodified_since(second(&item)) && item.is_unmodified_since(second(&item) + 1), "{item:?}");
    });
}

#[test]
fn a_leader_whose_clock_is_wrong_dates_writes_by_the_others() {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        version(cluster.put(leader, "k", 100));
        for (skew_ms, is_one_down) in [(-120_000, false), (86_400_000, false), (-120_000, true)] {
            let before = second(&read(cluster, leader));
            cluster.machines[leader].wall_skew_ms = skew_ms;
            if is_one_down {
                cluster.kill(follower);
            }
            cluster.sleep(secs(30));
            version(cluster.put(leader, "k", 100));
            let passed_s = second(&read(cluster, leader)).wrapping_sub(before);
            assert!((29..=32).contains(&passed_s), "{passed_s} with {skew_ms}");
        }
    });
}

/// Puts the key with a clock that is 50 s fast, before that is overruled. Returns its `Last-Modified`.
fn put_ahead(cluster: &mut Cluster, leader: usize) -> u64 {
    cluster.machines[leader].wall_skew_ms = 50_000;
    version(cluster.put(leader, "k", 100));
    second(&read(cluster, leader))
}

fn date_of(answer: Answer) -> u64 {
    match answer {
        Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) => modified_unix_ms,
        other => panic!("{other:?}"),
    }
}

fn put_again(cluster: &mut Cluster, node: usize) -> Item {
    cluster.eventually("no put", |cluster| cluster.put(node, "k", 100).map_err(|error| error.to_string()));
    read(cluster, node)
}

fn restart_all(cluster: &mut Cluster) {
    cluster.nodes().for_each(|node| cluster.stop(node));
    assert!(cluster.run_until(secs(20), |cluster| cluster.machines.iter().all(|machine| !machine.is_up())));
    cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
    cluster.nodes().for_each(|node| cluster.start(node));
}

#[test]
fn the_date_of_a_deleted_value_outlives_a_restart_of_every_node() {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        let seen = put_ahead(cluster, leader);
        cluster.delete(leader, "k").unwrap();
        restart_all(cluster);
        let item = put_again(cluster, 0);
        assert!(!item.is_unmodified_since(seen) && item.is_unmodified_since(second(&item)), "{seen} {item:?}");
    });
}

#[test]
fn the_margin_after_a_delete_outlives_a_restart_of_every_node() {
    tell_in_every_format(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 100));
        cluster.sleep(secs(20));
        cluster.delete(0, "k").unwrap();
        restart_all(cluster);
        let item = put_again(cluster, 0);
        assert!(!item.is_unmodified_since(second(&item) + 2), "{item:?}");
    });
}

#[test]
fn a_copy_of_a_range_brings_the_date_of_a_deleted_value() {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, second_member, third] = members(cluster, "k");
        let seen = put_ahead(cluster, leader);
        cluster.delete(leader, "k").unwrap();
        for node in [second_member, third] {
            cluster.swap_disk(node, None);
            cluster.start(node);
            cluster.sleep(secs(3));
            cluster.wait_until_healthy();
        }
        cluster.kill(leader);
        let item = put_again(cluster, third);
        assert!(!item.is_unmodified_since(seen), "{seen} {item:?}");
    });
}

#[test]
fn a_clock_that_is_set_back_dates_no_put_before_a_deleted_value() {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        // One fast clock would soon be overruled.
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 50_000);
        let seen = put_ahead(cluster, leader);
        cluster.delete(leader, "k").unwrap();
        cluster.sleep(secs(20));
        version(cluster.put(leader, "l", 100));
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
        cluster.sleep(secs(1));
        let item = put_again(cluster, leader);
        assert!(!item.is_unmodified_since(seen) && item.is_unmodified_since(second(&item)), "{seen} {item:?}");
    });
}

#[test]
fn a_new_leader_dates_a_put_after_one_that_it_has_yet_to_apply() {
    tell_in_every_format(Shape::default(), |cluster| {
        let [leader, follower, third] = members(cluster, "k");
        cluster.script.censor = Some(Box::new(move |from, _, message| {
            let has_entries = |body: &Body| matches!(body, Body::Append { entries, .. } if !entries.is_empty());
            from == leader && matches!(message, Message::Group(it) if !has_entries(&it.body))
        }));
        cluster.machines[leader].wall_skew_ms = 50_000;
        let first_unix_ms = date_of(cluster.put(leader, "k", 100));
        cluster.sleep(ms(100));
        cluster.kill(leader);
        cluster.script = Default::default();
        // A put that is sent to the dead leader waits for the next term's first commit anyway.
        cluster.sleep(ms(20));
        let puts = [follower, third].map(|node| {
            cluster.machines[node].disk_time = ms(50)..ms(60);
            let write = cluster.write("k", Some(100));
            cluster.submit(node, Request::Write(write))
        });
        for put in puts {
            assert!(date_of(cluster.wait(put)) >= first_unix_ms);
        }
    });
}
