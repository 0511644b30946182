//! Lets peers prove that this disk is an old copy, after a reboot has taken its witness.
//!
//! Once none of its replicas is in doubt, a node stores its epoch as *settled*, and its pings say how far it has got in
//! that. Its peers [remember](super::heard_progress). In a later epoch it first asks each of them about the last settled one
//! on its disk, or says that it has none. The disk is old if a peer has heard a later batch of that epoch, or a later epoch
//! of the folder. A disk that is current has had both, so it is never taken for old.
//!
//! One replica that has left doubt is enough, since it acknowledges writes. A peer that has yet to answer may
//! then know of an epoch before the settled one. So until all replicas have reached their floors, the disk keeps those as *open*.
//!
//! A machine that goes back to a snapshot with its memory stays in its epoch, and asks nothing. But its pings then lag what
//! a peer has heard, and the pong says so. The same goes for a folder that has kept its witness while a copy of it ran
//! elsewhere. It must leave its epoch at once: after it had caught up, the copy's epoch would still seem to prove it old.
//!
//! A disk that has lost batches may have lost whole replicas, and hear of them at any later time. So for good, it
//! [accounts](OwnProgress::accounts_for) only for the epochs since.

use crate::records::{self, SettledEpoch};
use oncekv_storage::{Result, Store};
use oncekv_types::{ClusterTime, Epoch, Lsn, NodeId};
use oncekv_wire::{Judgement, Progress};
use std::collections::BTreeSet;

/// A replica that is first made here after more reboots than this gets a needless gap.
const EPOCHS_SINCE_LOSS: usize = 16;
/// Peers that are up have judged the disk by then. A copy that settled before that would have its original taken for old.
const JUDGED_WITHIN_TICKS: u64 = 20;

/// Of a node's replicas.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum OutOfDoubt {
    None,
    Some,
    All,
    AllAtTheirFloors,
}

/// What this node says of its own disk.
#[derive(Default)]
pub struct OwnProgress {
    /// The last settled epoch, if that is not the present one, and its last batch on this disk.
    question: Option<Progress>,
    /// The earlier epochs that some replica may still rest on, with their last batches. The question is the last.
    open: Vec<Progress>,
    /// The peers that have answered it.
    judges: BTreeSet<NodeId>,
    /// Every node of the cluster has, was excused, or has had its time.
    has_heard_all: bool,
    /// The greatest of the folder's earlier epochs, by this disk or those peers.
    earlier_number: Option<u64>,
    /// With the checkpoint that makes it durable.
    settled: Option<(SettledEpoch, u64)>,
    reached: Option<Progress>,
    /// The batch that it tells of, and the record up to which the log has nothing more to tell.
    told: (u64, Lsn),
    /// `None` if it has never lost batches.
    epochs_since_loss: Option<Vec<Epoch>>,
}

impl OwnProgress {
    pub fn load(store: &mut Store) -> Result<Self> {
        let mut own = Self { told: (store.synced_batch(), store.synced()), ..Self::default() };
        match records::load_settled_epoch(store.view())? {
            None => {
                let before_any = store.epoch().followed_by(Epoch::default());
                own.question = Some(Progress { epoch: before_any, batch: 0, parent: None, number: None });
            }
            Some(settled) if settled.epoch == store.epoch() => own.settled = Some((settled, 0)),
            // What the node writes while it is in doubt must not count, at this start or a later one.
            Some(settled @ SettledEpoch { epoch, number, .. }) => {
                let batch = settled.last_batch.unwrap_or(store.synced_batch());
                records::save_settled_epoch(store, &SettledEpoch { last_batch: Some(batch), ..settled });
                store.request_checkpoint();
                (own.question, own.earlier_number) = (Some(Progress { epoch, batch, parent: None, number }), number);
            }
        }
        own.open = records::load_open_epochs(store.view())?;
        own.open.extend(own.question);
        own.question = own.open.last().copied();
        own.update_reached(store);
        if store.has_lost_batches() {
            own.note_loss(store);
        } else if let Some(epochs) = records::load_epochs_since_loss(store.view())? {
            own.add_present_epoch(store, epochs);
        }
        Ok(own)
    }

    /// The store has been found to have lost batches.
    pub fn note_loss(&mut self, store: &mut Store) {
        self.add_present_epoch(store, Vec::new());
    }

    fn add_present_epoch(&mut self, store: &mut Store, mut epochs: Vec<Epoch>) {
        if !epochs.contains(&store.epoch()) {
            epochs.insert(0, store.epoch());
            epochs.truncate(EPOCHS_SINCE_LOSS);
            records::save_epochs_since_loss(store, &epochs);
            store.request_checkpoint();
        }
        self.epochs_since_loss = Some(epochs);
    }

    /// Whether a replica that this folder made in that epoch would be on the disk, for all that is known.
    pub fn accounts_for(&self, epoch: Epoch) -> bool {
        self.epochs_since_loss.as_ref().is_none_or(|epochs| epochs.contains(&epoch))
    }

    /// For a ping to that node.
    pub fn for_peer(&self, node: NodeId) -> Option<Progress> {
        self.question_for(node).or(self.reached)
    }

    pub fn question_for(&self, node: NodeId) -> Option<Progress> {
        self.question.filter(|_| self.awaits(node))
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.question.is_some() && !self.judges.contains(&node)
    }

    /// Whether no peer's judgement matters any more.
    pub(super) fn is_closed(&self) -> bool {
        self.settled.is_some() && self.open.is_empty()
    }

    /// Takes an answer to the question.
    pub fn is_proved_old(&self, judgement: Judgement, present: Epoch) -> bool {
        let is_beyond = |heard: Progress| match self.open.iter().find(|own| own.epoch == heard.epoch) {
            Some(own) => heard.batch > own.batch,
            None => self.open.first().is_some_and(|first| is_outnumbered(first.number, heard.number)),
        };
        let Judgement { later_batch, has_later_epoch, latest, .. } = judgement;
        latest.is_none_or(|heard| heard.epoch != present)
            && (later_batch.is_some() || has_later_epoch || latest.is_some_and(is_beyond))
    }

    pub fn awaits_any(&self) -> bool {
        self.question.is_some() && !self.has_heard_all
    }

    pub fn note_all_heard(&mut self) {
        self.has_heard_all = true;
    }

    /// `number` is the greatest that the peer knows among the folder's other epochs.
    pub fn on_answer(&mut self, from: NodeId, number: Option<u64>) {
        self.judges.insert(from);
        self.earlier_number = self.earlier_number.max(number);
        self.reached.take_if(|reached| is_outnumbered(reached.number, self.earlier_number));
    }

    /// For a record that peers need not hear of. If they did of each other's notes, they would keep each other writing.
    pub(super) fn pass_over(&mut self, record: Lsn) {
        if record == self.told.1.next() {
            self.told.1 = record;
        }
    }

    /// `replicas` is asked only while that matters.
    pub(super) fn tick(
        &mut self,
        store: &mut Store,
        time: Option<ClusterTime>,
        tick: u64,
        replicas: impl FnOnce() -> OutOfDoubt,
    ) {
        let clear = if self.is_closed() || store.has_lost_batches() { OutOfDoubt::None } else { replicas() };
        let is_late = tick >= JUDGED_WITHIN_TICKS;
        // A restart forgets the peers' numbers. With neither those nor the time, a copy's would stay below its original's.
        let can_number = time.is_some() || !self.judges.is_empty();
        let may_settle = can_number && clear >= if is_late { OutOfDoubt::Some } else { OutOfDoubt::All };
        let earlier = self.earlier_number.unwrap_or(0);
        // The time puts a copy that has caught up ahead of its original, even for a peer that it has yet to ask.
        let number = Some(time.map_or(0, |time| time.0).max(earlier + 1));
        let unsaved = match self.settled {
            Some((settled, _)) => {
                is_outnumbered(settled.number, Some(earlier)).then_some(SettledEpoch { number, ..settled })
            }
            None => may_settle.then(|| {
                let parent = self.question.map_or_else(Epoch::default, |question| question.epoch);
                SettledEpoch { epoch: store.epoch(), parent, last_batch: None, number }
            }),
        };
        // Peers that have heard an epoch only from before format 6 can't tell it from a copy's, should it ask them again.
        let settles = self.settled.is_none() && unsaved.is_some();
        if let Some(settled) = unsaved {
            records::save_settled_epoch(store, &settled);
            self.settled = Some((settled, store.request_checkpoint()));
        }
        let closes = self.settled.is_some() && clear == OutOfDoubt::AllAtTheirFloors;
        if closes {
            self.open.clear();
        }
        if closes || settles {
            records::save_open_epochs(store, &self.open);
        }
        self.update_reached(store);
    }

    fn update_reached(&mut self, store: &Store) {
        if store.synced() > self.told.1 {
            self.told = (store.synced_batch(), store.synced());
        }
        // Peers must hear of no epoch that a power cut could make this disk forget.
        // Nor may one drop its proof before this disk has made up for the loss.
        let durable = self.settled.filter(|&(_, checkpoint)| {
            store.checkpointed() >= checkpoint && (self.open.is_empty() || !store.has_lost_batches())
        });
        self.reached = durable.map(|(SettledEpoch { epoch, parent, number, .. }, _)| Progress {
            epoch,
            batch: self.told.0,
            parent: Some(parent),
            number,
        });
    }
}

/// Whether an epoch with the `other` number passes for the later one. An epoch from before format 6 has none.
pub(super) fn is_outnumbered(number: Option<u64>, other: Option<u64>) -> bool {
    other.is_some() && number <= other
}

#[test]
fn a_disk_is_old_if_a_peer_has_heard_anything_beside_its_open_epochs_since_the_first() {
    let at = |epoch, batch| Progress { epoch: Epoch(epoch), batch, parent: None, number: Some(epoch) };
    let own = OwnProgress { open: vec![at(2, 10), at(5, 20)], ..OwnProgress::default() };
    let is_old = |heard| {
        let (epoch, latest) = (Epoch(5), Some(heard));
        own.is_proved_old(
            Judgement { epoch, later_batch: None, has_later_epoch: false, number: None, latest },
            Epoch(6),
        )
    };
    assert_eq!([at(1, 99), at(2, 10), at(5, 20), at(6, 99)].map(is_old), [false; 4]);
    assert_eq!([at(2, 11), at(3, 0)].map(is_old), [true; 2]);
}
