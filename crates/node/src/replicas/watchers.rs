//! Those who wait to hear what became of a range's proposals.

use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_replication::WriteCommand;
use oncekv_types::{Error, Moment, Outcome, Term, Unique};
use rustc_hash::FxHashMap;

/// How a proposal ended. If its watcher is dropped instead, that is unknown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    Written(Outcome),
    /// A step of ageing receipts, and where the next begins.
    Aged {
        next: Option<bytes::Bytes>,
    },
    Stepped(oncekv_types::Step),
    Applied,
    /// It did nothing, and never will.
    Void,
    /// A batch's entry met another batch's lock, or a key that has changed. It did nothing, but its leader may use its id again.
    Conflict,
    /// It was never proposed, or it did nothing.
    Refused(Error),
    /// It was not proposed, since it seems to [repeat](super::repeats) another.
    Repeat(Box<WriteCommand>),
}

struct Watcher {
    term: Term,
    deadline: Moment,
    fate: Sender<Fate>,
}

#[derive(Default)]
pub struct Watchers {
    all: FxHashMap<Unique, Watcher>,
    pub seen: Option<super::fates::Seen>,
    /// No write to its keys with a brief key that it has not applied itself has a later time. `None` until it applies one.
    pub unseen_briefs_ms: Option<u64>,
}

impl Watchers {
    /// Tells the fate of a proposal that is made in `term`, if at all, and after this call.
    pub fn watch(&mut self, id: Unique, term: Term, deadline: Moment) -> Receiver<Fate> {
        let (fate, receiver) = oneshot::channel();
        self.add(id, term, deadline, fate);
        receiver
    }

    pub fn add(&mut self, id: Unique, term: Term, deadline: Moment, fate: Sender<Fate>) {
        self.all.insert(id, Watcher { term, deadline, fate });
    }

    pub fn take(&mut self, id: Unique) -> Option<Sender<Fate>> {
        if self.all.is_empty() {
            return None;
        }
        self.all.remove(&id).map(|watcher| watcher.fate)
    }

    /// An entry of this term is being applied, so none of an earlier term can follow.
    pub fn void_before(&mut self, term: Term) {
        for (_, watcher) in self.all.extract_if(|_, watcher| watcher.term < term) {
            watcher.fate.send(Fate::Void).ok();
        }
    }

    pub fn expire(&mut self, now: Moment) {
        self.all.retain(|_, watcher| now < watcher.deadline);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_later_term_voids_a_proposal_but_a_deadline_leaves_it_unknown() {
        let (mut watchers, at) = (Watchers::default(), |seconds| Moment(Duration::from_secs(seconds)));
        let id = |serial| Unique { serial, ..Unique::default() };
        let (mut old, mut current) = (watchers.watch(id(1), Term(4), at(8)), watchers.watch(id(2), Term(5), at(8)));
        watchers.void_before(Term(5));
        assert_eq!((old.try_recv(), current.try_recv()), (Ok(Some(Fate::Void)), Ok(None)));
        watchers.expire(at(8));
        assert!(current.try_recv().is_err());
    }
}
