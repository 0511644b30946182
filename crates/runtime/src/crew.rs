//! Runs connections on as few threads as will do, and keeps each on its thread. See `journal/cpu.md`.
//!
//! Threads that steal each other's tasks wake each other to look for some, and move every connection's memory from core to
//! core. So each thread here has a runtime of its own. Tasks begin on the first, and [roam] only from one that is nearly full.

use std::{
    future::poll_fn,
    io,
    sync::{
        OnceLock,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

const ROUND: Duration = Duration::from_millis(50);
/// A thread that is busy for a larger share of its time sheds tasks.
const FULL: f64 = 0.9;
/// A thread takes in no tasks that would make it busier than this.
const ROOMY: f64 = 0.75;

static CREW: OnceLock<Crew> = OnceLock::new();

struct Crew {
    threads: Vec<Thread>,
    round: AtomicU32,
}

/// With the [`Order`] of this round. Any mix of two orders will do as well.
struct Thread {
    runtime: Handle,
    to: AtomicUsize,
    percent: AtomicU32,
}

/// This share of a thread's tasks go to another, as each next runs.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Order {
    to: usize,
    percent: u32,
}

/// The first thread's runtime. A process calls it once at most, and the other threads last as long as that does.
pub fn start_crew(threads: usize) -> io::Result<Runtime> {
    let start = || Builder::new_multi_thread().worker_threads(1).thread_name("sockets").enable_all().build();
    let first = start()?;
    let others = (1..threads).map(|_| start()).collect::<io::Result<Vec<_>>>()?.leak();
    let thread = |runtime: &Runtime| Thread { runtime: runtime.handle().clone(), to: 0.into(), percent: 0.into() };
    let crew = Crew { threads: [&first].into_iter().chain(&*others).map(thread).collect(), round: 0.into() };
    assert!(CREW.set(crew).is_ok(), "a process has one crew");
    first.spawn(CREW.wait().balance_forever());
    Ok(first)
}

impl Crew {
    async fn balance_forever(&self) {
        let busy = || Vec::from_iter(self.threads.iter().map(|it| it.runtime.metrics().worker_total_busy_duration(0)));
        loop {
            let (began, before) = (Instant::now(), busy());
            tokio::time::sleep(ROUND).await;
            let (passed, after) = (began.elapsed(), busy());
            let loads = after.into_iter().zip(before).map(|(new, old)| (new - old).div_duration_f64(passed).min(1.0));
            for (thread, order) in self.threads.iter().zip(orders(loads.collect())) {
                thread.to.store(order.to, Relaxed);
                thread.percent.store(order.percent, Relaxed);
            }
            self.round.fetch_add(1, Relaxed);
        }
    }

    /// Each task draws once a round.
    fn destination(&self, from: usize, last_round: &mut u32) -> Option<usize> {
        let (round, Thread { to, percent, .. }) = (self.round.load(Relaxed), &self.threads[from]);
        let leaves = std::mem::replace(last_round, round) != round && rand::random_ratio(percent.load(Relaxed), 100);
        leaves.then(|| to.load(Relaxed))
    }
}

/// A full thread shares with the first that has room. One whose tasks fit into an earlier thread gives them all to that.
fn orders(mut loads: Vec<f64>) -> Vec<Order> {
    let mut orders = vec![Order::default(); loads.len()];
    let full = Vec::from_iter((0..loads.len()).filter(|&thread| loads[thread] > FULL));
    for from in full {
        let Some(to) = loads.iter().position(|load| load + loads[from] <= 2.0 * ROOMY) else { break };
        let moved = (loads[from] - loads[to]) / 2.0;
        orders[from] = Order { to, percent: (100.0 * moved / loads[from]) as u32 };
        // Nobody knows how much more work a full thread has had waiting.
        loads[to] = FULL;
    }
    for from in 0..loads.len() {
        let stays = |&to: &usize| orders[to].percent == 0;
        if let Some(to) = (0..from).filter(stays).find(|&to| loads[to] + loads[from] <= ROOMY) {
            loads[to] += std::mem::take(&mut loads[from]);
            orders[from] = Order { to, percent: 100 };
        }
    }
    orders
}

/// Runs `future` on whichever of the crew's threads suits, and with no crew right here.
pub fn roam<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> + Send {
    let mut future = Box::pin(future);
    async move {
        let Some(crew) = CREW.get() else { return future.await };
        let home = crew.threads.iter().position(|it| it.runtime.id() == Handle::current().id()).unwrap_or(0);
        let (mut at, mut round) = (home, 0);
        loop {
            let stay = async move {
                let poll = |cx: &mut std::task::Context<'_>| match crew.destination(at, &mut round) {
                    Some(to) => Poll::Ready(Err(to)),
                    None => future.as_mut().poll(cx).map(Ok),
                };
                poll_fn(poll).await.map_err(|to| (future, to, round))
            };
            let left = match at == home {
                true => stay.await,
                false => AbortOnDropHandle::new(crew.threads[at].runtime.spawn(stay)).await.expect("no task panics"),
            };
            match left {
                Ok(output) => return output,
                Err(next) => (future, at, round) = next,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_threads_each_shed_to_another_and_idle_ones_are_emptied() {
        let moves = |loads: &[f64]| Vec::from_iter(orders(loads.into()).into_iter().map(|it| (it.percent, it.to)));
        assert_eq!(moves(&[1.0, 1.0, 0.0, 0.0]), [(50, 2), (50, 3), (0, 0), (0, 0)]);
        assert_eq!(moves(&[0.4, 1.0, 0.0]), [(0, 0), (30, 0), (0, 0)]);
        assert_eq!(moves(&[0.3, 0.3, 0.3]), [(0, 0), (100, 0), (0, 0)]);
        assert_eq!(moves(&[0.8, 1.0]), [(0, 0), (0, 0)]);
    }

    #[test]
    fn a_task_leaves_a_thread_that_is_full_and_returns_once_there_is_room() {
        let here = || std::thread::current().id();
        let visit = async move {
            let first = here();
            while here() == first {
                std::thread::sleep(ROUND);
                tokio::time::sleep(Duration::from_nanos(1)).await;
            }
            while here() != first {
                tokio::time::sleep(ROUND).await;
            }
        };
        let runtime = start_crew(2).unwrap();
        runtime.block_on(runtime.spawn(roam(visit))).unwrap();
    }
}
