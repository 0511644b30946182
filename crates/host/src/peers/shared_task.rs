//! A task that another thread may run for a moment, in place of waking one of the runtime's to do so.

use futures_util::{FutureExt, future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::AcqRel},
    },
    task::{Context, Poll, Wake, Waker},
};
use tokio_util::task::AbortOnDropHandle;

const HELD: u8 = 1;
const WOKEN: u8 = 2;

/// Dropping it ends the task.
pub struct SharedTask {
    shared: Arc<Shared>,
    task: AbortOnDropHandle<()>,
    is_held: bool,
}

struct Shared {
    /// `None` once it has ended.
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    wakes: Arc<Wakes>,
    waker: Waker,
}

#[derive(Default)]
struct Wakes {
    flags: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        if self.flags.fetch_or(WOKEN, AcqRel) & HELD == 0 {
            self.task.wake();
        }
    }
}

impl Shared {
    fn poll(&self, future: &mut Option<BoxFuture<()>>) -> Poll<()> {
        self.wakes.flags.fetch_and(!WOKEN, AcqRel);
        future.take_if(|future| future.poll_unpin(&mut Context::from_waker(&self.waker)).is_ready());
        if future.is_none() { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl SharedTask {
    pub fn spawn(future: impl Future<Output = ()> + Send + 'static) -> Self {
        let wakes = Arc::<Wakes>::default();
        let shared = Arc::new(Shared { future: Some(future.boxed()).into(), waker: wakes.clone().into(), wakes });
        let own = shared.clone();
        let task = tokio::spawn(poll_fn(move |cx| {
            own.wakes.task.register(cx.waker());
            own.poll(&mut own.future.lock())
        }));
        Self { shared, task: AbortOnDropHandle::new(task), is_held: false }
    }

    /// Until it is released, waking the task is only noted. Returns whether it was free.
    pub fn hold(&mut self) -> bool {
        let was_free = !std::mem::replace(&mut self.is_held, true);
        if was_free {
            self.shared.wakes.flags.fetch_or(HELD, AcqRel);
        }
        was_free
    }

    /// If it is to `run_here`, this thread polls the task once, unless another is doing so. The runtime does the rest.
    pub fn release(&mut self, run_here: bool) {
        let future = run_here.then(|| self.shared.future.try_lock()).flatten();
        let has_ended = future.is_some_and(|mut future| self.shared.poll(&mut future).is_ready());
        self.is_held = false;
        if self.shared.wakes.flags.fetch_and(!HELD, AcqRel) & WOKEN != 0 || has_ended {
            self.shared.wakes.task.wake();
        }
    }

    pub async fn finish(self) {
        let _has_panicked = self.task.await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::mpsc::unbounded_channel;

    #[tokio::test]
    async fn what_wakes_a_held_task_is_done_by_whoever_releases_it_or_else_by_the_runtime() {
        let ((ask, mut asked), (answer, mut answers)) = (unbounded_channel(), unbounded_channel());
        let mut task = SharedTask::spawn(async move {
            while let Some(word) = asked.recv().await {
                answer.send(word).unwrap();
            }
        });
        for run_here in [true, false, false, true] {
            task.hold();
            ask.send(run_here).unwrap();
            task.release(run_here);
            assert_eq!((answers.len(), answers.recv().await), (run_here.into(), Some(run_here)));
        }
        task.hold();
        drop(ask);
        task.release(true);
        task.finish().await;
    }
}
