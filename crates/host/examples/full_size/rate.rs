//! Puts and gets of keys that are drawn evenly, in an open loop, on disks that take any number of bytes. So the index and
//! the node's loop set the limit.

use crate::{
    cluster::{Cluster, DISK_BYTES_PER_S},
    load::{self, Keys},
};
use anyhow::{Result, bail};
use futures_util::future::OptionFuture;
use oncekv_host::disk::phantom;
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Condition, Key, PageSize, Scan, Space, Span, Write};
use procfs::process::Process;
use std::{sync::Arc, time::Duration};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

/// For each kind. It is what 20,000 a second have under way if each takes 25 ms.
const WORKERS: u32 = 512;

/// The trial is `rate:PUTS:GETS:KB:SECONDS`.
pub async fn run(cluster: &Cluster, trial: &str) -> Result<()> {
    let numbers = trial.split(':').skip(1).map(str::parse).collect::<Result<Vec<u32>, _>>()?;
    let [puts_per_s, gets_per_s, mean_kb, seconds] = numbers[..] else { bail!("{trial:?} must have four numbers") };
    let (time, process) = (Duration::from_secs(seconds.into()), Process::myself()?);
    let (before, io, stat) = (cluster.node(0).await?.metrics.disk, process.io()?, process.stat()?);
    phantom::enable(u64::MAX);
    let put = move |keys: Keys| {
        Request::Write(Write::new(keys.any(), load::of_mean_size(u64::from(mean_kb) * 1000), Condition::default()))
    };
    let get = |keys: Keys| Request::Get { key: keys.any(), value: true };
    let (puts, gets) = tokio::join!(offer(cluster, puts_per_s, time, put), offer(cluster, gets_per_s, time, get));
    phantom::enable(DISK_BYTES_PER_S);

    print!("{trial}:");
    let count = (puts.len() + gets.len()) as u64;
    for (kind, times) in [("puts", puts), ("gets", gets)].into_iter().filter(|(_, times)| !times.is_empty()) {
        let (per_s, p50, p99) = (times.len() as u32 / seconds, times[times.len() / 2], times[times.len() * 99 / 100]);
        print!(" {per_s} {kind} a second, p50 {p50:.1?}, p99 {p99:.1?};");
    }
    let (after, later_io, later_stat) = (cluster.node(0).await?.metrics.disk, process.io()?, process.stat()?);
    let ticks = later_stat.utime + later_stat.stime - stat.utime - stat.stime;
    println!(
        " each takes {} µs, reads {} bytes, and writes {} beside values; {:.3} written for each saved, {:.3} by cleanup; peak {} MiB",
        ticks * 1_000_000 / procfs::ticks_per_second() / count,
        (later_io.read_bytes - io.read_bytes) / count,
        (later_io.write_bytes - io.write_bytes) / count,
        crate::trials::written_for_each_saved(&before, &after),
        (after.rewritten_bytes_total - before.rewritten_bytes_total) as f64
            / (after.saved_bytes_total - before.saved_bytes_total) as f64,
        process.status()?.vmhwm.unwrap_or(0) >> 10,
    );
    Ok(())
}

/// Each client reads some dozens of values from some key on, again and again. That has drives read ahead.
pub async fn scan(cluster: &Cluster, seconds: u64) -> Result<()> {
    let (until, keys) = (Instant::now() + Duration::from_secs(seconds), cluster.keys);
    let client = |node: Arc<dyn Service>| async move {
        let (page, mut values) = (PageSize { entries: 100, values: true, room_bytes: u32::MAX }, 0);
        while Instant::now() < until {
            let start = keys.any();
            let end = Key::new(Space::User, &format!("{}~", &start.name()[.."accounts/".len() + 12]));
            let mut next = Some(Request::Scan { scan: Scan::of(Span { start, end }), page });
            while let Some(Ok(Response::Page(found))) = OptionFuture::from(next.take().map(|it| node.call(it))).await {
                values += found.entries.len();
                next = found.cursor.map(|cursor| Request::NextPage { cursor, page });
            }
        }
        values
    };
    let clients = JoinSet::from_iter(std::iter::repeat_n(cluster.service(0), 64).map(client));
    let per_s = clients.join_all().await.into_iter().sum::<usize>() as u64 / seconds;
    println!("scans: {per_s} values a second; peak {} MiB", Process::myself()?.status()?.vmhwm.unwrap_or(0) >> 10);
    Ok(())
}

/// Returns how long each request took from when it was due, in order. Those that are not sent in time are left out.
async fn offer(
    cluster: &Cluster,
    per_s: u32,
    time: Duration,
    make: impl Fn(Keys) -> Request + Copy + Send + 'static,
) -> Vec<Duration> {
    let (began, keys) = (Instant::now(), cluster.keys);
    let worker = |(first, node): (u32, Arc<dyn Service>)| async move {
        let mut times = Vec::new();
        let turns = (first..per_s * time.as_secs() as u32).step_by(WORKERS as usize);
        for turn in turns.take_while(|_| began.elapsed() < time) {
            let due = began + Duration::from_secs(turn.into()) / per_s;
            sleep_until(due).await;
            let request = make(keys);
            let answer = loop {
                match node.call(request.clone()).await {
                    Ok(answer) => break answer,
                    Err(_) => sleep(Duration::from_millis(10)).await,
                }
            };
            assert!(matches!(answer, Response::Written(_) | Response::Found { .. }), "{request:?} got {answer:?}");
            times.push(due.elapsed());
        }
        times
    };
    let workers = JoinSet::from_iter((0..WORKERS).zip(std::iter::repeat(cluster.service(0))).map(worker));
    let mut times = workers.join_all().await.concat();
    times.sort_unstable();
    times
}
