//! Divides a node's memory. Bodies, connections and the index each have a limit, and seldom reach it together. The
//! bases of deltas get what those leave of the goal, by the kernel's count, so the allocator's own waste counts too.
//!
//! A base that is let go costs a read of the disk, and nothing else. See `journal/memory.md`.
//!
//! The pool of values gives back the huge pages that it has not used for a while.
//!
//! Over the goal, all free pages of the pool and the allocator go back, and far over it none are kept. If that and the bases are not enough, memory is *short*: bodies
//! and work for peers get less, and idle scans are closed. Both states outlast their cause, since large values come in bursts, and what is
//! handed out between two would be there when the next one comes.

mod free_pages;
mod huge_pages;

use crate::{Config, inbox::Inbox, threads};
use free_pages::FreePages;
pub use huge_pages::pool;
use oncekv_node::{Event, TICK};
use oncekv_types::pool::Pool;
use procfs::process::Process;
use std::{
    io,
    ops::RangeInclusive,
    thread::sleep,
    time::{Duration, Instant},
};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

/// The rest of 512 MiB is for what comes faster than bases go.
const GOAL_BYTES: u64 = 440 << 20;
/// Above this, each page goes back as it is freed. That takes a quarter of a busy node's processor time.
const SHORT_ABOVE_BYTES: u64 = 460 << 20;
/// Once the count has been that far over, both states last for as long as all but the bases take more than this. The load is then still there, and its bursts take 130 MiB.
const STAYS_OVER_ABOVE_BYTES: u64 = 348 << 20;
/// What the bases fill up to. The swings of a steady load then stay under the goal, and cost it no page faults.
const FILLED_BYTES: u64 = 420 << 20;
const BASES_BYTES: RangeInclusive<u64> = 32 << 20..=128 << 20;
/// Above half of the goal. A burst of large values can take 100 MiB within a tick.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Each look makes up this share of the difference, since freed memory takes a second to show.
const STEPS: i64 = 20;
/// Giving memory back ends the excess, but not the load that made it.
const SHORT_FOR: Duration = Duration::from_secs(15);

/// A huge page of the pool goes back once it has been idle for one to two of these.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// The goal is for the default sizes. An operator who has set one has divided the memory by hand.
fn is_ours_to_divide(config: &Config, bases_bytes: u64) -> bool {
    let sizes = [config.compression.cache, config.storage.cache, config.limits.memory];
    sizes.iter().all(Option::is_none) && BASES_BYTES.contains(&bases_bytes)
}

/// Divides the memory, if that is ours to do, until the guard is dropped. It has a thread of its own, since a task would
/// wait behind the very crowd that takes the memory.
pub fn divide(config: &Config, bases_bytes: u64, inbox: Inbox, is_short: watch::Sender<bool>) -> io::Result<DropGuard> {
    let stop = CancellationToken::new();
    let guard = stop.clone().drop_guard();
    let (pool, is_ours) = (pool(), is_ours_to_divide(config, bases_bytes));
    threads::spawn("memory", move || {
        if is_ours {
            watch_over(bases_bytes, pool, &inbox, &is_short, &stop);
        }
        while !stop.is_cancelled() {
            pool.give_back_idle();
            sleep(IDLE_AFTER);
        }
    })?;
    Ok(guard)
}

fn watch_over(bases_bytes: u64, pool: &Pool, inbox: &Inbox, shortage: &watch::Sender<bool>, stop: &CancellationToken) {
    let (mut division, mut free_pages) = (Division::new(bases_bytes, Instant::now()), FreePages::default());
    let mut swept_at = Instant::now();
    while !stop.is_cancelled() {
        if swept_at.elapsed() >= IDLE_AFTER {
            pool.give_back_idle();
            swept_at = Instant::now();
        }
        // It fails while the node is out of file handles.
        let Ok(pages) = Process::myself().and_then(|process| process.statm()) else {
            sleep(TICK);
            continue;
        };
        let (resident_bytes, now, before_bytes) =
            (pages.resident * procfs::page_size(), Instant::now(), division.bases_bytes);
        division.look(resident_bytes, now);
        let is_short = division.is_short(now);
        shortage.send_if_modified(|was_short| std::mem::replace(was_short, is_short) != is_short);
        if is_short {
            inbox.post(Event::MemoryIsShort);
        }
        if division.bases_bytes != before_bytes {
            inbox.post(Event::RoomForBases { bytes: division.bases_bytes });
        }
        free_pages.keep(!division.is_over(now));
        if resident_bytes > GOAL_BYTES {
            free_pages.give_back();
            pool.give_back_all();
        }
        sleep(if resident_bytes > GOAL_BYTES / 2 { LOOK_EVERY } else { TICK });
    }
}

struct Division {
    bases_bytes: u64,
    over_until: Instant,
    short_until: Instant,
}

impl Division {
    fn new(bases_bytes: u64, now: Instant) -> Self {
        Self { bases_bytes, over_until: now, short_until: now }
    }

    fn look(&mut self, resident_bytes: u64, now: Instant) {
        let (least_bytes, most_bytes) = BASES_BYTES.into_inner();
        let stays_over = self.is_over(now) && resident_bytes > STAYS_OVER_ABOVE_BYTES + self.bases_bytes;
        let is_over = stays_over || resident_bytes > SHORT_ABOVE_BYTES;
        if is_over {
            self.over_until = now + SHORT_FOR;
        }
        if is_over || (self.bases_bytes == least_bytes && resident_bytes > GOAL_BYTES) {
            self.short_until = now + SHORT_FOR;
        }
        let most_bytes = if self.is_short(now) { self.bases_bytes } else { most_bytes };
        let spare_bytes = FILLED_BYTES as i64 - resident_bytes as i64;
        self.bases_bytes = self.bases_bytes.saturating_add_signed(spare_bytes / STEPS).clamp(least_bytes, most_bytes);
    }

    fn is_over(&self, now: Instant) -> bool {
        now < self.over_until
    }

    fn is_short(&self, now: Instant) -> bool {
        now < self.short_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks for a minute, with this many MiB beside the bases at each look. Returns the peak of the last half, in MiB.
    fn run(division: &mut Division, now: &mut Instant, rest_mib: impl Fn(u32) -> u64) -> u64 {
        let look = |number| {
            let resident_bytes = (rest_mib(number) << 20) + division.bases_bytes;
            *now += LOOK_EVERY;
            division.look(resident_bytes, *now);
            resident_bytes >> 20
        };
        Vec::from_iter((0..3000).map(look))[1500..].iter().copied().max().unwrap()
    }

    fn look_for(division: &mut Division, now: &mut Instant, time: Duration, rest_mib: u64) {
        for _ in 0..time.as_millis() / LOOK_EVERY.as_millis() {
            *now += LOOK_EVERY;
            division.look((rest_mib << 20) + division.bases_bytes, *now);
        }
    }

    #[test]
    fn bases_settle_at_what_the_rest_leaves() {
        let mut now = Instant::now();
        let mut division = Division::new(56 << 20, now);
        for (rest_mib, share_mib) in [(100, 128), (340, 80), (600, 32), (320, 100), (100, 128)] {
            // They have two seconds, from when a shortage no longer holds them down.
            if division.is_short(now) {
                look_for(&mut division, &mut now, SHORT_FOR - LOOK_EVERY, rest_mib);
                assert_eq!((division.is_short(now), division.bases_bytes), (true, 32 << 20));
            }
            for time in [Duration::from_secs(2), Duration::from_secs(60)] {
                look_for(&mut division, &mut now, time, rest_mib);
                let share_bytes = division.bases_bytes;
                assert!(share_bytes.abs_diff(share_mib << 20) < 1 << 20, "{share_bytes} beside {rest_mib} MiB");
            }
            assert_eq!(division.is_short(now), rest_mib == 600);
        }
    }

    #[test]
    fn no_free_pages_are_kept_until_fifteen_seconds_after_the_load_has_gone() {
        let start = Instant::now();
        let mut division = Division::new(90 << 20, start);
        division.look(SHORT_ABOVE_BYTES, start);
        assert!(!division.is_over(start));
        division.look(SHORT_ABOVE_BYTES + 1, start);
        division.look(STAYS_OVER_ABOVE_BYTES + division.bases_bytes + 1, start + Duration::from_secs(10));
        for (after_ms, is_over) in [(10_000, true), (24_999, true), (25_000, false)] {
            let now = start + Duration::from_millis(after_ms);
            division.look(GOAL_BYTES / 2, now);
            assert_eq!((division.is_over(now), division.is_short(now)), (is_over, is_over));
        }
    }

    #[test]
    fn bases_leave_room_for_the_next_burst() {
        let mut now = Instant::now();
        let mut division = Division::new(56 << 20, now);
        let peak_mib = run(&mut division, &mut now, |look| if look % 50 < 10 { 430 } else { 290 });
        assert!(peak_mib <= 470 && division.is_short(now), "{peak_mib} MiB");
    }

    #[test]
    fn a_steady_load_that_fills_the_memory_is_not_short_and_keeps_its_free_pages() {
        let mut now = Instant::now();
        let mut division = Division::new(90 << 20, now);
        let peak_mib = run(&mut division, &mut now, |look| 320 + u64::from(look % 20));
        assert!(division.bases_bytes > 80 << 20 && !division.is_short(now));
        assert!(peak_mib << 20 < GOAL_BYTES && !division.is_over(now));
    }
}
