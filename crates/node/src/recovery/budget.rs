//! One budget for all the values that a node copies, so that its clients keep their latency.
//!
//! Copies fill the disk up to half its speed, and always get an eighth of what clients write. A capped disk shows
//! nothing of its speed until the cap is spent, so now and then copies run flat out for a moment, and are timed.

use crate::{TICK, replicas::Replicas};

use std::time::Duration;

const PART_OF_THE_DISK: f64 = 0.5;
const PART_OF_TRAFFIC: f64 = 0.125;
/// No client waits for a node that leads nothing, as long as the other replicas are well.
const FOLLOWER_HASTE: f64 = 3.0;
const TRIAL_TICKS: u32 = 5;
/// A trial delays clients, so the next comes only once copies have been held back for this many ticks.
const TICKS_BETWEEN_TRIALS: u32 = 1200;
/// Clients' writes queue behind a chunk, so it is no more than they write in this time.
const CHUNK_OF_TRAFFIC: Duration = Duration::from_millis(40);

/// What this node is doing for clients.
#[derive(Clone, Copy, Default)]
struct Duty {
    write_bytes_per_s: f64,
    leads: bool,
    /// Clients are held up elsewhere until the copies are done.
    hurry: bool,
}

#[derive(Default)]
pub struct Budget {
    duty: Duty,
    /// `None` while copies run flat out.
    bytes_per_s: Option<f64>,
    /// A chunk may begin while this is above zero.
    credit_bytes: f64,
    chunks_under_way: u32,
    /// The ticks in which a chunk was under way, and what was written in all, since the trial began.
    trial: (u32, f64),
    /// The last trial's bytes a second.
    speed: f64,
    ticks_to_trial: u32,
}

impl Budget {
    fn tick(&mut self, duty: Duty, least_bytes_per_s: f64) {
        let traffic = duty.write_bytes_per_s;
        self.duty = duty;
        if self.bytes_per_s.is_none() && self.chunks_under_way > 0 {
            self.trial = (self.trial.0 + 1, self.trial.1 + traffic * TICK.as_secs_f64());
        }
        if self.trial.0 == TRIAL_TICKS {
            let written_bytes = std::mem::take(&mut self.trial).1;
            // A trial may meet a source that hangs, so one alone can't undo what is known.
            self.speed = (written_bytes / (TICK * TRIAL_TICKS).as_secs_f64()).max(self.speed / 2.0);
            self.ticks_to_trial = TICKS_BETWEEN_TRIALS;
        }
        if self.bytes_per_s.is_some() && self.credit_bytes <= 0.0 {
            self.ticks_to_trial -= 1;
        }
        self.bytes_per_s = (traffic > 0.0 && !duty.hurry && self.ticks_to_trial > 0).then(|| {
            let share = (self.speed * PART_OF_THE_DISK - traffic).max(traffic * PART_OF_TRAFFIC).max(least_bytes_per_s);
            share * if duty.leads { 1.0 } else { FOLLOWER_HASTE }
        });
        let tick_bytes = self.bytes_per_s.unwrap_or(0.0) * TICK.as_secs_f64();
        self.credit_bytes = (self.credit_bytes + tick_bytes).min(tick_bytes);
    }

    pub fn begin(&mut self, bytes: u64) -> bool {
        match self.bytes_per_s {
            Some(_) if self.credit_bytes <= 0.0 => return false,
            Some(_) => self.credit_bytes -= bytes as f64,
            None => {}
        }
        self.chunks_under_way += 1;
        true
    }

    pub fn end(&mut self, bytes: u64) {
        self.chunks_under_way -= 1;
        if self.bytes_per_s.is_none() {
            self.trial.1 += bytes as f64;
        }
    }
}

impl Budget {
    pub fn on_tick(&mut self, replicas: &Replicas, hurry: bool, least_bytes_per_s: u64) {
        let mut duty = Duty { hurry, ..Duty::default() };
        for replica in replicas.iter().filter(|replica| replica.meter().per_second().write_bytes > 0.0) {
            duty.write_bytes_per_s += replica.meter().per_second().write_bytes;
            duty.leads |= replica.group().is_leader();
        }
        self.tick(duty, least_bytes_per_s as f64);
    }

    /// A chunk ends with the value that brings it to this size.
    pub fn chunk_bytes(&self, most_bytes: u64) -> u64 {
        let bytes = match (self.bytes_per_s, self.duty.write_bytes_per_s) {
            (Some(bytes_per_s), _) => bytes_per_s * TICK.as_secs_f64() / 2.0,
            (None, 0.0) => f64::INFINITY,
            (None, traffic) => (traffic * CHUNK_OF_TRAFFIC.as_secs_f64()).max(most_bytes as f64 / 16.0),
        };
        (bytes as u64).clamp(1, most_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MB/s that copies get over a minute, from a disk of 100 MB/s, after their first second.
    fn copied(traffic_mb: f64, leads: bool) -> f64 {
        const CHUNK_BYTES: u64 = 100_000;
        let (mut pace, mut chunks) = (Budget::default(), 0);
        let duty = Duty { write_bytes_per_s: traffic_mb * 1e6, leads, hurry: false };
        let mut under_way = pace.begin(CHUNK_BYTES);
        for tick in 0..610 {
            pace.tick(duty, 1e5);
            for _ in 0..100 - traffic_mb as u64 {
                if under_way {
                    pace.end(CHUNK_BYTES);
                    chunks += u64::from(tick >= 10);
                }
                under_way = pace.begin(CHUNK_BYTES);
            }
        }
        (chunks * CHUNK_BYTES) as f64 / 60e6
    }

    #[test]
    fn copies_take_what_clients_can_spare() {
        for (traffic_mb, leads, least, most) in
            [(0.0, false, 99.0, 100.0), (10.0, true, 25.0, 41.0), (70.0, true, 8.5, 9.0), (70.0, false, 25.0, 27.0)]
        {
            let got = copied(traffic_mb, leads);
            assert!((least..=most).contains(&got), "{got} MB/s beside {traffic_mb}");
        }
    }
}
