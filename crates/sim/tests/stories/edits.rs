//! Edits and appends, which join their key's tail until that is folded.

use crate::{members, route, tell, time_to_write, version};
use bytes::Bytes;
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs, us};
use oncekv_types::{Condition, Error, Item, Key, Space, Span, Version, Write};
use oncekv_wire::{Body, Message};

fn uncached() -> Shape {
    let mut shape = Shape::default();
    shape.settings.storage.cache_bytes = 0;
    shape
}

#[track_caller]
fn read(cluster: &mut Cluster, node: usize) -> (Item, Bytes) {
    match cluster.get(node, "k") {
        Ok(Response::Found { item, value: Some(value) }) => (item, value.bytes().clone()),
        other => panic!("it gave {other:?}"),
    }
}

/// Of the key `k`.
struct Draft {
    version: Version,
    text: Bytes,
}

impl Draft {
    fn put(cluster: &mut Cluster, node: usize, size_bytes: usize) -> Self {
        let write = cluster.write("k", Some(size_bytes));
        let text = write.change.body().unwrap().bytes().clone();
        Self { version: version(cluster.call(node, Request::Write(write))), text }
    }

    fn edit(&self, cluster: &mut Cluster, node: usize) -> Self {
        let (write, text) = cluster.edit("k", self.version, &self.text, 100);
        Self { version: version(cluster.call(node, Request::Write(write))), text }
    }

    fn spoil(&self, cluster: &mut Cluster, node: usize) {
        assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, &self.text) > 0);
    }
}

#[test]
fn edits_through_any_node_read_back_whole_from_a_tail_and_after_it_is_folded() {
    tell(uncached(), |cluster| {
        let (mut draft, mut tails) = (Draft::put(cluster, 0, 50_000), 0);
        for round in 0..60 {
            draft = draft.edit(cluster, round % 3);
            let (item, text) = read(cluster, (round + 1) % 3);
            assert!(text == draft.text);
            tails += u32::from(item.tail.is_some());
        }
        assert!((45..60).contains(&tails), "{tails} of 60 edits joined a tail");
    });
}

#[test]
fn a_follower_that_missed_edits_gets_them_from_the_log_or_by_copying() {
    for (retained_log_bytes, loses_disk) in [(1 << 20, false), (0, false), (1 << 20, true), (0, true)] {
        let mut shape = uncached();
        shape.settings.retained_log_bytes = retained_log_bytes;
        tell(shape, |cluster| {
            let [a, b, c] = members(cluster, "k");
            let base = Draft::put(cluster, a, 40_000);
            let draft = base.edit(cluster, a);
            cluster.isolate(c, Cut::Drop);
            let draft = draft.edit(cluster, a).edit(cluster, b);
            cluster.sleep(secs(3));
            if loses_disk {
                cluster.take_over(c);
            }
            cluster.heal_network();
            cluster.sleep(secs(3));
            cluster.wait_until_healthy();
            cluster.sleep(secs(1));
            base.spoil(cluster, a);
            base.spoil(cluster, b);
            let (item, text) = read(cluster, c);
            assert!(item.tail.is_some() && text == draft.text);
        });
    }
}

#[test]
fn an_edit_after_unseen_damage_to_its_value_is_served_without_its_leader() {
    for misses_base in [true, false] {
        tell(uncached(), |cluster| {
            let [leader, damaged, away] = members(cluster, "k");
            if misses_base {
                cluster.kill(away);
            }
            let base = Draft::put(cluster, leader, 40_000);
            cluster.sleep(secs(1));
            base.spoil(cluster, damaged);
            cluster.kill(away);
            let draft = base.edit(cluster, leader);
            assert_eq!(read(cluster, leader).0.tail.is_some(), !misses_base);
            cluster.kill(leader);
            cluster.kill(damaged);
            cluster.start(damaged);
            cluster.start(away);
            assert!(time_to_write(cluster, away, "other") < secs(5));
            assert!(read(cluster, away).1 == draft.text);
        });
    }
}

#[test]
fn appends_get_their_turn_on_a_key_that_is_always_being_put() {
    tell(Shape::default(), |cluster| {
        let load = Load { gap: us(200)..ms(2), keys: 0..1, write_percent: 100, delete_percent: 0, ..Load::default() };
        cluster.set_load(Some(Load { value_bytes: 8..2000, ..load }));
        cluster.sleep(ms(100));
        let began = cluster.now;
        for round in 0..10 {
            let append = cluster.append(&Load::key(0), 100);
            version(cluster.call(round % 3, Request::Write(append)));
        }
        assert!(cluster.now - began < secs(2), "they took {:?}", cluster.now - began);
        cluster.set_load(None);
    });
}

#[test]
fn a_purge_drops_the_base_of_a_key_that_is_always_being_edited() {
    tell(Shape::default(), |cluster| {
        let key = Load::key(0);
        version(cluster.put(0, &key, 40_000));
        let load = Load { gap: ms(1)..ms(4), keys: 0..1, write_percent: 100, delete_percent: 0, ..Load::default() };
        cluster.set_load(Some(Load { edit_percent: 100, ..load }));
        cluster.sleep(ms(100));
        let answer = cluster.call(1, Request::DropBases(Span::all().from(&Key::new(Space::User, &key))));
        assert!(matches!(answer, Ok(Response::Step(_))), "it got {answer:?}");
        cluster.set_load(None);
    });
}

#[test]
fn an_edit_that_was_planned_before_a_purge_s_rewrite_had_applied_leaves_its_key_readable() {
    tell(uncached(), |cluster| {
        let [old_leader, ..] = members(cluster, "k");
        let draft = Draft::put(cluster, old_leader, 40_000).edit(cluster, old_leader);
        assert!(read(cluster, old_leader).0.tail.is_some());
        let key = Key::new(Space::User, "k");
        let range = route(cluster, &key).range.id;
        // The followers store the rewrite, but neither this leader nor the next can commit it.
        cluster.script.censor = Some(Box::new(
            move |_, _, message| matches!(message, Message::Group(it) if it.range == range && matches!(it.body, Body::Appended { .. })),
        ));
        cluster.submit(old_leader, Request::DropBases(Span::all().from(&key)));
        cluster.sleep(ms(200));
        cluster.kill(old_leader);
        let [leader, ..] = members(cluster, "k");
        let (write, text) = cluster.edit("k", draft.version, &draft.text, 100);
        let edit = cluster.submit(leader, Request::Write(write));
        cluster.sleep(ms(50));
        cluster.script.censor = None;
        version(cluster.wait(edit));
        assert!(read(cluster, leader).1 == text);
        cluster.start(old_leader);
    });
}

#[test]
fn an_edit_that_wins_a_race_keeps_no_tail_that_it_would_not_keep_alone() {
    let mut shape = Shape::default();
    shape.settings.compression.deltas = false;
    tell(shape, |cluster| {
        let [leader, ..] = members(cluster, "k");
        let [old, draft] = [(); 2].map(|()| Draft::put(cluster, leader, 40_000));
        // Both wait for their round behind this write, which fails.
        let stale = Write { condition: Condition::version(old.version), ..cluster.write("k", None) };
        cluster.submit(leader, Request::Write(stale));
        let rivals = [(); 2].map(|()| {
            let (write, _) = cluster.edit("k", draft.version, &draft.text, 100);
            cluster.submit(leader, Request::Write(write))
        });
        assert!(rivals.into_iter().all(|rival| cluster.wait(rival).is_ok()));
        let (item, _) = read(cluster, leader);
        assert!(item.version != draft.version && item.tail.is_none());
    });
}

#[test]
fn edits_race_with_puts_deletes_and_changes_of_leader() {
    tell(Shape::default(), |cluster| {
        cluster.set_load(Some(Load { gap: ms(1)..ms(30), keys: 0..3, edit_percent: 80, ..Load::default() }));
        for _ in 0..4 {
            let [leader, ..] = members(cluster, &Load::key(0));
            cluster.sleep(secs(1));
            cluster.kill(leader);
            cluster.sleep(secs(1));
            cluster.start(leader);
        }
    });
}

#[test]
fn a_leader_with_no_majority_refuses_no_edit_for_good() {
    tell(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        cluster.isolate(leader, Cut::Drop);
        let append = cluster.append("k", 100);
        let answer = cluster.call(leader, Request::Write(append));
        assert!(matches!(answer, Err(Error::Unavailable | Error::OutcomeUnknown)), "it got {answer:?}");
    });
}

#[test]
fn an_edit_that_removes_all_that_did_not_compress_keeps_no_blob_of_it() {
    tell(Shape::default(), |cluster| {
        let noise = cluster.write("k", Some(40_000)).change.body().unwrap().bytes().clone();
        let whole = Bytes::from([&[b'a'; 60_000], &noise[..]].concat());
        let first = version(cluster.call(0, Request::Write(Cluster::write_of("k", Some(whole.clone())))));
        cluster.sleep(secs(1));
        let truncation = cluster.truncation("k", first, &whole, 60_000);
        version(cluster.call(0, Request::Write(truncation)));
        let (item, left) = read(cluster, 0);
        assert!(left == whole[..60_000] && item.stored_bytes() < 1000, "{item:?}");
    });
}

#[test]
fn a_save_as_edits_is_not_applied_to_a_later_value_of_its_base_s_size() {
    tell(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        let [base, later] = [(); 2].map(|()| Draft::put(cluster, leader, 40_000));
        cluster.sleep(secs(1));
        let attributes = read(cluster, leader).0.attributes;
        let (save, _) = cluster.save_as_patch("k", (base.version, &base.text), Some(attributes), 100);
        assert_eq!(cluster.call(leader, Request::Write(save)), Err(Error::NeedsValue));
        assert_eq!(read(cluster, leader).1, later.text);
    });
}

#[test]
fn a_save_as_edits_to_a_wrong_copy_of_its_base_is_refused() {
    tell(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        let mut draft = Draft::put(cluster, leader, 40_000);
        cluster.sleep(secs(1));
        // The base is a blob, and then a tail.
        for _ in 0..2 {
            let attributes = Some(read(cluster, leader).0.attributes);
            let wrong = Vec::from_iter(draft.text.iter().map(|byte| byte ^ 1));
            let (save, _) = cluster.save_as_patch("k", (draft.version, &wrong), attributes.clone(), 100);
            assert_eq!(cluster.call(leader, Request::Write(save)), Err(Error::NeedsValue));

            let (save, text) = cluster.save_as_patch("k", (draft.version, &draft.text), attributes, 100);
            draft = Draft { version: version(cluster.call(leader, Request::Write(save))), text };
            let (item, text) = read(cluster, leader);
            assert!(item.tail.is_some() && text == draft.text);
        }
    });
}

/// Had the leader read the value, it would have met the damage, and asked for the whole save.
#[test]
fn saves_as_edits_to_the_right_base_join_a_tail_unread() {
    let mut shape = uncached();
    shape.settings.base_cache_bytes = 0;
    tell(shape, |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        let mut draft = Draft::put(cluster, leader, 40_000);
        cluster.sleep(secs(1));
        let attributes = Some(read(cluster, follower).0.attributes);
        draft.spoil(cluster, leader);
        for _ in 0..3 {
            let (save, text) = cluster.save_as_patch("k", (draft.version, &draft.text), attributes.clone(), 100);
            draft = Draft { version: version(cluster.call(leader, Request::Write(save))), text };
        }
        assert_eq!(read(cluster, follower).1, draft.text);
    });
}
