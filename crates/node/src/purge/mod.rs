//! A node's parts in `oncekv purge`: first [`drop_bases`] in the ranges that it leads, and then [`Purges`].

mod bases;
mod erasures;
mod local;

pub use bases::drop_bases;
pub use local::Purges;
