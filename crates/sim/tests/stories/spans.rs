//! Spans that clients name: their deletion, and bounds of any length.

use crate::{members_of, tell, version};
use oncekv_service::{Answer, Request, Response};
use oncekv_sim::{Cluster, Cut, Shape, Urgency, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{DeleteSpan, Key, MAX_KEY_BYTES, Scan, Space, Span, Step, Write};
use oncekv_wire::Message;
use std::collections::BTreeSet;

/// The history can't tell which keys a span had, so these are kept out of it.
fn key(name: &str) -> Key {
    Key::new(Space::Internal, name)
}

fn put(cluster: &mut Cluster, name: &str) -> Request {
    Request::Write(Write { key: key(name), ..cluster.write("", Some(100)) })
}

fn store(cluster: &mut Cluster, names: &[&str]) {
    for name in names {
        let put = put(cluster, name);
        version(cluster.call(0, put));
    }
}

fn delete(span: Span, idempotency_key: &str) -> Request {
    Request::DeleteSpan(DeleteSpan { span, idempotency_key: idempotency_key.into(), permit: None, expiry: None })
}

#[track_caller]
fn step(answer: Answer) -> Step {
    let Ok(Response::Step(step)) = answer else { panic!("{answer:?} is no step") };
    step
}

/// It finds out by deleting the key, as a get would enter the history.
fn is_absent(cluster: &mut Cluster, name: &str) -> bool {
    step(cluster.call(0, delete(Span { start: key(name), end: key(name).successor() }, "probe"))).keys == 0
}

/// Only a checkpoint takes rows to the index's files, and a restart makes one.
fn restart_all(cluster: &mut Cluster) {
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.wait_until_healthy();
}

#[test]
fn a_step_deletes_the_keys_that_entered_the_log_while_its_leader_measured_it() {
    // The puts are still in the log when the step is proposed; or they have been applied; or trimmed too.
    for (measuring, retained_log_bytes) in [(ms(0), 1 << 20), (ms(600), 1 << 20), (ms(600), 0)] {
        let mut shape = Shape::default();
        shape.settings.retained_log_bytes = retained_log_bytes;
        tell(shape, |cluster| {
            cluster.script.orders = Some(Vec::new());
            store(cluster, &["e", "f/m", "g"]);
            let [leader, ..] = members_of(cluster, &key("f/"));
            cluster.nodes().for_each(|from| cluster.conditions(from, leader).delay = ms(100)..ms(101));
            cluster.script.drag =
                Some(Box::new(move |_, job| if matches!(job, Job::Work(_)) { measuring } else { ms(0) }));
            let deletion = cluster.submit(leader, delete(Span::prefix(key("f/")), "once"));
            cluster.sleep(ms(50));
            let puts = ["f/a", "f/z", "h"].map(|name| put(cluster, name)).map(|put| cluster.submit(leader, put));
            assert_eq!(step(cluster.wait(deletion)).keys, 3);
            puts.into_iter().for_each(|put| _ = version(cluster.wait(put)));
            cluster.script = Default::default();
            let absent = ["e", "f/a", "f/m", "f/z", "g", "h"].map(|name| is_absent(cluster, name));
            assert_eq!(absent, [false, true, true, true, false, false]);
        });
    }
}

/// Its receipt goes before it expires, so nothing else would stop it.
#[test]
fn a_node_that_was_away_does_not_send_a_step_again() {
    let mut shape = Shape::default();
    shape.settings.receipt_life = secs(3);
    tell(shape, |cluster| {
        store(cluster, &["p/a"]);
        let [leader, _, node] = members_of(cluster, &key("p/"));
        cluster.script.censor = Some(Box::new(move |_, to, it| to == node && matches!(it, Message::Return { .. })));
        let deletion = cluster.submit(node, delete(Span::prefix(key("p/")), "once"));
        cluster.sleep(ms(300));
        cluster.pause(node, secs(12), true);
        let thaws_at = cluster.now + secs(12);
        assert_eq!(step(cluster.call(leader, delete(Span::prefix(key("p/")), "other"))).keys, 0);
        let later = put(cluster, "p/a");
        version(cluster.call(leader, later));
        cluster.sleep(thaws_at - secs(1) - cluster.now);
        cluster.kill(leader);
        cluster.start(leader);
        cluster.script.censor = None;
        let _any_answer_is_right = cluster.wait(deletion);
        cluster.wait_until_healthy();
        assert!(!is_absent(cluster, "p/a"), "it has applied twice");
    });
}

#[test]
fn a_deletion_from_a_bound_of_any_length_takes_effect_once() {
    tell(Shape::default(), |cluster| {
        store(cluster, &["f/", "f/\0", "f/a"]);
        let span = Span::prefix(key("f/")).from(&key(&format!("f/{}", "\0".repeat(33_000))));
        assert_eq!(step(cluster.call(0, delete(span.clone(), "once"))).keys, 1);
        restart_all(cluster);
        store(cluster, &["f/b"]);
        assert_eq!(step(cluster.call(0, delete(span, "once"))).keys, 1);
        assert_eq!(["f/", "f/\0", "f/a", "f/b"].map(|name| is_absent(cluster, name)), [false, false, true, false]);
    });
}

#[test]
fn an_entry_whose_receipt_the_index_cannot_hold_applies_without_one() {
    tell(Shape::default(), |cluster| {
        store(cluster, &["f/a"]);
        assert_eq!(step(cluster.call(0, delete(Span::prefix(key("f/")), &"x".repeat(66_000)))).keys, 1);
        restart_all(cluster);
        assert!(is_absent(cluster, "f/a"));
    });
}

#[test]
fn listings_split_a_range_only_where_a_key_could_be() {
    tell(Shape::tiny(), |cluster| {
        let mut bounds = BTreeSet::new();
        for round in 0..300 {
            let lists = Vec::from_iter((0..20).map(|number| {
                let start = Key::new(Space::User, &format!("a/{}{round}.{number}", "\0".repeat(number % 2 * 2000)));
                let scan = Scan::of(Span::prefix(start));
                cluster.submit(0, Request::List { scan, entries: 1, room_bytes: Some(4096) })
            }));
            lists.into_iter().for_each(|list| _ = cluster.wait(list));
            cluster.sleep(ms(20));
            bounds.extend(cluster.routes(0).into_iter().map(|route| route.range.span.start));
        }
        assert!(bounds.iter().any(|bound| bound.name().starts_with("a/")), "the load split nothing");
        let longest = bounds.iter().map(|bound| bound.raw().len()).max();
        assert!(longest <= Some(1 + MAX_KEY_BYTES), "a bound has {longest:?} bytes");
    });
}

#[test]
fn no_step_begins_for_a_caller_that_has_left_or_whose_timeout_has_passed() {
    let leaves = Urgency { leaves_after: Some(ms(300)), ..Urgency::default() };
    let times_out = Urgency { timeout: Some(ms(300)), ..Urgency::default() };
    // It waits on the client's node, or on the leader.
    for (urgency, is_cut_off) in [(leaves, true), (times_out, true), (leaves, false), (times_out, false)] {
        tell(Shape::default(), |cluster| {
            cluster.script.orders = Some(Vec::new());
            store(cluster, &["f/old"]);
            let [leader, _, follower] = members_of(cluster, &key("f/"));
            if is_cut_off {
                cluster.isolate(follower, Cut::Drop);
                cluster.sleep(ms(2200));
            } else {
                cluster.script.drag = Some(Box::new(|_, job| if let Job::Work(_) = job { ms(600) } else { ms(0) }));
            }
            let abandoned = cluster.submit_with(follower, delete(Span::prefix(key("f/")), "first"), urgency);
            cluster.sleep(ms(400));
            let save = put(cluster, "f/new");
            version(cluster.call(leader, save));
            cluster.heal_network();
            cluster.wait(abandoned).unwrap_err();
            cluster.script = Default::default();
            cluster.sleep(secs(3));
            assert!(!is_absent(cluster, "f/new") && !is_absent(cluster, "f/old"));
        });
    }
}
