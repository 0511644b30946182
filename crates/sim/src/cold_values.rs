//! Runs in which values that nobody touches lie on drives throughout the faults, and some are then deleted and purged.

use crate::{Cluster, Machine, secs};
use oncekv_service::Request;

const OLD_KEYS: usize = 12;
/// The check of linearizability passes over these.
const SECRETS: [(&str, usize); 3] = [("front-secret/a", 1500), ("front-secret/b", 9000), ("front-secret/c", 14_000)];
const MARK: &[u8] = b"\xffCOLD\x00\xfe";

impl Cluster {
    /// Runs the faults, in half of the runs with drives between those two steps.
    pub(crate) fn beside_cold_values(&mut self, faults: impl FnOnce(&mut Self)) {
        if self.bays().is_empty() || self.dice.chance(50) {
            return faults(self);
        }
        self.wait_until_healthy();
        // They lie on both sides of the load's keys, among which it deletes whole spans.
        let old_key = |number: usize| format!("{}old/{number:02}", if number < OLD_KEYS / 2 { "-" } else { "" });
        self.write_each(&Vec::from_iter((0..OLD_KEYS).map(old_key)), Some(7000));
        for (name, size_bytes) in SECRETS {
            let value = [MARK, &self.clients.fresh_bytes(size_bytes)].concat();
            self.insist(Request::Write(Self::write_of(name, Some(value.into()))));
        }
        faults(self);
        self.set_load(None);
        self.wait_for_all_calls();
        // A purge needs every node, and room.
        if self.machines.iter().all(Machine::is_in_service) && !self.is_short_of_space() {
            self.purge_secrets();
        }
    }

    fn purge_secrets(&mut self) {
        self.wait_until_whole();
        let (node, bay) = (self.any_node(), self.dice.within(self.bays()));
        let old = self.machines[node].media().drives[bay].clone();
        for (name, _) in SECRETS {
            self.insist(Request::Write(Self::write_of(name, None)));
        }
        self.purge_and_search();
        if old.holds(MARK) {
            self.coverage.hit("drive: a deleted value purged");
            self.wait_until_whole();
            crate::drive_faults::replace(self, node, bay, old);
            self.sleep(secs(9));
            self.end_faults();
            self.wait_until_whole();
            self.purge_and_search();
        }
    }

    fn wait_until_whole(&mut self) {
        self.make_room_for_repairs();
        self.eventually("not verified", |cluster| {
            cluster.healthy_status().and_then(|_| cluster.verify()).and_then(|()| cluster.healthy_status())
        });
    }

    fn purge_and_search(&mut self) {
        self.eventually("not purged", |cluster| match &cluster.purge(None).problems[..] {
            [] => Ok(()),
            problems => Err(format!("{problems:?}")),
        });
        let places = Vec::from_iter(self.machines.iter().map(|it| it.media().find(MARK)));
        assert!(places.iter().all(Option::is_none), "not erased: a purge has left a deleted value in {places:?}");
    }
}
