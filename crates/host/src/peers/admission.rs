//! Decides who may come in: a node of this cluster and this history, to which the node's [`Footing`] has no objection.

use super::{
    Peers,
    hello::{Card, Hello, Purpose, Refusal},
};
use crate::{migration, write_off};
use futures_util::future::join_all;
use oncekv_node::{Claim, Event, Footing, Objection};
use oncekv_types::{ForgottenFolders, Formats};
use std::collections::BTreeSet;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

impl Card {
    fn claim(&self) -> Claim<'_> {
        Claim { info: &self.info, is_raised: self.is_raised, forgotten: &self.forgotten }
    }

    /// What it is told.
    fn refusal(&self, objection: Objection) -> Refusal {
        match objection {
            Objection::Forgotten => Refusal::Forgotten,
            Objection::NeedsNewId => Refusal::NeedsNewId,
            Objection::NotOnRecord => Refusal::NotOnRecord(self.info.name.clone()),
            Objection::NameInUse => Refusal::NameInUse(self.info.name.clone()),
            Objection::Undecided => Refusal::Undecided,
        }
    }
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
            match self.judge_folder(caller) {
                // Its address has gone to the successor's machine.
                Err(Refusal::NeedsNewId) if !self.namesakes(caller).await.is_empty() => return Err(Refusal::Forgotten),
                verdict => verdict?,
            }
        }
        self.card().agree(caller)?;
        self.namesakes(caller).await.iter().try_for_each(|rival| self.judge_namesake(caller, rival))
    }

    /// For a process of this cluster and this history.
    fn judge_folder(&self, other: &Card) -> Result<(), Refusal> {
        let own = self.card();
        own.agree(other)?;
        let verdict = self.state.lock().footing.judge(self.began.now().moment, own.claim(), other.claim());
        verdict.map_err(|objection| other.refusal(objection))
    }

    fn judge_namesake(&self, caller: &Card, rival: &Card) -> Result<(), Refusal> {
        if caller.formats == Formats::default() {
            return Err(Refusal::NameTaken(rival.info.clone().into()));
        }
        let state = self.state.lock();
        let holder = state.holders.get(&caller.info.id());
        let is_linked = rival.boot == self.boot || holder.is_some_and(|holder| holder.boot == rival.boot);
        let verdict = state.footing.judge_namesake(self.began.now().moment, caller.claim(), &rival.info, is_linked);
        verdict.map_err(|objection| caller.refusal(objection))
    }

    /// Call it before the running node hears of a caller, or of one that has let it in.
    pub(super) async fn prepare_for_member(&self, other: &Card) -> Result<(), Refusal> {
        self.ensure_one_history(other)?;
        self.judge_folder(other)?;
        self.take_lineage(other).await?;
        self.store_forgotten(other.forgotten.clone()).await?;
        self.state.lock().inbox.iter().for_each(|inbox| inbox.post(Event::FormatHeard(other.formats.active)));
        Ok(())
    }

    /// Ends the links from these folders, makes that durable, and then tells the node.
    pub async fn store_forgotten(&self, folders: ForgottenFolders) -> Result<(), Refusal> {
        self.bar(&folders)?;
        if !folders.is_subset(&self.folder.forgotten()) {
            let (folder, folders) = (self.folder.clone(), folders.clone());
            let stored = async { spawn_blocking(move || folder.add_forgotten(&folders)).await? };
            stored.await.map_err(|error| {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot store which folders are forgotten, so peers have to wait"
                );
                Refusal::NotReady
            })?;
        }
        // Even if they were stored already: the greeting that did so may have yet to say it.
        if let Some(inbox) = self.state.lock().inbox.as_ref().filter(|_| !folders.is_empty()) {
            inbox.post(Event::ForgottenStored(folders));
        }
        Ok(())
    }

    /// A forgotten folder may be running, this node's own too, if it came back before its peers had heard of that.
    fn bar(&self, folders: &ForgottenFolders) -> Result<(), Refusal> {
        if folders.contains(&self.folder.tag().id) {
            // The answer to its own next call says whether it is written off or needs a new id.
            return Err(Refusal::NotReady);
        }
        let mut state = self.state.lock();
        state.forgotten.extend(folders);
        let barred = state.holders.iter().filter(|(_, holder)| holder.info.is_among(folders));
        barred.filter_map(|(node, _)| state.sessions.get(node)).for_each(CancellationToken::cancel);
        Ok(())
    }

    pub fn set_footing(&self, footing: Footing) {
        self.bar(&footing.forgotten).ok();
        let mut state = self.state.lock();
        if footing.is_accepted && !state.footing.is_accepted {
            write_off::remove_past_mark(&self.folder.path);
            migration::remove_raised_mark(&self.folder.path);
        }
        state.footing = footing;
    }

    /// Other live processes that have a claim to the caller's name. A node that has only moved leaves none at its old address.
    async fn namesakes(&self, caller: &Card) -> Vec<Card> {
        let probe = async |address: String| self.probe(&address.parse().ok()?).await.ok();
        let found = match caller.info.name == self.info.name {
            true => vec![Some(self.card())],
            false => join_all(self.rival_addresses(caller).into_iter().map(probe)).await,
        };
        let has_claim = |other: &Card| {
            other.formats != Formats::default()
                && other.ensure_upgraded().is_ok()
                && self.is_kin(other)
                && (other.boot == self.boot || self.judge_folder(other).is_ok())
        };
        let is_namesake = |other: &Card| other.info.name == caller.info.name && other.boot != caller.boot;
        found.into_iter().flatten().filter(is_namesake).filter(has_claim).collect()
    }

    /// The caller's own is among them until it has been let in, as that address may have been given to its successor.
    fn rival_addresses(&self, caller: &Card) -> BTreeSet<String> {
        let (state, node) = (self.state.lock(), caller.info.id());
        let holder = state.holders.get(&node);
        let known = [state.members.get(&node), state.footing.on_record.get(&node), holder.map(|holder| &holder.info)];
        let mut addresses: BTreeSet<_> = known.into_iter().flatten().map(|info| info.peer_address.clone()).collect();
        if holder.is_some_and(|holder| holder.boot == caller.boot) {
            addresses.remove(&caller.info.peer_address);
        }
        addresses
    }
}
