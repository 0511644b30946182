//! Bounds the values that scans are reading from this node's disk.
//!
//! Unbounded, a disk's queue outgrows the time that a page has, and then every page is read only to be thrown away.
//! A scan that has begun goes first, since a new one can still be refused cleanly.

use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_types::Moment;
use std::{collections::VecDeque, time::Duration};

/// Enough to keep a fast disk busy, and a second's work for a very slow one.
const READING_BYTES: u64 = 8 << 20;
const WAIT_AT_MOST: Duration = Duration::from_secs(2);

struct Waiting {
    bytes: u64,
    since: Moment,
    turn: Sender<()>,
}

#[derive(Default)]
pub struct Turns {
    reading_bytes: u64,
    later_pages: VecDeque<Waiting>,
    first_pages: VecDeque<Waiting>,
}

impl Turns {
    /// The receiver is cancelled if the wait grows too long. Otherwise the caller must [`Turns::end`] its turn.
    pub fn begin(&mut self, bytes: u64, is_first_page: bool, now: Moment) -> Receiver<()> {
        let (turn, receiver) = oneshot::channel();
        let queue = if is_first_page { &mut self.first_pages } else { &mut self.later_pages };
        queue.push_back(Waiting { bytes, since: now, turn });
        self.serve();
        receiver
    }

    pub fn end(&mut self, bytes: u64) {
        self.reading_bytes -= bytes;
        self.serve();
    }

    pub fn on_tick(&mut self, now: Moment) {
        for queue in [&mut self.later_pages, &mut self.first_pages] {
            queue.retain(|waiting| now - waiting.since < WAIT_AT_MOST);
        }
    }

    fn serve(&mut self) {
        while self.reading_bytes < READING_BYTES
            && let Some(next) = self.later_pages.pop_front().or_else(|| self.first_pages.pop_front())
        {
            self.reading_bytes += next.turn.send(()).map_or(0, |()| next.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_that_has_begun_goes_first_and_a_new_one_is_refused_in_time() {
        let (mut turns, now) = (Turns::default(), Moment::default());
        let [mut reading, mut new, mut begun] = [true, true, false].map(|first| turns.begin(READING_BYTES, first, now));
        assert_eq!([reading.try_recv(), begun.try_recv()], [Ok(Some(())), Ok(None)]);
        turns.end(READING_BYTES);
        assert_eq!([begun.try_recv(), new.try_recv()], [Ok(Some(())), Ok(None)]);
        turns.on_tick(now + WAIT_AT_MOST);
        assert!(new.try_recv().is_err());
    }
}
