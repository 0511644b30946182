//! A write's way from any node to its leader, and its outcome's way back.
//!
//! Each attempt has a version of its own, and is tied to one leader's term. The next attempt is made only once the
//! last is known not to have applied: the leader refused it, or the log has moved on to a later term without it.

mod admission;
mod ahead;
mod bases;
pub mod batches;
pub mod bursts;
pub mod copies;
mod editor;
mod encoder;
mod forward;
mod install;
mod lead;
mod pace;
mod passed_on;
mod permits;
mod preconditions;
mod repeats;
mod revived_rules;
pub mod rules;
pub mod spans;
mod spread;
mod stage;
mod turns;
mod uplinks;
mod verdicts;

pub use forward::Forwarder;
pub use lead::{Attempt, Leader};
pub use passed_on::PassedOn;
pub use repeats::Repeats;
