//! One node's log, index and cleanup.
//!
//! A value is written once, into free blocks, when its entry enters the [`log`]. Applying the entry points the
//! index at those blocks, and the value stays there until it dies or cleanup has a reason to move it.
//!
//! Invariant: every block that the last checkpoint or a later batch refers to is intact. So a dead value's blocks
//! are used again only after a checkpoint that no longer points at them, and once their readers have finished.
//!
//! Nothing here waits, spawns or reads a clock: see [`disk`].
//!
//! A module uses only those in the rows below its own.
//!
//! | Modules | What they own |
//! |---|---|
//! | `store`, `import`, `inspect` | Nothing: [`Store`] passes each call on to the owners |
//! | `salvage`, `unlisted`, `checkup`, `probe` | The record of what a damaged index has lost; the blobs that it no longer lists; how far the checks of the files and of the devices have got |
//! | `cold`, `stopped` | The drives, and the blobs on their way to them; where a stopped node's drives are |
//! | `cleanup` | How far the scrub, joining and sorting have got, what space to give back, and when to merge an index that is short of room |
//! | `log`, `items` | The queue, the journal and the groups' entries; the count of missing blobs |
//! | `garbage`, `read`, `rewrite`, `lookahead` | Dead extents and pins; the cache and reads; copies being written; records that entries will replace |
//! | `space` | The segments, their holes and their files |
//! | `index`, `budget`, `checkpoint`, `room`, `ledger` | Changes to the index; the disk's time; when to checkpoint; who waits; the room that entries are promised |
//! | `format`, `jobs` | The bytes of records; the jobs under way |
//! | `model`, [`disk`], `drive`, `settings` | Nothing: plain values |

mod budget;
mod changes;
mod checkpoint;
mod checkup;
mod cleanup;
mod cold;
pub mod disk;
mod drive;
mod format;
mod garbage;
pub mod import;
mod index;
mod inspect;
mod items;
mod jobs;
mod ledger;
pub mod log;
mod lookahead;
mod model;
mod owners;
mod pieces;
mod probe;
mod read;
mod rewrite;
mod room;
mod salvage;
mod settings;
mod space;
mod stopped;
mod store;
mod unlisted;
mod work;

pub use budget::Duty;
pub use cleanup::squeeze::Claim;
pub use cold::DrivePolicy;
pub use format::NodeTable;
pub use garbage::PinId;
pub use index::{Glimpse, LookedUp, View, note_rows_visited, rows_visited};
pub use inspect::{Inspection, view_of};
pub use items::{Loan, Next};
pub use ledger::{Cost, Ledger};
pub use model::{Located, Place, Record, RowSize};
pub use owners::MOST_OWNERS;
pub use read::Reading;
pub use room::Room;
pub use salvage::Loss;
pub use settings::{ColdSettings, Settings};
pub use stopped::owns_drive;
pub use store::{Erasing, Finished, Store};
pub use unlisted::{Remnant, read_remnants, unlisted_keys};

pub type Result<T> = std::result::Result<T, disk::DiskError>;
