//! Keeps nodes of two histories apart, by their [lineages](crate::lineage), and hands a lineage on within one.
//!
//! Where one lineage [outweighs](Lineage::outweighs) the other, its node decides, and lets in only its members. The other
//! node links only once it has been welcomed, and has taken that lineage.

use super::{
    PROBE_TIMEOUT, Peers,
    hello::{Card, Refusal, Standing},
};
use crate::lineage::{Kinship, Lineage};
use futures_util::{StreamExt, stream::FuturesUnordered};
use oncekv_types::{Formats, NodeInfo};
use std::time::Duration;
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout},
};

/// Members call a silent fellow several times a second.
const DOUBT_LASTS: Duration = Duration::from_secs(10);
/// A joiner may call a moment before any member knows it.
const DOUBT_IS_LOGGED_AFTER: Duration = Duration::from_secs(2);

impl Peers {
    pub(super) fn lineage(&self) -> Lineage {
        self.folder.lineage().at(*self.formats.borrow())
    }

    /// Whether this process, which may have no cluster yet, has a claim to its name here.
    pub(super) fn is_kin(&self, other: &Card) -> bool {
        other.formats == Formats::default() || self.lineage().kinship(&other.lineage) == Kinship::OneHistory
    }

    /// For a caller with this cluster's id. Gets the word that [`Self::ensure_one_history`] needs of another node, if any.
    pub(super) async fn inquire_about(&self, caller: &Card) {
        let own = self.lineage();
        let ask = async |address: String| timeout(PROBE_TIMEOUT, self.ask(&address.parse().ok()?)).await.ok()?.ok();
        if !self.is_running() {
            return;
        }
        if caller.lineage.outweighs(&own) {
            ask(caller.info.peer_address.clone()).await;
        } else if own.outweighs(&caller.lineage) && !own.is_sealed() && !self.has_on_record(caller) {
            // It may have joined through another member, and placement may have yet to let it in.
            let fellows = self.state.lock().members.clone().into_values().filter(|it| it.id() != caller.info.id());
            let mut answers: FuturesUnordered<_> = fellows.map(|fellow| ask(fellow.peer_address)).collect();
            while let Some(answer) = answers.next().await {
                if let Some((_, Standing::Running { members, .. })) = answer
                    && let Some(record) = members.into_iter().find(|record| is_record_of(record, caller, &own))
                {
                    self.state.lock().expected.insert(record.id(), record);
                    return;
                }
            }
        }
    }

    fn has_on_record(&self, other: &Card) -> bool {
        let (own, state) = (self.lineage(), self.state.lock());
        let lists = [&state.members, &state.recalled, &state.expected];
        lists.iter().filter_map(|list| list.get(&other.info.id())).any(|record| is_record_of(record, other, &own))
    }

    /// Before the seal, a lone node's caller with no lineage may be a former node, even one that placement answered before it
    /// was cut off. But two such are a majority. An earlier release names no folder, and calls itself accepted on less.
    fn is_disproved_with(&self, caller: &Card) -> bool {
        let (own, mut state) = (self.lineage(), self.state.lock());
        let may_be_a_copy = state.footing.is_alone && own.ends_alone() && !own.is_sealed();
        let is_at_work =
            caller.accepted && caller.info.folder.is_some() && !caller.info.is_among(&state.footing.forgotten);
        let counts = may_be_a_copy && is_at_work && caller.lineage.is_empty();
        state.at_work_elsewhere.extend(counts.then(|| caller.info.id()));
        counts && state.at_work_elsewhere.len() >= 2
    }

    /// For a node with this cluster's id. Ask it first: nothing that one history says of another's nodes counts.
    pub(super) fn ensure_one_history(&self, other: &Card) -> Result<(), Refusal> {
        let own = self.lineage();
        let kinship = match self.is_running() {
            true if own.outweighs(&other.lineage) && self.has_on_record(other) => Kinship::OneHistory,
            true if own.outweighs(&other.lineage) || other.lineage.outweighs(&own) => Kinship::Apart,
            true if self.is_disproved_with(other) => Kinship::Outgrown,
            _ => own.kinship(&other.lineage),
        };
        match kinship {
            // A call that is noted while the node opens spares it a step.
            Kinship::OneHistory if !self.is_running() && !own.is_spared_by(&other.lineage) => {}
            Kinship::OneHistory => return Ok(()),
            Kinship::Outgrown => self.write_off(Refusal::Outgrown(other.info.clone().into()).to_string()),
            Kinship::Outgrows => return Err(Refusal::Outgrown(self.info.clone().into())),
            // It has yet to read its records. And a joiner has its cluster's id a moment before its lineage.
            Kinship::Apart if !self.is_running() => {}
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
        let unlogged = state.doubted.entry(other.boot).or_insert(Some(Instant::now()));
        if unlogged.take_if(|since| since.elapsed() >= DOUBT_IS_LOGGED_AFTER).is_some() {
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
    pub(super) async fn prepare_for_joiner(&self, joiner: &NodeInfo) -> Result<(), Refusal> {
        let (is_alone, doubted_at) = {
            let state = self.state.lock();
            (state.footing.is_alone, state.doubted_at)
        };
        if is_alone {
            // It may be an old copy, and a joiner of an earlier release would let those callers in.
            if !self.lineage().is_sealed() && doubted_at.is_some_and(|at| at.elapsed() < DOUBT_LASTS) {
                return Err(Refusal::NotReady);
            }
            let number = self.folder.draw_step_number();
            self.change_lineage(move |own| own.before_a_join(number)).await?;
        }
        // One that names its folder will have this lineage, unless it has asked another history too, and joined that.
        if joiner.folder.is_none() {
            self.state.lock().expected.insert(joiner.id(), joiner.clone());
        }
        Ok(())
    }

    /// Call it before the running node hears of a caller.
    pub(super) async fn prepare_for_member(&self, caller: &Card) -> Result<(), Refusal> {
        self.ensure_one_history(caller)?;
        self.take_welcome(caller).await
    }

    /// Call it before the running node hears of one that has let it in.
    pub(super) async fn take_welcome(&self, other: &Card) -> Result<(), Refusal> {
        if !other.lineage.outweighs(&self.lineage()) {
            self.ensure_one_history(other)?;
        }
        let (theirs, is_alone) = (other.lineage.clone(), self.state.lock().footing.is_alone);
        let (had_none, number) = (self.lineage().is_empty(), self.folder.draw_step_number());
        let change = move |own: &Lineage| {
            let is_kin = own.kinship(&theirs) == Kinship::OneHistory || theirs.outweighs(own);
            own.before_a_link(&theirs, is_alone, number).filter(|_| is_kin)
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

/// Whether a node with the `own` lineage may take the other for that member.
fn is_record_of(record: &NodeInfo, other: &Card, own: &Lineage) -> bool {
    let folders = record.folder.zip(other.info.folder).map(|(on_record, its)| (on_record.id, its.id));
    let is_proved =
        folders.is_some_and(|(on_record, its)| on_record == its && own.shows_no_step_of(&other.lineage, its));
    // An earlier release names no folder. And it drops the lineage of the node that has run alone too.
    let may_be = !own.is_sealed() && (folders.is_none() || record.peer_address == other.info.peer_address);
    record.name == other.info.name && (is_proved || may_be)
}

#[cfg(test)]
mod tests;
