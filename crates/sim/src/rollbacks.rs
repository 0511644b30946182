//! Random runs in which two disks, or all, go back to copies at once.
//!
//! That is beyond the fault model, so these runs have checks of their own, and don't end with the usual ones.

use crate::{Cluster, Reader, faults::MAX_NODES, ms, secs};
use oncekv_service::Request;
use oncekv_types::Error;

impl Cluster {
    /// A third node, the judge, has heard both disks since they were copied. So no get may miss a write, whenever that is back.
    pub(crate) fn suffer_two_old_disks(&mut self) {
        self.coverage.hit("run: two old disks");
        self.wait_until_healthy();
        self.go_through_changes();
        let first = self.dice.within(self.nodes());
        let pair = [first, self.dice.pick_any(self.nodes().filter(|&node| node != first)).expect("there are three")];
        let copies = pair.map(|node| {
            let copy = self.image(node);
            self.go_through_changes();
            (node, copy)
        });
        let others = Vec::from_iter(self.nodes().filter(|node| !pair.contains(node)));
        let [judge, lagging] = [(); 2].map(|()| self.dice.pick(&others));
        // A node that is in doubt tells nobody of its disk.
        self.settle();
        self.wait_until_healthy();
        if judge == lagging {
            self.work_before(judge, pair);
        }
        self.dice.pick(&[Self::kill, Self::cut_power])(self, lagging);
        let copies = copies.map(|(node, copy)| {
            let is_late = judge != lagging && self.dice.chance(70);
            (node, if is_late { self.image(node) } else { copy })
        });
        self.work_before(judge, pair);
        self.set_load(None);
        self.dice.pick(&[Self::kill, Self::cut_power])(self, judge);
        for (node, copy) in copies {
            self.swap_disk(node, Some(copy));
            if self.dice.chance(85) {
                self.cut_power(node);
            }
        }
        for nodes in [&[pair[0], pair[1], lagging][..], &[judge]] {
            nodes.iter().for_each(|&node| self.start(node));
            self.sleep(secs(8));
            for key in self.written_keys() {
                let node = self.any_node();
                self.submit(node, Request::Get { key: Self::write_of(&key, None).key, value: true });
            }
            self.wait_for_all_calls();
            // What a copy has done meanwhile must not make it pass for current.
            for node in pair {
                if self.dice.chance(70) {
                    self.dice.pick(&[Self::kill, Self::cut_power])(self, node);
                    self.start(node);
                }
            }
        }
        self.check_history();
    }

    /// Reboots, joins and rash moves, under load.
    fn go_through_changes(&mut self) {
        for _ in 0..self.dice.within(0..4) {
            let node = self.dice.within(self.nodes());
            if self.dice.chance(25) && self.machines.len() < MAX_NODES {
                self.join();
            } else if self.dice.chance(70) {
                self.cut_power(node);
                self.start(node);
            }
            self.work_for_a_while();
        }
    }

    /// Calls have the judge hear the pair's disks, if it is up.
    fn work_before(&mut self, judge: usize, pair: [usize; 2]) {
        self.work_for_a_while();
        for _ in 0..8 {
            pair.into_iter().for_each(|node| _ = self.submit(node, Request::Replicas { node: self.id(judge) }));
            self.sleep(ms(500));
        }
    }

    /// Each reader of changes must then get `PointGone`, or come to have what a scan gives.
    pub(crate) fn suffer_a_rollback_of_all(&mut self) {
        self.coverage.hit("run: a rollback of all");
        self.wait_until_healthy();
        let mut readers = Vec::new();
        self.work_with_readers(&mut readers);
        // The copies may catch a split or a merge half done.
        self.work_for_a_while();
        self.lurk(secs(2));
        self.stop_all();
        let copies = Vec::from_iter(self.nodes().map(|node| self.image(node)));
        let skew_ms = self.dice.pick(&[0, 0, 30_000, 86_400_000]);
        self.start_all(skew_ms);
        self.work_with_readers(&mut readers);
        self.stop_all();
        self.check_history();

        copies.into_iter().enumerate().for_each(|(node, copy)| drop(self.swap_disk(node, Some(copy))));
        let skew_ms = self.dice.pick(&[0, 0, -8_000, -86_400_000]);
        self.start_all(skew_ms);
        for _ in 0..self.dice.within(0..6) {
            self.work_for_a_while();
        }
        self.settle();
        for mut reader in readers {
            let is_gone = self.eventually("no progress", |cluster| {
                let node = cluster.any_node();
                match cluster.pass(node, &mut reader) {
                    Err(error) if error != Error::PointGone => Err(format!("a pass got {error:?}")),
                    passed => Ok(passed.is_err()),
                }
            });
            self.coverage.hit(if is_gone { "rollback: a point ended" } else { "rollback: a point went on" });
            self.check_reader(reader);
        }
    }

    fn work_with_readers(&mut self, readers: &mut Vec<Reader>) {
        for _ in 0..3 {
            self.work_for_a_while();
            let (node, number) = (self.any_node(), self.dice.within(0..24));
            let mut reader = Reader::new(self.draw_scan(number).span);
            readers.extend(self.pass(node, &mut reader).is_ok().then_some(reader));
        }
    }

    fn stop_all(&mut self) {
        self.set_load(None);
        self.nodes().for_each(|node| self.cut_power(node));
        self.sleep(secs(1));
    }

    fn start_all(&mut self, wall_skew_ms: i64) {
        for node in self.nodes() {
            self.machines[node].wall_skew_ms = wall_skew_ms;
            self.start(node);
        }
    }
}
