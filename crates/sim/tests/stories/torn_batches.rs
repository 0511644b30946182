//! Power cuts under values that all have one checksum, so that only a hash tells a blob from its blocks' dead one.

use crate::tell_in_every_format;
use bytes::Bytes;
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Shape, ms, us};
use oncekv_types::checksum;

const KEYS: usize = 6;

/// All values of one size that end with their own checksum have the same one.
fn twin(cluster: &mut Cluster) -> Bytes {
    let body = Vec::from_iter((0..8184).map(|_| cluster.dice.within(0..=u8::MAX)));
    [&body[..], &checksum(&body).to_le_bytes()].concat().into()
}

#[test]
fn a_power_cut_loses_no_acknowledged_value_and_revives_no_dead_one_with_the_same_checksum() {
    let mut shape = Shape::default();
    // So new blobs take dead ones' blocks, and gets read the disk.
    (shape.settings.storage.checkpoint_dead_bytes, shape.settings.storage.cache_bytes) = (32 << 10, 0);
    tell_in_every_format(shape, |cluster| {
        // For each key, the last value that was acknowledged, and those that were sent since.
        let mut possible = vec![Vec::new(); KEYS];
        for round in 0..60 {
            let mut puts = Vec::new();
            for (key, possible) in possible.iter_mut().enumerate() {
                let value = twin(cluster);
                let write = Cluster::write_of(&format!("k{key}"), Some(value.clone()));
                puts.push(cluster.submit(key % 3, Request::Write(write)));
                possible.push(value);
            }
            let cuts_power = round % 4 == 3;
            let time = if cuts_power { cluster.dice.spread(us(500)..ms(12)) } else { ms(200) };
            cluster.sleep(time);
            for (put, possible) in puts.into_iter().zip(&mut possible) {
                if let Some(Ok(_)) = cluster.answer(put) {
                    possible.drain(..possible.len() - 1);
                }
            }
            if cuts_power {
                cluster.nodes().for_each(|node| cluster.cut_power(node));
                cluster.nodes().for_each(|node| cluster.start(node));
                cluster.wait_until_healthy();
                for (node, key) in cluster.nodes().flat_map(|node| (0..KEYS).map(move |key| (node, key))) {
                    let found = cluster.get(node, &format!("k{key}"));
                    let is_right = matches!(&found, Ok(Response::Found { value: Some(value), .. }) if possible[key].contains(value.bytes()));
                    assert!(is_right, "in round {round}, n{node} gave k{key} as {found:?}");
                }
            }
        }
    });
}
