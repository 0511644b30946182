//! A replica that has missed a split copies the lower half, from a leader that has yet to copy the upper.

use super::{applied, batch, key, rename};
use crate::{elect, fill, members, route, tell, time_to_write, version};
use oncekv_service::Response;
use oncekv_sim::{Cluster, Load, Shape, secs};
use oncekv_types::RangeId;
use oncekv_wire::{Body, GroupMessage, Message};

fn rename_now(cluster: &mut Cluster, via: usize, from: &str, to: &str) {
    let moved = rename(cluster, from, to);
    applied(cluster.call(via, batch(vec![moved])));
}

#[test]
fn a_catch_up_revives_no_key_that_its_leader_s_node_has_beyond_the_range() {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.repair_after) = (0, secs(600));
    (shape.settings.range_max_bytes, shape.settings.suspend_after) = (250_000, secs(600));
    // With a short life, no tombstone shows that the listing is stale.
    for keep_changes in [secs(600), secs(1)] {
        shape.settings.keep_changes = keep_changes;
        tell(shape.clone(), |cluster| {
            cluster.script.orders = Some(Vec::new());
            let [steady, late, old] = members(cluster, "z/draft");
            version(cluster.put(steady, "z/draft", 9000));
            cluster.sleep(secs(11));
            cluster.kill(late);
            time_to_write(cluster, steady, "!");
            rename_now(cluster, steady, "z/draft", "z/final");
            cluster.sleep(secs(40));
            time_to_write(cluster, steady, "!");
            cluster.sleep(secs(1));
            cluster.kill(old);
            let image = cluster.image(old);
            cluster.start(old);
            time_to_write(cluster, steady, "!");
            fill(cluster, steady, 0..30, 9000);
            cluster.sleep(secs(2));
            rename_now(cluster, steady, &Load::key(0), "!moved");
            let [lower, upper] = ["!", "z/draft"].map(|name| route(cluster, &key(name)).range.id);
            assert_ne!(lower, upper);

            cluster.script.censor = Some(Box::new(move |from, to, message| {
                let Message::Group(GroupMessage { range, body, .. }) = message else { return false };
                // If it ran placement, it could order itself to hand over, and no script would see that.
                let stands_for_placement =
                    from == late && *range == RangeId::SYSTEM && matches!(body, Body::Vote { .. });
                (to == late && *range == upper) || stands_for_placement
            }));
            cluster.start(late);
            cluster.sleep(secs(5));
            elect(cluster, "!", late);
            cluster.sleep(secs(5));
            assert_eq!(members(cluster, "!")[0], late);
            cluster.swap_disk(old, Some(image));
            cluster.start(old);
            cluster.sleep(secs(5));
            cluster.script = Default::default();
            cluster.wait_until_healthy();
            cluster.nodes().for_each(|node| assert_eq!(cluster.get(node, "z/draft"), Ok(Response::Absent)));
            cluster.verify().unwrap();
        });
    }
}
