//! What the index, the host and the front ends need of the operating system.

pub mod errors;
pub mod files;
pub mod pool;
pub mod seal;
pub mod sockets;
pub mod threads;
pub mod twin;
