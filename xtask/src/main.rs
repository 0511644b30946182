//! `cargo xtask check` runs formatting, lints and every test. It needs only Rust, a C compiler and `make`.
//! `cargo xtask quick` runs the part of that which takes seconds. Use it while you work.
//! `cargo xtask upgrade` runs only the last part: an upgrade from this code to a made-up next release.
//! `cargo xtask releases` upgrades from real releases to this code. It needs `git` with the whole history, and `tar`.

mod time_limit;

use std::{
    env, fs,
    path::Path,
    process::{Command, ExitCode},
    time::Duration,
};

/// For one test, with room for a machine of two cores.
const TEST_TIME: Duration = Duration::from_secs(20 * 60);

const CHECK: [&str; 4] = [
    "fmt --all --check",
    "clippy --workspace --all-targets --all-features --locked -- -D warnings",
    // As a program gets it, without the features that our other crates turn on.
    "check --package oncekv-client --locked",
    "test --workspace --locked --no-fail-fast",
];

/// Each crate's own tests, the pinned bytes, and some twenty seeds. No test here starts a cluster of processes.
const QUICK: [&str; 4] = [
    CHECK[0],
    CHECK[1],
    "test --workspace --locked --no-fail-fast --lib --test golden --test compatibility --test protocol --test store --test keys",
    "test --workspace --locked --test seeds replay",
];

/// This release is installed apart, since the next is built under the same name. `--workspace` keeps the libraries'
/// features as they are for the other tests, so that only our own crates are built again.
const UPGRADE: [&str; 2] = [
    "install --path crates/cli --root target/this --debug --locked --force --quiet",
    "test --workspace --locked --no-fail-fast --features next-format --test upgrade --test stories upgrades",
];

/// Each with its commit.
const RELEASES: [(&str, &str); 5] = [
    ("0.1.0", "91fa9d1754f6c6062712dd389a196775b9870d5a"),
    ("0.2.0", "8ca5414ebbd98f25b225c08e638a6550fd9bbf83"),
    ("0.3.0", "071e396900f6e1bb1f73b6f989ab2b679282359b"),
    ("0.4.0", "b31b0fe378b4b1a3528f454b8a1315750d22da65"),
    ("0.5.0", "c074682939bb514a72d0aa7f4e61004c143f9172"),
];

fn main() -> ExitCode {
    let (arguments, callers_folder) = (Vec::from_iter(env::args().skip(1)), env::current_dir().expect("it is there"));
    env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).expect("the workspace is there");
    let outcome = match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["check"] => CHECK.into_iter().chain(UPGRADE).try_for_each(cargo),
        ["quick"] => QUICK.into_iter().try_for_each(cargo),
        ["upgrade"] => UPGRADE.into_iter().try_for_each(cargo),
        ["releases"] => releases(),
        // How Cargo starts each test program for us.
        ["run-tests", program, ref rest @ ..] => {
            let mut program = Command::new(program);
            program.args(rest).current_dir(callers_folder);
            time_limit::run(program, TEST_TIME)
        }
        _ => {
            eprintln!("usage: cargo xtask check | quick | upgrade | releases");
            return ExitCode::from(2);
        }
    };
    if let Err(failure) = outcome {
        eprintln!("FAILED: {failure}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

fn releases() -> Result<(), String> {
    for (name, commit) in RELEASES {
        install_release(name, commit)?;
    }
    cargo("test --workspace --locked --no-fail-fast --test releases -- --ignored")
}

/// Builds it only once, and with the libraries that this code has built already.
fn install_release(name: &str, commit: &str) -> Result<(), String> {
    let root = format!("target/releases/{name}");
    if Path::new(&root).join("bin/oncekv").exists() {
        return Ok(());
    }
    fs::create_dir_all(&root).map_err(|error| format!("making {root}: {error}"))?;
    run(Command::new("git"), &format!("archive --prefix source/ --output {root}/source.tar {commit}"))?;
    run(Command::new("tar"), &format!("--extract --file {root}/source.tar --directory {root}"))?;
    cargo(&format!(
        "install --path {root}/source/crates/cli --root {root} --target-dir target --debug --locked --quiet"
    ))?;
    fs::remove_dir_all(format!("{root}/source")).map_err(|error| format!("tidying {root}: {error}"))
}

fn cargo(arguments: &str) -> Result<(), String> {
    let (mut cargo, own) = (Command::new(env!("CARGO")), env::current_exe().expect("this program has a path"));
    cargo.args(["--config", &format!("target.'cfg(all())'.runner = [{own:?}, 'run-tests']")]);
    run(cargo, arguments)
}

fn run(mut command: Command, arguments: &str) -> Result<(), String> {
    let program = command.get_program().display().to_string();
    eprintln!("==> {program} {arguments}");
    // `cargo run` sets these for us, and `ring` is built again whenever they change, as between this and a plain `cargo test`.
    for (name, _) in env::vars_os() {
        if name.to_str().is_some_and(|it| it.starts_with("CARGO_PKG_") || it.starts_with("CARGO_MANIFEST_")) {
            command.env_remove(name);
        }
    }
    match command.args(arguments.split(' ')).status() {
        Ok(status) if status.success() => Ok(()),
        Ok(_) => Err(format!("{program} {arguments}")),
        Err(error) => Err(format!("starting {program}: {error}")),
    }
}
