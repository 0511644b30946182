//! What storage holds, as it is in memory. These are plain values, with no I/O and no encoding.

mod drives;
mod entry;
mod place;
mod record;

pub use drives::{KnownDrive, KnownDrives};
pub use entry::{Annex, Batch, Checkpoint, Entry, GroupLog, JournalPoint, Note, Placed};
pub use place::{BLOCK, Extent, Extents, Place, total_bytes};
pub(crate) use place::{Site, padded};
pub(crate) use record::Slot;
pub use record::{Located, Record, RowSize};
