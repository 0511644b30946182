//! Scans since a point, and readers that wait for a change.

use crate::{
    fill, members,
    reshaping::{HIGH, LOW, order, range_of, split},
    tell, version,
};
use oncekv_node::RequestId;
use oncekv_service::{Order, Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Nemesis, Reader, Shape, ms, secs};
use oncekv_types::{Error, Key, Point, RangeStamps, ScanEntry, Space, Span, Stamp};
use oncekv_wire::{Message, Op};

const NOTHING: [&str; 0] = [];

fn prefix(name: &str) -> Span {
    Span::prefix(Key::new(Space::User, name))
}

/// One that has made its first pass.
pub fn reader_of(cluster: &mut Cluster, name: &str) -> Reader {
    let mut reader = Reader::new(prefix(name));
    changes(cluster, &mut reader);
    reader
}

/// The keys of its next pass. A deleted one begins with `-`.
#[track_caller]
pub fn changes(cluster: &mut Cluster, reader: &mut Reader) -> Vec<String> {
    let node = cluster.any_node();
    let sign = |entry: &ScanEntry| if matches!(entry, ScanEntry::Deleted(_)) { "-" } else { "" };
    cluster.pass(node, reader).unwrap().iter().map(|entry| format!("{}{}", sign(entry), entry.key().name())).collect()
}

fn merge(cluster: &mut Cluster, merge: Order) {
    order(cluster, merge, |cluster| range_of(cluster, HIGH).id == range_of(cluster, LOW).id);
}

/// Returns once the wait has reached the leaders.
fn begin_wait(cluster: &mut Cluster, node: usize, reader: &Reader) -> RequestId {
    let wait = cluster.submit(node, reader.wait());
    assert!(!cluster.run_until(ms(200), |cluster| cluster.answer(wait).is_some()), "{:?}", cluster.answer(wait));
    wait
}

#[track_caller]
fn assert_woken(cluster: &mut Cluster, wait: RequestId) {
    cluster.run_until(ms(20), |cluster| cluster.answer(wait).is_some());
    assert_eq!(cluster.answer(wait), Some(&Ok(Response::Changed)));
}

fn keeping_changes_for_40_s() -> Shape {
    let mut shape = Shape::default();
    shape.settings.keep_changes = secs(40);
    shape
}

#[test]
fn a_scan_since_a_point_gives_each_changed_key_once_and_no_other() {
    tell(Shape::tiny(), |cluster| {
        let mut first = reader_of(cluster, "");
        fill(cluster, 0, 0..48, 5000);
        assert_eq!(changes(cluster, &mut first).len(), 48);
        let mut folder = reader_of(cluster, "001/");
        for key in ["000/1", "001/2", "001/2", "005/0"] {
            version(cluster.put(0, key, 100));
        }
        ["001/1", "005/0", "never"].into_iter().for_each(|key| _ = cluster.delete(1, key).unwrap());
        version(cluster.put(2, "005/0", 100));
        let append = cluster.append("001/3", 20);
        version(cluster.call(0, Request::Write(append)));
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        assert_eq!(changes(cluster, &mut first), ["000/1", "-001/1", "001/2", "001/3", "005/0"]);
        assert_eq!(changes(cluster, &mut folder), ["-001/1", "001/2", "001/3"]);
        assert_eq!(changes(cluster, &mut first), NOTHING);
    });
}

#[test]
fn a_point_of_an_idle_range_outlasts_a_merge_with_one_whose_horizon_has_moved_on() {
    tell(keeping_changes_for_40_s(), |cluster| {
        let (order, _) = split(cluster);
        version(cluster.put(0, HIGH, 100));
        cluster.delete(0, HIGH).unwrap();
        cluster.sleep(secs(60));
        let mut reader = reader_of(cluster, LOW);
        merge(cluster, order);
        cluster.delete(0, LOW).unwrap();
        assert_eq!(changes(cluster, &mut reader), [format!("-{LOW}")]);
    });
}

#[test]
fn a_point_outlasts_the_purge_of_another_folder_also_after_a_merge() {
    tell(keeping_changes_for_40_s(), |cluster| {
        let (order, _) = split(cluster);
        version(cluster.put(0, "ada/note", 100));
        let mut readers = ["ada/", "bob/"].map(|prefix| reader_of(cluster, prefix));
        cluster.delete(0, "ada/note").unwrap();
        assert_eq!(cluster.purge(oncekv_types::Key::user("ada/").ok()).problems, []);
        merge(cluster, order);
        assert_eq!(readers.each_mut().map(|reader| cluster.pass(0, reader).is_ok()), [false, true]);
    });
}

#[test]
fn a_point_lasts_for_as_long_as_changes_are_kept_and_is_gone_with_a_tombstone_even_after_a_merge() {
    tell(keeping_changes_for_40_s(), |cluster| {
        let (order, _) = split(cluster);
        version(cluster.put(0, HIGH, 100));
        let [mut early, mut late] = [(); 2].map(|()| reader_of(cluster, HIGH));
        cluster.delete(0, HIGH).unwrap();
        cluster.sleep(secs(40));
        assert_eq!(changes(cluster, &mut early), [format!("-{HIGH}")]);
        cluster.sleep(secs(10));
        merge(cluster, order);
        assert_eq!(cluster.pass(0, &mut late), Err(Error::PointGone));
        assert_eq!(changes(cluster, &mut early), NOTHING);
    });
}

#[test]
fn a_purge_ends_the_points_from_before_a_delete_and_is_no_change_to_the_others() {
    tell(Shape::default(), |cluster| {
        for new_bytes in [Some(6000), None, None] {
            let save = cluster.save_draft("draft", new_bytes);
            version(cluster.call(0, Request::Write(save)));
        }
        version(cluster.put(0, "secret", 100));
        let mut before = reader_of(cluster, "");
        cluster.delete(0, "secret").unwrap();
        let mut after = reader_of(cluster, "");
        let mut rest = prefix("");
        while !rest.is_empty() {
            let Ok(Response::Step(step)) = cluster.call(0, Request::DropBases(rest.clone())) else { panic!("no step") };
            rest.start = step.next;
        }
        assert_eq!(cluster.call(0, before.wait()), Ok(Response::Changed));
        assert_eq!(cluster.pass(0, &mut before), Err(Error::PointGone));
        assert_eq!(changes(cluster, &mut before), ["draft"]);
        assert_eq!(changes(cluster, &mut after), NOTHING);
    });
}

#[test]
fn a_forced_recovery_ends_every_point_even_one_whose_stamps_are_ahead() {
    tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..4, 100);
        let [mut reader, mut ahead] = [(); 2].map(|()| reader_of(cluster, ""));
        // As from nodes that were given up, and went on serving.
        ahead.point = Some(Point::exact(&[RangeStamps {
            span: prefix(""),
            last: Stamp(1 << 62),
            horizon: Some(Stamp(1)),
            era: 0,
            has_kept: None,
            hidden_skip_end: Stamp(0),
            skips: Default::default(),
            history_horizon: None,
            fence: None,
        }]));
        assert!(matches!(cluster.call(0, ahead.wait()), Ok(Response::Done)));
        for dead in [1, 2] {
            cluster.destroy(dead);
            cluster.join();
        }
        cluster.sleep(secs(10));
        cluster.recover_and_accept();
        for reader in [&mut reader, &mut ahead] {
            assert_eq!(cluster.pass(0, reader), Err(Error::PointGone));
            assert_eq!(changes(cluster, reader).len(), 4);
        }
        version(cluster.put(0, "new", 100));
        assert_eq!(changes(cluster, &mut reader), ["new"]);
    });
}

#[test]
fn a_reader_of_more_ranges_than_a_point_can_name_misses_nothing_and_comes_to_rest() {
    let key = |number: usize| format!("{}{number:03}", "k".repeat(900));
    tell(Shape::tiny(), |cluster| {
        (0..64).for_each(|number| _ = version(cluster.put(0, &key(number), 9000)));
        cluster.sleep(secs(10));
        assert!(cluster.routes(0).len() > 8);
        cluster.delete(0, &key(63)).unwrap();
        assert!(cluster.call(0, Request::DropBases(prefix(&key(63)))).is_ok());
        let mut reader = reader_of(cluster, "");
        assert_eq!(changes(cluster, &mut reader), NOTHING);
        let written = Vec::from_iter((0..60).step_by(3).map(key));
        written.iter().for_each(|key| _ = version(cluster.put(0, key, 100)));
        assert_eq!(changes(cluster, &mut reader), written);
        assert_eq!(cluster.call(0, reader.wait()), Ok(Response::Done));
    });
}

#[test]
fn a_point_whose_idle_range_could_log_nothing_outlasts_a_merge_and_the_expiry_of_an_earlier_delete() {
    for age in [secs(12), secs(60)] {
        tell(keeping_changes_for_40_s(), |cluster| {
            let (order, _) = split(cluster);
            version(cluster.put(0, HIGH, 100));
            cluster.delete(0, HIGH).unwrap();
            cluster.sleep(age);
            let [_, follower, _] = members(cluster, LOW);
            let (mut reader, began) = (Reader::new(prefix(LOW)), cluster.now);
            cluster.script.censor =
                Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::RaiseStamps { .. }, .. })));
            cluster.pass(follower, &mut reader).unwrap();
            cluster.script.censor = None;
            merge(cluster, order);
            cluster.sleep(secs(39) - (cluster.now - began));
            assert_eq!(changes(cluster, &mut reader), NOTHING);
        });
    }
}

#[test]
fn a_point_of_more_ranges_than_it_can_name_is_good_though_the_disks_stall_just_after_a_purge() {
    let key = |number: usize| format!("{}{number:03}", "k".repeat(900));
    tell(Shape::tiny(), |cluster| {
        (0..64).for_each(|number| _ = version(cluster.put(0, &key(number), 9000)));
        cluster.sleep(secs(10));
        (1..64).step_by(12).for_each(|number| _ = cluster.delete(0, &key(number)).unwrap());
        (1..64).step_by(12).for_each(|number| _ = cluster.call(0, Request::DropBases(prefix(&key(number)))).unwrap());
        cluster.nodes().for_each(|node| cluster.machines[node].stalled_until = cluster.now + ms(900));
        let mut reader = reader_of(cluster, "");
        assert_eq!(changes(cluster, &mut reader), NOTHING);
    });
}

#[test]
fn a_scan_gives_a_point_though_its_idle_range_can_log_nothing() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "k", 100));
        cluster.sleep(secs(70));
        cluster.script.censor = Some(Box::new(|_, _, message| match message {
            Message::Group(message) => matches!(message.body, oncekv_wire::Body::Append { .. }),
            other => matches!(other, Message::Call { op: Op::RaiseStamps { .. }, .. }),
        }));
        let began = cluster.now;
        let mut reader = reader_of(cluster, "k");
        assert!(cluster.now - began < secs(1));
        cluster.script.censor = None;
        cluster.eventually("no put", |cluster| cluster.put(0, "k2", 100).map_err(|error| error.to_string()));
        assert_eq!(changes(cluster, &mut reader), ["k2"]);
    });
}

#[test]
fn a_waiting_reader_on_any_node_hears_of_a_change_to_its_span_at_once_and_of_no_other() {
    tell(Shape { nodes: 5, ..Shape::default() }, |cluster| {
        let mut reader = reader_of(cluster, "a/");
        for (node, size_bytes) in cluster.nodes().zip([Some(100), None].into_iter().cycle()) {
            version(cluster.put(0, "a", 100));
            let wait = begin_wait(cluster, node, &reader);
            version(cluster.put(0, "a0", 100));
            assert!(!cluster.run_until(ms(200), |cluster| cluster.answer(wait).is_some()));
            assert_eq!(cluster.nodes().map(|node| cluster.metrics(node).open_scans).sum::<u64>(), 0);
            let write = cluster.write("a/k", size_bytes);
            cluster.call(0, Request::Write(write)).unwrap();
            assert_woken(cluster, wait);
            let late = cluster.submit(node, reader.wait());
            assert_woken(cluster, late);
            assert_eq!(changes(cluster, &mut reader).len(), 1);
        }
    });
}

#[test]
fn a_wait_follows_a_failover() {
    for is_killed in [false, true] {
        tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
            cluster.script.orders = Some(Vec::new());
            let (reader, voters) = (reader_of(cluster, "k"), members(cluster, "k"));
            let outsider = cluster.nodes().find(|node| !voters.contains(node)).unwrap();
            let wait = begin_wait(cluster, outsider, &reader);
            if is_killed {
                cluster.kill(voters[0])
            } else {
                cluster.isolate(voters[0], Cut::Drop)
            }
            cluster.sleep(secs(3));
            version(cluster.put(voters[1], "k", 100));
            assert_woken(cluster, wait);
        });
    }
}

#[test]
fn a_wait_at_a_leader_that_is_cut_off_fails() {
    tell(Shape::default(), |cluster| {
        let (reader, [leader, ..]) = (reader_of(cluster, "k"), members(cluster, "k"));
        let wait = begin_wait(cluster, leader, &reader);
        cluster.isolate(leader, Cut::Drop);
        assert_eq!(cluster.wait(wait), Err(Error::Unavailable));
    });
}

#[test]
fn a_wait_follows_a_leader_that_hands_over() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        split(cluster);
        let (reader, voters, range) = (reader_of(cluster, LOW), members(cluster, LOW), range_of(cluster, LOW));
        let outsider = cluster.nodes().find(|node| !voters.contains(node)).unwrap();
        let wait = begin_wait(cluster, outsider, &reader);
        let hand_over = Order::Lead { range: range.id, to: cluster.id(voters[1]) };
        cluster.script.orders = Some(vec![hand_over]);
        cluster.sleep(secs(2));
        assert_eq!(members(cluster, LOW)[0], voters[1]);
        version(cluster.put(voters[1], LOW, 100));
        assert_woken(cluster, wait);
    });
}

#[test]
fn waiting_readers_do_not_hold_up_a_stop() {
    tell(Shape::default(), |cluster| {
        let (reader, [_, follower, _]) = (reader_of(cluster, "k"), members(cluster, "k"));
        let wait = begin_wait(cluster, follower, &reader);
        cluster.stop(follower);
        assert!(cluster.run_until(secs(2), |cluster| !cluster.machines[follower].is_up()));
        assert_eq!(cluster.wait(wait), Err(Error::Unavailable));
    });
}

#[test]
fn readers_end_equal_to_a_scan_under_splits_merges_purges_and_random_faults() {
    tell(Shape::tiny(), |cluster| {
        ["", "", "001/", "003/sub/"].into_iter().for_each(|name| cluster.add_reader(prefix(name)));
        cluster.set_load(Some(Load { delete_percent: 30, edit_percent: 10, ..Load::default() }));
        cluster.meddling_until = cluster.now + secs(15);
        for seconds in [3, 7, 11] {
            cluster.after(secs(seconds), |cluster| _ = cluster.submit(0, Request::DropBases(prefix("001/"))));
        }
        cluster.sleep(secs(5));
        Nemesis::default().rampage(cluster);
    });
}

#[test]
fn the_first_point_of_a_range_is_good_though_its_disks_stall_just_then() {
    tell(Shape::default(), |cluster| {
        cluster.nodes().for_each(|node| cluster.machines[node].stalled_until = cluster.now + ms(900));
        let mut reader = reader_of(cluster, "");
        version(cluster.put(0, "a", 100));
        assert_eq!(changes(cluster, &mut reader), ["a"]);
    });
}

#[test]
fn a_point_outlasts_a_restart_of_all_nodes_just_after_its_scan() {
    let mut shape = Shape { disk_time: oncekv_sim::ms(20)..oncekv_sim::ms(200), ..Shape::default() };
    shape.settings.keep_changes = secs(32);
    tell(shape, |cluster| {
        let mut reader = oncekv_sim::Reader::new(oncekv_types::Span::prefix(oncekv_types::Key::user("a").unwrap()));
        for round in 0..24 {
            // The range is idle, so the scan has it log an entry that changes no key.
            cluster.sleep(secs(3));
            cluster.pass(0, &mut reader).unwrap();
            cluster.nodes().for_each(|node| cluster.kill(node));
            cluster.nodes().for_each(|node| cluster.start(node));
            assert_ne!(cluster.pass(round % 3, &mut reader), Err(oncekv_types::Error::PointGone));
        }
    });
}

#[test]
fn the_first_point_of_a_range_is_good_though_its_leader_changes_just_then() {
    use oncekv_wire::{Message, Op};
    tell(Shape::default(), |cluster| {
        // A node that no longer leads finds nothing to do, as it does for this span.
        let mut is_first = true;
        cluster.script.alter = Some(Box::new(move |_, message| {
            if let Message::Call { op: Op::RaiseStamps { span, .. }, .. } = message
                && std::mem::take(&mut is_first)
            {
                *span = Span::only(&Key::new(Space::System, "elsewhere"));
            }
        }));
        let ([_, follower, _], mut reader) = (crate::members(cluster, "a"), Reader::new(prefix("")));
        cluster.pass(follower, &mut reader).unwrap();
        version(cluster.put(0, "a", 100));
        assert_eq!(changes(cluster, &mut reader), ["a"]);
    });
}
