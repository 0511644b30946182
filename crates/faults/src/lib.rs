//! Checks oncekv's promises from outside: real processes, real files, and only the public APIs.
//!
//! `docs/faults.md` says what each check covers. Nothing here repeats a request unrecorded, or excuses a wrong answer.

mod audit;
mod client;
mod cluster;
mod load;
mod nemesis;
mod record;
mod scenarios;
mod soak;
mod timings;
mod trial;

pub use client::Endpoint;
pub use load::Pace;
pub use nemesis::Fault;
pub use scenarios::Scenario;
pub use soak::{Soak, watch};
pub use timings::{measure_timings, probe};
pub use trial::Bench;

use anyhow::Result;
use std::{
    thread,
    time::{Duration, Instant},
};

/// How long a cluster without faults may take over anything. It tells a hang from a slow machine.
const DEADLINE: Duration = Duration::from_secs(90);

/// Tries until it works, or gives the last error.
fn eventually<T>(within: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < within => thread::sleep(Duration::from_millis(50)),
            result => return result.map_err(|error| error.context(format!("still so after {within:?}"))),
        }
    }
}
