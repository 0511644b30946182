//! When this node last heard each peer, and which peers had long been silent when it last ran.
//!
//! After a reboot it need not wait for those: see `recovery/judges.rs` and `recovery/rejoin.rs`. Checkpoints store this.

use super::Peers;
use crate::records::{self, Contact};
use oncekv_replication::Surroundings;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{BootId, ClusterTime, NodeId};
use oncekv_wire::{Judgement, Reply};
use std::{collections::BTreeMap, time::Duration};

const LONG_SILENCE: Duration = Duration::from_secs(50);

pub struct Contacts {
    all: BTreeMap<NodeId, Contact>,
    has_hung: bool,
}

impl Contacts {
    pub(super) fn load(view: &View) -> Result<Self> {
        Ok(Self { all: records::load_contacts(view)?, has_hung: false })
    }

    /// Call each second. A silence counts only while this node `takes_part`, or a copy that merely waited would excuse its judge.
    pub(super) fn update(&mut self, store: &mut Store, peers: &mut Peers, now: ClusterTime, takes_part: bool) {
        self.all.retain(|&node, _| peers.knows(node));
        let has_silent = self.all.values().any(|contact| contact.silent_at.is_some());
        for node in Vec::from_iter(peers.iter().map(|(node, _)| node)) {
            let contact = self.all.entry(node).or_default();
            let before = *contact;
            if peers.is_up(node) || peers.is_calling(node) {
                (contact.heard, contact.silent_at) = (Some(now), None);
                contact.boot = peers.vitals(node).filter(|_| takes_part).map(|vitals| vitals.boot).or(contact.boot);
            } else if contact.silent_at.is_some() {
                peers.probe(node);
            } else if takes_part && peers.is_missed_for(node, LONG_SILENCE) {
                contact.silent_at = Some(ClusterTime(now.0.saturating_sub(LONG_SILENCE.as_millis() as u64 / 2)));
            }
            if before.silent_at != contact.silent_at || (has_silent && before.boot != contact.boot) {
                store.request_checkpoint();
            }
        }
    }

    /// For a checkpoint that is about to start.
    pub(super) fn save(&self, store: &mut Store) {
        records::save_contacts(store, &self.all);
    }

    /// Whether it had long been silent while this disk was in use, and no node is known to have heard it since.
    pub fn is_long_silent(&self, node: NodeId) -> bool {
        self.all.get(&node).is_some_and(|contact| contact.silent_at.is_some())
    }

    /// Takes a peer's word of when it last heard each node.
    pub fn add_heard(&mut self, heard: &BTreeMap<NodeId, ClusterTime>) {
        for (node, contact) in &mut self.all {
            contact.silent_at.take_if(|silent_at| heard.get(node) >= Some(silent_at));
        }
    }

    /// Whether that process already ran when this node last took part.
    pub fn has_run_beside(&self, node: NodeId, boot: BootId) -> bool {
        self.all.get(&node).is_some_and(|contact| contact.boot == Some(boot))
    }

    pub fn note_long_pause(&mut self) {
        self.has_hung = true;
    }

    /// Serves [`oncekv_wire::Op::Contacts`].
    pub fn describe(&self, peers: &Peers, judgement: Option<Judgement>) -> Reply {
        let heard = self.all.iter().filter_map(|(&node, contact)| Some((node, contact.heard?))).collect();
        Reply::Contacts { heard, unpaused_boot: (!self.has_hung).then(|| peers.boot()), judgement }
    }
}

#[test]
fn a_contact_keeps_its_bytes() {
    let mut golden = oncekv_golden::Golden::default();
    golden.record(Contact { heard: Some(ClusterTime(1)), boot: Some(BootId(2)), silent_at: Some(ClusterTime(3)) });
    insta::assert_snapshot!(golden);
}
