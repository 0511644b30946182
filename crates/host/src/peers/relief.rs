//! Moves the links to threads of their own, while large values keep the connections' threads full.
//!
//! More threads cost small requests CPU, as they wake each other (`journal/cpu.md`). So there are few until bytes need more.

use futures_util::FutureExt;
use rustix::time::{ClockId, clock_gettime};
use std::{
    cell::Cell,
    convert::Infallible,
    future::poll_fn,
    panic::resume_unwind,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The links move once a thread has run for this share of the time, and they carry this much, both ways together. They
/// return at half of those bytes. Time spent waiting for a core doesn't count, since more threads would wait too.
const FULL_SHARE: f64 = 0.9;
const HEAVY_BYTES_PER_S: f64 = 400e6;

/// As many again as the connections have. They start when they are first needed.
static THREADS: OnceLock<Runtime> = OnceLock::new();

#[derive(Default)]
pub struct Relief {
    carried_bytes: AtomicU64,
    is_on: AtomicBool,
}

fn is_needed(was_on: bool, busy_share: f64, bytes_per_s: f64) -> bool {
    if was_on {
        bytes_per_s >= HEAVY_BYTES_PER_S / 2.0
    } else {
        bytes_per_s >= HEAVY_BYTES_PER_S && busy_share >= FULL_SHARE
    }
}

/// Of this thread, since it last asked. The threads take work from each other, so any stands for all.
fn busy_share() -> f64 {
    thread_local!(static LAST: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) });
    let (now, ran) = (Instant::now(), clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default());
    LAST.replace(Some((now, ran))).map_or(0.0, |(then, ran_then)| (ran - ran_then).div_duration_f64(now - then))
}

fn start_threads(count: usize) -> bool {
    let start = || Builder::new_multi_thread().worker_threads(count).thread_name("links").enable_all().build().ok();
    // It panics if the system has no thread to give.
    THREADS.get().is_some()
        || std::panic::catch_unwind(start).ok().flatten().is_some_and(|threads| {
            THREADS.set(threads).unwrap_or_else(Runtime::shutdown_background);
            true
        })
}

impl Relief {
    pub fn note_carried(&self, bytes: u64) {
        self.carried_bytes.fetch_add(bytes, Relaxed);
    }

    /// Run it on the connections' threads.
    pub async fn watch(&self) -> Infallible {
        let threads = Handle::current().metrics().num_workers();
        loop {
            let began = Instant::now();
            sleep(LOOK_EVERY).await;
            let bytes_per_s = self.carried_bytes.swap(0, Relaxed) as f64 / began.elapsed().as_secs_f64();
            let is_on = is_needed(self.is_on.load(Relaxed), busy_share(), bytes_per_s) && start_threads(threads);
            self.is_on.store(is_on, Relaxed);
        }
    }

    /// Runs a link's work on whichever threads are right at the time. Dropping this drops the work.
    pub async fn run<F: Future<Output: Send> + Send + 'static>(self: Arc<Self>, work: F) -> F::Output {
        let mut work = Box::pin(work);
        loop {
            if let Some(output) = self.run_while(false, &mut work).await {
                return output;
            }
            let (relief, threads) = (self.clone(), THREADS.get().expect("they start before it is on"));
            let moved = threads.spawn(async move { relief.run_while(true, &mut work).await.ok_or(work) });
            match AbortOnDropHandle::new(moved).await.unwrap_or_else(|error| resume_unwind(error.into_panic())) {
                Ok(output) => return output,
                Err(unfinished) => work = unfinished,
            }
        }
    }

    /// Work moves only when something wakes it, so an idle link costs nothing.
    async fn run_while<F: Future + Unpin>(&self, is_on: bool, work: &mut F) -> Option<F::Output> {
        poll_fn(|cx| if self.is_on.load(Relaxed) == is_on { work.poll_unpin(cx).map(Some) } else { Poll::Ready(None) })
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::{mpsc, oneshot};

    #[test]
    fn links_move_only_for_many_bytes_on_full_threads_and_stay_while_the_bytes_do() {
        assert!(is_needed(false, 0.9, 500e6) && !is_needed(false, 0.5, 2e9) && !is_needed(false, 1.0, 300e6));
        assert!(is_needed(true, 0.1, 300e6) && !is_needed(true, 1.0, 100e6));
    }

    #[tokio::test]
    async fn work_moves_there_and_back_and_ends_with_its_task() {
        assert!(start_threads(1));
        let (relief, (ask, mut questions)) =
            (Arc::<Relief>::default(), mpsc::unbounded_channel::<oneshot::Sender<_>>());
        let task = tokio::spawn(relief.clone().run(async move {
            while let Some(answer) = questions.recv().await {
                answer.send(std::thread::current().name() == Some("links")).unwrap();
                tokio::task::yield_now().await;
            }
        }));
        for is_on in [false, true, true, false, true] {
            relief.is_on.store(is_on, Relaxed);
            // It may be in the middle of a turn, which then answers the first.
            let [_first, has_moved] = [(); 2].map(|()| {
                let (answer, answered) = oneshot::channel();
                ask.send(answer).unwrap();
                answered
            });
            assert_eq!(has_moved.await, Ok(is_on));
        }
        task.abort();
        ask.closed().await;
    }
}
