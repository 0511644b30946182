//! The last intact copy of a value is on a node that left its range before the value was moved.

use super::{applied, batch, key};
use crate::{fill, members, route, spoil, tell, time_to_write, version};
use oncekv_sim::{Shape, secs};
use oncekv_types::{Action, Error, Response};

fn hand_over_the_last_copy(is_split: bool) {
    let mut shape = Shape { nodes: 4, ..Shape::tiny() };
    shape.settings.storage.cache_bytes = 0;
    tell(shape, |cluster| {
        let [leader, holder, absent] = members(cluster, "!");
        cluster.kill(absent);
        version(cluster.put(leader, "!", 9000));
        cluster.sleep(secs(1));
        let Ok(Response::Found { item, value: Some(value) }) = cluster.get(leader, "!") else { panic!("it is gone") };
        version(cluster.put(leader, "other", 10));
        spoil(cluster, leader, "!", &[leader]);
        cluster.kill(holder);
        cluster.start(absent);
        cluster.sleep(secs(20));
        assert!(route(cluster, &key("!")).range.member(cluster.id(holder)).is_none());

        let moved = cluster.transfer(Action::Move, &key("!"), (item.version, value.bytes()), &key("z"));
        let id = applied(cluster.call(leader, batch(vec![moved])));
        time_to_write(cluster, leader, "other");
        fill(cluster, leader, 0..if is_split { 40 } else { 0 }, 9000);
        cluster.sleep(secs(5));
        assert_eq!(route(cluster, &key("!")).range.span.contains(&key("z")), !is_split);
        assert_eq!(cluster.get(leader, "z"), Err(Error::Unreadable));

        cluster.script.orders = Some(Vec::new());
        cluster.start(holder);
        cluster.sleep(secs(20));
        assert_eq!(version(cluster.get(leader, "z")), id.version(0));
        cluster.script.orders = None;
    });
}

#[test]
fn a_former_member_hands_over_the_last_copy_of_a_value_that_has_been_moved() {
    hand_over_the_last_copy(false);
}

#[test]
fn a_former_member_keeps_the_last_copy_of_a_moved_value_though_a_split_has_parted_its_two_keys() {
    hand_over_the_last_copy(true);
}
