//! One node's log, index and cleanup.

pub mod disk;
