//! The random faults of drives. All but [`replace`] lose nothing, and so may hit any number of nodes.

use crate::{
    Cluster, HardDisk, Trouble,
    faults::{crash, later},
    ms, secs,
};

/// Of one drive, of all of the node's, or of every node's. It may outlast `repair_after`.
pub fn trouble(cluster: &mut Cluster, node: usize, trouble: Trouble) {
    // Most of the time a drive is idle, and that is the dull moment.
    if cluster.dice.chance(70) {
        cluster.run_until(secs(1), |cluster| cluster.machines[node].bay_being_written().is_some());
    }
    let (any, reach) = (cluster.dice.within(cluster.bays()), cluster.dice.within(0..8));
    let bay = cluster.machines[node].bay_being_written().unwrap_or(any);
    let all = cluster.nodes().flat_map(|node| cluster.bays().map(move |bay| (node, bay)));
    let struck = Vec::from_iter(all.filter(|&it| it == (node, bay) || (reach >= 4 && it.0 == node) || reach == 7));
    struck.iter().for_each(|&(node, bay)| cluster.trouble_drive(node, bay, Some(trouble)));
    let longest = cluster.dice.pick(&[secs(1), secs(8), secs(16)]);
    let time = cluster.dice.spread(longest / 4..longest);
    cluster.after(time, move |cluster| struck.iter().for_each(|&(node, bay)| cluster.trouble_drive(node, bay, None)));
    // The next process knows nothing of the jobs that are stuck.
    if trouble == Trouble::Hangs && cluster.dice.chance(30) {
        cluster.sleep(ms(100));
        crash(cluster, &[node], Cluster::kill);
    }
}

/// Often until its node gives it up.
pub fn keep_failing(cluster: &mut Cluster, node: usize) {
    let (bay, times) = (cluster.dice.within(cluster.bays()), cluster.dice.within(3..12));
    cluster.fail_again_and_again(node, bay, times);
}

/// Something else takes its file system's space.
pub fn fill(cluster: &mut Cluster, node: usize) {
    // Otherwise the node sees it coming.
    cluster.run_until(secs(1), |cluster| cluster.machines[node].bay_being_written().is_some());
    let (any, left_bytes) = (cluster.dice.within(cluster.bays()), cluster.dice.pick(&[0, 6000, 40_000]));
    let bay = cluster.machines[node].bay_being_written().unwrap_or(any);
    let used_bytes = cluster.machines[node].media().drives[bay].used_bytes();
    cluster.machines[node].bays()[bay].room_bytes = used_bytes + left_bytes;
    later(cluster, move |cluster| cluster.machines[node].bays()[bay].room_bytes = cluster.shape.drives.capacity_bytes);
}

pub fn exchange(cluster: &mut Cluster, node: usize) {
    // A node looks for a drive that is off its list only where it last saw it.
    let listed = |bay: &usize| cluster.machines[node].bays()[*bay].is_to_be_listed;
    let [one, other, ..] = Vec::from_iter(cluster.bays().filter(listed))[..] else { return };
    perhaps_crash(cluster, node);
    let moved = cluster.machines[node].media().drives[one].clone();
    let moved = cluster.swap_drive(node, other, moved);
    cluster.swap_drive(node, one, moved);
}

/// The operator pulls it as soon as the node no longer reports it. Later the path is listed again, with whatever is there.
pub fn take_off_list(cluster: &mut Cluster, node: usize) {
    let bay = cluster.dice.within(cluster.bays());
    if cluster.machines[node].bays().iter().all(|bay| bay.is_to_be_listed) {
        relist(cluster, node, bay, false);
        await_emptying(cluster, node, bay, 60);
    }
}

fn await_emptying(cluster: &mut Cluster, node: usize, bay: usize, tries: u32) {
    cluster.after(ms(200), move |cluster| {
        if cluster.calm || tries == 0 || cluster.pull_drive_if_empty(node, bay) {
            relist(cluster, node, bay, true);
        } else {
            await_emptying(cluster, node, bay, tries - 1);
        }
    });
}

fn relist(cluster: &mut Cluster, node: usize, bay: usize, is_listed: bool) {
    cluster.machines[node].bays()[bay].is_to_be_listed = is_listed;
    if cluster.machines[node].is_up() && cluster.machines[node].is_in_service() {
        cluster.kill(node);
        cluster.start(node);
    }
}

/// Returns the drive that was there.
pub fn replace(cluster: &mut Cluster, node: usize, bay: usize, drive: HardDisk) -> HardDisk {
    perhaps_crash(cluster, node);
    cluster.lose_drive(node, bay, drive)
}

fn perhaps_crash(cluster: &mut Cluster, node: usize) {
    if cluster.dice.chance(40) {
        let how = cluster.dice.pick(&[Cluster::kill, Cluster::cut_power]);
        crash(cluster, &[node], how);
    }
}
