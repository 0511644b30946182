//! Copies from members whose loops are full, and which therefore answer late.

use crate::{
    members,
    reshaping::{HIGH, LOW, split},
    spoil, tell_on,
};
use oncekv_service::Request;
use oncekv_sim::{Cluster, LoopCosts, Shape, ms, secs};
use oncekv_types::Value;
use oncekv_wire::{Message, Reply};
use std::{cell::Cell, rc::Rc, time::Duration};

const KEYS: usize = 2000;
const VALUE_BYTES: usize = 20_000;
/// A fetch takes three turns.
const FULL: LoopCosts = LoopCosts { turn: ms(50), item: Duration::ZERO };

/// It is given the members of a range, of which the last is down and has missed 40 MB.
fn tell_of_missed_values(story: impl Fn(&mut Cluster, [usize; 3])) {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.storage.cache_bytes) = (0, 0);
    tell_on(2, shape, |cluster| {
        split(cluster);
        let [leader, other, follower] = members(cluster, LOW);
        cluster.kill(follower);
        cluster.sleep(secs(3));
        for number in 0..KEYS {
            cluster.put(leader, &format!("{LOW}/{number}"), VALUE_BYTES).unwrap();
        }
        cluster.sleep(secs(3));
        story(cluster, [leader, other, follower]);
    });
}

/// Starts the last, beside saves of 500 KB a second to another range. Returns how long it then fetches.
fn time_copy(cluster: &mut Cluster, [leader, _, follower]: [usize; 3]) -> Duration {
    cluster.start(follower);
    let (mut began, deadline) = (cluster.now, cluster.now + secs(120));
    loop {
        match cluster.metrics(follower).catch_up_bytes_total as usize {
            0 => began = cluster.now,
            fetched_bytes if fetched_bytes >= KEYS * VALUE_BYTES => return cluster.now - began,
            fetched_bytes => assert!(cluster.now < deadline, "it has fetched only {fetched_bytes} bytes"),
        }
        let write = cluster.write(HIGH, Some(10_000));
        cluster.submit(leader, Request::Write(write));
        cluster.sleep(ms(20));
    }
}

fn hurry_copies(cluster: &mut Cluster) {
    cluster.script.alter = Some(Box::new(|_, message| {
        if let Message::Return { result: Ok(Reply::Update(update)), .. } = message {
            update.hurry = true;
        }
    }));
}

#[test]
fn a_hurried_copy_is_quick_though_the_loops_of_its_sources_are_full_and_its_own_too() {
    for (full_loops, within) in [(2, ms(1500)), (3, secs(3))] {
        tell_of_missed_values(|cluster, members| {
            hurry_copies(cluster);
            members[..full_loops].iter().for_each(|&node| cluster.machines[node].loop_costs = FULL);
            let took = time_copy(cluster, members);
            assert!(took < within, "it took {took:?}");
        });
    }
}

#[test]
fn a_paced_copy_gets_its_share_of_a_slow_disk_though_its_sources_answer_late() {
    tell_of_missed_values(|cluster, members| {
        cluster.machines[members[2]].cap_disk(Some(10 << 20));
        members[..2].iter().for_each(|&node| cluster.machines[node].loop_costs = FULL);
        let took = time_copy(cluster, members);
        assert!(took < ms(5500), "it took {took:?}, and the disk needs 4 s");
    });
}

#[test]
fn a_copy_turns_to_another_member_only_if_its_leader_is_late_and_returns_for_what_that_one_lacks() {
    for is_late in [false, true] {
        tell_of_missed_values(|cluster, members @ [leader, other, follower]| {
            spoil(cluster, leader, &format!("{LOW}/999"), &[other]);
            let lent_bytes = Rc::new(Cell::new(0));
            let counted = lent_bytes.clone();
            cluster.script.censor = Some(Box::new(move |from, to, message| {
                if (from, to) == (other, follower) && matches!(message, Message::Return { .. }) {
                    counted.update(|bytes| bytes + message.values().into_iter().map(Value::size_bytes).sum::<u64>());
                }
                false
            }));
            cluster.machines[leader].loop_costs = if is_late { FULL } else { LoopCosts::default() };
            // It ends only once every value has come.
            time_copy(cluster, members);
            let percent = 100 * lent_bytes.get() as usize / (KEYS * VALUE_BYTES);
            assert!(if is_late { percent > 80 } else { percent == 0 }, "the other member sent {percent}%");
        });
    }
}
