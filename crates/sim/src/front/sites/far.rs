//! A second cluster, which follows the first one's time, and has faults of its own.

use crate::{Cluster, Cut, Load, Shape, faults, ms, secs};
use std::time::Duration;

/// How often it catches up with the first cluster. That is also the delay between the sites.
const STEP: Duration = ms(4);

type Fault = fn(&mut Cluster, usize);

const FAULTS: [Fault; 11] = [
    |cluster, node| faults::crash(cluster, &[node], Cluster::kill),
    |cluster, node| faults::crash(cluster, &[node], Cluster::cut_power),
    cut_several,
    faults::pause,
    faults::partition,
    faults::degrade_links,
    faults::break_connections,
    faults::stall,
    faults::slow_disk,
    |cluster, _| cluster.nodes().for_each(|node| faults::fill(cluster, node)),
    crate::purges::begin_purge,
];

/// A source remembers four full stops. A mirror that has had no round beside more can't tell that it has lost nothing.
fn cut_several(cluster: &mut Cluster, first: usize) {
    const EVENT: &str = "fault: power cut of several";
    if cluster.coverage.times(EVENT) < 3 {
        cluster.coverage.hit(EVENT);
        faults::cut_several(cluster, first);
    }
}

impl Cluster {
    pub(super) fn start_far_site(&mut self, shape: Shape) {
        let mut far = Self::new(self.dice.within(0..=u64::MAX), shape);
        let skew_ms = self.dice.pick(&[0, 0, -3000, 3000]);
        far.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = skew_ms);
        far.start_servers();
        far.work_as_far_site();
        self.front_ends.far = Some(far.into());
        let faults_per_mille = self.dice.pick(&[0, 1, 3]);
        self.step_far_site(faults_per_mille);
    }

    fn work_as_far_site(&mut self) {
        self.calm = false;
        self.set_load(Some(Load { keys: 0..self.shape.keys, gap: ms(100)..secs(2), ..Load::default() }));
        if self.dice.chance(50) {
            self.meddling_until = Duration::MAX;
        }
    }

    /// Copies all disks at once. The function that it returns goes back to those copies.
    pub(super) fn prepare_rollback(&mut self) -> Box<dyn FnOnce(&mut Self)> {
        let images = Vec::from_iter(self.nodes().map(|node| self.image(node)));
        Box::new(|far| {
            far.end_faults();
            far.roll_all_back(images);
            far.work_as_far_site();
        })
    }

    /// Cuts a node off. The function that it returns destroys several others, and recovers.
    pub(super) fn prepare_recovery(&mut self) -> Box<dyn FnOnce(&mut Self)> {
        self.end_faults();
        self.eventually("not verified", Self::verify);
        self.work_as_far_site();
        let lagging = self.any_node();
        self.isolate(lagging, Cut::Drop);
        Box::new(move |far| {
            // It catches up in some ranges, and so may have a large value's row without its pieces.
            if far.dice.chance(70) {
                far.end_faults();
                let time = far.dice.spread(ms(20)..secs(2));
                far.sleep(time);
            }
            far.lose_others_and_recover(lagging);
            far.work_as_far_site();
        })
    }

    fn step_far_site(&mut self, faults_per_mille: u32) {
        let is_resting = !self.has_load();
        let Some(far) = &mut self.front_ends.far else { return };
        let span = tracing::error_span!("far").entered();
        far.sleep(self.now.saturating_sub(far.now));
        if self.calm && !far.calm {
            far.end_faults();
            far.set_load(None);
        } else if !self.calm && !is_resting && far.dice.within(0..1000) < faults_per_mille {
            let (fault, node) = (far.dice.pick(&FAULTS), far.any_node());
            self.coverage.hit("sites: a fault at the far site");
            fault(far, node);
        }
        drop(span);
        self.run_clients();
        self.after(STEP, move |cluster| cluster.step_far_site(faults_per_mille));
    }

    /// Gives it the checks with which any run ends.
    pub(super) fn finish_far_site(&mut self) {
        let _span = tracing::error_span!("far").entered();
        let mut far = self.front_ends.far.take().expect("it has been started");
        far.clear_site();
        far.finish();
        self.digest_bytes(&far.digest().to_le_bytes());
    }
}
