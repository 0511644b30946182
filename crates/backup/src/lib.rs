//! Copies elsewhere: `backup`, `restore`, `check-backup`, [`mirror`] and [`import`].
//!
//! A backup is one archive, or a repository with an archive for each span of keys.

mod archive;
mod audit;
mod bucket;
mod chain;
pub mod check;
pub mod create;
mod earlier;
mod foreign;
pub mod import;
mod input;
mod listing;
mod manifest;
mod members;
pub mod mirror;
mod pack;
mod parts;
mod pipe;
mod plan;
mod probe;
mod publish;
mod queues;
mod repository;
pub mod restore;
mod save;
mod site;
mod source;
mod space;
mod span;
mod spool;
mod threads;
mod unpack;
