//! Crowds of clients on a real `oncekv dev` cluster. Each takes the whole machine, so they run one at a time, and
//! apart from the other tests: by `.config/nextest.toml`, or by a lock under a plain `cargo test`.

#[expect(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "../cluster/harness.rs"]
mod harness;
#[expect(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "../cluster/http.rs"]
mod http;
mod overload;
mod slow;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Waits until no other crowd runs, and lets this one open as many sockets as the system allows.
fn take_the_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    MACHINE.lock().unwrap_or_else(PoisonError::into_inner)
}
