//! Gets that share their confirmation.

use crate::{members, tell, time_to_write, version};
use oncekv_service::Request;
use oncekv_sim::{Cluster, Shape, ms};
use oncekv_types::Key;
use oncekv_wire::{Message, Op};
use std::{cell::RefCell, rc::Rc};

fn is_question(message: &Message) -> bool {
    matches!(message, Message::Call { op: Op::ReadState(_) | Op::ReadStates(_), .. })
}

/// Notes each node that is asked for its state.
fn note_asked(cluster: &mut Cluster) -> Rc<RefCell<Vec<usize>>> {
    let asked = Rc::<RefCell<Vec<usize>>>::default();
    let noted = asked.clone();
    cluster.script.censor = Some(Box::new(move |_, to, message| {
        noted.borrow_mut().extend(is_question(message).then_some(to));
        false
    }));
    asked
}

#[test]
fn a_busy_leader_asks_only_one_follower_and_the_other_as_soon_as_that_is_late() {
    tell(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        let stored = version(cluster.put(leader, "k", 100));
        let asked = note_asked(cluster);
        (0..100).for_each(|_| assert_eq!(version(cluster.get(leader, "k")), stored));
        assert!(asked.borrow().len() < 130, "{asked:?}");

        for silent in cluster.nodes() {
            cluster.script.censor = Some(Box::new(move |_, to, message| to == silent && is_question(message)));
            let began = cluster.now;
            assert_eq!(version(cluster.get(leader, "k")), stored);
            assert!(cluster.now - began < ms(20));
        }
    });
}

#[test]
fn a_get_does_not_share_a_call_that_was_made_before_it_began() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        time_to_write(cluster, follower, "k");
        let is_answer = |message: &Message| matches!(message, Message::Return { .. });
        cluster.script.censor = Some(Box::new(move |_, to, message| to == follower && is_answer(message)));
        let early = cluster.submit(follower, Request::Get { key: Key::user("k").unwrap(), value: false });
        cluster.sleep(ms(10));
        let stored = version(cluster.put(leader, "k", 100));

        let asked = note_asked(cluster);
        assert_eq!(version(cluster.get(follower, "k")), stored);
        assert!(asked.borrow().contains(&leader) && cluster.answer(early).is_none());
    });
}
