//! Shows that the simulator's checks can fail: plants each known bug in a scratch copy of the source, and runs seeds.

mod bugs;
mod sample;

use anyhow::{Context, Result, ensure};
use bugs::{BUGS, Bug};
use clap::Parser;
use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Instant,
};

/// That of this program. The one builds sooner, and the other runs seeds faster.
const PROFILE: &str = if cfg!(debug_assertions) { "dev" } else { "release" };
/// CI gives the seeds only the time that its tests leave.
const HUNG_AFTER_S: &str = "3600";

/// Plants bugs one at a time in a copy of the source under target/planted, and fails unless each is caught.
#[derive(Parser)]
struct Options {
    /// [default: all]
    #[arg(value_parser = BUGS.map(|bug| bug.name))]
    bugs: Vec<String>,
    /// Plant only this many, of those that few seeds catch
    #[arg(long, conflicts_with = "bugs")]
    sample: Option<usize>,
    /// Which sample. Successive turns go through all such bugs
    #[arg(long, default_value_t = 0, requires = "sample")]
    turn: usize,
    /// The most seeds to try on each
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Leaves files that are the same alone, so that only what changed is built again.
fn mirror(from: &Path, to: &Path) -> Result<()> {
    if from.is_dir() {
        fs::create_dir_all(to)?;
        for entry in fs::read_dir(to)? {
            let entry = entry?;
            if !from.join(entry.file_name()).exists() {
                if entry.path().is_dir() { fs::remove_dir_all(entry.path()) } else { fs::remove_file(entry.path()) }?;
            }
        }
        let wanted = |entry: &fs::DirEntry| !["target", ".git"].iter().any(|name| entry.file_name() == *name);
        for entry in fs::read_dir(from)?.filter(|entry| entry.as_ref().map_or(true, wanted)) {
            let name = entry?.file_name();
            mirror(&from.join(&name), &to.join(&name))?;
        }
    } else if fs::read(to).ok() != Some(fs::read(from)?) {
        fs::write(to, fs::read(from)?)?;
    }
    Ok(())
}

fn substitute(root: &Path, (file, right, wrong): (&str, &str, &str)) -> Result<String> {
    let source = fs::read_to_string(root.join(file)).with_context(|| file.to_owned())?;
    ensure!(
        source.matches(right).count() == 1,
        "{file} should have `{right}` once; update crates/sim/src/bin/plant/bugs.rs"
    );
    Ok(source.replace(right, wrong))
}

/// The first failure's first line, if there is one.
fn hunt(bug: &Bug, options: &Options) -> Result<Option<String>> {
    let (scratch, source) = (root().join("target/planted"), root().join("target/planted/source"));
    fs::create_dir_all(&source)?;
    for part in ["Cargo.toml", "Cargo.lock", "crates", "xtask"] {
        mirror(&root().join(part), &source.join(part))?;
    }
    fs::write(source.join(bug.edit.0), substitute(&source, bug.edit)?)?;
    let (seeds, threads) = (options.seeds.to_string(), options.threads.to_string());
    let cargo = |verb| {
        let mut command = Command::new("cargo");
        command.args([verb, "--quiet", "--package", "oncekv-sim", "--bin", "oncekv-sim", "--jobs", &threads]);
        command.args(["--profile", PROFILE]).current_dir(&source).stdin(Stdio::null());
        command.env("CARGO_TARGET_DIR", scratch.join("target")).env("CARGO_INCREMENTAL", "1");
        command
    };
    let built = cargo("build").output()?;
    ensure!(built.status.success(), "{} doesn't build:\n{}", bug.name, String::from_utf8_lossy(&built.stderr));
    let limits = ["--max-failures", "1", "--hung-after", HUNG_AFTER_S, "--seeds", &seeds, "--threads", &threads];
    let ran = cargo("run").arg("--").args(limits).output()?;
    let report = String::from_utf8_lossy(&ran.stdout);
    let Some(failure) = report.lines().find(|line| line.starts_with("seed ")) else { return Ok(None) };
    ensure!(!failure.contains(": hung: "), "{failure}, which a busy machine can cause, so it doesn't count");
    let seed = failure.split(' ').nth(1).unwrap_or_default().parse()?;
    ensure!(oncekv_sim::run(seed).is_ok(), "seed {seed} fails without the bug too");
    Ok(Some(failure.chars().take(140).collect()))
}

fn main() -> Result<()> {
    let mut options = Options::parse();
    options.bugs.extend(sample::of(options.sample.unwrap_or(0), options.turn).map(String::from));
    let mut missed = Vec::new();
    for bug in BUGS.iter().filter(|bug| options.bugs.is_empty() || options.bugs.iter().any(|name| name == bug.name)) {
        let began = Instant::now();
        let caught = hunt(bug, &options)?;
        println!("{:<40} {:>4} s  {}", bug.name, began.elapsed().as_secs(), caught.as_deref().unwrap_or("NOT CAUGHT"));
        missed.extend(caught.is_none().then_some(bug.name));
    }
    ensure!(missed.is_empty(), "{} seeds did not catch {missed:?}", options.seeds);
    Ok(())
}

#[test]
fn every_bug_can_still_be_planted() {
    for bug in BUGS {
        substitute(&root(), bug.edit).unwrap();
    }
}
