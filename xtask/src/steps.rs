//! Runs commands, and says how long each took.

use std::{env, process::Command, thread, time::Instant};

/// The error says what failed.
pub type Outcome = Result<(), String>;

/// Lets all end, even if one fails.
pub fn side_by_side(steps: &[&(dyn Fn() -> Outcome + Sync)]) -> Outcome {
    thread::scope(|scope| {
        let running = Vec::from_iter(steps.iter().map(|step| scope.spawn(step)));
        running.into_iter().try_for_each(|step| step.join().expect("no step panics"))
    })
}

pub fn cargo<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Outcome {
    run(env!("CARGO"), arguments)
}

pub fn run<'a>(program: &str, arguments: impl IntoIterator<Item = &'a str>) -> Outcome {
    let (mut command, arguments) = (Command::new(program), Vec::from_iter(arguments));
    let line = format!("{} {}", program.rsplit('/').next().unwrap_or(program), arguments.join(" "));
    // `cargo run` sets these for us, and `ring` is built again whenever they change, as between this and a plain `cargo test`.
    for (name, _) in env::vars_os() {
        if name.to_str().is_some_and(|it| it.starts_with("CARGO_PKG_") || it.starts_with("CARGO_MANIFEST_")) {
            command.env_remove(name);
        }
    }
    eprintln!("==> {line}");
    let began = Instant::now();
    let status = command.args(arguments).status().map_err(|error| format!("starting {program}: {error}"))?;
    eprintln!("<== {} s: {line}", began.elapsed().as_secs());
    if status.success() { Ok(()) } else { Err(line) }
}
