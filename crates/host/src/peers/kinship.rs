//! Keeps nodes of two histories apart, by their [lineages](crate::lineage), and hands a lineage on within one.

use super::{
    Peers,
    hello::{Card, Refusal},
};
use crate::lineage::{Kinship, Lineage};
use oncekv_types::Formats;
use std::time::Duration;
use tokio::{task::spawn_blocking, time::Instant};

/// Members call a silent fellow several times a second.
const DOUBT_LASTS: Duration = Duration::from_secs(10);

impl Peers {
    pub(super) fn lineage(&self) -> Lineage {
        self.folder.lineage().at(*self.formats.borrow())
    }

    /// Whether this process, which may have no cluster yet, has a claim to its name here.
    pub(super) fn is_kin(&self, other: &Card) -> bool {
        other.formats == Formats::default() || self.lineage().kinship(&other.lineage) == Kinship::OneHistory
    }

    /// For a node with this cluster's id. Ask it first: nothing that one history says of another's nodes counts.
    pub(super) fn ensure_one_history(&self, other: &Card) -> Result<(), Refusal> {
        let own = self.lineage();
        match own.kinship(&other.lineage) {
            // A call that is noted while the node opens spares it a step.
            Kinship::OneHistory if !self.is_running() && !own.is_spared_by(&other.lineage) => {}
            Kinship::OneHistory => return Ok(()),
            Kinship::Outgrown => self.write_off(Refusal::Outgrown(other.info.clone().into()).to_string()),
            Kinship::Outgrows => return Err(Refusal::Outgrown(self.info.clone().into())),
            // A joiner has its cluster's id a moment before its lineage.
            Kinship::Apart if self.folder.charter().is_none() => {}
            Kinship::Apart => self.note_doubt(other),
        }
        // This node may be the one that is wrong, so it must not have the caller end itself as a stranger.
        Err(Refusal::NotReady)
    }

    fn note_doubt(&self, other: &Card) {
        let mut state = self.state.lock();
        if other.lineage.is_empty() {
            state.doubted_at = Some(Instant::now());
        }
        if state.doubted.insert(other.boot) {
            tracing::error!(
                peer = other.info.name,
                address = other.info.peer_address,
                "this node has turned away a node of its cluster, since one of the two may have served without the other. \
                 Stop whichever was removed, or is an old copy from when the cluster had one node, or has joined such a copy. \
                 Erase a disk that was put back as it was before `finish-upgrade`"
            );
        }
    }

    /// Call it before the charter is handed out.
    pub(super) async fn prepare_for_joiner(&self) -> Result<(), Refusal> {
        let (is_alone, doubted_at) = {
            let state = self.state.lock();
            (state.footing.is_alone, state.doubted_at)
        };
        if !is_alone {
            return Ok(());
        }
        // An unsealed lineage that has grown would let those callers in.
        if !self.lineage().is_sealed() && doubted_at.is_some_and(|at| at.elapsed() < DOUBT_LASTS) {
            return Err(Refusal::NotReady);
        }
        self.change_lineage(|own| own.before_a_join(rand::random())).await.map(drop)
    }

    /// Call it before the running node hears of a member that has [one history](Self::ensure_one_history) with it.
    pub(super) async fn prepare_for_member(&self, other: &Card) -> Result<(), Refusal> {
        let (theirs, is_alone) = (other.lineage.clone(), self.state.lock().footing.is_alone);
        let had_none = self.lineage().is_empty();
        let change = move |own: &Lineage| {
            let is_kin = own.kinship(&theirs) == Kinship::OneHistory;
            own.before_a_link(&theirs, is_alone, rand::random()).filter(|_| is_kin)
        };
        let has_changed = self.change_lineage(change).await?;
        self.ensure_one_history(other)?;
        let is_news = had_none && !self.lineage().begins_at_root();
        let mut state = self.state.lock();
        state.footing.is_alone &= !has_changed;
        if has_changed && is_news {
            // Its callers may have none either, and must get this one before they hear of a format that would seal theirs.
            state.sessions.drain().for_each(|(_, session)| session.cancel());
        }
        Ok(())
    }

    /// Returns whether there was a change. Few greetings bring one, and the others must not wait for the disk.
    async fn change_lineage(
        &self,
        change: impl Fn(&Lineage) -> Option<Lineage> + Send + 'static,
    ) -> Result<bool, Refusal> {
        if change(&self.lineage()).is_none() {
            return Ok(false);
        }
        let (folder, formats) = (self.folder.clone(), *self.formats.borrow());
        let store = move || folder.change_lineage(|own| change(&own.clone().at(formats)));
        let stored = async { spawn_blocking(store).await? };
        stored.await.map(|()| true).map_err(|error| {
            tracing::warn!(error = format!("{error:#}"), "cannot store the node's lineage, so a peer has to wait");
            Refusal::NotReady
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, folder::Folder, uptime::Uptime};
    use oncekv_types::{Epoch, Format};

    #[test]
    fn a_joiner_that_has_yet_to_store_its_lineage_doubts_no_member() {
        let root = tempfile::tempdir().unwrap();
        let config = Config::new("n2", "test", root.path());
        let joiner = Peers::new(&config, None, Uptime::start(), Folder::claim(&config).unwrap().into());
        let grown = Lineage::default().with_epoch(Epoch(1), 2).unwrap().before_a_join(3).unwrap();
        let member = Card { lineage: grown.at(Formats::at(Format::FOURTH)), ..joiner.card() };
        assert!(matches!(joiner.ensure_one_history(&member), Err(Refusal::NotReady)));
        assert!(joiner.state.lock().doubted.is_empty());
    }
}
