//! Decides who may come in: a node of this cluster and this history that is not forgotten, and of two with one name, the later.

use super::{
    PROBE_TIMEOUT, Peers,
    hello::{Card, Hello, Purpose, Refusal},
};
use crate::write_off;
use futures_util::future::join_all;
use oncekv_node::Footing;
use std::{
    collections::BTreeSet,
    sync::{
        Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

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
            let is_sole_founder = self.folder.charter().is_some_and(|charter| charter.genesis.founders.len() == 1);
            if calls_it_a_member
                && own.shares_mark_with(its)
                && is_sole_founder
                && self.folder.lineage().has_never_grown()
            {
                self.write_off(Refusal::Outgrown(caller.info.clone().into()).to_string());
            }
            return Err(Refusal::OtherCluster(self.cluster.clone()));
        }
        match hello.purpose {
            Purpose::Probe => return Ok(()),
            Purpose::Link { to, .. } if to != self.info.id() => return Err(Refusal::OtherNode(self.info.name.clone())),
            Purpose::Ask | Purpose::Link { .. } => {}
        }
        caller.ensure_upgraded()?;
        if ids.is_some() {
            self.ensure_one_history(caller)?;
        }
        if caller.info.is_among(&self.state.lock().footing.forgotten) {
            return Err(Refusal::Forgotten);
        }
        let mut holder = self.namesakes(caller).await.into_iter().find(|other| other.outranks(caller));
        if holder.is_none() && hello.cluster_id.is_some() {
            holder = self.successor_that_calls(caller).await;
        }
        if let Some(holder) = holder {
            return Err(Refusal::NameTaken(holder.info.into()));
        }
        self.card().agree(caller)
    }

    /// A forgotten folder may be running, this node's own too, if it came back before the others had heard of the `forget`.
    pub fn set_footing(&self, footing: Footing) {
        let mut state = self.state.lock();
        if footing.is_accepted && !state.footing.is_accepted {
            write_off::remove_past_mark(&self.folder.path);
        }
        if footing.forgotten.contains(&self.folder.tag().id) {
            self.write_off(Refusal::Forgotten.to_string());
        }
        let barred = state.holders.iter().filter(|(_, holder)| holder.card.info.is_among(&footing.forgotten));
        barred.filter_map(|(node, _)| state.sessions.get(node)).for_each(CancellationToken::cancel);
        state.footing = footing;
    }

    /// Other live processes with the caller's name. A node that has only moved leaves none at its old address.
    async fn namesakes(&self, caller: &Card) -> Vec<Card> {
        let probe = async |address: String| self.probe(&address.parse().ok()?).await;
        let found = match caller.info.name == self.info.name {
            true => vec![Some(self.card())],
            false => join_all(self.rival_addresses(caller).into_iter().map(probe)).await,
        };
        found
            .into_iter()
            .flatten()
            .filter(|other| other.info.name == caller.info.name && other.boot != caller.boot)
            .filter(|other| other.ensure_upgraded().is_ok() && self.is_kin(other))
            .collect()
    }

    /// A later folder with the caller's name that answers no probe, as behind a firewall, but whose messages keep coming.
    async fn successor_that_calls(&self, caller: &Card) -> Option<Card> {
        let Holder { card, messages } = self.state.lock().holders.get(&caller.info.id())?.clone();
        let card = Some(card).filter(|card| card.is_later_folder_than(caller))?;
        let heard = || Some(messages.upgrade()?.load(Relaxed));
        heard()?;
        sleep(LAST_WORDS_TIME).await;
        let before = heard()?;
        sleep(PROBE_TIMEOUT).await;
        (heard()? > before).then_some(card)
    }

    /// The caller's own is among them until it has been let in, as that address may have been given to its successor.
    fn rival_addresses(&self, caller: &Card) -> BTreeSet<String> {
        let state = self.state.lock();
        let (member, holder) = (state.members.get(&caller.info.id()), state.holders.get(&caller.info.id()));
        let earlier = holder.map(|holder| &holder.card.info).or(state.recalled.get(&caller.info.id()));
        let known = member.into_iter().chain(earlier);
        let mut addresses: BTreeSet<_> = known.map(|info| info.peer_address.clone()).collect();
        if holder.is_some_and(|holder| holder.card.boot == caller.boot) {
            addresses.remove(&caller.info.peer_address);
        }
        addresses
    }
}
