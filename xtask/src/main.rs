//! `cargo xtask check` runs formatting, lints and every test. It needs only Rust and a C compiler.
//! `cargo xtask upgrade` runs only its last part: an upgrade from this code to a made-up next release.

use std::{
    env,
    path::Path,
    process::{Command, ExitCode},
};

const CHECK: [&str; 3] = [
    "fmt --all --check",
    "clippy --workspace --all-targets --all-features --locked -- -D warnings",
    "test --workspace --locked --no-fail-fast",
];

/// Each release is installed into a folder of its own, since both are built under one name.
const UPGRADE: [&str; 4] = [
    "install --path crates/cli --root target/this --debug --locked --force --quiet",
    "install --path crates/cli --root target/next --debug --locked --force --quiet --features next-format",
    "run --package oncekv-faults --locked -- --binary target/next/bin/oncekv upgrade --from target/this/bin/oncekv",
    "test --package oncekv-sim --test stories --locked --features next-format upgrades",
];

fn main() -> ExitCode {
    let steps = match Vec::from_iter(env::args().skip(1)).join(" ").as_str() {
        "check" => [&CHECK[..], &UPGRADE].concat(),
        "upgrade" => UPGRADE.into(),
        _ => {
            eprintln!("usage: cargo xtask check | upgrade");
            return ExitCode::from(2);
        }
    };
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    for step in steps {
        eprintln!("==> cargo {step}");
        let status = Command::new(env!("CARGO")).args(step.split(' ')).current_dir(&root).status();
        if !status.expect("cargo started us, so it can be run").success() {
            eprintln!("FAILED: cargo {step}");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}
