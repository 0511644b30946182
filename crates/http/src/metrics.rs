//! Prometheus metrics. A node's own page asks no peer, so it works during any outage.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use futures_util::future::join;
use oncekv_service::{ClusterStatus, Health, NodeMetrics, NodeStatus};
use oncekv_types::{DriveMetrics, DriveState, Limit, Tiers};
use prometheus::{CounterVec, Gauge, GaugeVec, IntCounter, Opts, TextEncoder, core::Collector};

const VALID: &str = "our metrics have valid names";

#[derive(Default)]
struct Page(prometheus::Registry);

impl Page {
    fn add(&self, metric: impl Collector + 'static) {
        self.0.register(Box::new(metric)).expect(VALID);
    }

    /// A name that ends in `_total` makes a counter.
    fn figure(&self, name: &str, value: impl Into<u64>, help: &str) {
        let name = format!("oncekv_{name}");
        if name.ends_with("_total") {
            let counter = IntCounter::new(name, help).expect(VALID);
            counter.inc_by(value.into());
            self.add(counter);
        } else {
            let gauge = Gauge::new(name, help).expect(VALID);
            gauge.set(value.into() as f64);
            self.add(gauge);
        }
    }

    fn reply(self) -> Reply {
        body::text(prometheus::TEXT_FORMAT, TextEncoder.encode_to_string(&self.0.gather()).expect(VALID))
    }

    fn node(&self, node: &NodeMetrics) {
        let disk = &node.disk;
        let release = Opts::new("oncekv_release_info", "Always 1. Its label names the node's release");
        let release = Gauge::with_opts(release.const_label("release", &node.release.name)).expect(VALID);
        release.set(1.0);
        self.add(release);
        self.figure("format_newest", node.release.newest_format.0, "The newest format that the node's release has");
        self.figure("format_active", node.formats.active.0, "The format that the node writes");
        if let Some(seconds) = node.front_ends.certificate_seconds_left {
            let help = "Until the node's certificate, or its authority's, ends. Below zero once it has";
            let left = Gauge::new("oncekv_certificate_left_seconds", help).expect(VALID);
            left.set(seconds as f64);
            self.add(left);
        }
        self.figure("replicas", node.replicas, "Replicas on this node");
        self.figure("replicas_recovering", node.replicas_recovering, "Replicas that are copying, or may not vote yet");
        self.figure("leaders", node.leaders, "Ranges that this node leads");
        self.figure("elections_total", node.elections_total, "Times that a replica stood, in a new range too");
        self.figure("failovers_total", node.failovers_total, "Elections won to replace a leader with no hand-over");
        self.figure("catch_up_bytes_total", node.catch_up_bytes_total, "Bytes received to catch up or to repair");
        self.figure("open_scans", node.open_scans, "Scans that are kept open");
        self.figure("disk_capacity_bytes", disk.capacity_bytes, "The most that the node may use");
        self.figure("disk_used_bytes", disk.used_bytes, "What the node's files take");
        self.figure("disk_available_bytes", disk.available_bytes, "What new values can still take");
        self.figure("disk_full", disk.refuses_puts(), "1 while puts are refused for lack of space");
        self.figure("disk_stalled", disk.stalled, "1 while a sync is taking too long");
        let sync_us = node.delays.unwrap_or_default().sync_us;
        self.figure(
            "sync_microseconds",
            sync_us,
            "How long the log's current batch takes, lately. An idle disk counts as 0",
        );
        self.figure("disk_files", disk.files, "Files that hold values");
        self.figure("disk_sorted_files", disk.sorted_files, "Files that hold values in key order");
        self.figure("index_bytes", disk.index_bytes, "The index's size on disk");
        self.figure("missing_values", disk.missing_values, "Values that wait for repair from a peer");
        self.figure("damaged_values_total", disk.damaged_values_total, "Values found damaged");
        let client_bytes = node.client_bytes_total.unwrap_or_default();
        self.figure(
            "client_bytes_total",
            client_bytes,
            "Bytes of puts that replicas here applied, as clients sent them",
        );
        self.figure("saved_bytes_total", disk.saved_bytes_total, "Bytes that entered the log, after compression");
        self.figure("written_bytes_total", disk.written_bytes_total, "Bytes written, with the index");
        self.figure("rewritten_bytes_total", disk.rewritten_bytes_total, "Bytes copied by cleanup");
        self.figure("scrubbed_bytes_total", disk.scrubbed_bytes_total, "Bytes read in search of damage");
        self.figure("freed_bytes_total", disk.freed_bytes_total, "Bytes of dead values given back");
        self.figure("freed_pieces_total", disk.freed_pieces_total, "Pieces that they were given back in");
        self.figure("log_batches_total", disk.batches_total, "Batches synced to the log");
        self.figure("checkpoints_total", disk.checkpoints_total, "Checkpoints of the index");
        let ended = disk.scans_ended_for_space_total.unwrap_or(0);
        self.figure("scans_ended_for_space_total", ended, "Times that scans were ended to get space back");
        disk.tiers.as_deref().inspect(|tiers| self.tiers(tiers));
    }

    fn tiers(&self, tiers: &Tiers) {
        self.figure("flash_capacity_bytes", tiers.flash_capacity_bytes, "The most that the node may use of its flash");
        self.figure("flash_used_bytes", tiers.flash_used_bytes, "What its files take there");
        self.figure("flash_live_bytes", tiers.flash_live_bytes, "Live values there");
        self.figure("moved_bytes_total", tiers.moved_bytes_total, "Bytes moved from flash to drives");
        self.figure("unreachable_bytes", tiers.unreachable_bytes, "Live values on drives that are away or lost");
        // A drive that was replaced shares its path with the new one for a while, and their figures add up.
        let each = |name: &str, figure: fn(&DriveMetrics) -> f64, help: &str| {
            let options = Opts::new(format!("oncekv_drive_{name}"), help);
            if name.ends_with("_total") {
                let counter = CounterVec::new(options, &["drive"]).expect(VALID);
                tiers.drives.iter().for_each(|drive| counter.with_label_values(&[&drive.path]).inc_by(figure(drive)));
                self.add(counter);
            } else {
                let gauge = GaugeVec::new(options, &["drive"]).expect(VALID);
                tiers.drives.iter().for_each(|drive| gauge.with_label_values(&[&drive.path]).add(figure(drive)));
                self.add(gauge);
            }
        };
        each("capacity_bytes", |drive| drive.capacity_bytes as f64, "The most that the node may use of the drive");
        each("used_bytes", |drive| drive.used_bytes as f64, "What its files take");
        each("live_bytes", |drive| drive.live_bytes as f64, "Live values on it");
        each("read_bytes_total", |drive| drive.read_bytes_total as f64, "Bytes read from it");
        each("written_bytes_total", |drive| drive.written_bytes_total as f64, "Bytes written to it");
        each("busy_seconds_total", |drive| drive.busy_ms_total as f64 / 1e3, "Time with any operation under way");
        each("errors_total", |drive| drive.errors_total as f64, "Jobs that have failed, in whole or in part");
        let states = Opts::new("oncekv_drive_state", "1 for the state that the drive is in");
        let states = GaugeVec::new(states, &["drive", "state"]).expect(VALID);
        for (drive, state) in tiers.drives.iter().flat_map(|drive| DriveState::ALL.map(|state| (drive, state))) {
            states.with_label_values(&[&*drive.path, state.name()]).add(u8::from(drive.state == state).into());
        }
        self.add(states);
    }
}

impl Api {
    pub(crate) async fn node_metrics_page(&self) -> Reply {
        let (node, page) = (self.node_metrics().await.ok(), Page::default());
        page.figure("ready", node.as_ref().is_some_and(|node| node.ready), "1 if the node can serve");
        page.figure("connections", self.gate.open_connections() as u64, "Open connections of clients, HTTP and S3");
        page.figure("body_memory_bytes", self.gate.body_bytes() as u64, "Memory held for request and response bodies");
        self.traffic.record_overloads(oncekv_gate::NO_SEAT, self.gate.take_turned_away());
        for collector in self.traffic.collectors() {
            page.0.register(collector).expect(VALID);
        }
        let waited = Opts::new("oncekv_waited_seconds_total", "Time that requests have waited, by what for");
        let waited = CounterVec::new(waited, &["reason"]).expect(VALID);
        waited.with_label_values(&[Limit::Memory.name()]).inc_by(self.gate.waited().as_secs_f64());
        for (reason, &microseconds) in node.iter().flat_map(|node| &node.waited_us_total).flatten() {
            waited.with_label_values(&[reason]).inc_by(microseconds as f64 / 1e6);
        }
        page.add(waited);
        page.add(prometheus::process_collector::ProcessCollector::for_self());
        if let Some(node) = node {
            page.node(&node);
        }
        page.reply()
    }

    pub(crate) async fn cluster_metrics_page(&self, call: &Call) -> Result<Reply, Failure> {
        let (status, copies) = join(self.status(), self.mirrored_copies(call)).await;
        let page = cluster_page(&*status?);
        let gauge = |name, help| GaugeVec::new(Opts::new(name, help), &["prefix"]).expect(VALID);
        let lag =
            gauge("oncekv_mirror_lag_seconds", "This cluster has all that its source had acknowledged this long ago");
        let comparing = gauge("oncekv_mirror_parts_comparing", "Parts that are being copied or compared in full");
        let conflicts =
            gauge("oncekv_mirror_conflicts", "Above 0 while the copy has diverged, and waits for --overwrite");
        for (prefix, progress) in copies {
            lag.with_label_values(&[&prefix]).set(progress.lag_seconds);
            comparing.with_label_values(&[&prefix]).set(progress.parts_comparing as f64);
            conflicts.with_label_values(&[&prefix]).set(progress.diverged.is_some().into());
        }
        [lag, comparing, conflicts].into_iter().for_each(|gauge| page.add(gauge));
        Ok(page.reply())
    }
}

fn cluster_page(status: &ClusterStatus) -> Page {
    let page = Page::default();
    page.figure("cluster_healthy", status.health == Health::Healthy, "1 if every range has all its replicas");
    page.figure("cluster_status_complete", status.complete, "0 if placement could not be reached");
    page.figure("cluster_ranges", status.ranges, "Ranges");
    page.figure("cluster_ranges_at_risk", status.ranges_at_risk, "Ranges that take writes but lack a replica");
    page.figure("cluster_ranges_unavailable", status.ranges_unavailable, "Ranges with no leader or no majority");
    page.figure("cluster_ranges_refusing_puts", status.ranges_refusing_puts, "Ranges with full or stalled members");
    page.figure("cluster_ranges_moving", status.ranges_moving, "Ranges whose members are being changed");
    page.figure("cluster_keys", status.keys, "Live keys");
    page.figure("cluster_live_bytes", status.live_bytes, "Bytes of live values, counting one copy");
    page.figure("cluster_stored_bytes", status.stored_bytes, "What those come to after compression");
    page.figure("cluster_repair_bytes", status.repair_bytes, "Bytes to copy before no range is at risk");
    let up = GaugeVec::new(Opts::new("oncekv_cluster_node_up", "1 if the node answers"), &["node"]).expect(VALID);
    for node in &status.nodes {
        up.with_label_values(&[&node.name]).set(u8::from(node.up).into());
    }
    page.add(up);
    let help = "1 while placement keeps work away from the node";
    let slow = GaugeVec::new(Opts::new("oncekv_cluster_node_slow", help), &["node"]).expect(VALID);
    for node in &status.nodes {
        slow.with_label_values(&[&node.name]).set(u8::from(node.slow.is_some()).into());
    }
    page.add(slow);
    // Nobody can scrape a node whose certificate has ended.
    let left = |node: &NodeStatus| Some(node.metrics.front_ends.certificate_seconds_left? - node.silent_seconds as i64);
    let help = "Until the node's certificate ends, as last reported";
    let ends = GaugeVec::new(Opts::new("oncekv_cluster_certificate_left_seconds", help), &["node"]).expect(VALID);
    for node in &status.nodes {
        left(node).inspect(|&seconds| ends.with_label_values(&[&node.name]).set(seconds as f64));
    }
    page.add(ends);
    page
}
