//! Pins the bytes of every message, and of all the vocabulary that messages hold. `oncekv_golden` has the rules.

mod batches;
mod messages;
mod moves;
mod placement;
mod requests;
mod room;
mod staging;
mod versions;
