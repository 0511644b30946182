//! Random runs in which one disk's values are damaged unnoticed while a node lags, and a third node then crashes.
//!
//! Only one disk loses anything. So what is saved after the damage must be served while the third is still away.

use crate::{Cluster, Cut, Damage, Load, secs};
use oncekv_service::Request;

const DRAFTS: usize = 6;

fn draft(number: usize) -> String {
    format!("{}/draft", Load::key(number * 7))
}

impl Cluster {
    pub(crate) fn suffer_hidden_damage(&mut self) {
        self.coverage.hit("run: hidden damage, and a crash");
        self.wait_until_healthy();
        let lagging = self.any_node();
        let damaged = self.dice.pick_any(self.nodes().filter(|&node| node != lagging)).expect("there are three");
        let others = self.nodes().filter(|&node| node != lagging && node != damaged);
        let lost = self.dice.pick_any(others).expect("there are three");

        self.save_some_drafts(lost);
        self.isolate(lagging, Cut::Drop);
        self.set_load(Some(Load { keys: 0..self.shape.keys, ..Load::default() }));
        self.sleep(secs(3));
        self.save_some_drafts(lost);
        // The damage is to values that are known to be committed. Any other makes a range wait for all its members.
        self.set_load(None);
        self.wait_for_all_calls();
        self.sleep(secs(3));
        for _ in 0..40 {
            self.machines[damaged].media().damage(&mut self.dice, Damage::FlipValueBits);
        }
        let saved = self.save_some_drafts(lost);

        self.kill(lost);
        if self.dice.chance(50) {
            self.kill(damaged);
            self.start(damaged);
        }
        self.heal_network();
        for key in saved {
            self.eventually("no service", |cluster| {
                cluster.get(lagging, &key).map_err(|error| format!("a get of {key} got {error:?}"))
            });
        }
        self.end_faults();
    }

    /// Returns the keys whose saves were acknowledged.
    fn save_some_drafts(&mut self, node: usize) -> Vec<String> {
        let mut saved = Vec::new();
        for key in (0..DRAFTS).map(draft) {
            if self.dice.chance(60) {
                let new_bytes = self.dice.chance(30).then_some(16_000);
                let write = self.save_draft(&key, new_bytes);
                saved.extend(self.call(node, Request::Write(write)).is_ok().then_some(key));
            }
        }
        saved
    }
}
