//! The jobs and operations of one mount, and the deadlines that end it.
//!
//! Invariant: each job is answered once, by its thread or by the mount's end. After that end no operation begins.

use oncekv_storage::disk::{DiskError, Done};
use parking_lot::{Condvar, Mutex};
use std::{
    collections::BTreeMap,
    io, mem,
    time::{Duration, Instant},
};

pub const TICK: Duration = Duration::from_millis(100);
/// Ticks are counted, and not the clock, so that a pause of the whole process is not taken for a hung drive.
pub const HUNG_TICKS: u64 = 50;
/// A get that finds this much waiting is better served by a peer.
const BUSY_TICKS: u64 = 10;
/// A dying drive may never hang, and yet take this long for each read. A sound one does now and then, but not so often in a row.
const SLOW_TICKS: u64 = 5;
const MOST_SLOW_READS: u32 = 10;
/// Three times what a piece takes with its seek. So other work keeps a quarter of the arm.
const GIVE_WAY_FOR: Duration = Duration::from_millis(36);

pub type Reply = Box<dyn FnOnce(Done) + Send>;

#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    gets_ended: Condvar,
}

#[derive(Default)]
struct State {
    /// Why the mount has ended.
    end: Option<String>,
    ticks: u64,
    last_number: u64,
    replies: BTreeMap<u64, Reply>,
    /// The tick at which each began.
    gets: BTreeMap<u64, u64>,
    operations: BTreeMap<u64, u64>,
    slow_reads: u32,
    busy: Duration,
    busy_since: Option<Instant>,
}

impl State {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn oldest_age(&self, began: &BTreeMap<u64, u64>) -> u64 {
        began.values().next().map_or(0, |tick| self.ticks - tick)
    }
}

impl Queue {
    /// Returns the job's number, unless it has been answered already.
    pub fn admit(&self, is_get: bool, reply: Reply) -> Option<u64> {
        let mut state = self.state.lock();
        let is_busy = is_get && state.oldest_age(&state.gets) > BUSY_TICKS;
        if let Some(cause) = state.end.clone().or(is_busy.then(|| "a second of reads waits for it".into())) {
            drop(state);
            reply(Done::Failed(DiskError::Away(cause)));
            return None;
        }
        let (number, ticks) = (state.next_number(), state.ticks);
        state.replies.insert(number, reply);
        state.gets.extend(is_get.then_some((number, ticks)));
        Some(number)
    }

    pub fn finish(&self, job: u64, done: Done) {
        let mut state = self.state.lock();
        if state.gets.remove(&job).is_some() && state.gets.is_empty() {
            self.gets_ended.notify_all();
        }
        let reply = state.replies.remove(&job);
        drop(state);
        reply.into_iter().zip([done]).for_each(|(reply, done)| reply(done));
    }

    /// Makes a call that waits for the device, and that a sound one ends well within the deadline.
    pub fn operate<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mut state = self.state.lock();
        if let Some(cause) = &state.end {
            return Err(io::Error::other(cause.clone()));
        }
        let (number, ticks) = (state.next_number(), state.ticks);
        state.operations.insert(number, ticks);
        state.busy_since.get_or_insert_with(Instant::now);
        drop(state);
        let result = call();
        let mut state = self.state.lock();
        state.operations.remove(&number);
        let now = Instant::now();
        let since = state.busy_since.take().unwrap_or(now);
        state.busy += now - since;
        state.busy_since = (!state.operations.is_empty()).then_some(now);
        result
    }

    /// The same, for a call that the page cache never answers.
    pub fn read<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let began = self.state.lock().ticks;
        let result = self.operate(call);
        let mut state = self.state.lock();
        state.slow_reads = if state.ticks - began > SLOW_TICKS { state.slow_reads + 1 } else { 0 };
        if state.slow_reads >= MOST_SLOW_READS {
            drop(state);
            self.end(format!("{MOST_SLOW_READS} reads in a row have each taken over {:?}", TICK * SLOW_TICKS as u32));
        }
        result
    }

    /// Lets the gets that wait go first, for a while.
    pub fn give_way(&self) {
        self.gets_ended.wait_while_for(&mut self.state.lock(), |state| !state.gets.is_empty(), GIVE_WAY_FOR);
    }

    pub fn tick(&self) {
        let mut state = self.state.lock();
        state.ticks += 1;
        if state.oldest_age(&state.operations) > HUNG_TICKS {
            drop(state);
            self.end(format!("an operation has taken over {} s", (TICK * HUNG_TICKS as u32).as_secs()));
        }
    }

    /// Fails all jobs, now and later. The first cause stays.
    pub fn end(&self, cause: String) -> DiskError {
        let mut state = self.state.lock();
        let error = DiskError::Away(state.end.get_or_insert(cause).clone());
        let replies = mem::take(&mut state.replies);
        drop(state);
        replies.into_values().for_each(|reply| reply(Done::Failed(error.clone())));
        error
    }

    pub fn has_no_job(&self) -> bool {
        self.state.lock().replies.is_empty()
    }

    pub fn cause_of_end(&self) -> Option<String> {
        self.state.lock().end.clone()
    }

    pub fn busy(&self) -> Duration {
        self.state.lock().busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::channel;

    #[test]
    fn a_mount_ends_if_all_its_reads_are_slow_but_not_if_some_are() {
        let queue = Queue::default();
        let read = |ticks| queue.read(|| Ok((0..ticks).map(|_| queue.tick()).count())).unwrap();
        (0..100).for_each(|number| _ = read(if number % 8 == 0 { 0 } else { 20 }));
        read(0);
        assert_eq!(queue.cause_of_end(), None);
        (0..MOST_SLOW_READS).for_each(|_| _ = read(20));
        assert_eq!(queue.cause_of_end().unwrap(), "10 reads in a row have each taken over 500ms");
    }

    #[test]
    fn a_hung_operation_turns_gets_away_after_a_second_and_fails_every_job_after_five() {
        let (queue, (sender, answers)) = (Queue::default(), channel());
        let admit = |is_get| {
            let sender = sender.clone();
            queue.admit(is_get, Box::new(move |done| sender.send(done.into_result().is_ok()).unwrap()))
        };
        let tick = |count| (0..count).for_each(|_| queue.tick());
        let first = admit(true).unwrap();
        let hang = || {
            tick(BUSY_TICKS + 1);
            assert!(admit(true).is_none() && admit(false).is_some());
            tick(HUNG_TICKS - BUSY_TICKS - 1);
            assert_eq!(Vec::from_iter(answers.try_iter()), [false]);
            tick(1);
            assert_eq!(Vec::from_iter(answers.try_iter()), [false, false]);
            Ok(())
        };
        queue.operate(hang).unwrap();
        queue.finish(first, Done::Ok);
        assert!(answers.try_recv().is_err() && admit(false).is_none());
        assert!(queue.operate(|| -> io::Result<()> { panic!("it began after the end") }).is_err());
    }
}
