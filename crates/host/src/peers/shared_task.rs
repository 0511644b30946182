//! A future that its task runs, and that another thread may move on in passing. For a little work, that costs less than a wake-up.

use futures_util::{
    future::BoxFuture,
    task::{ArcWake, AtomicWaker, waker_ref},
};
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll},
};

pub struct SharedTask<T> {
    state: Mutex<State<T>>,
    bell: Arc<Bell>,
}

enum State<T> {
    Idle,
    Running(BoxFuture<'static, T>),
    Ended(T),
}

#[derive(Default)]
struct Bell {
    task: AtomicWaker,
    /// The other thread is about to poll the future.
    is_muted: AtomicBool,
}

impl ArcWake for Bell {
    fn wake_by_ref(bell: &Arc<Self>) {
        if !bell.is_muted.load(SeqCst) {
            bell.task.wake();
        }
    }
}

impl<T> Default for SharedTask<T> {
    fn default() -> Self {
        Self { state: Mutex::new(State::Idle), bell: Arc::default() }
    }
}

impl<T> SharedTask<T> {
    /// Dropping this drops the future.
    pub async fn run(&self, future: BoxFuture<'static, T>) -> T {
        struct Running<'a, T>(&'a SharedTask<T>);
        impl<T> Drop for Running<'_, T> {
            fn drop(&mut self) {
                *self.0.state.lock() = State::Idle;
            }
        }
        let _running = Running(self);
        *self.state.lock() = State::Running(future);
        poll_fn(|context| {
            self.bell.task.register(context.waker());
            let mut state = self.state.lock();
            self.poll(&mut state);
            match std::mem::replace(&mut *state, State::Idle) {
                State::Ended(output) => return Poll::Ready(output),
                running => *state = running,
            }
            Poll::Pending
        })
        .await
    }

    /// Lets `prepare` give the future work, and then does that work, as far as it needs no wait. Only one thread may call this.
    pub fn help(&self, prepare: impl FnOnce()) {
        let Some(mut state) = self.state.try_lock() else { return prepare() };
        self.bell.is_muted.store(true, SeqCst);
        prepare();
        self.bell.is_muted.store(false, SeqCst);
        self.poll(&mut state);
        if matches!(*state, State::Ended(_)) {
            self.bell.task.wake();
        }
    }

    fn poll(&self, state: &mut State<T>) {
        if let State::Running(future) = state
            && let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker_ref(&self.bell)))
        {
            *state = State::Ended(output);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::poll;
    use std::pin::pin;
    use tokio::sync::mpsc::unbounded_channel;

    #[tokio::test]
    async fn a_helper_does_the_work_at_once_and_wakes_the_task_only_for_the_end() {
        let (task, (input, mut inputs), (output, mut outputs)) =
            (SharedTask::default(), unbounded_channel(), unbounded_channel());
        let mut run = pin!(task.run(Box::pin(async move {
            while let Some(number) = inputs.recv().await {
                output.send(number).unwrap();
            }
        })));
        assert!(poll!(&mut run).is_pending());
        task.help(|| input.send(7).unwrap());
        assert_eq!(outputs.try_recv(), Ok(7));
        task.bell.task.register(&task.bell.task.take().expect("it was woken for nothing"));
        task.help(|| drop(input));
        assert!(task.bell.task.take().is_none() && poll!(run).is_ready());
    }
}
