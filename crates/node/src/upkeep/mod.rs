//! Background work on the replicas' keys.

mod ageing;
mod orphans;
mod survey;

pub use ageing::age_receipts;
pub use orphans::Orphans;
pub use survey::survey_forever;
