//! Random runs in which a node is replaced under its own name, and its predecessor returns at the worst moment.
//!
//! The predecessor's disk is intact and its machine was never restarted, so nothing there shows it to be old. It comes
//! back beside a node that has missed the successor's writes, while all that have them are away.
//! Where several nodes were replaced in turn, all their predecessors come back together.

use crate::{Cluster, Cut, Media, ms, secs};

#[derive(Clone, Copy)]
enum Way {
    BareMount,
    Copy,
    OnlyCutOff,
}

/// What is left of the predecessor.
enum Predecessor {
    /// Its disk, outside the machine that the successor runs on.
    Disk(Box<Media>),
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
            let way = self.dice.pick(&[Way::BareMount, Way::Copy, Way::OnlyCutOff]);
            let (successor, predecessor) = self.replace(node, way);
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

    /// A disk moves beside a node that is down, and an operator vouches for it. It then goes back to the time of the move, on the
    /// machine that has kept its witness, and meets the node that was excused.
    pub(crate) fn suffer_an_old_witness(&mut self) {
        self.coverage.hit("run: an old witness");
        self.work_for_a_while();
        self.settle();
        let moved = self.any_node();
        let others = Vec::from_iter(self.in_service().filter(|&other| other != moved));
        let absent = self.dice.pick(&others);
        self.set_load(None);
        self.dice.pick(&[Self::kill, Self::kill, Self::cut_power])(self, absent);
        let go_back = self.move_away(moved);
        self.start(moved);
        self.sleep(secs(3));
        self.vouch(&[absent]);
        self.work_for_a_while();

        if self.dice.chance(50) {
            // It may take part again, and have heard nothing of the move.
            self.kill(moved);
            self.start(absent);
            let time = self.dice.spread(ms(50)..secs(2));
            self.sleep(time);
        }
        let percent = self.dice.pick(&[50, 100, 100]);
        for other in others {
            if other != absent && self.dice.chance(percent) {
                self.kill(other);
            }
        }
        go_back(self);
        [moved, absent].into_iter().for_each(|node| self.start(node));
        self.work_for_a_while();
        self.end_faults();
    }

    /// The operator waits only for the status, as the manual says.
    pub(crate) fn suffer_replacements_in_turn(&mut self) {
        self.coverage.hit("run: several predecessors return");
        self.work_for_a_while();
        self.settle();
        self.script.keeps_written_off = true;
        let mut replaced: Vec<(usize, Predecessor)> = Vec::new();
        for _ in 0..self.dice.within(2..=3) {
            let untouched = Vec::from_iter(self.in_service().filter(|&node| replaced.iter().all(|it| it.0 != node)));
            let (node, way) = (self.dice.pick(&untouched), self.dice.pick(&[Way::BareMount, Way::OnlyCutOff]));
            let (successor, predecessor) = self.replace(node, way);
            self.start(successor);
            self.work_for_a_while();
            self.meddling_until = self.now;
            self.eventually("not healthy", |cluster| {
                let status = cluster.status(successor).ok_or("placement can't be reached")?;
                cluster.is_healthy(&status).then_some(()).ok_or(format!("it is {:?}", status.health))
            });
            replaced.push((successor, predecessor));
        }
        let lagging = self.dice.pick(&Vec::from_iter(self.in_service()));
        self.kill(lagging);
        self.work_for_a_while();

        Vec::from_iter(self.in_service()).into_iter().for_each(|node| self.kill(node));
        let mut taken_out = Vec::new();
        for (successor, predecessor) in replaced {
            match predecessor {
                Predecessor::Disk(disk) => {
                    taken_out.push((successor, self.swap_disk(successor, Some(*disk))));
                    self.start(successor);
                }
                Predecessor::Machine(machine) => self.start(machine),
            }
        }
        self.heal_network();
        if self.dice.chance(50) {
            self.work_for_a_while();
        }
        self.start(lagging);
        self.work_for_a_while();
        taken_out.into_iter().for_each(|(node, disk)| drop(self.swap_disk(node, Some(disk))));
        for node in Vec::from_iter(self.in_service()) {
            self.start(node);
        }
        self.work_for_a_while();
        let lost = self.in_service().find(|&node| self.machines[node].media().is_written_off);
        assert_eq!(lost, None, "false alarm: a folder that was whole in a healthy cluster is written off");
        self.end_faults();
    }

    fn in_service(&self) -> impl Iterator<Item = usize> {
        self.nodes().filter(|&node| self.machines[node].is_in_service())
    }

    /// Returns the successor's machine, which has yet to be started.
    fn replace(&mut self, node: usize, way: Way) -> (usize, Predecessor) {
        match way {
            Way::BareMount => {
                self.coverage.hit("succession: a start on a bare mount point");
                (node, Predecessor::Disk(self.swap_disk(node, None).into()))
            }
            Way::Copy => {
                self.coverage.hit("succession: a folder copied to another machine");
                self.kill(node);
                let (copy, other) = (self.image(node), self.displace(node));
                self.swap_disk(other, Some(copy));
                (other, Predecessor::Machine(node))
            }
            Way::OnlyCutOff => {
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
                self.swap_disk(successor, Some(*disk));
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
