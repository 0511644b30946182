//! Scans, each of one point in the commit order.
//!
//! | Module | Its job |
//! |---|---|
//! | `coordinate` | Keeps a scan open on one node, and puts its pages together |
//! | `cutter`, `cut` | Makes and describes a *cut*: snapshots on several leaders' nodes, all current at one moment |
//! | `parts` | Keeps and reads this node's snapshots |
//! | `rows` | Lists a snapshot's rows for a copy, and reads their values as they are stored |
//! | `batches` | Shows the batches that have committed, where a snapshot still has their intents |
//! | `claims` | Finds the ranges that this node leads, and proves that they have committed nothing since |
//! | `points` | Gets the stamps of a cut ready, so that a later scan can give only what has changed |
//! | `waits` | Tells a waiting reader of a change |

mod batches;
mod claims;
mod coordinate;
mod cut;
mod cutter;
mod parts;
mod points;
mod rows;
mod waits;

pub use claims::led_spans;
pub use coordinate::{Scans, coordinator};
pub use parts::{PartRead, Parts};
pub use points::raise_stamps;
pub use waits::ChangeWaits;
