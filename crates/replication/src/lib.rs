//! One replica's part in its range's Raft group, on the `raft` crate.
//!
//! The crate supplies elections, log matching, commitment and joint consensus. This wrapper adds what a node with
//! hundreds of groups and an untrustworthy disk needs:
//!
//! - **Quiet.** Raft is never ticked. Nodes watch each other, and a group acts only when it has work, or its
//!   leader's node has gone.
//! - **Ordering.** A message leaves only once what it claims is synced, and a replica applies nothing that its own
//!   disk lacks.
//! - **Doubt.** A replica whose disk may be old or empty takes no part until the other voters have told it what it
//!   may have forgotten.
//! - **Fencing.** From then on they refuse whichever disk or process acted as that replica before.
//!
//! Entries here are small commands. Their values are attached, and stored, by the node.
//!
//! [`Group`] only connects the owners below. None of them calls another, except that all may use `Consensus`.
//!
//! | Owner | Its state |
//! |---|---|
//! | `Consensus` | The `raft` crate's, with the log and the descriptor. Nothing else touches that crate |
//! | `Outbox` | Records that are not synced yet, and the messages that wait for them |
//! | `Election` | When to stand, and what is known of the leader |
//! | `Followers` | What a leader knows of its followers, and when each is due a heartbeat |
//! | `Trust` | Whether the replica is in doubt or has a gap, and which candidates it may support afterwards |
//! | `Fence` | The latest incarnation of each member |
//! | `Unreadable` | An uncommitted entry whose value is damaged here |

mod ballot;
mod batch;
mod command;
mod consensus;
mod election;
mod fence;
mod followers;
mod footprint;
mod group;
mod inquiry;
mod lag;
mod learner;
mod leaving;
mod members;
mod outbox;
mod read;
mod staging;
mod stand_ins;
mod trust;
mod unreadable;
mod write;

pub use ballot::{Ballot, Parked};
pub use batch::*;
pub use command::*;
pub use footprint::{Bases, Footprint, HistoryChange, Reshape};
pub use group::{Group, Received, Start, Ticked};
pub use members::Step;
use oncekv_types::{BootId, Epoch, NodeId};
pub use outbox::Durable;
pub use read::confirmed_commit;
pub use staging::{InstallCommand, RowEdit, StageCommand};
pub use write::*;

/// What a group needs to know of its node.
pub trait Surroundings {
    /// Counts tenths of a second in which the node ran.
    fn tick(&self) -> u64;
    fn boot(&self) -> BootId;
    fn epoch(&self) -> Epoch;
    /// Whether the node answers pings. This node does.
    fn is_up(&self, node: NodeId) -> bool;
    /// Whether it is up, and its disk has not stalled.
    fn is_able(&self, node: NodeId) -> bool;
    /// Whether it has been silent for far longer than usual. It may still count as up.
    fn is_overdue(&self, _: NodeId) -> bool {
        false
    }
    /// Whether it is down, and an operator has just vouched that the nodes which are up have their current disks.
    fn is_excused(&self, _: NodeId) -> bool {
        false
    }
    /// Whether placement has named it as far slower than the others.
    fn is_slow(&self, _: NodeId) -> bool {
        false
    }
    /// Whether writes need not wait for it: it is catching up, or placement moves the replicas that it can't keep up with.
    fn is_outpaced(&self, _: NodeId) -> bool {
        false
    }
    /// Whether that node has yet to say if it has heard this node's disk further on.
    fn may_yet_prove_old(&self, _: NodeId) -> bool {
        false
    }
    /// Whether any node of the cluster may have yet to.
    fn awaits_judges(&self) -> bool {
        false
    }
}
