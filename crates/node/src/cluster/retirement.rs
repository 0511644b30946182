//! Retires a replaced folder: a committed entry adds it to the forgotten ones, once its successor is whole.
//!
//! The fence keeps one returning folder harmless, but two of them are a majority that knows of no fence. So the status is
//! not healthy, which would let an operator replace the next node, until every node that is up has stored the entry.
//! `footing.rs` has what the nodes then do with it, and `journal/retirement.md` the histories that need each step.

use crate::{
    cx::Cx,
    env::{Env, StoreHandle},
};
use oncekv_service::{ClusterStatus, Health, NodeStatus, Response};
use oncekv_storage::Result;
use oncekv_types::{BootId, FolderId, ForgottenFolders, NodeId, NodeInfo, former_folder_of, former_folders};
use oncekv_wire::Reply;
use std::collections::{BTreeMap, BTreeSet};

/// Placement's side, for one term.
#[derive(Default)]
pub(super) struct Retirements {
    /// The folders that each name has had before, with those whose keys are yet to be written.
    former: BTreeMap<NodeId, BTreeSet<FolderId>>,
    present: BTreeMap<NodeId, Process>,
    /// The folder in each committed record.
    recorded: BTreeMap<NodeId, Option<FolderId>>,
}

/// The last that has reported under a name.
#[derive(Clone, Copy)]
pub(super) struct Process {
    boot: BootId,
    folder: Option<FolderId>,
    /// How many of this node's forgotten folders it has stored. They only become more, so that says which.
    stored: usize,
}

/// `replaced` may be retired, unless `heir` has been itself.
pub(super) struct Retirement {
    pub heir: FolderId,
    pub replaced: ForgottenFolders,
}

impl Retirements {
    pub fn read(&mut self, store: &StoreHandle, records: &[NodeInfo]) -> Result<()> {
        self.recorded = records.iter().map(|info| (info.id(), info.folder_id())).collect();
        for row in store.view().items(&former_folders(None)) {
            former_folder_of(&row?.0)
                .into_iter()
                .for_each(|(node, id)| _ = self.former.entry(node).or_default().insert(id));
        }
        Ok(())
    }

    /// `record` is the one that the report is about to replace.
    pub fn on_report(&mut self, info: &NodeInfo, boot: BootId, record: Option<&NodeInfo>) {
        let (node, folder) = (info.id(), info.folder_id());
        let last = self.present.get(&node).copied();
        for earlier in [record.and_then(NodeInfo::folder_id), last.and_then(|last| last.folder)] {
            if let Some(earlier) = earlier.filter(|_| earlier != folder) {
                self.former.entry(node).or_default().insert(earlier);
            }
        }
        if last.is_none_or(|last| last.boot != boot) {
            self.present.insert(node, Process { boot, folder, stored: 0 });
        }
    }

    /// The name's folders that could still come back, but for the one that has last reported.
    pub fn replaced(&self, node: NodeId, env: &Env) -> ForgottenFolders {
        let (Some(former), Some(present)) = (self.former.get(&node), self.present.get(&node)) else {
            return ForgottenFolders::new();
        };
        former.difference(env.folders.forgotten()).copied().filter(|&id| Some(id) != present.folder).collect()
    }

    pub fn has_any(&self, env: &Env) -> bool {
        self.former.keys().any(|&node| !self.replaced(node, env).is_empty())
    }

    /// Those that this status allows. Any sooner, the real disks could be needed back, as after starts on bare mount points.
    pub fn due(&self, status: &ClusterStatus, env: &Env) -> Vec<Retirement> {
        let is_whole = |node: &&NodeStatus| {
            let metrics = &node.metrics;
            let counts_agree =
                metrics.replicas >= node.replicas && metrics.replicas_recovering + metrics.disk.missing_values == 0;
            // Trouble in other ranges, or with zones or space, is no reason to wait.
            let has_sound_ranges = counts_agree && node.safe_to_stop && status.ranges_unavailable == 0;
            node.up && (status.health == Health::Healthy || has_sound_ranges)
        };
        let retirement =
            |node| Some(Retirement { heir: self.present.get(&node)?.folder?, replaced: self.replaced(node, env) });
        let whole = status.nodes.iter().filter(is_whole).map(|node| NodeId::of(&node.name));
        whole.filter_map(retirement).filter(|it| !it.replaced.is_empty()).collect()
    }

    /// The nodes that are up, and are not known to have stored all that this one has forgotten.
    pub fn untold(&self, status: &ClusterStatus, env: &Env) -> Vec<(NodeId, Process)> {
        let up = status.nodes.iter().filter(|node| node.up).map(|node| NodeId::of(&node.name));
        let processes = up.filter_map(|node| Some((node, *self.present.get(&node)?)));
        processes.filter(|(_, process)| process.stored < env.folders.forgotten().len()).collect()
    }

    pub fn on_told(&mut self, node: NodeId, told: Process, folders: &ForgottenFolders) {
        if let Some(process) = self.present.get_mut(&node).filter(|process| process.boot == told.boot) {
            process.stored = process.stored.max(folders.len());
        }
    }

    /// Whether the next placement would know of every folder that is up. Otherwise one could be replaced unnoticed.
    pub fn are_all_recorded(&self, status: &ClusterStatus) -> bool {
        let mut up = status.nodes.iter().filter(|node| node.up).map(|node| NodeId::of(&node.name));
        up.all(|node| self.recorded.get(&node) == self.present.get(&node).map(|process| &process.folder))
    }

    /// Takes the word "healthy" back while a replaced folder could still be let in by any node that is up.
    pub fn qualify(&self, status: &mut ClusterStatus, env: &Env) {
        let is_retiring = |node: &&NodeStatus| node.up && !self.replaced(NodeId::of(&node.name), env).is_empty();
        let retiring = Vec::from_iter(status.nodes.iter().filter(is_retiring).map(|node| node.name.clone()));
        let is_settled = retiring.is_empty() && self.are_all_recorded(status) && self.untold(status, env).is_empty();
        status.is_unconfirmed = status.is_unconfirmed.or((!is_settled).then_some(true));
        status.retiring = Some(retiring).filter(|names| !names.is_empty());
        status.judge();
    }
}

/// Serves [`oncekv_wire::Op::StoreForgotten`].
pub async fn store_forgotten(cx: &Cx, folders: ForgottenFolders) -> Reply {
    cx.env(|env| env.add_forgotten(&folders));
    while !cx.env(|env| env.folders.has_stored(&folders)) {
        cx.tick().await;
    }
    Reply::Client(Response::Done)
}
