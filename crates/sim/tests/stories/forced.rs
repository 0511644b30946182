//! Losses beyond the promises, and the recovery that an operator forces.

use crate::{fill, members, route, tell, time_to_write, version};
use oncekv_placement::rescue::{self, Rescue};
use oncekv_service::{Order, Request, Response};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Descriptor, Epoch, Error, Key, LogIndex, RangeId, Route, Span, Term};
use oncekv_wire::{Body, GroupMessage, Message, Op, Reply};
use std::{cell::RefCell, rc::Rc};

/// Leaves node 0 with two empty companions, and returns the preview.
fn lose_two_of_three(cluster: &mut Cluster) -> Vec<Rescue> {
    fill(cluster, 0, 0..24, 9000);
    cluster.sleep(secs(5));
    for dead in [1, 2] {
        cluster.destroy(dead);
        cluster.join();
    }
    cluster.sleep(secs(10));
    assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unavailable));
    cluster.eventually("no preview", |cluster| {
        Some(cluster.preview_recovery()?).filter(|rescues| rescues.len() > 2).ok_or("it lacks ranges".into())
    })
}

fn force(rescue: &Rescue) -> Request {
    assert!(rescue.kept.is_some() && rescue.node == "n0", "the copy of {:?} is not kept", rescue.range);
    rescue.request()
}

/// A survivor that has rebooted sees just what a copy of its disk would see behind a cut, once the lost nodes' names
/// are in use again.
#[test]
fn one_recovery_is_enough_though_the_power_is_cut_just_after_each_range() {
    tell(Shape::tiny(), |cluster| {
        for rescue in lose_two_of_three(cluster) {
            assert_eq!(cluster.call(0, force(&rescue)), Ok(Response::Done));
            cluster.cut_power(0);
            cluster.start(0);
        }
        assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unavailable));
        [1, 2].into_iter().for_each(|node| cluster.take_over(node));
        assert_eq!(cluster.wait_until_healthy().keys, 24);
    });
}

/// After a power cut, placement could be left with the route of a range that no node has.
#[test]
fn placement_hears_of_no_forced_range_before_it_is_durable() {
    tell(Shape::tiny(), |cluster| {
        let rescues = lose_two_of_three(cluster);
        let (last, others) = rescues.split_last().unwrap();
        others.iter().for_each(|rescue| assert_eq!(cluster.call(0, force(rescue)), Ok(Response::Done)));
        cluster.sleep(secs(10));
        // Placement goes to another node, so that the reports are messages.
        cluster.script.orders = Some(Vec::new());
        cluster.kill(0);
        cluster.sleep(secs(3));
        cluster.start(0);
        cluster.sleep(secs(3));

        let reported = Rc::new(RefCell::new(Vec::new()));
        let (seen, span) = (reported.clone(), last.range.span.clone());
        cluster.script.censor = Some(Box::new(move |from, _, message| {
            if let (0, Message::Call { op: Op::Report(report), .. }) = (from, message) {
                seen.borrow_mut().push(report.unled.iter().find(|it| it.span == span).map(|it| it.id));
            }
            false
        }));
        cluster.script.drag =
            Some(Box::new(|node, job| secs(if node == 0 && matches!(job, Job::Commit(_)) { 4 } else { 0 })));
        let forcing = cluster.submit(0, force(last));
        cluster.sleep(secs(3));
        let reported = reported.take();
        assert!(!reported.is_empty() && reported.iter().flatten().all(|&id| id == last.range.id), "{reported:?}");
        cluster.script = Default::default();
        assert_eq!(cluster.wait(forcing), Ok(Response::Done));
        [1, 2].into_iter().for_each(|node| cluster.take_over(node));
        assert_eq!(cluster.wait_until_healthy().keys, 24);
    });
}

#[test]
fn a_recovered_range_waits_for_the_lost_nodes_only_after_a_reboot_and_until_it_is_recovered_again() {
    tell(Shape::tiny(), |cluster| {
        let rescues = lose_two_of_three(cluster);
        let first = rescues.iter().find(|it| it.range.span.contains(&Key::user(&Load::key(0)).unwrap())).unwrap();
        assert_eq!(cluster.call(0, force(first)), Ok(Response::Done));
        restart(cluster, 0);
        let kept = version(cluster.get(0, &Load::key(0)));
        cluster.cut_power(0);
        cluster.start(0);
        cluster.sleep(secs(10));
        assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unavailable));
        cluster.recover_and_accept();
        assert_eq!(version(cluster.get(0, &Load::key(0))), kept);
    });
}

#[test]
fn a_crash_in_the_middle_leaves_each_range_recovered_or_as_it_was() {
    for delay_ms in [5, 20, 40, 80, 120, 200] {
        tell(Shape { disk_time: ms(10)..ms(30), ..Shape::tiny() }, |cluster| {
            for rescue in lose_two_of_three(cluster) {
                cluster.submit(0, force(&rescue));
            }
            cluster.sleep(ms(delay_ms));
            cluster.kill(0);
            cluster.start(0);
            cluster.sleep(secs(5));
            cluster.eventually("not recovered", |cluster| {
                for rescue in cluster.preview_recovery()? {
                    assert_eq!(cluster.call(0, force(&rescue)), Ok(Response::Done));
                }
                cluster.scan_all(0)
            });
            assert_eq!(cluster.wait_until_healthy().keys, 24);
        });
    }
}

#[test]
fn one_recovery_is_enough_though_placement_and_the_routes_of_lost_ranges_are_gone() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        cluster.set_load(Some(Load { write_percent: 100, ..Load::default() }));
        cluster.sleep(secs(15));
        cluster.set_load(None);
        cluster.wait_until_healthy();
        (0..4).for_each(|node| cluster.destroy(node));
        // A node keeps routes only in memory.
        cluster.kill(4);
        cluster.start(4);
        cluster.sleep(secs(5));
        let rescues = cluster.preview_recovery().unwrap();
        let spans: Vec<_> = rescues.iter().map(|rescue| &rescue.range.span).collect();
        assert!(rescues.iter().any(|rescue| rescue.range.id != RangeId::SYSTEM && rescue.range.members.is_empty()));
        assert!(spans.windows(2).all(|pair| pair[0].end == pair[1].start), "keys are left out: {spans:?}");
        assert_eq!(spans.last().unwrap().end, Key::END);
        (0..4).for_each(|node| cluster.resurrect(node));
    });
}

#[test]
fn disks_that_were_given_up_serve_nothing_when_they_start_again() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..24, 9000);
        cluster.sleep(secs(5));
        [1, 2].into_iter().for_each(|node| cluster.give_up(node));
        cluster.sleep(secs(5));
        for rescue in cluster.preview_recovery().unwrap() {
            assert_eq!(cluster.call(0, force(&rescue)), Ok(Response::Done));
        }
        fill(cluster, 0, 0..24, 9000);

        // They hear each other well before they hear the survivor. The history's check finds any stale answer.
        [1, 2].into_iter().for_each(|node| cluster.conditions(0, node).delay = ms(600)..ms(700));
        [1, 2].into_iter().for_each(|node| cluster.resurrect(node));
        cluster.set_load(Some(Load { gap: ms(2)..ms(8), keys: 0..24, write_percent: 20, ..Load::default() }));
        cluster.sleep(secs(2));
    });
}

pub fn restart(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    cluster.resurrect(node);
}

/// The survivor is n3. It has no route for the upper parts, and the spare n0 comes first by name.
fn lose_all_but_a_copy_from_before_a_split(cluster: &mut Cluster) -> Vec<Rescue> {
    cluster.set_draining(0, true);
    cluster.eventually("not drained", |cluster| {
        let status = cluster.wait_until_healthy();
        (status.nodes[0].replicas == 0).then_some(()).ok_or("n0 has replicas".into())
    });
    fill(cluster, 0, 0..24, 100);
    cluster.sleep(secs(2));
    let before = cluster.routes(1).len();
    cluster.kill(3);
    for number in 0..24 {
        time_to_write(cluster, 1, &format!("{}/picture", Load::key(number)));
        version(cluster.put(1, &format!("{}/film", Load::key(number)), 9000));
    }
    cluster.eventually("no split", |cluster| (cluster.routes(0).len() > before + 1).then_some(()).ok_or(String::new()));
    [1, 2].into_iter().for_each(|node| cluster.destroy(node));
    cluster.start(3);
    cluster.sleep(rescue::WAIT);
    restart(cluster, 0);
    cluster.sleep(secs(2));
    cluster.preview_recovery_at(3).unwrap()
}

#[test]
fn a_copy_from_before_a_split_is_kept_for_every_part_even_if_the_recovery_breaks_off() {
    let mut shape = Shape { nodes: 4, ..Shape::tiny() };
    shape.settings.repair_after = secs(600);
    for breaks_off in [false, true] {
        tell(shape.clone(), |cluster| {
            let rescues = lose_all_but_a_copy_from_before_a_split(cluster);
            assert!(rescues.len() > 2 && rescues.iter().all(|it| it.kept.is_some() && it.node == "n3"), "{rescues:?}");
            for rescue in rescues.iter().take(if breaks_off { 2 } else { usize::MAX }) {
                assert_eq!(cluster.call(3, rescue.request()), Ok(Response::Done));
            }
            for rescue in cluster.preview_recovery_at(3).unwrap() {
                assert_eq!(cluster.call(3, rescue.request()), Ok(Response::Done));
            }
            (0..24).for_each(|number| _ = version(cluster.get(3, &Load::key(number))));
            cluster.accept_losses_of(&rescues);
            [1, 2].into_iter().for_each(|node| cluster.take_over(node));
        });
    }
}

/// A peer's answer has a recovered range, for one first key, and a later range that split off it, for another.
#[test]
fn a_later_route_in_the_same_answer_hides_no_recovery() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..24, 9000);
        cluster.sleep(secs(5));
        cluster.wait_until_healthy();
        let old = cluster.routes(1);
        assert!(old.len() > 3, "nothing has split");
        let [.., low, high] = &old[..] else { unreachable!() };
        let heir = |id, span: Span, leaps| {
            let generation = high.range.generation + leaps * rescue::LEAP;
            let range = Descriptor { id: RangeId(id), span, generation, members: Vec::new(), recovered_at: None };
            Route { range, term: Term(0), leader: None }
        };
        let both = Span { start: low.range.span.start.clone(), end: Key::END };
        let answer = vec![heir(7, both, 1), heir(8, high.range.span.clone(), 2)];
        cluster.script.censor = Some(Box::new(|from, _, message| from == 1 && matches!(message, Message::Route(_))));
        cluster.script.alter = Some(Box::new(move |to, message| {
            if let (1, Message::Return { result: Ok(Reply::Routes(routes)), .. }) = (to, message) {
                routes.clone_from(&answer);
            }
        }));
        cluster.nodes().for_each(|node| cluster.kill(node));
        let images = [0, 1].map(|node| cluster.image(node));
        [0, 1].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(ms(1500));
        let Ok(Response::Replicas(left)) = cluster.call(1, Request::Replicas { node: cluster.id(1) }) else { panic!() };
        assert!(left.iter().all(|it| it.range.id != low.range.id && it.range.id != high.range.id), "{left:?}");
        // Those routes were made up.
        for (node, image) in images.into_iter().enumerate() {
            cluster.swap_disk(node, Some(image));
            cluster.cut_power(node);
        }
    });
}

#[test]
fn a_value_that_the_kept_copy_has_no_room_for_stays_with_the_survivor_that_has_it() {
    let mut shape = Shape::default();
    shape.settings.repair_after = secs(600);
    tell(shape, |cluster| {
        cluster.kill(0);
        cluster.sleep(secs(3));
        time_to_write(cluster, 1, "k");
        fill(cluster, 1, 0..24, 200_000);
        let roomy = cluster.machines[0].settings.storage.clone();
        cluster.machines[0].settings.storage.log_reserve_bytes = 4 * roomy.capacity_bytes;
        cluster.start(0);
        cluster.sleep(secs(20));
        assert!(cluster.metrics(0).disk.missing_values > 0, "it had room");
        cluster.destroy(2);
        cluster.cut_power(1);
        cluster.start(1);
        cluster.sleep(secs(10));
        for mut rescue in cluster.preview_recovery_at(0).unwrap() {
            rescue.node = "n0".into();
            assert_eq!(cluster.call(0, rescue.request()), Ok(Response::Done));
        }
        cluster.sleep(secs(60));
        (0..24).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
        cluster.machines[0].settings.storage = roomy;
        restart(cluster, 0);
        cluster.take_over(2);
    });
}

#[test]
fn a_value_that_a_full_learner_has_no_room_for_stays_with_the_survivor_that_has_it() {
    let mut shape = Shape { nodes: 4, ..Shape::default() };
    shape.settings.repair_after = secs(600);
    tell(shape, |cluster| {
        cluster.script.orders = Some(Vec::new());
        let [survivor, lost @ ..] = members(cluster, "k");
        let learner = cluster.nodes().find(|node| *node != survivor && !lost.contains(node)).unwrap();
        fill(cluster, survivor, 0..24, 200_000);
        let roomy = cluster.machines[learner].settings.storage.clone();
        cluster.machines[learner].settings.storage.log_reserve_bytes = 4 * roomy.capacity_bytes;
        restart(cluster, learner);
        cluster.sleep(secs(2));
        let key = Key::user("k").unwrap();
        let Descriptor { id: range, generation, .. } = route(cluster, &key).range;
        let (add, remove) = (Some((cluster.id(learner), Epoch::default())), Some(cluster.id(lost[0])));
        cluster.script.orders = Some(vec![Order::Move { range, generation, add, remove }]);
        assert!(cluster.run_until(secs(10), |cluster| cluster.metrics(learner).disk.missing_values > 0));
        lost.into_iter().for_each(|node| cluster.destroy(node));
        cluster.sleep(secs(10));
        cluster.script.orders = None;
        for mut rescue in cluster.preview_recovery_at(survivor).unwrap() {
            if rescue.range.id == range {
                assert!(rescue.range.is_learner(cluster.id(learner)));
                rescue.node = format!("n{learner}");
            }
            assert_eq!(cluster.call(survivor, rescue.request()), Ok(Response::Done));
        }
        (0..24).for_each(|number| _ = version(cluster.get(learner, &Load::key(number))));
        cluster.machines[learner].settings.storage = roomy;
        restart(cluster, learner);
        lost.into_iter().for_each(|node| cluster.take_over(node));
    });
}

/// The spare n0 has no replica, and after a restart no route either.
#[test]
fn a_second_recovery_begins_a_later_era_than_the_first() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        cluster.set_draining(0, true);
        cluster.eventually("not drained", |cluster| {
            (cluster.wait_until_healthy().nodes[0].replicas == 0).then_some(()).ok_or("n0 has replicas".into())
        });
        cluster.sleep(secs(5));
        [1, 2].into_iter().for_each(|node| cluster.destroy(node));
        cluster.sleep(rescue::WAIT);
        for rescue in cluster.preview_recovery_at(3).unwrap() {
            assert_eq!(cluster.call(3, rescue.request()), Ok(Response::Done));
        }
        cluster.destroy(3);
        restart(cluster, 0);
        cluster.sleep(rescue::WAIT);
        for rescue in cluster.preview_recovery_at(0).unwrap() {
            assert_eq!(cluster.call(0, rescue.request()), Ok(Response::Done));
        }
        let eras = Vec::from_iter(cluster.routes(0).iter().map(|route| rescue::era(route.range.generation)));
        assert_eq!(eras, [2, 2]);
        (1..4).for_each(|node| cluster.take_over(node));
    });
}

#[test]
fn the_preview_counts_the_keys_that_a_restarted_survivor_has_only_in_its_log() {
    for shape in [Shape::default(), Shape::tiny()] {
        tell(shape, |cluster| {
            fill(cluster, 0, 0..24, 9000);
            let [leader, ..] = members(cluster, &Load::key(0));
            // Its commits reach no follower.
            cluster.script.alter = Some(Box::new(|_, message| {
                if let Message::Group(GroupMessage { body: Body::Append { commit, .. }, .. }) = message {
                    *commit = LogIndex(0);
                }
            }));
            fill(cluster, leader, 20..32, 9000);
            let deletion = cluster.write(&Load::key(1), None);
            cluster.call(leader, Request::Write(deletion)).unwrap();
            cluster.sleep(ms(20));
            (0..3).for_each(|node| cluster.cut_power(node));
            (1..3).for_each(|node| cluster.destroy(node));
            cluster.start(0);
            cluster.sleep(rescue::WAIT);

            let rescues = cluster.preview_recovery().unwrap();
            let users = rescues.iter().filter(|it| it.range.id != RangeId::SYSTEM);
            let (keys, bytes) =
                users.flat_map(|it| it.kept).fold((0, 0), |sum, it| (sum.0 + it.keys, sum.1 + it.bytes));
            cluster.recover_and_accept();
            let found = cluster.eventually("no scan", |cluster| cluster.scan_all(0)).len() as u64;
            assert_eq!((keys, bytes), (found, found * 9000));
            (1..3).for_each(|node| cluster.take_over(node));
        });
    }
}

#[test]
fn the_preview_counts_the_keys_of_a_range_that_split_just_before_its_survivor_restarted() {
    let mut shape = Shape::default();
    shape.settings.range_max_keys = 8;
    tell(shape, |cluster| {
        fill(cluster, 0, 0..9, 9000);
        cluster.eventually("no split", |cluster| {
            cluster.run_until(secs(5), |cluster| cluster.metrics(0).replicas == 3).then_some(()).ok_or("none".into())
        });
        (1..3).for_each(|node| cluster.destroy(node));
        // The split is in its log, and its halves have yet to be counted.
        cluster.sleep(ms(10));
        cluster.cut_power(0);
        cluster.start(0);
        cluster.sleep(rescue::WAIT);

        let rescues = cluster.preview_recovery().unwrap();
        let users = rescues.iter().filter(|it| it.range.id != RangeId::SYSTEM);
        for (span, kept) in users.map(|it| (&it.range.span, it.kept.unwrap())) {
            let keys = (0..9).filter(|&number| span.contains(&Key::user(&Load::key(number)).unwrap())).count() as u64;
            assert_eq!((kept.keys, kept.bytes), (keys, keys * 9000));
        }
        cluster.recover_and_accept();
        (1..3).for_each(|node| cluster.take_over(node));
    });
}

/// The survivor can't tell the put from one that the others went on to commit.
#[test]
fn the_preview_names_a_key_whose_put_only_a_deposed_leader_has_logged() {
    crate::tell_in_every_format(Shape::default(), |cluster| {
        ["k", "other"].into_iter().for_each(|key| _ = version(cluster.put(0, key, 2000)));
        let [leader, second, third] = members(cluster, "k");
        cluster.script.censor = Some(Box::new(move |from, _, _| from == leader));
        assert!(cluster.put(leader, "k", 2000).is_err());
        time_to_write(cluster, second, "k");
        [second, third].into_iter().for_each(|node| cluster.destroy(node));
        cluster.script.censor = None;
        cluster.sleep(rescue::WAIT);
        let named = cluster.preview_recovery().unwrap().into_iter().flat_map(|rescue| rescue.unapplied);
        // It may have led the system range too, and logged one of the cluster's own records.
        let named = named.filter(|span| !Span::system().covers(span));
        assert_eq!(Vec::from_iter(named), [Span::only(&Key::user("k").unwrap())]);
        cluster.recover_and_accept();
        [second, third].into_iter().for_each(|node| cluster.take_over(node));
    });
}

/// All five lose power, and two disks die. Returns the preview, in which some ranges have two voters left, or all three.
fn lose_two_disks_in_a_power_cut(cluster: &mut Cluster) -> (rescue::Plan, [usize; 2], usize) {
    fill(cluster, 0, 0..60, 9000);
    cluster.sleep(secs(30));
    cluster.wait_until_healthy();
    let [survivor, lost @ ..] = crate::members_of(cluster, &Key::default());
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    lost.into_iter().for_each(|node| cluster.destroy(node));
    cluster.nodes().filter(|node| !lost.contains(node)).for_each(|node| cluster.start(node));
    cluster.sleep(rescue::WAIT);
    (cluster.plan_recovery(survivor).unwrap(), lost, survivor)
}

#[test]
fn a_range_that_only_waits_for_a_lost_node_is_not_forced() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        let (plan, lost, survivor) = lose_two_disks_in_a_power_cut(cluster);
        let is_lost = |it: &Rescue| !it.range.has_quorum(|node| !lost.contains(&cluster.number(node)));
        let expected = Vec::from_iter(plan.rescues.iter().filter(|it| is_lost(it)).map(|it| it.range.id));
        assert!(expected.len() < plan.rescues.len(), "no range only waits");
        let rescues = cluster.vouch_for_recovery(survivor, plan).unwrap();
        assert_eq!(Vec::from_iter(rescues.iter().map(|it| it.range.id)), expected);
        rescues.iter().for_each(|it| assert_eq!(cluster.call(survivor, it.request()), Ok(Response::Done)));
        cluster.accept_losses_of(&rescues);
        lost.into_iter().for_each(|node| cluster.take_over(node));
    });
}

/// Its wait ends while the survivors' keys are being listed. In one run the other two restart then, and in one the forcing fails.
#[test]
fn a_range_acknowledges_no_put_while_it_is_being_forced_and_goes_on_if_that_fails() {
    for (restarts, fails) in [(false, false), (true, false), (false, true)] {
        tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
            version(cluster.put(0, "k", 2000));
            let voters = members(cluster, "k");
            let missing = cluster.nodes().find(|node| !voters.contains(node)).unwrap();
            cluster.nodes().for_each(|node| cluster.cut_power(node));
            voters.into_iter().for_each(|node| cluster.start(node));
            cluster.sleep(rescue::WAIT);
            let rescues = cluster.preview_recovery_at(voters[0]).unwrap();
            let rescue = rescues.iter().find(|it| it.range.span.contains(&Key::user("k").unwrap())).expect("it waits");
            let forcer = cluster.number(oncekv_types::NodeId::of(&rescue.node));
            let others = Vec::from_iter(voters.into_iter().filter(|&node| node != forcer));
            cluster.script.censor =
                Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::ListRemains(_), .. })));
            cluster.submit(forcer, rescue.request());
            cluster.sleep(secs(1));
            if restarts {
                // The forcer would otherwise see its call end.
                cluster.pause(forcer, secs(10), false);
                others.iter().for_each(|&node| restart(cluster, node));
            }
            for &node in &others {
                let absent = vec![cluster.id(missing), cluster.id(forcer)];
                cluster.call(node, Request::Vouch { node: cluster.id(node), absent, has_waited: None }).unwrap();
            }
            cluster.sleep(secs(3));
            assert_eq!(cluster.put(others[0], "k", 2000), Err(Error::Unavailable));
            cluster.sleep(secs(15));
            cluster.script.censor = None;
            if !fails {
                cluster.recover_and_accept();
            }
            cluster.start(missing);
            time_to_write(cluster, others[0], "k");
        });
    }
}
