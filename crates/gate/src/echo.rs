//! Keeps a connection's task on its thread when it wakes itself.
//!
//! hyper passes each chunk of a body through a channel whose two ends are in the same task. The runtime takes such a
//! wake-up for a yield: it queues the task, and wakes another thread to steal it. Polling again at once costs far less.

use futures_util::task::AtomicWaker;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::AcqRel},
    },
    task::{Context, Poll, Wake, Waker},
};

/// After this many polls in a row, other tasks get a turn.
const POLLS: usize = 8;

const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct Wakes {
    flags: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.flags.fetch_or(WOKEN, AcqRel) & POLLING == 0 {
            self.task.wake();
        }
    }
}

pub(crate) struct Echoes {
    wakes: Arc<Wakes>,
    waker: Waker,
}

impl Echoes {
    pub fn new() -> Self {
        let wakes = Arc::<Wakes>::default();
        Self { waker: wakes.clone().into(), wakes }
    }

    /// Calls `poll`, and again if it was woken meanwhile.
    pub fn absorb<T>(&self, cx: &mut Context<'_>, mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>) -> Poll<T> {
        self.wakes.task.register(cx.waker());
        for _ in 0..POLLS {
            self.wakes.flags.swap(POLLING, AcqRel);
            let polled = poll(&mut Context::from_waker(&self.waker));
            let was_woken = self.wakes.flags.swap(0, AcqRel) & WOKEN != 0;
            if polled.is_ready() || !was_woken {
                return polled;
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::Ordering::Relaxed;

    /// Polls something that wakes itself that often. Gives its last waker, and the task's.
    fn run(self_wakes: usize) -> (Waker, Arc<Wakes>) {
        let (task, mut wakers) = (Arc::<Wakes>::default(), Vec::new());
        let _pending = Echoes::new().absorb(&mut Context::from_waker(&task.clone().into()), |cx| {
            if wakers.len() < self_wakes {
                cx.waker().wake_by_ref();
            }
            wakers.push(cx.waker().clone());
            Poll::<()>::Pending
        });
        assert_eq!(wakers.len(), POLLS.min(self_wakes + 1));
        (wakers.remove(0), task)
    }

    #[test]
    fn only_a_later_wake_up_reaches_the_runtime() {
        let (waker, task) = run(3);
        assert_eq!(task.flags.load(Relaxed), 0);
        waker.wake();
        assert_eq!(task.flags.load(Relaxed), WOKEN);
    }

    #[test]
    fn a_task_that_is_never_done_yields() {
        assert_eq!(run(usize::MAX - 1).1.flags.load(Relaxed), WOKEN);
    }
}
