//! What every replica does as time passes.

use crate::core::Core;
use oncekv_storage::Result;

impl Core {
    pub fn tick_replicas(&mut self) -> Result<()> {
        if std::mem::take(&mut self.routes_changed) {
            self.drop_obsolete();
        }
        let (now, each_second) = (self.now.moment, self.peers.tick.is_multiple_of(10));
        let may_stand = !self.peers.own.stopping && !self.peers.own.stalled;
        let (mut led, mut retained_bytes, mut partners) = (Vec::new(), 0, std::collections::BTreeSet::new());
        for (&id, replica) in &mut self.replicas {
            self.metrics.elections_total += u64::from(replica.group.tick(&self.peers, may_stand, &mut self.rng));
            self.metrics.failovers_total += replica.group.take_failovers();
            replica.watchers.retain(|_, watcher| now < watcher.deadline);
            if each_second {
                replica.meter.roll(replica.group.is_whole());
                partners.extend(replica.group.partners());
                let route = self.routes.find(&replica.range().span.start).filter(|route| route.range.id == id);
                route.into_iter().for_each(|route| replica.group.learn_members(&route.range));
            }
            let group = &replica.group;
            if group.committed() == group.last().index || group.committed() != replica.progress.0 {
                replica.progress = (group.committed(), now);
            }
            if group.has_news() {
                self.dirty.insert(id);
            }
            led.extend(group.is_leader().then_some(id));
            retained_bytes += group.retained_bytes();
        }
        partners.into_iter().for_each(|node| self.watch(node));
        led.into_iter().for_each(|range| self.steer(range));
        self.trim_logs(retained_bytes);
        if each_second { self.salvage() } else { Ok(()) }
    }

    /// Shortens the longest logs. One that a follower is about to need may grow until all are twice the limit.
    fn trim_logs(&mut self, retained_bytes: u64) {
        let limit_bytes = self.settings.retained_log_bytes;
        if retained_bytes <= limit_bytes {
            return;
        }
        let mut sizes: Vec<_> = self.replicas.values().map(|replica| replica.group.retained_bytes()).collect();
        sizes.sort_unstable();
        let mut left_bytes = limit_bytes / 8 * 7;
        let fair_bytes = (1..=sizes.len() as u64).rev().zip(sizes).find_map(|(sharing, bytes)| {
            let fair_bytes = left_bytes / sharing;
            left_bytes -= bytes.min(fair_bytes);
            (bytes > fair_bytes).then_some(fair_bytes)
        });
        for (&id, replica) in &mut self.replicas {
            let needed = self.recovery.needed_after(id).filter(|_| retained_bytes < 2 * limit_bytes);
            replica.group.trim(needed.unwrap_or(u64::MAX), fair_bytes.unwrap_or(u64::MAX));
        }
    }
}
