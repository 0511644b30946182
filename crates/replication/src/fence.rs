//! Keeps a disk or process from acting as a replica once another has taken its place.
//!
//! A replica in doubt takes a new incarnation, and the members that it asks store that before they answer. Every
//! message carries all the incarnations that its sender knows. So any majority that includes the predecessor also
//! includes a member that knows better: that one refuses the predecessor, and tells whoever counts on it.

use oncekv_types::{Epoch, ReplicaId};
use oncekv_wire::{Incarnation, Incarnations};
use std::collections::BTreeMap;

pub struct Fence {
    me: ReplicaId,
    known: Incarnations,
    /// For each replica whose incarnation has changed since this process started, the one before the latest.
    previous: BTreeMap<ReplicaId, Incarnation>,
    /// The last parking with this replica during which it has found another voter absent too.
    beside_absence: Option<Incarnation>,
}

impl Fence {
    pub fn new(me: ReplicaId, mut known: Incarnations, epoch: Epoch) -> Self {
        if known.of(me) == Incarnation::default() {
            known.learn(me, Incarnation::first(epoch));
        }
        Self { me, known, previous: BTreeMap::new(), beside_absence: None }
    }

    pub fn known(&self) -> &Incarnations {
        &self.known
    }

    pub fn own(&self) -> Incarnation {
        self.known.of(self.me)
    }

    /// Takes an incarnation later than any that it knows this replica to have had.
    pub fn renew(&mut self, epoch: Epoch) {
        self.renew_with_trustee(epoch, None);
    }

    pub fn renew_with_trustee(&mut self, epoch: Epoch, trustee: Option<ReplicaId>) {
        self.known.learn(self.me, self.own().next(epoch).entrusted_to(trustee));
    }

    /// Call it after a renewal, for a disk that takes another's place. That one then can't come back without hearing of this.
    pub fn leap(&mut self) {
        self.known.learn(self.me, self.own().leapt());
    }

    /// A replica that has parked with this one, and that it has not released.
    pub fn entrusted(&self) -> Option<(ReplicaId, Incarnation)> {
        self.known.iter().find(|(_, incarnation)| incarnation.trustee() == Some(self.me))
    }

    /// Whether the third voter is absent now, or has been at any earlier call for this parking.
    pub fn has_missed_third(&mut self, parking: Incarnation, is_absent: bool) -> bool {
        self.beside_absence = is_absent.then_some(parking).or(self.beside_absence);
        self.beside_absence == Some(parking)
    }

    pub fn previous(&self, replica: ReplicaId) -> Incarnation {
        self.previous.get(&replica).copied().unwrap_or_default()
    }

    /// Takes note of what a peer knows, and forgets the replicas that `have_left` the range. Returns those whose known
    /// incarnation has ended, which may include this one.
    pub fn learn(&mut self, theirs: &Incarnations, have_left: impl Fn(ReplicaId) -> bool) -> Vec<ReplicaId> {
        let mut ended = Vec::new();
        if *theirs == self.known {
            return ended;
        }
        let matters = |replica| replica == self.me || !have_left(replica);
        self.known.retain(matters);
        self.previous.retain(|&replica, _| matters(replica));
        for (replica, incarnation) in theirs.iter().filter(|&(replica, _)| matters(replica)) {
            if let Some(before) = self.known.learn(replica, incarnation).filter(|&it| it != Incarnation::default()) {
                self.previous.insert(replica, before);
                ended.push(replica);
            }
        }
        ended
    }

    /// Whether `theirs` shows that another has acted as this replica.
    pub fn has_ended(&self, theirs: &Incarnations) -> bool {
        is_ended(self.me, &self.known, theirs)
    }

    /// Whether a message that carries `theirs` comes from an incarnation that has ended.
    pub fn refuses(&self, sender: ReplicaId, theirs: &Incarnations) -> bool {
        is_ended(sender, theirs, &self.known)
    }
}

/// Whether `known` shows that the replica is no longer the incarnation that it `claims` to be.
pub fn is_ended(replica: ReplicaId, claims: &Incarnations, known: &Incarnations) -> bool {
    let claimed = claims.of(replica);
    claimed.join(known.of(replica)) != claimed
}
