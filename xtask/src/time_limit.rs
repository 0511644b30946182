//! Runs a test program, and ends it once one of its tests has taken too long. So a hang fails by name.

use std::{
    collections::HashMap,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

/// `limit` counts from the line in which the program calls a test slow, after a minute.
pub fn run(mut program: Command, limit: Duration) -> Result<(), String> {
    let mut child = program.stdout(Stdio::piped()).spawn().map_err(|error| format!("starting {program:?}: {error}"))?;
    let ((sender, lines), out) = (mpsc::channel(), BufReader::new(child.stdout.take().expect("it is piped")));
    thread::spawn(move || out.split(b'\n').map_while(Result::ok).try_for_each(|line| sender.send(line)));
    let mut slow = HashMap::<String, Instant>::new();
    loop {
        match lines.recv_timeout(Duration::from_millis(200)) {
            Ok(line) => {
                let line = String::from_utf8_lossy(&line);
                println!("{line}");
                match line.strip_prefix("test ").and_then(|rest| rest.split_once(' ')) {
                    Some((name, news)) if news.starts_with("has been running") => {
                        slow.insert(name.into(), Instant::now());
                    }
                    Some((name, _)) => drop(slow.remove(name)),
                    None => {}
                }
            }
            // A process that a test has left behind may hold the pipe open.
            Err(RecvTimeoutError::Timeout) if matches!(child.try_wait(), Ok(None)) => {}
            Err(_) => break,
        }
        if let Some((name, _)) = slow.iter().find(|(_, since)| since.elapsed() > limit) {
            let _it_may_have_ended = (child.kill(), child.wait());
            return Err(format!("the test {name} hangs"));
        }
    }
    child.wait().is_ok_and(|status| status.success()).then_some(()).ok_or(format!("{program:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_script(script: &str) -> Result<(), String> {
        let mut shell = Command::new("sh");
        shell.args(["-c", script]);
        run(shell, Duration::from_secs(2))
    }

    #[test]
    fn only_a_slow_test_that_never_ends_is_named() {
        let slow = |name| format!("echo test {name} has been running for over 60 seconds");
        let script =
            format!("{}; echo test a::slow ... ok; sleep 3; {}; exec sleep 60", slow("a::slow"), slow("a::stuck"));
        assert_eq!(run_script(&script), Err("the test a::stuck hangs".into()));
    }

    #[test]
    fn a_program_s_failure_is_passed_on() {
        assert_eq!(["exit 0", "exit 101"].map(|script| run_script(script).is_ok()), [true, false]);
    }
}
