//! Threads for blocking work. They sleep without spinning.
//!
//! One starts with the pool, and the others when first needed. So a system that is short of threads slows the work
//! down, and never stops it.

use crate::threads;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

type Task = Box<dyn FnOnce() + Send>;

pub struct Pool {
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    name: &'static str,
    max_threads: usize,
    state: Mutex<State>,
    thread_left: Condvar,
}

#[derive(Default)]
struct State {
    tasks: VecDeque<Task>,
    threads: usize,
    /// What wakes each idle thread. The last to fall asleep is woken first, as its memory is still in the core's caches.
    sleepers: Vec<Arc<Condvar>>,
    closed: bool,
}

impl Pool {
    pub fn new(name: &'static str, max_threads: usize) -> io::Result<Self> {
        let shared = Arc::new(Shared { name, max_threads, ..Shared::default() });
        shared.add_thread(&mut shared.state.lock())?;
        Ok(Self { shared })
    }

    pub fn is_closed(&self) -> bool {
        self.shared.state.lock().closed
    }

    pub fn spawn(&self, task: impl FnOnce() + Send + 'static) {
        self.spawn_all(vec![task]);
    }

    /// The caller wakes one thread, which wakes the next if there is more to do.
    pub fn spawn_all(&self, tasks: Vec<impl FnOnce() + Send + 'static>) {
        if tasks.is_empty() {
            return;
        }
        let mut state = self.shared.state.lock();
        if !state.closed {
            state.tasks.extend(tasks.into_iter().map(|task| Box::new(task) as Task));
            self.shared.recruit(state);
        }
    }

    /// Works on the items side by side, and waits for their results. The caller takes part, so a single item wakes
    /// nobody, and a pool that is busy only makes this slower.
    pub fn map<T, R>(&self, items: Vec<T>, work: impl Fn(&T) -> R + Send + Sync + 'static) -> Vec<R>
    where
        T: Send + Sync + 'static,
        R: Send + 'static,
    {
        let count = items.len();
        let results = Arc::new((Mutex::new(Vec::with_capacity(count)), Condvar::new()));
        let (shared, next) = (results.clone(), AtomicUsize::new(0));
        let take_part = Arc::new(move || {
            loop {
                let index = next.fetch_add(1, Ordering::Relaxed);
                let Some(result) = items.get(index).map(&work) else { return };
                let mut finished = shared.0.lock();
                finished.push((index, result));
                if finished.len() == count {
                    shared.1.notify_one();
                }
            }
        });
        for _ in 1..count.min(self.shared.max_threads) {
            let take_part = take_part.clone();
            self.spawn(move || take_part());
        }
        take_part();
        let mut finished = results.0.lock();
        results.1.wait_while(&mut finished, |finished| finished.len() < count);
        finished.sort_unstable_by_key(|(index, _)| *index);
        finished.drain(..).map(|(_, result)| result).collect()
    }

    /// Drops the tasks that have not begun, and waits for the others.
    pub fn close(&self) {
        self.dismiss();
        self.shared.thread_left.wait_while(&mut self.shared.state.lock(), |state| state.threads > 0);
    }

    fn dismiss(&self) {
        let mut state = self.shared.state.lock();
        state.closed = true;
        state.tasks.clear();
        state.sleepers.drain(..).for_each(|sleeper| _ = sleeper.notify_one());
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.dismiss();
    }
}

impl Shared {
    fn add_thread(self: &Arc<Self>, state: &mut State) -> io::Result<()> {
        let shared = self.clone();
        threads::spawn(self.name, move || shared.work()).map(|_| state.threads += 1)
    }

    /// Finds a thread for the tasks that wait, if any do.
    fn recruit(self: &Arc<Self>, mut state: MutexGuard<State>) {
        if state.tasks.is_empty() {
            return;
        }
        if let Some(sleeper) = state.sleepers.pop() {
            drop(state);
            sleeper.notify_one();
        } else if state.threads < self.max_threads {
            // Failing that, the task waits for a thread that is already there.
            let _ = self.add_thread(&mut state);
        }
    }

    fn work(self: &Arc<Self>) {
        let (mut state, work_came) = (self.state.lock(), Arc::new(Condvar::new()));
        while !state.closed {
            let Some(task) = state.tasks.pop_front() else {
                state.sleepers.push(work_came.clone());
                work_came.wait(&mut state);
                continue;
            };
            self.recruit(state);
            task();
            state = self.state.lock();
        }
        state.threads -= 1;
        self.thread_left.notify_all();
    }
}
