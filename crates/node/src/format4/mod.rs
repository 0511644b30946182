//! What keeps the promises of release 0.4.0 while a cluster is in format 4, or has ranges that last changed in it. Delete
//! this module with that format.

pub mod dates;
pub mod past_dates;
pub mod receipts;
