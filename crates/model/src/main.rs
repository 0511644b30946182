//! Checks the model within the bounds that are given.

use clap::Parser;
use oncekv_model::Bounds;
use std::{num::NonZero, process::ExitCode, thread, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tries every history of one range within these bounds, and prints one that breaks a promise, if there is any.
#[derive(Parser)]
struct Options {
    #[command(flatten)]
    bounds: Bounds,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn main() -> ExitCode {
    let (options, began) = (Options::parse(), Instant::now());
    let threads = options.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let verdict = options.bounds.check(threads);
    println!("{} states in {:.1?}; reached {:?}", verdict.states, began.elapsed(), verdict.reached);
    let Some((promise, events)) = verdict.counterexample else {
        println!("PASSED");
        return ExitCode::SUCCESS;
    };
    println!("FAILED: {promise:?} is broken by\n  {}", events.join("\n  "));
    ExitCode::FAILURE
}
