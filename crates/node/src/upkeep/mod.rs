//! Background work on the replicas' keys.

mod ageing;
mod orphans;
mod survey;

pub use ageing::age_receipts;
pub use orphans::{Orphans, has_orphans};
pub use survey::survey_forever;
