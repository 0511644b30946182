//! Draws the faults of a random run.
//!
//! Anything may happen to any number of nodes at once, but for one rule: only one node loses what it had synced,
//! until the cluster has shown that it is whole again.

use crate::{Cluster, Conditions, Cut, Damage, Load, Media, ms, secs, us};
use oncekv_types::{RangeId, Route};
use std::{collections::BTreeMap, time::Duration};

type Fault = fn(&mut Nemesis, &mut Cluster, usize);

/// Each with its weight. A run uses a random part of them, so that rare pairs meet.
const FAULTS: [(&str, u32, Fault); 21] = [
    ("fault: kill", 6, |_, cluster, node| crash(cluster, &[node], Cluster::kill)),
    ("fault: kill all", 1, |_, cluster, _| crash(cluster, &Vec::from_iter(cluster.nodes()), Cluster::kill)),
    ("fault: power cut", 4, |_, cluster, node| crash(cluster, &[node], Cluster::cut_power)),
    ("fault: power cut of several", 2, cut_several),
    ("fault: clean stop", 2, stop),
    ("fault: pause", 4, pause),
    ("fault: partition", 8, partition),
    ("fault: bad links", 4, degrade_links),
    ("fault: broken connections", 2, break_connections),
    ("fault: stalled disk", 3, stall),
    ("fault: slow disk", 2, slow_disk),
    ("fault: full file system", 2, fill),
    ("fault: failed sync", 1, fail_sync),
    ("fault: clock jump", 1, jump_clock),
    ("fault: empty disk", 2, Nemesis::wipe),
    ("fault: old disk", 3, Nemesis::roll_back),
    ("fault: damage", 4, Nemesis::damage),
    ("fault: death", 1, Nemesis::destroy),
    ("fault: join", 1, join),
    ("fault: drain", 2, Nemesis::drain),
    ("fault: burst of load", 4, burst),
];

const MAX_NODES: usize = 7;

#[derive(Default)]
pub(crate) struct Nemesis {
    /// The node that may have lost something since the cluster was last whole.
    victim: Option<usize>,
    /// If the victim has been destroyed: [`Cluster::reboots`] just after that, or zero if the cluster was not whole.
    bereaved: Option<u64>,
    images: BTreeMap<usize, Media>,
    routes: BTreeMap<RangeId, Route>,
}

fn duration(cluster: &mut Cluster) -> Duration {
    let longest = cluster.dice.pick(&[ms(500), secs(4), secs(8)]);
    cluster.dice.spread(longest / 8..longest)
}

/// Undoes a fault after a while, unless all faults have been ended by then.
fn later(cluster: &mut Cluster, undo: impl FnOnce(&mut Cluster) + 'static) {
    let delay = duration(cluster);
    cluster.after(delay, move |cluster| {
        if !cluster.calm {
            undo(cluster);
        }
    });
}

fn revive_later(cluster: &mut Cluster, node: usize) {
    later(cluster, move |cluster| {
        if !cluster.machines[node].is_up() && !cluster.machines[node].destroyed {
            cluster.machines[node].fuse = cluster.dice.chance(10).then(|| cluster.dice.within(0..6));
            cluster.start(node);
        }
    });
}

fn crash(cluster: &mut Cluster, nodes: &[usize], how: fn(&mut Cluster, usize)) {
    // Most of the time a disk is idle, and that is the dull moment to crash in.
    if cluster.dice.chance(70) {
        cluster.run_until(ms(300), |cluster| cluster.machines[nodes[0]].is_busy());
    }
    for &node in nodes {
        how(cluster, node);
        revive_later(cluster, node);
    }
}

fn cut_several(_: &mut Nemesis, cluster: &mut Cluster, first: usize) {
    let percent = cluster.dice.pick(&[50, 100]);
    let others = cluster.nodes().filter(|&node| node != first && cluster.dice.chance(percent));
    let nodes: Vec<_> = [first].into_iter().chain(others).collect();
    crash(cluster, &nodes, Cluster::cut_power);
}

fn stop(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    cluster.stop(node);
    cluster.run_until(secs(3), |cluster| !cluster.machines[node].is_up());
    cluster.kill(node);
    revive_later(cluster, node);
}

fn pause(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    let (time, clock_stops) = (duration(cluster), cluster.dice.chance(50));
    cluster.pause(node, time, clock_stops);
}

/// Directions between nodes: to or from one node, across a divide, or at random.
fn draw_links(cluster: &mut Cluster, node: usize) -> Vec<(usize, usize)> {
    let sides: Vec<bool> = cluster.nodes().map(|_| cluster.dice.chance(50)).collect();
    let (shape, other) = (cluster.dice.within(0..8), cluster.dice.within(cluster.nodes()));
    let mut links = cluster.pairs();
    links.retain(|&(from, to)| match shape {
        0..3 => from == node || to == node,
        3 => from == node,
        4 => to == node,
        5 => [(from, to), (to, from)].contains(&(node, other)),
        6 => sides[from] != sides[to],
        _ => cluster.dice.chance(40),
    });
    links
}

fn partition(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    let (links, cut) = (draw_links(cluster, node), cluster.dice.pick(&[Cut::Drop, Cut::Hold]));
    tracing::info!("{cut:?} on {links:?}");
    links.iter().for_each(|&(from, to)| cluster.set_cut(from, to, Some(cut)));
    later(cluster, move |cluster| {
        tracing::info!("mend {links:?}");
        links.iter().for_each(|&(from, to)| cluster.set_cut(from, to, None));
    });
}

fn degrade_links(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    let links = if cluster.dice.chance(40) { cluster.pairs() } else { draw_links(cluster, node) };
    let dice = &mut cluster.dice;
    let conditions = Conditions {
        delay: us(100)..dice.pick(&[ms(1), ms(30), ms(400)]),
        bytes_per_s: dice.pick(&[50_000, 1_000_000, 1 << 30]),
        loss_percent: dice.pick(&[0, 5, 30]),
        duplicate_percent: dice.pick(&[0, 5, 30]),
        late_percent: dice.pick(&[0, 5, 30]),
    };
    tracing::info!("{conditions:?} on {links:?}");
    links.iter().for_each(|&(from, to)| *cluster.conditions(from, to) = conditions.clone());
    later(cluster, move |cluster| {
        links.iter().for_each(|&(from, to)| *cluster.conditions(from, to) = cluster.shape.conditions.clone());
    });
}

fn break_connections(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    for (from, to) in draw_links(cluster, node) {
        let delay = cluster.dice.spread(us(100)..ms(300));
        cluster.after(delay, move |cluster| cluster.break_connection(from, to));
    }
}

fn stall(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    cluster.machines[node].stalled_until = cluster.now + duration(cluster);
}

fn slow_disk(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    cluster.machines[node].disk_time = ms(5)..ms(400);
    later(cluster, move |cluster| cluster.machines[node].disk_time = cluster.shape.disk_time.clone());
}

/// Something else takes the file system's space.
fn fill(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    let (machine, left_bytes) = (&mut cluster.machines[node], cluster.dice.pick(&[0, 2000, 40_000]));
    let used_bytes = machine.media().used_bytes();
    machine.media().room_bytes = used_bytes + left_bytes;
    machine.may_fail = true;
    later(cluster, move |cluster| cluster.machines[node].restore_room());
}

fn fail_sync(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    (cluster.machines[node].fail_next_sync, cluster.machines[node].may_fail) = (true, true);
}

fn jump_clock(_: &mut Nemesis, cluster: &mut Cluster, node: usize) {
    let most_ms = cluster.dice.pick(&[1000, 60_000, 86_400_000]);
    cluster.machines[node].wall_skew_ms = cluster.dice.within(-most_ms..most_ms);
}

fn join(_: &mut Nemesis, cluster: &mut Cluster, _: usize) {
    if cluster.machines.len() < MAX_NODES {
        cluster.join();
    }
}

fn draw_load(cluster: &mut Cluster) -> Load {
    let (dice, keys) = (&mut cluster.dice, cluster.shape.keys);
    let hot = dice.within(0..keys);
    Load {
        gap: dice.pick(&[ms(5)..ms(80), ms(10)..ms(160), ms(10)..ms(160), ms(400)..secs(3)]),
        keys: dice.pick(&[0..keys, 0..keys, hot..keys, hot..hot + 3]),
        write_percent: dice.pick(&[30, 60, 90]),
        delete_percent: dice.pick(&[5, 15, 15, 90]),
        scan_percent: dice.pick(&[20, 60]),
        value_bytes: dice.pick(&[8..20_000, 8..20_000, 8..900, 1100..5000]),
    }
}

fn burst(_: &mut Nemesis, cluster: &mut Cluster, _: usize) {
    let (load, next) = (Load { gap: us(100)..ms(4), ..draw_load(cluster) }, draw_load(cluster));
    cluster.set_load(Some(load));
    let time = cluster.dice.spread(ms(20)..ms(100));
    cluster.sleep(time);
    cluster.set_load(Some(next));
}

impl Nemesis {
    /// The node that may lose its disk now: `wanted` if the cluster is whole, or else the last one again.
    fn choose_victim(&mut self, cluster: &mut Cluster, wanted: usize) -> Option<usize> {
        let all_up = cluster.machines.iter().all(|machine| machine.is_up() || machine.destroyed);
        if self.victim.is_some() && all_up && cluster.is_whole() {
            (self.victim, self.bereaved) = (None, None);
        }
        Some(*self.victim.get_or_insert(wanted)).filter(|&node| !cluster.machines[node].destroyed)
    }

    fn wipe(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        cluster.swap_disk(node, None);
        revive_later(cluster, node);
    }

    fn roll_back(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        let Some(image) = self.images.get(&node).cloned() else { return };
        if cluster.dice.chance(30) {
            cluster.cut_power(node);
        }
        cluster.swap_disk(node, Some(image));
        revive_later(cluster, node);
    }

    fn damage(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        let damage = cluster.dice.pick(&[&Damage::ALL[..], &[Damage::FlipValueBits; 3]].concat());
        tracing::info!("{damage:?} on n{node}");
        // A running node never reads its journal, so that damage would stay hidden until another node's turn.
        if damage.is_to_journal() || cluster.dice.chance(30) {
            let how = cluster.dice.pick(&[Cluster::kill, Cluster::cut_power]);
            crash(cluster, &[node], how);
        }
        cluster.machines[node].may_fail = true;
        for _ in 0..cluster.dice.pick(&[1, 1, 12]) {
            cluster.machines[node].media().damage(&mut cluster.dice, damage);
        }
    }

    fn destroy(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node).filter(|_| cluster.machines.len() < MAX_NODES) else {
            return;
        };
        let whole = cluster.machines.iter().all(|machine| machine.is_up() || machine.destroyed) && cluster.is_whole();
        cluster.cut_power(node);
        cluster.swap_disk(node, None);
        cluster.machines[node].destroyed = true;
        self.bereaved = Some(if whole { cluster.reboots } else { 0 });
        cluster.join();
    }

    fn drain(&mut self, cluster: &mut Cluster, node: usize) {
        cluster.set_draining(node, true);
        if cluster.dice.chance(70) {
            later(cluster, move |cluster| cluster.set_draining(node, false));
        }
    }

    /// Notes how ranges have changed, and takes an image of some disk.
    fn observe(&mut self, cluster: &mut Cluster) {
        let node = cluster.any_node();
        if !self.images.contains_key(&node) || cluster.dice.chance(30) {
            self.images.insert(node, cluster.image(node));
        }
        let Some(process) = &cluster.machines[node].process else { return };
        for route in process.node.routes().iter() {
            let (old, new) = (&self.routes.entry(route.range.id).or_insert_with(|| route.clone()).range, &route.range);
            if old.generation < new.generation {
                cluster.coverage.add("range: split", (new.span.end < old.span.end).into());
                cluster.coverage.add("range: merge", (new.span.end > old.span.end).into());
                cluster
                    .coverage
                    .add("range: move", new.voters().any(|node| old.voters().all(|was| was != node)).into());
                self.routes.insert(new.id, route.clone());
            }
        }
    }

    pub fn rampage(&mut self, cluster: &mut Cluster) {
        let percent = cluster.dice.pick(&[20, 50, 100]);
        let chosen = FAULTS.iter().filter(|fault| fault.0.ends_with("load") || cluster.dice.chance(percent));
        let deck: Vec<_> = chosen.flat_map(|fault| std::iter::repeat_n(fault, fault.1 as usize)).collect();
        let longest_gap = cluster.dice.pick(&[secs(1), secs(3), secs(6)]);
        let end = cluster.now + cluster.shape.fault_time;
        if cluster.dice.chance(50) {
            cluster.coverage.hit("fault: rash orders");
            cluster.meddling_until = Duration::MAX;
        }
        cluster.set_load(Some(Load { keys: 0..cluster.shape.keys, ..Load::default() }));
        while cluster.now < end {
            let gap = cluster.dice.spread(longest_gap / 32..longest_gap);
            let node = cluster.lurk(gap);
            cluster.check_deadlines();
            self.observe(cluster);
            if cluster.dice.chance(10) {
                cluster.audit();
            }
            let &(name, _, fault) = cluster.dice.pick(&deck);
            if !cluster.machines[node].destroyed {
                tracing::info!("{name} (n{node})");
                cluster.coverage.hit(name);
                fault(self, cluster, node);
            }
        }
        cluster.end_faults();
        // By design, a range waits for a dead member if it was one short already, or if another reboots before the
        // repair. An operator then starts an empty node under the dead one's name.
        if let Some(dead) = self.victim.filter(|_| self.bereaved.is_some_and(|reboots| cluster.reboots > reboots)) {
            cluster.coverage.hit("operator: dead node's name taken over");
            cluster.machines[dead].destroyed = false;
            cluster.start(dead);
        }
        self.observe(cluster);
    }
}

impl Cluster {
    /// Waits, often only until something delicate is under way. Returns a node to strike.
    pub(crate) fn lurk(&mut self, longest: Duration) -> usize {
        let (began, lurks, any) = (self.now, self.dice.chance(50), self.dice.within(self.nodes()));
        if !self.run_until(longest, |cluster| lurks && cluster.delicate.0 > began) {
            return any;
        }
        let (node, delay) =
            (self.dice.pick(&[any, self.delicate.1[0], self.delicate.1[1]]), self.dice.spread(ms(2)..secs(1)));
        self.sleep(delay);
        node
    }

    /// Mends every link and disk, and starts every node that has not been destroyed.
    pub fn end_faults(&mut self) {
        (self.calm, self.meddling_until) = (true, Duration::ZERO);
        self.heal_network();
        for node in self.nodes() {
            let machine = &mut self.machines[node];
            (machine.stalled_until, machine.disk_time) = (Duration::ZERO, self.shape.disk_time.clone());
            (machine.fail_next_sync, machine.fuse) = (false, None);
            machine.restore_room();
            if !machine.destroyed {
                self.start(node);
            }
        }
    }
}
