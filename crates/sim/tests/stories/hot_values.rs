//! A value that is read again and again, through a node that has no replica of it.

use crate::{members, tell, version};
use oncekv_sim::{Cluster, Cut, Shape, secs};
use oncekv_types::{Answer, Key, Request, Response};

const SIZE_BYTES: usize = 100_000;

fn read(cluster: &mut Cluster, node: usize) -> Answer {
    let key = Key::user("k").unwrap();
    cluster.call(node, Request::GetWithin { key, room_bytes: u32::MAX, range: None, receipt: None })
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
