//! One replica's part in its range's Raft group, on the `raft` crate.
//!
//! The crate supplies elections, log matching, commitment and joint consensus. This wrapper adds what a node with
//! hundreds of groups and an untrustworthy disk needs:
//!
//! - **Quiet.** Raft is never ticked. Nodes watch each other, and a group acts only when it has work, or its
//!   leader's node has gone.
//! - **Ordering.** A message leaves only once what it claims is synced, and a leader commits nothing that its own
//!   disk lacks.
//! - **Doubt.** A replica whose disk may be old or empty takes no part until it has heard from every other member.
//!
//! Entries here are small commands. Their values are attached, and stored, by the node.

mod command;
mod convert;
mod doubt;
mod durable;
mod election;
mod follower;
mod group;
mod handover;
mod leader;
mod log;
mod members;
mod memory;
#[cfg(feature = "next-format")]
mod next_format;
mod unreadable;

pub use command::{Command, Proposal, Put, WriteCommand};
pub use durable::Durable;
pub use group::{Ballot, Group, Surroundings};
pub use members::Step;

impl std::fmt::Debug for Group {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let matched: Vec<_> = self.range().nodes().map(|node| self.matched(node)).collect();
        let (applied, committed, last) = (self.applied().index, self.committed(), self.last());
        write!(
            f,
            "{:?} under {:?}, whole {}, in doubt {}",
            self.raft.state,
            self.leader(),
            self.whole,
            self.is_in_doubt()
        )?;
        write!(f, ", applied {applied}, committed {committed}, last {last:?}, matched {matched:?}")?;
        write!(f, ", {:?}, {:?}", self.ballot(), self.range())
    }
}
