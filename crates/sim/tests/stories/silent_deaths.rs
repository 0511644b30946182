//! A machine that loses power closes no connections, and a busy one looks much the same for a moment.

use crate::{failovers, fill, members, route, tell, version};
use oncekv_service::{Order, Request};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_types::{Epoch, Key};
use oncekv_wire::{Message, Reply};
use std::{cell::Cell, rc::Rc, time::Duration};

const KEYS: usize = 24;

fn many_ranges() -> Shape {
    let mut shape = Shape { nodes: 5, ..Shape::default() };
    (shape.settings.range_max_bytes, shape.settings.placement.merge_after) = (64 << 10, secs(3600));
    shape
}

fn spread(cluster: &mut Cluster) {
    fill(cluster, 0, 0..KEYS, 30_000);
    cluster.sleep(secs(20));
    cluster.wait_until_healthy();
}

/// Puts a key every 20 ms for two seconds, through each of the nodes in turn. Every put must succeed.
fn slowest_save(cluster: &mut Cluster, nodes: &[usize]) -> Duration {
    let (mut open, mut slowest) = (Vec::new(), Duration::ZERO);
    for turn in 0.. {
        if turn < 100 {
            let write = cluster.write(&Load::key(turn % KEYS), Some(30_000));
            open.push((cluster.now, cluster.submit(nodes[turn % nodes.len()], Request::Write(write))));
        }
        cluster.sleep(ms(20));
        let Some(&(oldest, _)) = open.first() else { break };
        slowest = slowest.max(cluster.now - oldest);
        open.retain(|&(_, id)| cluster.answer(id).cloned().map(version).is_none());
    }
    slowest
}

#[test]
fn no_save_through_a_live_node_waits_300_ms_for_a_machine_that_has_lost_power_even_after_a_hiccup() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        for node in cluster.nodes() {
            cluster.pause(node, ms(500), false);
            cluster.sleep(ms(800));
        }
        cluster.sleep(secs(3));
        let [dead, ..] = members(cluster, &Load::key(0));
        let before = failovers(cluster) - cluster.metrics(dead).failovers_total;
        let delay = cluster.dice.within(ms(300)..ms(700));
        cluster.after(delay, move |cluster| cluster.cut_power(dead));
        let slowest = slowest_save(cluster, &Vec::from_iter(cluster.nodes().filter(|&node| node != dead)));
        assert!(slowest <= ms(300) && failovers(cluster) > before, "{slowest:?}");
    });
}

#[test]
fn no_save_waits_for_a_tick_when_a_node_is_killed() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        let [dead, ..] = members(cluster, &Load::key(0));
        let delay = cluster.dice.within(ms(300)..ms(700));
        cluster.after(delay, move |cluster| cluster.kill(dead));
        let slowest = slowest_save(cluster, &Vec::from_iter(cluster.nodes().filter(|&node| node != dead)));
        assert!(slowest <= ms(60), "{slowest:?}");
    });
}

#[test]
fn pauses_of_up_to_150_ms_under_load_cause_no_election() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        for turn in 0..40 {
            let time = cluster.dice.within(ms(20)..ms(150));
            cluster.after(ms(150) * turn, move |cluster| cluster.pause(turn as usize % 5, time, false));
        }
        (0..3).for_each(|_| _ = slowest_save(cluster, &[0, 1, 2, 3, 4]));
        assert_eq!(failovers(cluster), 0);
    });
}

#[test]
fn members_name_a_silent_node_to_clients_until_it_is_back_and_it_names_none_of_them() {
    tell(Shape::default(), |cluster| {
        let [leader, one, other] = members(cluster, "k");
        let named = |cluster: &Cluster| [leader, one, other].map(|node| cluster.outlook(node).missing);
        let name = format!("n{leader}");
        cluster.isolate(leader, Cut::Drop);
        version(cluster.put(one, "k", 2000));
        assert_eq!(named(cluster)[1..], [&name[..]; 2]);
        cluster.sleep(secs(5));
        assert_eq!(named(cluster), ["", &name, &name]);
        cluster.heal_network();
        cluster.sleep(secs(3));
        assert_eq!(named(cluster), [""; 3]);
    });
}

#[test]
fn a_get_that_is_passed_on_to_a_paused_follower_is_answered_by_the_leader() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        let key = Load::key(0);
        let all @ [_, follower, _] = members(cluster, &key);
        let outsider = cluster.nodes().find(|node| !all.contains(node)).unwrap();
        for turn in 0..400 {
            if turn % 40 == 39 {
                cluster.pause(follower, ms(100), false);
            }
            let began = cluster.now;
            version(cluster.get(outsider, &key));
            assert!(turn == 0 || cluster.now - began <= ms(25), "get {turn} took {:?}", cluster.now - began);
            cluster.sleep(ms(if turn % 40 == 39 { 100 } else { 5 }));
        }
    });
}

#[test]
fn no_save_fails_when_a_leader_loses_power_after_both_of_its_followers_have_restarted() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        cluster.script.orders = Some(Vec::new());
        let [outsider, ..] = crate::members_of(cluster, &Key::default());
        let key = (0..KEYS).map(Load::key).find(|key| !members(cluster, key).contains(&outsider)).unwrap();
        let [leader, one, other] = members(cluster, &key);
        for follower in [one, other] {
            version(cluster.put(leader, &key, 30_000));
            // After a checkpoint, the follower won't replay the term's first entry.
            cluster.eventually("not verified", Cluster::verify);
            cluster.stop(follower);
            cluster.sleep(secs(3));
            cluster.start(follower);
            cluster.sleep(secs(3));
        }
        assert_eq!(members(cluster, &key)[0], leader);
        cluster.cut_power(leader);
        assert!(slowest_save(cluster, &[outsider]) < secs(3));
    });
}

#[test]
fn a_leader_whose_disk_stalls_hands_over_though_it_has_proposed_a_change_of_members() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        // The script can't dictate orders to the node that runs placement.
        let [coordinator, ..] = crate::members_of(cluster, &Key::default());
        let key = (0..KEYS).map(Load::key).find(|key| members(cluster, key)[0] != coordinator).unwrap();
        let (all @ [leader, one, other], range) =
            (members(cluster, &key), route(cluster, &Key::user(&key).unwrap()).range);
        let outsider = cluster.nodes().find(|node| !all.contains(node)).unwrap();
        let (add, remove) = (Some((cluster.id(outsider), Epoch::default())), Some(cluster.id(other)));
        cluster.script.orders = Some(vec![Order::Move { range: range.id, generation: range.generation, add, remove }]);
        cluster.machines[leader].stalled_until = cluster.now + secs(10);
        let has_proposed = Rc::new(Cell::new(false));
        let seen = has_proposed.clone();
        cluster.script.alter = Some(Box::new(move |node, message| {
            if let Message::Return { result: Ok(Reply::Update(_)), .. } = message {
                seen.set(seen.get() || node == leader);
            }
        }));
        assert!(cluster.run_until(secs(2), |_| has_proposed.get()));
        let slowest = slowest_save(cluster, &[one, outsider]);
        assert!(slowest < ms(600), "{slowest:?}");
    });
}

#[test]
fn nodes_that_keep_pausing_for_up_to_a_second_soon_cause_no_more_elections() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        let stutter = |cluster: &mut Cluster, pauses| {
            for turn in 0..pauses {
                let time = cluster.dice.within(ms(600)..secs(1));
                cluster.pause(turn % 5, time, false);
                cluster.sleep(secs(2));
            }
            failovers(cluster)
        };
        // Patience grows only with the third pause of a node, since one hiccup must not slow the next failover.
        assert_eq!(stutter(cluster, 15), stutter(cluster, 60));
    });
}

#[test]
fn the_elections_for_a_node_s_first_two_pauses_make_saves_wait_less_than_the_pauses_would() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        for turn in 0..10 {
            let (paused, time) = (turn % 5, cluster.dice.within(ms(600)..secs(1)));
            cluster.pause(paused, time, false);
            let slowest = slowest_save(cluster, &Vec::from_iter(cluster.nodes().filter(|&node| node != paused)));
            assert!(slowest <= ms(300), "{slowest:?} in pause {turn}");
        }
    });
}

#[test]
fn a_node_that_fails_twice_leads_nothing_until_it_has_been_up_for_five_minutes() {
    tell(many_ranges(), |cluster| {
        spread(cluster);
        let [coordinator, ..] = crate::members_of(cluster, &Default::default());
        let node = (coordinator + 1) % 5;
        let leaders_after = |cluster: &mut Cluster, fail: fn(&mut Cluster, usize)| {
            fail(cluster, node);
            cluster.sleep(secs(5));
            cluster.start(node);
            cluster.sleep(secs(30));
            cluster.metrics(node).leaders
        };
        assert!(leaders_after(cluster, Cluster::cut_power) > 0 && leaders_after(cluster, Cluster::stop) > 0);
        assert_eq!(leaders_after(cluster, Cluster::cut_power), 0);
        assert_eq!(cluster.wait_until_healthy().nodes[node].flapping, Some(true));
        cluster.sleep(secs(290));
        assert!(cluster.metrics(node).leaders > 0);
    });
}
