//! Tells a lane that is stuck from one that is slow or held back, and keeps a slow one from queueing in the network.
//!
//! A lane's receiver reports, on the same connection, how much it has read. The sender gives the lane up when what it has
//! written is neither read nor held back on purpose. That sees through proxies, and needs no help from TCP.
//! See `journal/peer-links.md`.

use super::{frame, lending::Loans};
use crate::seal;
use anyhow::{Result, ensure};
use futures_util::{
    future::{Either, select},
    poll,
};
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::format;
use oncekv_wire::Lane;
use parking_lot::Mutex;
use std::{collections::VecDeque, convert::Infallible, pin::pin, task::Poll, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::Notify,
    time::{Instant, sleep, timeout},
};

const REPORT_EVERY: Duration = Duration::from_millis(100);
/// This lane has no window, and is never idle.
const CONTROL_REPORT_EVERY: Duration = Duration::from_secs(1);
/// A fast lane also reports after this much, so that its sender soon has its pages back.
const EARLY_REPORT_BYTES: u64 = 4 << 20;
const MAX_REPORT_BYTES: usize = 256;
/// A lane is stuck after so many looks with no progress. Looks are counted, so that a pause of this process is only one.
const STUCK_AFTER_LOOKS: u32 = 7;
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How much longer than a round trip bytes may be under way. Pings wait in the same queues, and have 1.6 s.
const MOST_QUEUED: Duration = Duration::from_millis(300);
const LEAST_WINDOW_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, Default, Encode, Decode, CborLen)]
struct Report {
    #[n(0)]
    read_bytes: u64,
    #[n(1)]
    frames: u64,
    /// Since the last report, the receiver has left the lane unread for reasons of its own.
    #[n(2)]
    was_held: bool,
    /// It comes between two regular ones, and only repays loans.
    #[cbor(n(3), default, skip_if = "format::is_default")]
    is_early: bool,
}

/// The receiver's end.
#[derive(Default)]
pub struct Tally {
    /// With whether the lane is held at this moment.
    next: Mutex<(Report, bool)>,
    changed: Notify,
    is_awaited: Notify,
    has_read_much: Notify,
}

impl Tally {
    pub fn note_bytes(&self, bytes: usize) {
        let read_bytes = &mut self.next.lock().0.read_bytes;
        if *read_bytes % EARLY_REPORT_BYTES + bytes as u64 >= EARLY_REPORT_BYTES {
            self.has_read_much.notify_one();
        }
        *read_bytes += bytes as u64;
        self.changed.notify_one();
    }

    pub fn note_frame(&self) {
        self.next.lock().0.frames += 1;
    }

    pub fn report_at_once(&self) {
        self.is_awaited.notify_one();
    }

    /// For any wait but that for more bytes.
    pub async fn holding<T>(&self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        if let Poll::Ready(done) = poll!(&mut wait) {
            return done;
        }
        let set_held = |is_held| {
            let (report, held) = &mut *self.next.lock();
            (report.was_held, *held) = (true, is_held);
            self.changed.notify_one();
        };
        set_held(true);
        let done = wait.await;
        set_held(false);
        done
    }

    /// It must run in the task that reads the lane, so that it never counts a frame's last byte without the frame.
    pub async fn keep_reporting(&self, lane: Lane, mut stream: impl AsyncWrite + Unpin) -> Infallible {
        let pause = if lane == Lane::Control { CONTROL_REPORT_EVERY } else { REPORT_EVERY };
        loop {
            self.changed.notified().await;
            let mut due = pin!(timeout(pause, self.is_awaited.notified()));
            while let Either::Right(_) = select(&mut due, pin!(self.has_read_much.notified())).await {
                let read_bytes = self.next.lock().0.read_bytes;
                send(&mut stream, Report { read_bytes, is_early: true, ..Report::default() }).await;
            }
            let report = {
                let (report, is_held) = &mut *self.next.lock();
                is_held.then(|| self.changed.notify_one());
                Report { was_held: std::mem::replace(&mut report.was_held, *is_held), ..*report }
            };
            send(&mut stream, report).await;
        }
    }
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), report: Report) {
    if stream.write_all(&seal::seal(&report)).await.and(stream.flush().await).is_err() {
        // The reader will find out too, after the messages that have come.
        std::future::pending().await
    }
}

/// The sender's end.
pub struct Gauge {
    flight: Mutex<Flight>,
    wrote: Notify,
    reported: Notify,
}

/// What has been written, and not yet read.
struct Flight {
    /// The oldest first.
    unread: VecDeque<Written>,
    written_bytes: u64,
    frames: u64,
    read_bytes: u64,
    /// Reports that showed progress, or a reason for having none.
    good_reports: u64,
    /// `None` on the control lane.
    window: Option<Window>,
    /// Each with how much must have been read for it to be repaid.
    loans: VecDeque<(u64, Loans)>,
}

/// The totals just after one write.
struct Written {
    bytes: u64,
    frames: u64,
    at: Instant,
}

/// How much may be under way. It has no limit until the link has shown itself slow.
struct Window {
    bytes: u64,
    most_delay: Duration,
    /// When the link's pace began to be measured, and how much had been read then.
    since: (Instant, u64),
    was_late: bool,
}

impl Window {
    /// `delay` is how long the oldest unread byte has been under way.
    fn on_report(&mut self, report: Report, delay: Duration, now: Instant) {
        let is_late = delay > self.most_delay && !report.was_held;
        let (since, bytes_then) = self.since;
        // Reports may arrive in a bunch.
        let periods = self.most_delay.div_duration_f64((now - since).max(REPORT_EVERY));
        let timely_bytes = (report.read_bytes.saturating_sub(bytes_then) as f64 * periods) as u64;
        // One late report may follow a lost packet, or a pause of either process.
        if std::mem::replace(&mut self.was_late, is_late) && is_late {
            self.bytes = timely_bytes.max(LEAST_WINDOW_BYTES);
        } else {
            // A window that is all read between two reports triples.
            (self.bytes, self.since) = (self.bytes.max(timely_bytes), (now, report.read_bytes));
        }
    }
}

impl Flight {
    fn on_report(&mut self, report: Report, now: Instant) -> Result<()> {
        while let Some((_, loans)) = self.loans.pop_front_if(|(end_bytes, _)| *end_bytes <= report.read_bytes) {
            loans.repay();
        }
        if report.is_early {
            return Ok(());
        }
        let mut due_frames = 0;
        while let Some(read) = self.unread.pop_front_if(|written| written.bytes <= report.read_bytes) {
            due_frames = read.frames;
        }
        ensure!(report.was_held || report.frames >= due_frames, "it waits for more of a message than was sent");
        self.good_reports += u64::from(report.was_held || report.read_bytes > self.read_bytes);
        self.read_bytes = report.read_bytes;
        let delay = self.unread.front().map_or(Duration::ZERO, |oldest| now - oldest.at);
        self.window.iter_mut().for_each(|window| window.on_report(report, delay, now));
        Ok(())
    }

    fn room_bytes(&self) -> u64 {
        let unread_bytes = self.written_bytes.saturating_sub(self.read_bytes);
        self.window.as_ref().map_or(u64::MAX, |window| window.bytes.saturating_sub(unread_bytes))
    }
}

impl Gauge {
    /// `round_trip` need only be rough.
    pub fn new(lane: Lane, round_trip: Duration) -> Self {
        let window = Window {
            bytes: u64::MAX,
            most_delay: round_trip + MOST_QUEUED,
            since: (Instant::now(), 0),
            was_late: false,
        };
        let window = (lane != Lane::Control).then_some(window);
        let flight = Flight {
            unread: VecDeque::new(),
            written_bytes: 0,
            frames: 0,
            read_bytes: 0,
            good_reports: 0,
            window,
            loans: VecDeque::new(),
        };
        Self { flight: flight.into(), wrote: Notify::new(), reported: Notify::new() }
    }

    fn with<T>(&self, step: impl FnOnce(&mut Flight) -> T) -> T {
        step(&mut self.flight.lock())
    }

    /// How much may be written now.
    pub fn room_bytes(&self) -> usize {
        self.with(|flight| flight.room_bytes()).try_into().unwrap_or(usize::MAX)
    }

    pub async fn next_report(&self) {
        self.reported.notified().await;
    }

    /// `frames` may be counted later than their last bytes were written, but never sooner.
    pub fn note_written(&self, bytes: usize, frames: u64) {
        self.with(|flight| {
            flight.written_bytes += bytes as u64;
            flight.frames += frames;
            flight.unread.push_back(Written { bytes: flight.written_bytes, frames: flight.frames, at: Instant::now() });
        });
        self.wrote.notify_one();
    }

    /// For the very bytes that will be written next.
    pub fn note_loans(&self, loans: Loans) {
        self.with(|flight| flight.loans.push_back((flight.written_bytes + loans.bytes() as u64, loans)));
    }

    pub fn lent_bytes(&self) -> usize {
        self.with(|flight| flight.loans.iter().map(|(_, loans)| loans.bytes()).sum())
    }

    pub fn has_unread(&self) -> bool {
        self.with(|flight| !flight.unread.is_empty())
    }

    /// Ends when the connection does, or when the lane is stuck.
    pub async fn watch(&self, mut reports: impl AsyncRead + Unpin) -> Result<Infallible> {
        let take_reports = async {
            loop {
                let report = format::decode(&frame::read_sealed(&mut reports, MAX_REPORT_BYTES).await?)?;
                self.with(|flight| flight.on_report(report, Instant::now()))?;
                self.reported.notify_one();
            }
        };
        let look = async {
            loop {
                self.wrote.notified().await;
                let mut idle_looks = 0;
                while self.has_unread() {
                    ensure!(idle_looks < STUCK_AFTER_LOOKS, "what is sent to it does not arrive");
                    let before = self.with(|flight| flight.good_reports);
                    sleep(LOOK_EVERY).await;
                    idle_looks = if self.with(|flight| flight.good_reports) == before { idle_looks + 1 } else { 0 };
                }
            }
        };
        tokio::select! {
            biased;
            ended = take_reports => ended,
            stuck = look => stuck,
        }
    }
}

#[cfg(test)]
mod tests;
