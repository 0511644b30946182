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

/// This release is installed apart, since the next is built under the same name. `--workspace` keeps the libraries'
/// features as they are for the other tests, so that only our own crates are built again.
const UPGRADE: [&str; 2] = [
    "install --path crates/cli --root target/this --debug --locked --force --quiet",
    "test --workspace --locked --no-fail-fast --features next-format --test upgrade --test stories upgrades",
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
