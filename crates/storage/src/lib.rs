//! One node's log, index and cleanup.
//!
//! A value is written once, into free blocks, when its entry enters the [`log`]. Applying the entry points the
//! index at those blocks, and the value stays there until it dies or cleanup has a reason to move it.
//!
//! Invariant: every block that the last checkpoint or a later batch refers to is intact. So a dead value's blocks
//! are used again only after a checkpoint that no longer points at them, and once their readers have finished.
//!
//! Nothing here waits, spawns or reads a clock: see [`disk`].

mod audit;
mod cache;
mod checkpoint;
mod cleanup;
pub mod disk;
mod index;
mod inspect;
mod items;
pub mod log;
mod open;
mod pins;
mod read;
mod rewrite;
mod room;
mod schema;
mod settings;
mod space;
mod store;
mod work;

pub use index::View;
pub use inspect::Inspection;
pub use items::{Place, Record};
pub use pins::PinId;
pub use read::{Located, Reading};
pub use room::Room;
pub use schema::Shelf;
pub use settings::Settings;
pub use store::{Finished, Store};

pub type Result<T> = std::result::Result<T, disk::DiskError>;
