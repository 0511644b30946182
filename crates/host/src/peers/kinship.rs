//! Keeps nodes of two histories apart, by their [lineages](crate::lineage), and hands a lineage on within one.

use super::{
    Peers,
    hello::{Card, Refusal},
};
use crate::lineage::{Kinship, Lineage};
use std::time::Duration;
use tokio::{task::spawn_blocking, time::Instant};

/// A joiner may call a moment before any member knows it.
const DOUBT_IS_LOGGED_AFTER: Duration = Duration::from_secs(2);

impl Peers {
    pub(super) fn is_kin(&self, other: &Card) -> bool {
        self.folder.lineage().kinship(&other.lineage) == Kinship::OneHistory
    }

    /// For a node with this cluster's id. Ask it first: nothing that one history says of another's nodes counts.
    pub(super) fn ensure_one_history(&self, other: &Card) -> Result<(), Refusal> {
        let own = self.folder.lineage();
        match own.kinship(&other.lineage) {
            // A call that is noted while a lone node opens spares it a step, so that it catches up. But a folder that has
            // served alone with no step to show for it may have gone on from where the caller's side left it.
            Kinship::OneHistory if !self.is_running() && !own.ends_alone() => {}
            Kinship::OneHistory => return Ok(()),
            Kinship::Outgrown => self.write_off(Refusal::Outgrown(other.info.clone().into()).to_string()),
            Kinship::Outgrows => return Err(Refusal::Outgrown(self.info.clone().into())),
            // A folder that is being raised has yet to take its first step.
            Kinship::Apart if !self.is_running() => {}
            Kinship::Apart => self.note_doubt(other),
        }
        // This node may be the one that is wrong, so it must not have the caller end itself as a stranger.
        Err(Refusal::NotReady)
    }

    fn note_doubt(&self, other: &Card) {
        let mut state = self.state.lock();
        let unlogged = state.doubted.entry(other.boot).or_insert(Some(Instant::now()));
        if unlogged.take_if(|since| since.elapsed() >= DOUBT_IS_LOGGED_AFTER).is_some() {
            tracing::error!(
                peer = other.info.name,
                address = other.info.peer_address,
                "this node has turned away a node of its cluster, since one of the two may have served without the other. \
                 Stop whichever was removed, or is an old copy from when the cluster had one node, or has joined such a copy. \
                 Erase a disk that was put back as it was before format 4"
            );
        }
    }

    /// Call it before the charter is handed out.
    pub(super) async fn prepare_for_joiner(&self) -> Result<(), Refusal> {
        let (is_alone, number) = (self.state.lock().footing.is_alone, rand::random());
        self.change_lineage(move |own| own.before_a_join(number).filter(|_| is_alone)).await?;
        let Some((note, folder)) = self.growth_note.clone().zip(is_alone.then(|| self.folder.clone())) else {
            return Ok(());
        };
        let noted = async { spawn_blocking(move || note.update(&folder)).await? };
        noted.await.map_err(|error| {
            if !std::mem::replace(&mut self.state.lock().has_refused_to_grow, true) {
                tracing::error!("{error:#}, so no node can join. Replace `founders` with `join` and the new nodes' peer addresses, and restart");
            }
            Refusal::NotReady
        })
    }

    /// From a node that has passed [`Self::ensure_one_history`].
    pub(super) async fn take_lineage(&self, other: &Card) -> Result<(), Refusal> {
        let (theirs, is_alone, number) = (other.lineage.clone(), self.state.lock().footing.is_alone, rand::random());
        let change = move |own: &Lineage| {
            own.before_a_link(&theirs, is_alone, number).filter(|_| own.kinship(&theirs) == Kinship::OneHistory)
        };
        let has_changed = self.change_lineage(change).await?;
        self.ensure_one_history(other)?;
        self.state.lock().footing.is_alone &= !has_changed;
        Ok(())
    }

    /// Returns whether there was a change. Few greetings bring one, and the others must not wait for the disk.
    async fn change_lineage(
        &self,
        change: impl Fn(&Lineage) -> Option<Lineage> + Send + 'static,
    ) -> Result<bool, Refusal> {
        if change(&self.folder.lineage()).is_none() {
            return Ok(false);
        }
        let folder = self.folder.clone();
        let stored = async { spawn_blocking(move || folder.change_lineage(change)).await? };
        stored.await.map(|()| true).map_err(|error| {
            tracing::warn!(error = format!("{error:#}"), "cannot store the node's lineage, so a peer has to wait");
            Refusal::NotReady
        })
    }
}

#[cfg(test)]
mod tests;
