//! Finds out whether the link to a peer loses packets, from how often TCP sends again on the control lane.
//!
//! That lane's packets are small and steady, so it doesn't cause the losses that it meets.

use crate::inbox::Inbox;
use oncekv_node::Event;
use oncekv_types::NodeId;

/// What is left of the counts after each look, which is each second. So they stand for about half a minute.
const KEPT: f64 = 0.97;
/// The shares of packets sent again, above which a link is lossy, and below which it no longer is.
const LOSSY: f64 = 0.03;
const SOUND: f64 = 0.01;
/// Fewer prove nothing. One short cut causes about four.
const LEAST_RESENT: f64 = 8.0;
const UNREACHABLE_AFTER_CALLS: u64 = 3;

/// Tells the node of each change in its verdict.
pub struct Loss {
    peer: NodeId,
    inbox: Inbox,
    sent: f64,
    resent: f64,
    failed_calls: u64,
    loses_some: bool,
    loses_large: bool,
}

impl Loss {
    pub fn new(peer: NodeId, inbox: Inbox) -> Self {
        // An earlier link may have led to another address.
        inbox.post(Event::LinkLoss { peer, is_lossy: false });
        Self { peer, inbox, sent: 0.0, resent: 0.0, failed_calls: 0, loses_some: false, loses_large: false }
    }

    /// Packets, since the last look.
    pub fn note_look(&mut self, sent: u32, resent: u32) {
        (self.sent, self.resent) = (self.sent * KEPT + f64::from(sent), self.resent * KEPT + f64::from(resent));
        let (share, least) = if self.loses_some { (SOUND, 1.0) } else { (LOSSY, LEAST_RESENT) };
        self.set(self.resent >= least.max(share * self.sent), self.loses_large);
    }

    /// Whether a greeting has passed, and the large frame after it has not.
    pub fn set_loses_large(&mut self, loses_large: bool) {
        self.failed_calls = 0;
        self.set(self.loses_some, loses_large);
    }

    /// On a lossy link some calls fail too. If several in a row do, the peer is down or cut off, which is another matter.
    pub fn note_failed_call(&mut self) {
        self.failed_calls += 1;
        if self.failed_calls >= UNREACHABLE_AFTER_CALLS {
            (self.sent, self.resent) = (0.0, 0.0);
            self.set(false, false);
        }
    }

    pub fn is_lossy(&self) -> bool {
        self.loses_some || self.loses_large
    }

    fn set(&mut self, loses_some: bool, loses_large: bool) {
        let is_lossy = loses_some || loses_large;
        if is_lossy != self.is_lossy() {
            self.inbox.post(Event::LinkLoss { peer: self.peer, is_lossy });
        }
        (self.loses_some, self.loses_large) = (loses_some, loses_large);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_loss_counts_until_it_has_ended_and_a_short_cut_does_not() {
        let mut loss = Loss::new(NodeId::of("n2"), Inbox::default());
        let mut after = |seconds, resent_every: u32| {
            (1..=seconds).for_each(|second: u32| loss.note_look(7, second.is_multiple_of(resent_every).into()));
            loss.loses_some
        };
        assert_eq!([after(60, 100), after(4, 1), after(60, 100)], [false; 3]);
        assert_eq!([after(30, 2), after(10, 100), after(90, 100)], [true, true, false]);
    }
}
