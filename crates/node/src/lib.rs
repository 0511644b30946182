//! One node's logic: its replicas, the requests that it serves, and its part in placement.
//!
//! It takes [`Event`]s and gives [`Effect`]s. Time, randomness, the disk and the network all come from outside, so
//! the server and the simulator run the same code, and a seed replays exactly.
//!
//! Work that takes several steps is written as `async` tasks, which [`Node::flush`] polls itself. A task holds the
//! node's state only between two `await`s.

mod cluster;
mod core;
mod io;
mod node;
mod peers;
mod recovery;
mod replica;
mod request;
mod settings;
mod task;

pub use io::*;
pub use node::Node;
pub use settings::Settings;
