//! From format 5 on, a scan keeps its large values with no keep-alive.

use super::{KEYS, SIZE, world::*};
use oncekv_types::{Cursor, Key, PageSize, Request};

async fn use_for(node: &Process, cursor: &Cursor, minutes: u64) {
    for _ in 0..minutes {
        let page = PageSize { entries: 1, values: false, room_bytes: 0 };
        node.send(Request::NextPage { cursor: Cursor { next: Key::END, ..cursor.clone() }, page }).await;
        pass(60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_keeps_just_the_value_that_it_shows_until_it_is_closed_or_left() {
    for closes in [true, false] {
        let node = Process::start();
        for seed in 0..2 {
            node.put(&bytes(seed, SIZE)).await.unwrap();
        }
        let cursor = node.begin_scan().await;
        node.put(&bytes(2, SIZE)).await.unwrap();
        node.delete(key()).await;
        use_for(&node, &cursor, 5).await;
        assert_eq!(node.internal_keys(), KEYS);
        if closes {
            node.send(Request::CloseScan(cursor)).await;
        }
        pass(if closes { 3 } else { 10 }).await;
        assert_eq!(node.internal_keys(), 0);
    }
}
