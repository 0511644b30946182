//! Measures the index by itself, with rows shaped like a node's.
//!
//! ```sh
//! cargo run --release -p oncekv-host --example index_speed -- EMPTY_DIR KEYS
//! ```
//!
//! It loads the keys in scattered order, overwrites random ones, and then reads. Each key has an item of 52 bytes,
//! and a row that leads from its blocks back to it. Every answer is checked.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use oncekv_host::disk::{DiskId, RealDisk};
use oncekv_storage::disk::{Changes, Disk, Job};
use std::{env, fs, path::Path, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEYS_PER_COMMIT: usize = 20_000;
const READS: u64 = 500_000;

fn scatter(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// A hundred documents to a folder, and folders in no order.
fn key(number: u64) -> Bytes {
    format!("kusers/{:012x}/draft-{:02}", scatter(number / 100) >> 16, number % 100).into()
}

/// `write` counts all writes so far.
fn rows(number: u64, write: u64) -> [(Bytes, Option<Bytes>); 2] {
    let item = [7, write, scatter(write), 1_800_000_000_000 + write / 50, number, write * 3].map(u64::to_le_bytes);
    let blocks = [&b"x"[..], &(write * 3).to_be_bytes()].concat();
    [(key(number), Some([item.as_flattened(), &[0; 4]].concat().into())), (blocks.into(), Some(key(number)))]
}

fn figure(file: &str, name: &str) -> Result<f64> {
    let text = fs::read_to_string(file)?;
    let line = text.lines().find_map(|line| line.strip_prefix(name)).context("no such figure")?;
    Ok(line.trim_end_matches("kB").trim().parse()?)
}

/// Prints what each of `count` things costs, with the work of all threads.
fn measure(name: &str, count: u64, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let spent = || -> Result<[f64; 2]> {
        let stat = fs::read_to_string("/proc/self/stat")?;
        let ticks: f64 = stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum();
        Ok([ticks * 1e4, figure("/proc/self/io", "write_bytes:")?])
    };
    let (before, began) = (spent()?, Instant::now());
    work()?;
    let (micros, after) = (began.elapsed().as_micros() as f64 / count as f64, spent()?);
    let [cpu, bytes] = [0, 1].map(|at| (after[at] - before[at]) / count as f64);
    println!("{name}: {micros:.2} us, {cpu:.2} us of CPU, {bytes:.0} bytes written");
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().collect();
    let [_, folder, keys] = &arguments[..] else { anyhow::bail!("usage: index_speed EMPTY_DIR KEYS") };
    let (keys, id) = (keys.parse::<u64>()?, DiskId(rand::random()));
    let disk = RealDisk::open(Path::new(folder), id, 128 << 20)?;
    let any = || rand::random_range(0..keys);
    let commit = |writes: std::ops::Range<u64>, pick: &dyn Fn(u64) -> u64| {
        for first in writes.clone().step_by(KEYS_PER_COMMIT) {
            let batch = (first..writes.end).take(KEYS_PER_COMMIT);
            let changes: Changes = batch.flat_map(|write| rows(pick(write), write)).collect();
            disk.run(Job::Commit(changes)).into_result()?;
        }
        Ok(())
    };
    measure("load a key", keys, || commit(0..keys, &|write| write))?;
    let overwrites = keys.min(2_000_000);
    measure("overwrite a key", overwrites, || commit(keys..keys + overwrites, &|_| any()))?;

    let tables = disk.tables();
    disk.close();
    let get = |number: u64| {
        let item = tables.get(&key(number))?;
        ensure!(item.map(|item| item.slice(32..40)) == (number < keys).then(|| number.to_le_bytes().to_vec().into()));
        Ok(())
    };
    measure("get any key", READS, || (0..READS).try_for_each(|_| get(any())))?;
    measure("get one of 2,000", READS, || (0..READS).try_for_each(|_| get(scatter(any() % 2000) % keys)))?;
    measure("get an absent key", READS, || (0..READS).try_for_each(|_| get(keys + 100 + any())))?;
    let list = |first: Bytes| {
        let folder = &first[..first.len() - 2];
        ensure!(tables.range(folder, &[folder, b"~"].concat()).map(Result::unwrap).count() == 100);
        Ok(())
    };
    measure("list a folder", READS / 20, || (0..READS / 20).try_for_each(|_| list(key(any()))))?;
    let (bytes, memory) = (disk.usage().index_bytes / keys, figure("/proc/self/status", "VmHWM:")? / 1024.0);
    println!("{bytes} bytes a key on disk; peak memory {memory:.0} MiB");
    Ok(fs::remove_file(format!("/dev/shm/oncekv-{:032x}", id.0))?)
}
