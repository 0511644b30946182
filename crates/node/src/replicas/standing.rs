//! The one answer to "what may this replica do?"
//!
//! | Standing | Answers inquiries | Votes, confirms reads | Takes entries, may lead | Answers for keys |
//! |---|---|---|---|---|
//! | `Silent` | yes | no | no | no |
//! | `InDoubt` | yes | no | no | no |
//! | `VotesOnly` | yes | yes | no | no |
//! | `Frozen` | yes | yes | yes | no |
//! | `Serving` | yes | yes | yes | yes |

/// Each has the rights of those before it. [`super::Replica::standing`] derives it, so it can't go stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Its range may no longer exist: see [`Title`]. Or a forced recovery has stopped it.
    Silent,
    /// Its disk may be old, and the other voters have yet to say what it may have forgotten.
    InDoubt,
    /// It has no complete and durable copy of its keys yet.
    VotesOnly,
    /// Its lower neighbour is about to absorb it, or it is [contested](super::contest).
    Frozen,
    Serving,
}

impl Standing {
    pub fn votes(self) -> bool {
        self >= Self::VotesOnly
    }

    pub fn takes_entries(self) -> bool {
        self >= Self::Frozen
    }

    /// An answer still has to be confirmed by a majority.
    pub fn serves(self) -> bool {
        self == Self::Serving
    }
}

/// Whether a replica's keys still belong to its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Title {
    /// An operator may have given the range up while this node was away.
    Unconfirmed,
    Confirmed,
    /// Another range has taken over its first key. It is kept only to be absorbed.
    Superseded,
}
