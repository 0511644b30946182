//! Entries that only a learner, a suspended member or a dropped replica has.

use super::*;

#[test]
fn an_entry_that_only_a_learner_has_keeps_nobody_from_standing_after_a_reboot() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        prepare(cluster);
        let voters @ [leader, one, other] = members(cluster, LOW);
        let learner = cluster.nodes().find(|node| !voters.contains(node)).unwrap();
        // While a voter that stays seems to lack a value, the move gets no further.
        let Descriptor { id, members: before, .. } = range_of(cluster, LOW);
        let lacking = before.iter().find(|member| member.node == cluster.id(other)).unwrap().replica;
        cluster.script.alter = Some(Box::new(move |_, message| {
            if let Message::Group(GroupMessage { range, from, body: Body::HeartbeatReply { state, .. }, .. }) = message
                && (*range, *from) == (id, lacking)
            {
                *state = FollowerState::Repairing;
            }
        }));
        version(cluster.put(leader, LOW, 3000));
        cluster.sleep(secs(1));
        let addition = movement(cluster, Some((learner, Epoch::default())), Some(one));
        order(cluster, addition, |cluster| range_of(cluster, LOW).members.len() == 4);
        cluster.sleep(secs(2));
        version(cluster.put(leader, LOW, 3000));
        cluster.sleep(secs(1));

        assert!(!range_of(cluster, LOW).member(cluster.id(learner)).unwrap().role.votes());
        let saved = cluster.metrics(learner).disk.saved_bytes_total;
        [one, other].into_iter().for_each(|to| cluster.set_cut(leader, to, Some(Cut::Drop)));
        cluster.machines[leader].stalled_until = cluster.now + secs(10);
        let write = cluster.write(LOW, Some(40_000));
        cluster.submit(leader, Request::Write(write));
        cluster.sleep(ms(100));
        assert!(cluster.metrics(learner).disk.saved_bytes_total > saved);
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.script.alter = None;
        cluster.end_faults();
        time_to_write(cluster, one, LOW);
    });
}

#[test]
fn an_entry_of_a_dropped_replica_is_not_replayed_into_its_successor() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let range = prepare(cluster);
        let [leader, _, node] = members(cluster, LOW);
        let born = range.member(cluster.id(node)).unwrap().born;
        // Only one of four voters can be removed.
        let spare = cluster.nodes().find(|&it| range.member(cluster.id(it)).is_none()).unwrap();
        let fourth = movement(cluster, Some((spare, Epoch::default())), None);
        order(cluster, fourth, |cluster| {
            let range = range_of(cluster, LOW);
            range.is_settled() && range.members.len() == 4
        });
        let slow =
            move |at, job: &Job| if at == node && matches!(job, Job::Write(_)) { secs(12) } else { Duration::ZERO };
        cluster.script.drag = Some(Box::new(slow));
        // Its copy begins, and gets no further.
        cluster.script.censor =
            Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::ListItems { .. }, .. })));
        let until = cluster.now + ms(12_100);
        version(cluster.put(leader, &Load::key(1), 100));

        let (removal, before) = (movement(cluster, None, Some(node)), cluster.metrics(node).replicas);
        order(cluster, removal, |cluster| cluster.metrics(node).replicas < before);
        let addition = movement(cluster, Some((node, born)), None);
        order(cluster, addition, |cluster| cluster.metrics(node).replicas == before);
        // A node checkpoints when it hears of a new peer.
        cluster.sleep(secs(2));
        cluster.join();
        cluster.sleep(until - cluster.now);
        cluster.kill(node);
    });
}

/// It stays suspended while its disk is taken for stalled, and gets entries all the same.
fn suspend(cluster: &mut Cluster, leader: usize, node: usize) -> Epoch {
    let suspended = cluster.id(node);
    let born = range_of(cluster, LOW).member(suspended).unwrap().born;
    cluster.script.alter = Some(Box::new(move |to, message| {
        if let Message::Pong { vitals, .. } = message {
            vitals.stalled |= to == leader && vitals.epoch == born;
        }
    }));
    let suspension = movement(cluster, None, Some(node));
    order(cluster, suspension, |cluster| range_of(cluster, LOW).suspended().any(|it| it == suspended));
    born
}

/// Leaves two voters and a retired member, or a suspended one. The leader's last two puts are damaged, and one other has
/// the first.
fn damage_a_tail(voter_is_ahead: bool, is_retired: bool) {
    tell(Shape::default(), |cluster| {
        prepare(cluster);
        let [leader, heir, retired] = members(cluster, LOW);
        let (ahead, behind) = if voter_is_ahead { (heir, retired) } else { (retired, heir) };
        // Only a voter that is replaced retires. So the heir leaves first, and comes back in that one's place.
        let born = suspend(cluster, leader, if is_retired { heir } else { retired });
        if is_retired {
            let removal = movement(cluster, None, Some(heir));
            order(cluster, removal, |cluster| range_of(cluster, LOW).members.len() == 2);
            cluster.script.alter = None;
            cluster.sleep(secs(1));
        }
        // The removal stays uncommitted.
        let removes = |command: &Command| matches!(command, Command::Reconfigure { members, .. } if members.len() == 2);
        let sent = Rc::new(Cell::new(false));
        let shared = sent.clone();
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            shared.set(shared.get() || carries(message, removes));
            shared.get() && (from == ahead || to == behind) && matches!(message, Message::Group(_))
        }));
        let removal = movement(cluster, is_retired.then_some((heir, born)), Some(retired));
        order(cluster, removal, |_| sent.get());
        for _ in 0..2 {
            let write = cluster.write(LOW, Some(9000));
            cluster.submit(leader, Request::Write(write));
            cluster.sleep(ms(50));
            cluster.set_cut(leader, ahead, Some(Cut::Drop));
        }
        cluster.kill(leader);
        for _ in 0..20 {
            cluster.machines[leader].media().damage(&mut cluster.dice, Damage::FlipValueBits);
        }
        cluster.end_faults();
        // So the leader always meets the damage first in what it sends the retired member.
        cluster.conditions(leader, heir).delay = ms(40)..ms(50);
        time_to_write(cluster, heir, LOW);
    });
}

#[test]
fn of_two_voters_one_is_elected_whatever_a_third_member_has_of_a_damaged_tail() {
    for is_retired in [true, false] {
        damage_a_tail(true, is_retired);
        damage_a_tail(false, is_retired);
    }
}
