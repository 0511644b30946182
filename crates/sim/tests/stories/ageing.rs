//! Rounds that age receipts, and fall due at a bad moment.

use crate::{members, tell, version};
use oncekv_service::Request;
use oncekv_sim::{Shape, ms, secs, us};
use oncekv_types::{DeleteSpan, Error, Key, Space, Span, Write};
use oncekv_wire::{Body, Message};

#[test]
fn a_receipt_lasts_though_two_rounds_fell_due_before_its_write_committed() {
    let mut shape = Shape::default();
    shape.settings.receipt_life = secs(20);
    tell(shape, |cluster| {
        let keyed = |write| Request::Write(Write { idempotency_key: Some("once".into()), ..write });
        let [earlier, put] = ["earlier", "k"].map(|key| keyed(cluster.write(key, Some(100))));
        // A round proposes nothing in a range that has no receipt.
        version(cluster.call(0, earlier));
        cluster.sleep(secs(5));
        let [leader, ..] = members(cluster, "k");
        // Every log has the put, so no election can drop it.
        let acknowledges =
            |message: &Message| matches!(message, Message::Group(it) if matches!(it.body, Body::Appended { .. }));
        cluster.script.censor = Some(Box::new(move |_, _, message| acknowledges(message)));
        assert_eq!(cluster.call(leader, put.clone()), Err(Error::OutcomeUnknown));
        cluster.sleep(secs(35));
        cluster.script.censor = None;
        cluster.sleep(secs(3));
        let first = version(cluster.get(leader, "k"));
        let later = version(cluster.put(leader, "k", 200));
        assert_eq!(version(cluster.call(leader, put)), first);
        assert_eq!(version(cluster.get(leader, "k")), later);
    });
}

#[test]
fn a_round_may_fall_due_in_the_turn_that_proposes_a_prefix_s_step() {
    let mut shape = Shape::default();
    shape.settings.receipt_life = ms(100);
    tell(shape, |cluster| {
        let [leader, ..] = members(cluster, "k");
        for turn in 0..50 {
            let (span, idempotency_key) = (Span::prefix(Key::new(Space::User, "gone/")), turn.to_string());
            let step = DeleteSpan { span, idempotency_key, permit: None, expiry: None };
            let sent = cluster.submit(leader, Request::DeleteSpan(step));
            // It wakes to a tick, and to whatever the step waited for.
            cluster.sleep(us(100 * turn));
            cluster.pause(leader, ms(250), false);
            cluster.sleep(ms(500));
            assert!(cluster.answer(sent).is_some_and(Result::is_ok));
        }
    });
}
