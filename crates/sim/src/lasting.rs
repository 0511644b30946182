//! Random runs with one fault that never ends, often from the middle of a drain.
//!
//! There are spare hosts. So while the fault lasts, each range must get three working voters again, and the drain must end.

use crate::{Cluster, Cut, Dice, Load, Shape, ms, secs};
use oncekv_types::{NodeId, REPLICAS, Route};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Death,
    Stall,
    FullDisk,
    /// From these nodes.
    Cut([usize; 2]),
}

impl Shape {
    pub(crate) fn suit_lasting_faults(&mut self, dice: &mut Dice) {
        (self.nodes, self.zones) = dice.pick(&[(6, 0), (6, 0), (6, 3), (7, 2)]);
        self.settings.suspend_after = self.settings.suspend_after.min(secs(6));
        self.settings.storage.capacity_bytes = 8 << 20;
        if dice.chance(50) {
            self.settings.repair_after = secs(3600);
        }
    }
}

impl Cluster {
    pub(crate) fn suffer_a_lasting_fault(&mut self) {
        self.coverage.hit("run: a fault that never ends");
        self.meddling_until = self.now;
        self.wait_until_healthy();
        let keys = Vec::from_iter((0..24).map(|number| format!("old/{number:02}")));
        self.write_each(&keys, Some(12_000));
        let load = Load { keys: 0..self.shape.keys, gap: ms(100)..ms(900), ..Load::default() };
        let load = self.dice.chance(60).then_some(load);
        self.set_load(load);
        self.sleep(secs(3));
        let drained = self.dice.chance(80).then(|| self.dice.within(self.nodes()));
        drained.into_iter().for_each(|node| self.set_draining(node, true));
        let (victim, fault) = self.strike_a_moving_range();
        tracing::info!("{fault:?} for good on n{victim}, while {drained:?} is drained");
        self.sleep(secs(10));
        self.set_load(None);

        // A range that misses one member keeps the others until that one's repair is due.
        let must_end = drained.filter(|&node| node == victim || self.shape.settings.repair_after < secs(60));
        self.eventually("short of voters", |cluster| {
            // An idle node can't tell that its disk has stalled.
            let is_noticed = !matches!(fault, Fault::Stall) || cluster.metrics(victim).disk.stalled;
            let is_short = |route: &Route| is_noticed && cluster.working_voters(route, victim, fault) < REPLICAS;
            cluster.latest_routes(victim).find(is_short).map_or(Ok(()), |route| Err(format!("{fault:?}: {route:?}")))
        });
        if let Some(node) = must_end {
            self.eventually("endless drain", |cluster| {
                // The fault may have kept the first call from applying.
                cluster.set_draining(node, true);
                let left = cluster.latest_routes(victim).find(|route| route.range.member(cluster.id(node)).is_some());
                left.map_or(Ok(()), |route| Err(format!("{fault:?}: n{node} is in {route:?}")))
            });
        }
        let serves = |node: &usize| *node != victim || matches!(fault, Fault::Cut(_));
        let via = self.dice.pick_any(self.nodes().filter(serves)).expect("there are many");
        // Each of three zones holds a full copy, so the last node of one limits the cluster.
        let is_last_of_zone = self.shape.zones == 3 && drained == Some((victim + 3) % 6);
        for key in keys.iter().step_by(3).filter(|_| !(is_last_of_zone && matches!(fault, Fault::FullDisk))) {
            self.eventually("no progress", |cluster| {
                cluster.put(via, key, 12_000).map_err(|error| format!("{fault:?} on n{victim}: {key} gets {error:?}"))
            });
        }
        self.end_faults();
        self.wait_for_all_calls();
        self.call_off_drains();
    }

    /// Strikes a member of one, or else of any range.
    fn strike_a_moving_range(&mut self) -> (usize, Fault) {
        let moving = |cluster: &Self| cluster.latest_routes(usize::MAX).find(|route| !route.range.is_settled());
        let until = self.now + secs(4);
        while moving(self).is_none() && self.now < until {
            self.sleep(ms(20));
        }
        let routes = self.routes(0);
        let any = self.dice.pick_any(routes).expect("there are ranges");
        let mut members = Vec::from_iter(moving(self).unwrap_or(any).range.nodes().map(|node| self.number(node)));
        let [victim, one, other] = [(); 3].map(|()| members.swap_remove(self.dice.within(0..members.len())));
        let fault = self.dice.pick(&[Fault::Death, Fault::Stall, Fault::FullDisk, Fault::Cut([one, other])]);
        let machine = &mut self.machines[victim];
        match fault {
            Fault::Death => self.kill(victim),
            Fault::Stall => machine.stalled_until = Duration::MAX,
            Fault::FullDisk => {
                let used_bytes = machine.media().used_bytes();
                (machine.media().room_bytes, machine.may_fail) = (used_bytes + 40_000, true);
            }
            Fault::Cut(others) => {
                let links = others.into_iter().flat_map(|other| [(victim, other), (other, victim)]);
                links.for_each(|(from, to)| self.set_cut(from, to, Some(Cut::Drop)));
            }
        }
        (victim, fault)
    }

    /// The latest route of each range that any node but that one knows.
    fn latest_routes(&self, victim: usize) -> impl Iterator<Item = Route> + use<> {
        let witnesses = self.nodes().filter(|&node| node != victim).flat_map(|node| &self.machines[node].process);
        let all = Vec::from_iter(witnesses.flat_map(|process| Vec::from_iter(process.node.routes().iter().cloned())));
        let rank = |route: &Route| (route.range.generation, route.term);
        let outdates =
            move |new: &Route, old: &Route| new.range.span.contains(&old.range.span.start) && rank(new) > rank(old);
        all.clone().into_iter().filter(move |route| !all.iter().any(|other| outdates(other, route)))
    }

    fn working_voters(&self, route: &Route, victim: usize, fault: Fault) -> usize {
        let Some(leader) = route.leader.map(|it| self.number(it)) else { return 0 };
        let works = |&voter: &NodeId| match (fault, self.number(voter)) {
            (Fault::Death | Fault::Stall, node) => node != victim,
            (Fault::FullDisk, _) => true,
            (Fault::Cut(others), node) => {
                !others.iter().any(|&other| [(victim, other), (other, victim)].contains(&(leader, node)))
            }
        };
        route.range.voters().filter(works).count()
    }
}
