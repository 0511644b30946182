//! The random faults that lose nothing synced, and so may hit any number of nodes. Each ends by itself.

use crate::{Cluster, Conditions, Cut, Load, ms, secs, us};
use std::time::Duration;

pub const MAX_NODES: usize = 7;

fn duration(cluster: &mut Cluster) -> Duration {
    let longest = cluster.dice.pick(&[ms(500), secs(4), secs(8)]);
    cluster.dice.spread(longest / 8..longest)
}

/// Undoes a fault after a while, unless all faults have been ended by then.
pub fn later(cluster: &mut Cluster, undo: impl FnOnce(&mut Cluster) + 'static) {
    let delay = duration(cluster);
    cluster.after(delay, move |cluster| {
        if !cluster.calm {
            undo(cluster);
        }
    });
}

pub fn revive_later(cluster: &mut Cluster, node: usize) {
    later(cluster, move |cluster| {
        if !cluster.machines[node].is_up() && cluster.machines[node].is_in_service() {
            cluster.machines[node].fuse = cluster.dice.chance(10).then(|| cluster.dice.within(0..6));
            cluster.start(node);
        }
    });
}

pub fn crash(cluster: &mut Cluster, nodes: &[usize], how: fn(&mut Cluster, usize)) {
    // Most of the time a disk is idle, and that is the dull moment to crash in.
    if cluster.dice.chance(70) {
        cluster.run_until(ms(300), |cluster| cluster.machines[nodes[0]].is_busy());
    }
    for &node in nodes {
        how(cluster, node);
        revive_later(cluster, node);
    }
}

pub fn cut_several(cluster: &mut Cluster, first: usize) {
    let percent = cluster.dice.pick(&[50, 100]);
    let others = cluster.nodes().filter(|&node| node != first && cluster.dice.chance(percent));
    let nodes: Vec<_> = [first].into_iter().chain(others).collect();
    crash(cluster, &nodes, Cluster::cut_power);
}

pub fn stop(cluster: &mut Cluster, node: usize) {
    cluster.stop(node);
    cluster.run_until(secs(3), |cluster| !cluster.machines[node].is_up());
    cluster.kill(node);
    revive_later(cluster, node);
}

pub fn pause(cluster: &mut Cluster, node: usize) {
    let (time, clock_stops) = (duration(cluster), cluster.dice.chance(50));
    cluster.pause(node, time, clock_stops);
}

/// Directions between nodes: to or from one node, across a divide, or at random.
fn draw_links(cluster: &mut Cluster, node: usize) -> Vec<(usize, usize)> {
    let sides: Vec<bool> = cluster.nodes().map(|_| cluster.dice.chance(50)).collect();
    let (shape, other) = (cluster.dice.within(0..8), cluster.dice.within(cluster.nodes()));
    let mut links = cluster.pairs();
    links.retain(|&(from, to)| match shape {
        0..3 => from == node || to == node,
        3 => from == node,
        4 => to == node,
        5 => [(from, to), (to, from)].contains(&(node, other)),
        6 => sides[from] != sides[to],
        _ => cluster.dice.chance(40),
    });
    links
}

pub fn partition(cluster: &mut Cluster, node: usize) {
    let (links, cut) = (draw_links(cluster, node), cluster.dice.pick(&[Cut::Drop, Cut::Hold]));
    tracing::info!("{cut:?} on {links:?}");
    links.iter().for_each(|&(from, to)| cluster.set_cut(from, to, Some(cut)));
    later(cluster, move |cluster| {
        tracing::info!("mend {links:?}");
        links.iter().for_each(|&(from, to)| cluster.set_cut(from, to, None));
    });
}

pub fn degrade_links(cluster: &mut Cluster, node: usize) {
    let links = if cluster.dice.chance(40) { cluster.pairs() } else { draw_links(cluster, node) };
    let dice = &mut cluster.dice;
    let conditions = Conditions {
        delay: us(100)..dice.pick(&[ms(1), ms(30), ms(400)]),
        bytes_per_s: dice.pick(&[50_000, 1_000_000, 1 << 30]),
        loss_percent: dice.pick(&[0, 5, 30]),
        duplicate_percent: dice.pick(&[0, 5, 30]),
        late_percent: dice.pick(&[0, 5, 30]),
    };
    tracing::info!("{conditions:?} on {links:?}");
    links.iter().for_each(|&(from, to)| *cluster.conditions(from, to) = conditions.clone());
    later(cluster, move |cluster| {
        links.iter().for_each(|&(from, to)| *cluster.conditions(from, to) = cluster.shape.conditions.clone());
    });
}

pub fn break_connections(cluster: &mut Cluster, node: usize) {
    for (from, to) in draw_links(cluster, node) {
        let delay = cluster.dice.spread(us(100)..ms(300));
        cluster.after(delay, move |cluster| cluster.break_connection(from, to));
    }
}

pub fn stall(cluster: &mut Cluster, node: usize) {
    cluster.machines[node].stalled_until = cluster.now + duration(cluster);
}

pub fn hang_reads(cluster: &mut Cluster, node: usize) {
    cluster.machines[node].reads_hang_until = cluster.now + duration(cluster);
}

pub fn slow_disk(cluster: &mut Cluster, node: usize) {
    cluster.machines[node].disk_time = ms(5)..ms(400);
    later(cluster, move |cluster| cluster.machines[node].disk_time = cluster.shape.disk_time.clone());
}

/// For long enough that placement takes the node's work away, and sometimes gives it back.
pub fn slow_node(cluster: &mut Cluster, node: usize) {
    let has_slow_disk = cluster.dice.chance(60);
    let bytes_per_s = cluster.dice.pick(&[30_000, 100_000, 300_000]);
    let set = move |cluster: &mut Cluster, is_slow: bool| {
        if has_slow_disk {
            return cluster.machines[node].cap_disk(is_slow.then_some(bytes_per_s));
        }
        for to in cluster.nodes() {
            let delay = if is_slow { ms(100)..ms(200) } else { cluster.shape.conditions.delay.clone() };
            cluster.conditions(node, to).delay = delay;
        }
    };
    set(cluster, true);
    let time = cluster.dice.within(secs(4)..secs(20));
    cluster.after(time, move |cluster| set(cluster, false));
}

/// Something else takes the file system's space.
pub fn fill(cluster: &mut Cluster, node: usize) {
    let (machine, left_bytes) = (&mut cluster.machines[node], cluster.dice.pick(&[0, 2000, 40_000]));
    let used_bytes = machine.media().used_bytes();
    machine.media().room_bytes = used_bytes + left_bytes;
    machine.may_fail = true;
    // As a leader it may act on that before any pong has said so.
    cluster.point_risks.note_short_index(cluster.now + secs(8));
    later(cluster, move |cluster| cluster.machines[node].restore_room());
}

pub fn fail_sync(cluster: &mut Cluster, node: usize) {
    (cluster.machines[node].fail_next_sync, cluster.machines[node].may_fail) = (true, true);
}

pub fn jump_clock(cluster: &mut Cluster, node: usize) {
    let most_ms = cluster.dice.pick(&[1000, 60_000, 86_400_000]);
    cluster.machines[node].wall_skew_ms = cluster.dice.within(-most_ms..most_ms);
}

pub fn join(cluster: &mut Cluster, _: usize) {
    if cluster.machines.len() < MAX_NODES {
        cluster.join();
    }
}

fn draw_load(cluster: &mut Cluster) -> Load {
    let (dice, keys) = (&mut cluster.dice, cluster.shape.keys);
    let hot = dice.within(0..keys);
    Load {
        edit_percent: dice.pick(&[0, 20, 60]),
        batch_percent: dice.pick(&[0, 15, 50]),
        gap: dice.pick(&[ms(5)..ms(80), ms(10)..ms(160), ms(10)..ms(160), ms(400)..secs(3)]),
        keys: dice.pick(&[0..keys, 0..keys, hot..keys, hot..hot + 3]),
        write_percent: dice.pick(&[30, 60, 90]),
        delete_percent: dice.pick(&[5, 15, 15, 90]),
        scan_percent: dice.pick(&[20, 60]),
        value_bytes: dice.pick(&[8..20_000, 8..20_000, 8..900, 1100..5000]),
    }
}

pub fn burst(cluster: &mut Cluster, _: usize) {
    let (load, next) = (Load { gap: us(100)..ms(4), ..draw_load(cluster) }, draw_load(cluster));
    cluster.set_load(Some(load));
    let time = cluster.dice.spread(ms(20)..ms(100));
    cluster.sleep(time);
    cluster.set_load(Some(next));
}
