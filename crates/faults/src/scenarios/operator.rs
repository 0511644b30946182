//! An operator follows the manual's steps as fast as the tools allow, and believes every `HEALTHY`, `YES` and `OK`.
//!
//! No step waits for anything but a command's success. So a verdict that comes too soon loses values, or stops ranges.

use super::puts;
use crate::{
    Bench,
    client::{Change, Client},
    cluster::{Shape, drives, name},
    load::Crowd,
    output_of,
    trial::Trial,
};
use anyhow::Result;
use oncekv_history::Outcome;
use std::{fs, thread, time::Duration};

/// Once the fourth has been removed, each of these has a replica of every range.
const KEPT: [usize; 3] = [0, 1, 2];
const REMOVED: usize = 3;

pub fn hasty_operator(bench: &Bench) -> Result<()> {
    let mut shape = Shape::small(4);
    // No repair steps in for a node that the operator has wrongly been told to do without.
    shape.settings.retain(|line| !line.starts_with("repair.after"));
    bench.trial(shape, |trial| {
        trial.client.must_write_all(&puts("resting/", 64, 300_000))?;
        trial.settle()?;
        let crowd = users(&trial.client);
        trial.remove_node()?;
        KEPT.into_iter().try_for_each(|node| trial.restart_node(node))?;
        if bench.drives {
            KEPT.into_iter().try_for_each(|node| trial.replace_drive(node))?;
        }
        KEPT.into_iter().try_for_each(|node| trial.replace_flash(node, node == KEPT[0]))?;
        drop(crowd);
        ["resting/", "saved/"].into_iter().try_for_each(|prefix| trial.client.must_scan(prefix).map(drop))
    })
}

/// Each of their requests must succeed at the first node that is asked, or at one of the others.
fn users(client: &Client) -> Crowd {
    let mut crowd = Crowd::default();
    for id in KEPT {
        let (client, mut turn) = (client.sibling(id), id);
        crowd.add(move || {
            turn += 7;
            let (saved, resting) = (format!("saved/{:04}", turn % 48), format!("resting/{:04}", turn % 64));
            let change = Change { idempotency_key: Some(format!("{id}-{turn}")), ..Change::put(&saved, 20_000) };
            let nodes = KEPT.map(|step| client.at((id + step) % KEPT.len()));
            if !nodes.iter().any(|node| matches!(node.write(&change), Outcome::Stored { .. })) {
                client.record.wrong(format_args!("no node took a put of {saved:?}"));
            }
            if !nodes.iter().any(|node| node.get(&resting).is_some()) {
                client.record.wrong(format_args!("no node gave {resting:?}"));
            }
            thread::sleep(Duration::from_millis(20));
        });
    }
    crowd
}

impl Trial {
    /// Gives the command until it succeeds, to a node other than the one that is being worked on.
    fn believe(&mut self, beside: usize, arguments: &[&str]) -> Result<()> {
        let mut command = self.client.at((beside + 1) % KEPT.len()).command(&self.binary, arguments);
        self.until(|_| output_of(&mut command))?;
        self.say(format_args!("  `{}` has succeeded", arguments.join(" ")));
        Ok(())
    }

    fn remove_node(&mut self) -> Result<()> {
        self.say(format_args!("remove {}", name(REMOVED)));
        self.believe(REMOVED, &["node", "drain", &name(REMOVED)])?;
        self.cluster.stop(REMOVED)?;
        self.believe(REMOVED, &["node", "forget", &name(REMOVED)])?;
        self.cluster.erase(REMOVED)
    }

    /// While it is stopped, the others must serve every range.
    fn restart_node(&mut self, node: usize) -> Result<()> {
        self.say(format_args!("restart {}", name(node)));
        self.believe(node, &["node", "can-stop", &name(node), "--wait", "1m"])?;
        self.cluster.stop(node)?;
        self.client.at((node + 1) % KEPT.len()).must_scan("saved/")?;
        self.cluster.start(node)
    }

    fn replace_drive(&mut self, node: usize) -> Result<()> {
        self.believe(node, &["status", "--check"])?;
        let drive = self.cluster.drives(node).swap_remove(0);
        self.say(format_args!("replace {}", drive.display()));
        fs::remove_dir_all(drives::unmount(&drive)?)?;
        self.cluster.label_drive(node, &drive)
    }

    /// A disk that has failed has taken its node with it. The status then says when to erase the drives.
    fn replace_flash(&mut self, node: usize, still_runs: bool) -> Result<()> {
        self.believe(node, &["status", "--check"])?;
        self.say(format_args!("replace the disk of {}", name(node)));
        if still_runs {
            self.believe(node, &["verify"])?;
            self.cluster.stop(node)?;
        } else {
            self.cluster.kill([node])?;
        }
        self.cluster.erase(node)?;
        self.cluster.start(node)
    }
}
