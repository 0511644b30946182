//! A replica that has only the keys votes in the place of a suspended one.

mod lasting_faults;

use crate::{fill, members, route, spoil, tell, time_to_write, version};
use oncekv_service::{Health, Order, Request, Response, Setback};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Descriptor, Error, Form, Key, PurgeProgress, Space, Version};
use oncekv_wire::{Body, GroupMessage, Message, Op};

const VALUE_BYTES: usize = 100_000;

fn shape() -> Shape {
    let mut shape = Shape { nodes: 6, ..Shape::default() };
    shape.settings.storage.cache_bytes = 0;
    shape
}

fn repairing_after(seconds: u64) -> Shape {
    let mut shape = shape();
    shape.settings.repair_after = secs(seconds);
    shape
}

fn range(cluster: &mut Cluster) -> Descriptor {
    route(cluster, &Key::user("k").unwrap()).range
}

fn versions(cluster: &mut Cluster, via: usize) -> Vec<Version> {
    (0..16).map(|number| version(cluster.get(via, &Load::key(number)))).collect()
}

/// Kills a member, and waits until a stand-in votes. Returns the two that are left, the dead one, and the stand-in.
fn lose_a_member(cluster: &mut Cluster) -> [usize; 4] {
    fill(cluster, 0, 0..16, VALUE_BYTES);
    cluster.sleep(secs(5));
    cluster.wait_until_healthy();
    let [a, b, dead] = members(cluster, "k");
    cluster.kill(dead);
    time_to_write(cluster, a, "k");
    cluster.sleep(secs(60));
    let range = range(cluster);
    assert_eq!((range.voters().count(), range.suspended().count()), (3, 1), "{range:?}");
    let stand_in = cluster.number(range.stand_ins().next().unwrap().node);
    [a, b, dead, stand_in]
}

fn block_fetches(cluster: &mut Cluster) {
    cluster.script.censor = Some(Box::new(
        |_, _, message| matches!(message, Message::Call { op: Op::Fetch(wanted), .. } if wanted[0].0.is_in(Space::User)),
    ));
}

/// A call that was lost on a working link would be awaited for minutes.
fn allow_fetches(cluster: &mut Cluster) {
    cluster.script.censor = None;
    cluster.pairs().into_iter().for_each(|(from, to)| cluster.break_connection(from, to));
}

#[test]
fn a_range_serves_through_a_second_failure_a_minute_after_the_first() {
    tell(shape(), |cluster| {
        let [a, b, _, stand_in] = lose_a_member(cluster);
        assert!(cluster.metrics(stand_in).catch_up_bytes_total < VALUE_BYTES as u64);
        let status = cluster.status(a).unwrap();
        assert!(status.health == Health::Degraded && status.repair_bytes >= 16 * VALUE_BYTES as u64, "{status:?}");
        assert!(status.nodes[a].safe_to_stop && status.nodes[stand_in].stand_ins == Some(1), "{status:?}");
        let before = versions(cluster, a);
        cluster.kill(a);
        assert!(time_to_write(cluster, b, "k") < secs(5));
        assert_eq!(versions(cluster, stand_in), before);
    });
}

#[test]
fn a_member_that_returns_takes_its_place_back_and_no_value_is_copied() {
    tell(shape(), |cluster| {
        let [a, b, dead, stand_in] = lose_a_member(cluster);
        cluster.start(dead);
        cluster.sleep(secs(5));
        cluster.wait_until_healthy();
        let range = range(cluster);
        assert!([a, b, dead].iter().all(|&node| range.member(cluster.id(node)).is_some()) && range.members.len() == 3);
        assert!([dead, stand_in].iter().all(|&node| cluster.metrics(node).catch_up_bytes_total < VALUE_BYTES as u64));
    });
}

#[test]
fn a_stand_in_fetches_the_values_once_the_repair_is_due() {
    tell(repairing_after(90), |cluster| {
        let [a, _, dead, stand_in] = lose_a_member(cluster);
        cluster.destroy(dead);
        cluster.sleep(secs(40));
        cluster.wait_until_healthy();
        assert_eq!(range(cluster).stand_ins().count(), 0);
        assert!(cluster.metrics(stand_in).catch_up_bytes_total >= 16 * VALUE_BYTES as u64);
        version(cluster.put(a, "k", 100));
    });
}

/// The stand-ins are a majority, and could remove it. The status would then advise to forget it, and to erase its folder.
#[test]
fn the_last_holder_of_the_values_stays_a_member_however_long_it_is_down() {
    tell(repairing_after(200), |cluster| {
        let [a, last, dead, stand_in] = lose_a_member(cluster);
        let before = versions(cluster, a);
        block_fetches(cluster);
        [dead, a].into_iter().for_each(|node| cluster.destroy(node));
        cluster.sleep(secs(70));
        assert_eq!(range(cluster).stand_ins().count(), 2);
        assert!(!cluster.status(last).unwrap().nodes[last].safe_to_stop);
        cluster.kill(last);
        allow_fetches(cluster);
        cluster.sleep(secs(300));
        time_to_write(cluster, stand_in, "k");
        assert_eq!(cluster.get(stand_in, &Load::key(0)), Err(Error::Unreadable));
        let outages = cluster.status(stand_in).unwrap().unavailable;
        assert!(outages[0].waits_for.contains(&format!("n{last}")), "{outages:?}");
        assert!(range(cluster).member(cluster.id(last)).is_some());

        cluster.start(last);
        cluster.sleep(secs(30));
        cluster.wait_until_healthy();
        assert_eq!(versions(cluster, stand_in), before);
    });
}

#[test]
fn the_last_holder_of_the_values_is_drained_only_once_two_others_have_them() {
    tell(repairing_after(200), |cluster| {
        let [a, last, dead, stand_in] = lose_a_member(cluster);
        let before = versions(cluster, a);
        block_fetches(cluster);
        [dead, a].into_iter().for_each(|node| cluster.destroy(node));
        cluster.sleep(secs(70));
        [dead, a, last].into_iter().for_each(|node| cluster.set_draining(node, true));
        cluster.sleep(secs(200));
        assert!(range(cluster).member(cluster.id(last)).is_some());

        allow_fetches(cluster);
        cluster.eventually("not drained", |cluster| {
            cluster.sleep(ms(100));
            range(cluster).member(cluster.id(last)).map_or(Ok(()), |member| Err(format!("{member:?}")))
        });
        cluster.destroy(last);
        time_to_write(cluster, stand_in, "k");
        assert_eq!(versions(cluster, stand_in), before);
        cluster.join();
    });
}

#[test]
fn a_second_failure_starts_the_fetch_before_the_repair_is_due() {
    tell(shape(), |cluster| {
        let [a, _, _, stand_in] = lose_a_member(cluster);
        cluster.kill(a);
        cluster.sleep(secs(60));
        assert!(range(cluster).full_voters().any(|node| node == cluster.id(stand_in)));
        assert_eq!(cluster.metrics(stand_in).disk.missing_values, 0);
    });
}

#[test]
fn a_stand_in_counts_as_a_copy_only_once_a_power_cut_would_leave_it_the_values() {
    tell(repairing_after(70), |cluster| {
        let [.., stand_in] = lose_a_member(cluster);
        let is_slow = move |node, job: &Job| node == stand_in && matches!(job, Job::Commit(_));
        cluster.script.drag = Some(Box::new(move |node, job| if is_slow(node, job) { secs(1) } else { ms(0) }));
        let is_marked = |cluster: &mut Cluster| cluster.routes(stand_in).iter().any(|it| it.range.has_stand_in());
        while is_marked(cluster) {
            assert!(cluster.now < secs(200), "it is never filled");
            cluster.sleep(ms(10));
        }
        block_fetches(cluster);
        cluster.cut_power(stand_in);
        cluster.start(stand_in);
        cluster.sleep(secs(3));
        assert_eq!(cluster.metrics(stand_in).disk.missing_values, 0);
    });
}

#[test]
fn a_member_that_returns_empty_gets_its_vote_back_only_once_it_has_copied_the_range() {
    tell(shape(), |cluster| {
        let [a, b, dead, _] = lose_a_member(cluster);
        block_fetches(cluster);
        cluster.take_over(dead);
        cluster.sleep(secs(10));
        cluster.kill(a);
        assert!(time_to_write(cluster, b, "k") < secs(5));
        allow_fetches(cluster);
    });
}

#[test]
fn a_stand_in_stays_while_it_has_the_only_intact_copy_of_a_new_value() {
    tell(shape(), |cluster| {
        let [a, b, dead, stand_in] = lose_a_member(cluster);
        let stored = version(cluster.put(a, "new", VALUE_BYTES));
        cluster.sleep(secs(3));
        spoil(cluster, a, "new", &[a, b]);
        block_fetches(cluster);
        assert!([a, b].iter().all(|&node| cluster.get(node, "new").is_err()));
        cluster.start(dead);
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            to == stand_in && matches!(message, Message::Call { op: Op::Fetch(_), .. })
        }));
        cluster.sleep(secs(5));
        let Descriptor { id, generation, .. } = range(cluster);
        let remove = Some(cluster.id(stand_in));
        cluster.script.orders = Some(vec![Order::Move { range: id, generation, add: None, remove }]);
        cluster.sleep(secs(5));
        assert_eq!(range(cluster).voters().count(), 4);
        allow_fetches(cluster);
        cluster.sleep(secs(5));
        assert_eq!(version(cluster.get(a, "new")), stored);
    });
}

#[test]
fn a_value_that_damage_has_taken_from_both_copies_does_not_keep_the_repair_from_ending() {
    tell(repairing_after(70), |cluster| {
        let [a, b, dead, _] = lose_a_member(cluster);
        spoil(cluster, a, &Load::key(3), &[a, b]);
        cluster.destroy(dead);
        cluster.sleep(secs(30));
        let pinned = range(cluster);
        assert_eq!((pinned.full_voters().count(), Vec::from_iter(pinned.suspended())), (3, vec![cluster.id(dead)]));
        version(cluster.put(a, &Load::key(3), 100));
        cluster.sleep(secs(30));
        let range = range(cluster);
        assert_eq!((range.full_voters().count(), range.members.len()), (3, 3));
    });
}

/// Format 4 has no stand-ins, so there a learner takes the dead member's place.
#[test]
fn a_dead_member_stays_while_it_has_the_only_intact_copy_of_a_value() {
    crate::tell_in_every_format(repairing_after(10), |cluster| {
        let [dead, damaged, away] = members(cluster, "k");
        cluster.kill(away);
        let stored = version(cluster.put(dead, "k", VALUE_BYTES));
        cluster.sleep(secs(1));
        spoil(cluster, dead, "k", &[damaged]);
        cluster.kill(dead);
        cluster.start(away);
        cluster.sleep(secs(90));
        let range = range(cluster);
        assert!(range.member(cluster.id(dead)).is_some() && range.full_voters().count() == 3, "{range:?}");
        assert!(cluster.status(away).unwrap().nodes[dead].replicas > 0);
        cluster.start(dead);
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(away, "k")), stored);
    });
}

#[test]
fn a_stand_in_helps_to_commit_a_delta_on_a_base_that_it_lacks() {
    tell(shape(), |cluster| {
        let save = |cluster: &mut Cluster, via, new_bytes| {
            let write = cluster.save_draft("draft", new_bytes);
            version(cluster.call(via, Request::Write(write)))
        };
        save(cluster, 0, Some(VALUE_BYTES));
        let [a, b, _, stand_in] = lose_a_member(cluster);
        cluster.kill(b);
        let saved = save(cluster, a, None);
        // Only the stand-in has the delta now, and only the others have its base.
        cluster.kill(a);
        cluster.start(b);
        time_to_write(cluster, b, "k");
        let Ok(Response::Found { item, value: Some(_) }) = cluster.get(stand_in, "draft") else { panic!("it is lost") };
        assert!(item.version == saved && matches!(item.form, Form::Delta { .. }), "{item:?}");
        cluster.sleep(secs(5));
        assert_eq!(route(cluster, &Key::user("k").unwrap()).leader, Some(cluster.id(b)));
    });
}

#[test]
fn none_stands_in_for_a_node_that_has_stopped_cleanly() {
    tell(shape(), |cluster| {
        let [.., away] = members(cluster, "k");
        cluster.stop(away);
        cluster.sleep(secs(70));
        let range = range(cluster);
        assert_eq!((range.suspended().count(), range.members.len()), (1, 3));
    });
}

#[test]
fn a_purge_takes_a_deleted_name_from_a_stand_in_that_never_had_its_value() {
    tell(shape(), |cluster| {
        version(cluster.put(0, "a secret name", VALUE_BYTES));
        let [a, _, _, stand_in] = lose_a_member(cluster);
        assert!(cluster.machines[stand_in].media().holds(b"a secret name"));
        cluster.delete(a, "a secret name").unwrap();
        let span = range(cluster).span;
        cluster.call(a, Request::DropBases(span)).unwrap();
        cluster.eventually("not purged", |cluster| {
            match cluster.call(a, Request::Purge { node: cluster.id(stand_in), purge: 1, prefix: None }) {
                Ok(Response::Purge(PurgeProgress::Finished)) => Ok(()),
                other => Err(format!("{other:?}")),
            }
        });
        assert!(!cluster.machines[stand_in].media().holds(b"a secret name"));
    });
}

/// Forces the users' range after both full voters are lost. Returns whether the preview warned, and the keys that were named.
fn recover(cluster: &mut Cluster, lost: &[usize], stand_in: usize) -> (bool, Vec<(Key, Setback)>) {
    lost.iter().for_each(|&node| cluster.destroy(node));
    cluster.end_faults();
    cluster.sleep(secs(70));
    let rescues = cluster.preview_recovery_at(stand_in).unwrap();
    let answers = Vec::from_iter(rescues.iter().map(|rescue| cluster.call(stand_in, rescue.request()).unwrap()));
    cluster.accept_losses_of(&rescues);
    lost.iter().for_each(|&node| cluster.take_over(node));
    let Some(Response::Setbacks(setbacks)) = answers.last() else { panic!("{answers:?} name no key") };
    (rescues.last().unwrap().lacks_values, setbacks.keys.clone())
}

#[test]
fn a_recovery_from_a_stand_in_alone_warns_that_it_keeps_only_the_new_values() {
    tell(shape(), |cluster| {
        let [a, b, dead, stand_in] = lose_a_member(cluster);
        let new = version(cluster.put(a, "k", VALUE_BYTES));
        cluster.sleep(secs(1));
        let (warned, named) = recover(cluster, &[a, b, dead], stand_in);
        assert!(warned && named.len() == 16 && named.iter().all(|it| it.1 == Setback::Removed), "{named:?}");
        assert_eq!(version(cluster.get(stand_in, "k")), new);
    });
}

#[test]
fn a_recovery_from_a_stand_in_and_the_absent_member_keeps_the_latest_value_that_either_has() {
    tell(shape(), |cluster| {
        // It is overwritten after the member has gone, and before the stand-in has come.
        let overwritten = version(cluster.put(0, "k", VALUE_BYTES));
        let [a, b, _, stand_in] = lose_a_member(cluster);
        version(cluster.put(a, &Load::key(0), VALUE_BYTES));
        cluster.sleep(secs(1));
        let before = versions(cluster, a);
        assert_eq!(recover(cluster, &[a, b], stand_in), (false, vec![(Key::user("k").unwrap(), Setback::Older)]));
        assert_eq!((versions(cluster, stand_in), version(cluster.get(stand_in, "k"))), (before, overwritten));
    });
}

/// The member that returns has the only copies, under the keys from before the moves. Two of those have changed places.
#[test]
fn values_that_are_moved_while_a_member_is_away_outlast_the_leader_s_disk() {
    for splits in [false, true] {
        let mut shape = shape();
        (shape.settings.retained_log_bytes, shape.settings.range_max_keys) = (0, if splits { 18 } else { 99 });
        tell(shape, |cluster| {
            let [leader, away, dead, stand_in] = lose_a_member(cluster);
            block_fetches(cluster);
            cluster.kill(away);
            time_to_write(cluster, leader, "k");
            let pairs = [(0, 100), (1, 0), (100, 1), (2, 102), (15, 2)].map(|(from, to)| [from, to].map(Load::key));
            for [from, to] in pairs {
                let moved = crate::batches::rename(cluster, &from, &to);
                crate::batches::applied(cluster.call(leader, crate::batches::batch(vec![moved])));
            }
            ["x", "y"].iter().for_each(|name| _ = version(cluster.put(leader, name, 100)));
            cluster.sleep(secs(10));
            assert_ne!(range(cluster).span.contains(&Key::user(&Load::key(2)).unwrap()), splits);
            cluster.stop(stand_in);
            cluster.sleep(secs(10));
            cluster.swap_disk(leader, None);
            allow_fetches(cluster);
            [stand_in, away, dead, leader].into_iter().for_each(|node| cluster.start(node));
            cluster.wait_until_healthy();
            assert_eq!(cluster.scan_all(away).unwrap().len(), 19);
        });
    }
}

/// The stand-in's first answer is made to be one from between its logging the suspension and its applying that.
#[test]
fn a_rebooted_voter_does_not_wait_for_a_suspended_one_on_an_answer_from_before_the_suspension() {
    tell(shape(), |cluster| {
        let [a, b, dead, stand_in] = lose_a_member(cluster);
        let range = range(cluster);
        let [suspended, late] = [dead, stand_in].map(|node| range.member(cluster.id(node)).unwrap().replica);
        let mut is_first = true;
        cluster.script.alter = Some(Box::new(move |_, message| {
            if let Message::Group(GroupMessage { range: id, from, body: Body::InquireReply { log, .. }, .. }) = message
                && (*id, *from) == (range.id, late)
                && std::mem::take(&mut is_first)
            {
                log.changing = vec![suspended];
            }
        }));
        cluster.cut_power(a);
        cluster.start(a);
        cluster.sleep(secs(5));
        cluster.kill(b);
        assert!(time_to_write(cluster, a, "k") < secs(5));
    });
}

#[test]
fn a_range_whose_stand_ins_outlast_all_its_values_is_healthy_once_those_are_put_or_deleted() {
    for deletes in [false, true] {
        tell(repairing_after(200), |cluster| {
            let [a, last, dead, stand_in] = lose_a_member(cluster);
            let count = versions(cluster, a).len();
            block_fetches(cluster);
            [dead, a].into_iter().for_each(|node| cluster.destroy(node));
            cluster.sleep(secs(70));
            assert_eq!(range(cluster).stand_ins().count(), 2);
            cluster.destroy(last);
            allow_fetches(cluster);
            cluster.sleep(secs(70));
            time_to_write(cluster, stand_in, "k");
            [a, last, dead].into_iter().for_each(|node| cluster.take_over(node));
            cluster.sleep(secs(70));
            assert_eq!(cluster.get(stand_in, &Load::key(0)), Err(Error::Unreadable));
            for name in (0..count).map(Load::key) {
                cluster.eventually("no progress", |cluster| {
                    let answer = if deletes {
                        cluster.delete(stand_in, &name)
                    } else {
                        cluster.put(stand_in, &name, VALUE_BYTES)
                    };
                    answer.map_err(|error| format!("{error:?}"))
                });
            }
            cluster.sleep(secs(300));
            cluster.wait_until_healthy();
        });
    }
}
