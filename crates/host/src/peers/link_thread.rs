//! One thread for all links and the courier, for as long as that is enough. Otherwise the runtime's workers take them over.
//!
//! Among the workers, a link's task finds cold caches on another core each time, and wakes a second worker to look for more.

use crate::threads;
use futures_util::task::{ArcWake, AtomicWaker, waker_ref};
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};
use tokio_util::task::AbortOnDropHandle;

const MOST_PERCENT: u32 = 85;
const PERIOD: Duration = Duration::from_millis(20);

pub struct LinkThread {
    runtime: Handle,
    /// When this period began, and how long the links have run in it.
    busy: Mutex<(Instant, Duration)>,
    is_too_busy: Arc<AtomicBool>,
    _stop: oneshot::Sender<()>,
}

/// Wakes one of a future's two tasks.
struct Bell {
    here: AtomicWaker,
    among_workers: AtomicWaker,
    is_too_busy: Arc<AtomicBool>,
}

impl ArcWake for Bell {
    fn wake_by_ref(bell: &Arc<Self>) {
        if bell.is_too_busy.load(Relaxed) { bell.among_workers.wake() } else { bell.here.wake() }
    }
}

impl LinkThread {
    pub fn start() -> io::Result<Arc<Self>> {
        let ((_stop, stopped), (tell, built)) = (oneshot::channel(), std::sync::mpsc::channel());
        threads::spawn("links", move || match Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => {
                tell.send(Ok(runtime.handle().clone())).ok();
                runtime.block_on(stopped).ok();
            }
            Err(error) => _ = tell.send(Err(error)),
        })?;
        let (runtime, busy) = (built.recv().expect("it tells")?, Mutex::new((Instant::now(), Duration::ZERO)));
        Ok(Arc::new(Self { runtime, busy, is_too_busy: Arc::default(), _stop }))
    }

    /// The future's sockets and timers belong to this thread, wherever it is polled.
    pub async fn run<T: Send + 'static>(self: Arc<Self>, future: impl Future<Output = T> + Send + 'static) -> T {
        let (here, among_workers) = Default::default();
        let bell = Arc::new(Bell { here, among_workers, is_too_busy: self.is_too_busy.clone() });
        let future = Arc::new(Mutex::new(Some(Box::pin(future))));
        let (shared, thread, rung) = (Arc::downgrade(&future), self.clone(), bell.clone());
        let poll = move || {
            let Some(future) = shared.upgrade() else { return Poll::Pending };
            let (mut future, _runtime, began) = (future.lock(), thread.runtime.enter(), Instant::now());
            let Some(running) = &mut *future else { return Poll::Pending };
            let polled = running.as_mut().poll(&mut Context::from_waker(&waker_ref(&rung)));
            future.take_if(|_| polled.is_ready());
            thread.note_poll(began);
            polled
        };
        let (poll_here, rung) = (poll.clone(), bell.clone());
        let here = AbortOnDropHandle::new(self.runtime.spawn(poll_fn(move |context| {
            rung.here.register(context.waker());
            poll_here()
        })));
        let among_workers = poll_fn(|context| {
            bell.among_workers.register(context.waker());
            poll()
        });
        tokio::select! {
            biased;
            output = here => output.expect("a link's task has panicked"),
            output = among_workers => output,
        }
    }

    fn note_poll(&self, began: Instant) {
        let (now, (since, busy)) = (Instant::now(), &mut *self.busy.lock());
        *busy += now - began;
        if now - *since >= PERIOD {
            self.is_too_busy.store(100 * *busy > MOST_PERCENT * (now - *since), Relaxed);
            (*since, *busy) = (now, Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::thread;
    use tokio::{task::yield_now, time::sleep};

    #[tokio::test]
    async fn a_future_leaves_the_thread_while_it_is_busy_and_then_returns() {
        let is_there = || thread::current().name() == Some("links");
        let moves = async move {
            for _ in 0..2 {
                while !is_there() {
                    sleep(PERIOD).await;
                }
                while is_there() {
                    thread::sleep(5 * PERIOD);
                    yield_now().await;
                }
            }
        };
        tokio::time::timeout(Duration::from_secs(60), LinkThread::start().unwrap().run(moves)).await.unwrap();
    }
}
