//! Random runs in which every node's index loses other rows, under clocks that disagree, and `recover` merges them.
//!
//! One node may be behind. Each key's last rows are intact somewhere. So nothing may be lost or come back, which the checks of
//! the history and of kept versions show.

use crate::{Cluster, Load, faults, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_types::{Key, Space};

impl Cluster {
    pub(crate) fn suffer_index_losses(&mut self) {
        self.coverage.hit("run: every index loses rows");
        self.versions.recovery_loses_nothing = true;
        self.wait_until_healthy();
        self.write_under_other_clocks();
        self.settle();
        // A restart makes a checkpoint, so that the index has a past to fall back to.
        for node in self.nodes() {
            self.kill(node);
            self.start(node);
        }
        self.wait_until_healthy();
        let lagging = self.any_node();
        self.kill(lagging);
        self.write_under_other_clocks();

        let row = |number| [b"k", Key::new(Space::User, &Load::key(number)).raw()].concat().into();
        let mut rows: Vec<bytes::Bytes> = (0..self.shape.keys).map(row).collect();
        rows.sort();
        let share = (rows.len() - 1) / self.machines.len();
        for node in self.nodes() {
            self.kill(node);
            let span = LostSpan { start: rows[node * share].clone(), end: rows[(node + 1) * share].clone() };
            self.machines[node].media().ruin_index(span);
        }
        self.nodes().for_each(|node| self.start(node));
        self.sleep(secs(10));
        self.eventually("not recovered", |cluster| {
            for rescue in cluster.preview_recovery()? {
                cluster.coverage.add("operator: incomplete copies merged", rescue.merged.into());
                let node = cluster.any_node();
                cluster.call(node, rescue.request()).map_err(|error| format!("forcing {rescue:?} got {error:?}"))?;
            }
            cluster.healthy_status()
        });
        self.end_faults();
    }

    fn write_under_other_clocks(&mut self) {
        self.nodes().for_each(|node| faults::jump_clock(self, node));
        // The first folder keeps versions, and only long histories have any destroyed.
        for keys in [0..self.shape.keys, 0..self.shape.keys.min(8)] {
            self.set_load(Some(Load { keys, value_bytes: 8..5000, ..Load::default() }));
            self.sleep(secs(3));
        }
        self.set_load(None);
        self.wait_for_all_calls();
        // Until the followers that are up have heard of the last commit.
        self.sleep(secs(3));
    }
}
