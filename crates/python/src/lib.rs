//! The native part of the Python package: the Rust client, with plain arguments and results. `oncekv/` gives them their types.
//!
//! So routes, retries and edits are the Rust client's own.

mod call;
mod client;
mod exit;
mod process;
mod streams;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        call::Call,
        client::{Client, Operation},
        streams::Stream,
    };
    use pyo3::prelude::*;

    #[pyfunction]
    fn begin_exit(py: Python<'_>) -> PyResult<()> {
        crate::process::Process::this(py).map(|process| process.exit.begin(py))
    }
}
