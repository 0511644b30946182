//! Reports, orders and the status.

use crate::requests::{TALLY, route};
use oncekv_golden::{Golden, samples::*};
use oncekv_service::{Order, *};
use oncekv_types::{Generation, *};

const CURSOR: BulletinCursor = BulletinCursor { coordinator: UNIQUE, news: 1, backlog: 2 };

pub fn metrics() -> NodeMetrics {
    let requests = RecentRequests { window_ms: 1, by_latency: vec![2], failed: 3, out_of_space: 4 };
    NodeMetrics {
        names_no_peer: None,
        lacks_values: None,
        lacks_values_only_in: None,
        has_unconfirmed_rules: None,
        has_undone_rules: None,
        has_disputed_clocks: None,
        expiry_lag_seconds: None,
        client_bytes_total: None,
        waited_us_total: None,
        has_lost_keys: None,
        apart_from: None,
        clock_error_seconds: None,
        lossy_links: None,
        unreadable_values: None,
        ranges_with_lost_outcomes: None,
        ready: true,
        is_catching_up: false,
        backlogged: false,
        replicas: 1,
        replicas_recovering: 2,
        leaders: 3,
        elections_total: 4,
        failovers_total: 5,
        catch_up_bytes_total: 6,
        open_scans: 7,
        delays: None,
        disk: DiskMetrics {
            tiers: None,
            is_probe_overdue: None,
            capacity_bytes: 1,
            used_bytes: 2,
            available_bytes: 3,
            full: true,
            stalled: false,
            files: 4,
            sorted_files: 5,
            index_bytes: 6,
            missing_values: 7,
            damaged_values_total: 8,
            saved_bytes_total: 9,
            written_bytes_total: 10,
            rewritten_bytes_total: 11,
            scrubbed_bytes_total: 12,
            freed_bytes_total: 13,
            freed_pieces_total: 14,
            batches_total: 15,
            checkpoints_total: 16,
            lacks_inodes: None,
            scans_ended_for_space_total: None,
            lacking_bytes: None,
            overcommitted_bytes: None,
        },
        release: release(),
        formats: FORMATS,
        front_ends: FrontEndMetrics { requests, certificate_seconds_left: Some(-1), leaving: None, top: None },
    }
}

pub fn status() -> ClusterStatus {
    let [name, host, zone, http_url] = ["n", "h", "z", "u"].map(String::from);
    let node = NodeStatus {
        copies_cut_short: None,
        possible_replicas: None,
        stand_ins: None,
        flapping: None,
        host_safe_to_stop: None,
        zone_safe_to_stop: None,
        drives: Vec::new(),
        stored_bytes: 77,
        slow: None,
        name,
        host,
        zone,
        http_url,
        up: true,
        silent_seconds: 1,
        draining: false,
        safe_to_stop: true,
        replicas: 2,
        leaders: 3,
        live_bytes: 4,
        used_bytes: 5,
        metrics: metrics(),
    };
    ClusterStatus {
        retiring: None,
        is_unconfirmed: None,
        stored_bytes: 78,
        ranges_in_too_few_zones: None,
        ranges_uncounted: None,
        repair_holds: Default::default(),
        copies: Default::default(),
        mirrors: Default::default(),
        held_grants: None,
        health: Health::Degraded,
        complete: true,
        ranges: 1,
        ranges_at_risk: 2,
        ranges_unavailable: 3,
        ranges_moving: 4,
        keys: 5,
        live_bytes: 6,
        repair_bytes: 7,
        repair_seconds_left: Some(8),
        nodes: vec![node],
        ranges_refusing_puts: 9,
        unavailable: vec![Outage {
            of: Affected::Keys,
            start: "a".into(),
            end: Some("z".into()),
            waits_for: vec!["n".into()],
            lacks_voters: false,
        }],
        repair_starts_in_seconds: Some(10),
        history: vec![RequestSample {
            age_seconds: 1.0,
            per_second: 2.0,
            failed_per_second: 3.0,
            median_seconds: Some(4.0),
            p99_seconds: Some(5.0),
        }],
    }
}

pub fn report() -> Box<Report> {
    let range = RangeReport {
        route: route(),
        tally: TALLY,
        write_bytes_per_s: 1,
        writes_per_s: 2,
        reads_per_s: 3,
        lagging: vec![NodeId(4)],
        splittable: true,
        merging: false,
    };
    Box::new(Report {
        info: node_info(),
        boot: BootId(1),
        backlog: None,
        silences: Vec::new(),
        range_max_bytes: None,
        epoch: Epoch(2),
        serial: 3,
        base: Some((UNIQUE, 4)),
        cursor: Some(CURSOR),
        metrics: metrics(),
        ranges: vec![range],
        tallies: vec![(RangeId(5), TALLY, 6)],
        dropped: vec![RangeId(6)],
        unled: Vec::new(),
    })
}

pub fn update() -> Box<Update> {
    Box::new(Update {
        routes: vec![route()],
        nodes: vec![node_info()],
        forgotten: vec![NodeId(1)],
        orders: vec![Order::Lead { range: RangeId(2), to: NodeId(3) }],
        hurry: true,
        answers: UNIQUE,
        accepted: false,
        cursor: CURSOR,
        formats: FORMATS,
        more: true,
        given_up: vec![NodeId(4)],
        slow: Vec::new(),
        outpaced: Vec::new(),
        is_repair_paused: None,
    })
}

#[test]
fn orders_and_verdicts() {
    let (mut golden, range, generation) = (Golden::default(), RangeId(1), Generation(2));
    golden.variants([
        Order::Move { range, generation, add: Some((NodeId(3), Epoch(4))), remove: Some(NodeId(5)) },
        Order::Lead { range, to: NodeId(3) },
        Order::Split { range, generation, parts: None },
        Order::Merge { range, generation, right: descriptor() },
        Order::Halve { range, generation },
        Order::StandIn { range, generation, node: NodeId(3), born: Epoch(4) },
        Order::Fill { range, generation, node: NodeId(3) },
    ]);
    golden.variants([Health::Healthy, Health::Degraded, Health::Unavailable]);
    golden.variants([Affected::ClusterRecords, Affected::Pieces, Affected::Keys]);
    insta::assert_snapshot!(golden);
}

#[test]
fn broken_links_and_shared_zones() {
    let mut golden = Golden::default();
    golden.record(NodeMetrics { apart_from: Some(vec!["n2".into()]), ..NodeMetrics::default() });
    golden.record(ClusterStatus {
        ranges_in_too_few_zones: Some(3),
        ranges_uncounted: None,
        ..ClusterStatus::default()
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_report_with_a_backlog() {
    let mut golden = Golden::default();
    golden.record(Report { backlog: Some(Backlog { missed_bytes: 1, copied_bytes: 2 }), ..*report() });
    golden.record(Report { silences: vec![(NodeId(1), 2)], ..*report() });
    golden.record(Report { range_max_bytes: Some(1), ..*report() });
    insta::assert_snapshot!(golden);
}

#[test]
fn lost_outcomes() {
    let mut golden = Golden::default();
    golden.record(NodeMetrics { ranges_with_lost_outcomes: Some(3), ..NodeMetrics::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn unreadable_values() {
    let mut golden = Golden::default();
    golden.record(NodeMetrics { unreadable_values: Some(3), ..NodeMetrics::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_split_into_many() {
    let mut golden = Golden::default();
    golden.record(Order::Split { range: RangeId(1), generation: Generation(2), parts: Some(3) });
    insta::assert_snapshot!(golden);
}

#[test]
fn slow_nodes_and_ranges_with_no_leader() {
    let mut golden = Golden::default();
    golden.variants([Slowness::Disk, Slowness::Late, Slowness::Behind]);
    let delays = Some(Delays { round_trip_us: 1, sync_us: 2, least_sync_us: 3 });
    let metrics = NodeMetrics { delays, ..NodeMetrics::default() };
    golden.record(NodeStatus { slow: Some(Slowness::Late), metrics, ..NodeStatus::default() });
    golden.record(Report { unled: vec![descriptor()], ..*report() });
    golden.record(Update { slow: vec![NodeId(1)], outpaced: vec![NodeId(2)], ..*update() });
    insta::assert_snapshot!(golden);
}

#[test]
fn lossy_links_and_a_wrong_clock() {
    let lossy_links = Some(oncekv_service::LossyLinks { peers: vec!["n2".into()], are_most: true });
    let mut golden = Golden::default();
    golden.record(NodeMetrics { lossy_links, clock_error_seconds: Some(-3), ..NodeMetrics::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn stand_ins() {
    let mut golden = Golden::default();
    golden.variants([StandIn::Waiting, StandIn::Fetching]);
    golden.record(Member { stand_in: Some(StandIn::Fetching), ..MEMBER });
    golden.record(NodeStatus { stand_ins: Some(3), ..NodeStatus::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_flapping_node() {
    let mut golden = Golden::default();
    golden.record(NodeStatus { flapping: Some(true), ..NodeStatus::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_recovered_range() {
    let mut golden = Golden::default();
    golden.record(oncekv_types::Descriptor { recovered_at: Some(oncekv_types::Stamp(7)), ..descriptor() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_busiest_keys_and_what_can_stop_together_keep_their_bytes() {
    let load = oncekv_service::Load {
        name: "k".into(),
        reads_per_second: 1.0,
        writes_per_second: 2.0,
        written_bytes_per_second: 3.0,
    };
    let (mut golden, top) = (Golden::default(), Some(oncekv_service::Top { keys: vec![load], folders: Vec::new() }));
    golden.record(FrontEndMetrics { top, ..Default::default() });
    golden.record(NodeStatus { host_safe_to_stop: Some(true), zone_safe_to_stop: Some(false), ..Default::default() });
    insta::assert_snapshot!(golden.to_string());
}

#[test]
fn a_node_s_flash_and_drives() {
    let mut golden = Golden::default();
    let drives = vec![oncekv_types::DriveMetrics { path: "/hdd".into(), live_bytes: 1, ..Default::default() }];
    golden.record(oncekv_types::Tiers { drives, unreachable_bytes: 3, listed_bytes: 2, ..Default::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn doubts_and_pauses() {
    let mut golden = Golden::default();
    let disk = DiskMetrics { is_probe_overdue: Some(true), ..DiskMetrics::default() };
    golden.record(NodeMetrics {
        lacks_values: Some(true),
        lacks_values_only_in: Some(vec![RangeId(1)]),
        disk,
        ..NodeMetrics::default()
    });
    golden.record(NodeStatus { possible_replicas: Some(2), ..NodeStatus::default() });
    golden.record(ClusterStatus { is_unconfirmed: Some(true), ..ClusterStatus::default() });
    golden.record(Update { is_repair_paused: Some(true), ..*update() });
    golden.record(oncekv_wire::ShortIndex { awaits_merge: false, is_passing: Some(true) });
    insta::assert_snapshot!(golden);
}
