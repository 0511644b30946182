//! Scans: one node coordinates each, and every range in its span serves a part.

mod coordinate;
mod parts;

pub use coordinate::Scans;
pub use parts::Parts;
