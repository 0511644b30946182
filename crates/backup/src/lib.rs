//! Copies elsewhere: `backup`, `restore`, `check-backup` and [`mirror`].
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
mod history;
mod ids;
mod input;
mod last_restore;
mod listing;
mod manifest;
mod members;
pub mod mirror;
mod omissions;
mod outlook;
mod pack;
mod pairing;
mod parts;
mod pipe;
mod plan;
mod prune;
mod publish;
mod put;
mod queues;
mod replay;
mod repository;
pub mod restore;
mod revoked;
#[allow(dead_code)]
mod rules;
mod save;
mod site;
mod source;
mod space;
mod span;
mod spool;
mod threads;
mod unpack;
