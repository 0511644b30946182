//! What a follower does with an entry that its release can't read, should one ever get past the active format.

use crate::{fill, members, tell};
use oncekv_sim::{Shape, secs};
use oncekv_wire::{Body, GroupMessage, Message};

fn follower_is_sent(later: fn(&[u8]) -> Vec<u8>) {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        let saved_bytes = cluster.metrics(follower).disk.saved_bytes_total;
        cluster.script.alter = Some(Box::new(move |to, message| {
            if let Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) = message {
                for entry in entries.iter_mut().filter(|entry| to == follower && !entry.command.is_empty()) {
                    entry.command = later(&entry.command).into();
                }
            }
        }));
        fill(cluster, leader, 0..10, 2000);
        cluster.sleep(secs(2));
        assert_eq!(cluster.metrics(follower).disk.saved_bytes_total, saved_bytes, "it took an entry");
        assert!(cluster.status(leader).unwrap().ranges_at_risk > 0, "the status hides that it is behind");
        cluster.script.alter = None;
    });
}

#[test]
fn a_follower_refuses_an_unknown_command() {
    // The third byte is the command's number.
    follower_is_sent(|command| [&command[..2], &[0x18, 200], &command[3..]].concat());
}

#[test]
fn a_follower_refuses_a_command_with_an_unknown_field() {
    // The first byte counts the fields.
    follower_is_sent(|command| [&[command[0] + 2], &command[1..], &[0xf6, 7]].concat());
}
