//! Two sites, and the real mirror between them, while both have faults and the mirror's processes come and go.
//!
//! | File | Its job |
//! |---|---|
//! | `far.rs` | The second cluster |
//! | `link.rs` | The mirror's requests, and their faults |
//! | `folders.rs` | The source's clients, and the states that they have made |
//! | `pair.rs` | The operator's commands |
//! | `operator.rs` | Switches and drills, and what must hold after each |
//! | `mishaps.rs` | A rollback or a `recover` at either site, and `--install-now` |
//! | `standby.rs` | Restores of made-up backups, in another prefix |

mod far;
mod folders;
mod link;
mod mishaps;
mod operator;
mod pair;
mod standby;

pub(super) use {folders::prefix, standby::folder as standby_folder};

use super::large::COLLECTED_WITHIN;
use crate::{Cluster, Nemesis, Shape, secs};

impl Shape {
    pub(crate) fn suit_a_site(&mut self) {
        let (settings, usual) = (&mut self.settings, Self::default().settings);
        (settings.receipt_life, settings.keep_changes) = (usual.receipt_life, usual.keep_changes);
        (settings.scan_life, settings.storage.capacity_bytes) = (usual.scan_life, 32 << 20);
    }
}

impl Cluster {
    /// This cluster gets every kind of fault, and is the source or the target at first.
    pub(crate) fn rampage_with_two_sites(&mut self) {
        let mut far = Shape::draw(&mut self.dice);
        far.suit_a_site();
        self.start_servers();
        self.start_far_site(far);
        self.shape.fault_time += secs(25);
        self.spawn_client(operator::operate);
        if self.dice.chance(50) {
            self.spawn_client(standby::keep_standby);
        }
        Nemesis::default().rampage(self);
        self.set_load(None);
        // Once half of the nodes have rebooted, a change of rules waits for a dead one. So does a promotion.
        self.eventually("not forgotten", Self::forget_the_dead);
        self.await_clients();
        self.finish_far_site();
        self.clear_site();
    }

    /// Once its keys are deleted, no staged row may still keep a large value's pieces.
    fn clear_site(&mut self) {
        self.start_servers();
        let deadline = self.now + COLLECTED_WITHIN;
        while let pieces = self.list_internal("large")
            && !pieces.as_ref().is_ok_and(Vec::is_empty)
        {
            assert!(self.now < deadline, "pieces kept: a site has {pieces:?}");
            self.sleep(secs(4));
        }
        self.stop_servers();
        self.eventually("no progress", |cluster| cluster.delete_internal("copy/"));
    }
}
