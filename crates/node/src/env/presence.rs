//! What it takes to tell that a witness is old.
//!
//! A disk that moves to another machine leaves its witness behind, and a copy from the time of the move still fits that.
//! The voters fence such a copy, but for one that an operator has excused. So:
//!
//! - A disk that has moved is excused only after [`WAIT`], with the missing nodes stopped. By then the copy and those
//!   nodes have all had a long absence.
//! - After a long absence, a node with a witness [asks for successors](crate::recovery::successors). One voter's word
//!   will do only if that has had no long absence meanwhile, which its *presence* shows: a random id that it draws after each.
//!
//! A sole voter's copy needs no other voter at all. So one that has moved gains none until [`WAIT`] has passed.

use super::{Env, Peers};
use crate::records::{self, Machine};
use oncekv_placement::rescue::WAIT;
use oncekv_storage::{Result, Store};
use oncekv_types::{NodeId, PresenceId};
use std::collections::BTreeMap;

pub struct Presence {
    /// `None` until it knows whether its absence was long.
    own: Option<PresenceId>,
    /// As this node heard them while it took part.
    of_peers: BTreeMap<NodeId, PresenceId>,
    /// It has started with a witness that fits its disk.
    had_witness: bool,
    may_have_successor: bool,
    machine: Machine,
    is_machine_stored: bool,
}

impl Presence {
    /// Blocks if the disk has moved, since the next move must be noticed even if it leads back.
    pub(super) fn load(store: &mut Store, machine_id: u64, has_peers: bool) -> Result<Self> {
        let stored = records::load_machine(store.view())?;
        // The host keeps the copy of a node that knows no other from serving.
        let has_moved = stored.is_some_and(|it| it.has_moved || (it.id != machine_id && has_peers));
        let machine = Machine { id: machine_id, has_moved };
        if stored.is_some_and(|stored| stored != machine) {
            records::save_machine(store, machine);
            store.checkpoint_now()?;
        }
        Ok(Self {
            own: None,
            of_peers: records::load_presences(store.view())?,
            had_witness: store.has_kept_epoch(),
            may_have_successor: false,
            machine,
            is_machine_stored: stored.is_some(),
        })
    }

    /// Whether a copy of this disk may have gone on elsewhere, with a voter excused.
    pub fn may_have_successor(&self) -> bool {
        self.may_have_successor
    }

    /// Whether a peer that is now in this presence has had no long absence since this node last took part.
    pub fn has_stayed(&self, node: NodeId, presence: Option<PresenceId>) -> bool {
        presence.is_some() && self.of_peers.get(&node) == presence.as_ref()
    }

    fn note_peers(&mut self, store: &mut Store, peers: &Peers) {
        let latest = |(node, _)| {
            let heard = peers.vitals(node).and_then(|vitals| vitals.presence);
            Some((node, heard.or(self.of_peers.get(&node).copied())?))
        };
        let of_peers = peers.iter().filter_map(latest).collect();
        if self.of_peers != of_peers {
            self.of_peers = of_peers;
            records::save_presences(store, &self.of_peers);
            store.request_checkpoint();
        }
    }

    fn note_machine(&mut self, store: &mut Store, is_settled: bool) {
        if !self.is_machine_stored || (self.machine.has_moved && is_settled) {
            (self.machine.has_moved, self.is_machine_stored) = (false, true);
            records::save_machine(store, self.machine);
            store.request_checkpoint();
        }
    }
}

impl Env {
    /// What this node says of itself, and keeps in its witness.
    pub fn own_presence(&self) -> Option<PresenceId> {
        self.presence.own
    }

    /// Call once after a start, when it is known how long the node was away.
    pub fn end_absence(&mut self, was_long: bool) {
        if was_long {
            self.begin_presence(self.presence.had_witness);
        } else if self.presence.own.is_none() {
            self.presence.own = Some(self.store.presence().unwrap_or_else(|| self.new_presence()));
        }
    }

    /// A process that hung is like one that has kept its witness.
    pub fn end_long_pause(&mut self) {
        self.begin_presence(true);
    }

    fn new_presence(&self) -> PresenceId {
        PresenceId(self.peers.own().boot.0.wrapping_add(self.now.moment.0.as_nanos() as u64))
    }

    fn begin_presence(&mut self, has_witness: bool) {
        self.presence.own = Some(self.new_presence());
        self.presence.may_have_successor |= has_witness;
    }

    /// Call each tick at which no replica is silent.
    pub fn note_taking_part(&mut self) {
        self.presence.may_have_successor = false;
        if self.own_presence().is_some() {
            self.presence.note_peers(&mut self.store.0, &self.peers);
            let is_settled = self.peers.progress.is_closed() && !self.has_just_moved();
            self.presence.note_machine(&mut self.store.0, is_settled);
        }
    }

    /// Whether a witness that this disk has left behind could still pass for current beside an excused voter.
    /// The operator `has_waited` for [`WAIT`], with the missing nodes stopped.
    pub fn must_wait_to_be_excused(&self, has_waited: bool) -> bool {
        self.has_just_moved() || (self.presence.machine.has_moved && !has_waited)
    }

    /// Whether a copy with a witness that this disk has left behind could start now, and find its absence brief.
    pub fn has_just_moved(&self) -> bool {
        self.presence.machine.has_moved && self.now.moment.0 < WAIT
    }
}

#[test]
fn the_machine_and_the_presences_keep_their_bytes() {
    let mut golden = oncekv_golden::Golden::default();
    golden.record(Machine { id: 1, has_moved: true });
    golden.record(PresenceId(2));
    insta::assert_snapshot!(golden);
}
