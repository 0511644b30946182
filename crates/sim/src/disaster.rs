//! Random runs that lose more nodes than the promises allow, and then do what `oncekv recover` does.
//!
//! Keys that its previews don't name must keep every promise. Where a preview keeps a copy, a key may go back, but
//! not to before all replicas last agreed. Afterwards, all keys keep every promise again, even though
//! some of the disks that were given up start again, often while the survivors are silent. The lost nodes may also be
//! started empty too early, and a survivor may go back to its disk of just after the recovery.

use crate::{Cluster, Cut, Load, Media, Trouble, checks::RECOVERY, faults::MAX_NODES, losses::Loss, ms, secs};
use futures_util::FutureExt;
use oncekv_placement::rescue::{self, LEAP, Plan, Rescue, era};
use oncekv_service::{Answer, Request};
use oncekv_types::{
    Change, Descriptor, Error, Key, NodeId, Space, Span, Write, recovered_rules_key, unconfirmed_access_key,
    unconfirmed_rules_key,
};
use std::{collections::BTreeSet, time::Duration};

/// How often the operator forces ranges again with crashes in every step, before one try in which those ranges have none.
const TROUBLED_REPEATS: usize = 2;

/// After a crash, the operator pauses for 2 s, and the next preview waits out the dead nodes and the stuck ranges for 4 s
/// each, and perhaps placement for 3 s. So no system fits many more than six such tries into [`RECOVERY`].
const PER_INTERRUPTION: Duration = secs(15);

/// What has happened since the operator began to recover.
#[derive(Default)]
struct Recovery {
    /// When all replicas last agreed.
    agreed: Duration,
    losses: Vec<Loss>,
    /// The keys whose writes a preview has found unapplied.
    named: Vec<Span>,
    forced: Vec<Descriptor>,
    rebooted: BTreeSet<NodeId>,
    /// The tries that a crash has ended.
    interruptions: u32,
}

impl Recovery {
    /// Whether this recovery has made the range.
    fn has_made(&self, range: &Descriptor) -> bool {
        let is_from = |lost: &Descriptor| lost.span.covers(&range.span) && era(lost.generation) < era(range.generation);
        // A preview gives a late generation to keys whose route is lost, but only a recovery numbers its members so.
        range.members.iter().any(|member| member.replica.0 >= LEAP) && self.forced.iter().any(is_from)
    }

    fn has_rebooted_a_member(&self, range: &Descriptor) -> bool {
        range.nodes().any(|node| self.rebooted.contains(&node))
    }
}

/// The ranges during whose forcing a node may crash.
#[derive(Clone, Copy, PartialEq)]
enum Crashes {
    InLostRanges,
    InAll,
}

impl Cluster {
    pub(crate) fn suffer_disaster(&mut self) {
        self.coverage.hit("run: a loss beyond the promises");
        self.work_for_a_while();
        self.settle();
        let agreed = self.now;

        let lagging = self.any_node();
        if self.dice.chance(50) {
            self.isolate(lagging, Cut::Drop);
        }
        self.work_for_a_while();
        if self.machines.len() < MAX_NODES && self.dice.chance(30) {
            self.coverage.hit("operator: a node joins shortly before a loss");
            self.join();
            self.work_for_a_while();
        }
        let mut dead = vec![self.lurk(secs(2))];
        for _ in 1..self.dice.within(2..self.machines.len()) {
            dead.extend(self.dice.pick_any(self.nodes().filter(|node| !dead.contains(node))));
        }
        let (without_values, lost_at) = (self.keys_that_outlast_their_values(&dead), self.now);
        self.coverage.add("run: stand-ins outlast all values", without_values.len() as u64);
        let lose = self.dice.pick(&[Self::destroy, Self::give_up]);
        dead.iter().for_each(|&node| lose(self, node));
        self.end_faults();
        if self.dice.chance(30) {
            self.coverage.hit("operator: lost nodes start empty before a recovery");
            dead.iter().for_each(|&node| self.take_over(node));
            self.work_for_a_while();
            self.end_faults();
        }
        self.sleep(secs(2));
        self.set_load(None);
        self.wait_for_all_calls();
        self.check_history();

        self.sleep(rescue::WAIT);
        self.hide_a_drive_from_recovery(&dead);
        let mut recovery = Recovery { agreed, ..Recovery::default() };
        self.recover_until(&mut recovery, |_| Ok(()));
        // Otherwise ranges may still be waiting as the lost nodes are replaced.
        if self.dice.chance(70) {
            self.recover_after_reboots(&mut recovery);
        }
        let first = recovery.losses.len();
        let survivor = self.any_node();
        let image = self.dice.chance(50).then(|| self.image(survivor));
        let percent = self.dice.pick(&[50, 100]);
        for &node in &dead {
            if self.machines.len() < MAX_NODES && self.dice.chance(percent) {
                self.join();
            } else if self.machines[node].destroyed {
                self.take_over(node);
            }
        }
        self.recover_until(&mut recovery, |cluster| {
            without_values.iter().try_for_each(|key| cluster.delete_if_unreadable(key, lost_at))?;
            cluster.healthy_status().map(drop)
        });
        let Recovery { losses, named, rebooted, .. } = recovery;
        // A survivor that reboots beside a dead voter can stop ranges that were still serving at the preview.
        let late: Vec<_> = losses[first..].iter().map(|loss| &loss.span).collect();
        assert!(late.is_empty() || !rebooted.is_empty(), "second recovery: the first missed {late:?}");
        self.coverage.add("operator: a range forced by a later recovery", (losses.len() - first) as u64);
        self.accept(&losses, &named);
        self.work_for_a_while();
        if let Some(image) = image.filter(|_| losses.len() == first) {
            self.go_back_to(survivor, image);
        }
        if self.dice.chance(70) {
            self.coverage.hit("operator: the survivors are silent as lost disks start");
            for node in self.nodes() {
                let silence = self.dice.spread(secs(2)..secs(8));
                self.pause(node, silence, false);
            }
        }
        for node in dead {
            if self.machines[node].destroyed && self.dice.chance(80) {
                self.coverage.hit("operator: a disk that was given up starts again");
                self.resurrect(node);
            }
        }
        self.work_for_a_while();
        self.end_faults();
    }

    /// Those whose values a survivor lacks, in the ranges that go on without any of their full voters. `recover` leaves
    /// such ranges alone.
    fn keys_that_outlast_their_values(&self, dead: &[usize]) -> Vec<String> {
        let is_dead = |node| dead.contains(&self.number(node));
        let tables = Vec::from_iter(self.machines.iter().flat_map(|it| &it.process).map(|it| it.node.routes()));
        let ranges = tables.iter().flat_map(|table| table.iter()).map(|route| &route.range);
        let go_on =
            Vec::from_iter(ranges.filter(|range| range.full_voters().all(is_dead) && !range.has_quorum(is_dead)));
        let is_lost = |name: &String| {
            let key = Key::new(Space::User, name);
            let members = go_on.iter().filter(|range| range.span.contains(&key)).flat_map(|range| range.nodes());
            let mut survivors =
                members.filter(|&it| !is_dead(it)).flat_map(|it| &self.machines[self.number(it)].process);
            survivors.any(|it| it.node.lacks_value(&key))
        };
        self.written_keys().into_iter().filter(is_lost).collect()
    }

    /// Only users can replace a value that such a range has lost.
    fn delete_if_unreadable(&mut self, key: &str, lost_at: Duration) -> Result<(), String> {
        let node = self.any_node();
        if self.get(node, key) == Err(Error::Unreadable) {
            let is_new = self.record.has_stored_since(key, lost_at);
            assert!(!is_new, "unannounced loss: {key} was stored after the nodes were lost, and is unreadable");
            self.coverage.hit("operator: an unreadable key deleted");
            self.delete(node, key).map_err(|error| format!("a delete of {key} got {error:?}"))?;
        }
        Ok(())
    }

    /// A survivor's drive is away for a while, during the preview or the recovery itself.
    fn hide_a_drive_from_recovery(&mut self, dead: &[usize]) {
        if self.bays().is_empty() || self.dice.chance(30) {
            return;
        }
        let node = self.dice.pick_any(self.nodes().filter(|node| !dead.contains(node))).expect("one survives");
        let bay = self.dice.within(self.bays());
        let (delay, time) = (self.dice.within(ms(0)..secs(12)), self.dice.spread(secs(2)..secs(16)));
        self.after(delay, move |cluster| cluster.trouble_drive(node, bay, Some(Trouble::Unmounted)));
        self.after(delay + time, move |cluster| cluster.trouble_drive(node, bay, None));
    }

    fn go_back_to(&mut self, node: usize, image: Media) {
        self.coverage.hit("operator: a disk from just after a recovery");
        self.settle();
        self.swap_disk(node, Some(image));
        if self.dice.chance(50) {
            self.isolate(node, Cut::Drop);
        }
        self.start(node);
        self.work_for_a_while();
        self.heal_network();
        self.settle();
    }

    pub(crate) fn work_for_a_while(&mut self) {
        self.meddling_until = Duration::MAX;
        self.set_load(Some(Load { keys: 0..self.shape.keys, ..Load::default() }));
        let time = self.dice.spread(ms(500)..secs(5));
        self.sleep(time);
    }

    /// Stops the load, and waits until all replicas agree.
    pub(crate) fn settle(&mut self) {
        self.meddling_until = self.now;
        self.set_load(None);
        self.wait_for_all_calls();
        self.eventually("not verified", Self::verify);
        self.eventually("wrong count", Self::compare_counts);
    }

    /// Recovers whatever can't serve, and has the record go on from what is left.
    pub fn recover_and_accept(&mut self) {
        let mut recovery = Recovery::default();
        self.recover_until(&mut recovery, |_| Ok(()));
        self.recover_after_reboots(&mut recovery);
        self.accept(&recovery.losses, &recovery.named);
    }

    /// At least two are lost, and then start empty.
    pub(crate) fn lose_others_and_recover(&mut self, survivor: usize) {
        let mut dead = Vec::from_iter(self.nodes().filter(|&node| node != survivor));
        dead.truncate(self.dice.within(2..=dead.len()));
        dead.iter().for_each(|&node| self.destroy(node));
        self.end_faults();
        self.set_load(None);
        self.wait_for_recorded_calls();
        self.check_history();
        self.sleep(secs(2) + rescue::WAIT);
        let mut recovery = Recovery::default();
        self.recover_until(&mut recovery, |_| Ok(()));
        self.recover_after_reboots(&mut recovery);
        for node in dead {
            if self.machines[node].destroyed {
                self.take_over(node);
            }
        }
        self.recover_until(&mut recovery, |cluster| cluster.confirm_rules().and(cluster.healthy_status().map(drop)));
        self.accept(&recovery.losses, &recovery.named);
    }

    /// What `oncekv rule confirm` does.
    fn confirm_rules(&mut self) -> Result<(), String> {
        for key in [unconfirmed_access_key(), recovered_rules_key(), unconfirmed_rules_key()] {
            let (node, delete) = (self.any_node(), Write::new(key, Change::Delete, Default::default()));
            self.call(node, Request::Write(delete)).map_err(|error| format!("a confirmation got {error:?}"))?;
        }
        Ok(())
    }

    /// Gives each node its old disk, and has the record go on from there.
    pub(crate) fn roll_all_back(&mut self, images: Vec<Media>) {
        self.set_load(None);
        self.wait_for_all_calls();
        self.check_history();
        for (node, image) in images.into_iter().enumerate() {
            self.cut_power(node);
            self.swap_disk(node, Some(image));
        }
        self.record.sightings.note_rollback();
        self.point_risks.begin_recovery();
        self.sleep(secs(1));
        self.nodes().for_each(|node| self.start(node));
        self.accept(&[Loss { span: Span::all(), back_to: Some(Duration::ZERO) }], &[]);
    }

    /// A recovered range waits once its only voter has rebooted. Another recovery must end that, with the lost nodes dead.
    fn recover_after_reboots(&mut self, recovery: &mut Recovery) {
        if recovery.rebooted.is_empty() {
            return;
        }
        self.coverage.hit("operator: a recovery is repeated after a reboot");
        for _ in 0..self.dice.within(0..=TROUBLED_REPEATS) {
            _ = self.recover(recovery, Crashes::InAll);
        }
        self.recover_until(recovery, |cluster| {
            let left = cluster.preview_recovery()?;
            left.is_empty().then_some(()).ok_or(format!("there is still {left:?}"))
        });
    }

    /// Fails the run unless a recovery gets through, and `check` then passes, within one limit for all tries.
    fn recover_until(&mut self, recovery: &mut Recovery, check: impl Fn(&mut Self) -> Result<(), String>) {
        let (began, before) = (self.now, recovery.interruptions);
        while let Err(excuse) = self.recover(recovery, Crashes::InLostRanges).and_then(|()| check(self)) {
            let limit = RECOVERY.max(PER_INTERRUPTION * (recovery.interruptions - before));
            if self.now - began > limit {
                self.describe_nodes();
                panic!("not recovered: after {limit:?}, {excuse}");
            }
            self.sleep(ms(300));
        }
    }

    /// For a story that has carried these out itself.
    pub fn accept_losses_of(&mut self, rescues: &[Rescue]) {
        let loss = |it: &Rescue| Loss { span: it.range.span.clone(), back_to: it.kept.map(|_| Duration::ZERO) };
        let named = Vec::from_iter(rescues.iter().flat_map(|it| it.unapplied.clone()));
        self.accept(&Vec::from_iter(rescues.iter().map(loss)), &named);
    }

    /// Previews once, and goes ahead. Some nodes crash while they are being forced.
    fn recover(&mut self, recovery: &mut Recovery, crashes: Crashes) -> Result<(), String> {
        let via = self.any_node();
        let plan = self.plan_recovery(via)?;
        if let Some(too_few) = plan.too_few.as_ref().filter(|_| !plan.rescues.is_empty()) {
            self.coverage.hit("operator: too few nodes are left to recover");
            for name in too_few.lost.iter().take(too_few.to_replace) {
                let node = self.number(NodeId::of(name));
                if self.machines[node].destroyed {
                    self.take_over(node);
                }
            }
            return Err(format!("{too_few:?}"));
        }
        // This operator gives no drive up.
        let lacking = [&plan.with_away_drives[..], &plan.with_lost_drives].concat();
        if !lacking.is_empty() && !plan.rescues.is_empty() {
            self.coverage.hit("operator: a recovery waits for a drive");
            return Err(format!("{lacking:?} lack drives"));
        }
        let with_strays = plan.with_strays.clone();
        let rescues = self.vouch_for_recovery(via, plan)?;
        recovery.named.extend(rescues.iter().flat_map(|it| it.unapplied.clone()));
        for rescue in rescues {
            let (node, kept) = (self.number(NodeId::of(&rescue.node)), rescue.kept.is_some());
            tracing::info!("force {rescue:?}");
            let is_repeat = recovery.has_made(&rescue.range);
            let may_wait = kept && recovery.has_rebooted_a_member(&rescue.range);
            assert!(!is_repeat || may_wait, "second recovery: no reboot explains {rescue:?}");
            self.coverage.hit(if kept { "operator: a copy forced" } else { "operator: an empty range forced" });
            self.coverage
                .add("operator: a range forced that has no member left", (!rescue.stays_with_a_member()).into());
            recovery.losses.push(Loss { span: rescue.range.span.clone(), back_to: kept.then_some(recovery.agreed) });
            recovery.forced.push(rescue.range.clone());
            let force = self.submit(node, rescue.request());
            if (!is_repeat || crashes == Crashes::InAll) && self.dice.chance(10) {
                let delay = self.dice.spread(ms(1)..ms(300));
                self.sleep(delay);
                self.coverage.hit("operator: a crash during recovery");
                if self.dice.chance(50) {
                    self.kill(node);
                } else {
                    self.coverage.hit("operator: a reboot during recovery");
                    recovery.rebooted.insert(self.id(node));
                    self.cut_power(node);
                }
                self.start(node);
                // A person takes longer than this to go on.
                self.sleep(secs(2));
                recovery.interruptions += u32::from(!matches!(self.answer(force), Some(Ok(_))));
            }
            self.wait(force).map_err(|error| format!("forcing {rescue:?} got {error:?}"))?;
        }
        // A range whose rules were undone takes no put.
        let settled = self.settle_strays(via, &with_strays).inspect_err(|_| self.confirm_lasting_rules());
        for (stray, fate) in settled? {
            let crate::strays::Fate::Named(name) = fate else { continue };
            let is_free = recovery.losses.iter().any(|loss| loss.span.contains(&name))
                || self.record.may_be_absent(&name, self.now);
            assert!(is_free, "unannounced loss: {stray:?} was put over the value of {name:?}");
            recovery.losses.push(Loss { span: Span::only(&name), back_to: None });
        }
        Ok(())
    }

    /// What `oncekv recover` would show, asked at any node.
    pub fn preview_recovery(&mut self) -> Result<Vec<Rescue>, String> {
        let via = self.any_node();
        self.preview_recovery_at(via)
    }

    pub fn preview_recovery_at(&mut self, via: usize) -> Result<Vec<Rescue>, String> {
        Ok(self.plan_recovery(via)?.rescues)
    }

    pub fn plan_recovery(&mut self, via: usize) -> Result<Plan, String> {
        rescue::plan(self.asker(via)).now_or_never().expect("the cluster runs while it is asked")
    }

    /// What `oncekv recover` does first. Returns the rescues that are still needed.
    pub fn vouch_for_recovery(&mut self, via: usize, plan: Plan) -> Result<Vec<Rescue>, String> {
        let (planned, left) = (plan.rescues.len(), rescue::vouch(self.asker(via), plan.rescues, &plan.unreachable));
        let left = left.now_or_never().expect("the cluster runs while it is asked")?;
        self.coverage.add("operator: a vouch spares a range its recovery", (planned - left.len()) as u64);
        Ok(left)
    }

    pub(crate) fn asker(&mut self, via: usize) -> impl AsyncFnMut(Vec<Request>) -> Result<Vec<Answer>, String> {
        async move |requests: Vec<Request>| {
            let calls: Vec<_> = requests.into_iter().map(|request| self.submit(via, request)).collect();
            Ok(calls.into_iter().map(|call| self.wait(call)).collect())
        }
    }

    /// Checks what is left against the losses that were announced, and has the record go on from there.
    fn accept(&mut self, losses: &[Loss], named: &[Span]) {
        self.confirm_lasting_rules();
        let before = self.record.operations.len();
        for key in self.written_keys() {
            self.eventually("no progress", |cluster| {
                let node = cluster.any_node();
                cluster.get(node, &key).map_err(|error| format!("a get of {key} got {error:?}"))
            });
        }
        self.versions.on_recovered(self.now);
        self.point_risks.end_recovery(self.now);
        let changed = self.record.accept(before, losses, named);
        self.coverage.add("operator: a key lost its last write", changed);
    }
}
