//! Makes large nodes out of many copies of small ones that real overwrites have aged.
//!
//! Each copy gets keys and files of its own, and keeps the sizes, extents and holes. Loading by puts would take hours,
//! and leave no holes.

use crate::{
    cluster::{Cluster, DISK_BYTES_PER_S},
    load::{self, Keys},
};
use anyhow::{Context, Result};
use bytes::Bytes;
use oncekv_host::{
    Config,
    disk::{DiskId, RealDisk, init_drive, phantom},
};
use oncekv_node::SavedReplica;
use oncekv_service::Health;
use oncekv_storage::{
    NodeTable,
    disk::{Disk, FileId, Job, SegmentId},
    import::Import,
    view_of,
};
use oncekv_types::{Epoch, RangeId, format};
use parking_lot::Mutex;
use std::{
    fs::{self, File},
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// The layout is steady after that many.
const TURNOVERS: u64 = 2;
const STEP_BYTES: u64 = 256 << 20;
/// For each node. They keep one commit going at all times.
const THREADS: usize = 3;

pub async fn make(cluster: &mut Cluster) -> Result<()> {
    let (began, keys) = (Instant::now(), cluster.keys);
    phantom::enable(u64::MAX);
    cluster.size_for(keys.in_tile)?;
    cluster.configs.iter().try_for_each(oncekv_host::init)?;
    for config in &cluster.configs {
        config.drives.iter().try_for_each(|drive| init_drive(config, drive, false).map(drop))?;
    }
    cluster.start_all().await?;
    load::run(cluster.service(0), keys.in_tile, None, move |turn| (keys.key(turn), load::document())).await;
    let first = Keys { tiles: 1, ..keys };
    load::run(cluster.service(0), TURNOVERS * keys.in_tile, None, move |_| (first.any(), load::document())).await;
    cluster.until(|status| status.health == Health::Healthy && status.keys == keys.in_tile).await?;
    // Until the followers have applied all, since each node's keys are copied from its own.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.stop_all().await;
    println!("aged {} keys in {:.0?}", keys.in_tile, began.elapsed());

    std::thread::scope(|scope| {
        let threads = Vec::from_iter(cluster.configs.iter().map(|config| scope.spawn(|| copy(config, keys))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no copy panics"))
    })?;
    cluster.size_for(keys.count())?;
    cluster.start_all().await?;
    let status = cluster.until(|status| status.health == Health::Healthy && status.keys == keys.count()).await?;
    let (disk, live_gb) = (&status.nodes[0].metrics.disk, status.live_bytes / 1_000_000_000);
    let files = disk.files as usize + cold_files(&cluster.configs[0])?.len();
    let (index_mb, took) = (disk.index_bytes / 1_000_000, began.elapsed());
    println!(
        "made {} keys and {live_gb} GB in {files} files, with an index of {index_mb} MB, in {took:.0?}",
        status.keys
    );
    cluster.stop_all().await;
    phantom::enable(DISK_BYTES_PER_S);
    Ok(())
}

/// Each with its drive's folder.
fn cold_files(config: &Config) -> Result<Vec<(SegmentId, &PathBuf)>> {
    let mut files = Vec::new();
    for drive in &config.drives {
        for entry in fs::read_dir(drive)? {
            let file = entry?.file_name().to_str().and_then(FileId::from_name);
            files.extend(file.and_then(FileId::segment).map(|id| (id, drive)));
        }
    }
    Ok(files)
}

/// Adds all tiles but the first to a stopped node.
fn copy(config: &Config, keys: Keys) -> Result<()> {
    // Under another id, so that the node's witness stays as it is.
    let disk = RealDisk::open(&config.dir, DiskId(0), 128 << 20)?;
    let (view, files) = (view_of(&*disk), disk.files()?);
    let segments = Vec::from_iter(files.iter().filter_map(|info| Some((info.file.segment()?, info.len_bytes))));
    let cold = cold_files(config)?;
    let numbers = segments.iter().map(|(id, _)| id.number).chain(cold.iter().map(|(id, _)| id.count() + 1));
    let stride = numbers.max().context("it has no values")?;
    let records = (0..keys.in_tile).map(|number| view.item(&keys.key(number))?.context("a node is behind"));
    let records = records.collect::<Result<Vec<_>>>()?;

    let (next_tile, committing) = (AtomicU64::new(1), Mutex::new(()));
    let commit = |changes| {
        let _alone = committing.lock();
        disk.run(Job::Commit(changes)).into_result()
    };
    let add_tiles = || {
        let mut import = Import::new(Epoch::default(), 0, 0);
        for tile in std::iter::repeat_with(|| next_tile.fetch_add(1, Relaxed)).take_while(|&tile| tile < keys.tiles) {
            let shift = tile as u32 * stride;
            for &(id, len_bytes) in &segments {
                let file = FileId::Segment(SegmentId { number: id.number + shift, ..id });
                disk.run(Job::Create { file, len_bytes }).into_result()?;
            }
            for (record, number) in records.iter().zip(tile * keys.in_tile..) {
                import.shifted_item(&keys.key(number), record, shift);
            }
            if import.pending_bytes() > STEP_BYTES {
                commit(import.take_changes())?;
            }
        }
        for (id, len_bytes) in import.segments().filter(|(id, _)| id.is_cold()) {
            let (_, drive) = cold.iter().find(|(other, _)| other.drive() == id.drive()).context("no such drive")?;
            File::create(drive.join(FileId::Segment(id).to_string()))?.set_len(len_bytes)?;
        }
        anyhow::Ok(commit(import.finish_items())?)
    };
    std::thread::scope(|scope| {
        let threads = [(); THREADS].map(|()| scope.spawn(add_tiles));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no copy panics"))
    })?;

    let mut import = Import::new(Epoch::default(), 0, 0);
    for row in view.rows::<SavedReplica>(NodeTable::State, b"r", b"s") {
        let (key, replica): (Bytes, _) = row?;
        if replica.state.range.id != RangeId::SYSTEM {
            // Near a range's bounds that is not exact, so it counts afresh.
            let grown = |count| count * keys.tiles as i64;
            let [keys, bytes, stored_bytes] = [replica.keys, replica.bytes, replica.stored_bytes].map(grown);
            let replica = SavedReplica { keys, bytes, stored_bytes, estimated: true, ..replica };
            import.put_row(NodeTable::State, &key, format::encode(&replica));
        }
    }
    disk.run(Job::Commit(import.finish_items())).into_result()?;
    drop(view);

    let began = Instant::now();
    disk.run(Job::Compact).into_result()?;
    println!("merged a whole index of {} MB in {:.1?}", disk.usage().index_bytes / 1_000_000, began.elapsed());
    disk.close();
    Ok(())
}
