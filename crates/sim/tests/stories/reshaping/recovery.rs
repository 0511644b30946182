//! Splits and merges that are under way when `recover` gives up their nodes.

use super::*;

/// Gives up all nodes but one, forces every range on that, and overwrites both keys.
fn recover_on(cluster: &mut Cluster, survivor: usize) -> Vec<usize> {
    let lost: Vec<_> = cluster.nodes().filter(|&node| node != survivor).collect();
    lost.iter().for_each(|&node| cluster.give_up(node));
    cluster.sleep(secs(5));
    for rescue in cluster.preview_recovery().unwrap() {
        assert_eq!(cluster.call(survivor, rescue.request()), Ok(Response::Done));
    }
    for key in [LOW, HIGH] {
        version(cluster.put(survivor, key, 100));
    }
    lost
}

/// The history's check finds any stale answer.
fn resurrect_and_read(cluster: &mut Cluster, nodes: &[usize], key: &str) {
    nodes.iter().for_each(|&node| cluster.resurrect(node));
    for _ in 0..200 {
        cluster.sleep(ms(10));
        for &node in nodes {
            cluster.submit(node, Request::Get { key: Key::new(Space::User, key), value: true });
        }
    }
    cluster.sleep(secs(10));
    cluster.check_history();
    cluster.script = Default::default();
}

#[test]
fn a_range_that_was_given_up_during_a_merge_serves_nothing_while_it_waits_to_be_absorbed() {
    tell(Shape::default(), |cluster| {
        let (merge, upper) = split(cluster);
        version(cluster.put(0, HIGH, 100));
        // The call to freeze must cross the network to be lost.
        let [leader, survivor, _] = members(cluster, LOW);
        let lead = Order::Lead { range: upper, to: cluster.id(survivor) };
        if members(cluster, HIGH)[0] == leader {
            order(cluster, lead, |cluster| members(cluster, HIGH)[0] != leader);
        }
        let asked = Rc::new(Cell::new(false));
        let shared = asked.clone();
        cluster.script.censor = Some(Box::new(move |_, _, message| {
            let freezes = matches!(message, Message::Call { op: Op::Freeze { .. }, .. });
            shared.set(shared.get() || freezes);
            freezes
        }));
        order(cluster, merge, |_| asked.get());
        // With this entry, the logs record that the one before it has committed.
        version(cluster.put(leader, LOW, 100));
        cluster.sleep(secs(5));
        let lost = recover_on(cluster, survivor);

        // They hear of the upper range's end at once, and of the lower one's only later.
        let lower = range_of(cluster, LOW).id;
        let is_lost = lost.clone();
        cluster.script.alter = Some(Box::new(move |_, message| {
            if let Message::Return { result: Ok(Reply::Routes(routes)), .. } = message {
                routes.retain(|route| route.range.id != lower);
            }
        }));
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            let stays_absorbing = matches!(message, Message::Group(GroupMessage { range, .. }) if *range != upper);
            stays_absorbing || (from == survivor && is_lost.contains(&to) && !gives_routes(message))
        }));
        resurrect_and_read(cluster, &lost, HIGH);

        // By hiding its end, this story has revived the lower range.
        cluster.script = Script { has_two_histories: true, ..Script::default() };
        cluster.sleep(secs(20));
        assert!(lost.iter().any(|&node| cluster.machines[node].destroyed));
        lost.into_iter().for_each(|node| cluster.take_over(node));
        cluster.sleep(secs(5));
        cluster.recover_and_accept();
    });
}

fn gives_routes(message: &Message) -> bool {
    matches!(message, Message::Return { result: Ok(Reply::Routes(_)), .. })
}

#[test]
fn a_range_that_was_given_up_serves_nothing_though_a_later_split_displaces_its_heir_s_route() {
    tell(Shape::default(), |cluster| {
        prepare(cluster);
        let [_, survivor, _] = members(cluster, LOW);
        let lost = recover_on(cluster, survivor);
        let heir = route(cluster, &Key::new(Space::User, LOW));
        let mut upper = heir.clone();
        upper.range.id = RangeId(!heir.range.id.0);
        upper.range.span.start = Key::new(Space::User, HIGH);
        upper.range.generation = upper.range.generation.next();
        upper.range.members.clear();

        // As if they heard of the upper half of a split first, and then from a node that has missed the split.
        let mut untold = lost.clone();
        cluster.script.alter = Some(Box::new(move |node, message| {
            if untold.contains(&node) && matches!(message, Message::Ping { .. }) {
                untold.retain(|&other| other != node);
                *message = Message::Route(upper.clone());
            }
        }));
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            let asks = matches!(message, Message::Call { op: Op::LaterRoutes(_), .. });
            [from, to].contains(&survivor) && !asks && !gives_routes(message)
        }));
        lost.iter().for_each(|&node| cluster.conditions(survivor, node).delay = ms(200)..ms(300));
        resurrect_and_read(cluster, &lost, LOW);
        // That split never was, and a node keeps routes only in memory.
        lost.iter().for_each(|&node| cluster.kill(node));
        lost.iter().for_each(|&node| cluster.start(node));
    });
}

/// A frozen range takes no entry, so its log never looks stuck, and the suspended member never gets its vote back.
#[test]
fn a_frozen_range_can_be_recovered_on_a_member_whose_leader_has_no_majority() {
    let mut shape = Shape::default();
    shape.settings.suspend_after = secs(3);
    tell(shape, |cluster| {
        split(cluster);
        let [coordinator, ..] = members_of(cluster, &Key::default());
        let suspended = members(cluster, HIGH)[1..].iter().copied().find(|&node| node != coordinator).unwrap();
        cluster.isolate(suspended, Cut::Drop);
        cluster.sleep(secs(8));
        let (lower, right) = (range_of(cluster, LOW), range_of(cluster, HIGH));
        let leader = route(cluster, &right.span.start).leader.unwrap();
        let leader = cluster.number(leader);
        let lost = cluster.nodes().find(|node| ![leader, suspended].contains(node)).unwrap();
        let absorbs = |command: &Command| matches!(command, Command::Absorb { .. });
        let sent = censor_and_watch(cluster, absorbs, move |_, _, message| carries(message, absorbs));
        let merge = Order::Merge { range: lower.id, generation: lower.generation, right: right.clone() };
        order(cluster, merge, |_| sent.get());
        cluster.destroy(lost);
        cluster.script = Script::default();
        cluster.heal_network();
        cluster.sleep(secs(10));

        let survivors = Some(vec![cluster.id(leader), cluster.id(suspended)]);
        let force = Request::ForceRange { node: cluster.id(suspended), range: right, survivors };
        assert!(cluster.call(suspended, force).is_ok(), "it takes the range to be serving");
        cluster.join();
        cluster.recover_and_accept();
    });
}

#[test]
fn a_frozen_range_with_a_majority_is_recovered_once_the_range_that_would_absorb_it_has_been() {
    tell(Shape::default(), |cluster| {
        let (merge, _) = split(cluster);
        let stored = version(cluster.put(0, HIGH, 100));
        let absorbs = |command: &Command| matches!(command, Command::Absorb { .. });
        let sent = censor_and_watch(cluster, absorbs, move |_, _, message| carries(message, absorbs));
        order(cluster, merge, |_| sent.get());
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.machines[node].media().suspect_rows(crate::index_loss::items(0..1));
        }
        cluster.script = Script::default();
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(15));
        let rescues = cluster.preview_recovery().unwrap();
        assert_eq!(rescues.len(), 2, "{rescues:?}");
        rescues.iter().for_each(|rescue| _ = cluster.call(0, rescue.request()).unwrap());
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(0, HIGH)), stored);
    });
}
