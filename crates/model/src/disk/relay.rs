//! Entries that one follower hands to another.
//!
//! Here any replica may relay, and any follower may take a relay. The real ones do so only when they have to.

use super::{Body, Disk, Feat, Log, Role};
use crate::{Bounds, Flaw};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Relay {
    to: usize,
    log: Log,
}

impl Disk {
    pub fn may_relay_to(&self, asker: &Self) -> bool {
        let has_more = self.last_readable() > asker.last();
        self.takes_part() && self.replica != asker.replica && asker.role == Role::Follower && has_more
    }

    /// It picks the entries now. They go out later, with the commit index of that time.
    pub fn begin_relay(&mut self, asker: &Self) {
        let (_, readable) = self.last_readable();
        self.relay = Some(Relay { to: asker.replica, log: self.log[..readable].to_vec() });
        // A replica that is not whole neither leads nor stands.
        self.role = Role::Follower;
    }

    pub(super) fn relay_to(&self, to: usize, bounds: &Bounds) -> Option<Body> {
        let relay = self.relay.as_ref().filter(|relay| relay.to == to)?;
        let may_go = self.log.starts_with(&relay.log) || bounds.flaw == Some(Flaw::RelayOverwritten);
        may_go.then(|| Body::Relay { relay: relay.clone(), commit: self.commit })
    }

    /// Call once its request has left. A relay goes out only once.
    pub fn end_relay(&mut self, to: usize) {
        self.relay.take_if(|relay| relay.to == to);
    }

    pub(super) fn take_relay(&mut self, relay: &Relay, commit: usize) {
        let (term, _) = *relay.log.last().expect("a relay has entries");
        if self.role != Role::Follower || (term, relay.log.len()) <= self.last() {
            return;
        }
        self.log.clone_from(&relay.log);
        self.commit = self.commit.max(commit.min(self.log.len()));
        self.feat = Some(Feat::TookRelay);
        if term > self.term {
            self.term = term;
            self.has_voted = true;
        }
    }
}
