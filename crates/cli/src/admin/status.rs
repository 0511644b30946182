//! `status`: the verdict, then what is wrong, then what to do next, then the figures.

use super::findings::Findings;
use crate::{
    connect::Cluster,
    output::{bytes, counted, table},
};
use anyhow::{Result, ensure};
use oncekv_service::{ClusterStatus, Health, NodeStatus, Reason};
use std::time::{Duration, Instant};

/// Nodes that have just started have elected their leaders, and reported, well within this time.
const SETTLING_TIME: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);
/// Until a node has saved this much, what it wrote at its start would drown out the rest. `status.js` has the same.
const TELLING_BYTES: u64 = 64_000_000;

#[derive(clap::Args)]
pub struct Options {
    /// Fail unless the cluster is healthy. Otherwise only an unavailable one fails
    #[arg(long)]
    check: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let status = settled(cluster, SETTLING_TIME, is_unsettled).await?;
        cluster.report(&status, render(&status))?;
        ensure!(status.health != Health::Unavailable, "some keys are unavailable");
        ensure!(status.health == Health::Healthy || !self.check, "the cluster is degraded");
        Ok(())
    }
}

fn is_unsettled(status: &ClusterStatus) -> bool {
    status.health != Health::Healthy
        && (status.reasons().all(Reason::may_be_brief) || status.nodes.iter().any(may_be_starting))
}

/// Whether placement has only just heard of it, and has had no report from it yet.
fn may_be_starting(node: &NodeStatus) -> bool {
    !node.up && node.metrics.release.name.is_empty() && node.silent_seconds < SETTLING_TIME.as_secs()
}

/// Asks again, for up to `patience`, while the status is one that may be about to pass.
pub async fn settled(
    cluster: &Cluster,
    patience: Duration,
    may_pass: fn(&ClusterStatus) -> bool,
) -> Result<ClusterStatus> {
    let began = Instant::now();
    loop {
        let status = cluster.status().await?;
        if !may_pass(&status) || began.elapsed() >= patience {
            return Ok(status);
        }
        tokio::time::sleep(POLL).await;
    }
}

fn verdict(status: &ClusterStatus) -> String {
    let ranges = counted(status.ranges, "range");
    let short = match status.ranges_at_risk {
        0 => String::new(),
        at_risk => format!("; {at_risk} lack a replica"),
    };
    if status.health == Health::Healthy {
        return format!("HEALTHY: {ranges}, each with a leader and all its replicas");
    }
    let accept_but = |what| format!("{ranges}; all accept writes, but {what}");
    let what = match status.reasons().next().unwrap_or(Reason::Unconfirmed) {
        Reason::RangesUnavailable => {
            format!("{} of {ranges} refuse writes, and may refuse reads", status.ranges_unavailable)
        }
        Reason::UnreadableValues => {
            format!("{ranges} serve, but {} can't be read", counted(status.unreadable_values(), "value"))
        }
        Reason::RangesRefusePuts => format!("{} of {ranges} refuse puts", status.ranges_refusing_puts),
        Reason::PutsJustRefused => format!("{ranges}; large puts find no space"),
        Reason::LostOutcomes => {
            format!("{} of {ranges} refuse writes that have an idempotency key", status.ranges_with_lost_outcomes())
        }
        Reason::UndoneRules => format!("{ranges}; some refuse writes until the rules are confirmed"),
        Reason::DisputedClocks => format!("{ranges}; writes that start an expiry are refused"),
        Reason::ExpiredCertificate => format!("{ranges}; a certificate has expired"),
        Reason::BrokenLink => format!("{ranges}; a link between nodes is broken"),
        Reason::DriveNeedsOperator | Reason::DriveStarting => accept_but("not every drive is up"),
        Reason::RangesAtRisk => {
            return format!("DEGRADED: {} of {ranges} lack a replica; all accept writes", status.ranges_at_risk);
        }
        Reason::NodeDown => accept_but("some still have a replica on a node that is down"),
        Reason::OneZoneNeeded => accept_but("not all are spread over three zones"),
        Reason::ProbeOverdue => format!("{ranges}; not every disk is known to work"),
        Reason::PlacementUnreachable | Reason::Unconfirmed => accept_but("not every replica is known to be caught up"),
    };
    format!("{}: {what}{short}", if status.health == Health::Unavailable { "UNAVAILABLE" } else { "DEGRADED" })
}

fn row(status: &ClusterStatus, node: &NodeStatus) -> [String; 11] {
    let disk = &node.metrics.disk;
    let saved = node.metrics.client_bytes_total.map(|put| put + node.metrics.catch_up_bytes_total);
    let ratio = saved.filter(|&saved| saved >= TELLING_BYTES).map(|it| disk.written_bytes_total as f64 / it as f64);
    let written = ratio.map_or("-".into(), |ratio| format!("{ratio:.2}"));
    let state = match (node.up, node.draining) {
        (false, _) => "down",
        (true, true) => "draining",
        (true, false) if node.slow.is_some() => "slow",
        (true, false) => "up",
    };
    let if_known =
        |amount| if status.ranges_uncounted.or(node.possible_replicas).is_some() { "-".into() } else { bytes(amount) };
    let [live, stored] = [node.live_bytes, node.stored_bytes].map(if_known);
    let [used, capacity] = [node.used_bytes, disk.capacity_bytes].map(bytes);
    let or_dash = |text: &str| if text.is_empty() { "-" } else { text }.to_owned();
    [
        node.name.clone(),
        state.into(),
        or_dash(&node.metrics.release.name),
        or_dash(&node.zone),
        if node.possible_replicas.is_some() { "unknown".into() } else { node.replicas.to_string() },
        node.leaders.to_string(),
        live,
        stored,
        used,
        capacity,
        written,
    ]
}

fn totals(status: &ClusterStatus) -> String {
    let (keys, live, stored) = (counted(status.keys, "key"), bytes(status.live_bytes), bytes(status.stored_bytes));
    match status.ranges_uncounted.map(|ranges| counted(ranges, "unavailable range")) {
        None => format!("{keys}, {live}, stored in {stored}"),
        Some(ranges) if status.keys == 0 => format!("Keys and bytes are unknown, as {ranges} can't be counted"),
        Some(ranges) => format!("At least {keys} and {live}; {ranges} can't be counted"),
    }
}

fn render(status: &ClusterStatus) -> String {
    let Findings { problems, steps } = Findings::of(status);
    let mut lines =
        [vec![verdict(status)], problems, steps.iter().map(|step| format!("Next: {step}")).collect()].concat();
    lines.extend(status.copies.iter().map(super::rules::describe_copy));
    lines.extend(status.mirrors.iter().map(|(prefix, mirror)| match mirror.lag_seconds {
        _ if mirror.has_diverged => {
            format!("{prefix:?} has diverged from its source, and waits for `mirror --overwrite`")
        }
        Some(lag) => format!("{prefix:?} is {lag:.1} s behind its source"),
        None => format!("{prefix:?} is incomplete, or its lag can't be read"),
    }));
    let moving = if status.ranges_moving > 0 {
        format!("; {} moving", counted(status.ranges_moving, "range"))
    } else {
        "".into()
    };
    lines.push(format!("\n{}{moving}\n", totals(status)));
    let header = [
        "NODE",
        "STATE",
        "RELEASE",
        "ZONE",
        "REPLICAS",
        "LEADERS",
        "LIVE",
        "STORED",
        "USED",
        "CAPACITY",
        "WRITTEN/SAVED",
    ];
    lines.push(table(header, 4, status.nodes.iter().map(|node| row(status, node))));
    lines.extend(super::drives::render(status).map(|table| format!("\n{table}")));
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_service::{NodeMetrics, Outage};
    use oncekv_types::{DiskMetrics, DriveMetrics, Format, Formats, Key, Release, Space, Span};

    fn release(name: &str, newest_format: u16) -> Release {
        Release { name: name.into(), oldest_format: Format(2), newest_format: Format(newest_format) }
    }

    fn healthy() -> ClusterStatus {
        let disk = DiskMetrics {
            capacity_bytes: 4_000_000_000,
            available_bytes: 2_400_000_000,
            written_bytes_total: 103_000_000,
            ..Default::default()
        };
        let node = |name: &str| NodeStatus {
            name: name.into(),
            host: name.into(),
            up: true,
            replicas: 12,
            leaders: 4,
            live_bytes: 1_500_000_000,
            stored_bytes: 1_400_000_000,
            used_bytes: 1_600_000_000,
            metrics: NodeMetrics {
                client_bytes_total: Some(100_000_000),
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
            keys: 10_000,
            live_bytes: 1_500_000_000,
            stored_bytes: 1_400_000_000,
            nodes: ["n1", "n2", "n3"].map(node).into(),
            ..Default::default()
        }
    }

    #[test]
    fn a_healthy_cluster_needs_nothing() {
        let mut status = healthy();
        status.nodes.iter_mut().zip(["a", "b", "c"]).for_each(|(node, zone)| node.zone = zone.into());
        insta::assert_snapshot!(render(&status));
    }

    #[test]
    fn trouble_comes_with_next_steps() {
        let mut status = ClusterStatus { health: Health::Degraded, ranges_at_risk: 12, ranges_moving: 2, ..healthy() };
        (status.repair_bytes, status.repair_seconds_left) = (900_000_000, Some(45));
        (status.nodes[0].metrics.disk.full, status.ranges_refusing_puts) = (true, 12);
        status.nodes[1].metrics.front_ends.certificate_seconds_left = Some(1_000_000);
        status.nodes[1].metrics.disk.damaged_values_total = 1;
        (status.nodes[2].up, status.nodes[2].silent_seconds) = (false, 250);
        insta::assert_snapshot!(render(&status));
    }

    #[test]
    fn each_drive_is_listed_and_one_in_trouble_comes_with_its_step() {
        use oncekv_types::{DriveProblem::*, DriveState::*, Tiers};
        let drive = |path: &str, state, problem| DriveMetrics {
            path: path.into(),
            state,
            problem,
            capacity_bytes: 20_000_000_000,
            used_bytes: 800_000_000,
            live_bytes: 700_000_000,
            ..Default::default()
        };
        let drives = [
            [drive("/hdd/1", Up, None), drive("/hdd/2", Away, Some(Failed("an operation has taken over 5 s".into())))],
            [drive("/hdd/1", Lost, Some(Unlabelled)), DriveMetrics { is_leaving: true, ..drive("/hdd/2", Up, None) }],
            [drive("/hdd/1", Up, None), DriveMetrics { live_bytes: 0, ..drive("/hdd/2", Away, Some(Foreign)) }],
        ];
        let mut status = ClusterStatus { health: Health::Degraded, ..healthy() };
        for (node, drives) in status.nodes.iter_mut().zip(drives) {
            let tiers = Tiers { flash_capacity_bytes: 1_000_000_000, drives: drives.into(), ..Default::default() };
            node.metrics.disk.tiers = Some(tiers.into());
        }
        insta::assert_snapshot!(render(&status));
        status.nodes[1].metrics.disk.tiers.as_mut().unwrap().drives[0] = drive("/hdd/1", Up, None);
        assert!(render(&status).contains("n2 is emptying the drive /hdd/2, with 700.0 MB left"));
        let many = &mut status.nodes[0].metrics.disk.tiers.as_mut().unwrap().drives;
        many.extend(vec![drive("/hdd/3", Up, None); 40]);
        assert!(render(&status).contains("41 drives") && !render(&status).contains("/hdd/3"));
    }

    #[test]
    fn drives_are_no_advice_for_a_flash_that_its_index_fills() {
        let advises_drives = |live_bytes| {
            let (mut status, state) = (healthy(), oncekv_types::DriveState::Up);
            let drives = vec![DriveMetrics { state, capacity_bytes: 1000, live_bytes, ..Default::default() }];
            let disk = &mut status.nodes[0].metrics.disk;
            (disk.full, disk.index_bytes) = (true, 31_000_000);
            disk.tiers =
                Some(oncekv_types::Tiers { drives, flash_capacity_bytes: 64 << 20, ..Default::default() }.into());
            ["add drives", "The index of n1 takes 31.0 MB of its 67.1 MB of flash"]
                .map(|text| render(&status).contains(text))
        };
        assert_eq!([0, 900].map(advises_drives), [[false, true], [true, false]]);
    }

    #[test]
    fn a_drain_that_cannot_end_says_why() {
        let mut status = healthy();
        status.nodes[0].draining = true;
        assert!(render(&status).contains("n1 has 12 replicas left, and its drain can't end: without n1, 3 replicas"));
    }

    #[test]
    fn a_restart_does_not_inflate_the_bytes_written_for_each_saved() {
        let mut node = healthy().nodes.remove(0);
        node.metrics.client_bytes_total = Some(10_000);
        assert_eq!(row(&healthy(), &node)[10], "-");
        node.metrics.catch_up_bytes_total = 100_000_000;
        assert_eq!(row(&healthy(), &node)[10], "1.03");
    }

    #[test]
    fn a_value_with_no_copy_is_no_reason_to_recover() {
        let mut status = ClusterStatus { health: Health::Unavailable, ..healthy() };
        status.nodes[0].metrics.unreadable_values = Some(2);
        let text = render(&status);
        assert!(
            text.starts_with("UNAVAILABLE: 12 ranges serve, but 2 values can't be read") && !text.contains("recover")
        );
    }

    #[test]
    fn a_founder_is_given_time_for_its_first_report_and_a_dead_node_is_not() {
        let is_waited_for = |node| {
            let mut status = ClusterStatus { health: Health::Degraded, ranges_at_risk: 12, ..healthy() };
            status.nodes[1] = node;
            is_unsettled(&status)
        };
        assert!(is_waited_for(NodeStatus::default()));
        assert!(!is_waited_for(NodeStatus { silent_seconds: SETTLING_TIME.as_secs(), ..Default::default() }));
        assert!(!is_waited_for(NodeStatus { up: false, ..healthy().nodes.remove(1) }));
    }

    #[test]
    fn ranges_that_cannot_be_counted_are_not_called_empty() {
        let mut status = ClusterStatus { ranges_uncounted: Some(3), ..healthy() };
        assert_eq!(totals(&status), "At least 10,000 keys and 1.5 GB; 3 unavailable ranges can't be counted");
        status.keys = 0;
        assert_eq!(totals(&status), "Keys and bytes are unknown, as 3 unavailable ranges can't be counted");
        assert_eq!(row(&status, &status.nodes[0])[6..8], ["-", "-"]);
        let down = NodeStatus { replicas: 3, possible_replicas: Some(3), ..Default::default() };
        assert_eq!(row(&healthy(), &down)[4..8], ["unknown", "0", "-", "-"]);
    }

    #[test]
    fn a_lack_of_inodes_is_no_reason_to_delete_keys() {
        let mut status = ClusterStatus { health: Health::Degraded, ranges_refusing_puts: 12, ..healthy() };
        (status.nodes[0].metrics.disk.full, status.nodes[0].metrics.disk.lacks_inodes) = (true, Some(true));
        let text = render(&status);
        assert!(text.contains("n1's file system has run out of inodes") && !text.contains("delete keys"), "{text}");
    }

    #[test]
    fn a_node_that_deletes_cannot_help_says_how_much_room_it_needs() {
        let mut status = ClusterStatus { health: Health::Degraded, ranges_refusing_puts: 12, ..healthy() };
        status.nodes[0].metrics.disk.lacking_bytes = Some(60_000_000);
        status.nodes[1].metrics.disk.overcommitted_bytes = Some(70_000_000);
        let text = render(&status);
        assert!(text.contains("MB more room") && text.contains("overfill a new disk of its size by 70"), "{text}");
    }

    #[test]
    fn a_slow_node_is_named() {
        let mut status = healthy();
        status.nodes[1].slow = Some(oncekv_service::Slowness::Disk);
        insta::assert_snapshot!(render(&status));
    }

    #[test]
    fn the_node_that_lossy_links_have_in_common_is_named() {
        let mut status = healthy();
        for node in [0, 2] {
            let links = oncekv_service::LossyLinks { peers: vec!["n2".into()], are_most: false };
            status.nodes[node].metrics.lossy_links = Some(links);
        }
        let text = render(&status);
        assert!(
            text.contains("Packets are lost between n2 and n1, n3") && text.matches("Packets").count() == 1,
            "{text}"
        );
    }

    #[test]
    fn a_wrong_clock_is_named() {
        let mut status = healthy();
        status.nodes[1].metrics.clock_error_seconds = Some(-360);
        assert!(render(&status).contains("The clock of n2 is 6m behind most nodes'"), "{}", render(&status));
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
    fn a_lost_zone_takes_a_few_lines() {
        let mut status = ClusterStatus { health: Health::Degraded, ranges_at_risk: 12, ..healthy() };
        let down = |number| NodeStatus { name: format!("n{number}"), replicas: 1, ..Default::default() };
        status.nodes.extend((4..44).map(down));
        (status.repair_bytes, status.repair_starts_in_seconds) = (900_000_000, Some(590));
        insta::assert_snapshot!(render(&status).split("\n\n").next().unwrap());
    }

    #[test]
    fn recovery_is_the_last_resort() {
        let mut status =
            ClusterStatus { health: Health::Unavailable, complete: false, ranges_unavailable: 12, ..healthy() };
        status.nodes[1..].iter_mut().for_each(|node| (node.up, node.silent_seconds) = (false, 9));
        let span = Span { start: Key::default(), end: Key::new(Space::User, "m\x1b") };
        status.unavailable = Outage::of(&span, &["n2".into(), "n3".into()], true).collect();
        insta::assert_snapshot!(render(&status));
    }

    #[test]
    fn an_empty_node_is_advised_in_place_of_a_vouch_where_one_of_only_two_voters_is_down() {
        let mut status = ClusterStatus { health: Health::Unavailable, ranges_unavailable: 12, ..healthy() };
        status.nodes[2].up = false;
        for lacks_voters in [false, true] {
            status.unavailable = Outage::of(&Span::all(), &["n3".into()], lacks_voters).collect();
            let advised = ["node vouch n3", "a node with an empty folder"].map(|it| render(&status).contains(it));
            assert_eq!(advised, [!lacks_voters, lacks_voters]);
        }
    }
}
