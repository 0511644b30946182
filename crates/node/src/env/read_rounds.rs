//! The reads that have yet to ask their range's members for their states. Those of one turn ask together.

use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_types::{Descriptor, NodeId, Position, RangeId};
use oncekv_wire::ReadState;
use rustc_hash::FxHashMap;

/// What reads share that found their replica in the same state.
pub struct Question {
    pub range: Descriptor,
    pub leader: NodeId,
    /// The members whose answers may yet help.
    pub awaited: Vec<NodeId>,
    /// This node's own, and then the answers.
    pub states: Vec<(NodeId, ReadState)>,
    /// Each gets the confirmed commit index, or is dropped.
    pub readers: Vec<Sender<Position>>,
}

#[derive(Default)]
pub struct ReadRounds {
    unasked: Vec<Question>,
    /// Where each range's last is among those.
    latest: FxHashMap<RangeId, usize>,
    /// The member whose answer confirmed each range's last read, in this tick.
    quickest: FxHashMap<RangeId, NodeId>,
}

impl ReadRounds {
    pub fn is_empty(&self) -> bool {
        self.unasked.is_empty()
    }

    pub fn join(
        &mut self,
        range: &Descriptor,
        leader: NodeId,
        own: Option<(NodeId, ReadState)>,
        awaited: impl Iterator<Item = NodeId>,
    ) -> Receiver<Position> {
        let (reader, commit) = oneshot::channel();
        let is_same = |it: &&mut Question| {
            (it.range.generation, it.leader, it.states.first()) == (range.generation, leader, own.as_ref())
        };
        match self.latest.get(&range.id).map(|&at| &mut self.unasked[at]).filter(is_same) {
            Some(question) => question.readers.push(reader),
            None => {
                self.latest.insert(range.id, self.unasked.len());
                let mut states = Vec::with_capacity(range.members.len());
                states.extend(own);
                let (awaited, readers) = (awaited.collect(), vec![reader]);
                self.unasked.push(Question { range: range.clone(), leader, awaited, states, readers });
            }
        }
        commit
    }

    pub fn take(&mut self) -> Vec<Question> {
        self.latest.clear();
        std::mem::take(&mut self.unasked)
    }

    pub fn quickest(&self, range: RangeId) -> Option<NodeId> {
        self.quickest.get(&range).copied()
    }

    pub fn note_quickest(&mut self, range: RangeId, node: NodeId) {
        self.quickest.insert(range, node);
    }

    pub fn on_tick(&mut self) {
        self.quickest.clear();
    }
}
