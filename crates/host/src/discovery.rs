//! Finds members that have changed their addresses, even if all have at once.
//!
//! Placement spreads addresses too, but it can't start until the system range's members have found each other. So
//! while links fail, a node asks the addresses in its settings. Those nodes note where it is, and say where they have
//! heard from the others. Such hearsay counts only once the member has answered at that address.

use crate::{
    Config,
    config::Address,
    founding,
    peers::{Peers, Standing},
};
use anyhow::Result;
use futures_util::future::join_all;
use oncekv_types::NodeInfo;
use rand::seq::IteratorRandom;
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep};

/// The pause between rounds grows with the time since the node started, as most moves come with a restart.
const LEAST_PAUSE: Duration = Duration::from_millis(100);
const MOST_PAUSE: Duration = Duration::from_secs(30);
const SEEDS_A_ROUND: usize = 5;

/// Runs beside the node. Fails if only another cluster's nodes answer at the configured addresses.
pub async fn run(config: &Config, peers: &Peers) -> Result<Infallible> {
    let mut member = founding::find_member(config, peers).await?;
    peers.introduce(member.known.swap_remove(0));
    let began = Instant::now();
    loop {
        peers.link_failure().await;
        let seeds = config.other_seeds().sample(&mut rand::rng(), SEEDS_A_ROUND).into_iter();
        // An old record in placement may have replaced the address that a member gave when it called.
        tokio::join!(join_all(seeds.map(|seed| ask(peers, seed))), confirm(peers, peers.callers()));
        sleep((began.elapsed() / 4).clamp(LEAST_PAUSE, MOST_PAUSE)).await;
    }
}

async fn ask(peers: &Peers, seed: &Address) {
    let Ok((card, Standing::Running { members, .. })) = peers.ask(seed).await else { return };
    peers.introduce(card.info);
    confirm(peers, members).await;
}

async fn confirm(peers: &Peers, hearsay: Vec<NodeInfo>) {
    let call = async |address: Address| {
        if let Ok((card, Standing::Running { .. })) = peers.ask(&address).await {
            peers.introduce(card.info);
        }
    };
    let news = hearsay.iter().filter(|member| peers.may_have_moved(member));
    join_all(news.filter_map(|member| member.peer_address.parse().ok()).map(call)).await;
}
