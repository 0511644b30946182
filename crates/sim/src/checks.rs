//! What must be true once the faults have ended.

use crate::{Cluster, Machine, ms, secs};
use oncekv_history::Action;
use oncekv_service::{CheckProgress, ClusterStatus, Health, Reason, Request, Response};
use oncekv_types::{Descriptor, DiskMetrics, Key, NodeId, PageSize, Scan, ScanEntry, Space, Span, Tally, Unique};
use std::{collections::BTreeSet, time::Duration};

/// How long a cluster may take to get over anything.
pub(crate) const RECOVERY: Duration = secs(90);
const LITTLE_ROOM_BYTES: u64 = 64 << 10;

fn user_keys() -> Span {
    Span::prefix(Key::new(Space::User, ""))
}

/// A node that is nearly full can become so with no put, as its index grows.
fn is_healthy_but_for_space(cluster: &Cluster, status: &ClusterStatus) -> bool {
    let mut metrics = status.nodes.iter().filter(|node| node.up).map(|node| &node.metrics);
    let is_whole = status.complete
        && status.ranges_at_risk + status.ranges_unavailable == 0
        && metrics.clone().all(|it| it.replicas_recovering == 0 && it.disk.missing_values == 0);
    cluster.is_healthy(status) || (is_whole && metrics.any(|it| it.disk.full))
}

impl Cluster {
    /// Tries until it works, and fails the run with the last excuse if it doesn't in time.
    pub fn eventually<T>(&mut self, check: &str, mut attempt: impl FnMut(&mut Self) -> Result<T, String>) -> T {
        let deadline = self.now + RECOVERY;
        loop {
            match attempt(self) {
                Ok(result) => return result,
                Err(excuse) if self.now > deadline => {
                    self.describe_nodes();
                    panic!("{check}: after {RECOVERY:?}, {excuse}")
                }
                Err(_) => self.sleep(ms(300)),
            }
        }
    }

    pub(crate) fn describe_nodes(&self) {
        for (node, machine) in self.machines.iter().enumerate() {
            machine.process.iter().for_each(|process| tracing::info!("n{node}: {:?}", process.node));
        }
    }

    pub(crate) fn healthy_status(&mut self) -> Result<ClusterStatus, String> {
        self.settled_status(Self::is_healthy)
    }

    /// A clock that has jumped stays wrong. The status may say so only if no majority of the nodes has about one time.
    pub(crate) fn is_healthy(&self, status: &ClusterStatus) -> bool {
        let skews = Vec::from_iter(self.machines.iter().filter(|it| it.process.is_some()).map(|it| it.wall_skew_ms));
        let has_majority =
            |skew: &i64| 2 * skews.iter().filter(|other| other.abs_diff(*skew) <= 5000).count() > skews.len();
        status.health == Health::Healthy
            || (status.reasons().eq([Reason::DisputedClocks]) && !skews.iter().any(has_majority))
    }

    fn settled_status(&mut self, is_good: fn(&Self, &ClusterStatus) -> bool) -> Result<ClusterStatus, String> {
        let node = self.any_node();
        let status = self.status(node).ok_or("placement can't be reached")?;
        if is_good(self, &status) && status.ranges_moving == 0 {
            return Ok(status);
        }
        let nodes = status.nodes.iter().map(|node| {
            let (metrics, name) = (&node.metrics, &node.name);
            format!(
                " {name}: up {}, {}/{} replicas, {} recovering, {} missing, full {};",
                node.up,
                metrics.replicas,
                node.replicas,
                metrics.replicas_recovering,
                metrics.disk.missing_values,
                metrics.disk.full
            )
        });
        let ClusterStatus { health, ranges, ranges_at_risk, ranges_unavailable, ranges_moving, .. } = status;
        let nodes: String = nodes.collect();
        let reasons = Vec::from_iter(status.reasons());
        Err(format!(
            "{health:?} {reasons:?}: of {ranges} ranges {ranges_at_risk} at risk, {ranges_unavailable} unavailable, {ranges_moving} moving;{nodes}"
        ))
    }

    pub fn wait_until_healthy(&mut self) -> ClusterStatus {
        self.eventually("not healthy", Self::healthy_status)
    }

    /// Has every replica read all that it holds, and every node that is up check its files. Fails the run if two
    /// replicas disagree; an error means "try again".
    pub fn verify(&mut self) -> Result<(), String> {
        let node = self.any_node();
        self.verify_via(node).map(drop)
    }

    /// Returns the ranges, as they were checked.
    pub fn verify_via(&mut self, node: usize) -> Result<Vec<Descriptor>, String> {
        let (mut rest, mut ranges) = (Span::all(), Vec::new());
        let status = self.status(node).ok_or("placement can't be reached")?;
        let mut unchecked = BTreeSet::from_iter(status.nodes.iter().filter(|it| it.up).map(|it| NodeId::of(&it.name)));
        let mut series = None;
        while !rest.is_empty() {
            let (check, range) = match self.call(node, Request::StartCheck(rest.clone())) {
                Ok(Response::CheckStarted { check, range }) => (check, range),
                other => return Err(format!("a check of {rest:?} got {other:?}")),
            };
            series.get_or_insert(check);
            let mut readings: Vec<CheckProgress> = Vec::new();
            for member in range.voters().chain(range.suspended()) {
                unchecked.remove(&member);
                let reading = self.await_check(node, member, check, series);
                readings.push(reading.map_err(|excuse| format!("of {range:?}, {excuse}"))?);
            }
            assert!(readings.iter().all(|reading| *reading == readings[0]), "replicas differ: {range:?}: {readings:?}");
            rest = rest.from(&range.span.end);
            ranges.push(range);
        }
        unchecked
            .into_iter()
            .try_for_each(|other| self.await_check(node, other, Unique::default(), series).map(drop))?;
        Ok(ranges)
    }

    fn await_check(
        &mut self,
        via: usize,
        node: NodeId,
        check: Unique,
        series: Option<Unique>,
    ) -> Result<CheckProgress, String> {
        let deadline = self.now + secs(5);
        loop {
            match self.call(via, Request::PollCheck { node, check, series }) {
                Ok(Response::Check(progress)) if progress.finished && progress.damaged == 0 => return Ok(progress),
                Ok(Response::Check(progress)) if !progress.finished && self.now < deadline => self.sleep(ms(20)),
                other => return Err(format!("n{}'s check got {other:?}", self.number(node))),
            }
        }
    }

    /// Whether every range has all its copies intact, so that the promises allow the loss of a disk.
    pub fn is_whole(&mut self) -> bool {
        self.healthy_status().and_then(|_| self.verify()).and_then(|_| self.healthy_status()).is_ok()
    }

    /// Reads all users' keys and values at one point in time.
    pub fn scan_all(&mut self, node: usize) -> Result<Vec<ScanEntry>, String> {
        let page = PageSize { entries: PageSize::MAX_ENTRIES, values: true, room_bytes: u32::MAX };
        self.all_pages(node, Request::Scan { scan: Scan::of(user_keys()), page }, page)
    }

    pub(crate) fn all_pages(&mut self, node: usize, first: Request, page: PageSize) -> Result<Vec<ScanEntry>, String> {
        let (mut next, mut entries) = (Some(first), Vec::new());
        while let Some(request) = next {
            let answer = self.call(node, request);
            let Ok(Response::Page(got)) = answer else { return Err(format!("a scan got {answer:?}")) };
            entries.extend(got.entries);
            next = got.cursor.map(|cursor| Request::NextPage { cursor, page });
        }
        Ok(entries)
    }

    pub fn audit(&self) {
        for (node, machine) in self.machines.iter().enumerate() {
            if let Some(process) = machine.process.as_ref().filter(|_| !machine.media().has_damaged_index()) {
                process.node.audit().unwrap_or_else(|error| panic!("audit: n{node}: {error}"));
            }
        }
    }

    pub fn check_history(&self) {
        oncekv_history::check(&self.record.operations).unwrap_or_else(|violation| panic!("{violation}"));
        self.record.sightings.check();
    }

    /// Stops the load, and checks everything. Faults must have been ended.
    pub fn finish(&mut self) {
        tracing::info!("finish");
        self.set_load(None);
        self.wait_for_all_calls();
        self.check_history();
        self.make_room_for_repairs();
        self.wait_until_healthy();
        self.machines.iter_mut().for_each(Machine::forget_past_faults);
        self.wait_for_batches();

        let ranges = self.eventually("not verified", |cluster| {
            let node = cluster.any_node();
            cluster.verify_via(node)
        });
        self.check_tombstones(&ranges);
        self.eventually("wrong count", Self::compare_counts);
        self.check_readers();
        self.check_writes_flow();
        self.check_history();
        if self.dice.chance(20) {
            self.wait_until_quiet();
        }
        let is_mended =
            |cluster: &Self| cluster.machines.iter().flat_map(|it| &it.process).all(|it| !it.node.is_mending());
        assert!(is_mended(self) || self.run_until(RECOVERY, is_mended), "audit: a salvage never ends");
        self.audit();
        self.nodes().for_each(|node| self.count_figures(node));
    }

    /// Cleanup and placement must come to an end, both while a dead node counts and once it has been forgotten.
    pub fn wait_until_quiet(&mut self) {
        self.wait_for_rest();
        self.eventually("not forgotten", Self::forget_the_dead);
        self.wait_for_rest();
    }

    fn wait_for_rest(&mut self) {
        self.eventually("never quiet", |cluster| {
            let busy = cluster.nodes().find(|&node| cluster.now - cluster.machines[node].changed_at < secs(6));
            busy.map_or(Ok(()), |node| Err(format!("n{node} still changes its disk")))
        });
    }

    /// A write in doubt may still land between two of these, so a difference is an error only if it lasts.
    pub(crate) fn compare_counts(&mut self) -> Result<(), String> {
        self.drop_staged_rows();
        let node = self.any_node();
        let entries = self.scan_all(node)?;
        let size = |entry: &ScanEntry| if let ScanEntry::Item { item, .. } = entry { item.size_bytes() } else { 0 };
        let stored = |entry: &ScanEntry| if let ScanEntry::Item { item, .. } = entry { item.stored_bytes() } else { 0 };
        let (bytes, stored_bytes) = (
            entries.iter().map(size).sum(),
            entries.iter().map(stored).sum::<u64>() + self.check_kept_versions(node, user_keys())?,
        );
        let scanned = Tally { keys: entries.len() as u64, bytes, stored_bytes, internal_keys: 0 };
        let status = self.settled_status(is_healthy_but_for_space)?;
        if let Some(node) = status.nodes.iter().find(|node| node.up && node.metrics.replicas != node.replicas) {
            return Err(format!(
                "{} keeps {} replicas, and should have {}",
                node.name, node.metrics.replicas, node.replicas
            ));
        }
        let counted =
            Tally { keys: status.keys, bytes: status.live_bytes, stored_bytes: status.stored_bytes, internal_keys: 0 };
        (counted == scanned).then_some(()).ok_or(format!("status has {counted:?}, and a scan {scanned:?}"))
    }

    /// For a process at its end. Repair from peers would hide a node that loses values by itself, but for this.
    pub(crate) fn count_figures(&mut self, node: usize) {
        let machine = &self.machines[node];
        let Some(process) = &machine.process else { return };
        for key in process.node.damaged_keys() {
            assert!(machine.media().may_have_harmed(&key), "own damage: n{node} lost {key:?}, which no fault touched");
        }
        self.coverage.add_metrics(&process.node.metrics());
    }

    pub(crate) fn written_keys(&self) -> Vec<String> {
        let written = self.record.operations.iter().filter_map(|operation| match &operation.action {
            Action::Write(write) => Some(write.key.clone()),
            Action::Get { .. } | Action::Scan(_) | Action::Batch(_) => None,
        });
        Vec::from_iter(written.collect::<BTreeSet<_>>())
    }

    pub(crate) fn is_short_of_space(&self) -> bool {
        self.nodes()
            .any(|node| self.machines[node].is_up() && self.metrics(node).disk.available_bytes < LITTLE_ROOM_BYTES)
    }

    /// A cluster that is full can't make new copies. Its user reads everything once more, and then deletes it.
    pub(crate) fn make_room_for_repairs(&mut self) {
        let deadline = self.now + secs(20);
        while self.healthy_status().is_err() && self.now < deadline {
            self.sleep(ms(300));
        }
        let is_full =
            |it: &Self| it.nodes().any(|node| it.machines[node].is_up() && it.metrics(node).disk.refuses_puts());
        if self.now >= deadline && is_full(self) {
            self.eventually("not healthy", Self::lacks_only_room);
            self.destroy_past_versions();
        }
        if self.now >= deadline && (is_full(self) || self.is_short_of_space()) {
            self.coverage.hit("operator: data deleted to make room");
            self.eventually("no progress", |cluster| {
                let node = cluster.any_node();
                cluster.scan_all(node)
            });
            self.write_each(&self.written_keys(), None);
        }
    }

    /// A full node explains only what it lacks itself, and replicas that have yet to find a place.
    fn lacks_only_room(&mut self) -> Result<(), String> {
        let node = self.any_node();
        let status = self.status(node).ok_or("placement can't be reached")?;
        let has_room = |disk: &DiskMetrics| !disk.refuses_puts() && disk.available_bytes >= LITTLE_ROOM_BYTES;
        let mut with_room = status.nodes.iter().filter(|it| it.up && has_room(&it.metrics.disk));
        match with_room.find(|it| it.metrics.replicas_recovering > 0 || it.metrics.disk.missing_values > 0) {
            Some(node) => Err(format!("{} has room, and yet {:?}", node.name, node.metrics)),
            None => Ok(()),
        }
    }

    fn check_writes_flow(&mut self) {
        let keys = self.written_keys();
        let few: Vec<_> = keys.iter().step_by(keys.len().div_ceil(6).max(1)).cloned().collect();
        self.write_each(if self.is_short_of_space() { &keys } else { &few }, None);
        self.wait_until_healthy();
        self.write_each(&few, Some(5000));
    }

    pub(crate) fn write_each(&mut self, keys: &[String], size_bytes: Option<usize>) {
        for key in keys {
            self.eventually("no progress", |cluster| {
                let (node, write) = (cluster.any_node(), cluster.write(key, size_bytes));
                let answer = cluster.call(node, Request::Write(write)).and_then(|_| cluster.get(node, key));
                answer.map_err(|error| format!("a write of {size_bytes:?} bytes to {key} got {error:?}"))
            });
        }
    }
}
