//! `cargo xtask check` runs formatting, lints and every test. It needs only Rust and a C compiler.

use std::{
    env,
    path::Path,
    process::{Command, ExitCode},
};

const STEPS: [&str; 3] = [
    "fmt --all --check",
    "clippy --workspace --all-targets --locked -- -D warnings",
    "test --workspace --locked --no-fail-fast",
];

fn main() -> ExitCode {
    if !env::args().skip(1).eq(["check"]) {
        eprintln!("usage: cargo xtask check");
        return ExitCode::from(2);
    }
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    for step in STEPS {
        eprintln!("==> cargo {step}");
        let status = Command::new(env!("CARGO")).args(step.split(' ')).current_dir(&root).status();
        if !status.expect("cargo started us, so it can be run").success() {
            eprintln!("FAILED: cargo {step}");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}
