//! What the commands of the `oncekv` binary share: reaching a cluster, moving many values, and talking to a terminal.

pub mod connect;
pub mod output;
pub mod stream;
pub mod transfer;

use anyhow::{Result, anyhow};
use procfs::process::Process;
use tokio::signal::unix::{SignalKind, signal};

/// Ends at Ctrl-C or SIGTERM. Neither kills the process from this call on.
pub fn told_to_stop() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Ends when the terminal hangs up, unless we were started to outlive that, as by `nohup`.
fn hung_up() -> Result<impl Future<Output = ()>> {
    let (kind, status) = (SignalKind::hangup(), Process::myself().and_then(|process| process.status()));
    let would_kill = status.is_ok_and(|status| status.sigign & (1 << (kind.as_raw_value() - 1)) == 0);
    let hang_ups = would_kill.then(|| signal(kind)).transpose()?;
    Ok(async move {
        match hang_ups {
            Some(mut hang_ups) => _ = hang_ups.recv().await,
            None => std::future::pending().await,
        }
    })
}

/// If we are told to stop, or hung up on, `work` is dropped, so that it can clean up.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        ended = work => ended,
        () = told_to_stop()? => Err(anyhow!("interrupted")),
        () = hung_up()? => Err(anyhow!("interrupted")),
    }
}

/// Whether a name, taken as a path, stays below the folder that it starts from and is the only name for its file.
pub fn is_plain_path(name: &str) -> bool {
    name.split('/').all(|part| !matches!(part, "" | "." | "..") && !part.contains('\0'))
}
