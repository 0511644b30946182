//! Batches across ranges that are stopped between two steps.

use super::{KEYS, applied, batch, far_apart, key, put, rename, tell_on_many_ranges};
use crate::{expiry::put_expiring, members, route, time_to_write, version};
use oncekv_service::{Order, Request, Response, Setback};
use oncekv_sim::{Cluster, Load, ms, secs};
use oncekv_types::{Action, BatchOutcome, Condition, DeleteSpan, Operation, Scan, ScanEntry, Span, Write, expiry_in};
use oncekv_wire::{Body, Message, Op, Reply, Ruling};
use std::{cell::Cell, rc::Rc};

/// Sends a move from the first key to the second, or back, and loses the news that the first is prepared.
fn prepare_only(cluster: &mut Cluster, from: &str, to: &str) {
    let (is_prepared, moved) = (Rc::new(Cell::new(false)), rename(cluster, from, to));
    let seen = is_prepared.clone();
    cluster.script.censor = Some(Box::new(move |_, _, message| {
        let is_news =
            matches!(message, Message::Return { result: Ok(Reply::Prepared(BatchOutcome::Applied(_), _)), .. });
        is_news && !seen.replace(true)
    }));
    let leader = members(cluster, from.max(to))[0];
    cluster.submit(leader, batch(vec![moved]));
    assert!(cluster.run_until(secs(1), |_| is_prepared.get()));
}

fn withhold_resolutions(cluster: &mut Cluster) {
    cluster.script.censor = Some(Box::new(|_, _, message| {
        matches!(message, Message::Call { op: Op::Resolve { .. } | Op::Ruling { is_final: true, .. }, .. })
    }));
}

/// Commits a move from the home to a new key of another range, which then keeps its intent. Returns that key, and the home.
fn commit_only(cluster: &mut Cluster) -> [String; 2] {
    let [other, home] = far_apart(cluster);
    [commit_only_beside(cluster, &other, &home), home]
}

/// The new key follows `other`, and is returned.
fn commit_only_beside(cluster: &mut Cluster, other: &str, home: &str) -> String {
    let target = format!("{other}/new");
    withhold_resolutions(cluster);
    let moved = rename(cluster, home, &target);
    applied(cluster.call(0, batch(vec![moved])));
    target
}

fn lists(cluster: &mut Cluster, name: &str) -> bool {
    let via = cluster.any_node();
    cluster.scan_all(via).unwrap().iter().map(ScanEntry::key).any(|listed| *listed == key(name))
}

#[test]
fn a_leader_that_dies_before_it_commits_blocks_no_key_for_longer_than_a_failover() {
    tell_on_many_ranges(|cluster| {
        let [other, home] = far_apart(cluster);
        let [dead, via] = [&home, &other].map(|name| members(cluster, name)[0]);
        prepare_only(cluster, &other, &home);
        cluster.cut_power(dead);
        time_to_write(cluster, via, &home);
        let waited = time_to_write(cluster, via, &other);
        assert!(waited < ms(300), "the key was blocked for {waited:?} after the failover");
    });
}

#[test]
fn a_leader_that_dies_after_it_commits_leaves_the_whole_batch() {
    tell_on_many_ranges(|cluster| {
        let [target, home] = commit_only(cluster);
        let [dead, via] = [&home, &target].map(|name| members(cluster, name)[0]);
        cluster.cut_power(dead);
        cluster.script.censor = None;
        version(cluster.get(via, &target));
        assert_eq!(cluster.get(via, &home), Ok(Response::Absent));
    });
}

#[test]
fn a_leader_goes_on_asking_about_intents_after_its_disk_has_stalled() {
    tell_on_many_ranges(|cluster| {
        let [target, _] = commit_only(cluster);
        // Each stall may bring other leaders.
        for _ in 0..8 {
            let until = cluster.now + secs(5);
            cluster.machines.iter_mut().for_each(|machine| machine.stalled_until = until);
            for number in 0..super::KEYS {
                let write = cluster.write(&oncekv_sim::Load::key(number), Some(100));
                cluster.submit(0, Request::Write(write));
            }
            cluster.sleep(secs(15));
        }
        cluster.script.censor = None;
        cluster.sleep(secs(10));
        version(cluster.get(0, &target));
    });
}

#[test]
fn a_fence_waits_until_a_committed_batch_has_changed_its_keys() {
    tell_on_many_ranges(|cluster| {
        let [target, _] = commit_only(cluster);
        let fence = Request::FenceMirrors(Span::only(&key(&target)));
        assert!(cluster.call(0, fence.clone()).is_err());
        cluster.script.censor = None;
        cluster.eventually("no fence", |cluster| cluster.call(0, fence.clone()).map_err(|error| error.to_string()));
    });
}

#[test]
fn a_get_does_not_wait_for_a_batch_that_has_yet_to_commit() {
    tell_on_many_ranges(|cluster| {
        let [other, home] = far_apart(cluster);
        prepare_only(cluster, &other, &home);
        let began = cluster.now;
        version(cluster.get(0, &other));
        assert!(cluster.now - began < ms(50), "it took {:?}", cluster.now - began);
    });
}

#[test]
fn a_batch_that_needs_a_range_with_no_majority_locks_no_other_key() {
    tell_on_many_ranges(|cluster| {
        let groups =
            Vec::from_iter((0..super::KEYS).map(oncekv_sim::Load::key).map(|name| (members(cluster, &name), name)));
        let (down, lost) = (&groups[0].0[..2], &groups[0].1);
        let mut sound = groups.iter().filter(|(nodes, _)| !down.iter().all(|node| nodes.contains(node)));
        let ((nodes, other), (_, home)) = (sound.next().unwrap(), sound.next_back().unwrap());
        let via = *nodes.iter().find(|node| !down.contains(node)).unwrap();
        down.iter().for_each(|&node| cluster.kill(node));
        cluster.sleep(secs(5));
        let puts = [lost, other, home].map(|name| put(cluster, name, 100));
        cluster.submit(via, batch(puts.into()));
        cluster.sleep(ms(200));
        assert!(time_to_write(cluster, via, other) < ms(200));
    });
}

#[test]
fn a_new_leader_s_write_gives_way_to_a_prepare_that_it_has_inherited() {
    tell_on_many_ranges(|cluster| {
        let [other, home] = far_apart(cluster);
        let [dying, via] = [&other, &home].map(|name| members(cluster, name)[0]);
        let (condition, is_cut) = (Condition::version(version(cluster.get(via, &other))), Rc::new(Cell::new(false)));
        // Its followers get the entry, and never hear that it has committed.
        let (cut, range, mut told) = (is_cut.clone(), route(cluster, &key(&other)).range.id, Vec::new());
        cluster.script.censor = Some(Box::new(move |from, to, message| match message {
            Message::Group(message) if from == dying && message.range == range => {
                let is_late = told.contains(&to);
                told.extend(matches!(&message.body, Body::Append { entries, .. } if !entries.is_empty()).then_some(to));
                is_late
            }
            Message::Return { result: Ok(Reply::Prepared(..)), .. } => cut.replace(true),
            Message::Call { op: Op::Resolve { .. }, .. } => true,
            _ => false,
        }));
        let moved = rename(cluster, &other, &home);
        let sent = cluster.submit(via, batch(vec![moved]));
        assert!(cluster.run_until(secs(1), |_| is_cut.get()));
        cluster.sleep(ms(20));
        cluster.kill(dying);
        cluster.machines.iter_mut().for_each(|machine| machine.disk_time = ms(40)..ms(50));
        // Or the saves would go to the dead leader, and come again only once the new one has applied its first entry.
        cluster.sleep(ms(20));
        let saves = Vec::from_iter(cluster.nodes().map(|node| {
            let write = Write { condition: condition.clone(), ..cluster.write(&other, Some(100)) };
            cluster.submit(node, Request::Write(write))
        }));
        applied(cluster.wait(sent));
        for save in saves {
            assert!(!matches!(cluster.wait(save), Ok(Response::Written(outcome)) if outcome.took_effect()));
        }
    });
}

#[test]
fn a_second_copy_of_a_prepare_does_not_apply_its_batch_again() {
    tell_on_many_ranges(|cluster| {
        let [other, home] = far_apart(cluster);
        let (mut copy, is_due) = (None, Rc::new(Cell::new(false)));
        let due = is_due.clone();
        cluster.script.alter = Some(Box::new(move |_, message| match message {
            Message::Call { op: Op::Prepare { .. }, .. } => copy = Some(message.clone()),
            Message::Call { op: Op::Resolve { .. }, .. } if due.replace(false) => *message = copy.take().unwrap(),
            // So the decision stays, and the range resolves its intent unasked.
            Message::Call { op: op @ Op::Resolve { .. }, .. } => *op = Op::Locate(key("")),
            _ => {}
        }));
        let puts = [&other, &home].map(|name| put(cluster, name, 100));
        applied(cluster.call(0, batch(puts.into())));
        let later = version(cluster.put(0, &other, 100));
        is_due.set(true);
        cluster.sleep(secs(5));
        assert!(!is_due.get() && version(cluster.get(0, &other)) == later);
    });
}

#[test]
fn a_slow_commit_is_not_ruled_out_while_its_leader_still_runs_it() {
    tell_on_many_ranges(|cluster| {
        let [other, home] = far_apart(cluster);
        let [leader, prepared] = [&home, &other].map(|name| members(cluster, name)[0]);
        let slow = (0..super::KEYS)
            .map(oncekv_sim::Load::key)
            .find(|it| ![leader, prepared].contains(&members(cluster, it)[0]))
            .unwrap();
        let puts = [&other, &slow, &home].map(|name| put(cluster, name, 3000));
        let slow_leader = members(cluster, &slow)[0];
        cluster.pause(slow_leader, ms(900), false);
        let id = applied(cluster.call(leader, batch(puts.into())));
        assert_eq!(version(cluster.get(leader, &other)), id.version(0));
    });
}

#[test]
fn a_commit_that_its_leader_has_stopped_waiting_for_is_not_ruled_out_while_it_is_in_the_log() {
    tell_on_many_ranges(|cluster| {
        let [other, home] = far_apart(cluster);
        let (leader, range) = (members(cluster, &home)[0], route(cluster, &key(&home)).range.id);
        let (target, moved) = (format!("{other}/new"), rename(cluster, &home, &format!("{other}/new")));
        cluster.script.censor = Some(Box::new(
            move |_, _, message| matches!(message, Message::Group(it) if it.range == range && matches!(it.body, Body::Append { .. })),
        ));
        assert!(cluster.call(leader, batch(vec![moved])).is_err());
        cluster.sleep(secs(3));
        cluster.script.censor = None;
        cluster.sleep(secs(10));
        assert!(lists(cluster, &target) && !lists(cluster, &home));
    });
}

#[test]
fn a_scan_shows_a_committed_batch_while_a_range_still_has_its_intent() {
    tell_on_many_ranges(|cluster| {
        let [target, home] = commit_only(cluster);
        assert!(lists(cluster, &target) && !lists(cluster, &home));
        let get = cluster.submit(0, Request::Get { key: key(&target), value: true });
        cluster.sleep(ms(100));
        assert_eq!(cluster.answer(get), None, "a get waits for the intent");
    });
}

#[test]
fn a_write_and_a_prefix_delete_come_after_a_batch_that_has_committed() {
    for deletes_span in [false, true] {
        tell_on_many_ranges(|cluster| {
            let [target, _] = commit_only(cluster);
            let span = Span::prefix(key(&target));
            let delete = match deletes_span {
                true => {
                    Request::DeleteSpan(DeleteSpan { span, idempotency_key: "d".into(), permit: None, expiry: None })
                }
                false => Request::Write(cluster.write(&target, None)),
            };
            cluster.after(ms(500), |cluster| cluster.script.censor = None);
            cluster
                .eventually("no delete", |cluster| cluster.call(0, delete.clone()).map_err(|error| error.to_string()));
            cluster.sleep(secs(10));
            assert!(!lists(cluster, &target));
        });
    }
}

#[test]
fn an_intent_and_its_value_outlast_a_merge_splits_and_the_replacement_of_each_disk() {
    tell_on_many_ranges(|cluster| {
        let [target, _] = commit_only(cluster);
        (0..16).for_each(|number| _ = cluster.put(0, &format!("{target}{number}"), 9000));
        (0..16).for_each(|number| _ = cluster.put(0, &target.replace("new", &number.to_string()), 9000));
        cluster.sleep(secs(3));
        let upper = route(cluster, &key(&target)).range;
        let lower = cluster.routes(0).into_iter().find(|it| it.range.span.end == upper.span.start).unwrap().range;
        cluster.script.orders =
            Some(vec![Order::Merge { range: lower.id, generation: lower.generation, right: upper }]);
        cluster.sleep(secs(3));
        cluster.script.orders = Some(Vec::new());
        for node in members(cluster, &target) {
            cluster.cut_power(node);
            cluster.swap_disk(node, None);
            cluster.start(node);
            cluster.sleep(secs(3));
            cluster.wait_until_healthy();
        }
        assert!(lists(cluster, &target));
    });
}

#[test]
fn a_follower_that_missed_a_batch_copies_its_intent() {
    tell_on_many_ranges(|cluster| {
        let home = Load::key(KEYS - 1);
        let leader = members(cluster, &home)[0];
        let suits = |other: String| {
            let [its_leader, followers @ ..] = members(cluster, &other);
            let away = followers.into_iter().find(|node| ![0, leader].contains(node))?;
            (its_leader != leader).then_some((other, away))
        };
        let (other, away) = (0..KEYS).map(Load::key).find_map(suits).expect("no range has a follower to spare");
        cluster.kill(away);
        cluster.sleep(secs(3));
        let target = commit_only_beside(cluster, &other, &home);
        (0..100).for_each(|_| _ = cluster.put(0, &other, 100));
        let copies = |cluster: &Cluster| cluster.coverage.times("range: copy, for lack of a log");
        let before = copies(cluster);
        cluster.start(away);
        cluster.wait_until_healthy();
        assert!(copies(cluster) > before, "it caught up from the log");
        cluster.eventually("not verified", Cluster::verify);
        assert!(lists(cluster, &target));
    });
}

#[test]
fn no_split_parts_a_prepared_move_from_its_source() {
    tell_on_many_ranges(|cluster| {
        let [from, home] = far_apart(cluster);
        withhold_resolutions(cluster);
        let operations = vec![rename(cluster, &from, &format!("{from}/z")), put(cluster, &home, 100)];
        applied(cluster.call(0, batch(operations)));
        (0..30).for_each(|number| _ = version(cluster.put(0, &format!("{from}/{number}"), 9000)));
        cluster.sleep(secs(5));
        let is_whole =
            |cluster: &mut Cluster| route(cluster, &key(&from)).range.span.contains(&key(&format!("{from}/z")));
        assert!(is_whole(cluster));
        cluster.script.censor = None;
        cluster.sleep(secs(15));
        assert!(!is_whole(cluster));
    });
}

/// The first batch commits just after the scan has asked about it, and a second that depends on it just before.
#[test]
fn a_scan_that_shows_a_batch_shows_one_that_committed_earlier() {
    tell_on_many_ranges(|cluster| {
        let [near, home] = far_apart(cluster);
        let names = ["a", "b"].map(|name| (format!("{near}/{name}"), format!("{home}/{name}")));
        withhold_resolutions(cluster);
        let ids = names.each_ref().map(|(near, home)| {
            let puts = [near, home].map(|name| put(cluster, name, 100));
            applied(cluster.call(0, batch(puts.into())))
        });
        let mut first_question = None;
        cluster.script.alter = Some(Box::new(move |_, message| match message {
            Message::Call { id, op: Op::Ruling { holder, .. } } if holder.batch == ids[0] => {
                _ = first_question.get_or_insert(*id)
            }
            Message::Return { id, result } if first_question == Some(*id) => *result = Ok(Reply::Ruling(Ruling::Open)),
            _ => {}
        }));
        let (via, scan) = (members(cluster, &near)[0], Scan::of(Span::prefix(key(&format!("{near}/")))));
        let answer = cluster.call(via, Request::List { scan, entries: 9, room_bytes: None });
        assert!(matches!(&answer, Ok(Response::Page(page)) if page.entries.len() == 2), "{answer:?}");
    });
}

#[test]
fn recover_names_the_keys_of_a_batch_whose_decision_may_be_lost() {
    tell_on_many_ranges(|cluster| {
        let [target, home] = commit_only(cluster);
        let survivor = members(cluster, &target)[0];
        for node in members(cluster, &home).into_iter().filter(|&node| node != survivor).take(2) {
            cluster.destroy(node);
        }
        cluster.script = Default::default();
        cluster.sleep(secs(15));
        let (rescues, mut named) = (cluster.eventually("no preview", Cluster::preview_recovery), Vec::new());
        for rescue in &rescues {
            if let Response::Setbacks(setbacks) = cluster.call(survivor, rescue.request()).unwrap() {
                named.extend(setbacks.keys);
            }
        }
        assert!([target, home].iter().all(|name| named.contains(&(key(name), Setback::Torn))), "{named:?}");
        cluster.accept_losses_of(&rescues);
    });
}

#[test]
fn the_preview_of_recover_names_a_staged_value_by_its_key() {
    tell_on_many_ranges(|cluster| {
        let names = far_apart(cluster);
        let (member, puts) = (members(cluster, &names[0])[1], names.each_ref().map(|name| put(cluster, name, 9000)));
        let (call, node, mut named) = (cluster.submit(0, batch(puts.into())), cluster.id(member), Vec::new());
        while cluster.answer(call).is_none() {
            let Ok(Response::Replicas(states)) = cluster.call(member, Request::Replicas { node }) else { continue };
            named.extend(states.into_iter().flat_map(|state| state.unapplied).flatten().map(|span| span.start));
            cluster.sleep(ms(1));
        }
        assert!(named.iter().all(|named| names.iter().any(|name| *named == key(name))), "{named:?}");
        assert!(!named.is_empty());
    });
}

#[test]
fn a_scan_of_versions_shows_what_a_committed_batch_has_replaced_while_a_range_still_has_its_intent() {
    tell_on_many_ranges(|cluster| {
        cluster.keep_versions(&[("", Default::default())]);
        let [other, home] = far_apart(cluster);
        withhold_resolutions(cluster);
        let (old, moved) = (version(cluster.get(0, &other)), rename(cluster, &other, &home));
        let id = applied(cluster.call(0, batch(vec![moved])));
        let mut rows = Vec::new();
        for _ in ["with the intent", "without it"] {
            let listed = cluster.scan_versions(0, key(&other).with_history()).unwrap();
            rows.push(Vec::from_iter(listed.iter().map(|(_, item, _)| (item.kept_order(), item.row()))));
            let listed = Vec::from_iter(listed.iter().map(|(_, item, _)| (item.version, item.is_marker())));
            assert_eq!(listed, [(id.0, true), (old, false)]);
            cluster.script.censor = None;
            cluster.sleep(secs(10));
        }
        assert_eq!(rows[0], rows[1], "a copy would have both");
    });
}

#[test]
fn a_locked_key_that_is_due_keeps_no_other_key_from_expiring() {
    crate::tell(oncekv_sim::Shape::tiny(), |cluster| {
        let homes = Vec::from_iter((10..70).map(|number| format!("z{number}")));
        homes.iter().for_each(|name| _ = version(cluster.put(0, name, 8000)));
        cluster.sleep(secs(30));
        cluster.script.orders = Some(Vec::new());
        cluster.sleep(secs(5));
        let leader = members(cluster, "front-")[0];
        let home = homes.iter().find(|name| members(cluster, name)[0] != leader).unwrap();
        put_expiring(cluster, "front-locked", expiry_in(1));
        withhold_resolutions(cluster);
        let operations = vec![Operation::new(key("front-locked"), Action::Check), put(cluster, home, 10)];
        applied(cluster.call(0, batch(operations)));
        cluster.sleep(secs(10));
        put_expiring(cluster, "front-other", expiry_in(1));
        cluster.sleep(secs(10));
        let gone = |cluster: &Cluster| {
            ["front-locked", "front-other"].map(|it| cluster.deleted_by(leader, &key(it)).is_some())
        };
        assert_eq!(gone(cluster), [false, true]);
        cluster.script = Default::default();
        cluster.sleep(secs(15));
        assert_eq!(gone(cluster), [true; 2]);
    });
}
