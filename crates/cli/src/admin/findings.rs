//! What is wrong with a cluster, and what to do next. One line covers all the nodes that have the same trouble.

use crate::output::{bytes, counted, time};
use oncekv_service::{
    Affected, CERTIFICATE_WARNING, ClusterStatus, Health, NodeStatus, NotUpgraded, Outage, RepairHolds, Slowness,
};
use oncekv_types::{DriveMetrics, Formats, REPAIR_FILLS_PERCENT, REPLICAS};
use std::collections::BTreeSet;

/// A disk with less than this share left gets a warning.
const LOW_SPACE: f64 = 0.1;
/// The most nodes that get a line each for one kind of trouble, and the most stretches of keys that do.
const MOST_NODES: usize = 4;
const MOST_OUTAGES: usize = 10;

#[derive(Default)]
pub struct Findings {
    pub problems: Vec<String>,
    pub steps: Vec<String>,
}

/// A problem, and the step that mends it.
type Finding = Option<(String, Option<String>)>;

impl Findings {
    pub fn of(status: &ClusterStatus) -> Self {
        let mut findings = Self::default();
        if !status.complete {
            findings.add("Placement can't be reached, so nothing is repaired or moved".into(), None);
        }
        status.unavailable.iter().take(MOST_OUTAGES).for_each(|outage| findings.add(describe(outage), None));
        if let more @ 1.. = status.unavailable.len().saturating_sub(MOST_OUTAGES) {
            findings.add(format!("Unavailable: {more} more stretches of keys, which `--json` lists"), None);
        }
        findings.nodes(status);
        findings.repair(status);
        if let Some(ranges @ 1..) = status.ranges_in_too_few_zones {
            let problem = format!("The loss of one zone would stop {}", counted(ranges, "range"));
            let step = "stop no zone until they have spread, which needs a node with room in each of three zones";
            findings.add(problem, Some(step.into()));
        }
        if let values @ 1.. = status.unreadable_values() {
            let step = "`oncekv verify` names their ranges; unless a node that is down has them, put those keys again";
            findings.add(format!("No intact copy of {} can be reached", counted(values, "value")), Some(step.into()));
        }
        if let Some(seconds) =
            status.nodes.iter().filter(|node| node.up).filter_map(|node| node.metrics.expiry_lag_seconds).max()
        {
            let problem = format!(
                "Things expire {} late, since the clocks have jumped or most machines have rebooted",
                time(seconds)
            );
            findings
                .add(problem, Some("check the nodes' clocks; if they are right, `oncekv rule accept-clocks`".into()));
        }
        let confirm = "check `oncekv rule show`, `oncekv key list`, and the buckets' lifecycles and policies; then `oncekv rule confirm`";
        if let Some(count) = status.held_grants {
            let problem =
                format!("{count} of the access keys and buckets' policies or CORS rules are held since `recover`");
            findings.add(problem, Some(confirm.into()));
        }
        // A node that has just started has yet to find out.
        if status.complete
            && status.nodes.iter().filter(|node| node.up).map(|node| node.metrics.has_unconfirmed_rules).min()
                == Some(Some(true))
        {
            let problem = "Nothing expires by a rule, since `recover` may have undone changes of the rules";
            findings.add(problem.into(), Some(confirm.into()));
        }
        if status.reasons().any(|reason| reason == oncekv_service::Reason::DisputedClocks) {
            let problem = "No majority of the nodes' clocks agrees, so writes that start an expiry get 503";
            findings.add(problem.into(), Some("check how each node keeps its time, such as by NTP".into()));
        }
        if status.has_undone_rules() {
            let problem =
                "Some ranges take no writes, since `recover` has undone a change of their rules or versioning";
            let step =
                "make that change again, by `oncekv rule show` and the buckets' versioning; then `oncekv rule confirm`";
            findings.add(problem.into(), Some(step.into()));
        }
        if let ranges @ 1.. = status.ranges_with_lost_outcomes() {
            let problem = format!("Damage has taken outcomes of idempotency keys from {}", counted(ranges, "range"));
            findings.add(problem, Some("wait; such writes are taken again about six minutes after `recover`".into()));
        }
        if status.ranges_unavailable > 0 {
            findings.steps.extend(take_over(status).or_else(|| vouch(status)));
            let step = if status.nodes.iter().all(|node| node.up && has_lost_keys(node)) {
                "preview `oncekv recover`; no index is intact, so keys that all of them lack won't return by themselves"
            } else {
                if status.nodes.iter().all(|node| node.up) {
                    findings.steps.push("wait, if nodes have just started; otherwise read their logs".into());
                }
                "only if most of a range's disks are lost for good, preview `oncekv recover`"
            };
            findings.steps.push(step.into());
        } else if status.health == Health::Degraded && findings.steps.is_empty() {
            findings.steps.push("nothing; the cluster is repairing itself".into());
        }
        findings.upgrade(status);
        findings
    }

    fn add(&mut self, problem: String, step: Option<String>) {
        self.problems.push(problem);
        self.steps.extend(step.filter(|step| !self.steps.contains(step)));
    }

    fn nodes(&mut self, status: &ClusterStatus) {
        let (up, down): (Vec<_>, Vec<_>) = status.nodes.iter().partition(|node| node.up);
        self.each(&down, |node| unreachable(node, status.health));
        for trouble in [apart, stalled, slow, flapping, damaged, short_of_space, certificate, wrong_clock] {
            self.each(&up, trouble);
        }
        self.drives(&up);
        self.each(&Vec::from_iter(&status.nodes), |node| lossy(status, node));
        self.each(&up, |node| draining(status, node));
        if status.nodes.len() > 1 {
            self.each(&up, names_no_peer);
        }
        // In a healthy cluster these are the copies of planned moves.
        if status.health != Health::Healthy {
            self.each(&up, catching_up);
            self.each(&up, |node| retiring(status, node));
        }
    }

    fn drives(&mut self, nodes: &[&NodeStatus]) {
        let drives = nodes.iter().flat_map(|node| node.metrics.disk.drives().iter().map(move |drive| (node, drive)));
        let mut found = drives.filter_map(|(node, drive)| super::drives::finding(node, drive));
        found.by_ref().take(MOST_NODES).for_each(|(problem, step)| self.add(problem, step));
        if let more @ 1.. = found.count() {
            self.add(format!("  and {more} more drives, which the table lists"), None);
        }
    }

    fn each(&mut self, nodes: &[&NodeStatus], trouble: impl Fn(&NodeStatus) -> Finding) {
        let mut found: Vec<_> = nodes.iter().filter_map(|node| Some((&*node.name, trouble(node)?))).collect();
        let others = if found.len() > MOST_NODES { found.split_off(1) } else { Vec::new() };
        found.into_iter().for_each(|(_, (problem, step))| self.add(problem, step));
        if !others.is_empty() {
            let names: Vec<_> = others.iter().map(|(name, _)| *name).collect();
            self.add(format!("  and likewise {} more: {}", names.len(), names.join(" ")), None);
        }
    }

    fn repair(&mut self, status: &ClusterStatus) {
        let hosts = status.nodes.iter().map(|node| &node.host).collect::<BTreeSet<_>>().len();
        if status.complete && status.ranges_unavailable == 0 && hosts < REPLICAS {
            let problem = format!("Only {} for a range's {REPLICAS} replicas", counted(hosts as u64, "host"));
            self.add(problem, Some("add nodes on other hosts".into()));
        }
        self.repair_holds(status);
        let amount = bytes(status.repair_bytes);
        if let Some(seconds) = status.repair_starts_in_seconds {
            self.add(format!("Repair of {amount} starts in {}, unless the nodes return", time(seconds)), None);
        } else if let Some(seconds) = status.repair_seconds_left {
            self.add(format!("Repair has {amount} to copy, in about {}", time(seconds)), None);
        }
    }

    fn repair_holds(&mut self, status: &ClusterStatus) {
        let RepairHolds { paused, lost_zones, no_room } = &status.repair_holds;
        if *paused {
            self.add("Repair is paused".into(), Some("`oncekv repair resume`".into()));
        }
        for zone in lost_zones {
            let step = "bring the zone back; or `oncekv repair resume`, to rebuild its replicas in the others";
            self.add(format!("Zone {zone:?} is lost, so its repair waits for you"), Some(step.into()));
        }
        if *no_room {
            let problem = format!("Repair finds no room: it fills no disk past {REPAIR_FILLS_PERCENT}%");
            self.add(problem, Some("delete keys, or add nodes".into()));
        }
    }

    fn upgrade(&mut self, status: &ClusterStatus) {
        let Formats { required, active, .. } = status.formats();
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
}

/// The step for ranges that have only two voters, and lack one of those. It ends the other waits for that node too.
fn take_over(status: &ClusterStatus) -> Option<String> {
    let lacking = status.unavailable.iter().filter(|outage| outage.lacks_voters && outage.waits_for.len() == 1);
    let names = Vec::from_iter(BTreeSet::from_iter(lacking.map(|outage| &*outage.waits_for[0]))).join(", ");
    (!names.is_empty()).then(|| {
        format!("if {names} can't be started, start a node with an empty folder under that name; no vouch can help")
    })
}

/// The step for ranges that lack only one member, or none, and so wait for another reason than a lost majority.
fn vouch(status: &ClusterStatus) -> Option<String> {
    let down = Vec::from_iter(status.nodes.iter().filter(|node| !node.up));
    let may_help = status.unavailable.iter().any(|outage| outage.waits_for.len() <= 1 && !outage.lacks_voters);
    let first = down.first().filter(|_| may_help)?;
    let absent = match down.len() > MOST_NODES && !first.zone.is_empty() && down.iter().all(|it| it.zone == first.zone)
    {
        true => format!("--zone {}", first.zone),
        false => Vec::from_iter(down.iter().map(|node| &*node.name)).join(" "),
    };
    Some(format!("if that takes too long, preview `oncekv node vouch {absent}`"))
}

fn describe(outage: &Outage) -> String {
    let what = match (outage.of, &*outage.start, &outage.end) {
        (Affected::ClusterRecords, ..) => "the records of nodes, access keys and buckets".into(),
        (Affected::Pieces, ..) => "pieces of uploads and of large values".into(),
        (Affected::Keys, "", None) => "all keys".into(),
        (Affected::Keys, "", Some(end)) => format!("the keys before {end:?}"),
        (Affected::Keys, start, None) => format!("the keys from {start:?}"),
        (Affected::Keys, start, Some(end)) => format!("the keys from {start:?} to {end:?}"),
    };
    match &outage.waits_for[..] {
        [] => format!("Unavailable: {what}"),
        nodes => format!("Unavailable: {what}, waiting for {}", nodes.join(", ")),
    }
}

fn unreachable(node: &NodeStatus, health: Health) -> Finding {
    let name = &node.name;
    let step = match (health, node.replicas) {
        (Health::Unavailable, _) => format!("restart {name} (with an empty folder, only if its disk is gone)"),
        (_, 0) => format!("restart {name} (with an empty folder, after a `recover`), or `oncekv node forget {name}`"),
        _ => format!("restart {name}, or preview `oncekv node drain {name} --dry-run`"),
    };
    // Only placement knows for how long.
    let since = if node.silent_seconds > 0 { format!(" for {}", time(node.silent_seconds)) } else { "".into() };
    let cause = match node.metrics.front_ends.certificate_seconds_left {
        Some(left) if left < node.silent_seconds as i64 => ", and its certificate has expired",
        _ => "",
    };
    Some((format!("{name} unreachable{since}{cause}"), Some(step)))
}

fn apart(NodeStatus { name, metrics, .. }: &NodeStatus) -> Finding {
    let others = metrics.apart_from.as_ref()?.join(", ");
    Some((format!("{name} can't reach {others}, though other nodes can"), Some("fix the network between them".into())))
}

/// The nodes at the other ends of its lossy links, whichever end has found them so.
fn lossy_peers<'a>(status: &'a ClusterStatus, node: &NodeStatus) -> Vec<&'a NodeStatus> {
    let finds =
        |a: &NodeStatus, b: &NodeStatus| a.up && a.metrics.lossy_links.iter().any(|it| it.peers.contains(&b.name));
    status.nodes.iter().filter(|other| finds(node, other) || finds(other, node)).collect()
}

/// A link is put down to the end that has more such links.
fn lossy(status: &ClusterStatus, node: &NodeStatus) -> Finding {
    let (name, rank) = (&node.name, |node: &NodeStatus| (lossy_peers(status, node).len(), !node.up, node.name.clone()));
    let peers = lossy_peers(status, node).into_iter().filter(|other| rank(other) < rank(node));
    let peers = Vec::from_iter(peers.map(|other| &*other.name));
    let step = format!("check the network of {name}, and that its MTU holds all the way");
    (!peers.is_empty()).then(|| (format!("Packets are lost between {name} and {}", peers.join(", ")), Some(step)))
}

fn suspect_disk(name: &str) -> Option<String> {
    Some(format!("check the disk of {name}; `oncekv node drain {name}` moves its data away"))
}

fn stalled(NodeStatus { name, metrics, .. }: &NodeStatus) -> Finding {
    let trouble = match metrics.disk.stalled {
        true => "a stalled disk",
        false => metrics.disk.is_probe_overdue.map(|_| "a disk or a drive that has not answered for a second")?,
    };
    Some((format!("{name} has {trouble}"), suspect_disk(name)))
}

fn slow(node: &NodeStatus) -> Finding {
    let name = &node.name;
    let (sign, step) = match node.slow? {
        Slowness::Disk => ("its disk takes far longer than the others'", suspect_disk(name)),
        Slowness::Late => ("it answers late", Some(format!("check the network and the processors of {name}"))),
        Slowness::Behind => ("it falls behind", Some(format!("check the network, processors and disk of {name}"))),
    };
    Some((format!("{name} is slow: {sign}. It gets its work back once it is well"), step))
}

fn flapping(NodeStatus { name, flapping, .. }: &NodeStatus) -> Finding {
    let problem = format!("{name} has failed repeatedly, so it leads nothing until it has been up for five minutes");
    flapping.map(|_| (problem, None))
}

fn damaged(NodeStatus { name, metrics, stand_ins, .. }: &NodeStatus) -> Finding {
    let found = counted(metrics.disk.damaged_values_total, "damaged value");
    // The count takes in what stand-ins lack.
    let left =
        if stand_ins.is_none() { format!("; {} still to repair", metrics.disk.missing_values) } else { "".into() };
    (metrics.disk.damaged_values_total > 0)
        .then(|| (format!("{name} has found {found} since it started{left}"), suspect_disk(name)))
}

fn short_of_space(NodeStatus { name, metrics, .. }: &NodeStatus) -> Finding {
    let (disk, refused) = (&metrics.disk, metrics.front_ends.requests.out_of_space);
    if disk.lacks_inodes == Some(true) {
        let step = format!("remove other programs' files from the file system of {name}, or enlarge it");
        return Some((format!("{name}'s file system has run out of inodes, so it can make no file"), Some(step)));
    }
    if let Some(lacking) = disk.lacking_bytes.map(bytes) {
        let step = format!("give the file system of {name} {lacking} more room, or move its folder to a larger one");
        return Some((format!("{name} has no room for a checkpoint, so deletes free nothing there"), Some(step)));
    }
    // The room of its drives says nothing of that.
    let has_room = |drive: &DriveMetrics| drive.live_bytes < drive.capacity_bytes / 5 * 4;
    if let Some(tiers) = disk.tiers.as_ref().filter(|it| disk.index_bytes > it.flash_capacity_bytes / 3)
        && tiers.drives.iter().any(has_room)
    {
        let (index, flash) = (bytes(disk.index_bytes), bytes(tiers.flash_capacity_bytes));
        let problem = format!(
            "The index of {name} takes {index} of its {flash} of flash. It has all keys and all values of up to 1 KiB, and \
             can't move to drives, so puts get 507 once it fills the flash"
        );
        return Some((problem, Some(format!("delete keys, give {name} more flash, or add nodes"))));
    }
    let problem = if let Some(excess) = disk.overcommitted_bytes.map(bytes) {
        format!(
            "{name} refuses puts, and its copies and moved values would overfill a new disk of its size by {excess}"
        )
    } else if disk.full {
        format!("{name} is full, and refuses puts")
    } else if (disk.available_bytes as f64) < LOW_SPACE * disk.capacity_bytes as f64 {
        format!("{name} has only {} free", bytes(disk.available_bytes))
    } else if refused > 0 {
        format!("{name} has just answered {} with 507, for lack of space", counted(refused, "put"))
    } else {
        return None;
    };
    let step = if disk.tiers.is_some() { "delete keys, or add drives or nodes" } else { "delete keys, or add nodes" };
    Some((problem, Some(step.into())))
}

fn certificate(NodeStatus { name, metrics, .. }: &NodeStatus) -> Finding {
    let left =
        metrics.front_ends.certificate_seconds_left.filter(|&left| left < CERTIFICATE_WARNING.as_secs() as i64)?;
    let problem = match u64::try_from(left) {
        Ok(left @ ..86_400) => format!("The certificate of {name} expires in {}", time(left)),
        Ok(left) => format!("The certificate of {name} expires in {}", counted(left / 86_400, "day")),
        Err(_) => format!("The certificate of {name} has expired, so new connections to it fail"),
    };
    Some((problem, Some("`oncekv secrets DIR --renew`, and copy each new node.crt to its node".into())))
}

fn wrong_clock(NodeStatus { name, metrics, .. }: &NodeStatus) -> Finding {
    let seconds = metrics.clock_error_seconds?;
    let (error, way) = (time(seconds.unsigned_abs()), if seconds < 0 { "behind" } else { "ahead of" });
    let problem = format!("The clock of {name} is {error} {way} most nodes', so it goes by theirs");
    Some((problem, Some(format!("check how {name} keeps its time, such as by NTP"))))
}

fn has_lost_keys(node: &NodeStatus) -> bool {
    node.metrics.has_lost_keys == Some(true)
}

fn names_no_peer(node: &NodeStatus) -> Finding {
    let name = &node.name;
    let problem =
        format!("The settings of {name} name no other node, so an old copy of its disk could serve by itself");
    let step = format!("in the settings of {name}, replace `founders` with `join` and the other nodes' peer addresses");
    node.metrics.names_no_peer.map(|_| (problem, Some(step + ", and restart it")))
}

fn retiring(status: &ClusterStatus, node: &NodeStatus) -> Finding {
    let problem =
        format!("{} has a new disk, and the old one is shut out only once the new one has all the data", node.name);
    let step = "replace no other node until the cluster is healthy".to_string();
    status.retiring.as_ref()?.contains(&node.name).then_some((problem, Some(step)))
}

fn catching_up(node @ NodeStatus { name, metrics, .. }: &NodeStatus) -> Finding {
    let problem = match (metrics.replicas_recovering, metrics.disk.missing_values) {
        _ if has_lost_keys(node) => {
            format!("{name} has lost keys to damage in its index, and needs an intact copy of them")
        }
        (0, _) if let Some(ranges) = node.stand_ins => {
            format!("{name} stands in for absent nodes in {}, and lacks their older values", counted(ranges, "range"))
        }
        (0, 0) => return None,
        (0, _) if metrics.disk.lacks_drive() => return None,
        (0, _) if metrics.disk.damaged_values_total > 0 => return None,
        (0, values) => format!("{name} has {} still to fetch", counted(values, "value")),
        (ranges, _) => format!("{name} is catching up on {}", counted(ranges, "range")),
    };
    Some((problem, None))
}

fn draining(status: &ClusterStatus, node: &NodeStatus) -> Finding {
    let (name, left) = (&node.name, counted(node.replicas, "replica"));
    node.draining.then(|| match (node.replicas, status.check_room_without(node)) {
        (0, _) if status.repair_needs_drained_nodes() => {
            (format!("{name} is drained, so the repair can't use it"), Some(format!("`oncekv node undrain {name}`")))
        }
        (0, _) => (format!("{name} is drained"), Some(format!("stop {name}, then `oncekv node forget {name}`"))),
        (_, Ok(())) => (format!("{name} is draining, with {left} left"), None),
        (_, Err(why)) => (
            format!("{name} has {left} left, and its drain can't end: {why}"),
            Some(format!("add a node, or `oncekv node undrain {name}`")),
        ),
    })
}
