//! The project's chores. They need Rust, a C compiler, `make`, `cargo-nextest`, `tar`, and `git` with the whole history.

mod bugs;
mod dist;
mod guided;
mod releases;
mod steps;

use std::{env, fs, os::unix::fs::MetadataExt, path::Path, process::ExitCode};
use steps::{Outcome, cargo, side_by_side};

const USAGE: &str = "usage: cargo xtask TASK

  check [ARGUMENTS]  Formatting, lints and every test. Any arguments go to `cargo nextest run`
  quick              The part of that which starts no cluster of processes, to use while you work
  build              All of `check` that compiles: lints, doc tests, the test programs and the last release
  release NAME       Builds an earlier release, such as 0.7.0, as target/releases/NAME/bin/oncekv
  guided             Builds target/guided/oncekv by a profile of the usual workloads. It needs `llvm-profdata`
  dist               Packs that build into dist/, as an archive and a wheel. It also needs Python with `venv`
  bugs               Writes the index of journal/bugs";

/// They have a folder of their own, since Cargo locks it, and the tests are built meanwhile.
const LINTS: [&str; 3] = [
    "fmt --all --check",
    "clippy --quiet --target-dir target/lints --workspace --all-targets --all-features --locked -- -D warnings",
    // As a program gets it, without the features that our other crates turn on.
    "check --quiet --target-dir target/lints --package oncekv-client --locked",
];

/// Nextest runs no doc tests.
const TEST_PROGRAMS: [&str; 2] =
    ["test --quiet --workspace --locked --no-run", "test --quiet --workspace --locked --doc"];

/// A plain `cargo test` ignores the tests that need the last release, or root.
const ALL_TESTS: &str = "nextest run --workspace --locked --run-ignored all";

/// Each crate's own tests, the pinned bytes, and some twenty seeds.
const QUICK_TESTS: [&str; 2] = [
    "nextest run --workspace --locked --lib --test golden --test compatibility --test protocol --test store --test keys",
    "nextest run --workspace --locked --test seeds replay",
];

fn main() -> ExitCode {
    let arguments = Vec::from_iter(env::args().skip(1));
    env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).expect("the workspace is there");
    let outcome = match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["check", ref more @ ..] => build().and_then(|()| test_all(more)),
        ["quick"] => in_turn(&LINTS).and_then(|()| in_turn(&QUICK_TESTS)),
        ["build"] => build(),
        ["release", name] => releases::install(name),
        ["guided"] => guided::build(),
        ["dist"] => dist::build(),
        ["bugs"] => bugs::write_index(),
        _ => {
            eprintln!("{USAGE}");
            return ExitCode::from(2);
        }
    };
    if let Err(failure) = outcome {
        eprintln!("FAILED: {failure}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

fn build() -> Outcome {
    side_by_side(&[&|| in_turn(&LINTS), &|| in_turn(&TEST_PROGRAMS), &|| releases::install(releases::LAST)])
}

fn test_all(more: &[&str]) -> Outcome {
    let is_root = fs::metadata("/proc/self").is_ok_and(|it| it.uid() == 0);
    let left_out = ["--filterset", "not test(as_root_)"].into_iter().filter(|_| !is_root);
    cargo(ALL_TESTS.split(' ').chain(left_out).chain(more.iter().copied()))
}

fn in_turn(lines: &[&str]) -> Outcome {
    lines.iter().try_for_each(|line| cargo(line.split(' ')))
}
