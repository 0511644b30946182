//! A value that is read again and again, through a node that has no replica of it.

use crate::{members, tell, version};
use oncekv_service::{Answer, Request, Response};
use oncekv_sim::{Cluster, Cut, Shape, secs};
use oncekv_types::Key;
use oncekv_wire::{Message, Op};

const SIZE_BYTES: usize = 100_000;

fn read(cluster: &mut Cluster, node: usize) -> Answer {
    let key = Key::user("k").unwrap();
    cluster.call(node, Request::GetWithin { key, room_bytes: u32::MAX, range: None })
}

#[test]
fn a_hot_value_crosses_the_link_twice_and_is_never_stale() {
    tell(Shape { nodes: 7, founders: 7, ..Shape::default() }, |cluster| {
        cluster.sleep(secs(30));
        let members = members(cluster, "k");
        let outsider = cluster.nodes().find(|node| !members.contains(node)).unwrap();
        for _ in 0..3 {
            let (put, before) = (version(cluster.put(members[0], "k", SIZE_BYTES)), cluster.received_bytes(outsider));
            for _ in 0..20 {
                let Ok(Response::Found { item, value: Some(value) }) = read(cluster, outsider) else {
                    panic!("no value")
                };
                assert_eq!((item.version, item.fingerprint), (put, value.fingerprint()));
            }
            assert_eq!((cluster.received_bytes(outsider) - before) / SIZE_BYTES as u64, 2);
        }
        cluster.delete(members[0], "k").unwrap();
        assert_eq!(read(cluster, outsider), Ok(Response::Absent));

        version(cluster.put(members[0], "k", SIZE_BYTES));
        (0..3).for_each(|_| _ = version(read(cluster, outsider)));
        cluster.isolate(outsider, Cut::Drop);
        assert!(read(cluster, outsider).is_err());
    });
}

#[test]
fn a_node_with_no_replica_reads_in_its_own_zone_and_elsewhere_once_that_replica_is_down() {
    tell(Shape { nodes: 6, founders: 6, zones: 3, ..Shape::default() }, |cluster| {
        cluster.sleep(secs(30));
        let [leader, near, _] = members(cluster, "k");
        let outsider = (near + 3) % 6;
        let put = version(cluster.put(leader, "k", SIZE_BYTES));
        version(read(cluster, outsider));
        cluster.sleep(secs(1));
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            let is_get = matches!(message, Message::Call { op: Op::Client(Request::GetWithin { .. }), .. });
            assert!(from != outsider || to == near || !is_get, "n{to} is in another zone");
            false
        }));
        (0..20).for_each(|_| assert_eq!(version(read(cluster, outsider)), put));
        cluster.script.censor = None;
        cluster.kill(near);
        assert_eq!(version(read(cluster, outsider)), put);
    });
}
