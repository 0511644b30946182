//! Pieces of large values are collected on a full disk too, so their readers must be able to keep them there.

use crate::{tell, version};
use oncekv_service::Request;
use oncekv_sim::{Cluster, Shape, secs};
use oncekv_types::{Error, KEEP_ALIVES, Key, Space, Write};

#[test]
fn a_full_disk_takes_a_readers_keep_alive() {
    tell(Shape::tiny(), |cluster| {
        let restart_with_reserve = |cluster: &mut Cluster, bytes| {
            for node in cluster.nodes() {
                cluster.kill(node);
                cluster.machines[node].settings.storage.log_reserve_bytes = bytes;
                cluster.start(node);
            }
            cluster.sleep(secs(10));
        };
        let write = |cluster: &mut Cluster, space, size_bytes| {
            let write = Write { key: Key::new(space, &format!("{KEEP_ALIVES}1")), ..cluster.write("", size_bytes) };
            cluster.call(0, Request::Write(write))
        };
        restart_with_reserve(cluster, 8 << 20);
        assert_eq!(write(cluster, Space::User, Some(10)), Err(Error::NoSpace));
        version(write(cluster, Space::Internal, Some(10)));
        // The last checks count only users' keys.
        write(cluster, Space::Internal, None).unwrap();
        restart_with_reserve(cluster, cluster.shape.settings.storage.log_reserve_bytes);
    });
}
