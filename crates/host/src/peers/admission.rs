//! Decides who may come in: a node of this cluster and this history that is not forgotten, and of two with one name, the later.

use super::{
    Peers,
    hello::{Card, Hello, Purpose, Refusal},
};
use crate::lineage::Lineage;
use anyhow::Result;
use futures_util::future::join_all;
use oncekv_types::ForgottenFolders;
use std::{
    collections::BTreeSet,
    sync::{
        Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// For what a process sent before it ended to arrive. With two probes, it fits into the time for a greeting.
const LAST_WORDS_TIME: Duration = Duration::from_secs(2);

/// The process that was last let in under a name.
#[derive(Clone)]
pub struct Holder {
    pub card: Card,
    /// Counts those on its control lane, while that is open.
    pub messages: Weak<AtomicU64>,
}

impl Peers {
    pub(super) async fn judge(&self, hello: &Hello) -> Result<(), Refusal> {
        let (caller, ids) = (&hello.from, self.state.lock().cluster_id().zip(hello.cluster_id));
        if hello.cluster != self.cluster {
            return Err(Refusal::OtherCluster(self.cluster.clone()));
        }
        if let Some((own, its)) = ids.filter(|(own, its)| own != its) {
            // It has founded again, from a copy of its marked folder, while its cluster could not reach it.
            let calls_it_a_member = matches!(hello.purpose, Purpose::Link { to, .. } if to == self.info.id());
            if calls_it_a_member && own.shares_mark_with(its) && self.folder.lineage().is_alone() {
                self.write_off_as_branch(caller);
            }
            return Err(Refusal::OtherCluster(self.cluster.clone()));
        }
        match hello.purpose {
            Purpose::Probe => return Ok(()),
            Purpose::Link { to, .. } if to != self.info.id() => return Err(Refusal::OtherNode(self.info.name.clone())),
            Purpose::Ask | Purpose::Link { .. } => {}
        }
        if caller.info.is_among(&self.state.lock().forgotten) {
            return Err(Refusal::Forgotten);
        }
        let mut holder = self.namesakes(caller).await.into_iter().find(|other| other.outranks(caller));
        if holder.is_none() && hello.cluster_id.is_some() {
            holder = self.successor_that_calls(caller).await;
        }
        if let Some(holder) = holder {
            return Err(Refusal::NameTaken(holder.info.into()));
        }
        if ids.is_some() {
            self.compare_lineages(caller).await?;
        }
        self.card().agree(caller)
    }

    /// One of them may be running, this node's own too, if it came back before the others had heard of the `forget`.
    pub fn bar(&self, forgotten: ForgottenFolders) {
        let mut state = self.state.lock();
        if state.forgotten == forgotten {
            return;
        }
        if forgotten.contains(&self.folder.tag().id) {
            self.write_off(Refusal::Forgotten.to_string());
        }
        let barred = state.holders.iter().filter(|(_, holder)| holder.card.info.is_among(&forgotten));
        barred.filter_map(|(node, _)| state.sessions.get(node)).for_each(CancellationToken::cancel);
        state.forgotten = forgotten;
    }

    /// Other live processes with the caller's name. A node that has only moved leaves none at its old address.
    async fn namesakes(&self, caller: &Card) -> Vec<Card> {
        let probe = async |address: String| {
            Some(timeout(PROBE_TIMEOUT, self.dial(&address.parse().ok()?, Purpose::Probe)).await.ok()?.ok()?.1.from)
        };
        let found = match caller.info.name == self.info.name {
            true => vec![Some(self.card())],
            false => join_all(self.rival_addresses(caller).into_iter().map(probe)).await,
        };
        found
            .into_iter()
            .flatten()
            .filter(|other| other.info.name == caller.info.name && other.boot != caller.boot)
            .collect()
    }

    /// A later folder with the caller's name that answers no probe, as behind a firewall, but whose messages keep coming.
    async fn successor_that_calls(&self, caller: &Card) -> Option<Card> {
        let holder = self.state.lock().holders.get(&caller.info.id()).cloned();
        let holder = holder.filter(|holder| holder.card.info.rank() > caller.info.rank())?;
        let heard = || Some(holder.messages.upgrade()?.load(Relaxed));
        heard()?;
        sleep(LAST_WORDS_TIME).await;
        let before = heard()?;
        sleep(PROBE_TIMEOUT).await;
        (heard()? > before).then_some(holder.card)
    }

    /// The caller's own is among them until it has been let in, as that address may have been given to its successor.
    fn rival_addresses(&self, caller: &Card) -> BTreeSet<String> {
        let state = self.state.lock();
        let (member, holder) = (state.members.get(&caller.info.id()), state.holders.get(&caller.info.id()));
        let known = member.into_iter().chain(holder.map(|holder| &holder.card.info));
        let mut addresses: BTreeSet<_> = known.map(|info| info.peer_address.clone()).collect();
        if holder.is_some_and(|holder| holder.card.boot == caller.boot) {
            addresses.remove(&caller.info.peer_address);
        }
        addresses
    }

    /// For a node with this cluster's id. If this one is an old copy from when it was alone, it rejoins or ends.
    /// Where that is not proven, it turns the other away and goes on.
    pub(super) async fn compare_lineages(&self, other: &Card) -> Result<(), Refusal> {
        let theirs = other.lineage.clone();
        self.change_lone_lineage(move |own| own.agrees_with(&theirs).then_some(theirs))
            .await
            .or(Err(Refusal::NotReady))?;
        let own = self.folder.lineage();
        if own.agrees_with(&other.lineage) {
            return Ok(());
        }
        if own.is_branch_of(&other.lineage) {
            self.write_off_as_branch(other);
        } else if own.is_alone() && self.state.lock().doubted.insert(other.boot) {
            tracing::error!(
                peer = other.info.name,
                address = other.info.peer_address,
                "this node serves alone, and has turned away a node of its cluster that it doesn't know. If that node \
                 was removed, stop it. If this folder is a copy from before the cluster grew, stop this node"
            );
        }
        // A lone node may be the one that is wrong, so it must not have the caller end itself as a stranger.
        Err(if own.is_alone() { Refusal::NotReady } else { Refusal::OtherCluster(self.cluster.clone()) })
    }

    /// Call it before the charter is handed out.
    pub(super) async fn share_lineage(&self) -> Result<()> {
        self.change_lone_lineage(|own| Some(own.clone().shared())).await
    }

    async fn change_lone_lineage(
        &self,
        change: impl FnOnce(&Lineage) -> Option<Lineage> + Send + 'static,
    ) -> Result<()> {
        if !self.folder.lineage().is_alone() {
            return Ok(());
        }
        let folder = self.folder.clone();
        spawn_blocking(move || folder.change_lineage(|own| change(own).filter(|_| own.is_alone()))).await?
    }

    fn write_off_as_branch(&self, member: &Card) {
        self.write_off(format!(
            "it has served alone, but {} at {} is in a cluster that this node belongs to. Both have grown from one \
             folder, and that cluster lacks any writes that this one has taken since they parted",
            member.info.name, member.info.peer_address
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, folder::Folder, uptime::Uptime};
    use oncekv_types::{Epoch, Format, Formats};

    /// Whether a node that has served alone lets in a caller with this lineage, and whether it is written off.
    async fn meeting(had_fellows: bool, lineage: Lineage) -> (bool, bool) {
        let root = tempfile::tempdir().unwrap();
        let config = Config::new("n1", "test", root.path());
        let folder = Folder::claim(&config).unwrap();
        folder.store_formats(Formats::at(Format::NEWEST)).unwrap();
        for epoch in [1, 2] {
            folder.change_lineage(|own| own.with_epoch(Epoch(epoch), had_fellows)).unwrap();
        }
        let peers = Peers::new(&config, None, Uptime::start(), folder.into());
        let refusal = peers.compare_lineages(&Card { lineage, ..peers.card() }).await.err();
        assert!(!matches!(refusal, Some(Refusal::OtherCluster(_))), "that would end a caller which is starting");
        (refusal.is_none(), peers.ousted.initialized())
    }

    #[tokio::test]
    async fn a_node_that_serves_alone_is_written_off_only_on_proof() {
        assert_eq!(meeting(false, Lineage::default()).await, (false, false));
        assert_eq!(meeting(true, Lineage::default()).await, (true, false));
        let lost_founder = Lineage::default().with_epoch(Epoch(9), false).unwrap().shared();
        assert_eq!(meeting(true, lost_founder).await, (false, false));
        for had_fellows in [false, true] {
            let grown = Lineage::default().with_epoch(Epoch(1), had_fellows).unwrap().shared();
            assert_eq!(meeting(had_fellows, grown).await, (false, true));
        }
    }
}
