//! Requests that are waiting for a disk or a leader as that stops.

use crate::{
    batches::{applied, batch},
    fill, members, members_of,
    reshaping::{HIGH, LOW, carries, prepare, split},
    scans::{PAGE, everything},
    tell, time_to_write, version,
};
use oncekv_replication::Command;
use oncekv_service::{Answer, Order, Request, Response};
use oncekv_sim::{Cluster, Load, Shape, Urgency, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{DeleteSpan, Epoch, Error, Key, Space, Span};
use oncekv_wire::{Message, Op};
use std::{cell::Cell, rc::Rc, time::Duration};

const KEYS: usize = 24;
const FOR_GOOD: Duration = Duration::MAX;

/// With one node beyond the members, and no value in memory. Nothing moves.
fn tell_uncached(story: impl Fn(&mut Cluster, [usize; 3])) {
    let mut shape = Shape { nodes: 4, ..Shape::default() };
    (shape.settings.storage.cache_bytes, shape.settings.base_cache_bytes) = (0, 0);
    tell(shape, |cluster| {
        fill(cluster, 0, 0..KEYS, 40_000);
        cluster.sleep(secs(10));
        cluster.script.orders = Some(Vec::new());
        cluster.wait_until_healthy();
        let members = members(cluster, LOW);
        story(cluster, members);
    });
}

fn outsider(cluster: &Cluster, members: [usize; 3]) -> usize {
    cluster.nodes().find(|node| !members.contains(node)).unwrap()
}

#[track_caller]
fn within(cluster: &mut Cluster, limit: Duration, node: usize, request: Request) -> Answer {
    let began = cluster.now;
    let answer = cluster.call(node, request);
    assert!(cluster.now - began <= limit, "{answer:?} took {:?}", cluster.now - began);
    answer
}

fn get(number: usize) -> Request {
    Request::Get { key: Key::new(Space::User, &Load::key(number)), value: true }
}

/// Sends one every 50 ms, through each node in turn. All must succeed.
fn get_all(cluster: &mut Cluster) {
    let send = |number| {
        cluster.sleep(ms(50));
        cluster.submit(number % 4, get(number % KEYS))
    };
    Vec::from_iter((0..2 * KEYS).map(send)).into_iter().for_each(|id| _ = version(cluster.wait(id)));
}

#[test]
fn no_get_fails_as_a_disk_stalls() {
    for victim in [0, 1] {
        tell_uncached(|cluster, members| {
            cluster.machines[members[victim]].stalled_until = FOR_GOOD;
            get_all(cluster);
        });
    }
}

#[test]
fn a_disk_that_hangs_on_reads_alone_counts_as_stalled_and_fails_no_get() {
    tell_uncached(|cluster, [leader, ..]| {
        cluster.machines[leader].reads_hang_until = FOR_GOOD;
        get_all(cluster);
        assert!(cluster.metrics(leader).disk.stalled && cluster.metrics(leader).leaders == 0);
        // A node that has yet to hear of the stall may still ask that one, which tries its disk for 0.2 s.
        cluster.sleep(ms(500));
        (0..KEYS).for_each(|number| _ = version(within(cluster, ms(100), number % 4, get(number))));
    });
}

#[test]
fn one_read_that_hangs_among_many_fails_no_get() {
    tell_uncached(|cluster, [leader, ..]| {
        let is_first = Cell::new(true);
        let hangs = move |node, job: &Job| node == leader && matches!(job, Job::Read(_)) && is_first.replace(false);
        cluster.script.drag = Some(Box::new(move |node, job| if hangs(node, job) { secs(12) } else { ms(0) }));
        let first = cluster.submit(leader, get(0));
        while cluster.answer(first).is_none() {
            version(cluster.call(leader, get(1)));
            cluster.sleep(ms(100));
        }
        version(cluster.wait(first));
    });
}

#[test]
fn a_scan_goes_on_at_a_peer_when_only_reads_of_the_index_hang() {
    tell_uncached(|cluster, [leader, ..]| {
        cluster.machines[leader].reads_hang_until = FOR_GOOD;
        let list = Request::List { scan: everything(), entries: 10, room_bytes: None };
        assert!(matches!(within(cluster, secs(4), leader, list), Ok(Response::Page(_))));
    });
}

#[test]
fn a_disk_with_a_long_queue_of_reads_has_not_stalled() {
    tell_uncached(|cluster, [leader, ..]| {
        let queued = Cell::new(0);
        cluster.script.drag = Some(Box::new(move |node, job| match job {
            Job::Read(_) if node == leader => ms(120) * queued.replace(queued.get() + 1),
            _ => ms(0),
        }));
        let sent = Vec::from_iter((0..KEYS).map(|number| cluster.submit(leader, get(number))));
        assert!(!cluster.run_until(secs(5), |cluster| cluster.metrics(leader).disk.stalled));
        sent.into_iter().for_each(|id| _ = version(cluster.wait(id)));
    });
}

#[test]
fn a_node_with_no_peer_to_turn_to_waits_for_its_stalled_disk() {
    let mut shape = Shape { nodes: 1, founders: 1, ..Shape::default() };
    shape.settings.storage.cache_bytes = 0;
    tell(shape, |cluster| {
        fill(cluster, 0, 0..1, 40_000);
        cluster.script.drag = Some(Box::new(|_, job| if matches!(job, Job::Read(_)) { secs(3) } else { ms(0) }));
        let sent = cluster.submit(0, get(0));
        assert!(cluster.run_until(secs(3), |cluster| cluster.metrics(0).disk.stalled));
        version(cluster.wait(sent));
    });
}

#[test]
fn an_edit_whose_read_hangs_goes_to_the_next_leader_and_holds_up_no_put() {
    tell_uncached(|cluster, [leader, follower, _]| {
        cluster.machines[leader].reads_hang_until = FOR_GOOD;
        let append = cluster.append(&Load::key(0), 20_000);
        let append = cluster.submit(follower, Request::Write(append));
        cluster.sleep(secs(1));
        version(cluster.put(follower, &Load::key(0), 2000));
        version(cluster.wait(append));
    });
}

#[test]
fn a_prefix_delete_follows_a_stalled_leader_s_hand_over_at_once() {
    for via in [0, 1, 3] {
        tell_uncached(|cluster, members| {
            let via = members.get(via).copied().unwrap_or(outsider(cluster, members));
            // The history can't tell which keys a span had, so this one has none.
            let span = Span::prefix(Key::new(Space::User, "folder/"));
            let delete = DeleteSpan { span, idempotency_key: "once".into(), permit: None, expiry: None };
            version(cluster.put(via, LOW, 2000));
            let until = cluster.now + secs(10);
            let stalls = move |node, job: &Job| node == members[0] && matches!(job, Job::Write(_));
            cluster.script.drag = Some(Box::new(move |node, job| if stalls(node, job) { secs(10) } else { ms(0) }));
            assert!(matches!(within(cluster, ms(600), via, Request::DeleteSpan(delete)), Ok(Response::Step(_))));
            cluster.sleep(until - cluster.now);
        });
    }
}

/// On a quiet cluster. It is given the last key's leader, and a key whose leader has just fallen silent, in a range that the
/// first has no part in.
fn tell_of_a_distant_silent_leader(story: impl Fn(&mut Cluster, usize, &str)) {
    tell(Shape { nodes: 9, founders: 9, ..Shape::tiny() }, |cluster| {
        fill(cluster, 0, 0..96, 8000);
        cluster.sleep(secs(30));
        cluster.script.orders = Some(Vec::new());
        cluster.sleep(secs(5));
        let (last, [coordinator, ..]) = (members(cluster, HIGH), members_of(cluster, &Key::default()));
        let is_distant = |all: [usize; 3]| !all.contains(&last[0]) && !last.contains(&all[0]) && all[0] != coordinator;
        let key = (0..96).map(Load::key).find(|key| is_distant(members(cluster, key))).unwrap();
        cluster.call(last[0], Request::Scan { scan: everything(), page: PAGE }).unwrap();
        version(cluster.put(last[0], &key, 100));
        cluster.sleep(ms(500));
        let [silent, ..] = members(cluster, &key);
        cluster.pause(silent, secs(5), false);
        story(cluster, last[0], &key);
    });
}

#[test]
fn a_batch_has_a_distant_silent_leader_replaced_at_once() {
    tell_of_a_distant_silent_leader(|cluster, home, key| {
        let puts = [key, HIGH].map(|key| {
            let write = cluster.write(key, Some(100));
            cluster.batched(write)
        });
        applied(within(cluster, ms(600), home, batch(puts.into())));
    });
}

#[test]
fn a_scan_has_a_distant_silent_leader_replaced_at_once() {
    tell_of_a_distant_silent_leader(|cluster, last, _| {
        within(cluster, ms(900), last, Request::Scan { scan: everything(), page: PAGE }).unwrap();
    });
}

#[test]
fn a_copy_after_a_missed_split_does_not_wait_for_a_source_whose_disk_stalls() {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.changed_keys_bytes) = (0, 0);
    (shape.settings.range_max_bytes, shape.settings.suspend_after) = (250_000, secs(600));
    shape.settings.repair_after = secs(600);
    tell(shape, |cluster| {
        version(cluster.put(0, "!", 9000));
        cluster.sleep(secs(1));
        cluster.kill(2);
        time_to_write(cluster, 0, "other");
        fill(cluster, 0, 0..40, 9000);
        cluster.sleep(secs(10));
        let (leader, has_asked) = (members(cluster, "!")[0], Rc::new(Cell::new(false)));
        let note = has_asked.clone();
        cluster.script.orders = Some(Vec::new());
        cluster.script.alter = Some(Box::new(move |_, message| {
            note.set(note.get() || matches!(message, Message::Call { op: Op::ListRemainingRows { .. }, .. }));
        }));
        cluster.start(2);
        assert!(cluster.run_until(secs(10), |_| has_asked.get()));
        cluster.machines[leader].stalled_until = FOR_GOOD;
        let took = time_to_write(cluster, 1 - leader, "!");
        assert!(took < secs(6), "{took:?}");
    });
}

#[test]
fn a_put_that_is_passed_on_to_a_paused_leader_does_not_begin_after_its_timeout() {
    tell(Shape::default(), |cluster| {
        let [leader, taker, third] = members(cluster, "k");
        let old = version(cluster.put(taker, "k", 2000));
        [leader, third].into_iter().for_each(|node| cluster.pause(node, secs(1), false));
        let (write, urgency) =
            (cluster.write("k", Some(2000)), Urgency { timeout: Some(ms(300)), ..Urgency::default() });
        let put = cluster.submit_with(taker, Request::Write(write), urgency);
        let answer = cluster.wait(put);
        assert!(matches!(answer, Err(Error::Overloaded(_))), "{answer:?}");
        cluster.sleep(secs(2));
        assert_eq!(version(cluster.get(taker, "k")), old);
    });
}

/// Stalls the disk of the key's leader as its order's `nth` such command leaves it, or so long after. No put may wait for that disk.
fn stall_amid(
    cluster: &mut Cluster,
    given: Order,
    (step, nth): (fn(&Command) -> bool, u32),
    delay: Duration,
    key: &str,
) {
    let (sent, last) = (Rc::new(Cell::new(0)), Cell::new(None));
    let count = sent.clone();
    cluster.script.censor = Some(Box::new(move |_, _, message| {
        if let Message::Group(oncekv_wire::GroupMessage { body: oncekv_wire::Body::Append { after, .. }, .. }) = message
            && carries(message, step)
            && last.get() < Some(after.index)
        {
            last.set(Some(after.index));
            count.set(count.get() + 1);
        }
        false
    }));
    let [leader, via, _] = members(cluster, key);
    cluster.script.orders = Some(vec![given]);
    assert!(cluster.run_until(secs(20), |_| sent.get() >= nth));
    cluster.script.orders = Some(Vec::new());
    cluster.sleep(delay);
    cluster.machines[leader].stalled_until = cluster.now + secs(5);
    // A merge itself holds up the upper range for over half a second. The others would take over after 1.5 s.
    for _ in 0..20 {
        let write = cluster.write(key, Some(2000));
        version(within(cluster, ms(1200), via, Request::Write(write)));
        cluster.sleep(ms(50));
    }
}

#[test]
fn a_range_that_is_merging_does_not_wait_for_its_leader_s_stalled_disk() {
    let steps: [fn(&Command) -> bool; 3] = [
        |it| matches!(it, Command::Intend { .. }),
        |it| matches!(it, Command::Freeze { .. }),
        |it| matches!(it, Command::Absorb { .. }),
    ];
    for (number, step) in steps.into_iter().enumerate() {
        for (delay, key) in [(ms(0), LOW), (ms(20), LOW), (ms(0), HIGH), (ms(20), HIGH)] {
            println!("step {number}, {delay:?} later, at {key}");
            tell(Shape::default(), |cluster| {
                let (merge, _) = split(cluster);
                stall_amid(cluster, merge, (step, 1), delay, key);
            });
        }
    }
}

#[test]
fn a_range_that_is_changing_members_does_not_wait_for_its_leader_s_stalled_disk() {
    let moments = (1..=3).flat_map(|nth| [(nth, ms(0)), (nth, ms(20))]);
    for ((nth, delay), leaver) in moments.flat_map(|moment| [(moment, 0), (moment, 2)]) {
        println!("step {nth}, {delay:?} later, as member {leaver} leaves");
        tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
            cluster.sleep(secs(10));
            let (range, all) = (prepare(cluster), members(cluster, LOW));
            let (add, remove) =
                (Some((cluster.id(outsider(cluster, all)), Epoch::default())), Some(cluster.id(all[leaver])));
            let given = Order::Move { range: range.id, generation: range.generation, add, remove };
            stall_amid(cluster, given, (|it| matches!(it, Command::Reconfigure { .. }), nth), delay, LOW);
        });
    }
}

#[test]
fn scans_work_again_after_a_leader_has_stopped_beside_stalled_followers() {
    for stall in [secs(2), secs(8), secs(30)] {
        tell(Shape::tiny(), |cluster| {
            fill(cluster, 0, 0..64, 8000);
            cluster.sleep(secs(20));
            let [leader, one, other] = members(cluster, LOW);
            cluster.set_load(Some(Load { keys: 0..64, ..Load::default() }));
            [one, other].into_iter().for_each(|node| cluster.machines[node].stalled_until = cluster.now + stall);
            let delay = cluster.dice.within(ms(0)..secs(2));
            cluster.sleep(delay);
            cluster.stop(leader);
            cluster.sleep(stall + secs(12));
            cluster.set_load(None);
            cluster.call(one, Request::Scan { scan: everything(), page: PAGE }).unwrap();
        });
    }
}
