//! Spares a connection from looking, each time that it runs, at what happens to it once at most.
//!
//! Each look at a token or a socket takes a lock, in memory that has left the core's caches since the last request.

use std::{
    future::poll_fn,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

struct Bell {
    has_rung: AtomicBool,
    task: Mutex<Waker>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.task.lock().expect("nothing panics under this lock").wake_by_ref();
    }
}

/// Polls `event` again only once that has woken its task.
pub(crate) async fn rare<F: Future + Unpin>(mut event: F) -> F::Output {
    let mut task = Waker::noop().clone();
    let bell = Arc::new(Bell { has_rung: true.into(), task: task.clone().into() });
    poll_fn(|cx| {
        if !task.will_wake(cx.waker()) {
            task.clone_from(cx.waker());
            bell.task.lock().expect("nothing panics under this lock").clone_from(&task);
        }
        if !bell.has_rung.load(SeqCst) {
            return Poll::Pending;
        }
        bell.has_rung.store(false, SeqCst);
        std::pin::Pin::new(&mut event).poll(&mut Context::from_waker(&bell.clone().into()))
    })
    .await
}
