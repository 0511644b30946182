//! What this node knows of other nodes' folders: which may never come back, and which one has each name.
//!
//! Invariant: the forgotten folders only ever become more, even if `recover` has set the system range back.

use super::Env;
use crate::{Effect, records};
use oncekv_service::Update;
use oncekv_storage::{Result, View};
use oncekv_types::{ForgottenFolders, Moment, NodeId, NodeInfo};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Placement answers a node every second.
const CURRENT_FOR: Duration = Duration::from_secs(3);
/// After a start, placement answers well within this time if it can.
const ANSWERED_WITHIN: Duration = Duration::from_secs(15);
/// The host may have found no room the last time.
const STORE_EVERY: Duration = Duration::from_secs(1);

pub struct Folders {
    forgotten: ForgottenFolders,
    /// Those of them that the host has in the folder's identity, and keeps out.
    stored: ForgottenFolders,
    store_at: Moment,
    /// By placement's word, or as the peers were stored at this start. A node's own call doesn't change it.
    on_record: Arc<BTreeMap<NodeId, NodeInfo>>,
    current_until: Moment,
    first_turn: Option<Moment>,
}

impl Folders {
    pub(super) fn load<'a>(
        view: &View,
        stored: ForgottenFolders,
        peers: impl Iterator<Item = &'a NodeInfo>,
    ) -> Result<Self> {
        // Release 0.4.0 keeps them only in the index.
        let forgotten = &records::load_forgotten(view)? | &stored;
        let on_record = Arc::new(peers.map(|info| (info.id(), info.clone())).collect());
        Ok(Self {
            forgotten,
            stored,
            store_at: Moment::default(),
            on_record,
            current_until: Moment::default(),
            first_turn: None,
        })
    }

    pub fn forgotten(&self) -> &ForgottenFolders {
        &self.forgotten
    }

    pub fn has_stored(&self, folders: &ForgottenFolders) -> bool {
        folders.is_subset(&self.stored)
    }

    pub fn on_record(&self) -> &Arc<BTreeMap<NodeId, NodeInfo>> {
        &self.on_record
    }

    /// A moment after placement last had no more to tell.
    pub fn current_until(&self) -> Moment {
        self.current_until
    }

    pub fn has_waited_for_records(&self, now: Moment) -> bool {
        self.first_turn.is_some_and(|began| now >= began + ANSWERED_WITHIN)
    }

    pub fn note_records(&mut self, now: Moment, update: &Update) {
        for info in &update.nodes {
            Arc::make_mut(&mut self.on_record).insert(info.id(), info.clone());
        }
        for node in &update.forgotten {
            Arc::make_mut(&mut self.on_record).remove(node);
        }
        let has_read_all = update.nodes.is_empty() && update.cursor.backlog == 0 && !update.more;
        self.current_until = if has_read_all { now + CURRENT_FOR } else { now };
    }

    pub(super) fn take_effect(&mut self, now: Moment) -> Option<Effect> {
        self.first_turn.get_or_insert(now);
        (self.stored.len() < self.forgotten.len() && now >= self.store_at).then(|| {
            self.store_at = now + STORE_EVERY;
            Effect::StoreForgotten(self.forgotten.clone())
        })
    }
}

impl Env {
    /// Passes over a forgotten folder, as a fellow's disk may be from before the `forget`.
    pub fn hear_of(&mut self, info: NodeInfo) {
        if !info.is_among(&self.folders.forgotten) {
            self.peers.meet(info, false);
        }
    }

    /// Likewise, as the host may have called that folder.
    pub fn on_call(&mut self, info: NodeInfo) {
        if !info.is_among(&self.folders.forgotten) {
            self.peers.on_call(info);
        }
    }

    pub fn add_forgotten(&mut self, folders: &ForgottenFolders) {
        if !folders.is_subset(&self.folders.forgotten) {
            self.folders.forgotten.extend(folders);
            self.folders.store_at = self.now.moment;
            records::save_forgotten(&mut self.store.0, &self.folders.forgotten);
            self.store.request_checkpoint();
        }
    }

    /// Returns whether any of them could still be heard until now.
    pub fn on_forgotten_stored(&mut self, folders: &ForgottenFolders) -> bool {
        self.add_forgotten(folders);
        let is_news = !self.folders.has_stored(folders);
        self.folders.stored.extend(folders);
        is_news
    }
}
