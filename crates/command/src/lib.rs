//! What the commands of the `oncekv` binary share: reaching a cluster, moving many values, and talking to a terminal.

pub mod connect;
pub mod output;
pub mod stream;
pub mod transfer;

use anyhow::{Result, anyhow};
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

/// If we are told to stop, `work` is dropped, so that it can clean up.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        ended = work => ended,
        () = told_to_stop()? => Err(anyhow!("interrupted")),
    }
}

/// Whether a name, taken as a path, stays below the folder that it starts from and is the only name for its file.
pub fn is_plain_path(name: &str) -> bool {
    name.split('/').all(|part| !matches!(part, "" | "." | "..") && !part.contains('\0'))
}
