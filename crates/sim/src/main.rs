//! Runs seeds, prints what they covered, and says how to replay each that failed.

use clap::Parser;
use oncekv_sim::{
    has_crowding, has_drives, has_front_ends, has_hidden_damage, has_lasting_fault, has_missed_moves, has_old_witness,
    has_recovery, has_rollbacks, has_two_sites, logger, run_many, secs,
};
use std::{num::NonZero, process::ExitCode, thread, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated oncekv clusters under random faults, one from each seed.
#[derive(Parser)]
struct Options {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Of those, run only the ones that have the HTTP and S3 front ends
    #[arg(long)]
    front_ends: bool,
    /// Of those, run only the ones that end in a forced recovery
    #[arg(long)]
    recoveries: bool,
    /// Of those, run only the ones in which two disks or all go back to copies
    #[arg(long)]
    rollbacks: bool,
    /// Of those, run only the ones in which a disk returns to a machine that has kept its witness
    #[arg(long)]
    old_witnesses: bool,
    /// Of those, run only the ones with a fault that never ends
    #[arg(long)]
    lasting_faults: bool,
    /// Of those, run only the ones with long rows on full disks
    #[arg(long)]
    crowding: bool,
    /// Of those, run only the ones in which a disk's values are damaged unnoticed while a node lags
    #[arg(long)]
    hidden_damage: bool,
    /// Of those, run only the ones in which a node misses moves between ranges
    #[arg(long)]
    missed_moves: bool,
    /// Of those, run only the ones with a mirror between two sites
    #[arg(long)]
    sites: bool,
    /// Of those, run only the ones whose nodes have drives
    #[arg(long)]
    drives: bool,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop once this many seeds have failed
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// A seed that runs for this long counts as hung
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    hung_after: u64,
    /// Print faults and the nodes' logs (info), with requests (debug) and messages (trace)
    #[arg(long, value_name = "LEVEL")]
    log: Option<tracing::Level>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    match options.log {
        Some(level) => logger(level).init(),
        None => std::panic::set_hook(Box::new(|_| {})),
    }
    let threads = options.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let began = Instant::now();
    let summary = run_many(
        (options.first..options.first.saturating_add(options.seeds))
            .filter(|&seed| !options.front_ends || has_front_ends(seed))
            .filter(|&seed| !options.sites || has_two_sites(seed))
            .filter(|&seed| !options.drives || has_drives(seed))
            .filter(|&seed| !options.missed_moves || has_missed_moves(seed))
            .filter(|&seed| !options.hidden_damage || has_hidden_damage(seed))
            .filter(|&seed| !options.crowding || has_crowding(seed))
            .filter(|&seed| !options.recoveries || has_recovery(seed))
            .filter(|&seed| !options.rollbacks || has_rollbacks(seed))
            .filter(|&seed| !options.old_witnesses || has_old_witness(seed))
            .filter(|&seed| !options.lasting_faults || has_lasting_fault(seed)),
        threads,
        options.max_failures,
        secs(options.hung_after),
    );
    println!("{}", summary.coverage);
    summary.failures.iter().for_each(|failure| println!("{failure}"));
    println!("{} seeds passed and {} failed, in {:.1?}", summary.passed, summary.failures.len(), began.elapsed());
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
