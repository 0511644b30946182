//! Runs clients' connections on as few threads as will do, and keeps each on its thread. See `journal/front-end-cpu.md`.
//!
//! Threads that steal each other's tasks wake each other to look for some, and move every connection's memory from core to
//! core. So each thread here has a runtime of its own, and connections [move](roam) only when the number in use changes.

use std::{
    cell::Cell,
    future::poll_fn,
    io,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

const ROUND: Duration = Duration::from_millis(100);
/// More threads are used once any is busy for a larger share of a round.
const FULL: f64 = 0.85;
/// One fewer is used once they would all have stayed under this, for [`CALM_ROUNDS`] in a row.
const ROOMY: f64 = 0.75;
const CALM_ROUNDS: u32 = 5;

static CREW: OnceLock<Crew> = OnceLock::new();
static TASKS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static NUMBER: Cell<Option<usize>> = const { Cell::new(None) };
}

struct Crew {
    threads: Vec<Runtime>,
    in_use: AtomicUsize,
}

/// A process calls it once at most, and the threads last as long as that does.
pub fn start_crew(most_threads: usize) -> io::Result<()> {
    // A runtime of the other kind makes a system call whenever another thread wakes one of its tasks.
    let start = |number| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("clients").on_thread_start(move || NUMBER.set(Some(number)));
        builder.enable_all().build()
    };
    let crew = Crew { threads: (0..most_threads).map(start).collect::<io::Result<_>>()?, in_use: 1.into() };
    assert!(CREW.set(crew).is_ok(), "a process has one crew");
    CREW.wait().threads[0].spawn(CREW.wait().follow_the_load());
    Ok(())
}

/// Each thread's runtime. There are none unless a crew has been started.
pub fn crew() -> impl Iterator<Item = &'static Handle> {
    CREW.get().into_iter().flat_map(|crew| crew.threads.iter().map(Runtime::handle))
}

/// Which of the crew's threads this is.
pub fn crew_thread() -> Option<usize> {
    NUMBER.get()
}

impl Crew {
    async fn follow_the_load(&self) {
        let mut calm_rounds = 0;
        loop {
            let in_use = &self.threads[..self.in_use.load(Relaxed)];
            let busy = || in_use.iter().map(|thread| thread.metrics().worker_total_busy_duration(0));
            let (began, before) = (Instant::now(), Vec::from_iter(busy()));
            tokio::time::sleep(ROUND).await;
            let loads =
                Vec::from_iter(busy().zip(before).map(|(new, old)| (new - old).div_duration_f64(began.elapsed())));
            self.in_use.store(threads_for(&loads, &mut calm_rounds).min(self.threads.len()), Relaxed);
        }
    }
}

/// `loads` has the busy share of each thread that is in use.
fn threads_for(loads: &[f64], calm_rounds: &mut u32) -> usize {
    let (threads, highest) = (loads.len(), loads.iter().copied().fold(0.0, f64::max));
    let is_calm = highest * (threads as f64) < ROOMY * (threads - 1) as f64;
    *calm_rounds = if is_calm { *calm_rounds + 1 } else { 0 };
    match highest > FULL {
        true => threads + threads.div_ceil(3),
        false => threads - usize::from(*calm_rounds >= CALM_ROUNDS),
    }
}

/// Runs `future` on one of the crew's threads, and with no crew right here.
pub fn roam(future: impl Future<Output = ()> + Send + 'static) -> impl Future<Output = ()> + Send {
    let (mut future, serial) = (Box::pin(future), TASKS.fetch_add(1, Relaxed));
    async move {
        let Some(crew) = CREW.get() else { return future.await };
        let place = move || serial % crew.in_use.load(Relaxed);
        loop {
            let here = place();
            let stay = async move {
                let poll = |cx: &mut Context<'_>| match place() == here {
                    true => future.as_mut().poll(cx).map(|()| false),
                    false => Poll::Ready(true),
                };
                let moves_on = poll_fn(poll).await;
                moves_on.then_some(future)
            };
            // A panic has been reported where it happened.
            let Ok(Some(rest)) = AbortOnDropHandle::new(crew.threads[here].spawn(stay)).await else { return };
            future = rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_added_at_once_and_given_up_only_after_a_calm() {
        let rounds = |loads: &[f64]| {
            let mut calm_rounds = 0;
            [(); CALM_ROUNDS as usize].map(|()| threads_for(loads, &mut calm_rounds))
        };
        assert_eq!(rounds(&[0.9]), [2; 5]);
        assert_eq!(rounds(&[0.0]), [1; 5]);
        assert_eq!(rounds(&[0.5, 0.5]), [2; 5]);
        assert_eq!(rounds(&[0.3, 0.3]), [2, 2, 2, 2, 1]);
    }

    #[test]
    fn a_task_leaves_a_thread_that_is_full_and_returns_once_there_is_room() {
        let visit = async {
            while crew_thread() == Some(0) {
                std::thread::sleep(ROUND);
                tokio::time::sleep(Duration::from_nanos(1)).await;
            }
            while crew_thread() != Some(0) {
                tokio::time::sleep(ROUND).await;
            }
        };
        start_crew(2).unwrap();
        let _stays_on_the_first = roam(async {});
        crew().next().unwrap().block_on(roam(visit));
    }
}
