//! What a node tells its host, which decides who may link to it.

use crate::{env::Env, replicas::Replicas};
use oncekv_types::{ForgottenFolders, NodeId, RangeId};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Footing {
    /// The host must keep them out. They only ever become more.
    pub forgotten: ForgottenFolders,
    /// It has the system range, and knows of no other node. Then it would serve on nobody's word, even from an old disk.
    pub is_alone: bool,
    /// Placement has answered this process. So a leader with a working majority has let it in under its name.
    pub is_accepted: bool,
    /// Peers that are known only by their calls. The host must not name them to others, who would then wait for them.
    pub visitors: BTreeSet<NodeId>,
}

impl Footing {
    pub(crate) fn of(replicas: &Replicas, env: &Env, is_accepted: bool) -> Self {
        let is_alone = env.peers.iter().next().is_none()
            && replicas.get(RangeId::SYSTEM).is_some()
            && replicas.iter().flat_map(|replica| replica.range().nodes()).all(|node| node == env.id);
        let visitors = env.peers.iter().map(|(node, _)| node).filter(|&node| env.peers.is_visitor(node)).collect();
        Self { forgotten: env.roll.forgotten().clone(), is_alone, is_accepted, visitors }
    }
}
