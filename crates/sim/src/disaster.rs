//! Random runs that lose more nodes than the promises allow, and then do what `oncekv recover` does.
//!
//! Keys that its previews don't name must keep every promise. Where a preview keeps a copy, a key may go back, but
//! not to before all replicas last agreed. Afterwards, all keys keep every promise again, even though
//! some of the disks that were given up start again.

use crate::{Cluster, Cut, Load, faults::MAX_NODES, losses::Loss, ms, secs};
use oncekv_placement::survivors::{self, Survivor};
use oncekv_types::{Descriptor, Error, Health, Request, Response, Span};
use std::time::Duration;

/// What a preview says of one range.
pub struct Rescue {
    pub range: Descriptor,
    pub node: usize,
    /// Whether that node has a whole copy.
    pub kept: bool,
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
        let mut dead = vec![self.lurk(secs(2))];
        for _ in 1..self.dice.within(2..self.machines.len()) {
            dead.extend(self.dice.pick_any(self.nodes().filter(|node| !dead.contains(node))));
        }
        let lose = self.dice.pick(&[Self::destroy, Self::give_up]);
        dead.iter().for_each(|&node| lose(self, node));
        self.end_faults();
        self.sleep(secs(2));
        self.set_load(None);
        self.wait_for_all_calls();
        self.check_history();

        let mut losses = Vec::new();
        self.eventually("not recovered", |cluster| cluster.recover(agreed, &mut losses));
        let first = losses.len();
        let percent = self.dice.pick(&[50, 100]);
        for &node in &dead {
            if self.machines.len() < MAX_NODES && self.dice.chance(percent) {
                self.join();
            } else {
                self.take_over(node);
            }
        }
        self.eventually("not recovered", |cluster| {
            cluster.recover(agreed, &mut losses)?;
            cluster.healthy_status()
        });
        self.coverage.add("operator: a range forced by a later recovery", (losses.len() - first) as u64);
        self.accept(&losses);
        self.work_for_a_while();
        for node in dead {
            if self.machines[node].destroyed && self.dice.chance(80) {
                self.coverage.hit("operator: a disk that was given up starts again");
                self.resurrect(node);
            }
        }
        self.work_for_a_while();
        self.end_faults();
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

    /// Previews once, and goes ahead. Some nodes crash while they are being forced.
    fn recover(&mut self, agreed: Duration, losses: &mut Vec<Loss>) -> Result<(), String> {
        for Rescue { range, node, kept } in &self.preview_recovery()? {
            self.coverage.hit(if *kept { "operator: a copy forced" } else { "operator: an empty range forced" });
            losses.push(Loss { span: range.span.clone(), back_to: kept.then_some(agreed) });
            let force = self.submit(*node, Request::ForceRange { node: self.id(*node), range: range.clone() });
            if self.dice.chance(10) {
                let (delay, how) = (self.dice.spread(ms(1)..ms(300)), self.dice.pick(&[Self::kill, Self::cut_power]));
                self.sleep(delay);
                how(self, *node);
                self.start(*node);
                // A person takes longer than this to go on.
                self.sleep(secs(2));
            }
            self.wait(force).map_err(|error| format!("forcing {range:?} got {error:?}"))?;
        }
        Ok(())
    }

    /// Asks what `oncekv recover` asks, and makes the same choices.
    pub fn preview_recovery(&mut self) -> Result<Vec<Rescue>, String> {
        let via = self.any_node();
        let Ok(Response::Status(status)) = self.call(via, Request::Status) else { return Err("no status".into()) };
        if status.complete && status.health != Health::Unavailable {
            return Ok(Vec::new());
        }
        let listed = |node: &usize| status.nodes.iter().any(|it| it.up && it.name == format!("n{node}"));
        let up: Vec<_> = self.nodes().filter(listed).collect();
        let first_up = *up.first().ok_or("no node is up")?;
        let ranges = survivors::ranges(&self.routes(via), &self.survivors(via, &up)?, status.complete);
        let stuck = self.stuck(via, ranges)?;
        let found = self.survivors(via, &up)?;
        let rescue = |range: Descriptor| {
            let best = survivors::best(&range, &found).map(|it| self.number(it.node));
            let home = up.iter().copied().find(|&node| range.member(self.id(node)).is_some()).unwrap_or(first_up);
            Rescue { node: best.unwrap_or(home), kept: best.is_some(), range }
        };
        Ok(stuck.into_iter().map(rescue).collect())
    }

    fn survivors(&mut self, via: usize, up: &[usize]) -> Result<Vec<Survivor>, String> {
        let mut found = Vec::new();
        for node in up.iter().map(|&node| self.id(node)).collect::<Vec<_>>() {
            match self.call(via, Request::Replicas { node }) {
                Ok(Response::Replicas(states)) => {
                    found.extend(states.into_iter().map(|state| Survivor { node, state }))
                }
                other => return Err(format!("a list of replicas got {other:?}")),
            }
        }
        Ok(found)
    }

    fn stuck(&mut self, via: usize, ranges: Vec<Descriptor>) -> Result<Vec<Descriptor>, String> {
        let first_key =
            |range: &Descriptor| Span { start: range.span.start.clone(), end: range.span.start.successor() };
        let probes: Vec<_> =
            ranges.iter().map(|range| self.submit(via, Request::StartCheck(first_key(range)))).collect();
        let answers: Vec<_> = probes.into_iter().map(|probe| self.wait(probe)).collect();
        let mut stuck = Vec::new();
        for (range, answer) in ranges.into_iter().zip(answers) {
            match answer {
                Ok(_) => {}
                Err(Error::Unavailable) => stuck.push(range),
                Err(error) => return Err(format!("a probe of {range:?} got {error:?}")),
            }
        }
        Ok(stuck)
    }

    /// Checks what is left against the losses that were announced, and has the record go on from there.
    fn accept(&mut self, losses: &[Loss]) {
        let before = self.record.operations.len();
        for key in self.written_keys() {
            self.eventually("no progress", |cluster| {
                let node = cluster.any_node();
                cluster.get(node, &key).map_err(|error| format!("a get of {key} got {error:?}"))
            });
        }
        let changed = self.record.accept(before, losses);
        self.coverage.add("operator: a key lost its last write", changed);
    }
}
