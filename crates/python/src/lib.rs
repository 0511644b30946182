//! The native part of the Python package: the Rust client, with plain arguments and results. `oncekv/` gives them their types.
//!
//! So routes, retries and edits are the Rust client's own.

mod call;
mod client;
mod inbox;
mod process;
mod streams;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        call::Call,
        client::{Client, Operation, warm_up},
        inbox::Inbox,
        process::{after_fork, before_fork},
        streams::Stream,
    };
}
