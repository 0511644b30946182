//! Archives are read and written by blocking code on threads of their own, which [`wait`] for the cluster.

use anyhow::Result;
use oncekv_client::Error;
use oncekv_command::{output::warn, unless_interrupted};
use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};
use tokio::runtime::Handle;

/// An archive is given up after this many failures in a row, which outlast a node's restart.
const ATTEMPTS: u32 = 10;

pub fn wait<T>(future: impl IntoFuture<Output = T>) -> T {
    Handle::current().block_on(future.into_future())
}

/// Runs `work` on a thread that may block. If we are told to stop, it is abandoned.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    unless_interrupted(async { tokio::task::spawn_blocking(work).await? }).await
}

/// Has `jobs` threads work on what `next` gives them. After a failure, none takes any more.
pub fn in_parallel<T, R: Send>(
    jobs: usize,
    next: impl Fn() -> Option<T> + Sync,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let (runtime, failed) = (Handle::current(), AtomicBool::new(false));
    let job = || {
        let _entered = runtime.enter();
        let tasks = std::iter::from_fn(|| (!failed.load(Ordering::Relaxed)).then(&next).flatten());
        tasks.map(&work).collect::<Result<Vec<R>>>().inspect_err(|_| failed.store(true, Ordering::Relaxed))
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..jobs).map(|_| scope.spawn(job)).collect();
        let done = threads.into_iter().map(|thread| thread.join().expect("a job does not panic"));
        Ok(done.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    })
}

/// [`in_parallel`], for tasks that are known beforehand.
pub fn for_each<T: Sync, R: Send>(jobs: usize, tasks: &[T], work: impl Fn(&T) -> Result<R> + Sync) -> Result<Vec<R>> {
    let taken = std::sync::atomic::AtomicUsize::new(0);
    in_parallel(jobs.min(tasks.len()), || tasks.get(taken.fetch_add(1, Ordering::Relaxed)), work)
}

/// Whether it is a failure of the cluster that may not happen again.
pub fn may_pass(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        // A failure inside a value's stream comes wrapped.
        let inner = cause.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref()?.downcast_ref());
        matches!(cause.downcast_ref(), Some(oncekv_copy::Error::Passing(_)))
            || matches!(
                inner.or(cause.downcast_ref()),
                Some(
                    Error::Unavailable(_)
                        | Error::OutcomeUnknown(_)
                        | Error::ScanBroken(_)
                        | Error::Refused { status: 410, .. }
                )
            )
    })
}

/// Those between the attempts.
pub fn pauses() -> impl Iterator<Item = Duration> {
    (1..ATTEMPTS).map(|attempt| Duration::from_millis(500) * attempt)
}

/// Begins `work` again after a failure that may pass.
pub fn retrying<T>(work: impl FnMut() -> Result<T>) -> Result<T> {
    retrying_as("beginning an archive again", work)
}

/// The same, with these words in its warning.
pub fn retrying_as<T>(words: &str, mut work: impl FnMut() -> Result<T>) -> Result<T> {
    for pause in pauses() {
        match work() {
            Err(error) if may_pass(&error) => warn(format_args!("{words}: {error:#}")),
            ended => return ended,
        }
        thread::sleep(pause);
    }
    work()
}
