//! Faults in which something else acts under a node's name, and the node then returns beside a peer that lags.

use crate::{
    cluster::{files, name},
    trial::Trial,
};
use anyhow::Result;
use rand::{RngExt, seq::SliceRandom};

impl Trial {
    pub(super) fn replace_disk(&mut self, node: usize) -> Result<()> {
        self.crash(&[node], false)?;
        let left = self.cluster.leave_behind(node)?;
        if self.rng.random() {
            files::empty(&self.cluster.data(node))?;
        }
        self.cluster.sync_disk(node)?;
        self.cluster.start(node)?;
        self.return_beside_laggard(self.cluster.others(node), |trial| {
            trial.crash(&[node], false)?;
            trial.say(format_args!("  {} goes back to its first disk", name(node)));
            trial.cluster.go_back(left)?;
            trial.cluster.sync_disk(node)?;
            trial.cluster.start(node)
        })
    }

    pub(super) fn wake_beside_namesake(&mut self, node: usize) -> Result<()> {
        self.say(format_args!("  freeze {}, and start another under its name", name(node)));
        self.cluster.freeze(node)?;
        let others = self.cluster.others(node);
        let namesake = self.cluster.start_namesake(node)?;
        self.return_beside_laggard(others, |trial| {
            if trial.rng.random() {
                trial.cluster.end(namesake)?;
            }
            trial.say(format_args!("  thaw {}", name(node)));
            trial.cluster.thaw(node)
        })?;
        self.cluster.end_namesake(node)?;
        self.cluster.start(node)
    }

    /// One of the `others` misses some writes. It returns along with the predecessor, while the rest are away.
    fn return_beside_laggard(
        &mut self,
        mut others: Vec<usize>,
        bring_back: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        others.shuffle(&mut self.rng);
        let (laggard, rest) = others.split_at(1);
        self.wait(std::time::Duration::from_secs(3))?;
        self.crash(laggard, false)?;
        self.linger()?;
        self.crash(rest, false)?;
        bring_back(self)?;
        self.cluster.start(laggard[0])?;
        self.wait(std::time::Duration::from_secs(2))?;
        self.revive(rest)
    }
}
