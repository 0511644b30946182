//! Background work on the replicas' keys.

mod ageing;
pub mod bundles;
pub mod ended_batches;
mod erasure;
mod expiry;
pub mod laggards;
mod leftovers;
pub mod moves;
mod orphans;
pub mod retained;
mod survey;
mod tombstones;

pub use ageing::age_receipts;
pub use expiry::{compare_clocks_forever, expire_forever};
pub use orphans::{Orphans, has_orphans};
pub use survey::survey_forever;
pub use tombstones::{
    erase_listed as erase_listed_tombstones, erase_some as erase_tombstones,
    erase_some_where as erase_tombstones_where, expire_tombstones_forever,
};
