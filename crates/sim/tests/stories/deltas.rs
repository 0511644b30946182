//! Drafts that are stored compressed, or as their difference from a base.

use crate::{checked_bases::count_checks, members, tell, time_to_write, version};
use oncekv_service::{Health, Request, Response};
use oncekv_sim::{Cluster, Cut, Shape, ms, secs};
use oncekv_types::{ByteRange, Change, Error, Form, Item, Key, Space, Value, Write};
use oncekv_wire::{Lane, Message, Op, Refusal};
use std::{cell::RefCell, collections::BTreeMap, ops::Range, rc::Rc};

/// The drafts of this key are random bytes.
const PHOTO: &str = "photo3";

fn uncached() -> Shape {
    let mut shape = Shape::default();
    shape.settings.storage.cache_bytes = 0;
    shape
}

/// Returns the text.
#[track_caller]
fn save(cluster: &mut Cluster, node: usize, key: &str, new_bytes: Option<usize>) -> Value {
    let write = cluster.save_draft(key, new_bytes);
    let Change::Put { value, .. } = write.change.clone() else { unreachable!("a draft is put") };
    version(cluster.call(node, Request::Write(write)));
    value
}

#[track_caller]
fn read(cluster: &mut Cluster, node: usize, key: &str) -> (Item, Value) {
    match cluster.get(node, key) {
        Ok(Response::Found { item, value: Some(value) }) => (item, value),
        other => panic!("{key} gave {other:?}"),
    }
}

fn spoil_base(cluster: &mut Cluster, text: &Value, nodes: &[usize]) {
    cluster.sleep(secs(1));
    let blob = oncekv_codec::compress(text).blob;
    for &node in nodes {
        assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, blob.bytes()) > 0);
    }
}

#[test]
fn saves_through_any_node_write_little_and_read_back_whole() {
    tell(uncached(), |cluster| {
        save(cluster, 0, "k", Some(100_000));
        for round in 0..60 {
            let text = save(cluster, round % 3, "k", None);
            assert_eq!(read(cluster, (round + 1) % 3, "k").1, text);
        }
        let saved_bytes = cluster.metrics(0).disk.written_bytes_total;
        assert!(saved_bytes < 1_000_000, "61 saves of 100 KB wrote {saved_bytes} bytes");
        assert!(cluster.metrics(0).client_bytes_total > Some(6_000_000));
    });
}

/// The bytes of values that each node sends each other, while drafts are saved through this one.
fn traffic_of_saves(cluster: &mut Cluster, node: usize) -> BTreeMap<(usize, usize), u64> {
    save(cluster, node, "k", Some(100_000));
    cluster.sleep(secs(1));
    let traffic = Rc::new(RefCell::new(BTreeMap::new()));
    let counted = traffic.clone();
    cluster.script.censor = Some(Box::new(move |from, to, message| {
        let bytes: u64 = message.values().into_iter().map(Value::size_bytes).sum();
        *counted.borrow_mut().entry((from, to)).or_default() += bytes;
        false
    }));
    let mut text = Value::default();
    for _ in 0..5 {
        text = save(cluster, node, "k", None);
        cluster.sleep(secs(1));
    }
    let traffic = traffic.take();
    assert_eq!(read(cluster, node, "k").1, text);
    traffic
}

#[test]
fn a_follower_forwards_only_a_save_s_delta_and_does_not_get_it_back() {
    tell(uncached(), |cluster| {
        let [leader, follower, third] = members(cluster, "k");
        let traffic = traffic_of_saves(cluster, follower);
        assert!(traffic[&(follower, leader)] < 20_000, "{traffic:?}");
        assert_eq!([traffic[&(leader, follower)], traffic[&(leader, third)]], [0, traffic[&(follower, leader)]]);
    });
}

#[test]
fn a_save_through_a_node_with_no_replica_leaves_its_zone_only_as_a_delta() {
    tell(Shape { nodes: 6, zones: 3, ..uncached() }, |cluster| {
        cluster.sleep(secs(30));
        let members = members(cluster, "k");
        let outsider = cluster.nodes().find(|node| !members.contains(node) && node % 3 != members[0] % 3).unwrap();
        let traffic = traffic_of_saves(cluster, outsider);
        assert!(traffic.iter().all(|((from, to), &bytes)| from % 3 == to % 3 || bytes < 20_000), "{traffic:?}");
    });
}

#[test]
fn a_delta_from_a_follower_that_has_missed_a_new_base_is_refused_and_the_value_sent() {
    tell(uncached(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        save(cluster, leader, "k", Some(100_000));
        cluster.sleep(secs(1));
        let was_refused = Rc::new(RefCell::new(false));
        let noted = was_refused.clone();
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            *noted.borrow_mut() |= matches!(message, Message::Return { result: Err(Refusal::NeedsValue), .. });
            to == follower && message.lane() == Lane::Log
        }));
        version(cluster.put(leader, "k", 500));
        let text = save(cluster, follower, "k", None);
        assert!(was_refused.take());
        assert_eq!(read(cluster, leader, "k").1, text);
    });
}

#[test]
fn a_save_that_a_follower_encoded_is_known_for_a_repeat_when_it_comes_whole() {
    tell(uncached(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        let write = Write { idempotency_key: Some("once".into()), ..cluster.save_draft("k", Some(100_000)) };
        let first = version(cluster.call(follower, Request::Write(write.clone())));
        assert_eq!(version(cluster.call(leader, Request::Write(write))), first);
    });
}

#[test]
fn edits_of_a_photo_are_deltas_even_under_a_leader_that_has_just_started() {
    tell(uncached(), |cluster| {
        let base = save(cluster, 0, PHOTO, Some(100_000));
        assert!(matches!(read(cluster, 1, PHOTO).0.form, Form::Sketched { .. }));
        for round in 0..3 {
            cluster.sleep(secs(1));
            let leader = members(cluster, PHOTO)[0];
            cluster.kill(leader);
            cluster.start(leader);
            cluster.sleep(secs(3));
            cluster.wait_until_healthy();
            let photo = save(cluster, round, PHOTO, None);
            let (item, found) = read(cluster, (round + 1) % 3, PHOTO);
            assert!(found == photo && item.blob().fingerprint.size_bytes < 1000, "{item:?}");
            assert_eq!(item.blobs().last().unwrap().fingerprint, base.fingerprint());
        }
    });
}

#[test]
fn deltas_go_on_once_a_dead_member_has_lost_its_vote_and_it_gets_their_bases_when_it_returns() {
    tell(uncached(), |cluster| {
        let [leader, _, dead] = members(cluster, "k");
        cluster.kill(dead);
        cluster.sleep(secs(60));
        save(cluster, leader, "k", Some(100_000));
        cluster.sleep(secs(1));
        let text = save(cluster, leader, "k", None);
        assert_eq!(read(cluster, leader, "k").0.blobs().count(), 2, "it is no delta");
        cluster.start(dead);
        cluster.wait_until_healthy();
        cluster.kill(leader);
        time_to_write(cluster, dead, "other");
        assert_eq!(read(cluster, dead, "k").1, text);
    });
}

#[test]
fn deltas_need_no_check_within_seconds_of_a_zone_s_loss_and_its_nodes_get_their_bases_when_they_return() {
    tell(Shape { nodes: 6, founders: 6, zones: 3, ..uncached() }, |cluster| {
        cluster.sleep(secs(30));
        let [leader, _, dead] = members(cluster, "k");
        let zone = [dead, (dead + 3) % 6];
        let mut text = None;
        for (lost, is_checked) in zone.into_iter().zip([true, false]) {
            cluster.kill(lost);
            cluster.sleep(secs(5));
            let checks = count_checks(cluster, |_, _| false);
            save(cluster, leader, "k", Some(100_000));
            text = Some(save(cluster, leader, "k", None));
            assert_eq!(read(cluster, leader, "k").0.blobs().count(), 2);
            assert_eq!(checks.get() > 0, is_checked);
        }
        zone.into_iter().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        cluster.kill(leader);
        time_to_write(cluster, dead, "other");
        assert_eq!(Some(read(cluster, dead, "k").1), text);
    });
}

#[test]
fn a_new_photo_does_not_read_the_one_that_it_replaces() {
    tell(uncached(), |cluster| {
        let leader = members(cluster, PHOTO)[0];
        for is_edit in [false, true] {
            let old = save(cluster, leader, PHOTO, Some(100_000));
            spoil_base(cluster, &old, &[leader]);
            save(cluster, leader, PHOTO, (!is_edit).then_some(100_000));
            assert_eq!(cluster.metrics(leader).disk.damaged_values_total, u64::from(is_edit));
        }
    });
}

/// What the node gives for a range of "k", with room for this much.
fn get_range(cluster: &mut Cluster, node: usize, bytes: &Range<usize>, room_bytes: u32) -> Option<Value> {
    let range = Some(ByteRange::between(bytes.start as u64, Some(bytes.end as u64 - 1)));
    match cluster.call(node, Request::GetWithin { key: Key::new(Space::User, "k"), room_bytes, range }) {
        Ok(Response::Found { value, .. }) => value,
        other => panic!("{bytes:?} gave {other:?}"),
    }
}

#[test]
fn a_range_of_a_text_or_of_its_delta_reads_only_its_own_frames_and_finds_damage_in_those() {
    for edits in [0, 3] {
        tell(uncached(), |cluster| {
            let base = save(cluster, 0, "k", Some(1_000_000));
            let text = (0..edits).map(|_| save(cluster, 0, "k", None)).last().unwrap_or(base.clone());
            assert_eq!(matches!(read(cluster, 1, "k").0.form, Form::Delta { .. }), edits > 0);
            // That is in the first frame.
            spoil_base(cluster, &base, &[2]);
            for (node, bytes) in [(0, 0..1), (1, 260_000..530_000), (2, 300_000..304_096), (2, 990_000..995_000)] {
                assert_eq!(get_range(cluster, node, &bytes, 300_000).unwrap().bytes(), &text.bytes()[bytes]);
            }
            assert_eq!(cluster.metrics(2).disk.damaged_values_total, 0);
            assert_eq!(get_range(cluster, 2, &(100_000..101_000), 300_000), None);
            assert_eq!(get_range(cluster, 2, &(100_000..101_000), u32::MAX), Some(text));
            assert_eq!(cluster.metrics(2).disk.damaged_values_total, 1);
        });
    }
}

#[test]
fn an_excepted_prefix_is_stored_as_it_comes() {
    let mut shape = Shape::default();
    shape.settings.compression.except = vec!["secret/".into()];
    tell(shape, |cluster| {
        let forms = ["secret/k", "secrets"].map(|key| {
            [Some(20_000), None].map(|new_bytes| {
                save(cluster, 0, key, new_bytes);
                read(cluster, 1, key).0.form
            })
        });
        assert!(matches!(forms, [[Form::Plain, Form::Plain], [Form::Compressed { .. }, Form::Delta { .. }]]));
    });
}

#[test]
fn a_follower_that_missed_deltas_gets_them_from_the_log_or_by_copying_and_their_base_if_it_lost_that() {
    for (retained_log_bytes, loses_disk) in [(1 << 20, false), (0, false), (1 << 20, true), (0, true)] {
        let mut shape = uncached();
        shape.settings.retained_log_bytes = retained_log_bytes;
        tell(shape, |cluster| {
            let [a, b, c] = members(cluster, "k");
            let base = save(cluster, a, "k", Some(40_000));
            save(cluster, a, "k", None);
            cluster.isolate(c, Cut::Drop);
            let text = [(); 3].map(|()| save(cluster, a, "k", None))[2].clone();
            cluster.sleep(secs(3));
            if loses_disk {
                cluster.take_over(c);
            }
            cluster.heal_network();
            cluster.sleep(secs(3));
            cluster.wait_until_healthy();
            spoil_base(cluster, &base, &[a, b]);
            let (item, found) = read(cluster, a, "k");
            assert!(matches!(item.form, Form::Delta { .. }) && found == text);
        });
    }
}

#[test]
fn a_save_after_unseen_damage_to_its_base_is_served_without_its_leader() {
    for misses_base in [true, false] {
        tell(uncached(), |cluster| {
            let [leader, damaged, away] = members(cluster, "k");
            if misses_base {
                cluster.kill(away);
            }
            let base = save(cluster, leader, "k", Some(40_000));
            spoil_base(cluster, &base, &[damaged]);
            cluster.kill(away);
            let text = save(cluster, leader, "k", None);
            assert_eq!(matches!(read(cluster, leader, "k").0.form, Form::Delta { .. }), !misses_base);
            [leader, damaged].into_iter().for_each(|node| cluster.kill(node));
            [damaged, away].into_iter().for_each(|node| cluster.start(node));
            assert!(time_to_write(cluster, away, "other") < secs(5));
            assert_eq!(read(cluster, away, "k").1, text);
        });
    }
}

/// Leaves the two followers with a delta that only one of them has taken, and with no base. Returns them.
fn lose_every_copy_of_a_base(cluster: &mut Cluster) -> [usize; 2] {
    let [leader, b, c] = members(cluster, "k");
    let base = save(cluster, leader, "k", Some(40_000));
    spoil_base(cluster, &base, &[b, c]);
    cluster.script.censor = Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::Fetch(_), .. })));
    cluster.get(c, "k").ok();
    assert_eq!(cluster.metrics(c).disk.missing_values, 1);
    save(cluster, leader, "k", None);
    [leader, b].into_iter().for_each(|node| cluster.kill(node));
    cluster.start(b);
    cluster.isolate(leader, Cut::Drop);
    [b, c]
}

#[test]
fn a_base_that_nobody_has_costs_only_its_key() {
    tell(uncached(), |cluster| {
        let [b, c] = lose_every_copy_of_a_base(cluster);
        cluster.script.censor = None;
        assert!(time_to_write(cluster, c, "other") < secs(20));
        assert_eq!(cluster.get(b, "k"), Err(Error::Unreadable));
        let text = save(cluster, c, "k", None);
        assert_eq!(read(cluster, b, "k").1, text);
    });
}

#[test]
fn a_range_whose_log_is_stuck_counts_as_unavailable() {
    tell(uncached(), |cluster| {
        let [b, _] = lose_every_copy_of_a_base(cluster);
        cluster.sleep(secs(20));
        let Ok(Response::Status(status)) = cluster.call(b, Request::Status) else { panic!("no status") };
        assert_eq!(status.health, Health::Unavailable);
    });
}

#[test]
fn a_delta_is_not_acknowledged_on_the_word_of_a_follower_that_lacks_its_base() {
    tell(uncached(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        let base = save(cluster, a, "k", Some(40_000));
        spoil_base(cluster, &base, &[b]);
        let fetches =
            move |from, _, message: &Message| from == b && matches!(message, Message::Call { op: Op::Fetch(_), .. });
        cluster.script.censor = Some(Box::new(fetches));
        cluster.get(b, "k").ok();
        assert_eq!(cluster.metrics(b).disk.missing_values, 1);
        cluster.isolate(c, Cut::Drop);
        let write = cluster.save_draft("k", None);
        assert_eq!(cluster.call(a, Request::Write(write)), Err(Error::OutcomeUnknown));
        cluster.script.censor = None;
        cluster.sleep(secs(20));
        save(cluster, a, "k", None);
    });
}

#[test]
fn saves_that_race_with_deletes_and_new_texts_all_succeed_at_once() {
    tell(uncached(), |cluster| {
        let sent = Vec::from_iter((0..200).map(|number| {
            let write = match number % 11 {
                0 => cluster.write("k", None),
                5 => cluster.save_draft("k", Some(20_000)),
                _ => cluster.save_draft("k", None),
            };
            let node = cluster.any_node();
            cluster.sleep(ms(5));
            cluster.submit(node, Request::Write(write))
        }));
        cluster.sleep(ms(90));
        assert!(sent.into_iter().all(|id| cluster.answer(id).is_some_and(Result::is_ok)));
    });
}
