//! A Tokio runtime for one simulated process. Its tasks run only inside [`Runtime::run`], on the simulator's thread.
//!
//! Its clock is paused, and is set to the node's at each turn. So a timer fires up to a tick late, and not during a pause.

use futures_util::task::AtomicWaker;
use oncekv_node::Now;
use oncekv_runtime::Simulated;
use std::{
    cell::Cell,
    future::poll_fn,
    panic,
    sync::{
        Arc, Once,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, SystemTime},
};
use tokio::time::Instant;

thread_local! {
    /// The first panic on this thread since it was taken. Tokio would keep that of a task to itself.
    static PANIC: Cell<Option<String>> = const { Cell::new(None) };
}

fn note_panics() {
    let earlier = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        PANIC.set(PANIC.take().or_else(|| Some(info.payload_as_str().unwrap_or("a panic").into())));
        earlier(info);
    }));
}

#[derive(Default)]
struct Idle {
    is_reached: AtomicBool,
    waiter: AtomicWaker,
}

pub(super) struct Runtime {
    tokio: tokio::runtime::Runtime,
    machine: Simulated,
    idle: Arc<Idle>,
    /// When the node's clock read zero, by Tokio's.
    zero: Instant,
}

impl Runtime {
    pub fn new(seed: u64) -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(note_panics);
        let idle = Arc::new(Idle::default());
        let told = idle.clone();
        // With someone to wake, Tokio doesn't park, and so doesn't skip ahead to its next timer.
        let on_idle = move || {
            told.is_reached.store(true, Relaxed);
            told.waiter.wake();
        };
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let tokio = builder.enable_time().start_paused(true).on_thread_park(on_idle).build().expect("it needs no I/O");
        let zero = tokio.block_on(async { Instant::now() });
        Self { tokio, machine: Simulated::new(seed), idle, zero }
    }

    /// Sets the clocks, calls `first`, and then runs the tasks until all of them wait.
    ///
    /// A pause that stopped the node's clock shows in the time since boot. No lease holds through one that is hidden there too.
    pub fn run<T>(&mut self, now: Now, slept_for: Duration, first: impl FnOnce() -> T) -> T {
        self.machine.since_boot = now.moment.0 + slept_for;
        self.machine.time_of_day = SystemTime::UNIX_EPOCH + Duration::from_millis(now.unix_ms);
        let (idle, instant) = (&self.idle, self.zero + now.moment.0);
        let turn = async {
            tokio::time::advance(instant - Instant::now()).await;
            let result = first();
            idle.is_reached.store(false, Relaxed);
            poll_fn(|cx| {
                idle.waiter.register(cx.waker());
                if idle.is_reached.load(Relaxed) { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
            assert_eq!(Instant::now(), instant, "contract: a front end's clock has left its node's");
            result
        };
        PANIC.take();
        let result = self.machine.enter(|| self.tokio.block_on(turn));
        PANIC.take().inspect(|message| panic!("a front end's task: {message}"));
        result
    }
}
