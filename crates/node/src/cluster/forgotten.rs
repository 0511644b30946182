//! Finds out about a `forget` that this node has missed.
//!
//! Placement passes one on only until its leader changes. A node that was away meanwhile would go on counting the dead
//! one as a keeper, and no command could stop that.

use crate::{
    cx::Cx,
    routing::{Router, Who},
    task::{FIND_WITHIN, Served, survive},
};
use oncekv_replication::Surroundings;
use oncekv_types::{Request, Response, node_key};
use oncekv_wire::{Op, Reply};
use std::{sync::Arc, time::Duration};

const EVERY: Duration = Duration::from_secs(10);

pub async fn look_for_forgotten_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    loop {
        cx.sleep(EVERY).await;
        let dead: Vec<_> = cx.env(|env| {
            let keepers = env.keepers();
            let dead = env.peers.iter().filter(|&(node, _)| keepers.is_former(node) && !env.peers.is_up(node));
            dead.map(|(node, info)| (node, node_key(&info.name))).collect()
        });
        for (node, key) in dead {
            let get = Op::Client(Request::Get { key: key.clone(), value: false });
            let record = survive(router.call(&key, Who::Reader, cx.now() + FIND_WITHIN, get).await)?;
            if let Some((_, Reply::Client(Response::Absent))) = record {
                // Its address stays: a founder that hung at once has no record either, and may yet wake.
                cx.env(|env| env.forget_keeper(node));
            }
        }
    }
}
