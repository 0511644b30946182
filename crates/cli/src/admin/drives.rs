//! What `status` says of nodes' drives.

use crate::output::{bytes, printable, table};
use oncekv_service::{ClusterStatus, NodeStatus};
use oncekv_types::{DriveMetrics, DriveProblem, DriveState};

/// With more drives than this in the cluster, the table adds up each node's sound ones.
const MOST_ROWS: usize = 36;

/// What is wrong with a drive, and the step that mends it.
pub fn finding(node: &NodeStatus, drive: &DriveMetrics) -> Option<(String, Option<String>)> {
    let (name, path, live) = (&node.name, printable(&drive.path), bytes(drive.live_bytes));
    let init = format!("`oncekv init --config FILE --drive {path}");
    let (cause, step) = match &drive.problem {
        None if drive.is_leaving && !has_room_for_leavers(node) => {
            let problem = format!("{name} can't empty the drive {path}: its other drives have no room for {live}");
            return Some((problem, Some(format!("list {path} on {name} again, add a drive there, or drain the node"))));
        }
        None if drive.is_leaving => {
            let problem = format!("{name} is emptying the drive {path}, with {live} left");
            return Some((problem, Some(format!("leave {path} mounted on {name} until it is no longer listed"))));
        }
        None => return None,
        Some(DriveProblem::Starting) => ("the node has yet to check it".into(), None),
        Some(DriveProblem::Unlabelled) => {
            ("nothing with a label is mounted there".into(), Some(format!("mount it; if it is new, then {init}`")))
        }
        Some(DriveProblem::Foreign) => (
            "the drive there belongs to another data directory".into(),
            Some(format!("mount the right drive; or, if that directory is gone for good, {init} --erase`")),
        ),
        Some(DriveProblem::Duplicate) => (
            "the drive there is a copy of another in use".into(),
            Some(format!("mount the right drive; or, to use this one as a new drive, wipe it and run {init}`")),
        ),
        Some(DriveProblem::Replaced) => ("another drive has its path".into(), None),
        Some(DriveProblem::Failed(cause)) => {
            (printable(cause).to_string(), Some(format!("check the disk at {path}; or mount a new one, and {init}`")))
        }
    };
    let values = match (drive.live_bytes, drive.state) {
        (0, _) | (_, DriveState::Up) => String::new(),
        (_, DriveState::Away) => format!("; its {live} are read from peers"),
        (_, DriveState::Lost) => format!("; {live} still to repair from peers"),
    };
    let step = step.filter(|_| !drive.is_leaving).map(|step| format!("on {name}, {step}"));
    Some((format!("The drive {path} of {name} is {}: {cause}{values}", drive.state.name()), step))
}

/// Live values fill a drive to nine tenths.
fn has_room_for_leavers(node: &NodeStatus) -> bool {
    let up = || node.metrics.disk.drives().iter().filter(|drive| drive.state == DriveState::Up);
    let room_bytes: u64 = up().filter(|drive| !drive.is_leaving).map(|drive| drive.capacity_bytes / 10 * 9).sum();
    up().map(|drive| drive.live_bytes).sum::<u64>() <= room_bytes
}

/// `None` if no node has drives.
pub fn render(status: &ClusterStatus) -> Option<String> {
    let count: usize = status.nodes.iter().map(|node| node.metrics.disk.drives().len()).sum();
    let mut rows = Vec::new();
    for node in &status.nodes {
        let Some(tiers) = &node.metrics.disk.tiers else { continue };
        let mut row = |device: String, state: &str, amounts: [u64; 3]| {
            let [live, used, capacity] = amounts.map(bytes);
            rows.push([node.name.clone(), device, if node.up { state } else { "-" }.into(), live, used, capacity]);
        };
        row("flash".into(), "up", [tiers.flash_live_bytes, tiers.flash_used_bytes, tiers.flash_capacity_bytes]);
        let amounts = |drive: &DriveMetrics| [drive.live_bytes, drive.used_bytes, drive.capacity_bytes];
        let (summed, apart): (Vec<_>, Vec<_>) = tiers
            .drives
            .iter()
            .partition(|drive| count > MOST_ROWS && drive.state == DriveState::Up && !drive.is_leaving);
        if !summed.is_empty() {
            let sums = [0, 1, 2].map(|at| summed.iter().map(|drive| amounts(drive)[at]).sum());
            row(crate::output::counted(summed.len() as u64, "drive"), "up", sums);
        }
        for drive in apart {
            let state = if drive.is_leaving && drive.state == DriveState::Up { "leaving" } else { drive.state.name() };
            row(printable(&drive.path).to_string(), state, amounts(drive));
        }
    }
    (!rows.is_empty()).then(|| table(["NODE", "DEVICE", "STATE", "LIVE", "USED", "CAPACITY"], 3, rows))
}
