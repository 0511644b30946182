//! What a front end can do with the receipt of an idempotency key, from format 5 on.

use crate::{members, tell, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Shape, ms};
use oncekv_types::{Change, Condition, Key, Outcome, ReceiptOptions, Write};
use oncekv_wire::{Body, GroupMessage, Message};

fn keyed(write: Write, options: ReceiptOptions) -> Request {
    Request::Write(Write { idempotency_key: Some("once".into()), options: Some(options.into()), ..write })
}

fn settle(cluster: &mut Cluster) -> Request {
    let options = ReceiptOptions { request: Some(1), answer: Some("refused".into()), ..ReceiptOptions::default() };
    keyed(Write { change: Change::Nothing, ..cluster.write("k", None) }, options)
}

fn read() -> Request {
    Request::Receipt { key: Key::user("k").unwrap(), idempotency_key: "once".into() }
}

#[test]
fn a_new_leader_that_cannot_commit_does_not_overlook_an_inherited_receipt() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        let settle = settle(cluster);
        assert_eq!(cluster.call(leader, settle), Ok(Response::Written(Outcome::Unchanged)));
        cluster.isolate(leader, Cut::Drop);
        cluster.kill(leader);
        cluster.script.censor =
            Some(Box::new(|_, _, sent| matches!(sent, Message::Group(GroupMessage { body: Body::Append { .. }, .. }))));
        for _ in 0..5 {
            assert_ne!(cluster.call(follower, read()), Ok(Response::Done));
            cluster.sleep(ms(500));
        }
    });
}

#[test]
fn a_tentative_write_leaves_a_receipt_only_if_it_applies() {
    tell(Shape::default(), |cluster| {
        let [old, current] = [(); 2].map(|()| version(cluster.put(0, "k", 100)));
        let options = ReceiptOptions { request: Some(1), is_tentative: true, ..ReceiptOptions::default() };
        let delete = cluster.write("k", None);
        let delete =
            |version| keyed(Write { condition: Condition::version(version), ..delete.clone() }, options.clone());
        let lost = Outcome::ConditionFailed { current: Some(current) };
        assert_eq!(cluster.call(0, delete(old)), Ok(Response::Written(lost)));
        assert_eq!(cluster.call(1, read()), Ok(Response::Done));
        for condition in [current, old] {
            assert_eq!(cluster.call(2, delete(condition)), Ok(Response::Written(Outcome::Deleted)));
        }
    });
}
