//! Background work on the replicas' keys.

mod ageing;
pub mod bundles;
mod erasure;
mod expiry;
mod orphans;
mod survey;
mod tombstones;

pub use ageing::age_receipts;
pub use expiry::{compare_clocks_forever, expire_forever};
pub use orphans::{Orphans, has_orphans};
pub use survey::survey_forever;
pub use tombstones::{erase_some as erase_tombstones, expire_tombstones_forever};
