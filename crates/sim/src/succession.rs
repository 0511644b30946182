//! Random runs in which a node is replaced under its own name, and its predecessor returns at the worst moment.
//!
//! The predecessor's disk is intact and its machine was never restarted, so nothing there shows it to be old. It comes
//! back beside a node that has missed the successor's writes, while all that have them are away.

use crate::{Cluster, Cut, Media};

/// What is left of the predecessor.
enum Predecessor {
    /// Its disk, outside the machine that the successor runs on.
    Disk(Media),
    /// Its machine, stopped or only cut off.
    Machine(usize),
}

impl Cluster {
    pub(crate) fn suffer_successions(&mut self) {
        self.coverage.hit("run: a predecessor returns");
        for _ in 0..2 {
            self.work_for_a_while();
            self.settle();
            let node = self.any_node();
            let (successor, predecessor) = self.replace(node);
            self.start(successor);
            self.work_for_a_while();
            if self.dice.chance(70) {
                self.settle();
            }

            let others: Vec<_> = self.in_service().filter(|&other| other != successor).collect();
            let lagging = self.dice.pick(&others);
            let (killed, percent) = (self.dice.chance(50), self.dice.pick(&[50, 100, 100]));
            if killed {
                self.kill(lagging)
            } else {
                self.isolate(lagging, Cut::Drop)
            }
            self.work_for_a_while();

            for &other in &others {
                if other != lagging && self.dice.chance(percent) {
                    self.kill(other);
                }
            }
            self.bring_back(predecessor, successor);
            self.heal_network();
            self.start(lagging);
            self.work_for_a_while();
            self.end_faults();
        }
    }

    fn in_service(&self) -> impl Iterator<Item = usize> {
        self.nodes().filter(|&node| self.machines[node].is_in_service())
    }

    /// Returns the successor's machine, which has yet to be started.
    fn replace(&mut self, node: usize) -> (usize, Predecessor) {
        match self.dice.within(0..3) {
            0 => {
                self.coverage.hit("succession: a start on a bare mount point");
                (node, Predecessor::Disk(self.swap_disk(node, None)))
            }
            1 => {
                self.coverage.hit("succession: a folder copied to another machine");
                self.kill(node);
                let (copy, other) = (self.image(node), self.displace(node));
                self.swap_disk(other, Some(copy));
                (other, Predecessor::Machine(node))
            }
            _ => {
                self.coverage.hit("succession: a dead node that was only cut off");
                let (other, cut) = (self.displace(node), self.dice.pick(&[Cut::Drop, Cut::Hold]));
                self.isolate(node, cut);
                (other, Predecessor::Machine(node))
            }
        }
    }

    fn bring_back(&mut self, predecessor: Predecessor, successor: usize) {
        match predecessor {
            Predecessor::Disk(disk) => {
                self.swap_disk(successor, Some(disk));
                self.start(successor);
            }
            Predecessor::Machine(machine) => {
                if self.dice.chance(50) {
                    self.kill(successor);
                }
                if self.dice.chance(50) {
                    self.displace(successor);
                }
                self.start(machine);
            }
        }
    }
}
