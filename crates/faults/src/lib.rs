//! Checks oncekv's promises from outside: real processes, real files, and only the public APIs.
//!
//! `docs/internals/testing.md` says what each check covers. Nothing here repeats a request unrecorded, or
//! excuses a wrong answer.

mod audit;
mod client;
mod cluster;
mod keys;
mod load;
mod nemesis;
mod points;
mod record;
mod scenarios;
mod soak;
mod text;
mod timings;
mod trial;
mod upgrades;

pub use client::{Access, Endpoint};
pub use cluster::FileSystem;
pub use load::Pace;
pub use nemesis::Fault;
pub use scenarios::Scenario;
pub use soak::{Outage, Soak, watch};
pub use timings::{measure_timings, probe};
pub use trial::Bench;

use anyhow::{Context, Result, ensure};
use std::{
    process::Command,
    thread,
    time::{Duration, Instant},
};

/// How long a cluster without faults may take over anything. It tells a hang from a slow machine.
const DEADLINE: Duration = Duration::from_secs(90);

/// Runs a program, which must succeed.
fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("starting {:?}", command.get_program()))?;
    let (program, complaint) = (command.get_program(), String::from_utf8_lossy(&output.stderr));
    ensure!(output.status.success(), "{program:?} ended with {}: {}", output.status, complaint.trim());
    Ok(String::from_utf8(output.stdout)?)
}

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
