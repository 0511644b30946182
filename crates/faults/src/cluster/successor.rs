//! Has something else act under a node's name, and keeps the node itself ready to return.

use super::{Cluster, claim_ports, files, name};
use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use std::{fs, path::PathBuf};

/// A stopped node's folder and witnesses, as a machine that it has moved away from would keep them.
pub struct LeftBehind {
    node: usize,
    witnesses: Vec<(PathBuf, Vec<u8>)>,
}

impl Cluster {
    /// The node keeps its folder, and loses its witness.
    pub fn leave_behind(&mut self, node: usize) -> Result<LeftBehind> {
        files::copy(&self.data(node), &self.file(node, "left"))?;
        let read = |path: &PathBuf| Some((path.clone(), fs::read(path).ok()?));
        let witnesses = self.nodes[node].witnesses.iter().filter_map(read).collect();
        self.lose_witness(node);
        Ok(LeftBehind { node, witnesses })
    }

    /// The node must be stopped.
    pub fn go_back(&mut self, LeftBehind { node, witnesses }: LeftBehind) -> Result<()> {
        files::copy(&self.file(node, "left"), &self.data(node))?;
        fs::remove_dir_all(self.file(node, "left"))?;
        witnesses.into_iter().try_for_each(|(path, bytes)| Ok(fs::write(path, bytes)?))
    }

    /// The node must be stopped.
    pub fn erase(&mut self, node: usize) -> Result<()> {
        self.nodes[node].may_be_retired = false;
        files::empty(&self.data(node))?;
        self.sync_disk(node)
    }

    /// For a healthy cluster, in which no folder has a rival left.
    pub fn forbid_retirements(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.may_be_retired = false);
    }

    pub fn is_written_off(&self, node: usize) -> bool {
        self.data(node).join("written-off").exists()
    }

    /// Waits until the node has ended for that reason, and said so.
    pub fn await_retirement(&mut self, node: usize) -> Result<()> {
        let may_exit = self.nodes[node].may_exit.replace(3);
        crate::eventually(crate::DEADLINE, || {
            ensure!(!self.is_running(node)?, "the node that was replaced still runs");
            Ok(())
        })?;
        self.nodes[node].may_exit = may_exit;
        ensure!(self.is_written_off(node), "it has left no mark");
        ensure!(self.log(node)?.contains("another folder has replaced it"), "it did not say why it ended");
        Ok(())
    }

    /// Starts an empty node under this one's name, at another address. Clients don't know of it, and it counts as
    /// the last node until [`Cluster::end_namesake`]. Either may exit meanwhile, as the other has the name.
    pub fn start_namesake(&mut self, node: usize) -> Result<usize> {
        let (listener, addresses) = claim_ports()?;
        let namesake = self.add_node(&name(node), "join", listener, addresses, None)?;
        (self.nodes[node].may_exit, self.nodes[namesake].may_exit) = (Some(3), Some(3));
        files::empty(&self.data(namesake))?;
        self.start(namesake)?;
        Ok(namesake)
    }

    pub fn is_running(&mut self, node: usize) -> Result<bool> {
        self.check_running()?;
        Ok(self.nodes[node].process.is_some())
    }

    /// Kills a node that may have exited already.
    pub fn end(&mut self, node: usize) -> Result<()> {
        if self.is_running(node)? {
            self.signal(node, Signal::KILL)?;
        }
        self.reap(node)
    }

    /// Ends both, and leaves the name to `node` again.
    pub fn end_namesake(&mut self, node: usize) -> Result<()> {
        let namesake = self.all().last().context("the cluster has no nodes")?;
        [node, namesake].into_iter().try_for_each(|node| self.end(node))?;
        ensure!(!(self.is_written_off(node) && self.is_written_off(namesake)), "both folders were written off");
        self.nodes[node].may_be_retired = self.log(namesake)?.contains("the node is running");
        self.lose_witness(namesake);
        // The next has the same paths, and `init` erases no drive that the folder still counts on.
        files::empty(&self.data(namesake))?;
        self.network.stop_serving(namesake);
        self.nodes.pop();
        self.nodes[node].may_exit = None;
        Ok(())
    }
}
