//! Scans, each of one point in the commit order.
//!
//! | Module | Its job |
//! |---|---|
//! | `coordinate` | Keeps a scan open on one node, and puts its pages together |
//! | `cutter`, `cut` | Makes and describes a *cut*: snapshots on several leaders' nodes, all current at one moment |
//! | `parts` | Keeps and reads this node's snapshots |
//! | `claims` | Finds the ranges that this node leads, and proves that they have committed nothing since |

mod claims;
mod coordinate;
mod cut;
mod cutter;
mod parts;

pub use claims::led_spans;
pub use coordinate::{Scans, coordinator};
pub use parts::{PartRead, Parts};
