//! `status`: the verdict, then what is wrong, then what to do next, then the figures.

use crate::{
    connect::Cluster,
    output::{bytes, counted, table, time},
};
use anyhow::{Result, ensure};
use oncekv_types::{ClusterStatus, Formats, Health, NodeStatus, NotUpgraded, REPLICAS};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

/// A disk with less than this share left gets a warning.
const LOW_SPACE: f64 = 0.1;
/// Nodes that have just started have elected their leaders, and reported, well within this time.
const SETTLING_TIME: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// Fail unless the cluster is healthy. Otherwise only an unavailable one fails
    #[arg(long)]
    check: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let status = settled(cluster, SETTLING_TIME, is_unexplained).await?;
        cluster.report(&status, render(&status))?;
        ensure!(status.health != Health::Unavailable, "some keys are unavailable");
        ensure!(status.health == Health::Healthy || !self.check, "the cluster is degraded");
        Ok(())
    }
}

/// Whether the cluster is not healthy, though no node is down and no replica is known to be missing.
fn is_unexplained(status: &ClusterStatus) -> bool {
    status.health != Health::Healthy && status.ranges_at_risk == 0 && status.nodes.iter().all(|node| node.up)
}

/// Asks again, for up to `patience`, while the status is one that may be about to pass.
pub async fn settled(
    cluster: &Cluster,
    patience: Duration,
    may_pass: fn(&ClusterStatus) -> bool,
) -> Result<ClusterStatus> {
    let began = Instant::now();
    loop {
        let status = cluster.client.status().await?;
        if !may_pass(&status) || began.elapsed() >= patience {
            return Ok(status);
        }
        tokio::time::sleep(POLL).await;
    }
}

#[derive(Default)]
struct Findings {
    problems: Vec<String>,
    steps: Vec<String>,
}

impl Findings {
    fn add(&mut self, problem: String, step: Option<String>) {
        self.problems.push(problem);
        self.steps.extend(step.filter(|step| !self.steps.contains(step)));
    }

    fn node(&mut self, node: &NodeStatus, available: bool) {
        let (name, disk) = (&node.name, &node.metrics.disk);
        if !node.up {
            let step = match (available, node.replicas) {
                (false, _) => format!("restart {name} (with an empty folder, only if its disk is gone)"),
                (true, 0) => {
                    format!("restart {name} (with an empty folder, after a `recover`), or `oncekv node forget {name}`")
                }
                (true, _) => format!("restart {name}, or preview `oncekv node drain {name} --dry-run`"),
            };
            // Only placement knows for how long.
            let since = if node.silent_seconds > 0 { format!(" for {}", time(node.silent_seconds)) } else { "".into() };
            return self.add(format!("{name} unreachable{since}"), Some(step));
        }
        let suspect = || Some(format!("check the disk of {name}; `oncekv node drain {name}` moves its data away"));
        let more_room = || Some("delete keys, or add nodes".into());
        if disk.stalled {
            self.add(format!("{name} has a stalled disk"), suspect());
        }
        if disk.damaged_values_total > 0 {
            let (found, left) = (counted(disk.damaged_values_total, "damaged value"), disk.missing_values);
            self.add(format!("{name} has found {found} since it started; {left} still to repair"), suspect());
        } else if disk.missing_values > 0 && node.metrics.replicas_recovering == 0 {
            self.add(format!("{name} has {} still to fetch", counted(disk.missing_values, "value")), None);
        }
        if disk.full {
            self.add(format!("{name} is full, and refuses puts"), more_room());
        } else if (disk.available_bytes as f64) < LOW_SPACE * disk.capacity_bytes as f64 {
            self.add(format!("{name} has only {} free", bytes(disk.available_bytes)), more_room());
        }
        if node.metrics.replicas_recovering > 0 {
            self.add(format!("{name} is catching up on {}", counted(node.metrics.replicas_recovering, "range")), None);
        }
        match (node.draining, node.replicas) {
            (false, _) => {}
            (true, 0) => {
                self.add(format!("{name} is drained"), Some(format!("stop {name}, then `oncekv node forget {name}`")))
            }
            (true, left) => self.add(format!("{name} is draining, with {} left", counted(left, "replica")), None),
        }
    }

    fn upgrade(&mut self, status: &ClusterStatus) {
        let Formats { required, active } = status.formats();
        let newest = status.nodes.iter().map(|node| node.metrics.release.newest_format).max().unwrap_or_default();
        if required > active {
            self.add(format!("Format {required} becomes active once every node is up, in a release that has it"), None);
        } else if newest > active {
            let step = match status.common_format() {
                Ok(_) => Some("`oncekv finish-upgrade`, once you are sure of the new release".into()),
                Err(NotUpgraded::Behind { node, .. }) => Some(format!("upgrade {node}, or roll the others back")),
                Err(NotUpgraded::Down(_) | NotUpgraded::Unknown) => None,
            };
            self.add(format!("An upgrade is under way: format {active} is active, so nodes can be rolled back"), step);
        }
    }

    fn of(status: &ClusterStatus) -> Self {
        let mut findings = Self::default();
        if !status.complete {
            findings.add("Placement can't be reached, so this is only what one node knows".into(), None);
        }
        for node in &status.nodes {
            findings.node(node, status.health != Health::Unavailable);
        }
        let hosts = status.nodes.iter().map(|node| &node.host).collect::<BTreeSet<_>>().len();
        if status.complete && status.health != Health::Unavailable && hosts < REPLICAS {
            let problem = format!("Only {} for a range's {REPLICAS} replicas", counted(hosts as u64, "host"));
            findings.add(problem, Some("add nodes on other hosts".into()));
        }
        if let Some(seconds) = status.repair_seconds_left.filter(|_| status.repair_bytes > 0) {
            findings
                .add(format!("Repair has {} to copy, in about {}", bytes(status.repair_bytes), time(seconds)), None);
        }
        if status.health == Health::Unavailable {
            if status.nodes.iter().all(|node| node.up) {
                findings.steps.push("wait, if nodes have just started; otherwise read their logs".into());
            }
            findings.steps.push("only if most of a range's disks are lost for good, preview `oncekv recover`".into());
        } else if status.health == Health::Degraded && findings.steps.is_empty() {
            findings.steps.push("nothing; the cluster is repairing itself".into());
        }
        findings.upgrade(status);
        findings
    }
}

fn verdict(status: &ClusterStatus) -> String {
    let ranges = counted(status.ranges, "range");
    match status.health {
        Health::Healthy => format!("HEALTHY: {ranges}, each with a leader and all its replicas"),
        Health::Degraded if status.ranges_at_risk == 0 => {
            format!("DEGRADED: {ranges}; all accept writes, but not every replica is known to be caught up")
        }
        Health::Degraded => {
            format!("DEGRADED: {} of {ranges} lack a replica; all accept writes", status.ranges_at_risk)
        }
        Health::Unavailable => {
            format!("UNAVAILABLE: {} of {ranges} refuse reads and writes", status.ranges_unavailable)
        }
    }
}

fn row(node: &NodeStatus) -> [String; 9] {
    let disk = &node.metrics.disk;
    let written = match disk.saved_bytes_total {
        0 => "-".into(),
        saved => format!("{:.2}", disk.written_bytes_total as f64 / saved as f64),
    };
    let state = match (node.up, node.draining) {
        (false, _) => "down",
        (true, true) => "draining",
        (true, false) => "up",
    };
    let [live, used, capacity] = [node.live_bytes, node.used_bytes, disk.capacity_bytes].map(bytes);
    [
        node.name.clone(),
        state.into(),
        Some(&*node.metrics.release.name).filter(|name| !name.is_empty()).unwrap_or("-").into(),
        node.replicas.to_string(),
        node.leaders.to_string(),
        live,
        used,
        capacity,
        written,
    ]
}

fn render(status: &ClusterStatus) -> String {
    let Findings { problems, steps } = Findings::of(status);
    let mut lines =
        [vec![verdict(status)], problems, steps.iter().map(|step| format!("Next: {step}")).collect()].concat();
    let moving = if status.ranges_moving > 0 {
        format!("; {} moving", counted(status.ranges_moving, "range"))
    } else {
        "".into()
    };
    lines.push(format!("\n{}, {}{moving}\n", counted(status.keys, "key"), bytes(status.live_bytes)));
    let header = ["NODE", "STATE", "RELEASE", "REPLICAS", "LEADERS", "LIVE", "USED", "CAPACITY", "WRITTEN/SAVED"];
    lines.push(table(header, 3, status.nodes.iter().map(row)));
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{DiskMetrics, Format, NodeMetrics, Release};

    fn release(name: &str, newest_format: u16) -> Release {
        Release { name: name.into(), oldest_format: Format(2), newest_format: Format(newest_format) }
    }

    fn healthy() -> ClusterStatus {
        let disk = DiskMetrics {
            capacity_bytes: 4_000_000_000,
            available_bytes: 2_400_000_000,
            saved_bytes_total: 100,
            written_bytes_total: 103,
            ..Default::default()
        };
        let node = |name: &str| NodeStatus {
            name: name.into(),
            host: name.into(),
            up: true,
            replicas: 12,
            leaders: 4,
            live_bytes: 1_500_000_000,
            used_bytes: 1_600_000_000,
            metrics: NodeMetrics {
                disk: disk.clone(),
                release: release("0.2.0", 2),
                formats: Formats::at(Format(2)),
                ..Default::default()
            },
            ..Default::default()
        };
        ClusterStatus {
            health: Health::Healthy,
            complete: true,
            ranges: 12,
            ranges_at_risk: 0,
            ranges_unavailable: 0,
            ranges_moving: 0,
            keys: 10_000,
            live_bytes: 1_500_000_000,
            repair_bytes: 0,
            repair_seconds_left: None,
            nodes: ["n1", "n2", "n3"].map(node).into(),
        }
    }

    #[test]
    fn a_healthy_cluster_needs_nothing() {
        insta::assert_snapshot!(render(&healthy()));
    }

    #[test]
    fn trouble_comes_with_next_steps() {
        let mut status = ClusterStatus { health: Health::Degraded, ranges_at_risk: 12, ranges_moving: 2, ..healthy() };
        (status.repair_bytes, status.repair_seconds_left) = (900_000_000, Some(45));
        status.nodes[0].metrics.disk.full = true;
        status.nodes[1].metrics.disk.damaged_values_total = 1;
        (status.nodes[2].up, status.nodes[2].silent_seconds) = (false, 250);
        insta::assert_snapshot!(render(&status));
    }

    #[test]
    fn an_upgrade_is_led_step_by_step() {
        let mut status = healthy();
        status.nodes[0].metrics.release = release("0.3.0", 3);
        let begun = render(&status);
        status.nodes.iter_mut().for_each(|node| node.metrics.release = release("0.3.0", 3));
        insta::assert_snapshot!([begun, render(&status)].join("\n\n"));
    }

    #[test]
    fn recovery_is_the_last_resort() {
        let mut status =
            ClusterStatus { health: Health::Unavailable, complete: false, ranges_unavailable: 12, ..healthy() };
        status.nodes[1..].iter_mut().for_each(|node| (node.up, node.silent_seconds) = (false, 9));
        insta::assert_snapshot!(render(&status));
    }
}
