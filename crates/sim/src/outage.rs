//! Random runs in which one node at a time is lost, and stays lost until the others have shown that they serve.
//!
//! Runs that end all faults before they ask for progress can't see a range that waits for one particular node.
//! Meanwhile a second node may reboot, cleanly or once the first has been suspended, and must serve again too.

use crate::{Cluster, Cut, Load, secs};
use std::time::Duration;

/// For the slowest disks and links that a run draws, and a merge caught half way.
const SERVE_WITHIN: Duration = secs(10);

impl Cluster {
    pub(crate) fn suffer_outages(&mut self) {
        self.coverage.hit("run: one outage at a time");
        for _ in 0..2 {
            self.wait_until_healthy();
            self.meddling_until = Duration::MAX;
            self.set_load(Some(Load { keys: 0..self.shape.keys, ..Load::default() }));
            let calm = self.dice.spread(secs(1)..secs(4));
            self.sleep(calm);
            let lost = self.lurk(secs(2));
            self.meddling_until = self.now;
            let how = self.dice.within(0..5);
            match how {
                0 => self.kill(lost),
                1 => self.cut_power(lost),
                2 => self.isolate(lost, Cut::Hold),
                3 => self.nodes().for_each(|other| self.set_cut(lost, other, Some(Cut::Drop))),
                _ => self.machines[lost].stalled_until = self.now + secs(3600),
            }
            self.require_service(lost);
            if self.dice.chance(60) {
                self.reboot_beside(lost);
                self.require_service(lost);
            }
            self.set_load(None);
            self.end_faults();
        }
    }

    fn reboot_beside(&mut self, lost: usize) {
        let node = self.dice.pick_any(self.nodes().filter(|&node| node != lost)).expect("there are three or more");
        if self.shape.settings.suspend_after < SERVE_WITHIN {
            self.coverage.hit("outage: a power cut beside a suspended node");
            self.sleep(self.shape.settings.suspend_after + SERVE_WITHIN / 2);
        } else {
            self.coverage.hit("outage: a clean reboot beside a lost node");
            self.stop(node);
            self.run_until(SERVE_WITHIN, |cluster| !cluster.machines[node].is_up());
        }
        self.cut_power(node);
        self.start(node);
    }

    /// Deletes stand in for writes, as a disk may be full.
    fn require_service(&mut self, lost: usize) {
        let began = self.now;
        let node = self.dice.pick_any(self.nodes().filter(|&node| node != lost)).expect("there are three or more");
        self.sleep(secs(3));
        for key in (0..self.shape.keys).step_by(self.shape.keys.div_ceil(12)).map(Load::key) {
            while let Err(error) = self.delete(node, &key).and_then(|_| self.get(node, &key)) {
                if self.now - began > SERVE_WITHIN {
                    self.describe_nodes();
                    panic!(
                        "no service: {:?} after n{lost} was lost, {key} gets {error:?} at n{node}",
                        self.now - began
                    );
                }
            }
        }
    }
}
