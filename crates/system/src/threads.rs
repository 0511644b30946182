//! The node's own threads.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    process,
    thread::{Builder, JoinHandle},
};

/// A panic's message goes through the log's queue.
const TIME_TO_LOG: std::time::Duration = std::time::Duration::from_millis(500);

/// A panic ends the process: whoever waits for this thread's work would otherwise wait for ever.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    let guarded = || {
        catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
            std::thread::sleep(TIME_TO_LOG);
            process::abort()
        })
    };
    let started = Builder::new().name(name.into()).spawn(guarded);
    started.map_err(|error| io::Error::other(format!("cannot start the thread {name}: {error}")))
}
