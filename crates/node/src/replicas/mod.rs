//! This node's replicas: each a Raft group, and the state that its log has been applied to.
//!
//! [`Replicas`] owns them, and alone takes them through their phases. The other files are procedures over it.
//! Only this module changes keys. [`Replicas::serving`] is the way to a replica that may answer for one.
//! What the layers above must hear of, they take from it as [`Notice`]s.

mod absences;
mod absent;
mod apply;
pub mod batches;
mod blind;
pub mod briefs;
mod changes;
pub mod contest;
pub mod copies;
pub mod cost;
mod count;
pub mod decide;
mod decoded;
mod delays;
mod directories;
pub mod dirty;
pub mod disowned;
pub mod fates;
pub mod force;
mod gains;
mod gaps;
mod guesses;
pub mod history;
mod holds;
mod intake;
pub mod intents;
mod latest;
mod leftovers;
pub mod lost_receipts;
pub mod membership;
mod merge;
mod merged_histories;
mod meter;
mod mirror;
mod missed;
pub mod missing;
pub mod moves;
pub mod open;
pub mod other_logs;
pub mod outrun;
pub mod presence;
mod rebase;
pub mod receipts;
pub mod receive;
mod recent;
pub mod remains;
pub mod repeats;
mod replica;
pub mod retained;
pub mod rows;
mod salvage;
pub mod settle;
pub mod spares;
pub mod split;
mod staged_edits;
pub mod staging;
pub mod stalls;
mod standing;
pub mod steer;
pub mod suspects;
mod table;
pub mod tick;
pub mod tombstones;
pub mod unapplied_moves;
mod versions;
mod watchers;
mod write;

pub use count::{Census, Count};
pub use meter::boundary;
pub use replica::Replica;
pub use table::{Notice, Replicas, ToCheck};
pub use watchers::Fate;
