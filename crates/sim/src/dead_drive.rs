//! Random runs in which a drive dies, or keeps failing, and nobody replaces it.
//!
//! Its node must become whole again without it, whatever else happens to that node meanwhile. Puts go on throughout.

use crate::{Cluster, Load, Shape, Trouble, faults::crash, ms, secs};
use oncekv_types::{DriveState, Key, Space, Value};

/// Nothing overwrites these.
const OLD_KEYS: usize = 24;
const OLD_BYTES: usize = 12_000;

impl Shape {
    pub(crate) fn suit_a_dead_drive(&mut self) {
        self.settings.repair_after = self.settings.repair_after.min(secs(10));
        self.settings.storage.capacity_bytes = 8 << 20;
    }
}

impl Cluster {
    pub(crate) fn suffer_a_dead_drive(&mut self) {
        self.coverage.hit("run: a drive that never returns");
        self.meddling_until = self.now;
        self.wait_until_healthy();
        // They lie on both sides of the load's keys, among which it deletes whole spans.
        let keys = (0..OLD_KEYS).map(|number| format!("{}old/{number:02}", if number % 2 == 0 { "-" } else { "" }));
        let keys = Vec::from_iter(keys);
        self.write_each(&keys, Some(OLD_BYTES));
        let old = Vec::from_iter(keys.iter().map(|key| (Key::new(Space::User, key), self.value_of(key))));
        let load = Load { keys: 0..self.shape.keys, edit_percent: 30, batch_percent: 15, ..Load::default() };
        self.set_load(Some(Load { gap: ms(50)..ms(900), ..load }));
        self.sleep(secs(5));

        let all = self.nodes().flat_map(|node| self.bays().map(move |bay| (node, bay)));
        let (node, bay) = all.max_by_key(|&(node, bay)| self.machines[node].media().drives[bay].used_bytes()).unwrap();
        let trouble = self.dice.pick(&[Trouble::Hangs, Trouble::Fails, Trouble::Unmounted]);
        self.machines[node].media().has_lost_a_drive = true;
        if self.dice.chance(30) {
            self.coverage.hit("drive: keeps failing for good");
            self.fail_again_and_again(node, bay, u32::MAX);
        } else {
            self.trouble_drive(node, bay, Some(trouble));
        }
        for _ in 0..self.dice.within(0..3) {
            let lacks_values = |cluster: &Self| cluster.machines[node].is_up() && cluster.has_lost_values(node);
            if self.run_until(secs(20), lacks_values) {
                self.coverage.hit("drive: a crash while its values are repaired");
                let (delay, how) = (self.dice.spread(ms(50)..secs(2)), self.dice.pick(&[Self::kill, Self::cut_power]));
                self.sleep(delay);
                crash(self, &[node], how);
            }
        }
        self.eventually("lost drive not repaired", |cluster| {
            let disk = cluster.machines[node].is_up().then(|| cluster.metrics(node).disk).ok_or("it is down")?;
            let is_given_up = disk.drives().iter().any(|drive| drive.state == DriveState::Lost);
            (is_given_up && disk.missing_values == 0).then_some(()).ok_or_else(|| format!("n{node} says {disk:?}"))
        });
        self.check_copies_beside(node, bay, &old);
        for key in keys.iter().step_by(6) {
            self.eventually("no progress", |cluster| {
                cluster.put(node, &format!("{key}-new"), OLD_BYTES).map_err(|error| format!("a put gets {error:?}"))
            });
        }
        self.end_faults();
        let blank = self.blank_drive();
        self.lose_drive(node, bay, blank);
    }

    fn has_lost_values(&self, node: usize) -> bool {
        self.drives(node).iter().any(|drive| drive.state == DriveState::Lost && drive.live_bytes > 0)
    }

    /// The node says that it lacks nothing, so its other disks must have each value of its ranges.
    fn check_copies_beside(&mut self, node: usize, bay: usize, values: &[(Key, Value)]) {
        let (mut rest, routes) = (self.image(node), self.routes(node));
        rest.drives.remove(bay);
        for (key, value) in values {
            let mut settled = routes.iter().map(|it| &it.range).filter(|it| it.span.contains(key) && it.is_settled());
            let is_member = settled.any(|range| range.full_voters().any(|voter| voter == self.id(node)));
            let has_it = rest.holds(&value.bytes()[100..132]);
            assert!(!is_member || has_it, "false claim: n{node} has {key:?} only on the drive that it has lost");
        }
    }

    /// It is never away for long, and stays only long enough to be found.
    pub(crate) fn fail_again_and_again(&mut self, node: usize, bay: usize, times: u32) {
        if times > 0 && !self.calm {
            let time = self.shape.drives.probe_every + ms(300);
            self.trouble_drive(node, bay, Some(Trouble::Fails));
            self.after(time, move |cluster| cluster.trouble_drive(node, bay, None));
            self.after(2 * time, move |cluster| cluster.fail_again_and_again(node, bay, times - 1));
        }
    }
}
