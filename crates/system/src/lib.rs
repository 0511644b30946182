//! What the index and the host both need of the operating system.

pub mod errors;
pub mod files;
pub mod pool;
pub mod seal;
pub mod threads;
pub mod twin;
