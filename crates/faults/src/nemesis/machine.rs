//! The faults of a node's machine: its power, its device and its clock.

use crate::{cluster::name, eventually, trial::Trial};
use anyhow::{Context, Result};
use rand::{RngExt, seq::IndexedRandom};
use std::time::Duration;

const DAY_SECONDS: i64 = 86_400;

impl Trial {
    /// Half the time on all nodes, and up to four times over: while they recover, or just after.
    pub(super) fn power_cuts(&mut self) -> Result<()> {
        let count = self.cluster.all().len();
        let nodes = if self.rng.random() { self.cluster.all().collect() } else { self.some_nodes(count) };
        self.await_writes();
        if self.rng.random_bool(0.2) {
            // The new processes may find, and trust, writes that the old ones never synced.
            self.crash(&nodes, false)?;
            self.cluster.start_all()?;
            self.moment(400)?;
        }
        for _ in 0..self.rng.random_range(0..4) {
            self.cut_power(&nodes)?;
            self.cluster.start_all()?;
            if self.rng.random_bool(0.7) {
                self.await_writes();
            }
            self.moment(500)?;
        }
        self.cut_power(&nodes)?;
        self.revive(&nodes)
    }

    /// An idle device has nothing to lose. A partition may keep it so.
    fn await_writes(&self) {
        let stored_bytes = || self.client.record.tally().stored_bytes;
        let goal_bytes = stored_bytes() + 2_000_000;
        let _ = eventually(Duration::from_secs(4), || (stored_bytes() >= goal_bytes).then_some(()).context("idle"));
    }

    pub(crate) fn cut_power(&mut self, nodes: &[usize]) -> Result<()> {
        // Whatever is acknowledged during a slow flush must not depend on it.
        nodes.iter().try_for_each(|&node| self.cluster.set_stalled(node, true))?;
        self.moment(150)?;
        let told = self.cluster.cut_power(nodes, &mut self.rng)?;
        self.say(format_args!("  power cut: {told}"));
        Ok(())
    }

    pub(super) fn stall_disk(&mut self, node: usize) -> Result<()> {
        self.say(format_args!("  stall the disk of {}", name(node)));
        self.cluster.set_stalled(node, true)?;
        self.linger()?;
        self.cluster.set_stalled(node, false)
    }

    pub(super) fn hang_reads(&mut self, node: usize) -> Result<()> {
        self.say(format_args!("  hang the reads of {}", name(node)));
        let _hung = self.cluster.hang_reads(node)?;
        // A hang of reads takes up to 3 s to count as a stall.
        self.linger().and_then(|()| self.linger())
    }

    /// The process lives to meet the errors, and keeps its witness.
    pub(super) fn fail_disk(&mut self, node: usize) -> Result<()> {
        self.cluster.set_stalled(node, true)?;
        self.moment(150)?;
        let told = self.cluster.fail_disk(node, &mut self.rng)?;
        self.say(format_args!("  disk failure: {told}"));
        self.linger()?;
        self.cluster.remount(&[node])?;
        self.revive(&[node])
    }

    /// Clocks jump by seconds, minutes or years, either way, and later jump back.
    pub(super) fn wrong_clocks(&mut self) -> Result<()> {
        let nodes = self.some_nodes(self.cluster.all().len());
        for &node in &nodes {
            let most = *[20, 800, DAY_SECONDS, 1000 * DAY_SECONDS].choose(&mut self.rng).expect("there are four");
            let ahead_seconds = self.rng.random_range(-most..=most);
            self.say(format_args!("  the clock of {} is {ahead_seconds:+} s", name(node)));
            self.cluster.set_clock(node, ahead_seconds)?;
        }
        self.wait(Duration::from_secs(2))?;
        if self.rng.random() {
            let node = self.any_node();
            self.bounce(&[node], false)?;
        }
        self.linger()?;
        nodes.iter().try_for_each(|&node| self.cluster.set_clock(node, 0))
    }
}
