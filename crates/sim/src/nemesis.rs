//! Draws the faults of a random run.
//!
//! Anything may happen to any number of nodes at once, but for one rule: only one node loses what it had synced,
//! until the cluster has shown that it is whole again.

use crate::{
    Cluster, Damage, HardDisk, Load, Media, Trouble, absence, drive_faults,
    faults::{self, crash, later, revive_later},
    ms, secs,
};
use oncekv_types::{RangeId, Route};
use std::{collections::BTreeMap, time::Duration};

type Fault = fn(&mut Nemesis, &mut Cluster, usize);

/// Each with its weight. A run uses a random part of them, so that rare pairs meet.
const FAULTS: [(&str, u32, Fault); 28] = [
    ("fault: kill", 6, |_, cluster, node| crash(cluster, &[node], Cluster::kill)),
    ("fault: kill all", 1, |_, cluster, _| crash(cluster, &Vec::from_iter(cluster.nodes()), Cluster::kill)),
    ("fault: power cut", 4, |_, cluster, node| crash(cluster, &[node], Cluster::cut_power)),
    ("fault: power cut of several", 2, |_, cluster, node| faults::cut_several(cluster, node)),
    ("fault: clean stop", 2, |_, cluster, node| faults::stop(cluster, node)),
    ("fault: pause", 4, |_, cluster, node| faults::pause(cluster, node)),
    ("fault: long absence", 1, |_, cluster, node| absence::long_absence(cluster, node)),
    ("fault: a guard ends", 2, |_, cluster, node| absence::race_a_guard(cluster, node)),
    ("fault: partition", 8, |_, cluster, node| faults::partition(cluster, node)),
    ("fault: bad links", 4, |_, cluster, node| faults::degrade_links(cluster, node)),
    ("fault: broken connections", 2, |_, cluster, node| faults::break_connections(cluster, node)),
    ("fault: stalled disk", 3, |_, cluster, node| faults::stall(cluster, node)),
    ("fault: hung reads", 2, |_, cluster, node| faults::hang_reads(cluster, node)),
    ("fault: slow disk", 2, |_, cluster, node| faults::slow_disk(cluster, node)),
    ("fault: slow node", 2, |_, cluster, node| faults::slow_node(cluster, node)),
    ("fault: full file system", 2, |_, cluster, node| faults::fill(cluster, node)),
    ("fault: failed sync", 1, |_, cluster, node| faults::fail_sync(cluster, node)),
    ("fault: clock jump", 1, |_, cluster, node| faults::jump_clock(cluster, node)),
    ("fault: empty disk", 2, Nemesis::wipe),
    ("fault: old disk", 3, Nemesis::roll_back),
    ("fault: a replaced disk returns", 2, Nemesis::put_back),
    ("fault: a second machine takes a name", 1, Nemesis::displace),
    ("fault: damage", 4, Nemesis::damage),
    ("fault: damage to each node in turn", 2, Nemesis::damage_in_turn),
    ("fault: death", 1, Nemesis::destroy),
    ("fault: join", 1, |_, cluster, node| faults::join(cluster, node)),
    ("fault: drain", 2, Nemesis::drain),
    ("fault: burst of load", 4, |_, cluster, node| faults::burst(cluster, node)),
];

/// More, for nodes that have drives.
const DRIVE_FAULTS: [(&str, u32, Fault); 13] = [
    ("fault: a drive hangs", 5, |_, cluster, node| drive_faults::trouble(cluster, node, Trouble::Hangs)),
    ("fault: a drive fails", 3, |_, cluster, node| drive_faults::trouble(cluster, node, Trouble::Fails)),
    ("fault: a drive keeps failing", 1, |_, cluster, node| drive_faults::keep_failing(cluster, node)),
    ("fault: a drive is unmounted", 3, |_, cluster, node| drive_faults::trouble(cluster, node, Trouble::Unmounted)),
    ("fault: a drive is busy", 1, |_, cluster, node| drive_faults::trouble(cluster, node, Trouble::Busy)),
    ("fault: a drive fills up", 2, |_, cluster, node| drive_faults::fill(cluster, node)),
    ("fault: drives exchange paths", 2, |_, cluster, node| drive_faults::exchange(cluster, node)),
    ("fault: a drive is taken off the list", 2, |_, cluster, node| drive_faults::take_off_list(cluster, node)),
    ("fault: a drive is swapped", 3, Nemesis::swap_drive),
    ("fault: a drive comes back old", 3, Nemesis::roll_drive_back),
    ("fault: a swapped drive returns", 1, Nemesis::put_drive_back),
    ("fault: empty flash beside its drives", 8, |it, cluster, node| it.swap_flash(cluster, node, false)),
    ("fault: old flash beside its drives", 3, |it, cluster, node| it.swap_flash(cluster, node, true)),
];

/// The faults of a run in which one disk decays all the time, so that values often have only one intact copy.
/// The first set gets members replaced, and the second leaves entries uncommitted.
const BESIDE_DECAY: [&[&str]; 2] = [
    &["kill", "pause", "partition", "full file system", "join", "drain", "burst of load", "a drive hangs"],
    &["kill", "kill all", "power cut", "power cut of several", "partition", "bad links", "broken connections"],
];

#[derive(Default)]
pub struct Nemesis {
    decays: bool,
    /// The node that may have lost something since the cluster was last whole.
    victim: Option<usize>,
    images: BTreeMap<usize, Media>,
    /// The disk that was last taken out of each machine.
    removed: BTreeMap<usize, Media>,
    /// The same for drives.
    removed_drives: BTreeMap<usize, HardDisk>,
    routes: BTreeMap<RangeId, Route>,
}

impl Nemesis {
    pub fn with_decay() -> Self {
        Self { decays: true, ..Self::default() }
    }

    fn decay(&mut self, cluster: &mut Cluster, node: usize) {
        let node = *self.victim.get_or_insert(node);
        cluster.coverage.hit("fault: decay");
        for _ in 0..8 {
            cluster.machines[node].media().damage(&mut cluster.dice, Damage::FlipValueBits);
        }
    }

    fn release_victim(&mut self, cluster: &mut Cluster) {
        let all_up = cluster.machines.iter().all(|machine| machine.is_up() == machine.is_in_service());
        if self.victim.is_some() && all_up && cluster.is_whole() {
            self.victim = None;
        }
    }

    /// The node that may lose its disk now: `wanted` if the cluster is whole, or else the last one again.
    fn choose_victim(&mut self, cluster: &mut Cluster, wanted: usize) -> Option<usize> {
        self.release_victim(cluster);
        Some(*self.victim.get_or_insert(wanted)).filter(|&node| cluster.machines[node].is_in_service())
    }

    fn wipe(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        self.removed.insert(node, cluster.swap_disk(node, None));
        revive_later(cluster, node);
    }

    fn put_back(&mut self, cluster: &mut Cluster, node: usize) {
        let wanted = cluster.dice.pick_any(self.removed.keys().copied()).unwrap_or(node);
        let Some(node) = self.choose_victim(cluster, wanted) else { return };
        let disk = self.removed.remove(&node);
        self.removed.insert(node, cluster.swap_disk(node, disk));
        revive_later(cluster, node);
    }

    /// The second machine has whatever disk it had, or a copy of the first one's. The first runs on for a while.
    fn displace(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node).filter(|_| cluster.machines.len() < faults::MAX_NODES)
        else {
            return;
        };
        let other = *self.victim.insert(cluster.displace(node));
        if cluster.dice.chance(30) {
            let copy = cluster.image(node);
            cluster.swap_disk(other, Some(copy));
        }
        cluster.start(other);
        later(cluster, Cluster::end_displaced);
    }

    fn roll_back(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        let Some(mut image) = self.images.get(&node).cloned() else { return };
        let later = cluster.image(node);
        if later.id == image.id && cluster.dice.chance(30) {
            image.mix_with(&mut cluster.dice, &later);
        }
        if cluster.dice.chance(30) {
            cluster.cut_power(node);
        }
        cluster.swap_disk(node, Some(image));
        revive_later(cluster, node);
    }

    fn swap_drive(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        let (bay, blank) = (cluster.dice.within(cluster.bays()), cluster.blank_drive());
        self.removed_drives.insert(node, drive_faults::replace(cluster, node, bay, blank));
    }

    fn put_drive_back(&mut self, cluster: &mut Cluster, node: usize) {
        let wanted = cluster.dice.pick_any(self.removed_drives.keys().copied()).unwrap_or(node);
        let Some(node) = self.choose_victim(cluster, wanted) else { return };
        let Some(drive) = self.removed_drives.remove(&node) else { return };
        let bay = cluster.dice.within(cluster.bays());
        self.removed_drives.insert(node, drive_faults::replace(cluster, node, bay, drive));
    }

    fn roll_drive_back(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        let Some(image) = self.images.get(&node) else { return };
        let bay = cluster.dice.within(cluster.bays());
        drive_faults::replace(cluster, node, bay, image.drives[bay].clone());
    }

    fn swap_flash(&mut self, cluster: &mut Cluster, node: usize, is_old: bool) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        let removed = cluster.swap_disk(node, self.images.get(&node).filter(|_| is_old).cloned());
        cluster.machines[node].media().meet_drives(removed.drives);
        revive_later(cluster, node);
    }

    fn damage(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node) else { return };
        let damage = cluster.dice.pick(&[&Damage::ALL[..], &[Damage::FlipValueBits; 3]].concat());
        if cluster.dice.chance(30) {
            let how = cluster.dice.pick(&[Cluster::kill, Cluster::cut_power]);
            crash(cluster, &[node], how);
        }
        cluster.damage(node, damage);
    }

    /// Each node's turn comes as soon as the cluster looks whole. A restart of all then shows whether it was.
    fn damage_in_turn(&mut self, cluster: &mut Cluster, _: usize) {
        let damage = cluster.dice.pick(&Damage::ALL);
        // Overwrites bring checkpoints and writes to the harmed files, which would mend most of it by chance.
        let is_quiet = cluster.dice.chance(70);
        if is_quiet {
            cluster.set_load(None);
            cluster.sleep(secs(6));
            for size_bytes in [500, 5000] {
                let (node, key) = (cluster.any_node(), format!("new/{}", cluster.now.as_micros()));
                cluster.put(node, &key, size_bytes).ok();
            }
        }
        if self.damage_each(cluster, damage) {
            cluster.coverage.hit("fault: every node was damaged in turn");
            let how = cluster.dice.pick(&[Cluster::kill, Cluster::cut_power]);
            crash(cluster, &Vec::from_iter(cluster.nodes()), how);
        }
        if is_quiet {
            cluster.set_load(Some(Load {
                keys: 0..cluster.shape.keys,
                edit_percent: 30,
                batch_percent: 15,
                ..Load::default()
            }));
        }
    }

    /// Returns false if the cluster was not whole in time.
    fn damage_each(&mut self, cluster: &mut Cluster, damage: Damage) -> bool {
        for node in cluster.nodes() {
            if !cluster.machines[node].is_in_service() {
                continue;
            }
            if !self.await_whole(cluster) {
                return false;
            }
            self.victim = Some(node);
            cluster.damage(node, damage);
        }
        true
    }

    fn await_whole(&mut self, cluster: &mut Cluster) -> bool {
        for _ in 0..5 {
            self.release_victim(cluster);
            if self.victim.is_none() {
                return true;
            }
            cluster.sleep(ms(500));
        }
        false
    }

    fn destroy(&mut self, cluster: &mut Cluster, node: usize) {
        let Some(node) = self.choose_victim(cluster, node).filter(|_| cluster.machines.len() < faults::MAX_NODES)
        else {
            return;
        };
        cluster.destroy(node);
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
                let is_new = |node| old.voters().chain(old.suspended()).all(|was| was != node);
                cluster.coverage.add("range: move", new.voters().any(is_new).into());
                cluster
                    .coverage
                    .add("range: a voter suspended", (new.suspended().count() > old.suspended().count()).into());
                cluster.coverage.add("range: a stand-in votes", new.stand_ins().any(|it| it.role.votes()).into());
                self.routes.insert(new.id, route.clone());
            }
        }
    }

    pub fn rampage(&mut self, cluster: &mut Cluster) {
        let percent = cluster.dice.pick(&[20, 50, 100]);
        let beside_decay = self.decays.then(|| cluster.dice.pick(&BESIDE_DECAY));
        let for_drives = DRIVE_FAULTS.iter().filter(|_| cluster.shape.drives.count > 0);
        let chosen = FAULTS.iter().chain(for_drives).filter(|fault| match beside_decay {
            Some(names) => names.iter().any(|name| fault.0.ends_with(name)),
            None => fault.0.ends_with("load") || cluster.dice.chance(percent),
        });
        let deck: Vec<_> = chosen.flat_map(|fault| std::iter::repeat_n(fault, fault.1 as usize)).collect();
        let longest_gap = cluster.dice.pick(&[secs(1), secs(3), secs(6)]);
        let end = cluster.now + cluster.shape.fault_time;
        if cluster.dice.chance(50) {
            cluster.coverage.hit("fault: rash orders");
            cluster.meddling_until = Duration::MAX;
        }
        cluster.set_load(Some(Load {
            keys: 0..cluster.shape.keys,
            edit_percent: 30,
            batch_percent: 15,
            ..Load::default()
        }));
        while cluster.now < end {
            let gap = cluster.dice.spread(longest_gap / 32..longest_gap);
            let node = cluster.lurk(gap);
            cluster.check_deadlines();
            self.observe(cluster);
            if cluster.dice.chance(10) {
                cluster.audit();
            }
            if self.decays {
                self.decay(cluster, node);
            }
            // A purge excuses any later 410, so only a quarter of the shapes have them.
            if cluster.shape.keys == 24 && cluster.dice.chance(20) {
                cluster.coverage.hit("operator: a purge begun");
                crate::purges::begin_purge(cluster, node);
            }
            let &(name, _, fault) = cluster.dice.pick(&deck);
            if cluster.machines[node].is_in_service() {
                tracing::info!("{name} (n{node})");
                cluster.coverage.hit(name);
                fault(self, cluster, node);
            }
        }
        cluster.end_faults();
        cluster.replace_the_awaited();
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

    fn damage(&mut self, node: usize, damage: Damage) {
        tracing::info!("{damage:?} on n{node}");
        for _ in 0..self.dice.pick(&[1, 1, 12]) {
            self.machines[node].media().damage(&mut self.dice, damage);
        }
    }

    fn end_displaced(&mut self) {
        for node in self.nodes() {
            if self.machines[node].displaced {
                self.kill(node);
            }
        }
    }

    /// Mends every link and disk, and runs just the machines that are in service.
    pub fn end_faults(&mut self) {
        (self.calm, self.meddling_until) = (true, Duration::ZERO);
        self.script = Default::default();
        self.end_displaced();
        self.heal_network();
        for node in self.nodes() {
            let machine = &mut self.machines[node];
            (machine.stalled_until, machine.disk_time) = (Duration::ZERO, self.shape.disk_time.clone());
            (machine.reads_hang_until, machine.fail_next_sync, machine.fuse) = (Duration::ZERO, false, None);
            machine.restore_room();
            machine.cap_disk(None);
            machine.loop_costs = Default::default();
            self.end_drive_troubles(node);
            if self.machines[node].is_in_service() {
                self.start(node);
            }
        }
        self.after(secs(30), Self::find_moved_peers);
    }
}
