//! The command behind `docs/internals/testing.md`.

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand, ValueEnum};
use oncekv_faults::{Access, Bench, Endpoint, Fault, FileSystem, Outage, Pace, Scenario, Soak};
use std::{env, path::PathBuf};

/// Checks oncekv's promises on real processes
#[derive(Parser)]
struct Options {
    /// The oncekv to test [default: the one beside this program]
    #[arg(long, global = true)]
    binary: Option<PathBuf>,
    /// Where to keep the nodes' data, and what a failure leaves
    #[arg(long, global = true, default_value = "target")]
    dir: PathBuf,
    /// Fixes the choice of faults and requests
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// A line for each node's configuration, such as 'range.max_size = "1MiB"'
    #[arg(long = "set", global = true, value_name = "TOML")]
    settings: Vec<String>,
    /// Run each node in this earlier release at every other start, and so in that one's format
    #[arg(long, global = true, value_name = "BINARY")]
    beside: Option<PathBuf>,
    /// Turn on TLS and credentials
    #[arg(long, global = true)]
    secure: bool,
    /// Give each node two drives and 64 MiB of flash
    #[arg(long, global = true, conflicts_with = "beside")]
    drives: bool,
    /// Give each node this file system, on a device in memory that can lose power. Needs root
    #[arg(long, global = true, value_name = "FILE_SYSTEM")]
    disks: Option<FileSystem>,
    /// Give each node a clock of its own, with this libfaketimeMT.so.1
    #[arg(long, global = true, value_name = "LIBRARY")]
    faketime: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster, run clients against it under random faults, and check all that they saw
    Soak {
        #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..))]
        nodes: u8,
        #[arg(long, default_value = "5m")]
        time: humantime::Duration,
        /// Only these faults [default: all that the options allow]
        #[arg(long, value_delimiter = ',')]
        faults: Vec<Fault>,
        #[command(flatten)]
        pace: Pace,
    },
    /// Run named scenarios [default: all]
    Scenario { names: Vec<Scenario> },
    /// Upgrade under load from a release with an older format, roll back, and upgrade again
    Upgrade {
        #[arg(long, value_name = "BINARY")]
        from: PathBuf,
    },
    /// Kill a release before 0.7.0 under load, and carry on with its folders
    Migrate {
        #[arg(long, value_name = "BINARY")]
        from: PathBuf,
    },
    /// Measure how soon writes resume after a leader is lost, and count elections under load
    Timings,
    /// Run and check clients against a cluster whose faults you make. Writes under `faults/`
    Clients {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        pace: Pace,
        /// When a node, counted from 1, is frozen, without power or cut off from the clients, so that it can't answer
        #[arg(long, value_name = "NODE:FROM-TO")]
        outage: Vec<Outage>,
    },
    /// Measure the longest gap in writes to a cluster whose faults you make. Writes under `probe/`
    Probe(Target),
}

/// A running cluster.
#[derive(Args)]
struct Target {
    /// The nodes' HTTP URLs
    #[arg(long, required = true, value_delimiter = ',')]
    http: Vec<String>,
    /// Their S3 URLs, in the same order
    #[arg(long, value_delimiter = ',')]
    s3: Vec<String>,
    #[arg(long, default_value = "1m")]
    time: humantime::Duration,
    /// A file with an admin token, if the cluster asks for credentials
    #[arg(long)]
    token_file: Option<PathBuf>,
    /// The authority to trust, for https:// URLs
    #[arg(long)]
    ca: Option<PathBuf>,
}

impl Target {
    fn access(&self) -> Result<Access> {
        Access::read(self.token_file.as_deref(), self.ca.as_deref())
    }

    fn endpoints(&self) -> Result<Vec<Endpoint>> {
        ensure!(self.s3.is_empty() || self.s3.len() == self.http.len(), "give an S3 URL for every node, or for none");
        let scheme = if self.ca.is_some() { "https://" } else { "http://" };
        for url in self.http.iter().chain(&self.s3) {
            ensure!(url.starts_with(scheme) && url.parse::<ureq::http::Uri>().is_ok(), "{url} is no {scheme} URL");
        }
        let endpoint = |(node, http): (usize, &String)| Endpoint { http: http.clone(), s3: self.s3.get(node).cloned() };
        Ok(self.http.iter().enumerate().map(endpoint).collect())
    }
}

fn or_all<T>(named: Vec<T>, all: Vec<T>) -> Vec<T> {
    if named.is_empty() { all } else { named }
}

fn main() -> Result<()> {
    let Options { binary, beside, dir, seed, settings, secure, drives, disks, faketime, command } = Options::parse();
    let binary = binary.unwrap_or(env::current_exe()?.with_file_name("oncekv"));
    // The loader would only warn of a library that is missing.
    let faketime = faketime.map(|library| library.canonicalize()).transpose().context("--faketime")?;
    let bench = Bench { binary, beside, folder: dir, seed, settings, secure, drives, disks, faketime };
    match command {
        Command::Soak { nodes, time, faults, pace } => {
            Soak { nodes: nodes.into(), time: time.into(), pace, faults: or_all(faults, Fault::possible(&bench)) }
                .run(&bench)?
        }
        Command::Scenario { names } => {
            for scenario in or_all(names, Scenario::value_variants().into()) {
                println!("== {scenario:?}");
                scenario.run(&bench)?;
            }
        }
        Command::Upgrade { from } => [false, true].into_iter().try_for_each(|zoned| bench.upgrade(&from, zoned))?,
        Command::Migrate { from } => bench.migrate(&from)?,
        Command::Timings => oncekv_faults::measure_timings(&bench)?,
        Command::Clients { target, pace, outage } => {
            oncekv_faults::watch(&bench, &target.endpoints()?, &target.access()?, target.time.into(), pace, &outage)?
        }
        Command::Probe(target) => oncekv_faults::probe(&target.endpoints()?, &target.access()?, target.time.into())?,
    }
    println!("PASSED");
    Ok(())
}
