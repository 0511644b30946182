//! Threads that the node can't do without.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    process,
    thread::{Builder, JoinHandle},
};

/// A panic ends the process: whoever waits for this thread's work would otherwise wait for ever.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let guarded = || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| process::abort());
    Builder::new().name(name.into()).spawn(guarded).expect("cannot start a thread")
}
