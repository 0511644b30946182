//! Runs batches. Each travels as a write to its *home*, which is its greatest key, and that key's leader runs it.
//!
//! | Step | Where | Its entries |
//! |---|---|---|
//! | Stage | Each range that gets new values | Put them under hidden keys. They share a round of syncs with the next step |
//! | Prepare | Each range but the home's, all at once | Judge the conditions, and lock the keys with [intents](crate::replicas::intents) |
//! | Commit | The home's range | Judges and changes its own keys, and leaves the receipt and the decision |
//! | Resolve | Each range that was prepared | Carry out the intents, or drop them. Then the decision is erased |
//!
//! So a batch in one range locks nothing, and takes one round of syncs.
//!
//! Invariant: a try commits only by an entry that its own leader proposes, in the term and generation in which the try began, and
//! while it counts as running there. So whoever finds an intent can learn for good how its batch ended, and no clock is involved.

pub mod borrow;
mod coordinate;
mod plan;
mod propose;
pub mod resolve;
pub mod rulings;

pub use rulings::Running;

use crate::env::Env;

/// Clauses and keys that take more than this go into several entries. With all else in it, each must fit an eighth of the shortest journal.
fn entry_bytes(env: &Env) -> usize {
    env.settings.storage.least_journal_bytes as usize / 16
}
