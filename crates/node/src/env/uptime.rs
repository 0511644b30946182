//! For how long the cluster's present [`Run`] has lasted. Ranges [skip](oncekv_types::Skips) the stamps before its start.
//!
//! Peers pass it on as a length of time, so no wrong time of day adds to it.

use oncekv_types::{ClusterTime, Moment};
use oncekv_wire::{Run, Vitals};
use std::{cmp::Ordering, time::Duration};

/// Pongs take time, so nodes that start together each find their own run the longer. They take the greater id.
const TOGETHER: Duration = Duration::from_secs(1);

pub struct Uptime {
    run: Run,
    /// Its length at some moment.
    lasted: (Moment, Duration),
}

impl Uptime {
    pub(super) fn new(id: u16) -> Self {
        Self { run: Run { id, vouched_at: ClusterTime(0) }, lasted: Default::default() }
    }

    pub fn run(&self) -> Run {
        self.run
    }

    pub(super) fn length(&self, now: Moment) -> Duration {
        self.lasted.1 + (now - self.lasted.0)
    }

    pub fn hear(&mut self, now: Moment, vitals: &Vitals) {
        let Some((run, length_ms)) = vitals.run.zip(vitals.cluster_uptime_ms) else { return };
        let (own, theirs) = (self.length(now), Duration::from_millis(length_ms));
        match run.vouched_at.cmp(&self.run.vouched_at) {
            Ordering::Less => {}
            Ordering::Equal if own.abs_diff(theirs) < TOGETHER => {
                self.set(now, Run { id: run.id.max(self.run.id), ..run }, own.max(theirs))
            }
            Ordering::Equal if own > theirs => {}
            Ordering::Equal | Ordering::Greater => self.set(now, run, theirs),
        }
    }

    /// This node's disk may be a copy after all, so a new run has begun with its process.
    pub(super) fn on_vouch(&mut self, now: Moment, started_at: ClusterTime, id: u16) {
        // Of the nodes that are vouched for together, the one that started last counts.
        if self.run.vouched_at < started_at {
            self.set(now, Run { id, vouched_at: started_at }, now.0);
        }
    }

    fn set(&mut self, now: Moment, run: Run, length: Duration) {
        (self.run, self.lasted) = (run, (now, length));
    }
}
