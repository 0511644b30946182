//! The vocabulary that every part of oncekv shares.
//!
//! Everything here means the same on every node. Disk locations don't, so they live in the storage crate.
//! The numbers on fields and variants are what is stored and sent: see [`format`].

mod arrival;
mod buffer;
mod bundles;
mod cluster;
mod dates;
mod drain;
mod edits;
mod error;
mod few;
pub mod format;
mod hot;
mod ids;
mod item;
mod key;
mod likeness;
mod monitoring;
mod outlook;
mod patches;
mod purge;
mod range;
mod release;
mod repair;
mod report;
mod request;
mod routes;
mod scan;
mod short_bytes;
mod slowness;
mod stamps;
mod tables;
mod time;
pub mod timeouts;

pub use arrival::*;
pub use buffer::*;
pub use bundles::*;
pub use cluster::*;
pub use dates::*;
pub use drain::*;
pub use edits::*;
pub use error::*;
pub use few::*;
pub use hot::*;
pub use ids::*;
pub use item::*;
pub use key::*;
pub use likeness::*;
pub use monitoring::*;
pub use outlook::*;
pub use patches::*;
pub use purge::*;
pub use range::*;
pub use release::*;
pub use repair::*;
pub use report::*;
pub use request::*;
pub use routes::*;
pub use scan::*;
pub use short_bytes::*;
pub use slowness::*;
pub use stamps::*;
pub use tables::*;
pub use time::*;
