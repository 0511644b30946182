//! What can be done to a node's power, device and clock.

use super::{
    Cluster, clock,
    disk::{Disk, HungReads},
    name,
};
use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rustix::process::Signal;
use std::fs::File;

impl Cluster {
    fn disk(&self, node: usize) -> Result<&Disk> {
        self.nodes[node].disk.as_ref().context("this needs --disks")
    }

    pub fn set_stalled(&self, node: usize, stalled: bool) -> Result<()> {
        self.disk(node).map(|disk| disk.device.set_stalled(stalled))
    }

    pub fn hang_reads(&self, node: usize) -> Result<HungReads> {
        self.disk(node)?.hang_reads()
    }

    pub fn sync_disk(&self, node: usize) -> Result<()> {
        self.disk(node).map_or(Ok(()), |disk| Ok(rustix::fs::syncfs(File::open(&disk.folder)?)?))
    }

    /// Says what the device lost.
    pub fn fail_disk(&mut self, node: usize, rng: &mut SmallRng) -> Result<String> {
        self.note_witnesses(node);
        self.nodes[node].may_exit = Some(1);
        Ok(format!("{} lost {}", name(node), self.disk(node)?.device.power_off(rng)))
    }

    /// Ends the nodes whose disks have failed, and mounts those again.
    pub fn remount(&mut self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            if self.nodes[node].process.is_some() {
                self.signal(node, Signal::KILL)?;
            }
            self.reap(node)?;
            self.nodes[node].may_exit = None;
            self.disk(node)?.reboot()?;
        }
        Ok(())
    }

    /// The nodes lose their processes, page caches, witnesses and devices' caches. Says what the devices lost.
    pub fn cut_power(&mut self, nodes: &[usize], rng: &mut SmallRng) -> Result<String> {
        self.check_running()?;
        // No flush ends once the devices are stalled, and no process lives to see them fail.
        nodes.iter().try_for_each(|&node| self.set_stalled(node, true))?;
        nodes.iter().try_for_each(|&node| self.signal(node, Signal::KILL))?;
        let told = nodes.iter().map(|&node| self.fail_disk(node, rng)).collect::<Result<Vec<_>>>()?;
        self.remount(nodes)?;
        nodes.iter().for_each(|&node| _ = self.lose_witness(node));
        Ok(told.join(", "))
    }

    pub fn set_clock(&self, node: usize, ahead_seconds: i64) -> Result<()> {
        ensure!(self.bench.faketime.is_some(), "this needs --faketime");
        self.record.note_clock(node, ahead_seconds == 0);
        clock::set(&self.file(node, "clock"), ahead_seconds)
    }
}
