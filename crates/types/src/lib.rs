//! The vocabulary that every part of oncekv shares.
//!
//! Everything here means the same on every node. Disk locations don't, so they live in the storage crate.
//! These types are stored and sent with `postcard`, which encodes by position: add enum variants at the end only.

mod buffer;
mod cluster;
mod ids;
mod item;
mod key;
mod range;
mod report;
mod request;
mod routes;
mod scan;
mod time;

pub use buffer::*;
pub use cluster::*;
pub use ids::*;
pub use item::*;
pub use key::*;
pub use range::*;
pub use report::*;
pub use request::*;
pub use routes::*;
pub use scan::*;
pub use time::*;
