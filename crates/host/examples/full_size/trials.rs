//! Each trial prints its figures, and leaves the cluster healthy.

use crate::{
    cluster::{Cluster, DISK_BYTES_PER_S},
    load::{self, MEAN_BYTES},
};
use anyhow::{Context, Result};
use oncekv_service::{Health, Request};
use oncekv_types::{Change, DiskMetrics, Key, Space};
use std::{
    fs::{self, File},
    io::Read,
    path::Path,
    time::{Duration, Instant},
};

/// Clients write that part of what the disks can, as `docs/sizing.md` advises.
const LOAD: f64 = 0.8;
const PUTS_PER_S: f64 = LOAD * DISK_BYTES_PER_S as f64 / MEAN_BYTES as f64;
const ROUND_S: f64 = 5.0;
const OUTAGE_S: f64 = 20.0;
/// The goal for ranges that damage to the index has spared.
const SERVE_WITHIN: Duration = Duration::from_secs(10);
/// The node that is taken down.
const VICTIM: usize = 2;

/// Returns the p99.
fn overwrite_for(cluster: &Cluster, seconds: f64) -> impl Future<Output = Duration> + use<> {
    let (keys, count) = (cluster.keys, (seconds * PUTS_PER_S) as u64);
    load::run(cluster.service(0), count, Some(PUTS_PER_S), move |_| (keys.any(), load::document()))
}

pub fn written_for_each_saved(before: &DiskMetrics, after: &DiskMetrics) -> f64 {
    (after.written_bytes_total - before.written_bytes_total) as f64
        / (after.saved_bytes_total - before.saved_bytes_total) as f64
}

async fn heal(cluster: &Cluster) -> Result<()> {
    cluster.until(|status| status.health == Health::Healthy).await.map(drop)
}

pub async fn overwrite(cluster: &Cluster) -> Result<()> {
    let before = cluster.node(VICTIM).await?.metrics.disk;
    let p99 = overwrite_for(cluster, 4.0 * ROUND_S).await;
    let ratio = written_for_each_saved(&before, &cluster.node(VICTIM).await?.metrics.disk);
    println!(
        "overwrite: {PUTS_PER_S:.0} puts a second have a p99 of {p99:.0?}, and write {ratio:.3} bytes for each saved"
    );
    Ok(())
}

/// Until the node has opened, and serves a key.
async fn start_victim(cluster: &mut Cluster) -> Result<Duration> {
    let began = Instant::now();
    cluster.start(VICTIM).await?;
    while cluster.service(VICTIM).call(Request::Get { key: cluster.keys.any(), value: false }).await.is_err() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(began.elapsed())
}

pub async fn restart(cluster: &mut Cluster) -> Result<()> {
    cluster.stop(VICTIM).await;
    println!("restart: it answers after {:.1?}", start_victim(cluster).await?);
    heal(cluster).await
}

/// The node misses some writes, and tiny ones then push those out of the others' logs, as a longer outage would.
pub async fn catch_up(cluster: &mut Cluster) -> Result<()> {
    const TINY_PUTS: u64 = 400_000;
    let keys = cluster.keys;
    cluster.stop(VICTIM).await;
    overwrite_for(cluster, OUTAGE_S).await;
    let beside =
        move |turn| Key::new(Space::User, &format!("{}.lock", keys.key(turn % 4000 * (keys.count() / 4000)).name()));
    load::run(cluster.service(0), TINY_PUTS, None, move |turn| (beside(turn), load::put(32))).await;

    let (began, mut estimates, mut worst_p99) = (Instant::now(), Vec::new(), Duration::ZERO);
    cluster.start(VICTIM).await?;
    let mut round = tokio::spawn(overwrite_for(cluster, ROUND_S));
    loop {
        let p99 = round.await?;
        round = tokio::spawn(overwrite_for(cluster, ROUND_S));
        let status = cluster.until(|_| true).await?;
        let (leaders, at_risk, left) =
            (status.nodes[VICTIM].leaders, status.ranges_at_risk, status.repair_seconds_left);
        println!(
            "  {:.0?}: {at_risk} ranges behind, {left:?} s to go; it leads {leaders}; p99 {p99:.0?}",
            began.elapsed()
        );
        worst_p99 = worst_p99.max(p99);
        estimates.extend(left.map(|left| (began.elapsed().as_secs_f64(), left as f64)));
        if status.health == Health::Healthy {
            break;
        }
    }
    let (took_s, least_s) = (began.elapsed().as_secs_f64(), OUTAGE_S * LOAD / (1.0 - LOAD));
    let errors = estimates.iter().filter(|(at, _)| took_s - at > 2.0 * ROUND_S).map(|(at, left)| left / (took_s - at));
    let (low, high) = errors.fold((1.0, 1.0), |(low, high), it: f64| (it.min(low), it.max(high)));
    println!(
        "catch-up: {took_s:.0} s, or {:.2} times what spare speed allows; estimates were {low:.2} to {high:.2} of the truth; worst p99 {worst_p99:.0?}",
        took_s / least_s
    );
    round.await?;
    Ok(())
}

fn folder_bytes(folder: &Path) -> u64 {
    fs::read_dir(folder).into_iter().flatten().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    /// The largest table that begins among the items is removed.
    Items,
    /// The same for the list of extents.
    Extents,
    /// The newest table, which spans all keys, so that no range is spared.
    Newest,
}

pub async fn salvage(cluster: &mut Cluster, harm: Harm) -> Result<()> {
    cluster.stop(VICTIM).await;
    let index = cluster.configs[VICTIM].dir.join("index");
    let mut tables = Vec::new();
    for entry in fs::read_dir(&index)? {
        let (path, mut head) = (entry?.path(), Vec::new());
        File::open(&path)?.take(64).read_to_end(&mut head)?;
        // An item has its key after the table's tag, and an extent has it in its row.
        let first_key = head.windows(11).find(|bytes| bytes.ends_with(b"accounts/"));
        let fits = first_key.is_some_and(|bytes| (bytes[0] == b'k') == (harm == Harm::Items));
        let is_table = path.extension().is_some_and(|it| it == "table");
        tables.extend((is_table && (fits || harm == Harm::Newest)).then_some((path.metadata()?.len(), path)));
    }
    let worst =
        tables.into_iter().max_by_key(|(bytes, path)| (if harm == Harm::Newest { 0 } else { *bytes }, path.clone()));
    let (before_bytes, (lost_bytes, lost)) = (folder_bytes(&index), worst.context("no table fits")?);
    fs::remove_file(lost)?;

    let began = Instant::now();
    let (mut peak_bytes, mut starting) = (0, Box::pin(start_victim(cluster)));
    let took = loop {
        peak_bytes = peak_bytes.max(folder_bytes(&index));
        if let Ok(took) = tokio::time::timeout(Duration::from_millis(100), &mut starting).await {
            break took?;
        }
    };
    let [before_mb, lost_mb, peak_mb] = [before_bytes, lost_bytes, peak_bytes].map(|bytes| bytes / 1_000_000);
    println!(
        "salvage: {harm:?}, {lost_mb} of {before_mb} MB; it answers after {took:.1?}, with an index of up to {peak_mb} MB"
    );
    drop(starting);
    tokio::time::sleep(SERVE_WITHIN.saturating_sub(took)).await;
    let at_risk = cluster.until(|_| true).await?.ranges_at_risk;
    println!("  after {:.0?}, {at_risk} ranges are at risk", began.elapsed());
    let p99 = overwrite_for(cluster, 4.0 * ROUND_S).await;
    let at_risk = cluster.until(|_| true).await?.ranges_at_risk;
    println!("  puts then have a p99 of {p99:.0?}, and leave {at_risk} at risk");
    cluster.until(|it| it.health == Health::Healthy && it.nodes[VICTIM].metrics.has_lost_keys != Some(true)).await?;
    println!("  healthy after {:.0?}, with an index of {} MB", began.elapsed(), folder_bytes(&index) / 1_000_000);
    Ok(())
}

/// Every fifth key goes, the node is idle for a while, and the rest are then overwritten once. That takes 2 ms a key.
pub async fn mass_delete(cluster: &Cluster) -> Result<()> {
    const PARTS: u64 = 10;
    let (keys, fifth) = (cluster.keys, cluster.keys.count() / 5);
    load::run(cluster.service(0), fifth, None, move |turn| (keys.key(5 * turn), Change::Delete)).await;
    tokio::time::sleep(Duration::from_secs(30)).await;
    let any_kept = move |_| (keys.key(5 * rand::random_range(0..fifth) + rand::random_range(1..5)), load::document());
    for part in 1..=PARTS {
        let before = cluster.node(VICTIM).await?.metrics.disk;
        load::run(cluster.service(0), 4 * fifth / PARTS, Some(PUTS_PER_S), any_kept).await;
        let after = cluster.node(VICTIM).await?.metrics.disk;
        let (ratio, moved_mb) = (
            written_for_each_saved(&before, &after),
            (after.rewritten_bytes_total - before.rewritten_bytes_total) / 1_000_000,
        );
        println!(
            "mass-delete: part {part} writes {ratio:.3} bytes for each saved, and moves {moved_mb} MB; {} files",
            after.files
        );
    }
    Ok(())
}
