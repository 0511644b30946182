//! The only whole replica needs entries that only a damaged one has.

use super::{KEYS, items, load};
use crate::{members, tell, version};
use oncekv_service::Request;
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_wire::{Body, GroupMessage, Message, RELAY_TERM};
use std::{cell::Cell, rc::Rc};

#[test]
fn a_relay_of_several_messages_replaces_an_entry_of_a_term_between_its_own() {
    let mut shape = Shape::default();
    shape.settings.message_bytes = 16 << 10;
    tell(shape, |cluster| {
        load(cluster);
        let ([first, ..], sender) = (members(cluster, "k"), Rc::new(Cell::new(None)));
        let noted = sender.clone();
        cluster.script.censor = Some(Box::new(move |from, _, message| match message {
            Message::Group(GroupMessage { body: Body::Append { .. }, term, range, .. })
                if *term != RELAY_TERM && *range != oncekv_types::RangeId::SYSTEM =>
            {
                noted.set(noted.get().max(Some((*term, from))));
                true
            }
            _ => false,
        }));
        let successor_of = |cluster: &mut Cluster, leader| {
            cluster.heal_network();
            cluster.isolate(leader, Cut::Drop);
            cluster
                .eventually("no election", |_| sender.get().map(|it| it.1).filter(|&it| it != leader).ok_or("".into()))
        };
        for name in ["a", "b", "c"] {
            let put = Request::Write(cluster.write(name, Some(20_000)));
            cluster.submit(first, put);
        }
        cluster.sleep(ms(100));
        let second = successor_of(cluster, first);
        assert_eq!(successor_of(cluster, second), first);

        cluster.sleep(ms(100));
        for node in cluster.nodes() {
            cluster.cut_power(node);
            if node != second {
                cluster.machines[node].media().lose_rows(items(0..KEYS));
            }
        }
        cluster.script.censor = None;
        cluster.heal_network();
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30));
        version(cluster.get(second, &Load::key(0)));
    });
}
