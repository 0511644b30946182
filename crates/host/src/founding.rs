//! How a node with an empty folder finds its cluster.
//!
//! An emptied node looks just like a new one. So it joins if any node that it asks is in a cluster, and a cluster is
//! founded only when every founder says, in one round, that `oncekv init` has marked its folder and that it has never
//! run. The founder whose name sorts first then fixes the [`Genesis`], and the others fetch it from there. It names each
//! founder's boot, so a founder that has restarted since can't take itself for a first-time member, and comes in as a
//! rebooted node does. So it waits until each of them has shown that it can call.
//!
//! A node also heeds the members that call it, as all the founders may have been emptied, or a sole founder's folder may be
//! a copy from just after `init`. But another cluster may call too, at an address that has been given to this node.
//!
//! On a folder with no mark, `Config::founders` is empty here: those addresses have become `Config::join`.

use crate::{
    Config,
    config::Address,
    folder::{Charter, ClusterId, Folder},
    growth_note::GrowthNote,
    lineage::Lineage,
    peers::{Card, Peers, Refusal, Standing},
};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use itertools::Itertools;
use oncekv_node::Genesis;
use oncekv_types::{Encryption, Formats, NodeInfo, Release};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, sleep};

const ROUND_PAUSE: Duration = Duration::from_millis(50);
const REPORT_PAUSE: Duration = Duration::from_secs(5);
/// Time for the members of its own cluster to call a node that has just started.
const GRACE: Duration = Duration::from_secs(2);

pub struct Membership {
    pub charter: Charter,
    /// The member that answered comes first.
    pub known: Vec<NodeInfo>,
    pub formats: Formats,
    pub lineage: Lineage,
}

impl Membership {
    /// Whether it is the cluster that the settings name: the one with all these founders, or with any address to join.
    fn fits(&self, config: &Config) -> bool {
        let nodes = self.known.iter().chain(self.charter.genesis.founders.iter().map(|(info, _)| info));
        let addresses: BTreeSet<Address> = nodes.filter_map(|info| info.peer_address.parse().ok()).collect();
        let own = config.peer_address();
        let found = |seeds: &[Address]| -> Vec<bool> {
            seeds.iter().filter(|&seed| *seed != own).map(|seed| addresses.contains(seed)).collect()
        };
        let joined = found(&config.join);
        !found(&config.founders).contains(&false) && (joined.is_empty() || joined.contains(&true))
    }
}

/// What one round of asking found, if it found no running member.
#[derive(Default)]
struct Answers {
    /// The founders that have never run, this node too if it is one.
    fresh: Vec<Card>,
    strangers: Vec<String>,
    /// What is wrong with each of the others, strangers included.
    obstacles: Vec<String>,
    others: usize,
    /// Callers from another cluster of the same name. They keep no founder waiting.
    uninvited: Vec<String>,
}

impl Answers {
    fn note_if_stranger(&mut self, address: &Address, error: &anyhow::Error) {
        if let Some(Refusal::OtherCluster(_)) = error.downcast_ref() {
            self.strangers.push(format!("{address}: {error}"));
        }
    }

    fn ensure_among_friends(&self, config: &Config) -> Result<()> {
        if self.strangers.len() * 2 > self.others {
            let (strangers, folder) = (self.strangers.join("; "), config.dir.display());
            bail!("{strangers}. This node's settings, or the data in {folder}, belong to another cluster than theirs");
        }
        Ok(())
    }
}

/// Joins or founds. Waits for as long as that takes.
pub async fn enter(config: &Config, folder: &Folder, peers: &Peers) -> Result<Membership> {
    let mut next_report = Instant::now() + GRACE;
    // No other founder can tell a sole one that its mark has been used. One that was made just now can't have been.
    let may_be_a_copy = config.founders.len() == 1 && folder.age_of_mark().is_none_or(|age| age > GRACE);
    let not_before = Instant::now() + if may_be_a_copy { GRACE } else { Duration::ZERO };
    loop {
        let is_time = Instant::now() >= not_before;
        let mut found = match ask_around(config, peers, |membership| membership.fits(config)).await {
            Ok(membership) => return Ok(membership),
            Err(found) => found,
        };
        found.ensure_among_friends(config)?;
        found.fresh.sort_by(|left, right| left.info.name.cmp(&right.info.name));
        let is_first = found.fresh.first().is_some_and(|first| first.boot == peers.boot);
        for card in found.fresh.iter().filter(|card| is_first && card.boot != peers.boot) {
            if !peers.has_been_asked_by(card) {
                let (theirs, own) = (&card.info.peer_address, config.peer_address());
                found.obstacles.push(format!("{theirs}: it has not called this node; can it reach {own}?"));
            }
        }
        if let Some(note) = GrowthNote::of(config).filter(|_| !config.founders.is_empty()) {
            found.obstacles.extend(note.objection(folder.draw_cluster_id()?.mark(), folder));
        }
        let all_fresh = is_time && found.obstacles.is_empty() && found.fresh.len() == config.founders.len();
        if all_fresh && is_first {
            return found_cluster(folder.draw_cluster_id()?, found.fresh);
        }
        if is_time && Instant::now() >= next_report {
            let (obstacles, folder) = (found.obstacles.iter().chain(&found.uninvited).join("; "), config.dir.display());
            if config.founders.is_empty() {
                tracing::warn!(
                    obstacles,
                    "{folder} is empty, so this node waits for a running member. Is its disk mounted? \
                     Only to found a new cluster, stop each founder and run `oncekv init` for it"
                );
            } else {
                tracing::warn!(obstacles, "waiting for a running member, or for every founder");
            }
            next_report = Instant::now() + REPORT_PAUSE;
        }
        sleep(ROUND_PAUSE).await;
    }
}

fn found_cluster(id: ClusterId, founders: Vec<Card>) -> Result<Membership> {
    let known: Vec<_> = founders.iter().map(|card| card.info.clone()).collect();
    ensure!(known.iter().map(|info| &info.name).all_unique(), "two of the founders' addresses lead to one node name");
    let hosts = known.iter().map(|info| &info.host).unique().count();
    ensure!(hosts >= known.len().min(3), "replicas never share a `host`, and the founders have only {hosts}");
    tracing::info!(founders = known.iter().map(|info| &info.name).join(", "), "founding a new cluster");
    let newest = founders.iter().map(|card| card.release.newest_format).min().expect("this node is one");
    let is_encrypted = known.iter().all(|info| info.is_encrypted);
    let encryption = if is_encrypted { Encryption::Active } else { Encryption::Optional };
    let formats = Formats { encryption, ..Formats::at(newest) };
    Release::this().check(formats)?;
    let genesis = Genesis { founders: founders.into_iter().map(|card| (card.info, card.boot)).collect() };
    Ok(Membership { charter: Charter { is_rescued: None, id, genesis }, known, formats, lineage: Lineage::default() })
}

/// For a node that knows no peer, and whose disk may be a copy from before its cluster grew. Its settings are not on that
/// disk. So it goes on alone only if each address in them leads to itself, or to a node that has never run, and the
/// [`GrowthNote`] beside them knows no better. That holds even if it `has_witness`, which a move may have left behind.
/// Fails if most of those addresses lead to another cluster.
pub async fn await_callers(config: &Config, folder: &Folder, peers: &Peers, has_witness: bool) -> Result<()> {
    let began = Instant::now();
    if !has_witness {
        sleep(GRACE).await;
    }
    let may_be_a_member = async |address| match peers.probe(address).await {
        Ok(card) if card.boot == peers.boot || card.formats == Formats::default() => None,
        answer => Some((address, answer.err())),
    };
    let mut next_report = Instant::now();
    while peers.callers().is_empty() {
        let answers = join_all(config.other_seeds().map(may_be_a_member)).await;
        let mut found = Answers { others: answers.len(), ..Answers::default() };
        for (address, error) in answers.iter().flatten() {
            error.iter().for_each(|error| found.note_if_stranger(address, error));
        }
        if began.elapsed() > GRACE && peers.callers().is_empty() {
            found.ensure_among_friends(config)?;
        }
        let awaited = answers.into_iter().flatten().map(|(address, _)| address).join(", ");
        let objection =
            GrowthNote::of(config).zip(folder.charter()).and_then(|(note, it)| note.objection(it.id.mark(), folder));
        if awaited.is_empty() && objection.is_none() {
            break;
        }
        if Instant::now() >= next_report {
            match objection {
                Some(why) => {
                    tracing::warn!("this folder is an old copy, and serves nothing until a member calls: {why}")
                }
                None => tracing::warn!(
                    awaited,
                    "this folder knows no other node, but the settings name some, so it may be an old copy. It serves nothing \
                     until one of them calls. If this is the cluster's only node, name only its own address, in `founders`"
                ),
            }
            next_report = Instant::now() + REPORT_PAUSE;
        }
        sleep(ROUND_PAUSE).await;
    }
    Ok(())
}

/// For a node that has a cluster: waits until another member of it is running. Fails if only strangers answer.
pub async fn find_member(config: &Config, peers: &Peers) -> Result<Membership> {
    let began = Instant::now();
    loop {
        match ask_around(config, peers, |_| true).await {
            Ok(membership) => return Ok(membership),
            Err(found) if began.elapsed() > GRACE && peers.callers().is_empty() => {
                found.ensure_among_friends(config)?
            }
            Err(_) => {}
        }
        sleep(began.elapsed().clamp(ROUND_PAUSE, GRACE)).await;
    }
}

/// Asks the configured addresses, and whoever has called us a member. A caller's cluster counts only if it `is_ours`.
async fn ask_around(
    config: &Config,
    peers: &Peers,
    is_ours: impl Fn(&Membership) -> bool,
) -> Result<Membership, Answers> {
    let callers = peers.callers().into_iter().filter_map(|caller| caller.peer_address.parse().ok());
    let seeds: BTreeSet<_> = config.founders.iter().chain(&config.join).collect();
    let mut addresses: BTreeSet<Address> = seeds.iter().copied().cloned().chain(callers).collect();
    let (mut found, mut rescued) = (Answers::default(), Vec::new());
    if addresses.remove(&config.peer_address()) {
        found.fresh.push(peers.card());
    }
    let ask = async |address| (address, peers.ask(address).await);
    let mut answers: FuturesUnordered<_> = addresses.iter().map(ask).collect();
    while let Some((address, answer)) = answers.next().await {
        match answer {
            Ok((card, _)) if card.boot == peers.boot => {
                found.fresh.push(card);
                continue;
            }
            Ok((card, Standing::Running { charter, members })) => {
                let known = [card.info].into_iter().chain(members).collect();
                let membership = Membership { charter, known, formats: card.formats, lineage: card.lineage };
                if membership.charter.is_rescued.is_some() && peers.card().formats == Formats::default() {
                    rescued.extend(seeds.contains(address).then_some(membership));
                    found
                        .uninvited
                        .push(format!("{address}: its cluster was rescued, so `join` must name only its nodes"));
                    continue;
                }
                if seeds.contains(address) || is_ours(&membership) {
                    return Ok(membership);
                }
                found
                    .uninvited
                    .push(format!("{address}: it calls this node, but its cluster lacks the configured addresses"));
                continue;
            }
            Ok((_, Standing::Fresh { founders })) if founders.is_empty() => {
                found.obstacles.push(format!("{address}: its folder is empty, and `oncekv init` has not marked it"))
            }
            Ok((card, Standing::Fresh { founders })) if founders == peers.founders() => found.fresh.push(card),
            Ok((_, Standing::Fresh { .. })) => {
                found.obstacles.push(format!("{address}: it is new, with other founders"))
            }
            Err(_) if !seeds.contains(address) && config.founders.len() > 1 => continue,
            Ok((_, Standing::Opening)) => found.obstacles.push(format!("{address}: it is starting")),
            Err(error) => {
                found.obstacles.push(format!("{address}: {error:#}"));
                found.note_if_stranger(address, &error);
            }
        }
        found.others += 1;
    }
    // An emptied node of the real cluster has the same names and addresses, and would serve the rescued folder's old values.
    let is_meant = rescued.len() == config.other_seeds().count() && rescued.iter().map(|it| it.charter.id).all_equal();
    rescued.pop().filter(|_| is_meant).ok_or(found)
}
