//! One node's logic: its replicas, the requests that it serves, and its part in placement.
//!
//! It takes [`Event`]s and gives [`Effect`]s. Time, randomness, the disk, the network and other cores all come from
//! outside, so the server and the simulator run the same code, and a seed replays exactly.
//!
//! Work that takes several steps is written as `async` tasks, which [`Node::flush`] polls itself. A task holds state
//! only between two `await`s.
//!
//! A hash map whose order could show is an `FxHashMap`, which has no random seed.
//!
//! Each piece of state has one owner, and a module uses only those on the lines below its own:
//!
//! | Modules | What they own |
//! |---|---|
//! | `node`, `core` | The tasks; the order in which events and work are dispatched |
//! | `requests`, `stop` | Open requests from clients and peers; a clean stop |
//! | `purge` | Runs of `purge` |
//! | `cluster` | Reports to placement, and placement itself while this node runs it |
//! | `scans`, `checks` | Open scans; runs of `verify` |
//! | `writes`, `reads` | Writes that wait or are under way |
//! | `recovery`, `upkeep` | Catch-up, repair and forced recovery; background walks over keys |
//! | `hot` | Much read values of ranges that are elsewhere |
//! | `excerpts` | Nothing: it reads a part of a value |
//! | `routing`, `shipping` | The search for a leader; entries on their way to and from peers |
//! | `memory` | What reads and forwarded puts hold, and who waits for it |
//! | `scheduler` | Writes that wait for a leader or its disk: their order, and which are refused |
//! | `cx` | Nothing: it is a task's handle on what follows |
//! | `replicas` | Each replica's life, its Raft group and its applied state |
//! | `env` | The store, the cluster's time, the peers, the routes, and what tasks wait for |

mod checks;
mod cluster;
mod core;
mod cx;
mod env;
mod excerpts;
mod footing;
mod hot;
mod io;
mod memory;
mod mirror;
mod node;
mod purge;
mod reads;
mod records;
mod recovery;
mod replicas;
mod requests;
mod routing;
mod scans;
mod scheduler;
mod settings;
mod shipping;
mod stop;
mod task;
mod upkeep;
mod writes;

pub use footing::{Claim, Footing, Objection, mark_as_old};
pub use io::*;
pub use node::Node;
pub use records::{Imported, SavedReplica, load_peers};
pub use settings::{Compression, Settings};
